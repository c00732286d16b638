//! Runs that keep the five promises, and must fail all the same.

use super::delivery::unsend;
use super::*;
use crate::report::Outcomes;

const ALL_ON_TIME: Outcomes = Outcomes {
    offered: 30,
    on_time: 30,
    late: 0,
    cut: 0,
    refused: 0,
    slow_to_leave: 0,
    unjudged: 0,
};

/// Checks that the record that `make` gives fails with these `outcomes`, and passes once it has `allow` among its keys.
#[track_caller]
fn fails_unless(allow: &str, outcomes: Outcomes, make: impl Fn(&str) -> Record) {
    let report = expect(&make(""), &[]);
    assert_eq!((report.outcomes, report.exit_code()), (outcomes, 1), "{report}");
    let last_line = format!("FAILED: more blocks fell short than the scenario allows ({outcomes})");
    assert!(report.to_string().ends_with(&last_line), "{report}");
    let report = check(&make(&format!("allow = {{ {allow} }}\n")));
    assert!(report.passed() && report.to_string().ends_with(&format!("({outcomes})")), "{report}");
}

fn delay_block(record: &mut Record, slot: u64, by: Micros) {
    for entry in &mut record.parts[0].entries {
        if completes(slot)(&entry.event) || entry.event == (RecordEvent::Sent { slot: Slot(slot) })
        {
            entry.at += by;
        }
    }
}

#[test]
fn an_ideal_run_has_every_block_on_time() {
    assert_eq!(check(&quiet()).outcomes, ALL_ON_TIME);
}

#[test]
fn a_run_whose_blocks_were_not_judged_fails() {
    let outcomes = Outcomes { unjudged: 30, ..ALL_ON_TIME };
    let lossy = |allow: &str| ideal::record(&format!("{QUIET}{allow}network.loss = 0.16"));
    fails_unless("unjudged = 'all'", outcomes, lossy);
    assert!(check(&lossy("allow.unjudged = 30\n")).passed());
    assert!(!check(&lossy("allow.unjudged = 29\n")).passed());
}

#[test]
fn a_run_with_a_block_that_took_over_a_second_to_leave_fails() {
    let outcomes = Outcomes { on_time: 29, late: 1, slow_to_leave: 1, ..ALL_ON_TIME };
    fails_unless("slow_to_leave = 1", outcomes, |allow| {
        let mut record = ideal::record(&format!("{QUIET}{allow}"));
        delay_block(&mut record, 4, SECOND);
        record
    });
}

// Bug 3683.
#[test]
fn a_run_with_a_block_that_left_within_a_second_too_late_to_arrive_within_it_fails() {
    let outcomes = Outcomes { on_time: 29, late: 1, slow_to_leave: 1, ..ALL_ON_TIME };
    fails_unless("slow_to_leave = 1", outcomes, |allow| {
        let mut record = ideal::record(&format!("{QUIET}{allow}"));
        delay_block(&mut record, 4, 950 * MILLI);
        record
    });
}

#[test]
fn a_run_with_a_block_that_was_cut_fails() {
    fails_unless("cut = 1", Outcomes { on_time: 29, cut: 1, ..ALL_ON_TIME }, |allow| {
        let mut record = ideal::record(&format!("{QUIET}{allow}"));
        // The client of one slot had twice as much to send.
        let scenario = &mut std::sync::Arc::make_mut(&mut record.script).scenario;
        let load = kestrel_scenario::scenario::Load {
            times: 2.0,
            from_slot: 4,
            until_slot: Some(5),
            lanes: None,
        };
        scenario.loads.push(load);
        record
    });
}

// Bugs 3403 and 3404.
#[test]
fn the_block_of_a_leader_with_a_mild_fault_counts_as_refused_or_as_late() {
    let leader = quiet().script.slots[29].leader;
    let fault = format!("kind = 'slow', link_mbit = 19, pick = 'nodes:{leader}', from_slot = 29");
    let outcomes = |instead| {
        let mut record = with_fault(&format!("{{ {fault} }}"));
        unsend(&mut record, 29, instead);
        let report = check(&record);
        assert_eq!(report.delivery.offered_bytes_per_second, 2_500.0);
        assert_eq!(report.delivery.refused_blocks, report.outcomes.refused);
        assert!(report.finding_counts.contains_key(&Concern::Shortfall), "{report}");
        (report.outcomes.refused, report.outcomes.late)
    };
    assert_eq!(outcomes(RecordEvent::PublishFailed { slot: Slot(29), error: "no".into() }), (1, 0));
    assert_eq!(outcomes(RecordEvent::Signed { slot: Slot(29) }), (0, 1));
}

#[test]
fn only_a_stop_that_follows_closely_excuses_a_block_that_was_not_read() {
    for (from_slot, broken) in [(4, &[][..]), (20, &[Concern::Run])] {
        let mut record = bystander_suffers(&format!("kind = 'pause', from_slot = {from_slot}"));
        let first = block(&record, 0);
        let node = bystander(&record);
        record.parts[0].entries.retain(|it| {
            it.node != node
                || !matches!(it.event, RecordEvent::Read { block, .. } if block == first)
        });
        expect(&record, broken);
    }
}

#[test]
fn only_a_stop_that_follows_closely_excuses_the_reads_after_a_restart() {
    for (from_slot, broken) in [(8, &[][..]), (25, &[Concern::Run])] {
        let pick = format!("pick = 'nodes:{}'", bystander(&quiet()));
        let mut record = with_fault(&format!(
            "{{ {pick}, from_slot = 5, until_slot = 6 }}, {{ {pick}, kind = 'pause', from_slot = {from_slot} }}"
        ));
        let node = bystander(&record);
        record.parts[0].entries.retain(|it| {
            let is_late_read =
                [ReadReason::Restarted, ReadReason::Final].map(|why| reads(why)(&it.event));
            it.node != node || is_late_read == [false; 2]
        });
        expect(&record, broken);
    }
}

// Bug 3050.
#[test]
fn late_blocks_on_a_disk_that_is_too_slow_for_the_run_leave_it_unproven() {
    let last_line = |bytes_per_second, delay| {
        let mut record = quiet();
        add(&mut record, -SECOND, RecordEvent::DiskRate { bytes_per_second });
        entry(&mut record, completes(5)).at += delay;
        let report = check(&record);
        assert_eq!(report.passed(), delay == 0);
        report.to_string().lines().last().unwrap().to_owned()
    };
    // Fifty nodes store 1,050 bytes in each slot.
    assert!(last_line(131_000, SECOND).starts_with("UNPROVEN: the disk of host 0 writes"));
    assert!(last_line(132_000, SECOND).starts_with("FAILED: a promise was broken"));
    assert!(last_line(131_000, 0).starts_with("PASSED"));
}
