//! What the periods show besides a grant: that the node is overloaded, and that its links take bursts badly.

use super::control::{FIRST_QUEUE, GRANT_LIFETIME, LATER_QUEUE, Period, REACTION_TIME, SHORT_FOR};
use super::{Circumstances, FRESH_FOR};
use crate::time::Time;

/// No change of route delays datagrams by so many seconds.
const LONG_DELAY: f64 = 0.5;

#[derive(Default)]
pub(super) struct Signs {
    /// The first and the latest of a run of periods in which more was sent to the node than it handled. Blocks come in bursts,
    /// so the run may have gaps.
    excess: (Time, Time),
    /// The run is over at this time, or sooner if a period shows that the node keeps up.
    excess_ends: Time,
    overflowing_until: Time,
    bursts_feared_until: Time,
}

impl Signs {
    /// Notes a period, which `is_short` of what was sent to the node.
    pub(super) fn note(
        &mut self,
        now: Time,
        period: &Period,
        given: &Circumstances,
        is_short: bool,
    ) {
        let is_held_up =
            period.inward.is_some_and(|it| it.queue > FIRST_QUEUE || it.delay > LONG_DELAY);
        if is_short || is_held_up {
            self.excess = (if now < self.excess_ends { self.excess.0 } else { now }, now);
            // A starved node has few periods, and hears nothing in some of them. So only a long silence ends the run.
            self.excess_ends = now + given.slot_len + FRESH_FOR;
        } else if period.inward.is_some() && now >= self.excess.1 + given.slot_len + SHORT_FOR {
            self.excess_ends = self.excess_ends.min(now);
        }
        // Stalls delay both ways.
        if let (Some(inward), Some(outward)) = (period.inward, period.outward)
            && outward.wavering.min(outward.delay - inward.delay) > LATER_QUEUE + inward.noise
        {
            self.bursts_feared_until = now + GRANT_LIFETIME;
        }
    }

    /// Notes that a queue on the way in or out has overflowed.
    pub(super) fn note_overflow(&mut self, now: Time) {
        (self.overflowing_until, self.bursts_feared_until) =
            (now + FRESH_FOR, now + GRANT_LIFETIME);
    }

    /// Whether an excess has outlasted the time in which a grant is found and leaders follow it.
    pub(super) fn is_overloaded(&self, now: Time) -> bool {
        now < self.excess_ends && self.excess.1 >= self.excess.0 + 2 * REACTION_TIME
    }

    pub(super) fn is_overflowing(&self, now: Time) -> bool {
        now < self.overflowing_until
    }

    pub(super) fn fears_bursts(&self, now: Time) -> bool {
        now < self.bursts_feared_until
    }
}
