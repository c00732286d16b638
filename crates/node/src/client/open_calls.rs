//! The calls that wait, by what they wait for. However many there are, a turn looks at only a few.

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
    /// Each call has a number, in the order of their arrival.
    repliers: BTreeMap<(K, u64), Replier<T>>,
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
        self.repliers.insert((awaited, self.calls), replier);
        self.new.push((awaited, self.calls));
    }

    pub(crate) fn has(&self, awaited: K) -> bool {
        self.repliers.range((awaited, 0)..=(awaited, u64::MAX)).next().is_some()
    }

    /// Answers every call that waits for `awaited`.
    pub(crate) fn answer(&mut self, awaited: K, result: Result<T, Error>) {
        let calls = (awaited, 0)..=(awaited, u64::MAX);
        for (_, replier) in self.repliers.extract_if(calls, |_, _| true) {
            let _ = replier.send(result.clone());
        }
    }

    /// Looks at the new calls and at those whose turn it is. It drops the abandoned ones, and answers those that have
    /// an `outcome`.
    pub(crate) fn poll(
        &mut self,
        now: Time,
        mut outcome: impl FnMut(K) -> Option<Result<T, Error>>,
    ) {
        let neglected = self.rotation.partition_point(|&(at, _)| at + LONGEST_NEGLECT <= now);
        let due = self.rotation.drain(..neglected.max(CALLS_PER_TURN).min(self.rotation.len()));
        for call in Vec::from_iter(due.map(|(_, call)| call).chain(self.new.drain(..))) {
            if self.repliers.get(&call).is_none_or(Replier::is_closed) {
                self.repliers.remove(&call);
            } else if let Some(result) = outcome(call.0) {
                self.answer(call.0, result);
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
        calls.poll(Time(0), |_| None);
        let mut looks = 0;
        calls.poll(Time(1), |_| {
            looks += 1;
            None
        });
        assert_eq!(looks, CALLS_PER_TURN);
        calls.poll(Time(1) + LONGEST_NEGLECT, |_| Some(Ok(())));
        assert!(replies.iter_mut().all(Reply::is_ready));
    }
}
