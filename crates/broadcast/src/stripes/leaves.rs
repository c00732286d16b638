//! The leaves to which this node sends the stripes that it carries.
//!
//! A member's latest wish stands for a while. Without one it is sent the stripes of which this node is its default
//! feeder, so a member that has just started, or that nobody hears, still gets every stripe once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::stripes::{STRIPES, StripeSet};

use super::layout::{Layout, Recipients};

/// A wish stands for this long, in which its sender repeats it about three times.
pub(super) const WISH_LIFETIME: Duration = ms(40_000);

pub(super) struct Leaves {
    layout: Arc<Layout>,
    me: ValidatorIndex,
    /// For each stripe that this node carries.
    by_stripe: BTreeMap<usize, Recipients>,
    /// By rank: the members that are sent other than their default stripes, with those and when that ends.
    wishes: BTreeMap<usize, (StripeSet, Time)>,
    /// The most leaves that this node accepts, over all its stripes.
    room: usize,
}

impl Leaves {
    /// The default leaves of the member of `rank`, which can send at the rate of `link`.
    pub(super) fn new(layout: Arc<Layout>, rank: usize, link: Rate) -> Self {
        let copies = link.0 as f64 / layout.nominal.0 as f64;
        let me = layout.everyone()[rank];
        let defaults = |stripe| {
            let members = layout.everyone().iter().enumerate();
            let own = members.filter(|&(rank, _)| layout.default_feeder(rank, stripe) == Some(me));
            (stripe, Arc::new(own.map(|(_, &it)| it).collect()))
        };
        let by_stripe = layout.seats(rank).iter().map(defaults).collect();
        let mut leaves = Self { layout, me, by_stripe, wishes: BTreeMap::new(), room: 0 };
        // Even full links must have room for the leaves of a tenth of the carriers, which may be down.
        leaves.room = ((copies * STRIPES as f64) as usize).max((leaves.count() * 5).div_ceil(4));
        leaves
    }

    /// The leaves of each stripe that this node carries.
    pub(super) fn by_stripe(&self) -> &BTreeMap<usize, Recipients> {
        &self.by_stripe
    }

    /// Takes leaves for these spare seats from now on, and for no others.
    pub(super) fn set_spares(&mut self, spares: StripeSet) {
        let rank = self.layout.rank(self.me).expect("this node is a member");
        let carried = self.layout.seats(rank) | spares;
        self.by_stripe.retain(|&stripe, _| carried.contains(stripe));
        spares.iter().for_each(|stripe| _ = self.by_stripe.entry(stripe).or_default());
        self.wishes.values_mut().for_each(|(stripes, _)| *stripes = *stripes & carried);
    }

    fn count(&self) -> usize {
        self.by_stripe.values().map(|it| it.len()).sum()
    }

    /// The percentage of its share as a head that this node has room for. It falls once the leaves take half of the link.
    pub(super) fn head_percent(&self) -> u8 {
        let free = self.room.saturating_sub(self.count());
        (200 * (free + 1) / (self.room + 1)).clamp(1, 100) as u8
    }

    fn default_stripes(&self, rank: usize) -> StripeSet {
        let carried = self.by_stripe.keys().copied();
        carried.filter(|&it| self.layout.default_feeder(rank, it) == Some(self.me)).collect()
    }

    /// Takes the wish of the member of `rank`, and returns the stripes that it is sent from now on. Nobody is refused
    /// a default stripe or one that it has, so members that ask for everything push nobody out.
    pub(super) fn grant(&mut self, now: Time, rank: usize, wanted: StripeSet) -> StripeSet {
        let (leaf, default) = (self.layout.everyone()[rank], self.default_stripes(rank));
        let before = self.wishes.remove(&rank).map_or(default, |(stripes, _)| stripes);
        let further = wanted.without(default | before).iter();
        let further = further.filter(|stripe| self.by_stripe.contains_key(stripe));
        let granted = (wanted & (default | before))
            | further.take(self.room.saturating_sub(self.count())).collect();
        for (&stripe, leaves) in &mut self.by_stripe {
            match (before.contains(stripe), granted.contains(stripe)) {
                (false, true) => Arc::make_mut(leaves).push(leaf),
                (true, false) => Arc::make_mut(leaves).retain(|&it| it != leaf),
                _ => {}
            }
        }
        if granted != default {
            self.wishes.insert(rank, (granted, now + WISH_LIFETIME));
        }
        granted
    }

    /// Gives the members whose wishes have lapsed their default stripes again.
    pub(super) fn sweep(&mut self, now: Time) {
        let lapsed = self.wishes.iter().filter(|(_, (_, until))| now >= *until);
        for rank in Vec::from_iter(lapsed.map(|(&rank, _)| rank)) {
            self.grant(now, rank, self.default_stripes(rank));
        }
    }
}
