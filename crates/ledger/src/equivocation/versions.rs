//! Making the versions of a slot meet, wherever and whenever the leader has sent them (E1, E4).
//!
//! Every version that a node has taken has witnesses in the store, or is its rooted block.
//! They are *compared* whenever one is completed, given up or dropped, and when their leader becomes known. No
//! peer can ask for such a comparison, so none is refused: they wait their turn, one for each slot.
//!
//! Versions that different nodes have meet by being *shown*: a node sends signed headers to a few peers when
//! it completes a block, when it prunes one, and when it is shown a recent block that it lacks. It also
//! shows every version that is not rooted in turn, for ever, so no loss or partition is final.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_link::time::{Time, ms};
use kestrel_shred::Slot;

use crate::io::actions::Actions;
use crate::io::query::{Lookup, Query};
use crate::io::storage::KEPT_WITNESSES;

/// The most slots that wait to be compared. Beyond that the earliest is dropped, and is compared when
/// it is pruned, or when its witness has its turn.
const MAX_DUE: usize = 4 * KEPT_WITNESSES;

/// A round of the undecided slots waits this long before it begins. A chain that moves has decided them by then.
const ROUND_DELAY: Duration = ms(4000);

/// How many proofs that were put off are made again in each sweep. The ration of old proofs takes five.
const RETRIES_PER_SWEEP: usize = 8;

/// How far a start has got with noting who led the slots of the older witnesses. It goes backwards.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Noting {
    /// The slots up to this one are left.
    Until(Slot),
    /// The store is finding the next few.
    Reading,
    #[default]
    Done,
}

#[derive(Default)]
pub struct Versions {
    /// The slots that the round of undecided versions has yet to pass, and when it begins.
    round: Option<(RangeInclusive<Slot>, Time)>,
    /// The latest [`KEPT_WITNESSES`] slots that have a witness in the store, without those in which
    /// the witnesses are known to agree with a rooted block.
    witnessed: BTreeSet<Slot>,
    /// The slot whose witnesses have last had their turn.
    turn: Slot,
    /// The store may also have a witness of any slot up to this one.
    older_until: Option<Slot>,
    /// Those take turns of their own, and the next is at or before this slot. It is `None` while the store
    /// looks for that one.
    older_turn: Option<Slot>,
    pub noting: Noting,
    /// The slots that wait to be compared, each with the number of peers to show it to afterwards.
    due: BTreeMap<Slot, usize>,
    /// The latest [`KEPT_WITNESSES`] slots whose proofs are to be made again soon.
    put_off: BTreeSet<Slot>,
    /// The number of peers for the comparison that the store is making.
    comparing: Option<usize>,
    /// Whether the store is making one that may wait for the archive.
    reads_archive: bool,
}

impl Versions {
    pub fn new(witnessed: Vec<Slot>) -> Self {
        let first = witnessed.first().filter(|_| witnessed.len() == KEPT_WITNESSES);
        let older_until = first.and_then(|first| first.0.checked_sub(1)).map(Slot);
        let (witnessed, older_turn) = (witnessed.into_iter().collect(), Some(Slot(u64::MAX)));
        Self { witnessed, older_until, older_turn, ..Self::default() }
    }

    /// Has the leaders noted of the older witnesses up to slot `last`.
    pub fn begin_noting(&mut self, last: Slot) {
        self.noting = self.older_until.map_or(Noting::Done, |it| Noting::Until(it.min(last)));
    }

    /// Whether the store may have a witness of `slot`.
    pub fn is_witnessed(&self, slot: Slot) -> bool {
        self.witnessed.contains(&slot) || Some(slot) <= self.older_until
    }

    /// The slots of this range that may have a witness. Of the older ones it has only the range's first,
    /// and leaves the rest to their turns.
    pub fn witnessed(&self, slots: RangeInclusive<Slot>) -> impl Iterator<Item = Slot> {
        let first = Some(*slots.start()).filter(|&first| Some(first) <= self.older_until);
        first.into_iter().chain(self.witnessed.range(slots).copied())
    }

    pub fn note_witness(&mut self, slot: Slot) {
        self.witnessed.insert(slot);
        if self.witnessed.len() > KEPT_WITNESSES {
            self.older_until = self.older_until.max(self.witnessed.pop_first());
        }
    }

    /// Ends the turns of `slot`, unless a witness has come since its comparison began.
    pub fn retire_witnesses(&mut self, slot: Slot) {
        if !self.due.contains_key(&slot) {
            self.witnessed.remove(&slot);
        }
    }

    /// The witnessed slot whose turn it is, going backwards and round again.
    pub fn next_turn(&mut self, is_proven: impl Fn(Slot) -> bool) -> Option<Slot> {
        let last_before =
            |end| self.witnessed.range(..end).copied().rfind(|&slot| !is_proven(slot));
        self.turn = last_before(self.turn).or_else(|| last_before(Slot(u64::MAX)))?;
        Some(self.turn)
    }

    /// The slot whose turn it is among those with an *undecided* version, which is a fork or is in memory. `first_in`
    /// finds the first in a range. A round leaves out the slots after `latest`, so that new ones cannot prolong it.
    pub fn next_undecided(
        &mut self,
        now: Time,
        latest: impl FnOnce() -> Option<Slot>,
        first_in: impl FnOnce(RangeInclusive<Slot>) -> Option<Slot>,
    ) -> Option<Slot> {
        if self.round.is_none() {
            self.round = Some((Slot(0)..=latest()?, now + ROUND_DELAY));
        }
        let (slots, began) = self.round.take_if(|(_, begins)| now >= *begins)?;
        let (last, slot) = (*slots.end(), first_in(slots)?);
        self.round = (slot < last).then(|| (slot.next()..=last, began));
        Some(slot)
    }

    /// Has the store find the older witness whose turn it is, going backwards and round again.
    pub fn begin_older_turn(&mut self, out: &mut Actions) {
        if let Some(until) = self.older_until
            && let Some(turn) = self.older_turn.take()
        {
            out.query(Query::own(Lookup::LastWitnessed(turn.min(until))));
        }
    }

    pub fn end_older_turn(&mut self, found: Option<Slot>) {
        self.older_turn = Some(Slot(found.unwrap_or_default().0.wrapping_sub(1)));
    }

    /// Notes that the proof of `slot` cannot be adopted yet.
    pub fn put_off(&mut self, slot: Slot) {
        self.put_off.insert(slot);
        if self.put_off.len() > KEPT_WITNESSES {
            self.put_off.pop_first();
        }
    }

    /// Takes out a few of those slots at random, so that one signer's cannot keep out another's.
    pub fn take_put_off(&mut self, rng: &mut fastrand::Rng) -> Vec<Slot> {
        let slots = rng.choose_multiple(self.put_off.iter().copied(), RETRIES_PER_SWEEP);
        self.put_off.retain(|it| !slots.contains(it));
        slots
    }

    /// Has `slot` compared, and then shown to this many `peers` if that makes no proof.
    pub fn compare(&mut self, slot: Slot, peers: usize) {
        let due = self.due.entry(slot).or_default();
        *due = peers.max(*due);
        if self.due.len() > MAX_DUE {
            self.due.pop_first();
        }
    }

    /// The latest slot that is due, which the store is now to compare, unless it has one already.
    pub fn begin_comparison(&mut self) -> Option<Slot> {
        let (slot, peers) = self.comparing.is_none().then(|| self.due.pop_last())??;
        self.comparing = Some(peers);
        Some(slot)
    }

    /// Whether the store may now compare a slot with its block in the archive, which it does for one at a time.
    pub fn begin_archived(&mut self) -> bool {
        !std::mem::replace(&mut self.reads_archive, true)
    }

    pub fn end_archived(&mut self) {
        self.reads_archive = false;
    }

    /// Ends the comparison that the store was making, and returns how many peers are to be shown the slot.
    pub fn end_comparison(&mut self) -> usize {
        self.comparing.take().unwrap_or_default()
    }
}
