//! What this node may send each recipient beside the running slot's first wave (R6).
//!
//! Each relay has a share of every recipient's spare capacity. The shares add up to one, and no map that
//! a leader signs changes them. So all relays together cannot fill a link, however many slots and maps
//! ask them to. Leaders that want one recipient's budget at the same time divide it, so that none of them
//! can use up another's part.

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::IP_UDP_BYTES;
use kestrel_link::io::run::Run;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::Slot;

use crate::tree::compute::TreeCompute;
use crate::tree::duty::ONE;
use crate::tree::{default_map, pace};

/// How far a relay may run ahead of its share. Every head serves everyone in a lap, so a longer burst fills every link.
const BURST: Duration = ms(50);

/// In a large cluster that time is only a packet or two, so a relay may also be this many trees ahead.
const BURST_TREES: u32 = 4;

/// A slot whose later waves are due gets this many times as much as an older one, or one yet to come.
const WEIGHT_OF_A_CURRENT_SLOT: u32 = 4;

/// The rate at which `me` may send any one recipient the spare traffic of `slot`.
///
/// Honest later waves draw their heads by stake, within the caps, and equally from all keys. The default map
/// draws them the first way, and nobody chooses it.
pub(super) fn allowed_rate(
    env: &Env,
    compute: &dyn TreeCompute,
    slot: Slot,
    me: ValidatorIndex,
) -> Rate {
    let (cluster, epoch) = (&env.cluster, env.cluster.epoch(slot));
    let trees = compute.trees(cluster, slot, RelayMapId::DEFAULT, &default_map(cluster, slot));
    let by_stake = epoch.rank(me).map_or(0, |rank| trees.duty().head_chance[rank]);
    let by_keys = 1.0 / (epoch.staked().len() - 1).max(1) as f64;
    pace::spare_capacity(cluster, slot).times((by_stake as f64 / ONE as f64 + by_keys) / 2.0)
}

/// The terms on which one wave draws on the budgets.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub(super) leader: ValidatorIndex,
    /// The [`allowed_rate`] of its slot.
    pub(super) rate: Rate,
    /// Until when an honest leader's later waves of its slot are under way. It is past if they have not begun.
    pub(super) current_until: Time,
    /// A first wave may use only half of the burst, and so yields to its leader's later waves. Its heads can
    /// send it on late, and the promise rests on the later waves.
    pub(super) is_later_wave: bool,
}

/// What one leader has had of a recipient's budget, ahead of the rate.
struct Backlog {
    leader: ValidatorIndex,
    time: Duration,
    /// The latest [`Claim::current_until`].
    current_until: Time,
}

impl Backlog {
    fn weight(&self, now: Time) -> u32 {
        if now < self.current_until { WEIGHT_OF_A_CURRENT_SLOT } else { 1 }
    }
}

#[derive(Default)]
struct Budget {
    drained_at: Time,
    /// At most one for each leader that has lately had a live slot.
    backlogs: Vec<Backlog>,
}

impl Budget {
    fn total_weight(&self, now: Time) -> u32 {
        self.backlogs.iter().map(|backlog| backlog.weight(now)).sum()
    }

    /// Divides the time that has passed among the leaders.
    fn drain(&mut self, now: Time) {
        let part = (now - self.drained_at) / self.total_weight(now).max(1);
        // Another shard's time may be a little ahead.
        self.drained_at = self.drained_at.max(now);
        self.backlogs.retain_mut(|backlog| {
            backlog.time = backlog.time.saturating_sub(part * backlog.weight(now));
            !backlog.time.is_zero()
        });
    }
}

#[derive(Default)]
pub(super) struct RecipientBudgets {
    /// By validator index.
    budgets: Vec<Budget>,
}

impl RecipientBudgets {
    /// Charges `run` to the budget of `to`, unless the claim's leader has had its part.
    pub(super) fn admit(&mut self, env: &Env, claim: Claim, to: ValidatorIndex, run: &Run) -> bool {
        self.budgets.resize_with(self.budgets.len().max(to.get() + 1), Budget::default);
        let budget = &mut self.budgets[to.get()];
        budget.drain(env.now);
        let Claim { leader, rate, current_until, is_later_wave } = claim;
        let cost = rate.time_for(run.wire_len() + run.len() * IP_UDP_BYTES);
        let Some(own) = budget.backlogs.iter().position(|it| it.leader == leader) else {
            budget.backlogs.push(Backlog { leader, time: cost, current_until });
            return true;
        };
        budget.backlogs[own].current_until = current_until.max(budget.backlogs[own].current_until);
        let part = BURST * budget.backlogs[own].weight(env.now) / budget.total_weight(env.now);
        let burst = part.max(cost / run.len() as u32 * BURST_TREES);
        let backlog = &mut budget.backlogs[own].time;
        let is_admitted = *backlog <= if is_later_wave { burst } else { burst / 2 };
        if is_admitted {
            *backlog += cost;
        }
        is_admitted
    }
}
