//! Whether this node was set up as its peers were (D10).
//!
//! A node with another coding rule or other stakes than the rest refuses their shreds, or computes other
//! trees, and nothing else would tell its operator why. Each peer's tip comes with digests to compare.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::Digests;

use crate::io::errors::NotReady;

/// How long an answer counts. That is 30 polls, so a minority hardly ever has all the answers.
const ANSWER_LIFETIME: Duration = ms(15_000);

#[derive(Default)]
pub struct Agreement {
    /// When each peer last answered, and how it differed. At most one entry for each validator and upstream.
    answers: BTreeMap<ValidatorIndex, (Time, Result<(), NotReady>)>,
}

impl Agreement {
    /// Notes the digests in an answer that this node has asked for.
    pub fn note(&mut self, env: &Env, from: ValidatorIndex, digests: Digests) {
        self.answers.insert(from, (env.now, compare(&env.cluster, digests)));
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.answers.remove(&peer);
    }

    /// Drops the old answers, and weighs the others by stake. A follower has a number of `upstreams`. It weighs
    /// them alike, and differs only if it differs from them all.
    pub fn judge(&mut self, env: &Env, upstreams: Option<usize>) -> Result<(), NotReady> {
        self.answers.retain(|_, (at, _)| env.now < *at + ANSWER_LIFETIME);
        let epoch = env.cluster.epoch_at(env.now);
        let (mut agreeing, mut other_settings, mut other_epoch) = (0, 0, 0);
        let mut has_asked_upstreams = false;
        for (&peer, (_, verdict)) in &self.answers {
            let is_upstream = peer.is_guest() && upstreams.is_some();
            has_asked_upstreams |= is_upstream;
            *match verdict {
                Ok(()) => &mut agreeing,
                Err(NotReady::OtherSettings) => &mut other_settings,
                Err(_) => &mut other_epoch,
            } += epoch.member(peer).map_or(is_upstream.into(), |member| u128::from(member.stake));
        }
        let differing = other_settings + other_epoch;
        let is_over_a_third = !has_asked_upstreams && 3 * differing > epoch.total_stake();
        let reason = if other_settings >= other_epoch {
            NotReady::OtherSettings
        } else {
            NotReady::OtherEpoch
        };
        // The first few peers that a node hears may be a minority, which must not make it unready.
        let has_heard_enough = env.now >= env.started + ANSWER_LIFETIME
            || (has_asked_upstreams && upstreams.is_some_and(|all| self.answers.len() >= all));
        let differs =
            differing > agreeing && (is_over_a_third || (agreeing == 0 && has_heard_enough));
        if differs { Err(reason) } else { Ok(()) }
    }
}

/// Epochs are compared only if this node has one that starts at the same slot, since the peer may be
/// ahead of it or far behind.
fn compare(cluster: &Cluster, theirs: Digests) -> Result<(), NotReady> {
    let is_other = |(first_slot, digest)| {
        let own = cluster.epoch_of_slot(first_slot);
        own.spec().first_slot == first_slot && own.short_digest() != digest
    };
    if theirs.settings != cluster.digests(None).settings {
        Err(NotReady::OtherSettings)
    } else if theirs.epoch.is_some_and(is_other) {
        Err(NotReady::OtherEpoch)
    } else {
        Ok(())
    }
}
