//! The beginning of the rooted chain on a node that joined late, and filling in what came before.
//!
//! Each block names its parent, so the earlier blocks are fetched by id, newest first. One block is
//! fetched at a time, which bounds what filling can take from the running slots.

use kestrel_shred::{BlockRef, Slot};

use crate::io::signature_budget::SignatureBudget;
use crate::io::storage::BlockInfo;

#[derive(Default)]
pub(crate) struct Backfill {
    /// The first block of the rooted chain, unless its parent is genesis.
    start: Option<BlockInfo>,
    /// The client wants the blocks of this slot and all later ones.
    from: Option<Slot>,
    /// How many more blocks the disk has room for; `None` if it has no limit.
    room: Option<u32>,
    /// If the node lacks the epoch of an earlier block, honest peers' signatures look forged. They
    /// are charged to this budget, so that those peers' new blocks are still accepted.
    pub(crate) signatures: SignatureBudget,
}

impl Backfill {
    pub(crate) fn new(start: Option<BlockInfo>) -> Self {
        Self { start, ..Self::default() }
    }

    pub(crate) fn start(&self) -> Option<BlockInfo> {
        self.start
    }

    /// Notes that the rooted chain now begins with `first`.
    pub(crate) fn begin_at(&mut self, first: BlockInfo) {
        self.start = first.parent.map(|_| first);
    }

    pub(crate) fn ask_from(&mut self, slot: Slot) {
        self.from = Some(slot);
    }

    pub(crate) fn set_room(&mut self, blocks: u32) {
        self.room = Some(blocks);
    }

    /// Notes that the chain has grown backwards by `block`.
    pub(crate) fn filled(&mut self, block: BlockInfo) {
        self.begin_at(block);
        self.room = self.room.map(|blocks| blocks.saturating_sub(1));
    }

    /// The latest ancestor of the root that is not held.
    pub(crate) fn lacking(&self) -> Option<BlockRef> {
        self.start?.parent
    }

    /// The block to fetch next, if the client has asked for it and the disk has room.
    pub(crate) fn next(&self) -> Option<BlockRef> {
        let asked = self.lacking().filter(|block| self.from.is_some_and(|from| from <= block.slot));
        asked.filter(|_| self.room != Some(0))
    }
}
