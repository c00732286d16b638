//! Finding the heads that fail. A leader is a leaf too, so the shreds that it hands over come back to it.
//!
//! That shows a dead or withholding head within a few sets, and costs no packet of control.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::{Time, ms};
use kestrel_shred::Header;
use rustc_hash::FxHashMap;

use crate::ingest::assembly::Assembly;
use crate::policy::SHORTEST_SUSPICION;

/// A head has failed once this many of its shreds in a row have not come back. At the promised loss, one run in 20,000
/// does so by chance.
const MISSES: u32 = 6;
/// It is then left out for this long for each of them, but no longer than a suspect is.
const LEFT_OUT_FOR: Duration = ms(500);

#[derive(Default)]
pub(super) struct Returns {
    /// The sets that have been handed over, with when they should be back and the head of each index.
    awaited: VecDeque<(Time, Header, Vec<ValidatorIndex>)>,
    /// For each head whose latest shred did not come back: how many in a row have not, and until when that counts.
    missed: FxHashMap<ValidatorIndex, (u32, Time)>,
}

impl Returns {
    pub(super) fn expect(&mut self, by: Time, header: Header, heads: Vec<ValidatorIndex>) {
        self.awaited.push_back((by, header, heads));
    }

    pub(super) fn has_failed(&self, head: ValidatorIndex) -> bool {
        self.missed.get(&head).is_some_and(|&(count, _)| count >= MISSES)
    }

    /// Looks at what has come back of the sets that are due.
    pub(super) fn check(&mut self, now: Time, assembly: &Assembly) {
        self.missed.retain(|_, (_, until)| now < *until);
        while let Some((_, header, heads)) = self.awaited.pop_front_if(|it| now >= it.0) {
            let Some(set) = assembly.find(header.slot, Some(header.number), header.id()) else {
                continue;
            };
            for (head, index) in heads.into_iter().zip(0..=u8::MAX) {
                if set.arrived.contains(index) {
                    self.missed.remove(&head);
                } else {
                    let missed = self.missed.entry(head).or_default();
                    *missed = (
                        missed.0 + 1,
                        now + (LEFT_OUT_FOR * (missed.0 + 1)).min(SHORTEST_SUSPICION),
                    );
                }
            }
        }
    }
}
