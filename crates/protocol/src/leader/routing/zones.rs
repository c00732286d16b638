//! Sorting the recipients into zones, and deciding who may relay in each.
//!
//! Zones start as clusters of reported positions. A zone's members then vote on its relays, since
//! only they can see whether those deliver. Liars who control a zone can outvote its honest members,
//! so a member that still distrusts its zone's relays is moved to the nearest zone that it does not.
//! So are the members of a zone that has too few relays left. A false position or a false accusation
//! can thus make a path longer, but cannot leave anyone without relays.

use std::iter::repeat_n;

use crate::cluster::epoch::Epoch;
use crate::leader::liveness::probes::{Liveness, Observation};
use crate::tree::duty::{LARGEST_DIRECT_ZONE, ONE};
use crate::wire::feedback::Position;
use crate::wire::relay_map::Assignment;

/// A validator joins a zone if its position is within this distance of the zone's first member.
const RADIUS_MS: u32 = 14;

/// A member distrusts a zone if it suspects relays that have more than this share of the duty.
const MOST_SUSPECT_DUTY: f64 = 0.25;

/// A zone's relays may be given this many times their budgets before the zone is dissolved.
const MOST_OVERLOAD: f64 = 1.5;

/// The outcome, by rank.
pub(super) struct Zoning {
    /// It is `None` for a silent address.
    pub zones: Vec<Option<usize>>,
    /// Those that are up, have stake, and have not been voted out.
    pub may_relay: Vec<bool>,
    /// Those that have been voted out.
    pub demoted: Vec<bool>,
}

struct Zone<'a> {
    centre: &'a Position,
    members: Vec<usize>,
}

/// What the zones are made from.
pub(super) struct Evidence<'a> {
    pub epoch: &'a Epoch,
    pub observations: &'a [Observation<'a>],
    /// The load that each member's link may be given.
    pub budgets: &'a [u64],
    /// The ranks that are to have no duty in any case.
    pub spared: &'a [usize],
}

impl<'a> Evidence<'a> {
    /// With `by_position` unset, there is a single zone.
    pub(super) fn zoning(&self, by_position: bool) -> Zoning {
        let zones = self.cluster(by_position);
        let count = self.observations.len();
        let mut zoning = Zoning {
            zones: vec![None; count],
            may_relay: vec![false; count],
            demoted: vec![false; count],
        };
        for (number, zone) in zones.iter().enumerate() {
            zone.members.iter().for_each(|&rank| zoning.zones[rank] = Some(number));
            self.voted_out(&zone.members).for_each(|rank| zoning.demoted[rank] = true);
        }
        let is_fit = |rank: usize| {
            let is_up = self.observations[rank].liveness == Liveness::Up;
            is_up && self.budgets[rank] > 0 && !self.spared.contains(&rank)
        };
        zoning.may_relay = (0..count).map(|rank| is_fit(rank) && !zoning.demoted[rank]).collect();
        if !zoning.may_relay.contains(&true) {
            zoning.may_relay = (0..count).map(is_fit).collect();
        }
        self.move_the_unserved(&zones, &mut zoning);
        zoning
    }

    fn position(&self, rank: usize) -> Option<&'a Position> {
        let position = &self.observations[rank].report?.position;
        position.distance_ms(position).map(|_| position)
    }

    /// Takes the members by falling stake, so that cheap keys cannot use up the zones. Those whose
    /// position is unknown, most of whom are down, are dealt out in proportion to the zones' sizes.
    fn cluster(&self, by_position: bool) -> Vec<Zone<'a>> {
        let (mut zones, mut unplaced) = (Vec::<Zone>::new(), Vec::new());
        let is_recipient = |&rank: &usize| self.observations[rank].liveness != Liveness::Silent;
        for rank in (0..self.observations.len()).filter(is_recipient) {
            let Some(position) = self.position(rank).filter(|_| by_position) else {
                unplaced.push(rank);
                continue;
            };
            let is_full = zones.len() == Assignment::ZONES;
            let distances = zones.iter_mut().map(|zone| (distance(zone, position), zone));
            match distances.min_by_key(|(distance, _)| *distance) {
                Some((distance, zone)) if distance <= RADIUS_MS || is_full => {
                    zone.members.push(rank)
                }
                _ => zones.push(Zone { centre: position, members: vec![rank] }),
            }
        }
        if zones.is_empty() {
            return vec![Zone { centre: &Position::UNKNOWN, members: unplaced }];
        }
        let numbers = zones
            .iter()
            .enumerate()
            .flat_map(|(number, zone)| repeat_n(number, zone.members.len()));
        let (numbers, count) = (Vec::from_iter(numbers), unplaced.len());
        for (nth, rank) in unplaced.into_iter().enumerate() {
            zones[numbers[(2 * nth + 1) * numbers.len() / (2 * count)]].members.push(rank);
        }
        zones
    }

    /// The members that the zone votes out. It takes more than half of the voters' stake, or more
    /// than a third of it together with more than half of the voters.
    fn voted_out(&self, members: &[usize]) -> impl Iterator<Item = usize> {
        let (mut against, mut all) = (vec![(0, 0); self.observations.len()], (0, 0));
        let voters =
            members.iter().filter(|&&rank| self.observations[rank].liveness == Liveness::Up);
        for (rank, report) in voters.filter_map(|&r| Some((r, self.observations[r].report?))) {
            let stake = u128::from(self.epoch.members()[rank].stake);
            all = (all.0 + stake, all.1 + 1);
            for suspect in report.suspects.iter().take_while(|&it| it < self.observations.len()) {
                against[suspect] = (against[suspect].0 + stake, against[suspect].1 + 1);
            }
        }
        members.iter().copied().filter(move |&rank| {
            let (stake, voters) = against[rank];
            2 * stake > all.0 || (3 * stake > all.0 && 2 * voters > all.1)
        })
    }

    fn move_the_unserved(&self, zones: &[Zone], zoning: &mut Zoning) {
        let relays = |zone: &Zone| {
            Vec::from_iter(zone.members.iter().copied().filter(|&r| zoning.may_relay[r]))
        };
        let relays = Vec::from_iter(zones.iter().map(relays));
        let capacity =
            |relays: &Vec<usize>| relays.iter().map(|&r| self.budgets[r] as f64).sum::<f64>();
        let capacities = Vec::from_iter(relays.iter().map(capacity));
        let recipients: usize = zones.iter().map(|zone| zone.members.len()).sum();
        let per_member = (capacities.iter().sum::<f64>() / recipients as f64).min(ONE as f64);
        // How many more members each zone could serve. It is negative if it cannot serve its own.
        let mut room = Vec::from_iter(zones.iter().zip(&capacities).map(|(zone, capacity)| {
            MOST_OVERLOAD * capacity / per_member - zone.members.len() as f64
        }));
        let has_relays = |number: usize| relays[number].len() > LARGEST_DIRECT_ZONE;
        let weights = self.duty_weights();
        let duty =
            Vec::from_iter(relays.iter().map(|it| it.iter().map(|&r| weights[r]).sum::<f64>()));

        let mut moves = Vec::new();
        for (number, zone) in
            zones.iter().enumerate().filter(|(_, zone)| zone.members.len() > LARGEST_DIRECT_ZONE)
        {
            let is_viable = room[number] >= 0.0 && relays[number].len() >= LARGEST_DIRECT_ZONE;
            for &rank in &zone.members {
                let suspect_duty = self.suspect_duty(rank, zoning, &weights);
                let trusts = |zone: usize| suspect_duty[zone] <= MOST_SUSPECT_DUTY * duty[zone];
                if is_viable && trusts(number) {
                    continue;
                }
                let others = (0..zones.len()).filter(|&other| other != number && has_relays(other));
                let by_merit = |&other: &usize| {
                    let from = self.position(rank).unwrap_or(zone.centre);
                    (room[other] < 1.0, !trusts(other), distance(&zones[other], from))
                };
                let best = others.min_by_key(by_merit);
                if let Some(best) =
                    best.filter(|&it| (room[it] >= 1.0 && trusts(it)) || relays[number].is_empty())
                {
                    room[best] -= 1.0;
                    moves.push((rank, best));
                }
            }
        }
        // A member that is served from afar would be a detour for the others in its new zone.
        for (rank, zone) in moves {
            (zoning.zones[rank], zoning.may_relay[rank]) = (Some(zone), false);
        }
    }

    /// By rank: roughly how much duty each relay will get, since caps flatten the large stakes.
    fn duty_weights(&self) -> Vec<f64> {
        let mean = self.epoch.total_stake() as f64 / self.epoch.staked().len() as f64;
        self.epoch.members().iter().map(|member| (member.stake as f64).min(mean)).collect()
    }

    /// By zone: the weight of the relays that the member of this rank suspects.
    fn suspect_duty(
        &self,
        rank: usize,
        zoning: &Zoning,
        weights: &[f64],
    ) -> [f64; Assignment::ZONES] {
        let mut sums = [0.0; Assignment::ZONES];
        let suspects = self.observations[rank].report.into_iter().flat_map(|it| it.suspects.iter());
        for suspect in suspects.filter(|&it| zoning.may_relay.get(it) == Some(&true)) {
            sums[zoning.zones[suspect].expect("a relay is up, and so has a zone")] +=
                weights[suspect];
        }
        sums
    }
}

fn distance(zone: &Zone, position: &Position) -> u32 {
    zone.centre.distance_ms(position).unwrap_or(u32::MAX)
}
