//! The way from the durable root to the roots that the client has named (D8).
//!
//! A block's id proves its ancestors, but only backwards, and a disk with a limit can take a long
//! chain only forwards: each block must be rooted before it can move to the archive. So the chain is
//! first *traced* backwards by its headers alone, and then fetched and rooted from its oldest block.
//!
//! The trail holds the blocks that tracing has found. A chain may be longer than the trail, which
//! then keeps a random sample of it. The gaps are traced again as the root comes near them.
//!
//! The oldest blocks may be wrong roots, which nobody has and which only a later root can refute. So
//! while they get nowhere, a few later blocks are worked on besides, in turns: the *second window*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::{Forks, Trace, first_of};
use crate::time::{Time, ms};

/// The most blocks on the trail.
const MAX_BLOCKS: usize = 4096;
/// The oldest this many are never sampled, so that a gap which has been traced again stays whole.
const UNSAMPLED_BLOCKS: usize = 1024;
/// The oldest this many are traced and fetched at once.
const WINDOW_BLOCKS: usize = 64;
/// The second window is small, since each turn's requests start without any backoff.
const SECOND_WINDOW_BLOCKS: usize = 8;
/// The second window moves on after a turn without progress. On a slow link a turn lasts for this many
/// requests, so that each of its blocks is asked for although the oldest go first.
const SHORTEST_TURN: Duration = ms(1000);
const REQUESTS_PER_TURN: u32 = 2 * WINDOW_BLOCKS as u32;
/// It waits this many turns if there is a block to fetch or to root.
const TURNS_IF_BUSY: u32 = 10;

/// A root that the client has named, and when it did.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct NamedRoot {
    pub(crate) block: BlockRef,
    pub(crate) at: Time,
}

/// What tracing has shown of a block.
#[derive(Clone, Copy)]
pub(crate) struct Traced {
    /// Its parent; or, if it is held, the first ancestor that was not.
    pub(crate) needs: Option<BlockRef>,
    pub(crate) bytes: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    /// The named root that this block is, or is an ancestor of.
    leads_to: NamedRoot,
    traced: Option<Traced>,
}

/// What is to be done next, oldest block first. Each block comes with the time since which it has
/// been known to be final.
#[derive(Default)]
pub(crate) struct Frontier {
    /// The blocks whose headers are needed.
    pub(crate) to_trace: Vec<(BlockRef, Time)>,
    /// The same in the second window, if there are blocks to fetch and no earlier one to trace. Those go
    /// first, since on a slow link these could take all of the pace.
    pub(crate) to_trace_last: Vec<(BlockRef, Time)>,
    /// The blocks that will connect to the root once they are fetched, with their lengths.
    pub(crate) to_fetch: Vec<(BlockRef, Time, u64)>,
    /// Those of them, after the first, whose parents are connected. There are none unless a named root is wrong.
    pub(crate) rivals: Vec<(BlockRef, Time)>,
}

/// The turns of the second window. They start afresh whenever the root moves.
#[derive(Default)]
struct Turns {
    /// Where the second window begins, if it is open.
    from: Option<BlockRef>,
    /// Since when the turn has brought no progress.
    since: Option<Time>,
    /// Every other turn goes to the root that was named last. The rest go through the whole trail.
    is_for_last_named: bool,
    /// Where those go on.
    resume_at: Option<BlockRef>,
}

#[derive(Default)]
pub(crate) struct Trail {
    blocks: BTreeMap<BlockRef, Entry>,
    /// The root of the client's latest call.
    last_named: Option<BlockRef>,
    turns: Turns,
    /// The blocks that the latest frontier had to fetch.
    next: Vec<BlockRef>,
    /// The named roots that have turned out not to descend from the root, until they are taken.
    lost: Vec<BlockRef>,
    /// A named root that has turned out not to descend from the awaited start, until it is taken.
    pub(crate) passes_start: Option<BlockRef>,
    /// The latest slot whose block has had its turn to be fetched, by the disk's room or by its wait for that.
    granted: Option<Slot>,
}

impl Trail {
    /// Adds a root that the client has just named.
    pub(crate) fn name(&mut self, root: NamedRoot) {
        self.last_named = Some(root.block);
        self.add(root.block, root);
    }

    /// Adds `block`, which is the named root `leads_to` or one of its ancestors.
    pub(crate) fn add(&mut self, block: BlockRef, leads_to: NamedRoot) {
        if block != leads_to.block && !self.contains(block) {
            self.note_progress(block);
        }
        self.blocks.entry(block).or_insert(Entry { leads_to, traced: None });
        if self.blocks.len() > MAX_BLOCKS {
            // Ids are hashes, so dropping the greatest leaves an even sample. The latest block
            // stays, since all the others can be found again from it. It may be a wrong root, so
            // the one that was named last stays too. A scan would add a block of its window for ever.
            let kept = Vec::from_iter(self.second_window().chain(self.last_named));
            let sampled = self.blocks.keys().take(MAX_BLOCKS).skip(UNSAMPLED_BLOCKS);
            let sampled = sampled.filter(|block| !kept.contains(block));
            let dropped = *sampled.max_by_key(|block| block.id).expect("the trail is full");
            self.blocks.remove(&dropped);
        }
    }

    pub(crate) fn note_traced(&mut self, block: BlockRef, traced: Traced) {
        let Some(entry) = self.blocks.get_mut(&block) else { return };
        if entry.traced.replace(traced).is_none() {
            self.note_progress(self.oldest_ancestor(block));
        }
    }

    /// The block on the trail at which the traced links from `block` end.
    fn oldest_ancestor(&self, block: BlockRef) -> BlockRef {
        let needed = |block: &BlockRef| {
            let needs = self.blocks.get(block)?.traced?.needs;
            needs.filter(|needed| needed < block && self.contains(*needed))
        };
        std::iter::successors(Some(block), needed).last().unwrap_or(block)
    }

    /// Tracing has led back to `block`. The second window follows it there, and its turn starts again.
    fn note_progress(&mut self, block: BlockRef) {
        if self.turns.from.is_none_or(|from| block <= from) {
            (self.turns.from, self.turns.since) = (self.turns.from.and(Some(block)), None);
        }
    }

    /// Opens or moves the second window, if one of the oldest blocks is lacking and a turn has passed.
    pub(crate) fn take_turns(&mut self, now: Time, forks: &Forks, per_request: Duration) {
        let is_held_up = self.blocks().take(WINDOW_BLOCKS).any(|block| !forks.holds(block));
        let Some(first_later) = self.blocks().nth(WINDOW_BLOCKS).filter(|_| is_held_up) else {
            self.turns = Turns::default();
            return;
        };
        let is_busy = !self.next.is_empty() || self.window().any(|it| forks.is_connected(Some(it)));
        let turn = SHORTEST_TURN.max(per_request * REQUESTS_PER_TURN);
        let patience = if is_busy { turn * TURNS_IF_BUSY } else { turn };
        if now < *self.turns.since.get_or_insert(now) + patience {
            return;
        }
        self.turns.since = Some(now);
        self.turns.is_for_last_named = !self.turns.is_for_last_named;
        if self.turns.is_for_last_named {
            self.turns.from = self.last_named.map(|root| self.oldest_ancestor(root));
        } else {
            let from = self.turns.resume_at.unwrap_or(first_later);
            let after = self.blocks.range(from..).nth(SECOND_WINDOW_BLOCKS);
            (self.turns.from, self.turns.resume_at) = (Some(from), after.map(|(&block, _)| block));
        }
    }

    /// Every block on the trail, oldest first.
    pub(crate) fn blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.blocks.keys().copied()
    }

    /// The bytes of the blocks that have been traced.
    pub(crate) fn traced_bytes(&self) -> u64 {
        self.blocks.values().filter_map(|entry| entry.traced).map(|traced| traced.bytes).sum()
    }

    pub(crate) fn contains(&self, block: BlockRef) -> bool {
        self.blocks.contains_key(&block)
    }

    /// The blocks that are being worked on, oldest first: the oldest of all, and those of the second window.
    pub(crate) fn window(&self) -> impl Iterator<Item = BlockRef> {
        let last_of_oldest = self.turns.from.and_then(|_| self.blocks().take(WINDOW_BLOCKS).last());
        let later = self.second_window().filter(move |&block| Some(block) > last_of_oldest);
        self.blocks().take(WINDOW_BLOCKS).chain(later)
    }

    fn second_window(&self) -> impl Iterator<Item = BlockRef> {
        let later = self.turns.from.into_iter().flat_map(|from| self.blocks.range(from..));
        later.map(|(&block, _)| block).take(SECOND_WINDOW_BLOCKS)
    }

    /// Whether `slot` has one of the oldest blocks, and that is known to lead on from the root. A named
    /// root that is still being traced may be any distance away. The block must have had its turn, since
    /// the oldest blocks together may be larger than the disk's limit.
    pub(crate) fn is_next(&self, slot: Slot) -> bool {
        Some(slot) <= self.granted && self.next.iter().any(|block| block.slot == slot)
    }

    /// Notes that it is the turn of the block in `slot`. That is never taken back, since its shreds may be on their way.
    pub(crate) fn grant(&mut self, slot: Slot) {
        self.granted = self.granted.max(Some(slot));
    }

    /// The oldest block that the latest frontier had to fetch.
    pub(crate) fn next_block(&self) -> Option<BlockRef> {
        self.next.first().copied()
    }

    /// Follows the links that are known, and returns what it takes to go further.
    pub(crate) fn frontier(&mut self, forks: &Forks) -> Frontier {
        let frontier = self.find_frontier(forks);
        self.next = frontier.to_fetch.iter().map(|&(block, ..)| block).collect();
        frontier
    }

    fn find_frontier(&mut self, forks: &Forks) -> Frontier {
        if let Some(start) = forks.awaited_start() {
            let lacking = self.blocks.get(&start).filter(|_| !forks.holds(start));
            let to_fetch = Vec::from_iter(lacking.map(|entry| (start, entry.leads_to.at, 0)));
            let to_trace = self.trace_towards(start, forks);
            return Frontier { to_trace, to_fetch, ..Frontier::default() };
        }
        loop {
            if let Some(frontier) = self.scan_window(forks) {
                return frontier;
            }
        }
    }

    /// Follows the later roots back as far as the slot of the awaited `start`, and returns the blocks whose
    /// headers that needs. A root whose ancestors pass the start by shows that the start is not final.
    fn trace_towards(&mut self, start: BlockRef, forks: &Forks) -> Vec<(BlockRef, Time)> {
        let mut to_trace = Vec::new();
        for block in Vec::from_iter(self.window().filter(|block| block.slot > start.slot)) {
            // Adding an earlier block may have moved the second window, and dropped this one.
            let Some(&Entry { leads_to, traced }) = self.blocks.get(&block) else { continue };
            let held = forks.ancestry(block).take_while(|it| it.slot > start.slot).last();
            let needs = held.map(|oldest| forks.parent(oldest)).or(traced.map(|it| it.needs));
            match needs {
                None => to_trace.push((block, leads_to.at)),
                Some(Some(needed)) if needed == start || needed == block => {}
                Some(Some(needed)) if needed.slot > start.slot => {
                    if !self.blocks.contains_key(&needed) {
                        self.add(needed, leads_to);
                        to_trace.push((needed, leads_to.at));
                    }
                }
                Some(_) => self.passes_start = Some(leads_to.block),
            }
        }
        to_trace.retain(|&(block, _)| !forks.holds(block));
        to_trace
    }

    /// Returns `None` if it has changed the trail, so that the window must be scanned again.
    fn scan_window(&mut self, forks: &Forks) -> Option<Frontier> {
        let (mut frontier, mut will_connect) = (Frontier::default(), BTreeSet::new());
        let last_of_oldest = self.blocks().take(WINDOW_BLOCKS).last();
        for block in Vec::from_iter(self.window().filter(|&it| !forks.is_connected(Some(it)))) {
            // Adding an earlier block may have moved the second window, and dropped this one.
            let Some(&Entry { leads_to, traced }) = self.blocks.get(&block) else { continue };
            let Traced { needs, bytes } = match traced {
                Some(traced) => traced,
                None => match forks.trace(block) {
                    Trace::Lacks(lacking) if lacking == block => {
                        // Behind untraced roots this must not wait: a dead fork may leave no pace.
                        let only_fetches =
                            frontier.to_trace.is_empty() && !frontier.to_fetch.is_empty();
                        match Some(block) > last_of_oldest && only_fetches {
                            true => frontier.to_trace_last.push((block, leads_to.at)),
                            false => frontier.to_trace.push((block, leads_to.at)),
                        }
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
                    self.add(held, leads_to);
                }
                will_connect.insert(block);
                if !forks.holds(block) {
                    let is_rival = forks.is_connected(needs) && !frontier.to_fetch.is_empty();
                    frontier.rivals.extend(is_rival.then_some((block, leads_to.at)));
                    frontier.to_fetch.push((block, leads_to.at, bytes));
                }
            } else if let Some(needed) = needs.filter(|&it| it != block && forks.may_be_rooted(it))
            {
                if !self.blocks.contains_key(&needed) {
                    self.add(needed, leads_to);
                    return None;
                }
            } else {
                self.lost.push(leads_to.block);
                self.forget(leads_to.block);
                return None;
            }
        }
        Some(frontier)
    }

    /// Takes the named roots that have turned out not to descend from the root.
    pub(crate) fn take_lost(&mut self) -> Vec<BlockRef> {
        std::mem::take(&mut self.lost)
    }

    /// Forgets a named root, and what has been traced from it.
    pub(crate) fn forget(&mut self, named: BlockRef) {
        self.blocks.retain(|_, entry| entry.leads_to.block != named);
    }

    /// Forgets what has been traced, since held blocks that it relied on have been voided.
    pub(crate) fn retrace(&mut self) {
        self.blocks.values_mut().for_each(|entry| entry.traced = None);
    }

    /// Forgets the blocks of the slots before `slot`.
    pub(crate) fn forget_before(&mut self, slot: Slot) {
        self.blocks = self.blocks.split_off(&first_of(slot));
        self.turns = Turns::default();
    }
}
