//! Nodes, and whole networks, that cannot take the stream of blocks (O1, O2).

use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_check::report::Report;
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

fn run(scenario: Scenario) -> kestrel_sim::Run {
    let options = Options { threads: NonZeroUsize::new(2), events: None };
    kestrel_sim::run(scenario, &options, |_, _| {}).unwrap()
}

/// The report of a run, and how many of its nodes have said that they are overloaded.
fn simulate(scenario: Scenario) -> (Report, usize) {
    let run = run(scenario);
    (check(&run.record), run.overloaded.len())
}

/// A shipped scenario, with some keys replaced so that it runs quickly.
fn shipped(text: &str, changes: &[&str]) -> Scenario {
    changes.iter().fold(Scenario::parse(text).unwrap(), |it, change| it.set(change).unwrap())
}

const HALF_CAPACITY: &str = include_str!("../../../../scenarios/half-capacity.toml");
const OVERLOADED: &str = include_str!("../../../../scenarios/overloaded.toml");

/// The stream of these blocks takes about 52 Mbit/s on a link.
const SMALL_CLUSTER: &str = "
    validators.count = 20
    blocks.size = '2MB'
    network = { jitter_ms = 5, loss = 0.01, link_mbit = 1000 }
";

/// The two slowed nodes of twenty lead about two of the fault's slots.
const SLOWED_LEADERS: &str = "allow = { unjudged = 3, slow_to_leave = 3, refused = 3 }";

fn small_cluster(rest: &str) -> (Report, usize) {
    simulate(Scenario::parse(&format!("{SMALL_CLUSTER}{rest}")).unwrap())
}

#[test]
fn a_node_with_half_the_link_or_processor_says_so_harms_nobody_and_catches_up() {
    let (report, overloaded) = simulate(shipped(HALF_CAPACITY, &["validators.count=20"]));
    assert!(report.passed() && report.worst_block_on_time == 1.0, "{report}");
    assert_eq!((report.slowed_nodes.len(), overloaded), (4, 4));
    for node in &report.slowed_nodes {
        // More than two thirds would mean that the fault was too mild to prove anything.
        assert!(3 * node.completed < 2 * node.blocks, "{node:?}");
        assert!(node.catch_up_ms.is_some_and(|ms| ms < 10_000.0), "{node:?}");
    }
}

#[test]
fn an_overloaded_node_is_on_time_for_the_first_block_after_its_fault() {
    for (seed, fault) in (0..).zip(["link_mbit = 26", "link_mbit = 5", "cpu_share = 0.0075"]) {
        let (report, overloaded) = small_cluster(&format!(
            "seed = {seed}\nslots = 24\n{SLOWED_LEADERS}
             fault = [{{ kind = 'slow', from_slot = 3, until_slot = 18, count = 2, {fault} }}]"
        ));
        assert!(report.passed() && report.worst_block_on_time == 1.0, "{fault}: {report}");
        assert!(overloaded >= 2, "{fault}: the nodes did not say that they were overloaded");
    }
}

#[test]
fn a_node_whose_socket_is_full_when_its_fault_ends_is_on_time_for_the_next_block() {
    let (report, overloaded) = small_cluster(&format!(
        "seed = 8\nslots = 24\n{SLOWED_LEADERS}
         fault = [{{ kind = 'slow', from_slot = 3, until_slot = 18, count = 2, cpu_share = 0.0075 }}]",
    ));
    assert!(report.passed() && report.worst_block_on_time == 1.0, "{report}");
    assert!(overloaded > 0, "no node said that it was overloaded");
}

#[test]
fn waves_that_fail_without_filling_a_link_break_no_promise() {
    for (fault, allow) in [
        ("kind = 'truncate'", ""),
        ("kind = 'weather', loss = 0.6", "unjudged = 12, slow_to_leave = 9"),
        ("kind = 'withhold', stake = 0.8", "unjudged = 12"),
        ("kind = 'slow', count = 2, delay_ms = 300", "unjudged = 3"),
    ] {
        let (report, _) = small_cluster(&format!(
            "slots = 16\nallow = {{ {allow} }}\nfault = [{{ from_slot = 3, until_slot = 12, {fault} }}]"
        ));
        assert!(report.passed(), "{fault}: {report}");
    }
}

const SMALL_OVERLOAD: [&str; 3] =
    ["validators.count=20", "blocks.size='4MB'", "fault.0.link_mbit=70"];

/// What the leaders were told from 4 s into the fault until its end, in rising order.
fn told_in_the_overload(record: &Record) -> Vec<u64> {
    let span = record.script.time_of(15.0)..record.script.time_of(35.0);
    let entries = record.parts[0].entries.iter().filter(|entry| span.contains(&entry.at));
    let mut told = Vec::from_iter(entries.filter_map(|entry| match entry.event {
        RecordEvent::Capacity { bytes_per_second } => Some(bytes_per_second),
        _ => None,
    }));
    told.sort_unstable();
    told
}

/// Runs `scenario` with blocks of the median capacity that its leaders were `told`.
fn heeding(scenario: Scenario, told: &[u64]) -> (Report, usize) {
    simulate(
        scenario.set(&format!("blocks.size='{}B'", told[told.len() / 2] * 400 / 1000)).unwrap(),
    )
}

#[test]
fn leaders_of_an_overloaded_network_are_told_a_rate_that_it_does_carry() {
    let scenario = shipped(OVERLOADED, &SMALL_OVERLOAD);
    let record = run(scenario.clone()).record;
    let report = check(&record);
    assert!(report.passed() && report.worst_block_on_time == 1.0, "{report}");
    let told = told_in_the_overload(&record);
    // The blocks come at 10 MB/s. With relay duty, these links carry about 5 MB/s of them.
    assert!(told.iter().all(|rate| (3_500_000..6_500_000).contains(rate)), "{told:?}");

    let (report, _) = heeding(scenario, &told);
    let (completed, blocks) = (report.slowed_nodes.iter())
        .fold((0, 0), |(completed, blocks), it| (completed + it.completed, blocks + it.blocks));
    // The last blocks of the fault are still on their way when it ends.
    assert!(10 * completed >= 9 * blocks, "{completed} of {blocks}: {report}");
}

/// The outcomes of the small overload on each of the `seeds`, which are tried a few at a time.
fn small_overloads<T: Send>(seeds: &[u64], outcome: fn(Scenario) -> T) -> impl Iterator<Item = T> {
    let on_seed = move |seed| outcome(Scenario { seed, ..shipped(OVERLOADED, &SMALL_OVERLOAD) });
    seeds.chunks(8).flat_map(move |seeds| {
        std::thread::scope(|scope| {
            let runs = Vec::from_iter(seeds.iter().map(|&seed| scope.spawn(move || on_seed(seed))));
            Vec::from_iter(runs.into_iter().map(|run| run.join().unwrap()))
        })
    })
}

// Bug 401.
#[test]
#[should_panic(expected = "said that they were overloaded")]
fn no_node_says_that_it_is_overloaded_by_blocks_within_the_capacity() {
    let overloaded = |scenario: Scenario| {
        let told = told_in_the_overload(&run(scenario.clone()).record);
        heeding(scenario, &told).1
    };
    for nodes in small_overloads(&Vec::from_iter([232].into_iter().chain(1..=40)), overloaded) {
        assert_eq!(nodes, 0, "nodes said that they were overloaded");
    }
}

// Bugs 380 and 751.
#[test]
#[should_panic(expected = "was refused on mended links")]
fn no_block_is_refused_once_links_that_were_far_too_slow_have_mended() {
    let scenario = "
        slots = 24
        settle_s = 0
        validators = { count = 6, stake = 'equal' }
        blocks.size = '8MB'
        network = { jitter_ms = 5, loss = 0.01, link_mbit = 1000 }
        fault = [{ kind = 'slow', share = 1.0, link_mbit = 20, until_slot = 18 }]
    ";
    for seed in 1..=20 {
        let record = run(Scenario { seed, ..Scenario::parse(scenario).unwrap() }).record;
        for entry in &record.parts[0].entries {
            if let RecordEvent::PublishFailed { slot, error } = &entry.event {
                assert!(slot.0 < 18, "block {} was refused on mended links: {error}", slot.0);
            }
        }
    }
}

#[test]
fn no_block_is_refused_once_the_links_have_mended() {
    for report in small_overloads(&Vec::from_iter(1..=40), |it| check(&run(it).record)) {
        assert!(report.passed(), "{report}");
    }
}

// Bug 430.
#[test]
fn a_node_with_a_small_part_of_the_processor_that_it_needs_says_so() {
    // It needs a share of about 0.015.
    for share in [0.003, 0.001] {
        let (_, overloaded) = small_cluster(&format!(
            "slots = 24
             fault = [{{ kind = 'slow', from_slot = 3, until_slot = 18, count = 2, cpu_share = {share} }}]"
        ));
        assert!(overloaded >= 2, "with {share}, the nodes did not say that they were overloaded");
    }
}
