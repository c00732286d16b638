//! What the network's trouble excuses and what it does not, and faults that never happen.

use super::*;

/// Has the leader of slot 15 refuse its block.
fn refuse(record: &mut Record) {
    let slot = Slot(15);
    let sent = record.parts[0].entries.iter_mut().find(|it| it.event == RecordEvent::Sent { slot });
    sent.unwrap().event = RecordEvent::PublishFailed { slot, error: "over capacity".into() };
}

#[test]
fn a_run_whose_planned_fault_never_happens_proves_nothing() {
    for fault in [
        "{ kind = 'crash', count = 1, from_slot = 900 }",
        "{ kind = 'weather', loss = 0.1, from_slot = 900 }",
        "{ kind = 'equivocate', from_slot = 30, until_slot = 31 }",
        "{ kind = 'crash', share = 0.001, from_slot = 3, until_slot = 5 }",
    ] {
        let record = with_fault(fault);
        assert!(
            !check(&record).whole,
            "{fault}: {:?}, ending at {}",
            record.script.faults,
            record.script.earliest_end()
        );
    }
}

#[test]
fn longer_paths_excuse_no_refusal_but_slower_links_do() {
    let broken: &[_] = &[Concern::Timeliness];
    for (how, broken) in
        [("delay_ms = 20", broken), ("delay_ms = 400", broken), ("link_mbit = 1", &[])]
    {
        let mut record =
            with_fault(&format!("{{ kind = 'slow', share = 1.0, from_slot = 12, {how} }}"));
        expect(&record, &[]);
        refuse(&mut record);
        expect(&record, broken);
    }
}

#[test]
fn a_change_of_route_excuses_no_late_block() {
    for (delay_ms, broken) in [(20, &[Concern::Timeliness][..]), (400, &[])] {
        let mut record = bystander_suffers(&format!("kind = 'slow', delay_ms = {delay_ms}"));
        if let RecordEvent::Complete { repaired, .. } = &mut entry(&mut record, completes(15)).event
        {
            *repaired = true;
        }
        expect(&record, broken);
    }
}

#[test]
fn damaged_packets_count_as_lost() {
    let judged =
        |share| check(&ideal::record(&format!("{QUIET}network.corrupt = {share}"))).judged_blocks;
    assert_eq!([0.15, 0.65].map(judged), [30, 0]);
}

#[test]
fn nobody_owes_a_proof_of_versions_that_the_weather_kept_from_everyone() {
    for (loss, broken) in [(0.6, &[Concern::Equivocation][..]), (1.0, &[])] {
        let mut record = with_fault(&format!(
            "{{ kind = 'weather', loss = {loss:?}, from_slot = 3, until_slot = 20 }},
             {{ kind = 'equivocate', from_slot = 4, until_slot = 5 }}"
        ));
        record.parts[0].entries.retain(|it| !matches!(it.event, RecordEvent::Equivocation { .. }));
        expect(&record, broken);
    }
}

/// A run in which slot 4 has two versions, 90% of the packets are lost during slot `spell`, and nobody reports a proof.
fn unproved_despite_a_short_spell(spell: u64) -> Record {
    let mut record = with_fault(&format!(
        "{{ kind = 'weather', loss = 0.9, from_slot = {spell}, until_slot = {} }},
         {{ kind = 'equivocate', from_slot = 4, until_slot = 5 }}",
        spell + 1
    ));
    expect(&record, &[]);
    record.parts[0].entries.retain(|it| !matches!(it.event, RecordEvent::Equivocation { .. }));
    record
}

// Bug 2009.
#[test]
fn a_short_spell_of_heavy_loss_after_the_versions_were_sent_excuses_no_missing_proof() {
    expect(&unproved_despite_a_short_spell(10), &[Concern::Equivocation]);
}

// Bug 2009.
#[test]
fn two_completed_versions_are_owed_a_proof_whatever_the_weather_was() {
    let mut record = unproved_despite_a_short_spell(4);
    expect(&record, &[]);
    let mut second = entry(&mut record, completes(4)).clone();
    let RecordEvent::Complete { block, .. } = &mut second.event else { unreachable!() };
    *block =
        record.script.slots[4].versions.iter().map(|it| it.block).find(|it| it != block).unwrap();
    record.parts[0].entries.push(second);
    assert!(check(&record).finding_counts.contains_key(&Concern::Equivocation));
}

#[test]
fn a_node_that_loses_every_packet_until_the_end_need_not_catch_up() {
    for kind in ["kind = 'slow', pick = 'nodes:3'", "kind = 'weather'"] {
        let must = |rest| {
            with_fault(&format!("{{ {kind}, from_slot = 3, {rest} }}")).script.must_catch_up(3)
        };
        assert_eq!(
            ["loss = 1.0", "loss = 0.5", "loss = 1.0, until_slot = 9"].map(must),
            [false, true, true]
        );
    }
}
