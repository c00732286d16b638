//! Polling for status: twice a second, a node asks one peer for its tip and for proofs that it
//! lacks.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::policy::PULSE;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::{Message, PROOF_SLOTS_PER_MESSAGE, Request};
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::Slot;

use crate::equivocation::Equivocations;

const PERIOD: Duration = ms(500);

/// The most polls whose answers are still accepted.
const MAX_OPEN: usize = 64;

/// How many of the latest polls are looked at to tell whether peers have gone silent.
const RECENT_POLLS: u32 = 8;

/// How many peers' tips must agree that a slot is long over, if that many have answered.
const AGREEING_TIPS: usize = 3;

pub struct StatusPoller {
    /// The slots of the tips in the latest [`RECENT_POLLS`] answers, and when each came; the latest
    /// first. A process's first answer counts as having come long ago.
    tips: VecDeque<(Time, Option<Slot>)>,
    wake_at: Time,
    open: VecDeque<(ValidatorIndex, Nonce)>,
    /// Where the next request's page of proofs starts.
    page_from: Slot,
}

impl StatusPoller {
    pub fn new(env: &Env, out: &mut Outputs) -> Self {
        // Nodes that all start before genesis would otherwise poll in step.
        let delay = if env.now < env.schedule().genesis() {
            PERIOD.mul_f64(out.rng.f64())
        } else {
            Duration::ZERO
        };
        Self {
            tips: VecDeque::new(),
            wake_at: env.now + delay,
            open: VecDeque::new(),
            page_from: Slot(0),
        }
    }

    /// How many of the [`RECENT_POLLS`] are unanswered, not counting one that has just been sent.
    pub fn silences(&self, now: Time) -> usize {
        let ages = PERIOD..(RECENT_POLLS + 1) * PERIOD;
        self.open.iter().filter(|&&(_, sent)| ages.contains(&(now - sent.time()))).count()
    }

    pub fn wake_at(&self) -> Time {
        self.wake_at
    }

    /// Polls a peer, and asks for the proofs that this node lacks.
    pub fn tick(&mut self, env: &Env, out: &mut Outputs, equivocations: &Equivocations) {
        self.wake_at = env.next_pulse(env.now + PERIOD - PULSE / 2);
        let from = self.page_from;
        let proofs = equivocations.page(out, from);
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
    pub fn answered(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        nonce: Nonce,
        tip: Option<Slot>,
    ) -> bool {
        let Some(at) = self.open.iter().position(|&open| open == (from, nonce)) else {
            return false;
        };
        self.open.remove(at);
        self.tips.truncate(RECENT_POLLS as usize - 1);
        // What a peer had when this process first heard it was broadcast earlier, so no tree will bring that.
        self.tips.push_front((if self.tips.is_empty() { Time(0) } else { now }, tip));
        true
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.open.retain(|&(polled, _)| polled != peer);
    }

    /// The latest slot that [`AGREEING_TIPS`] of the recent answers had reached by `time`. They need not
    /// be consecutive, or one peer that is behind too would hold this node back.
    pub fn reached_by(&self, time: Time) -> Option<Slot> {
        let tips = self.tips.iter().filter(|&&(came, _)| came <= time);
        let mut tips = Vec::from_iter(tips.map(|&(_, tip)| tip));
        tips.sort_unstable();
        tips.into_iter().rev().take(AGREEING_TIPS).min()?
    }
}
