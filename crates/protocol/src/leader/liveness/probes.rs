//! Finding out who is down, by asking. A validator is asked the more often the more duty it has,
//! so the loss of much duty shows quickly while the light majority costs little.

use std::time::Duration;

use crate::cluster::epoch::{Epoch, Member, ValidatorIndex};
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::tree::duty::{Duty, ONE};
use crate::wire::message::Message;
use crate::wire::nonce::Nonce;

/// A validator that has not answered is asked again this often, and less once it is down.
const RETRY: Duration = ms(40);
const RETRY_WHEN_DOWN: Duration = ms(300);

/// The time between probes, over all validators that answer; and the most between two of one.
const SPACING: Duration = Duration::from_micros(200);
const LONGEST_GAP: Duration = ms(2000);

/// Silences, beyond the round trip. At 15% loss, one live node in 500 is silent for the longer.
pub(crate) const SUSPECT_AFTER: Duration = ms(100);
pub(crate) const DOWN_AFTER: Duration = ms(200);

const UNKNOWN_ROUND_TRIP: Duration = ms(200);

#[derive(Clone, Copy, Default)]
struct Probed {
    /// `None` while nobody cares about it.
    gap: Option<Duration>,
    /// When the first probe after the latest answered one was, or is, due.
    due: Time,
    asked: Time,
    round_trip: Option<Duration>,
    /// Its median round trip to the others, as it tells it.
    remoteness: Duration,
}

impl Probed {
    fn silence(&self, now: Time) -> Duration {
        now - (self.due + self.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP))
    }
}

/// A validator that is answering.
#[derive(Clone, Copy)]
pub(crate) struct PeerLatency {
    pub(crate) rank: usize,
    pub(crate) round_trip: Duration,
    pub(crate) remoteness: Duration,
}

#[derive(Default)]
pub(crate) struct Probes {
    /// By validator index.
    all: Vec<Probed>,
}

impl Probes {
    /// Probes those who may relay in `epoch`, at rates that suit `duty`.
    pub(crate) fn watch(&mut self, env: &Env, out: &mut Outputs, epoch: &Epoch, duty: &Duty) {
        self.all.resize(env.cluster.keys().len(), Probed::default());
        let whole_load = ((duty.relays + duty.leaves) * ONE) as f64;
        for (rank, member) in epoch.staked().iter().enumerate() {
            let probed = &mut self.all[member.index.get()];
            if probed.gap.is_none() {
                // Spread out, so that the answers do not all come at once.
                probed.due = env.now + ms(out.rng.u64(..80));
            }
            let gap = SPACING.as_secs_f64() * whole_load / duty.load(rank).max(1) as f64;
            let gap = Duration::from_secs_f64(gap.min(LONGEST_GAP.as_secs_f64())).max(RETRY);
            probed.gap = (Some(member.index) != env.me).then_some(gap);
            probed.due = probed.due.min(env.now + gap);
        }
    }

    pub(crate) fn stop(&mut self) {
        self.all.iter_mut().for_each(|probed| probed.gap = None);
    }

    pub(crate) fn send_due(&mut self, env: &Env, out: &mut Outputs) {
        let (now, probe) = (env.now, Message::Probe(Nonce::at(env.now)).encode());
        for (peer, probed) in (0..).map(ValidatorIndex).zip(&mut self.all) {
            let retry = if probed.silence(now) > 2 * DOWN_AFTER { RETRY_WHEN_DOWN } else { RETRY };
            if probed.gap.is_some() && now >= probed.due.max(probed.asked + retry) {
                probed.asked = now;
                out.send(env, peer, probe.clone());
            }
        }
    }

    /// Takes the answer to the probe sent at `asked`. A replayed answer moves nothing forward.
    pub(crate) fn answered(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        asked: Time,
        remoteness: Duration,
    ) {
        if let Some(probed) = self.all.get_mut(from.get())
            && let Some(gap) = probed.gap
            && asked <= probed.asked
            && asked + gap > probed.due
        {
            probed.due = asked + gap;
            probed.round_trip = Some((now - asked).min(ms(1000)));
            probed.remoteness = remoteness;
        }
    }

    /// How long an answer from `peer` is overdue.
    pub(crate) fn silence(&self, now: Time, peer: ValidatorIndex) -> Duration {
        let probed = self.all.get(peer.get()).filter(|probed| probed.gap.is_some());
        probed.map_or(Duration::ZERO, |probed| probed.silence(now))
    }

    /// The members of `epoch` that are answering, nearest first.
    pub(crate) fn answering(&self, now: Time, epoch: &Epoch) -> Vec<PeerLatency> {
        let latency = |(rank, member): (usize, &Member)| {
            let probed = self.all.get(member.index.get()).filter(|probed| probed.gap.is_some())?;
            let round_trip = probed.round_trip.filter(|_| probed.silence(now) <= SUSPECT_AFTER)?;
            Some(PeerLatency { rank, round_trip, remoteness: probed.remoteness })
        };
        let mut all = Vec::from_iter(epoch.staked().iter().enumerate().filter_map(latency));
        all.sort_by_key(|latency| latency.round_trip);
        all
    }
}
