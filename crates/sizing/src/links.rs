//! The bandwidth that each validator needs, while full blocks flow.
//!
//! Rates count shreds with their IPv4 and UDP headers. Probes, relay maps, shortcuts and repair
//! come on top.

use kestrel_protocol::{Cluster, Member};
use kestrel_shred::PublicKey;
use serde::Serialize;

use crate::conditions::Conditions;
use crate::layout::{Slot, epoch, shuffled};
use crate::risk::Outage;
use crate::stream::{Stream, capacity};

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
pub(crate) fn needs<'a>(cluster: &'a Cluster, conditions: &Conditions) -> Vec<Need> {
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
