//! Networks that carry less than was declared, or less than their leaders are handed (O3, O4).

use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_check::report::Report;
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

const OVERSTATED: &str = include_str!("../../../../scenarios/overstated-links.toml");
const PACKET_LIMIT: &str = include_str!("../../../../scenarios/packet-limit.toml");
const RESTART: &str = include_str!("../../../../scenarios/restart-at-the-limit.toml");

/// The nodes have had 5 s to measure by this slot.
const SETTLED: u64 = 13;

/// Runs a shipped scenario with some keys replaced.
fn run(text: &str, changes: &[&str]) -> Record {
    let scenario = Scenario::parse(text).unwrap();
    let scenario = changes.iter().fold(scenario, |it, change| it.set(change).unwrap());
    let options = Options { threads: NonZeroUsize::new(2), events: None };
    kestrel_sim::run(scenario, &options, |_, _| {}).unwrap().record
}

/// The same with 30 nodes, and half of the blocks and of the declared links.
fn run_halved(text: &str, changes: &[&str]) -> Record {
    let halved = [
        "network.hosts=30",
        "validators.count=30",
        "blocks.size='4MB'",
        "network.declared_link_mbit=500",
    ];
    run(text, &[&halved, changes].concat())
}

/// The record of each `(overload, seed)` of links that cannot carry the stream. A few run at once.
fn overloads(runs: &[(f64, u64)]) -> impl Iterator<Item = ((f64, u64), Record)> {
    // The stream of 10 MB/s needs links of 195 Mbit/s, if those are declared truly.
    let run = |(overload, seed): (f64, u64)| {
        let link = format!("network.link_mbit={:.0}", 195.0 / overload);
        run_halved(OVERSTATED, &[&link, "slots=60", "settle_s=4", &format!("seed={seed}")])
    };
    runs.chunks(4).flat_map(move |runs| {
        std::thread::scope(|scope| {
            let begun = Vec::from_iter(runs.iter().map(|&it| (it, scope.spawn(move || run(it)))));
            Vec::from_iter(begun.into_iter().map(|(it, run)| (it, run.join().unwrap())))
        })
    })
}

fn is_on_time_once_settled(report: &Report) -> bool {
    let mut settled = report.per_block.iter().filter(|it| it.height >= SETTLED);
    settled.all(|it| it.on_time >= 0.99 && it.within_1s_of_last_byte >= 0.99)
}

fn assert_no_collapse(text: &str, limit: &str) {
    let report = check(&run_halved(text, &[limit]));
    let unaided = [limit, "protocol.later_waves=false", "protocol.repair=false", "settle_s=2"];
    let first_wave_alone = check(&run_halved(text, &unaided)).within_1s_share;
    assert!(is_on_time_once_settled(&report), "{report}");
    assert!(report.within_1s_share >= first_wave_alone.max(0.9), "{report}");
}

#[test]
fn blocks_are_on_time_on_links_that_carry_half_of_what_was_declared() {
    assert_no_collapse(OVERSTATED, "network.link_mbit=250");
}

#[test]
fn blocks_are_on_time_under_a_limit_on_packets_that_nobody_declared() {
    assert_no_collapse(PACKET_LIMIT, "network.packets_per_second=24000");
}

// Bug 2400.
#[test]
fn an_overloaded_network_delivers_most_of_what_it_carries_and_says_how_much_that_is() {
    let runs = Vec::from_iter([(1.25, 1)].into_iter().chain((1..=10).map(|seed| (4.0, seed))));
    for ((overload, _), record) in overloads(&runs) {
        let span = record.script.time_of(SETTLED as f64)..record.script.time_of(60.0);
        let (mut bytes, mut told) = (0, Vec::new());
        for entry in record.parts[0].entries.iter().filter(|entry| span.contains(&entry.at)) {
            match entry.event {
                RecordEvent::Complete { len, .. } => bytes += len,
                RecordEvent::Capacity { bytes_per_second } => told.push(bytes_per_second),
                _ => {}
            }
        }
        let carried = 10e6 / overload;
        let delivered = bytes as f64 / 30.0 / (0.4 * (60 - SETTLED) as f64);
        assert!(delivered >= 0.8 * carried, "{delivered} of {carried} bytes a second");
        let is_near = |&rate: &u64| (rate as f64 / carried - 1.0).abs() <= 0.3;
        // The record does not show which figures were marked as unmeasured, as a few are.
        assert!(
            10 * told.iter().filter(|it| is_near(it)).count() >= 9 * told.len(),
            "{told:?} for {carried}"
        );
    }
}

// Bug 717.
#[test]
fn every_figure_for_the_capacity_of_an_overloaded_network_is_near_the_truth() {
    for ((_, seed), record) in overloads(&Vec::from_iter((5..35).map(|seed| (4.0, seed)))) {
        let settled = record.script.time_of(SETTLED as f64);
        for entry in record.parts[0].entries.iter().filter(|it| it.at >= settled) {
            if let RecordEvent::Capacity { bytes_per_second: told } = entry.event {
                assert!((told as f64 / 2.5e6 - 1.0).abs() <= 0.3, "{seed}: {told} is over 30% out");
            }
        }
    }
}

// Bug 904.
#[test]
fn no_two_leaders_of_an_overloaded_network_take_the_same_turn() {
    for seed in ["seed=1", "seed=5"] {
        let record =
            run_halved(OVERSTATED, &["network.link_mbit=49", "slots=60", "settle_s=4", seed]);
        let settled = record.script.time_of(SETTLED as f64);
        let entries = record.parts[0].entries.iter().filter(|it| it.at >= settled);
        let sent =
            Vec::from_iter(entries.filter(|it| matches!(it.event, RecordEvent::Sent { .. })));
        // A block takes these links 1.6 s.
        assert!(sent.windows(2).all(|it| it[1].at - it[0].at > 800_000), "{seed}: {sent:?}");
    }
}

#[test]
fn lanes_that_together_overload_the_network_deliver_most_of_what_it_carries() {
    // Each block is small, but their 10 MB/s need links of about 140 Mbit/s.
    let scenario = "
        slots = 100
        slot_ms = 100
        settle_s = 3
        validators = { count = 16, stake = 'equal' }
        lanes = { count = 8, slots_per_leader = 4 }
        blocks = { size = '125kB', max = '500kB', feed = 'burst' }
        network = { jitter_ms = 5, loss = 0.01, link_mbit = 140, declared_link_mbit = 1000 }
    ";
    for overload in [1.25, 4.0] {
        let record = run(scenario, &[&format!("network.link_mbit={:.0}", 140.0 / overload)]);
        let span = record.script.time_of(50.0)..record.script.time_of(100.0);
        let entries = record.parts[0].entries.iter().filter(|entry| span.contains(&entry.at));
        let bytes = entries.map(|entry| match entry.event {
            RecordEvent::Complete { len, repaired: false, .. } => len as f64,
            _ => 0.0,
        });
        let (delivered, carried) = (bytes.sum::<f64>() / 16.0 / 5.0, 10e6 / overload);
        assert!(delivered >= 0.8 * carried, "{delivered} of {carried} bytes a second");
    }
}

fn is_late_only_just_after_the_restart(report: &Report) -> bool {
    let mut settled = report.per_block.iter().filter(|it| it.height >= SETTLED);
    settled.all(|block| block.on_time == 1.0 || (31..36).contains(&block.height))
}

#[test]
fn a_node_that_restarts_near_the_limit_catches_up() {
    let reports = (1..=10).map(|seed| check(&run(RESTART, &[&format!("seed={seed}")])));
    let reports = reports.inspect(|report| assert_eq!(report.not_caught_up, 0, "{report}"));
    let prompt = reports.filter(is_late_only_just_after_the_restart).count();
    assert!(prompt >= 7, "only {prompt} of 10 runs were on time but for the restart");
}

// Bugs 351 and 751.
#[test]
#[should_panic(expected = "late long after")]
fn a_node_that_restarts_near_the_limit_is_on_time_two_seconds_later() {
    for seed in 1..=20 {
        let report = check(&run(RESTART, &[&format!("seed={seed}")]));
        assert!(is_late_only_just_after_the_restart(&report), "late long after:\n{report}");
    }
}

// Bug 351.
#[test]
#[should_panic(expected = "other nodes were late")]
fn a_node_that_catches_up_near_the_limit_makes_no_other_node_late() {
    for seed in 1..=20 {
        let report = check(&run(RESTART, &[&format!("seed={seed}")]));
        for block in report.per_block.iter().filter(|it| it.height >= SETTLED) {
            let has_just_restarted = (31..36).contains(&block.height);
            let late = ((1.0 - block.on_time) * block.pairs as f64).round();
            assert!(late <= f64::from(has_just_restarted), "other nodes were late:\n{report}");
        }
    }
}

// Bug 351.
#[test]
#[should_panic(expected = "a block was late")]
fn a_node_that_catches_up_near_the_limit_makes_no_block_late() {
    for seed in 1..=20 {
        let report = check(&run(RESTART, &[&format!("seed={seed}")]));
        assert!(is_on_time_once_settled(&report), "a block was late on seed {seed}:\n{report}");
    }
}

// Bug 742.
#[test]
fn blocks_are_on_time_behind_policers_that_nobody_declared() {
    let scenario = "
        slots = 20
        settle_s = 4
        validators.count = 4
        blocks = { size = '1MB', feed = 'burst' }
        network = { latency = '10ms', link_mbit = 200, queue_ms = 2, declared_link_mbit = 10000 }
    ";
    let report = check(&run(scenario, &[]));
    assert!(is_on_time_once_settled(&report), "a block was late:\n{report}");
}
