//! The calls that wait, by what they wait for. However many there are, a turn looks at only a few.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_protocol::Time;

use crate::error::Error;
use crate::reply::Replier;

/// A turn looks at so many calls in rotation, and at any that has not been looked at for `LONGEST_NEGLECT`. That is
/// well within the time after which the protocol forgets a wait.
const CALLS_PER_TURN: usize = 256;
const LONGEST_NEGLECT: Duration = Duration::from_secs(1);

pub(crate) struct OpenCalls<K, T> {
    /// Each call has a number, in the order of their arrival, and the time at which it was first looked at.
    repliers: BTreeMap<(K, u64), (Replier<T>, Option<Time>)>,
    calls: u64,
    new: Vec<(K, u64)>,
    /// The other calls, and when each was last looked at. One that has been answered leaves when its turn comes.
    rotation: VecDeque<(Time, (K, u64))>,
}

impl<K, T> Default for OpenCalls<K, T> {
    fn default() -> Self {
        Self { repliers: BTreeMap::new(), calls: 0, new: Vec::new(), rotation: VecDeque::new() }
    }
}

impl<K: Copy + Ord, T: Clone> OpenCalls<K, T> {
    pub(crate) fn add(&mut self, awaited: K, replier: Replier<T>) {
        self.calls += 1;
        self.repliers.insert((awaited, self.calls), (replier, None));
        self.new.push((awaited, self.calls));
    }

    pub(crate) fn has(&self, awaited: K) -> bool {
        self.repliers.range((awaited, 0)..=(awaited, u64::MAX)).next().is_some()
    }

    /// Answers every call that waits for `awaited`.
    pub(crate) fn answer(&mut self, awaited: K, result: Result<T, Error>) {
        let calls = (awaited, 0)..=(awaited, u64::MAX);
        for (_, (replier, _)) in self.repliers.extract_if(calls, |_, _| true) {
            let _ = replier.send(result.clone());
        }
    }

    /// Looks at the new calls and at those whose turn it is. It drops the abandoned ones, and answers those that have
    /// an `outcome`, which is told since when the call has waited.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        mut outcome: impl FnMut(K, Time) -> Option<Result<T, Error>>,
    ) {
        let neglected = self.rotation.partition_point(|&(at, _)| at + LONGEST_NEGLECT <= now);
        let due = self.rotation.drain(..neglected.max(CALLS_PER_TURN).min(self.rotation.len()));
        for call in Vec::from_iter(due.map(|(_, call)| call).chain(self.new.drain(..))) {
            let Entry::Occupied(mut entry) = self.repliers.entry(call) else { continue };
            let (replier, since) = entry.get_mut();
            if replier.is_closed() {
                entry.remove();
            } else if let Some(result) = outcome(call.0, *since.get_or_insert(now)) {
                match result {
                    Ok(_) => self.answer(call.0, result),
                    // The other calls may not have waited as long.
                    Err(_) => _ = entry.remove().0.send(result),
                }
            } else {
                self.rotation.push_back((now, call));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reply::Reply;

    #[test]
    fn a_turn_looks_at_few_of_many_calls_and_a_second_at_all() {
        let mut calls = OpenCalls::<u32, ()>::default();
        let mut replies = Vec::from_iter((0..32_768).map(|awaited| {
            let (replier, reply) = Reply::new();
            calls.add(awaited, replier);
            reply
        }));
        calls.poll(Time(0), |_, _| None);
        let mut looks = 0;
        calls.poll(Time(1), |_, _| {
            looks += 1;
            None
        });
        assert_eq!(looks, CALLS_PER_TURN);
        calls.poll(Time(1) + LONGEST_NEGLECT, |_, _| Some(Ok(())));
        assert!(replies.iter_mut().all(Reply::is_ready));
    }
}
