//! Nodes whose processors are nearly or wholly taken by live blocks (O1, O3, O4).

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_scenario::time::{Micros, SECOND};
use kestrel_sim::Options;

fn run(text: &str, changes: &[&str]) -> Record {
    let scenario = Scenario::parse(text).unwrap();
    let scenario = changes.iter().fold(scenario, |it, change| it.set(change).unwrap());
    let options = Options { threads: NonZeroUsize::new(1), events: None };
    kestrel_sim::run(scenario, &options, |_, _| {}).unwrap().record
}

/// The share of the copies of the blocks that were sent `from` then on which came within a second. The checker does not
/// time slowed nodes.
fn on_time(record: &Record, from: Micros) -> f64 {
    let entries = &record.parts[0].entries;
    let sent = BTreeMap::from_iter(entries.iter().filter_map(|entry| match entry.event {
        RecordEvent::Sent { slot } if entry.at >= from => Some((slot, entry)),
        _ => None,
    }));
    let came = entries.iter().filter(|entry| {
        let RecordEvent::Complete { block, .. } = entry.event else { return false };
        sent.get(&block.slot).is_some_and(|it| it.node != entry.node && entry.at <= it.at + SECOND)
    });
    came.count() as f64 / (sent.len() * (record.script.world.validators() - 1)) as f64
}

const BUSY_RETURNER: &str = "
    slots = 80
    settle_s = 0
    validators = { count = 4, stake = 'equal' }
    blocks = { size = '8MB', feed = 'burst' }
    network = { latency = '0.1ms', link_mbit = 10000, loss = 0.15 }
    fault = [
        { kind = 'slow', pick = 'nodes:3', cpu_share = 0.22, from_slot = 31 },
        { kind = 'crash', pick = 'nodes:3', from_slot = 1, until_slot = 30, disk = 'kept' },
    ]
";

#[test]
fn a_node_whose_processor_is_busy_catches_up_at_a_third_of_the_chains_pace() {
    let record = run(BUSY_RETURNER, &[]);
    let back_at = record.script.time_of(30.0);
    let entries = record.parts[0].entries.iter().filter(|it| it.node == 3 && it.at > back_at);
    let missed = entries
        .filter(|it| matches!(it.event, RecordEvent::Complete { block, .. } if block.slot.0 < 30))
        .count();
    assert!(missed >= 50 / 3, "{missed} missed blocks came in 50 slots");
}

// Bug 2403.
#[test]
#[should_panic(expected = "a block was late")]
fn a_node_whose_processor_is_busy_stays_on_time_while_it_catches_up() {
    for seed in 1..=12 {
        let record = run(BUSY_RETURNER, &[&format!("seed={seed}")]);
        let share = on_time(&record, record.script.time_of(30.0));
        assert_eq!(share, 1.0, "a block was late with seed {seed}");
    }
}

// Bug 725.
#[test]
#[should_panic(expected = "completed too few")]
fn a_node_with_half_the_processor_that_it_needs_completes_a_quarter_of_the_blocks() {
    let scenario = "
        slots = 24
        settle_s = 0
        validators.count = 20
        blocks.size = '2MB'
        network = { jitter_ms = 5, loss = 0.01, link_mbit = 1000 }
        fault = [{ kind = 'slow', from_slot = 3, until_slot = 23, count = 2, cpu_share = 0.0075 }]
    ";
    for node in check(&run(scenario, &[])).slowed_nodes {
        assert!(4 * node.completed >= node.blocks, "completed too few: {node:?}");
    }
}

const STARVED_LANES: &str = "
    slots = 60
    slot_ms = 200
    settle_s = 0
    validators = { count = 8, stake = 'equal', cores = 1 }
    lanes = { count = 4, slots_per_leader = 1 }
    blocks = { size = '250kB', max = '1MB', feed = 'burst', finalize_after = 8 }
    network = { latency = '0.1ms', link_mbit = 10000 }
    fault = [{ kind = 'slow', pick = 'nodes:0,1,2,3,4,5,6,7', cpu_share = 0.02 }]
";

// Bug 652.
#[test]
fn what_starved_leaders_of_lanes_take_arrives() {
    let share = on_time(&run(STARVED_LANES, &[]), 5 * SECOND);
    assert!(share >= 0.9, "{share} of what the leaders took came on time");
}

// Bug 652.
#[test]
#[should_panic(expected = "of what the leaders took")]
fn what_leaders_take_arrives_where_the_nodes_carry_an_eighth_of_the_stream() {
    let share = on_time(&run(STARVED_LANES, &["fault.0.cpu_share=0.01"]), 5 * SECOND);
    assert!(share >= 0.9, "{share} of what the leaders took came on time");
}

const SMALL_LANES: &str = "
    slots = 40
    slot_ms = 50
    settle_s = 0
    validators = { count = 40, stake = 'equal', cores = 1 }
    lanes = { count = 16, slots_per_leader = 8 }
    blocks = { size = '12kB', max = '1MB', feed = 'burst', finalize_after = 20 }
    network = { jitter_ms = 5, loss = 0.01, link_mbit = 1000 }
    fault = [{ kind = 'slow', share = 1.0, cpu_share = 0.15 }]
";

// Bug 740.
#[test]
#[should_panic(expected = "control packets a second")]
fn overloaded_lanes_send_little_more_control_traffic() {
    let control = |changes| check(&run(SMALL_LANES, changes)).costs.control_packets_per_second.mean;
    let (calm, overloaded) = (control(&[]), control(&["fault.0.cpu_share=0.04"]));
    assert!(overloaded <= 1.1 * calm, "{overloaded} control packets a second, from {calm}");
}

// Bug 759.
#[test]
#[should_panic(expected = "kept up")]
fn a_simulated_node_falls_behind_on_less_than_half_the_time_that_a_real_one_takes() {
    // A real node took 0.38 of a core for this stream.
    let record = run(SMALL_LANES, &["validators.count=20", "blocks.size='4kB'"]);
    assert!(on_time(&record, 0) < 0.99, "the nodes kept up on 0.15 of a core");
}

// Bug 741.
#[test]
#[should_panic(expected = "late with recovery")]
fn recovery_halves_the_late_copies_on_machines_at_their_limit() {
    let scenario = "
        slots = 20
        settle_s = 1
        validators = { count = 40, cores = 1 }
        blocks.size = '750kB'
        network = { jitter_ms = 5, loss = 0.15 }
        fault = [{ kind = 'slow', share = 1.0, cpu_share = 0.012 }]
    ";
    let late = |changes: &[&str]| 1.0 - on_time(&run(scenario, changes), 0);
    let (with, without) =
        (late(&[]), late(&["protocol.later_waves=false", "protocol.repair=false"]));
    assert!(with <= without / 2.0, "{with} were late with recovery, and {without} without");
}

// Bug 490.
#[test]
#[should_panic(expected = "of the copies came on time")]
fn sixteen_lanes_that_fill_the_processors_are_on_time() {
    let scenario = include_str!("../../../../scenarios/real-lanes.toml");
    let slow = "fault=[{ kind = 'slow', share = 1.0, cpu_share = 0.33 }]";
    let share = on_time(&run(scenario, &["slots=30", "settle_s=1", "validators.cores=1", slow]), 0);
    assert!(share >= 0.99, "{share} of the copies came on time");
}

// Bug 739.
#[test]
fn a_refusal_does_not_hold_up_its_client_for_twenty_slots() {
    let changes =
        ["validators.count=16", "blocks.size='60kB'", "fault.0.cpu_share=0.06", "settle_s=3"];
    let mut called_at = BTreeMap::new();
    for entry in &run(SMALL_LANES, &changes).parts[0].entries {
        match entry.event {
            RecordEvent::Publish { slot, .. } => _ = called_at.insert(slot, entry.at),
            RecordEvent::PublishFailed { slot, .. } => {
                let wait = entry.at - called_at[&slot];
                assert!(wait < SECOND, "a block took {wait} µs to be refused");
            }
            _ => {}
        }
    }
}
