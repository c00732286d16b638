//! What clients offer as the run goes on, and the parts of the run that the report measures apart.

use kestrel_shred::Lane;
use serde::{Deserialize, Serialize};

use super::{FaultKind, Scenario, Size, within};

/// How the leaders' clients choose their blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ClientKind {
    /// Every block, parent and root is fixed beforehand, so a refused block leaves a gap in its chain.
    #[default]
    Scripted,
    /// It offers its whole block, and consensus skips the slots that are refused.
    Heedless,
    /// The same, but it cuts its block to a slot's worth of the capacity that its node reports.
    Heeding,
}

impl ClientKind {
    /// Whether nothing that it does depends on the run.
    pub fn is_scripted(&self) -> bool {
        *self == Self::Scripted
    }
}

/// A `[[load]]` table: for some slots, blocks are larger or smaller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    /// What multiplies each block's size.
    pub times: f64,
    /// The first slot.
    #[serde(default)]
    pub from_slot: u64,
    /// The slot after the last, or `None` for the end of the run.
    pub until_slot: Option<u64>,
    /// The lanes; `None` for all.
    pub lanes: Option<Vec<Lane>>,
}

/// A `[[window]]` table: some slots, for which the report has figures of their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Window {
    /// Its name in the report.
    pub name: String,
    /// The first slot.
    #[serde(default)]
    pub from_slot: u64,
    /// The slot after the last, or `None` for the end of the run.
    pub until_slot: Option<u64>,
    /// The lanes whose blocks count; `None` for all.
    pub lanes: Option<Vec<Lane>>,
}

/// The blocks that a load or a window covers.
struct Blocks<'a>(u64, Option<u64>, &'a Option<Vec<Lane>>);

impl Blocks<'_> {
    fn contains(&self, height: u64, lane: Lane) -> bool {
        let Self(from, until, lanes) = *self;
        (from..until.unwrap_or(u64::MAX)).contains(&height)
            && lanes.iter().all(|it| it.contains(&lane))
    }

    fn check_ranges(&self, scenario: &Scenario) -> Result<(), String> {
        let Self(from, until, lanes) = *self;
        within("from_slot", from, 0..=scenario.slots - 1)?;
        within("until_slot", until.unwrap_or(scenario.slots), from + 1..=scenario.slots)?;
        if lanes.as_ref().is_some_and(Vec::is_empty) {
            return Err("`lanes` is an empty list; leave it out to mean every lane".into());
        }
        let known = 0..=scenario.lanes.count.count() - 1;
        (lanes.iter().flatten())
            .try_for_each(|lane| within("lanes", lane.0.into(), known.clone()))
            .map_err(|cause| format!("an entry of {cause}"))
    }
}

impl Load {
    fn blocks(&self) -> Blocks<'_> {
        Blocks(self.from_slot, self.until_slot, &self.lanes)
    }
}

impl Window {
    fn blocks(&self) -> Blocks<'_> {
        Blocks(self.from_slot, self.until_slot, &self.lanes)
    }

    /// Whether the block of `lane` at this [height](Scenario::height_of) counts.
    pub fn contains(&self, height: u64, lane: Lane) -> bool {
        self.blocks().contains(height, lane)
    }
}

impl Scenario {
    /// The length of a block that drew `size`, once the lanes' skew and the loads have scaled it.
    pub(crate) fn scaled(&self, size: Size, height: u64, lane: Lane) -> u64 {
        let loads = self.loads.iter().filter(|it| it.blocks().contains(height, lane));
        let times: f64 = loads.map(|it| it.times).product();
        (self.lanes.scale(size, lane) as f64 * times).round() as u64
    }

    /// The greatest length that a block which drew `size` can have.
    pub(super) fn most_scaled(&self, size: Size) -> u64 {
        let changes = self.loads.iter().flat_map(|it| [Some(it.from_slot), it.until_slot]);
        let heights = changes.flatten().chain([0]).filter(|&height| height < self.slots);
        let in_lanes = |at| self.lanes.count.iter().map(move |lane| self.scaled(size, at, lane));
        heights.flat_map(in_lanes).fold(0, u64::max)
    }

    pub(super) fn check_loads(&self) -> Result<(), String> {
        for (number, load) in (1..).zip(&self.loads) {
            within("times", load.times, 0.0..=1e6)
                .and_then(|()| load.blocks().check_ranges(self))
                .map_err(|cause| format!("load {number}: {cause}"))?;
        }
        for (index, Window { name, .. }) in self.windows.iter().enumerate() {
            if self.windows[..index].iter().any(|it| it.name == *name) {
                return Err(format!("two windows have the `name` `{name}`"));
            }
            (self.windows[index].blocks().check_ranges(self))
                .map_err(|cause| format!("window `{name}`: {cause}"))?;
        }
        // A cheat's blocks, and the forks, are made before the run.
        let is_planned =
            |it: &FaultKind| it.acts_on_leaders() || matches!(it, FaultKind::Usurp { .. });
        match self.faults.iter().map(|it| it.kind).find(is_planned) {
            Some(kind) if !self.blocks.client.is_scripted() => {
                Err(format!("a `{}` fault needs `blocks.client = \"scripted\"`", kind.name()))
            }
            _ => Ok(()),
        }
    }
}
