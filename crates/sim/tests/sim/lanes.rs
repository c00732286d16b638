//! Several leaders at once, under the simulator and the checker.

use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_scenario::time::NEVER;
use kestrel_sim::Options;
use kestrel_sim::explore::draw_with_lanes;

const TROUBLED: &str = "
    slots = 8
    validators.count = 16
    lanes = { count = 4, slots_per_leader = 0, skew = 1.0 }
    blocks.size = ['0B', '100kB']
    network = { jitter_ms = 5, loss = 0.1, link_mbit = 1000 }
    fault = [
        { pick = 'nodes:9', from_slot = 4.5, until_slot = 7, disk = 'empty' },
        { kind = 'equivocate', lanes = [1], from_slot = 3, until_slot = 4 },
        { kind = 'fork', forks = 2, lanes = [2], from_slot = 2, until_slot = 6 },
        { kind = 'truncate', lanes = [3] },
    ]";

fn simulate(text: &str, threads: usize) -> Record {
    let options = Options { threads: NonZeroUsize::new(threads), events: None };
    kestrel_sim::run(Scenario::parse(text).unwrap(), &options, |_, _| {}).unwrap().record
}

#[test]
fn every_promise_holds_in_each_lane_under_both_schedules() {
    for schedule in [
        "",
        "consensus = { sparse = true, open_spread_ms = 100 }",
        "consensus.leaders_known = true",
    ] {
        let record = simulate(&format!("{schedule}\n{TROUBLED}"), 2);
        let report = check(&record);
        assert!(report.passed() && report.equivocations.slots == 1, "{schedule}: {report}");
        assert_eq!(Vec::from_iter(report.per_lane.iter().map(|it| &*it.name)), ["0", "1", "2"]);
        for root in record.script.cut_at(NEVER)[..3].iter().map(|tip| tip.unwrap()) {
            let mut entries = record.parts[0].entries.iter();
            assert!(entries.any(|it| it.node == 9 && it.event == RecordEvent::Rooted { root }));
        }
    }
}

#[test]
fn one_seed_gives_one_record_of_lanes_on_any_number_of_threads() {
    assert!(simulate(TROUBLED, 1).parts == simulate(TROUBLED, 3).parts);
}

#[test]
fn the_random_search_draws_valid_lanes_with_epochs_and_under_consensus() {
    let drawn = Vec::from_iter((0..3_000).filter_map(draw_with_lanes));
    for scenario in &drawn {
        assert_eq!(Scenario::parse(&scenario.to_toml().unwrap()).unwrap().lanes, scenario.lanes);
    }
    assert!(drawn.iter().any(|it| it.consensus.is_some() && !it.epochs.is_empty()));
    assert!(drawn.iter().any(|it| it.lanes.count.count() == it.validators.count));
}
