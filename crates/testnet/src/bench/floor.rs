//! The floor: the CPU time of the system calls, coding and hashing that no node can avoid.
//!
//! Packets are received at their real pace. Everything else calls the libraries directly, in tight
//! loops with warm caches. No real node can match that, so the floor errs on the low side.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::hint::black_box;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use blake3::IncrementCounter;
use blake3::platform::Platform;
use kestrel_node::net::{BATCH, GsoBatch, Inbox, Socket};
use kestrel_node::store::{Access, Disk, OsDisk};
use kestrel_protocol::{MAX_DATAGRAM_BYTES, Time};
use kestrel_shred::{CodedSet, PAYLOAD_BYTES, Shape, Slab, Slot, UnsignedShredder};
use serde::Serialize;
use siphasher::sip::SipHasher24;

use super::accounts::{Account, Accounts};
use super::cpu_ms;
use super::generator::Generator;
use super::peers::Peers;
use super::stage::Stage;

/// How long the floor's node lets packets gather.
const TURN: Duration = Duration::from_millis(1);

/// The parts of the floor, in milliseconds of CPU time for each block.
#[derive(Clone, Debug, Serialize)]
pub struct Floor {
    /// Calling `recvmmsg` once a millisecond.
    pub receive_ms: f64,
    /// Calling `sendmmsg` with full batches. Shreds that arrive together leave together.
    pub send_ms: f64,
    /// Rebuilding every set from just enough of the shreds that a first wave sends.
    pub coding_ms: f64,
    /// Hashing each Merkle tree once, and computing a MAC for each shred that must be relayed and
    /// each packet that is sent.
    pub hashing_ms: f64,
    /// Checking one signature for each set.
    pub signatures_ms: f64,
    /// Appending the block with direct I/O, and syncing once.
    pub write_ms: f64,
}

impl Floor {
    /// The sum of the parts.
    pub fn total_ms(&self) -> f64 {
        let Self { receive_ms, send_ms, coding_ms, hashing_ms, signatures_ms, write_ms } = self;
        receive_ms + send_ms + coding_ms + hashing_ms + signatures_ms + write_ms
    }

    /// Measures the floor for the node of `stage` over `slots` blocks.
    pub(super) fn measure(
        stage: &Stage,
        peers: &Peers,
        slots: u64,
        dir: &Path,
    ) -> io::Result<Self> {
        let socket = Socket::bind(stage.address, 32 << 20, true)?;
        let (played, receive_ms) = receive(stage, peers, &socket, slots)?;
        let (rule, bytes) = (stage.cluster.settings().coding, stage.load.block_bytes);
        let set_bytes = bytes.min(rule.set_bytes());
        let (shape, sets) = (rule.shape(set_bytes), played.len() * bytes / set_bytes);

        let longest = vec![0; GsoBatch::MAX_DATAGRAMS * MAX_DATAGRAM_BYTES];
        let batches = Vec::from_iter(played.iter().flat_map(|it| runs(stage, it, &longest)));
        let sent_per_set = stage.timetable(Slot(0)).of_set(0, false).count();
        let duties = played.iter().map(|block| block.duties.len());
        let packets = batches.iter().map(GsoBatch::datagrams).chain(duties).sum();
        let ((sent, send_ms), _) =
            peers.listen(stage, |_| {}, || Ok(cpu_ms(|| send(&socket, &batches))))?;
        let (written, write_ms) = write(dir, slots, stage.load.slot_bytes() as usize);
        sent.and(written)?;

        let blocks = played.len() as f64;
        Ok(Self {
            receive_ms: receive_ms / blocks,
            send_ms: send_ms / blocks,
            coding_ms: (rebuild(stage, set_bytes, sent_per_set, sets) - hash(shape, sets, 0))
                .max(0.0)
                / blocks,
            hashing_ms: hash(shape, sets, packets) / blocks,
            signatures_ms: verify(stage, sets) / blocks,
            write_ms: write_ms / blocks,
        })
    }
}

/// The sends that a block's duties take, if each has all that came in one turn for one child. Rebuilt shreds count as
/// coming all at once.
fn runs<'a>(stage: &Stage, account: &Account, bytes: &'a [u8]) -> Vec<GsoBatch<'a>> {
    let mut counts = BTreeMap::<_, usize>::new();
    for duty in account.duties.values() {
        let sent_at = duty.cause.and_then(|send| account.sent_at[send].get());
        let turn = sent_at.map(|at| at.0 / TURN.as_nanos() as u64);
        duty.children.iter().for_each(|it| *counts.entry((turn, *it, duty.len)).or_default() += 1);
    }
    let runs = counts.into_iter().flat_map(|((_, child, datagram_len), count)| {
        let to = stage.cast.validators[child.get()].address;
        (0..count).step_by(GsoBatch::MAX_DATAGRAMS).map(move |sent| {
            let bytes = &bytes[..(count - sent).min(GsoBatch::MAX_DATAGRAMS) * datagram_len];
            GsoBatch { to, from: None, bytes, datagram_len }
        })
    });
    runs.collect()
}

fn receive(
    stage: &Stage,
    peers: &Peers,
    socket: &Socket,
    slots: u64,
) -> io::Result<(Vec<Arc<Account>>, f64)> {
    let done = AtomicBool::new(false);
    let drain = || {
        let mut inbox = Inbox::default();
        while !done.load(Relaxed) {
            socket.receive(&mut inbox);
            if !inbox.is_full() {
                thread::sleep(TURN);
            }
        }
    };
    thread::scope(|scope| {
        let receiver = scope.spawn(|| {
            thread::sleep(stage.cluster.clock().genesis - super::stage::now());
            cpu_ms(drain).1
        });
        let (accounts, stop) = (&Accounts::default(), &AtomicBool::new(false));
        let played = Generator { stage, peers, accounts, requests: false, rising_slots: 0, stop }
            .play(slots);
        done.store(true, Relaxed);
        let blocks = std::iter::from_fn(|| accounts.close_next(Time::NEVER));
        played.map(|()| (blocks.collect(), receiver.join().expect("no panics")))
    })
}

fn send(socket: &Socket, mut batches: &[GsoBatch]) -> io::Result<()> {
    while !batches.is_empty() {
        batches = &batches[socket.send(&batches[..batches.len().min(BATCH)])?..];
    }
    Ok(())
}

/// The time to rebuild and check so many `sets` of `len` bytes.
fn rebuild(stage: &Stage, len: usize, sent_per_set: usize, sets: usize) -> f64 {
    let (key, rule) = (&stage.cast.keys[0], stage.cluster.settings().coding);
    let set = UnsignedShredder::new(key.public(), rule, Slot(0), None).next_set(&vec![1; len]);
    let header = set.header().sign(stage.cluster.id(), key);
    let (set, shape) = (set.with_signature(header), header.shape);
    let sent = shape.indices().take(sent_per_set.max(shape.data()));
    let held = fastrand::Rng::with_seed(0).choose_multiple(sent, shape.data());
    let rebuild_one = |_| {
        let mut slab = Slab::new(shape);
        held.iter().for_each(|&index| *slab.row_mut(index) = *set.payload(index));
        assert!(CodedSet::rebuild_in_place(&header, slab, held.iter().copied()).is_ok());
    };
    cpu_ms(|| (0..sets).for_each(rebuild_one)).1
}

fn hash(shape: Shape, sets: usize, packets: usize) -> f64 {
    fn hash_each<const N: usize>(inputs: &[[u8; N]], out: &mut [u8]) {
        let inputs = Vec::from_iter(inputs);
        Platform::detect().hash_many(&inputs, &[1; 8], 0, IncrementCounter::No, 0, 1, 2, out);
        black_box(out);
    }
    let (leaves, nodes) = (vec![[1; PAYLOAD_BYTES]; shape.total()], vec![[1; 64]; shape.total()]);
    let mut out = vec![0; 32 * shape.total()];
    let all = || {
        for _ in 0..sets {
            hash_each(&leaves, &mut out);
            hash_each(&nodes, &mut out);
        }
        for _ in 0..packets {
            let mut mac = SipHasher24::new_with_key(black_box(&[1; 16]));
            mac.write(black_box(&[1; 42]));
            black_box(mac.finish());
        }
    };
    cpu_ms(all).1
}

fn verify(stage: &Stage, sets: usize) -> f64 {
    let (key, message) = (&stage.cast.keys[0], [1; 80]);
    let (public, signature) = (key.public(), key.sign(&message));
    cpu_ms(|| (0..sets).all(|_| public.verify(black_box(&message), &signature).is_ok())).1
}

/// The blocks of a slot share one sync.
fn write(dir: &Path, slots: u64, slot_bytes: usize) -> (io::Result<()>, f64) {
    const PAGE: usize = 4096;
    const APPEND: usize = 1 << 20;
    let (room, path) = (vec![1; APPEND + PAGE], dir.join("floor"));
    let aligned = &room[room.as_ptr().align_offset(PAGE)..][..APPEND];
    let write_one = || {
        let file = OsDisk.open(&path, Access::Write)?;
        for offset in (0..slot_bytes).step_by(APPEND) {
            let len = (slot_bytes - offset).next_multiple_of(PAGE).min(APPEND);
            file.write_at(&aligned[..len], offset as u64)?;
        }
        file.sync()
    };
    let mut total_ms = 0.0;
    let written = (0..slots).try_for_each(|_| {
        let (written, ms) = cpu_ms(write_one);
        total_ms += ms;
        written.and_then(|()| std::fs::remove_file(&path))
    });
    (written, total_ms)
}
