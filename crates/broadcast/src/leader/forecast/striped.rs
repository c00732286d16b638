//! The waves of a forecast, where the cluster uses [stripes](crate::stripes).

use std::sync::Arc;

use kestrel_link::io::env::Env;
use kestrel_link::wire::stripes::STRIPES;
use kestrel_shred::{Shape, Slot};

use super::{Situation, Wave};
use crate::leader::links::Links;
use crate::leader::routing::{rate, striped};
use crate::policy::MARGIN;
use crate::stripes::heads::{Heads, Load};
use crate::stripes::layout::Layout;
use crate::tree::duty::ONE;

/// The first wave, and a lap that sends nothing yet.
pub(super) fn waves(
    env: &Env,
    layout: &Arc<Layout>,
    slot: Slot,
    situation: Situation,
    last: Shape,
) -> (Wave, Wave) {
    let Situation { block_bytes, loss, round_trips, .. } = situation;
    let (settings, leader) = (env.cluster.settings(), env.cluster.leader(slot));
    let (twice, delivery) = striped::expected_path(env, layout, Some(loss));
    let link = Links::declared(env, slot, loss).common;
    let per_set = rate::shreds_per_set(env, link, loss, delivery, block_bytes);
    let of_last =
        (rate::for_a_set(settings, per_set as f64, last.data(), MARGIN) as usize).min(last.total());

    let others = layout
        .everyone()
        .iter()
        .zip(0..)
        .filter(|&(&member, rank)| member != leader && layout.share(rank) > 0.0);
    let usable =
        others.filter_map(|(&member, rank)| Some((round_trips[rank]?, member, layout.share(rank))));
    let shreds = block_bytes * per_set / settings.coding.set_bytes();
    let mut heads = Heads::anywhere(layout.clone(), leader);
    heads.choose_among(env, usable.collect(), Load { shreds, comes_whole: false, twice });

    let (members, has_carriers) = (round_trips.len(), !layout.is_direct());
    let from_heads = |lap, copies: usize| {
        let head_chance =
            Vec::from_iter(heads.chances(lap).iter().map(|it| (it * ONE as f64) as u64));
        Wave {
            load: head_chance.iter().map(|chance| chance * copies as u64).collect(),
            head_chance,
            relay_chance: vec![0; members],
            is_behind_relays: vec![false; members],
            shreds: [0; 2],
            twice_to_head: false,
            twice_to_relays: false,
        }
    };
    let everyone = members.saturating_sub(1);
    let carriers = layout.carriers(0).len() * (1 + usize::from(twice));
    let mut first = from_heads(0, if has_carriers { carriers } else { everyone });
    (first.shreds, first.twice_to_head) = ([per_set, of_last], twice);
    if has_carriers {
        (first.is_behind_relays, first.twice_to_relays) = (vec![true; members], twice);
        add_carriers(&mut first, layout, |rank| round_trips[rank].is_some());
    }
    (first, from_heads(1, everyone))
}

/// Takes the carriers that are up to share each stripe's leaves equally.
fn add_carriers(wave: &mut Wave, layout: &Layout, is_up: impl Fn(usize) -> bool) {
    let one_stripe = ONE / STRIPES as u64;
    for carriers in (0..STRIPES).map(|stripe| layout.carriers(stripe)) {
        let leaves = layout.everyone().len() - carriers.len();
        let up = Vec::from_iter(
            carriers.iter().filter_map(|&it| layout.rank(it)).filter(|&it| is_up(it)),
        );
        for &rank in &up {
            wave.relay_chance[rank] += one_stripe;
            wave.load[rank] += one_stripe * leaves as u64 / up.len() as u64;
        }
    }
}
