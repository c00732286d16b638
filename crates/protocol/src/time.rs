//! Time as the driver tells it, and the slot clock.

use std::ops::{Add, Range, Sub};
use std::time::Duration;

use kestrel_shred::Slot;

/// Nanoseconds since the Unix epoch, by this node's clock. Arithmetic on it saturates.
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

pub(crate) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Says when each slot is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotClock {
    /// When slot 0 starts.
    pub genesis: Time,
    /// How long each slot lasts; never zero.
    pub slot_len: Duration,
}

impl SlotClock {
    /// When `slot` starts.
    pub fn start(&self, slot: Slot) -> Time {
        self.genesis + Duration::from_nanos(nanos(self.slot_len).saturating_mul(slot.0))
    }

    /// When `slot` ends, and the next starts.
    pub fn end(&self, slot: Slot) -> Time {
        self.start(slot.next())
    }

    /// The slot that is running at `time`; `None` before genesis.
    pub fn slot_at(&self, time: Time) -> Option<Slot> {
        (time >= self.genesis).then(|| Slot(nanos(time - self.genesis) / nanos(self.slot_len)))
    }

    /// The first slot that starts after `time`.
    pub fn next_after(&self, time: Time) -> Slot {
        self.slot_at(time).map_or(Slot(0), Slot::next)
    }

    /// When a node that has not completed `slot` reports it missing.
    ///
    /// A whole block may leave at the slot's start, and the report is due 3 s later, so this
    /// leaves 400 ms for clock error. Long slots stretch it, so as not to outrun the block.
    pub fn missing_at(&self, slot: Slot) -> Time {
        (self.start(slot) + ms(2600)).max(self.end(slot) + ms(800))
    }

    /// The first slot that is not yet due to be reported missing at `time`.
    pub fn first_undue(&self, time: Time) -> Slot {
        self.next_after(time - (self.missing_at(Slot(0)) - self.genesis))
    }

    /// When a node takes and relays the shreds of `slot` without having asked for them.
    pub fn live(&self, slot: Slot) -> Range<Time> {
        self.start(slot) - ms(1500)..self.end(slot) + ms(4000)
    }
}
