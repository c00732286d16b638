//! Lanes whose stream takes most of the nodes' processors, or more than those have (O4).

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_scenario::time::SECOND;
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

#[test]
fn lanes_that_overload_the_processors_are_slowed_and_what_they_send_arrives() {
    let record = run(Scenario::parse(SLOW_PROCESSORS).unwrap());
    let (settled, mended) = (3 * SECOND..8 * SECOND, 10 * SECOND..12 * SECOND);
    let (mut sent, mut completed, mut told) = (BTreeMap::new(), Vec::new(), Vec::new());
    for entry in &record.parts[0].entries {
        match entry.event {
            RecordEvent::Sent { slot } => _ = sent.insert(slot, (entry.at, entry.node)),
            RecordEvent::Complete { block, .. } => completed.push((block.slot, entry)),
            RecordEvent::Capacity { bytes_per_second } if settled.contains(&entry.at) => {
                told.push(bytes_per_second as f64)
            }
            _ => {}
        }
    }
    // The copies that were due of the blocks sent in `span`, and those that came `within` that time.
    let copies = |span: &std::ops::Range<i64>, within| {
        let came = completed.iter().filter(|(slot, entry)| {
            sent.get(slot).is_some_and(|(at, leader)| {
                span.contains(at) && *leader != entry.node && entry.at <= at + within
            })
        });
        (3 * sent.values().filter(|it| span.contains(&it.0)).count(), came.count())
    };

    let (due, came) = copies(&settled, 3 * SECOND);
    assert!(10 * came >= 9 * due, "{came} of {due} copies came within 3 s");
    let capacity = told.iter().sum::<f64>() / told.len() as f64;
    let on_time = copies(&settled, SECOND).1 as f64 / 3.0 * 8e6 / 5.0;
    assert!(capacity > 20e6 && on_time >= 0.8 * capacity, "{on_time} of {capacity} bytes a second");
    let (due, came) = copies(&mended, SECOND);
    assert!(due >= 3 * 16 && came == due, "{came} of {due} copies were on time afterwards");
}

#[test]
fn nodes_that_restart_under_sixteen_busy_lanes_are_on_time_at_once() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/real-lanes.toml")).unwrap();
    let report = check(&run(scenario.set("slots=100").unwrap()));
    assert!(report.passed(), "{report}");
}
