//! The model's answer: a forecast under the given settings, and one under the advised ones.

use kestrel_protocol::{Cluster, Settings};
use serde::Serialize;

use crate::conditions::{CALM_LOSS, Conditions};
use crate::links::{self, Need};
use crate::risk::MissChance;
use crate::stream::Stream;
use crate::withholding::Withholding;

/// How a cluster fares under one choice of settings.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Forecast {
    /// The settings.
    pub protocol: Settings,
    /// The UDP payload bytes of the shreds that are sent to a node, for each byte of a block.
    pub wire_bytes_per_block_byte: f64,
    /// The chance that a block misses the promise.
    pub miss_chance: MissChance,
    /// The withholding that it survives on top of the loss and the nodes that are down.
    pub withholding: Withholding,
    /// The same at 1% loss, with nobody down.
    pub calm_withholding: Withholding,
    /// Each validator's bandwidth, most stake first.
    pub validators: Vec<Need>,
}

impl Forecast {
    pub(crate) fn new(cluster: &Cluster, conditions: &Conditions) -> Self {
        let calm = Conditions { loss: CALM_LOSS, down: 0.0, ..*conditions };
        let stream = Stream::new(cluster, conditions.block_bytes);
        let (withholding, calm_withholding) = rayon::join(
            || Withholding::new(cluster, conditions),
            || Withholding::new(cluster, &calm),
        );
        Self {
            protocol: cluster.settings().clone(),
            wire_bytes_per_block_byte: stream.bytes / conditions.block_bytes as f64,
            miss_chance: MissChance::new(cluster, conditions),
            withholding,
            calm_withholding,
            validators: links::needs(cluster, conditions),
        }
    }

    pub(crate) fn slow_links(&self) -> impl Iterator<Item = &Need> {
        self.validators.iter().filter(|need| need.too_slow)
    }
}

/// The planner's answer. Its `Display` is the summary for the terminal.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Advice {
    /// The question.
    pub conditions: Conditions,
    /// The length of a slot.
    pub slot_ms: u64,
    /// Whether the advised settings meet the target, on the links that were declared.
    pub feasible: bool,
    /// Under the cluster's own settings.
    pub given: Forecast,
    /// Under the cheapest settings that meet the target; or the safest, if none does.
    pub advised: Forecast,
}
