//! The promises hold in each lane by itself: what happens in one lane excuses nothing in another.

use super::*;

/// Three lanes, of which the second has two forks in slots 5 to 8.
fn three_lanes() -> Record {
    ideal::record(&format!(
        "{QUIET}lanes = {{ count = 3, slots_per_leader = 0 }}
         fault = [{{ kind = 'fork', forks = 2, lanes = [1], from_slot = 5, until_slot = 9 }}]"
    ))
}

fn rooted_at(record: &Record, block: BlockRef) -> Micros {
    let script = &record.script;
    let passes = |root: BlockRef| root >= block && root.slot.0 % 3 == block.slot.0 % 3;
    script.roots.iter().find(|&&(_, root)| passes(root)).unwrap().0
}

#[test]
fn one_slow_lane_shows_beside_the_pooled_wait_and_breaks_timeliness() {
    let mut record = three_lanes();
    let report = expect(&record, &[]);
    assert_eq!((report.slots, report.lanes, report.blocks), (30, 3, 90));
    assert_eq!((report.per_block[5].slot, report.per_block[5].lane), (Slot(1), Lane(2)));

    let late = block(&record, 3 * 20 + 2);
    for entry in record.parts[0].entries.iter_mut().filter(|it| it.node >= 30) {
        if let RecordEvent::Complete { block, .. } | RecordEvent::Read { block, .. } = entry.event {
            entry.at += if block == late { SECOND } else { 0 };
        }
    }
    let report = expect(&record, &[Concern::Timeliness]);
    assert_eq!(report.after_last_byte_ms.p99, Some(90.0));
    let worst = report.worst_lane.as_ref().unwrap();
    assert_eq!((&*worst.name, worst.after_last_byte_ms.p99), ("2", Some(1090.0)));
    let summary = report.to_string();
    assert!(summary.contains("1090 (2)") && summary.contains("slot 20, lane 2: 20 of 49"));
}

#[test]
fn a_fork_loses_only_to_the_root_of_its_own_lane() {
    let record = three_lanes();
    let (fork, of_other_lane) = (block(&record, 3 * 5 + 1), block(&record, 3 * 6 + 2));
    assert!(rooted_at(&record, of_other_lane) < rooted_at(&record, fork));
    for (passed, broken) in [(of_other_lane, &[Concern::Durability][..]), (fork, &[])] {
        let mut record = record.clone();
        let at = rooted_at(&record, passed) + 2 * MILLI;
        add(&mut record, at, RecordEvent::Pruned { block: fork });
        expect(&record, broken);
    }
}

#[test]
fn a_fork_that_another_lanes_root_has_passed_must_still_be_readable() {
    let mut record = three_lanes();
    let at = rooted_at(&record, block(&record, 3 * 6 + 2)) + 2 * MILLI;
    let (block, occasion) = (block(&record, 3 * 5 + 1), ReadReason::Completed);
    add(&mut record, at, RecordEvent::Read { block, hash: None, occasion });
    expect(&record, &[Concern::Immutability]);
}

#[test]
fn a_node_is_not_ready_while_it_lacks_a_named_root_of_any_lane() {
    let mut record = three_lanes();
    let lacked = block(&record, 1);
    let (at, lane) = (rooted_at(&record, lacked) + MILLI, Lane(1));
    add(&mut record, at, RecordEvent::Status { ready: true, current: true, lane, tip: None });
    add(&mut record, at, RecordEvent::Lacks { block: lacked, denied: false });
    expect(&record, &[Concern::Answers]);
}

#[test]
fn every_lanes_chain_must_be_there_at_the_end() {
    let mut record = three_lanes();
    let tip = block(&record, 3 * 29);
    erase(
        &mut record,
        |event| matches!(*event, RecordEvent::Read { block, occasion: ReadReason::Final, .. } if block == tip),
    );
    assert_eq!(expect(&record, &[Concern::Durability]).not_caught_up, 1);
}

#[test]
fn a_fast_clock_may_call_each_lane_missing_only_as_fast_as_slots_pass() {
    let record = ideal::record(&format!(
        "{QUIET}lanes = {{ count = 3, slots_per_leader = 0 }}
         [[fault]]\nkind = 'clock'\nstep_ms = 400000\npick = 'nodes:3'\nuntil_slot = 4"
    ));
    for (step, broken) in [(1, &[][..]), (3, &[Concern::Timeliness])] {
        let mut record = record.clone();
        for slot in (3_000..).step_by(step).take(12).map(Slot) {
            add(&mut record, SECOND, RecordEvent::Missing { slot });
        }
        expect(&record, broken);
    }
}
