//! Noting on disk who led a slot that has no rooted block (E1).
//!
//! A restart forgets the openings, and a leader could wait for that before it signs again.

use std::collections::BTreeSet;

use kestrel_shred::{PublicKey, Slot};

use crate::io::outputs::Outputs;
use crate::io::storage::{Write, WriteFailed};
use crate::schedule::openings::REMEMBERED_SLOTS;

#[derive(Default)]
pub(crate) struct Notes {
    /// They go to the store one at a time, because blocks wait in the same queue, and one root can pass
    /// thousands of skipped slots. At most [`REMEMBERED_SLOTS`] wait.
    waiting: BTreeSet<(Slot, PublicKey)>,
    is_writing: bool,
}

impl Notes {
    pub(crate) fn add(&mut self, slot: Slot, leader: PublicKey) {
        self.waiting.insert((slot, leader));
        if self.waiting.len() > REMEMBERED_SLOTS {
            self.waiting.pop_first();
        }
    }

    pub(crate) fn write_next(&mut self, out: &mut Outputs) {
        if let Some(&(slot, leader)) = self.waiting.last().filter(|_| !self.is_writing) {
            self.is_writing = true;
            out.write(Write::NoteLeader(slot, leader));
        }
    }

    /// A note whose write has failed goes on waiting.
    pub(crate) fn written(&mut self, note: (Slot, PublicKey), result: Result<(), WriteFailed>) {
        self.is_writing = false;
        if result.is_ok() {
            self.waiting.remove(&note);
        }
    }
}
