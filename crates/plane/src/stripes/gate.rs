//! Keeping what a head sends one carrier within the head's share of any [`HEAD_BURST`].
//!
//! In a large cluster that share is a few packets. A [budget](super::budget) rounds it up for each stripe and each
//! leader, so it bounds the rate, but its bursts add up to many links' worth. The gate holds back what is beyond the share.
//!
//! A carrier's seats are of neighbouring stripes. So the gate counts the bytes in each run of so many stripes.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::time::Time;
use kestrel_link::wire::stripes::STRIPES;

use super::budget::Claim;
use super::forward::HEAD_BURST;
use crate::relay::run::LONGEST_WAIT;
use crate::router::Shared;

/// A leader's first packet passes up to this many shares, so that one leader cannot hold up the others. The heads'
/// shares add up to half a link.
const SHARES_FOR_FIRST_PACKETS: usize = 2;

/// A period includes both its ends, so that it never holds the beginnings of two bursts.
const COUNTED_FOR: Duration = HEAD_BURST.saturating_add(Duration::from_nanos(1));

/// What one shred asks of the gate.
#[derive(Clone, Copy)]
pub(super) struct Passage {
    pub claim: Claim,
    /// `None` stands for all of them, as in a lap.
    pub stripe: Option<usize>,
    /// Those of one copy. Further copies go only if there is room.
    pub bytes: usize,
    pub copies: usize,
    /// How many stripes the busiest carrier has, and how many bytes the head's share of its link is.
    pub seats: usize,
    pub share: usize,
}

impl Passage {
    fn counted_at(&self) -> usize {
        self.stripe.unwrap_or(STRIPES)
    }

    fn may_share_a_carrier_with(&self, other: &Self) -> bool {
        let apart = self.stripe.zip(other.stripe).map_or(0, |(a, b)| a.abs_diff(b));
        apart.min(STRIPES - apart) < self.seats
    }
}

type Held<T> = VecDeque<(Time, Passage, T)>;

/// What has passed any shard's gate within [`HEAD_BURST`].
struct Passed {
    passages: VecDeque<(Time, Passage)>,
    /// By stripe. The laps' come last.
    bytes: [usize; STRIPES + 1],
}

impl Default for Passed {
    fn default() -> Self {
        Self { passages: VecDeque::new(), bytes: [0; _] }
    }
}

pub(super) struct Gate<T> {
    passed: Shared<Passed>,
    /// For each claim, the next in turn first. The budgets bound it.
    held: Vec<(Claim, Held<T>)>,
    /// When the oldest passage that was counted at the latest try stops counting.
    retry_at: Option<Time>,
}

impl<T> Default for Gate<T> {
    fn default() -> Self {
        Self { passed: Shared::default(), held: Vec::new(), retry_at: None }
    }
}

impl<T> Gate<T> {
    /// Another that shares this one's room.
    pub(super) fn sibling(&self) -> Self {
        Self { passed: self.passed.clone(), ..Self::default() }
    }

    /// When [`release`](Self::release) may next have something.
    pub(super) fn wake_at(&self) -> Option<Time> {
        self.retry_at.filter(|_| !self.held.is_empty())
    }

    pub(super) fn hold(&mut self, now: Time, passage: Passage, item: T) {
        match self.held.iter_mut().find(|it| it.0 == passage.claim) {
            Some((_, held)) => held.push_back((now, passage, item)),
            None => self.held.push((passage.claim, [(now, passage, item)].into())),
        }
    }

    /// Drops what has been held for too long to be of use, and returns how many those are.
    pub(super) fn drop_stale(&mut self, now: Time) -> usize {
        let mut dropped = 0;
        self.held.retain_mut(|(_, held)| {
            dropped +=
                std::iter::from_fn(|| held.pop_front_if(|it| now > it.0 + LONGEST_WAIT)).count();
            !held.is_empty()
        });
        dropped
    }

    /// The next item for which there is room, with as many copies as pass. Urgent claims go first.
    pub(super) fn release(&mut self, now: Time) -> Option<(Passage, T)> {
        if self.held.is_empty() {
            return None;
        }
        let mut passed = self.passed.lock();
        while let Some((_, old)) = passed.passages.pop_front_if(|it| now >= it.0 + COUNTED_FOR) {
            passed.bytes[old.counted_at()] -= old.copies * old.bytes;
        }
        self.retry_at = Some(passed.passages.front().map_or(now, |it| it.0) + COUNTED_FOR);
        self.held.sort_by_key(|it| !it.0.is_urgent);
        let (turn, nth) = self.held.iter().enumerate().find_map(|(turn, (_, held))| {
            Some((turn, held.iter().position(|it| passed.copies_that_fit(&it.1) > 0)?))
        })?;
        let (claim, mut held) = self.held.remove(turn);
        let (_, mut passage, item) = held.remove(nth)?;
        self.held.extend((!held.is_empty()).then_some((claim, held)));
        passage.copies = passed.copies_that_fit(&passage);
        passed.bytes[passage.counted_at()] += passage.copies * passage.bytes;
        passed.passages.push_back((now, passage));
        Some((passage, item))
    }

    /// Whether the stripe of what has just passed has used no more than one seat's part of the share. Spare seats are of any
    /// stripes, so only that keeps their sum within it.
    pub(super) fn is_within_one_seat(&self, passage: &Passage) -> bool {
        self.passed.lock().bytes[passage.counted_at()] * passage.seats <= passage.share
    }
}

impl Passed {
    fn copies_that_fit(&self, passage: &Passage) -> usize {
        let used = self.most_sent_to_a_carrier(passage);
        let is_own = |it: &Passage| {
            it.claim.leader == passage.claim.leader && passage.may_share_a_carrier_with(it)
        };
        let share = passage.share.max(passage.bytes);
        match share.saturating_sub(used) / passage.bytes {
            0 if used + passage.bytes > SHARES_FOR_FIRST_PACKETS * share => 0,
            0 => usize::from(!self.passages.iter().rev().any(|it| is_own(&it.1))),
            fitting => fitting.min(passage.copies),
        }
    }

    /// The most bytes that any recipient of `passage` can have been sent.
    fn most_sent_to_a_carrier(&self, passage: &Passage) -> usize {
        let run =
            |first: usize| (first..first + passage.seats).map(|it| self.bytes[it % STRIPES]).sum();
        let firsts = passage
            .stripe
            .map_or(0..STRIPES, |it| it + STRIPES + 1 - passage.seats..it + STRIPES + 1);
        self.bytes[STRIPES] + firsts.map(run).fold(0, usize::max)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_link::cluster::epoch::ValidatorIndex;

    use super::*;

    /// Offers a shred for each leader and stripe, and returns the leader of each packet that passes.
    fn offer(gate: &mut Gate<u32>, now: Time, shreds: &[(u32, Option<usize>)]) -> Vec<u32> {
        let mut passed = Vec::new();
        for &(leader, stripe) in shreds {
            let claim = Claim { leader: ValidatorIndex(leader), is_urgent: stripe.is_some() };
            gate.hold(
                now,
                Passage { claim, stripe, bytes: 10, copies: 2, seats: 2, share: 30 },
                leader,
            );
            while let Some((passage, leader)) = gate.release(now) {
                passed.extend(vec![leader; passage.copies]);
            }
        }
        passed
    }

    #[test]
    fn stripes_that_one_member_may_carry_have_one_share_between_them() {
        let passed = |stripes: [Option<usize>; 3]| {
            offer(&mut Gate::default(), Time(0), &stripes.map(|it| (0, it))).len()
        };
        assert_eq!(passed([Some(0), Some(63), Some(0)]), 3);
        assert_eq!(passed([Some(0), Some(2), Some(62)]), 6);
        assert_eq!(passed([None, Some(5), Some(5)]), 3);
    }

    #[test]
    fn one_leader_holds_up_no_other_and_many_get_two_shares_in_all() {
        let mut gate = Gate::default();
        let shreds = [0, 0, 0, 1, 1, 2, 3, 4].map(|it| (it, Some(7)));
        assert_eq!(offer(&mut gate, Time(0), &shreds), [0, 0, 0, 1, 2, 3]);
        assert_eq!(gate.wake_at(), Some(Time(0) + COUNTED_FOR));
        assert!(offer(&mut gate, Time(0) + COUNTED_FOR, &shreds[..1]).contains(&4));
    }
}
