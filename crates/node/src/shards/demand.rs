//! Whether a node needs several shards, by the processor time that its packet thread and its shards use.
//!
//! The cause does not matter: shreds, relaying, leading, catching up or a flood. Several shards cost wake-ups and shorter runs, so
//! the same load counts for more with them, and a node near the limit does not swing. See journal/shard-threads.md.

use std::time::Duration;

use kestrel_protocol::{Time, Width};
use rustix::time::{ClockId, clock_gettime};

/// Work comes in bursts, so one thread should be busy for at most half its time. It is not enough once the work has run this far
/// ahead of that, which is after this long without a break.
const LONGEST_LEAD: Duration = Duration::from_millis(20);

/// One is enough again once that has not happened for this long.
pub(super) const CALM: Duration = Duration::from_secs(10);

/// A thread reads its clock at most this often, since that is a system call.
const METER_PERIOD: Duration = Duration::from_millis(4);

/// More shards than this gain nothing on a link of 10 Gbit/s.
const MOST_SHARDS: usize = 8;

/// The shards that a node takes when one is not enough, if it may use so many `cores`.
pub fn usual_width(cores: usize) -> Width {
    Width::new(1 << cores.clamp(1, MOST_SHARDS).ilog2())
        .expect("it is a power of two within the limit")
}

/// The processor time of the one thread that uses it.
#[derive(Default)]
pub(super) struct Meter {
    read_at: Time,
    used: Duration,
}

impl Meter {
    /// What the thread has used since the last reading, if another is due.
    pub(super) fn take(&mut self, now: Time) -> Option<Duration> {
        (now >= self.read_at + METER_PERIOD).then(|| {
            let used = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or(self.used);
            self.read_at = now;
            used.saturating_sub(std::mem::replace(&mut self.used, used))
        })
    }
}

#[derive(Default)]
pub(super) struct Demand {
    noted_at: Time,
    /// When a thread that is busy for half its time would have done the work so far.
    done_at: Time,
    high_until: Time,
}

impl Demand {
    /// Notes the `work` since the last call, which is taken to have come as late as it can have.
    pub(super) fn note(&mut self, now: Time, work: Duration) {
        let began = std::mem::replace(&mut self.noted_at, now).max(now - work);
        let done_at = self.done_at.max(began) + 2 * work;
        if done_at > now + LONGEST_LEAD {
            self.high_until = now + CALM;
        }
        self.done_at = done_at.min(now + LONGEST_LEAD);
    }

    pub(super) fn is_high(&self, now: Time) -> bool {
        now < self.high_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_takes_what_its_cores_allow() {
        assert_eq!([0, 1, 2, 3, 7, 8, 64].map(|it| usual_width(it).get()), [1, 1, 2, 2, 4, 8, 8]);
    }

    /// The first and the last ms of a minute in which the demand is high, if each ms brings so many µs of work.
    fn high(work_us: impl Fn(u64) -> u64) -> Option<(u64, u64)> {
        let mut demand = Demand::default();
        let high = Vec::from_iter((0..60_000).filter(|&ms| {
            let now = Time::from_unix_ms(1000 + ms);
            demand.note(now, Duration::from_micros(work_us(ms)));
            demand.is_high(now)
        }));
        high.first().copied().zip(high.last().copied())
    }

    #[test]
    fn under_half_a_core_needs_one_shard_even_in_short_bursts() {
        assert_eq!(high(|_| 490), None);
        assert_eq!(high(|ms| if ms % 50 < 19 { 1000 } else { 0 }), None);
    }

    #[test]
    fn a_long_burst_or_a_lasting_load_needs_several_until_it_has_been_calm_for_a_while() {
        assert_eq!(high(|ms| if ms < 30 { 1000 } else { 0 }), Some((20, 10_028)));
        assert_eq!(high(|_| 600), Some((98, 59_999)));
        // A load of many cores leaves no debt.
        assert_eq!(high(|ms| if ms < 5000 { 8000 } else { 100 }), Some((1, 14_998)));
    }
}
