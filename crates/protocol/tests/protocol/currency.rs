//! The two facts, `ready` and `current`, on both schedules (D4).

use kestrel_protocol::{Body, Event, NotCurrent, NotReady, Route, ScheduleKind, ValidatorFile};
use kestrel_shred::{BlockRef, Slot};

use crate::consensus_slots::{launch, open_at, publish, sign};
use crate::fitness::ONE_LAPSE;
use crate::net::*;
use crate::traffic::shred_in;

pub const SCHEDULES: [ScheduleKind; 2] = [ScheduleKind::Clock, ScheduleKind::Consensus];

pub const VALIDATORS: usize = 4;

pub fn net_on(schedule: ScheduleKind) -> Net {
    net_of(ValidatorFile { schedule, ..file([1; VALIDATORS]) })
}

pub fn net_of(file: ValidatorFile) -> Net {
    if file.schedule.is_clock() { Net::new(file) } else { launch(file) }
}

/// Has node 0 publish a block when the next slot is due by the clock, on either schedule.
pub fn next_block(net: &mut Net, parent: Option<BlockRef>) -> BlockRef {
    let slot = net.cluster.clock().next_after(net.now).0;
    net.run_to_slot(slot);
    if !net.cluster.schedule().kind().is_clock() {
        let running = Vec::from_iter((0..VALIDATORS).filter(|&it| !net.nodes[it].paused));
        running.into_iter().for_each(|node| open_at(net, node, slot, 0));
    }
    publish(net, 0, slot, parent, 1000)
}

/// Adds `count` blocks. The clients of the first `told` validators name each as the root, `lag_ms` after it is sent.
pub fn finalize(net: &mut Net, chain: &mut Vec<BlockRef>, count: usize, told: usize, lag_ms: u64) {
    for _ in 0..count {
        let block = next_block(net, chain.last().copied());
        net.run(lag_ms);
        net.finalize(0..told, block);
        chain.push(block);
    }
}

fn with_a_chain(schedule: ScheduleKind) -> (Net, Vec<BlockRef>) {
    let (mut net, mut chain) = (net_on(schedule), Vec::new());
    finalize(&mut net, &mut chain, 10, VALIDATORS, 150);
    assert!((0..VALIDATORS).all(|node| net.is_current(node)));
    (net, chain)
}

// Bugs 29 and 327.
#[test]
fn a_node_on_an_old_or_empty_disk_is_not_ready_until_it_holds_the_root_that_its_client_names() {
    for (schedule, is_empty) in SCHEDULES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut net, mut chain) = with_a_chain(schedule);
        let disk = if is_empty { Disk::default() } else { net.nodes[3].disk.clone() };
        finalize(&mut net, &mut chain, 2, VALIDATORS, 150);
        net.restart(3, disk);
        net.nodes[3].linked = false;
        net.run(500);
        assert_eq!(net.readiness(3), Err(NotReady::Unconfirmed));
        net.set_root(3, chain[11]);
        net.run(500);
        assert_eq!(net.readiness(3), Err(NotReady::Behind));
        assert!(!net.nodes[3].saw(&Event::Ready) && !net.nodes[3].saw(&Event::Current));
        net.nodes[3].linked = true;
        net.run(2000);
        assert_eq!(net.nodes[3].protocol.root(), Some(chain[11]));
        // Only the clock shows that a fetched root is recent.
        assert_eq!((net.is_ready(3), net.is_current(3)), (true, schedule.is_clock()));
        finalize(&mut net, &mut chain, 1, VALIDATORS, 150);
        assert!(net.is_current(3));
    }
}

#[test]
fn neither_an_earlier_root_nor_one_that_is_given_up_makes_a_restarted_node_ready() {
    for schedule in SCHEDULES {
        let (mut net, chain) = with_a_chain(schedule);
        let winner = next_block(&mut net, Some(chain[9]));
        net.run(150);
        net.set_root(3, winner);
        net.nodes[3].linked = false;
        let loser = next_block(&mut net, Some(chain[9]));
        net.run(5000);
        net.restart(3, net.nodes[3].disk.clone());
        net.set_last_root(3, None);
        _ = net.with(3, |protocol, now| protocol.set_root(now, chain[9]));
        net.set_root(3, loser);
        net.run(5000);
        assert!(net.nodes[3].saw(&Event::RootRefused(loser)) && !net.nodes[3].saw(&Event::Ready));
        assert_eq!(net.readiness(3), Err(NotReady::Unconfirmed));
        net.set_root(3, winner);
        assert!(net.is_ready(3));
    }
}

#[test]
fn a_node_stays_current_although_every_root_is_named_before_its_block_arrives() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = (net_on(schedule), Vec::new());
        net.loss = 0.15;
        finalize(&mut net, &mut chain, 200, VALIDATORS, 0);
        assert!(net.nodes[3].saw(&Event::NotReady(NotReady::Behind)));
        (0..VALIDATORS).for_each(|node| assert_eq!(net.currency_changes(node), [Ok(())]));
    }
}

#[test]
fn a_node_becomes_current_although_it_always_lacks_the_latest_root() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = (net_on(schedule), Vec::new());
        net.distance = |_, to| if to == 3 { 500 } else { 20 };
        finalize(&mut net, &mut chain, 1, VALIDATORS, 0);
        net.nodes[3].events.clear();
        finalize(&mut net, &mut chain, 30, VALIDATORS, 0);
        assert!(!net.nodes[3].saw(&Event::Ready));
        assert_eq!(net.currency_changes(3), [Ok(())]);
    }
}

#[test]
fn a_root_that_does_not_come_ends_currency_after_a_second_however_many_others_do() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = with_a_chain(schedule);
        let absent = BlockRef::made_up(Slot(chain[9].slot.0 + 4), 1);
        net.set_root(3, absent);
        for _ in 0..2 {
            // Naming one as the last would take the absent root back.
            finalize(&mut net, &mut chain, 1, 3, 150);
            net.set_root(3, chain[chain.len() - 1]);
        }
        net.set_root(3, absent);
        net.run(199);
        assert_eq!(net.currency_changes(3), [Ok(())]);
        net.run(1);
        assert_eq!(net.currency_changes(3), [Ok(()), Err(NotCurrent::NotReady)]);
        net.set_last_root(3, chain.last().copied());
        assert!(net.is_current(3));
    }
}

#[test]
fn a_halt_ends_currency_however_often_the_root_is_named_again_and_does_not_end_readiness() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = with_a_chain(schedule);
        for second in 1..=60 {
            net.run(1000);
            net.set_root(3, chain[9]);
            assert_eq!((net.is_ready(3), net.is_current(3)), (true, second < 5));
        }
        finalize(&mut net, &mut chain, 1, VALIDATORS, 150);
        assert_eq!(net.currency_changes(3), ONE_LAPSE);
    }
}

#[test]
fn a_root_that_took_long_to_fetch_does_not_make_a_node_current() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = with_a_chain(schedule);
        net.nodes[3].linked = false;
        finalize(&mut net, &mut chain, 1, VALIDATORS, 150);
        finalize(&mut net, &mut chain, 13, 3, 150);
        net.nodes[3].linked = true;
        finalize(&mut net, &mut chain, 13, 3, 150);
        assert_eq!((net.nodes[3].protocol.root(), net.readiness(3)), (Some(chain[10]), Ok(())));
        assert!(net.currency_changes(3)[1..].iter().all(Result::is_err));
    }
}

#[test]
fn a_node_that_has_rooted_part_of_the_way_is_current_as_soon_as_it_holds_the_named_root() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = with_a_chain(schedule);
        finalize(&mut net, &mut chain, 15, 3, 150);
        let slot = net.cluster.clock().next_after(net.now);
        net.meddler = Box::new(move |_, to, body| {
            (to != 3 || shred_in(&body).is_none_or(|(_, it)| it.slot != slot)).then_some(body)
        });
        finalize(&mut net, &mut chain, 1, VALIDATORS, 150);
        net.run(1500);
        assert_eq!(net.nodes[3].protocol.root(), Some(chain[24]));
        assert!(!net.is_ready(3) && !net.is_current(3), "{schedule:?}");

        net.nodes[3].stalled = Some(Vec::new());
        net.meddler = Box::new(|_, _, body| Some(body));
        net.run(2000);
        while !net.is_ready(3) {
            net.apply_one_write(3);
        }
        assert_eq!(net.nodes[3].protocol.root(), Some(chain[24]));
        assert_eq!(net.currency(3), Ok(()), "{schedule:?}");
    }
}

// Bug 2240.
#[test]
fn a_root_that_cannot_be_stored_does_not_renew_the_age_of_one_that_was_stored_before() {
    let (mut net, mut chain) = with_a_chain(ScheduleKind::Consensus);
    finalize(&mut net, &mut chain, 15, 3, 150);
    let slot = net.cluster.clock().next_after(net.now);
    net.meddler = Box::new(move |_, to, body| {
        (to != 3 || shred_in(&body).is_none_or(|(_, it)| it.slot != slot)).then_some(body)
    });
    let withheld = next_block(&mut net, Some(chain[24]));
    net.run(150);
    net.set_root(3, withheld);
    net.run(6000);
    net.set_last_root(3, Some(chain[24]));
    assert!(net.nodes[3].saw(&Event::RootRefused(withheld)));
    let later = next_block(&mut net, Some(chain[24]));
    net.run(150);
    net.nodes[3].stalled = Some(Vec::new());
    net.finalize(3..4, later);
    net.run(500);
    assert_eq!(net.nodes[3].protocol.root(), Some(chain[24]));
    assert!(net.is_ready(3));
    assert!(!net.is_current(3));
}

#[test]
fn roots_that_have_waited_through_a_pause_do_not_make_a_node_current() {
    for schedule in SCHEDULES {
        let (mut net, mut chain) = with_a_chain(schedule);
        finalize(&mut net, &mut chain, 1, 3, 150);
        net.nodes[3].paused = true;
        finalize(&mut net, &mut chain, 50, 3, 150);
        net.nodes[3].paused = false;
        for &root in &chain[10..] {
            net.set_root(3, root);
            assert!(!net.is_current(3));
        }
        finalize(&mut net, &mut chain, 5, VALIDATORS, 150);
        assert!(net.is_current(3));
    }
}

#[test]
fn only_the_clock_can_show_that_the_root_on_a_nodes_disk_is_recent() {
    for (schedule, currency) in SCHEDULES.into_iter().zip([Ok(()), Err(NotCurrent::NoNewRoot)]) {
        let (mut net, chain) = with_a_chain(schedule);
        net.restart(3, net.nodes[3].disk.clone());
        net.set_root(3, chain[9]);
        assert_eq!((net.readiness(3), net.currency(3)), (Ok(()), currency));
        net.run(5000);
        net.restart(3, net.nodes[3].disk.clone());
        net.set_root(3, chain[9]);
        assert!(net.is_ready(3) && !net.is_current(3));
    }
}

#[test]
fn the_greatest_age_suits_long_slots_and_can_be_raised_for_slow_finality() {
    for (slot_ms, lag, set_ms, is_current) in [
        (400, 10, None, true),
        (6000, 10, None, true),
        (400, 32, None, false),
        (400, 32, Some(15_000), true),
    ] {
        let (mut net, mut chain) =
            (Net::new(ValidatorFile { slot_ms, ..file([1; 2]) }), Vec::new());
        set_ms.into_iter().for_each(|age| net.nodes[1].protocol.set_max_root_age(ms(age)));
        for slot in 0..60 {
            net.extend_chain(&mut chain, slot..slot + 1);
            chain.iter().rev().nth(lag).into_iter().for_each(|&root| net.set_root(1, root));
        }
        assert_eq!(net.currency_changes(1), [Ok(())][..usize::from(is_current)]);
    }
}

// Bug 361.
#[test]
fn an_engine_that_replays_old_decisions_does_not_make_a_node_current_that_lacks_later_ones() {
    for (schedule, fault) in SCHEDULES.into_iter().flat_map(|it| [0, 1, 2, 3, 4].map(|n| (it, n))) {
        let (mut net, mut chain) = with_a_chain(schedule);
        // These come by broadcast, but the engine hears only much later that they are final.
        finalize(&mut net, &mut chain, 2, 3, 150);
        // With fault 0 the engine opens the slots and names no roots. With fault 4 it is away, and the shreds wait.
        net.nodes[3].linked = matches!(fault, 0 | 4);
        if fault == 4 && !schedule.is_clock() {
            for slot in (chain[11].slot.0 + 1..).take(60) {
                net.run_to_slot(slot);
                (0..3).for_each(|node| open_at(&mut net, node, slot, 0));
                chain.push(publish(&mut net, 0, slot, chain.last().copied(), 1000));
            }
        } else {
            finalize(&mut net, &mut chain, 60, 3, 150);
        }
        net.nodes[3].linked = true;
        match fault {
            0 | 1 | 4 => net.nodes[3].events.clear(),
            2 => net.restart(3, net.nodes[3].disk.clone()),
            _ => net.restart(3, Disk::default()),
        }
        for &old in &chain[10..30] {
            if !schedule.is_clock() && old.slot.0 % 2 == 0 {
                open_at(&mut net, 3, old.slot.0, 0);
            }
            net.set_root(3, old);
            for _ in 0..500 {
                let lacks_nothing = net.nodes[3].protocol.tip() == chain.last().copied();
                assert!(lacks_nothing || !net.is_current(3), "{schedule:?}, fault {fault}");
                net.run(1);
            }
        }
        assert_eq!(net.nodes[3].protocol.root(), Some(chain[29]));
        assert!(!net.nodes[3].saw(&Event::Current), "{schedule:?}, fault {fault}");
        finalize(&mut net, &mut chain, 10, VALIDATORS, 150);
        assert!(net.is_current(3));
    }
}

#[test]
fn a_node_that_has_to_fetch_every_block_is_current_if_each_root_is_named_as_the_last() {
    let (mut net, mut chain) = with_a_chain(ScheduleKind::Consensus);
    net.meddler = Box::new(|_, to, body| match body {
        Body::Shred(Route::Repair, _) => Some(body),
        _ => (to != 3 || shred_in(&body).is_none()).then_some(body),
    });
    for (is_last, is_current) in [(false, false), (true, true)] {
        for _ in 0..5 {
            finalize(&mut net, &mut chain, 1, 3, 2500);
            let root = chain[chain.len() - 1];
            assert_eq!(net.nodes[3].completed(root), Some(true));
            if is_last { net.set_last_root(3, Some(root)) } else { net.set_root(3, root) }
        }
        assert_eq!(net.is_current(3), is_current);
    }
}

#[test]
fn a_root_that_needed_repair_makes_a_node_current_once_it_is_named_as_the_last() {
    let (mut net, mut chain) = with_a_chain(ScheduleKind::Consensus);
    net.run(15_000);
    let mut has_one = false;
    net.meddler = Box::new(move |_, to, body| match body {
        Body::Shred(Route::Repair, _) => Some(body),
        Body::Shred(..) if to == 3 && !std::mem::replace(&mut has_one, true) => Some(body),
        _ => (to != 3 || shred_in(&body).is_none()).then_some(body),
    });
    let slot = net.cluster.clock().next_after(net.now).0;
    (0..VALIDATORS).for_each(|node| open_at(&mut net, node, slot, 0));
    let root = publish(&mut net, 0, slot, chain.pop(), 100_000);
    net.run(2500);
    assert_eq!((net.nodes[3].completed(root), net.is_current(3)), (Some(true), false));
    net.set_last_root(3, Some(root));
    assert!(net.is_current(3));
}

// Bug 362.
#[test]
fn a_peer_that_sends_an_old_block_again_does_not_make_a_replaying_node_current() {
    let (mut net, mut chain) = with_a_chain(ScheduleKind::Consensus);
    net.nodes[3].linked = false;
    finalize(&mut net, &mut chain, 60, 3, 150);
    net.restart(3, net.nodes[3].disk.clone());
    let slot = chain[10].slot.0;
    open_at(&mut net, 3, slot, 0);
    let sets = sign(&net, 0, slot, Some(chain[9]), &bytes(1000, slot));
    sets[0].shreds().for_each(|it| net.inject(0, 3, Body::Shred(Route::LATER_WAVE, it.into())));
    net.set_root(3, chain[10]);
    assert_eq!(net.nodes[3].protocol.root(), Some(chain[10]));
    assert!(!net.is_current(3), "an old block passes for a broadcast");
}

#[test]
fn a_leader_that_builds_on_a_replayed_root_does_not_make_the_node_current() {
    let (mut net, mut chain) = with_a_chain(ScheduleKind::Consensus);
    finalize(&mut net, &mut chain, 1, 3, 150);
    net.nodes[3].linked = false;
    finalize(&mut net, &mut chain, 60, 3, 150);
    let slot = net.cluster.clock().next_after(net.now).0;
    open_at(&mut net, 3, slot, 0);
    let sets = sign(&net, 0, slot, Some(chain[10]), &bytes(1000, slot));
    sets[0].shreds().for_each(|it| net.inject(0, 3, Body::Shred(Route::LATER_WAVE, it.into())));
    net.set_root(3, chain[10]);
    assert_eq!(net.nodes[3].protocol.tip().map(|tip| tip.slot), Some(Slot(slot)));
    assert_eq!((net.readiness(3), net.currency(3)), (Ok(()), Err(NotCurrent::OldRoot)));
}

#[test]
fn a_root_that_is_named_again_as_the_last_is_as_old_as_its_first_naming() {
    for (wait_ms, currency) in [(100, Ok(())), (5000, Err(NotCurrent::OldRoot))] {
        let (mut net, mut chain) = with_a_chain(ScheduleKind::Consensus);
        net.run(6000);
        net.nodes[3].linked = false;
        finalize(&mut net, &mut chain, 1, 3, 150);
        net.set_root(3, chain[10]);
        net.run(wait_ms);
        net.set_last_root(3, Some(chain[10]));
        net.nodes[3].linked = true;
        net.run(3000);
        assert_eq!((net.nodes[3].protocol.root(), net.currency(3)), (Some(chain[10]), currency));
    }
}

#[test]
fn failed_views_do_not_end_currency_while_the_root_moves_two_blocks_behind_the_tip() {
    let (mut net, mut chain) = with_a_chain(ScheduleKind::Consensus);
    finalize(&mut net, &mut chain, 2, 0, 150);
    for _ in 0..5 {
        net.run(2400);
        finalize(&mut net, &mut chain, 1, 0, 150);
        net.finalize(0..VALIDATORS, chain[chain.len() - 3]);
    }
    (0..VALIDATORS).for_each(|node| assert_eq!(net.currency_changes(node), [Ok(())]));
}

// Bug 713.
#[test]
fn a_node_whose_slow_clock_makes_late_roots_look_young_is_not_current() {
    let (mut net, mut chain) = with_a_chain(ScheduleKind::Clock);
    let set_clock = |net: &mut Net, by| {
        net.with(3, |it, now| it.set_wall_offset(now, kestrel_protocol::WallOffset::from_ms(by)))
    };
    set_clock(&mut net, -8000);
    finalize(&mut net, &mut chain, 20, 3, 150);
    for late in 10..60 {
        finalize(&mut net, &mut chain, 1, 3, 150);
        net.set_root(3, chain[late]);
        assert!(!net.is_current(3), "it lacks a block that has been final for 8 s");
    }
    net.run(1000);
    assert!((0..3).all(|node| net.is_current(node)));
    assert_eq!(net.nodes[3].protocol.currency(net.now), Err(NotCurrent::SlowClock));
    set_clock(&mut net, 0);
    finalize(&mut net, &mut chain, 8, VALIDATORS, 150);
    assert!(net.is_current(3));
}
