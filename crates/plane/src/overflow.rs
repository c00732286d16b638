//! Which shreds a shard still hands the core when their room is full (E1).
//!
//! One shred of each set is all the evidence that the set has. A node with one shard leaves a burst of them in its socket until it
//! has time, and so must one with several. But a flood must not stop a shard that way, so each sender has an allowance.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{Time, ms};
use kestrel_shred::SignedHeader;
use rustc_hash::FxHashMap;

/// A sender may have twice as many sets handed over as a signer may have kept: forty a second, and 2,048 in a burst.
const SET_COST: Duration = ms(25);
const SET_BURST: Duration = SET_COST.saturating_mul(2048);

/// So many sets are remembered, in 1 MB.
const MOST_SETS: usize = 4096;

#[derive(Default)]
pub(crate) struct Overflow {
    /// The signed headers that have been handed over since the last sweep. A forged copy must not stand in for the true one.
    sets: BTreeSet<[u8; SignedHeader::BYTES]>,
    /// At most one entry for each member and upstream.
    spent: FxHashMap<ValidatorIndex, RateLimiter>,
}

impl Overflow {
    /// Whether a shred with this `header` is the first of its set, and within its sender's allowance.
    pub(crate) fn admit(&mut self, now: Time, from: ValidatorIndex, header: &SignedHeader) -> bool {
        let set = header.to_signed_bytes();
        let is_admitted = !self.sets.contains(&set)
            && self.spent.entry(from).or_default().admit(now, SET_COST, SET_BURST);
        if is_admitted {
            if self.sets.len() == MOST_SETS {
                self.sets.clear();
            }
            self.sets.insert(set);
        }
        is_admitted
    }

    pub(crate) fn sweep(&mut self, now: Time) {
        self.sets.clear();
        self.spent.retain(|_, spent| !spent.backlog(now).is_zero());
    }
}
