//! The order in which the blocks that the archive has lost are tried (D8).
//!
//! No peer may have such a block, and its want never ends. So those that have not had a turn go
//! first, the latest report first, and the others follow in rotation.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_shred::BlockRef;

use crate::time::{Time, ms};

/// How long a block behind the root is asked for before others have their turn.
pub(super) const OLD_BLOCKS_TURN: Duration = ms(1000);

/// In one period of a turn's length out of so many, the longest wait counts instead. So new reports
/// cannot keep a block out for ever.
const FAIR_PERIOD_ONE_IN: u64 = 4;

#[derive(Clone, Copy, Default)]
struct Place {
    has_had_turn: bool,
    /// When the block was reported, or its last turn ended.
    waits_since: Time,
    /// How much of its turn it has used. A lack of room interrupts a turn.
    used: Duration,
    /// The time of the latest round, if that asked for the block.
    asked_at: Option<Time>,
}

/// One entry for each block that is wanted as lost.
#[derive(Default)]
pub(super) struct LostTurns(BTreeMap<BlockRef, Place>);

impl LostTurns {
    /// Keeps exactly the `lost` blocks, and ends the turns that are over.
    pub(super) fn sweep(&mut self, now: Time, lost: impl Iterator<Item = BlockRef>) {
        let new = Place { waits_since: now, ..Place::default() };
        self.0 = lost.map(|block| (block, self.0.get(&block).copied().unwrap_or(new))).collect();
        for place in self.0.values_mut() {
            place.used += place.asked_at.take().map_or(Duration::ZERO, |at| now - at);
            if place.used >= OLD_BLOCKS_TURN {
                *place = Place { has_had_turn: true, ..new };
            }
        }
    }

    /// Which of the `waiting` blocks have their turn, so many `at_once`.
    pub(super) fn take(
        &mut self,
        now: Time,
        mut waiting: Vec<BlockRef>,
        at_once: usize,
    ) -> Vec<BlockRef> {
        let period = (now - Time(0)).div_duration_f64(OLD_BLOCKS_TURN) as u64;
        let is_fair = period.is_multiple_of(FAIR_PERIOD_ONE_IN);
        waiting.sort_by_cached_key(|block| {
            let place = self.0.get(block).copied().unwrap_or_default();
            let news = (!place.has_had_turn && !is_fair).then_some(place.waits_since);
            (place.used.is_zero(), Reverse(news), place.waits_since)
        });
        waiting.truncate(at_once);
        for &block in &waiting {
            self.0.entry(block).or_default().asked_at = Some(now);
        }
        waiting
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use kestrel_shred::Slot;

    use super::*;

    #[test]
    fn a_turn_ends_although_the_room_comes_and_goes() {
        let lost = [2, 1].map(|slot| BlockRef::made_up(Slot(slot), 1));
        let mut turns = LostTurns::default();
        let taken = (0..60).flat_map(|tick| {
            let now = Time(0) + ms(100 * tick);
            turns.sweep(now, lost.into_iter());
            turns.take(now, lost.to_vec(), tick as usize % 2)
        });
        assert_eq!(Vec::from_iter(taken), [[lost[0]; 10], [lost[1]; 10], [lost[0]; 10]].concat());
    }

    #[test]
    fn every_block_has_turns_again_and_again_although_new_ones_are_reported_all_the_time() {
        let block = |slot| BlockRef::made_up(Slot(slot), 1);
        let mut turns = LostTurns::default();
        for ticks in [0..1000, 1000..2000] {
            let mut unserved = BTreeSet::from_iter((0..10).map(block));
            for tick in ticks {
                let now = Time(0) + ms(100 * tick);
                let lost = Vec::from_iter((0..10).chain(10 + tick..30 + tick).map(block));
                turns.sweep(now, lost.iter().copied());
                let taken = turns.take(now, lost, 1);
                assert_eq!(taken.len(), 1);
                unserved.remove(&taken[0]);
            }
            assert_eq!(unserved, BTreeSet::new());
        }
    }
}
