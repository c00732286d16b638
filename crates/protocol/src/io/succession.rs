//! The epochs that are on their way to the disk.
//!
//! Each epoch takes two writes. The first drops the blocks and proofs of the slots whose leaders
//! the epoch changes. Only when that is durable does the second write store the epoch. So no crash
//! can leave an epoch on disk beside something that its leaders did not sign. Meanwhile nothing is
//! accepted for those slots.
//!
//! A write that fails may have reached the disk all the same, so it is tried again until it
//! succeeds.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_shred::Slot;

use crate::cluster::epoch::EpochSpec;
use crate::cluster::handover::Handover;
use crate::cluster::{Cluster, MAX_WAITING_EPOCHS};
use crate::io::action::Event;
use crate::io::storage::Write;

/// How many of the latest rooted slots are remembered: about half an hour's.
const REMEMBERED_ROOTS: usize = 4096;

struct Waiting {
    spec: EpochSpec,
    handover: Handover,
    /// The events for what the epoch voids, which the client gets once the store has dropped it;
    /// `None` after that.
    voided: Option<Vec<Event>>,
}

#[derive(Default)]
pub(crate) struct Succession {
    /// The epochs in the order in which they were given. Only the first is being written.
    waiting: VecDeque<Waiting>,
    is_writing: bool,
    /// The slots of the last blocks of the rooted chain.
    rooted: BTreeSet<Slot>,
}

impl Succession {
    /// Notes that the rooted chain now ends with blocks in these slots.
    pub(crate) fn extend_chain(&mut self, slots: impl IntoIterator<Item = Slot>) {
        self.rooted.extend(slots);
        (REMEMBERED_ROOTS..self.rooted.len()).for_each(|_| _ = self.rooted.pop_first());
    }

    /// Whether the rooted chain has a block in `slot`, or may have one that is not remembered.
    pub(crate) fn may_be_rooted(&self, slot: Slot) -> bool {
        self.rooted.contains(&slot) || self.rooted.first().is_some_and(|&oldest| slot < oldest)
    }

    /// Whether an epoch that is not yet stored changes who leads `slot`.
    pub(crate) fn is_changing_hands(&self, slot: Slot) -> bool {
        self.waiting.iter().any(|epoch| epoch.handover.changes(slot))
    }

    /// The cluster as it will be once all waiting epochs are stored, if any are waiting.
    pub(crate) fn coming_cluster(&self) -> Option<&Arc<Cluster>> {
        self.waiting.back().map(|epoch| epoch.handover.after())
    }

    pub(crate) fn holds(&self, spec: &EpochSpec) -> bool {
        self.waiting.iter().any(|epoch| epoch.spec == *spec)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING_EPOCHS
    }

    /// Queues an epoch, with the events for what it voids.
    pub(crate) fn push(&mut self, spec: EpochSpec, handover: Handover, voided: Vec<Event>) {
        self.waiting.push_back(Waiting { spec, handover, voided: Some(voided) });
    }

    /// Adds an event for something of `slot` that was on its way to the disk when its epoch came.
    pub(crate) fn void_too(&mut self, slot: Slot, event: Event) {
        let epoch = self.waiting.iter_mut().find(|epoch| epoch.handover.changes(slot));
        if let Some(voided) = epoch.and_then(|epoch| epoch.voided.as_mut()) {
            voided.push(event);
        }
    }

    /// The write to make now, unless one is under way.
    pub(crate) fn next_write(&mut self) -> Option<Write> {
        let epoch = self.waiting.front().filter(|_| !self.is_writing)?;
        self.is_writing = true;
        Some(match epoch.voided {
            Some(_) => Write::Void(epoch.handover.clone()),
            None => Write::Epoch(epoch.spec.clone()),
        })
    }

    pub(crate) fn write_failed(&mut self) {
        self.is_writing = false;
    }

    /// The store has dropped what the first epoch voids. Returns the events that say so.
    pub(crate) fn voided(&mut self) -> Vec<Event> {
        self.is_writing = false;
        self.waiting.front_mut().and_then(|epoch| epoch.voided.take()).unwrap_or_default()
    }

    /// The store has kept the first epoch. Returns the cluster with it.
    pub(crate) fn stored(&mut self) -> Option<Arc<Cluster>> {
        self.is_writing = false;
        self.waiting.pop_front().map(|epoch| epoch.handover.after().clone())
    }
}
