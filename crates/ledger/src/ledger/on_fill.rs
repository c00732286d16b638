//! Filling in the rooted blocks before the start (D7).
//!
//! Headers prove the start's ancestors, so a window of them is fetched at once, as when catching up. They are stored
//! in any order, and each joins the chain once its child has.

use kestrel_broadcast::Broadcast;
use kestrel_broadcast::fetch::Trust;
use kestrel_link::Link;
use kestrel_shred::{BlockInfo, BlockRef, Lane, Slot};

use crate::chain::forks::LaneForks;
use crate::io::storage::Write;
use crate::ledger::Ledger;
use crate::sync::wants::Reason;
use crate::sync::window::Window;

impl Ledger {
    /// Fetches the rooted blocks from `slot` on that are before this node's start, newest first.
    pub fn fill_from(&mut self, link: &Link, broadcast: &mut Broadcast, slot: Slot) {
        self.records.instructions.fill_from = Some(slot);
        self.records.write_next(&mut self.out);
        self.fill_next(link, broadcast);
    }

    /// Begins the rooted chain with the start's parent, which the store has made durable.
    pub(super) fn filled(&mut self, link: &mut Link, broadcast: &mut Broadcast, parent: BlockInfo) {
        self.deadlines.settle(parent.block.slot);
        let losers = self.forks[parent.block.slot].extend_backwards(parent);
        self.finality.prune(&link.env, &mut self.out, &self.forks, losers);
        self.note_first_known_slot(link, broadcast);
        self.equivocations.review(&mut self.out, (parent.block.slot, parent.signer));
        self.judge_versions(link, broadcast, parent.block.slot..=parent.block.slot);
        self.fill_next_of(link, broadcast, link.env.lanes().lane_of(parent.block.slot));
    }

    /// Adds the held ancestors of each lane's start to the chain, and has a round fetch the next.
    pub(super) fn fill_next(&mut self, link: &Link, broadcast: &mut Broadcast) {
        link.env.lanes().iter().for_each(|lane| self.fill_next_of(link, broadcast, lane));
    }

    fn fill_next_of(&mut self, link: &Link, broadcast: &mut Broadcast, lane: Lane) {
        let forks = &self.forks[lane];
        if self.extensions[lane] == 0 {
            let held = |block: Option<BlockRef>| forks.held_before_start(block?);
            for info in std::iter::successors(held(forks.parent_of_start()), |it| held(it.parent)) {
                self.extensions[lane] += 1;
                self.out.write(Write::Extend(info.block));
            }
        }
        let first = self.first_to_fill(link).max(forks.kept_from());
        if forks.parent_of_start().is_some_and(|it| it.slot >= first) {
            broadcast.fetcher.schedule_round(link.env.now);
        }
    }

    /// Whether the final block of this place, which is before the start, has been forgotten or lost. If not, the node has
    /// joined after it.
    pub fn is_gone(&self, link: &Link, slot: Slot) -> bool {
        let (lanes, lane) = (link.env.lanes(), link.env.lanes().lane_of(slot));
        let mut lost_from = self.records.instructions.lost_from.iter();
        self.has_forgotten(slot) || lost_from.any(|&it| lanes.lane_of(it) == lane && it <= slot)
    }

    /// The first place that the client wants filled in, and that not every lane has forgotten.
    pub(super) fn first_to_fill(&self, link: &Link) -> Slot {
        let from = self.records.instructions.fill_from;
        let first = from.and_then(|it| link.env.lanes().checked_place(it, Lane(0)));
        let kept_from = self.forks.values().map(LaneForks::kept_from).min().unwrap_or_default();
        first.unwrap_or(Slot(u64::MAX)).max(kept_from)
    }

    /// Wants a window of each start's ancestors, as far as the known headers lead.
    pub(super) fn want_blocks_to_fill(&mut self, link: &Link, broadcast: &mut Broadcast) {
        let (env, first) = (&link.env, self.first_to_fill(link));
        let is_asked =
            |it: &BlockRef| it.slot >= first && !self.forks[it.slot].has_forgotten(it.slot);
        let parents = self.forks.values().filter_map(|lane| lane.parent_of_start());
        let (parents, mut begun) = (Vec::from_iter(parents.filter(is_asked)), Vec::new());
        let assembly = &broadcast.ingest.assembly;
        for &parent in &parents {
            let (mut next, mut window) =
                (Some(parent), Window::new(env, &broadcast.fetcher, parents.len(), None));
            while let Some(block) = next.filter(is_asked) {
                let held = self.forks.held_before_start(block);
                if held.is_none() && self.wants.add(block, Reason::Fill) {
                    begun.extend(assembly.sets(block.slot).next().map(|_| block.slot));
                }
                let outline = || broadcast.fetcher.outline(env, assembly, block, Trust::Final);
                let known = held.map(|it| (it.parent, it.len.into()));
                let known = known.or_else(|| outline().map(|it| (it.parent, it.bytes)));
                next = known.filter(|it| window.has_room_after(it.1)).and_then(|it| it.0);
            }
        }
        // A block that was whole before it was wanted would never be stored, so it is collected afresh.
        if !begun.is_empty() {
            broadcast.forget_slots(|slot| begun.contains(&slot));
        }
    }
}
