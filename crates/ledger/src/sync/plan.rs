//! Which blocks the ledger wants the fetcher to get, worked out anew before each of its rounds (T3, D8).
//!
//! The order is that of importance: damaged blocks from the root on, the way to the named root, what the client has
//! asked for, what held blocks and peers have named, and last the history. Where the headers of a wanted block are
//! known, its parent is wanted too, so that ancestors do not cost a round trip each.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_broadcast::fetch::{
    Class, Fetcher, MAX_VERSIONS, Outline, Plan, Trust, Want, steps_per_round, steps_per_walk,
};
use kestrel_broadcast::ingest::assembly::Assembly;
use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{BlockRef, Lane, Slot};

use crate::chain::bulk_queue::{Age, BulkRule};
use crate::chain::deadlines::Deadlines;
use crate::chain::finality::Finality;
use crate::chain::forks::{Forks, LaneForks};
use crate::chain::lineage::Traced;
use crate::chain::orphans::{Orphans, Walk, is_anchor};
use crate::chain::trail::{Frontier, Trail};
use crate::equivocation::Equivocations;
use crate::sync::mending::{Mending, Progress, TURN};
use crate::sync::wants::{Reason, Wants};
use crate::sync::window::Window;

/// How long after a round that could fetch nothing the next is tried.
const SKIPPED_ROUND_DELAY: Duration = ms(100);

/// Which sets the store can take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Room {
    /// A round then only traces, which needs no disk.
    Nothing,
    /// Those of the next block of the trail, to free a disk that may be full.
    Reserve,
    /// Live sets, and bulk ones by their [`Age`].
    Live { bulk: [bool; 2] },
}

/// What a plan is made from.
#[derive(Clone, Copy)]
pub struct Planner<'a> {
    pub env: &'a Env,
    pub assembly: &'a Assembly,
    pub fetcher: &'a Fetcher,
    pub forks: &'a Forks,
    pub wants: &'a Wants,
    pub deadlines: &'a Deadlines,
    pub equivocations: &'a Equivocations,
    /// The peers have long had blocks of this slot or later ones.
    pub long_over: Option<Slot>,
    pub first_to_fill: Slot,
    /// Whether the client has yet to say where the chain starts, so that only what it names is fetched by id.
    pub awaits_start: bool,
    pub room: Room,
    /// See [`Orphans::room_ahead`].
    pub room_ahead: Option<u64>,
    pub bulk_rule: &'a BulkRule,
}

impl Planner<'_> {
    pub fn plan(
        self,
        finality: &mut Finality,
        mending: &mut Mending,
        orphans: &mut Orphans,
        rng: &mut fastrand::Rng,
    ) -> Plan {
        let (mut wants, mut steps) = (Vec::new(), steps_per_round(self.env));
        orphans.declined.retain(|&slot| self.assembly.sets(slot).next().is_some());
        let (mut to_root, far_behind) = self.ways_to_root(finality, &mut steps);
        to_root.extend(self.probes(finality, &mut steps));
        let blocking = Vec::from_iter(
            finality.values().filter_map(|lane| Some(lane.trail.next_block()?.slot)),
        );
        let open = self.env.cluster.open_places(self.env.now, |it| self.forks.is_final(it));
        let with_class = |slot| Some((slot, self.class_of_place(orphans, slot)?));
        let places = Some(open.into_iter().filter_map(with_class).collect());
        let Room::Live { bulk } = self.room else {
            orphans.wanted = to_root.iter().map(|it| it.block.slot).collect();
            let renew_at = Some(self.env.now + SKIPPED_ROUND_DELAY);
            return Plan { wants: to_root, places, blocking, renew_at };
        };
        let refetched =
            self.wants.iter().filter(|it| it.1 == Reason::Damaged).map(|(block, _)| block);
        let (old, recent): (Vec<_>, Vec<_>) =
            refetched.partition(|block| Age::of(self.forks, block.slot) == Age::History);
        wants.extend(recent.into_iter().map(|block| self.refetch(block)));
        wants.extend(to_root);
        let barred = self.add_chains(&mut wants, &mut steps, orphans, rng);
        for want in
            wants.iter_mut().filter(|it| it.trust < Trust::Backed && it.class == Class::Bulk)
        {
            // Fetching a long gap from both ends would ask a peer for more than it can keep of its archive.
            want.with_shreds &= !far_behind.contains(&self.env.lanes().lane_of(want.block.slot));
        }
        if bulk[Age::History as usize] {
            let watched = self.fetcher.search().watched(self.env.now);
            let watched = old.iter().copied().find(|it| Some(it.slot) == watched);
            let mut chosen = mending.choose(self.env.now, old, |block| self.progress(block));
            chosen.extend(watched.filter(|it| !chosen.contains(it)));
            let last = |block| Want { is_last_in_line: true, ..self.refetch(block) };
            wants.extend(chosen.into_iter().map(last));
            let to_fill = self.wants.iter().filter(|it| it.1 == Reason::Fill);
            wants.extend(to_fill.map(|it| Want { headers_from: self.first_to_fill, ..last(it.0) }));
        }
        let whole = wants.iter().enumerate().filter(|(at, _)| !barred.contains(at));
        orphans.wanted = whole.map(|(_, want)| want.block.slot).collect();
        barred.into_iter().for_each(|at| wants[at].with_shreds = false);
        Plan { wants, places, blocking, renew_at: None }
    }

    /// Wants the named and unnamed blocks with their ancestors. Returns the places in `wants` of those that would be
    /// orphans for which there is no room.
    fn add_chains(
        &self,
        wants: &mut Vec<Want>,
        steps: &mut usize,
        orphans: &mut Orphans,
        rng: &mut fastrand::Rng,
    ) -> BTreeSet<usize> {
        let (now, are_full) = (self.env.now, orphans.are_full(self.forks));
        let descent = orphans.descent(now, self.forks).filter(|_| are_full);
        let descent = descent.map(|block| (block, Trust::Hearsay, Some(Reason::Ancestor)));
        let ends = orphans.declined.iter().filter_map(|&it| self.assembly.sets(it).next_back());
        let declined = ends.filter_map(|set| set.header.block()).filter(|&it| self.forks.lacks(it));
        let declined = Vec::from_iter(declined.map(|block| (block, Trust::Hearsay, None)));
        let unnamed = declined.into_iter().chain(descent).chain(self.unnamed(rng));
        let is_proposed = |block| self.wants.lacking_of_proposals(self.forks).any(|it| it == block);
        let mut barred = BTreeSet::new();
        for (block, trust, reason) in self.named().chain(unnamed) {
            let first = wants.len();
            let walk = self.add_chain(wants, steps, block, trust, reason);
            if are_full && !trust.is_named() && !is_proposed(block) {
                orphans.note_walk(now, walk);
                barred.extend(
                    (first..wants.len()).filter(|&at| !self.has_anchor(orphans, wants[at])),
                );
            }
        }
        wants.iter_mut().for_each(|it| it.is_overdue |= orphans.declined.contains(&it.block.slot));
        barred
    }

    fn has_anchor(&self, orphans: &Orphans, Want { block, trust, .. }: Want) -> bool {
        let (lane, named) =
            (&self.forks[block.slot], orphans.anchoring(self.bulk_rule.named[block.slot]));
        let outline = self.fetcher.outline(self.env, self.assembly, block, trust);
        outline.is_some_and(|it| is_anchor(lane, named, it.parent))
    }

    /// The class of the sets of `slot`, and whether the store has room for them. A live slot stays in its class when
    /// a root is named over it, or later blocks would overtake the one that has waited longest.
    fn class(&self, slot: Slot) -> (Class, bool) {
        let age = self.bulk_rule.age(self.env, self.assembly, self.forks, self.wants, slot);
        let has_room =
            matches!(self.room, Room::Live { bulk } if age.is_none_or(|it| bulk[it as usize]));
        let schedule = self.env.schedule();
        let is_live =
            schedule.start(slot) != Time::NEVER && schedule.live(slot).contains(&self.env.now);
        (if age.is_some() && !is_live { Class::Bulk } else { Class::Live }, has_room)
    }

    /// An equivocated slot is left out, since only the version that the chain needs is worth fetching, and that is
    /// wanted by id.
    fn class_of_place(&self, orphans: &Orphans, slot: Slot) -> Option<Class> {
        let is_settled = self.deadlines.is_settled(slot);
        if is_settled || self.equivocations.has(slot) || slot < self.forks[slot].first_slot() {
            return None;
        }
        let (class, has_room) = self.class(slot);
        let (named, mut sets) = (self.bulk_rule.named[slot], self.assembly.sets(slot));
        let is_barred =
            sets.next().is_some_and(|it| orphans.bars(self.env, self.forks, named, &it.header));
        (has_room && !is_barred).then_some(class)
    }

    fn want(&self, block: BlockRef, trust: Trust, named_at: Time) -> Want {
        let (class, with_shreds) = self.class(block.slot);
        let is_overdue = self.equivocations.has(block.slot)
            || (trust.is_named() && self.is_long_over(block.slot));
        Want { is_overdue, with_shreds, ..Want::new(block, trust, class, named_at) }
    }

    /// The peers' tips are of any lanes. Where the client opens the slots, one that it has opened since such a tip's is
    /// of a lane that lags, and has its own time.
    fn is_long_over(&self, slot: Slot) -> bool {
        let (schedule, lanes) = (self.env.schedule(), self.env.lanes());
        let lags = |tip| {
            lanes.lane_of(tip) != lanes.lane_of(slot)
                && schedule.start(tip) < schedule.start(slot)
                && schedule.start(slot) < Time::NEVER
        };
        self.long_over.is_some_and(|tip| slot <= tip && !lags(tip))
    }

    /// Wants a block that the store has found damaged, or that fills in the chain.
    fn refetch(&self, block: BlockRef) -> Want {
        Want { is_overdue: true, ..self.want(block, Trust::Final, Time::NEVER) }
    }

    fn progress(&self, block: BlockRef) -> Progress {
        match self.fetcher.is_refused(block) {
            _ if self.assembly.has_all_sets(block) => Progress::Answered,
            _ if self.assembly.is_touched_after(block.slot, self.env.now - TURN) => {
                Progress::Arriving
            }
            true => Progress::Answered,
            false => Progress::Unknown,
        }
    }

    /// Reads the headers of `block`, at the cost of one of the `steps` for each.
    fn outline(&self, steps: &mut usize, block: BlockRef, trust: Trust) -> Option<Outline> {
        (*steps > 0).then_some(())?;
        let outline = self.fetcher.outline(self.env, self.assembly, block, trust)?;
        *steps = steps.saturating_sub(outline.sets);
        Some(outline)
    }

    /// The oldest slot that may be lacking in the lane of `block`.
    fn oldest_lacking_slot(&self, block: BlockRef) -> Slot {
        let forks = &self.forks[block.slot];
        forks.root().map_or(forks.first_slot(), |root| root.slot.next())
    }

    /// Traces the way to the named roots backwards, as far as the known headers allow.
    fn trace(&self, forks: &LaneForks, trail: &mut Trail, steps: &mut usize) -> Frontier {
        loop {
            let frontier = trail.frontier(forks);
            let mut has_traced = false;
            for &(block, ..) in &frontier.to_trace {
                let mut next = Some(block);
                while let Some(block) = next
                    && let Some(Outline { parent, bytes, .. }) =
                        self.outline(steps, block, Trust::Final)
                {
                    trail.note_traced(block, Traced { needs: parent, bytes });
                    (next, has_traced) = (trail.add_lacking_parent(forks, block), true);
                }
            }
            if !has_traced {
                return frontier;
            }
        }
    }

    /// What each lane's trail needs next. The lanes take turns, so that none can hold up another. Also returns the lanes
    /// whose trails fill their windows.
    fn ways_to_root(&self, finality: &mut Finality, steps: &mut usize) -> (Vec<Want>, Vec<Lane>) {
        let lanes = finality.values_mut().zip(self.forks.values());
        let frontiers = Vec::from_iter(lanes.map(|(lane, forks)| {
            lane.trail.breadth = self.fetcher.breadth(self.env.now);
            lane.aim_trail(self.env.now, forks);
            self.trace(forks, &mut lane.trail, steps)
        }));
        let shares = frontiers.iter().filter(|it| !it.to_fetch.is_empty()).count().max(1);
        let fills_window = |frontier: &Frontier| {
            let mut window = Window::new(self.env, self.fetcher, shares, self.room_ahead);
            !frontier.to_fetch.iter().all(|&(.., bytes)| window.has_room_after(bytes))
        };
        let far_behind = self.env.lanes().iter().zip(&frontiers).filter(|it| fills_window(it.1));
        let far_behind = far_behind.map(|(lane, _)| lane).collect();
        let next = finality.next_block();
        let ways = frontiers.into_iter().map(|it| self.way_to_root(it, shares, next));
        let mut wants = Vec::from_iter(ways.flat_map(|way| way.into_iter().enumerate()));
        wants.sort_by_key(|(turn, want)| (*turn, want.block));
        (wants.into_iter().map(|(_, want)| want).collect(), far_behind)
    }

    /// Wants the headers of the roots that are being probed, and puts on the trail a root whose headers have come.
    fn probes(&self, finality: &mut Finality, steps: &mut usize) -> Vec<Want> {
        let mut wants = Vec::new();
        for (lane, forks) in finality.values_mut().zip(self.forks.values()) {
            for root in lane.roots_to_probe(self.env.now, forks) {
                if forks.holds(root.block)
                    || self.outline(steps, root.block, Trust::Final).is_some()
                {
                    lane.trail.propose(self.env.now, Some(root));
                } else if !self.fetcher.is_refused(root.block) {
                    let want = self.want(root.block, Trust::Final, root.at);
                    wants.push(Want { with_shreds: false, is_last_in_line: true, ..want });
                }
            }
        }
        wants
    }

    /// Wants the headers that tracing needs next, and the oldest blocks of the trail. Only the `next` block
    /// may take the reserve.
    fn way_to_root(&self, frontier: Frontier, shares: usize, next: Option<BlockRef>) -> Vec<Want> {
        let mut wants =
            Vec::from_iter(frontier.to_trace.into_iter().map(|(block, since, known)| Want {
                with_shreds: false,
                headers_from: known.map_or(self.oldest_lacking_slot(block), |it| it.slot.next()),
                ..self.want(block, Trust::Final, since)
            }));
        let mut window = Window::new(self.env, self.fetcher, shares, self.room_ahead);
        for (block, since, bytes) in frontier.to_fetch {
            let mut want = self.want(block, Trust::Final, since);
            want.with_shreds |= Some(block) == next && self.room == Room::Reserve;
            wants.push(want);
            if !window.has_room_after(bytes) {
                break;
            }
        }
        wants
    }

    /// The blocks that the client awaits, and then those that it has asked for with their ancestors.
    fn named(&self) -> impl Iterator<Item = (BlockRef, Trust, Option<Reason>)> {
        let asked = self.wants.iter().filter(|&(_, reason)| reason == Reason::Asked);
        let awaited = self.wants.awaited().map(|block| (block, Trust::Asked, None));
        awaited.chain(asked.map(|(block, reason)| (block, Trust::Asked, Some(reason))))
    }

    /// The blocks that only a peer or a held block has named. Any of them may not exist. They are shuffled, so that
    /// none is always first to use the limited request rate.
    fn unnamed(&self, rng: &mut fastrand::Rng) -> Vec<(BlockRef, Trust, Option<Reason>)> {
        let slots = BTreeSet::from_iter(
            self.wants.iter().map(|it| it.0.slot).filter(|&it| self.equivocations.has(it)),
        );
        let favourites = slots
            .into_iter()
            .filter_map(|it| self.forks[it].favourite(it, self.env.signer(it).ok()?));
        let backed = Vec::from_iter(self.wants.lacking_of_proposals(self.forks).chain(favourites));
        let trust = |block: BlockRef, reason| match reason {
            Reason::Ancestor if backed.contains(&block) => Trust::Backed,
            // A slot has one such block at most, so this adds one version for each slot.
            Reason::Ancestor
                if self.equivocations.has(block.slot)
                    && self.forks[block.slot].has_undisputed_child(block) =>
            {
                Trust::Backed
            }
            Reason::Ancestor => Trust::Parent,
            _ => Trust::Hearsay,
        };
        let unnamed = self.wants.iter().filter(|&(_, reason)| reason < Reason::Asked);
        let mut unnamed = Vec::from_iter(unnamed.map(|(it, why)| (it, trust(it, why), Some(why))));
        rng.shuffle(&mut unnamed);
        unnamed
    }

    /// Wants `block` and, if they share its `reason`, the ancestors that its headers lead to. A leader can name
    /// ancestors that do not exist, so those of a hopeless block are last in line, unless the client has named it.
    fn add_chain(
        &self,
        wants: &mut Vec<Want>,
        steps: &mut usize,
        mut block: BlockRef,
        mut trust: Trust,
        reason: Option<Reason>,
    ) -> Walk {
        let (from, named_at) = (block, self.wants.named_at(block));
        let headers_from = reason.map_or(block.slot, |_| self.oldest_lacking_slot(block));
        let (mut is_last_in_line, mut sets) = (false, 0);
        while sets < steps_per_walk(self.env) && self.is_worth_fetching(block.slot, trust) {
            wants.push(Want { is_last_in_line, headers_from, ..self.want(block, trust, named_at) });
            let Some(outline) = reason.and_then(|_| self.outline(steps, block, trust)) else {
                break;
            };
            let is_new = |&it: &BlockRef| self.forks.lacks(it) && self.wants.reason(it) < reason;
            let Some(parent) = outline.parent.filter(is_new) else { break };
            (block, sets) = (parent, sets + outline.sets);
            if !trust.is_named() {
                (trust, is_last_in_line) = (Trust::Hearsay, is_last_in_line || outline.is_hopeless);
            }
        }
        Walk { from, reached: block, is_cut_short: sets >= steps_per_walk(self.env) }
    }

    /// A block of a slot that consensus has not reached could stay on disk for ever. The parent of a held block
    /// that the client has awaited always has room, or the slot's leader could keep it out with other versions.
    fn is_worth_fetching(&self, slot: Slot, trust: Trust) -> bool {
        let (now, schedule) = (self.env.now, self.env.schedule());
        let is_reached = Some(slot) <= schedule.running(now) || schedule.live(slot).contains(&now);
        let has_room = trust >= Trust::Backed || self.forks.versions(slot) < MAX_VERSIONS;
        let is_needed =
            slot >= self.forks[slot].first_slot() && (trust.is_named() || !self.awaits_start);
        is_reached && is_needed && has_room
    }
}
