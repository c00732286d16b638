//! Scenarios in which blocks have been late. The faults and seeds of the files do not change.

use kestrel_check::check;
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

/// The promises hold, and even the blocks outside their bounds are on time at 99% of the nodes. That must be so on
/// the file's seed and on `further` ones. For a bug that is fixed, those are seeds that were late at `073ddc1`. Any
/// change to the protocol's random draws moves the late seeds.
fn assert_on_time(file: &str, further: impl IntoIterator<Item = u64>) {
    let scenario = Scenario::parse(file).unwrap();
    for seed in std::iter::once(scenario.seed).chain(further) {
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
    assert_on_time(include_str!("slow-clock-leader.toml"), []);
}

#[test]
fn a_node_that_is_paused_just_after_its_clock_is_set_still_reports_every_slot() {
    let scenario = Scenario::parse(include_str!("pause-after-a-step.toml")).unwrap();
    let report = check(&kestrel_sim::run(scenario, &Options::default(), |_, _| {}).unwrap().record);
    assert!(report.passed(), "{report}");
}

#[test]
fn blocks_are_on_time_on_links_that_the_planner_accepts() {
    assert_on_time(include_str!("tight-links.toml"), [10, 17, 18]);
}

// Bug 66.
#[test]
#[should_panic(expected = "a block was late")]
fn an_outage_makes_no_block_late_on_links_that_just_carry_the_first_wave() {
    let scenario = Scenario::parse(include_str!("tight-links.toml")).unwrap();
    let outage = scenario.set("network.link_mbit=335").unwrap();
    let calm = Scenario { faults: Vec::new(), ..outage.clone() };
    for seed in 1..=30 {
        let is_on_time = |scenario: &Scenario| {
            let run = kestrel_sim::run(
                Scenario { seed, ..scenario.clone() },
                &Options::default(),
                |_, _| {},
            );
            check(&run.unwrap().record).worst_block_on_time >= 0.99
        };
        assert!(is_on_time(&outage) || !is_on_time(&calm), "a block was late on seed {seed}");
    }
}

#[test]
fn slots_in_a_row_are_on_time_on_links_that_the_planner_accepts() {
    assert_on_time(include_str!("tight-links-in-a-row.toml"), [7, 28]);
}

#[test]
fn blocks_are_on_time_although_most_stakes_are_tiny() {
    assert_on_time(include_str!("steep-stakes.toml"), [2]);
}

#[test]
fn blocks_are_on_time_although_the_few_with_stake_crash() {
    assert_on_time(include_str!("steep-stakes-and-a-crash.toml"), [2, 6, 8]);
}

#[test]
fn blocks_are_on_time_although_one_validator_has_most_of_the_stake() {
    assert_on_time(include_str!("one-whale-leads.toml"), []);
}

#[test]
fn keys_without_stake_make_no_block_late_however_many_they_are() {
    assert_on_time(include_str!("keys-without-stake.toml"), []);
}

// Bug 139.
#[test]
#[should_panic(expected = "a block was late")]
fn keys_without_stake_make_no_block_late_where_full_blocks_would_need_their_links() {
    assert_on_time(include_str!("keys-without-stake-on-slow-links.toml"), 2..=40);
}

#[test]
fn a_missed_block_of_a_long_slot_is_answered_for_within_3_s() {
    assert_on_time(include_str!("long-slots.toml"), [2, 3]);
}

#[test]
fn a_first_wave_that_takes_seconds_on_slow_links_causes_no_repair() {
    assert_on_time(include_str!("long-slots-on-slow-links.toml"), [2, 3]);
    assert_on_time(include_str!("two-batches-on-slow-links.toml"), [5]);
}

#[test]
fn a_node_that_its_leader_cannot_reach_is_on_time_on_links_that_the_planner_accepts() {
    assert_on_time(include_str!("broken-paths-on-tight-links.toml"), [5, 10]);
}

#[test]
fn a_node_that_its_leader_cannot_reach_is_on_time_on_every_seed() {
    let file = include_str!("broken-paths-on-tight-links.toml");
    assert_on_time(file, [115, 129].into_iter().chain(1..=30));
}

// Bug 71.
#[test]
fn hostile_slots_together_make_no_honest_block_late() {
    assert_on_time(include_str!("../../../../../scenarios/jams-together.toml"), []);
}

#[test]
fn a_node_that_its_leader_does_not_hear_is_on_time_among_garblers() {
    assert_on_time(include_str!("mute-among-garblers.toml"), [54, 185]);
}

#[test]
fn the_first_wave_of_a_leader_on_a_slow_link_is_not_repaired() {
    let scenario = Scenario::parse(include_str!("one-slow-link.toml")).unwrap();
    for seed in 1..=4 {
        let scenario = Scenario { seed, ..scenario.clone() };
        let report =
            check(&kestrel_sim::run(scenario, &Options::default(), |_, _| {}).unwrap().record);
        assert!(report.repaired <= 4, "others than the slow member needed repair:\n{report}");
    }
}

#[test]
fn a_member_that_must_tell_its_clock_after_a_cut_is_on_time() {
    assert_on_time(include_str!("first-block-after-a-cut.toml"), []);
}

#[test]
fn a_member_that_must_tell_its_clock_after_a_cut_is_on_time_however_far_away_it_is() {
    let file = include_str!("first-block-after-a-cut.toml");
    assert_on_time(&file.replace("\"150ms\"", "\"200ms\""), 1..=20);
}

// Bug 182.
#[test]
#[should_panic(expected = "a block was late")]
fn a_member_on_a_much_slower_link_than_the_others_is_on_time() {
    let file = include_str!("one-slow-link.toml");
    assert_on_time(file, 1..=4);
    assert_on_time(&file.replace("\"1MB\"", "\"370kB\""), [4, 6, 7]);
}

#[test]
fn one_withholder_among_few_distant_carriers_makes_no_block_late() {
    assert_on_time(include_str!("few-distant-carriers.toml"), 1..=40);
}

#[test]
fn a_withholder_among_few_distant_carriers_makes_no_lane_late() {
    assert_on_time(include_str!("few-carriers-in-nine-lanes.toml"), 1..=40);
}

#[test]
fn a_node_whose_named_root_came_late_is_current_as_soon_as_it_is_ready() {
    let scenario = Scenario::parse(include_str!("root-in-two-steps.toml")).unwrap();
    let report = check(&kestrel_sim::run(scenario, &Options::default(), |_, _| {}).unwrap().record);
    assert!(report.passed(), "{report}");
}

// Bug 749.
#[test]
#[should_panic(expected = "a block was late")]
fn the_first_blocks_are_on_time_on_machines_that_limit_their_packets() {
    let file = include_str!("../../../../../scenarios/packet-limit.toml");
    let mut scenario = Scenario::parse(file).unwrap();
    // The second crash comes after these slots.
    scenario.faults.pop();
    let scenario = scenario.set("slots=6").unwrap().set("settle_s=3").unwrap();
    for seed in scenario.seed..scenario.seed + 10 {
        let scenario = Scenario { seed, ..scenario.clone() };
        let run = kestrel_sim::run(scenario, &Options::default(), |_, _| {});
        let report = check(&run.unwrap().record);
        assert!(report.worst_block_on_time >= 0.99, "a block was late:\n{report}");
    }
}
