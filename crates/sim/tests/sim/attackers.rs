//! The real protocol against slow, lazy and hostile validators.

use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_check::report::Report;
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

fn simulate(text: &str) -> Record {
    let options = Options { threads: NonZeroUsize::new(2), events: None };
    kestrel_sim::run(Scenario::parse(text).unwrap(), &options, |_, _| {}).unwrap().record
}

#[track_caller]
fn assert_all_on_time(record: &Record) -> Report {
    let report = check(record);
    assert_eq!((report.exit_code(), report.worst_block_on_time), (0, 1.0), "{report}");
    report
}

/// Exploring found this scenario. With a single wave, two nodes needed repair for slot 8.
/// One of the slowed nodes also leads slots 3 and 5, with 4 MB each.
const SLOW_RELAYS: &str = "
    seed = 55502549
    slots = 14
    settle_s = 60
    allow.unjudged = 8
    validators = { count = 14, stake = 'zipf:1' }
    blocks = { size = ['50kB', '3kB', '140kB', '4MB'], feed = 'burst' }
    network = { latency = '1ms', loss = 0.1, duplicate = 0.02, corrupt = 0.05, clock_skew_ms = 20 }
    protocol = { coding = '32:96', fanout = 6, sets_per_tree = 4 }
    fault = [
        { kind = 'weather', loss = 0.1 },
        { kind = 'slow', delay_ms = 100, link_mbit = 100, from_slot = 1.875, until_slot = 7.875, stake = 0.3 },
    ]
";

// Bug 3861. It shows on some random streams only, and the share of duplicates draws those anew.
#[test]
#[should_panic(expected = "too slow to leave their leaders")]
fn a_leader_whose_link_has_slowed_sends_each_block_within_a_second() {
    for thousandths in 20..32 {
        let duplicate = format!("duplicate = 0.0{thousandths}");
        assert_all_on_time(&simulate(&SLOW_RELAYS.replace("duplicate = 0.02", &duplicate)));
    }
}

/// This also holds how bad bug 3861 may get: only the block of slot 5 is slow to leave, and all have it after 1.5 s.
#[test]
fn slow_relays_with_much_stake_make_no_block_late() {
    let record = simulate(&format!("{SLOW_RELAYS}allow.slow_to_leave = 1"));
    assert_all_on_time(&record);
    let (mut others_sent, mut completed) = (0, 0);
    for entry in &record.parts[0].entries {
        let is_within = |slot: u64, micros| entry.at <= record.script.time_of(slot as f64) + micros;
        match entry.event {
            RecordEvent::Sent { slot } if slot.0 != 5 => {
                others_sent += usize::from(is_within(slot.0, 1_000_000));
            }
            RecordEvent::Complete { block, .. } if block.slot.0 == 5 => {
                completed += usize::from(is_within(5, 1_500_000));
            }
            _ => {}
        }
    }
    assert_eq!((others_sent, completed), (13, 14));
}

const LOSSY: &str = "
    slots = 10
    blocks.size = '500kB'
    network = { jitter_ms = 5, loss = 0.15, link_mbit = 1000 }
";

#[test]
fn lying_sybils_with_a_twentieth_of_the_stake_make_no_block_late() {
    for kind in ["withhold", "garble"] {
        assert_all_on_time(&simulate(&format!(
            "{LOSSY}validators = {{ count = 100, sybils = 10, sybil_stake = 0.05 }}
            fault = [{{ kind = '{kind}', from_slot = 2.5, pick = 'sybils', lie = true }}]"
        )));
    }
}

#[test]
fn a_fifth_of_the_stake_that_withholds_now_and_then_makes_no_block_late() {
    let report = assert_all_on_time(&simulate(&format!(
        "{LOSSY}validators.count = 100
        allow.unjudged = 'all'
        fault = [{{ kind = 'withhold', from_slot = 1, stake = 0.2, every = 3 }}]"
    )));
    assert!(report.later_wave_pairs > 0, "the withholders did no harm at all");
}

#[test]
fn a_block_can_soon_be_voted_on_though_only_its_leader_was_given_its_parent() {
    let record = simulate(&format!(
        "{LOSSY}validators = {{ count = 50, stake = 'equal' }}
        fault = [{{ kind = 'hoard', from_slot = 3, until_slot = 4 }}]"
    ));
    let (script, hoarded) = (&record.script, record.script.slots[3].block());
    assert!(script.on_chain(hoarded));
    let early = script.span_of(script.slots[4].slot).until;
    let entries = record.parts.iter().flat_map(|part| &part.entries).filter(|it| it.at < early);
    let holders = entries.filter_map(|entry| match entry.event {
        RecordEvent::Complete { block, .. } if block == hoarded => Some(entry.node),
        _ => None,
    });
    let mut holders = Vec::from_iter(holders);
    holders.retain(|&node| node != script.slots[3].leader);
    assert_eq!(holders[0], script.slots[4].leader);

    let report = assert_all_on_time(&record);
    assert!(report.connected_ms.p99.unwrap() <= 1500.0, "{report}");
}

/// Exploring found this scenario. The leader of slot 3 finds no other head, and sends bare shreds.
#[test]
fn an_equivocator_that_is_its_own_head_still_finishes_its_cheat() {
    assert_all_on_time(&simulate(
        "seed = 82003615
        slots = 6
        validators = { count = 3, stake = 'equal' }
        blocks.size = '32768B'
        network = { jitter_ms = 30, loss = 0.1, duplicate = 0.3, corrupt = 0.05, link_mbit = 10000, clock_skew_ms = 20 }
        fault = [{ kind = 'equivocate', how = 'victim', from_slot = 2, until_slot = 5 }]",
    ));
}
