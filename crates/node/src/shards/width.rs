//! How many shards a node takes, unless it is told.
//!
//! Each further shard costs wake-ups and shorter runs, so a node takes only as many as its cluster's largest blocks need. The
//! number holds for as long as the process runs. See journal/shards.md.

use kestrel_protocol::{Cluster, Time, UNDECLARED_LINK_MBIT, Width};
use kestrel_shred::PublicKey;

/// The bytes of blocks a second that keep a core busy, at a node that relays nothing.
const TAKEN_BY_A_CORE: f64 = 400e6;

/// The bytes a second that a core relays.
const RELAYED_BY_A_CORE: f64 = 1500e6;

/// About what a member receives, and so all members send, for each byte of a block.
const WIRE_BYTES: f64 = 1.6;

/// Shreds come in bursts, so a shard should be busy for at most this share of its time.
const BUSIEST_SHARD: f64 = 0.5;

/// The width for the node with `key`, if it may use so many `cores`.
pub fn usual_width(cluster: &Cluster, key: &PublicKey, now: Time, cores: usize) -> Width {
    let epoch = cluster.epoch_at(now);
    let Some(me) = cluster.index_of(key).and_then(|it| epoch.member(it)) else { return Width::ONE };
    let slot_bytes = (cluster.largest_block_bytes() * cluster.lanes().count()) as f64;
    let link_bytes =
        f64::from(if me.link_mbit > 0 { me.link_mbit } else { UNDECLARED_LINK_MBIT }) * 1e6 / 8.0;
    let rate = (slot_bytes / cluster.clock().slot_len.as_secs_f64()).min(link_bytes / WIRE_BYTES);
    let all_stake: f64 = epoch.members().iter().map(|it| it.stake as f64).sum();
    let copies = WIRE_BYTES * epoch.members().len() as f64 * me.stake as f64 / all_stake;
    width_for(rate, (rate * copies).min(link_bytes), cores)
}

fn width_for(taken: f64, relayed: f64, cores: usize) -> Width {
    let busy_cores = taken / TAKEN_BY_A_CORE + relayed / RELAYED_BY_A_CORE;
    let needed = ((busy_cores / BUSIEST_SHARD).ceil() as usize).min(cores).next_power_of_two();
    let most = 1 << cores.clamp(1, Width::MAX.get()).ilog2();
    Width::new(needed.min(most)).expect("it is a power of two within the limit")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_takes_what_its_blocks_need_and_its_cores_allow() {
        let width =
            |mb: f64, copies: f64, cores| width_for(mb * 1e6, mb * 1e6 * copies, cores).get();
        assert_eq!(
            [20.0, 80.0, 250.0, 600.0, 1100.0].map(|it| width(it, 1.0, 32)),
            [1, 1, 2, 4, 8]
        );
        assert_eq!([1, 2, 3, 7, 64].map(|cores| width(9000.0, 1.0, cores)), [1, 2, 2, 4, 16]);
        assert_eq!(width(20.0, 45.0, 8), 2);
    }
}
