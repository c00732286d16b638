//! Collects what the checks find against a run.

use std::collections::BTreeMap;
use std::fmt::Display;

use kestrel_shred::Slot;

use crate::report::{Concern, Finding, Promises};

/// How many findings of each concern a report keeps. The rest are only counted.
const KEPT_FINDINGS: usize = 100;

#[derive(Default)]
pub(crate) struct Findings {
    pub kept: Vec<Finding>,
    pub counts: BTreeMap<Concern, usize>,
}

impl Findings {
    pub fn add(
        &mut self,
        concern: Concern,
        node: impl Into<Option<usize>>,
        slot: impl Into<Option<Slot>>,
        why: impl Display,
    ) {
        let count = self.counts.entry(concern).or_default();
        *count += 1;
        if *count <= KEPT_FINDINGS {
            let (node, slot, why) = (node.into(), slot.into(), why.to_string());
            self.kept.push(Finding { concern, node, slot, why });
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
