//! Shreds that may be of a held block, until the store has compared them with it (E1).
//!
//! Only one that is not of that block is evidence. But a peer's comparisons are rationed, and one may wait for an archive
//! that hangs. Neither may lose the shred.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_broadcast::evidence::early::Early;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{SetId, Shred, Slot};

/// A shred whose comparison takes longer than this is kept as a witness.
const PATIENCE: Duration = ms(1000);

#[derive(Default)]
pub struct Unchecked {
    /// Those for which their senders' budgets have had no room.
    refused: Early,
    /// Those that the store has been asked about, each with the end of its wait. Those budgets bound them.
    asked: BTreeMap<(ValidatorIndex, SetId), (Time, Shred)>,
}

impl Unchecked {
    pub fn note_refused(&mut self, from: ValidatorIndex, shred: &Shred) {
        self.refused.keep(from, shred);
    }

    pub fn note_asked(&mut self, now: Time, from: ValidatorIndex, shred: &Shred) {
        let key = (from, shred.signed_header().id());
        self.asked.entry(key).or_insert_with(|| (now + PATIENCE, shred.clone()));
    }

    pub fn note_answered(&mut self, from: ValidatorIndex, set: SetId) {
        self.asked.remove(&(from, set));
    }

    pub fn take_refused(&mut self) -> Vec<(ValidatorIndex, Shred)> {
        self.refused.release(Slot(0)..=Slot(u64::MAX))
    }

    pub fn take_next_refused(&mut self, from: ValidatorIndex) -> Option<Shred> {
        self.refused.take_oldest(from)
    }

    pub fn take_overdue(&mut self, now: Time) -> Vec<(ValidatorIndex, Shred)> {
        let overdue = self.asked.extract_if(.., |_, (until, _)| now >= *until);
        overdue.map(|((from, _), (_, shred))| (from, shred)).collect()
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.refused.forget_peer(peer);
        self.asked.retain(|&(from, _), _| from != peer);
    }
}
