//! The plan as the nodes see it: the validator file and the leader schedule.

use super::Plan;
use crate::dice;
use crate::scenario::ScenarioError;

impl Plan {
    /// The leader of each slot.
    pub(super) fn leaders(&self) -> Result<Vec<usize>, ScenarioError> {
        let draw = |slot| {
            let mut left =
                dice::rng(self.scenario.seed, "leader", slot).u64(..self.world.total_stake());
            let passed = |node: &&crate::world::Node| {
                left.checked_sub(node.stake).map(|rest| left = rest).is_some()
            };
            self.world.nodes.iter().take_while(passed).count()
        };
        Ok((0..self.scenario.slots).map(draw).collect())
    }
}
