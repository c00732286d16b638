//! The sets that were fetched long after their slots, on their way to the store (D8).
//!
//! The store may put them off, and they then wait here. Repair asks for no more of them while many wait, so
//! catching up goes at whatever pace the store takes them.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_shred::{Set, SetId, Slot};

use crate::io::outputs::Outputs;
use crate::io::storage::Write;
use crate::time::{Time, ms};

/// The most bytes that may wait. Repair stops at half of this, and the rest is for what it has asked for
/// already. The store gets a quarter at a time, which is all that a live block can be queued behind.
const MAX_BYTES: usize = 16 << 20;

/// A smaller set counts as this large, which bounds their number.
const LEAST_BYTES: usize = 16 << 10;

/// Sets that were put off are offered again after this long.
const RETRY: Duration = ms(25);

#[derive(Default)]
pub(crate) struct BulkQueue {
    /// Oldest slot first, since the root waits for that. A set that the store has is `None`.
    sets: BTreeMap<(Slot, SetId), Option<Set>>,
    bytes: usize,
    /// How many of those bytes the store has.
    handed_bytes: usize,
    retry_at: Option<Time>,
}

impl BulkQueue {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether repair should fetch more.
    pub(crate) fn has_room(&self) -> bool {
        self.bytes < MAX_BYTES / 2
    }

    /// Whether the store has yet to take a set of `slot`.
    pub(crate) fn has(&self, slot: Slot) -> bool {
        self.sets.range((slot, SetId([0; 32]))..).next().is_some_and(|(key, _)| key.0 == slot)
    }

    /// Takes a set, unless too many wait. Returns whether it did.
    pub(crate) fn offer(&mut self, out: &mut Outputs, set: Set) -> bool {
        let is_taken = self.bytes < MAX_BYTES;
        if is_taken && !self.sets.contains_key(&key(&set)) {
            self.bytes += weight(&set);
            self.sets.insert(key(&set), Some(set));
            self.hand_over(out);
        }
        is_taken
    }

    /// Notes that the store has written a set, or has failed to.
    pub(crate) fn finish(&mut self, out: &mut Outputs, set: &Set) {
        if self.sets.remove(&key(set)).is_some() {
            self.bytes -= weight(set);
            self.handed_bytes -= weight(set);
            self.hand_over(out);
        }
    }

    pub(crate) fn put_off(&mut self, now: Time, set: Set) {
        if let Some(place @ None) = self.sets.get_mut(&key(&set)) {
            self.handed_bytes -= weight(&set);
            *place = Some(set);
            self.retry_at.get_or_insert(now + RETRY);
        }
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.retry_at.unwrap_or(Time::NEVER)
    }

    pub(crate) fn tick(&mut self, out: &mut Outputs) {
        self.retry_at = None;
        self.hand_over(out);
    }

    fn hand_over(&mut self, out: &mut Outputs) {
        let mut waiting = self.sets.values_mut().filter_map(Option::take);
        while self.retry_at.is_none()
            && self.handed_bytes < MAX_BYTES / 4
            && let Some(set) = waiting.next()
        {
            self.handed_bytes += weight(&set);
            out.write(Write::BulkSet(set));
        }
    }
}

fn key(set: &Set) -> (Slot, SetId) {
    (set.header().slot, set.header().id())
}

fn weight(set: &Set) -> usize {
    set.data().len().max(LEAST_BYTES)
}
