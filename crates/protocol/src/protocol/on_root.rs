//! The calls that name a block: rooting it, starting the chain at it, fetching it and waiting for it.
//! Filling in the blocks before the start is here too (D7).

use kestrel_link::time::Time;
use kestrel_shred::{BlockInfo, BlockRef, Lane, Slot};

use crate::protocol::Protocol;
use kestrel_ledger::io::action::Event;
use kestrel_ledger::io::errors::{RootError, RootStatus};
use kestrel_ledger::io::storage::Write;
use kestrel_ledger::sync::wants::Reason;

/// What is known of a block that is named as a root.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Naming {
    /// The client says now that it is final.
    Root,
    /// The client also says that no later block is.
    LastRoot,
    /// A trusted upstream says that it is final, and if it can tell, from when its age counts.
    Relayed(Option<Time>),
    /// It was final at some time in the past, which shows nothing of how far the chain has got since.
    Recalled,
}

impl Protocol {
    /// Finalizes `block`, after fetching it and its ancestors if need be.
    pub fn set_root(&mut self, now: Time, block: BlockRef) -> Result<RootStatus, RootError> {
        self.name_root(now, Some(block), Naming::Root)
    }

    /// Like [`set_root`](Self::set_root), and says too that no later block is known to be final. That takes
    /// back the later roots that are still being fetched (T3). `None` says that no block is final yet (D4).
    /// If slots follow consensus, only a root that is named in this way makes the node current.
    pub fn set_last_root(
        &mut self,
        now: Time,
        block: Option<BlockRef>,
    ) -> Result<RootStatus, RootError> {
        self.name_root(now, block, Naming::LastRoot)
    }

    pub(super) fn name_root(
        &mut self,
        now: Time,
        block: Option<BlockRef>,
        naming: Naming,
    ) -> Result<RootStatus, RootError> {
        self.advance_to(now);
        let status = match block {
            Some(block) if !block.is_consistent() => return Err(RootError::WrongSlot(block)),
            Some(block) => self.finality.set_root(&self.env, &mut self.out, &self.forks, block),
            None => Ok(RootStatus::Rooted),
        };
        if status == Ok(RootStatus::Fetching) {
            self.fetcher.hasten_round(now);
        }
        // A client that names an ancestor of the root is behind the node, and tells it nothing.
        if status.is_ok() && naming != Naming::Recalled && block >= self.forks.root() {
            let at = self.readiness.roots.time_of_call(now);
            let dated = match naming {
                Naming::Relayed(dated) => dated,
                Naming::Root if self.env.schedule().is_opened_by_client() => None,
                _ => Some(at),
            };
            self.readiness.roots.note(&self.forks, block, at, dated);
            if naming == Naming::LastRoot {
                self.finality.take_back_after(&mut self.out, &self.forks, block);
            }
        }
        self.follow_roots();
        self.update_readiness();
        status
    }

    /// Makes `block` the first root, without fetching its ancestors, in place of any start that has not
    /// come yet. On a node that already has a root, this is the same as [`set_root`](Self::set_root),
    /// because a chain has no gaps.
    pub fn start_from(&mut self, now: Time, block: BlockRef) -> Result<RootStatus, RootError> {
        self.name_start(now, block, Naming::Root)
    }

    /// Like [`start_from`](Self::start_from), for a start that was written down earlier, as in a config.
    /// That does not make the node ready (D4).
    pub fn recall_start(&mut self, now: Time, block: BlockRef) -> Result<RootStatus, RootError> {
        self.name_start(now, block, Naming::Recalled)
    }

    fn name_start(
        &mut self,
        now: Time,
        block: BlockRef,
        naming: Naming,
    ) -> Result<RootStatus, RootError> {
        if self.has_root()
            || !block.is_consistent()
            || self.env.schedule().is_premature(block.slot, now)
        {
            return self.name_root(now, Some(block), naming);
        }
        if let Some(replaced) = self.forks.await_start(Some(block)).filter(|&it| it != block) {
            self.finality.refuse(&mut self.out, replaced);
        }
        self.records.instructions.start = Some(block);
        self.records.write_next(&mut self.out);
        self.name_root(now, Some(block), naming)
    }

    /// Starts at a named root instead, if its ancestors have shown that the awaited start is not among
    /// them. A mistyped start would otherwise hold up every root (D7).
    pub(super) fn replace_false_start(&mut self) {
        if let Some(root) = self.finality.trail.passes_start.take() {
            _ = self.recall_start(self.env.now, root);
        }
    }

    /// Whether the node has a root, or is writing its first. Its start can then no longer be replaced.
    pub fn has_root(&self) -> bool {
        self.forks.root().or(self.finality.promised(&self.forks)).is_some()
    }

    /// Fetches this version and its ancestors, however many other versions of their slots are held.
    pub fn fetch(&mut self, now: Time, block: BlockRef) {
        self.wants.chain(&self.forks, block, Reason::Asked);
        self.fetcher.schedule_round(now);
    }

    /// Fetches this one block if the trees do not bring it, for as long as the call is repeated every few
    /// seconds. Returns whether there is nothing more to wait for, because the block is held or can no
    /// longer be rooted.
    pub fn await_block(&mut self, now: Time, block: BlockRef) -> bool {
        self.wants.note_proposal(block);
        let is_lacking = self.forks.lacks(block);
        if is_lacking && self.wants.wait_for(now, block) {
            self.fetcher.hasten_round(now);
        }
        !is_lacking
    }

    /// Whether an awaited block has turned out to be larger than its epoch allows, or not its leader's. Only a
    /// named root, or another epoch, would let it complete.
    pub fn is_outside_rule(&self, block: BlockRef) -> bool {
        self.fetcher.is_outside_rule(&self.env, block)
    }

    /// Fetches the rooted blocks from `slot` on that are before this node's start, newest first.
    pub fn fill_from(&mut self, now: Time, slot: Slot) {
        self.advance_to(now);
        self.records.instructions.fill_from = Some(slot);
        self.records.write_next(&mut self.out);
        self.fill_next();
    }

    /// The first block of the rooted chain; `None` if the node has the chain from genesis.
    pub fn start(&self) -> Option<BlockInfo> {
        self.forks.start()
    }

    /// The slot of the start, whether that is awaited or rooted. It is 0 unless the node joins late.
    pub fn start_slot(&self) -> Slot {
        self.forks.start_slot()
    }

    /// Tells the schedule how far consensus has got, by its roots.
    pub(super) fn follow_roots(&mut self) {
        let (now, root) = (self.env.now, self.forks.root().map(|root| root.slot));
        let named = self.finality.latest_waiting();
        let lanes = self.env.lanes();
        let [root, named] = [root, named].map(|it| Some(lanes.slot_of(it?)));
        self.env.change_openings(Lane(0), |openings| openings.follow_roots(now, root, named));
        self.note_first_known_slot();
    }

    /// The slot of the start that the client named. Filling in moves the chain's first block back, but brings no epochs.
    pub(super) fn joined_at(&self) -> Slot {
        self.records.instructions.start.map_or(Slot(0), |start| start.slot).max(self.start_slot())
    }

    pub(super) fn note_first_known_slot(&mut self) {
        let kept_from = self.env.lanes().first_place(self.env.cluster.kept_from());
        self.env.first_known_slot = self.joined_at().max(kept_from);
        self.follow_running_epoch();
    }

    /// Moves the root along a path that the store has made durable.
    pub(super) fn rooted(&mut self, path: &[BlockRef]) {
        let root = path.last().expect("a root was written").slot;
        self.deadlines.pass_root(&self.env, &mut self.out, &self.forks, root);
        self.finality.rooted(&self.env, &mut self.out, &mut self.forks, path);
        if self.finality.latest_waiting().is_some() {
            self.fetcher.schedule_round(self.env.now);
        }
        self.follow_roots();
        path.iter().for_each(|block| self.judge_versions(block.slot..=block.slot));
        self.feedback.probing.note_slot(&self.env, root);
        self.readiness.roots.note_rooted(path);
        self.update_readiness();
        self.fill_next();
    }

    /// Begins the rooted chain with `start`, which the store has made durable.
    pub(super) fn started(&mut self, start: BlockRef) {
        self.forks.start_at(start).into_iter().for_each(|it| self.out.emit(Event::Connected(it)));
        self.rooted(&[start]);
    }

    /// Begins the rooted chain with the start's parent, which the store has made durable.
    pub(super) fn filled(&mut self, parent: BlockInfo) {
        self.deadlines.settle(parent.block.slot);
        let losers = self.forks.extend_backwards(parent);
        self.finality.prune(&self.env, &mut self.out, &self.forks, losers);
        self.follow_roots();
        self.equivocations.review(&mut self.out, (parent.block.slot, parent.signer));
        self.judge_versions(parent.block.slot..=parent.block.slot);
        self.fill_next();
    }

    /// Adds the start's parent to the chain if it is held, and otherwise fetches it if the client
    /// has asked for that. One block at a time bounds what filling in can take
    /// from the running slots.
    pub(super) fn fill_next(&mut self) {
        let Some(parent) = self.forks.parent_of_start() else { return };
        let is_asked = self.records.instructions.fill_from.is_some_and(|from| from <= parent.slot);
        if self.forks.held_before_start(parent).is_some() {
            if !std::mem::replace(&mut self.is_extending, true) {
                self.out.write(Write::Extend(parent));
            }
        } else if is_asked && self.wants.add(parent, Reason::Fill) {
            self.out.discard(self.ingest.assembly.forget(|slot| slot == parent.slot));
            self.fetcher.schedule_round(self.env.now);
        }
    }
}
