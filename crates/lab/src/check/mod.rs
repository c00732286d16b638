//! The checker: it holds a [`Record`] against the five promises.
//!
//! It believes a node only about what the node said and when. Hashes come from bytes that were
//! read back, proofs are verified here, and anything that the record fails to show counts against
//! the run. A promise holds if nothing is found against it and the record is whole.

mod costs;
mod durability;
mod equivocation;
pub(crate) mod history;
#[cfg(test)]
pub(crate) mod ideal;
mod integrity;
pub(crate) mod pairs;
#[cfg(test)]
mod tests;
mod timeliness;
mod wholeness;

use std::collections::BTreeMap;
use std::fmt::Display;

use kestrel_shred::Slot;

use self::history::Run;
use self::pairs::{Measured, percentiles};
use crate::record::Record;
use crate::report::{Concern, Finding, Promises, Report};
use crate::time;

/// The findings of one concern that a report keeps. The rest are only counted.
const KEPT_FINDINGS: usize = 100;

/// Judges a run.
pub fn check(record: &Record) -> Report {
    let run = Run::new(record);
    let mut findings = Findings::default();
    let blocks = pairs::measure(&run);
    let pairs = || blocks.iter().flat_map(|block| &block.pairs);
    let per_block: Vec<_> = blocks.iter().map(Measured::report).collect();

    wholeness::check(&run, &mut findings);
    let wrong_blocks = integrity::check(&run, &mut findings);
    let equivocations = equivocation::check(&run, &mut findings);
    let silent = timeliness::check(&run, &blocks, &mut findings);
    let lost_rooted_blocks = durability::lost_rooted_blocks(&run, &mut findings);
    let unsafe_prunes = durability::unsafe_prunes(&run, &mut findings);
    let not_caught_up = durability::not_caught_up(&run, &mut findings);

    let offsets = record.parts.iter().filter_map(|part| Some((part.host, part.clock_offset?)));
    findings.kept.sort_by_key(|finding| finding.concern);
    Report {
        name: run.plan.scenario.name.clone(),
        seed: run.plan.scenario.seed,
        mode: record.mode,
        nodes: run.nodes.len(),
        slots: run.plan.slots.len(),
        blocks: blocks.len(),
        pairs: pairs().count(),
        after_last_byte_ms: percentiles(pairs().map(|pair| pair.after_last_byte)),
        after_last_shred_ms: percentiles(pairs().map(|pair| pair.after_last_shred)),
        direct_ms: percentiles(pairs().map(|pair| Some(pair.direct))),
        two_thirds_stake_ms: percentiles(blocks.iter().map(|block| block.two_thirds_stake(&run))),
        worst_block_on_time: per_block.iter().map(|b| b.on_time).reduce(f64::min).unwrap_or(0.0),
        worst_node_on_time: pairs::worst_node_on_time(&run, &blocks),
        repaired: pairs().filter(|pair| pair.repaired).count(),
        reported_missing: pairs().filter(|pair| pair.reported_missing).count(),
        silent,
        wrong_blocks,
        lost_rooted_blocks,
        unsafe_prunes,
        not_caught_up,
        equivocations,
        costs: costs::measure(&run),
        per_block,
        promises: findings.promises(),
        whole: !findings.counts.contains_key(&Concern::Run),
        clock_offsets_ms: offsets.map(|(host, offset)| (host, time::to_ms(offset))).collect(),
        findings: findings.kept,
        finding_counts: findings.counts,
    }
}

#[derive(Default)]
struct Findings {
    kept: Vec<Finding>,
    counts: BTreeMap<Concern, usize>,
}

impl Findings {
    fn add(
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

    fn promises(&self) -> Promises {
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
