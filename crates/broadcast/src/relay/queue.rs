//! The shreds of one wave that wait for their turn on this node's link.
//!
//! Three rules keep a leader from spoiling any slot but its own. The link goes first to the running
//! slot's first wave, then to those of its neighbours, and last to everything else. A slot's
//! shreds may reach a leaf no faster than its link can take them. No single relay sees that rate,
//! but the map gives each its share of a leaf's shreds, and so it holds itself to that share of the
//! rate. And since the leader chose the map, whatever is not a first wave at its proper time must also
//! fit the [budget of its recipient](super::recipients).

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::{Outputs, Priority};
use kestrel_link::rate_limiter::{Rate, RateLimiter};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::MAX_DATAGRAM_BYTES;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{BareShred, Slot, VerifiedShred};

use super::forward::packets_owed;
use super::recipients::{Claim, RecipientBudgets, allowed_rate};
use crate::policy::WAVES_END_AFTER;
use crate::tree::duty::ONE;
use crate::tree::{WaveTrees, pace};

/// An honest first wave has reached every relay this long after its slot.
const FIRST_WAVE_TRAVEL_TIME: Duration = ms(300);

/// An honest first wave reaches no relay earlier than this before its slot, by the relay's clock.
const LARGEST_CLOCK_ERROR: Duration = ms(400);

/// How far a slot's shreds may run ahead of its rate.
const INFLOW_BURST: Duration = ms(100);

/// What a shred counts for at most. Otherwise one rare duty would hold up a relay's common ones.
const LARGEST_INFLOW_COST: Duration = ms(50);

/// What a packet that is left out counts for. That bounds the work of going through recipients in vain.
const COST_OF_A_SKIPPED_PACKET: Duration = Duration::from_micros(2);

/// How soon a first wave tries again, if a recipient's budget had no room.
const RETRY_AFTER: Duration = ms(5);

/// How long a shred may wait. An older one would come too late to be of use.
const LONGEST_WAIT: Duration = ms(300);

/// How a shred came to this node. Those that are rebuilt here come many at once, and may leave after the
/// shreds that are passing through.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Parent,
    RebuiltFromFirstWave,
    /// Such a shred is labelled as a later wave's, or it would hide from the leaves that the first
    /// wave failed.
    RebuiltFromLaterWaves,
}

struct Waiting {
    shred: VerifiedShred,
    since: Time,
    origin: Origin,
    /// How many of its packets have been sent or left out.
    sent: usize,
    /// Whether any have been left out.
    is_cut_short: bool,
}

/// A slot's budget at this node, for each of its two duties. Members can give it more to do as a relay, by
/// sending shreds that the leader never did. The later waves have only heads, so that does not delay them.
#[derive(Default)]
pub(super) struct Inflow {
    as_head: RateLimiter,
    as_relay: RateLimiter,
}

/// A wave, as one node sees it.
#[derive(Clone, Copy)]
pub(super) struct Wave<'a> {
    pub(super) slot: Slot,
    pub(super) id: RelayMapId,
    pub(super) trees: &'a WaveTrees,
    pub(super) me: ValidatorIndex,
}

#[derive(Default)]
pub(super) struct RelayQueue {
    waiting: VecDeque<Waiting>,
    /// It is worked out when the wave first has spare traffic.
    allowed_rate: Option<Rate>,
}

impl RelayQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Gives up the shred that came last.
    pub(super) fn drop_newest(&mut self, out: &mut Outputs) {
        self.waiting.pop_back();
        out.count(Counter::UnrelayedShreds);
    }

    pub(super) fn push(&mut self, env: &Env, shred: VerifiedShred, origin: Origin) {
        self.waiting.push_back(Waiting {
            shred,
            since: env.now,
            origin,
            sent: 0,
            is_cut_short: false,
        });
    }

    /// Sends what the link and the budgets allow. Returns when to go on.
    pub(super) fn send_due(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        wave: Wave,
        inflow: &mut Inflow,
        recipients: &mut RecipientBudgets,
    ) -> Time {
        while self.waiting.pop_front_if(|oldest| env.now > oldest.since + LONGEST_WAIT).is_some() {
            out.count(Counter::UnrelayedShreds);
        }
        let priority = wave.priority(env);
        let claim = (wave.is_spare_traffic(env) && !self.is_empty()).then(|| {
            let rate = || allowed_rate(env, &*recipients.compute, wave.slot, wave.me);
            wave.claim(env, *self.allowed_rate.get_or_insert_with(rate))
        });
        while let Some(Waiting { shred, origin, sent, is_cut_short, .. }) = self.waiting.front_mut()
        {
            let costs = wave.inflow_costs(env, shred);
            if let Some(go_on) = inflow.is_full_until(env, costs).filter(|_| *sent == 0) {
                return go_on;
            }
            let label = if *origin == Origin::RebuiltFromLaterWaves {
                RelayMapId::later_wave(0)
            } else {
                wave.id
            };
            let owed = packets_owed(env.cluster.settings(), wave.trees, label, wave.me, shred);
            for (child, body) in owed.skip(*sent) {
                if let Some(go_on) = out.link_busy_until(env, priority) {
                    return go_on;
                }
                if claim.is_none_or(|claim| recipients.admit(env, claim, child, body.wire_len())) {
                    match *origin != Origin::Parent || wave.id.is_later_wave() {
                        true => out.send_bulk(env, child, body),
                        false => out.send(env, child, body),
                    }
                } else if wave.id.is_later_wave() {
                    // One recipient must not hold up the others.
                    inflow.charge(env, costs.each(COST_OF_A_SKIPPED_PACKET));
                    *is_cut_short = true;
                } else {
                    // A first wave may only be waiting for its slot to be opened here.
                    return env.now + RETRY_AFTER;
                }
                if *sent == 0 {
                    inflow.charge(env, costs);
                }
                *sent += 1;
            }
            out.count_many(Counter::UnrelayedShreds, usize::from(*is_cut_short));
            self.waiting.pop_front();
        }
        Time::NEVER
    }
}

/// What a shred costs a node in each of the duties that it has for it.
#[derive(Clone, Copy)]
struct Costs {
    as_head: Option<Duration>,
    as_relay: Option<Duration>,
}

impl Costs {
    /// `cost` in each of the same duties.
    fn each(self, cost: Duration) -> Self {
        Self { as_head: self.as_head.and(Some(cost)), as_relay: self.as_relay.and(Some(cost)) }
    }
}

impl Inflow {
    /// When there will be room for a shred with these costs, unless there is now.
    fn is_full_until(&self, env: &Env, costs: Costs) -> Option<Time> {
        let needed =
            [costs.as_head.and(Some(self.as_head)), costs.as_relay.and(Some(self.as_relay))];
        let full = needed.into_iter().flatten().filter(|it| it.backlog(env.now) > INFLOW_BURST);
        full.map(|it| it.drains_to(INFLOW_BURST)).max()
    }

    fn charge(&mut self, env: &Env, costs: Costs) {
        self.as_head.charge(env.now, costs.as_head.unwrap_or_default());
        self.as_relay.charge(env.now, costs.as_relay.unwrap_or_default());
    }
}

impl Wave<'_> {
    fn priority(&self, env: &Env) -> Priority {
        if self.id.is_later_wave() {
            Priority::Spare
        } else if self.is_spare_traffic(env) {
            Priority::OtherSlot
        } else if self.is_running(env) {
            Priority::RunningSlot
        } else {
            Priority::NeighbouringSlot
        }
    }

    /// The slot on whose budget the wave draws. A leader sends its first waves one after another, so the
    /// end of one that runs on into its next slot takes the place of that slot's. That matters if slots follow
    /// consensus, since it would otherwise take the rate from the later waves of all the leader's slots (S6).
    pub(super) fn charged_slot(&self, env: &Env) -> Slot {
        let schedule = env.schedule();
        if schedule.has_fixed_rate()
            || env.now < schedule.end(self.slot)
            || self.is_spare_traffic(env)
        {
            return self.slot;
        }
        let is_leaders_next = |&next: &Slot| {
            next > self.slot
                && env.now < schedule.end(next)
                && env.signer(next) == Ok(*env.cluster.key(self.trees.leader()))
        };
        schedule.running(env.now).filter(is_leaders_next).unwrap_or(self.slot)
    }

    /// Whether the slot that is charged has begun and not ended, by this node's clock.
    fn is_running(&self, env: &Env) -> bool {
        let slot = self.charged_slot(env);
        (env.schedule().start(slot)..env.schedule().end(slot)).contains(&env.now)
    }

    /// Whether this is a later wave, or a first wave at a time when no honest one is under way.
    fn is_spare_traffic(&self, env: &Env) -> bool {
        self.id.is_later_wave()
            || env.now >= env.schedule().end(self.slot) + FIRST_WAVE_TRAVEL_TIME
            || self.is_early(env)
    }

    fn is_early(&self, env: &Env) -> bool {
        env.now + LARGEST_CLOCK_ERROR < env.schedule().start(self.slot)
    }

    fn claim(&self, env: &Env, rate: Rate) -> Claim {
        let current_until = match self.is_early(env) {
            true => Time(0),
            false => env.schedule().end(self.slot) + WAVES_END_AFTER + FIRST_WAVE_TRAVEL_TIME,
        };
        let (leader, is_later_wave) = (self.trees.leader(), self.id.is_later_wave());
        Claim { leader, rate, current_until, is_later_wave }
    }

    /// How long the busiest recipient's link is busy with this slot, if every head or relay does as much as
    /// this node does by relaying `shred`.
    fn inflow_costs(&self, env: &Env, shred: &VerifiedShred) -> Costs {
        let (duty, cluster) = (self.trees.duty(), &env.cluster);
        let rank = cluster.epoch(self.slot).rank(self.me).expect("only members have duty");
        let tree = self.trees.tree(shred.signed_header().number, shred.index());
        let rate = match self.is_running(env) {
            true => pace::first_wave_link(cluster, self.slot),
            false => pace::spare_rate(cluster, self.slot),
        };
        let bytes = if self.id.is_later_wave() { MAX_DATAGRAM_BYTES } else { BareShred::BYTES };
        let cost = |copies: u64, chance: u64| {
            let seconds = rate.time_for(bytes).as_secs_f64() * copies as f64 / chance as f64;
            Duration::from_secs_f64(seconds.min(LARGEST_INFLOW_COST.as_secs_f64()))
        };
        Costs {
            as_head: (tree.has_head(self.me))
                .then(|| cost(duty.most_from_heads, duty.head_chance[rank])),
            as_relay: tree.serves_leaves(self.me).then(|| cost(ONE, duty.relay_chance[rank])),
        }
    }
}
