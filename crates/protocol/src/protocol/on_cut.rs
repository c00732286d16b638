//! The calls that name or read a *cut*, which is one tip for each lane.

use kestrel_link::time::Time;
use kestrel_shred::{BlockInfo, BlockRef, Lane, Lanes, Slot};

use crate::protocol::Protocol;
use crate::{RootError, RootStatus};

impl Protocol {
    /// Finalizes one tip for each lane. `None` says that no block of its lane is final yet.
    pub fn set_cut(
        &mut self,
        now: Time,
        cut: &[Option<BlockRef>],
    ) -> Result<RootStatus, RootError> {
        match only_tip(cut)? {
            Some(tip) => self.set_root(now, tip),
            None => self.set_last_root(now, None),
        }
    }

    /// Like [`set_last_root`](Self::set_last_root), for a cut.
    pub fn set_last_cut(
        &mut self,
        now: Time,
        cut: &[Option<BlockRef>],
    ) -> Result<RootStatus, RootError> {
        self.set_last_root(now, only_tip(cut)?)
    }

    /// Like [`start_from`](Self::start_from), for a cut.
    pub fn start_from_cut(
        &mut self,
        now: Time,
        cut: &[Option<BlockRef>],
    ) -> Result<RootStatus, RootError> {
        match only_tip(cut)? {
            Some(tip) => self.start_from(now, tip),
            None => self.set_last_root(now, None),
        }
    }

    /// The durable root of one lane.
    pub fn root_of(&self, lane: Lane) -> Option<BlockRef> {
        self.root().filter(|it| self.is_in(lane, *it))
    }

    /// The latest connected block of one lane.
    pub fn tip_of(&self, lane: Lane) -> Option<BlockRef> {
        self.forks_of(lane).filter(|it| it.1).last().map(|it| it.0.block).or(self.root_of(lane))
    }

    /// The first rooted block of one lane; `None` if the node has that chain from genesis.
    pub fn start_of(&self, lane: Lane) -> Option<BlockInfo> {
        self.start().filter(|it| self.is_in(lane, it.block))
    }

    /// The slot of a lane's start, whether that is awaited or rooted. It is 0 unless the node joins late.
    pub fn start_slot_of(&self, lane: Lane) -> Slot {
        Some(self.start_slot())
            .filter(|&it| self.cluster().lanes().lane_of(it) == lane)
            .unwrap_or_default()
    }

    /// The completed blocks above the root of one lane, in slot order, and whether each is connected.
    pub fn forks_of(&self, lane: Lane) -> impl Iterator<Item = (BlockInfo, bool)> {
        self.forks().filter(move |it| self.is_in(lane, it.0.block))
    }

    fn is_in(&self, lane: Lane, block: BlockRef) -> bool {
        self.cluster().lanes().lane_of(block.slot) == lane
    }
}

/// The ledger keeps only one chain so far.
fn only_tip(cut: &[Option<BlockRef>]) -> Result<Option<BlockRef>, RootError> {
    match *cut {
        [tip] => Ok(tip),
        _ => Err(RootError::CutLength { given: cut.len(), lanes: Lanes::ONE }),
    }
}
