//! Wall clocks that step, forward and back, while a node runs or across its start.

use kestrel_protocol::{
    Body, Counter, Event, Message, Nonce, NotCurrent, NotReady, Probe, PublishError, Request,
    Route, Time, ValidatorFile,
};
use kestrel_shred::{BlockRef, Slot};

use crate::net::{Disk, Net, bytes, file, key, ms};
use crate::traffic::shred_in;

const HOUR: i64 = 3_600_000;
const YEAR: i64 = 365 * 24 * HOUR;

/// Steps that are within a slot's live time, within a nonce's freshness, and beyond both.
const STEPS: [i64; 10] =
    [1000, -1000, 5000, -5000, 20_000, -20_000, HOUR, -HOUR, 30 * YEAR, -30 * YEAR];

/// The slots in an hour.
const HOUR_SLOTS: u64 = 9000;

fn reported_missing(net: &Net, node: usize) -> Vec<u64> {
    let slots = net.nodes[node].events.iter().filter_map(|(_, event)| match event {
        Event::Missing(slot) => Some(slot.0),
        _ => None,
    });
    slots.collect()
}

/// Has node 0 publish `slot` at once, whatever its clock says.
fn lead_now(net: &mut Net, slot: u64) -> Result<(), PublishError> {
    net.with(0, |protocol, now| {
        protocol.begin_block(now, Slot(slot), None)?;
        protocol.finish_block(now, Slot(slot))
    })
}

fn next_slot(net: &Net) -> u64 {
    net.cluster.clock().next_after(net.now).0
}

/// Node 1's clock has just been put right. Within 5 s it must have caught up, and go on as before.
fn assert_recovers(net: &mut Net, chain: &mut Vec<BlockRef>, step: i64) {
    let (from, caught_up) = (next_slot(net) + 1, chain.len());
    net.extend_chain(chain, from..from + 5);
    // Nobody fills the next slot.
    net.extend_chain(chain, from + 6..from + 11);
    net.run(200);
    assert!(net.is_ready(1), "step {step}");
    assert_eq!(net.nodes[1].protocol.tip(), chain.last().copied(), "step {step}");
    assert!(chain[caught_up..].iter().all(|&it| net.nodes[1].completed(it) == Some(false)));
    net.run(600);
    let (_, last) =
        net.nodes[1].events.iter().rfind(|(_, it)| matches!(it, Event::Missing(_))).unwrap();
    assert_eq!(*last, Event::Missing(Slot(from + 5)), "step {step}");
}

#[test]
fn a_node_works_within_5_s_of_its_clock_being_right_and_calls_no_future_slot_missing() {
    for (step, wrong_slots) in STEPS.into_iter().flat_map(|step| [(step, 5), (step, 40)]) {
        let (mut net, mut chain) = (Net::of(5), Vec::new());
        net.extend_chain(&mut chain, 0..10);
        net.set_clock(1, step);
        net.extend_chain(&mut chain, 10..10 + wrong_slots);
        net.set_clock(1, 0);
        assert_recovers(&mut net, &mut chain, step);
        for (at, event) in &net.nodes[1].events {
            let Event::Missing(slot) = event else { continue };
            assert!(*at > net.cluster.clock().end(*slot) + ms(1000), "step {step}: {slot}");
        }
        assert!(reported_missing(&net, 1).is_sorted_by(|a, b| a < b), "step {step}");
    }
}

#[test]
fn a_node_that_boots_on_a_wrong_clock_works_within_5_s_of_its_being_right() {
    for step in STEPS {
        let (mut net, mut chain) = (Net::of(5), Vec::new());
        net.extend_chain(&mut chain, 0..10);
        net.restart_with_clock(1, step);
        net.say_nothing_is_final(1..2);
        net.extend_chain(&mut chain, 10..20);
        net.set_clock(1, 0);
        assert_recovers(&mut net, &mut chain, step);
        assert!(reported_missing(&net, 1).len() <= 22, "step {step}");
    }
}

// Bug 63.
#[test]
fn a_node_that_knows_its_peers_process_clocks_is_not_current_once_its_own_is_an_hour_out() {
    for step in [HOUR, -HOUR] {
        let mut net = Net::of(5);
        let tip = net.chain(0..2, 1000)[1];
        net.run(500);
        // Nodes that start with blocks take no wall times.
        (0..5).for_each(|node| net.restart_with_clock(node, 0));
        net.say_nothing_is_final(0..5);
        net.names_roots = true;
        let tip = net.grow_for(tip, 5000);
        assert!(net.is_current(1));
        net.set_clock(1, step);
        for _ in 0..10 {
            net.run(1000);
            assert!(!net.is_current(1), "step {step}");
        }
        net.set_clock(1, 0);
        net.grow_for(tip, 4000);
        assert!(net.is_current(1), "step {step}");
    }
}

#[test]
fn a_node_whose_clock_is_an_hour_out_does_not_say_that_it_is_current() {
    for (step, why) in [(HOUR, NotCurrent::OldRoot), (-HOUR, NotCurrent::SlowClock)] {
        let mut net = Net::of(5).naming_roots();
        net.publish(9, None, b"final");
        net.run_to_slot(10);
        assert!(net.is_current(1));
        net.set_clock(1, step);
        net.run(2000);
        assert_eq!(net.currency(1), Err(why));
    }
}

#[test]
fn a_node_that_holds_blocks_is_not_ready_merely_because_its_clock_is_before_genesis() {
    let mut net = Net::of(5);
    net.chain(0..5, 100);
    net.restart_with_clock(1, -HOUR);
    net.run(2000);
    assert!(!net.nodes[1].saw(&Event::Ready));
}

#[test]
fn in_an_idle_cluster_a_brief_step_changes_no_report_and_a_lasting_one_brings_no_flood() {
    for step in [HOUR, -HOUR] {
        let mut net = Net::of(3);
        net.run_to_slot(10);
        net.set_clock(1, step);
        net.run(2000);
        net.set_clock(1, 0);
        net.run(1000);
        assert_eq!(reported_missing(&net, 1), reported_missing(&net, 2));

        let before = reported_missing(&net, 1).len();
        net.set_clock(1, step);
        net.run(10_000);
        net.set_clock(1, 0);
        net.run(5000);
        assert!(reported_missing(&net, 1).len() - before <= 15_000 / 400 + 3);
        assert_eq!(reported_missing(&net, 1).last(), reported_missing(&net, 2).last());
    }
}

#[test]
fn a_slot_signed_under_a_fast_clock_bars_only_that_slot() {
    for restart in [false, true] {
        // The whole cluster is wrong, so that the leader is ready and has peers to send to.
        let mut net = Net::of(3);
        net.run_to_slot(5);
        net.say_nothing_is_final(0..3);
        (0..3).for_each(|node| net.set_clock(node, HOUR));
        net.run_to_slot(15);
        (1..3).for_each(|node| net.nodes[node].linked = false);
        lead_now(&mut net, HOUR_SLOTS + 15).unwrap();
        net.run(10);
        // Only the record of the slot is left, and not the block.
        net.nodes[0].disk.blocks.clear();
        if restart {
            net.restart_with_clock(0, HOUR);
            net.say_nothing_is_final(0..1);
        }
        (0..3).for_each(|node| net.set_clock(node, 0));
        (1..3).for_each(|node| net.nodes[node].linked = true);
        let block = net.publish(27, None, b"on time");
        net.run(500);
        assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));

        // Nearly an hour later, the signed slot really comes.
        net.run_to_slot(40);
        net.set_clock(0, HOUR - (40 - 15) * 400);
        let slot = HOUR_SLOTS + 15;
        assert_eq!(lead_now(&mut net, slot), Err(PublishError::AlreadySigned(Slot(slot))));
        assert_eq!(lead_now(&mut net, slot + 1), Ok(()));
    }
}

#[test]
fn a_slot_that_was_signed_and_given_up_is_not_signed_again_after_a_step_back() {
    for restart in [false, true] {
        let mut net = Net::of(3);
        net.run_to_slot(5);
        net.with(0, |protocol, now| {
            protocol.begin_block(now, Slot(5), None).unwrap();
            protocol.append_block(now, Slot(5), bytes(140_000, 1).into()).unwrap();
        });
        net.run(10);
        net.with(0, |protocol, _| protocol.abort_block(Slot(5)));
        assert_eq!(net.nodes[0].count(Counter::SignedSets), 1);
        net.run_to_slot(200);
        if restart {
            net.restart_with_clock(0, 0);
            net.say_nothing_is_final(0..1);
        }
        (0..3).for_each(|node| net.set_clock(node, -200 * 400));
        net.run_to_slot(205);
        assert_eq!(lead_now(&mut net, 5), Err(PublishError::AlreadySigned(Slot(5))));
        assert_eq!(lead_now(&mut net, 6), Ok(()));
    }
}

#[test]
fn a_block_begun_under_a_fast_clock_is_given_up_and_leaves_its_slot_free() {
    let mut net = Net::of(3);
    net.run_to_slot(5);
    (0..3).for_each(|node| net.set_clock(node, 20_000));
    net.run_to_slot(15);
    lead_now(&mut net, 67).unwrap();
    (0..3).for_each(|node| net.set_clock(node, 0));
    assert!(net.nodes[0].saw(&Event::PublishFailed(Slot(67), PublishError::TooEarly(Slot(67)))));
    net.run_to_slot(68);
    assert_eq!(net.nodes[0].count(Counter::SignedSets), 0);
    assert_eq!(lead_now(&mut net, 67), Ok(()));
}

#[test]
fn a_leader_probes_ahead_of_its_slots_again_after_a_step() {
    for step in STEPS {
        let (mut net, mut chain) = (Net::of(12), Vec::new());
        net.extend_chain(&mut chain, 0..5);
        net.set_clock(0, step);
        net.run(2000);
        net.set_clock(0, 0);
        net.run_to_slot(18);
        let [maps, without_duty] =
            [Counter::RelayMaps, Counter::ValidatorsWithoutDuty].map(|it| net.nodes[0].count(it));
        net.run(2000);
        let new_maps = net.nodes[0].count(Counter::RelayMaps) - maps;
        assert!(new_maps >= 5, "step {step}");
        // No map takes anyone for down.
        let spared = net.nodes[0].count(Counter::ValidatorsWithoutDuty) - without_duty;
        assert_eq!(spared, 0, "step {step}");
    }
}

#[test]
fn nonces_from_the_future_neither_shut_their_sender_out_nor_can_be_replayed() {
    let kinds: [fn(Time) -> Message; 2] = [
        |at| Message::Probe(Nonce::at(at), Probe::default()),
        |at| Message::Request(Nonce::at(at), Request::Tail(Slot(0))),
    ];
    for message in kinds {
        let mut net = Net::of(2);
        net.nodes[1].linked = false;
        net.run_to_slot(5);
        let is_refused = |net: &mut Net, nonce| {
            let before = net.nodes[0].count(Counter::PacketReplayed);
            net.record();
            net.inject(1, 0, message(nonce).encode());
            net.recorded().is_empty() && net.nodes[0].count(Counter::PacketReplayed) > before
        };
        let early = Vec::from_iter((0..2000).map(|n| net.now + ms(20_000 + n)));
        let is_answered = |&nonce: &Time| {
            net.run(1);
            !is_refused(&mut net, nonce)
        };
        let served = Vec::from_iter(early.into_iter().filter(is_answered));
        assert!((1000..1100).contains(&served.len()));
        for _ in 0..30 {
            net.run(1000);
            let now = net.now + std::time::Duration::from_nanos(1);
            net.run(1);
            assert!(!is_refused(&mut net, now) && is_refused(&mut net, now));
            assert!(served.iter().all(|&nonce| is_refused(&mut net, nonce)));
        }
    }
}

#[test]
fn a_slot_signed_before_the_disk_was_lost_is_not_signed_again_after_a_step_back() {
    for (has_later_block, back_slots) in [(false, 8), (true, 8), (true, 60)] {
        let mut net = Net::of(3);
        net.run_to_slot(65);
        net.with(0, |protocol, now| {
            protocol.begin_block(now, Slot(65), None).unwrap();
            protocol.append_block(now, Slot(65), bytes(140_000, 1).into()).unwrap();
        });
        net.run(10);
        assert_eq!(net.nodes[0].count(Counter::SignedSets), 1);
        if has_later_block {
            net.publish(66, None, b"later");
        }
        net.run_to_slot(67);
        net.restart(0, Disk::default());
        net.say_nothing_is_final(0..1);
        // Its peers would otherwise show it the unfinished block.
        net.meddler = Box::new(|_, to, body| match shred_in(&body) {
            Some((_, place)) if to == 0 && place.slot == Slot(65) => None,
            _ => Some(body),
        });
        net.run_to_slot(72);
        assert!(net.is_ready(0));
        net.set_clock(0, -back_slots * 400);
        net.run_to_slot(65 + back_slots as u64);
        assert_eq!(
            lead_now(&mut net, 65),
            Err(PublishError::BeforeStart(Slot(65))),
            "{back_slots}"
        );
    }
}

#[test]
fn a_leader_that_boots_on_a_fast_clock_leads_within_5_s_of_its_being_right() {
    for step in [1000, 3900, 5000, 20_000, HOUR] {
        let (mut net, mut chain) = (Net::of(3), Vec::new());
        net.extend_chain(&mut chain, 0..5);
        net.run_to_slot(6);
        net.restart_with_clock(0, step);
        net.say_nothing_is_final(0..1);
        net.run_to_slot(7);
        net.set_clock(0, 0);
        net.extend_chain(&mut chain, 19..20);
    }
}

#[test]
fn a_block_signed_under_a_fast_clock_does_not_hide_that_its_leader_is_behind() {
    let leaders = vec![key(0).public(), key(1).public()];
    let mut net = Net::new(ValidatorFile { leaders, ..file([1; 4]) });
    net.run_to_slot(4);
    net.run(600);
    net.say_nothing_is_final(0..1);
    net.set_clock(0, HOUR);
    lead_now(&mut net, HOUR_SLOTS + 6).unwrap();
    net.run(500);
    assert_eq!(net.nodes[0].protocol.forks().count(), 1);
    let missed = net.publish(9, None, b"while the clock was wrong");
    net.run(10_000);
    net.nodes[0].events.clear();
    net.set_clock(0, 0);
    net.set_root(0, missed);
    net.run(3000);
    let connected = net.nodes[0].when(|event| *event == Event::Connected(missed));
    let ready = net.nodes[0].when(|event| *event == Event::Ready);
    assert!(connected.is_some() && connected <= ready, "{connected:?} {ready:?}");
}

#[test]
fn an_empty_disk_and_a_clock_far_before_genesis_do_not_make_a_node_ready() {
    for step in [-HOUR, -30 * YEAR] {
        let (mut net, mut chain) = (Net::of(5), Vec::new());
        net.extend_chain(&mut chain, 0..5);
        net.nodes[1].disk = Disk::default();
        net.restart_with_clock(1, step);
        net.run(10_000);
        assert!(!net.nodes[1].saw(&Event::Ready));
        net.set_clock(1, 0);
        net.set_root(1, chain[4]);
        assert_recovers(&mut net, &mut chain, step);
    }
}

#[test]
fn a_node_whose_clock_shows_an_unlaunched_cluster_waits_for_its_client() {
    let mut net = Net::of(5);
    // Peers answer only requests that were made after they started.
    net.now = net.now - ms(30_000);
    (0..5).for_each(|node| net.restart(node, Disk::default()));
    net.say_nothing_is_final(0..5);
    net.chain(0..5, 100);
    net.nodes[1].disk = Disk::default();
    net.restart_with_clock(1, -20_000);
    net.run(6000);
    assert_eq!(net.nodes[1].protocol.readiness(net.now), Err(NotReady::Unconfirmed));
}

#[test]
fn the_slots_that_a_wrong_clock_jumped_over_get_a_verdict_when_the_root_passes_them() {
    for step in [HOUR, -HOUR] {
        let mut net = Net::of(4);
        net.run_to_slot(1);
        net.set_clock(1, step);
        let mut chain = Vec::new();
        net.extend_chain(&mut chain, 3..4);
        net.run_to_slot(200);
        net.set_clock(1, 0);
        net.run(5000);
        let slot = next_slot(&net);
        net.extend_chain(&mut chain, slot..slot + 1);
        net.run(2000);
        net.set_root(1, chain[1]);
        let missing = reported_missing(&net, 1);
        let silent = (1..slot).filter(|slot| *slot != 3 && !missing.contains(slot));
        assert_eq!(Vec::from_iter(silent), [0; 0], "step {step}");
    }
}

#[test]
fn the_slots_that_the_root_passed_under_a_slow_clock_get_a_verdict_without_another_root() {
    let mut net = Net::of(4);
    net.run_to_slot(1);
    net.set_clock(1, -3000);
    let mut chain = Vec::new();
    net.extend_chain(&mut chain, 20..21);
    net.run(1800);
    net.set_root(1, chain[0]);
    net.run(1500);
    net.set_clock(1, 0);
    net.run(5000);
    let missing = reported_missing(&net, 1);
    assert_eq!(
        Vec::from_iter(missing.into_iter().filter(|&slot| slot <= 20)),
        Vec::from_iter(0..20)
    );
}

#[test]
fn a_fast_clock_that_no_block_contradicts_calls_slots_missing_no_faster_than_they_pass() {
    let mut net = Net::of(4);
    net.run_to_slot(1);
    net.set_clock(1, HOUR);
    net.run(8000);
    assert!(reported_missing(&net, 1).len() <= 20, "{:?}", reported_missing(&net, 1));
}

#[test]
fn a_node_whose_slow_clock_makes_it_refuse_a_root_is_not_ready_until_it_has_caught_up() {
    let mut net = Net::of(4);
    net.run_to_slot(1);
    (0..4).for_each(|node| net.set_clock(node, -20_000));
    net.run(5000);
    assert!(net.is_ready(1));
    let root = BlockRef::made_up(Slot(next_slot(&net) - 2), 1);
    net.with(1, |protocol, now| protocol.set_root(now, root).unwrap_err());
    net.run(10_000);
    assert!(!net.is_ready(1));

    (0..4).for_each(|node| net.set_clock(node, 0));
    let slot = next_slot(&net) + 5;
    net.extend_chain(&mut Vec::new(), slot..slot + 1);
    net.run(3000);
    assert!(net.is_ready(1));
}

#[test]
fn the_slot_that_is_running_when_a_fast_clock_is_put_right_gets_a_verdict() {
    let mut net = Net::of(4);
    net.run_to_slot(3);
    net.restart_with_clock(1, HOUR);
    net.run_to_slot(5);
    net.set_clock(1, 0);
    net.run(5000);
    assert!(reported_missing(&net, 1).contains(&5), "{:?}", reported_missing(&net, 1));
}

#[test]
fn a_node_that_boots_on_a_slow_clock_calls_no_slot_below_its_root_missing() {
    let mut net = Net::of(4);
    let mut chain = Vec::new();
    net.extend_chain(&mut chain, 20..22);
    net.run(5000);
    net.set_root(1, chain[1]);
    net.restart_with_clock(1, -10_000);
    net.nodes[1].events.clear();
    net.run(5000);
    assert_eq!(reported_missing(&net, 1), [0; 0]);
}

#[test]
fn a_node_that_boots_on_an_empty_disk_with_its_clock_before_genesis_is_not_ready() {
    for step in [-20_000, -HOUR] {
        let mut net = Net::of(4);
        net.extend_chain(&mut Vec::new(), 0..5);
        net.run(1000);
        net.nodes[1].disk = Default::default();
        net.nodes[1].events.clear();
        net.restart_with_clock(1, step);
        net.run(5000);
        assert!(!net.nodes[1].saw(&Event::Ready), "step {step}");
    }
}

#[test]
fn a_root_that_comes_just_after_a_fast_clock_is_put_right_leaves_no_slot_without_a_verdict() {
    let mut net = Net::of(4);
    net.run_to_slot(3);
    net.restart_with_clock(1, HOUR);
    net.run_to_slot(5);
    net.set_clock(1, 0);
    // The block comes by repair, so it does not bear the new clock out.
    net.meddler = Box::new(|_, to, body| match body {
        Body::Shred(Route::Tree(_), _) if to == 1 => None,
        body => Some(body),
    });
    let root = net.publish(7, None, b"root");
    net.set_root(1, root);
    net.run(5000);
    assert!(net.nodes[1].saw(&Event::Rooted(root)));
    assert!(reported_missing(&net, 1).contains(&6), "{:?}", reported_missing(&net, 1));
}

#[test]
fn a_node_that_took_part_in_the_launch_leads_after_a_step_though_its_peers_are_down() {
    let mut net = Net::of(4);
    net.run_to_slot(2);
    (1..4).for_each(|node| net.nodes[node].linked = false);
    net.set_clock(0, 3000);
    net.set_clock(0, 0);
    net.run_to_slot(12);
    assert!(net.is_ready(0) && !net.is_current(0));
    assert_eq!(lead_now(&mut net, 12), Ok(()));
}

#[test]
fn the_slots_of_a_pause_in_which_a_fast_clock_was_put_right_get_a_verdict() {
    let mut net = Net::of(4);
    net.run_to_slot(3);
    net.restart_with_clock(1, HOUR);
    net.run_to_slot(4);
    // No node runs while the time is moved on like this.
    net.now = net.now + ms(2400);
    net.set_clock(1, 0);
    net.run(6000);
    let missing = reported_missing(&net, 1);
    assert!((4..12).all(|slot| missing.contains(&slot)), "{missing:?}");
}

#[test]
fn a_block_that_was_on_time_by_a_slow_clock_too_delays_no_report_once_the_clock_is_right() {
    let mut net = Net::of(4);
    net.run_to_slot(5);
    net.set_clock(1, -1000);
    net.run(700);
    lead_now(&mut net, 5).unwrap();
    net.run(500);
    net.set_clock(1, 0);
    net.run(5000);
    let reported_at = |node: usize| net.nodes[node].when(|it| *it == Event::Missing(Slot(10)));
    assert_eq!(reported_at(1).unwrap(), reported_at(2).unwrap());
}

#[test]
fn a_fast_clock_that_one_early_block_confirmed_is_dropped_once_it_is_right_although_no_block_follows()
 {
    let mut net = Net::of(4);
    net.run_to_slot(1);
    (0..4).for_each(|node| net.set_clock(node, 2000));
    lead_now(&mut net, 6).unwrap();
    net.run(300);
    (0..3).for_each(|node| net.set_clock(node, 0));
    let chain = net.chain(12..15, 2000);
    net.run(300);
    assert_eq!(net.nodes[3].completed(chain[2]), Some(false), "the last block needs no repair");
    net.set_clock(3, 0);
    net.run(15_000);
    let reported_at = |node: usize| net.nodes[node].when(|it| *it == Event::Missing(Slot(30)));
    assert_eq!(reported_at(3).unwrap(), reported_at(2).unwrap());
}

#[test]
fn a_node_whose_clock_steps_while_it_is_paused_reports_the_slots_of_a_halted_chain() {
    let mut net = Net::of(4);
    net.run_to_slot(10);
    net.nodes[1].paused = true;
    net.run(12_000);
    net.nodes[1].paused = false;
    net.set_clock(1, 2000);
    net.run(20_000);
    let missing = reported_missing(&net, 1);
    assert!(missing.contains(&60));
    assert!((10..40).all(|slot| missing.contains(&slot)), "the slots of the pause are untold");
}

#[test]
fn a_long_pause_around_a_step_leaves_untold_only_what_the_step_skipped() {
    for (step, is_noticed_first) in STEPS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut net = Net::of(4);
        net.extend_chain(&mut Vec::new(), 1..10);
        if is_noticed_first {
            net.set_clock(1, step);
            net.run(600);
        }
        net.nodes[1].paused = true;
        net.run(75_000);
        net.nodes[1].paused = false;
        net.set_clock(1, step);
        net.run(5000);
        // The blocks confirmed the old clock for a minute.
        let missing = reported_missing(&net, 1);
        assert!((10..150).all(|slot| missing.contains(&slot)), "{step}: {missing:?}");
        let on_time = reported_missing(&net, 2);
        // A step that is noticed late may have come at any time since, so both clocks count for those 15 s.
        let by_both = if is_noticed_first { 0 } else { step.clamp(0, 15_000) };
        let extra = by_both as usize / 400 + 8;
        assert!(missing.len() <= on_time.len() + extra, "{step}: a flood of {}", missing.len());
        if step.abs() == 1000 {
            assert!((150..200).all(|slot| missing.contains(&slot)), "{step}: {missing:?}");
        }
    }
}

#[test]
fn a_forward_step_at_the_end_of_a_long_pause_hides_none_of_its_slots_and_brings_no_flood() {
    let mut net = Net::of(4);
    net.run_to_slot(10);
    net.nodes[1].paused = true;
    net.run(200_000);
    net.nodes[1].paused = false;
    net.set_clock(1, HOUR);
    net.run(5000);
    let missing = reported_missing(&net, 1);
    assert!((10..500).all(|slot| missing.contains(&slot)), "the slots of the pause are untold");
    assert!(missing.iter().filter(|&&slot| (510..HOUR_SLOTS + 510).contains(&slot)).count() <= 155);
}

#[test]
fn the_count_of_validators_without_duty_has_just_those_that_are_down() {
    let mut net = Net::of(12);
    net.nodes[5].linked = false;
    net.extend_chain(&mut Vec::new(), 0..5);
    net.run_to_slot(18);
    let counters = [Counter::RelayMaps, Counter::ValidatorsWithoutDuty];
    let [maps, without_duty] = counters.map(|it| net.nodes[0].count(it));
    net.run(2000);
    let [more_maps, more_without_duty] = counters.map(|it| net.nodes[0].count(it));
    assert!(more_maps >= maps + 5);
    assert_eq!(more_without_duty - without_duty, more_maps - maps);
}
