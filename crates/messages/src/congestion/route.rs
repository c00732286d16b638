//! The round trip of a connection's route without any queue, which is its *base*.
//!
//! A route may grow, so the base is measured afresh in each [`PERIOD`]. The queue that messages keep must be gone for that, or
//! the base would rise by as much each time. So a period ends with a *dip*, in which the window is a little smaller.
//! Periods go by the wall clock, so that all the connections on a path dip together, whichever nodes they belong to.

use std::time::{Duration, Instant};

use super::TARGET;

const PERIOD: Duration = Duration::from_secs(2);

/// The base is the least delay in this much of a period. Messages go on yielding to a queue that is gone within that time.
const MEASURED: Duration = Duration::from_secs(1);

/// A dip begins at once, and lasts long enough for clocks and paths that differ.
const DIP: Duration = Duration::from_millis(250);

/// The window then comes back by half of [`TARGET`] in a round trip, so as to cause no queue, and within this time.
const LONGEST_RECOVERY: Duration = PERIOD.saturating_sub(MEASURED);

/// A dip takes this much out of the queue.
const DEPTH: Duration = TARGET.saturating_mul(2);

/// Connections whose clocks disagree fill each other's dips, and the base creeps up. A dip is deeper by this many times
/// the creep, which ends that.
const DEPTH_PER_CREEP: u32 = 3;

/// No dip leaves less of the window.
const LEAST_SHARE: f64 = 0.25;

/// A connection that has used little of its window for this long takes the base as it finds it, as a new one does.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct Dip {
    /// The share of the window that it leaves.
    share: f64,
    ends: Instant,
    recovery: Duration,
}

#[derive(Clone)]
pub struct Route {
    pub base: Duration,
    /// How far the base has risen in steps that a queue of messages could explain.
    creep: Duration,
    period_ends: Instant,
    /// The least delay in the measured part of this period.
    least: Duration,
    latest_dip: Option<Dip>,
    /// When the last packet of the latest step that used its window was acknowledged.
    busy_at: Instant,
}

impl Route {
    /// `wall` is the time since the Unix epoch.
    pub fn new(now: Instant, wall: Duration) -> Self {
        let period_ends = now + PERIOD - remainder(wall);
        let (base, least) = (Duration::MAX, Duration::MAX);
        Self { base, creep: Duration::ZERO, period_ends, least, latest_dip: None, busy_at: now }
    }

    /// Takes the least delay of the packets that were `sent` in one step, and whether that step used its window.
    pub fn note(&mut self, now: Instant, (delay, sent): (Duration, Instant), is_busy: bool) {
        if sent >= self.period_ends {
            if self.least < Duration::MAX {
                self.move_base(self.least);
            }
            self.period_ends = sent + PERIOD - remainder(sent - self.period_ends);
            self.least = Duration::MAX;
        }
        if delay < self.base || (is_busy && sent > self.busy_at + PAUSE) {
            self.move_base(delay);
        }
        if is_busy {
            self.busy_at = now;
            if sent + MEASURED >= self.period_ends {
                self.least = self.least.min(delay);
            }
        }
        let is_due = now + DIP >= self.period_ends && now < self.period_ends;
        let has_dipped = self.latest_dip.is_some_and(|it| it.ends == self.period_ends);
        if is_due && !has_dipped && is_busy && !self.is_calm(delay) {
            let depth = DEPTH + self.creep * DEPTH_PER_CREEP;
            let share = (1.0 - depth.div_duration_f64(delay)).max(LEAST_SHARE);
            let recovery = delay.mul_f64(depth.div_duration_f64(TARGET / 2)).min(LONGEST_RECOVERY);
            self.latest_dip = Some(Dip { share, ends: self.period_ends, recovery });
        }
    }

    fn move_base(&mut self, base: Duration) {
        self.creep = match base.checked_sub(self.base) {
            Some(rise) if rise <= DEPTH => self.creep + rise,
            Some(_) => self.creep,
            None => self.creep.saturating_sub(self.base - base),
        };
        self.base = base;
    }

    /// Whether a packet that took this long has met no queue to speak of.
    pub fn is_calm(&self, delay: Duration) -> bool {
        delay.saturating_sub(self.base) < TARGET / 2
    }

    /// The share of its window that the connection may use.
    pub fn share(&self, now: Instant) -> f64 {
        self.latest_dip.map_or(1.0, |Dip { share, ends, recovery }| {
            let recovered = now.saturating_duration_since(ends).div_duration_f64(recovery);
            (share + (1.0 - share) * recovered).min(1.0)
        })
    }
}

/// What is left of `time` after its whole periods.
fn remainder(time: Duration) -> Duration {
    Duration::from_nanos((time.as_nanos() % PERIOD.as_nanos()) as u64)
}
