//! The shreds of one wave that wait for their turn on this node's link.
//!
//! Three rules keep a leader from spoiling any slot but its own. The link goes first to the running
//! slot's first wave, then to those of its neighbours, and last to everything else. A slot's
//! shreds may reach a leaf no faster than its link can take them. No single relay sees that rate,
//! but the map gives each its share of a leaf's shreds, and so it holds itself to that share of the
//! rate. And since the leader chose the map, whatever is not a first wave at its proper time must also
//! fit the [budget of its recipient](super::recipients).
//!
//! On jumbo paths a relay is sent in two or three datagrams what fills one or two for a leaf. It waits briefly for the
//! rest of them, since each piece would be a datagram more for every leaf. See journal/fewer-datagrams.md.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Priority;
use kestrel_link::io::port::Port;
use kestrel_link::rate_limiter::{Rate, RateLimiter};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{MAX_DATAGRAM_BYTES, SHRED_ENVELOPE_BYTES};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{BareShred, Slot, VerifiedShred};

use super::Purse;
use super::forward::children_owed;
use super::recipients::{Claim, allowed_rate};
use super::run::{Group, Pause, Sending, Waiting, longest_run_in_datagrams};
use crate::tree::duty::ONE;
use crate::tree::{WaveTrees, pace};
use kestrel_link::policy::WAVES_END_AFTER;

/// An honest first wave has reached every relay this long after its slot.
const FIRST_WAVE_TRAVEL_TIME: Duration = ms(300);

/// An honest first wave reaches no relay earlier than this before its slot, by the relay's clock.
const LARGEST_CLOCK_ERROR: Duration = ms(400);

/// How far a slot's shreds may run ahead of its rate, unless those of one tree count for more.
const INFLOW_BURST: Duration = ms(100);

/// What a shred counts for at most. Otherwise one rare duty would hold up a relay's common ones.
const LARGEST_INFLOW_COST: Duration = ms(50);

/// What a packet that is left out counts for. That bounds the work of going through recipients in vain.
const COST_OF_A_SKIPPED_PACKET: Duration = Duration::from_micros(2);

/// How soon a first wave tries again, if a recipient's budget had no room.
const RETRY_AFTER: Duration = ms(5);

/// How long a relay waits for the rest of a band. A head among 2,000 on 700 Mbit/s sends its second copies within this time.
const WAIT_FOR_A_BAND: Duration = ms(15);

/// The same for rebuilt shreds. Sets that have shared their datagrams are rebuilt one right after another.
const WAIT_FOR_REBUILT: Duration = ms(2);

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

/// What the shreds of a run have in common: their origin, their [children](WaveTrees::children_key), and the
/// members that are left out.
type Key = (Origin, Option<(u16, u8)>, BTreeSet<ValidatorIndex>);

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
    waiting: Waiting<Key>,
    /// The run that is leaving, and what each of its shreds has cost.
    sending: Option<(Sending, Costs)>,
    /// It is worked out when the wave first has spare traffic.
    allowed_rate: Option<Rate>,
}

impl RelayQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting() == 0 && self.sending.is_none()
    }

    /// How many shreds have not begun to leave.
    pub(super) fn waiting(&self) -> usize {
        self.waiting.shreds()
    }

    /// Gives up the run that was begun last.
    pub(super) fn drop_newest(&mut self, out: &mut dyn Port) {
        self.waiting.drop_newest(out);
    }

    /// Queues `shred` for its children, but for those that are `served` with it already.
    pub(super) fn push(
        &mut self,
        env: &Env,
        out: &dyn Port,
        wave: Wave,
        shred: VerifiedShred,
        origin: Origin,
        served: BTreeSet<ValidatorIndex>,
    ) {
        let children = wave.trees.children_key(shred.signed_header().number, shred.index());
        let full = out.shreds_in_a_datagram();
        let longest = longest_run_in_datagrams(out.link_rate(env), full);
        // A recipient's budget may have room for only a few datagrams. Those of a lap hold whole shreds.
        let most = match wave.is_spare_traffic(env) {
            true if wave.id.is_later_wave() => longest.min(full * 3 / 4).max(1),
            true => longest.min(full),
            false => longest,
        };
        self.waiting.push(env.now, (origin, children, served), shred, most);
    }

    /// Sends what the link and the budgets allow. Returns when to go on.
    pub(super) fn send_due(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        wave: Wave,
        purse: &Purse,
        pause: &mut Pause,
    ) -> Time {
        self.waiting.drop_stale(env.now, out);
        let priority = wave.priority(env);
        let claim = (wave.is_spare_traffic(env) && !self.is_empty()).then(|| {
            let rate = || allowed_rate(env, purse.compute, wave.slot, wave.me);
            wave.claim(env, *self.allowed_rate.get_or_insert_with(rate))
        });
        loop {
            while let Some((sending, costs)) = &mut self.sending
                && let Some((child, run)) = sending.next(env.now)
            {
                if let Some(go_on) = out.link_busy_until(env, priority) {
                    return go_on;
                } else if claim
                    .is_none_or(|it| purse.budgets.lock().recipients.admit(env, it, child, run))
                {
                    sending.send_next(env, out, pause);
                } else if wave.id.is_later_wave() {
                    // One recipient must not hold up the others.
                    purse.with_inflow(|it| it.charge(env, costs.map(|_| COST_OF_A_SKIPPED_PACKET)));
                    sending.skip_next();
                } else {
                    // A first wave may only be waiting for its slot to be opened here.
                    return env.now + RETRY_AFTER;
                }
            }
            if let Some((sending, _)) = self.sending.take() {
                sending.finish(out);
            }
            if let Err(go_on) = self.begin_next(env, wave, purse, out.shreds_in_a_datagram()) {
                return go_on;
            }
        }
    }

    /// Charges the oldest run that is due to the slot's budget and begins it, or says when to try again.
    fn begin_next(
        &mut self,
        env: &Env,
        wave: Wave,
        purse: &Purse,
        full: usize,
    ) -> Result<(), Time> {
        let held_until = |group: &Group<Key>| wave.holds_until(env, group, full);
        let is_due = |group: &Group<Key>| held_until(group).is_none();
        let Some(Group { shreds, .. }) = self.waiting.groups().find(|it| is_due(it)) else {
            return Err(self.waiting.groups().filter_map(held_until).min().unwrap_or(Time::NEVER));
        };
        let costs = wave.inflow_costs(env, &shreds[0]);
        purse.with_inflow(|inflow| {
            inflow.is_full_until(env, costs, wave.trees.shreds_per_tree()).map_or(Ok(()), Err)?;
            inflow.charge(env, costs.map(|it| it * shreds.len() as u32));
            Ok::<_, Time>(())
        })?;
        let mut group = self.waiting.take(is_due).expect("it was just found");
        let manner = match group.key.0 {
            Origin::Parent => (wave.id, wave.id.is_later_wave()),
            Origin::RebuiltFromFirstWave => (wave.id, true),
            Origin::RebuiltFromLaterWaves => (RelayMapId::later_wave(0), true),
        };
        let children = children_owed(wave.trees, wave.me, &group.shreds[0]);
        // Nobody sends on a shred that names a lap, so not even a relay needs a second copy of it.
        let mut served = std::mem::take(&mut group.key.2);
        let children = children.filter(|it| match group.key.0 {
            Origin::RebuiltFromLaterWaves => served.insert(it.validator),
            _ => !served.contains(&it.validator),
        });
        self.sending = Some((Sending::new(env, &group, manner, children), costs));
        Ok(())
    }
}

/// What a shred costs a node in each of the duties that it has for it.
#[derive(Clone, Copy)]
struct Costs {
    as_head: Option<Duration>,
    as_relay: Option<Duration>,
}

impl Costs {
    fn map(self, change: impl Fn(Duration) -> Duration) -> Self {
        Self { as_head: self.as_head.map(&change), as_relay: self.as_relay.map(&change) }
    }
}

impl Inflow {
    /// When there will be room for a shred with these costs, of which one tree has so `many`, unless there is now.
    fn is_full_until(&self, env: &Env, costs: Costs, many: u16) -> Option<Time> {
        let full_until = |(cost, budget): (Option<Duration>, RateLimiter)| {
            Some(budget.drains_to(INFLOW_BURST.max(cost? * many.into())))
        };
        let needed = [(costs.as_head, self.as_head), (costs.as_relay, self.as_relay)];
        needed.into_iter().filter_map(full_until).max().filter(|&it| it > env.now)
    }

    fn charge(&mut self, env: &Env, costs: Costs) {
        self.as_head.charge(env.now, costs.as_head.unwrap_or_default());
        self.as_relay.charge(env.now, costs.as_relay.unwrap_or_default());
    }
}

impl Wave<'_> {
    /// Until when `group` waits for shreds that would share its datagrams, which are `full` with so many.
    fn holds_until(&self, env: &Env, group: &Group<Key>, full: usize) -> Option<Time> {
        let Group { key: (origin, ..), shreds, since } = group;
        let wait = if *origin == Origin::Parent { WAIT_FOR_A_BAND } else { WAIT_FOR_REBUILT };
        let may_grow = !shreds.len().is_multiple_of(full)
            && env.now < *since + wait
            // A block of one set has nothing to fill a datagram with, and few shreds to spare.
            && shreds.iter().any(|it| !it.signed_header().last)
            && (*origin != Origin::Parent || self.is_part_of_a_band(shreds));
        may_grow.then_some(*since + wait)
    }

    /// Whether this node is a relay for `shreds`, and one of them lacks the other of its band. A head does not wait for
    /// that, since its relays do.
    fn is_part_of_a_band(&self, shreds: &[VerifiedShred]) -> bool {
        let place = |it: &VerifiedShred| (it.signed_header().number, it.index());
        let lacks_mate = |shred: &VerifiedShred| {
            let (number, index) = place(shred);
            let is_lacking = |mate| shreds.iter().all(|it| place(it) != (number, mate));
            !shred.signed_header().last && self.trees.mate(index).is_some_and(is_lacking)
        };
        let (number, index) = place(&shreds[0]);
        shreds.iter().any(lacks_mate) && !self.trees.tree(number, index).has_head(self.me)
    }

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
        let bare = SHRED_ENVELOPE_BYTES + BareShred::BYTES;
        let bytes = if self.id.is_later_wave() { MAX_DATAGRAM_BYTES } else { bare };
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
