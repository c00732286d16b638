//! The rate of the stream of shreds, and of the links that carry it.

use kestrel_protocol::{Cluster, ENVELOPE_BYTES, Member};
use kestrel_scenario::link::OVERHEAD_BYTES;
use kestrel_shred::{Shape, Shred};

/// A member's link in Mbit/s.
pub(crate) fn capacity(member: &Member) -> f64 {
    if member.link_mbit == 0 { f64::INFINITY } else { member.link_mbit.into() }
}

/// One copy of every block.
pub(crate) struct Stream {
    /// The shapes of a block's sets, and how many it has of each.
    pub sets: Vec<(Shape, f64)>,
    /// A block's UDP payloads.
    pub bytes: f64,
    /// What it takes of a link.
    pub mbit: f64,
}

impl Stream {
    pub fn new(cluster: &Cluster, block_bytes: usize) -> Self {
        let rule = cluster.settings().coding;
        let last = rule.shape(block_bytes % rule.set_bytes());
        let mut sets = vec![(rule.full(), (rule.sets(block_bytes) - 1) as f64), (last, 1.0)];
        sets.retain(|&(_, count)| count > 0.0);
        let with = |overhead: usize| {
            let set = |shreds: usize| shreds * (overhead + Shred::len_in_set_of(shreds));
            sets.iter().map(|(shape, count)| count * set(shape.total()) as f64).sum::<f64>()
        };
        let bits = 8.0 * with(ENVELOPE_BYTES + OVERHEAD_BYTES);
        let mbit = bits / cluster.clock().slot_len.as_micros() as f64;
        Self { bytes: with(ENVELOPE_BYTES), mbit, sets }
    }
}
