//! Timing the queues on this node's own link and in its own socket.
//!
//! The gauge pings a few *reference* peers, whose round trips it learnt in calmer times. A queue at
//! this node adds to all of those round trips, so the median of the latest excesses is taken as its
//! length. Several references may be slow themselves, though, so a single prompt answer from any of them
//! counts as proof that the queue is not at this node.

use std::collections::VecDeque;
use std::time::Duration;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::message::{Message, Probe};
use crate::wire::nonce::Nonce;

/// The challenge by which the answer to a ping is told from those to other probes.
pub(crate) const PING_CHALLENGE: u64 = 1;

/// The most references. They are the nearest peers known, whose answers are the freshest news.
const REFERENCES: usize = 8;

/// A new reference is pinged this many times while all is calm. The round trip by which it was chosen
/// may have been measured while it was starting, or otherwise busy.
const CALIBRATING_PINGS: u32 = 2;

/// A reference may be replaced by any peer once this many pings in a row have gone unanswered.
const MOST_UNANSWERED: u32 = 16;

/// The queue is judged on the latest answers of this many references, none older than the lifetime.
const SAMPLES: usize = 3;
const SAMPLE_LIFETIME: Duration = ms(1000);

/// An answer is prompt if its excess is under this. It is remembered for several rounds of pings.
const PROMPT: Duration = ms(25);
const PROMPT_REMEMBERED_FOR: Duration = ms(600);

/// An overload can go unnoticed for this long, so a reference that was chosen so shortly before may
/// have a round trip that includes the queue. Its prompt answers prove nothing.
const UNNOTICED_FOR: Duration = ms(4000);

struct Reference {
    peer: ValidatorIndex,
    chosen_at: Time,
    least_round_trip: Duration,
    asked: Nonce,
    answered: Nonce,
    pings: u32,
    unanswered: u32,
}

impl Reference {
    fn ping(&mut self, env: &Env, out: &mut Outputs) {
        self.asked = out.nonce(env);
        self.pings = self.pings.saturating_add(1);
        self.unanswered = self.unanswered.saturating_add(1);
        let probe = Probe { challenge: PING_CHALLENGE, report_for: None };
        out.send_message(env, self.peer, &Message::Probe(self.asked, probe));
    }
}

struct Sample {
    peer: ValidatorIndex,
    at: Time,
    excess: Duration,
}

#[derive(Default)]
pub(crate) struct QueueGauge {
    references: Vec<Reference>,
    /// The latest first, and at most one for each reference.
    samples: VecDeque<Sample>,
    prompt_until: Time,
    /// When the waves were last seen to succeed.
    calm_at: Time,
}

impl QueueGauge {
    /// Notes a round trip to `peer` that was measured in some other way.
    pub(super) fn timed(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        let (asked, answered) = Default::default();
        let fresh = Reference {
            peer,
            chosen_at: self.calm_at,
            least_round_trip: round_trip,
            asked,
            answered,
            pings: 0,
            unanswered: 0,
        };
        let rank = |it: &Reference| (it.unanswered >= MOST_UNANSWERED, it.least_round_trip);
        if let Some(known) = self.references.iter_mut().find(|known| known.peer == peer) {
            known.least_round_trip = known.least_round_trip.min(round_trip);
        } else if self.references.len() < REFERENCES {
            self.references.push(fresh);
        } else if let Some(worst) = self.references.iter_mut().max_by_key(|known| rank(known))
            && rank(&fresh) < rank(worst)
        {
            *worst = fresh;
        }
    }

    /// Pings the reference whose turn it is, or several if too few have answered lately.
    pub(super) fn ping(&mut self, env: &Env, out: &mut Outputs) {
        let count = if self.queue(env.now).is_some() { 1 } else { SAMPLES };
        (0..count.min(self.references.len())).for_each(|_| {
            let stalest = self.references.iter_mut().min_by_key(|it| it.asked);
            stalest.expect("there are at least `count`").ping(env, out);
        });
    }

    /// Pings the references whose round trips are not yet known well, unless the cluster is idle.
    pub(super) fn calibrate(&mut self, env: &Env, out: &mut Outputs) {
        self.calm_at = env.now;
        if env.is_idle() {
            return;
        }
        let new = self.references.iter_mut().filter(|it| it.pings < CALIBRATING_PINGS);
        new.for_each(|reference| reference.ping(env, out));
    }

    /// Takes the answer to the ping that had `nonce`. A replayed answer changes nothing.
    pub(crate) fn answered(&mut self, now: Time, peer: ValidatorIndex, nonce: Nonce) {
        let is_fresh =
            |it: &&mut Reference| it.peer == peer && it.answered < nonce && nonce <= it.asked;
        let Some(reference) = self.references.iter_mut().find(is_fresh) else { return };
        let round_trip = now - nonce.time();
        (reference.answered, reference.unanswered) = (nonce, 0);
        reference.least_round_trip = reference.least_round_trip.min(round_trip);
        self.samples.retain(|sample| sample.peer != peer);
        self.samples.truncate(SAMPLES - 1);
        let excess = round_trip - reference.least_round_trip;
        self.samples.push_front(Sample { peer, at: now, excess });
        let is_well_known = reference.chosen_at + UNNOTICED_FOR <= self.calm_at;
        // Whoever answers, no queue at this node can be longer than the whole round trip.
        let refutes_queue = self.queue(now).is_some_and(|queue| 2 * round_trip < queue);
        if (excess < PROMPT && is_well_known) || refutes_queue {
            self.prompt_until = now + PROMPT_REMEMBERED_FOR;
        }
    }

    /// Whether any reference has lately answered without delay.
    pub(super) fn has_prompt_answer(&self, now: Time) -> bool {
        now < self.prompt_until
    }

    /// How long a packet waits at this node, if enough references have answered lately.
    pub(super) fn queue(&self, now: Time) -> Option<Duration> {
        let fresh = self.samples.iter().filter(|sample| now < sample.at + SAMPLE_LIFETIME);
        let mut excesses = Vec::from_iter(fresh.map(|sample| sample.excess));
        excesses.sort_unstable();
        let is_enough = excesses.len() >= SAMPLES.min(self.references.len());
        excesses.get(excesses.len().checked_sub(1)? / 2).copied().filter(|_| is_enough)
    }
}
