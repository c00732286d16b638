//! What one peer's messages may take of this node's time (W16).
//!
//! A datagram can hold a hundred messages, and all go to the packet thread. So each is charged before it is parsed. The charge is
//! at least ten times what the dearest kind takes, with its answer.
//!
//! A stranger can replay datagrams that have no number to show it. Those have a budget of their own, so that no recording
//! spends what the peer needs.

use std::time::Duration;

use crate::rate_limiter::RateLimiter;
use crate::time::{Time, ms};

/// A peer may send 50,000 short messages a second. Its votes are at most 8,000, and it is served about 10,000 requests.
const MESSAGE_COST: Duration = Duration::from_micros(20);

/// A pause on either side bunches an honest peer's messages.
const BURST: Duration = ms(1000);

#[derive(Clone, Copy, Default)]
pub(super) struct Budget {
    new: RateLimiter,
    maybe_recorded: RateLimiter,
}

impl Budget {
    /// Charges a message of this `weight`, unless the budget is spent.
    pub(super) fn admit(&mut self, now: Time, weight: usize, is_new: bool) -> bool {
        let cost = MESSAGE_COST * weight as u32;
        if is_new { &mut self.new } else { &mut self.maybe_recorded }.admit(now, cost, BURST)
    }
}

/// A guest's datagrams have no numbers, so their times tell which are new.
#[derive(Default)]
pub(super) struct GuestBudget {
    budget: Budget,
    /// The latest `time` that a datagram has had, and when that was read.
    latest: Option<(u32, Time)>,
}

impl GuestBudget {
    /// The same for a message whose datagram has this `time`. The datagrams of one turn share theirs, and come together.
    pub(super) fn admit(&mut self, now: Time, weight: usize, time: u32) -> bool {
        let is_later = |(latest, _): (u32, Time)| time.wrapping_sub(latest) as i32 > 0;
        if self.latest.is_none_or(is_later) {
            self.latest = Some((time, now));
        }
        self.budget.admit(now, weight, self.latest == Some((time, now)))
    }
}
