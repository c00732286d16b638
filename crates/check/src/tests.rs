//! Each test damages an ideal record in one way, and expects exactly the right promises to break.

mod delivery;
mod lanes;
mod network;
mod outcomes;

use kestrel_scenario::digest::Digest;
use kestrel_scenario::record::{Entry, Mode, ReadReason, RecordEvent, Recorder};
use kestrel_scenario::time::{MILLI, Micros, SECOND};
use kestrel_shred::{BlockRef, Lane, Slot};

use super::ideal::{self, SENDING};
use super::*;
use crate::report::Concern;

const QUIET: &str = "
    slots = 30
    validators = { count = 50, stake = 'equal' }
    blocks.size = '1kB'
    network.latency = '40ms'
";

fn quiet() -> Record {
    ideal::record(QUIET)
}

fn with_fault(fault: &str) -> Record {
    ideal::record(&format!("{QUIET}fault = [{fault}]"))
}

/// A node that leads no slot, so that spoiling its record has no side effects.
fn bystander(record: &Record) -> usize {
    (0..).find(|&node| record.script.slots.iter().all(|slot| slot.leader != node)).unwrap()
}

/// An ideal record in which the bystander suffers `fault`, which is given without its braces and
/// its `pick`.
fn bystander_suffers(fault: &str) -> Record {
    with_fault(&format!("{{ pick = 'nodes:{}', {fault} }}", bystander(&quiet())))
}

fn block(record: &Record, slot: usize) -> BlockRef {
    record.script.slots[slot].block()
}

fn add(record: &mut Record, at: Micros, event: RecordEvent) {
    let node = bystander(record);
    record.parts[0].entries.push(Entry { at, node, event });
}

/// The bystander's first entry that `matches`.
fn entry(record: &mut Record, matches: impl Fn(&RecordEvent) -> bool) -> &mut Entry {
    let node = bystander(record);
    record.parts[0].entries.iter_mut().find(|it| it.node == node && matches(&it.event)).unwrap()
}

fn completes(slot: u64) -> impl Fn(&RecordEvent) -> bool {
    move |event| matches!(event, RecordEvent::Complete { block, .. } if block.slot.0 == slot)
}

fn reads(why: ReadReason) -> impl Fn(&RecordEvent) -> bool {
    move |event| matches!(event, RecordEvent::Read { occasion, .. } if *occasion == why)
}

fn spoil_read(record: &mut Record, why: ReadReason, returned: Option<Digest>) {
    if let RecordEvent::Read { hash, .. } = &mut entry(record, reads(why)).event {
        *hash = returned;
    }
}

/// Leaves something harmless in place of the bystander's first entry that `matches`.
fn erase(record: &mut Record, matches: impl Fn(&RecordEvent) -> bool) {
    entry(record, matches).event = RecordEvent::DiskFault;
}

/// The tests of [`outcomes`] look at the blocks that fall short.
#[track_caller]
fn expect(record: &Record, broken: &[Concern]) -> Report {
    let report = check(record);
    let found = report
        .finding_counts
        .keys()
        .copied()
        .filter(|it| ![Concern::Note, Concern::Shortfall].contains(it));
    assert_eq!(Vec::from_iter(found), broken, "{report}");
    let fell_short = report.finding_counts.contains_key(&Concern::Shortfall);
    assert_eq!(report.exit_code(), u8::from(!broken.is_empty() || fell_short), "{report}");
    let promises = serde_json::to_value(report.promises).unwrap();
    for promise in Concern::PROMISES {
        let held = !broken.contains(&promise) && !broken.contains(&Concern::Run);
        assert_eq!(promises[promise.name()], held);
    }
    report
}

#[test]
fn a_stored_signature_that_is_forged_or_never_verified_fails_the_run() {
    let mut record = quiet();
    add(&mut record, SECOND, RecordEvent::Signatures { verified: 1, forged: vec![Slot(2)] });
    assert_eq!(expect(&record, &[Concern::Integrity]).wrong_blocks, 1);
    let mut record = quiet();
    erase(&mut record, |event| matches!(event, RecordEvent::Signatures { .. }));
    expect(&record, &[Concern::Run]);
}

#[test]
fn a_leader_is_excused_only_from_the_slots_that_a_fast_clock_at_its_start_bars() {
    let leader = quiet().script.slots[15].leader;
    // Slot 15 begins 2.8 s after the restart.
    for (step_ms, is_barred) in [(3_000, true), (2_000, false), (20_000, false)] {
        let both = format!("pick = 'nodes:{leader}', from_slot = 7");
        let clock = format!("kind = 'clock', step_ms = {step_ms}, until_slot = 9");
        let mut record =
            with_fault(&format!("{{ {both}, until_slot = 8 }}, {{ {both}, {clock} }}"));
        let entries = &mut record.parts[0].entries;
        entries.retain(|it| it.event != RecordEvent::Sent { slot: Slot(15) });
        entries.push(Entry { at: 4 * SECOND, node: leader, event: RecordEvent::Ready });
        // The leader has fetched what it missed.
        let completions =
            entries.iter().filter(|it| matches!(it.event, RecordEvent::Complete { .. }));
        let fetched = completions.map(|it| Entry { node: leader, ..it.clone() });
        entries.extend(Vec::from_iter(fetched));
        let is_measured = check(&record).per_block.iter().any(|block| block.slot == Slot(15));
        assert_eq!(is_measured, !is_barred, "{step_ms}");
    }
}

#[test]
fn a_fork_that_came_on_time_may_be_called_missing_only_once_it_has_lost_and_is_forgotten() {
    let fork = "{ kind = 'fork', forks = 2, from_slot = 2, until_slot = 4 }";
    let crash = format!("pick = 'nodes:{}', from_slot = 20, until_slot = 21", bystander(&quiet()));
    // Slot 2 loses to slot 3, and the node restarts after 8 s.
    for (slot, called_at, broken) in
        [(2, 9, &[][..]), (3, 9, &[Concern::Timeliness]), (2, 7, &[Concern::Timeliness])]
    {
        let mut record = with_fault(&format!("{fork}, {{ {crash} }}"));
        add(&mut record, called_at * SECOND, RecordEvent::Missing { slot: Slot(slot) });
        expect(&record, broken);
    }

    // A node that was only named the roots still has the block.
    let mut record = with_fault(&format!("{fork}, {{ {crash} }}"));
    let node = bystander(&record);
    record.parts[0].entries.retain(|it| {
        let is_taken = matches!(it.event, RecordEvent::Rooted { .. } | RecordEvent::Pruned { .. });
        !(is_taken && it.node == node && it.at <= 10 * SECOND)
    });
    add(&mut record, 9 * SECOND, RecordEvent::Missing { slot: Slot(2) });
    assert!(check(&record).finding_counts.contains_key(&Concern::Timeliness));
}

#[test]
fn the_floor_includes_a_whole_blocks_time_on_the_leaders_link() {
    // A block of 1 kB takes 8 ms at 1 Mbit/s.
    for (feed, floor) in [("stream", 40.0), ("burst", 48.0)] {
        let keys = format!("{QUIET}network.link_mbit = 1\nblocks.feed = '{feed}'");
        assert_eq!(check(&ideal::record(&keys)).floor_ms.p99, Some(floor));
    }
}

#[test]
fn a_sweep_calls_a_block_late_from_its_last_byte_and_beyond_the_bounds_too() {
    let run = |seed: u64, loss: f64, delay: Micros| {
        let mut record = ideal::record(&format!(
            "seed = {seed}{QUIET}network.loss = {loss}\nallow.unjudged = 'all'"
        ));
        entry(&mut record, completes(5)).at += delay;
        check(&record)
    };
    // This puts a completion 995 ms after the last shred, and 1,005 ms after the last byte.
    let barely = 915 * MILLI;
    let runs = vec![run(3, 0.0, SECOND), run(2, 0.2, SECOND), run(1, 0.0, barely), run(0, 0.0, 0)];
    assert_eq!(sweep::Row::new("quiet".into(), runs.clone(), 6).late_seeds, [0; 0]);
    let row = sweep::Row::new("quiet".into(), runs, 5);
    assert_eq!((&row.late_seeds, &row.failed_seeds), (&vec![1, 2, 3], &vec![3]));
    assert_eq!((row.judged_blocks, row.p99_over_direct), (90, Some(2.25)));
    let table = sweep::Sweep { rows: vec![row] }.to_string();
    assert!(table.contains("quiet, seed 2: late in slots 5\nquiet, seed 3"), "{table}");
    assert!(table.contains("quiet, seed 3: FAILED timeliness: slot 5"), "{table}");
}

#[test]
fn an_ideal_run_passes_with_the_figures_that_it_was_made_with() {
    let report = expect(&quiet(), &[]);
    assert_eq!((report.blocks, report.pairs), (30, 30 * 49));
    assert_eq!(report.direct_ms.p99, Some(40.0));
    assert_eq!(report.after_last_shred_ms.p99, Some(80.0));
    assert_eq!(report.after_last_byte_ms.p50, Some(90.0));
    assert_eq!(report.two_thirds_stake_ms.max, Some(90.0));
    assert_eq!((report.worst_block_on_time, report.worst_node_on_time), (1.0, 1.0));
    assert_eq!(report.costs.measured_loss, Some(0.15));
    assert_eq!(report.costs.wire_bytes_per_block_byte, Some(3.0));
    assert_eq!(report.costs.max_egress_per_block_byte, Some(10.0));
}

#[test]
fn control_packets_are_counted_for_each_second_of_the_slots() {
    let rate = check(&quiet()).costs.control_packets_per_second;
    assert_eq!((rate.mean, rate.max), (11.0, 60.0));
}

#[test]
fn the_share_within_1s_counts_repaired_pairs_and_misses_late_and_unpublished_ones() {
    let mut record = quiet();
    if let RecordEvent::Complete { repaired, .. } = &mut entry(&mut record, completes(4)).event {
        *repaired = true;
    }
    assert_eq!(check(&record).within_1s_share, 1.0);
    entry(&mut record, completes(5)).at += SECOND;
    record.parts[0]
        .entries
        .retain(|it| !completes(9)(&it.event) && it.event != RecordEvent::Sent { slot: Slot(9) });
    assert_eq!(check(&record).within_1s_share, f64::from(29 * 49 - 1) / f64::from(30 * 49));
}

#[test]
fn the_next_leaders_wait_is_taken_at_no_other_node() {
    let mut record = quiet();
    entry(&mut record, completes(5)).at += 500 * MILLI;
    let slots = &record.script.slots;
    let slot = (0..).find(|&slot| slots[slot].leader != slots[slot + 1].leader).unwrap();
    let next = slots[slot + 1].leader;
    let mut entries = record.parts[0].entries.iter_mut();
    entries.find(|it| it.node == next && completes(slot as u64)(&it.event)).unwrap().at +=
        7 * MILLI;
    let report = check(&record);
    assert_eq!((report.next_leader_ms.p50, report.next_leader_ms.max), (Some(90.0), Some(97.0)));
    assert_eq!(report.next_leader_direct_ms.max, Some(40.0));
    assert_eq!(report.next_leader_beyond_ms.max, Some(57.0));
    assert_eq!(report.per_block[0].direct_p99_ms, Some(40.0));
}

// Bug 715.
#[test]
fn a_refused_root_fails_the_run_with_its_tip_and_its_reason() {
    for (error, reason) in [(Some("off the chain"), "off the chain"), (None, "gave the root up")] {
        let mut record = quiet();
        let root = block(&record, 5);
        add(
            &mut record,
            4_000_000,
            RecordEvent::RootRefused { root, error: error.map(Into::into) },
        );
        let report = expect(&record, &[Concern::Answers]).to_string();
        assert!(report.contains(&root.to_string()) && report.contains(reason), "{report}");
    }
}

#[test]
fn a_run_without_a_pair_fails() {
    let report = check(&with_fault("{ kind = 'crash', share = 1.0 }"));
    assert_eq!((report.pairs, report.exit_code()), (0, 1));
}

mod integrity {
    use super::*;

    #[test]
    fn bytes_that_the_leader_did_not_sign_break_it() {
        let mut record = quiet();
        spoil_read(&mut record, ReadReason::Completed, Some(Digest::of(b"forged")));
        let report = expect(&record, &[Concern::Integrity]);
        assert_eq!(report.wrong_blocks, 1);
        let named = format!("node {}, slot 0: returned bytes", bystander(&record));
        assert!(report.to_string().contains(&named), "{report}");
    }

    #[test]
    fn a_completion_without_the_bytes_breaks_it() {
        let mut record = quiet();
        spoil_read(&mut record, ReadReason::Completed, None);
        expect(&record, &[Concern::Integrity]);
    }

    #[test]
    fn completing_a_block_under_another_signer_breaks_it() {
        let mut record = quiet();
        if let RecordEvent::Complete { signer, .. } = &mut entry(&mut record, completes(0)).event {
            signer.0[0] ^= 1;
        }
        expect(&record, &[Concern::Integrity]);
    }

    #[test]
    fn completing_an_unknown_or_broken_block_breaks_it() {
        let honest = quiet();
        let unknown = BlockRef::made_up(Slot(3), 7);
        let truncated = with_fault("{ kind = 'truncate', from_slot = 3, until_slot = 4 }");
        for (block, mut record) in [(unknown, honest), (block(&truncated, 3), truncated)] {
            expect(&record, &[]);
            let (parent, len) = (record.script.slots[3].parent, record.script.slots[3].len as u64);
            let signer = record.script.test_key(record.script.slots[3].leader).public();
            add(
                &mut record,
                2 * SECOND,
                RecordEvent::Complete {
                    block,
                    parent,
                    len,
                    signer,
                    repaired: false,
                    later_wave: false,
                    stages: None,
                },
            );
            expect(&record, &[Concern::Integrity]);
        }
    }
}

mod immutability {
    use super::*;

    #[test]
    fn a_block_that_changes_after_it_was_right_breaks_it() {
        let mut record = quiet();
        let (block, hash) = (block(&record, 0), Some(Digest::of(b"changed")));
        add(
            &mut record,
            5 * SECOND,
            RecordEvent::Read { block, hash, occasion: ReadReason::Completed },
        );
        assert_eq!(expect(&record, &[Concern::Immutability]).wrong_blocks, 1);
    }
}

mod equivocation {
    use super::*;

    const CHEAT: &str = "{ kind = 'equivocate', from_slot = 2, until_slot = 3 }";

    fn proves(event: &RecordEvent) -> bool {
        matches!(event, RecordEvent::Equivocation { .. })
    }

    #[test]
    fn a_proof_is_due_three_seconds_after_the_last_version() {
        let mut record = with_fault(CHEAT);
        entry(&mut record, proves).at = 1200 * MILLI + SENDING + 3 * SECOND;
        assert_eq!(expect(&record, &[]).equivocations.slots, 1);
        entry(&mut record, proves).at += 1;
        assert_eq!(expect(&record, &[Concern::Equivocation]).equivocations.unreported_pairs, 1);
        erase(&mut record, proves);
        expect(&record, &[Concern::Equivocation]);
    }

    #[test]
    fn a_node_that_was_away_must_learn_of_it_by_the_end() {
        let away =
            format!("{{ kind = 'cut', pick = 'nodes:{}', until_slot = 20 }}", bystander(&quiet()));
        let mut record = with_fault(&format!("{CHEAT}, {away}"));
        entry(&mut record, proves).at = 9 * SECOND;
        expect(&record, &[]);
        erase(&mut record, proves);
        expect(&record, &[Concern::Equivocation]);
    }

    #[test]
    fn a_fault_of_the_equivocator_excuses_no_node_once_another_has_the_proof() {
        let leader = quiet().script.slots[2].leader;
        let lossy =
            format!("{{ kind = 'slow', loss = 0.5, pick = 'nodes:{leader}', until_slot = 4 }}");
        let mut record = with_fault(&format!("{CHEAT}, {lossy}"));
        entry(&mut record, proves).at = 9 * SECOND;
        expect(&record, &[]);
        erase(&mut record, proves);
        expect(&record, &[Concern::Equivocation]);
        record.parts[0].entries.retain(|entry| !proves(&entry.event));
        expect(&record, &[]);
    }

    #[test]
    fn what_no_honest_node_was_there_to_see_is_not_owed() {
        let others = "{ kind = 'cut', from_slot = 2.001, until_slot = 20, share = 1.0 }";
        let mut record = with_fault(&format!("{CHEAT}, {others}"));
        erase(&mut record, proves);
        expect(&record, &[Concern::Equivocation]);
        record.parts[0].entries.retain(|entry| !proves(&entry.event));
        expect(&record, &[]);
    }

    #[test]
    fn nodes_that_could_all_hear_do_not_escape_by_all_keeping_quiet() {
        for kind in ["kind = 'slow', delay_ms = 50", "kind = 'disk-full'"] {
            let others = format!("{{ {kind}, from_slot = 2.001, until_slot = 20, share = 1.0 }}");
            let mut record = with_fault(&format!("{CHEAT}, {others}"));
            expect(&record, &[]);
            record.parts[0].entries.retain(|entry| !proves(&entry.event));
            expect(&record, &[Concern::Equivocation]);
        }
    }

    #[test]
    fn a_bad_proof_or_an_accused_honest_leader_breaks_it() {
        let record = with_fault(CHEAT);
        let (script, slots) = (&record.script, &record.script.slots);
        let wrong_signer = kestrel_scenario::script::ScriptedSlot {
            leader: bystander(&record),
            ..slots[2].clone()
        };
        for (slot, proof) in [
            (2, b"junk".to_vec()),
            (2, ideal::proof(script, &wrong_signer)),
            (5, ideal::proof(script, &slots[2])),
            (5, ideal::proof(script, &slots[5])),
        ] {
            let (mut record, digest) = (record.clone(), Digest::of(&proof));
            record.proofs.insert(digest, proof);
            add(&mut record, SECOND, RecordEvent::Equivocation { slot: Slot(slot), proof: digest });
            assert_eq!(expect(&record, &[Concern::Equivocation]).equivocations.false_reports, 1);
        }
    }
}

mod timeliness {
    use super::*;

    fn delay_slot_0(record: &mut Record, after_last_shred: Micros) {
        entry(record, completes(0)).at = 400 * MILLI + SENDING + after_last_shred;
    }

    #[test]
    fn a_block_is_due_one_second_after_its_last_shred() {
        let mut record = quiet();
        delay_slot_0(&mut record, SECOND);
        expect(&record, &[]);
        delay_slot_0(&mut record, SECOND + 1);
        assert_eq!(expect(&record, &[Concern::Timeliness]).worst_block_on_time, 48.0 / 49.0);
    }

    #[test]
    fn one_node_in_a_hundred_may_be_late() {
        for (count, broken) in [(101, &[][..]), (100, &[Concern::Timeliness])] {
            let mut record = ideal::record(&QUIET.replace("50", &count.to_string()));
            delay_slot_0(&mut record, 2 * SECOND);
            expect(&record, broken);
        }
    }

    #[test]
    fn a_repaired_block_is_never_on_time() {
        let mut record = quiet();
        if let RecordEvent::Complete { repaired, .. } = &mut entry(&mut record, completes(0)).event
        {
            *repaired = true;
        }
        assert_eq!(expect(&record, &[Concern::Timeliness]).repaired, 1);
    }

    #[test]
    fn lateness_is_forgiven_only_beyond_the_promised_bounds() {
        for (conditions, within) in [
            ("network.loss = 0.15", true),
            ("network.loss = 0.16", false),
            ("network.loss = 0.13\nnetwork.dead_pairs = 0.02", true),
            ("network.loss = 0.14\nnetwork.dead_pairs = 0.02", false),
            ("fault = [{ kind = 'cut', pick = 'nodes:45-49' }]", true),
            ("fault = [{ kind = 'cut', pick = 'nodes:44-49' }]", false),
        ] {
            let mut record = ideal::record(&format!("{QUIET}{conditions}"));
            entry(&mut record, completes(1)).at += 2 * SECOND;
            entry(&mut record, completes(0)).at += 2 * SECOND;
            expect(&record, if within { &[Concern::Timeliness] } else { &[] });
        }
    }

    #[test]
    fn a_blocks_bounds_go_by_the_worst_loss_in_its_time_and_weather_touches_no_node() {
        let pairs = check(&quiet()).pairs;
        for (usual, weather, first_and_last) in [
            (0.0, "loss = 0.16, until_slot = 0.5", [false, true]),
            (0.0, "loss = 0.15, until_slot = 0.5", [true, true]),
            (0.3, "loss = 0.1, from_slot = 0.5", [false, true]),
            (0.3, "loss = 0.1, until_slot = 0.5", [false, false]),
        ] {
            let fault = format!("fault = [{{ kind = 'weather', {weather} }}]");
            let report = check(&ideal::record(&format!("{QUIET}network.loss = {usual}\n{fault}")));
            let blocks = [report.per_block.first(), report.per_block.last()];
            assert_eq!(blocks.map(|it| it.unwrap().within_bounds), first_and_last, "{weather}");
            assert_eq!(report.pairs, pairs);
        }
    }

    #[test]
    fn withholders_count_by_their_stake_and_the_crashed_do_not() {
        for (kind, within) in [("withhold", false), ("garble", false), ("crash", true)] {
            let fault = format!("fault = [{{ kind = '{kind}', pick = 'top-stake', count = 1 }}]");
            let report = check(&ideal::record(&(QUIET.replace("equal", "mainnet") + &fault)));
            assert!(report.per_block.iter().all(|block| block.within_bounds == within));
        }
    }

    #[test]
    fn a_fast_clock_excuses_calling_future_slots_missing_only_slowly_and_while_it_lasts() {
        let fault = "kind = 'clock', step_ms = 3600000, until_slot = 2";
        for (at, reports, broken) in [
            (SECOND / 2, 2, &[][..]),
            (SECOND / 2, 50, &[Concern::Timeliness]),
            (2 * SECOND, 1, &[Concern::Timeliness]),
        ] {
            let mut record = bystander_suffers(fault);
            for slot in (9000..9000 + reports).map(Slot) {
                add(&mut record, at, RecordEvent::Missing { slot });
            }
            expect(&record, broken);
        }
    }

    #[test]
    fn a_pause_or_a_slow_clock_puts_an_answer_off_only_for_its_own_time() {
        // The fault ends after 4 s. Slot 3 has left after 1.6 s, and slot 29 after 12 s.
        let lagged = 12 * SECOND + SENDING + 5 * SECOND;
        for (kind, slot, due) in [
            ("kind = 'pause'", 3, 7 * SECOND),
            ("kind = 'clock', step_ms = 2000", 3, 7 * SECOND),
            ("kind = 'clock', step_ms = -2000", 29, lagged),
        ] {
            let mut record = bystander_suffers(&format!("{kind}, from_slot = 2, until_slot = 10"));
            // No broadcast block confirms the clock.
            let node = bystander(&record);
            for entry in record.parts[0].entries.iter_mut().filter(|it| it.node == node) {
                if let RecordEvent::Complete { repaired, .. } = &mut entry.event {
                    *repaired = true;
                }
            }
            let is_missing =
                |event: &RecordEvent| *event == RecordEvent::Missing { slot: Slot(slot) };
            record.parts[0].entries.retain(|it| {
                it.node != node || !(completes(slot)(&it.event) || is_missing(&it.event))
            });
            add(&mut record, due, RecordEvent::Missing { slot: Slot(slot) });
            assert_eq!(check(&record).silent, 0, "{kind}");
            entry(&mut record, is_missing).at += 1;
            assert_eq!(check(&record).silent, 1, "{kind}");
        }
    }

    #[test]
    fn only_a_step_that_can_skip_a_slot_puts_its_answer_off_until_the_root_passes_it() {
        for (step_ms, silent) in [(300, 1), (2000, 0)] {
            let fault =
                format!("kind = 'clock', step_ms = {step_ms}, from_slot = 2, until_slot = 10");
            let mut record = bystander_suffers(&fault);
            let node = bystander(&record);
            let missing = RecordEvent::Missing { slot: Slot(3) };
            record.parts[0]
                .entries
                .retain(|it| it.node != node || !(completes(3)(&it.event) || it.event == missing));
            for entry in record.parts[0].entries.iter_mut().filter(|it| it.node == node) {
                if matches!(entry.event, RecordEvent::Rooted { .. }) {
                    entry.at = entry.at.max(9 * SECOND);
                }
            }
            add(&mut record, 8 * SECOND, missing);
            assert_eq!(check(&record).silent, silent, "{step_ms}");
        }
    }

    #[test]
    fn reporting_a_timely_block_missing_breaks_it() {
        let mut record = quiet();
        add(&mut record, 3 * SECOND, RecordEvent::Missing { slot: Slot(0) });
        assert_eq!(expect(&record, &[Concern::Timeliness]).reported_missing, 1);
    }

    #[test]
    fn only_a_crash_or_a_pause_excuses_silence() {
        for (kind, silent) in [("crash", 0), ("pause", 0), ("cut", 1), ("disk-full", 1)] {
            let mut record = bystander_suffers(&format!("kind = '{kind}'"));
            erase(&mut record, |event| matches!(event, RecordEvent::Missing { .. }));
            assert_eq!(expect(&record, &[Concern::Timeliness][..silent]).silent, silent);
        }
    }

    #[test]
    fn a_slow_restart_is_excused_for_one_second_only() {
        let mut record = bystander_suffers("until_slot = 5");
        let (node, entries) = (bystander(&record), &mut record.parts[0].entries);
        entries.retain(|it| it.node != node || it.event != RecordEvent::Up);
        erase(&mut record, completes(7));
        expect(&record, &[]);
        erase(&mut record, completes(8));
        expect(&record, &[Concern::Timeliness]);
    }

    #[test]
    fn a_fit_leader_that_sends_nothing_makes_all_its_pairs_late() {
        let mut record = quiet();
        for entry in &mut record.parts[0].entries {
            if completes(4)(&entry.event) || entry.event == (RecordEvent::Sent { slot: Slot(4) }) {
                entry.event = RecordEvent::Missing { slot: Slot(4) };
            }
        }
        let report = expect(&record, &[Concern::Timeliness, Concern::Durability]);
        assert_eq!((report.per_block[4].pairs, report.per_block[4].on_time), (49, 0.0));
        assert_eq!(
            (report.after_last_byte_ms.p50, report.after_last_byte_ms.p99),
            (Some(90.0), None)
        );
    }
}

mod durability {
    use super::*;

    #[test]
    fn a_rooted_block_that_is_gone_after_a_restart_breaks_it_only_on_a_kept_disk() {
        for (disk, lost) in [("kept", 1), ("empty", 0), ("old", 0), ("corrupt", 0)] {
            let mut record =
                bystander_suffers(&format!("from_slot = 10, until_slot = 12, disk = '{disk}'"));
            expect(&record, &[]);
            spoil_read(&mut record, ReadReason::Restarted, None);
            assert_eq!(expect(&record, &[Concern::Durability][..lost]).lost_rooted_blocks, lost);
        }
    }

    #[test]
    fn repair_does_not_hide_a_lost_block() {
        let mut record = bystander_suffers("from_slot = 10, until_slot = 12");
        let again = entry(&mut record, completes(0)).event.clone();
        add(&mut record, 4850 * MILLI, again);
        assert_eq!(expect(&record, &[Concern::Durability]).lost_rooted_blocks, 1);
    }

    #[test]
    fn only_a_fork_that_the_root_has_passed_over_may_be_pruned() {
        let record = with_fault("{ kind = 'fork', from_slot = 10, until_slot = 13 }");
        let (loser, winner) = (block(&record, 10), block(&record, 12));
        let &(passed, _) = record.script.roots.iter().find(|(_, root)| *root == winner).unwrap();
        let durable = passed + MILLI;
        for (at, block, unsafe_prunes) in [
            (durable + 1, loser, 0),
            (durable - 1, loser, 1),
            (passed - 1, loser, 1),
            (passed + 9 * SECOND, winner, 1),
        ] {
            let mut record = record.clone();
            add(&mut record, at, RecordEvent::Pruned { block });
            let report = expect(&record, &[Concern::Durability][..unsafe_prunes]);
            assert_eq!(report.unsafe_prunes, unsafe_prunes);
        }
    }

    #[test]
    fn a_node_that_is_not_shown_to_hold_the_chain_at_the_end_breaks_it() {
        let (mut lacking, mut unread) = (quiet(), quiet());
        spoil_read(&mut lacking, ReadReason::Final, None);
        erase(&mut unread, reads(ReadReason::Final));
        for record in [lacking, unread] {
            assert_eq!(expect(&record, &[Concern::Durability]).not_caught_up, 1);
        }
    }
}

mod answers {
    use super::*;

    fn is_status(event: &RecordEvent) -> bool {
        matches!(event, RecordEvent::Status { .. })
    }

    #[test]
    fn a_node_may_be_unsure_of_a_rooted_block_but_never_deny_it() {
        for (denied, broken) in [(false, &[][..]), (true, &[Concern::Answers])] {
            let mut record = bystander_suffers("kind = 'cut', until_slot = 20");
            let block = block(&record, 2);
            add(&mut record, 4 * SECOND, RecordEvent::Lacks { block, denied });
            let report = expect(&record, broken);
            assert_eq!(report.to_string().contains("FAILED: a node gave a wrong answer"), denied);
        }
    }

    #[test]
    fn a_node_is_not_current_while_it_lacks_a_block_that_was_rooted_five_seconds_ago() {
        let (rooted_at, root) = quiet().script.roots[3];
        let parent = quiet().script.slot(root.slot).unwrap().parent;
        for (after, current, tip, wrong) in [
            (5 * SECOND, true, parent, true),
            (5 * SECOND, true, None, true),
            (5 * SECOND - 1, true, parent, false),
            (5 * SECOND, false, parent, false),
            (5 * SECOND, true, Some(root), false),
        ] {
            let mut record = bystander_suffers("kind = 'cut', until_slot = 25");
            add(
                &mut record,
                rooted_at + after,
                RecordEvent::Status { ready: false, current, lane: Lane(0), tip },
            );
            expect(&record, &[Concern::Answers][..usize::from(wrong)]);
        }
    }

    #[test]
    fn a_node_is_never_ready_while_it_lacks_a_root_that_was_named_to_it() {
        for schedule in ["", "consensus = {}"] {
            for (lacked, ready, wrong) in
                [(3, true, true), (1, true, true), (4, true, false), (3, false, false)]
            {
                let mut record = ideal::record(&format!("{QUIET}{schedule}"));
                let (at, block) = (record.script.roots[3].0, block(&record, lacked));
                add(
                    &mut record,
                    at,
                    RecordEvent::Status { ready, current: ready, lane: Lane(0), tip: None },
                );
                add(&mut record, at, RecordEvent::Lacks { block, denied: false });
                expect(&record, &[Concern::Answers][..usize::from(wrong)]);
            }
        }
    }

    #[test]
    fn a_ready_node_with_a_recent_root_must_be_current() {
        for current in [true, false] {
            let mut record = quiet();
            let (at, root) = record.script.roots[3];
            add(
                &mut record,
                at,
                RecordEvent::Status { ready: true, current, lane: Lane(0), tip: Some(root) },
            );
            expect(&record, &[Concern::Answers][..usize::from(!current)]);
        }
    }

    #[test]
    fn a_slot_that_was_never_opened_is_never_missing() {
        let mut record = ideal::record(&format!("{QUIET}consensus.sparse = true"));
        expect(&record, &[]);
        add(&mut record, 5 * SECOND, RecordEvent::Missing { slot: Slot(1) });
        expect(&record, &[Concern::Answers]);
    }

    #[test]
    fn a_node_must_end_ready_however_much_stake_is_down() {
        for down in ["34-49", "33-49"] {
            let mut record = with_fault(&format!("{{ from_slot = 20, pick = 'nodes:{down}' }}"));
            expect(&record, &[]);
            let tip = record.script.chain.last().copied();
            entry(&mut record, is_status).event =
                RecordEvent::Status { ready: false, current: false, lane: Lane(0), tip };
            expect(&record, &[Concern::Answers]);
        }
    }

    #[test]
    fn a_node_that_lacks_a_rooted_block_is_behind_and_right_not_to_be_ready_whatever_its_tip() {
        let mut record = quiet();
        let tip = Some(BlockRef::made_up(Slot(30), 0));
        entry(&mut record, is_status).event =
            RecordEvent::Status { ready: false, current: false, lane: Lane(0), tip };
        expect(&record, &[Concern::Answers]);
        spoil_read(&mut record, ReadReason::Final, None);
        expect(&record, &[Concern::Durability]);
    }

    #[test]
    fn withholders_excuse_no_node_that_is_not_ready_even_if_they_name_a_tip_that_nobody_serves() {
        // Node 0 has 66% of the stake, and the others 17%, 7%, 4%, 3%, 2% and 1%.
        let keys = QUIET.replace("count = 50, stake = 'equal'", "count = 7, stake = 'zipf:2'");
        for (withholders, is_hidden) in [(1..=2, true), (1..=2, false), (2..=4, true)] {
            let pick = format!("nodes:{}-{}", withholders.start(), withholders.end());
            let mut record = ideal::record(&format!(
                "{keys}fault = [{{ pick = 'nodes:0', until_slot = 2 }}, {{ kind = 'withhold', pick = '{pick}' }}]"
            ));
            for entry in &mut record.parts[0].entries {
                let RecordEvent::Status { ready, tip, .. } = &mut entry.event else { continue };
                *ready &= entry.node != 0;
                if is_hidden && withholders.contains(&entry.node) {
                    *tip = Some(BlockRef::made_up(Slot(30), 0));
                }
            }
            assert!(check(&record).finding_counts.contains_key(&Concern::Answers));
        }
    }

    #[test]
    fn a_simulated_node_that_was_never_asked_proves_nothing() {
        let mut record = quiet();
        erase(&mut record, is_status);
        expect(&record, &[Concern::Run]);
    }

    #[test]
    fn a_paused_node_still_owes_an_answer_for_each_slot_that_it_slept_through() {
        let mut record = bystander_suffers("kind = 'pause', from_slot = 2, until_slot = 20");
        let is_missing = |event: &RecordEvent| *event == RecordEvent::Missing { slot: Slot(3) };
        entry(&mut record, is_missing).at = 9 * SECOND;
        expect(&record, &[]);
        erase(&mut record, is_missing);
        assert_eq!(expect(&record, &[Concern::Timeliness]).silent, 1);
    }
}

mod epochs {
    use super::*;

    const BEFORE_THE_EPOCH_CAME: Micros = 7 * SECOND;
    const AFTER_THE_EPOCH_CAME: Micros = 9 * SECOND;

    /// An epoch starts at slot 10, which the bystander is given at 8 s. Former leaders usurp slots.
    fn usurped() -> Record {
        let scenario = |late: usize| {
            ideal::record(&format!(
                "{QUIET}epoch = [{{ first_slot = 10, leave = 1 }}]
                 fault = [{{ kind = 'late-epoch', pick = 'nodes:{late}', until_slot = 20 }},
                          {{ kind = 'usurp', versions = 2, pick = 'nodes:25-49' }}]"
            ))
        };
        scenario(bystander(&scenario(0)))
    }

    // Bug 3015.
    #[test]
    fn a_node_whose_epoch_is_late_owes_its_answers_within_a_second_of_getting_it() {
        for (at, broken) in [(8_900 * MILLI, &[][..]), (9_100 * MILLI, &[Concern::Timeliness])] {
            let mut record = usurped();
            entry(&mut record, |it| *it == RecordEvent::Missing { slot: Slot(10) }).at = at;
            // A root that passes the slot shows that it is over, even to a node without the epoch.
            assert_eq!(check(&record).silent, 1);
            let node = bystander(&record);
            record.parts[0].entries.retain(|it| {
                it.node != node
                    || it.at > 8 * SECOND
                    || !matches!(it.event, RecordEvent::Rooted { .. })
            });
            expect(&record, broken);
        }
        let mut record = usurped();
        erase(&mut record, |it| *it == RecordEvent::Missing { slot: Slot(10) });
        assert_eq!(check(&record).silent, 1);
    }

    #[test]
    fn a_former_leaders_block_is_wrong_whether_or_not_the_node_has_the_epoch_or_voids_it() {
        let record = usurped();
        let forged = &record.script.usurped[0];
        let (block, parent, len) = (forged.block(), forged.parent, forged.len as u64);
        let signer = record.script.test_key(forged.leader).public();
        let hash = Some(forged.versions[0].digest);
        for event in [
            RecordEvent::Complete {
                block,
                parent,
                len,
                signer,
                repaired: false,
                later_wave: false,
                stages: None,
            },
            RecordEvent::Read { block, hash, occasion: ReadReason::Usurped },
            RecordEvent::Status { ready: false, current: false, lane: Lane(0), tip: Some(block) },
        ] {
            for at in [BEFORE_THE_EPOCH_CAME, AFTER_THE_EPOCH_CAME] {
                let mut record = record.clone();
                add(&mut record, at, event.clone());
                add(&mut record, at, RecordEvent::Voided { block });
                assert_eq!(expect(&record, &[Concern::Integrity]).wrong_blocks, 1);
            }
        }
    }

    #[test]
    fn a_proof_against_a_former_leader_is_false_unless_it_is_told_as_unconfirmed() {
        let mut record = usurped();
        let forged = record.script.usurped[0].clone();
        let proof = ideal::proof(&record.script, &forged);
        let told = RecordEvent::Equivocation { slot: forged.slot, proof: Digest::of(&proof) };
        record.proofs.insert(Digest::of(&proof), proof);
        add(
            &mut record,
            BEFORE_THE_EPOCH_CAME,
            RecordEvent::UnconfirmedProof { slot: forged.slot },
        );
        expect(&record, &[]);
        for at in [BEFORE_THE_EPOCH_CAME, AFTER_THE_EPOCH_CAME] {
            let mut record = record.clone();
            add(&mut record, at, told.clone());
            assert_eq!(expect(&record, &[Concern::Equivocation]).equivocations.false_reports, 1);
        }
    }

    #[test]
    fn nodes_that_are_not_members_do_not_put_a_block_out_of_bounds() {
        let record = ideal::record(&format!(
            "{QUIET}epoch = [{{ first_slot = 15, join = 20, leave = 20 }}]"
        ));
        let report = expect(&record, &[]);
        assert!(report.per_block.iter().all(|block| block.within_bounds));
        assert_eq!(
            [report.per_block.first(), report.per_block.last()].map(|it| it.unwrap().pairs),
            [29, 29]
        );
    }

    #[test]
    fn a_joiner_must_fetch_the_blocks_from_before_it_joined() {
        let mut record =
            ideal::record(&format!("{QUIET}epoch = [{{ first_slot = 15, join = 1 }}]"));
        let first = block(&record, 0);
        record.parts[0].entries.retain(|it| {
            it.node != 49 || !matches!(it.event, RecordEvent::Read { block, .. } if block == first)
        });
        assert_eq!(expect(&record, &[Concern::Durability]).not_caught_up, 1);
    }
}

mod completeness {
    use super::*;

    #[test]
    fn a_death_or_a_fault_that_was_left_out_proves_nothing() {
        let mut died = quiet();
        add(&mut died, 30 * SECOND, RecordEvent::Died { error: "signal 11".into() });
        let mut spared = bystander_suffers("kind = 'cut'");
        erase(&mut spared, |event| matches!(event, RecordEvent::FaultBegan { .. }));
        let mut honest = with_fault("{ kind = 'bad-code', until_slot = 1 }");
        honest.parts[0].entries.retain(|it| !matches!(it.event, RecordEvent::Cheated { .. }));
        for record in [died, spared, honest] {
            expect(&record, &[Concern::Run]);
        }
    }

    /// Writes the records of two hosts, lets `spoil` change the second's text, and reads them.
    fn two_hosts(fault: &str, spoil: impl Fn(String) -> String) -> Record {
        let script = ideal::script(&format!("{QUIET}fault = [{fault}]"), 2);
        let folder = tempfile::tempdir().unwrap();
        let path = |host| folder.path().join(format!("{host}.jsonl"));
        for host in 0..2 {
            let recorder = Recorder::new(Mode::Cluster, script.clone(), host).writing(&path(host));
            ideal::act(&script, host, recorder.unwrap()).finish(script.deadline()).unwrap();
        }
        std::fs::write(path(1), spoil(std::fs::read_to_string(path(1)).unwrap())).unwrap();
        Record::read(&[folder.path()]).unwrap()
    }

    fn tear(mut text: String) -> String {
        text.truncate(text.len() - 5);
        text
    }

    #[test]
    fn the_records_of_several_hosts_merge_into_one_report() {
        let cheat = "{ kind = 'equivocate', until_slot = 1 }";
        let (merged, single) =
            (expect(&two_hosts(cheat, |text| text), &[]), check(&with_fault(cheat)));
        assert_eq!(
            (merged.per_block, merged.equivocations),
            (single.per_block, single.equivocations)
        );
    }

    #[test]
    fn a_record_that_is_missing_torn_or_short_of_a_line_proves_nothing() {
        expect(&two_hosts("", tear), &[Concern::Run]);
        expect(
            &two_hosts("", |text| text.replacen("set_root", "set_r\0\0t", 1)),
            &[Concern::Run, Concern::Durability],
        );
        let report = check(&two_hosts("", |_| String::new()));
        assert!(!report.whole && report.to_string().contains("host 1 has no record"));
    }

    #[test]
    fn a_host_that_the_scenario_kills_for_good_may_break_off() {
        let killed = "{ pick = 'hosts:1', external = true, from_slot = 25";
        let report = expect(&two_hosts(&format!("{killed} }}"), tear), &[]);
        assert!(report.to_string().contains("host 1 has a record that is cut short"));
        expect(&two_hosts(&format!("{killed}, until_slot = 28 }}"), tear), &[Concern::Run]);
    }

    #[test]
    fn a_hosts_clock_offset_is_taken_off_its_times() {
        let mut record = two_hosts("", |text| text);
        record.parts[1].entries.iter_mut().for_each(|entry| entry.at += 2 * SECOND);
        expect(&record, &[Concern::Timeliness]);
        record.parts[1].clock_offset = Some(2 * SECOND);
        assert_eq!(expect(&record, &[]).clock_offsets_ms[&1], 2000.0);
    }
}

/// A report must not read better, or worse, than the run was.
mod candour {
    use super::*;

    #[test]
    fn timeliness_is_not_tested_when_no_block_was_within_bounds() {
        let report = expect(&ideal::record(&format!("{QUIET}network.loss = 0.16")), &[]);
        assert_eq!((report.blocks, report.judged_blocks), (30, 0));
        let summary = report.to_string();
        assert!(summary.contains("timeliness    not tested"), "{summary}");
        assert!(!summary.contains("all five promises held"), "{summary}");
    }

    #[test]
    fn the_summary_says_how_few_blocks_timeliness_held_for() {
        let record = with_fault("{ kind = 'slow', loss = 0.01, count = 10, from_slot = 5 }");
        let report = expect(&record, &[]);
        assert_eq!(report.judged_blocks, 2);
        assert!(report.to_string().contains("timeliness    held (only 2 of"), "{report}");
    }

    #[test]
    fn a_slow_leader_shows_when_blocks_are_timed_from_the_last_byte() {
        let mut record = quiet();
        assert_eq!(check(&record).worst_block_within_1s_of_last_byte, 1.0);
        for entry in &mut record.parts[0].entries {
            if completes(4)(&entry.event) || entry.event == (RecordEvent::Sent { slot: Slot(4) }) {
                entry.at += SECOND;
            }
        }
        let report = expect(&record, &[]);
        assert_eq!(report.worst_block_on_time, 1.0);
        assert_eq!(report.worst_block_within_1s_of_last_byte, 0.0);
    }

    #[test]
    fn a_block_that_waits_for_its_parent_shows_in_the_time_until_it_is_connected() {
        let connects = |event: &RecordEvent| matches!(event, RecordEvent::Connected { .. });
        let mut record = quiet();
        entry(&mut record, connects).at += SECOND;
        let report = check(&record);
        assert_eq!(report.after_last_byte_ms.max, Some(90.0));
        assert_eq!((report.connected_ms.p50, report.connected_ms.max), (Some(90.0), Some(1090.0)));
        erase(&mut record, connects);
        assert_eq!(check(&record).connected_ms.max, None);
    }

    #[test]
    fn a_pair_that_needed_a_later_wave_is_counted_and_is_on_time() {
        let mut record = quiet();
        if let RecordEvent::Complete { later_wave, .. } =
            &mut entry(&mut record, completes(3)).event
        {
            *later_wave = true;
        }
        let report = expect(&record, &[]);
        assert_eq!((report.later_wave_pairs, report.per_block[3].later_wave_pairs), (1, 1));
        assert!(report.to_string().contains("1 pairs needed a later wave"), "{report}");
    }

    #[test]
    fn a_block_that_a_cut_off_leader_sent_to_nobody_does_not_lower_the_costs() {
        let record = with_fault("{ kind = 'cut', pick = 'leader', from_slot = 4, until_slot = 5 }");
        // The ideal record charges each node three times the bytes of all 30 slots.
        assert_eq!(check(&record).costs.wire_bytes_per_block_byte, Some(3.0 * 30.0 / 29.0));
    }

    #[test]
    fn bytes_to_dead_nodes_are_divided_by_the_blocks_that_those_nodes_missed() {
        assert_eq!(check(&quiet()).costs.dead_node_bytes_per_block_byte, None);
        let mut record = bystander_suffers("from_slot = 10, until_slot = 20");
        let counters =
            kestrel_scenario::record::Counters { bytes_to_dead: 5_000, ..Default::default() };
        add(&mut record, 0, RecordEvent::Counters(counters));
        assert_eq!(check(&record).costs.dead_node_bytes_per_block_byte, Some(0.5));
    }

    /// The leader of slot 4 is too slow to finish, so no node ever has that block.
    fn with_unsent_block() -> Record {
        let mut record = quiet();
        for entry in &mut record.parts[0].entries {
            match &mut entry.event {
                RecordEvent::Read { block, hash, occasion } if block.slot == Slot(4) => {
                    (*hash, *occasion) = (None, ReadReason::Final);
                }
                event if completes(4)(event) || *event == (RecordEvent::Sent { slot: Slot(4) }) => {
                    *event = RecordEvent::Missing { slot: Slot(4) };
                }
                _ => {}
            }
        }
        record
    }

    #[test]
    fn a_leader_that_never_finishes_fails_the_run_but_is_not_called_a_loss_of_data() {
        let report = expect(&with_unsent_block(), &[Concern::Timeliness, Concern::Durability]);
        assert_eq!((report.unsent_rooted_blocks, report.not_caught_up), (1, 50));
        assert!(
            report.to_string().contains("durability    UNPROVEN (no data was lost"),
            "{report}"
        );
    }

    #[test]
    fn a_node_that_was_not_read_at_the_end_fails_the_run_but_has_not_lost_data() {
        let mut record = with_unsent_block();
        record.parts[0].entries.retain(|it| {
            !matches!(it.event, RecordEvent::Read { occasion: ReadReason::Final, .. })
        });
        let report = check(&record);
        assert!(!report.data_lost && report.to_string().contains("gave no answer for"), "{report}");
        assert!(!report.promises.durability);
    }

    #[test]
    fn a_block_that_was_completed_only_after_its_last_read_fails_the_run_but_is_not_lost() {
        let mut record = with_unsent_block();
        let (block, at) = (block(&record, 9), record.script.deadline());
        let node = bystander(&record);
        record.parts[0].entries.retain(|entry| {
            let is_read = matches!(entry.event, RecordEvent::Read { block: it, .. } if it == block);
            !is_read || entry.node != node
        });
        add(&mut record, at, RecordEvent::Read { block, hash: None, occasion: ReadReason::Final });
        let is_completion = |event: &RecordEvent| matches!(event, RecordEvent::Complete { block: it, .. } if *it == block);
        entry(&mut record, is_completion).at = at + 1;
        let report = check(&record);
        assert!(!report.data_lost && !report.promises.durability && !report.passed(), "{report}");
        assert!(!report.to_string().contains("no data was lost"), "{report}");
    }

    #[test]
    fn a_slow_leader_does_not_hide_a_block_that_a_node_really_lost() {
        let mut record = with_unsent_block();
        let (block, at) = (block(&record, 9), record.script.deadline());
        add(&mut record, at, RecordEvent::Read { block, hash: None, occasion: ReadReason::Final });
        let report = check(&record);
        assert!(
            report.data_lost && report.to_string().contains("durability    BROKEN\n"),
            "{report}"
        );
    }
}
