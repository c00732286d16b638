//! The waits of small blocks, on fast links and at the next leader.

use kestrel_check::check;
use kestrel_check::report::Report;
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

fn run(text: &str) -> Report {
    let scenario = Scenario::parse(text).unwrap();
    let report = check(&kestrel_sim::run(scenario, &Options::default(), |_, _| {}).unwrap().record);
    assert!(report.passed(), "{report}");
    report
}

/// Runs a scenario with relay maps and with stripes.
fn both_ways(text: &str) -> [Report; 2] {
    [false, true].map(|stripes| run(&format!("protocol.stripes = {stripes}\n{text}")))
}

const LAN: &str = "
    slots = 5
    validators = { count = 20, stake = 'equal' }
    blocks = { size = '8MB', feed = 'burst' }
    network.latency = '1ms'
    network.link_mbit = 25000
";

#[test]
fn a_block_crosses_fast_links_sooner_than_a_gigabit_would_carry_it() {
    for report in both_ways(LAN) {
        assert!(report.after_last_byte_ms.max < Some(64.0), "{report}");
    }
}

#[test]
fn fast_links_do_not_overrun_the_policers_of_slower_members() {
    let mixed = format!("{LAN}network.top_link_mbit = 2000\nnetwork.queue_ms = 5");
    for report in both_ways(&mixed) {
        assert_eq!((report.later_wave_pairs, report.repaired), (0, 0), "{report}");
        // The first wave takes 47 ms at the slower links' pace, and twice that at a gigabit's.
        assert!(report.after_last_byte_ms.max < Some(80.0), "{report}");
    }
}

#[test]
fn a_tiny_block_takes_few_bytes_on_the_wire() {
    let report = run("
        slots = 150
        validators = { count = 16, stake = 'equal' }
        blocks = { size = '2kB', feed = 'burst' }
        network = { latency = '25ms', link_mbit = 1000 }
    ");
    assert!(report.costs.wire_bytes_per_block_byte < Some(4.0), "{report}");
}

#[test]
fn small_blocks_are_on_time_at_the_promised_bounds_whether_or_not_they_are_relayed() {
    for direct in [false, true] {
        let reports = both_ways(&format!(
            "
            slots = 150
            protocol.direct = {direct}
            blocks = {{ size = ['0B', '1B', '1024B', '1025B', '7kB', '30kB'], feed = 'burst' }}
            network = {{ loss = 0.15, jitter_ms = 5, link_mbit = 1000 }}
            fault = [{{ kind = 'crash', from_slot = 20.1, count = 2 }}]
        "
        ));
        for report in reports {
            assert_eq!((report.worst_block_on_time, report.repaired), (1.0, 0), "{report}");
        }
    }
}
