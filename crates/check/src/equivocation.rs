//! Equivocation: every honest node proves it in time, and no honest leader is accused.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use kestrel_scenario::digest::Digest;
use kestrel_scenario::record::RecordEvent;
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{ANSWER_TIME, ON_TIME, ScriptedSlot};
use kestrel_scenario::time::{self, Micros, NEVER, Span};
use kestrel_shred::{EquivocationProof, Slot};

use crate::findings::Findings;
use crate::history::Run;
use crate::report::Concern::Equivocation;
use crate::report::Equivocations;

/// For each slot and node, when the node first gave a valid proof.
type Proved = BTreeMap<(Slot, usize), Micros>;

pub(crate) fn check(run: &Run, findings: &mut Findings) -> Equivocations {
    let mut counts = Equivocations::default();
    let mut verdicts = HashMap::new();
    let mut proved = Proved::new();
    for (node, history) in run.histories() {
        for &(at, event) in &history.entries {
            let &RecordEvent::Equivocation { slot, proof } = event else { continue };
            match verdicts.entry((slot, proof)).or_insert_with(|| verify(run, slot, proof)) {
                Ok(()) => _ = proved.entry((slot, node)).or_insert(at),
                Err(why) => {
                    counts.false_reports += 1;
                    findings.add(Equivocation, node, slot, why);
                }
            }
        }
    }
    for slot in run.script.slots.iter().filter(|slot| slot.equivocation().is_some()) {
        let leader = &run.nodes[slot.leader];
        let start = run.script.span_of(slot.slot).from;
        let Some(sent) = leader.in_slot(slot.slot).cheated else { continue };
        let waiting = Span::new(start, sent + ANSWER_TIME);
        // If a fault hid the leader itself, its versions may have reached nobody, or reached them late.
        let sending = Span::new(start, sent + ON_TIME);
        let is_seen =
            !leader.touched_by(sending, may_hide) && !run.script.cuts_everyone_off(waiting);
        let is_owed =
            has_witness(run, slot, sending, waiting, &proved) || has_two_versions(run, slot);
        counts.slots += usize::from(is_seen);
        counts.unreported_pairs +=
            unreported(run, slot, waiting, is_seen, is_owed, &proved, findings);
    }
    counts
}

fn verify(run: &Run, slot: Slot, digest: Digest) -> Result<(), String> {
    let bad = |cause: &dyn std::fmt::Display| format!("reported equivocation, but {cause}");
    let scripted = run.script.slot(slot).ok_or_else(|| bad(&"the slot had no block"))?;
    let bytes = run.record.proofs.get(&digest).ok_or_else(|| bad(&"no proof is on record"))?;
    let proof = EquivocationProof::from_bytes(bytes).map_err(|error| bad(&error))?;
    if proof.slot() != slot {
        return Err(bad(&"the proof is for another slot"));
    }
    if accuses_usurper(run, slot, digest) {
        return Err(bad(&"the slot's true leader signed neither version"));
    }
    let leader = run.script.test_key(scripted.leader).public();
    proof.verify(run.script.cluster, &leader).map_err(|error| bad(&error))?;
    match scripted.equivocation() {
        Some(_) => Ok(()),
        None => {
            Err(format!("proved that node {}, told to sign once, signed twice", scripted.leader))
        }
    }
}

/// Whether the proof shows that a former leader signed two versions of a slot that it usurped.
fn accuses_usurper(run: &Run, slot: Slot, digest: Digest) -> bool {
    let proof =
        run.record.proofs.get(&digest).and_then(|bytes| EquivocationProof::from_bytes(bytes).ok());
    proof.zip(run.script.usurped_slot(slot)).is_some_and(|(proof, usurped)| {
        let usurper = run.script.test_key(usurped.leader).public();
        proof.slot() == slot && proof.verify(run.script.cluster, &usurper).is_ok()
    })
}

/// Whether a fault of this kind can keep a leader's versions from meeting.
fn may_hide(kind: FaultKind) -> bool {
    !matches!(kind, FaultKind::DiskFull {}) && !kind.only_delays()
}

/// Whether some honest node that is up at the end has, or should have, a proof to pass on to
/// others.
///
/// The nodes' own reports cannot settle this, because then all nodes could escape by keeping quiet.
/// So if no fault could have kept the versions from meeting, every honest node counts as a witness.
/// The weather can do that only while the leader is `sending` them, since nodes go on showing what they have.
fn has_witness(
    run: &Run,
    slot: &ScriptedSlot,
    sending: Span,
    waiting: Span,
    proved: &Proved,
) -> bool {
    let in_plain_view = run.nodes.iter().all(|history| !history.touched_by(waiting, may_hide))
        && !run.script.cuts_everyone_off(sending);
    run.histories().filter(|&(node, _)| run.script.must_catch_up(node)).any(|(node, history)| {
        let knew =
            proved.get(&(slot.slot, node)).copied().or(in_plain_view.then_some(waiting.from));
        knew.is_some_and(|at| !history.touched_by(Span::new(at, NEVER), FaultKind::loses_data))
    })
}

/// Whether honest nodes that keep their disks, and are up at the end, have completed two versions of the slot's leader.
/// No other fault then excuses the lack of a proof.
fn has_two_versions(run: &Run, slot: &ScriptedSlot) -> bool {
    let mut versions = BTreeSet::new();
    for (_, history) in run.histories().filter(|&(node, _)| run.script.must_catch_up(node)) {
        let kept = history
            .in_slot(slot.slot)
            .completions
            .iter()
            .filter(|it| !history.touched_by(Span::new(it.at, NEVER), FaultKind::loses_data));
        versions.extend(kept.map(|it| it.block));
    }
    versions.len() > 1 && run.script.usurped_slot(slot.slot).is_none()
}

/// Counts the nodes that did not prove the slot's equivocation in time. A node that a fault touched
/// during `waiting` has until the end of the run, and is judged only if it is up by then and the
/// proof `is_owed`. So has every node, unless the leader `is_seen`.
fn unreported(
    run: &Run,
    slot: &ScriptedSlot,
    waiting: Span,
    is_seen: bool,
    is_owed: bool,
    proved: &Proved,
    findings: &mut Findings,
) -> usize {
    let mut count = 0;
    for (node, history) in run.histories() {
        let deadline = history.timed_from(slot.slot, waiting.until - ANSWER_TIME) + ANSWER_TIME;
        let waiting = Span::new(waiting.from, deadline);
        if node == slot.leader || history.touched_by(waiting, FaultKind::is_dishonest) {
            continue;
        }
        let why = match (proved.get(&(slot.slot, node)), is_seen && history.untouched(waiting)) {
            (Some(&at), true) if at > waiting.until => {
                let ms = time::to_ms(at - waiting.until);
                format!("proved the equivocation {ms:.0} ms after the 3 s deadline")
            }
            (None, true) => "never proved the equivocation".into(),
            (None, false) if is_owed && run.script.must_catch_up(node) => {
                "was away for the equivocation, and had not learnt of it by the end".into()
            }
            _ => continue,
        };
        count += 1;
        findings.add(Equivocation, node, slot.slot, why);
    }
    count
}
