//! Sorting the recipients into zones, and deciding who may relay in each.
//!
//! Zones start as clusters of reported positions. Liars can gather in a zone by claiming its position,
//! outvote its honest members, and starve them. So a zone in which many are poorly served is merged
//! into the largest, and if that one is too, there is a single world-wide zone. There the liars are a
//! minority, and enough validators see them fail to demote them. A false position or a false report
//! can thus make paths longer and the first wave larger, and nothing worse.

use std::iter::repeat_n;

use super::votes::Votes;
use crate::cluster::epoch::Epoch;
use crate::leader::liveness::probes::{Liveness, Observation};
use crate::tree::duty::{LARGEST_DIRECT_ZONE, ONE};
use crate::wire::feedback::{Position, Report};
use crate::wire::relay_map::Assignment;

/// A validator joins a zone if its position is within this distance of the zone's first member.
const RADIUS_MS: u32 = 14;

/// A member is poorly served if it suspects relays with more than this share of its zone's duty, or
/// if it reports less than this share of the delivery that the network's loss would allow.
const MOST_SUSPECT_DUTY: f64 = 0.2;
const LEAST_DELIVERY: f64 = 0.7;

/// A zone is merged into another if more than this share of its members is poorly served, by weight
/// or by number. By weight alone, liars could starve the poorest validators unheard.
const MOST_POORLY_SERVED: f64 = 0.15;

/// There is a single zone while more than this share of the weight is demoted. So large a group has
/// small members that have not been found out yet, and those could still capture zones.
const MOST_DEMOTED: f64 = 0.1;

/// A cluster is troubled if more than this share of its members are moved out of their zones.
const TROUBLED_SHARE: f64 = 0.02;

/// A zone's relays may be given this many times their budgets.
const MOST_OVERLOAD: f64 = 1.5;

/// The outcome, by rank.
pub(super) struct Zoning {
    /// It is `None` for a silent address.
    pub zones: Vec<Option<usize>>,
    /// Those that are up, have stake, and have lost no vote.
    pub may_relay: Vec<bool>,
    pub demoted: Vec<bool>,
    /// Whether many members were moved because relays are failing.
    pub is_troubled: bool,
}

struct Zone<'a> {
    centre: &'a Position,
    /// Their ranks.
    members: Vec<usize>,
}

/// What the zones are made from.
pub(super) struct Evidence<'a> {
    pub epoch: &'a Epoch,
    /// By rank.
    pub observations: &'a [Observation<'a>],
    /// By rank: the load that each member's link may be given.
    pub budgets: &'a [u64],
    /// The ranks that are to have no duty in any case.
    pub spared: &'a [usize],
    /// The share of packets that a hop loses.
    pub loss: f64,
}

impl Evidence<'_> {
    /// With `by_position` unset, there is a single zone.
    pub(super) fn zoning(&self, by_position: bool) -> Zoning {
        let mut zones = cluster(self.observations, by_position);
        let votes =
            Votes::new(self.epoch, self.observations, zones.iter().map(|it| &it.members[..]));
        let moved = self.merge_the_poorly_served(&votes, &mut zones);
        let is_troubled = moved as f64 > TROUBLED_SHARE * self.observations.len() as f64;
        let mut may_relay = vec![false; self.observations.len()];
        for rank in zones.iter().flat_map(|zone| self.relays(&votes, zone)) {
            may_relay[rank] = true;
        }
        self.merge_the_overloaded(&may_relay, &mut zones);

        let mut numbers = vec![None; self.observations.len()];
        for (number, zone) in zones.iter().enumerate() {
            zone.members.iter().for_each(|&rank| numbers[rank] = Some(number));
        }
        Zoning { zones: numbers, may_relay, demoted: votes.demoted, is_troubled }
    }

    /// The members that may relay in `zone`.
    fn relays(&self, votes: &Votes, zone: &Zone) -> Vec<usize> {
        let voted_out = votes.voted_out_of(&zone.members);
        let is_fit = |rank: &usize| {
            let is_excused = self.spared.contains(rank) || self.budgets[*rank] == 0;
            votes.is_in_good_standing(*rank) && !is_excused && !voted_out.contains(rank)
        };
        zone.members.iter().copied().filter(is_fit).collect()
    }

    /// Returns how many members were moved.
    fn merge_the_poorly_served(&self, votes: &Votes, zones: &mut Vec<Zone>) -> usize {
        let stake = |zone: &Zone| -> u128 {
            zone.members.iter().map(|&rank| u128::from(self.epoch.members()[rank].stake)).sum()
        };
        zones.sort_by_cached_key(|zone| std::cmp::Reverse(stake(zone)));
        let before = zones[0].members.len();
        let poor = Vec::from_iter(zones.extract_if(1.., |zone| self.is_poorly_served(votes, zone)));
        zones[0].members.extend(poor.into_iter().flat_map(|zone| zone.members));
        if votes.demoted_share() > MOST_DEMOTED || self.is_poorly_served(votes, &zones[0]) {
            let others = zones.split_off(1);
            zones[0].members.extend(others.into_iter().flat_map(|zone| zone.members));
        }
        zones[0].members.len() - before
    }

    fn is_poorly_served(&self, votes: &Votes, zone: &Zone) -> bool {
        let (mut duty, relays) = (vec![0.0; self.observations.len()], self.relays(votes, zone));
        relays.iter().for_each(|&rank| duty[rank] = votes.weights[rank]);
        let most_suspect = MOST_SUSPECT_DUTY * duty.iter().sum::<f64>();
        let least_percent = 100.0 * LEAST_DELIVERY * (1.0 - self.loss);
        let complains = |report: &Report| {
            report.delivery_percent.is_some_and(|percent| f64::from(percent) < least_percent)
                || report.suspects.iter().filter_map(|rank| duty.get(rank)).sum::<f64>()
                    > most_suspect
        };
        let ballots = zone.members.iter().filter_map(|&rank| Some((rank, votes.ballot(rank)?)));
        let ballots = Vec::from_iter(ballots.map(|(rank, report)| (rank, complains(report))));
        let many_complain = |weight: &dyn Fn(usize) -> f64| {
            let all: f64 = ballots.iter().map(|&(rank, _)| weight(rank)).sum();
            let complaining = ballots.iter().filter(|(_, complains)| *complains);
            complaining.map(|&(rank, _)| weight(rank)).sum::<f64>() > MOST_POORLY_SERVED * all
        };
        zone.members.len() > LARGEST_DIRECT_ZONE
            && (many_complain(&|rank| votes.weights[rank]) || many_complain(&|_| 1.0))
    }

    /// Merges each zone whose relays are too few for its members into the nearest one, smallest first.
    fn merge_the_overloaded(&self, may_relay: &[bool], zones: &mut Vec<Zone>) {
        let relays =
            |zone: &Zone| Vec::from_iter(zone.members.iter().copied().filter(|&it| may_relay[it]));
        let capacity =
            |zone: &Zone| relays(zone).iter().map(|&it| self.budgets[it] as f64).sum::<f64>();
        // If all the links together are too small, every zone is allowed the same overload.
        let recipients: usize = zones.iter().map(|zone| zone.members.len()).sum();
        let per_member =
            (zones.iter().map(capacity).sum::<f64>() / recipients as f64).min(ONE as f64);
        let is_overloaded = |zone: &Zone| {
            let is_short = MOST_OVERLOAD * capacity(zone) < per_member * zone.members.len() as f64;
            zone.members.len() > LARGEST_DIRECT_ZONE
                && (is_short || relays(zone).len() < LARGEST_DIRECT_ZONE)
        };
        while zones.len() > 1
            && let Some(number) = zones.iter().rposition(is_overloaded)
        {
            let zone = zones.remove(number);
            let nearest = zones.iter_mut().min_by_key(|other| distance(other, zone.centre));
            nearest.expect("another zone is left").members.extend(zone.members);
        }
    }
}

fn position<'a>(observation: &Observation<'a>) -> Option<&'a Position> {
    let position = &observation.report?.position;
    position.distance_ms(position).map(|_| position)
}

/// Takes the members by falling stake, so that cheap keys cannot use up the zones. Those whose
/// position is unknown, most of whom are down, are dealt out in proportion to the zones' sizes.
fn cluster<'a>(observations: &[Observation<'a>], by_position: bool) -> Vec<Zone<'a>> {
    let (mut zones, mut unplaced) = (Vec::<Zone>::new(), Vec::new());
    let is_recipient = |&rank: &usize| observations[rank].liveness != Liveness::Silent;
    for rank in (0..observations.len()).filter(is_recipient) {
        let Some(position) = position(&observations[rank]).filter(|_| by_position) else {
            unplaced.push(rank);
            continue;
        };
        let is_full = zones.len() == Assignment::ZONES;
        let distances = zones.iter_mut().map(|zone| (distance(zone, position), zone));
        match distances.min_by_key(|(distance, _)| *distance) {
            Some((distance, zone)) if distance <= RADIUS_MS || is_full => zone.members.push(rank),
            _ => zones.push(Zone { centre: position, members: vec![rank] }),
        }
    }
    if zones.is_empty() {
        return vec![Zone { centre: &Position::UNKNOWN, members: unplaced }];
    }
    let numbers =
        zones.iter().enumerate().flat_map(|(number, zone)| repeat_n(number, zone.members.len()));
    let (numbers, count) = (Vec::from_iter(numbers), unplaced.len());
    for (nth, rank) in unplaced.into_iter().enumerate() {
        zones[numbers[(2 * nth + 1) * numbers.len() / (2 * count)]].members.push(rank);
    }
    zones
}

fn distance(zone: &Zone, position: &Position) -> u32 {
    zone.centre.distance_ms(position).unwrap_or(u32::MAX)
}
