//! The `[consensus]` table, which has each node's client open the slots in place of the clock.

use kestrel_shred::{Lane, Slot};
use serde::{Deserialize, Serialize};

use super::{Scenario, within};

/// The low bits of a sparse slot number, which an engine would use for the round.
const ROUND_BITS: u32 = 16;

/// How the stand-in consensus opens slots. It opens one every `slot_ms`, which the nodes are not told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConsensusSlots {
    /// Each node opens each slot up to this much later than the slot's leader does.
    pub open_spread_ms: f64,
    /// Whether the epochs list their leaders. Otherwise a node learns each as it opens the slot.
    pub leaders_known: bool,
    /// If this is not 0, a leader's engine tells its node to expect each of its slots so many slots ahead.
    pub expect_ahead: usize,
    /// How many slots in a row each listed leader has; 0 means one.
    pub slots_per_leader: u64,
    /// Whether the slots are numbered `height << 16`, as by an engine that leaves room for rounds.
    /// Every key of the scenario that names a slot still counts them one by one.
    pub sparse: bool,
    /// Consensus halts for `halt_s` seconds before it opens this slot.
    pub halt_before_slot: u64,
    /// How long the halt lasts; 0 if there is none.
    pub halt_s: f64,
}

impl ConsensusSlots {
    pub(super) fn check_ranges(&self, slots: u64) -> Result<(), String> {
        within("consensus.open_spread_ms", self.open_spread_ms, 0.0..=60_000.0)?;
        within("consensus.halt_s", self.halt_s, 0.0..=86_400.0)?;
        within("consensus.expect_ahead", self.expect_ahead, 0..=64)?;
        if self.sparse && self.leaders_known {
            return Err("`consensus.sparse` rules out `leaders_known`: a list has no gaps".into());
        }
        if self.slots_per_leader > 1 && !self.leaders_known {
            return Err("`consensus.slots_per_leader` needs `leaders_known`".into());
        }
        if self.halt_s > 0.0 {
            within("consensus.halt_before_slot", self.halt_before_slot, 2..=slots - 1)?;
        }
        Ok(())
    }
}

/// A slot's *height* is its position among the run's slots, from 0. That is also its number, unless the
/// numbering is [sparse](ConsensusSlots::sparse). A *place* is [one lane of a slot](kestrel_shred::Lanes).
impl Scenario {
    /// The slot with this height.
    pub fn slot_of(&self, height: u64) -> Slot {
        Slot(height << self.round_bits())
    }

    /// The place of `lane` in the slot with this height.
    pub fn place_of(&self, height: u64, lane: Lane) -> Slot {
        self.lanes.count.place(self.slot_of(height), lane)
    }

    /// The height of the slot that `place` is in, or of the last one before it if it falls into a gap.
    pub fn height_of(&self, place: Slot) -> u64 {
        self.lanes.count.slot_of(place).0 >> self.round_bits()
    }

    /// The place that follows `place` in its lane.
    pub fn slot_after(&self, place: Slot) -> Slot {
        self.place_of(self.height_of(place) + 1, self.lanes.count.lane_of(place))
    }

    fn round_bits(&self) -> u32 {
        if self.consensus.as_ref().is_some_and(|it| it.sparse) { ROUND_BITS } else { 0 }
    }
}
