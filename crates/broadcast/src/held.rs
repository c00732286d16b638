//! Which blocks the layer above has said that it holds, and which slots it is done with.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_shred::{BlockInfo, BlockRef, Lanes, PerLane, PublicKey, Slot};

/// The blocks that are held above the broadcast. Their holder bounds those above the floors.
pub struct Held {
    blocks: BTreeMap<Slot, Vec<BlockInfo>>,
    /// No block of a lower place of the lane matters any more.
    floors: PerLane<Slot>,
    /// For the plane's view: a place of each lane that is beyond every block that has been held and is not in memory, and not below the floor.
    pub(crate) fresh_from: Arc<PerLane<Slot>>,
}

impl Held {
    pub(crate) fn new(lanes: Lanes) -> Self {
        let floors = PerLane::new(lanes, |_| Slot(0));
        Self { blocks: BTreeMap::new(), fresh_from: Arc::new(floors.clone()), floors }
    }

    pub(crate) fn insert(&mut self, info: BlockInfo) {
        if !self.has(info.block) {
            self.blocks.entry(info.block.slot).or_default().push(info);
        }
    }

    /// Notes that memory has no set of `slot`. Until then a shard may let in its sets although a block of it is held, so
    /// blocks that overtake each other do not send the first shreds of the earlier ones to the core.
    pub(crate) fn note_out_of_memory(&mut self, slot: Slot) {
        if !self.in_slot(slot).is_empty() {
            self.raise_fresh(slot, slot.next());
        }
    }

    pub(crate) fn remove(&mut self, block: BlockRef) {
        self.blocks.entry(block.slot).and_modify(|all| all.retain(|it| it.block != block));
    }

    pub(crate) fn raise_floor(&mut self, place: Slot) {
        self.floors[place] = self.floors[place].max(place);
        self.raise_fresh(place, place);
    }

    fn raise_fresh(&mut self, lane_of: Slot, to: Slot) {
        if self.fresh_from[lane_of] < to {
            Arc::make_mut(&mut self.fresh_from)[lane_of] = to;
        }
    }

    /// The place below which nothing matters in any lane.
    pub(crate) fn lowest_floor(&self) -> Slot {
        self.floors.values().copied().min().unwrap_or_default()
    }

    pub(crate) fn highest_floor(&self) -> Slot {
        self.floors.values().copied().max().unwrap_or_default()
    }

    /// Whether `slot` is below the floor of its lane.
    pub(crate) fn is_forgotten(&self, slot: Slot) -> bool {
        slot < self.floors[slot]
    }

    pub(crate) fn in_slot(&self, slot: Slot) -> &[BlockInfo] {
        self.blocks.get(&slot).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn has(&self, block: BlockRef) -> bool {
        self.in_slot(block.slot).iter().any(|it| it.block == block)
    }

    /// Whether a block of `slot` is held that `signer` has signed.
    pub(crate) fn has_one_by(&self, slot: Slot, signer: PublicKey) -> bool {
        self.in_slot(slot).iter().any(|it| it.signer == signer)
    }

    /// The same, or the slot is settled.
    pub(crate) fn may_have_one_by(&self, slot: Slot, signer: PublicKey) -> bool {
        self.is_forgotten(slot) || self.has_one_by(slot, signer)
    }

    /// Whether the layer above may hold a block of `slot`.
    pub(crate) fn may_have(&self, slot: Slot) -> bool {
        self.is_forgotten(slot) || !self.in_slot(slot).is_empty()
    }

    /// Whether a block or a floor shows that the lane of `place` has got as far as that.
    pub(crate) fn has_lane_reached(&self, place: Slot) -> bool {
        let lanes = self.floors.lanes();
        let mut later = self.blocks.range(place..).filter(|(_, all)| !all.is_empty());
        self.is_forgotten(place) || later.any(|(&it, _)| lanes.lane_of(it) == lanes.lane_of(place))
    }

    /// The first true slot that no block or floor shows the cluster to have reached.
    pub(crate) fn first_unreached(&self) -> Slot {
        let lanes = self.floors.lanes();
        let last = self.blocks.iter().rfind(|(_, all)| !all.is_empty());
        let after_blocks = last.map_or(Slot(0), |(&it, _)| lanes.slot_of(it).next());
        after_blocks.max(lanes.slot_of(self.highest_floor()))
    }

    /// Forgets the blocks below the floors, except in the slots that are still `recent`.
    pub(crate) fn sweep(&mut self, recent: impl Fn(Slot) -> bool) {
        self.blocks
            .retain(|&slot, all| !all.is_empty() && (slot >= self.floors[slot] || recent(slot)));
    }
}
