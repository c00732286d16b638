//! The completed blocks above the root. Each lane has a tree of its own, which knows nothing of the others.

mod lane;
mod tree;

use std::ops::{Deref, DerefMut, RangeInclusive};

use kestrel_shred::{BlockInfo, BlockRef, Lanes, PerLane, Slot};

pub use self::lane::{LaneForks, Trace, first_of};
use crate::io::storage::Recovered;

/// The trees of all lanes. Index it by a lane, or by any place in one.
pub struct Forks(PerLane<LaneForks>);

impl Forks {
    pub fn new(recovered: &Recovered, lanes: Lanes) -> Self {
        Self(PerLane::new(lanes, |lane| LaneForks::new(recovered, lanes, lane)))
    }

    /// The latest rooted block of any lane.
    pub fn latest_root(&self) -> Option<BlockRef> {
        self.values().filter_map(LaneForks::root).max()
    }

    /// The latest connected block of any lane.
    pub fn latest_tip(&self) -> Option<BlockRef> {
        self.values().filter_map(LaneForks::tip).max()
    }

    /// The earliest [start](LaneForks::start_slot) of any lane.
    pub fn earliest_start(&self) -> Slot {
        self.values().map(LaneForks::start_slot).min().unwrap_or_default()
    }

    /// Every block, lane by lane, and whether it is connected.
    pub fn iter(&self) -> impl Iterator<Item = (BlockInfo, bool)> {
        self.values().flat_map(LaneForks::iter)
    }

    /// The blocks of these places, lane by lane.
    pub fn in_slots(&self, slots: RangeInclusive<Slot>) -> impl Iterator<Item = BlockInfo> {
        let one_of_each_lane = (slots.start().0..=slots.end().0).take(self.lanes().count());
        one_of_each_lane.flat_map(move |place| self[Slot(place)].in_slots(slots.clone()))
    }

    /// Removes these blocks. Their descendants stay, and are no longer connected.
    pub fn void(&mut self, voided: &[BlockRef]) {
        self.values_mut().for_each(|lane| lane.void(voided));
    }
}

/// Each of these is the method of [`LaneForks`], for the lane that its argument is in.
impl Forks {
    pub fn is_final(&self, slot: Slot) -> bool {
        self[slot].is_final(slot)
    }

    pub fn is_long_final(&self, slot: Slot) -> bool {
        self[slot].is_long_final(slot)
    }

    pub fn versions(&self, slot: Slot) -> usize {
        self[slot].versions(slot)
    }

    pub fn rooted_at(&self, slot: Slot) -> Option<BlockInfo> {
        self[slot].rooted_at(slot)
    }

    pub fn first_rooted_from(&self, slot: Slot) -> Option<BlockInfo> {
        self[slot].first_rooted_from(slot)
    }

    pub fn holds(&self, block: BlockRef) -> bool {
        self[block.slot].holds(block)
    }

    pub fn has_held(&self, block: BlockRef) -> bool {
        self[block.slot].has_held(block)
    }

    pub fn lacks(&self, block: BlockRef) -> bool {
        self[block.slot].lacks(block)
    }

    pub fn keeps(&self, block: BlockRef) -> bool {
        self[block.slot].keeps(block)
    }

    pub fn trace(&self, block: BlockRef) -> Trace {
        self[block.slot].trace(block)
    }

    pub fn first_lacking(&self, block: BlockRef) -> Option<BlockRef> {
        self[block.slot].first_lacking(block)
    }

    pub fn held_before_start(&self, block: BlockRef) -> Option<BlockInfo> {
        self[block.slot].held_before_start(block)
    }

    pub fn insert(&mut self, info: BlockInfo) -> Vec<BlockRef> {
        self[info.block.slot].insert(info)
    }
}

impl Deref for Forks {
    type Target = PerLane<LaneForks>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Forks {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
