//! Leaders take turns with blocks that the network cannot carry in one slot (O4).
//!
//! Two such first waves at once would each lose half of every set. So a leader holds its own back while an earlier
//! slot's is still arriving. It goes by the bytes that it really receives, so that no leader can keep the others
//! waiting without sending.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::ms;
use kestrel_shred::{Header, Slot};

use super::links::Links;
use crate::ingest::assembly::{Assembly, SetState};
use crate::tree::pace::{common_link, largest_batch};

/// A wave is arriving while it takes this share of an ordinary link, with no pause longer than this.
const BUSY_SHARE: f64 = 0.125;
const LONGEST_PAUSE: Duration = ms(60);

/// How far another leader's first wave has got, as this node sees it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Arriving,
    /// Its last set has been seen, but it has left an earlier batch unfinished.
    NeedsLaterWaves,
    Ending,
}

#[derive(Default)]
pub struct Turns {
    /// For each live slot that another leader has begun.
    waves: BTreeMap<Slot, Stage>,
    /// How many bytes this node had received when it last looked, and how far those ran ahead of [`BUSY_SHARE`].
    received: u64,
    inflow: RateLimiter,
}

impl Turns {
    /// Notes that a wave has brought the set with this `header`.
    pub fn note_set(&mut self, env: &Env, assembly: &Assembly, header: &Header) {
        let batch = largest_batch(&env.cluster, common_link(&env.cluster, header.slot));
        let is_overdue = |set: &SetState| {
            !set.is_whole() && usize::from(set.header.number) + batch < header.number.into()
        };
        let stage = match header.last {
            false => Stage::Arriving,
            true if assembly.sets(header.slot).any(is_overdue) => Stage::NeedsLaterWaves,
            true => Stage::Ending,
        };
        self.waves.entry(header.slot).and_modify(|it| *it = stage.max(*it)).or_insert(stage);
        self.waves.retain(|&slot, _| env.schedule().live(slot).contains(&env.now));
    }

    /// Looks at what has arrived since the last call.
    pub(super) fn listen(&mut self, env: &Env, out: &Outputs, links: &Links) {
        let received = out.gauge.traffic.received - out.gauge.traffic.repaired;
        let bytes = received - std::mem::replace(&mut self.received, received);
        let seconds = 8.0 * bytes as f64 / links.common.times(BUSY_SHARE).0.max(1) as f64;
        let room = LONGEST_PAUSE.saturating_sub(self.inflow.backlog(env.now));
        self.inflow.charge(env.now, Duration::from_secs_f64(seconds.min(room.as_secs_f64())));
    }

    /// Whether the first wave of a slot before `slot` is still arriving, or with `is_patient` the later waves that it needs.
    pub(super) fn is_taken(&self, env: &Env, slot: Slot, is_patient: bool) -> bool {
        let over = if is_patient { Stage::Ending } else { Stage::NeedsLaterWaves };
        self.inflow.backlog(env.now) > LONGEST_PAUSE / 10
            && self.waves.range(..slot).any(|(_, &stage)| stage < over)
    }
}
