//! Slowing one block down to what the network carries (O4).
//!
//! A block that fits a slot is only paced. A larger one also waits for its [turn](super::turns), and is refused if
//! that does not come.

use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::Time;
use kestrel_shred::Slot;

use super::links::Links;
use super::outlook::Outlook;
use super::publication::{Feed, Publication};
use super::send::first_wave::FirstWave;
use super::turns::Turns;
use crate::leader::errors::PublishError;
use crate::leader::notice::Notice;
use crate::policy::{CALM_DOUBLING_TIME, REVIEW_PERIOD, SEND_BY};

pub(super) struct Throttle {
    slot: Slot,
    pub(super) outlook: Outlook,
    pub(super) links: Links,
    /// When `links` is next brought up to date.
    pub(super) review_at: Time,
    /// Since when the first wave has been slowed down without any queue in sight.
    calm_since: Time,
    /// Whether it has had to wait for an earlier slot's.
    has_waited: bool,
}

impl Throttle {
    pub(super) fn new(env: &Env, out: &Outputs, slot: Slot, outlook: Outlook) -> Self {
        let links = Links::new(env, out, env.now, slot);
        Self { slot, outlook, links, review_at: env.now, calm_since: env.now, has_waited: false }
    }

    /// Has the first wave follow the members' latest reports.
    pub(super) fn review(
        &mut self,
        env: &Env,
        out: &Outputs,
        turns: &mut Turns,
        first_wave: &mut FirstWave,
    ) {
        if env.now < self.review_at {
            return;
        }
        self.links = Links::new(env, out, env.now, self.slot);
        self.review_at = env.now + REVIEW_PERIOD;
        // Only more traffic can show that the links have mended.
        let is_slowed = first_wave.is_sending() && self.is_over_capacity(env);
        if !(is_slowed && Links::are_calm(env, out, self.slot)) {
            self.calm_since = env.now;
        }
        let boost = (env.now - self.calm_since).div_duration_f64(CALM_DOUBLING_TIME).exp2();
        first_wave.set_pace(env, &self.links, self.outlook.likely_bytes, boost);
        turns.listen(env, out, &self.links);
    }

    /// Whether the block is likely to take the network longer than a slot.
    pub(super) fn is_over_capacity(&self, env: &Env) -> bool {
        self.links.is_exceeded_by(env, self.outlook.likely_bytes)
    }

    /// Returns whether the block's next sets must wait, where `is_taken` says that an earlier wave has the turn.
    pub(super) fn holds_back(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        publication: &mut Publication,
        is_taken: bool,
        notices: &mut Vec<Notice>,
    ) -> bool {
        if self.has_missed_turn(env, publication) {
            let last_chance =
                env.schedule().start(self.slot) + SEND_BY - env.cluster.clock().slot_len / 2;
            if env.now >= last_chance {
                self.refuse(env, out, publication, notices);
            }
            return true;
        }
        let must_wait = is_taken && self.is_over_capacity(env) && publication.feed != Feed::Over;
        self.has_waited |= must_wait;
        must_wait
    }

    /// Whether the block is too large for a slot, and has waited through its own. The next leader is waiting by now,
    /// and two that wait would begin together. So it is sent only if the capacity rises in time.
    pub(super) fn has_missed_turn(&self, env: &Env, publication: &Publication) -> bool {
        self.has_waited
            && env.now >= env.schedule().start(self.slot) + env.cluster.clock().slot_len
            && self.links.is_exceeded_by(env, publication.len)
            && !publication.may_have_signed()
    }

    pub(super) fn refuse(
        &self,
        env: &Env,
        out: &mut Outputs,
        publication: &mut Publication,
        notices: &mut Vec<Notice>,
    ) {
        publication.give_up();
        out.count(Counter::BlocksOverCapacity);
        let why = PublishError::OverCapacity(self.links.bytes_per_slot(env));
        notices.push(Notice::Failed(self.slot, why));
    }
}
