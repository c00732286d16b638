//! The model behind `kestrel plan`: a ledger's bandwidth and risks, calculated rather than simulated.
//!
//! | module | the question that it answers |
//! | --- | --- |
//! | `sample` | who leads, who is down, and what would that leader send? |
//! | `delivery` | how likely are those waves to leave nodes short of a set? |
//! | `traffic` | how many bytes do they put on each link? |
//! | `withholding` | how many validators must stop relaying to make a block late? |
//! | `splitting` | with stripes, how much duty does stake gain by being split into many keys? |
//! | `plan`, `summary` | all of that together, as data and as text |
//!
//! What a leader sends is not modelled here. It comes from the protocol's own code, through
//! [`kestrel_protocol::forecast`]. The model takes losses to be independent, and has no queues: it
//! says whether a block comes within the second, and not how soon. `journal/planner.md` compares it
//! with the simulator.

mod conditions;
mod delivery;
mod odds;
mod plan;
mod sample;
mod splitting;
mod summary;
mod traffic;
mod withholding;

use std::net::Ipv4Addr;

use kestrel_protocol::{BadCluster, Validator, ValidatorFile};
use kestrel_scenario::rng;
use kestrel_scenario::scenario::{Scenario, ScenarioError};
use kestrel_scenario::world::World;
use kestrel_shred::{ClusterId, SecretKey};
use rayon::prelude::*;

pub use crate::conditions::Conditions;
pub use crate::plan::{Plan, Risk};
pub use crate::splitting::{SplitStake, Splitting};
pub use crate::traffic::{Bandwidth, Traffic};
pub use crate::withholding::{Attacker, Threshold, Withholding};

/// Why there is no plan.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum BadInput {
    /// A condition is out of range. The text names it.
    #[error("{0}")]
    Conditions(String),
    /// The validator file cannot be used.
    #[error(transparent)]
    File(#[from] BadCluster),
}

/// A validator file with a scenario's stakes and links, for those who have no validators yet.
pub fn made_up_file(scenario: &Scenario) -> Result<ValidatorFile, ScenarioError> {
    scenario.validate()?;
    let nodes = World::new(scenario, 1)?.nodes.into_par_iter().enumerate();
    let validators = nodes.map(|(index, node)| Validator {
        key: SecretKey::from_seed(rng::derive(0, "planner", index as u64)).public(),
        transport_key: None,
        stake: node.stake,
        address: (Ipv4Addr::from_bits(index as u32), 1).into(),
        link_mbit: node.link_mbit,
        books_slots: false,
    });
    Ok(ValidatorFile::new(ClusterId([0; 32]), 0, validators.collect()))
}
