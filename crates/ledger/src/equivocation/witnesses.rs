//! Writing a *witness* of every set that the node takes, so that no version is ever forgotten (E1).
//!
//! A witness is written when its set's signature is first checked. It costs no sync of its own: the next
//! block's makes it durable. Only one that has waited for a whole sweep has the store sync for it.

use std::collections::{BTreeSet, VecDeque};

use kestrel_shred::{Slot, Witness};

use crate::io::action::Event;
use crate::io::actions::Actions;
use crate::io::storage::{Write, WriteFailed};

/// The most witnesses that wait in memory for a disk that is stalled or full: those of 130 blocks of 8 MB.
const MAX_WAITING: usize = 8192;

/// The most failed witnesses that one sweep writes again, which bounds what a full disk costs.
const RETRIES_PER_SWEEP: usize = MAX_WAITING / 16;

#[derive(Default)]
pub struct WitnessLog {
    /// How many the store has been given, and has not answered for.
    queued: usize,
    /// Those that the store has taken, and that may not be durable yet.
    unsynced: Vec<Witness>,
    /// Whether some of those were there at the last sweep already.
    is_overdue: bool,
    is_syncing: bool,
    /// Those that are to be written again.
    failed: VecDeque<Witness>,
    /// The latest [`MAX_WAITING`] slots of which the client has been told that their evidence is not saved.
    reported: BTreeSet<Slot>,
}

impl WitnessLog {
    /// Has the store keep a witness whose signature has been checked.
    pub fn keep(&mut self, out: &mut Actions, witness: Witness) {
        if self.queued + self.unsynced.len() + self.failed.len() < MAX_WAITING {
            self.queued += 1;
            out.write(Write::Witness(witness));
            if self.unsynced.len() >= MAX_WAITING / 2 {
                // Very small sets must not use up the room while the disk is sound.
                self.sync(out);
            }
        } else {
            self.report(out, witness.header().slot);
        }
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
            Write::Witness(witness) => {
                self.queued = self.queued.saturating_sub(1);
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
                    if matches!(write, Write::Witness(_) | Write::Sync) {
                        self.report(out, witness.header().slot);
                    }
                    self.failed.push_back(witness);
                }
            }
        }
        self.is_overdue = false;
    }

    /// The witnesses of `slot` that the store has refused.
    pub fn failed(&self, slot: Slot) -> impl Iterator<Item = &Witness> {
        self.failed.iter().filter(move |witness| witness.header().slot == slot)
    }

    /// Has the store sync the witnesses that no block has followed, and writes the failed ones again.
    pub fn sweep(&mut self, out: &mut Actions) {
        if self.is_overdue {
            self.sync(out);
        }
        self.is_overdue = !self.unsynced.is_empty();
        for witness in self.failed.drain(..self.failed.len().min(RETRIES_PER_SWEEP)) {
            self.queued += 1;
            out.write(Write::Witness(witness));
        }
    }
}
