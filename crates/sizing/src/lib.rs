//! The planner: settings, risks and bandwidth for a ledger, worked out rather than simulated.
//!
//! It shares out relay duty with the protocol's own code (`layout`), follows one set down the trees
//! (`cascade`), and turns that into the chance that a block misses the promise (`risk`). The rest
//! asks that question many times. It takes losses to be independent, and models neither distances
//! nor queues: it says whether blocks come within the second, not how soon. `journal/planner.md`
//! compares it with the simulator.

mod advice;
mod cascade;
mod conditions;
mod layout;
mod links;
mod odds;
mod risk;
mod search;
mod stream;
mod summary;
mod withholding;

use std::net::Ipv4Addr;

use kestrel_protocol::{Cluster, Validator, ValidatorFile};
use kestrel_scenario::rng;
use kestrel_scenario::scenario::{Scenario, ScenarioError};
use kestrel_scenario::world::World;
use kestrel_shred::{ClusterId, SecretKey};
use rayon::prelude::*;

pub use crate::advice::{Advice, Forecast};
pub use crate::conditions::Conditions;
pub use crate::links::Need;
pub use crate::risk::MissChance;
pub use crate::withholding::Withholding;

/// A condition is out of range. The text names it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadConditions(String);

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
        key: SecretKey::from_seed(rng::derive(0, "planner", index as u64)).public(),
        stake: node.stake,
        address: (Ipv4Addr::from_bits(index as u32), 1).into(),
        link_mbit: node.link_mbit,
    });
    Ok(ValidatorFile::new(ClusterId([0; 32]), 0, validators.collect()))
}
