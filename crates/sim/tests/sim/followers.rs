//! Followers under the simulator: small versions of the `followers` scenarios.

use kestrel_check::check;
use kestrel_check::report::{Followers, Report};
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

/// Links and blocks are an eighth of those of `scenarios/followers.toml`, so the links are as full.
const VALIDATORS: &str = "
    slots = 12
    validators.count = 7
    blocks.size = '1MB'
    network = { jitter_ms = 5, loss = 0.05, link_mbit = 125 }
";

fn report(more: &str) -> Report {
    let scenario = Scenario::parse(&format!("{VALIDATORS}{more}")).unwrap();
    let report = check(&kestrel_sim::run(scenario, &Options::default(), |_, _| {}).unwrap().record);
    assert!(report.passed(), "{report}");
    report
}

fn followers(faults: &str) -> Followers {
    report(&format!("followers.count = 50\nfault = [{faults}]")).followers.unwrap()
}

#[test]
fn followers_four_feeds_deep_have_every_block_within_a_second_and_prove_equivocations() {
    let followers = followers("{ kind = 'equivocate', from_slot = 10, until_slot = 11 }");
    assert_eq!(followers.worst_block_within_1s, 1.0, "{followers:?}");
}

#[test]
fn followers_have_every_block_within_three_seconds_when_feeders_die_or_withhold() {
    for kind in ["crash", "withhold"] {
        let followers = followers(&format!(
            "{{ kind = '{kind}', from_slot = 3.5, pick = 'feeders', share = 0.1 }}"
        ));
        assert_eq!(followers.worst_block_within_3s, 1.0, "{kind}: {followers:?}");
    }
}

#[test]
fn hostile_followers_do_not_make_the_validators_wait_longer() {
    let leeches =
        "followers.count = 10\nfault = [{ kind = 'leech', pick = 'followers', pps = 1000 }]";
    // One run has 72 pairs at a few distances, so its median jumps between those by chance.
    let mean_median = |more| {
        let median =
            |seed| report(&format!("seed = {seed}\n{more}")).after_last_byte_ms.p50.unwrap();
        (0..20).map(median).sum::<f64>() / 20.0
    };
    let [alone, hostile] = ["", leeches].map(mean_median);
    assert!(hostile <= 1.1 * alone, "{hostile} ms with them, and {alone} ms without");
}

#[test]
fn a_fault_that_does_not_suit_the_picked_node_is_refused() {
    for fault in ["{ kind = 'leech', pick = 'nodes:0' }", "{ kind = 'garble', pick = 'followers' }"]
    {
        let scenario = Scenario::parse(&format!("followers.count = 2\nfault = [{fault}]")).unwrap();
        let refusal = kestrel_sim::run(scenario, &Options::default(), |_, _| {}).unwrap_err();
        assert!(refusal.to_string().contains("cannot"), "{refusal}");
    }
}
