//! Checks that a run followed its script and that its record has no gaps. Otherwise the run proves
//! nothing.

use kestrel_scenario::record::{Part, RecordEvent};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{Cheat, LATE_VERSION, ON_TIME, Script, ScriptedSlot};
use kestrel_scenario::time::{self, Micros, NEVER, Span};

use crate::findings::Findings;
use crate::history::Run;
use crate::report::Concern::{self, Note};

pub(crate) fn check(run: &Run, findings: &mut Findings) {
    for host in 0..run.script.world.hosts {
        check_host(run, host, findings);
    }
    check_faults(run, findings);
    check_cheats(run, findings);
    for (node, history) in run.histories() {
        for &(at, event) in &history.entries {
            match event {
                RecordEvent::Died { error } => {
                    findings.add(Concern::Run, node, None, format!("died unexpectedly: {error}"));
                }
                RecordEvent::PublishFailed { slot, error } => {
                    findings.add(Note, node, *slot, format!("could not publish: {error}"));
                }
                RecordEvent::EpochRefused { first_slot, error } => {
                    let place = run.script.lanes().first_place(*first_slot);
                    findings.add(Note, node, place, format!("refused the epoch: {error}"));
                }
                RecordEvent::RootRefused { root, error } => {
                    // The script names only final blocks. But a call must fail if the node's clock has not reached the slot.
                    let is_right = error.is_some() && history.has_wrong_clock(at);
                    let reason = error
                        .as_deref()
                        .unwrap_or("it had accepted the call, and gave the root up");
                    let why =
                        format!("refused the root {root} at {:.0} ms: {reason}", time::to_ms(at));
                    findings.add(
                        if is_right { Note } else { Concern::Answers },
                        node,
                        root.slot,
                        why,
                    );
                }
                _ => {}
            }
        }
    }
}

/// A host's record may break off only where the scenario says that the host is killed.
fn check_host(run: &Run, host: usize, findings: &mut Findings) {
    let parts: Vec<&Part> = run.record.parts.iter().filter(|part| part.host == host).collect();
    let deaths = deaths(run.script, host);
    let mut gap =
        |concern, why: &str| findings.add(concern, None, None, format!("host {host} {why}"));
    let cut_short = parts.iter().filter(|part| part.ended.is_none());
    for (index, part) in cut_short.enumerate() {
        let last = part.entries.iter().map(|entry| entry.at).max().unwrap_or(0);
        let stops = format!("has a record that is cut short after {:.0} ms", time::to_ms(last));
        match deaths.get(index) {
            Some(_) => gap(Note, &format!("{stops}; the scenario has it killed")),
            None => gap(Concern::Run, &stops),
        }
    }
    let stays_dead = deaths.iter().any(|death| death.until >= run.script.deadline());
    match parts.iter().filter(|part| part.ended.is_some()).count() {
        0 if parts.is_empty() => gap(Concern::Run, "has no record"),
        0 if !stays_dead && parts.len() <= deaths.len() => {
            gap(Concern::Run, "has no record of the time after it was to come back");
        }
        0 | 1 => {}
        _ => gap(Concern::Run, "has records of more than one run"),
    }
}

/// The spans of the scenario's external crashes that kill all of a host's nodes.
fn deaths(script: &Script, host: usize) -> Vec<Span> {
    (script.faults.iter())
        .filter(|fault| fault.external_margin.is_some())
        .filter(|fault| matches!(fault.kind, FaultKind::Crash { .. }))
        .filter(|fault| script.world.nodes_on(host).all(|node| fault.picks(node)))
        .map(|fault| fault.reach())
        .collect()
}

/// Checks that every fault was applied. Otherwise the run would pass a test that it never took.
fn check_faults(run: &Run, findings: &mut Findings) {
    let script = run.script;
    script.idle_faults().iter().for_each(|why| findings.add(Concern::Run, None, None, why));
    let injected = script.faults.iter().enumerate().filter(|(_, f)| f.external_margin.is_none());
    for (index, fault) in injected.filter(|(_, fault)| fault.span.from < script.earliest_end()) {
        for &node in &fault.nodes {
            let host_is_dead = |at: Micros| {
                deaths(script, script.world.host_of(node)).iter().any(|death| death.contains(at))
            };
            let began = run.nodes[node].first(-NEVER, &RecordEvent::FaultBegan { fault: index });
            if began.is_none() && !host_is_dead(fault.span.from) {
                let why = format!("its `{}` fault was never applied", fault.kind.name());
                findings.add(Concern::Run, node, None, why);
            }
        }
    }
}

/// Checks that every scripted cheat was carried out, unless a fault may have prevented its leader
/// from cheating.
fn check_cheats(run: &Run, findings: &mut Findings) {
    for slot in run.script.slots.iter().filter(|slot| slot.cheat.is_some()) {
        let leader = &run.nodes[slot.leader];
        let done_by = match slot.cheat {
            // A jam begins with the next slot, which a halt may put off.
            Some(Cheat::Jam(jam)) => {
                let next = run.script.span_of(run.script.scenario.slot_after(slot.slot));
                next.from + run.script.jam_time(jam).max(LATE_VERSION)
            }
            _ => run.script.span_of(slot.slot).until + LATE_VERSION,
        };
        let so_far = Span::new(-NEVER, done_by + ON_TIME);
        let able = leader.untouched(so_far) || run.script.on_chain(slot.block());
        if able && leader.in_slot(slot.slot).cheated.is_none() && !had_no_audience(run, slot) {
            findings.add(
                Concern::Run,
                slot.leader,
                slot.slot,
                "should have cheated as leader, but did not",
            );
        }
    }
}

/// Whether an equivocator finished its first wave while no other member had an epoch that lists it.
/// Nobody can then have repeated its challenges, so it may have sent no shred to alter (T4).
fn had_no_audience(run: &Run, slot: &ScriptedSlot) -> bool {
    let script = run.script;
    let Some(sent) = run.nodes[slot.leader].in_slot(slot.slot).sent else { return false };
    let knows_leader = |node: usize| {
        (script.epochs.iter())
            .filter(|epoch| epoch.members().any(|member| member == slot.leader))
            .map(|epoch| script.lanes().first_place(epoch.first_slot))
            .any(|place| run.nodes[node].knows_epoch_of(script, place, sent))
    };
    let members = script.epochs[script.epoch_number(slot.slot)].members();
    slot.equivocation().is_some() && !members.filter(|&node| node != slot.leader).any(knows_leader)
}
