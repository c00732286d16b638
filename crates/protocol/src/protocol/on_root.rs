//! The calls that name a block: rooting it, starting the chain at it, fetching it and waiting for it.
//! Filling in the blocks before the start is here too (D7).

use kestrel_ledger::io::action::Event;
use kestrel_ledger::io::errors::{RootError, RootStatus};
use kestrel_ledger::io::storage::Write;
use kestrel_ledger::sync::wants::Reason;
use kestrel_link::time::Time;
use kestrel_shred::{BlockInfo, BlockRef, Lane, Slot};

use crate::protocol::Protocol;
use crate::protocol::on_cut::Naming;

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

    /// Starts at a named root instead, if its ancestors have shown that the awaited start is not among
    /// them. A mistyped start would otherwise hold up every root (D7).
    pub(super) fn replace_false_start(&mut self) {
        for lane in self.link.env.lanes().iter() {
            if let Some(root) = self.finality[lane].trail.passes_start.take() {
                self.recall_start_of_lane(root);
            }
        }
    }

    /// Only a clock that has been set back can refuse the start, and the client then names it again.
    fn recall_start_of_lane(&mut self, start: BlockRef) {
        _ = self.name_tips(
            &[(self.link.env.lanes().lane_of(start.slot), Some(start))],
            Naming::RecalledStart,
        );
    }

    /// Prunes what has lost to the stored roots.
    pub(super) fn resume_roots(&mut self) {
        for lane in self.link.env.lanes().iter() {
            // The first root may have reached the disk before the instruction. Filling in must not move where the node joined.
            let first_rooted = self.forks[lane].start().map(|info| info.block);
            self.instruct_start(lane, self.instructed_start(lane).max(first_rooted));
            self.finality.rooted(&self.link.env, &mut self.out, &mut self.forks, lane, &[]);
        }
    }

    /// Awaits the stored starts again.
    pub(super) fn resume_starts(&mut self) {
        for start in self.records.instructions.starts.clone() {
            if self.forks[start.slot].root().is_none() {
                self.recall_start_of_lane(start);
            }
        }
    }

    fn instructed_start(&self, lane: Lane) -> Option<BlockRef> {
        self.records
            .instructions
            .starts
            .iter()
            .copied()
            .find(|it| self.link.env.lanes().lane_of(it.slot) == lane)
    }

    pub(super) fn instruct_start(&mut self, lane: Lane, start: Option<BlockRef>) {
        let starts = &mut self.records.instructions.starts;
        starts.retain(|it| self.link.env.lanes().lane_of(it.slot) != lane);
        starts.extend(start);
        starts.sort();
    }

    /// Whether the node has a root, or is writing its first. Its start can then no longer be replaced.
    pub fn has_root(&self) -> bool {
        self.link.env.lanes().iter().any(|lane| self.lane_has_root(lane))
    }

    pub(super) fn lane_has_root(&self, lane: Lane) -> bool {
        self.forks[lane].root().is_some()
            || self.finality[lane].promised(&self.forks[lane]).is_some()
    }

    /// Fetches this version and its ancestors, however many other versions of their slots are held.
    pub fn fetch(&mut self, now: Time, block: BlockRef) {
        self.wants.chain(&self.forks, block, Reason::Asked);
        self.broadcast.fetcher.schedule_round(now);
    }

    /// Fetches this one block if the trees do not bring it, for as long as the call is repeated every few
    /// seconds. Returns whether there is nothing more to wait for, because the block is held or can no
    /// longer be rooted.
    pub fn await_block(&mut self, now: Time, block: BlockRef) -> bool {
        self.wants.note_proposal(block);
        let is_lacking = self.forks.lacks(block);
        if is_lacking && self.wants.wait_for(now, block) {
            self.broadcast.fetcher.hasten_round(now);
        }
        !is_lacking
    }

    /// Whether an awaited block has turned out to be larger than its epoch allows, or not its leader's. Only a
    /// named root, or another epoch, would let it complete.
    pub fn is_outside_rule(&self, block: BlockRef) -> bool {
        self.broadcast.fetcher.is_outside_rule(&self.link.env, block)
    }

    /// Fetches the rooted blocks from `slot` on that are before this node's start, newest first.
    pub fn fill_from(&mut self, now: Time, slot: Slot) {
        self.advance_to(now);
        self.records.instructions.fill_from = Some(slot);
        self.records.write_next(&mut self.out);
        self.fill_next();
        self.take_outputs();
    }

    /// The first block of lane 0's rooted chain; `None` if the node has the chain from genesis.
    pub fn start(&self) -> Option<BlockInfo> {
        self.start_of(Lane(0))
    }

    /// The slot of lane 0's start, whether that is awaited or rooted. It is 0 unless the node joins late.
    pub fn start_slot(&self) -> Slot {
        self.start_slot_of(Lane(0))
    }

    /// Tells the schedule how far consensus has got, by its roots.
    pub(super) fn follow_roots(&mut self) {
        let (now, lanes) = (self.link.env.now, self.link.env.lanes());
        for lane in lanes.iter() {
            let root = self.forks[lane].root().map(|root| lanes.slot_of(root.slot));
            let named = self.finality[lane].latest_waiting().map(|it| lanes.slot_of(it));
            self.link.env.change_openings(lane, |openings| openings.follow_roots(now, root, named));
            self.broadcast.forget_below(lanes.place(root.map_or(Slot(0), Slot::next), lane));
        }
        self.note_first_known_slot();
    }

    /// The earliest start that the client named, if every lane has one.
    /// Filling in moves the chain's first block back, but brings no epochs.
    pub(super) fn joined_at(&self) -> Slot {
        let starts = &self.records.instructions.starts;
        let earliest = starts.first().filter(|_| starts.len() == self.link.env.lanes().count());
        earliest.map_or(Slot(0), |start| start.slot).max(self.forks.earliest_start())
    }

    pub(super) fn note_first_known_slot(&mut self) {
        let kept_from = self.link.env.lanes().first_place(self.link.env.cluster.kept_from());
        self.link.env.first_known_slot = self.joined_at().max(kept_from);
        let now = self.link.env.now;
        self.broadcast.advance_to(&mut self.link, now);
    }

    /// Moves the root along the paths, one lane after another, that the store has made durable.
    pub(super) fn rooted(&mut self, paths: &[BlockRef]) {
        let lanes = self.link.env.lanes();
        for path in paths.chunk_by(|a, b| lanes.lane_of(a.slot) == lanes.lane_of(b.slot)) {
            let root = path.last().expect("a root was written").slot;
            self.deadlines.pass_root(&self.link.env, &mut self.out, &self.forks, root);
            self.finality.rooted(
                &self.link.env,
                &mut self.out,
                &mut self.forks,
                lanes.lane_of(root),
                path,
            );
            self.readiness.roots[root].note_rooted(path);
            if self.finality[root].latest_waiting().is_some() {
                self.broadcast.fetcher.schedule_round(self.link.env.now);
            }
        }
        self.finality.write_next(&mut self.out, &self.forks);
        self.follow_roots();
        paths.iter().for_each(|block| self.judge_versions(block.slot..=block.slot));
        let latest = paths.iter().max().expect("a root was written");
        self.broadcast.note_reached(&self.link, latest.slot);
        self.update_readiness();
        self.fill_next();
    }

    /// Begins the rooted chains of their lanes with these blocks, which the store has made durable.
    pub(super) fn started(&mut self, starts: &[BlockRef]) {
        let connected = starts.iter().flat_map(|&start| self.forks[start.slot].start_at(start));
        connected.for_each(|block| self.out.emit(Event::Connected(block)));
        self.rooted(starts);
    }

    /// Begins the rooted chain with the start's parent, which the store has made durable.
    pub(super) fn filled(&mut self, parent: BlockInfo) {
        self.deadlines.settle(parent.block.slot);
        let losers = self.forks[parent.block.slot].extend_backwards(parent);
        self.finality.prune(&self.link.env, &mut self.out, &self.forks, losers);
        self.follow_roots();
        self.equivocations.review(&mut self.out, (parent.block.slot, parent.signer));
        self.judge_versions(parent.block.slot..=parent.block.slot);
        self.fill_next();
    }

    /// Adds the start's parent to the chain if it is held, and otherwise fetches it if the client
    /// has asked for that. One block at a time for each lane bounds what filling in can take
    /// from the running slots.
    pub(super) fn fill_next(&mut self) {
        self.link.env.lanes().iter().for_each(|lane| self.fill_next_of(lane));
    }

    fn fill_next_of(&mut self, lane: Lane) {
        let Some(parent) = self.forks[lane].parent_of_start() else { return };
        let slot = self.link.env.lanes().slot_of(parent.slot);
        let is_asked = self.records.instructions.fill_from.is_some_and(|from| from <= slot);
        if self.forks.held_before_start(parent).is_some() {
            if !std::mem::replace(&mut self.is_extending, true) {
                self.out.write(Write::Extend(parent));
            }
        } else if is_asked && self.wants.add(parent, Reason::Fill) {
            self.broadcast.forget_slots(|slot| slot == parent.slot);
            self.broadcast.fetcher.schedule_round(self.link.env.now);
        }
    }
}
