//! Who has offered the proofs that a node cannot judge, since it lacks their slots' epochs (E2).
//!
//! Keys are free, so one peer's word for such a proof bounds nothing. But among peers with over a third of the
//! stake one is honest, and has adopted the proof within its own bounds. A follower hears only its upstreams, so it
//! takes each one's word within a ration.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::ms;
use kestrel_shred::PublicKey;

use crate::equivocation::Accusation;

/// How many of each peer's latest offers count. Each answer to a poll has the latest proof that the node lacks.
const OFFERS_PER_PEER: usize = 16;

/// An upstream's word counts for 1,024 proofs, and one more every ten minutes.
const UPSTREAM_COST: Duration = ms(600_000);
const UPSTREAM_BURST: Duration = UPSTREAM_COST.saturating_mul(1023);

/// So many keys have such a ration at a time, since an upstream that is not pinned can change its key.
const MAX_UPSTREAM_KEYS: usize = 32;

#[derive(Default)]
pub struct Vouchers {
    offers: BTreeMap<PublicKey, VecDeque<Accusation>>,
    peers: BTreeMap<Accusation, BTreeSet<PublicKey>>,
    /// The stake of those peers when each first made its offer. It spares most offers the exact sum.
    estimates: BTreeMap<Accusation, u128>,
    upstreams: BTreeMap<PublicKey, RateLimiter>,
}

fn stake(env: &Env, key: &PublicKey) -> u128 {
    let member = env.cluster.index_of(key).and_then(|it| env.cluster.epoch_at(env.now).member(it));
    member.map_or(0, |it| it.stake.into())
}

impl Vouchers {
    /// Notes that `from` has offered a proof, and returns whether that is enough.
    pub fn add(&mut self, link: &Link, from: ValidatorIndex, accusation: Accusation) -> bool {
        self.add_member(&link.env, from, accusation) || self.charge_upstream(link, from)
    }

    fn charge_upstream(&mut self, Link { env, out, .. }: &Link, from: ValidatorIndex) -> bool {
        let is_upstream = out.upstreams.iter().flatten().any(|&it| it == from);
        let key = match from.is_guest() {
            true => out.guests().get(from).map(|guest| guest.key),
            false => Some(*env.cluster.key(from)),
        };
        key.filter(|_| is_upstream).is_some_and(|key| {
            (self.upstreams.len() < MAX_UPSTREAM_KEYS || self.upstreams.contains_key(&key))
                && self.upstreams.entry(key).or_default().admit(
                    env.now,
                    UPSTREAM_COST,
                    UPSTREAM_BURST,
                )
        })
    }

    /// Returns whether members with over a third of the stake have now offered the proof.
    fn add_member(&mut self, env: &Env, from: ValidatorIndex, accusation: Accusation) -> bool {
        let Some(&peer) = (!from.is_guest()).then(|| env.cluster.key(from)) else { return false };
        let offers = self.offers.entry(peer).or_default();
        offers.retain(|&it| it != accusation);
        offers.push_front(accusation);
        if let Some(oldest) = offers.remove(OFFERS_PER_PEER) {
            self.withdraw(peer, oldest);
        }
        let (peers, estimate) = (
            self.peers.entry(accusation).or_default(),
            self.estimates.entry(accusation).or_default(),
        );
        if peers.insert(peer) {
            *estimate += stake(env, &peer);
        }
        let third = env.cluster.epoch_at(env.now).total_stake() / 3;
        if *estimate > third {
            *estimate = peers.iter().map(|it| stake(env, it)).sum();
        }
        *estimate > third
    }

    fn withdraw(&mut self, peer: PublicKey, accusation: Accusation) {
        let peers = self.peers.entry(accusation).or_default();
        peers.remove(&peer);
        if peers.is_empty() {
            self.peers.remove(&accusation);
            self.estimates.remove(&accusation);
        }
    }

    /// Forgets the offers of the peers that have no stake now.
    pub fn sweep(&mut self, env: &Env) {
        self.upstreams.retain(|_, spent| !spent.backlog(env.now).is_zero());
        for (peer, offers) in
            Vec::from_iter(self.offers.extract_if(.., |it, _| stake(env, it) == 0))
        {
            offers.into_iter().for_each(|accusation| self.withdraw(peer, accusation));
        }
    }
}
