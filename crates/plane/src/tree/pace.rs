//! How fast one slot's shreds may arrive at a node.
//!
//! A leader paces its waves by these rates, and every relay holds the leader to them. They follow
//! from the link that most validators declare, so all nodes agree on them.

use std::time::Duration;

use kestrel_link::cluster::Cluster;
pub use kestrel_link::policy::USABLE_SHARE;
use kestrel_link::rate_limiter::Rate;
use kestrel_shred::{Shred, Slot};

use super::duty::stream_bits_per_slot;
use crate::relay::run::longest_run;

/// For traffic that lasts, a faster link counts as this fast, unless full blocks need more. Beyond it the limit is a
/// node's processor, which nobody declares. A first wave is short, and may go [faster](first_wave_link).
pub const FASTEST_USEFUL_LINK: Rate = Rate::mbit(1000);

/// The share of a link that is left for earlier slots, however large the running slot's block is.
const LEAST_SPARE_SHARE: f64 = 0.35;

/// How many sets' shreds are mixed on the leader's link, when it has the bytes for that many.
const MIXED_SETS: usize = 8;

/// The most sets in a batch of a first wave that begins with set `first`. It ends where the shared trees do (L2).
pub fn batch_room(cluster: &Cluster, first: usize) -> usize {
    let shared = cluster.settings().sets_per_tree.into();
    MIXED_SETS.next_multiple_of(shared) - first % shared
}

/// The most sets in any batch, where an ordinary member has this `link`. More than fit a run would only hold up the first.
pub fn largest_batch(cluster: &Cluster, link: Rate) -> usize {
    batch_room(cluster, 0).min(longest_run(link).max(MIXED_SETS))
}

/// The longest that a batch takes at the leader's pace, or on the leader's own link if that is slower. A node sees
/// all its sets when it begins.
pub fn time_for_a_batch(cluster: &Cluster, slot: Slot) -> Duration {
    let coding = cluster.settings().coding;
    let sets = largest_batch(cluster, common_link(cluster, slot))
        .min(coding.sets(cluster.max_block_bytes(slot)));
    let bytes = sets * coding.full().total() * Shred::MAX_BYTES;
    let (epoch, common) = (cluster.epoch(slot), common_link(cluster, slot));
    let leader = cluster.signer(slot).and_then(|key| epoch.member(cluster.index_of(key)?));
    let declared = leader.and_then(|member| epoch.credible_link(member));
    let link = declared.map_or(common, |mbit| Rate::mbit(mbit.into()).min(common));
    link.times(USABLE_SHARE).time_for(bytes)
}

/// The capacity of an ordinary validator's link.
pub fn common_link(cluster: &Cluster, slot: Slot) -> Rate {
    let fastest = full_blocks(cluster, slot).times(3.0).max(FASTEST_USEFUL_LINK);
    let declared = cluster.epoch(slot).common_link_mbit();
    declared.map_or(fastest, |mbit| Rate::mbit(mbit.into()).min(fastest))
}

/// The rate that no slot may exceed while it is running. It is above the common link only as far as every member's is.
pub fn first_wave_link(cluster: &Cluster, slot: Slot) -> Rate {
    common_link(cluster, slot).max(Rate::mbit(cluster.epoch(slot).slowest_link_mbit().into()))
}

/// What the common link has left beside the running slot's first wave. Once a slot has ended, all its
/// waves together may not exceed this.
pub fn spare_rate(cluster: &Cluster, slot: Slot) -> Rate {
    spare_on(common_link(cluster, slot), cluster, slot)
}

/// What any `link` has left beside the running slot's first wave.
pub fn spare_on(link: Rate, cluster: &Cluster, slot: Slot) -> Rate {
    let spare = link.times(USABLE_SHARE).0.saturating_sub(nominal_stream(cluster, slot).0);
    Rate(spare).max(link.times(LEAST_SPARE_SHARE))
}

/// The most that a recipient may be sent by all slots together, beside the running slot's first wave. It is
/// the spare rate and the rest of the link, so that a wave at the spare rate has some slack.
pub fn spare_capacity(cluster: &Cluster, slot: Slot) -> Rate {
    Rate(spare_rate(cluster, slot).0 + common_link(cluster, slot).times(1.0 - USABLE_SHARE).0)
}

/// The part of an ordinary link that is set aside for first waves. Lanes are uneven and seldom all full, so they are
/// given no more than a third of it together, whatever the limit on one block.
pub fn nominal_stream(cluster: &Cluster, slot: Slot) -> Rate {
    match cluster.lanes().count() {
        1 => full_blocks(cluster, slot),
        _ => Rate(common_link(cluster, slot).0 / 3).min(full_blocks(cluster, slot)),
    }
}

/// The rate of every shred of the largest block in every lane.
fn full_blocks(cluster: &Cluster, slot: Slot) -> Rate {
    let bits = stream_bits_per_slot(cluster.epoch(slot)) * cluster.lanes().count() as u64;
    Rate(bits).times(1.0 / cluster.epoch(slot).slot_len().as_secs_f64())
}
