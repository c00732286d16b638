//! Choosing whom to ask for repair: mostly peers that have lately answered quickly, and now and
//! then a new one.

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::policy::LONGEST_ROUND_TRIP;
use kestrel_link::time::ms;

use kestrel_link::io::outputs::Outputs;

use crate::serve::MAX_OPEN_QUERIES_PER_PEER;

/// The most peers whose round trips are remembered.
const REMEMBERED: usize = 32;

/// The longest round trip that is assumed of a peer that has never answered.
const UNKNOWN_ROUND_TRIP: Duration = ms(200);

/// A request times out after the peer's round trip, this margin on it, and `SERVING_TIME` for the
/// peer to read its disk.
const TIMEOUT_MARGIN_PERCENT: u32 = 25;
const SERVING_TIME: Duration = ms(40);

/// Added to each round trip when peers are compared, so that misses count even against a peer that
/// is very near.
const BASE_COST: Duration = ms(10);

/// Misses are counted up to this number.
const MAX_MISSES: u32 = 16;

struct Known {
    peer: ValidatorIndex,
    round_trip: Duration,
    fastest: Duration,
    /// How many requests in a row the peer has refused or left unanswered.
    misses: u32,
}

impl Known {
    /// How undesirable the peer is. Packet loss alone causes a miss or two, but a run of misses
    /// means a dead or useless peer, so the cost grows with their square.
    fn cost(&self) -> Duration {
        (self.round_trip + BASE_COST) * (1 + self.misses * self.misses)
    }
}

#[derive(Default)]
pub(super) struct Peers {
    known: Vec<Known>,
}

impl Peers {
    /// Chooses the better of two known peers, or, one time in `explore`, any peer.
    pub(super) fn choose(
        &self,
        env: &Env,
        out: &mut Outputs,
        explore: u32,
    ) -> Option<ValidatorIndex> {
        // While few peers are known, explore more often, or those few would get all the requests.
        // A small cluster has few to know, and half of those may have left. A follower has only its
        // upstreams.
        let validators = env.cluster.epoch_at(env.now).staked().len().min(REMEMBERED).div_ceil(2);
        let enough = out.upstreams.as_ref().map_or(validators, |all| all.len().max(1));
        let short = out.rng.usize(..enough) >= self.known.len();
        if short || out.rng.u32(..explore) == 0 {
            return if out.rng.bool() { out.any_peer(env) } else { out.peer_by_stake(env) };
        }
        let two = [(); 2].map(|()| &self.known[out.rng.usize(..self.known.len())]);
        two.into_iter().min_by_key(|known| known.cost()).map(|known| known.peer)
    }

    /// How many requests may go at once. A peer refuses those that its queue has no room for, and the draw is uneven.
    pub(super) fn room(&self) -> usize {
        self.known.len().max(1) * MAX_OPEN_QUERIES_PER_PEER * 3 / 4
    }

    /// How long to wait for `peer` to answer.
    pub(super) fn timeout(&self, peer: ValidatorIndex) -> Duration {
        let known = self.known.iter().find(|known| known.peer == peer);
        let round_trip = known.map_or_else(|| self.unknown_round_trip(), |known| known.round_trip);
        round_trip * (100 + TIMEOUT_MARGIN_PERCENT) / 100 + SERVING_TIME
    }

    /// The shortest time in which `peer` has answered, if it is remembered.
    pub(super) fn fastest(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.known.iter().find(|known| known.peer == peer).map(|known| known.fastest)
    }

    /// The same for the nearest of them.
    pub(super) fn nearest(&self) -> Duration {
        self.known.iter().map(|known| known.fastest).min().unwrap_or_default()
    }

    /// A peer that has never answered is taken to be at most twice as far as the farthest that has.
    /// A full list says nothing of that, since it keeps only the nearest.
    fn unknown_round_trip(&self) -> Duration {
        let farthest = self.known.iter().map(|known| known.round_trip).max();
        let farthest = farthest.filter(|_| self.known.len() < REMEMBERED);
        farthest.map_or(UNKNOWN_ROUND_TRIP, |it| (2 * it).min(UNKNOWN_ROUND_TRIP))
    }

    /// Notes an answer from `peer`, which may replace the worst of the known peers.
    pub(super) fn answered(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        let round_trip = round_trip.min(LONGEST_ROUND_TRIP);
        let fresh = Known { peer, round_trip, fastest: round_trip, misses: 0 };
        if let Some(known) = self.known.iter_mut().find(|known| known.peer == peer) {
            let fastest = known.fastest.min(round_trip);
            *known = Known { round_trip: (known.round_trip + round_trip) / 2, fastest, ..fresh };
        } else if self.known.len() < REMEMBERED {
            self.known.push(fresh);
        } else if let Some(worst) = self.known.iter_mut().max_by_key(|known| known.cost())
            && fresh.cost() < worst.cost()
        {
            *worst = fresh;
        }
    }

    pub(super) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.known.retain(|known| known.peer != peer);
    }

    pub(super) fn missed(&mut self, peer: ValidatorIndex) {
        if let Some(known) = self.known.iter_mut().find(|known| known.peer == peer) {
            known.misses = (known.misses + 1).min(MAX_MISSES);
        }
    }
}

/// Takes the staked peers in order of rank, which finds the one holder of a rare block far more
/// surely than random draws do. Each search keeps its own `turn`, or it would skip the peers that
/// other searches had taken.
pub(super) fn next_in_turn(
    env: &Env,
    out: &mut Outputs,
    turn: &mut Option<usize>,
) -> Option<ValidatorIndex> {
    let staked = env.cluster.epoch_at(env.now).staked();
    let next = turn.map_or_else(|| out.rng.usize(..staked.len()), |last| last + 1);
    let peer = staked[*turn.insert(next % staked.len())].index;
    if Some(peer) == env.me { out.any_peer(env) } else { Some(peer) }
}
