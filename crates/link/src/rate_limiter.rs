//! The one rate limiter: for links, for pacing, and for each peer's budgets.

use std::time::Duration;

use crate::time::{Time, ms};

/// Under overload a rate swings tenfold from one moment to the next. A fall lengthens no debt, so a rise shortens only one
/// that is longer than this, or traffic would go at the highest of those rates.
pub const LONG_DEBT: Duration = ms(2000);

/// Work is charged as the time that it takes at the allowed rate, and the backlog drains as time
/// passes. Limiting the backlog limits the burst.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimiter {
    idle_at: Time,
}

impl RateLimiter {
    pub fn backlog(&self, now: Time) -> Duration {
        self.idle_at - now
    }

    pub fn charge(&mut self, now: Time, cost: Duration) {
        self.idle_at = self.idle_at.max(now) + cost;
    }

    /// Takes back a charge, or a part of one.
    pub fn refund(&mut self, cost: Duration) {
        self.idle_at = self.idle_at - cost;
    }

    /// Has a [long debt](LONG_DEBT) be paid so many `times` as fast, since the rate at which it was charged has risen.
    pub fn speed_up(&mut self, now: Time, times: f64) {
        if times > 1.0 && self.backlog(now) > LONG_DEBT {
            self.idle_at = now + self.backlog(now).div_f64(times);
        }
    }

    /// Charges `cost`, unless the backlog is over `burst`.
    pub fn admit(&mut self, now: Time, cost: Duration, burst: Duration) -> bool {
        let admitted = self.backlog(now) <= burst;
        if admitted {
            self.charge(now, cost);
        }
        admitted
    }

    /// When the backlog will have fallen to `level`.
    pub fn drains_to(&self, level: Duration) -> Time {
        self.idle_at - level
    }
}

/// A speed, in bits a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rate(pub u64);

impl Rate {
    pub const fn mbit(mbit: u64) -> Self {
        Self(mbit * 1_000_000)
    }

    /// The speed at which `bytes` take `time`.
    pub fn of(bytes: u64, time: Duration) -> Self {
        Self((8.0 * bytes as f64 / time.as_secs_f64()) as u64)
    }

    /// Replaces this rate by the `new` one, and returns how many times as fast that is.
    pub fn change_to(&mut self, new: Self) -> f64 {
        new.0 as f64 / std::mem::replace(self, new).0.max(1) as f64
    }

    pub fn times(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as u64)
    }

    pub fn time_for(self, bytes: usize) -> Duration {
        let nanos = bytes as u128 * 8_000_000_000 / u128::from(self.0.max(1));
        Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    // Bug 1490.
    #[test]
    fn the_time_for_many_gigabytes_is_right() {
        assert_eq!(Rate::mbit(1000).time_for(5_000_000_000), Duration::from_secs(40));
    }
}
