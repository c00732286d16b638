//! How much of a chain is fetched at once.
//!
//! A block stays in the window for a round trip or two, and then until it is stored. So a fixed window is either too small
//! for fast or distant peers, or has a busy peer and a slow disk begin many blocks and finish none. This one holds what has
//! been stored in the last few round trips, so only a node that uses a wide window gets one.

use std::time::Duration;

use kestrel_link::time::{Time, ms};

use crate::fetch::round::WINDOW;

/// The window is at most so many times [`WINDOW`], which carries 500 MB/s over a round trip of 100 ms.
const GREATEST: usize = 4;

/// It holds what has been stored in so many round trips, which allows for headers and repeats, and in the store's time.
const ROUND_TRIPS: u32 = 5;
const STORING_TIME: Duration = ms(30);

#[derive(Default)]
pub(super) struct Breadth {
    /// The sets that have been stored, each of which fades over about the `span`.
    sets: f64,
    span: Duration,
    counted_at: Time,
}

impl Breadth {
    /// Notes the least round trip of a peer that has just made a set whole.
    pub(super) fn note_round_trip(&mut self, round_trip: Duration) {
        let span = ROUND_TRIPS * round_trip + STORING_TIME;
        self.span = (7 * self.span + span) / 8;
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
