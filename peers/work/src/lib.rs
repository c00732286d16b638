//! The work that both sides are given, and the form in which they answer.
//!
//! The block, the slot, the loss and the delays are those of `kestrel bench`. Times are CPU ms for
//! each block, user and system, over all threads of the process.

use std::ops::Range;
use std::time::Duration;

use cpu_time::ProcessTime;
use serde::{Deserialize, Serialize};

/// The time between blocks.
pub const SLOT: Duration = Duration::from_millis(400);

/// The packets that a stage is handed at once. Agave reads its socket in batches of this many.
pub const BATCH: usize = 64;

const BLOCK_BYTES: usize = 8_000_000;
const LOSS: f64 = 0.15;

/// How long a shred takes from the leader to the node, in microseconds.
const JOURNEY_US: Range<u64> = 20_000..120_000;

/// One measurement's orders.
#[derive(Clone, Serialize, Deserialize)]
pub struct Work {
    /// Every validator's stake, most first.
    pub stakes: Vec<u64>,
    /// The rank of the measured node.
    pub node: usize,
    /// The number of blocks to measure.
    pub blocks: u64,
}

/// What each job costs by itself, with no sockets and no handing over between threads.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stages {
    pub shred: f64,
    pub verify: f64,
    pub rebuild: f64,
    pub trees: f64,
    pub store: f64,
}

impl Stages {
    /// Turns sums over `blocks` blocks into means.
    pub fn per_block(self, blocks: u64) -> Self {
        let Self { shred, verify, rebuild, trees, store } = self;
        let [shred, verify, rebuild, trees, store] =
            [shred, verify, rebuild, trees, store].map(|sum| sum / blocks as f64);
        Self { shred, verify, rebuild, trees, store }
    }
}

/// What a process cost that received, verified, relayed, rebuilt and stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Relay {
    pub cpu_ms: f64,
    /// The packets that it was sent, for each block.
    pub packets_in: usize,
    /// The packets that it relayed, for each block.
    pub packets_out: usize,
    /// The packets that its trees gave it to send and that never arrived, in all blocks together.
    pub unrelayed: usize,
    /// The blocks that it did not complete, or that read back wrong.
    pub failed_blocks: usize,
}

/// A shred that was not lost.
pub struct Arrival<S> {
    /// When it comes, counted from the start of its slot.
    pub after: Duration,
    /// The number of its set.
    pub set: usize,
    pub shred: S,
}

/// The contents of a slot's block: fresh, and not compressible.
pub fn block(slot: u64) -> Vec<u8> {
    let mut bytes = vec![0; BLOCK_BYTES];
    fastrand::Rng::with_seed(slot).fill(&mut bytes);
    bytes
}

/// What reaches a node, in order. The sets leave evenly over the slot; each shred then takes its
/// own time, or is lost.
pub fn arrivals<S: Clone>(slot: u64, sets: &[Vec<S>]) -> Vec<Arrival<S>> {
    let (mut arrivals, mut rng) = (Vec::new(), fastrand::Rng::with_seed(!slot));
    for (set, shreds) in sets.iter().enumerate() {
        let left = SLOT * (set as u32 + 1) / sets.len() as u32;
        for shred in shreds {
            if rng.f64() >= LOSS {
                let after = left + Duration::from_micros(rng.u64(JOURNEY_US));
                arrivals.push(Arrival { after, set, shred: shred.clone() });
            }
        }
    }
    arrivals.sort_by_key(|arrival| arrival.after);
    arrivals
}

/// Does `work`, and adds the CPU ms that the whole process spent meanwhile to `sum`.
pub fn charge<T>(sum: &mut f64, work: impl FnOnce() -> T) -> T {
    let start = ProcessTime::now();
    let result = work();
    *sum += start.elapsed().as_secs_f64() * 1e3;
    result
}
