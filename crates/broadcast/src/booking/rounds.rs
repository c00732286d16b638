//! Putting one question to many members, in rounds that get rarer.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::features::Features;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::keeping::Keeping;
use kestrel_link::wire::message::Message;

/// A round asks so many members at a time, with this gap between.
pub(super) const BATCH: usize = 64;
pub(super) const BATCH_GAP: Duration = ms(10);

/// The least time between rounds, if a round fits one batch and otherwise.
const SHORT_GAP: Duration = ms(50);
const LONG_GAP: Duration = ms(200);

pub(super) struct Rounds {
    /// What an answer must repeat. It is never 0.
    pub(super) challenge: u64,
    pub(super) began: Time,
    /// How many rounds have begun, and the gap after the latest.
    count: u32,
    gap: Duration,
    asked_at: Time,
    /// Those that the latest round has yet to ask.
    unasked: VecDeque<ValidatorIndex>,
    pub(super) next_at: Time,
}

impl Rounds {
    pub(super) fn new(env: &Env, out: &Outputs) -> Self {
        let (challenge, began) = (challenge(env, out), env.now);
        Self {
            challenge,
            began,
            count: 0,
            gap: SHORT_GAP,
            asked_at: began,
            unasked: VecDeque::new(),
            next_at: began,
        }
    }

    /// Asks the next members, if that is due. A round asks those that `silent` gives for its number, and the rounds end
    /// with one that has nobody to ask. They are at most `longest_gap` apart.
    pub(super) fn ask(
        &mut self,
        (env, out): (&Env, &mut Outputs),
        longest_gap: Duration,
        silent: impl FnOnce(u32) -> Vec<ValidatorIndex>,
        question: impl Fn(ValidatorIndex) -> Keeping,
    ) {
        if env.now < self.next_at {
            return;
        } else if self.unasked.is_empty() {
            self.unasked = silent(self.count).into();
            self.unasked.retain(|&peer| !cannot_answer(out, peer));
            let least = if self.unasked.len() > BATCH { LONG_GAP } else { SHORT_GAP };
            self.gap = ((env.now - self.began) / 4).clamp(least, longest_gap);
            self.count += 1;
        }
        let has_asked = !self.unasked.is_empty();
        for peer in self.unasked.drain(..self.unasked.len().min(BATCH)) {
            if self.count > 1 {
                out.ask_for_features(env, peer);
            }
            out.send_message(env, peer, &Message::Keeping(self.challenge, question(peer)));
        }
        self.asked_at = env.now;
        self.next_at = match (has_asked, self.unasked.is_empty()) {
            (false, _) => Time::NEVER,
            (true, true) => env.now + self.gap,
            (true, false) => env.now + BATCH_GAP,
        };
    }

    /// Has the next round begin within `gap` of the latest.
    pub(super) fn hurry(&mut self, gap: Duration) {
        self.next_at = self.next_at.min(self.asked_at + gap);
    }
}

/// A number that no earlier process has drawn, and that is not 0.
pub(super) fn challenge(env: &Env, out: &Outputs) -> u64 {
    (out.rng.get_seed() ^ env.now.0.rotate_left(32)).max(1)
}

/// Whether `peer` has said that it runs a release without these messages.
pub(super) fn cannot_answer(out: &Outputs, peer: ValidatorIndex) -> bool {
    out.features_of(peer).is_some_and(|it| !Features::KEEPING.without(it).is_empty())
}
