//! Scenarios in which blocks have been late. The files and their seeds do not change.

use kestrel_check::check;
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

/// The promises hold, and even the blocks outside their bounds are on time at 99% of the nodes. That must be so on
/// the file's seed and on `further` ones, since any change to the protocol's random draws moves the late seeds.
fn assert_on_time(file: &str, further: u64) {
    let scenario = Scenario::parse(file).unwrap();
    for seed in std::iter::once(scenario.seed).chain(1..=further) {
        let scenario = Scenario { seed, ..scenario.clone() };
        let run = kestrel_sim::run(scenario, &Options::default(), |_, _| {});
        let report = check(&run.unwrap().record);
        assert!(
            report.passed() && report.worst_block_on_time >= 0.99,
            "a block was late on seed {seed}:\n{report}"
        );
    }
}

#[test]
fn a_leader_whose_clock_is_slow_causes_no_repair() {
    assert_on_time(include_str!("slow-clock-leader.toml"), 100);
}

// Bug 66.
#[test]
#[should_panic(expected = "a block was late")]
fn blocks_are_on_time_on_links_that_the_planner_accepts() {
    assert_on_time(include_str!("tight-links.toml"), 40);
}

// Bug 66.
#[test]
#[should_panic(expected = "a block was late")]
fn slots_in_a_row_are_on_time_on_links_that_the_planner_accepts() {
    assert_on_time(include_str!("tight-links-in-a-row.toml"), 40);
}

// Bug 67.
#[test]
#[should_panic(expected = "a block was late")]
fn blocks_are_on_time_although_most_stakes_are_tiny() {
    assert_on_time(include_str!("steep-stakes.toml"), 20);
}

// Bug 67.
#[test]
#[should_panic(expected = "a block was late")]
fn blocks_are_on_time_although_one_validator_has_most_of_the_stake() {
    assert_on_time(include_str!("one-whale-leads.toml"), 20);
}

// Bug 69.
#[test]
#[should_panic(expected = "a block was late")]
fn a_missed_block_of_a_long_slot_is_answered_for_within_3_s() {
    assert_on_time(include_str!("long-slots.toml"), 20);
}

// Bug 71.
#[test]
fn hostile_slots_together_make_no_honest_block_late() {
    assert_on_time(include_str!("../../../../scenarios/jams-together.toml"), 0);
}

// Bug 74.
#[test]
#[should_panic(expected = "a block was late")]
fn a_node_that_its_leader_does_not_hear_is_on_time_among_garblers() {
    assert_on_time(include_str!("mute-among-garblers.toml"), 400);
}
