//! The way from the durable root to the roots that the client has named (D8).
//!
//! A block's id proves its ancestors, but only backwards, while the root can move only forwards.
//! So the chain is
//! first *traced* backwards by its headers alone, and then fetched and rooted from its oldest block.
//!
//! The trail holds one chain, and the client's latest call decides which: that root is the *target*. A target
//! that is not on the trail is traced apart from it, as the *candidate*, until it meets the trail or a connected
//! block. It then takes the place of whatever it has passed by. So wrong roots
//! cannot hold up a right one that is named after them.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_link::time::{Time, ms};
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::chain::forks::{LaneForks, Trace};
use crate::chain::lineage::{End, Entry, Lineage, Traced};

/// The oldest this many blocks are traced and fetched at once. Lanes share them, but each has at least a quarter.
const WINDOW_BLOCKS: usize = 256;
/// A candidate gives way to a newer target once it has stood still for this long, which is a few round trips
/// across the world. If it gave way at once, roots that come faster than their headers would never be traced.
const CANDIDATE_PATIENCE: Duration = ms(1000);

/// A root that the client has named, and when it did.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NamedRoot {
    pub block: BlockRef,
    pub at: Time,
}

/// What is to be done next, oldest block first. Each block comes with the time since which it has
/// been known to be final.
#[derive(Default)]
pub struct Frontier {
    /// The blocks whose headers are needed, each with the latest of its ancestors that is on the trail.
    pub to_trace: Vec<(BlockRef, Time, Option<BlockRef>)>,
    /// The blocks that will connect to the root once they are fetched, each with the bytes from it to the next.
    pub to_fetch: Vec<(BlockRef, Time, u64)>,
}

#[derive(Default)]
pub struct Trail {
    /// This lane's part of [`WINDOW_BLOCKS`].
    window: usize,
    /// The fetcher's, by which that is multiplied.
    pub breadth: usize,
    chain: Lineage,
    candidate: Lineage,
    /// The candidate's oldest block, and since when it has been that.
    reached: Option<(BlockRef, Time)>,
    /// The same for the chain.
    chain_reached: Option<(BlockRef, Time)>,
    target: Option<BlockRef>,
    /// The awaited start, which is fetched whatever the target is.
    start: Option<NamedRoot>,
    /// The oldest block that the latest frontier had to fetch.
    next: Option<BlockRef>,
    /// The blocks that have turned out not to descend from the root, until they are taken.
    lost: Vec<BlockRef>,
    /// A named root that has turned out not to descend from the awaited start, until it is taken.
    pub passes_start: Option<BlockRef>,
}

impl Trail {
    pub fn new(lanes: Lanes) -> Self {
        Self { window: WINDOW_BLOCKS / lanes.count().min(4), breadth: 1, ..Self::default() }
    }

    /// Fetches `start`, and nothing before it.
    pub fn start_at(&mut self, start: NamedRoot) {
        self.forget_before(start.block.slot.next());
        self.start = Some(start);
    }

    /// Stops fetching `block` as the start, if it is that.
    pub fn give_up_start(&mut self, block: BlockRef) {
        self.start.take_if(|start| start.block == block);
    }

    /// Whether nothing is known of `root`, or of the ancestor to which it has been traced, although there has been time to ask.
    pub fn is_stuck(&self, now: Time, forks: &LaneForks, root: NamedRoot) -> bool {
        let lineages = [(&self.chain, self.chain_reached), (&self.candidate, self.reached)];
        let lineage = lineages.into_iter().find(|it| it.0.contains(root.block));
        let ancestor =
            lineage.and_then(|it| it.0.reached(it.1, now)).filter(|it| it.0 != root.block);
        [(root.block, root.at)].into_iter().chain(ancestor).any(|(block, since)| {
            let is_traced = lineage.is_some_and(|it| it.0.0[&block].traced.is_some());
            now >= since + CANDIDATE_PATIENCE && !is_traced && !forks.holds(block)
        })
    }

    /// Follows `target`. While it is stuck, it keeps no other root off the trail.
    pub fn aim_at(&mut self, now: Time, forks: &LaneForks, target: Option<NamedRoot>) {
        self.chain_reached = self.chain.reached(self.chain_reached, now);
        self.target = target.filter(|&it| !self.is_stuck(now, forks, it)).map(|it| it.block);
        self.propose(now, target);
    }

    /// Makes `target` the candidate, unless it is on the trail or an earlier candidate is making progress.
    pub fn propose(&mut self, now: Time, target: Option<NamedRoot>) {
        self.reached = self.candidate.reached(self.reached, now);
        let stands_still = self.reached.is_none_or(|(_, since)| now >= since + CANDIDATE_PATIENCE);
        let Some(target) = target.filter(|it| stands_still && !self.contains(it.block)) else {
            return;
        };
        // The target may well descend from either, so keep the one that took longer to trace.
        let stalled = std::mem::take(&mut self.candidate);
        if stalled.0.len() > self.chain.0.len() {
            self.chain = stalled;
        }
        let lineage = if self.chain.0.is_empty() { &mut self.chain } else { &mut self.candidate };
        lineage.add(target.block, target.at);
        self.reached = Some((target.block, now));
    }

    pub fn note_traced(&mut self, block: BlockRef, traced: Traced) {
        for lineage in [&mut self.chain, &mut self.candidate] {
            lineage.0.entry(block).and_modify(|entry| entry.traced = Some(traced));
        }
    }

    /// Adds the parent of a traced block, and returns it, if that is plainly the next to be traced. Whatever else
    /// the parent may be is left to the [frontier](Self::frontier), which costs far more.
    pub fn add_lacking_parent(&mut self, forks: &LaneForks, block: BlockRef) -> Option<BlockRef> {
        let in_chain = self.chain.0.get(&block);
        let Entry { since, traced } = *in_chain.or(self.candidate.0.get(&block))?;
        let parent = traced?.needs.filter(|&it| forks.lacks(it) && !self.contains(it))?;
        let start = forks.awaited_start().map(|start| start.slot);
        (Some(parent.slot) > start && parent.slot < block.slot).then_some(())?;
        let lineage = if in_chain.is_some() { &mut self.chain } else { &mut self.candidate };
        lineage.add(parent, since);
        Some(parent)
    }

    /// Every block that is known to be final.
    pub fn blocks(&self) -> impl Iterator<Item = BlockRef> {
        let start = self.start.map(|it| it.block);
        start.into_iter().chain(self.chain.blocks()).chain(self.candidate.blocks())
    }

    pub fn contains(&self, block: BlockRef) -> bool {
        self.chain.contains(block)
            || self.candidate.contains(block)
            || self.start.is_some_and(|it| it.block == block)
    }

    /// The blocks that are being worked on.
    pub fn window(&self) -> impl Iterator<Item = BlockRef> {
        let oldest =
            [&self.chain, &self.candidate].map(|it| it.blocks().take(self.window * self.breadth));
        self.start.map(|it| it.block).into_iter().chain(oldest.into_iter().flatten())
    }

    /// The oldest block that the latest frontier had to fetch.
    pub fn next_block(&self) -> Option<BlockRef> {
        self.next
    }

    /// Follows the links that are known, and returns what it takes to go further.
    pub fn frontier(&mut self, forks: &LaneForks) -> Frontier {
        let candidate = self.trace_candidate(forks);
        let mut frontier = self.find_frontier(forks);
        // The candidate goes first, since the chain may be a dead fork whose requests take all of the pace.
        frontier.to_trace.splice(..0, candidate.map(|(block, since)| (block, since, None)));
        self.next = frontier.to_fetch.first().map(|&(block, ..)| block);
        frontier
    }

    /// Follows the candidate back, and returns the block whose headers it needs next.
    fn trace_candidate(&mut self, forks: &LaneForks) -> Option<(BlockRef, Time)> {
        loop {
            let is_goal = |block: Option<BlockRef>| {
                is_base(forks, block) || block.is_some_and(|it| self.chain.contains(it))
            };
            match self.candidate.descend(forks, is_goal)? {
                End::Untraced(block, since) => return Some((block, since)),
                End::Found(joint) => self.join_candidate(joint),
                End::Lost => {
                    let lost = std::mem::take(&mut self.candidate);
                    self.note_lost(forks, &lost);
                }
            }
        }
    }

    /// Makes the chain go on from `joint` with the candidate, unless that would take the target off it.
    fn join_candidate(&mut self, joint: Option<BlockRef>) {
        let candidate = std::mem::take(&mut self.candidate);
        let is_passed = |it| self.chain.contains(it) && !candidate.contains(it) && Some(it) > joint;
        let Some(last) = candidate.blocks().next_back() else { return };
        if !self.target.is_some_and(is_passed) {
            // The later blocks may descend from the candidate, across a gap in the sample. That is quick to find out.
            self.candidate = self.chain.split_off(last.slot.next());
            self.chain.end_at(|block| Some(block) == joint);
            self.chain.append(candidate);
        }
    }

    fn note_lost(&mut self, forks: &LaneForks, lineage: &Lineage) {
        match forks.awaited_start() {
            Some(_) => self.passes_start = lineage.blocks().next_back(),
            None => self.lost.extend(lineage.blocks()),
        }
    }

    fn lose_chain(&mut self, forks: &LaneForks) {
        let lost = std::mem::take(&mut self.chain);
        self.note_lost(forks, &lost);
    }

    fn find_frontier(&mut self, forks: &LaneForks) -> Frontier {
        if forks.awaited_start().is_some() {
            return self.frontier_of_start(forks);
        }
        loop {
            if let Some(frontier) = self.scan_window(forks) {
                return frontier;
            }
        }
    }

    /// Only the awaited start is fetched. The chain is traced as far as its slot, since a root whose ancestors
    /// pass the start by shows that the start is not final.
    fn frontier_of_start(&mut self, forks: &LaneForks) -> Frontier {
        let mut frontier = Frontier::default();
        let lacking = self.start.filter(|start| !forks.holds(start.block));
        frontier.to_fetch.extend(lacking.map(|start| (start.block, start.at, 0)));
        match self.chain.descend(forks, |block| is_base(forks, block)) {
            Some(End::Untraced(block, since)) => frontier.to_trace.push((block, since, None)),
            Some(End::Lost) => self.lose_chain(forks),
            Some(End::Found(_)) | None => {}
        }
        frontier
    }

    /// Returns `None` if it has changed the chain, so that the window must be scanned again.
    fn scan_window(&mut self, forks: &LaneForks) -> Option<Frontier> {
        let (mut frontier, mut will_connect) = (Frontier::default(), BTreeSet::new());
        let window = self.chain.blocks().take(self.window * self.breadth);
        for block in Vec::from_iter(window.filter(|&it| !forks.is_connected(Some(it)))) {
            let Entry { since, traced } = self.chain.0[&block];
            let Traced { needs, bytes } = match traced {
                Some(traced) => traced,
                None => match forks.trace(block) {
                    Trace::Lacks(lacking) if lacking == block => {
                        let ancestor = self.chain.0.range(..block).next_back().map(|it| *it.0);
                        frontier.to_trace.push((block, since, ancestor));
                        continue;
                    }
                    Trace::Lacks(lacking) => Traced { needs: Some(lacking), bytes: 0 },
                    Trace::Connected | Trace::Lost => Traced { needs: Some(block), bytes: 0 },
                },
            };
            self.note_traced(block, Traced { needs, bytes });
            if forks.is_connected(needs) || needs.is_some_and(|it| will_connect.contains(&it)) {
                // A held parent is now known to be final. Rooting it may be what makes room for the rest.
                if let Some(held) = needs.filter(|&it| forks.holds(it)) {
                    self.chain.add(held, since);
                }
                will_connect.insert(block);
                if !forks.holds(block) {
                    frontier.to_fetch.push((block, since, bytes));
                } else if let Some((.., earlier)) = frontier.to_fetch.last_mut() {
                    *earlier += bytes;
                }
            } else if let Some(needed) = needs.filter(|&it| it != block && forks.may_be_rooted(it))
            {
                if !self.chain.contains(needed) {
                    self.chain.add(needed, since);
                    return None;
                }
            } else {
                self.lose_chain(forks);
                return None;
            }
        }
        Some(frontier)
    }

    /// Takes the blocks that have turned out not to descend from the root.
    pub fn take_lost(&mut self) -> Vec<BlockRef> {
        std::mem::take(&mut self.lost)
    }

    /// Forgets the blocks that no longer lead to a root that `is_named`.
    pub fn keep_named(&mut self, is_named: impl Fn(BlockRef) -> bool) {
        self.chain.end_at(&is_named);
        self.candidate.end_at(&is_named);
    }

    /// Forgets what has been traced, since held blocks that it relied on have been voided.
    pub fn retrace(&mut self) {
        let entries = self.chain.0.values_mut().chain(self.candidate.0.values_mut());
        entries.for_each(|entry| entry.traced = None);
    }

    /// Forgets the blocks of the slots before `slot`.
    pub fn forget_before(&mut self, slot: Slot) {
        self.start.take_if(|start| start.block.slot < slot);
        self.chain = self.chain.split_off(slot);
        self.candidate = self.candidate.split_off(slot);
    }
}

/// Whether a chain that reaches `block` needs no earlier block.
fn is_base(forks: &LaneForks, block: Option<BlockRef>) -> bool {
    forks.awaited_start().map_or(forks.is_connected(block), |start| block == Some(start))
}
