//! The planner's whole answer.

use std::sync::Arc;

use kestrel_protocol::forecast::led_lanes;
use kestrel_protocol::{Cluster, Settings, ValidatorFile};
use kestrel_shred::Slot;
use serde::Serialize;

use crate::BadInput;
use crate::conditions::Conditions;
use crate::delivery::{Outcome, Waves, outcome};
use crate::sample::{Sample, Trouble, mean};
use crate::splitting::Splitting;
use crate::traffic::{Bandwidth, Traffic};
use crate::withholding::Withholding;

/// How a cluster fares under some conditions. Its `Display` is the summary for the terminal.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Plan {
    /// The load and the faults that the cluster bears.
    pub conditions: Conditions,
    /// The length of a slot.
    pub slot_ms: u32,
    /// How many blocks each slot has.
    pub lanes: usize,
    /// The protocol's settings.
    pub protocol: Settings,
    /// Whether the chance of a late block is within the target, and no link is too slow.
    pub feasible: bool,
    /// The risks while the leader knows which nodes are down.
    pub steady: Risk,
    /// The risks for the block that is in flight when they all fail at once.
    pub sudden_outage: Risk,
    /// The withholding that the cluster survives.
    pub withholding: Withholding,
    /// What splitting stake into keys gains, if the cluster uses stripes and has enough members.
    pub splitting: Option<Splitting>,
    /// What first waves cost.
    pub traffic: Traffic,
}

/// What may go wrong with one block.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Risk {
    /// The chance that the first wave leaves some live node short, so that pushes or laps are needed.
    pub later_wave_chance: f64,
    /// The expected share of the live nodes that need those.
    pub later_wave_share: f64,
    /// The chance that more than 1% of the live nodes are still short after the last wave.
    pub late_chance: f64,
}

impl Plan {
    /// Plans for the validators and settings of `file`.
    pub fn new(file: ValidatorFile, conditions: Conditions) -> Result<Self, BadInput> {
        conditions.check(file.max_block_bytes).map_err(BadInput::Conditions)?;
        let cluster = Arc::new(Cluster::new(file.clone())?);
        let [usual, sudden] = [Trouble::None, Trouble::SuddenOutage]
            .map(|trouble| Sample::draw_all(&cluster, &conditions, trouble));
        let mut plan = Self {
            conditions,
            slot_ms: file.slot_ms,
            lanes: led_lanes(&cluster, Slot(0)),
            splitting: cluster.uses_stripes().then(|| Splitting::new(&file)).flatten(),
            feasible: false,
            steady: Risk::new(&cluster, &usual, &conditions),
            sudden_outage: Risk::new(&cluster, &sudden, &conditions),
            withholding: Withholding::new(&file, &cluster, &conditions),
            traffic: Traffic::new(&cluster, &usual, conditions.down),
            protocol: file.protocol,
        };
        plan.feasible = plan.meets_target() && plan.slow_links().next().is_none();
        Ok(plan)
    }

    pub(crate) fn meets_target(&self) -> bool {
        self.steady.late_chance.max(self.sudden_outage.late_chance) <= self.conditions.target
    }

    pub(crate) fn slow_links(&self) -> impl Iterator<Item = &Bandwidth> {
        self.traffic.validators.iter().filter(|validator| validator.too_slow)
    }
}

impl Risk {
    fn new(cluster: &Cluster, samples: &[Sample], conditions: &Conditions) -> Self {
        let (loss, reliable) =
            (conditions.loss, Waves::reliable(cluster, conditions.withholding > 0.0));
        let figure = |waves, of: fn(Outcome) -> f64| {
            mean(samples, |sample| of(outcome(cluster, sample, loss, waves)))
        };
        Self {
            later_wave_chance: figure(Waves::First, |it| it.any_short),
            later_wave_share: figure(Waves::First, |it| it.short_share),
            late_chance: figure(reliable, |it| it.late),
        }
    }
}
