//! Telling peers at once what this node takes from them, by the shortest probe, until they echo it (W7).

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::rate_limiter::RateLimiter;
use crate::time::{Time, ms};
use crate::wire::path_probe::{PathProbe, ProbeWay};

/// No other probe has this id.
const ID: u64 = 0;
/// At 15% loss, all of these miss one live peer in 13,000.
const TRIES: u8 = 5;
const RETRY: Duration = ms(300);
/// So 2,000 members are told within a second.
const SPACING: Duration = Duration::from_micros(500);
const BURST: Duration = ms(20);

#[derive(Default)]
pub(super) struct Notices {
    /// The peers that have yet to echo.
    untold: BTreeSet<ValidatorIndex>,
    /// Those that have not been sent their notice.
    unsent: BTreeSet<ValidatorIndex>,
    /// When each of the others is tried again, the soonest first, and how often it has been. The pace bounds it.
    retries: VecDeque<(Time, ValidatorIndex, u8)>,
    pace: RateLimiter,
}

impl Notices {
    pub(super) fn add(&mut self, peer: ValidatorIndex) {
        self.untold.insert(peer);
        self.unsent.insert(peer);
    }

    pub(super) fn wake_at(&self) -> Time {
        let retry_at = self.retries.front().map_or(Time::NEVER, |it| it.0);
        let due_at = if self.unsent.is_empty() { retry_at } else { Time(0) };
        due_at.max(self.pace.drains_to(Duration::ZERO))
    }

    pub(super) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        while self.pace.backlog(env.now) < BURST
            && let Some((_, peer, tries)) = (self.unsent.pop_first().map(|it| (env.now, it, 0)))
                .or_else(|| self.retries.pop_front_if(|it| it.0 <= env.now))
        {
            if tries < TRIES && self.untold.contains(&peer) {
                let largest = out.sizes.largest_from(peer);
                super::send(env, out, peer, PathProbe::new(ID, ProbeWay::Alone, largest, 0));
                self.retries.push_back((env.now + RETRY, peer, tries + 1));
                self.pace.charge(env.now, SPACING);
            }
        }
    }

    pub(super) fn note_echo(&mut self, peer: ValidatorIndex, id: u64) {
        if id == ID {
            self.untold.remove(&peer);
        }
    }

    pub(super) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.untold.remove(&peer);
    }
}
