//! Whom this node probes next. The rate is the same whatever the cluster's size, its blocks or who leads.
//!
//! One member of a *rota* is probed in every third round. A probe that cannot wait for its turn goes ahead of it, up to a
//! fixed ceiling: a changed wish, a repeat of one that got no answer, or a first look at a member.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::peers::{Peers, Reach};
use kestrel_link::policy::{PROBE_RETRY, UNKNOWN_ROUND_TRIP};
use kestrel_link::time::{Time, ms};

/// The time between two rounds of probes.
pub(super) const ROUND: Duration = ms(20);
/// The time between two probes of the rota. Among 2,000 members it then goes round in about 13 s.
pub(super) const ROTA_SPACING: Duration = ms(60);
/// The most probes out of turn in one round. A node that has started needs about 1,400 among 2,000 members.
const MOST_OUT_OF_TURN: usize = 16;
/// A member that answers is probed at most this often, unless it must be told a wish.
pub(super) const LEAST_GAP: Duration = ms(500);
/// A member is down once this many probes in a row have failed. At the promised loss, one run in 170 does so by chance.
pub(super) const TRIES: u32 = 4;

pub(super) fn is_down(reach: Reach) -> bool {
    reach.unanswered > TRIES
}

#[derive(Default)]
pub(super) struct Watch {
    rota: Vec<ValidatorIndex>,
    /// When its next member is due.
    pub(super) rota_at: Time,
    /// No member is in it twice.
    out_of_turn: VecDeque<ValidatorIndex>,
    /// When each unanswered probe is to be repeated.
    awaited: BTreeMap<ValidatorIndex, Time>,
}

impl Watch {
    /// Has `peer` probed out of turn, after those that wait already.
    pub(super) fn look_at(&mut self, peer: ValidatorIndex) {
        if !self.out_of_turn.contains(&peer) {
            self.out_of_turn.push_back(peer);
        }
    }

    /// Has `peer` probed before all others, unless an answer of its is awaited.
    pub(super) fn hurry(&mut self, peer: ValidatorIndex) {
        if !self.awaited.contains_key(&peer) {
            self.out_of_turn.retain(|&it| it != peer);
            self.out_of_turn.push_front(peer);
        }
    }

    /// Those that are to be probed out of turn in this round.
    pub(super) fn out_of_turn(&mut self, now: Time) -> Vec<ValidatorIndex> {
        for (peer, _) in Vec::from_iter(self.awaited.extract_if(.., |_, at| now >= *at)) {
            self.hurry(peer);
        }
        self.out_of_turn.drain(..self.out_of_turn.len().min(MOST_OUT_OF_TURN)).collect()
    }

    pub(super) fn has_run_out(&self) -> bool {
        self.rota.is_empty()
    }

    pub(super) fn refill(&mut self, mut members: Vec<ValidatorIndex>) {
        members.sort_unstable();
        members.dedup();
        self.rota = members;
    }

    /// The next member of the rota that has not been probed `since` then. Until the loss is known, leaders send every
    /// shred, so any member that has answered will do.
    pub(super) fn next(&mut self, since: Time, peers: &Peers) -> Option<ValidatorIndex> {
        let is_due = |peer: &_| {
            let Reach { probed_at, unanswered, .. } = peers.reach(*peer);
            let is_wanted = unanswered == 0 && peers.loss().is_none();
            (probed_at <= since || is_wanted) && !self.awaited.contains_key(peer)
        };
        std::iter::from_fn(|| self.rota.pop()).find(is_due)
    }

    /// Notes a probe of `peer`, which `reach` already counts.
    pub(super) fn note_probe(&mut self, peer: ValidatorIndex, reach: Reach) {
        if !is_down(reach) {
            let patience = reach.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP) + PROBE_RETRY;
            self.awaited.insert(peer, reach.probed_at + patience);
        }
    }

    pub(super) fn note_answer(&mut self, peer: ValidatorIndex) {
        self.awaited.remove(&peer);
    }
}
