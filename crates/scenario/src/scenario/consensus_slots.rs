//! The `[consensus]` table, which has each node's client open the slots in place of the clock.

use serde::{Deserialize, Serialize};

use super::within;

/// How the stand-in consensus opens slots. It opens one every `slot_ms`, which the nodes are not told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConsensusSlots {
    /// Each node opens each slot up to this much later than the slot's leader does.
    pub open_spread_ms: f64,
    /// Whether the epochs list their leaders. Otherwise a node learns each as it opens the slot.
    pub leaders_known: bool,
    /// Consensus halts for `halt_s` seconds before it opens this slot.
    pub halt_before_slot: u64,
    /// How long the halt lasts; 0 if there is none.
    pub halt_s: f64,
}

impl ConsensusSlots {
    pub(super) fn check_ranges(&self, slots: u64) -> Result<(), String> {
        within("consensus.open_spread_ms", self.open_spread_ms, 0.0..=60_000.0)?;
        within("consensus.halt_s", self.halt_s, 0.0..=86_400.0)?;
        if self.halt_s > 0.0 {
            within("consensus.halt_before_slot", self.halt_before_slot, 2..=slots - 1)?;
        }
        Ok(())
    }
}
