//! The one table of peers: whose address is confirmed, who is up, how far away each is, and how lossy
//! the network is. All of it comes from the answers to probes.
//!
//! A probe carries a challenge that only its receiver sees. An answer therefore shows that the peer
//! really is at its listed address, and cannot be sent ahead of time to seem nearer.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use arrayvec::ArrayVec;
use kestrel_shred::{Secret, Slot};
use rustc_hash::FxHashMap;
use siphasher::sip::SipHasher24;

use crate::cluster::Cluster;
use crate::cluster::epoch::{Epoch, ValidatorIndex};
use crate::law::FRESH_FOR;
use crate::peer_table::Contact;
use crate::policy::{
    FASTEST_ANSWER_LIFETIME, MINORITY, PROBE_RETRY, STANDING_QUEUE, UNKNOWN_ROUND_TRIP,
    UNRESPONSIVE_AFTER,
};
use crate::time::{Time, ms};
use crate::wire::feedback::Report;
use crate::wire::nonce::{Nonce, ProcessClock, ProcessId};
use crate::wire::packet::Body;

/// A member may list a stranger's address. So all the members together send an address about this many
/// bytes until it answers them, but each may send at least enough for a whole set and one more (T4).
const CLUSTER_ALLOWANCE_BYTES: usize = 32 << 20;
const LEAST_ALLOWANCE_BYTES: usize = 256 << 10;
/// Each challenge uses up one part in this many of the allowance, and the first follows when as much
/// has been sent. So an address that stays silent is soon sent nothing but challenges.
const CHALLENGES_IN_ALLOWANCE: usize = 8;
const CHALLENGE_PERIOD: Duration = ms(150);
/// A member may give its address up. So an answer confirms it only for this long after the challenge was sent.
const CONFIRMATION_LIFETIME: Duration = ms(60_000);
/// An address that is in use is challenged again from this long before its confirmation would lapse.
pub(crate) const RENEWAL_LEAD: Duration = ms(30_000);
/// Once the allowance is used up, all the members together challenge an address at most this often.
const CLUSTER_CHALLENGE_SPACING: Duration = Duration::from_micros(500);
/// A round trip is the least of this many samples, since queues only ever add to it.
const ROUND_TRIP_SAMPLES: usize = 3;
/// A position rests on the least round trips of one or two spans of this length, which each have about ten samples.
const POSITION_SPAN: Duration = ms(150_000);
/// A queue shows only once it has been passed, and may have grown since. So it counts this many times, for this long.
const PATIENCE_FOR_A_QUEUE: (u32, Duration) = (3, Duration::from_millis(500));
/// A peer is no longer hurried for a sample once it has left this many probes unanswered.
const TRIES_FOR_A_SAMPLE: u32 = 8;
/// The loss is an average over about this many probes, since runs of loss even out slowly.
const LOSS_SAMPLES: f64 = 1000.0;
const FEWEST_LOSS_SAMPLES: f64 = 30.0;
/// With this many, the estimate for a path that loses nothing is a quarter of a percent.
const GOOD_LOSS_SAMPLES: f64 = 200.0;
/// Where probes are few, it is over those of about this long, as far as this many are left.
const LOSS_MEMORY: (Duration, f64) = (ms(30_000), 100.0);

/// What a packet for a peer may do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Admission {
    pub(crate) may_send: bool,
    /// Whether the peer is to be probed now, so that it can confirm its address.
    pub(crate) must_probe: bool,
}

/// What is known of a peer's address. Every peer has one, so it is small.
#[derive(Clone, Copy, Default)]
struct Address {
    /// A keyed hash of the address, by which a change is noticed.
    mark: u32,
    /// Differs after every change, even back to an earlier address, so that no older challenge counts.
    generation: u32,
    confirmed_until: Time,
    /// How much of the allowance has been used since the address last answered.
    used_bytes: u32,
    /// How much of it the peer's earlier addresses have used and never answered for. A new address starts
    /// from there, so that moving about earns nothing.
    unanswered_bytes: u32,
    /// When the peer was last challenged, in wrapping milliseconds.
    challenged_ms: u32,
}

impl Address {
    /// Notes a challenge and returns true, unless the last one was less than `period` ago.
    fn challenge_if_due(&mut self, now: Time, period: Duration) -> bool {
        let now_ms = (now.0 / 1_000_000) as u32;
        let is_due = ms(now_ms.wrapping_sub(self.challenged_ms).into()) >= period;
        if is_due {
            self.challenged_ms = now_ms;
        }
        is_due
    }
}

/// A peer that this node probes regularly.
#[derive(Default)]
struct Watched {
    probed_at: Time,
    /// When the latest probe that was answered had been sent.
    answered_for: Time,
    /// When the first probe since then was sent, and how many have been.
    unanswered: Option<(Time, u32)>,
    /// How much later than usual the second of those was sent, or is to be.
    repeat_delay: Duration,
    /// Whether that exchange is left out of the loss.
    is_in_a_burst: bool,
    /// The latest last.
    round_trips: ArrayVec<Duration, ROUND_TRIP_SAMPLES>,
    /// The least round trip of a longer time than those cover, and when it expires. Queues that last, such as
    /// those of a machine that is short of CPU, are in all the latest samples and show only against this.
    fastest: (Duration, Time),
    /// The least round trips of the present [`POSITION_SPAN`] and of the one before, and when the present one ends.
    least: ([Option<Duration>; 2], Time),
    /// The first slot of the epoch for which a report was last asked, and the latest such report.
    report_for: Slot,
    report: Option<Box<Report>>,
    reported_at: Time,
}

impl Watched {
    /// How long after the first unanswered probe the answer to the third is overdue.
    fn patience(&self) -> Duration {
        let round_trip = self.round_trips.iter().min().copied();
        round_trip.unwrap_or(UNKNOWN_ROUND_TRIP) + UNRESPONSIVE_AFTER + self.repeat_delay
    }

    fn queueing(&self) -> Option<Duration> {
        Some(*self.round_trips.last()? - self.fastest.0)
    }

    fn spread(&self) -> Option<Duration> {
        Some(*self.round_trips.iter().max()? - *self.round_trips.iter().min()?)
    }

    fn note_round_trip(&mut self, now: Time, sample: Duration) {
        if self.round_trips.is_full() {
            self.round_trips.remove(0);
        }
        self.round_trips.push(sample);
        let least = self.round_trips.iter().copied().fold(sample, Duration::min);
        let ([present, before], ends) = self.least;
        self.least = match now < ends {
            true => ([present.min(Some(sample)), before], ends),
            false => ([Some(sample), present], now + POSITION_SPAN),
        };
        let (fastest, expires) = self.fastest;
        if sample <= fastest || now >= expires {
            self.fastest = (least, now + FASTEST_ANSWER_LIFETIME);
        }
    }
}

/// How the probes of one peer stand.
#[derive(Clone, Copy, Default)]
pub struct Reach {
    pub round_trip: Option<Duration>,
    /// How many it has been sent since its last answer.
    pub unanswered: u32,
    pub probed_at: Time,
}

/// What the probes have shown of one member.
#[derive(Clone, Copy)]
pub struct Observation<'a> {
    /// Whether it answers, or has not been asked yet. Only such a member is given duty.
    pub is_up: bool,
    pub round_trip: Option<Duration>,
    /// How much longer its latest answer took than its fastest.
    pub queueing: Option<Duration>,
    /// How far apart its latest round trips lie. Queues cause that, and a path that has become longer soon does not.
    pub spread: Option<Duration>,
    pub report: Option<&'a Report>,
}

pub struct Peers {
    key: Secret<16>,
    /// By validator index.
    addresses: Vec<Address>,
    latest_generation: u32,
    allowance_bytes: usize,
    pub(crate) slow_challenge_period: Duration,
    /// At most one entry for each validator.
    watched: FxHashMap<ValidatorIndex, Watched>,
    /// The share of first probes that have lately gone unanswered, and how many that rests on.
    first_probes_lost: f64,
    loss_samples: f64,
    loss_sampled_at: Time,
    /// How much longer an answer may take because this node's own datagrams queue, and until when.
    held_up: (Duration, Time),
}

impl Peers {
    /// `key` is a secret of this process.
    pub fn new(key: Secret<16>, cluster: &Cluster, now: Time) -> Self {
        let (addresses, watched) = Default::default();
        let mut peers = Self {
            held_up: Default::default(),
            key,
            addresses,
            latest_generation: 0,
            allowance_bytes: 0,
            slow_challenge_period: CHALLENGE_PERIOD,
            watched,
            first_probes_lost: 0.0,
            loss_samples: 0.0,
            loss_sampled_at: now,
        };
        peers.follow_addresses(cluster, now);
        peers
    }

    /// Takes back the confirmation of every peer whose address has changed, and notes the new peers.
    pub fn follow_addresses(&mut self, cluster: &Cluster, now: Time) {
        let members = cluster.epoch_at(now).members().len();
        self.allowance_bytes = (CLUSTER_ALLOWANCE_BYTES / members).max(LEAST_ALLOWANCE_BYTES);
        self.slow_challenge_period =
            (CLUSTER_CHALLENGE_SPACING * members as u32).max(CHALLENGE_PERIOD);
        self.addresses.resize(cluster.keys().len(), Address::default());
        for peer in (0..cluster.keys().len() as u32).map(ValidatorIndex) {
            let mark = self.mac(cluster.address(peer, now)) as u32;
            let address = &mut self.addresses[peer.get()];
            if address.mark != mark {
                self.latest_generation = self.latest_generation.wrapping_add(1);
                let unanswered_bytes = address.unanswered_bytes.max(address.used_bytes);
                // Waves are charged by their challenges, so a new address that is sent any is challenged at once.
                let has_allowance = (unanswered_bytes as usize) < self.allowance_bytes;
                *address = Address {
                    mark,
                    generation: self.latest_generation,
                    confirmed_until: Time(0),
                    used_bytes: unanswered_bytes,
                    unanswered_bytes,
                    challenged_ms: if has_allowance { 0 } else { address.challenged_ms },
                };
                self.forget_peer(peer);
            }
        }
    }

    /// Forgets what `peer` has answered. One that has been silent all along is not probed any faster for having a new
    /// address or key.
    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        if self.round_trip(peer).is_some() {
            self.watched.remove(&peer);
        }
    }

    /// Confirms the new address of `peer`, which has answered a challenge that was sent at `asked_at`. Its silence at the old
    /// one no longer counts.
    pub(crate) fn note_found(&mut self, peer: ValidatorIndex, asked_at: Time) {
        self.watched.remove(&peer);
        let address = &mut self.addresses[peer.get()];
        (address.confirmed_until, address.used_bytes) = (asked_at + CONFIRMATION_LIFETIME, 0);
    }

    /// Gives the next holder of the index `peer` an allowance of its own, and none of the last one's silence.
    pub fn forget_address(&mut self, peer: ValidatorIndex) {
        self.watched.remove(&peer);
        self.addresses[peer.get()] = Address::default();
    }

    /// Whether `peer` has lately shown that it is at its address, so that it may be sent any amount.
    pub(crate) fn is_confirmed(&self, now: Time, peer: ValidatorIndex) -> bool {
        now < self.addresses[peer.get()].confirmed_until
    }

    /// Until when each is, by validator index.
    pub(crate) fn confirmed_until(&self) -> impl Iterator<Item = Time> {
        self.addresses.iter().map(|it| it.confirmed_until)
    }

    /// Decides on a packet for `peer`.
    ///
    /// A relay may owe a leaf its whole allowance before any answer can come. So once the
    /// challenges have begun, only they are charged for a wave's shreds. The trees already hold all
    /// senders together to one stream.
    #[inline]
    pub(crate) fn admit(&mut self, now: Time, peer: ValidatorIndex, body: &Body) -> Admission {
        let address = &mut self.addresses[peer.get()];
        if now < address.confirmed_until {
            let must_probe = now + RENEWAL_LEAD >= address.confirmed_until
                && address.challenge_if_due(now, self.slow_challenge_period);
            if must_probe && body.is_in_wave() {
                // Unless this is answered, the stream has used the part of its allowance that draws no challenge.
                let unchallenged = self.allowance_bytes / CHALLENGES_IN_ALLOWANCE;
                address.used_bytes = address.used_bytes.max(unchallenged as u32);
            }
            return Admission { may_send: true, must_probe };
        }
        let (used, challenge_bytes) =
            (address.used_bytes as usize, self.allowance_bytes / CHALLENGES_IN_ALLOWANCE);
        let period =
            if used < self.allowance_bytes { CHALLENGE_PERIOD } else { self.slow_challenge_period };
        let must_probe = used >= challenge_bytes && address.challenge_if_due(now, period);
        let bytes = if body.is_in_wave() && used >= challenge_bytes { 0 } else { body.wire_len() };
        address.used_bytes = (used + bytes + usize::from(must_probe) * challenge_bytes)
            .min(self.allowance_bytes) as u32;
        Admission { may_send: used < self.allowance_bytes, must_probe }
    }

    /// Decides on a packet that is not worth a challenge, since each of those takes much of the allowance.
    pub(crate) fn admit_unchallenged(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
        body: &Body,
    ) -> bool {
        let address = &mut self.addresses[peer.get()];
        let (used, is_confirmed) = (address.used_bytes as usize, now < address.confirmed_until);
        if !is_confirmed {
            address.used_bytes = (used + body.wire_len()).min(self.allowance_bytes) as u32;
        }
        is_confirmed || used < self.allowance_bytes
    }

    /// Every probe carries a challenge, so an address that has used up its allowance needs no other for a while.
    pub(crate) fn note_probed(&mut self, now: Time, peer: ValidatorIndex) {
        let address = &mut self.addresses[peer.get()];
        if address.used_bytes as usize >= self.allowance_bytes {
            address.challenge_if_due(now, Duration::ZERO);
        }
    }

    /// The challenge of the probe to `peer` that has this nonce.
    pub fn challenge(&self, peer: ValidatorIndex, nonce: Nonce) -> u64 {
        self.mac((peer.0, self.addresses[peer.get()].generation, nonce.0))
    }

    /// The clock of this process, which `started` then.
    pub fn process_clock(&self, started: Time) -> ProcessClock {
        let process = ProcessId(self.mac(("process id", started.0)));
        ProcessClock { process, ahead: self.mac(("process clock", started.0)) }
    }

    pub(crate) fn mac(&self, value: impl Hash) -> u64 {
        let mut mac = SipHasher24::new_with_key(self.key.expose());
        value.hash(&mut mac);
        mac.finish()
    }

    /// When a peer that should answer once in every `gap` is next to be probed. Probes that go
    /// unanswered are repeated sooner than that, but ever less often.
    pub fn probe_due(&self, peer: ValidatorIndex, gap: Duration) -> Time {
        let Some(watched) = self.watched.get(&peer) else { return Time(0) };
        let retry =
            |probes: u32| (PROBE_RETRY * (1 + probes * probes / 16)).min(gap.max(PROBE_RETRY));
        match watched.unanswered {
            Some((_, probes)) => watched.probed_at + retry(probes.min(1000)),
            None => watched.probed_at.max(watched.answered_for + gap),
        }
    }

    /// When the answer to a probe of `peer` is overdue. That goes by its latest answer, with any queues that it met.
    pub fn answer_time(&self, peer: ValidatorIndex) -> Duration {
        let latest = self.watched.get(&peer).and_then(|it| it.round_trips.last().copied());
        latest.unwrap_or(UNKNOWN_ROUND_TRIP).min(2 * UNKNOWN_ROUND_TRIP) + PROBE_RETRY / 2
    }

    /// The same as [`Self::probe_due`], if a probe is first repeated only after a `pause`. With the [time for an
    /// answer](Self::answer_time) as that, a distant peer is sent one probe where it would be sent five.
    pub fn sparing_probe_due(&self, peer: ValidatorIndex, gap: Duration, pause: Duration) -> Time {
        let Some(watched) = self.watched.get(&peer) else { return Time(0) };
        let wait = match watched.unanswered {
            None => return self.probe_due(peer, gap),
            Some((_, 2 | 3)) => PROBE_RETRY,
            Some((_, probes)) => pause * (probes.min(1000).pow(2) / 4).max(1),
        };
        watched.probed_at + wait.min(gap).max(PROBE_RETRY)
    }

    /// Notes that the latest probe of `peer` will be repeated only after this `pause`, so that it is not taken for down sooner.
    pub fn note_pause(&mut self, peer: ValidatorIndex, pause: Duration) {
        let watched = self.watched.get_mut(&peer);
        if let Some(watched) = watched.filter(|it| matches!(it.unanswered, Some((_, 1)))) {
            watched.repeat_delay = pause.saturating_sub(PROBE_RETRY);
        }
    }

    /// Leaves the exchange that has just been begun with `peer` out of the loss. Of many that begin together the lost ones end
    /// last, and would then be all that the average remembers.
    pub fn note_burst(&mut self, peer: ValidatorIndex) {
        self.watched.entry(peer).and_modify(|it| it.is_in_a_burst = true);
    }

    /// Notes a regular probe, which may ask for a report on the epoch that begins at `report_for`.
    pub fn note_probe(&mut self, peer: ValidatorIndex, nonce: Nonce, report_for: Option<Slot>) {
        let watched = self.watched.entry(peer).or_default();
        let (since, probes) = watched.unanswered.unwrap_or((nonce.time(), 0));
        watched.is_in_a_burst &= probes > 0;
        watched.repeat_delay = watched.repeat_delay.min(nonce.time() - (since + PROBE_RETRY));
        (watched.probed_at, watched.unanswered) =
            (nonce.time(), Some((since, probes.saturating_add(1))));
        if let Some(first_slot) = report_for.filter(|&slot| slot != watched.report_for) {
            (watched.report_for, watched.report) = (first_slot, None);
        }
    }

    /// Confirms the address of `peer` by the answer to a probe, and returns whether that was genuine.
    pub fn confirm(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
        (nonce, echoed): (Nonce, u64),
    ) -> bool {
        if echoed != self.challenge(peer, nonce) {
            return false;
        }
        let (address, until) =
            (&mut self.addresses[peer.get()], nonce.time() + CONFIRMATION_LIFETIME);
        if until > address.confirmed_until.max(now) {
            (address.confirmed_until, address.used_bytes) = (until, 0);
        }
        true
    }

    /// Takes the answer to a probe, and returns whether it was genuine. A replay changes nothing.
    pub fn answered(
        &mut self,
        now: Time,
        peer: ValidatorIndex,
        has_stake: bool,
        (nonce, echoed): (Nonce, u64),
        report: Option<Report>,
    ) -> bool {
        if !self.confirm(now, peer, (nonce, echoed)) {
            return false;
        }
        let Some(watched) = self.watched.get_mut(&peer).filter(|it| it.answered_for < nonce.time())
        else {
            return true;
        };
        watched.answered_for = nonce.time();
        watched.note_round_trip(now, now - nonce.time());
        if let Some(report) = report {
            (watched.report, watched.reported_at) = (Some(Box::new(report)), now);
        }
        // What a full queue drops is no reason to send more.
        let is_prompt = watched.queueing() <= Some(STANDING_QUEUE);
        // Each exchange counts once, however many probes it took, so that a member who holds its answers
        // back sways the estimate by no more than its share of the exchanges.
        if let Some((first, _)) =
            watched.unanswered.take_if(|&mut (first, _)| first <= nonce.time())
            && has_stake
            && is_prompt
            && !watched.is_in_a_burst
        {
            let pause = now - std::mem::replace(&mut self.loss_sampled_at, now);
            let remembered = self.loss_samples * (-pause.div_duration_f64(LOSS_MEMORY.0)).exp();
            let kept = remembered.max(self.loss_samples.min(LOSS_MEMORY.1));
            self.loss_samples = (kept + 1.0).min(LOSS_SAMPLES);
            let was_lost = f64::from(first < nonce.time());
            self.first_probes_lost += (was_lost - self.first_probes_lost) / self.loss_samples;
        }
        true
    }

    /// The share of packets that one hop loses; `None` if too few probes have been answered.
    pub fn loss(&self) -> Option<f64> {
        self.loss_with_margin(0.0)
    }

    /// Whether further probes would do little for that estimate.
    pub fn knows_loss_well(&self) -> bool {
        self.loss_samples >= GOOD_LOSS_SAMPLES
    }

    /// The same loss, raised by `margin` standard errors of the estimate.
    pub fn loss_with_margin(&self, margin: f64) -> Option<f64> {
        let (lost, samples) = (self.first_probes_lost, self.loss_samples);
        let round_trip_loss = lost + margin * (lost / samples).sqrt() + 1.0 / samples;
        (self.loss_samples >= FEWEST_LOSS_SAMPLES)
            .then(|| 1.0 - (1.0 - round_trip_loss.min(1.0)).sqrt())
    }

    pub fn reach(&self, peer: ValidatorIndex) -> Reach {
        self.watched.get(&peer).map_or_else(Reach::default, |it| Reach {
            round_trip: it.round_trips.iter().min().copied(),
            unanswered: it.unanswered.map_or(0, |(_, probes)| probes),
            probed_at: it.probed_at,
        })
    }

    pub fn round_trip(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.watched.get(&peer)?.round_trips.iter().min().copied()
    }

    /// The round trip to `peer` without the queues that all its latest answers may have met.
    pub fn distance(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.watched.get(&peer).filter(|it| !it.round_trips.is_empty()).map(|it| it.fastest.0)
    }

    /// The same over minutes. A node's position goes by this, since a machine can be busy for that long.
    pub fn least_round_trip(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.watched.get(&peer)?.least.0.into_iter().flatten().min()
    }

    /// The latest report of `peer`, if what it says of the peer's link still holds.
    pub fn fresh_report(&self, now: Time, peer: ValidatorIndex) -> Option<&Report> {
        self.watched.get(&peer).filter(|it| now < it.reported_at + FRESH_FOR)?.report.as_deref()
    }

    /// When the latest probe that `peer` has answered was sent.
    pub fn answered_for(&self, peer: ValidatorIndex) -> Time {
        self.watched.get(&peer).map_or(Time(0), |it| it.answered_for)
    }

    /// Whether the latest probe of `peer` has not been answered.
    pub fn is_awaited(&self, peer: ValidatorIndex) -> bool {
        self.watched.get(&peer).is_some_and(|it| it.unanswered.is_some())
    }

    /// Whether the round trip to `peer` is known as well as it will be, or the peer does not answer.
    pub fn is_measured(&self, peer: ValidatorIndex) -> bool {
        self.watched.get(&peer).is_some_and(|it| {
            it.round_trips.is_full()
                || it.unanswered.is_some_and(|(_, probes)| probes > TRIES_FOR_A_SAMPLE)
        })
    }

    /// What the probes have shown of `peer`, for the operator. Probing may stop with a lost probe, so a peer
    /// counts as down only if it was still being probed when its time to answer ran out.
    pub fn contact(&self, now: Time, peer: ValidatorIndex) -> Contact {
        let Some(watched) = self.watched.get(&peer) else { return Contact::default() };
        let round_trip = watched.round_trips.iter().min().copied();
        let patience = watched.patience();
        let is_down =
            watched.unanswered.is_some_and(|(since, _)| watched.probed_at > since + patience);
        Contact {
            is_up: (is_down || round_trip.is_some()).then_some(!is_down),
            round_trip,
            last_heard: watched.round_trips.last().map(|&it| now - (watched.answered_for + it)),
            last_asked: Some(now - watched.probed_at),
        }
    }

    /// Notes for how long this node's datagrams have been queueing. Its probes do too, and a leader that took the members
    /// for down would give all the duty to the few that had answered.
    pub fn note_queueing(&mut self, now: Time, delay: Duration) {
        let (times, lifetime) = PATIENCE_FOR_A_QUEUE;
        if delay * times >= self.held_up.0 || now >= self.held_up.1 {
            self.held_up = (delay * times, now + lifetime);
        }
    }

    /// What is known of each member of `epoch`, by rank. If hardly anyone answers, it is this node
    /// that is cut off or was paused, and then everyone counts as up.
    pub fn observations(&self, now: Time, epoch: &Epoch) -> Vec<Observation<'_>> {
        (0..epoch.members().len()).map(self.observer(now, epoch)).collect()
    }

    /// The same for any one rank, which costs far less if only a few are wanted.
    pub fn observer<'a>(&'a self, now: Time, epoch: &Epoch) -> impl Fn(usize) -> Observation<'a> {
        let held_up = if now < self.held_up.1 { self.held_up.0 } else { Duration::ZERO };
        let observe = move |rank: usize| {
            let watched = self.watched.get(&epoch.members()[rank].index);
            let round_trip = watched.and_then(|it| it.round_trips.iter().min().copied());
            let down_after = watched.and_then(|it| Some(it.unanswered?.0 + it.patience()));
            Observation {
                is_up: down_after.is_none_or(|it| now <= it + held_up),
                round_trip,
                queueing: watched.and_then(Watched::queueing),
                spread: watched.and_then(Watched::spread),
                report: watched
                    .filter(|it| it.report_for == epoch.spec().first_slot)
                    .and_then(|it| it.report.as_deref()),
            }
        };
        let has_answered = |it: Observation| it.is_up && it.round_trip.is_some();
        let is_cut_off = !epoch.has_voice_of(MINORITY, |rank| has_answered(observe(rank)));
        move |rank| {
            let seen = observe(rank);
            Observation { is_up: seen.is_up || is_cut_off, ..seen }
        }
    }
}
