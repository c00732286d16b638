//! What a folder has forgotten on its client's word. Each record of it repeats all that the earlier ones said.

use kestrel_protocol::BlockInfo;
use kestrel_shred::{Lanes, Slot};

use crate::format::codec::fields;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Forgotten {
    /// By lane, or empty if nothing is forgotten.
    pub lanes: Vec<Option<KeptFrom>>,
    /// The first and the last number of each row of segments that the log no longer has, in order.
    pub segments: Vec<(u32, u32)>,
}
fields!(Forgotten: lanes, segments);

/// Where one lane's history begins.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KeptFrom {
    /// The lane's earlier blocks and witnesses are forgotten. This is never after its root.
    pub slot: Slot,
    /// Its first rooted block, when that was decided.
    pub first: BlockInfo,
}
fields!(KeptFrom: slot, first);

impl Forgotten {
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    /// The first slot that is kept in the lane of `slot`.
    pub fn kept_from(&self, slot: Slot) -> Slot {
        let lane = slot.0.checked_rem(self.lanes.len() as u64);
        lane.and_then(|it| self.lanes[it as usize]).map_or(Slot(0), |it| it.slot)
    }

    pub fn has_slot(&self, slot: Slot) -> bool {
        slot < self.kept_from(slot)
    }

    /// The first slot that is kept in each lane.
    pub fn slots(&self) -> Vec<Slot> {
        self.lanes.iter().map(|it| it.map_or(Slot(0), |it| it.slot)).collect()
    }

    /// Has a lane begin later, and returns whether it does.
    pub fn raise(&mut self, lanes: Lanes, kept: KeptFrom) -> bool {
        let is_later = kept.slot > self.kept_from(kept.first.block.slot);
        if is_later {
            self.lanes.resize(lanes.count(), None);
            self.lanes[usize::from(lanes.lane_of(kept.first.block.slot).0)] = Some(kept);
        }
        is_later
    }

    pub fn has_segment(&self, number: u32) -> bool {
        let row = self.segments.partition_point(|&(_, last)| last < number);
        self.segments.get(row).is_some_and(|&(first, _)| first <= number)
    }

    /// The segments before `end` that the log still has.
    pub fn segments_left(&self, end: u32) -> impl Iterator<Item = u32> {
        let starts = [0].into_iter().chain(self.segments.iter().map(|&(_, last)| last + 1));
        let ends = self.segments.iter().map(|&(first, _)| first).chain([end]);
        starts.zip(ends).flat_map(move |(start, stop)| start..stop.min(end))
    }

    pub fn add_segments(&mut self, rows: impl IntoIterator<Item = (u32, u32)>) {
        self.segments.extend(rows);
        self.segments.sort_unstable();
        self.segments.dedup_by(|next, row| {
            let is_joined = next.0 <= row.1 + 1;
            row.1 = if is_joined { row.1.max(next.1) } else { row.1 };
            is_joined
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_that_go_in_any_order_make_the_fewest_rows() {
        let mut forgotten = Forgotten::default();
        forgotten.add_segments([(5, 5), (1, 2), (7, 8)]);
        forgotten.add_segments([(6, 6), (1, 1), (11, 11)]);
        assert_eq!(forgotten.segments, [(1, 2), (5, 8), (11, 11)]);
        assert_eq!(Vec::from_iter(forgotten.segments_left(10)), [0, 3, 4, 9]);
        assert!((0..13).filter(|&it| !forgotten.has_segment(it)).eq(forgotten.segments_left(13)));
    }
}
