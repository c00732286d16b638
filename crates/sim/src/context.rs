//! What all the machines of one simulation share, and the length of its time step.

use std::sync::Arc;

use kestrel_protocol::Cluster;
use kestrel_scenario::link::Network;
use kestrel_scenario::scenario::ScenarioError;
use kestrel_scenario::script::Plan;
use kestrel_scenario::time::{self, MILLI, Micros, SECOND};

use crate::memo::Memo;

/// The time from one step to the next.
pub(crate) const STEP: Micros = MILLI;

/// How long before genesis the nodes are started, by the clock that is furthest ahead.
const WARM_UP: Micros = 3 * SECOND;

/// Any date would do.
const GENESIS_UNIX_MS: u64 = 1_800_000_000_000;

/// What every machine of a run shares.
pub(crate) struct Stage {
    pub plan: Arc<Plan>,
    /// What every node starts with: the validator file alone.
    pub first_cluster: Arc<Cluster>,
    /// The same with every epoch.
    pub cluster: Arc<Cluster>,
    pub network: Arc<Network>,
    pub memo: Arc<Memo>,
    pub must_end_ready: Vec<usize>,
    pub start: Micros,
    pub earliest_end: Micros,
}

impl Stage {
    pub fn new(plan: Plan) -> Result<Self, ScenarioError> {
        let plan = Arc::new(plan);
        Ok(Self {
            first_cluster: Arc::new(plan.offline_cluster_with_epochs(GENESIS_UNIX_MS, 1)?),
            must_end_ready: plan.must_end_ready(),
            cluster: Arc::new(plan.offline_cluster(GENESIS_UNIX_MS)?),
            network: Network::new(plan.clone()),
            memo: Arc::default(),
            start: -step_at(WARM_UP + time::from_ms(plan.scenario.network.clock_skew_ms)),
            earliest_end: plan.earliest_end(),
            plan,
        })
    }
}

/// The first step that is not before `at`.
pub(crate) fn step_at(at: Micros) -> Micros {
    at + (-at).rem_euclid(STEP)
}
