//! Collects what the checks find against a run.

use std::collections::BTreeMap;
use std::fmt::Display;

use kestrel_shred::{Lanes, Slot};

use crate::report::{Concern, Finding, Promises};

/// How many findings of each concern a report keeps. The rest are only counted.
const KEPT_FINDINGS: usize = 100;

pub(crate) struct Findings {
    lanes: Lanes,
    pub kept: Vec<Finding>,
    pub counts: BTreeMap<Concern, usize>,
}

impl Findings {
    pub fn new(lanes: Lanes) -> Self {
        Self { lanes, kept: Vec::new(), counts: BTreeMap::new() }
    }

    pub fn add(
        &mut self,
        concern: Concern,
        node: impl Into<Option<usize>>,
        place: impl Into<Option<Slot>>,
        why: impl Display,
    ) {
        let count = self.counts.entry(concern).or_default();
        *count += 1;
        if *count <= KEPT_FINDINGS {
            let (node, place, why) = (node.into(), place.into(), why.to_string());
            let slot = place.map(|it| self.lanes.slot_of(it));
            let lane = place.filter(|_| !self.lanes.is_one()).map(|it| self.lanes.lane_of(it));
            self.kept.push(Finding { concern, node, slot, lane, why });
        }
    }

    pub fn promises(&self) -> Promises {
        let held = |promise| [promise, Concern::Run].iter().all(|it| !self.counts.contains_key(it));
        Promises {
            integrity: held(Concern::Integrity),
            equivocation: held(Concern::Equivocation),
            timeliness: held(Concern::Timeliness),
            immutability: held(Concern::Immutability),
            durability: held(Concern::Durability),
        }
    }
}
