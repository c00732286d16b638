//! What adding an epoch changes: the slots that pass from one leader to another.

use std::sync::Arc;

use kestrel_shred::Slot;

use crate::cluster::Cluster;

/// The leader schedule before and after one epoch is added.
///
/// Whatever a node holds of a slot was checked against the leader that the node then knew for that
/// slot. So when a slot *changes hands*, everything that the node holds of it was signed by someone
/// who does not lead it.
#[derive(Clone)]
pub struct Handover {
    first_slot: Slot,
    before: Arc<Cluster>,
    after: Arc<Cluster>,
}

impl Handover {
    /// `after` is `before` with the epoch that starts at `first_slot`.
    pub fn new(first_slot: Slot, before: Arc<Cluster>, after: Arc<Cluster>) -> Self {
        Self { first_slot, before, after }
    }

    /// Whether the epoch changes who leads `slot`. An epoch that was lost and is given again
    /// changes nothing, since what the node holds of its slots was checked against that very epoch.
    pub fn changes(&self, slot: Slot) -> bool {
        slot >= self.first_slot
            && !self.before.lost_epochs().any(|lost| lost == self.first_slot)
            && self.before.signer(slot) != self.after.signer(slot)
    }

    /// The cluster with the epoch.
    pub(crate) fn after(&self) -> &Arc<Cluster> {
        &self.after
    }
}

impl PartialEq for Handover {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.before, &other.before) && Arc::ptr_eq(&self.after, &other.after)
    }
}

impl Eq for Handover {}

impl std::fmt::Debug for Handover {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Handover(from slot {})", self.first_slot)
    }
}
