//! The node's two clocks: monotonic time for the protocol, and the wall clock's offset from it.
//!
//! Monotonic time starts at the system's Unix time when the node starts, and never goes back. It runs on while the
//! machine is suspended, since roots grow old meanwhile. The operating system slews both clocks together, so the
//! offset changes only when the wall clock is stepped.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use kestrel_protocol::{Time, WallOffset};
use rustix::time::{ClockId, clock_gettime};

/// The system's clock that counts a suspend, which that of `std::time::Instant` does not.
#[cfg(target_os = "linux")]
const UPTIME: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME: ClockId = ClockId::Monotonic;

/// The two clocks cannot be read at the same instant, so a smaller change of offset is ignored.
const READING_ERROR: Duration = Duration::from_millis(2);

/// The least change of offset that is logged and counted as a step.
const STEP: Duration = Duration::from_millis(100);

/// Says how many milliseconds the node's wall clock is now ahead of the system's.
pub type ClockOffset = Box<dyn Fn() -> i64 + Send>;

/// The node's monotonic time, for any thread.
#[derive(Clone, Copy)]
pub(crate) struct Monotonic {
    /// When the node started, by the system's monotonic clock and by its wall clock.
    origin: (Duration, Time),
}

impl Monotonic {
    pub(crate) fn now(self) -> Time {
        self.origin.1 + uptime().saturating_sub(self.origin.0)
    }
}

pub(crate) struct Clock {
    pub(crate) monotonic: Monotonic,
    rigged_offset: Option<ClockOffset>,
    wall: WallOffset,
    steps: u64,
}

impl Clock {
    pub(crate) fn new(rigged_offset: Option<ClockOffset>) -> Self {
        let wall = WallOffset::from_ms(rigged_offset.as_ref().map_or(0, |offset| offset()));
        let monotonic = Monotonic { origin: (uptime(), system_time()) };
        Self { monotonic, rigged_offset, wall, steps: 0 }
    }

    /// Reads both clocks, and gives the monotonic time.
    pub(crate) fn now(&mut self) -> Time {
        let rigged = WallOffset::from_ms(self.rigged_offset.as_ref().map_or(0, |offset| offset()));
        let before = self.monotonic.now();
        let wall = rigged.to_wall(system_time());
        let after = self.monotonic.now();
        self.note_reading(before, wall, after);
        after
    }

    /// The wall clock's offset at the last reading.
    pub(crate) fn wall_offset(&self) -> WallOffset {
        self.wall
    }

    /// How often the wall clock has jumped, either way.
    pub(crate) fn steps(&self) -> u64 {
        self.steps
    }

    /// Takes a reading: the wall clock showed `wall` at some monotonic time between `before` and
    /// `after`. If those are far apart, the thread was descheduled in between, and the reading is
    /// ignored.
    fn note_reading(&mut self, before: Time, wall: Time, after: Time) {
        let offset = WallOffset::between(after, wall);
        let step = offset.distance(self.wall);
        if after - before > READING_ERROR / 2 || step <= READING_ERROR {
            return;
        }
        if step >= STEP {
            self.steps += 1;
            tracing::warn!(?step, forward = offset > self.wall, "the wall clock stepped");
        }
        self.wall = offset;
    }
}

fn uptime() -> Duration {
    clock_gettime(UPTIME).try_into().expect("the uptime is not negative")
}

fn system_time() -> Time {
    Time(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The offset after each reading of `[before, wall, after]` in ms, and the steps counted.
    fn follow(readings: &[[u64; 3]]) -> (Vec<i64>, u64) {
        let mut clock = Clock::new(None);
        let offsets = readings.iter().map(|reading| {
            let [before, wall, after] = reading.map(Time::from_unix_ms);
            clock.note_reading(before, wall, after);
            clock.wall_offset().0 / 1_000_000
        });
        (offsets.collect(), clock.steps())
    }

    #[test]
    fn a_step_either_way_moves_the_offset_at_once() {
        let readings = [[1000, 1000, 1000], [2000, 9000, 2000], [3000, 500, 3000]];
        assert_eq!(follow(&readings), (vec![0, 7000, -2500], 2));
    }

    #[test]
    fn neither_jitter_nor_a_stall_between_readings_is_a_step() {
        assert_eq!(follow(&[[1000, 1001, 1000], [2000, 2000, 7000]]), (vec![0, 0], 0));
    }
}
