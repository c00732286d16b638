//! How far ahead a node's epochs reach, so that its operator is warned before they run out.

use std::time::Duration;

use kestrel_shred::Slot;

use crate::cluster::Cluster;
use crate::time::Time;

/// The longest notice that an operator is given.
const NOTICE: Duration = Duration::from_secs(600);

/// The notice is at most one part in this many of the last epoch, or short epochs would always warn.
const PARTS_OF_EPOCH: u64 = 10;

/// The end of the known epochs that follow the running slot without a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Horizon {
    /// Their last slot. After it the node takes a block only by its id, and is not ready.
    pub last_slot: Slot,
    /// Whether that slot has passed, or is less than ten minutes and a tenth of its epoch away.
    pub is_near: bool,
}

impl Cluster {
    /// Where the known epochs end, as seen from the slot that is running at `now`; `None` for a fixed set.
    pub fn horizon(&self, now: Time) -> Option<Horizon> {
        if self.is_fixed() {
            return None;
        }
        let running = self.schedule().running_slot(now).unwrap_or_default();
        let mut last = self.epoch_of_slot(running).spec();
        while self.governs_slot(last.last_slot.next()) {
            last = self.epoch_of_slot(last.last_slot.next()).spec();
        }
        let notice = NOTICE.div_duration_f64(self.clock().slot_len) as u64;
        let notice = notice.min((last.last_slot.0 - last.first_slot.0 + 1) / PARTS_OF_EPOCH);
        Some(Horizon { last_slot: last.last_slot, is_near: running.0 > last.last_slot.0 - notice })
    }
}
