//! A short way for a block's last sets, to those whom the ordinary trees reach last.
//!
//! Relays are drawn by stake, so a shred from a remote leader travels to where most stake is and
//! back out again: from Tokyo to Singapore by way of Frankfurt. Only the last sets decide the
//! wait, so those are sent once more, down small trees whose relays are near the leader. This is
//! purely extra. Nothing depends on it, and lying about distances earns only a few more shreds.

use std::time::Duration;

use crate::leader::liveness::probes::PeerLatency;
use crate::time::ms;
use crate::wire::relay_map::RelayMap;

/// A shortcut must save this much of a round trip to be worth taking.
const LEAST_SAVING: Duration = ms(80);

/// A shortcut serves at most one validator in this many: its relays have little room to spare.
const SERVES_ONE_IN: usize = 10;

/// One relay near the leader is taken on for this many that are served.
const SERVED_PER_RELAY: usize = 2;

/// What queues and luck add to the way by the ordinary trees.
const QUEUES: Duration = ms(20);
const LARGEST_GAIN: Duration = ms(120);

/// The shortcut's relay map and gain, if one would help. `up` is nearest first.
pub(crate) fn choose(up: &[PeerLatency]) -> Option<(RelayMap, Duration)> {
    let own_remoteness = up.get(up.len() / 2)?.round_trip;
    // The farthest cannot be reached sooner by any way, so there is no hurry for anyone else.
    let horizon = up[up.len() * 95 / 100].round_trip;
    let by_ordinary_trees = |peer: &PeerLatency| own_remoteness + peer.remoteness;
    let gains =
        |peer: &&PeerLatency| by_ordinary_trees(peer) > horizon.max(peer.round_trip + LEAST_SAVING);

    let mut served = Vec::from_iter(up.iter().filter(gains));
    if served.len() * 100 <= up.len() {
        return None;
    }
    served.sort_by_key(|peer| std::cmp::Reverse(by_ordinary_trees(peer)));
    served.truncate(up.len().div_ceil(SERVES_ONE_IN));
    let slowest = by_ordinary_trees(served[served.len() / 10]);
    let gain = ((slowest - horizon) / 2 + QUEUES).min(LARGEST_GAIN);

    let (near, rest) = up.split_at(served.len().div_ceil(SERVED_PER_RELAY));
    let recipients = served.into_iter().chain(near).map(|peer| peer.rank);
    Some((RelayMap::shortcut(recipients, rest.iter().map(|peer| peer.rank)), gain))
}
