//! The drop-tail queue in front of one direction of a link, or the policer in its place.

use crate::time::Micros;

/// The bytes of the IPv4 and UDP headers, which also use a link's capacity.
pub const OVERHEAD_BYTES: usize = 28;

/// A packet takes about a microsecond on a fast link, so the queue keeps time in nanoseconds.
const NANOS_IN_A_MICRO: i64 = 1_000;

const NANOS_IN_A_SECOND: u32 = 1_000_000_000;

/// What one direction of a link carries. A limit of 0 is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Capacity {
    pub mbit: u32,
    pub packets_per_second: u32,
}

impl Capacity {
    /// The nanoseconds for which a datagram takes up the link, by whichever limit is the tighter.
    fn nanos_for(self, len: usize) -> u32 {
        let at = |work: u32, rate: u32| if rate == 0 { 0 } else { work.div_ceil(rate) };
        let bits = 8 * (len + OVERHEAD_BYTES) as u32;
        at(bits * NANOS_IN_A_MICRO as u32, self.mbit)
            .max(at(NANOS_IN_A_SECOND, self.packets_per_second))
    }
}

#[derive(Debug)]
pub(super) struct Queue {
    /// When everything in the queue will have been transmitted, in nanoseconds.
    empty_at: i64,
    /// A packet that would wait longer than this is dropped.
    pub longest_wait: Micros,
    /// If this is set, no packet really waits. That makes a token bucket, as deep as the queue is long.
    is_policer: bool,
}

impl Queue {
    pub fn new(longest_wait: Micros, is_policer: bool) -> Self {
        Self { empty_at: i64::MIN, longest_wait, is_policer }
    }

    /// Returns when a datagram that is queued at `now` has crossed the link, or `None` if the queue is
    /// full.
    pub fn pass(&mut self, now: Micros, len: usize, capacity: Capacity) -> Option<Micros> {
        if capacity == Capacity::default() {
            return Some(now);
        }
        let start = self.empty_at.max(now * NANOS_IN_A_MICRO);
        if start > (now + self.longest_wait) * NANOS_IN_A_MICRO {
            return None;
        }
        self.empty_at = start + i64::from(capacity.nanos_for(len));
        Some(if self.is_policer { now } else { self.empty_at.div_euclid(NANOS_IN_A_MICRO) })
    }
}
