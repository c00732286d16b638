//! The calls that name a block: rooting it, starting the chain at it, fetching it and waiting for it.

use kestrel_broadcast::Broadcast;
use kestrel_broadcast::evidence::spread::SHOWN_TO;
use kestrel_link::Link;
use kestrel_link::time::Time;
use kestrel_shred::{BlockRef, Lane, Slot};

use crate::io::action::Event;
use crate::ledger::Ledger;
use crate::ledger::Naming;
use crate::readiness::named_roots::NamedRoots;
use crate::sync::wants::Reason;

impl Ledger {
    /// Starts at a named root instead, if its ancestors have shown that the awaited start is not among
    /// them. A mistyped start would otherwise hold up every root (D7).
    pub(super) fn replace_false_start(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        for lane in link.env.lanes().iter() {
            if let Some(root) = self.finality[lane].trail.passes_start.take() {
                self.recall_start_of_lane(link, broadcast, root);
            }
        }
    }

    /// Only a clock that has been set back can refuse the start, and the client then names it again.
    fn recall_start_of_lane(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        start: BlockRef,
    ) {
        _ = self.name_tips(
            link,
            broadcast,
            &[(link.env.lanes().lane_of(start.slot), Some(start))],
            Naming::RecalledStart,
        );
    }

    /// Prunes what has lost to the stored roots.
    pub(super) fn resume_roots(&mut self, link: &Link) {
        for lane in link.env.lanes().iter() {
            // The first root may have reached the disk before the instruction. Filling in must not move where the node joined.
            let first_rooted = self.forks[lane].start().map(|info| info.block);
            self.instruct_start(link, lane, self.instructed_start(link, lane).max(first_rooted));
            self.finality.rooted(&link.env, &mut self.out, &mut self.forks, lane, &[]);
        }
    }

    /// Awaits the stored starts again.
    pub(super) fn resume_starts(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        for start in self.records.instructions.starts.clone() {
            if self.forks[start.slot].root().is_none() {
                self.recall_start_of_lane(link, broadcast, start);
            }
        }
    }

    fn instructed_start(&self, link: &Link, lane: Lane) -> Option<BlockRef> {
        self.records
            .instructions
            .starts
            .iter()
            .copied()
            .find(|it| link.env.lanes().lane_of(it.slot) == lane)
    }

    pub(super) fn instruct_start(&mut self, link: &Link, lane: Lane, start: Option<BlockRef>) {
        let starts = &mut self.records.instructions.starts;
        starts.retain(|it| link.env.lanes().lane_of(it.slot) != lane);
        starts.extend(start);
        starts.sort();
    }

    /// Has a node without a root fetch no old block unasked, until it is given a start or a root, or told that there is none.
    pub fn await_start(&mut self) {
        self.waits_to_be_told = true;
    }

    pub(super) fn awaits_start(&self) -> bool {
        self.waits_to_be_told
            && !self.has_root()
            && !self.readiness.roots.values().any(NamedRoots::has_any)
    }

    /// Whether the node has a root, or is writing its first.
    pub fn has_root(&self) -> bool {
        self.forks.lanes().iter().any(|lane| self.lane_has_root(lane))
    }

    /// The same for one lane.
    pub(super) fn lane_has_root(&self, lane: Lane) -> bool {
        self.coming_root(lane).is_some()
    }

    /// The latest block of `lane` that is its root, or is certain to become that.
    pub(super) fn coming_root(&self, lane: Lane) -> Option<BlockRef> {
        self.finality[lane].promised(&self.forks[lane]).or(self.forks[lane].root())
    }

    /// Whether the client may still say where `lane` starts. Once the node has a root, a lane that has none and awaits
    /// no start has begun at genesis.
    pub fn may_start(&self, lane: Lane) -> bool {
        !self.lane_has_root(lane)
            && (self.forks[lane].awaited_start().is_some() || !self.has_root())
    }

    /// Fetches this version and its ancestors, however many other versions of their slots are held.
    pub fn fetch(&mut self, broadcast: &mut Broadcast, now: Time, block: BlockRef) {
        self.wants.chain(&self.forks, block, Reason::Asked);
        broadcast.fetcher.schedule_round(now);
    }

    /// Fetches this one block if the trees do not bring it, for as long as the call is repeated every few seconds.
    pub fn await_block(&mut self, broadcast: &mut Broadcast, now: Time, block: BlockRef) -> bool {
        self.wants.note_proposal(block);
        let is_lacking = self.forks.lacks(block);
        if is_lacking && self.wants.wait_for(now, block) {
            broadcast.fetcher.hasten_round(now);
        }
        !is_lacking
    }

    /// Tells the schedule how far consensus has got, by its roots.
    pub(super) fn follow_roots(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        self.pass_roots_down(link, broadcast);
        self.note_first_known_slot(link, broadcast);
    }

    pub(super) fn pass_roots_down(&self, link: &mut Link, broadcast: &mut Broadcast) {
        let (now, lanes) = (link.env.now, link.env.lanes());
        for lane in lanes.iter() {
            let root = self.forks[lane].root().map(|root| lanes.slot_of(root.slot));
            let named = self.finality[lane].latest_waiting().map(|it| lanes.slot_of(it));
            link.env.change_openings(lane, |openings| openings.follow_roots(now, root, named));
            broadcast.forget_below(lanes.place(root.map_or(Slot(0), Slot::next), lane));
        }
    }

    /// The earliest start that the client named, if every lane has one.
    /// Filling in moves the chain's first block back, but brings no epochs.
    pub(super) fn joined_at(&self, link: &Link) -> Slot {
        let starts = &self.records.instructions.starts;
        let earliest = starts.first().filter(|_| starts.len() == link.env.lanes().count());
        earliest.map_or(Slot(0), |start| start.slot).max(self.forks.earliest_start())
    }

    pub(super) fn note_first_known_slot(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        let kept_from = link.env.lanes().first_place(link.env.cluster.kept_from());
        link.env.first_known_slot = self.joined_at(link).max(kept_from);
        let now = link.env.now;
        broadcast.advance_to(link, now);
    }

    /// Moves the root along the paths, one lane after another, that the store has made durable.
    pub(super) fn rooted(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        paths: &[BlockRef],
    ) {
        let lanes = link.env.lanes();
        for path in paths.chunk_by(|a, b| lanes.lane_of(a.slot) == lanes.lane_of(b.slot)) {
            let root = path.last().expect("a root was written").slot;
            self.deadlines.pass_root(&link.env, &mut self.out, &self.forks, root);
            self.finality.rooted(
                &link.env,
                &mut self.out,
                &mut self.forks,
                lanes.lane_of(root),
                path,
            );
            self.readiness.roots[root].note_rooted(link.env.now, path);
            if self.finality[root].latest_waiting().is_some() {
                broadcast.fetcher.schedule_round(link.env.now);
            }
        }
        self.finality.write_next(&mut self.out, &self.forks);
        self.follow_roots(link, broadcast);
        for &BlockRef { slot, .. } in paths {
            self.judge_versions(link, broadcast, slot..=slot);
            broadcast.release_evidence(link, slot..=slot);
        }
        let latest = paths.iter().max().expect("a root was written");
        broadcast.note_reached(link, latest.slot);
        self.update_readiness(link);
        self.fill_next(link, broadcast);
    }

    /// Begins the rooted chains of their lanes with these blocks, which the store has made durable.
    pub(super) fn started(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        starts: &[BlockRef],
    ) {
        // These blocks are about to be neither forks nor pruned, and only those are shown in turn.
        let earlier = starts.iter().flat_map(|start| {
            let held = self.forks[start.slot].in_slots(Slot(0)..=start.slot);
            held.map(|it| it.block.slot).filter(move |&slot| slot < start.slot)
        });
        let earlier = Vec::from_iter(earlier);
        let connected = starts.iter().flat_map(|&start| self.forks[start.slot].start_at(start));
        connected.for_each(|block| self.out.emit(Event::Connected(block)));
        self.rooted(link, broadcast, starts);
        earlier.into_iter().for_each(|slot| self.compare_witnessed(broadcast, slot, SHOWN_TO));
    }
}
