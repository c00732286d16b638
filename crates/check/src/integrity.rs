//! Integrity and immutability: a completed block has the bytes that its leader signed, and never
//! changes.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_scenario::digest::Digest;
use kestrel_scenario::record::{ReadReason, RecordEvent};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{Micros, SECOND, Span};
use kestrel_shred::{BlockRef, PerLane, PublicKey};

use crate::durability::has_lost;
use crate::findings::Findings;
use crate::history::{History, Run};
use crate::report::Concern;

/// The time that a runner has to read a block back. Only a stop within it excuses a read that is absent.
pub(crate) const READ_TIME: Micros = 3 * SECOND;

/// Returns the number of wrong blocks. A block counts once for each node at which it is wrong.
pub(crate) fn check(run: &Run, findings: &mut Findings) -> usize {
    let wrong_at = |(node, history)| {
        check_node(run, node, history, findings)
            + check_signatures(run.script, node, history, findings)
    };
    run.histories().map(wrong_at).sum()
}

/// A set under a forged signature may have the right bytes, but no peer would take it from the node.
fn check_signatures(
    script: &Script,
    node: usize,
    history: &History,
    findings: &mut Findings,
) -> usize {
    let (mut all_verified, mut all_forged) = (0, BTreeSet::new());
    for (_, event) in &history.entries {
        if let RecordEvent::Signatures { verified, forged } = event {
            all_verified += verified;
            all_forged.extend(forged.iter().copied());
        }
    }
    for &slot in &all_forged {
        findings.add(Concern::Integrity, node, slot, "stored a set under a forged signature");
    }
    let holds_a_block = history.entries.iter().any(|(_, event)| {
        matches!(event, RecordEvent::Read { hash: Some(_), occasion: ReadReason::Final, .. })
    });
    if all_verified == 0 && holds_a_block && script.must_catch_up(node) {
        findings.add(Concern::Run, node, None, "the signatures that it stored were never verified");
    }
    all_forged.len()
}

fn check_node(run: &Run, node: usize, history: &History, findings: &mut Findings) -> usize {
    let script = run.script;
    let mut unread: BTreeMap<BlockRef, Micros> = BTreeMap::new();
    let (mut right, mut wrong) = (BTreeSet::new(), BTreeSet::new());
    let mut roots = PerLane::new(script.lanes(), |_| None);
    for &(at, event) in &history.entries {
        let (block, flaw) = match *event {
            RecordEvent::SetRoot { root: told } => {
                roots[told.slot] = roots[told.slot].max(Some(told));
                continue;
            }
            // The `usurpation` module judges blocks that a former leader signed.
            RecordEvent::Complete { block, .. } | RecordEvent::Read { block, .. }
                if script.is_usurped(block) =>
            {
                continue;
            }
            RecordEvent::Complete { block, parent, len, signer, .. } => {
                if !right.contains(&block) {
                    unread.insert(block, at);
                }
                (
                    block,
                    flaw_in_claim(script, block, parent, len)
                        .or_else(|| flaw_in_signer(run, block, signer)),
                )
            }
            RecordEvent::Read { block, hash: Some(hash), .. } => {
                unread.remove(&block);
                let flaw = flaw_in_bytes(script, block, hash);
                right.extend(flaw.is_none().then_some(block));
                (block, flaw)
            }
            RecordEvent::Read { block, hash: None, occasion: ReadReason::Completed } => {
                let completed = unread.remove(&block).unwrap_or(at);
                let gone = history.touched_by(Span::new(completed, at + 1), FaultKind::loses_data)
                    || has_lost(script, block, roots[block.slot]);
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
    // A completed block may go unread if the node stopped soon after, or if the block lost to the root and was
    // pruned first.
    for (block, at) in unread {
        let stopped = history.touched_by(Span::new(at, at + READ_TIME), FaultKind::stops_node);
        if !stopped && !has_lost(script, block, roots[block.slot]) && !wrong.contains(&block) {
            findings.add(Concern::Run, node, block.slot, "the completed block was never read back");
        }
    }
    wrong.len()
}

fn flaw_in_claim(
    script: &Script,
    block: BlockRef,
    parent: Option<BlockRef>,
    len: u64,
) -> Option<&'static str> {
    match script.slot(block.slot).zip(script.version(block)) {
        _ if script.slot(block.slot).is_some_and(|slot| slot.is_broken()) => {
            Some("completed a block that its leader had truncated or coded badly")
        }
        None => Some("completed a block that no leader signed"),
        Some((slot, _)) if (slot.parent, slot.len as u64) != (parent, len) => {
            Some("gave a parent or a length that the leader did not sign")
        }
        Some(_) => None,
    }
}

fn flaw_in_bytes(script: &Script, block: BlockRef, hash: Digest) -> Option<&'static str> {
    let signed = script.version(block).is_some_and(|version| version.digest == hash);
    (!signed).then_some("returned bytes that the leader did not sign")
}

fn flaw_in_signer(run: &Run, block: BlockRef, signer: PublicKey) -> Option<&'static str> {
    let leader = run.keys[run.script.slot(block.slot)?.leader];
    (signer != leader).then_some("reported the block with a signer who did not sign it")
}
