//! Time as the driver tells it, and the slot clock.
//!
//! The protocol's [`Time`] is monotonic, so no timer or rate limit is ever disturbed by a step of
//! the wall clock. A step changes only the [`WallOffset`], which places the slots on that timeline.

use std::ops::{Add, Range, Sub};
use std::time::Duration;

use kestrel_shred::Slot;

/// An instant, in nanoseconds. Arithmetic on it saturates.
///
/// Inside the protocol it is monotonic time, which counts on from the Unix time at which the node
/// started. On the wire and in the API it is *wall time*: Unix time by the node's wall clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    /// Later than any deadline.
    pub const NEVER: Self = Self(u64::MAX);

    /// The time that many milliseconds after the Unix epoch.
    pub const fn from_unix_ms(ms: u64) -> Self {
        Self(ms.saturating_mul(1_000_000))
    }
}

/// How many nanoseconds the wall clock is ahead of monotonic time; zero until the wall clock steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WallOffset(pub i64);

impl WallOffset {
    /// The offset at which the wall clock shows `wall` at the monotonic time `now`.
    pub fn between(now: Time, wall: Time) -> Self {
        let furthest = if wall > now { i64::MAX } else { -i64::MAX };
        Self(wall.0.checked_signed_diff(now.0).unwrap_or(furthest))
    }

    /// The offset of a wall clock that is ahead by `ms` milliseconds.
    pub const fn from_ms(ms: i64) -> Self {
        Self(ms.saturating_mul(1_000_000))
    }

    /// What the wall clock shows at the monotonic `time`.
    pub fn to_wall(self, time: Time) -> Time {
        Time(time.0.saturating_add_signed(self.0))
    }

    /// The monotonic time at which the wall clock shows `wall`.
    pub fn to_monotonic(self, wall: Time) -> Time {
        Time(wall.0.saturating_sub_signed(self.0))
    }

    /// The size of the step between this offset and `other`, in either direction.
    pub fn distance(self, other: Self) -> Duration {
        Duration::from_nanos(self.0.abs_diff(other.0))
    }
}

fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(nanos(duration)))
    }
}

impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Clocks that differ by no more than this count as agreeing.
pub const CLOCK_TOLERANCE: Duration = ms(400);

/// A slot is reported missing this long after it starts. A whole block may leave at the slot's
/// start, and the report is promised 3 s later, so this leaves 400 ms for clock error.
const MISSING_AFTER_START: Duration = ms(2600);

/// A long slot is not reported missing until this long after it ends, since its block may take the
/// whole slot to send.
const MISSING_AFTER_END: Duration = ms(800);

/// A slot is *live* from this long before it starts, which allows for a leader whose clock is
/// ahead, until `LIVE_AFTER_END` after it ends, which leaves time for repair.
const LIVE_BEFORE_START: Duration = ms(1500);
pub const LIVE_AFTER_END: Duration = ms(4000);

/// Says when each slot is. Its methods take and give monotonic time, and true slots rather than places.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotClock {
    /// When slot 0 starts, in wall time. `start(Slot(0))` gives it in monotonic time.
    pub genesis: Time,
    /// How long each slot lasts; never zero.
    pub slot_len: Duration,
    /// Where the wall clock stands against monotonic time.
    pub wall: WallOffset,
}

impl SlotClock {
    /// When `slot` starts.
    pub fn start(&self, slot: Slot) -> Time {
        let since_genesis = Duration::from_nanos(nanos(self.slot_len).saturating_mul(slot.0));
        match self.genesis + since_genesis {
            Time::NEVER => Time::NEVER,
            start => self.wall.to_monotonic(start),
        }
    }

    /// When `slot` ends, and the next starts.
    pub fn end(&self, slot: Slot) -> Time {
        self.start(slot.next())
    }

    /// The slot that is running at `time`; `None` before genesis.
    pub fn slot_at(&self, time: Time) -> Option<Slot> {
        let time = self.wall.to_wall(time);
        (time >= self.genesis).then(|| Slot(nanos(time - self.genesis) / nanos(self.slot_len)))
    }

    /// The first slot that starts after `time`.
    pub fn next_after(&self, time: Time) -> Slot {
        self.slot_at(time).map_or(Slot(0), Slot::next)
    }

    /// When a node that has not completed `slot` reports it missing (T1).
    pub fn missing_at(&self, slot: Slot) -> Time {
        self.start(slot) + self.missing_after()
    }

    pub fn missing_after(&self) -> Duration {
        MISSING_AFTER_START.max(self.slot_len + MISSING_AFTER_END)
    }

    /// Whether a block that leaves at its slot's start would be reported missing too late for the promise.
    pub fn has_long_slots(&self) -> bool {
        self.missing_after() > MISSING_AFTER_START
    }

    /// The first slot that is not yet due to be reported missing at `time`.
    pub fn first_undue(&self, time: Time) -> Slot {
        self.next_after(time - self.missing_after())
    }

    /// When a node takes and relays the shreds of `slot` without having asked for them.
    pub fn live(&self, slot: Slot) -> Range<Time> {
        self.start(slot) - LIVE_BEFORE_START..self.end(slot) + LIVE_AFTER_END
    }

    /// The latest slot that has become [live](Self::live) by `time`. A node holds a block of a
    /// later slot only if its wall clock is wrong, or was when it took the block.
    pub fn latest_live(&self, time: Time) -> Option<Slot> {
        self.slot_at(time + LIVE_BEFORE_START)
    }
}
