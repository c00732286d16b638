//! Paths that take longer than they did, and carry as much as ever (O3).

use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

/// The stream takes a twentieth of these links.
const ROOMY: &str = "
    slots = 30
    settle_s = 4
    validators.count = 6
    blocks.size = '2MB'
    network = { latency = '10ms', link_mbit = 1000 }
";

/// With and without loss, every block is taken and is on time, and no client is told of a limit.
fn assert_no_limit(fault: &str, changes: &[&str]) {
    for loss in ["network.loss=0", "network.loss=0.15"] {
        let scenario = Scenario::parse(&format!("{ROOMY}fault = [{fault}]")).unwrap();
        let scenario = changes.iter().chain([&loss]).fold(scenario, |it, to| it.set(to).unwrap());
        let lanes = scenario.lanes.count.count() as u64;
        let options = Options { threads: NonZeroUsize::new(1), events: None };
        let report = check(&kestrel_sim::run(scenario, &options, |_, _| {}).unwrap().record);
        assert!(report.passed(), "{loss}: {report}");
        let least = report.capacity_bytes_per_second.unwrap().min * lanes;
        assert!(least > 20_000_000, "{loss}: the lanes were told {least} bytes a second");
    }
}

#[test]
fn longer_routes_make_no_leader_refuse_a_block() {
    for fault in
        ["share = 1.0, delay_ms = 20", "count = 1, delay_ms = 20", "share = 1.0, delay_ms = 60"]
    {
        assert_no_limit(&format!("{{ kind = 'slow', from_slot = 8, {fault} }}"), &[]);
    }
}

#[test]
fn longer_routes_make_no_lane_refuse_a_block() {
    let fault = "{ kind = 'slow', from_slot = 8, share = 1.0, delay_ms = 20 }";
    assert_no_limit(fault, &["lanes.count=4", "blocks.size='500kB'"]);
}

#[test]
fn steady_jitter_makes_no_leader_refuse_a_block() {
    assert_no_limit("", &["network.jitter_ms=80", "validators.count=4", "slots=60"]);
}

#[test]
fn stalls_make_no_leader_refuse_a_block() {
    // In every third slot, every path holds its packets for 80 ms.
    let stall = |slot: u32| {
        let span = format!("from_slot = {slot}, until_slot = {}", slot + 1);
        format!("{{ kind = 'slow', share = 1.0, delay_ms = 40, {span} }},")
    };
    let stalls = String::from_iter((8..24).step_by(3).map(stall));
    (1..=3).for_each(|seed| assert_no_limit(&stalls, &[&format!("seed={seed}")]));
}

/// Runs in which every route grows and begins to lose the promised share at the same moment.
fn longer_lossy_routes(seeds: u64) -> impl Iterator<Item = Record> {
    (1..=seeds).zip([20, 10, 20, 35, 60].into_iter().cycle()).map(|(seed, delay_ms)| {
        let scenario = format!(
            "{ROOMY}seed = {seed}
            fault = [
                {{ kind = 'slow', from_slot = 8, share = 1.0, delay_ms = {delay_ms} }},
                {{ kind = 'weather', from_slot = 8, loss = 0.15 }},
            ]"
        );
        let options = Options { threads: NonZeroUsize::new(1), events: None };
        kestrel_sim::run(Scenario::parse(&scenario).unwrap(), &options, |_, _| {}).unwrap().record
    })
}

// Bug 1030.
#[test]
fn longer_routes_that_begin_to_lose_packets_make_no_leader_refuse_a_block() {
    for record in longer_lossy_routes(10) {
        let entries = record.parts[0].entries.iter();
        let sent = entries.filter(|it| matches!(it.event, RecordEvent::Sent { .. })).count();
        let report = check(&record);
        let mut settled = report.per_block.iter().filter(|it| it.height >= 18);
        assert!(sent == 30 && settled.all(|it| it.within_1s_of_last_byte == 1.0), "{report}");
    }
}

// Bug 1150.
#[test]
fn longer_routes_that_begin_to_lose_packets_make_no_block_late() {
    for report in longer_lossy_routes(30).map(|record| check(&record)) {
        assert!(report.passed(), "a block was late:\n{report}");
    }
}
