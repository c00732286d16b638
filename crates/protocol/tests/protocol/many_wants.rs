//! However many blocks are wanted that nobody has, each want gets its turn, and live blocks are still repaired (T3).

use kestrel_protocol::Counter;
use kestrel_shred::{BlockRef, Slot};

use crate::consensus_slots::{open_at, publish};
use crate::net::*;
use crate::wrong_roots::{BEHIND, gap, made_up};

fn open(net: &mut Net, slot: u64) {
    (0..=BEHIND).for_each(|node| open_at(net, node, slot, 0));
}

/// A node that has missed ten blocks, of slots before those of [`absent`].
fn behind() -> (Net, Vec<BlockRef>) {
    let (mut net, chain) = gap(1..=10, 1000);
    open(&mut net, 5000);
    net.run(6000);
    (net, chain)
}

fn absent(count: u64) -> Vec<BlockRef> {
    made_up(100..100 + count)
}

fn fetch(net: &mut Net, blocks: &[BlockRef]) {
    net.with(BEHIND, |it, now| blocks.iter().for_each(|&block| it.fetch(now, block)));
}

#[test]
fn fetches_of_absent_blocks_do_not_starve_that_of_a_block_which_the_peers_have() {
    let (mut net, chain) = behind();
    fetch(&mut net, &absent(900));
    net.run(2000);
    fetch(&mut net, &chain[..1]);
    net.run(2000);
    assert!(net.nodes[BEHIND].completed(chain[0]).is_some());
}

#[test]
fn fetches_of_absent_blocks_do_not_starve_the_repair_of_live_ones() {
    let (mut net, chain) = behind();
    fetch(&mut net, &absent(900));
    net.run(2000);
    open(&mut net, 5001);
    net.nodes[BEHIND].linked = false;
    let live = publish(&mut net, 0, 5001, chain.last().copied(), 200_000);
    net.run(100);
    net.nodes[BEHIND].linked = true;
    net.run(2000);
    assert!(net.nodes[BEHIND].completed(live).is_some());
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
fn thousands_of_made_up_parents_cost_few_requests_and_hold_up_no_true_one() {
    let (mut net, chain) = behind();
    for slot in (5002..9000).step_by(2) {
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
