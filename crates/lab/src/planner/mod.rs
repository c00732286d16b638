//! The planner: settings, risks and bandwidth for a ledger, worked out rather than simulated.
//!
//! It shares out relay duty with the protocol's own code (`layout`), follows one set down the trees
//! (`cascade`), and turns that into the chance that a block misses the promise (`risk`). The rest
//! asks that question many times. It takes losses to be independent, and models neither distances
//! nor queues: it says whether blocks come within the second, not how soon. `journal/planner.md`
//! compares it with the simulator.

mod cascade;
mod layout;
mod links;
mod odds;
mod risk;
mod search;
mod summary;
mod withholding;

use std::net::Ipv4Addr;

use kestrel_protocol::{Cluster, MAX_BLOCK_BYTES, Settings, Validator, ValidatorFile};
use kestrel_shred::{ClusterId, SecretKey};
use rayon::prelude::*;
use serde::Serialize;

pub use self::links::Need;
pub use self::risk::MissChance;
pub use self::withholding::Withholding;
use crate::dice;
use crate::scenario::{Scenario, ScenarioError, within};
use crate::world::World;

/// The loss on a calm day.
const CALM_LOSS: f64 = 0.01;

/// What a cluster must bear.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Conditions {
    /// The length of every block.
    pub block_bytes: usize,
    /// The chance that a link loses a packet.
    pub loss: f64,
    /// The share of the nodes that are down.
    pub down: f64,
    /// The share of the live stake that withholds, in random nodes.
    pub withholding: f64,
    /// The largest acceptable chance that a block misses the promise.
    pub target: f64,
}

/// A condition is out of range. The text names it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadConditions(String);

impl Conditions {
    fn check(&self) -> Result<(), String> {
        within("block-size", self.block_bytes, 1..=MAX_BLOCK_BYTES)?;
        within("loss", self.loss, 0.0..=0.9)?;
        within("down", self.down, 0.0..=0.9)?;
        within("withholding", self.withholding, 0.0..=0.9)?;
        within("target", self.target, 1e-12..=0.5)
    }
}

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
    fn new(cluster: &Cluster, conditions: &Conditions) -> Self {
        let calm = Conditions { loss: CALM_LOSS, down: 0.0, ..*conditions };
        let stream = links::Stream::new(cluster, conditions.block_bytes);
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

    fn slow_links(&self) -> impl Iterator<Item = &Need> {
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

/// Plans for the latest validators of `cluster`, starting from its settings.
pub fn advise(cluster: &Cluster, conditions: Conditions) -> Result<Advice, BadConditions> {
    conditions.check().map_err(BadConditions)?;
    let (given, advised) = rayon::join(
        || Forecast::new(cluster, &conditions),
        || Forecast::new(&search::cheapest(cluster, &conditions), &conditions),
    );
    Ok(Advice {
        conditions,
        slot_ms: cluster.clock().slot_len.as_millis() as u64,
        feasible: advised.miss_chance.worst() <= conditions.target
            && advised.slow_links().next().is_none(),
        given,
        advised,
    })
}

/// A validator file with a scenario's stakes and links, for those who have no validators yet.
pub fn made_up_file(scenario: &Scenario) -> Result<ValidatorFile, ScenarioError> {
    scenario.validate()?;
    let nodes = World::new(scenario, 1)?.nodes.into_par_iter().enumerate();
    let validators = nodes.map(|(index, node)| Validator {
        key: SecretKey::from_seed(dice::derive(0, "planner", index as u64)).public(),
        stake: node.stake,
        address: (Ipv4Addr::from_bits(index as u32), 1).into(),
        link_mbit: node.link_mbit,
    });
    Ok(ValidatorFile::new(ClusterId([0; 32]), 0, validators.collect()))
}
