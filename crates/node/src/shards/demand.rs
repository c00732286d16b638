//! Whether the blocks that are passing need several shards, and how many a node then takes.
//!
//! Several shards cost wake-ups and shorter runs, which is two fifths more for small blocks. So a node begins with one. Once that
//! is not enough, it takes as many as its cluster's largest blocks need, and keeps them. See journal/shards.md.

use std::time::Duration;

use kestrel_protocol::{Cluster, Counter, Counters, Time, UNDECLARED_LINK_MBIT, Width};
use kestrel_shred::{PAYLOAD_BYTES, PublicKey};

/// The bytes of blocks a second that keep a core busy, at a node that relays nothing.
const TAKEN_BY_A_CORE: f64 = 400e6;

/// The bytes a second that a core relays.
const RELAYED_BY_A_CORE: f64 = 1500e6;

/// About what a member receives, and so all members send, for each byte of a block.
const WIRE_BYTES: f64 = 1.6;

/// Shreds come in bursts, so a shard should be busy for at most this share of its time.
const BUSIEST_SHARD: f64 = 0.5;

/// One shard is not enough once its work has run this far ahead of that share. A block of 32 MB does not do that.
const LONGEST_LEAD: Duration = Duration::from_millis(400);

/// The shards that it takes to take and relay so many bytes a second, or the seconds that one needs for so many bytes.
fn shards_for(taken: f64, relayed: f64) -> f64 {
    (taken / TAKEN_BY_A_CORE + relayed / RELAYED_BY_A_CORE) / BUSIEST_SHARD
}

/// Follows the work of the one shard. Only shreds that were of use count, so no flood can make a node take more.
#[derive(Default)]
pub(super) struct Demand {
    counted: [u64; 2],
    done_at: Time,
}

impl Demand {
    pub(super) fn is_too_high(&mut self, now: Time, counters: &Counters) -> bool {
        let counted = [Counter::PacketShredNew, Counter::RelayedPackets].map(|it| counters[it]);
        let before = std::mem::replace(&mut self.counted, counted);
        let [taken, relayed] =
            [0, 1].map(|it| (counted[it] - before[it]) as f64 * PAYLOAD_BYTES as f64);
        self.done_at = self.done_at.max(now) + Duration::from_secs_f64(shards_for(taken, relayed));
        self.done_at - now > LONGEST_LEAD
    }
}

/// The most shards that the node with `key` has a use for, if it may use so many `cores`.
pub fn usual_width(cluster: &Cluster, key: &PublicKey, now: Time, cores: usize) -> Width {
    let epoch = cluster.epoch_at(now);
    let Some(me) = cluster.index_of(key).and_then(|it| epoch.member(it)) else { return Width::ONE };
    let slot_bytes = (cluster.largest_block_bytes() * cluster.lanes().count()) as f64;
    let link_mbit = if me.link_mbit > 0 { me.link_mbit } else { UNDECLARED_LINK_MBIT };
    let link_bytes = f64::from(link_mbit) * 1e6 / 8.0;
    let rate = (slot_bytes / cluster.clock().slot_len.as_secs_f64()).min(link_bytes / WIRE_BYTES);
    let all_stake: f64 = epoch.members().iter().map(|it| it.stake as f64).sum();
    let copies = WIRE_BYTES * epoch.members().len() as f64 * me.stake as f64 / all_stake;
    // At high rates the caps on duty leave even a small stake an even share.
    width_for(rate, (rate * copies.max(WIRE_BYTES)).min(link_bytes), cores)
}

fn width_for(taken: f64, relayed: f64, cores: usize) -> Width {
    let least = shards_for(taken, relayed);
    // A batch of sets is all in one shard, so several are never evenly busy.
    let needed = if least > 1.0 { (2.0 * least).ceil() as usize } else { 1 };
    let needed = needed.min(cores).next_power_of_two();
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
            [1, 1, 4, 8, 16]
        );
        assert_eq!([1, 2, 3, 7, 64].map(|cores| width(9000.0, 1.0, cores)), [1, 2, 2, 4, 16]);
        assert_eq!(width(20.0, 45.0, 8), 4);
    }

    /// After how many ms one shard is not enough for blocks of so many MB, which come at once and are relayed twice.
    fn outgrown_after(block_mb: usize, slot_ms: u64) -> Option<u64> {
        let (mut demand, mut counters) = (Demand::default(), Counters::default());
        (0..60_000).step_by(slot_ms as usize).find(|&at| {
            counters.add(Counter::PacketShredNew, block_mb * 1000);
            counters.add(Counter::RelayedPackets, block_mb * 2000);
            demand.is_too_high(Time::from_unix_ms(at), &counters)
        })
    }

    #[test]
    fn only_a_lasting_stream_of_over_about_130_mb_a_second_outgrows_one_shard() {
        assert_eq!([outgrown_after(32, 400), outgrown_after(4, 50)], [None; 2]);
        assert!(outgrown_after(8, 50).is_some_and(|it| it < 2000));
        assert!(outgrown_after(8, 13).is_some_and(|it| it < 200));
    }
}
