//! The time that the protocol is given: it follows the wall clock, but never goes backwards.
//!
//! A step forward is taken at once. After a step back, time runs at half speed until the wall
//! clock has caught up. Standing still instead would stop every timer and all pacing.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use kestrel_protocol::Time;

/// The least disagreement between the wall clock and the monotonic one that counts as a step.
const STEP: Duration = Duration::from_millis(100);

pub(crate) struct Clock {
    offset_ns: i64,
    /// The latest readings.
    wall: Time,
    instant: Instant,
    now: Time,
    steps: u64,
}

impl Clock {
    pub(crate) fn new(offset_ms: i64) -> Self {
        let offset_ns = offset_ms.saturating_mul(1_000_000);
        let wall = wall_time(offset_ns);
        Self { offset_ns, wall, instant: Instant::now(), now: wall, steps: 0 }
    }

    pub(crate) fn now(&mut self) -> Time {
        self.advance(wall_time(self.offset_ns), Instant::now())
    }

    /// How often the wall clock has jumped, either way.
    pub(crate) fn steps(&self) -> u64 {
        self.steps
    }

    /// How far the wall clock is behind, since it stepped back.
    pub(crate) fn lag(&self) -> Duration {
        self.now - self.wall
    }

    fn advance(&mut self, wall: Time, instant: Instant) -> Time {
        let elapsed = instant - self.instant;
        let expected = self.wall + elapsed;
        let step = (wall - expected).max(expected - wall);
        if step >= STEP {
            self.steps += 1;
            tracing::warn!(?step, forward = wall > expected, "the wall clock stepped");
        }
        self.now = if wall >= self.now { wall } else { self.now + elapsed / 2 };
        (self.wall, self.instant) = (wall, instant);
        self.now
    }
}

fn wall_time(offset_ns: i64) -> Time {
    let wall = Time(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Time(wall.0.saturating_add_signed(offset_ns))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the clock says, in ms, when the wall clock shows `walls` at one-second intervals.
    fn follow(walls: &[u64]) -> (Vec<u64>, u64) {
        let (wall, start) = (Time::from_unix_ms(walls[0]), Instant::now());
        let mut clock = Clock { offset_ns: 0, wall, instant: start, now: wall, steps: 0 };
        let times = (0..).zip(walls).map(|(second, &wall)| {
            let instant = start + Duration::from_secs(second);
            clock.advance(Time::from_unix_ms(wall), instant).0 / 1_000_000
        });
        (times.collect(), clock.steps())
    }

    #[test]
    fn a_step_forward_is_taken_at_once() {
        assert_eq!(follow(&[1000, 2000, 9000, 10_000]), (vec![1000, 2000, 9000, 10_000], 1));
    }

    #[test]
    fn after_a_step_back_time_runs_slowly_until_the_wall_clock_catches_up() {
        let walls = [9000, 8000, 9000, 10_000, 11_000];
        assert_eq!(follow(&walls), (vec![9000, 9500, 10_000, 10_000, 11_000], 1));
    }
}
