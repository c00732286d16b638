//! What a node says: that it is ready or current, that a block does not exist, and that a slot is missing.
//!
//! A fault may keep a node from knowing, and so make it say that it is not ready or cannot tell.
//! No fault excuses a wrong answer. Only the simulator records these answers.

use std::collections::BTreeSet;

use kestrel_scenario::record::{Mode, ReadReason, RecordEvent};
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{self, NEVER, SECOND};
use kestrel_shred::{BlockRef, Lane, PerLane};

use crate::findings::Findings;
use crate::history::{History, Run};
use crate::report::Concern::{self, Answers};

pub(crate) fn check(run: &Run, findings: &mut Findings) {
    for (node, history) in run.histories() {
        check_denials(node, history, findings);
        check_readiness_against_named_roots(run.script, node, history, findings);
        check_currency_against_the_cluster(run.script, node, history, findings);
        if history.touches.is_empty() {
            check_that_a_recent_root_makes_current(run.script, node, history, findings);
        }
        if run.script.scenario.consensus.is_some() {
            check_verdicts_against_openings(node, history, findings);
        }
    }
    if run.record.mode == Mode::Sim {
        check_readiness_at_the_end(run, findings);
    }
}

/// One finding for each node is enough, since a node that is behind denies block after block.
fn check_denials(node: usize, history: &History, findings: &mut Findings) {
    let denial = history.entries.iter().find_map(|&(at, event)| match *event {
        RecordEvent::Lacks { block, denied: true } => Some((at, block)),
        _ => None,
    });
    if let Some((at, block)) = denial {
        let why =
            format!("said at {:.0} ms that this rooted block does not exist", time::to_ms(at));
        findings.add(Answers, node, block.slot, why);
    }
}

/// A node is never ready while it lacks the root as of its start, a root that was named to it since, or an
/// ancestor of one. The blocks that it lacks are recorded just after each status.
fn check_readiness_against_named_roots(
    script: &Script,
    node: usize,
    history: &History,
    findings: &mut Findings,
) {
    let as_of =
        |at| PerLane::new(script.lanes(), |lane| BTreeSet::from_iter(script.root_at(at, lane)));
    let (mut named, mut is_ready) = (as_of(-NEVER), false);
    for &(at, event) in &history.entries {
        match *event {
            RecordEvent::Up => named = as_of(at),
            RecordEvent::SetRoot { root } => _ = named[root.slot].insert(root),
            RecordEvent::RootRefused { root, .. } => _ = named[root.slot].remove(&root),
            RecordEvent::Status { ready, .. } => is_ready = ready,
            RecordEvent::Lacks { block, .. }
                if is_ready && Some(&block) <= named[block.slot].last() =>
            {
                let why = format!(
                    "said at {:.0} ms that it was ready, but lacked this block, which its client \
                     had told it was rooted",
                    time::to_ms(at),
                );
                return findings.add(Answers, node, block.slot, why);
            }
            _ => {}
        }
    }
}

/// If slots follow consensus, only those that the running process has opened can be missing.
fn check_verdicts_against_openings(node: usize, history: &History, findings: &mut Findings) {
    let mut opened = BTreeSet::new();
    for &(_, event) in &history.entries {
        match *event {
            RecordEvent::Up => opened.clear(),
            RecordEvent::OpenSlot { slot } => _ = opened.insert(slot),
            RecordEvent::Missing { slot } if !opened.contains(&slot) => {
                return findings.add(
                    Answers,
                    node,
                    slot,
                    "called a slot missing that it never opened",
                );
            }
            _ => {}
        }
    }
}

/// A node that is far behind is not current, whatever its client has told it.
fn check_currency_against_the_cluster(
    script: &Script,
    node: usize,
    history: &History,
    findings: &mut Findings,
) {
    let slot_of = |block: Option<BlockRef>| block.map(|block| block.slot);
    for &(at, event) in &history.entries {
        let RecordEvent::Status { current: true, lane, tip, .. } = *event else { continue };
        let Some(root) = script.root_at(at - script.max_root_age(), lane) else { continue };
        // Consensus cannot name a root to a node that lacks the root's epoch.
        if slot_of(tip) < Some(root.slot) && history.knows_epoch_of(script, root.slot, at) {
            let why = format!(
                "said at {:.0} ms that it was current, but had not reached this block, which had \
                 been rooted for {} s",
                time::to_ms(at),
                script.max_root_age() / SECOND,
            );
            return findings.add(Answers, node, root.slot, why);
        }
    }
}

/// A ready node without a fault is current while its root is recent, with a second to spare for its clock.
fn check_that_a_recent_root_makes_current(
    script: &Script,
    node: usize,
    history: &History,
    findings: &mut Findings,
) {
    let lasts = script.max_root_age() - SECOND - script.world.nodes[node].clock_skew.abs();
    let mut recent = None;
    for &(at, event) in &history.entries {
        match *event {
            RecordEvent::Rooted { root } => recent = recent.max(Some(root.slot)),
            RecordEvent::Status { ready: true, current: false, .. }
                if recent.is_some_and(|slot| at < script.span_of(slot).from + lasts) =>
            {
                let why = format!(
                    "said at {:.0} ms that it was not current, with this recent root",
                    time::to_ms(at)
                );
                return findings.add(Answers, node, recent, why);
            }
            _ => {}
        }
    }
}

fn check_readiness_at_the_end(run: &Run, findings: &mut Findings) {
    for node in run.script.must_end_ready() {
        let last = |lane| last_status(&run.nodes[node], lane);
        let is_behind = |lane| last(lane).is_some_and(|it| it.1 < run.script.root_at(NEVER, lane));
        // The tip alone does not show this, since it may be a later block on a fork that has lost.
        let lacks_a_block = run.nodes[node].entries.iter().any(|(_, event)| {
            matches!(event, RecordEvent::Read { hash: None, occasion: ReadReason::Final, .. })
        });
        match last(Lane(0)) {
            Some((true, _)) => {}
            // This node is right not to be ready, and the durability check reports that it has not
            // caught up.
            Some((false, _)) if lacks_a_block || run.script.lanes().iter().any(is_behind) => {}
            Some((false, _)) => {
                let why = "was not ready at the end, though it had caught up";
                findings.add(Answers, node, None, why);
            }
            None => findings.add(Concern::Run, node, None, "was never asked whether it was ready"),
        }
    }
}

/// Whether the node last said that it was ready, and its tip of `lane` then.
fn last_status(history: &History, lane: Lane) -> Option<(bool, Option<BlockRef>)> {
    history.entries.iter().rev().find_map(|(_, event)| match **event {
        RecordEvent::Status { ready, lane: asked, tip, .. } if asked == lane => Some((ready, tip)),
        _ => None,
    })
}
