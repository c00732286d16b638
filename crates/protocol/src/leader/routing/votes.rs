//! Weighing the validators' reports of relays and heads that fail to deliver.
//!
//! Only the members of a zone see that zone's relays at work, so each zone votes among itself. Liars
//! who gather in a small zone can win its vote, which therefore decides nothing but the first wave's
//! duty. It takes more to be *demoted*: the reports of half of all stake, or losing a zone's vote with
//! the reports of over a third of all stake. A demoted validator has no duty in the first wave or in
//! half of the later waves, and its own reports are ignored.
//!
//! A hostile leader can make honest relays look bad by not sending them their shreds. So neither vote
//! takes away more than half of the duty, and nobody's share more than doubles by it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::cluster::epoch::Epoch;
use crate::leader::liveness::probes::{Liveness, Observation};
use crate::wire::feedback::Report;

/// The share of all stake that it takes to demote a validator which its zone has voted out.
const STAKE_TO_DEMOTE: f64 = 0.35;

/// The most of the duty that one vote takes away.
const MOST_DUTY_REMOVED: f64 = 0.5;

/// The stake and the number of some voters.
#[derive(Clone, Copy, Default)]
struct Tally {
    stake: u128,
    voters: usize,
}

impl Tally {
    fn add(&mut self, stake: u64) {
        (self.stake, self.voters) = (self.stake + u128::from(stake), self.voters + 1);
    }
}

/// Everything here is by rank.
pub(super) struct Votes<'a> {
    epoch: &'a Epoch,
    observations: &'a [Observation<'a>],
    /// Roughly how much duty each would get. Caps flatten the large stakes.
    pub weights: Vec<f64>,
    pub demoted: Vec<bool>,
}

impl<'a> Votes<'a> {
    /// Decides who is demoted, given the members of each zone.
    pub(super) fn new<'z>(
        epoch: &'a Epoch,
        observations: &'a [Observation<'a>],
        zones: impl Iterator<Item = &'z [usize]>,
    ) -> Self {
        let mean_stake = epoch.total_stake() as f64 / epoch.staked().len() as f64;
        let weights = epoch.members().iter().map(|it| (it.stake as f64).min(mean_stake)).collect();
        let mut votes =
            Self { epoch, observations, weights, demoted: vec![false; observations.len()] };
        let voted_out = BTreeSet::from_iter(zones.flat_map(|zone| votes.voted_out_of(zone)));
        let is_demoted = |rank, against: Tally, _| {
            let enough = if voted_out.contains(&rank) { STAKE_TO_DEMOTE } else { 0.5 };
            against.stake as f64 > enough * epoch.total_stake() as f64
        };
        for rank in votes.losers(&Vec::from_iter(0..observations.len()), is_demoted) {
            votes.demoted[rank] = true;
        }
        votes
    }

    /// The share of all weight that is demoted.
    pub(super) fn demoted_share(&self) -> f64 {
        let demoted = self.weights.iter().zip(&self.demoted).filter(|(_, demoted)| **demoted);
        demoted.map(|(weight, _)| weight).sum::<f64>() / self.weights.iter().sum::<f64>()
    }

    /// The report of a member that is up and not demoted.
    pub(super) fn ballot(&self, rank: usize) -> Option<&'a Report> {
        self.observations[rank].report.filter(|_| self.is_in_good_standing(rank))
    }

    pub(super) fn is_in_good_standing(&self, rank: usize) -> bool {
        self.observations[rank].liveness == Liveness::Up && !self.demoted[rank]
    }

    /// The members that a zone votes out. It takes more than half of the voters' stake, or more than
    /// a third of it together with more than half of the voters.
    pub(super) fn voted_out_of(&self, zone: &[usize]) -> BTreeSet<usize> {
        self.losers(zone, |_, against, all| {
            2 * against.stake > all.stake
                || (3 * against.stake > all.stake && 2 * against.voters > all.voters)
        })
    }

    /// Has `members` vote on each other. `loses` compares a member's accusers with all the voters.
    fn losers(
        &self,
        members: &[usize],
        loses: impl Fn(usize, Tally, Tally) -> bool,
    ) -> BTreeSet<usize> {
        let (mut against, mut all) =
            (vec![Tally::default(); self.observations.len()], Tally::default());
        for (rank, report) in members.iter().filter_map(|&rank| Some((rank, self.ballot(rank)?))) {
            let stake = self.epoch.members()[rank].stake;
            all.add(stake);
            for suspect in report.suspects.iter().take_while(|&it| it < self.observations.len()) {
                against[suspect].add(stake);
            }
        }
        let standing = members.iter().copied().filter(|&rank| self.is_in_good_standing(rank));
        let mut removable =
            MOST_DUTY_REMOVED * standing.clone().map(|rank| self.weights[rank]).sum::<f64>();
        let mut losers = Vec::from_iter(standing.filter(|&rank| loses(rank, against[rank], all)));
        losers.sort_by_key(|&rank| Reverse(against[rank].stake));
        losers.retain(|&rank| {
            let fits = self.weights[rank] <= removable;
            removable -= if fits { self.weights[rank] } else { 0.0 };
            fits
        });
        losers.into_iter().collect()
    }
}
