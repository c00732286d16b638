//! How fast one slot's shreds may arrive at a node.
//!
//! A leader paces its waves by these rates, and every relay holds the leader to them. They follow
//! from the link that most validators declare, so all nodes agree on them.

use kestrel_shred::Slot;

use super::duty::stream_bits_per_slot;
use crate::cluster::Cluster;
use crate::rate_limiter::Rate;

/// A faster link counts as this fast, unless full blocks need more. Beyond it the limit is a
/// node's processor and socket buffer, which nobody declares.
const FASTEST_USEFUL_LINK: Rate = Rate::mbit(1000);

/// The share of a link that shreds may fill. The rest is for messages and for repair.
pub const USABLE_SHARE: f64 = 0.9;

/// The share of a link that is left for earlier slots, however large the running slot's block is.
const LEAST_SPARE_SHARE: f64 = 0.35;

/// The capacity of an ordinary validator's link, which no slot may exceed while it is running.
pub(crate) fn common_link(cluster: &Cluster, slot: Slot) -> Rate {
    let fastest = nominal_stream(cluster, slot).times(3.0).max(FASTEST_USEFUL_LINK);
    let declared = cluster.epoch(slot).common_link_mbit();
    declared.map_or(fastest, |mbit| Rate::mbit(mbit.into()).min(fastest))
}

/// What that link has left beside the running slot's first wave. Once a slot has ended, all its
/// waves together may not exceed this.
pub(crate) fn spare_rate(cluster: &Cluster, slot: Slot) -> Rate {
    let link = common_link(cluster, slot);
    let spare = link.times(USABLE_SHARE).0.saturating_sub(nominal_stream(cluster, slot).0);
    Rate(spare).max(link.times(LEAST_SPARE_SHARE))
}

/// The most that a recipient may be sent by all slots together, beside the running slot's first wave. It is
/// the spare rate and the rest of the link, so that a wave at the spare rate has some slack.
pub(crate) fn spare_capacity(cluster: &Cluster, slot: Slot) -> Rate {
    Rate(spare_rate(cluster, slot).0 + common_link(cluster, slot).times(1.0 - USABLE_SHARE).0)
}

fn nominal_stream(cluster: &Cluster, slot: Slot) -> Rate {
    let bits = stream_bits_per_slot(cluster.epoch(slot));
    Rate(bits).times(1.0 / cluster.clock().slot_len.as_secs_f64())
}
