//! The shreds of one wave that wait for their turn on this node's link.
//!
//! Two rules keep a leader from spoiling any slot but its own. The link goes first to the running
//! slot's first wave, then to those of its neighbours, and last to everything else. And a slot's
//! shreds may reach a leaf no faster than its link can take them. No single relay sees that rate,
//! but each knows its share of a leaf's shreds, and so holds itself to that share of the rate.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_shred::{BareShred, Slot, VerifiedShred};

use super::forward::packets_owed;
use crate::cluster::epoch::ValidatorIndex;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::{Outputs, Priority};
use crate::rate_limiter::RateLimiter;
use crate::time::{Time, ms};
use crate::tree::duty::ONE;
use crate::tree::{WaveTrees, pace};
use crate::wire::packet::MAX_DATAGRAM_BYTES;
use crate::wire::relay_map::RelayMapId;

/// An honest first wave has reached every relay this long after its slot.
const FIRST_WAVE_TRAVEL_TIME: Duration = ms(300);

/// An honest first wave reaches no relay earlier than this before its slot, by the relay's clock.
const LARGEST_CLOCK_ERROR: Duration = ms(400);

/// How far a slot's shreds may run ahead of its rate.
const INFLOW_BURST: Duration = ms(100);

/// What a shred counts for at most. Otherwise one rare duty would hold up a relay's common ones.
const LARGEST_INFLOW_COST: Duration = ms(50);

/// A leader could sign each node a map of its own, in which that node has all the duty. So once the
/// first wave should be over, a node believes no more than this many times its share of the stake, or
/// of the keys if that is more.
const MOST_CREDIBLE_DUTY: f64 = 2.0;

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
    /// How many of its packets have been sent.
    sent: usize,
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
        self.waiting.push_back(Waiting { shred, since: env.now, origin, sent: 0 });
    }

    /// Sends what the link and the slot's `inflow` allow. Returns when to go on.
    pub(super) fn send_due(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        wave: Wave,
        inflow: &mut RateLimiter,
    ) -> Time {
        while self.waiting.pop_front_if(|oldest| env.now > oldest.since + LONGEST_WAIT).is_some() {
            out.count(Counter::UnrelayedShreds);
        }
        let priority = wave.priority(env);
        while let Some(Waiting { shred, origin, sent, .. }) = self.waiting.front_mut() {
            if *sent == 0 && inflow.backlog(env.now) > INFLOW_BURST {
                return inflow.drains_to(INFLOW_BURST);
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
                if *sent == 0 {
                    inflow.charge(env.now, wave.inflow_cost(env, shred));
                }
                match *origin != Origin::Parent || wave.id.is_later_wave() {
                    true => out.send_bulk(env, child, body),
                    false => out.send(env, child, body),
                }
                *sent += 1;
            }
            self.waiting.pop_front();
        }
        Time::NEVER
    }
}

impl Wave<'_> {
    fn priority(&self, env: &Env) -> Priority {
        if self.is_spare_traffic(env) {
            Priority::Spare
        } else if self.is_running(env) {
            Priority::RunningSlot
        } else {
            Priority::NeighbouringSlot
        }
    }

    /// Whether the slot has begun and not ended, by this node's clock.
    fn is_running(&self, env: &Env) -> bool {
        (env.schedule().start(self.slot)..env.schedule().end(self.slot)).contains(&env.now)
    }

    /// Whether this is a later wave, or a first wave at a time when no honest one is under way.
    fn is_spare_traffic(&self, env: &Env) -> bool {
        self.id.is_later_wave()
            || env.now >= env.schedule().end(self.slot) + FIRST_WAVE_TRAVEL_TIME
            || env.now + LARGEST_CLOCK_ERROR < env.schedule().start(self.slot)
    }

    /// How long a leaf's link is busy with this slot, if every relay does as much as this node does
    /// by relaying `shred`.
    fn inflow_cost(&self, env: &Env, shred: &VerifiedShred) -> Duration {
        let (duty, cluster) = (self.trees.duty(), &env.cluster);
        let rank = cluster.epoch(self.slot).rank(self.me).expect("only members have duty");
        let tree = self.trees.tree(shred.signed_header().number, shred.index());
        let copies = if self.trees.shape().twice_to_relays { 2.0 } else { 1.0 };
        // A head that is also a relay serves leaves, and is held to what a relay may send them.
        let (chance, audience) = match tree.serves_leaves(self.me) {
            true => (duty.relay_chance[rank], 1.0),
            false => (duty.head_chance[rank], duty.share_served_by_heads() * copies),
        };
        let rate = match self.is_running(env) {
            true => pace::common_link(cluster, self.slot),
            false => pace::spare_rate(cluster, self.slot),
        };
        let mut chance = chance as f64 / ONE as f64;
        if self.is_spare_traffic(env) {
            let epoch = cluster.epoch(self.slot);
            let by_stake = epoch.members()[rank].stake as f64 / epoch.total_stake() as f64;
            chance =
                chance.min(MOST_CREDIBLE_DUTY * by_stake.max(1.0 / epoch.staked().len() as f64));
        }
        let bytes = if self.id.is_later_wave() { MAX_DATAGRAM_BYTES } else { BareShred::BYTES };
        let seconds = rate.time_for(bytes).as_secs_f64() * audience / chance;
        Duration::from_secs_f64(seconds.min(LARGEST_INFLOW_COST.as_secs_f64()))
    }
}
