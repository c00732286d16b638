//! The checker: it judges a [`Record`] against the five promises, and writes the reports.
//!
//! The checker trusts a node only about what the node said and when. Hashes come from bytes that
//! were read back, proofs are verified here, and anything that the record fails to show counts
//! against the run. A promise holds if nothing is found against it and the record is complete.

mod answers;
mod completeness;
mod costs;
mod delivery;
mod disks;
mod durability;
mod equivocation;
mod findings;
mod groups;
mod history;
pub mod html;
#[cfg(test)]
mod ideal;
mod integrity;
mod machines;
mod outcomes;
mod overload;
mod pairs;
mod phases;
pub mod report;
pub mod sweep;
#[cfg(test)]
mod tests;
mod timeliness;
mod usurpation;

use std::collections::BTreeMap;

use kestrel_scenario::record::Record;
use kestrel_scenario::time;

use crate::durability::CatchUp;
use crate::findings::Findings;
use crate::history::Run;
use crate::pairs::percentiles;
use crate::report::{Concern, Group, Report, Verdict};

/// Judges a run.
pub fn check(record: &Record) -> Report {
    let run = Run::new(record);
    let mut findings = Findings::new(run.script.lanes());
    let offered = pairs::measure(&run);
    let blocks = Vec::from_iter(offered.iter().filter(|it| it.is_undisturbed).cloned());
    let pairs = || blocks.iter().flat_map(|block| &block.pairs);
    let next_leaders = || blocks.iter().filter_map(|block| block.next_leader_pair(run.script));
    let within_1s = pairs().filter(|pair| pair.is_complete_within_1s()).count();
    let per_block: Vec<_> = blocks.iter().map(|block| block.report(&run)).collect();
    let [per_lane, per_region] = [groups::per_lane, groups::per_region].map(|it| it(&run, &blocks));
    let slowest = |groups: &[Group]| Group::worst(groups, |it| it.after_last_byte_ms).cloned();

    completeness::check(&run, &mut findings);
    let wrong_blocks =
        integrity::check(&run, &mut findings) + usurpation::check(&run, &mut findings);
    let equivocations = equivocation::check(&run, &mut findings);
    let silent = timeliness::check(&run, &blocks, &mut findings);
    let lost_rooted_blocks = durability::lost_rooted_blocks(&run, &mut findings);
    let unsafe_prunes = durability::unsafe_prunes(&run, &mut findings);
    let catch_up = durability::catch_up(&run, &mut findings);
    answers::check(&run, &mut findings);
    let outcomes = outcomes::check(&run, &offered, &mut findings);
    let slow_disk = disks::explain_lateness(&run, &mut findings);
    let judged_blocks = blocks.iter().filter(|block| block.within_bounds).count();

    let offsets = record.parts.iter().filter_map(|part| Some((part.host, part.clock_offset?)));
    findings.kept.sort_by_key(|finding| finding.concern);
    Report {
        name: run.script.scenario.name.clone(),
        seed: run.script.scenario.seed,
        mode: record.mode,
        nodes: run.nodes.len(),
        slots: run.script.scenario.slots as usize,
        lanes: run.script.lanes().count(),
        blocks: blocks.len(),
        judged_blocks,
        outcomes,
        pairs: pairs().count(),
        after_last_byte_ms: percentiles(pairs().map(|pair| pair.after_last_byte)),
        after_last_shred_ms: percentiles(pairs().map(|pair| pair.after_last_shred)),
        connected_ms: percentiles(pairs().map(|pair| pair.connected)),
        direct_ms: percentiles(pairs().map(|pair| Some(pair.direct))),
        floor_ms: percentiles(pairs().map(|pair| Some(pair.floor))),
        two_thirds_stake_ms: percentiles(blocks.iter().map(|block| block.two_thirds_stake(&run))),
        next_leader_ms: percentiles(next_leaders().map(|pair| pair.after_last_byte)),
        next_leader_beyond_ms: percentiles(
            next_leaders().map(|pair| Some(pair.after_last_byte? - pair.direct)),
        ),
        next_leader_direct_ms: percentiles(next_leaders().map(|pair| Some(pair.direct))),
        within_1s_share: within_1s as f64 / pairs().count().max(1) as f64,
        delivery: delivery::whole_run(&run, &offered),
        windows: delivery::windows(&run, &offered),
        worst_block_on_time: per_block.iter().map(|b| b.on_time).reduce(f64::min).unwrap_or(0.0),
        worst_block_within_1s_of_last_byte: (per_block.iter())
            .map(|block| block.within_1s_of_last_byte)
            .reduce(f64::min)
            .unwrap_or(0.0),
        worst_node_on_time: pairs::worst_node_on_time(&run, &blocks),
        repaired: pairs().filter(|pair| pair.repaired).count(),
        later_wave_pairs: pairs().filter(|pair| pair.later_wave).count(),
        reported_missing: pairs().filter(|pair| pair.reported_missing).count(),
        silent,
        wrong_blocks,
        lost_rooted_blocks,
        unsafe_prunes,
        not_caught_up: catch_up.nodes_behind,
        unsent_rooted_blocks: catch_up.unsent_blocks,
        data_lost: lost_rooted_blocks + unsafe_prunes + catch_up.nodes_that_lost_blocks > 0,
        equivocations,
        followers: pairs::followers(&run, &blocks),
        costs: costs::measure(&run),
        breakdown: phases::breakdown(&run, &blocks),
        slowed_nodes: overload::slowed_nodes(&run),
        capacity_bytes_per_second: overload::capacity(&run),
        worst_lane: slowest(&per_lane),
        worst_region: slowest(&per_region),
        per_lane,
        per_region,
        per_block,
        promises: findings.promises(),
        verdicts: verdicts(&findings, judged_blocks, &catch_up, slow_disk.is_some()),
        slow_disk,
        whole: !findings.counts.contains_key(&Concern::Run),
        clock_offsets_ms: offsets.map(|(host, offset)| (host, time::to_ms(offset))).collect(),
        findings: findings.kept,
        finding_counts: findings.counts,
    }
}

fn verdicts(
    findings: &Findings,
    judged_blocks: usize,
    catch_up: &CatchUp,
    is_disk_slow: bool,
) -> BTreeMap<Concern, Verdict> {
    let due_to_leaders = catch_up.unsent_blocks + catch_up.nodes_stalled_by_leaders;
    let verdict = |promise| match (promise, findings.counts.get(&promise)) {
        // Nobody can keep a block that was never sent, so such a run shows nothing either way.
        (Concern::Durability, Some(&count)) if count == due_to_leaders => Verdict::Unproven,
        (Concern::Timeliness, _) if is_disk_slow => Verdict::Unproven,
        (_, Some(_)) => Verdict::Broken,
        _ if findings.counts.contains_key(&Concern::Run) => Verdict::Unproven,
        (Concern::Timeliness, None) if judged_blocks == 0 => Verdict::NotTested,
        _ => Verdict::Held,
    };
    Concern::PROMISES.map(|promise| (promise, verdict(promise))).into()
}
