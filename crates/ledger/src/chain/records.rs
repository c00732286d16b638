//! What the client's calls have changed in memory and must also change on disk: the client's
//! instructions, the epochs, and the blocks that those have voided.
//!
//! A change is in force at once, and is confirmed to the client only when it is durable. A write
//! that fails is tried again until it succeeds.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use kestrel_link::cluster::MAX_WAITING_EPOCHS;
use kestrel_link::cluster::epoch::EpochSpec;
use kestrel_shred::{BlockRef, Slot};

use crate::io::action::Event;
use crate::io::actions::Actions;
use crate::io::storage::{Dropped, Instructions, Recovered, Write, WriteFailed};

pub struct Records {
    pub instructions: Instructions,
    /// The instructions that the store has; `None` if a failed write has left that in doubt.
    saved: Option<Instructions>,
    /// What has been voided and is still on disk. It is no more than the node held.
    voided: Vec<Dropped>,
    /// At most [`MAX_WAITING_EPOCHS`], in the order in which they were given.
    epochs: VecDeque<EpochSpec>,
    /// The store is still to forget the epochs that begin before this slot.
    forget_before: Option<Slot>,
    /// Only one write is made at a time, which keeps the confirmations in order.
    is_writing: bool,
}

impl Records {
    pub fn new(recovered: &Recovered) -> Self {
        let instructions = recovered.instructions.clone();
        let (saved, voided, epochs) = (Some(instructions.clone()), Vec::new(), VecDeque::new());
        Self { instructions, saved, voided, epochs, forget_before: None, is_writing: false }
    }

    pub fn has_saved_instructions(&self) -> bool {
        self.saved.as_ref() == Some(&self.instructions)
    }

    /// Whether the epoch that was given with these slots may not be on disk yet.
    pub fn is_saving_epoch(&self, slots: &RangeInclusive<Slot>) -> bool {
        self.epochs.iter().any(|epoch| epoch.slots() == *slots)
    }

    pub fn has_room_for(&self, epoch: &EpochSpec) -> bool {
        self.epochs.len() < MAX_WAITING_EPOCHS || self.epochs.contains(epoch)
    }

    pub fn add_epoch(&mut self, epoch: EpochSpec) {
        if !self.epochs.contains(&epoch) {
            self.epochs.push_back(epoch);
        }
    }

    pub fn forget_epochs_before(&mut self, slot: Slot) {
        self.forget_before = Some(slot);
    }

    /// The slot before which the store is to forget the epochs now. The oldest epoch that stays must
    /// be on disk first, and no older one may follow.
    fn due_forgetting(&self) -> Option<Slot> {
        self.forget_before.filter(|&slot| self.epochs.iter().all(|epoch| epoch.first_slot > slot))
    }

    pub fn add_voided(&mut self, voided: impl IntoIterator<Item = Dropped>) {
        self.voided.extend(voided);
    }

    /// What has been voided, and is still on disk.
    pub fn voided(&self) -> &[Dropped] {
        &self.voided
    }

    pub fn is_voiding(&self, block: BlockRef) -> bool {
        self.voided.iter().any(|dropped| dropped.block() == Some(block))
    }

    /// Makes the next write, unless one is under way. Voiding goes first, so that the client hears
    /// of everything that an epoch has voided before it hears that the epoch was added.
    pub fn write_next(&mut self, out: &mut Actions) {
        let write = if self.is_writing {
            return;
        } else if !self.voided.is_empty() {
            Write::Drop(self.voided.clone())
        } else if !self.has_saved_instructions() {
            self.saved = None;
            Write::Instructions(self.instructions.clone())
        } else if let Some(slot) = self.due_forgetting() {
            Write::ForgetEpochs(slot)
        } else if let Some(epoch) = self.epochs.front() {
            Write::Epoch(epoch.clone())
        } else {
            return;
        };
        self.is_writing = true;
        out.write(write);
    }

    /// Takes the result of the write that [`Self::write_next`] made.
    pub fn handle_write_result(
        &mut self,
        out: &mut Actions,
        write: Write,
        result: Result<(), WriteFailed>,
    ) {
        assert!(std::mem::take(&mut self.is_writing), "no record was being written");
        match write {
            _ if result.is_err() => return,
            Write::Drop(dropped) => {
                self.voided.drain(..dropped.len()).for_each(|dropped| out.emit(dropped.into()));
            }
            Write::Instructions(instructions) => {
                self.saved = Some(instructions);
            }
            Write::Epoch(epoch) => {
                self.epochs.pop_front();
                out.emit(Event::EpochAdded(epoch.first_slot));
            }
            Write::ForgetEpochs(slot) => _ = self.forget_before.take_if(|due| *due == slot),
            _ => unreachable!("it is no record"),
        }
        self.write_next(out);
    }
}
