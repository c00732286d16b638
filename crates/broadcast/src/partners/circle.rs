//! A node's *circle*: the few dozen members among which it chooses its partners, and which alone may choose it.
//!
//! Whether two members are in each other's circles follows from their keys. So members that claim to lack everything
//! cannot gather at one node, and a new epoch changes few circles. A node probes its circle to learn who is near and
//! who is up, which takes no positions from anyone and keeps those addresses confirmed (T4).

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kestrel_link::cluster::epoch::{Epoch, ValidatorIndex};
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::packet::KeyPrefix;
use kestrel_link::wire::status::Status;

use super::age::Stamps;
use super::blind;
use super::statuses::{LONGEST_PAUSE, has_turn};
use crate::policy::{PARTNERS, QUIET_PERIOD, SEND_BY, UNKNOWN_ROUND_TRIP};
use crate::tree::{scale, split_mix};

/// A circle has about this many members with stake, so a region with a twentieth of the members has a few in it.
const CIRCLE: usize = 64;
/// How often a partner is probed while it pushes, and a peer that has fallen silent. Other partners are probed at most half as
/// often, and only if their receipts do not show that they are up.
const PROBE_PERIOD: Duration = ms(500);
/// How often the rest of the circle is probed, and the partners are chosen afresh.
const CIRCLE_PERIOD: Duration = ms(8000);
/// A lag at either end puts off the next probe by no more than this.
const LONGEST_LAG: Duration = ms(1000);
/// A peer is down once this many probes in a row have failed. At the promised loss, one run in 170 does so by chance.
const TRIES: u32 = 4;
/// It is silent after many more, or heavy loss would draw blind pushes to everyone. At the end its address lapses (T4).
const SILENT: Range<u32> = 3 * TRIES..108;
/// Only one in this many of a silent peer's tries is sent, unless something comes from it.
const TRIES_FOR_A_PROBE: u32 = 3;
/// By this try the rest of its circle has probed it too.
const NOTICED_BY_ALL: u32 =
    SILENT.start + (CIRCLE_PERIOD.as_millis() / PROBE_PERIOD.as_millis()) as u32;

#[derive(Default)]
struct Peer {
    stake: u64,
    round_trip: Option<Duration>,
    /// How long its latest answer took, with any queues.
    latest: Duration,
    /// The probes since its last answer, up to the latest [`TRIES`] and one more.
    unanswered: Vec<Nonce>,
    /// How many there have been in all.
    tries: u32,
    probed_at: Time,
    /// When its next status is overdue, if it is a ward. It stays one until it answers a probe after that.
    overdue_at: Option<Time>,
    stamps: Option<Stamps>,
    /// When it goes, if only an earlier epoch has it in the circle. Until then that epoch's blocks may need partners.
    leaves_at: Option<Time>,
}

impl Peer {
    fn is_down(&self) -> bool {
        self.tries > TRIES
    }

    /// Whether it has stopped answering, although it may still be sent shreds.
    fn is_silent(&self, now: Time) -> bool {
        // The statuses that a ward has failed to send are evidence enough beside the first few probes.
        let is_sure =
            self.overdue_at.map_or(self.tries >= SILENT.start, |at| at <= now && self.is_down());
        is_sure && self.tries < SILENT.end
    }

    /// `may_ride` says whether a status is about to go to this peer, and nothing has lately shown that it is up.
    fn is_probe_due(
        &self,
        now: Time,
        partner: Option<&Partner>,
        may_ride: impl Fn() -> bool,
    ) -> bool {
        let pause = if self.overdue_at.is_some_and(|at| (at <= now) != self.is_down()) {
            // Its statuses and its answers disagree. It may have chosen another partner, fallen silent, or come back.
            Duration::ZERO
        } else if self.is_down() && self.tries < SILENT.start {
            Duration::ZERO
        } else if !self.is_down() && self.tries > 0 {
            self.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP) + PROBE_PERIOD / TRIES
        } else if self.is_silent(now) || partner.is_some_and(|it| it.helped_at > self.probed_at) {
            PROBE_PERIOD
        } else if partner.is_some() && may_ride() {
            PROBE_PERIOD * 2
        } else {
            CIRCLE_PERIOD
        };
        now >= self.probed_at + pause
    }

    /// Whether a try that is due is to be sent, if the peer's latest datagram was `heard_at` then.
    fn is_worth_a_probe(&self, now: Time, heard_at: Time) -> bool {
        !SILENT.contains(&self.tries)
            || self.tries.is_multiple_of(TRIES_FOR_A_PROBE)
            || heard_at >= self.probed_at
            || Some(now) < self.overdue_at
    }
}

/// A peer to which this node sends its statuses.
#[derive(Clone, Copy)]
pub(super) struct Partner {
    pub index: ValidatorIndex,
    pub round_trip: Duration,
    /// When it last pushed a shred that was of use.
    pub helped_at: Time,
}

#[derive(Default)]
pub struct Circle {
    /// The digest of the epoch from which `peers` was drawn, and who this node then was.
    drawn_for: Option<(u64, Option<ValidatorIndex>)>,
    peers: BTreeMap<ValidatorIndex, Peer>,
    partners: Vec<Partner>,
    /// Among how many peers they were chosen, and when.
    chosen: (usize, Time),
    wake_at: Time,
}

impl Circle {
    pub fn wake_at(&self) -> Time {
        self.wake_at
    }

    /// The peers that have fallen silent. Until a peer's whole circle has had time to notice, it comes with the number of
    /// nodes that are taken to push to it. At first those are its partners.
    pub(super) fn silent(
        &self,
        now: Time,
    ) -> impl Iterator<Item = (ValidatorIndex, Option<usize>)> {
        let staked = self.peers.values().filter(|it| it.stake > 0).count().max(1);
        self.peers.iter().filter(move |(_, it)| it.is_silent(now)).map(move |(&index, peer)| {
            let was_ward = peer.overdue_at.is_some_and(|at| now < at + CIRCLE_PERIOD);
            let pushers = staked.min(if was_ward { PARTNERS } else { CIRCLE });
            (index, (peer.tries < NOTICED_BY_ALL).then_some(pushers))
        })
    }

    /// Whether [several](blind::SEVERAL) peers with stake are silent. Among few members each of them may be needed, so
    /// that counts only in a circle of about the usual size.
    pub(super) fn has_several_silent(&self, now: Time) -> bool {
        let staked = || self.peers.values().filter(|it| it.stake > 0);
        staked().count() >= CIRCLE / 2
            && staked().filter(|it| it.is_silent(now)).count() >= blind::SEVERAL
    }

    /// Whether one failure could leave some peer with no partner but this node.
    pub(super) fn has_few_to_push(&self) -> bool {
        self.peers.values().filter(|it| it.stake > 0 && !it.is_down()).nth(1).is_none()
    }

    /// The peers that are not this node's partners.
    pub(super) fn others(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.peers.keys().copied().filter(|&peer| self.partners.iter().all(|it| it.index != peer))
    }

    pub(super) fn partners(&self) -> &[Partner] {
        &self.partners
    }

    /// Notes a status of `from`, and returns whether that is a ward, if it is a new one from the circle. An overdue
    /// ward may have restarted with an earlier clock.
    pub(super) fn note_status(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        status: &Status,
    ) -> Option<bool> {
        let (stamp, is_ward) = (status.stamp, status.spare_mbit > 0);
        let peer = self.peers.get_mut(&from)?;
        let has_risen = stamp > peer.stamps.map(|it| it.latest);
        if stamp.is_some() && !has_risen && Some(now) < peer.overdue_at {
            return None;
        }
        let earlier = peer.stamps.filter(|_| has_risen);
        peer.stamps = stamp.map(|it| earlier.map_or(Stamps::new(now, it), |all| all.then(now, it)));
        if is_ward {
            peer.overdue_at = Some(now + LONGEST_PAUSE + QUIET_PERIOD / 2);
        }
        Some(is_ward)
    }

    /// How long the latest status of `peer` was held up by queues, if that peer is in the circle.
    pub fn age_of_status(&self, peer: ValidatorIndex) -> Duration {
        self.peers.get(&peer).and_then(|it| it.stamps).map_or(Duration::ZERO, Stamps::age)
    }

    pub(super) fn latest_round_trip(&self, peer: ValidatorIndex) -> Duration {
        self.peers.get(&peer).map_or(UNKNOWN_ROUND_TRIP, |it| it.latest)
    }

    /// Keeps the circle and the partners up to date, and sends the probes that are due.
    pub fn tick(&mut self, env: &Env, out: &mut Outputs) {
        let epoch = env.cluster.epoch_at(env.now);
        if self.drawn_for.replace((epoch.short_digest(), env.me)) != self.drawn_for {
            self.draw(env, epoch);
        }
        self.peers.retain(|_, peer| peer.leaves_at.is_none_or(|at| env.now < at));
        // Round trips waver, so choosing at every tick would keep breaking off pushes.
        let known = self.candidates().count();
        let up = self.candidates().filter(|(_, it)| !it.is_down()).count();
        let has_lost_one =
            self.partners.iter().any(|it| self.peers.get(&it.index).is_none_or(Peer::is_down));
        if has_lost_one
            || self.partners.len() < up.min(PARTNERS)
            || known > self.chosen.0
            || env.now >= self.chosen.1 + CIRCLE_PERIOD
        {
            self.choose();
            self.chosen = (known, env.now);
        }
        let own_lag = out.lags.excess(env.now);
        for (&index, peer) in &mut self.peers {
            let partner = self.partners.iter().enumerate().find(|(_, it)| it.index == index);
            let may_ride = || {
                partner.is_some_and(|(nth, _)| has_turn(env, env.now, nth))
                    && env.now >= out.receipts.reached_at(index) + PROBE_PERIOD * 2
            };
            // An answer that waits in a queue would otherwise draw a probe on every pulse, from the whole circle.
            let queued_for = (2 * own_lag + out.lags.last_told_by(index)).min(LONGEST_LAG);
            if peer.is_probe_due(env.now, partner.map(|it| it.1), may_ride)
                && env.now >= peer.probed_at + queued_for
                && !env.is_idle()
            {
                if peer.is_worth_a_probe(env.now, out.lines.counts(index).heard_at) {
                    if peer.is_down() {
                        peer.unanswered.remove(0);
                    }
                    peer.unanswered.push(out.probe(env, index, None));
                }
                (peer.probed_at, peer.tries) = (env.now, peer.tries.saturating_add(1));
            }
        }
        self.wake_at = env.next_pulse(env.now);
    }

    /// Whether `nonce` is that of one of the circle's own probes, which `peer` has yet to answer.
    pub fn awaits(&self, peer: ValidatorIndex, nonce: Nonce) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.unanswered.contains(&nonce))
    }

    /// Takes the genuine answer to such a probe. Returns whether its sender had been down.
    pub(super) fn note_answer(&mut self, now: Time, from: ValidatorIndex, nonce: Nonce) -> bool {
        let Some(peer) = self.peers.get_mut(&from) else { return false };
        // Queues only ever add to a round trip, so a longer one is believed slowly.
        let sample = now - nonce.time();
        peer.round_trip = Some(peer.round_trip.map_or(sample, |known| sample.min(known * 9 / 8)));
        peer.latest = sample;
        peer.unanswered.clear();
        peer.overdue_at.take_if(|at| *at <= nonce.time());
        std::mem::take(&mut peer.tries) > TRIES
    }

    /// Notes that `from` has pushed a shred that was of use.
    pub(super) fn note_push(&mut self, now: Time, from: ValidatorIndex) {
        self.partners.iter_mut().filter(|it| it.index == from).for_each(|it| it.helped_at = now);
    }

    pub(super) fn forget_peer(&mut self, peer: ValidatorIndex) {
        if self.peers.remove(&peer).is_some() {
            self.partners.retain(|it| it.index != peer);
            self.drawn_for = None;
        }
    }

    fn draw(&mut self, env: &Env, epoch: &Epoch) {
        for peer in self.peers.values_mut() {
            peer.leaves_at.get_or_insert(env.now + SEND_BY);
        }
        for (index, stake) in env.me.into_iter().flat_map(|me| circle_of(env, epoch, me)) {
            let peer = self.peers.entry(index).or_default();
            (peer.stake, peer.leaves_at) = (stake, None);
        }
    }

    /// The peers with stake that have ever answered.
    fn candidates(&self) -> impl Iterator<Item = (&ValidatorIndex, &Peer)> {
        self.peers.iter().filter(|(_, it)| it.stake > 0 && it.round_trip.is_some())
    }

    /// Near partners answer soonest, and farther ones still have a block when a whole region lacks it. The last is the
    /// richest, whose place cheap keys cannot take. A peer that is down yields its place to the next, and moves no other.
    fn choose(&mut self) {
        let mut all = Vec::from_iter(self.candidates());
        all.sort_by_key(|(_, it)| it.round_trip);
        // If nobody answers, the fault is probably this node's own.
        let is_any_up = all.iter().any(|(_, it)| !it.is_down());
        let count = all.len();
        let places: [_; PARTNERS - 1] =
            [0, 1, count / 8, count / 3, count / 2, count * 2 / 3, count * 5 / 6].map(Some);
        let mut partners = Vec::<Partner>::new();
        for place in places.into_iter().chain([None]) {
            let (nearer, farther) = all.split_at(place.unwrap_or(0).min(count));
            let mut free = farther.iter().chain(nearer).filter(|&&(&index, peer)| {
                !(is_any_up && peer.is_down()) && partners.iter().all(|it| it.index != index)
            });
            let chosen = if place.is_some() {
                free.next()
            } else {
                free.rev().max_by_key(|(_, it)| it.stake)
            };
            partners.extend(chosen.and_then(|&(&index, peer)| {
                Some(Partner { index, round_trip: peer.round_trip?, helped_at: Time(0) })
            }));
        }
        self.partners = partners;
    }
}

/// The members of `epoch` that are in the circle of `centre`, with their stakes.
pub(super) fn circle_of(
    env: &Env,
    epoch: &Epoch,
    centre: ValidatorIndex,
) -> impl Iterator<Item = (ValidatorIndex, u64)> {
    let prefix = |index| KeyPrefix::from(env.cluster.key(index)).0;
    let own = epoch.member(centre).map(|it| it.stake);
    epoch.members().iter().map(|it| (it.index, it.stake)).filter(move |&(index, stake)| {
        index != centre
            && own.is_some_and(|own| own.max(stake) > 0)
            && scale(split_mix(prefix(centre) ^ prefix(index), 0), epoch.staked().len()) < CIRCLE
    })
}
