//! Whom to ask: mostly peers that have lately answered quickly, and now and then someone new.

use std::time::Duration;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::ms;

const REMEMBERED: usize = 32;

/// The round trip assumed of a peer that has never answered.
const UNKNOWN_ROUND_TRIP: Duration = ms(200);

struct Known {
    peer: ValidatorIndex,
    round_trip: Duration,
    /// Requests in a row that brought nothing.
    misses: u32,
}

impl Known {
    /// Loss alone causes a miss or two. A run of them is a dead or useless peer.
    fn cost(&self) -> Duration {
        (self.round_trip + ms(10)) * (1 + self.misses * self.misses)
    }
}

#[derive(Default)]
pub(super) struct Peers {
    known: Vec<Known>,
}

impl Peers {
    /// The better of two known peers; or, one time in `explore`, anyone.
    pub(super) fn choose(
        &self,
        env: &Env,
        out: &mut Outputs,
        explore: u32,
    ) -> Option<ValidatorIndex> {
        // A short list is mostly luck, and would put all the load on a few.
        let short = out.rng.usize(..REMEMBERED / 2) >= self.known.len();
        if short || out.rng.u32(..explore) == 0 {
            return if out.rng.bool() { out.any_peer(env) } else { out.peer_by_stake(env) };
        }
        let two = [(); 2].map(|()| &self.known[out.rng.usize(..self.known.len())]);
        two.into_iter().min_by_key(|known| known.cost()).map(|known| known.peer)
    }

    /// How long to wait for `peer` to answer.
    pub(super) fn timeout(&self, peer: ValidatorIndex) -> Duration {
        let known = self.known.iter().find(|known| known.peer == peer);
        known.map_or(UNKNOWN_ROUND_TRIP, |known| known.round_trip) * 5 / 4 + ms(40)
    }

    pub(super) fn answered(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        let fresh = Known { peer, round_trip: round_trip.min(ms(2000)), misses: 0 };
        if let Some(known) = self.known.iter_mut().find(|known| known.peer == peer) {
            *known = Known { round_trip: (known.round_trip + fresh.round_trip) / 2, ..fresh };
        } else if self.known.len() < REMEMBERED {
            self.known.push(fresh);
        } else if let Some(worst) = self.known.iter_mut().max_by_key(|known| known.cost())
            && fresh.cost() < worst.cost()
        {
            *worst = fresh;
        }
    }

    pub(super) fn missed(&mut self, peer: ValidatorIndex) {
        if let Some(known) = self.known.iter_mut().find(|known| known.peer == peer) {
            known.misses = (known.misses + 1).min(16);
        }
    }
}

/// Goes through all the peers, which finds a rare one far more surely than drawing does. Each
/// search keeps its own `turn`, or it would skip the peers that other searches had taken.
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
