//! The followers that this node serves, and which of them it feeds (F2, F3).
//!
//! Every answer carries a challenge, and only the echo of the latest one renews a lease. So a feed cannot
//! be aimed at a stranger, nor kept going to an address that its follower has left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::guests::Guests;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::peer_table::{Contact, GuestRow};
use kestrel_link::rate_limiter::{Rate, RateLimiter};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::lease::{FeedPlace, Follow, Offer};
use kestrel_shred::{CodedSet, PublicKey};

use crate::feed::{self, Feed};
use crate::policy::FeedPolicy;
use crate::secrets::Secrets;
use crate::trust::epochs::PART_PERIOD;
use kestrel_link::io::outputs::Outputs;

/// A feed stops this long after the last fresh echo.
const FEED_LEASE: Duration = ms(1000);

/// A follower is dropped this long after its greeting, or its last fresh echo.
pub(crate) const GUEST_LEASE: Duration = ms(5000);

/// For each feed that anyone may take, this many unlisted guests may poll and repair. A follower names
/// several upstreams, and is fed by only one of them.
const GUESTS_PER_FEED: usize = 8;

/// A leader sends about as much as this many feeds, when loss makes it send its shreds twice.
const LEADING_IN_FEEDS: f64 = 2.5;

/// A follower may have the parts of epochs that its rate allows in this time at once.
const PARTS_BURST: Duration = ms(500);

/// So many traces of one follower are passed on: 50 a second, and as many at once.
const TRACE_COST: Duration = ms(20);
const TRACE_BURST: Duration = ms(1000);

struct Lease {
    key: PublicKey,
    /// Whether the policy lists the key. Searching the list for each lease would make a `Hello` costly.
    is_listed: bool,
    challenge: u64,
    ends: Time,
    feed_ends: Time,
    /// When the follower took one of the places among the feeds, if it holds one.
    fed_since: Option<Time>,
    feed: Feed,
    epoch_parts: RateLimiter,
    traces: RateLimiter,
}

#[derive(Default)]
pub(crate) struct Leases {
    policy: FeedPolicy,
    /// One entry for each path of a listed key, or of one of the `unlisted`.
    leases: BTreeMap<ValidatorIndex, Lease>,
    /// The other keys that have leases: [`GUESTS_PER_FEED`] for each feed that is open to anyone.
    unlisted: BTreeSet<PublicKey>,
    /// The validators that are guests only to repair, whatever the policy (T5), each with its key and the end of
    /// its visit. Each could ask as itself, were it not for an epoch that it lacks. So all of them have room.
    visitors: BTreeMap<ValidatorIndex, (PublicKey, Time)>,
    /// The follower that was sent a shred last.
    last_served: Option<ValidatorIndex>,
    send_at: Option<Time>,
}

impl Leases {
    /// The followers for which the new policy has room notice nothing. Those with the oldest feeds go first.
    pub(crate) fn set_policy(&mut self, policy: FeedPolicy) {
        (self.policy, self.unlisted) = (policy, BTreeSet::new());
        let mut former = Vec::from_iter(std::mem::take(&mut self.leases));
        former.sort_by_key(|(_, lease)| lease.fed_since.unwrap_or(Time::NEVER));
        for (peer, lease) in former {
            if self.may_follow(&lease.key) {
                let is_listed = self.policy.keys.contains(&lease.key);
                self.unlisted.extend((!is_listed).then_some(lease.key));
                self.leases.insert(peer, Lease { is_listed, ..lease });
                self.displace_stranger();
            }
        }
    }

    pub(crate) fn has(&self, peer: ValidatorIndex) -> bool {
        self.leases.contains_key(&peer) || self.visitors.contains_key(&peer)
    }

    /// Takes one part of an epoch from the budget of `peer`. Strangers without a feed can be many, so each gets half the rate.
    pub(crate) fn admit_part(&mut self, now: Time, peer: ValidatorIndex) -> Result<(), DropReason> {
        let lease = self.leases.get_mut(&peer).ok_or(DropReason::Unsolicited)?;
        let cost = PART_PERIOD * if lease.is_listed || lease.fed_since.is_some() { 1 } else { 2 };
        lease.epoch_parts.admit(now, cost, PARTS_BURST).then_some(()).ok_or(DropReason::OverBudget)
    }

    /// Takes one trace from the budget of `peer`.
    pub(crate) fn admit_trace(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
    ) -> Result<(), DropReason> {
        let lease = self.leases.get_mut(&peer).ok_or(DropReason::Unsolicited)?;
        lease.traces.admit(now, TRACE_COST, TRACE_BURST).then_some(()).ok_or(DropReason::OverBudget)
    }

    pub(crate) fn len(&self) -> usize {
        BTreeSet::from_iter(self.leases.values().map(|lease| lease.key)).len()
    }

    /// The followers that are being fed.
    pub(crate) fn fed(&self) -> impl Iterator<Item = (ValidatorIndex, &PublicKey)> {
        let fed = self.leases.iter().filter(|(_, lease)| lease.fed_since.is_some());
        fed.map(|(&peer, lease)| (peer, &lease.key))
    }

    /// The followers. Those whose latest echo is fresh come first.
    pub(crate) fn echoing_first(&self, now: Time) -> impl Iterator<Item = ValidatorIndex> {
        let those = |echo| self.leases.iter().filter(move |(_, it)| (now < it.feed_ends) == echo);
        those(true).chain(those(false)).map(|(&peer, _)| peer)
    }

    /// The followers, for the operator.
    pub(crate) fn rows(&self, now: Time, guests: &Guests) -> Vec<GuestRow> {
        let rows = self.leases.iter().map(|(&peer, lease)| GuestRow {
            key: Some(lease.key),
            address: guests.get(peer).map(|guest| guest.address),
            contact: Contact {
                last_heard: Some(now - (lease.ends - GUEST_LEASE)),
                ..Contact::default()
            },
            has_feed: lease.fed_since.is_some() && now < lease.feed_ends,
        });
        rows.collect()
    }

    /// What this node would send of full blocks with every feed in use; `None` if it feeds nobody.
    pub(crate) fn most_traffic(&self, env: &Env) -> Option<Rate> {
        let feeds = self.policy.keys.len().max(self.policy.anyone_up_to);
        let own = if env.is_member() { LEADING_IN_FEEDS } else { 0.0 };
        (feeds > 0).then(|| feed::full_rate(env).times(feeds as f64 + own))
    }

    /// Whether the policy allows `key`, and has room for it.
    pub(crate) fn may_follow(&self, key: &PublicKey) -> bool {
        self.policy.keys.contains(key)
            || self.unlisted.contains(key)
            || self.unlisted.len() < self.policy.anyone_up_to.saturating_mul(GUESTS_PER_FEED)
    }

    /// Admits `peer`. A validator only visits until it asks to follow, and so takes no follower's place.
    pub(crate) fn open(
        &mut self,
        env: &Env,
        secrets: &Secrets,
        (peer, key): (ValidatorIndex, PublicKey),
        has_moved: bool,
    ) {
        let ends = env.now + GUEST_LEASE;
        match self.leases.get_mut(&peer) {
            Some(lease) if !has_moved => lease.ends = ends,
            None if env.cluster.hears_key(&key, env.now) => {
                self.visitors.insert(peer, (key, ends));
            }
            _ => self.grant(env.now, secrets, peer, (key, ends)),
        }
    }

    /// Gives `peer` a lease. If it has one, its address has changed, and only a challenge that
    /// went to the new address must count from now on.
    fn grant(
        &mut self,
        now: Time,
        secrets: &Secrets,
        peer: ValidatorIndex,
        (key, ends): (PublicKey, Time),
    ) {
        self.visitors.remove(&peer);
        let challenge = secrets.mac(("lease", peer, now));
        let is_listed = self.policy.keys.contains(&key);
        self.unlisted.extend((!is_listed).then_some(key));
        let new = || Lease {
            key,
            is_listed,
            challenge,
            ends,
            feed_ends: now,
            fed_since: None,
            feed: Feed::default(),
            epoch_parts: RateLimiter::default(),
            traces: RateLimiter::default(),
        };
        let lease = self.leases.entry(peer).or_insert_with(new);
        (lease.challenge, lease.ends) = (challenge, ends);
    }

    /// Answers a `Follow` for a node that is at `depth`, unless `peer` has no lease, or may only visit.
    /// Unless `may_feed`, the node has no place to offer, and ends the feed.
    pub(crate) fn renew(
        &mut self,
        env: &Env,
        secrets: &Secrets,
        peer: ValidatorIndex,
        follow: Follow,
        (depth, may_feed): (Option<u8>, bool),
    ) -> Option<Offer> {
        let now = env.now;
        self.end_lapsed_feeds(now);
        if let Some(&visit) = self.visitors.get(&peer).filter(|(key, _)| self.may_follow(key)) {
            self.grant(now, secrets, peer, visit);
        }
        let &Lease { key, is_listed, .. } = self.leases.get(&peer)?;
        let others = self.fed().filter(|&(_, fed)| *fed != key).count();
        let has_room =
            may_feed && depth.is_some() && (is_listed || others < self.policy.anyone_up_to);
        let lease = self.leases.get_mut(&peer)?;
        if follow.echo == lease.challenge {
            lease.challenge = secrets.mac(("echo", lease.challenge));
            (lease.ends, lease.feed_ends) = (now + GUEST_LEASE, now + FEED_LEASE);
        }
        lease.feed.delivery_percent = follow.delivery_percent;
        let may_begin = has_room && now < lease.feed_ends;
        lease.fed_since =
            lease.fed_since.or(may_begin.then_some(now)).filter(|_| follow.wants_feed && may_feed);
        let place = match lease.fed_since {
            Some(_) => FeedPlace::Held,
            None if has_room => FeedPlace::Free,
            None => FeedPlace::Full,
        };
        let challenge = lease.challenge;
        if place == FeedPlace::Held {
            // A key has one feed, which moves to the path that asks for it.
            let paths =
                self.leases.iter_mut().filter(|(other, it)| it.key == key && **other != peer);
            paths.for_each(|(_, lease)| lease.fed_since = None);
        }
        self.displace_stranger();
        Some(Offer { depth, place, challenge })
    }

    /// Ends the newest feed of an unlisted follower, if a listed one has taken the node over its limit.
    fn displace_stranger(&mut self) {
        if self.fed().count() > self.policy.anyone_up_to {
            let strangers = self.leases.values_mut().filter(|it| !it.is_listed);
            if let Some(newest) = strangers.max_by_key(|lease| lease.fed_since) {
                newest.fed_since = None;
            }
        }
    }

    fn end_lapsed_feeds(&mut self, now: Time) {
        for lease in self.leases.values_mut().filter(|lease| now >= lease.feed_ends) {
            lease.fed_since = None;
            lease.feed.clear();
        }
    }

    pub(crate) fn sweep(&mut self, now: Time) {
        self.end_lapsed_feeds(now);
        self.leases.retain(|_, lease| now < lease.ends);
        self.unlisted = self.leases.values().filter(|it| !it.is_listed).map(|it| it.key).collect();
        self.visitors.retain(|_, &mut (_, ends)| now < ends);
    }

    /// Queues a verified set for every follower that is being fed.
    pub(crate) fn push(&mut self, env: &Env, out: &mut Outputs, coded: &Arc<CodedSet>) {
        for lease in self.leases.values_mut().filter(|lease| lease.fed_since.is_some()) {
            lease.feed.push(env, out, coded);
            self.send_at = Some(env.now);
        }
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.send_at.unwrap_or(Time::NEVER)
    }

    /// Sends the followers one run each, in turn, for as long as the link has nothing better to do.
    /// A follower that asks for many shreds of each set therefore delays only itself.
    pub(crate) fn send(&mut self, env: &Env, out: &mut Outputs) {
        self.end_lapsed_feeds(env.now);
        let mut turns =
            Vec::from_iter(self.leases.iter_mut().filter(|(_, it)| !it.feed.is_empty()));
        let first = turns.partition_point(|(peer, _)| Some(**peer) <= self.last_served);
        turns.rotate_left(first);
        self.send_at = loop {
            let due = turns.iter().filter_map(|(_, lease)| lease.feed.due()).min();
            let due = due.map(|due| due.max(out.link_is_spare_at(env)));
            if due.is_none_or(|due| due > env.now) {
                break due;
            }
            for (peer, lease) in &mut turns {
                if out.link_is_spare_at(env) <= env.now && lease.feed.send_next(env, out, **peer) {
                    self.last_served = Some(**peer);
                }
            }
        };
    }
}
