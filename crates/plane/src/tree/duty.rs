//! How much each validator relays in one wave: in proportion to its stake, up to two caps.
//!
//! One cap is the validator's link: the declared one, or less if the map says so. The other limits how much of anyone's block depends on
//! a single relay. Each zone's relays serve that zone alone, and heads take what room is left over.
//! Caps that cannot hold all the duty are raised alike until they can. All arithmetic is on
//! integers, because every node must reach the same result (`docs/protocol.md`, section 7).

use std::iter::successors;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::{Epoch, UNDECLARED_LINK_MBIT};
use kestrel_link::wire::feedback::RateCode;
use kestrel_link::wire::relay_map::{Assignment, RelayMap};
use kestrel_shred::Slot;

/// Certainty, as a chance; or one copy of every shred, as a load.
pub const ONE: u64 = 1 << 32;

/// The head itself serves a zone with no more members than this. A relay would save next to nothing.
pub const LARGEST_DIRECT_ZONE: usize = 3;

/// Whatever link it declares, a validator's budget is at most this many times its stake's share of
/// all relaying. So keys with no real stake get no real duty, as long as the others can do without them.
const MOST_DUTY_FOR_STAKE: u128 = 256;

/// That limit is lifted at most this many times to keep the others within their shares, and further only to
/// spare their links. Many keys make every share small, and could otherwise buy their duty for nothing.
const MOST_LIFT_FOR_SHARES: u128 = 4;
/// However fast their links, it is lifted until it takes this many members to carry a wave, and one in so many of
/// all. A tenth may crash at once, and those may be the richest.
const FEWEST_CARRIERS: u128 = 6;
const ONE_CARRIER_IN: u128 = 9;
/// A wave that ignores stake lifts it at least this many times.
const LEAST_LIFT_WITHOUT_STAKE: u128 = 16;

/// The size of one zone, and of its part in each tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Zone {
    /// The recipients in the zone. The leader is never one.
    pub members: usize,
    /// Those of them that get the shred from the head.
    pub relays: usize,
}

impl Zone {
    /// The members that get the shred from a relay.
    pub fn leaves(self) -> usize {
        self.members - self.relays
    }
}

/// Each member's duty, by rank. The leader and members without stake never relay.
#[derive(Clone, Debug)]
pub struct Duty {
    /// Every zone, by number. Most are empty.
    pub zones: [Zone; Assignment::ZONES],
    /// The chance of getting a shred from its head, out of [`ONE`]. In each zone these add up to
    /// [`Zone::relays`] times [`ONE`].
    pub relay_chance: Vec<u64>,
    /// The chance of being the head, out of [`ONE`]. These add up to [`ONE`], unless nobody may be
    /// a head, and then the leader is.
    pub head_chance: Vec<u64>,
    /// The copies of every shred that the member sends, out of [`ONE`].
    pub load: Vec<u64>,
    /// The most copies of every shred that any one recipient gets from the heads, out of [`ONE`].
    pub most_from_heads: u64,
}

impl Duty {
    /// Shares out the duty of a wave of `slot`. `map` has an entry for each member of the epoch.
    pub fn new(cluster: &Cluster, slot: Slot, map: &RelayMap) -> Self {
        let room = Capacity::new(cluster, slot, map);
        let (members, zones) = (map.members.len(), room.zones);
        let (mut relay_chance, mut head_chance) = (vec![0; members], vec![0; members]);

        let heads = Vec::from_iter(room.staked().filter(|&rank| map.members[rank].may_be_head()));
        if !heads.is_empty() {
            let share = room.largest_share(heads.len());
            let caps = Vec::from_iter((0..members).map(|rank| share.min(room.head_cap(rank))));
            room.share_out(ONE, &heads, |rank, raise| raise.of(caps[rank]), &mut head_chance);
        }
        let mut load = Vec::from_iter(head_chance.iter().map(|chance| chance * room.head_copies));

        for (zone, able) in zones.iter().zip(&room.able).filter(|(zone, _)| zone.leaves() > 0) {
            let (relays, leaves) = (zone.relays as u64, zone.leaves() as u64);
            let cap = |rank: usize, raise: Raise| {
                let by_link = raise.of(room.budgets[rank]).saturating_sub(load[rank]) / leaves;
                raise.of(room.largest_share(able.len())).min(by_link).min(ONE) * relays
            };
            room.share_out(relays * ONE, able, cap, &mut relay_chance);
            able.iter().for_each(|&rank| load[rank] += relay_chance[rank] * leaves / relays);
        }
        let copies = 1 + u64::from(map.shape.twice_to_relays);
        let mut most_from_heads = relay_chance.iter().max().map_or(0, |chance| chance * copies);
        for rank in (0..members).filter(|&rank| rank != room.leader) {
            if map.members[rank].zone().is_some_and(|zone| zones[zone].leaves() == 0) {
                relay_chance[rank] = ONE;
                most_from_heads = most_from_heads.max(ONE);
            }
        }
        Self { zones, relay_chance, head_chance, load, most_from_heads }
    }
}

/// The factor by which all caps are raised, out of [`ONE`].
#[derive(Clone, Copy)]
struct Raise(u128);

impl Raise {
    const NONE: Self = Self(ONE as u128);
    /// It takes every cap as far as it can go.
    const FULL: Self = Self(u128::MAX);

    /// The least raise that `is_enough`, where each is a sixteenth more than the one before. A hostile map
    /// can call for hundreds of those steps, so they are bisected.
    fn least(is_enough: impl Fn(Self) -> bool) -> Self {
        if is_enough(Self::NONE) {
            return Self::NONE;
        }
        // The last of these takes every cap as far as it can go.
        let next = |it: &Self| (it.of(0) < u64::MAX).then_some(Self(it.0 + it.0 / 16));
        let raises = Vec::from_iter(successors(Some(Self::NONE), next));
        raises[raises.partition_point(|&raise| !is_enough(raise))]
    }

    /// Even a cap of 0 is raised in the end, since somebody must do the duty.
    fn of(self, cap: u64) -> u64 {
        (u128::from(cap.max(1)).saturating_mul(self.0) / Self::NONE.0)
            .try_into()
            .unwrap_or(u64::MAX)
    }
}

/// The work that a map asks for, and the room that the declared links have for it.
struct Capacity<'a> {
    epoch: &'a Epoch,
    map: &'a RelayMap,
    /// The leader's rank.
    leader: usize,
    zones: [Zone; Assignment::ZONES],
    /// By zone: the ranks of the members that may relay.
    able: Vec<Vec<usize>>,
    /// What a head sends for one shred, counted in bare shreds.
    head_copies: u64,
    /// By rank: the load that the member's link may be given, stretched if together they are too
    /// small for the wave.
    budgets: Vec<u64>,
    /// By zone: the part of each budget that relaying leaves free, out of [`ONE`].
    spare: [u64; Assignment::ZONES],
    /// The `duty_cap_percent` setting, out of [`ONE`].
    set_share: u64,
    /// The load that the common link may be given.
    common_budget: u64,
}

impl<'a> Capacity<'a> {
    fn new(cluster: &'a Cluster, slot: Slot, map: &'a RelayMap) -> Self {
        let epoch = cluster.epoch(slot);
        assert_eq!(map.members.len(), epoch.members().len(), "the map is for this epoch");
        let leader = epoch.rank(cluster.leader(slot)).expect("a leader is a member of its epoch");

        let mut room = Self {
            epoch,
            map,
            leader,
            zones: [Zone::default(); Assignment::ZONES],
            able: vec![Vec::new(); Assignment::ZONES],
            head_copies: 0,
            budgets: Vec::new(),
            spare: [ONE; Assignment::ZONES],
            set_share: cluster.settings().duty_cap(),
            common_budget: limit_by_link(cluster, epoch, epoch.common_link_mbit()),
        };
        room.size_zones();
        room.set_budgets(&limits(cluster, epoch, |rank| map.members[rank].carries()));
        room
    }

    /// The ranks of the members with stake, without the leader.
    fn staked(&self) -> impl Iterator<Item = usize> + use<> {
        let leader = self.leader;
        (0..self.epoch.staked().len()).filter(move |&rank| rank != leader)
    }

    /// Gives each zone relays in proportion to its members, and adds up a head's work.
    fn size_zones(&mut self) {
        let staked = self.epoch.staked().len();
        for (rank, member) in self.map.members.iter().enumerate() {
            if let Some(zone) = member.zone().filter(|_| rank != self.leader) {
                self.zones[zone].members += 1;
                self.able[zone].extend((member.may_relay() && rank < staked).then_some(rank));
            }
        }
        let recipients = self.zones.iter().map(|zone| zone.members).sum::<usize>().max(1);
        let (relays, copies) = (self.map.shape.relays, 1 + self.map.shape.twice_to_relays as usize);
        for (zone, able) in self.zones.iter_mut().zip(&self.able) {
            let wanted =
                ((usize::from(relays) * zone.members + recipients / 2) / recipients).max(1);
            zone.relays = wanted.min(able.len());
            if zone.members <= LARGEST_DIRECT_ZONE.max(wanted) || zone.relays == 0 {
                zone.relays = zone.members;
            }
            // A relay needs a whole shred, which is a third larger than a bare one.
            let whole = (copies * zone.relays * 4).div_ceil(3);
            self.head_copies += if zone.leaves() == 0 { zone.members } else { whole } as u64;
        }
    }

    /// How far the limits by stake must be lifted for the `willing` members to carry the `needed` load, if no link is
    /// stretched by over a half. None takes more than the largest share, or for a large lift more than the common link could
    /// and one of the fewest carriers would.
    fn lift(&self, limits: &[Limits], willing: &[usize], needed: u128) -> Raise {
        let share = needed * u128::from(self.largest_share(willing.len().max(1))) / u128::from(ONE);
        let members = (willing.len() as u128).max(FEWEST_CARRIERS * ONE_CARRIER_IN);
        let carried = (needed * ONE_CARRIER_IN / members).min((self.common_budget * 3 / 2).into());
        let usable = |lift: Raise| -> u128 {
            let is_large = lift.0 >= MOST_LIFT_FOR_SHARES * Raise::NONE.0;
            let most = if is_large { share.max(carried) } else { share };
            let of = |it: &Limits| (it.by_link * 3 / 2).min(lift.of(it.by_stake));
            willing.iter().map(|&rank| most.min(of(&limits[rank]).into())).sum()
        };
        let least = if self.map.shape.ignores_stake { LEAST_LIFT_WITHOUT_STAKE } else { 1 };
        let wanted = needed.min(usable(Raise::FULL));
        Raise::least(|lift| lift.0 >= least * Raise::NONE.0 && usable(lift) >= wanted)
    }

    /// Makes the budgets large enough for the wave, and finds what each zone has spare. The limits by stake
    /// give way first, or a few links would be overfilled while the rest stood idle.
    fn set_budgets(&mut self, limits: &[Limits]) {
        let has_duty = |member: Assignment| member.may_relay() || member.may_be_head();
        let willing = Vec::from_iter(self.staked().filter(|&it| has_duty(self.map.members[it])));
        let leaves: usize = self.zones.iter().map(|zone| zone.leaves()).sum();
        let needed = u128::from((leaves as u64 + self.head_copies) * ONE) * 9 / 8;
        let lift = self.lift(limits, &willing, needed);
        self.budgets = limits.iter().map(|it| it.budget(lift)).collect();
        let offered: u128 = willing.iter().map(|&rank| u128::from(self.budgets[rank])).sum();
        if (1..needed).contains(&offered) {
            let stretched =
                |budget: u64| (u128::from(budget) * needed / offered).min(needed) as u64;
            self.budgets.iter_mut().for_each(|budget| *budget = stretched(*budget));
        }
        for ((spare, zone), able) in self.spare.iter_mut().zip(&self.zones).zip(&self.able) {
            let offered: u128 = able.iter().map(|&rank| u128::from(self.budgets[rank])).sum();
            let used = zone.leaves() as u128 * u128::from(ONE) * u128::from(ONE) / offered.max(1);
            *spare = u128::from(ONE).saturating_sub(used) as u64;
        }
    }

    /// The largest chance of being the head that the link of this member has room for.
    fn head_cap(&self, rank: usize) -> u64 {
        let spare = self.map.members[rank].zone().map_or(ONE, |zone| self.spare[zone]);
        let copies = u128::from(self.head_copies.max(1) * ONE);
        (u128::from(self.budgets[rank]) * u128::from(spare) / copies).min(ONE.into()) as u64
    }

    /// The most of a recipient's shreds that may depend on one of `count` heads or relays.
    fn largest_share(&self, count: usize) -> u64 {
        self.set_share.max(ONE * 3 / 2 / count as u64)
    }

    /// Shares `total` among `ranks` by weight, giving nobody more than its cap, or than [`ONE`].
    fn share_out(
        &self,
        total: u64,
        ranks: &[usize],
        cap: impl Fn(usize, Raise) -> u64,
        to: &mut [u64],
    ) {
        assert!(total <= ranks.len() as u64 * ONE);
        let stake = |rank: usize| self.epoch.members()[rank].stake;
        let weight = |rank| if self.map.shape.ignores_stake { 1 } else { u128::from(stake(rank)) };
        let caps =
            |raise| Vec::from_iter(ranks.iter().map(|&rank| (rank, cap(rank, raise).min(ONE))));
        let is_enough = |raise| caps(raise).iter().map(|(_, cap)| cap).sum::<u64>() >= total;
        let mut open = caps(Raise::least(is_enough));
        let mut left = u128::from(total);
        loop {
            let (offered, before) = (left, open.len());
            let weights: u128 = open.iter().map(|&(rank, _)| weight(rank)).sum();
            let is_capped =
                |&mut (rank, cap): &mut _| offered * weight(rank) >= cap as u128 * weights;
            for (rank, cap) in open.extract_if(.., is_capped) {
                to[rank] = cap;
                left -= u128::from(cap);
            }
            if open.len() == before {
                // Rounding the running sum, and not each share, makes the shares add up exactly.
                let (mut weight_so_far, mut given) = (0, 0);
                for (rank, _) in open {
                    weight_so_far += weight(rank);
                    to[rank] = (left * weight_so_far / weights) as u64 - given;
                    given += to[rank];
                }
                return;
            }
        }
    }
}

/// The nominal bits that one copy of the largest block takes on a link: two for each bit of block.
pub fn stream_bits_per_slot(epoch: &Epoch) -> u64 {
    16 * epoch.max_block_bytes() as u64
}

/// The two limits on a member's budget, out of [`ONE`].
struct Limits {
    by_link: u64,
    by_stake: u64,
}

impl Limits {
    fn budget(&self, lift: Raise) -> u64 {
        if self.by_stake == 0 { 0 } else { self.by_link.min(lift.of(self.by_stake)) }
    }
}

/// One copy of every shred for each member, out of [`ONE`].
fn whole_job(epoch: &Epoch) -> u128 {
    epoch.members().len() as u128 * u128::from(ONE)
}

/// The load that a link of `mbit` may be given, out of [`ONE`].
fn limit_by_link(cluster: &Cluster, epoch: &Epoch, mbit: Option<u32>) -> u64 {
    let slot_ms = epoch.slot_len().as_millis();
    let bits_per_mbit = slot_ms * 10 * u128::from(cluster.settings().link_cap_percent);
    let per_mbit = bits_per_mbit * u128::from(ONE) / u128::from(stream_bits_per_slot(epoch));
    (per_mbit * u128::from(mbit.unwrap_or(UNDECLARED_LINK_MBIT))).min(whole_job(epoch)) as u64
}

/// By rank. A declared link is only a claim, so it counts for no more than [`Epoch::credible_link`],
/// nor for more than the member `carries`.
fn limits(cluster: &Cluster, epoch: &Epoch, carries: impl Fn(usize) -> RateCode) -> Vec<Limits> {
    let limits = epoch.members().iter().enumerate().map(|(rank, member)| {
        let by_stake =
            MOST_DUTY_FOR_STAKE * whole_job(epoch) * member.stake as u128 / epoch.total_stake();
        Limits {
            by_link: limit_by_link(
                cluster,
                epoch,
                carries(rank).limit(epoch.credible_link(member)),
            ),
            by_stake: (by_stake as u64).max(member.stake.min(1)),
        }
    });
    limits.collect()
}

/// By rank: how many copies of a stream of full blocks the member may be asked to send, out of
/// [`ONE`], unless a wave needs more.
pub fn link_budgets(cluster: &Cluster, epoch: &Epoch) -> Vec<u64> {
    measured_budgets(cluster, epoch, |_| RateCode::NONE)
}

/// The same, where each rank has said what it `carries`.
pub fn measured_budgets(
    cluster: &Cluster,
    epoch: &Epoch,
    carries: impl Fn(usize) -> RateCode,
) -> Vec<u64> {
    limits(cluster, epoch, carries).iter().map(|it| it.budget(Raise::NONE)).collect()
}
