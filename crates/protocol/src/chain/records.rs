//! What the client's calls have changed in memory and must also change on disk: the client's
//! instructions, the epochs, and the blocks that those have voided.
//!
//! A change is in force at once, and is confirmed to the client only when it is durable. A write
//! that fails is tried again until it succeeds.

use std::collections::{BTreeSet, VecDeque};

use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::Forks;
use crate::cluster::MAX_WAITING_EPOCHS;
use crate::cluster::epoch::EpochSpec;
use crate::io::action::Event;
use crate::io::outputs::Outputs;
use crate::io::storage::{Dropped, Instructions, Recovered, Write, WriteFailed};

pub(crate) struct Records {
    pub(crate) instructions: Instructions,
    /// The instructions that the store has; `None` if a failed write has left that in doubt.
    saved: Option<Instructions>,
    /// The latest [`Instructions::vouched`] that the store has confirmed.
    vouched_on_disk: BTreeSet<BlockRef>,
    /// What has been voided and is still on disk. It is no more than the node held.
    voided: Vec<Dropped>,
    /// The blocks that the store is to stop marking as set aside. It is no more than the node held.
    restored: BTreeSet<BlockRef>,
    /// At most [`MAX_WAITING_EPOCHS`], in the order in which they were given.
    epochs: VecDeque<EpochSpec>,
    /// Whether the instructions have been written since the first of those was given. It then goes ahead of
    /// newer ones, or on a slow disk the vouching for each new block would keep it waiting for ever.
    is_epochs_turn: bool,
    /// The store is still to forget the epochs that begin before this slot.
    forget_before: Option<Slot>,
    /// Only one write is made at a time, which keeps the confirmations in order.
    is_writing: bool,
}

impl Records {
    pub(crate) fn new(recovered: &Recovered) -> Self {
        let instructions = recovered.instructions.clone();
        let (saved, voided, epochs) = (Some(instructions.clone()), Vec::new(), VecDeque::new());
        Self {
            vouched_on_disk: instructions.vouched.clone(),
            instructions,
            saved,
            voided,
            restored: BTreeSet::new(),
            epochs,
            is_epochs_turn: false,
            forget_before: None,
            is_writing: false,
        }
    }

    pub(crate) fn has_saved_instructions(&self) -> bool {
        self.saved.as_ref() == Some(&self.instructions)
    }

    /// Has the store record that a named root covers these blocks, so that no restart voids them.
    pub(crate) fn vouch(&mut self, forks: &Forks, blocks: impl IntoIterator<Item = BlockRef>) {
        self.instructions.vouched.retain(|block| !forks.is_final(block.slot));
        self.instructions.vouched.extend(blocks);
    }

    /// Has the store forget the vouched blocks, once the root has passed them all.
    pub(crate) fn forget_vouched(&mut self, out: &mut Outputs, root: Slot) {
        if self.instructions.vouched.last().is_some_and(|last| last.slot <= root) {
            self.instructions.vouched.clear();
            self.write_next(out);
        }
    }

    pub(crate) fn is_vouched_on_disk(&self, block: BlockRef) -> bool {
        self.vouched_on_disk.contains(&block)
    }

    pub(crate) fn is_saving_epochs(&self) -> bool {
        !self.epochs.is_empty()
    }

    /// Whether the epoch that begins at `first` is in force, and may not be on disk yet.
    pub(crate) fn is_saving_epoch(&self, first: Slot) -> bool {
        self.epochs.iter().any(|epoch| epoch.first_slot == first)
    }

    pub(crate) fn has_room_for(&self, epoch: &EpochSpec) -> bool {
        self.epochs.len() < MAX_WAITING_EPOCHS || self.epochs.contains(epoch)
    }

    pub(crate) fn add_epoch(&mut self, epoch: EpochSpec) {
        if !self.epochs.contains(&epoch) {
            self.epochs.push_back(epoch);
        }
    }

    pub(crate) fn forget_epochs_before(&mut self, slot: Slot) {
        self.forget_before = Some(slot);
    }

    /// The slot before which the store is to forget the epochs now. The oldest epoch that stays must
    /// be on disk first, and no older one may follow.
    fn due_forgetting(&self) -> Option<Slot> {
        self.forget_before.filter(|&slot| self.epochs.iter().all(|epoch| epoch.first_slot > slot))
    }

    pub(crate) fn add_voided(&mut self, voided: impl IntoIterator<Item = Dropped>) {
        self.voided.extend(voided);
    }

    /// What has been voided, and is still on disk.
    pub(crate) fn voided(&self) -> &[Dropped] {
        &self.voided
    }

    pub(crate) fn is_voiding(&self, block: BlockRef) -> bool {
        self.voided.iter().any(|dropped| dropped.block() == Some(block))
    }

    pub(crate) fn add_restored(&mut self, blocks: impl IntoIterator<Item = BlockRef>) {
        self.restored.extend(blocks);
    }

    /// Makes the next write, unless one is under way. Voiding goes first, so that the client hears
    /// of everything that an epoch has voided before it hears that the epoch was added.
    pub(crate) fn write_next(&mut self, out: &mut Outputs) {
        let write = if self.is_writing {
            return;
        } else if !self.voided.is_empty() {
            Write::Drop(self.voided.clone())
        } else if !self.has_saved_instructions() && !self.is_epochs_turn {
            (self.saved, self.is_epochs_turn) = (None, !self.epochs.is_empty());
            Write::Instructions(self.instructions.clone())
        } else if let Some(slot) = self.due_forgetting() {
            Write::ForgetEpochs(slot)
        } else if let Some(epoch) = self.epochs.front() {
            self.is_epochs_turn = false;
            Write::Epoch(epoch.clone())
        } else if !self.restored.is_empty() {
            Write::Restore(self.restored.iter().copied().collect())
        } else {
            return;
        };
        self.is_writing = true;
        out.write(write);
    }

    /// Takes the result of the write that [`Self::write_next`] made.
    pub(crate) fn handle_write_result(
        &mut self,
        out: &mut Outputs,
        write: Write,
        result: Result<(), WriteFailed>,
    ) {
        assert!(std::mem::take(&mut self.is_writing), "no record was being written");
        match write {
            _ if result.is_err() => {
                self.is_epochs_turn = false;
                return;
            }
            Write::Drop(dropped) => {
                self.voided.drain(..dropped.len()).for_each(|dropped| out.emit(dropped.into()));
            }
            Write::Restore(blocks) => blocks.iter().for_each(|it| _ = self.restored.remove(it)),
            Write::Instructions(instructions) => {
                self.vouched_on_disk.clone_from(&instructions.vouched);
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
