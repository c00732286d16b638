//! Polling for status: twice a second, a node asks one peer for its tip and for proofs that it
//! lacks.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_shred::Slot;

use crate::cluster::epoch::ValidatorIndex;
use crate::equivocation::Equivocations;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::message::{Message, PROOF_SLOTS_PER_MESSAGE, Request};
use crate::wire::nonce::Nonce;

const PERIOD: Duration = ms(500);

/// The period while the first few round trips are being measured.
const HURRIED_PERIOD: Duration = ms(100);

/// The most polls whose answers are still accepted.
const MAX_OPEN: usize = 64;

/// A node's remoteness is the median of this many round trips. It polls faster until it has
/// `FIRST_ROUND_TRIPS`.
const ROUND_TRIPS: usize = 31;
const FIRST_ROUND_TRIPS: usize = 9;

/// How many of the latest polls are looked at to tell whether peers have gone silent.
const RECENT_POLLS: u32 = 8;

pub(crate) struct StatusPoller {
    wake_at: Time,
    open: VecDeque<(ValidatorIndex, Nonce)>,
    round_trips: VecDeque<Duration>,
    /// Where the next request's page of proofs starts.
    page_from: Slot,
}

impl StatusPoller {
    pub(crate) fn new(env: &Env, out: &mut Outputs) -> Self {
        // Nodes that all start before genesis would otherwise poll in step.
        let delay = if env.now < env.clock().start(Slot(0)) {
            PERIOD.mul_f64(out.rng.f64())
        } else {
            Duration::ZERO
        };
        let (open, round_trips) = Default::default();
        Self { wake_at: env.now + delay, open, round_trips, page_from: Slot(0) }
    }

    /// How many of the [`RECENT_POLLS`] are unanswered, not counting one that has just been sent.
    pub(crate) fn silences(&self, now: Time) -> usize {
        let ages = PERIOD..(RECENT_POLLS + 1) * PERIOD;
        self.open.iter().filter(|&&(_, sent)| ages.contains(&(now - sent.time()))).count()
    }

    /// The median round trip to other validators; 0 until a few have answered.
    pub(crate) fn remoteness_ms(&self) -> u16 {
        let mut all = Vec::from_iter(self.round_trips.iter().map(|trip| trip.as_millis() as u16));
        all.sort_unstable();
        if all.len() < 3 { 0 } else { all[(all.len() - 1) / 2] }
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.wake_at
    }

    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs, equivocations: &Equivocations) {
        let hurried = (1..FIRST_ROUND_TRIPS).contains(&self.round_trips.len());
        self.wake_at = env.now + if hurried { HURRIED_PERIOD } else { PERIOD };

        let (from, proofs) = (self.page_from, equivocations.page(self.page_from));
        self.page_from = proofs.get(PROOF_SLOTS_PER_MESSAGE - 1).map_or(Slot(0), |end| end.next());
        // Half the polls go to a peer drawn by stake, so that a crowd of silent small validators
        // cannot cut this node off.
        let peer = if out.rng.bool() { out.any_peer(env) } else { out.peer_by_stake(env) };
        let Some(peer) = peer else { return };
        let nonce = out.nonce(env);
        out.send_message(env, peer, &Message::Request(nonce, Request::Status { from, proofs }));
        if self.open.len() == MAX_OPEN {
            self.open.pop_front();
        }
        self.open.push_back((peer, nonce));
    }

    /// Notes that a peer has sent its tip, and returns whether a poll had asked for it.
    pub(crate) fn answered(&mut self, env: &Env, from: ValidatorIndex, nonce: Nonce) -> bool {
        let Some(at) = self.open.iter().position(|&open| open == (from, nonce)) else {
            return false;
        };
        self.open.remove(at);
        self.round_trips.truncate(ROUND_TRIPS - 1);
        self.round_trips.push_front(env.now - nonce.time());
        true
    }
}
