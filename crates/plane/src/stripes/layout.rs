//! What an epoch alone decides: each member's share of the duty, and the carriers of each stripe.
//!
//! Shares go by stake, up to a cap that follows the declared link. They are laid end to end and cut into equal
//! *seats*, which are dealt out to the stripes in turn. So no run of keys gathers in one stripe. All of that is
//! integer arithmetic, because every node must reach the same result.

use std::sync::Arc;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::{Epoch, UNDECLARED_LINK_MBIT, ValidatorIndex};
use kestrel_link::rate_limiter::Rate;
use kestrel_link::wire::packet::MAX_DATAGRAM_BYTES;
use kestrel_link::wire::stripes::{STRIPES, StripeSet};
use kestrel_shred::Slot;
use rustc_hash::FxHashMap;

use super::forward::HEAD_BURST;
use crate::tree::duty::ONE;
use crate::tree::{pace, split_mix};

/// However fast its link, no member has more than this many times an equal share.
const MOST_SHARES: u64 = 4;

/// However fast its link, no member has more spare seats. Its failure then costs its neighbours an eighth of the shreds.
const MOST_SPARE_SEATS: usize = STRIPES / 8;

/// Those to whom a node sends a shred. Shreds that wait for the link share the list.
pub type Recipients = Arc<Vec<ValidatorIndex>>;

/// The stripes of one epoch.
#[derive(Debug)]
pub struct Layout {
    /// By rank: each member, its share out of about [`ONE`], and the stripes that it carries.
    members: Vec<(ValidatorIndex, u64, StripeSet)>,
    /// By stripe. It is empty if heads serve every member themselves.
    carriers: Vec<Recipients>,
    everyone: Recipients,
    ranks: FxHashMap<ValidatorIndex, usize>,
    /// The most stripes that one member carries, for each ordinary link's worth of its own.
    most_seats: f64,
    /// By rank: each link over the common one, out of [`ONE`].
    links: Vec<u64>,
    /// The stream for which duty is planned.
    pub nominal: Rate,
    /// The parts of an ordinary link that carriers and heads may fill. Even a thin stream has a third, for its bursts.
    stream: Rate,
    spare: Rate,
    sets_per_tree: u16,
}

impl Layout {
    /// Lays out `epoch`, in time linear in its members.
    pub fn new(cluster: &Cluster, epoch: &Epoch) -> Self {
        let slot = cluster.lanes().first_place(epoch.spec().first_slot);
        let links = relative_links(epoch);
        let (link, nominal) =
            (pace::common_link(cluster, slot), pace::nominal_stream(cluster, slot));
        let shares = shares(cluster, slot, &links);
        let everyone = Arc::new(Vec::from_iter(epoch.members().iter().map(|it| it.index)));
        let members = everyone.iter().zip(shares).map(|(&it, share)| (it, share, StripeSet::NONE));
        let mut layout = Self {
            members: members.collect(),
            carriers: Vec::new(),
            ranks: everyone.iter().copied().zip(0..).collect(),
            everyone,
            most_seats: STRIPES as f64,
            links,
            nominal,
            stream: nominal.max(Rate(link.0 / 3)),
            spare: pace::spare_rate(cluster, slot).min(Rate(link.0 / 2)),
            sets_per_tree: cluster.settings().sets_per_tree,
        };
        if has_carriers(cluster, epoch) {
            layout.deal_seats();
            let seats = layout.members.iter().map(|it| it.2.count() as f64 * ONE as f64);
            let loads = seats.zip(&layout.links).map(|(seats, &link)| seats / link.max(ONE) as f64);
            layout.most_seats = loads.fold(1.0, f64::max);
        }
        layout
    }

    /// With the square root of the members in each stripe, a head has as many recipients as a carrier.
    fn deal_seats(&mut self) {
        let seats = (STRIPES * (self.members.len().isqrt() + 1)) as u64;
        let total: u64 = self.members.iter().map(|it| it.1).sum();
        let mut carriers = vec![Vec::new(); STRIPES];
        let (mut so_far, mut dealt) = (0, 0);
        for (member, share, stripes) in &mut self.members {
            so_far += *share;
            let due = ((so_far * seats + total / 2) / total) as usize;
            *stripes = (dealt..due).map(|seat| seat % STRIPES).collect();
            stripes.iter().for_each(|stripe| carriers[stripe].push(*member));
            dealt = due;
        }
        self.carriers = carriers.into_iter().map(Arc::new).collect();
    }

    /// The stripe of the shred at `index` in set `number` of `slot`.
    pub fn stripe(&self, (slot, number, index): (Slot, u16, u8)) -> usize {
        let first = split_mix(split_mix(slot.0, 0), (number / self.sets_per_tree).into());
        // Sets that share stripes give the same ones a shred more than the rest. The step spreads those over the carriers.
        (first.wrapping_add(39 * u64::from(index)) % STRIPES as u64) as usize
    }

    /// Whether the epoch is so small that heads serve every member, and nobody carries a stripe.
    pub fn is_direct(&self) -> bool {
        self.carriers.is_empty()
    }

    /// Those to whom a head sends the first wave's shreds of `stripe`.
    pub fn carriers(&self, stripe: usize) -> &Recipients {
        self.carriers.get(stripe).unwrap_or(&self.everyone)
    }

    pub(super) fn most_seats(&self) -> f64 {
        self.most_seats
    }

    /// The members, by rank.
    pub fn everyone(&self) -> &Recipients {
        &self.everyone
    }

    pub fn rank(&self, member: ValidatorIndex) -> Option<usize> {
        self.ranks.get(&member).copied()
    }

    /// The stripes that the member of `rank` carries.
    pub fn seats(&self, rank: usize) -> StripeSet {
        self.members[rank].2
    }

    /// How many spare seats the member of `rank` may take. With those it has no more seats for its link than the busiest
    /// carrier, so the heads' budgets protect it as they do that one.
    pub fn spare_room(&self, rank: usize) -> usize {
        let in_all = (self.most_seats * self.links[rank] as f64 / ONE as f64) as usize;
        let may_take = !self.is_direct() && self.members[rank].1 > 0;
        if may_take {
            in_all.saturating_sub(self.seats(rank).count()).min(MOST_SPARE_SEATS)
        } else {
            0
        }
    }

    /// How many spare seats of one stripe a head serves, which adds at most a third to what it sends.
    pub fn most_spares(&self) -> usize {
        (self.members.len().isqrt() + 1) / 3
    }

    /// The share of all duty that the member of `rank` has.
    pub fn share(&self, rank: usize) -> f64 {
        self.members[rank].1 as f64 / ONE as f64
    }

    /// The carrier that sends `stripe` to the member of `rank`, unless that member has asked it not to. There is
    /// none for a stripe that the member gets from the heads.
    pub fn default_feeder(&self, rank: usize, stripe: usize) -> Option<ValidatorIndex> {
        let carriers = self.carriers.get(stripe).filter(|_| !self.seats(rank).contains(stripe))?;
        Some(carriers[(rank + stripe) % carriers.len()])
    }

    /// The rate at which the carriers may send one leaf one stripe.
    pub(super) fn feed_rate(&self) -> Rate {
        self.fastest_stream().times(1.0 / STRIPES as f64)
    }

    /// The most that a leaf is sent by all its feeders: the stream, with its envelopes.
    pub fn fastest_stream(&self) -> Rate {
        self.stream.times(9.0 / 8.0)
    }

    /// How many consecutive sets a leader gives the same heads. With second copies, their shreds take at most a quarter of
    /// an average head's burst.
    pub fn sets_per_head(&self) -> u16 {
        let cost = self.seat_rate().time_for(2 * MAX_DATAGRAM_BYTES * self.members.len());
        1 << ((HEAD_BURST / 4).div_duration_f64(cost) as u16).clamp(1, self.sets_per_tree).ilog2()
    }

    /// What a head with this `share` of all duty may send one carrier within [`HEAD_BURST`].
    pub(super) fn head_burst_bytes(&self, share: f64) -> usize {
        self.seat_rate().times(self.most_seats * share * HEAD_BURST.as_secs_f64()).0 as usize / 8
    }

    /// The rate at which all heads together may send one carrier one stripe. That leaves the busiest carrier room
    /// for the stripes that it gets as a leaf.
    pub fn seat_rate(&self) -> Rate {
        Rate(self.spare.times(1.0 / self.most_seats).0 + self.stream.0 / STRIPES as u64)
    }
}

/// Whether `epoch` has too many members for heads to serve them all.
pub fn has_carriers(cluster: &Cluster, epoch: &Epoch) -> bool {
    epoch.members().len() - 1 > cluster.settings().fanout as usize
}

/// By rank: each credible link over the common one, out of [`ONE`].
fn relative_links(epoch: &Epoch) -> Vec<u64> {
    let mbit = |link: Option<u32>| u64::from(link.unwrap_or(UNDECLARED_LINK_MBIT));
    let common = mbit(epoch.common_link_mbit());
    epoch.members().iter().map(|it| mbit(epoch.credible_link(it)) * ONE / common).collect()
}

/// By rank: shares in proportion to stake, but none beyond its cap.
fn shares(cluster: &Cluster, slot: Slot, links: &[u64]) -> Vec<u64> {
    let (epoch, one) = (cluster.epoch(slot), u128::from(ONE));
    let usable = u128::from(pace::common_link(cluster, slot).0)
        * u128::from(cluster.settings().link_cap_percent);
    let copies = usable * one / (100 * u128::from(pace::nominal_stream(cluster, slot).0.max(1)));
    let cap =
        |link: u64| (copies.saturating_mul(link.into()) / one).clamp(1, (MOST_SHARES * ONE).into());
    let caps = Vec::from_iter(links[..epoch.staked().len()].iter().copied().map(cap));
    // Caps that would leave less than an eighth of the duty spare are raised alike.
    let whole = (links.len() as u128 * one).min((caps.iter().sum::<u128>() * 8).div_ceil(9));
    let (cap, stake) = (
        |rank: usize| caps[rank] * one / whole,
        |rank: usize| u128::from(epoch.staked()[rank].stake),
    );

    // Those with the least room for their stake come first, and leave what they cannot take to the rest.
    let mut ranks = Vec::from_iter(0..caps.len());
    ranks.sort_by(|&a, &b| (cap(a) * stake(b)).cmp(&(cap(b) * stake(a))));
    let (mut shares, mut left, mut stake_left) = (vec![0; links.len()], one, epoch.total_stake());
    for rank in ranks {
        let share = (left * stake(rank) / stake_left).min(cap(rank));
        (shares[rank], left, stake_left) = (share as u64, left - share, stake_left - stake(rank));
    }
    shares
}
