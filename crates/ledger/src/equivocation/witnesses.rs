//! Writing a *witness* of every set that reaches the node, within bounds (E1).
//!
//! A witness is written when its set's signature is first checked. It costs no sync of its own: the next
//! block's makes it durable. Only one that has waited for a whole sweep has the store sync for it.
//!
//! A completed block does not depend on these queues, since its own write carries the witness of its last set.

use std::collections::{BTreeSet, VecDeque};

use kestrel_broadcast::evidence::ration::Ration;
use kestrel_shred::{Shred, Slot, Witness};

use crate::equivocation::Equivocations;
use crate::equivocation::unchecked::Unchecked;
use crate::io::action::Event;
use crate::io::actions::Actions;
use crate::io::storage::{Write, WriteFailed};

/// The most witnesses that wait in memory for a disk that is stalled or full: those of 130 blocks of 8 MB.
const MAX_WAITING: usize = 8192;

/// From this many on, the rest of that room is for the sets that the node takes.
const MOSTLY_FULL: usize = MAX_WAITING / 4 * 3;

/// The most failed witnesses that one sweep writes again, which bounds what a full disk costs.
const RETRIES_PER_SWEEP: usize = MAX_WAITING / 16;

/// The most shreds of sets that the node has not taken that wait for their turn.
const MAX_UNTAKEN: usize = MAX_WAITING / 2;

/// The store has this many of them at once, since blocks wait in the same queue, or half as many as wait if that is
/// more. An overloaded node takes long to hear each answer, and must still keep up.
const UNTAKEN_AT_ONCE: usize = 16;

#[derive(Default)]
pub struct WitnessLog {
    /// What the signers may still have kept of the sets that the node does not take.
    pub ration: Ration,
    pub unchecked: Unchecked,
    /// Those that the store has been given, and has not answered for.
    /// Each says whether it is of a set that the node has not taken.
    queued: VecDeque<(Witness, bool)>,
    /// How many of them are.
    queued_untaken: usize,
    /// Those that the store has taken, and that may not be durable yet.
    unsynced: Vec<Witness>,
    /// Whether some of those were there at the last sweep already.
    is_overdue: bool,
    is_syncing: bool,
    /// Those that are to be written again.
    failed: VecDeque<Witness>,
    /// Those that wait for room within the store's limit.
    put_off: VecDeque<Witness>,
    /// The shreds of sets that the node has not taken, which the store has yet to be given.
    untaken: VecDeque<Witness>,
    /// The latest [`MAX_WAITING`] slots of which the client has been told that their evidence is not saved.
    reported: BTreeSet<Slot>,
}

impl WitnessLog {
    /// Has the store keep a witness whose signature has been checked. That of a bulk set may wait for room (D8).
    pub fn keep(&mut self, out: &mut Actions, witness: Witness, is_bulk: bool) {
        if self.len() >= MOSTLY_FULL
            && let Some(oldest) = self.put_off.pop_front()
        {
            // The limit gives way before a witness would have to.
            self.write(out, Write::Witness, oldest, false);
        }
        match self.len() - self.queued_untaken < MAX_WAITING {
            true if is_bulk => self.write(out, Write::BulkWitness, witness, false),
            true => self.write(out, Write::Witness, witness, false),
            false => self.report(out, witness.header().slot),
        }
    }

    fn write(
        &mut self,
        out: &mut Actions,
        kind: fn(Witness) -> Write,
        witness: Witness,
        is_untaken: bool,
    ) {
        self.queued.push_back((witness.clone(), is_untaken));
        self.queued_untaken += usize::from(is_untaken);
        out.write(kind(witness));
        if self.unsynced.len() >= MAX_WAITING / 2 {
            // Very small sets must not use up the room while the disk is sound.
            self.sync(out);
        }
    }

    /// Keeps a checked shred of a set that the node has not taken, until [`Self::write_untaken`] gets to it.
    pub fn keep_untaken(&mut self, out: &mut Actions, shred: Shred) {
        match self.untaken.len() < MAX_UNTAKEN {
            true => self.untaken.push_back(Witness::Shred(shred)),
            false => self.report(out, shred.signed_header().slot),
        }
    }

    /// Gives the store the next of those. They yield to proofs, and leave room for the other witnesses.
    pub fn write_untaken(&mut self, out: &mut Actions, proofs: &Equivocations) {
        while self.queued_untaken < UNTAKEN_AT_ONCE.max(self.untaken.len() / 2)
            && self.len() - self.put_off.len() < MOSTLY_FULL
            && !proofs.is_writing_old_proof()
            && let Some(witness) = self.untaken.pop_front()
        {
            if !proofs.is_saved((witness.header().slot, witness.header().signer)) {
                self.write(out, Write::Witness, witness, true);
            }
        }
    }

    /// How many witnesses the store has been given that may not be durable.
    fn len(&self) -> usize {
        self.queued.len() + self.unsynced.len() + self.failed.len() + self.put_off.len()
    }

    fn sync(&mut self, out: &mut Actions) {
        if !std::mem::replace(&mut self.is_syncing, true) {
            out.write(Write::Sync);
        }
    }

    fn report(&mut self, out: &mut Actions, slot: Slot) {
        if !self.reported.contains(&slot) {
            if self.reported.len() == MAX_WAITING {
                self.reported.pop_first();
            }
            self.reported.insert(slot);
            out.emit(Event::EvidenceUnsaved(slot));
        }
    }

    /// Takes the result of any write, since each may have saved or lost the witnesses before it.
    pub fn handle_write_result(
        &mut self,
        out: &mut Actions,
        write: &Write,
        result: Result<(), WriteFailed>,
    ) {
        match write {
            Write::Witness(witness) | Write::BulkWitness(witness) => {
                self.queued_untaken -= usize::from(self.queued.pop_front().is_some_and(|it| it.1));
                if result == Err(WriteFailed::PutOff) {
                    return self.put_off.push_back(witness.clone());
                }
                self.unsynced.push(witness.clone());
            }
            Write::Sync => self.is_syncing = false,
            _ => {}
        }
        match (write, result) {
            (Write::Block(..) | Write::Sync, Ok(())) => self.unsynced.clear(),
            (_, Ok(())) | (Write::Set(..), Err(_)) => return,
            (_, Err(_)) => {
                for witness in std::mem::take(&mut self.unsynced) {
                    // Another write may have failed for a reason of its own, so the witnesses get their try first.
                    if write.witness().is_some() || *write == Write::Sync {
                        self.report(out, witness.header().slot);
                    }
                    self.failed.push_back(witness);
                }
            }
        }
        self.is_overdue = false;
    }

    /// The witnesses of `slot` that a reader of the store may not find.
    pub fn unwritten(&self, slot: Slot) -> impl Iterator<Item = &Witness> {
        let given = self.queued.iter().map(|it| &it.0).chain(&self.unsynced).chain(&self.failed);
        given
            .chain(&self.put_off)
            .chain(&self.untaken)
            .filter(move |witness| witness.header().slot == slot)
    }

    /// Has the store sync the witnesses that no block has followed, and writes the failed ones again.
    pub fn sweep(&mut self, out: &mut Actions) {
        if self.is_overdue {
            self.sync(out);
        }
        self.is_overdue = !self.unsynced.is_empty();
        if !self.failed.is_empty() {
            let held_up = Vec::from_iter(self.untaken.iter().map(|it| it.header().slot));
            held_up.into_iter().for_each(|slot| self.report(out, slot));
        }
        self.retry(out, Write::BulkWitness, RETRIES_PER_SWEEP);
    }

    /// Gives the store every witness that waits for it.
    pub fn write_all(&mut self, out: &mut Actions) {
        self.failed.append(&mut self.untaken);
        self.retry(out, Write::Witness, usize::MAX);
    }

    fn retry(&mut self, out: &mut Actions, kind: fn(Witness) -> Write, most: usize) {
        for _ in 0..most {
            let Some(witness) = self.failed.pop_front().or_else(|| self.put_off.pop_front()) else {
                return;
            };
            self.write(out, kind, witness, false);
        }
    }
}
