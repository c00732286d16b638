//! Validators that share machines, a tenth of which are slow.

use std::num::NonZeroUsize;
use std::path::Path;

use kestrel_check::check;
use kestrel_scenario::record::Record;
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

/// The shipped scenario at half its size, with some more keys replaced.
fn simulate(changes: &[&str], threads: usize) -> Record {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/uneven-machines.toml");
    let half = ["validators.count=100", "network.hosts=25", "protocol.fanout=10", "slots=15"];
    let set = |scenario: Scenario, change: &&str| scenario.set(change).unwrap();
    let scenario = half.iter().chain(changes).fold(Scenario::load(&file).unwrap(), set);
    let options = Options { threads: NonZeroUsize::new(threads), events: None };
    kestrel_sim::run(scenario, &options, |_, _| {}).unwrap().record
}

/// The share of the pairs that were complete within 1 s of the last byte, in the mean over three seeds.
fn share_within_1s(changes: &[&str]) -> f64 {
    let share = |seed| check(&simulate(&[changes, &[seed]].concat(), 2)).within_1s_share;
    ["seed=1", "seed=2", "seed=3"].map(share).iter().sum::<f64>() / 3.0
}

// Bug 2700.
#[test]
#[should_panic(expected = "slow machines made blocks late")]
fn a_slow_tenth_of_the_machines_makes_no_block_late() {
    let share = share_within_1s(&[]);
    assert!(share >= 0.99, "slow machines made blocks late: {share}");
}

// Bug 2700 must not get worse.
#[test]
fn most_pairs_are_on_time_beside_a_slow_tenth_of_the_machines() {
    let share = share_within_1s(&[]);
    assert!(share >= 0.88, "{share}");
}

#[test]
fn the_same_load_is_on_time_if_no_machine_is_slow() {
    let report = check(&simulate(&["machines.slow_share=0"], 2));
    assert!(report.within_1s_share >= 0.99, "{report}");
}

#[test]
fn shared_machines_give_one_record_on_any_number_of_threads() {
    let small = ["validators.count=24", "network.hosts=6", "slots=3"];
    assert!(simulate(&small, 1).parts == simulate(&small, 3).parts);
}
