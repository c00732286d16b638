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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use kestrel_shred::PublicKey;

    use super::*;

    /// Holds the live blocks of a day behind a gap as long, and then fetches and roots the gap one block at a time.
    fn catch_up_on_a_day() -> Forks {
        const DAY: u64 = 216_000;
        let block = |slot| BlockRef::made_up(Slot(slot), 1);
        let info = |slot: u64| BlockInfo {
            block: block(slot),
            parent: slot.checked_sub(1).map(block),
            len: 1,
            signer: PublicKey([0; 32]),
        };
        let mut forks = Forks::new(&Recovered::default(), Lanes::ONE);
        for slot in DAY..2 * DAY {
            forks.insert(info(slot));
            assert_eq!(forks.trace(block(slot)), Trace::Lacks(block(DAY - 1)));
        }
        for slot in 0..DAY {
            assert_eq!(forks.first_lacking(block(2 * DAY - 1)), Some(block(DAY - 1)));
            forks.insert(info(slot));
            forks[Slot(slot)].advance(&[block(slot)]);
        }
        forks
    }

    /// It takes about a second. If a block cost time for each one that is held, it would take hours.
    #[test]
    fn a_block_costs_no_more_for_a_day_of_others_being_held() {
        let (done, result) = mpsc::channel();
        std::thread::spawn(move || done.send(catch_up_on_a_day()[Slot(0)].tip()));
        let tip = result.recv_timeout(Duration::from_secs(60)).unwrap();
        assert_eq!(tip.map(|it| it.slot), Some(Slot(431_999)));
    }
}
