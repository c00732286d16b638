//! How old a status is when it arrives.
//!
//! A node that is short of processor time lacks the shreds that wait in its socket, and its statuses wait too. Sending
//! it more would only put it further behind. So a status is stamped with the time up to which its sender has read, and
//! its receiver compares that with how soon after their stamps the sender's other statuses have come.

use std::time::Duration;

use kestrel_link::time::Time;

use super::pushes::GRACE;
use crate::policy::UNKNOWN_ROUND_TRIP;

/// The usual delay is forgotten by one part in this many of the time that passes, since clocks drift and paths change.
const FORGETTING: u64 = 64;

/// The stamps of one peer.
#[derive(Clone, Copy)]
pub(super) struct Stamps {
    pub(super) latest: u64,
    heard_at: Time,
    /// By how many nanoseconds the latest status was later than the promptest.
    excess: u64,
}

impl Stamps {
    pub(super) fn new(now: Time, stamp: u64) -> Self {
        Self { latest: stamp, heard_at: now, excess: 0 }
    }

    /// Adds a stamp that has risen.
    pub(super) fn then(self, now: Time, stamp: u64) -> Self {
        let passed = now.0.saturating_sub(self.heard_at.0);
        let excess =
            (self.excess + passed - passed / FORGETTING).saturating_sub(stamp - self.latest);
        Self { latest: stamp, heard_at: now, excess }
    }

    /// How much earlier the latest status would have come but for queues. Jitter does not count.
    pub(super) fn age(self) -> Duration {
        let age = Duration::from_nanos(self.excess);
        if age > GRACE { age.min(UNKNOWN_ROUND_TRIP) } else { Duration::ZERO }
    }
}
