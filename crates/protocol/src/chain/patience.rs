//! How long old blocks wait for room within a disk's limit (D8).
//!
//! A node that catches up waits for its archive, so that it stays within its limit. But the archive
//! may be down, hang or have a backlog, or the root may stand still, and nothing tells those apart
//! from a room that is about to come. So the wait is bounded: blocks are fetched at twice the pace of
//! the chain at least, with room or without. An archive that is faster than that is never overtaken.

use std::time::Duration;

use crate::io::env::Env;
use crate::time::{Time, ms};

/// No block is overdue until room has been short for this long.
const GRACE: Duration = ms(2000);

/// A node that is far behind a chain that stands still waits this long for any room at all. It has more to
/// lose by going over its limit, but the chain may be waiting for its vote.
const LONG_GRACE: Duration = ms(30_000);

/// The blocks that are overdue at once stand for at most this much waiting. That covers a round trip.
const LONGEST_ARREARS: Duration = ms(500);

#[derive(Default)]
pub(crate) struct Patience {
    /// For how much longer room has been short than not, less half a slot for each fetched block.
    waited: Duration,
    /// For how long room has been short without a break.
    short_for: Duration,
    counted_until: Option<Time>,
}

impl Patience {
    /// Counts the time since the last call, during which room was short or was not.
    pub(crate) fn pass_time(&mut self, env: &Env, was_short: bool) {
        let time = env.now - self.counted_until.replace(env.now).unwrap_or(env.now);
        self.short_for = if was_short { self.short_for + time } else { Duration::ZERO };
        self.waited = match was_short {
            true => (self.waited + time).min(GRACE + LONGEST_ARREARS.max(4 * half_slot(env))),
            false => self.waited.saturating_sub(time),
        };
    }

    pub(crate) fn note_fetched(&mut self, env: &Env) {
        self.waited = self.waited.saturating_sub(half_slot(env));
    }

    /// Cuts short what is left of both graces.
    pub(crate) fn run_out(&mut self) {
        self.waited = self.waited.max(GRACE);
        self.short_for = self.short_for.max(LONG_GRACE);
    }

    pub(crate) fn has_waited_long(&self) -> bool {
        self.short_for >= LONG_GRACE
    }

    pub(crate) fn overdue_blocks(&self, env: &Env) -> usize {
        self.waited.saturating_sub(GRACE).div_duration_f64(half_slot(env)) as usize
    }
}

fn half_slot(env: &Env) -> Duration {
    env.schedule().pace() / 2
}
