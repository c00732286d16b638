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
use crate::policy::{SHORTEST_SUSPICION, UNKNOWN_ROUND_TRIP};

/// A head has failed once this many of its shreds in a row have not come back. At the promised loss, one run in 20,000
/// does so by chance.
const MISSES: u32 = 6;
/// It is then left out for this long for each of them, but no longer than a suspect is.
const LEFT_OUT_FOR: Duration = ms(500);

/// The head and the index of each shred of a set that has not come back.
type Lacking = Vec<(ValidatorIndex, u8)>;

#[derive(Default)]
pub(super) struct Returns {
    /// The sets that have been handed over, with when they should be back and the head of each index.
    awaited: VecDeque<(Time, Header, Vec<ValidatorIndex>)>,
    /// The sets that have been judged, with when they get a second look and what they lacked.
    judged: VecDeque<(Time, Header, Lacking)>,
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

    /// Looks at what has come back of the sets that are due. A node whose own socket `has_overflowed` blames nobody.
    ///
    /// A head whose shreds come a little later has not failed: either machine may have been busy for a moment.
    pub(super) fn check(&mut self, now: Time, assembly: &Assembly, has_overflowed: bool) {
        self.missed.retain(|_, (_, until)| now < *until);
        let arrived = |header: &Header| {
            assembly.find(header.slot, Some(header.number), header.id()).map(|set| set.arrived)
        };
        while let Some((_, header, lacking)) = self.judged.pop_front_if(|it| now >= it.0) {
            let arrived = arrived(&header).unwrap_or_default();
            for (head, _) in lacking.into_iter().filter(|&(_, index)| arrived.contains(index)) {
                self.missed.remove(&head);
            }
        }
        while let Some((_, header, heads)) = self.awaited.pop_front_if(|it| now >= it.0) {
            let Some(arrived) = arrived(&header) else { continue };
            let mut lacking = Vec::new();
            for (head, index) in heads.into_iter().zip(0..=u8::MAX) {
                if arrived.contains(index) {
                    self.missed.remove(&head);
                } else if !has_overflowed {
                    lacking.push((head, index));
                    let missed = self.missed.entry(head).or_default();
                    *missed = (
                        missed.0 + 1,
                        now + (LEFT_OUT_FOR * (missed.0 + 1)).min(SHORTEST_SUSPICION),
                    );
                }
            }
            self.judged.push_back((now + UNKNOWN_ROUND_TRIP, header, lacking));
        }
    }
}
