//! The rate that a node grants once it has been full, and how that grows again.
//!
//! After a cut the grant returns to what was carried, lingers there, and then grows ever faster, since only more traffic
//! can show that a link has mended. The constants are tuned by `just overload grid`, and `journal/law.md` has the trials.

use std::time::Duration;

use super::PERIOD;
use crate::rate_limiter::Rate;
use crate::time::{Time, ms};

/// A cut goes this far below what was carried, and up to this much further to drain a queue within a second.
const LEAST_CUT: f64 = 0.1;
const MOST_DRAINED: f64 = 0.4;
/// The grant is back at what was carried after this long.
const RETURN_TIME: Duration = ms(900);
/// So many such times later, it has grown by this much of that number and this much of its cube.
const GROWTH: (f64, f64) = (0.08, 0.04);
/// Beyond what was carried, it grows only to this many times what the traffic shows to be needed.
const HEADROOM: f64 = 1.25;
/// The limit has gone once the grant is this many times what was carried, or this many times as much arrives without any
/// delay as ever did at the limit.
pub(super) const MENDED: (f64, f64) = (1.5, 1.15);
/// The grant then doubles in this time, and has this headroom instead.
const MENDED_DOUBLING: Duration = ms(500);
const MENDED_HEADROOM: f64 = 2.0;
/// Leaders that fill a grant bring a node this much of it, depending on the loss and the sizes of their blocks.
const USE_OF_A_GRANT: (f64, f64) = (0.6, 0.9);
/// The use that has been seen is doubted by this much in each period, so that one burst does not stop the growth.
const USE_FADES_BY: f64 = 0.01;
/// A node that has handled this many times its grant without strain grants this many times what it handled.
const DISPROOF: (f64, f64) = (1.05, 1.4);

/// What a node has lately handled.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    /// The most that it has sent or been sent in the latest periods.
    pub traffic: Rate,
    /// What it is known to have carried.
    pub proved: Rate,
    /// What has arrived without any delay, as a multiple of the most that ever did while the node was full.
    pub beyond_limit: f64,
    /// The median grant, as a multiple of what it was then. It had been cut about as deep as this node's.
    pub median_rise: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Grant {
    /// What the node carried when it was last full, and when that was.
    pub carried: Rate,
    pub cut_at: Time,
    /// The part of that which it granted then.
    depth: f64,
    /// For how long it has since been used without any strain.
    clear_for: Duration,
    /// The greatest part of it that has lately been used.
    usual_use: f64,
    /// By how much it has been multiplied since the limit was seen to have gone.
    mended_by: Option<f64>,
}

impl Grant {
    /// The grant of a node that has just `carried` so much.
    pub(super) fn new(now: Time, carried: Rate) -> Self {
        Self {
            carried,
            cut_at: now,
            depth: 1.0,
            clear_for: Duration::ZERO,
            usual_use: 0.0,
            mended_by: None,
        }
    }

    /// The same, cut by what it takes to drain a `queue` of so many seconds.
    pub(super) fn draining(self, queue: f64) -> Self {
        let depth = self.depth.min(1.0 - LEAST_CUT - queue.min(MOST_DRAINED));
        Self { depth, clear_for: Duration::ZERO, mended_by: None, ..self }
    }

    pub(super) fn has_mended(&self) -> bool {
        self.mended_by.is_some()
    }

    pub(super) fn rate(&self) -> Rate {
        self.rate_before(Duration::ZERO)
    }

    /// The rate before the latest growth of this `length`.
    pub(super) fn rate_before(&self, length: Duration) -> Rate {
        let x = self.clear_for.saturating_sub(length).div_duration_f64(RETURN_TIME) - 1.0;
        let growth = match x < 0.0 {
            true => x.powi(3) * (1.0 - self.depth),
            false => GROWTH.0 * x + GROWTH.1 * x.powi(3),
        };
        self.carried.times((1.0 + growth) * self.mended_by.unwrap_or(1.0))
    }

    /// Moves on by a period without strain. If the lanes want all that is granted, the grant grows for as long as the
    /// traffic keeps step with it. Otherwise it stays near the traffic, so that the next overload finds it in place.
    pub(super) fn grow(&mut self, load: Load, is_all_wanted: bool) {
        let rate = self.rate().0 as f64;
        if load.proved > self.rate().max(self.carried).times(DISPROOF.0) {
            self.mended_by =
                Some(self.mended_by.unwrap_or(1.0) * DISPROOF.1 * load.proved.0 as f64 / rate);
        } else if rate > self.carried.0 as f64 * MENDED.0
            || load.median_rise * self.depth > MENDED.0
            || load.beyond_limit > MENDED.1
        {
            self.mended_by.get_or_insert(1.0);
        }
        let used = load.traffic.0 as f64 / self.rate().max(self.carried).0 as f64;
        self.usual_use =
            (self.usual_use - USE_FADES_BY).max(used).clamp(USE_OF_A_GRANT.0, USE_OF_A_GRANT.1);
        // A leader may want more of its own link than the lanes do of the network.
        let is_all_wanted = is_all_wanted || (self.has_mended() && used > USE_OF_A_GRANT.0);
        let needed = load.traffic.times(if is_all_wanted { 1.0 / self.usual_use } else { 1.0 });
        let (grown, headroom) = match self.mended_by.filter(|_| is_all_wanted) {
            Some(by) => {
                let step = PERIOD.div_duration_f64(MENDED_DOUBLING).exp2();
                (Self { mended_by: Some(by * step), ..*self }, MENDED_HEADROOM)
            }
            None => (Self { clear_for: self.clear_for + PERIOD, ..*self }, HEADROOM),
        };
        if grown.rate() <= needed.times(headroom).max(self.carried) {
            *self = grown;
        }
    }
}
