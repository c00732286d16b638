//! The number that ties a reply to its request, and the clock that it is read from.

use crate::time::Time;

/// This bit is set in the readings of a [`ProcessClock`], and in no wall time.
const PROCESS_BIT: u64 = 1 << 63;

/// Names a request or a probe, and is repeated in the reply.
///
/// It is the time at which the sender asked, made unique. So the receiver can tell a fresh request
/// from a replayed one, and the sender can time the round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Nonce(pub u64);

impl Nonce {
    /// The nonce of a request that is made at `time`.
    pub const fn at(time: Time) -> Self {
        Self(time.0)
    }

    /// When the request was made, by its sender's clock.
    pub const fn time(self) -> Time {
        Time(self.0)
    }

    /// Whether, on the wire, it is a wall time. Otherwise it is by a clock that a [`Message::Clock`](crate::wire::message::Message::Clock) has told.
    pub const fn is_wall_time(self) -> bool {
        self.0 & PROCESS_BIT == 0
    }
}

/// Names one process, at random. Its clock does not, since it may come to show what an earlier process's did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProcessId(pub u64);

impl ProcessId {
    /// The id by which datagrams name it, which is never 0.
    pub fn short(self) -> u32 {
        (self.0 as u32).max(1)
    }
}

/// The clock by which one process judges nonces.
#[derive(Clone, Copy)]
pub struct ProcessClock {
    pub(crate) process: ProcessId,
    /// The clock runs with monotonic time, and is this many nanoseconds ahead of it.
    pub(crate) ahead: u64,
}

impl ProcessClock {
    /// The clock of `process`, which shows `reading` at the monotonic time `now`.
    pub(crate) fn showing(now: Time, reading: Nonce, process: ProcessId) -> Self {
        Self { process, ahead: reading.0.wrapping_sub(now.0) }
    }

    /// What it shows at the monotonic `time`.
    pub(crate) fn nonce(self, time: Time) -> Nonce {
        Nonce(time.0.wrapping_add(self.ahead) | PROCESS_BIT)
    }

    /// The monotonic time at which it shows `nonce`; `None` if that is a wall time.
    pub(crate) fn time(self, nonce: Nonce) -> Option<Time> {
        (!nonce.is_wall_time()).then(|| Time(nonce.0.wrapping_sub(self.ahead) & !PROCESS_BIT))
    }

    /// The reading to tell a peer. It is behind by under a millisecond, or a peer with a coarse clock and
    /// periodic timers could come to repeat the very times that it has sent as wall times.
    pub(crate) fn tell(self, now: Time) -> Nonce {
        self.nonce(Time(now.0.saturating_sub(self.ahead % 1_000_000)))
    }
}
