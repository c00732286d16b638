//! The signed relay maps of the live slots, including those that this node made as leader.

use std::collections::BTreeMap;

use kestrel_shred::Slot;

use crate::wire::relay_map::{RelayMapId, SignedRelayMap};

/// Holds at most [`RelayMapId::COUNT`] maps for each live slot.
#[derive(Default)]
pub(crate) struct RelayMaps(BTreeMap<(Slot, RelayMapId), SignedRelayMap>);

impl RelayMaps {
    pub(crate) fn get(&self, slot: Slot, id: RelayMapId) -> Option<&SignedRelayMap> {
        self.0.get(&(slot, id))
    }

    /// Adds a map that its slot's leader has signed.
    pub(crate) fn insert(&mut self, signed: SignedRelayMap) {
        self.0.insert((signed.slot, signed.number), signed);
    }

    /// Forgets the maps of the slots that `doomed` picks.
    pub(super) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.0.retain(|&(slot, _), _| !doomed(slot));
    }
}
