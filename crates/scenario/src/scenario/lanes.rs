//! The `[lanes]` table, by which several validators lead each slot at once.

use kestrel_shred::{Lane, Lanes};
use serde::{Deserialize, Serialize};

use super::{Scenario, Size, within};

/// How many lanes there are, who leads them, and how unevenly they are loaded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LanePlan {
    /// How many validators lead each slot.
    pub count: Lanes,
    /// How many slots a drawn leader keeps its lane. With 0, node `i` has lane `i` throughout.
    pub slots_per_leader: u64,
    /// The blocks of lane `i` are in proportion to `1 / (i + 1)^skew`.
    pub skew: f64,
}

impl Default for LanePlan {
    fn default() -> Self {
        Self { count: Lanes::ONE, slots_per_leader: 1, skew: 0.0 }
    }
}

impl LanePlan {
    /// The length in `lane` of a block that drew `size`. Its mean over the lanes is `size`.
    pub fn scale(&self, size: Size, lane: Lane) -> u64 {
        let weight = |lane: Lane| (f64::from(lane.0) + 1.0).powf(-self.skew);
        let mean = self.count.iter().map(weight).sum::<f64>() / self.count.count() as f64;
        (size.0 as f64 * weight(lane) / mean).round() as u64
    }

    pub(super) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Scenario {
    /// How many lanes can have a leader throughout: the fewest validators with stake in any epoch.
    pub fn most_lanes(&self) -> usize {
        let unstaked = if self.validators.sybils_follow { self.validators.sybils } else { 0 };
        let (mut staked, mut fewest) = (self.first_members() - unstaked, usize::MAX);
        for epoch in &self.epochs {
            (staked, fewest) = (staked + epoch.join - epoch.leave, fewest.min(staked));
        }
        fewest.min(staked)
    }

    pub(super) fn check_lanes(&self) -> Result<(), String> {
        let LanePlan { count, slots_per_leader, skew } = self.lanes;
        within("lanes.skew", skew, 0.0..=10.0)?;
        within("lanes.slots_per_leader", slots_per_leader, 0..=1_000_000)?;
        within("lanes.count", count.count(), 1..=self.most_lanes())
            .map_err(|cause| format!("{cause}, since no validator has two lanes"))?;
        if slots_per_leader != 1 && self.consensus.iter().any(|it| it.slots_per_leader > 1) {
            return Err("give `slots_per_leader` in only one of `[lanes]` and `[consensus]`".into());
        }
        if slots_per_leader == 0 && self.epochs.iter().any(|epoch| epoch.leave > 0) {
            return Err(
                "`lanes.slots_per_leader = 0` fixes the leaders, so none may `leave`".into()
            );
        }
        for (number, fault) in (1..).zip(&self.faults) {
            for lane in fault.lanes.iter().flatten() {
                within("lanes", lane.0.into(), 0..=count.count() - 1)
                    .map_err(|cause| format!("fault {number}: an entry of {cause}"))?;
            }
        }
        Ok(())
    }
}
