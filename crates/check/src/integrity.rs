//! Integrity and immutability: a completed block is what its leader signed, and stays so.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_scenario::digest::Digest;
use kestrel_scenario::record::{Occasion, What};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::Plan;
use kestrel_scenario::time::{Micros, NEVER, Span};
use kestrel_shred::BlockRef;

use crate::durability::has_lost;
use crate::findings::Findings;
use crate::history::{History, Run};
use crate::report::Concern;

/// Returns the number of wrong blocks. Each counts once at each node.
pub(crate) fn check(run: &Run, findings: &mut Findings) -> usize {
    run.histories().map(|(node, history)| check_node(run.plan, node, history, findings)).sum()
}

fn check_node(plan: &Plan, node: usize, history: &History, findings: &mut Findings) -> usize {
    let mut unread: BTreeMap<BlockRef, Micros> = BTreeMap::new();
    let (mut right, mut wrong) = (BTreeSet::new(), BTreeSet::new());
    let mut root = None;
    for &(at, what) in &history.entries {
        let (block, flaw) = match *what {
            What::SetRoot { root: told } => {
                root = root.max(Some(told));
                continue;
            }
            // `usurpation` judges these.
            What::Complete { block, .. } | What::Read { block, .. } if plan.is_usurped(block) => {
                continue;
            }
            What::Complete { block, parent, len, .. } => {
                if !right.contains(&block) {
                    unread.insert(block, at);
                }
                (block, flaw_in_claim(plan, block, parent, len))
            }
            What::Read { block, hash: Some(hash), .. } => {
                unread.remove(&block);
                let flaw = flaw_in_bytes(plan, block, hash);
                right.extend(flaw.is_none().then_some(block));
                (block, flaw)
            }
            What::Read { block, hash: None, occasion: Occasion::Completed } => {
                let completed = unread.remove(&block).unwrap_or(at);
                let gone = history.touched_by(Span::new(completed, at + 1), FaultKind::loses_data)
                    || has_lost(plan, block, root);
                (block, (!gone).then_some("reported the block complete, but does not have it"))
            }
            _ => continue,
        };
        if let Some(flaw) = flaw.filter(|_| wrong.insert(block)) {
            if right.contains(&block) {
                let why = format!("had the right block, but later {flaw}");
                findings.add(Concern::Immutability, node, block.slot, why);
            } else {
                findings.add(Concern::Integrity, node, block.slot, flaw);
            }
        }
    }
    // A node may stop, and a loser be pruned, before a read gets to it.
    for (block, at) in unread {
        let stopped = history.touched_by(Span::new(at, NEVER), FaultKind::stops_node);
        if !stopped && !has_lost(plan, block, root) && !wrong.contains(&block) {
            findings.add(Concern::Run, node, block.slot, "the completed block was never read back");
        }
    }
    wrong.len()
}

fn flaw_in_claim(
    plan: &Plan,
    block: BlockRef,
    parent: Option<BlockRef>,
    len: u64,
) -> Option<&'static str> {
    match plan.slot(block.slot).zip(plan.version(block)) {
        _ if plan.slot(block.slot).is_some_and(|slot| slot.is_broken()) => {
            Some("completed a block that its leader had truncated or coded badly")
        }
        None => Some("completed a block that no leader signed"),
        Some((slot, _)) if (slot.parent, slot.len as u64) != (parent, len) => {
            Some("gave a parent or a length that the leader did not sign")
        }
        Some(_) => None,
    }
}

fn flaw_in_bytes(plan: &Plan, block: BlockRef, hash: Digest) -> Option<&'static str> {
    let signed = plan.version(block).is_some_and(|version| version.digest == hash);
    (!signed).then_some("returned bytes that the leader did not sign")
}
