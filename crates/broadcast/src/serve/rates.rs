//! The rates at which peers are served (T4).
//!
//! Only catching up gains from a fast link. Recent blocks are asked for most when the network is overloaded, so their
//! rates do not grow with it.

use kestrel_link::io::env::Env;
use kestrel_link::rate_limiter::Rate;

/// All peers together get this share of the link, but for recent blocks no more than `MAX_RECENT_RATE`.
const LINK_SHARE: f64 = 0.25;
const MAX_RECENT_RATE: Rate = Rate::mbit(800);

/// An asker spreads its requests over about `SOURCES` peers. Together they offer it `LEAST_OFFER`, or for history a
/// link like their own if that is more.
const SOURCES: u64 = 25;
const LEAST_OFFER: Rate = Rate::mbit(1600);

/// The rates at which an answer is charged to its peer's budget, and to the common one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rates {
    pub(super) peer: Rate,
    pub(super) common: Rate,
    pub(super) is_history: bool,
}

impl Rates {
    pub(super) fn recent(env: &Env) -> Self {
        let common = env.link_rate.times(LINK_SHARE).min(MAX_RECENT_RATE);
        Self { peer: part_of(env, LEAST_OFFER), common, is_history: false }
    }

    /// The rates for the slots that are final at this node.
    pub(super) fn history(env: &Env) -> Self {
        let peer = part_of(env, env.link_rate.max(LEAST_OFFER));
        Self { peer, common: env.link_rate.times(LINK_SHARE), is_history: true }
    }
}

fn part_of(env: &Env, offer: Rate) -> Rate {
    Rate(offer.0 / peers(env).min(SOURCES))
}

/// Each member's part of the common rate.
pub(super) fn equal_share(env: &Env) -> Rate {
    Rate(Rates::recent(env).common.0 / peers(env))
}

/// How many other members the running epoch has; at least 1.
fn peers(env: &Env) -> u64 {
    env.cluster.epoch_at(env.now).members().len().max(2) as u64 - 1
}
