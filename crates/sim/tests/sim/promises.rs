//! The real protocol under the simulator and the checker.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_check::report::Report;
use kestrel_scenario::record::{Record, RecordEvent};
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;
use kestrel_sim::explore::{draw, draw_overloaded, draw_with_lanes, explore, failure};

fn simulate(text: &str, threads: usize) -> Record {
    let options = Options { threads: NonZeroUsize::new(threads), events: None };
    kestrel_sim::run(Scenario::parse(text).unwrap(), &options, |_, _| {}).unwrap().record
}

fn report(text: &str) -> Report {
    check(&simulate(text, 2))
}

fn p50(text: &str) -> f64 {
    report(text).after_last_byte_ms.p50.unwrap()
}

const STORMY: &str = "
    slots = 8
    validators.count = 40
    blocks.size = ['0B', '300kB']
    network = { jitter_ms = 5, loss = 0.1, duplicate = 0.05, corrupt = 0.01, link_mbit = 200, clock_skew_ms = 20 }
    protocol.fanout = 6
    fault = [
        { kind = 'crash', from_slot = 2.5, until_slot = 5, count = 2, disk = 'old' },
        { kind = 'flood', from_slot = 1, count = 1, pps = 2000 },
        { kind = 'equivocate', from_slot = 3, until_slot = 4 },
    ]";

#[test]
fn one_seed_gives_one_record_on_any_number_of_threads() {
    let alone = simulate(STORMY, 1).parts;
    for threads in [2, 3, 8] {
        assert!(simulate(STORMY, threads).parts == alone, "{threads} threads");
    }
    assert!(simulate(&format!("seed = 1\n{STORMY}"), 1).parts != alone);
}

#[test]
fn a_whole_block_takes_longer_on_one_core_or_under_a_limit_on_packets() {
    let base = "slots = 3\nblocks = { size = '4MB', max = '32MB', feed = 'burst' }
        network.latency = '1ms'\n";
    let usual = p50(base);
    assert!(p50(&format!("{base}validators.cores = 1")) > usual);
    // The data alone is 3,907 packets.
    assert!(p50(&format!("{base}network.packets_per_second = 20000")) > usual.max(195.0));
}

#[test]
fn control_packets_leave_out_the_shreds() {
    // The data alone is 2,400 packets a second for each node.
    let rate = report("slots = 5\nblocks.size = '1MB'").costs.control_packets_per_second;
    assert!((10.0..1000.0).contains(&rate.mean) && rate.max > rate.mean, "{rate:?}");
}

#[test]
fn no_block_is_faster_than_light_or_than_the_leaders_link() {
    let base = "slots = 3\nslot_ms = 1000\nblocks = { size = '1MB', feed = 'burst' }\n";
    assert!(p50(&format!("{base}network.latency = '100ms'")) > 100.0);
    // A megabyte of data alone takes 80 ms at 100 Mbit/s.
    assert!(p50(&format!("{base}network = {{ latency = '0ms', link_mbit = 100 }}")) > 80.0);
}

#[test]
fn the_report_shows_a_rate_that_rises_with_the_loss() {
    let last_rate = |loss| {
        let report = report(&format!("slots = 6\nblocks.size = '300kB'\nnetwork.loss = {loss}"));
        let mut zones = report.per_block.iter().map(|block| block.zone_sizes.as_ref().unwrap());
        assert!(zones.all(|sizes| sizes.iter().sum::<usize>() == 19));
        report.per_block[5].rate.unwrap()
    };
    assert!(last_rate(0.15) > last_rate(0.0) + 0.1);
}

#[test]
fn nodes_are_charged_for_their_work() {
    let instant = |size| {
        p50(&format!(
            "slots = 2\nblocks = {{ size = '{size}', feed = 'burst' }}\nnetwork.latency = '0ms'"
        ))
    };
    // Taking the data shreds of 4 MB from the socket is 5 ms of work by itself.
    assert!(instant("0B") > 2.0 && instant("4MB") > instant("0B") + 5.0);
}

#[test]
fn a_node_fetches_again_only_what_its_disk_lost() {
    let refetched = |disk| {
        let crash =
            format!("{{ from_slot = 9, until_slot = 10, pick = 'nodes:7', disk = '{disk}' }}");
        let record = simulate(&format!("slots = 6\nblocks.size = '9kB'\nfault = [{crash}]"), 2);
        assert!(check(&record).passed(), "{}", check(&record));
        let entries = record.parts[0].entries.iter().filter(|entry| entry.node == 7);
        entries.filter(|entry| matches!(entry.event, RecordEvent::Complete { .. })).count() - 6
    };
    assert_eq!(["kept", "corrupt", "old", "empty"].map(refetched), [0, 0, 2, 6]);
}

#[test]
fn a_proof_that_was_stored_just_before_a_crash_is_still_told() {
    for crash_ms in (20..36).step_by(2) {
        let from_slot = f64::from(crash_ms) / 400.0;
        let report = report(&format!(
            "slots = 1\nblocks = {{ size = '1kB', feed = 'burst' }}\nnetwork.latency = '10ms'\n\
             fault = [{{ kind = 'equivocate', how = 'tail' }},
                      {{ from_slot = {from_slot}, until_slot = 2, share = 0.5 }}]"
        ));
        assert!(report.promises.equivocation, "{report}");
    }
}

#[test]
fn the_last_honest_node_must_prove_a_late_version_though_every_head_has_died() {
    let mut record = simulate(
        "seed = 105480\nslots = 10\nslot_ms = 200\nvalidators.count = 14\nallow.unjudged = 4
         blocks = { size = '1kB', feed = 'burst', finalize_after = 0 }
         fault = [{ from_slot = 9.5, pick = 'nodes:2-13' },
                  { kind = 'equivocate', how = 'late', from_slot = 9 }]",
        2,
    );
    assert!(check(&record).passed(), "{}", check(&record));
    record.parts[0]
        .entries
        .retain(|entry| !matches!(entry.event, RecordEvent::Equivocation { .. }));
    assert_eq!(check(&record).equivocations.unreported_pairs, 1);
}

#[test]
fn a_design_that_cannot_keep_the_promise_is_seen_to_break_it() {
    let report = report(
        "slots = 3\nnetwork.loss = 0.15
         [protocol]
         coding = '32:8'
         fanout = 4
         relay_rebuilt = false
         later_waves = false
         repair = false",
    );
    assert!(!report.promises.timeliness && report.promises.integrity && report.silent == 0);
}

#[test]
fn joiners_catch_up_and_blocks_stay_on_time_across_changes_of_the_validator_set() {
    let report = report(
        "slots = 30\nblocks.size = '50kB'\nallow.unjudged = 2
         epoch = [{ first_slot = 10, join = 4, leave = 3, shuffle_stakes = true },
                  { first_slot = 20, join = 1, leave = 5 }]",
    );
    assert!(report.passed() && report.worst_block_on_time == 1.0, "{report}");
}

#[test]
fn a_node_whose_epoch_is_late_is_never_deceived_by_a_former_leader() {
    let record = simulate(
        "slots = 20\nblocks.size = '9kB'\nallow.unjudged = 'all'
         epoch = [{ first_slot = 8, shuffle_stakes = true }]
         fault = [{ kind = 'usurp', versions = 2, pick = 'top-stake', count = 2 },
                  { kind = 'late-epoch', pick = 'nodes:15', until_slot = 18 }]",
        2,
    );
    let is_deceived = |event: &RecordEvent| matches!(event, RecordEvent::Complete { block, .. } if record.script.is_usurped(*block));
    assert!(!record.script.usurped.is_empty());
    assert!(!record.parts[0].entries.iter().any(|it| is_deceived(&it.event)));
    assert!(check(&record).passed(), "{}", check(&record));
}

#[test]
fn a_node_that_wakes_far_behind_is_asked_and_neither_says_ready_nor_denies_a_rooted_block() {
    let record = simulate(
        "slots = 30\nblocks.size = '9kB'
         fault = [{ kind = 'pause', pick = 'nodes:15', from_slot = 2, until_slot = 28 }]",
        2,
    );
    let entries = &record.parts[0].entries;
    assert!(
        entries.iter().any(|it| it.node == 15 && matches!(it.event, RecordEvent::Lacks { .. }))
    );
    assert!(check(&record).passed(), "{}", check(&record));
}

#[test]
fn a_drawn_scenario_reads_back_from_its_file() {
    for scenario in (0..200).map(draw) {
        assert_eq!(Scenario::parse(&scenario.to_toml().unwrap()).unwrap(), scenario);
    }
}

#[test]
fn the_promises_hold_in_three_hundred_random_scenarios() {
    let threads = std::thread::available_parallelism().unwrap();
    let failures = explore(0..300, threads, |_| {}).into_iter();
    let first_findings = failures.map(|it| (it.scenario.seed, it.findings[0].to_string()));
    assert_eq!(Vec::from_iter(first_findings), []);
}

// Bug 2704.
#[test]
fn the_bytes_that_are_signed_in_a_random_overload_are_on_time() {
    let drawn = draw_overloaded(99).unwrap();
    let failures =
        [99, 1, 2, 3, 4, 5, 6, 7].map(|seed| failure(Scenario { seed, ..drawn.clone() }));
    let first_findings =
        failures.iter().flatten().map(|it| (it.scenario.seed, it.findings[0].to_string()));
    assert_eq!(Vec::from_iter(first_findings), []);
}

// Bug 2704.
#[test]
#[should_panic(expected = "of the bytes signed under overload")]
fn the_bytes_that_are_signed_in_one_of_the_hardest_random_overloads_are_on_time() {
    let failures = explore(7100289..7100290, NonZeroUsize::MIN, |_| {});
    assert_eq!(failures.first().map(|it| it.findings[0].to_string()), None);
}

// Bug 2705.
#[test]
fn no_block_is_slowed_while_most_members_are_down() {
    let scenario = draw_with_lanes(228).unwrap().set("settle_s=3").unwrap();
    let record = simulate(&scenario.to_toml().unwrap(), 1);
    let mut published_at = BTreeMap::new();
    for entry in record.parts[0].entries.iter().filter(|it| it.node == 0) {
        match entry.event {
            RecordEvent::Publish { slot, .. } => _ = published_at.insert(slot, entry.at),
            RecordEvent::Sent { slot } => {
                let took = entry.at - published_at[&slot];
                assert!(took < 200_000, "a block took {took} µs to leave unlimited links");
            }
            _ => {}
        }
    }
}

// Bug 2705.
#[test]
fn no_block_is_held_past_its_deadline_while_most_members_are_down() {
    let failures = explore(228..229, NonZeroUsize::MIN, |_| {});
    assert_eq!(failures.first().map(|it| it.findings[0].to_string()), None);
}

#[test]
fn no_block_is_held_back_on_a_network_that_can_carry_it() {
    let failures = explore(8150370..8150371, NonZeroUsize::MIN, |_| {});
    assert_eq!(failures.first().map(|it| it.findings[0].to_string()), None);
}

#[test]
fn the_promises_hold_in_the_random_scenarios_that_once_failed() {
    let seeds = [
        93000815, 93008458, 93009362, 93011413, 93015607, 93016360, 93016427, 93016654, 93017026,
        93019289, 94008597, 94014940, 94015338, 95002302, 95013353, 96001319, 96011927, 96018363,
        97015431, 97015633, 97016677, 97017751, 98002483, 99000279, 8150353, 8150474, 8150836,
    ];
    let failures = seeds.iter().flat_map(|&it| explore(it..it + 1, NonZeroUsize::MIN, |_| {}));
    let first_findings = failures.map(|it| (it.scenario.seed, it.findings[0].to_string()));
    assert_eq!(Vec::from_iter(first_findings), []);
}

// Bug 2641.
#[test]
fn a_proof_against_a_usurper_that_is_told_as_unconfirmed_is_no_false_accusation() {
    let record = simulate(
        "seed = 2048
        slots = 21
        allow = { unjudged = 'all', refused = 3 }
        consensus = { open_spread_ms = 1500, leaders_known = false }
        validators = { count = 30, stake = 'zipf:1' }
        blocks = { size = '3kB', finalize_after = 4 }
        epoch = [{ first_slot = 13, join = 1, leave = 1 }]
        fault = [
            { kind = 'usurp', versions = 2, from_slot = 5.25, pick = 'top-stake', count = 3 },
            { kind = 'late-epoch', from_slot = 5.25, until_slot = 33, count = 10 },
        ]",
        2,
    );
    let mut events = record.parts[0].entries.iter().map(|it| &it.event);
    assert!(events.any(|it| matches!(it, RecordEvent::UnconfirmedProof { .. })));
    let report = check(&record);
    assert!(report.passed(), "{:?}", report.findings);
}

// Bug 2230.
#[test]
fn the_script_names_no_root_before_its_ancestors_are_signed() {
    let failures = explore(880707..880708, NonZeroUsize::MIN, |_| {});
    assert_eq!(Vec::from_iter(failures.iter().map(|it| it.findings[0].to_string())), [""; 0]);
}

#[test]
fn nodes_recover_from_clock_steps_either_way_while_running_or_across_a_boot() {
    for step_ms in [3_600_000, -3_600_000, 20_000, -20_000, 2_000, -2_000] {
        let text = format!(
            "slots = 40
            validators = {{ count = 20, stake = 'equal' }}
            blocks.size = '20kB'
            protocol.direct = false
            allow = {{ refused = 2, unjudged = 2 }}
            fault = [
                {{ kind = 'clock', step_ms = {step_ms}, pick = 'nodes:3,4', from_slot = 8, until_slot = 18 }},
                {{ kind = 'crash', pick = 'nodes:4', from_slot = 9, until_slot = 10 }},
            ]"
        );
        let record = simulate(&text, 2);
        let report = check(&record);
        assert!(report.passed(), "step {step_ms}: {:?}", report.findings);
        assert_eq!(report.worst_node_on_time, 1.0);
        // A clock that is far out must really have kept the node from the first waves of that time. One that is 20 s
        // ahead still takes its partners' pushes, and any other needs repair.
        let at_node = record.parts[0].entries.iter().filter(|entry| entry.node == 3);
        let ways = Vec::from_iter(at_node.filter_map(|entry| match entry.event {
            RecordEvent::Complete { block, repaired, later_wave, .. } => {
                (10..15).contains(&block.slot.0).then_some((repaired, later_wave))
            }
            _ => None,
        }));
        let was_kept = |&(repaired, later_wave)| repaired || (later_wave && step_ms == 20_000);
        assert!(
            (ways.len() == 5 && ways.iter().all(was_kept)) || i64::abs(step_ms) < 20_000,
            "{ways:?}"
        );
    }
}

#[test]
fn the_promises_hold_when_consensus_opens_a_hundred_slots_a_second_and_halts() {
    let text = include_str!("../../../../scenarios/consensus-slots.toml");
    let report = report(&text.replace("count = 50", "count = 20"));
    assert!(report.passed(), "{:#?}", report.findings);
    assert!(report.per_block.len() > 150);
}

#[test]
fn a_node_that_opens_a_slot_late_is_timed_from_its_opening_and_still_held_to_the_promise() {
    let mut record = simulate(
        "slots = 3\nconsensus.open_spread_ms = 2500\nvalidators.count = 4\nallow.unjudged = 3",
        1,
    );
    assert!(check(&record).passed());
    let entries = record.parts.iter_mut().map(|part| &mut part.entries);
    entries.for_each(|it| it.retain(|entry| !matches!(entry.event, RecordEvent::OpenSlot { .. })));
    assert!(
        !check(&record).promises.timeliness,
        "without its openings, the record shows late nodes"
    );
}
