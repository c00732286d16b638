//! The bytes that a leader holds when it leads every slot, and cannot send its client's blocks in time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::{
    Action, Cluster, Identity, Protocol, Recovered, Time, Uncached, Validator, ValidatorFile,
};
use kestrel_shred::{ClusterId, SecretKey, Slot};

const GENESIS_MS: u64 = 1_800_000_000_000;
const BLOCK_BYTES: usize = 8_000_000;

/// A client may begin a block up to 1.5 s before its slot.
const EARLY: Duration = Duration::from_millis(1400);

/// What a whole node may take, also when it is overloaded.
const ALLOWED_BYTES: u64 = 160_000_000;

/// The most heap that the protocol alone holds at once, if each block is handed over early, in the
/// pieces that the gRPC client makes. Packets and writes are dropped as soon as they are produced.
fn most_bytes_held(link_mbit: u32, signer_answers: bool) -> u64 {
    let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
    let validators = (1000..).zip(&keys).map(|(port, key)| Validator {
        link_mbit,
        books_slots: false,
        ..Validator::new(key.public(), 1, ([127, 0, 0, 1], port).into())
    });
    let file = ValidatorFile::new(ClusterId([7; 32]), GENESIS_MS, validators.collect());
    let file = ValidatorFile { leaders: vec![keys[0].public()], ..file };
    let cluster = Arc::new(Cluster::new(file).unwrap());
    let block = Bytes::from(vec![7; BLOCK_BYTES]);
    let mut now = Time::from_unix_ms(GENESIS_MS - 2000);
    let identity = Identity::with_one_key(keys[0].clone(), 0);
    let mut leader =
        Protocol::new(cluster.clone(), identity, Recovered::default(), Arc::new(Uncached), now)
            .unwrap();
    leader.set_last_root(now, None).unwrap();
    let drain = |leader: &mut Protocol, now| {
        while let Some(action) = leader.poll_action() {
            match action {
                Action::Write(write) => leader.handle_write_result(now, write, Ok(())),
                Action::Sign(it) if signer_answers => {
                    leader.handle_signature(now, &it, Ok(it.sign(&keys[0])))
                }
                _ => {}
            }
        }
        while leader.poll_transmit().is_some() {}
    };
    let run = || {
        for slot in (0..30).map(Slot) {
            while now < cluster.clock().start(slot) - EARLY {
                now = now + Duration::from_millis(1);
                leader.tick(now);
                drain(&mut leader, now);
            }
            leader.allow_signing_from(Slot(0));
            // A leader that is too far behind may refuse a block.
            if leader.begin_block(now, slot, None).is_ok() {
                let mut pieces = block.chunks(128 << 10).map(|piece| block.slice_ref(piece));
                _ = pieces.try_for_each(|piece| leader.append_block(now, slot, piece));
                _ = leader.finish_block(now, slot);
                drain(&mut leader, now);
            }
        }
    };
    allocation_counter::measure(run).bytes_max
}

#[test]
fn a_leader_of_every_slot_stays_within_its_memory_while_its_link_is_slow_or_its_signer_silent() {
    let (slow_link, silent_signer) = (most_bytes_held(300, true), most_bytes_held(1000, false));
    assert!(
        slow_link.max(silent_signer) <= ALLOWED_BYTES,
        "{slow_link} bytes with a slow link, and {silent_signer} with a silent signer"
    );
}
