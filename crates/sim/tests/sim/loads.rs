//! Loads that change, and the clients that react to what their nodes make of them.

use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_check::report::{Concern, Report, Verdict};
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

/// For 4 s, two lanes offer 6 MB/s to links of 2.5 MB/s.
const SURGE: &str = "
    slots = 40
    slot_ms = 200
    validators = { count = 6, stake = 'equal' }
    lanes.count = 2
    blocks = { size = '20kB', max = '600kB', feed = 'burst', finalize_after = 10 }
    network = { latency = '10ms', link_mbit = 20, declared_link_mbit = 100 }
    load = [{ times = 30, from_slot = 5, until_slot = 25 }]
    window = [
        { name = 'calm', until_slot = 5 },
        { name = 'surge', from_slot = 5, until_slot = 25 },
        { name = 'after', from_slot = 25, lanes = [1] },
    ]
";

fn run(client: &str, threads: usize) -> Record {
    let scenario = Scenario::parse(SURGE).unwrap().set(&format!("blocks.client={client}")).unwrap();
    let options = Options { threads: NonZeroUsize::new(threads), events: None };
    kestrel_sim::run(scenario, &options, |_, _| {}).unwrap().record
}

fn assert_only_time_was_lost(report: &Report) {
    let verdicts = report.verdicts.iter().filter(|(it, _)| **it != Concern::Timeliness);
    assert!(verdicts.map(|(_, it)| it).all(|&it| it == Verdict::Held), "{report}");
    assert!(!report.finding_counts.contains_key(&Concern::Answers), "{report}");
}

#[test]
fn consensus_skips_the_refused_blocks_of_a_heedless_client_on_any_number_of_threads() {
    let record = run("heedless", 1);
    let report = check(&record);
    assert_only_time_was_lost(&report);
    let [calm, surge, after] = [0, 1, 2].map(|it| report.windows[it].delivery);
    assert_eq!([calm, surge, after].map(|it| it.offered_bytes_per_second), [2e5, 6e6, 1e5]);
    assert_eq!((calm.refused_blocks, surge.shortened_blocks), (0, 0));
    assert!(surge.refused_blocks > 0, "{report}");
    assert!(record.script.chain.len() > 30, "{report}");

    let windows = report.windows.iter().zip([1.0, 4.0, 3.0]);
    let control: f64 = windows.map(|(it, seconds)| it.control_packets_per_second * seconds).sum();
    assert!((control - 8.0 * report.costs.control_packets_per_second.mean).abs() < 1e-6);

    let again = run("heedless", 3);
    assert!(again.parts == record.parts && again.script == record.script);
}

#[test]
fn a_heeding_client_cuts_each_block_to_the_advice() {
    let record = run("heeding", 1);
    let report = check(&record);
    assert_only_time_was_lost(&report);
    assert!(report.windows[1].delivery.shortened_blocks > 10, "{report}");
    let entries = &record.parts[0].entries;
    for (index, entry) in entries.iter().enumerate() {
        let RecordEvent::Publish { slot, len, .. } = entry.event else { continue };
        let advice = entries[index..].iter().find_map(|it| match it.event {
            RecordEvent::Capacity { bytes_per_second } if it.node == entry.node => {
                Some(bytes_per_second / 5)
            }
            _ => None,
        });
        assert_eq!(len, advice.unwrap().min(record.script.wanted_len(slot) as u64));
    }
}

#[test]
fn votes_are_timed_beyond_their_paths_and_wait_behind_a_surge() {
    let scenario = Scenario::parse(SURGE).unwrap().set("validators.votes_per_second=20").unwrap();
    let options = Options { threads: NonZeroUsize::new(1), events: None };
    let run =
        kestrel_sim::run(scenario.set("blocks.client=heedless").unwrap(), &options, |_, _| {});
    let report = check(&run.unwrap().record);
    let [calm, surge] = [0, 1].map(|it| report.windows[it].vote_beyond_path_ms);
    assert!((0.0..5.0).contains(&calm.p50.unwrap()), "{calm:?}");
    assert!(surge.max > Some(50.0), "{surge:?}");
}

#[test]
fn a_hung_disk_holds_up_its_nodes_blocks_until_the_fault_ends() {
    let scenario = "
        slots = 10
        validators.count = 4
        blocks.size = '20kB'
        fault = [{ kind = 'slow', pick = 'nodes:3', sync_ms = 60000, from_slot = 2, until_slot = 6 }]
    ";
    let options = Options { threads: NonZeroUsize::new(1), events: None };
    let record =
        kestrel_sim::run(Scenario::parse(scenario).unwrap(), &options, |_, _| {}).unwrap().record;
    let completed = |node, from, until| {
        let span = record.script.time_of(from)..record.script.time_of(until);
        let entries =
            record.parts[0].entries.iter().filter(|it| it.node == node && span.contains(&it.at));
        entries.filter(|it| matches!(it.event, RecordEvent::Complete { .. })).count()
    };
    assert_eq!(completed(3, 2.5, 6.0), 0);
    assert!(completed(0, 2.5, 6.0) >= 2 && completed(3, 6.0, 6.5) >= 2);
}
