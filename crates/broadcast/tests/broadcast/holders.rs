//! A transport's search for a peer that has its block.

use kestrel_broadcast::standalone::Event;
use kestrel_link::cluster::ValidatorFile;
use kestrel_link::schedule::ScheduleKind;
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

// Bug 3721.
#[test]
fn a_block_is_not_given_up_while_slow_relays_still_send_it() {
    let mut file = ValidatorFile { slot_ms: 400, max_block_bytes: 8_000_000, ..file([1; 4]) };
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
                Event::Reached(_) => return,
                Event::Failed(_, ref why) => panic!("{why}"),
                _ => {}
            }
        }
    }
    panic!("the search has not ended");
}
