//! Telling a longer route from a queue, for the [gauge](crate::gauge).
//!
//! A queue stands only while its link is busy, and it stays level only while it drops packets. So a level delay is the
//! route's if it outlasts a fall of the traffic, or goes on without harm.

use std::time::Duration;

use crate::cluster::epoch::ValidatorIndex;
use crate::policy::STANDING_QUEUE;
use crate::rate_limiter::Rate;
use crate::time::{Time, ms};

/// A delay that stays when traffic has fallen to this share is not caused by traffic.
pub(crate) const RELIEF: f64 = 0.75;
/// What a queue drops has done harm within this time.
const HARM_SHOWS_WITHIN: Duration = ms(1000);
/// The probes of fewer laps say too little of the loss.
const LAPS_TO_AVERAGE: u64 = 3;

/// A time in which no peer's delay has changed much.
#[derive(Default)]
pub(crate) struct Plateau {
    /// The first delay of each peer that has been the promptest of a lap.
    delays: Vec<(Option<ValidatorIndex>, Duration)>,
    /// The most that has reached the node meanwhile.
    most_received: u64,
    /// The sum of the rates at which its own packets have got through, and how many were added.
    passed: (u64, u64),
    harmless_since: Option<Time>,
}

impl Plateau {
    /// Notes the least `delay` of a lap, which was that of `peer`. A plateau begins afresh if it has changed.
    pub(crate) fn note_delay(&mut self, peer: Option<ValidatorIndex>, delay: Duration) {
        match self.delays.iter().find(|it| it.0 == peer) {
            None => self.delays.push((peer, delay)),
            Some((_, first)) if first.abs_diff(delay) <= STANDING_QUEUE / 2 => {}
            Some(_) => *self = Self { delays: vec![(peer, delay)], ..Self::default() },
        }
    }

    /// Notes the latest rates and the share of the probes that were `answered`, and returns whether the delay has proved to be no queue.
    pub(crate) fn is_route(
        &mut self,
        now: Time,
        (sent, received): (Rate, Rate),
        answered: f64,
        is_harmed: bool,
    ) -> bool {
        self.most_received = self.most_received.max(received.0);
        // A full queue drops probes as it does shreds.
        let (sum, laps) = &mut self.passed;
        (*sum, *laps) = (*sum + sent.times(answered.min(RELIEF)).0, *laps + 1);
        let passed = Rate(if *laps >= LAPS_TO_AVERAGE { *sum / *laps } else { 0 });
        self.harmless_since.take_if(|_| is_harmed);
        sent.max(received) < passed.max(Rate(self.most_received).times(RELIEF))
            || now >= *self.harmless_since.get_or_insert(now) + HARM_SHOWS_WITHIN
    }
}
