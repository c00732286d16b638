//! Live blocks and catching up each have their share of repair's pace (T2).

use kestrel_protocol::{Body, Route};
use kestrel_shred::BlockRef;

use crate::net::*;
use crate::traffic::shred_in;

const LAGGARD: usize = 7;

/// A node on a slow link has half a minute of catching up before it, and gets new blocks only by asking.
fn far_behind() -> (Net, Vec<BlockRef>) {
    let mut net = Net::new(with_links(8, 20));
    let chain = net.chain(0..100, 250_000);
    net.run(6000);
    net.restart(LAGGARD, Disk::default());
    net.meddler = Box::new(|_, to, body| match body {
        Body::Shred(Route::Repair, _) => Some(body),
        _ => (to != LAGGARD || shred_in(&body).is_none()).then_some(body),
    });
    net.set_root(LAGGARD, chain[99]);
    net.run(5000);
    (net, chain)
}

fn publish_and_await(net: &mut Net, chain: &mut Vec<BlockRef>, len: usize) {
    let slot = net.cluster.clock().next_after(net.now).0;
    let block = net.publish(slot, chain.last().copied(), &bytes(len, slot));
    net.with(LAGGARD, |it, now| it.await_block(now, block));
    chain.push(block);
}

fn completed(net: &Net, blocks: &[BlockRef]) -> usize {
    blocks.iter().filter(|&&block| net.nodes[LAGGARD].completed(block).is_some()).count()
}

#[test]
fn an_awaited_live_block_does_not_wait_for_catching_up() {
    let (mut net, mut chain) = far_behind();
    publish_and_await(&mut net, &mut chain, 100_000);
    net.run(3000);
    assert_eq!(completed(&net, &chain[100..]), 1);
    assert!(completed(&net, &chain[..100]) < 50);
}

// Bug 3400.
#[test]
fn repair_goes_on_within_seconds_once_a_very_slow_link_has_mended() {
    for slow_slots in [16, 20, 24] {
        let mut net = Net::new(with_links(8, 100));
        let mut chain = net.chain(0..5, 300_000);
        // Behind its full link the node gets a tenth of what it is sent, and gets that late.
        let sound =
            std::mem::replace(&mut net.distance, |_, to| if to == LAGGARD { 600 } else { 20 });
        let mut rng = fastrand::Rng::with_seed(slow_slots);
        net.meddler = Box::new(move |_, to, body| {
            (to != LAGGARD || shred_in(&body).is_none() || rng.f64() < 0.1).then_some(body)
        });
        // The link stays slow for so many slots, and then until the node's grant is very low.
        let is_low = |net: &Net| {
            net.nodes[LAGGARD].protocol.link().out.law.grant().is_some_and(|it| it.0 < 5_000_000)
        };
        let mut mended = 5;
        while mended < 5 + slow_slots || !is_low(&net) {
            assert!(mended < 100, "the grant has never been very low");
            if mended % 8 != LAGGARD as u64 {
                chain.push(net.publish(mended, chain.last().copied(), &bytes(300_000, mended)));
                net.set_root(LAGGARD, chain[chain.len() - 2]);
            }
            mended += 1;
        }
        let missed = chain.len();
        (net.distance, net.meddler) = (sound, Box::new(|_, _, body| Some(body)));
        // Half of the backlog is in after 3.6 s, and all after 4 s.
        let backlog = missed - completed(&net, &chain);
        assert!(backlog >= 15, "only {backlog} blocks were missed");
        for (slots, most_left) in [(mended..mended + 9, backlog / 2), (mended + 9..mended + 10, 0)]
        {
            for slot in slots.filter(|it| it % 8 != LAGGARD as u64) {
                chain.push(net.publish(slot, chain.last().copied(), &bytes(300_000, slot)));
            }
            let left = missed - completed(&net, &chain[..missed]);
            assert!(left <= most_left, "{left} of {backlog} are left, after {slow_slots} slots");
        }
    }
}

#[test]
fn more_live_blocks_than_the_pace_can_carry_do_not_stop_catching_up() {
    let (mut net, mut chain) = far_behind();
    (0..5).for_each(|_| publish_and_await(&mut net, &mut chain, 400_000));
    let before = completed(&net, &chain[..100]);
    (0..25).for_each(|_| publish_and_await(&mut net, &mut chain, 400_000));
    // Half the pace is 625 kB of datagrams a second, which is 16 such blocks in these 10 s.
    let gained = completed(&net, &chain[..100]) - before;
    assert!(gained >= 8, "{gained} blocks");
}
