//! A transport that fetches what it has missed, before its peers forget it.

use kestrel_broadcast::standalone::Event;
use kestrel_link::cluster::ValidatorFile;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{BlockRef, Slot};

use crate::net::transports::{Net, bytes, file};

const BEHIND: usize = 3;
const BLOCK_BYTES: usize = 100_000;
const SLOT_MS: u64 = 25;
const SLOTS_A_SECOND: u64 = 1000 / SLOT_MS;

/// Publishes in each of these slots. For 25 ms of every 100 one node does not read its socket, as if a neighbour had its
/// processor, and it then needs 5 ms to empty it.
fn run(net: &mut Net, slots: std::ops::Range<u64>) {
    let mut emptied = net.now;
    for slot in slots {
        net.run_to_slot(slot);
        net.give(0, slot, &bytes(BLOCK_BYTES, slot)).unwrap();
        for millis in 0..SLOT_MS {
            net.run(1);
            let core = &mut net.nodes[BEHIND].core;
            core.tick(net.now);
            match (slot % 4, millis) {
                (0, _) => emptied = net.now - ms(millis),
                (1, ..5) => core.link_mut().note_unread(emptied),
                _ => core.link_mut().note_unread(Time::NEVER),
            }
        }
    }
}

/// Has a node miss 4 s of blocks, which its peers keep for `kept_s`, and ask for them all. Returns those that have not
/// come after `wait_s`.
fn missing_after(link_mbit: u32, kept_s: u64, wait_s: u64) -> Vec<Slot> {
    let mut file =
        ValidatorFile { slot_ms: SLOT_MS as _, max_block_bytes: BLOCK_BYTES as _, ..file([1; 4]) };
    file.validators.iter_mut().for_each(|it| it.link_mbit = link_mbit);
    let mut net = Net::new(file, (kept_s * SLOTS_A_SECOND) as usize * BLOCK_BYTES);
    let missed = SLOTS_A_SECOND..5 * SLOTS_A_SECOND;
    run(&mut net, 0..missed.start);
    net.nodes[BEHIND].linked = false;
    run(&mut net, missed.clone());
    net.nodes[BEHIND].linked = true;
    let sent = net.nodes[0].events.iter().filter_map(|event| match *event {
        Event::Sent(block) if missed.contains(&block.slot.0) => Some(block),
        _ => None,
    });
    let mut blocks: Vec<BlockRef> = sent.collect();
    assert!(blocks.len() > 150);
    for &block in &blocks {
        net.now = Time(net.now.0 + 1);
        net.nodes[BEHIND].core.fetch(net.now, block).unwrap();
    }
    run(&mut net, missed.end..missed.end + wait_s * SLOTS_A_SECOND);
    blocks.retain(|&block| net.nodes[BEHIND].deliveries(block).is_empty());
    blocks.iter().map(|block| block.slot).collect()
}

// Bug 2002.
#[test]
fn a_transport_that_shares_its_processor_catches_up_faster_than_the_stream() {
    assert_eq!(missing_after(300, 20, 4), []);
}

// Bug 2002.
#[test]
fn a_transport_fetches_first_what_its_peers_will_forget_first() {
    assert_eq!(missing_after(150, 6, 6), []);
}
