//! What a leader knows of one member's progress with its block, and when that member is *overdue*.
//!
//! Silence means "send". An acknowledgement can only take a set out of a member's later waves, or make
//! them smaller. So if every acknowledgement were lost, everything would still be sent.

use std::time::Duration;

use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::Time;
use kestrel_link::wire::feedback::Ack;

use super::first_wave::SentSet;
use crate::policy::{
    FEWEST_LATER_SHREDS, MISSED_ACKS, SENT_FOR_ONE_LACKING, WAVE_SPACING, WHOLE_ACKS_TAKE,
};

/// A member that is not heard is sent further rounds until it has had as many shreds in all as others may have of
/// one full set. A run of losses can take most of a small block's round, and more of those cost a dead node little.
const UNHEARD_BUDGET: usize = most_shreds(128);

/// The moment at which a leader looks at a member.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub now: Time,
    pub is_last_resort: bool,
    /// See [`budget`](super::audience::budget).
    pub budget: usize,
    /// Whether the member answers probes or, in the last resort, has lately done so.
    pub is_up: bool,
    /// How long after a shred has left the member's acknowledgement of it can arrive.
    pub delay: Duration,
    /// The time between two acknowledgements of an unfinished block.
    pub ack_period: Duration,
    /// When the first wave ended; [`Time::NEVER`] until it has.
    pub first_wave_ended: Time,
}

/// How many shreds of one set the later waves have sent a member, and when they last sent any.
#[derive(Clone, Copy, Default)]
pub(super) struct Served {
    pub shreds: usize,
    at: Time,
    /// How many of them were sent before the present round. A round ends when it should have been acknowledged.
    before_round: usize,
}

impl Served {
    pub(super) fn in_round(self) -> usize {
        self.shreds - self.before_round
    }
}

/// How far a member has come back whose address the leader had ceased to send to (T4).
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Return {
    #[default]
    Unseen,
    /// It has told its clock, and has yet to repeat a challenge.
    Awaited,
    Done,
}

#[derive(Clone, Default)]
pub(in crate::leader) struct Progress {
    pub(super) ack: Option<Ack>,
    /// When that acknowledgement came.
    heard_at: Time,
    /// By set number. It is empty until the member is in a later wave.
    served: Vec<Served>,
    /// The sum of those shreds, over the sets that the member has not acknowledged.
    shreds_served: usize,
    returning: Return,
    /// What a shred takes of the member's spare capacity, if it has less than the waves bring, and how far that is taken.
    pub(in crate::leader) time_per_shred: Duration,
    link: RateLimiter,
}

impl Progress {
    /// Starts the member's rounds afresh when it has returned, since the earlier ones were withheld. That is
    /// done once for a block, so that coming and going earns no more.
    pub(super) fn note_returning(&mut self, is_returning: bool) {
        match (self.returning, is_returning) {
            (Return::Unseen, true) => self.returning = Return::Awaited,
            (Return::Awaited, false) => (self.returning, self.served) = (Return::Done, Vec::new()),
            _ => {}
        }
    }

    /// Whether the member lacks any of the first `sets`, and is about to return or to have room again.
    pub(super) fn is_awaited(&self, now: Time, sets: usize) -> bool {
        (self.returning == Return::Awaited || self.room(now) == 0)
            && self.lacking(sets).next().is_some()
    }

    /// How many more shreds the member's link has room for.
    pub(super) fn room(&self, now: Time) -> usize {
        let time = WAVE_SPACING.saturating_sub(self.link.backlog(now));
        time.div_duration_f64(self.time_per_shred).ceil() as usize
    }

    /// Notes that a wave brings the member this many `shreds`, whether or not it lacks them.
    pub(super) fn charge(&mut self, now: Time, shreds: usize) {
        self.link.charge(now, self.time_per_shred * shreds as u32);
        // Its queue has dropped whatever went far beyond its room.
        self.link.refund(self.link.backlog(now).saturating_sub(3 * WAVE_SPACING));
    }

    /// Keeps `ack`, unless it leaves out a set that has been acknowledged. It was then overtaken, or its sender is
    /// asking for the same set again and again.
    pub(in crate::leader) fn note_ack(&mut self, now: Time, ack: Ack) {
        if self.ack.as_ref().is_none_or(|known| ack.covers(known)) {
            (self.ack, self.heard_at) = (Some(ack), now);
        }
    }

    /// The numbers of the sets that the member has not acknowledged, among the first `sets`.
    pub(super) fn lacking(&self, sets: usize) -> impl Iterator<Item = usize> {
        let first = self.ack.as_ref().map_or(0, |ack| ack.first_lacking().into());
        (first..sets).filter(|&number| self.lacks(number))
    }

    fn lacks(&self, number: usize) -> bool {
        self.ack.as_ref().is_none_or(|ack| !ack.has(number))
    }

    /// Whether shreds that left at `sent_at` should have been acknowledged: either an acknowledgement has
    /// come that could have covered them, or several have failed to come.
    pub(super) fn has_had_time(&self, moment: Moment, sent_at: Time) -> bool {
        let Moment { now, delay, ack_period, first_wave_ended, .. } = moment;
        let silent_until = (sent_at + ack_period * MISSED_ACKS)
            .min(sent_at.max(first_wave_ended) + WHOLE_ACKS_TAKE);
        self.heard_at >= sent_at + delay || now >= silent_until + delay
    }

    /// Whether the first wave has left the member short of any set.
    fn is_overdue(&self, moment: Moment, sets: &[SentSet]) -> bool {
        self.lacking(sets.len())
            .next()
            .is_some_and(|first| self.has_had_time(moment, sets[first].sent_at))
    }

    /// How many shreds of a set the member is to be sent in one round, before the leader waits for its answer.
    pub(super) fn need(&self, moment: Moment, sets: &[SentSet], number: usize) -> usize {
        let data = sets[number].coded.header().shape.data();
        let could_tell = |ack: &Ack| {
            sets.get(usize::from(ack.first_lacking()))
                .is_some_and(|set| self.heard_at >= set.sent_at + moment.delay)
        };
        let shortfall = match &self.ack {
            _ if moment.is_last_resort => data,
            Some(ack) if could_tell(ack) => usize::from(ack.shortfall).min(data),
            None if self.is_overdue(moment, sets) => data,
            _ => 0,
        };
        shreds_for(shortfall)
    }

    /// Whether the member answers probes, or has acknowledged anything of this block.
    fn is_heard(&self, moment: Moment) -> bool {
        moment.is_up || self.ack.is_some()
    }

    /// Ends each round that should have been acknowledged by now. Returns whether the member is overdue.
    pub(super) fn review(&mut self, moment: Moment, sets: &[SentSet]) -> bool {
        for number in 0..self.served.len() {
            let Served { shreds, at, .. } = self.served[number];
            // Even the last resort pauses, or one run of losses could take all the rounds of a small block.
            if self.has_had_time(moment, at)
                || (moment.is_last_resort && moment.now >= at + WAVE_SPACING)
            {
                self.served[number].before_round = shreds;
            }
        }
        self.shreds_served = self.lacking(self.served.len()).map(|it| self.served[it].shreds).sum();
        self.is_heard(moment) && self.is_overdue(moment, sets)
    }

    /// Whether the member may be sent more of a set. It may always have enough to rebuild the set from nothing.
    /// Only the last resort sends more, or the first sets would use up the budget while their acknowledgements
    /// were on their way.
    pub(super) fn may_have_more(&self, moment: Moment, sets: &[SentSet], number: usize) -> bool {
        let data = sets[number].coded.header().shape.data();
        let limit = match (self.is_heard(moment), moment.is_last_resort) {
            (true, true) if self.shreds_served < moment.budget => most_shreds(data),
            (true, _) => shreds_for(data),
            (false, true) if self.shreds_served < UNHEARD_BUDGET => most_shreds(data),
            (false, true) => shreds_for(data / 2),
            (false, false) => 0,
        };
        self.served(number).shreds < limit
    }

    pub(super) fn served(&self, number: usize) -> Served {
        self.served.get(number).copied().unwrap_or_default()
    }

    /// Notes that the member is being sent more shreds of a set, until the time `at`. They count only if it lacks the set.
    pub(super) fn note_served(&mut self, number: usize, shreds: usize, at: Time) {
        if !self.lacks(number) {
            return;
        }
        self.served.resize(self.served.len().max(number + 1), Served::default());
        let served = &mut self.served[number];
        (served.shreds, served.at) = (served.shreds + shreds, at);
        self.shreds_served += shreds;
    }
}

/// How many shreds a round sends to a member that lacks `shortfall` of them.
pub(in crate::leader) const fn shreds_for(shortfall: usize) -> usize {
    SENT_FOR_ONE_LACKING * shortfall + FEWEST_LATER_SHREDS
}

/// The most shreds of a set with `data` data shreds that all the rounds send to one member. That is enough
/// for a member that has none, even if a third of the heads withhold.
pub(in crate::leader) const fn most_shreds(data: usize) -> usize {
    3 * shreds_for(data / 2)
}
