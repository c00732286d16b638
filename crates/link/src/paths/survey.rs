//! Finding from a random sample whether a jumbo size passes on all of this node's paths (W8).
//!
//! Among thousands of members no path carries enough to pay for a trial of its own. So a node whose sample has passed
//! tells its peers that size, and two nodes that have both done so use it at once. A node behind a narrow hop fails
//! its own sample, whatever the others find.

use std::time::Duration;

use crate::time::{Time, ms};

/// A survey needs this many passes, and no failure. If a tenth of a node's paths are narrow, one survey in eight misses them.
pub(super) const PASSES: usize = 20;
/// Peers that are down or take no jumbo size decide nothing. A survey gives up after trying this many in all.
const MOST_DRAWS: usize = 3 * PASSES;
/// While the size is in use, one more path is tried this often.
const CHECK_EVERY: Duration = ms(10_000);
const REST_AFTER_FAILURE: Duration = ms(60_000);

/// How the trial of a path ended.
#[derive(Clone, Copy)]
pub(super) enum Verdict {
    Passed(usize),
    Failed,
    Undecided,
}

pub(super) enum Survey {
    Resting {
        until: Time,
    },
    /// One path is being tried, and a failure begins a new sample.
    Checking,
    /// Each pass lets one more trial run at once, so a network that loses jumbo sizes pays for about one.
    Sampling {
        passes: usize,
        draws: usize,
        least_size: usize,
    },
}

impl Default for Survey {
    fn default() -> Self {
        Self::Resting { until: Time(0) }
    }
}

impl Survey {
    const BEGUN: Self = Self::Sampling { passes: 0, draws: 0, least_size: usize::MAX };

    /// Whether to try one more path now, beside the `running` ones. `is_in_use` says whether the last sample passed.
    pub(super) fn draws(&mut self, now: Time, running: usize, is_in_use: bool) -> bool {
        if matches!(*self, Self::Resting { until } if now >= until) {
            *self = if is_in_use { Self::Checking } else { Self::BEGUN };
        }
        match self {
            Self::Resting { .. } => false,
            Self::Checking => running == 0,
            Self::Sampling { passes, draws, .. } => {
                let is_due =
                    running <= *passes && running + *passes < PASSES && *draws < MOST_DRAWS;
                *draws += usize::from(is_due);
                is_due
            }
        }
    }

    /// Begins a new sample, since a path that was taken for jumbo has failed.
    pub(super) fn doubt(&mut self) {
        if !matches!(self, Self::Sampling { .. }) {
            *self = Self::BEGUN;
        }
    }

    /// Takes the verdict on a path that was drawn. When that ends a sample, returns the size that passed, or 0.
    pub(super) fn take(&mut self, now: Time, verdict: Verdict, running: usize) -> Option<usize> {
        let size = match (&mut *self, verdict) {
            (Self::Resting { .. }, _) => return None,
            (Self::Checking, _) => {
                let has_failed = matches!(verdict, Verdict::Failed);
                *self = if has_failed {
                    Self::BEGUN
                } else {
                    Self::Resting { until: now + CHECK_EVERY }
                };
                return None;
            }
            (Self::Sampling { .. }, Verdict::Failed) => 0,
            (Self::Sampling { passes, draws, least_size }, _) => {
                if let Verdict::Passed(size) = verdict {
                    (*passes, *least_size) = (*passes + 1, size.min(*least_size));
                }
                match *passes >= PASSES {
                    true => *least_size,
                    false if *draws == MOST_DRAWS && running == 0 => 0,
                    false => return None,
                }
            }
        };
        *self =
            Self::Resting { until: now + if size > 0 { CHECK_EVERY } else { REST_AFTER_FAILURE } };
        Some(size)
    }
}
