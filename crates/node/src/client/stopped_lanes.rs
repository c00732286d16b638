//! Ending the waits for blocks in a lane that has stopped.
//!
//! A wait for a block that nobody has ends when the root passes its slot. The root of a stopped lane never does, however
//! far the others go. The lane may yet go on with that very block, so the node cannot deny it, and says that it does not know.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_protocol::{Event, Protocol, Time};
use kestrel_shred::{BlockRef, Lane, Lanes, Slot};

use crate::error::Error;

/// How long such a wait lasts while its lane makes no progress.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct StoppedLanes {
    /// When each lane last had a new root, or a set of a slot that another lane's root had reached.
    moved_at: BTreeMap<Lane, Time>,
    /// The last place of the latest slot that any lane's root has reached.
    reached: Option<Slot>,
}

impl StoppedLanes {
    pub(crate) fn new(protocol: &Protocol) -> Self {
        let lanes = protocol.cluster().lanes();
        let latest = protocol.cut().into_iter().flatten().max();
        Self { reached: latest.map(|it| end_of_slot(lanes, it)), ..Self::default() }
    }

    pub(crate) fn observe(&mut self, now: Time, lanes: Lanes, event: &Event) {
        let place = match *event {
            Event::Rooted(block) => {
                self.reached = self.reached.max(Some(end_of_slot(lanes, block)));
                block.slot
            }
            Event::SetAvailable { slot, .. } if Some(slot) <= self.reached => slot,
            _ => return,
        };
        self.moved_at.insert(lanes.lane_of(place), now);
    }

    /// The error with which a wait for `block` is to end, if it has lasted `since` then.
    pub(crate) fn end_of_wait(
        &self,
        protocol: &Protocol,
        now: Time,
        block: BlockRef,
        since: Time,
    ) -> Option<Error> {
        let moved_at = self.moved_at.get(&protocol.cluster().lanes().lane_of(block.slot));
        // A node that is not ready may be fetching the lane's next root.
        let is_in_vain = Some(block.slot) <= self.reached
            && now >= moved_at.map_or(since, |&at| at.max(since)) + PATIENCE
            && protocol.readiness(now).is_ok();
        is_in_vain.then_some(Error::NotYetKnown(block.slot))
    }
}

fn end_of_slot(lanes: Lanes, block: BlockRef) -> Slot {
    lanes.last_place(lanes.slot_of(block.slot))
}
