//! Paths that take longer than they did, and carry as much as ever (O3).

use std::num::NonZeroUsize;

use kestrel_check::check;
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
