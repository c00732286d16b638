//! The slots that a node may have signed, and so must never sign again.
//!
//! Remembering only the latest would do if clocks only went forward. But a slot that was signed
//! while the clock was an hour ahead would then bar the node from leading for an hour.

use std::ops::RangeInclusive;

use kestrel_shred::Slot;

/// A set of slots in bounded space. It may hold slots that were never put in, but never loses one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LedSlots {
    /// In order, with gaps between them; at most [`Self::MAX_RANGES`].
    ranges: Vec<RangeInclusive<Slot>>,
}

impl LedSlots {
    /// The most ranges in a set. They fit in one sector of a disk, which is written all or nothing.
    pub const MAX_RANGES: usize = 30;

    /// The set that gave these [`ranges`](Self::ranges); `None` if no set could have.
    pub fn from_ranges(ranges: Vec<RangeInclusive<Slot>>) -> Option<Self> {
        let is_sound = ranges.len() <= Self::MAX_RANGES
            && ranges.iter().all(|range| !range.is_empty())
            && ranges.is_sorted_by(|earlier, later| earlier.end() < later.start());
        is_sound.then_some(Self { ranges })
    }

    /// Its slots, in order.
    pub fn ranges(&self) -> &[RangeInclusive<Slot>] {
        &self.ranges
    }

    /// Whether the node may have signed `slot`.
    pub fn contains(&self, slot: Slot) -> bool {
        self.ranges.iter().any(|range| range.contains(&slot))
    }

    /// Adds `slot`. To make room it fills a gap below the `root`, where no block can be published
    /// any more, or failing that the gap that is narrowest for its distance from `slot`. The slots near that one
    /// may still be published, and a wide gap may be the time that a fast clock has skipped.
    pub fn insert(&mut self, slot: Slot, root: Option<Slot>) {
        if self.contains(slot) {
            return;
        }
        let place = self.ranges.partition_point(|range| *range.end() < slot);
        self.ranges.insert(place, slot..=slot);
        self.make_room(slot, root);
    }

    /// Adds every slot of `other`, and makes room as [`insert`](Self::insert) does.
    pub fn include(&mut self, other: &Self, root: Option<Slot>) {
        self.ranges.extend(other.ranges.iter().cloned());
        self.ranges.sort_by_key(|range| *range.start());
        self.ranges.dedup_by(|later, earlier| {
            let overlaps = later.start() <= earlier.end();
            if overlaps {
                *earlier = *earlier.start()..=*earlier.end().max(later.end());
            }
            overlaps
        });
        self.make_room(self.ranges.last().map_or(Slot(0), |last| *last.end()), root);
    }

    fn make_room(&mut self, present: Slot, root: Option<Slot>) {
        while self.ranges.len() > Self::MAX_RANGES {
            let cost = |&after: &usize| {
                let (end, start) = (*self.ranges[after - 1].end(), *self.ranges[after].start());
                let lost =
                    start.0.saturating_sub(end.max(root.unwrap_or_default()).0.saturating_add(1));
                let distance = present.0.abs_diff(present.clamp(end, start).0);
                (u128::from(lost) << u64::BITS) / (u128::from(distance) + 1)
            };
            let after = (1..self.ranges.len()).min_by_key(cost).expect("there are many");
            let merged = self.ranges.remove(after);
            self.ranges[after - 1] = *self.ranges[after - 1].start()..=*merged.end();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    // Bug 864.
    #[test]
    fn without_a_root_it_spares_the_newest_gap_and_the_one_that_a_fast_clock_has_made() {
        let mut led = LedSlots::default();
        led.insert(Slot(5), None);
        for turn in (9000..12_000).step_by(16) {
            [turn, turn + 2].into_iter().for_each(|slot| led.insert(Slot(slot), None));
            assert!(!led.contains(Slot(turn + 1)) && !led.contains(Slot(3000)), "{led:?}");
        }
    }
}
