//! Followers behind feeders that look alive and pass nothing on.

use kestrel_check::check;
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

/// The scenario of `followers_have_every_block_within_three_seconds_when_feeders_die_or_withhold`, on
/// the next seed.
const SCENARIO: &str = "
    seed = 1
    slots = 12
    validators.count = 7
    blocks.size = '1MB'
    network = { jitter_ms = 5, loss = 0.05, link_mbit = 125 }
    followers.count = 50
    fault = [{ kind = 'withhold', from_slot = 3.5, pick = 'feeders', share = 0.1 }]
";

#[test]
fn followers_have_every_block_within_three_seconds_of_feeders_that_withhold_on_another_seed() {
    let run = kestrel_sim::run(Scenario::parse(SCENARIO).unwrap(), &Options::default(), |_, _| {});
    let followers = check(&run.unwrap().record).followers.unwrap();
    assert_eq!(followers.worst_block_within_3s, 1.0, "{followers:?}");
}
