//! The bytes that a node holds while it is short of processor time: its timers run late, it reads only
//! a part of each wave, and its writes wait.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::{
    Action, Authenticator, Body, Cluster, Event, Identity, Protocol, Recovered, Route, Time,
    Uncached, Validator, ValidatorFile, ValidatorIndex,
};
use kestrel_shred::{ClusterId, SecretKey, Shredder, Slot};

const GENESIS_MS: u64 = 1_800_000_000_000;
const BLOCK_BYTES: usize = 8_000_000;
const TURN: Duration = Duration::from_millis(50);
const WRITES_TAKE: Duration = Duration::from_millis(1000);

/// What is left of 160 MB beside the program, its buffers, an archive, readers and the allocator's waste.
const ALLOWED_BYTES: u64 = 85_000_000;

/// The most heap that the protocol holds at once if it leads the slots that `leaders` gives to node 0, and how
/// many of its blocks it has sent. It is handed each three slots early.
fn most_bytes_held(leaders: &[usize]) -> (u64, usize) {
    let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
    let validators = (1000..)
        .zip(&keys)
        .map(|(port, key)| Validator::new(key.public(), 1, ([127, 0, 0, 1], port).into()));
    let file = ValidatorFile::new(ClusterId([7; 32]), GENESIS_MS, validators.collect());
    let file =
        ValidatorFile { leaders: leaders.iter().map(|&it| keys[it].public()).collect(), ..file };
    let cluster = Arc::new(Cluster::new(file).unwrap());
    let peer = Authenticator::new(&cluster, keys[1].clone());
    let block = Bytes::from(vec![7; BLOCK_BYTES]);
    let mut now = Time::from_unix_ms(GENESIS_MS - 2000);
    let identity = Identity::with_one_key(keys[0].clone(), 0);
    let mut node =
        Protocol::new(cluster.clone(), identity, Recovered::default(), Arc::new(Uncached), now)
            .unwrap();
    node.set_last_root(now, None).unwrap();
    let (mut writes, mut sent) = (VecDeque::new(), 0);
    let mut turn = |node: &mut Protocol, now: Time| {
        while let Some((_, write)) = writes.pop_front_if(|(due, _)| *due <= now) {
            node.handle_write_result(now, write, Ok(()));
        }
        while node.next_deadline() <= now {
            node.tick(now);
            while let Some(action) = node.poll_action() {
                match action {
                    Action::Write(write) => writes.push_back((now + WRITES_TAKE, write)),
                    Action::Sign(it) => node.handle_signature(now, &it, Ok(it.sign(&keys[0]))),
                    Action::Event(Event::Sent(_)) => sent += 1,
                    _ => {}
                }
            }
            while node.poll_transmit().is_some() {}
        }
    };
    let run = || {
        node.allow_signing_from(Slot(0));
        for slot in (0..16).map(Slot) {
            while now < cluster.clock().start(slot) {
                now = now + TURN;
                turn(&mut node, now);
            }
            let coming = Slot(slot.0 + 3);
            if node.begin_block(now, coming, None).is_ok() {
                let mut pieces = block.chunks(128 << 10).map(|piece| block.slice_ref(piece));
                _ = pieces.try_for_each(|piece| node.append_block(now, coming, piece));
                _ = node.finish_block(now, coming);
            }
            if cluster.leader(slot) == ValidatorIndex(1) {
                let rule = cluster.settings().coding;
                for set in
                    Shredder::new(cluster.id(), keys[1].clone(), rule, slot, None).sets(&block)
                {
                    for shred in set.shreds().take(set.header().shape.data() - 1) {
                        let body = Body::Shred(Route::LATER_WAVE, shred.into());
                        node.receive_datagrams(
                            now,
                            &[&peer.seal(ValidatorIndex(0), body).to_bytes()],
                        );
                    }
                }
            }
        }
    };
    (allocation_counter::measure(run).bytes_max, sent)
}

// Bug 48.
#[test]
fn a_starved_node_stays_within_its_memory_whichever_slots_it_leads() {
    for leaders in [&[0][..], &[0, 1], &[0, 0, 0, 0, 1, 1, 1, 1]] {
        let (held, sent) = most_bytes_held(leaders);
        assert!(held <= ALLOWED_BYTES, "{held} bytes with the leaders {leaders:?}");
        assert!(sent >= 4, "only {sent} blocks were sent");
    }
}

// Bug 203.
#[test]
#[should_panic(expected = "no room to serve from an archive")]
fn a_starved_node_has_room_to_serve_a_peer_from_its_archive() {
    // The program, its cache of blocks, the runs that it has downloaded, and what the allocator keeps.
    const BESIDE: u64 = 27_000_000 + 12_000_000 + (48 << 20) + (16 << 20);
    let (held, _) = most_bytes_held(&[0, 0, 0, 0, 1, 1, 1, 1]);
    assert!(held + BESIDE <= 160_000_000, "{held} bytes leave no room to serve from an archive");
}
