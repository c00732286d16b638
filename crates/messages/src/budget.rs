//! What votes and shreds leave of the node's link, in one direction.
//!
//! The node never waits for messages. Its own bytes are charged here first, and messages get the rest.

use std::time::{Duration, Instant};

use crate::limits::{Class, GUESTS_PART};

/// Messages and the node together stay below this share of the link, so that no queue stands on it.
const USABLE_SHARE: f64 = 0.92;

/// Messages keep this share of that, so that connections outlive a link that blocks have filled.
const LEAST_SHARE: f64 = 0.03;

/// How far messages may run ahead of the link, and so how long a vote can wait behind them.
const BURST: Duration = Duration::from_millis(2);

/// The node's own bytes are forgotten beyond this much of the link, since it paces them itself.
const LONGEST_DEBT: Duration = Duration::from_millis(20);

/// Guests yield for this long after a member has had to wait.
const CONTENDED_FOR: Duration = Duration::from_millis(10);

/// A member's acknowledgements and tiny messages may overdraw the budget by this much of the link, and so overtake bulk.
const TINY_BYTES: usize = 400;
const TINY_OVERDRAFT: Duration = Duration::from_millis(5);

/// The node's link at one moment.
#[derive(Clone, Copy)]
pub struct Reading {
    pub at: Instant,
    pub bits_per_second: u64,
    /// All that the node itself has carried in this direction.
    pub node_bytes: u64,
}

pub struct Budget {
    last: Reading,
    /// The bytes that messages may take now. A batch may overdraw it.
    credit: f64,
    /// The node's bytes that have yet to be made up for.
    debt: f64,
    contended_until: Instant,
    guests_turn: Instant,
}

impl Budget {
    pub fn new(first: Reading) -> Self {
        Self {
            last: first,
            credit: 0.0,
            debt: 0.0,
            contended_until: first.at,
            guests_turn: first.at,
        }
    }

    /// Charges `bytes`, or else says when to ask again.
    pub fn take(&mut self, link: Reading, class: Class, bytes: usize) -> Result<(), Instant> {
        let (now, rate) = (link.at, link.bits_per_second.max(8) as f64 / 8.0 * USABLE_SHARE);
        let bytes_in = |time: Duration| rate * time.as_secs_f64();
        let earned = bytes_in(now.saturating_duration_since(self.last.at));
        self.debt += link.node_bytes.saturating_sub(self.last.node_bytes) as f64;
        let repaid = self.debt.min(earned * (1.0 - LEAST_SHARE));
        self.debt = (self.debt - repaid).min(bytes_in(LONGEST_DEBT));
        self.credit = (self.credit + earned - repaid).min(bytes_in(BURST));
        self.last = link;

        let left = if self.debt > 0.0 { (earned - repaid) / earned.max(1.0) } else { 1.0 };
        let is_tiny = class == Class::Member && bytes <= TINY_BYTES;
        let floor = if is_tiny { -bytes_in(TINY_OVERDRAFT) } else { 0.0 };
        if class != Class::Member && now < self.contended_until {
            if now < self.guests_turn {
                return Err(self.guests_turn.min(self.contended_until));
            }
            let seconds = bytes as f64 / (rate * left.max(LEAST_SHARE));
            self.guests_turn = now + Duration::from_secs_f64(seconds) * GUESTS_PART;
        } else if self.credit < floor {
            let due = now + Duration::from_secs_f64((floor - self.credit) / rate);
            if class == Class::Member {
                self.contended_until = due + CONTENDED_FOR;
            }
            return Err(due);
        }
        self.credit -= bytes as f64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MB that each of `classes` gets in a second of a link of 100 MB/s, on which the node sends `node_mb` itself.
    fn shares<const N: usize>(node_mb: u64, classes: [Class; N]) -> [usize; N] {
        let start = Instant::now();
        let at = |ms| Reading {
            at: start + Duration::from_millis(ms),
            bits_per_second: 800_000_000,
            node_bytes: ms / 2 * 2000 * node_mb,
        };
        let (mut budget, mut taken) = (Budget::new(at(0)), [0; N]);
        for ms in 1..=1000 {
            for (class, taken) in classes.into_iter().zip(&mut taken) {
                while budget.take(at(ms), class, 10_000).is_ok() {
                    *taken += 10_000;
                }
            }
        }
        taken.map(|bytes| (bytes + 500_000) / 1_000_000)
    }

    #[test]
    fn messages_get_what_the_node_leaves_of_its_link_and_never_nothing() {
        assert_eq!([0, 60, 100].map(|node| shares(node, [Class::Member])), [[92], [32], [3]]);
    }

    #[test]
    fn a_guest_has_the_whole_link_until_a_member_wants_it() {
        assert_eq!(shares(0, [Class::Guest]), [92]);
        let [guest, member] = shares(0, [Class::Guest, Class::Member]);
        assert!((5..=12).contains(&guest) && guest + member == 92, "{guest} and {member}");
    }
}
