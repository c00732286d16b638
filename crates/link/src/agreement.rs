//! Whether this node was set up as its peers were, and whether its clock is behind theirs (D10).
//!
//! A node with another coding rule or other stakes than the rest refuses their shreds, or computes other
//! trees, and nothing else would tell its operator why. Each peer's tip comes with digests to compare. And a node
//! whose clock is slow takes old roots for young ones, but its peers have tips of slots that it has not begun.
//!
//! The usual polls reach only a peer or two in a second. So while most of the answers differ, the node *surveys* the
//! other members, those with most stake first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_shred::{BlockRef, Slot};

use crate::cluster::Cluster;
use crate::cluster::epoch::ValidatorIndex;
use crate::link::Link;
use crate::time::{Time, ms};
use crate::wire::message::{Digests, Message, Request};
use crate::wire::nonce::Nonce;

/// How long an answer counts. That is 30 polls, so a minority hardly ever has all the answers.
const ANSWER_LIFETIME: Duration = ms(15_000);

/// How long a survey's answers are waited for, while they could still outweigh the odd ones.
const SURVEY_TIME: Duration = ms(2000);

/// A survey asks this many more members for each answer that differs.
const ASKED_PER_ANSWER: usize = 8;

/// What a node's peers have that is not the same as its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Difference {
    Settings,
    Epoch,
}

struct Answer {
    at: Time,
    difference: Option<Difference>,
    /// The peer's latest tip whose slot had not begun here, and when that came.
    early_tip: Option<(Slot, Time)>,
}

impl Answer {
    /// This goes by the clock as it is now, so setting that has effect at once.
    fn is_ahead(&self, Link { env, .. }: &Link) -> bool {
        self.early_tip.is_some_and(|(slot, came)| {
            env.now < came + ANSWER_LIFETIME && env.schedule().is_premature(slot, came)
        })
    }
}

#[derive(Default)]
pub struct Agreement {
    /// At most one entry for each validator and upstream.
    answers: BTreeMap<ValidatorIndex, Answer>,
    /// The unanswered polls of the last [`ANSWER_LIFETIME`].
    polls: BTreeSet<(Nonce, ValidatorIndex)>,
    /// How many members, by rank, the present survey has asked.
    surveyed: usize,
    /// The next survey begins before the answers to this one expire.
    next_survey_at: Time,
    /// Since when most answers have been odd.
    in_doubt_since: Option<Time>,
}

impl Agreement {
    /// Notes a poll whose answer [`Self::take_poll`] is to accept.
    pub fn note_poll(&mut self, peer: ValidatorIndex, nonce: Nonce) {
        self.polls.insert((nonce, peer));
        while self.polls.first().is_some_and(|it| it.0.time() + ANSWER_LIFETIME < nonce.time()) {
            self.polls.pop_first();
        }
    }

    /// Whether such a poll awaited its answer.
    pub fn take_poll(&mut self, peer: ValidatorIndex, nonce: Nonce) -> bool {
        self.polls.remove(&(nonce, peer))
    }

    /// Notes an answer that this node has asked for.
    pub fn note(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        tip: Option<BlockRef>,
        digests: Digests,
    ) {
        let (at, difference) = (link.env.now, compare(&link.env.cluster, tip, digests));
        let early = tip.filter(|it| link.env.schedule().is_premature(it.slot, at));
        let early_tip =
            early.map(|it| (it.slot, at)).or_else(|| self.answers.get(&from)?.early_tip);
        self.sweep(at);
        self.answers.insert(from, Answer { at, difference, early_tip });
        let is_odd = difference.is_some() || early.is_some();
        if is_odd || self.in_doubt_since.is_some() {
            let [usual, odd] = self.weigh(link, |it| it.difference.is_some() || it.is_ahead(link));
            self.in_doubt_since = (odd > usual).then(|| self.in_doubt_since.unwrap_or(at));
            if is_odd && odd > usual && !link.out.is_following() {
                self.survey(link);
            }
        }
    }

    fn survey(&mut self, Link { env, out, .. }: &mut Link) {
        if env.now >= self.next_survey_at {
            (self.surveyed, self.next_survey_at) = (0, env.now + ANSWER_LIFETIME / 2);
        }
        let members = env.cluster.epoch_at(env.now).staked();
        for member in members.iter().skip(self.surveyed).take(ASKED_PER_ANSWER) {
            self.surveyed += 1;
            if Some(member.index) != env.me {
                let no_proofs = Request::Status { from: Slot(u64::MAX), proofs: Vec::new() };
                let nonce = out.nonce(env);
                out.send_message(env, member.index, &Message::Request(nonce, no_proofs));
                self.note_poll(member.index, nonce);
            }
        }
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.answers.remove(&peer);
        self.polls.retain(|&(_, polled)| polled != peer);
    }

    /// Drops the old answers.
    pub fn sweep(&mut self, now: Time) {
        self.answers.retain(|_, answer| now < answer.at + ANSWER_LIFETIME);
        self.in_doubt_since.take_if(|_| self.answers.is_empty());
    }

    /// How the peers differ from this node, if enough of them do.
    pub fn difference(&self, link: &Link) -> Option<Difference> {
        let weight = |difference| self.weigh(link, |it| it.difference == Some(difference))[1];
        let heaviest =
            || [Difference::Epoch, Difference::Settings].into_iter().max_by_key(|&it| weight(it));
        self.prevail(link, |it| it.difference.is_some()).then(heaviest)?
    }

    /// Whether as many have blocks of slots that have not begun by this node's clock.
    pub fn is_clock_slow(&self, link: &Link) -> bool {
        self.prevail(link, |it| it.is_ahead(link))
    }

    /// Whether the odd answers are to be believed. A follower believes them only if it has no others.
    fn prevail(&self, link: &Link, is_odd: impl Fn(&Answer) -> bool) -> bool {
        let (env, [usual, odd]) = (&link.env, self.weigh(link, is_odd));
        let has_asked_guests = self.answers.keys().any(|peer| peer.is_guest());
        let upstreams = link.out.upstreams.as_ref().filter(|_| has_asked_guests);
        let epoch = env.cluster.epoch_at(env.now);
        let me = env.me.filter(|_| upstreams.is_none()).and_then(|me| epoch.member(me));
        let own = me.map_or(0, |it| u128::from(it.stake));
        let has_surveyed = self.in_doubt_since.is_some_and(|it| env.now >= it + SURVEY_TIME);
        let parts = if has_surveyed { 3 } else { 2 };
        let is_enough = upstreams.is_none() && parts * odd > epoch.total_stake();
        // The first few peers that a node hears may be a minority, which must not make it unready.
        let has_heard_enough = env.now >= env.started + ANSWER_LIFETIME
            || upstreams.is_some_and(|all| self.answers.len() >= all.len());
        // A node that no peer agrees with may be wrong about its own stake too.
        odd > usual && ((is_enough && odd >= usual + own) || (usual == 0 && has_heard_enough))
    }

    /// The stake of the other answers, and that of the odd ones. A follower's upstreams weigh alike.
    fn weigh(&self, Link { env, out, .. }: &Link, is_odd: impl Fn(&Answer) -> bool) -> [u128; 2] {
        let (epoch, mut weights) = (env.cluster.epoch_at(env.now), [0; 2]);
        for (&peer, answer) in &self.answers {
            let is_upstream = peer.is_guest() && out.is_following();
            weights[usize::from(is_odd(answer))] +=
                epoch.member(peer).map_or(is_upstream.into(), |member| u128::from(member.stake));
        }
        weights
    }
}

/// The peer's epoch is compared only at slots that this node's epochs govern, since the peer may be ahead of it or far
/// behind. Those are the epoch's first slot, and that of the peer's `tip` unless it is of a lane that lags.
fn compare(cluster: &Cluster, tip: Option<BlockRef>, theirs: Digests) -> Option<Difference> {
    let is_other = |(first_slot, digest)| {
        let tip = tip.map(|it| cluster.lanes().slot_of(it.slot)).filter(|&it| it >= first_slot);
        let known = [first_slot].into_iter().chain(tip).filter(|&it| cluster.governs_slot(it));
        known
            .map(|slot| cluster.epoch_of_slot(slot))
            .any(|own| (own.spec().first_slot, own.short_digest()) != (first_slot, digest))
    };
    if theirs.settings != cluster.digests(None).settings {
        Some(Difference::Settings)
    } else {
        theirs.epoch.is_some_and(is_other).then_some(Difference::Epoch)
    }
}
