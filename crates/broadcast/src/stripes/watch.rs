//! Whom this node probes next. The rate is the same whatever the cluster's size, its blocks or who leads.
//!
//! Three *rotas* take turns at the steady rate. A probe that cannot wait for its turn goes ahead of them, up to a
//! fixed ceiling: a changed wish, a repeat of one that got no answer, or a first look at a member.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::peers::{Peers, Reach};
use kestrel_link::policy::{PROBE_RETRY, UNKNOWN_ROUND_TRIP};
use kestrel_link::time::{Time, ms};

/// The time between two rounds of probes.
pub(super) const ROUND: Duration = ms(20);
/// The rotas that have a probe in even and in odd rounds, which makes 100 a second.
const TURNS: [[Rota; 2]; 2] = [[Rota::Heads, Rota::Feeders], [Rota::Heads, Rota::Others]];
/// The most probes out of turn in one round.
const MOST_OUT_OF_TURN: usize = 8;
/// A member that answers is probed at most this often, unless it must be told a wish.
pub(super) const LEAST_GAP: Duration = ms(500);
/// A member is down once this many probes in a row have failed. At the promised loss, one run in 170 does so by chance.
pub(super) const TRIES: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rota {
    /// The nearest members, which are the heads of this node's blocks.
    Heads,
    Feeders,
    /// The default feeders, the echo's world panel, and some members at random.
    Others,
}

pub(super) fn is_down(reach: Reach) -> bool {
    reach.unanswered > TRIES
}

#[derive(Default)]
pub(super) struct Watch {
    is_odd: bool,
    rotas: [Vec<ValidatorIndex>; 3],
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

    /// The rotas of the next round.
    pub(super) fn turns(&mut self) -> [Rota; 2] {
        self.is_odd = !self.is_odd;
        TURNS[usize::from(self.is_odd)]
    }

    pub(super) fn has_run_out(&self, rota: Rota) -> bool {
        self.rotas[rota as usize].is_empty()
    }

    pub(super) fn refill(&mut self, rota: Rota, mut members: Vec<ValidatorIndex>) {
        members.sort_unstable();
        members.dedup();
        self.rotas[rota as usize] = members;
    }

    /// The next member of `rota` that has not been probed `since` then.
    pub(super) fn next(
        &mut self,
        since: Time,
        peers: &Peers,
        rota: Rota,
    ) -> Option<ValidatorIndex> {
        let is_due =
            |peer: &_| peers.reach(*peer).probed_at <= since && !self.awaited.contains_key(peer);
        std::iter::from_fn(|| self.rotas[rota as usize].pop()).find(is_due)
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
