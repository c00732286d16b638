//! A transport's search for a peer that has its block.

use kestrel_broadcast::standalone::Event;
use kestrel_link::Link;
use kestrel_link::cluster::ValidatorFile;
use kestrel_link::io::counters::Counter;
use kestrel_link::schedule::ScheduleKind;
use kestrel_link::wire::message::{Message, Request};
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::Slot;

use crate::net::transports::{AMPLE, Net, bytes, file, key};

// Bug 3000.
#[test]
fn many_small_blocks_on_slow_links_are_all_found_at_a_peer() {
    const SLOTS: u64 = 1000;
    let mut file = ValidatorFile { slot_ms: 10, max_block_bytes: 10_000, ..file([1; 4]) };
    file.validators.iter_mut().for_each(|it| it.link_mbit = 50);
    let (mut net, mut seen, mut sent) = (Net::new(file, AMPLE), 0, 0);
    for slot in 0..SLOTS + 500 {
        net.run_to_slot(slot);
        if slot < SLOTS {
            net.give(0, slot, &bytes(100, slot)).unwrap();
        }
        let leader = &mut net.nodes[0];
        for event in &leader.events[std::mem::replace(&mut seen, leader.events.len())..] {
            if let &Event::Sent(block) = event {
                leader.core.seek_holder(net.now, block);
                sent += 1;
            }
        }
    }
    let reached = net.nodes[0].events.iter().filter(|it| matches!(it, Event::Reached(_)));
    assert_eq!((sent, reached.count() as u64), (SLOTS, SLOTS));
}

/// Node 0 publishes 4 MB among nodes that declare 20 Mbit/s. Returns whether it found a peer with the block.
fn is_found_on_slow_links<const NODES: usize>() -> bool {
    let mut file = ValidatorFile { slot_ms: 400, max_block_bytes: 8_000_000, ..file([1; NODES]) };
    (file.schedule, file.leaders) = (ScheduleKind::Consensus, Vec::new());
    file.validators.iter_mut().for_each(|it| it.link_mbit = 20);
    let mut net = Net::new(file, AMPLE);
    net.run(5000);
    for node in &mut net.nodes {
        node.core.open_slot(net.now, Slot(8), key(0).public()).unwrap();
    }
    net.give(0, 8, &bytes(4_000_000, 8)).unwrap();
    let mut seen = 0;
    for _ in 0..400 {
        net.run(100);
        let leader = &mut net.nodes[0];
        for event in &leader.events[std::mem::replace(&mut seen, leader.events.len())..] {
            match *event {
                Event::Sent(block) => leader.core.seek_holder(net.now, block),
                Event::Reached(_) => return true,
                Event::Failed(..) => return false,
                _ => {}
            }
        }
    }
    panic!("the search has not ended");
}

// Bug 3721.
#[test]
fn a_block_is_not_given_up_while_slow_relays_still_send_it() {
    assert!(is_found_on_slow_links::<4>());
}

// Bug 3746.
#[test]
fn a_block_is_not_given_up_while_peers_still_repair_it() {
    assert!(is_found_on_slow_links::<10>());
}

#[test]
fn a_peer_that_asks_and_gains_nothing_does_not_keep_a_search_open() {
    let mut net = Net::new(file([1; 2]), AMPLE);
    net.run_to_slot(8);
    net.nodes[1].linked = false;
    let block = net.publish(0, 8, &bytes(10_000, 8));
    net.nodes[0].core.seek_holder(net.now, block);
    let (slot, set, held) = (block.slot, block.id.into(), ShredBitmap::default());
    for _ in 0..50 {
        net.run(100);
        let leader = net.nodes[0].core.link().me().unwrap();
        net.nodes[1].core.follow_time(net.now);
        let Link { env, out, .. } = net.nodes[1].core.link_mut();
        let request =
            Message::Request(out.nonce(env), Request::Shreds { slot, set, held, count: 1 });
        out.send_message(env, leader, &request);
        while let Some(sent) = net.nodes[1].core.link_mut().poll_transmit() {
            let datagram = net.nodes[1].core.link().authenticator().seal(leader, sent.body);
            net.nodes[0].core.receive_datagrams(net.now, &[&datagram.to_bytes()]);
        }
    }
    assert!(net.nodes[0].core.link().out.counters()[Counter::RepairsServed] > 10);
    assert!(net.nodes[0].events.iter().any(|it| matches!(it, Event::Failed(..))));
}
