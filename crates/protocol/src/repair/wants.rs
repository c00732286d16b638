//! The blocks that are wanted by id (T3). Each entry is the latest block that is lacking on some
//! chain. When that block arrives, the want moves on to its first lacking ancestor.

use std::collections::BTreeMap;

use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::{Forks, Trace, first_of};
use crate::time::Time;

/// The most blocks that are wanted as hints, and for consensus. Beyond these limits the oldest is
/// dropped.
const MAX_HINTS: usize = 8;
const MAX_ASKED: usize = 1024;

/// Why a block is wanted, from the weakest reason up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reason {
    /// A peer named the block as its tip. The block may not exist, so it is wanted only until this
    /// time.
    Hint(Time),
    /// A held block descends from the block. There is at most one such want for each held block.
    Ancestor,
    /// Consensus is waiting to vote on the block, which says nothing for its ancestors.
    Awaited,
    /// Consensus asked for the block, or for a descendant.
    Asked,
    /// The block is held, but the store has found it damaged (D3).
    Damaged,
}

#[derive(Default)]
pub(crate) struct Wants(BTreeMap<BlockRef, Reason>);

impl Wants {
    /// Wants the first block that is lacking on the way from `block` to the root.
    pub(crate) fn chain(&mut self, forks: &Forks, block: BlockRef, reason: Reason) -> Trace {
        let trace = forks.trace(block);
        if let Trace::Lacks(lacking) = trace {
            self.add(lacking, reason);
        }
        trace
    }

    /// Wants `block` itself. Returns whether it was not already wanted for so strong a reason.
    pub(crate) fn add(&mut self, block: BlockRef, reason: Reason) -> bool {
        let (alike, most): (fn(&Reason) -> bool, _) = match reason {
            Reason::Hint(_) => (|reason| matches!(reason, Reason::Hint(_)), MAX_HINTS),
            Reason::Asked => (|reason| *reason == Reason::Asked, MAX_ASKED),
            Reason::Awaited => (|reason| *reason == Reason::Awaited, MAX_ASKED),
            Reason::Ancestor | Reason::Damaged => (|_| false, usize::MAX),
        };
        if self.0.get(&block).is_some_and(|known| *known >= reason) {
            return false;
        }
        self.0.insert(block, reason);
        // Hints are dropped in the order in which they came. If the lowest slot were dropped, a
        // liar could always push out true hints by naming later slots.
        let rivals = || self.0.iter().filter(|(_, reason)| alike(reason));
        if rivals().count() > most
            && let Some((&oldest, _)) = rivals().min_by_key(|&(block, reason)| (reason, block))
        {
            self.0.remove(&oldest);
        }
        true
    }

    pub(crate) fn reason(&self, block: BlockRef) -> Option<Reason> {
        self.0.get(&block).copied()
    }

    /// The held blocks that are being fetched again.
    pub(crate) fn damaged(&self) -> impl Iterator<Item = BlockRef> {
        self.iter().filter(|&(_, reason)| reason == Reason::Damaged).map(|(block, _)| block)
    }

    /// Whether a damaged block of `slot` is being fetched again.
    pub(crate) fn is_refetching(&self, slot: Slot) -> bool {
        let mut of_slot = self.0.range(first_of(slot)..first_of(slot.next()));
        of_slot.any(|(_, reason)| *reason == Reason::Damaged)
    }

    pub(crate) fn remove(&mut self, block: BlockRef) -> Option<Reason> {
        self.0.remove(&block)
    }

    /// Drops the hints that have expired, and the wants for blocks that are held or can no longer
    /// be rooted.
    pub(super) fn sweep(&mut self, now: Time, forks: &Forks) {
        self.0.retain(|&block, reason| match *reason {
            Reason::Hint(until) if now >= until => false,
            Reason::Damaged => true,
            _ => forks.lacks(block),
        });
    }

    /// The wants, latest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (BlockRef, Reason)> {
        self.0.iter().rev().map(|(&block, &reason)| (block, reason))
    }
}
