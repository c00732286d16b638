//! How many of each set's shreds the first wave sends.
//!
//! The leader estimates what share of them will reach a leaf in two ways, and believes the worse.
//! The loss of its own probes is known even before any block has been sent. The share that the
//! validators report of recent first waves also reflects relays that withhold, but a member
//! whose own queue is full reports none.

use kestrel_link::cluster::settings::Settings;
use kestrel_link::io::env::Env;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::wire::packet::{IP_UDP_BYTES, MAX_DATAGRAM_BYTES, SHRED_ENVELOPE_BYTES};
use kestrel_shred::BareShred;

use crate::policy::{LOSS_WORTH_A_SECOND_COPY, MARGIN, MARGIN_WITH_PARTNERS, UNNOTICED_FAILURES};
use crate::tree::pace::USABLE_SHARE;

/// What a first wave takes on a link for each shred, if one in four is whole.
pub(in crate::leader) const MEAN_PACKET_BYTES: usize =
    (3 * (BareShred::BYTES + SHRED_ENVELOPE_BYTES) + MAX_DATAGRAM_BYTES) / 4 + IP_UDP_BYTES;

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

/// The shreds of each full set that the first wave should send, if this share of them reaches a
/// leaf. `block_bytes` is the size of the largest recent block, and `link` what an ordinary member carries.
pub(in crate::leader) fn shreds_per_set(
    env: &Env,
    link: Rate,
    loss: f64,
    delivery: f64,
    block_bytes: usize,
) -> usize {
    let settings = env.cluster.settings();
    let shape = settings.coding.full();
    if settings.shreds_per_set > 0 {
        return usize::from(settings.shreds_per_set).clamp(shape.data(), shape.total());
    }
    let wanted = shreds_for_delivery(env, delivery, MARGIN_WITH_PARTNERS);

    // Loss may be caused by full links, and then more shreds would make it worse. If blocks of the
    // recent size do not fit even with what the loss calls for, they are sent more slowly.
    let link = link.times(USABLE_SHARE);
    let per_index = link.time_for(settings.coding.sets(block_bytes) * MEAN_PACKET_BYTES);
    let carried = env.cluster.clock().slot_len.div_duration_f64(per_index) * 0.85;
    let shreds = wanted.min(carried.max(shreds_for_loss(env, loss)));
    (shreds.ceil() as usize).min(shape.total())
}

/// How many times the `planned` shreds a set needs if there is no time for partners to make up for bad luck.
pub(in crate::leader) fn to_full_margin(settings: &Settings, planned: usize) -> f64 {
    if settings.shreds_per_set > 0 {
        return 1.0;
    }
    let data = settings.coding.full().data();
    let margin = MARGIN - MARGIN_WITH_PARTNERS;
    enough_shreds(data, data as f64 / planned as f64, margin) / planned as f64
}

/// The shreds for a set with `data` data shreds, if a full one gets `planned`. Luck evens out less in a short set, and
/// it is a block's last, so it has a `margin` of its own.
pub(in crate::leader) fn for_a_set(
    settings: &Settings,
    planned: f64,
    data: usize,
    margin: f64,
) -> f64 {
    let full = settings.coding.full().data();
    let enough = |data| enough_shreds(data, (full as f64 / planned).min(1.0), margin);
    (planned * (enough(data) / enough(full))).round()
}

/// The shreds of each full set that make up for this `loss` on each hop, and for nothing else.
pub(in crate::leader) fn shreds_for_loss(env: &Env, loss: f64) -> f64 {
    let settings = env.cluster.settings();
    let is_twice = settings.second_copy && loss >= LOSS_WORTH_A_SECOND_COPY;
    let path = Path { loss, has_relays: true, twice_to_head: is_twice, twice_to_relays: is_twice };
    shreds_for_delivery(env, path.delivery(), MARGIN)
}

fn shreds_for_delivery(env: &Env, delivery: f64, margin: f64) -> f64 {
    let data = env.cluster.settings().coding.full().data();
    enough_shreds(data, delivery * (1.0 - UNNOTICED_FAILURES), margin)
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
