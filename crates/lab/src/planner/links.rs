//! The bandwidth that each validator needs, while full blocks flow.
//!
//! Rates count shreds with their IPv4 and UDP headers. Probes, relay maps, shortcuts and repair
//! come on top.

use kestrel_protocol::{Cluster, ENVELOPE_BYTES, Member};
use kestrel_shred::{PublicKey, Shape, Shred};
use serde::Serialize;

use super::Conditions;
use super::layout::{Slot, epoch, shuffled};
use super::risk::Outage;
use crate::link::OVERHEAD_BYTES;

/// A member's link in Mbit/s.
pub(super) fn capacity(member: &Member) -> f64 {
    if member.link_mbit == 0 { f64::INFINITY } else { member.link_mbit.into() }
}

/// One copy of every block.
pub(super) struct Stream {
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

/// What one validator needs, in Mbit/s.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Need {
    /// Who it is.
    pub key: PublicKey,
    /// Its stake.
    pub stake: u64,
    /// The link that it has declared; 0 is unlimited.
    pub link_mbit: u32,
    /// To receive: one copy of every shred, and the second copies of those that it heads.
    pub in_mbit: f64,
    /// To relay, when everyone is up and no one is taken to be far.
    pub out_mbit: f64,
    /// To relay at worst: when it is near the leader, and others are down.
    pub peak_out_mbit: f64,
    /// To lead. With twice this, it sends every shred a second time.
    pub leading_mbit: f64,
    /// Whether its link is below any of these.
    pub too_slow: bool,
}

impl Need {
    /// The least link that is not too slow.
    pub fn most_mbit(&self) -> f64 {
        self.in_mbit.max(self.peak_out_mbit).max(self.leading_mbit)
    }
}

/// Every validator's needs, most stake first.
pub(super) fn needs<'a>(cluster: &'a Cluster, conditions: &Conditions) -> Vec<Need> {
    let (stream, calm) = (Stream::new(cluster, conditions.block_bytes), Slot::new(cluster, 0, []));
    // Leaders have no duty, so every slot is also laid out with the least stake leading.
    let least = epoch(cluster).staked().len() - 1;
    let both_ways = |slot: &Slot<'a>| {
        [Slot { leader: least, next_leader: least, ..slot.clone() }, slot.clone()]
    };
    let usual = both_ways(&calm).map(|slot| slot.layout(Vec::new()));
    let (mut busy, order) = (Vec::new(), shuffled(calm.members.len(), "far"));
    for slot in Outage::all(cluster, conditions).iter().flat_map(|it| both_ways(&it.slot)) {
        // Whoever is far in one of these orders is near in the other.
        busy.push(slot.layout(slot.far(order.iter().copied())));
        busy.push(slot.layout(slot.far(order.iter().copied().rev())));
    }
    let need = |(rank, member): (usize, &Member)| {
        let usual = &usual[usize::from(rank == least)];
        let layouts = || busy.iter().chain([usual]);
        let most_headed = layouts().map(|layout| layout.head_chance(rank)).fold(0.0, f64::max);
        let most_copies = layouts().map(|layout| layout.copies(rank)).fold(0.0, f64::max);
        let second_copies = if cluster.settings().second_copy { most_headed } else { 0.0 };
        let led_copies = match member.stake {
            0 => 0,
            _ if usual.relays() == 0.0 => calm.members.len() - 1,
            _ => 1,
        };
        let [in_mbit, out_mbit, peak_out_mbit, leading_mbit] =
            [1.0 + second_copies, usual.copies(rank), most_copies, led_copies as f64]
                .map(|copies| copies * stream.mbit);
        let need = Need {
            key: *cluster.key(member.index),
            stake: member.stake,
            link_mbit: member.link_mbit,
            too_slow: false,
            in_mbit,
            out_mbit,
            peak_out_mbit,
            leading_mbit,
        };
        Need { too_slow: capacity(member) < need.most_mbit(), ..need }
    };
    calm.members.iter().enumerate().map(need).collect()
}
