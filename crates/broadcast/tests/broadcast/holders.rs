//! A transport's search for a peer that has its block.

use kestrel_broadcast::standalone::Event;
use kestrel_link::cluster::ValidatorFile;

use crate::net::transports::{AMPLE, Net, bytes, file};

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
