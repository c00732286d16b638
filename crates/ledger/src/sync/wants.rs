//! The blocks that are wanted by id (T3), apart from those on the way to a named root, which are on
//! the [trail](crate::chain::trail).
//!
//! Most entries are the latest block that is lacking on some chain. When that block arrives, the want
//! moves on to its first lacking ancestor.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::{Forks, Trace, first_of};
use crate::sync::rota::Rota;

/// The most blocks that are wanted as hints, and for each other reason that nothing else bounds.
/// Beyond these limits one is dropped: see [`Wants::least_urgent`].
const MAX_HINTS: usize = 8;
const MAX_ALIKE: usize = 1024;
/// So many parents of held blocks are asked for at a time. A leader can name any number that do not exist.
const ANCESTORS_AT_ONCE: usize = 64;
/// A wait for a block ends unless it is repeated within this time.
const WAIT_LIFETIME: Duration = ms(5000);
/// How many of the blocks that the client has awaited are remembered until they connect.
const MAX_PROPOSALS: usize = 16;

/// Why a block is wanted, from the weakest reason up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// A peer named the block as its tip. The block may not exist, so it is wanted only until this
    /// time.
    Hint(Time),
    /// A held block descends from the block. There is at most one such want for each held block.
    Ancestor,
    /// The client asked for the block, or for a descendant.
    Asked,
    /// The block is an ancestor of the start, and the client asked for the chain to be filled in (D7).
    Fill,
    /// The block is held, but the store has found it damaged (D3).
    Damaged,
}

#[derive(Default)]
pub struct Wants {
    /// The strongest reason for each block, apart from [`Reason::Ancestor`].
    reasons: BTreeMap<BlockRef, Reason>,
    ancestors: Rota<(), ANCESTORS_AT_ONCE>,
    /// The blocks that the client is waiting for, without their ancestors, and when it last said so.
    awaited: Rota<Time, MAX_ALIKE>,
    /// The latest blocks that the client has awaited and that are not connected, even if they are held.
    proposals: VecDeque<BlockRef>,
    /// For each block that the client has asked for or awaits, the time of the first round since.
    named_at: BTreeMap<BlockRef, Time>,
    /// The slot that was running in the latest round.
    running: Option<Slot>,
}

impl Wants {
    /// Wants the first block that is lacking on the way from `block` to the root.
    pub fn chain(&mut self, forks: &Forks, block: BlockRef, reason: Reason) -> Trace {
        let trace = forks.trace(block);
        if let Trace::Lacks(lacking) = trace {
            self.add(lacking, reason);
            if reason == Reason::Ancestor {
                self.ancestors.wake(lacking);
            }
        }
        trace
    }

    /// Wants `block` itself. Returns whether it was not already wanted for so strong a reason.
    pub fn add(&mut self, block: BlockRef, reason: Reason) -> bool {
        let (alike, most): (fn(&Reason) -> bool, _) = match reason {
            Reason::Hint(_) => (|reason| matches!(reason, Reason::Hint(_)), MAX_HINTS),
            Reason::Asked => (|reason| *reason == Reason::Asked, MAX_ALIKE),
            Reason::Damaged => (|reason| *reason == Reason::Damaged, MAX_ALIKE),
            Reason::Ancestor | Reason::Fill => (|_| false, usize::MAX),
        };
        if self.reason(block) >= Some(reason) {
            return false;
        } else if reason == Reason::Ancestor {
            self.reasons.remove(&block);
            return self.ancestors.insert(block, ());
        }
        self.reasons.insert(block, reason);
        let rivals = || self.iter().filter(|(rival, reason)| alike(reason) && *rival != block);
        if rivals().count() >= most
            && let Some(dropped) = self.least_urgent(rivals())
        {
            self.reasons.remove(&dropped);
        }
        true
    }

    /// Which of these wants of one kind to drop. A liar must not be able to push out true ids by naming
    /// later slots. So hints go in the order in which they came. So do the client's wants, but first those
    /// of slots that have not been reached, which may never be.
    fn least_urgent(&self, wants: impl Iterator<Item = (BlockRef, Reason)>) -> Option<BlockRef> {
        let urgency = |&(block, reason): &(BlockRef, Reason)| {
            let is_reached = Some(block.slot) <= self.running;
            let asked = || (is_reached, self.named_at(block), Reverse(block));
            (reason, (reason == Reason::Asked).then(asked), block)
        };
        wants.min_by_key(urgency).map(|(block, _)| block)
    }

    /// Since when the client has asked for `block` or awaited it.
    pub fn named_at(&self, block: BlockRef) -> Time {
        self.named_at.get(&block).copied().unwrap_or(Time::NEVER)
    }

    /// Notes that the client is still waiting for `block`. Returns whether the wait is new.
    pub fn wait_for(&mut self, now: Time, block: BlockRef) -> bool {
        self.awaited.insert(block, now)
    }

    /// Notes that the client has awaited `block`, and so may need it connected before it votes.
    pub fn note_proposal(&mut self, block: BlockRef) {
        self.proposals.retain(|&it| it != block);
        self.proposals.push_front(block);
        self.proposals.truncate(MAX_PROPOSALS);
    }

    /// What those blocks lack to be connected.
    pub fn lacking_of_proposals(&self, forks: &Forks) -> impl Iterator<Item = BlockRef> {
        self.proposals.iter().filter_map(|&block| forks.first_lacking(block))
    }

    /// The blocks that the client is waiting for and whose turn it is, latest first.
    pub fn awaited(&self) -> impl Iterator<Item = BlockRef> {
        self.awaited.active().into_iter().rev()
    }

    pub fn is_awaited(&self, slot: Slot) -> bool {
        self.awaited.all().range(first_of(slot)..).next().is_some_and(|it| it.0.slot == slot)
    }

    pub fn reason(&self, block: BlockRef) -> Option<Reason> {
        let ancestor = self.ancestors.all().get(&block).map(|()| Reason::Ancestor);
        self.reasons.get(&block).copied().max(ancestor)
    }

    /// The held blocks that are being fetched again.
    pub fn damaged(&self) -> impl Iterator<Item = BlockRef> {
        self.iter().filter(|&(_, reason)| reason == Reason::Damaged).map(|(block, _)| block)
    }

    /// Whether a block of `slot` is being mended or filled in, of which the client is told nothing.
    pub fn is_refetching(&self, slot: Slot) -> bool {
        let mut of_slot = self.reasons.range(first_of(slot)..first_of(slot.next()));
        of_slot.any(|(_, reason)| *reason >= Reason::Fill)
    }

    /// Stops wanting `block`, and returns why it was wanted, other than as an ancestor.
    pub fn remove(&mut self, block: BlockRef) -> Option<Reason> {
        self.ancestors.remove(block);
        self.reasons.remove(&block)
    }

    /// Drops the hints that have expired, and the wants for blocks that are held or can no longer
    /// be rooted.
    pub fn sweep(&mut self, env: &Env, forks: &Forks) {
        let now = env.now;
        self.awaited.sweep(now, |block, at| now < *at + WAIT_LIFETIME && forks.lacks(block));
        self.proposals.retain(|&block| forks.first_lacking(block).is_some());
        self.ancestors.sweep(now, |block, ()| forks.lacks(block));
        for lacking in Vec::from_iter(self.lacking_of_proposals(forks)) {
            self.ancestors.wake(lacking);
        }
        self.reasons.retain(|&block, reason| match *reason {
            Reason::Hint(until) if now >= until => false,
            Reason::Fill => forks[block.slot].parent_of_start() >= Some(block),
            Reason::Damaged => true,
            _ => forks.lacks(block),
        });
        let asked = self.iter().filter(|&(_, reason)| reason == Reason::Asked);
        let named = asked.map(|(block, _)| block).chain(self.awaited());
        self.named_at = named.map(|block| (block, self.named_at(block).min(now))).collect();
        self.running = env.schedule().running(now);
    }

    /// The wants whose turn it is, latest first.
    pub fn iter(&self) -> impl Iterator<Item = (BlockRef, Reason)> {
        let ancestors = self.ancestors.active().into_iter().map(|it| (it, Reason::Ancestor));
        let mut wants = Vec::from_iter(ancestors.filter(|it| !self.reasons.contains_key(&it.0)));
        wants.extend(self.reasons.iter().map(|(&block, &reason)| (block, reason)));
        wants.sort();
        wants.into_iter().rev()
    }
}
