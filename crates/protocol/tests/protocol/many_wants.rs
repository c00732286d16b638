//! However many blocks are wanted that nobody has, each want gets its turn, and live blocks are still repaired (T3).

use kestrel_protocol::{Body, Counter, Route};
use kestrel_shred::{BlockRef, Slot};

use crate::consensus_slots::{open_at, publish};
use crate::net::*;
use crate::traffic::{is_tip, wave_shred};
use crate::wrong_roots::{BEHIND, gap, made_up};

fn open(net: &mut Net, slot: u64) {
    (0..=BEHIND).for_each(|node| open_at(net, node, slot, 0));
}

/// A node that has missed ten blocks, of slots before those of [`absent`]. It hears of no tip, and gets shreds only
/// by asking.
fn behind() -> (Net, Vec<BlockRef>) {
    let (mut net, chain) = gap(1..=10, 1000);
    net.meddler = Box::new(|_, to, body| {
        let is_pushed = matches!(body, Body::Shred(route, _) if route != Route::Repair);
        let is_unasked = is_pushed || wave_shred(&body).is_some() || is_tip(&body);
        (to != BEHIND || !is_unasked).then_some(body)
    });
    open(&mut net, 5000);
    net.run(6000);
    assert_eq!(net.nodes[BEHIND].completed(chain[0]), None);
    (net, chain)
}

fn absent(count: u64) -> Vec<BlockRef> {
    made_up(100..100 + count)
}

fn fetch(net: &mut Net, blocks: &[BlockRef]) {
    net.with(BEHIND, |it, now| blocks.iter().for_each(|&block| it.fetch(now, block)));
}

/// Checks that the block which `begin` returns takes at most a second longer beside 900 absent ones than alone.
fn assert_is_not_starved(begin: fn(&mut Net, &[BlockRef]) -> BlockRef) {
    let [alone, beside] = [0, 900].map(|count| {
        let (mut net, chain) = behind();
        fetch(&mut net, &absent(count));
        net.run(2000);
        let block = begin(&mut net, &chain);
        (0..10_000).step_by(100).find(|_| {
            net.run(100);
            net.nodes[BEHIND].completed(block).is_some()
        })
    });
    let alone = alone.expect("the block comes");
    assert!(beside.is_some_and(|it| it <= alone + 1000), "{beside:?} ms, against {alone}");
}

#[test]
fn fetches_of_absent_blocks_do_not_starve_that_of_a_block_which_the_peers_have() {
    assert_is_not_starved(|net, chain| {
        fetch(net, &chain[..1]);
        chain[0]
    });
}

#[test]
fn fetches_of_absent_blocks_do_not_starve_the_repair_of_live_ones() {
    assert_is_not_starved(|net, chain| {
        open(net, 5001);
        publish(net, 0, 5001, chain.last().copied(), 200_000)
    });
}

#[test]
fn each_of_thousands_of_waits_gets_its_turn() {
    let (mut net, chain) = behind();
    let awaited = [&chain[..1], &absent(1500)].concat();
    for _ in 0..60 {
        net.with(BEHIND, |it, now| {
            awaited.iter().for_each(|&block| _ = it.await_block(now, block))
        });
        net.run(1000);
    }
    assert!(net.nodes[BEHIND].completed(chain[0]).is_some());
}

#[test]
fn a_thousand_made_up_parents_cost_few_requests_and_hold_up_no_true_one() {
    let (mut net, chain) = behind();
    for slot in (5002..7000).step_by(2) {
        open(&mut net, slot);
        publish(&mut net, 0, slot, Some(BlockRef::made_up(Slot(slot - 1), 0)), 10);
        net.run(10);
    }
    net.run(20_000);
    let before = net.nodes[BEHIND].count(Counter::RepairRequests);
    net.run(10_000);
    let requests = net.nodes[BEHIND].count(Counter::RepairRequests) - before;
    assert!(requests < 4000, "{requests} requests in 10 s");

    open(&mut net, 9000);
    publish(&mut net, 0, 9000, chain.last().copied(), 10);
    net.run(3000);
    assert!(net.nodes[BEHIND].completed(chain[0]).is_some());
}
