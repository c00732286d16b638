//! How many of each set's shreds the first wave sends.
//!
//! The leader estimates what share of them will reach a leaf in two ways, and believes the worse.
//! The loss of its own probes is known even before any block has been sent. The share that the
//! validators report of recent first waves also reflects relays that withhold, and full links.

use kestrel_shred::{BareShred, Slot};

use crate::cluster::settings::Settings;
use crate::io::env::Env;
use crate::policy::{MARGIN, MARGIN_WITH_PARTNERS, UNNOTICED_FAILURES};
use crate::tree::pace::{self, USABLE_SHARE};

/// What a first wave takes on a link for each shred, counting the whole shreds among the bare.
pub(in crate::leader) const MEAN_PACKET_BYTES: usize = BareShred::BYTES * 9 / 8;

/// The hops from the leader to a leaf.
#[derive(Clone, Copy)]
pub(super) struct Path {
    /// What each hop loses.
    pub loss: f64,
    /// Whether there are relays between the head and the leaves.
    pub has_relays: bool,
    pub twice_to_head: bool,
    pub twice_to_relays: bool,
}

/// The shreds of each full set that the first wave of `slot` should send, if this share of them reaches a
/// leaf. `block_bytes` is the size of the largest recent block.
pub(super) fn shreds_per_set(env: &Env, slot: Slot, delivery: f64, block_bytes: usize) -> usize {
    let settings = env.cluster.settings();
    let shape = settings.coding.full();
    if settings.shreds_per_set > 0 {
        return usize::from(settings.shreds_per_set).clamp(shape.data(), shape.total());
    }
    let wanted = match settings.partners {
        true => enough_shreds(shape.data(), delivery, MARGIN_WITH_PARTNERS),
        false => enough_shreds(shape.data(), delivery * (1.0 - UNNOTICED_FAILURES), MARGIN),
    };

    // Loss may be caused by full links, and then more shreds would make it worse. If blocks of the
    // recent size do not fit at any rate, this block is presumably smaller.
    let link = pace::common_link(&env.cluster, slot).times(USABLE_SHARE);
    let per_index = link.time_for(settings.coding.sets(block_bytes) * MEAN_PACKET_BYTES);
    let carried = env.cluster.clock().slot_len.div_duration_f64(per_index) * 0.85;
    let shreds = if carried < 1.1 * shape.data() as f64 { wanted } else { wanted.min(carried) };
    (shreds.ceil() as usize).min(shape.total())
}

/// How many times the `planned` shreds a set needs if there is no time for partners to make up for bad luck.
pub(in crate::leader) fn to_full_margin(settings: &Settings, planned: usize) -> f64 {
    if !settings.partners || settings.shreds_per_set > 0 {
        return 1.0;
    }
    let data = settings.coding.full().data();
    let margin = MARGIN - MARGIN_WITH_PARTNERS;
    enough_shreds(data, data as f64 / planned as f64, margin) / planned as f64
}

impl Path {
    /// The share of the shreds that reach a leaf before any relay has rebuilt the set.
    pub(super) fn delivery(self) -> f64 {
        let loss = self.loss;
        let hop = |is_twice: bool| if is_twice { 1.0 - loss * loss } else { 1.0 - loss };
        let to_relay = if self.has_relays { hop(self.twice_to_relays) } else { 1.0 };
        hop(self.twice_to_head) * to_relay * hop(false)
    }
}

/// The `n` at which `n × delivery`, less `margin` standard deviations, is `needed`.
pub(in crate::leader) fn enough_shreds(needed: usize, delivery: f64, margin: f64) -> f64 {
    let spread = margin * (1.0 - delivery).sqrt() / 2.0;
    (spread + (spread * spread + needed as f64).sqrt()).powi(2) / delivery
}
