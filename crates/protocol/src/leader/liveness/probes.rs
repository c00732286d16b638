//! Probing the validators, to learn who is up, how far away each is, and how lossy the network is.
//!
//! Every probe carries a challenge that only its receiver sees. An answer therefore shows that the
//! validator really is at its listed address, and cannot be sent ahead of time to seem nearer.

use std::hash::Hasher;
use std::time::Duration;

use kestrel_shred::Slot;
use siphasher::sip::SipHasher24;

use crate::cluster::epoch::{Epoch, ValidatorIndex};
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::feedback::Report;
use crate::wire::message::{Message, Probe};
use crate::wire::nonce::Nonce;

/// While the leader watches closely, it probes a validator the more often the more stake that has.
/// Over all validators that answer, there is about this much time between two probes.
const SPACING: Duration = Duration::from_micros(200);

/// The most time between two probes of one validator, in a cluster of up to this many. A larger
/// cluster stretches it by the square root.
const LONGEST_GAP: Duration = ms(500);
const USUAL_MEMBERS: usize = 2000;

/// Before the leader watches closely, one answer in this time is enough.
const DISTANT_GAP: Duration = ms(8000);

/// A probe that has not been answered is repeated this often, and less often after many failures.
const RETRY: Duration = ms(40);
const SLOW_RETRY: Duration = ms(100);
const QUICK_RETRIES: u16 = 10;

/// A validator is unresponsive once its answer is this much later than its round trip. At 15% loss
/// that is so of one live validator in 50, which costs that validator nothing but its duty.
const UNRESPONSIVE_AFTER: Duration = ms(100);
const UNKNOWN_ROUND_TRIP: Duration = ms(250);

/// An address is silent once it has left this many probes in a row unanswered, over this long.
const SILENT_AFTER: (u16, Duration) = (25, ms(3000));

/// An address that has answered more than once is given longer, because a node that sends little
/// else can lose its answers for 3 s in a single run of losses.
const PROVEN_SILENT_AFTER: (u16, Duration) = (50, ms(7000));

/// While the leader watches closely, a report is asked for again when it is this old.
const REPORT_LIFETIME: Duration = ms(300);

/// For how long a report that declines the waves is heeded.
const DECLINE_LIFETIME: Duration = ms(4000);

/// How quickly the loss estimate forgets, and the fewest probes that make one.
const LOSS_HALF_LIFE: Duration = ms(400);
const FEWEST_LOSS_SAMPLES: f64 = 30.0;

/// Whether a validator answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::leader) enum Liveness {
    /// It does, or it has not been asked yet.
    Up,
    /// It has just stopped. It is given no duty, and still gets every shred.
    Unresponsive,
    /// It has not for a long time. Its address may be a stranger's, so it gets only probes. So
    /// does a validator that has reported that it cannot keep up.
    Silent,
}

/// What the probes have shown of one validator.
#[derive(Clone, Copy)]
pub(in crate::leader) struct Observation<'a> {
    pub liveness: Liveness,
    pub round_trip: Option<Duration>,
    pub report: Option<&'a Report>,
}

/// An epoch whose members are to be probed.
#[derive(Clone, Copy)]
pub(super) struct Watch {
    /// One of the epoch's slots that this node leads.
    pub slot: Slot,
    /// Whether a failure must be noticed at once.
    pub is_close: bool,
    /// Whether a first wave is still to be planned.
    pub wants_reports: bool,
}

#[derive(Default)]
struct Peer {
    /// Probes are numbered, so that an answer shows how many before it were lost.
    last_sent: u16,
    last_answered: u16,
    answers: u8,
    sent_at: Time,
    /// When the latest probe that was answered had been sent.
    confirmed_at: Time,
    gap: Duration,
    /// When the first probe since then fell due.
    awaited_since: Option<Time>,
    round_trip: Option<Duration>,
    /// Its latest report, the first slot of the epoch that the report is for, and when it came.
    report: Option<(Report, Slot, Time)>,
    /// The first slot of the epoch for which a report was last asked.
    report_asked_for: Slot,
}

impl Peer {
    fn unanswered(&self) -> u16 {
        self.last_sent.wrapping_sub(self.last_answered)
    }

    fn declines(&self, now: Time) -> bool {
        self.report.as_ref().is_some_and(|(report, _, came)| {
            report.declines_waves && now < *came + DECLINE_LIFETIME
        })
    }

    fn liveness(&self, now: Time, heeds_declines: bool) -> Liveness {
        let waited = self.awaited_since.map_or(Duration::ZERO, |since| now - since);
        let (probes, time) = if self.answers > 1 { PROVEN_SILENT_AFTER } else { SILENT_AFTER };
        if (heeds_declines && self.declines(now)) || (waited >= time && self.unanswered() >= probes)
        {
            Liveness::Silent
        } else if waited > self.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP) + UNRESPONSIVE_AFTER {
            Liveness::Unresponsive
        } else {
            Liveness::Up
        }
    }

    fn report_for(&self, epoch: &Epoch) -> Option<(&Report, Time)> {
        let (report, first_slot, came) = self.report.as_ref()?;
        (*first_slot == epoch.spec().first_slot).then_some((report, *came))
    }
}

pub(crate) struct Probes {
    /// By validator index.
    peers: Vec<Peer>,
    challenge_key: [u8; 16],
    /// Decaying counts of probes that were answered and lost, and when they were last decayed.
    answered: f64,
    lost: f64,
    decayed_at: Time,
}

impl Probes {
    pub(super) fn new(challenge_key: [u8; 16]) -> Self {
        Self { peers: Vec::new(), challenge_key, answered: 0.0, lost: 0.0, decayed_at: Time(0) }
    }

    /// Sends the probes that are due to the members of one epoch.
    pub(super) fn send_due(&mut self, env: &Env, out: &mut Outputs, watch: Watch) {
        let (now, epoch, nonce) = (env.now, env.cluster.epoch(watch.slot), out.nonce(env));
        self.decay(now);
        self.peers.resize_with(env.cluster.keys().len(), Peer::default);
        let longest_gap =
            LONGEST_GAP * epoch.members().len().div_ceil(USUAL_MEMBERS).isqrt() as u32;
        let weighted_spacing = SPACING.as_secs_f64() * epoch.total_stake() as f64;
        // Only some members are begun at a time, so that their answers do not all come at once.
        let mut may_begin = epoch.members().len().div_ceil(10).max(USUAL_MEMBERS / 10);

        for member in epoch.members().iter().filter(|member| Some(member.index) != env.me) {
            let peer = &mut self.peers[member.index.get()];
            let by_stake = (weighted_spacing / member.stake as f64).min(longest_gap.as_secs_f64());
            peer.gap = if watch.is_close { Duration::from_secs_f64(by_stake) } else { DISTANT_GAP };
            // A validator that takes the waves again must not miss this slot's later waves.
            let is_declining = watch.is_close && peer.declines(now);
            peer.gap = if is_declining { peer.gap.min(RETRY) } else { peer.gap };
            let is_urgent = watch.is_close && peer.unanswered() < QUICK_RETRIES;
            let retry = if is_urgent { RETRY } else { SLOW_RETRY };
            let is_due = now >= (peer.confirmed_at + peer.gap).max(peer.sent_at + retry);
            if !is_due || (peer.awaited_since.is_none() && may_begin == 0) {
                continue;
            }
            may_begin -= usize::from(peer.awaited_since.is_none());
            peer.awaited_since.get_or_insert(now);
            peer.sent_at = nonce.time();
            if peer.unanswered() < u16::MAX / 2 {
                peer.last_sent = peer.last_sent.wrapping_add(1);
            }
            let is_fresh =
                peer.report_for(epoch).is_some_and(|(_, came)| now < came + REPORT_LIFETIME);
            let wants_report = is_declining || (watch.wants_reports && !is_fresh);
            let report_for = wants_report.then_some(epoch.spec().first_slot);
            peer.report_asked_for = report_for.unwrap_or(peer.report_asked_for);
            let challenge = challenge(&self.challenge_key, member.index, nonce, peer.last_sent);
            out.send_message(
                env,
                member.index,
                &Message::Probe(nonce, Probe { challenge, report_for }),
            );
        }
    }

    /// Takes the answer to a probe, and returns whether it was genuine and new.
    pub(crate) fn answered(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        (nonce, echoed): (Nonce, u64),
        report: Option<Report>,
    ) -> bool {
        let (number, asked) = (echoed as u16, nonce.time());
        let is_genuine = echoed == challenge(&self.challenge_key, from, nonce, number);
        let Some(peer) = self.peers.get_mut(from.get()) else { return false };
        if !is_genuine || asked <= peer.confirmed_at {
            return false;
        }
        // A long run of losses means that the validator was down, and says nothing of the network.
        let lost = number.wrapping_sub(peer.last_answered).saturating_sub(1);
        if lost < QUICK_RETRIES {
            self.answered += 1.0;
            self.lost += f64::from(lost);
        }
        (peer.last_answered, peer.confirmed_at) = (number, asked);
        peer.answers = peer.answers.saturating_add(1);
        peer.awaited_since = Some(asked + peer.gap.max(RETRY)).filter(|&next| next <= peer.sent_at);
        // Queues only add to a round trip, so the estimate falls at once and rises slowly.
        let highest = peer.round_trip.map_or(Duration::MAX, |old| old + old / 4 + ms(1));
        peer.round_trip = Some((now - asked).min(highest));
        if let Some(report) = report {
            peer.report = Some((report, peer.report_asked_for, now));
        }
        true
    }

    fn decay(&mut self, now: Time) {
        let factor = 0.5f64.powf((now - self.decayed_at).div_duration_f64(LOSS_HALF_LIFE));
        (self.answered, self.lost) = (self.answered * factor, self.lost * factor);
        self.decayed_at = now;
    }

    /// The share of packets that one hop loses, erring on the high side; `None` if too few probes
    /// have been answered lately.
    pub(in crate::leader) fn loss(&self, now: Time) -> Option<f64> {
        let probes = self.answered + self.lost;
        let lost = (self.lost + 1.0 + (self.lost + 1.0).sqrt()).min(probes);
        let is_fresh = now < self.decayed_at + LOSS_HALF_LIFE;
        (is_fresh && probes >= FEWEST_LOSS_SAMPLES).then(|| 1.0 - (1.0 - lost / probes).sqrt())
    }

    /// What is known of each member of `epoch`, by rank. If hardly anyone answers, it is this node
    /// that is cut off or was paused, and then everyone counts as up.
    pub(in crate::leader) fn observations(&self, now: Time, epoch: &Epoch) -> Vec<Observation<'_>> {
        // If many decline, the whole network is overloaded, and repair could not serve them all.
        let peers = epoch.members().iter().filter_map(|member| self.peers.get(member.index.get()));
        let heeds_declines =
            3 * peers.filter(|it| it.declines(now)).count() <= epoch.members().len();
        let mut all = Vec::from_iter(epoch.members().iter().map(|member| {
            let peer = self.peers.get(member.index.get());
            Observation {
                liveness: peer.map_or(Liveness::Up, |peer| peer.liveness(now, heeds_declines)),
                round_trip: peer.and_then(|peer| peer.round_trip),
                report: peer.and_then(|peer| Some(peer.report_for(epoch)?.0)),
            }
        }));
        let up = epoch.members().iter().zip(&all).filter(|(_, it)| it.liveness == Liveness::Up);
        let (count, stake) =
            up.fold((0, 0), |(n, sum), (member, _)| (n + 1, sum + member.stake as u128));
        if count == 1 || (3 * count < all.len() && 3 * stake < epoch.total_stake()) {
            all.iter_mut().for_each(|observation| observation.liveness = Liveness::Up);
        }
        all
    }
}

/// The probe's number in the low 16 bits, and a MAC in the rest.
fn challenge(key: &[u8; 16], peer: ValidatorIndex, nonce: Nonce, number: u16) -> u64 {
    let mut mac = SipHasher24::new_with_key(key);
    mac.write(&peer.0.to_le_bytes());
    mac.write(&nonce.time().0.to_le_bytes());
    mac.write(&number.to_le_bytes());
    (mac.finish() | 1) << 16 | u64::from(number)
}
