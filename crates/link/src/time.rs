//! Time as the driver tells it, and the slot clock.
//!
//! The protocol's [`Time`] is monotonic, so no timer or rate limit is ever disturbed by a step of
//! the wall clock. A step changes only the [`WallOffset`], which places the slots on that timeline.

use std::ops::{Add, Range, Sub};
use std::sync::Arc;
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

/// How long after its start a slot of this length is reported missing.
pub(crate) fn missing_after(slot_len: Duration) -> Duration {
    MISSING_AFTER_START.max(slot_len + MISSING_AFTER_END)
}

/// The length of the slots from one on, until the next such change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotTime {
    /// The first of those slots.
    pub first_slot: Slot,
    /// When it starts, in wall time.
    pub start: Time,
    /// How long each lasts; never zero.
    pub slot_len: Duration,
}

/// Says when each slot is. Its methods take and give monotonic time, and true slots rather than places. Beyond the
/// known epochs it only guesses, and has the slots go on as in the last of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotClock {
    /// When slot 0 starts, in wall time. `start(Slot(0))` gives it in monotonic time.
    pub genesis: Time,
    /// How long each slot of the running epoch lasts; never zero.
    pub slot_len: Duration,
    /// Where the wall clock stands against monotonic time.
    pub wall: WallOffset,
    /// In order, and the first is of slot 0.
    pub(crate) times: Arc<[SlotTime]>,
}

impl SlotClock {
    /// A clock with these `times`, as it is in slots of `slot_len`; `None` unless they begin with slot 0 and rise.
    pub fn new(times: Arc<[SlotTime]>, slot_len: Duration) -> Option<Self> {
        let genesis = times.first().filter(|it| it.first_slot == Slot(0))?.start;
        let rises = times.is_sorted_by(|a, b| a.first_slot <= b.first_slot && a.start <= b.start);
        let is_sound = rises && times.iter().all(|it| !it.slot_len.is_zero());
        is_sound.then_some(Self { genesis, slot_len, wall: WallOffset(0), times })
    }

    /// The same clock, when the wall clock's offset is `wall`.
    pub fn with_wall_offset(&self, wall: WallOffset) -> Self {
        Self { wall, ..self.clone() }
    }

    /// The slot time from slot 0 on, and each change of it.
    pub fn times(&self) -> &[SlotTime] {
        &self.times
    }

    /// The one of those that holds for `slot`.
    #[inline]
    pub fn time_of(&self, slot: Slot) -> &SlotTime {
        self.times.iter().rfind(|it| it.first_slot <= slot).expect("the first is of slot 0")
    }

    /// When `slot` starts.
    pub fn start(&self, slot: Slot) -> Time {
        let SlotTime { first_slot, start, slot_len } = *self.time_of(slot);
        match Time(start.0.saturating_add(nanos(slot_len).saturating_mul(slot.0 - first_slot.0))) {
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
        let place = self.times.iter().rposition(|it| it.start <= time)?;
        let SlotTime { first_slot, start, slot_len } = self.times[place];
        let slot = first_slot.0.saturating_add(nanos(time - start) / nanos(slot_len));
        // The slots of unknown epochs may not fill their time exactly.
        let next =
            self.times.get(place + 1).map_or(u64::MAX, |it| it.first_slot.0.saturating_sub(1));
        Some(Slot(slot.min(next)))
    }

    /// The first slot that starts after `time`.
    pub fn next_after(&self, time: Time) -> Slot {
        self.slot_at(time).map_or(Slot(0), Slot::next)
    }

    /// When a node that has not completed `slot` reports it missing (T1).
    pub fn missing_at(&self, slot: Slot) -> Time {
        (self.start(slot) + MISSING_AFTER_START).max(self.end(slot) + MISSING_AFTER_END)
    }

    /// How long after its start that is, for a slot of the running epoch.
    pub fn missing_after(&self) -> Duration {
        missing_after(self.slot_len)
    }

    /// Whether a block that leaves at its slot's start would be reported missing too late for the promise.
    pub fn has_long_slots(&self) -> bool {
        self.missing_after() > MISSING_AFTER_START
    }

    /// The first slot that is not yet due to be reported missing at `time`.
    pub fn first_undue(&self, time: Time) -> Slot {
        let unended = self.slot_at(time - MISSING_AFTER_END).unwrap_or_default();
        self.next_after(time - MISSING_AFTER_START).min(unended)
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
