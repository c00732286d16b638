//! Recovery by partners and an echo, on links with queues and with no repair to hide behind.

use kestrel_check::check;
use kestrel_check::report::Report;
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

/// A quarter of the usual largest block, on links that are scaled alike.
const CLUSTER: &str = "
    slots = 6
    settle_s = 2
    validators.count = 140
    blocks = { size = '2MB', max = '2MB' }
    network.jitter_ms = 5
    network.link_mbit = 250
    network.top_link_mbit = 2500
    protocol.repair = false
";

/// A clean network turns into the worst that is promised, in mid-block.
const AMBUSH: &str = "fault = [
    { kind = 'weather', from_slot = 2.6, loss = 0.15, loss_burst = 8 },
    { kind = 'crash', from_slot = 2.6, pick = 'top-stake', share = 0.1 },
]";

fn on_time(text: &str) -> Report {
    let scenario = Scenario::parse(text).unwrap();
    let report = check(&kestrel_sim::run(scenario, &Options::default(), |_, _| {}).unwrap().record);
    assert!(report.whole && report.worst_block_on_time >= 0.99, "{report}");
    report
}

#[test]
fn an_ambush_makes_no_block_late_although_every_status_is_lost() {
    on_time(&format!("{CLUSTER}protocol.acknowledge = false\n{AMBUSH}"));
}

#[test]
fn a_lossy_network_takes_fewer_bytes_than_with_later_waves() {
    let text = format!("{CLUSTER}network.loss = 0.15\nfault = [{{ from_slot = 2.5 }}]");
    let wire = on_time(&text).costs.wire_bytes_per_block_byte.unwrap();
    // A leader that makes up for every loss itself takes 1.820 here.
    assert!(wire < 0.97 * 1.820, "{wire}");
}

#[test]
fn members_that_withhold_or_garble_and_claim_to_lack_everything_make_no_block_late() {
    for kind in ["withhold", "garble"] {
        let attack = format!(
            "validators.sybils = 14
            validators.sybil_stake = 0.1
            fault = [{{ kind = '{kind}', pick = 'sybils', lie = true, from_slot = 1.5 }}]"
        );
        on_time(&format!("{CLUSTER}network.loss = 0.15\n{attack}"));
    }
}

#[test]
fn blocks_are_on_time_where_partners_are_far_or_links_are_tight() {
    on_time(include_str!("late_blocks/slow-clock-leader.toml"));
    on_time(include_str!("late_blocks/tight-links.toml"));
    on_time(include_str!("late_blocks/mute-among-garblers.toml"));
}
