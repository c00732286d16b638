//! An engine that has fallen behind, and names blocks by their ids alone (T2, T3).

use std::time::Duration;

use kestrel_protocol::{Body, Message, Request, ScheduleKind, ValidatorFile};
use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::consensus_slots::{launch, open_at, publish};
use crate::net::*;

const LAGGARD: usize = 3;
const BLOCK_BYTES: usize = 100_000;

fn slot(height: u64, round: u64) -> u64 {
    height << 16 | round
}

/// Has the first three nodes decide the next height, in its round 0.
fn decide_next(net: &mut Net, chain: &mut Vec<BlockRef>) {
    let slot = slot(chain.len() as u64 + 1, 0);
    (0..LAGGARD).for_each(|node| open_at(net, node, slot, 0));
    chain.push(publish(net, 0, slot, chain.last().copied(), BLOCK_BYTES));
}

/// Four nodes within 1 ms of each other, of which the first three decide `heights` without the laggard.
fn decided_without_the_laggard(heights: u64) -> (Net, Vec<BlockRef>) {
    let file = ValidatorFile { schedule: ScheduleKind::Consensus, leaders: vec![], ..file([1; 4]) };
    let (mut net, mut chain) = (launch(file), Vec::new());
    (net.distance, net.jitter_micros, net.nodes[LAGGARD].linked) = (|_, _| 0, 1000, false);
    for _ in 0..heights {
        decide_next(&mut net, &mut chain);
        net.run(20);
    }
    net.run(5000);
    net.restart(LAGGARD, Disk::default());
    (net, chain)
}

/// How long the laggard waits for a block.
fn await_block(net: &mut Net, id: BlockId) -> Duration {
    let began = net.now;
    while !net.with(LAGGARD, |it, now| it.await_block(now, id.into())) {
        assert!(net.now - began < ms(10_000), "the block never comes");
        net.run(1);
    }
    net.now - began
}

fn apply(net: &mut Net, id: BlockId) {
    net.set_root(LAGGARD, id.into());
    await_block(net, id);
}

#[test]
fn a_node_that_has_just_started_replays_fifty_heights_a_second() {
    let (mut net, chain) = decided_without_the_laggard(200);
    let began = net.now;
    chain.iter().for_each(|block| apply(&mut net, block.id));
    assert!(net.now - began < ms(200 * 20), "{:?}", net.now - began);
}

#[test]
fn a_peer_that_is_behind_too_does_not_slow_a_replay() {
    const OTHER_LAGGARD: usize = 2;
    let (mut net, chain) = decided_without_the_laggard(600);
    net.restart(OTHER_LAGGARD, Disk::default());
    let began = net.now;
    chain.iter().for_each(|block| apply(&mut net, block.id));
    assert!(net.now - began < ms(600 * 20), "{:?}", net.now - began);
}

#[test]
fn opening_each_decided_slot_does_not_slow_a_replay() {
    let (mut net, chain) = decided_without_the_laggard(200);
    let began = net.now;
    for block in &chain {
        open_at(&mut net, LAGGARD, block.slot.0, 0);
        await_block(&mut net, block.id);
        net.set_root(LAGGARD, block.id.into());
    }
    assert!(net.now - began < ms(200 * 20), "{:?}", net.now - began);
}

#[test]
fn a_replay_overtakes_a_chain_that_grows_by_twenty_heights_a_second() {
    let (mut net, mut chain) = decided_without_the_laggard(42);
    let (mut applied, mut named) = (0, 0);
    for millisecond in 0..6000 {
        if millisecond % 50 == 0 {
            decide_next(&mut net, &mut chain);
        }
        if let Some(&block) = chain.get(applied) {
            if named == applied {
                net.set_root(LAGGARD, block.id.into());
                named += 1;
            }
            applied += usize::from(net.with(LAGGARD, |it, now| it.await_block(now, block)));
        }
        net.run(1);
    }
    assert_eq!(applied, chain.len());
}

#[test]
fn a_block_that_is_proposed_again_is_fetched_at_once() {
    let (mut net, chain) = decided_without_the_laggard(1);
    net.run(2000);
    open_at(&mut net, LAGGARD, slot(1, 1), 1);
    let wait = await_block(&mut net, chain[0].id);
    assert!(wait < ms(30), "{wait:?}");
}

#[test]
fn an_awaited_block_that_is_still_being_broadcast_is_left_to_the_trees() {
    let (mut net, chain) = decided_without_the_laggard(1);
    apply(&mut net, chain[0].id);
    net.run(2000);
    (0..=LAGGARD).for_each(|node| open_at(&mut net, node, slot(2, 0), 0));
    net.record();
    let block = publish(&mut net, 0, slot(2, 0), Some(chain[0]), 4_000_000);
    assert!(await_block(&mut net, block.id) > ms(30));
    let is_repair = |body: &Body| {
        matches!(body, Body::Message(bytes) if matches!(
            Message::parse(bytes),
            Ok(Message::Request(_, Request::Shreds { .. } | Request::Headers { .. }))
        ))
    };
    assert!(!net.recorded().iter().any(|sent| is_repair(&sent.body)));
    assert_eq!(net.nodes[LAGGARD].completed(block), Some(false));
}

#[test]
fn an_id_is_enough_to_start_from() {
    let (mut net, chain) = decided_without_the_laggard(20);
    let id = chain[17].id;
    net.with(LAGGARD, |it, now| it.start_from(now, id.into())).unwrap();
    chain[17..].iter().for_each(|block| apply(&mut net, block.id));
    net.run(100);
    assert_eq!(net.nodes[LAGGARD].disk.chain(), chain[17..]);
    assert_eq!(net.nodes[LAGGARD].protocol.start_slot(), Slot(slot(18, 0)));
}

#[test]
fn a_replay_goes_on_after_a_slow_write_has_failed() {
    let (mut net, chain) = decided_without_the_laggard(1);
    net.nodes[LAGGARD].stalled = Some(Vec::new());
    net.set_root(LAGGARD, chain[0]);
    net.with(LAGGARD, |it, now| it.await_block(now, chain[0]));
    net.run(2000);
    net.nodes[LAGGARD].disk.full = true;
    net.unstall(LAGGARD);
    assert!(net.nodes[LAGGARD].protocol.has_disk_fault());
    net.nodes[LAGGARD].disk.full = false;
    await_block(&mut net, chain[0].id);
}

#[test]
fn every_damaged_block_is_fetched_again_during_a_halt_though_the_disk_is_slow() {
    let (mut net, chain) = decided_without_the_laggard(20);
    net.set_root(0, chain[19]);
    net.nodes[0].disk.sets.retain(|_, set| set.header().slot == chain[19].slot);
    chain[..19].iter().for_each(|&block| net.with(0, |it, now| it.handle_damage(now, block)));
    for _ in 0..100 {
        net.nodes[0].stalled = Some(Vec::new());
        net.run(200);
        net.unstall(0);
    }
    assert!(chain.iter().all(|&block| net.nodes[0].disk.read(block).is_some()));
}

// Bug 425.
#[test]
fn the_first_heights_after_a_start_do_not_wait_for_the_trees() {
    for opens_slots in [false, true] {
        let (mut net, chain) = decided_without_the_laggard(5);
        for block in chain {
            if opens_slots {
                open_at(&mut net, LAGGARD, block.slot.0, 0);
            }
            net.set_root(LAGGARD, block);
            net.run(100);
            assert_eq!(net.nodes[LAGGARD].protocol.root(), Some(block));
        }
    }
}
