//! Leaders take turns with blocks that the network cannot carry in one slot (O4).
//!
//! Two such first waves at once would each lose half of every set. So a leader holds its own back while an earlier
//! slot's is still arriving. It goes by the bytes that it really receives, so that no leader can keep the others
//! waiting without sending.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_shred::Slot;

use super::links::Links;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::rate_limiter::RateLimiter;
use crate::time::ms;

/// A wave is arriving while it takes this share of an ordinary link, with no pause longer than this.
const BUSY_SHARE: f64 = 0.25;
const LONGEST_PAUSE: Duration = ms(100);

#[derive(Default)]
pub(crate) struct Turns {
    /// For each live slot of another leader that has been begun: whether its last set has been seen.
    has_ended: BTreeMap<Slot, bool>,
    /// How many bytes this node had received when it last looked, and how far those ran ahead of [`BUSY_SHARE`].
    received: u64,
    inflow: RateLimiter,
}

impl Turns {
    /// Notes that a wave has brought a set of `slot`.
    pub(crate) fn note_set(&mut self, env: &Env, slot: Slot, is_last: bool) {
        *self.has_ended.entry(slot).or_default() |= is_last;
        self.has_ended.retain(|&slot, _| env.schedule().live(slot).contains(&env.now));
    }

    /// Looks at what has arrived since the last call.
    pub(super) fn listen(&mut self, env: &Env, out: &Outputs, links: &Links) {
        let received = out.gauge.traffic.received - out.gauge.traffic.repaired;
        let bytes = received - std::mem::replace(&mut self.received, received);
        let seconds = 8.0 * bytes as f64 / links.common.times(BUSY_SHARE).0.max(1) as f64;
        let room = LONGEST_PAUSE.saturating_sub(self.inflow.backlog(env.now));
        self.inflow.charge(env.now, Duration::from_secs_f64(seconds.min(room.as_secs_f64())));
    }

    /// Whether the first wave of a slot before `slot` is still arriving.
    pub(super) fn is_taken(&self, env: &Env, slot: Slot) -> bool {
        self.inflow.backlog(env.now) > LONGEST_PAUSE / 10
            && self.has_ended.range(..slot).any(|(_, &has_ended)| !has_ended)
    }
}
