//! How fast requests may go, counted in the packets that they ask for.
//!
//! A declared link is only an upper bound, and says nothing of the processor or the disk. So there are two paces:
//!
//! - The *steady* pace needs no evidence. It is one that any node can bear.
//! - Catching up may go faster, by requests that are *earned* by answers with no queue and little loss. Such
//!   requests only replace answered ones, so they stop within a round trip of a queue forming anywhere on the way.
//!
//! What has been asked for ahead of the steady pace is owed in bytes, so a long wait ends sooner if that pace rises. A fall does
//! not lengthen it, since those bytes were asked for while there was room for them.

use std::time::Duration;

use kestrel_link::SWEEP_PERIOD;
use kestrel_link::io::env::Env;
use kestrel_link::law::Law;
use kestrel_link::policy::STANDING_QUEUE;
use kestrel_link::rate_limiter::{LONG_DEBT, Rate, RateLimiter};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::MAX_DATAGRAM_BYTES;

use crate::fetch::want::Class;

/// The steady pace is `STEADY_SHARE` of the link, of which it counts no more than `STEADY_LINK`. Earned requests
/// may take `EARNED_SHARE` of the rest.
const STEADY_LINK: Rate = Rate::mbit(2000);
const STEADY_SHARE: f64 = 0.5;
const EARNED_SHARE: f64 = 0.75;
pub(super) const BURST: Duration = ms(15);

/// An answer earns nothing if it has waited longer. That is well short of what the law takes for a full link.
const LONGEST_QUEUEING: Duration = STANDING_QUEUE.checked_div(3).unwrap();

/// Answers earn less the more is lost, and nothing from here on. So a link that drops packets without queueing them
/// is not driven to the loss that live blocks can bear.
const GREATEST_LOSS: f64 = 0.125;

#[derive(Default)]
pub(super) struct Pace {
    /// The steady pace of the latest round.
    rate: Rate,
    steady: RateLimiter,
    /// The half of the steady pace that is kept for live blocks.
    live: RateLimiter,
    fast: RateLimiter,
    /// The half of the steady pace with which doubtful blocks may go ahead of others.
    doubtful: RateLimiter,
    /// The packets that have been earned since the last round.
    earned: usize,
}

impl Pace {
    /// Takes the steady pace that the `law` now allows, and returns how many times as fast as the last that is.
    pub(super) fn follow(&mut self, env: &Env, law: &Law) -> f64 {
        let rise = self.rate.change_to(steady_rate(env, law));
        for debt in [&mut self.steady, &mut self.live, &mut self.doubtful] {
            debt.speed_up(env.now, rise);
        }
        rise
    }

    /// Charges a request for so many `packets`, or returns when to try again.
    pub(super) fn admit(
        &mut self,
        env: &Env,
        law: &Law,
        packets: usize,
        class: Class,
        has_own_pace: bool,
    ) -> Result<(), Time> {
        let (now, cost) = (env.now, steady_cost(env, law, packets));
        let retry_at = |debt: &RateLimiter| match debt.backlog(now) > LONG_DEBT {
            // The pace may rise meanwhile.
            true => now + SWEEP_PERIOD,
            false => debt.drains_to(BURST / 2),
        };
        if has_own_pace {
            if !self.live.admit(now, 2 * cost, BURST) {
                return Err(retry_at(&self.live));
            }
            self.steady.charge(now, cost);
            return Ok(());
        }
        let is_earned = class == Class::Bulk && self.spend_earned(env, law, packets);
        let is_admitted = is_earned || self.steady.admit(now, cost, BURST);
        is_admitted.then_some(()).ok_or(retry_at(&self.steady))
    }

    fn spend_earned(&mut self, env: &Env, law: &Law, packets: usize) -> bool {
        let Some(left) = self.earned.checked_sub(packets) else { return false };
        let spare = law.for_repair(env.link_rate).0.saturating_sub(STEADY_LINK.0);
        let cost = time_for(Rate(spare).times(EARNED_SHARE), packets);
        let is_admitted = cost <= BURST && self.fast.admit(env.now, cost, BURST);
        if is_admitted {
            self.earned = left;
        }
        is_admitted
    }

    /// Charges the further copies of a request that has been admitted.
    pub(super) fn charge(&mut self, env: &Env, law: &Law, packets: usize) {
        self.steady.charge(env.now, steady_cost(env, law, packets));
    }

    /// How much of the steady pace has been spent ahead.
    pub(super) fn backlog(&self, now: Time) -> Duration {
        self.steady.backlog(now)
    }

    pub(super) fn has_room_for_doubtful(&self, now: Time) -> bool {
        self.doubtful.backlog(now) < BURST
    }

    /// Notes that so much of the steady pace went to a doubtful block, ahead of others.
    pub(super) fn charge_doubtful(&mut self, now: Time, cost: Duration) {
        self.doubtful.charge(now, 2 * cost);
    }

    /// Notes that an answer of so many `packets` has made its set whole, `queueing` later than its peer's fastest
    /// answer. `delivery` is the share of all requested shreds that arrive.
    pub(super) fn earn(&mut self, packets: usize, queueing: Duration, delivery: f64) {
        if queueing <= LONGEST_QUEUEING {
            self.earned += (packets as f64 * (1.0 - (1.0 - delivery) / GREATEST_LOSS)) as usize;
        }
    }

    /// What a round has not spent is forfeited, or it could be saved up for a burst.
    pub(super) fn end_round(&mut self) {
        self.earned = 0;
    }
}

/// How long so many `packets` take at the steady pace.
pub(super) fn steady_cost(env: &Env, law: &Law, packets: usize) -> Duration {
    time_for(steady_rate(env, law), packets)
}

fn steady_rate(env: &Env, law: &Law) -> Rate {
    let most = env.link_rate.min(STEADY_LINK).times(STEADY_SHARE);
    law.for_repair(most.times(law.slow_start(env.now)))
}

fn time_for(rate: Rate, packets: usize) -> Duration {
    rate.time_for(packets * MAX_DATAGRAM_BYTES)
}
