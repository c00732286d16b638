//! The calls that name a block or a cut. The ledger answers them.

use kestrel_ledger::ForgetCall;
use kestrel_ledger::Naming;
use kestrel_ledger::io::errors::ForgetError;
use kestrel_ledger::io::errors::{RootError, RootStatus};
use kestrel_link::time::Time;
use kestrel_shred::{BlockInfo, BlockRef, Lane, Slot};

use crate::protocol::Protocol;

impl Protocol {
    /// Finalizes `block`, after fetching it and its ancestors if need be.
    pub fn set_root(&mut self, now: Time, block: BlockRef) -> Result<RootStatus, RootError> {
        self.set_cut(now, &[Some(block)])
    }

    /// Like [`set_root`](Self::set_root), and says too that no later block is known to be final. That takes
    /// back the later roots that are still being fetched (T3). `None` says that no block is final yet (D4).
    /// If slots follow consensus, only a root that is named in this way makes the node current.
    pub fn set_last_root(
        &mut self,
        now: Time,
        block: Option<BlockRef>,
    ) -> Result<RootStatus, RootError> {
        let lanes = if block.is_some() { 1 } else { self.link.env.lanes().count() };
        self.set_last_cut(now, &vec![block; lanes])
    }

    /// Makes `block` the first root, without fetching its ancestors, in place of any start that has not
    /// come yet. On a node that already has a root, this is the same as [`set_root`](Self::set_root),
    /// because a chain has no gaps.
    pub fn start_from(&mut self, now: Time, block: BlockRef) -> Result<RootStatus, RootError> {
        self.start_from_cut(now, &[Some(block)])
    }

    /// Like [`start_from`](Self::start_from), for a start that was written down earlier, as in a config.
    /// That does not make the node ready (D4).
    pub fn recall_start(&mut self, now: Time, block: BlockRef) -> Result<RootStatus, RootError> {
        self.name_cut(now, &[Some(block)], Naming::RecalledStart)
    }

    /// The same for a cut. Once the node has a root, it is ignored in each lane that awaits no start. So is
    /// the cut of the last such call, in any process, if it has been replaced since.
    pub fn recall_start_cut(
        &mut self,
        now: Time,
        cut: &[Option<BlockRef>],
    ) -> Result<(), RootError> {
        let lanes = self.link.env.lanes();
        let mut starts = Vec::from_iter(cut.iter().flatten().copied());
        starts.sort();
        let is_open = |tip: &BlockRef| self.ledger.may_start(lanes.lane_of(tip.slot));
        let cut = Vec::from_iter(cut.iter().map(|tip| tip.filter(is_open)));
        RootError::check_cut(lanes, &cut)?;
        if cut.iter().any(Option::is_some) && !self.ledger.has_replaced(&starts) {
            self.name_cut(now, &cut, Naming::RecalledStart)?;
        }
        self.ledger.note_configured(starts);
        Ok(())
    }

    /// Whether the node has a root, or is writing its first. Its start can then no longer be replaced.
    pub fn has_root(&self) -> bool {
        self.ledger.has_root()
    }

    /// Fetches this version and its ancestors, however many other versions of their slots are held.
    pub fn fetch(&mut self, now: Time, block: BlockRef) {
        self.ledger.fetch(&mut self.broadcast, now, block);
    }

    /// Fetches this one block if the trees do not bring it, for as long as the call is repeated every few
    /// seconds. Returns whether there is nothing more to wait for, because the block is held or can no
    /// longer be rooted.
    pub fn await_block(&mut self, now: Time, block: BlockRef) -> bool {
        self.ledger.await_block(&mut self.broadcast, now, block)
    }

    /// Whether an awaited block has turned out to be larger than its epoch allows, or not its leader's. Only a
    /// named root, or another epoch, would let it complete.
    pub fn is_outside_rule(&self, block: BlockRef) -> bool {
        self.broadcast.fetcher.is_outside_rule(&self.link.env, block)
    }

    /// Fetches the rooted blocks from `slot` on that are before this node's start, newest first.
    pub fn fill_from(&mut self, now: Time, slot: Slot) {
        self.advance_to(now);
        self.ledger.fill_from(&self.link, &mut self.broadcast, slot);
        self.take_outputs();
    }

    /// Whether the final block of this place, which is before the start, has been forgotten or lost. If not, the node has
    /// joined after it.
    pub fn is_gone(&self, slot: Slot) -> bool {
        self.ledger.is_gone(&self.link, slot)
    }

    /// The first place of `lane` that is kept, if the lane has forgotten any.
    pub fn first_kept(&self, lane: Lane) -> Option<Slot> {
        self.ledger.first_kept(lane)
    }

    /// Has a node without a root fetch no old block unasked, until it is given a start or a root, or told that there is none.
    pub fn await_start(&mut self) {
        self.ledger.await_start();
    }

    /// Lets [`forget_before`](Self::forget_before) succeed.
    pub fn allow_forgetting(&mut self) {
        self.ledger.allow_forgetting();
    }

    /// Forgets the blocks of the true slots before `slot`, but for each lane's root (D11).
    pub fn forget_before(&mut self, now: Time, slot: Slot) -> Result<ForgetCall, ForgetError> {
        self.advance_to(now);
        self.ledger.forget_before(&self.link, slot)
    }

    /// Whether the store has durably done what such a call has asked; `None` until that is known.
    pub fn has_forgotten_for(&self, call: ForgetCall) -> Option<bool> {
        self.ledger.has_forgotten_for(call)
    }

    /// Whether the blocks of this place are forgotten.
    pub fn has_forgotten(&self, slot: Slot) -> bool {
        self.ledger.has_forgotten(slot)
    }

    /// The first block of lane 0's rooted chain; `None` if the node has the chain from genesis.
    pub fn start(&self) -> Option<BlockInfo> {
        self.start_of(Lane(0))
    }

    /// The slot of lane 0's start, whether that is awaited or rooted. It is 0 unless the node joins late.
    pub fn start_slot(&self) -> Slot {
        self.start_slot_of(Lane(0))
    }

    /// Finalizes one tip for each lane. `None` says that no block of its lane is final yet. If any tip is
    /// refused, none is taken. The status is that of the tip that has got least far.
    pub fn set_cut(
        &mut self,
        now: Time,
        cut: &[Option<BlockRef>],
    ) -> Result<RootStatus, RootError> {
        self.name_cut(now, cut, Naming::Root)
    }

    /// Like [`set_last_root`](Self::set_last_root), for a cut.
    pub fn set_last_cut(
        &mut self,
        now: Time,
        cut: &[Option<BlockRef>],
    ) -> Result<RootStatus, RootError> {
        self.name_cut(now, cut, Naming::LastRoot)
    }

    /// Like [`start_from`](Self::start_from), for a cut.
    pub fn start_from_cut(
        &mut self,
        now: Time,
        cut: &[Option<BlockRef>],
    ) -> Result<RootStatus, RootError> {
        let status = self.name_cut(now, cut, Naming::Start)?;
        // The start that this one replaces may have been an upstream's root too.
        self.take_told_roots_anew();
        Ok(status)
    }

    pub(super) fn name_cut(
        &mut self,
        now: Time,
        cut: &[Option<BlockRef>],
        naming: Naming,
    ) -> Result<RootStatus, RootError> {
        self.advance_to(now);
        let result = self.ledger.name_cut(&mut self.link, &mut self.broadcast, cut, naming);
        self.take_outputs();
        result
    }

    /// The durable root of each lane.
    pub fn cut(&self) -> Vec<Option<BlockRef>> {
        self.ledger.cut()
    }

    /// The durable root of one lane.
    pub fn root_of(&self, lane: Lane) -> Option<BlockRef> {
        self.ledger.root_of(lane)
    }

    /// The latest connected block of one lane.
    pub fn tip_of(&self, lane: Lane) -> Option<BlockRef> {
        self.ledger.tip_of(lane)
    }

    /// The first rooted block of one lane; `None` if the node has that chain from genesis.
    pub fn start_of(&self, lane: Lane) -> Option<BlockInfo> {
        self.ledger.start_of(lane)
    }

    /// The slot of a lane's start, whether that is awaited or rooted. It is 0 unless the node joins late.
    pub fn start_slot_of(&self, lane: Lane) -> Slot {
        self.ledger.start_slot_of(lane)
    }

    /// The completed blocks above the root of one lane, in slot order, and whether each is connected.
    pub fn forks_of(&self, lane: Lane) -> impl Iterator<Item = (BlockInfo, bool)> {
        self.ledger.forks_of(lane)
    }
}
