//! Lanes whose stream takes most of the nodes' processors, or more than those have (O4).

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;

use kestrel_check::check;
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_scenario::time::{Micros, SECOND};
use kestrel_sim::Options;

fn run(scenario: Scenario) -> Record {
    let options = Options { threads: NonZeroUsize::new(2), events: None };
    kestrel_sim::run(scenario, &options, |_, _| {}).unwrap().record
}

/// For 8 s, the lanes offer 160 MB/s to processors that take about a third of that.
const SLOW_PROCESSORS: &str = "
    slots = 56
    slot_ms = 200
    settle_s = 1
    validators = { count = 4, stake = 'equal' }
    lanes = { count = 4, slots_per_leader = 1 }
    blocks = { size = '8MB', max = '8MB', feed = 'burst', finalize_after = 8 }
    network = { latency = '0.1ms', link_mbit = 10000 }
    fault = [{ kind = 'slow', pick = 'nodes:0,1,2,3', cpu_share = 0.2, until_slot = 40 }]
";

/// The part of the overload in which the nodes have measured their limits.
const SETTLED: Range<Micros> = 3 * SECOND..8 * SECOND;

/// The copies that were due of the blocks sent in `span`, and those that came `within` that time.
fn copies(record: &Record, span: Range<Micros>, within: Micros) -> (usize, usize) {
    let entries = &record.parts[0].entries;
    let sent = BTreeMap::from_iter(entries.iter().filter_map(|entry| match entry.event {
        RecordEvent::Sent { slot } if span.contains(&entry.at) => Some((slot, entry)),
        _ => None,
    }));
    let came = entries.iter().filter(|entry| {
        let RecordEvent::Complete { block, .. } = entry.event else { return false };
        sent.get(&block.slot).is_some_and(|it| it.node != entry.node && entry.at <= it.at + within)
    });
    (3 * sent.len(), came.count())
}

/// The share of the capacity that leaders were told which came `within` that time.
fn share_delivered(record: &Record, within: Micros) -> f64 {
    let entries = record.parts[0].entries.iter().filter(|entry| SETTLED.contains(&entry.at));
    let told = Vec::from_iter(entries.filter_map(|entry| match entry.event {
        RecordEvent::Capacity { bytes_per_second } => Some(bytes_per_second as f64),
        _ => None,
    }));
    let lanes = record.script.lanes().count() as f64;
    let capacity = lanes * told.iter().sum::<f64>() / told.len() as f64;
    assert!(capacity > 20e6, "leaders were told {capacity} bytes a second");
    copies(record, SETTLED, within).1 as f64 / 3.0 * 8e6 / 5.0 / capacity
}

#[test]
fn lanes_that_overload_the_processors_are_slowed_and_what_they_send_arrives() {
    let record = run(Scenario::parse(SLOW_PROCESSORS).unwrap());
    let (due, came) = copies(&record, SETTLED, 3 * SECOND);
    assert!(10 * came >= 9 * due, "{came} of {due} copies came within 3 s");
    let share = share_delivered(&record, 3 * SECOND);
    assert!(share >= 0.8, "{share} of the capacity came within 3 s");
    let (due, came) = copies(&record, 10 * SECOND..12 * SECOND, SECOND);
    assert!(due >= 3 * 16 && came == due, "{came} of {due} copies were on time afterwards");
}

// Bugs 590 and 751.
#[test]
#[should_panic(expected = "of the capacity came on time")]
fn lanes_that_overload_the_processors_deliver_most_of_the_capacity_on_time() {
    for seed in 0..20 {
        let record = run(Scenario { seed, ..Scenario::parse(SLOW_PROCESSORS).unwrap() });
        let share = share_delivered(&record, SECOND);
        assert!(share >= 0.8, "{share} of the capacity came on time");
    }
}

#[test]
fn nodes_that_restart_under_sixteen_busy_lanes_are_on_time_at_once() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/real-lanes.toml")).unwrap();
    let report = check(&run(scenario.set("slots=100").unwrap()));
    assert!(report.passed(), "{report}");
}
