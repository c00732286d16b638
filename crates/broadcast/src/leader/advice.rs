//! The rate of blocks that a lane's client is told (O2).
//!
//! Grants probe beyond the limit and back off every few seconds, but a client sizes its blocks for longer. So while the
//! median member has a grant, the figure is a mean.

use std::time::Duration;

use kestrel_link::time::{Time, ms};

use crate::policy::SEND_BY;

/// The mean is of about this time. Nothing from before the first grant counts in it.
const STEADYING_TIME: Duration = ms(4000);
/// It is never over this many times the present figure, with one lane and with several. One lane's excess waits at its
/// leader, but that of several meets on the links.
const MOST_AHEAD: (f64, f64) = (2.0, 1.05);
/// Nor is it under the present figure by this factor for longer than this. Grants that have taken a lull for mended links
/// are cut again sooner.
const MOST_BEHIND: (f64, Duration) = (1.7, ms(1000));
/// The mean includes the times at which grants probe beyond the limit, so clients are told this much of it. A mean that
/// lies below the present figure has some of that margin already.
const ADVISED: f64 = 0.97;

#[derive(Default)]
pub(crate) struct Advice {
    mean: f64,
    /// How much of its time the mean covers so far. It is 0 while the median member has no grant.
    weight: f64,
    noted_at: Time,
    /// When the mean was last not far behind.
    near_at: Time,
    pub(super) has_lanes: bool,
}

impl Advice {
    /// Notes the bytes a second that the grants leave a lane, or that the median member has none.
    pub(super) fn note(&mut self, now: Time, of_a_lane: Option<f64>) {
        let passed = (now - std::mem::replace(&mut self.noted_at, now)).clamp(ms(1), SEND_BY);
        let Some(of_a_lane) = of_a_lane else { return self.weight = 0.0 };
        let new = 1.0 - (-passed.div_duration_f64(STEADYING_TIME)).exp();
        self.weight += new * (1.0 - self.weight);
        self.mean += (of_a_lane - self.mean) * new / self.weight;
        if of_a_lane <= self.mean * MOST_BEHIND.0 {
            self.near_at = now;
        }
        self.mean = self.steadied(of_a_lane);
    }

    /// The mean, if the grants leave so much `of_a_lane` just now.
    pub(super) fn steadied(&self, of_a_lane: f64) -> f64 {
        let has_risen = self.noted_at > self.near_at + MOST_BEHIND.1;
        let least = if has_risen { of_a_lane / MOST_BEHIND.0 } else { 0.0 };
        let most = of_a_lane * if self.has_lanes { MOST_AHEAD.1 } else { MOST_AHEAD.0 };
        if self.weight > 0.0 { self.mean.clamp(least, most) } else { of_a_lane }
    }

    /// What clients are told then.
    pub(crate) fn told(&self, of_a_lane: f64) -> f64 {
        let steady = self.steadied(of_a_lane);
        if self.weight > 0.0 { steady.min(ADVISED * steady.max(of_a_lane)) } else { steady }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is told after each of these figures has held for so many tenths of a second.
    fn told_after(figures: &[(f64, u32)]) -> f64 {
        let (mut advice, mut now) = (Advice::default(), Time(0));
        advice.note(now, None);
        for &(figure, periods) in figures {
            for _ in 0..periods {
                now = now + ms(100);
                advice.note(now, Some(figure));
            }
        }
        advice.told(figures[figures.len() - 1].0)
    }

    // Bug 717.
    #[test]
    fn a_first_figure_that_is_far_out_is_forgotten_within_a_second() {
        for first in [55.0, 190.0] {
            let told = told_after(&[(first, 1), (100.0, 9)]);
            assert!((90.0..110.0).contains(&told), "{told} after {first}");
        }
    }

    // Bug 717.
    #[test]
    fn a_great_rise_is_told_once_it_has_lasted_and_a_great_fall_at_once() {
        assert!(told_after(&[(100.0, 100), (300.0, 4)]) < 125.0);
        assert!(told_after(&[(100.0, 100), (1000.0, 12)]) > 550.0);
        assert!(told_after(&[(100.0, 100), (20.0, 1)]) <= 40.0);
    }
}
