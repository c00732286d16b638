//! What a node says: that it is ready, that a block does not exist, and that a slot is missing.
//!
//! A fault may keep a node from knowing, and so make it say that it is not ready or cannot tell.
//! No fault excuses a wrong answer. Only the simulator records these answers.

use std::collections::BTreeSet;

use kestrel_scenario::record::{Mode, RecordEvent};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{self, Micros, NEVER, SECOND, Span};
use kestrel_shred::BlockRef;

use crate::durability::completed_on_last_disk;
use crate::findings::Findings;
use crate::history::{History, Run};
use crate::report::Concern::{self, Answers};

/// A node is far behind if it has not reached a block that consensus rooted this long ago.
const FAR_BEHIND: Micros = 5 * SECOND;

pub(crate) fn check(run: &Run, findings: &mut Findings) {
    for (node, history) in run.histories() {
        check_denials(node, history, findings);
        check_readiness_against_named_roots(node, history, findings);
        match run.script.scenario.consensus {
            None => check_readiness_against_the_cluster(run.script, node, history, findings),
            Some(_) => check_verdicts_against_openings(node, history, findings),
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

/// A node is never ready while it lacks a root that was named to it since it started, or an ancestor
/// of one. The blocks that it lacks are recorded just after each status.
fn check_readiness_against_named_roots(node: usize, history: &History, findings: &mut Findings) {
    let (mut named, mut is_ready) = (BTreeSet::new(), false);
    for &(at, event) in &history.entries {
        match *event {
            RecordEvent::Up => named.clear(),
            RecordEvent::SetRoot { root } => _ = named.insert(root),
            RecordEvent::RootRefused { root } => _ = named.remove(&root),
            RecordEvent::Status { ready, .. } => is_ready = ready,
            RecordEvent::Lacks { block, .. } if is_ready && Some(&block) <= named.last() => {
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

/// On the clock, a node must find out for itself that it is far behind.
fn check_readiness_against_the_cluster(
    script: &Script,
    node: usize,
    history: &History,
    findings: &mut Findings,
) {
    let slot_of = |block: Option<BlockRef>| block.map(|block| block.slot);
    for &(at, event) in &history.entries {
        let RecordEvent::Status { ready: true, tip } = *event else { continue };
        let Some(root) = script.root_at(at - FAR_BEHIND) else { continue };
        // Consensus cannot name a root to a node that lacks the root's epoch.
        if slot_of(tip) < Some(root.slot) && history.knows_epoch_of(script, root.slot, at) {
            let why = format!(
                "said at {:.0} ms that it was ready, but had not reached this block, which had \
                 been rooted for {} s",
                time::to_ms(at),
                FAR_BEHIND / SECOND,
            );
            return findings.add(Answers, node, root.slot, why);
        }
    }
}

fn check_readiness_at_the_end(run: &Run, findings: &mut Findings) {
    for node in run.script.must_end_ready() {
        match last_status(&run.nodes[node]) {
            Some((true, _)) => {}
            // This node is right not to be ready, and the durability check reports that it has not
            // caught up.
            Some((false, tip)) if tip < run.script.chain.last().copied() => {}
            Some((false, _)) if is_outweighed(run, node) => {}
            Some((false, _)) => {
                let why = "was not ready at the end, though it had caught up and was not isolated";
                findings.add(Answers, node, None, why);
            }
            None => findings.add(Concern::Run, node, None, "was never asked whether it was ready"),
        }
    }
}

/// Whether the node last said that it was ready, and its tip then.
fn last_status(history: &History) -> Option<(bool, Option<BlockRef>)> {
    history.entries.iter().rev().find_map(|(_, event)| match **event {
        RecordEvent::Status { ready, tip } => Some((ready, tip)),
        _ => None,
    })
}

/// Whether `node` has to become ready anew after a fault, while over a third of the stake that answers it
/// names tips that only nodes which withhold or garble have. Its own stake counts for at most a third of
/// what answers (D4).
fn is_outweighed(run: &Run, node: usize) -> bool {
    let (epoch, end) = (run.script.epoch_at(NEVER), run.script.deadline());
    let withholds = |history: &History| {
        let serves_nothing =
            |it| matches!(it, FaultKind::Withhold { .. } | FaultKind::Garble { .. });
        history.touched_by(Span::new(end - 1, end), serves_nothing)
    };
    let is_served = |tip| {
        run.histories().any(|(peer, history)| {
            run.script.must_catch_up(peer) && completed_on_last_disk(history, tip)
        })
    };
    let ahead = epoch.stake_share(|peer| {
        let tip = last_status(&run.nodes[peer]).and_then(|(_, tip)| tip);
        withholds(&run.nodes[peer]) && tip.is_some_and(|tip| !is_served(tip))
    });
    let own = epoch.stake_share(|it| it == node);
    let answering = (1.0 - own) + own.min((1.0 - own) / 2.0);
    let is_touched = !run.nodes[node].touches.is_empty();
    run.script.scenario.consensus.is_none() && is_touched && ahead > answering / 3.0
}
