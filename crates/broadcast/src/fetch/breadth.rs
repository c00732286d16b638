//! How much of a chain is fetched at once.
//!
//! A block stays in the window for a round trip or two, and then until it is stored. So a fixed window is either too small
//! for fast or distant peers, or has a busy peer and a slow disk begin many blocks and finish none. This one holds what has
//! been stored in the last few round trips, so only a node that uses a wide window gets one.

use std::time::Duration;

use kestrel_link::time::Time;

use crate::fetch::round::WINDOW;

/// The window is at most so many times [`WINDOW`], which carries 500 MB/s over a round trip of 100 ms.
const GREATEST: usize = 4;

/// It holds what has been stored in so many timeouts of a request, which allows for one repeat and for the store.
const TIMEOUTS: u32 = 4;

#[derive(Default)]
pub(super) struct Breadth {
    /// The sets that have been stored, each of which fades over about the `span`.
    sets: f64,
    span: Duration,
    counted_at: Time,
}

impl Breadth {
    /// Notes the timeout of a peer that has just answered.
    pub(super) fn note_timeout(&mut self, timeout: Duration) {
        self.span = TIMEOUTS * timeout;
    }

    pub(super) fn note_stored(&mut self, now: Time) {
        (self.sets, self.counted_at) = (self.sets_at(now) + 1.0, now);
    }

    /// By how much every bound on catching up is multiplied.
    pub(super) fn get(&self, now: Time) -> usize {
        (self.sets_at(now) as usize).div_ceil(WINDOW).clamp(1, GREATEST)
    }

    fn sets_at(&self, now: Time) -> f64 {
        match self.span.is_zero() {
            true => 0.0,
            false => self.sets * (-(now - self.counted_at).div_duration_f64(self.span)).exp(),
        }
    }
}
