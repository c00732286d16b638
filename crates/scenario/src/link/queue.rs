//! The drop-tail queue in front of one direction of a link.

use crate::time::Micros;

/// The bytes of the IPv4 and UDP headers, which also use a link's capacity.
pub const OVERHEAD_BYTES: usize = 28;

/// A packet takes about a microsecond on a fast link, so the queue keeps time in nanoseconds.
const NANOS_IN_A_MICRO: i64 = 1_000;

#[derive(Debug)]
pub(super) struct Queue {
    /// When everything in the queue will have been transmitted, in nanoseconds.
    empty_at: i64,
    /// A packet that would wait longer than this is dropped.
    pub longest_wait: Micros,
}

impl Queue {
    pub fn new(longest_wait: Micros) -> Self {
        Self { empty_at: i64::MIN, longest_wait }
    }

    /// Returns when a datagram that is queued at `now` has crossed a link of `mbit` Mbit/s, or
    /// `None` if the queue is full. A capacity of 0 is unlimited.
    pub fn pass(&mut self, now: Micros, len: usize, mbit: u32) -> Option<Micros> {
        if mbit == 0 {
            return Some(now);
        }
        let start = self.empty_at.max(now * NANOS_IN_A_MICRO);
        if start > (now + self.longest_wait) * NANOS_IN_A_MICRO {
            return None;
        }
        let bits = 8 * (len + OVERHEAD_BYTES) as u32;
        self.empty_at = start + i64::from((bits * NANOS_IN_A_MICRO as u32).div_ceil(mbit));
        Some(self.empty_at.div_euclid(NANOS_IN_A_MICRO))
    }
}
