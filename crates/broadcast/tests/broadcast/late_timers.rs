//! Nodes whose timers run late, and which therefore drop unfinished sets to save memory (O1).

use std::collections::VecDeque;

use kestrel_protocol::ValidatorFile;
use kestrel_shred::Slot;

use crate::net::{Net, bytes, file, key, ms};

// Bug 48.
#[test]
fn a_starved_leader_that_holds_unsigned_blocks_still_catches_up() {
    const MISSED: u64 = 6;
    let leaders = (0..100).map(|slot| key(usize::from(slot >= MISSED)).public()).collect();
    let mut net = Net::new(ValidatorFile { leaders, ..file(vec![1; 3]) });
    net.nodes[1].linked = false;
    let chain = net.chain(0..MISSED, 4_000_000);
    // Its signer is silent, so it holds each of its blocks until it gives that up.
    (net.nodes[1].unsigned, net.nodes[1].lateness) = (Some(VecDeque::new()), ms(30));
    net.loss = 0.3;
    let (block, mut next, back) = (bytes::Bytes::from(bytes(8_000_000, 0)), MISSED, MISSED + 8);
    for slot in MISSED..back + 20 {
        net.run_to_slot(slot);
        if slot == back {
            net.nodes[1].linked = true;
            net.set_root(1, chain[chain.len() - 1]);
        }
        next = next.max(slot);
        net.with(1, |protocol, now| {
            while protocol.begin_block(now, Slot(next), None).is_ok() {
                protocol.append_block(now, Slot(next), block.clone()).unwrap();
                protocol.finish_block(now, Slot(next)).unwrap();
                next += 1;
            }
        });
    }
    assert!(chain.iter().all(|&block| net.nodes[1].completed(block).is_some()));
}
