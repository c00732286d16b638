//! The later waves: more shreds for whoever has not acknowledged the block (L3).
//!
//! Silence means "send". An acknowledgement can only take a node, or a set, out of a wave, so if all
//! of them were lost, every wave would still be sent, and no later. The waves begin with the indices
//! that the first wave left out, and then go round the set again. Together they are enough for a
//! node that has nothing at all.
//!
//! Loss may be the work of a full link, so these waves use only spare capacity: they are paced to
//! what the common link has left, have a fixed budget, and yield to all other traffic.

use std::time::Duration;

use kestrel_shred::Slot;

use super::batch::{Destination, Run, SendBatch};
use super::first_wave::SentSet;
use super::spare_capacity::{PACKET_BYTES, Planning, SpareCapacityQueue, time_per_shred};
use crate::feedback::acks::partial_ack_period;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::leader::liveness::probes::{Liveness, Observation};
use crate::leader::routing;
use crate::rate_limiter::RateLimiter;
use crate::time::{Time, ms};
use crate::wire::relay_map::RelayMapId;

/// One wave of the schedule.
struct Step {
    /// When it starts, after the first wave has ended.
    after: Duration,
    /// How many eighths of each set's shreds it sends.
    eighths: usize,
    /// Whether it leaves out the nodes whose acknowledgement could still be on its way.
    waits_for_distant: bool,
}

const SCHEDULE: [Step; RelayMapId::LATER_WAVES.len()] = [
    Step { after: ms(150), eighths: 2, waits_for_distant: true },
    Step { after: ms(280), eighths: 2, waits_for_distant: true },
    Step { after: ms(410), eighths: 3, waits_for_distant: false },
    Step { after: ms(540), eighths: 3, waits_for_distant: false },
];

/// A wave sends at least this many shreds of a set, or all of them. Luck does not even out in fewer.
const FEWEST_SHREDS: usize = 32;

/// An acknowledgement is overdue this much later than the round trip.
const ACK_DELAY: Duration = ms(70);

/// If this share of the acknowledgements that are due has not come, the first wave has failed
/// widely. Then the waves go to everyone who has not acknowledged, one straight after another.
const WIDE_FAILURE: f64 = 0.15;

/// The waves also follow one another at once if more than one node in this many has acknowledged nothing.
const STARVED_ONE_IN: usize = 100;

/// Going through heads costs the leader about as much as serving this many nodes itself.
const COST_OF_TREES: usize = 3;

/// The leader serves nodes one after another, which may take only this much longer than heads would.
/// Otherwise a few nodes that lack a whole block would hold up the next slot's later waves.
const LONGEST_EXTRA_FOR_DIRECT: Duration = ms(40);

/// A wave is sent to its heads twice if that takes the leader's link no longer than this. For urgent
/// waves the limit is lower, because the next wave's fresh indices are already waiting for the link.
const LONGEST_WAVE_SENT_TWICE: Duration = ms(100);
const LONGEST_URGENT_WAVE_SENT_TWICE: Duration = ms(40);

/// Holds one block's sets.
pub(in crate::leader) struct LaterWaves {
    slot: Slot,
    sets: Vec<SentSet>,
    first_wave_ended: Time,
    /// The place in [`SCHEDULE`] of the next wave.
    next: usize,
    has_failed_widely: bool,
    /// Whether each wave follows the last at once, since some nodes will need all of them.
    is_urgent: bool,
    /// The shreds that may still be sent to any one node.
    budget: usize,
    queue: SpareCapacityQueue,
}

impl LaterWaves {
    pub(in crate::leader) fn new(env: &Env, slot: Slot, sets: Vec<SentSet>) -> Self {
        Self {
            slot,
            sets,
            first_wave_ended: env.now,
            next: if env.cluster.settings().later_waves { 0 } else { SCHEDULE.len() },
            has_failed_widely: false,
            is_urgent: false,
            budget: budget(env, slot),
            queue: SpareCapacityQueue::default(),
        }
    }

    /// Plans and sends whatever is due. Returns when to go on, unless the last wave has been sent.
    pub(in crate::leader) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        limiter: &mut RateLimiter,
        planning: &mut Planning,
    ) -> Option<Time> {
        loop {
            if let Some(go_on) = self.queue.send(env, out, self.slot, limiter) {
                return Some(go_on);
            }
            let due = self.first_wave_ended + SCHEDULE.get(self.next)?.after;
            if env.now < due && !self.is_urgent {
                return Some(due);
            }
            self.plan_next(env, out, planning);
            self.next += 1;
        }
    }

    fn plan_next(&mut self, env: &Env, out: &mut Outputs, planning: &mut Planning) {
        let (epoch, acks) = (env.cluster.epoch(self.slot), planning.acks);
        let observations = planning.probes.observations(env.now, epoch);
        let ranks = self.recipients(env, &observations, planning);
        let recipients = Vec::from_iter(ranks.iter().map(|&rank| epoch.members()[rank].index));
        let lacked_by = |set| recipients.iter().filter(|&&it| acks.lacks(it, set)).count();
        let demand = Vec::from_iter((0..self.sets.len()).map(|set| (set, lacked_by(set))));
        let lacked =
            Vec::from_iter(demand.iter().filter(|(_, nodes)| *nodes > 0).map(|(set, _)| *set));
        let runs = self.take_runs(&lacked);
        let shreds: usize = runs.iter().map(|run| run.count).sum();
        if shreds == 0 {
            return;
        }
        out.count(Counter::LaterWaves);
        out.count_many(Counter::LaterWaveRecipients, recipients.len());

        let copies: usize = demand.iter().map(|(_, nodes)| nodes).sum();
        let extra_shreds = shreds * (copies - lacked.len()) / lacked.len();
        let is_cheap = copies <= COST_OF_TREES * lacked.len()
            && time_per_shred(env, self.slot) * extra_shreds as u32 <= LONGEST_EXTRA_FOR_DIRECT;
        if is_cheap {
            for to in recipients {
                let own = runs.iter().filter(|run| acks.lacks(to, run.set.header().number.into()));
                self.queue.batches.push_back(SendBatch::new(
                    own.cloned().collect(),
                    Destination::Validator(to),
                    false,
                ));
            }
        } else {
            let avoided = goes_by_stake(self.next).then_some(planning.demoted);
            let is_recipient = |rank| ranks.binary_search(&rank).is_ok();
            let map = routing::later_wave_map(&observations, avoided, is_recipient);
            let wave = (self.slot, RelayMapId::LATER_WAVES[self.next]);
            let trees = self.queue.announce(env, out, planning, wave, &map);
            let twice = is_sent_twice(env, shreds, self.is_urgent);
            self.queue.batches.push_back(SendBatch::new(runs, trees, twice));
        }
    }

    /// The ranks to which the next wave goes, rising.
    fn recipients(
        &mut self,
        env: &Env,
        observations: &[Observation],
        planning: &Planning,
    ) -> Vec<usize> {
        let Planning { acks, demoted, .. } = planning;
        let members = env.cluster.epoch(self.slot).members();
        let is_audible = |&rank: &usize| {
            observations[rank].liveness != Liveness::Silent && Some(members[rank].index) != env.me
        };
        let is_due = |&rank: &usize| {
            let round_trip = observations[rank].round_trip.unwrap_or_default();
            env.now >= self.first_wave_ended + round_trip + ACK_DELAY
        };
        let is_unfinished = |&rank: &usize| {
            acks.get(members[rank].index).is_none_or(|ack| !ack.has_all(self.sets.len()))
        };
        // A distant node's last word may still be on its way, but its earlier ones should have come.
        let is_behind = |&rank: &usize| {
            let delay = observations[rank].round_trip.unwrap_or_default() + partial_ack_period(env);
            let old_sets =
                self.sets.iter().take_while(|set| env.now >= set.sent_at + delay + ACK_DELAY);
            (0..old_sets.count()).any(|set| acks.lacks(members[rank].index, set))
        };
        let all = (0..members.len()).filter(is_audible);
        let due = all.clone().filter(is_due);

        // Nodes that have died or been demoted say nothing of how the first wave went.
        let is_up = |&rank: &usize| {
            observations[rank].liveness == Liveness::Up && demoted.get(rank) != Some(&true)
        };
        let failed = due.clone().filter(is_unfinished).filter(is_up).count();
        let is_wide = failed > COST_OF_TREES
            && failed as f64 > WIDE_FAILURE * due.filter(is_up).count() as f64;
        let waits = SCHEDULE[self.next].waits_for_distant && !is_wide && !self.has_failed_widely;
        let is_overdue = |rank: &usize| !waits || is_due(rank) || is_behind(rank);
        let recipients = Vec::from_iter(all.filter(is_unfinished).filter(is_overdue));
        let has_nothing = |&rank: &usize| acks.get(members[rank].index).is_none();
        let starved = recipients.iter().copied().filter(has_nothing).filter(is_up).count();
        self.has_failed_widely |= is_wide;
        self.is_urgent |= is_wide || starved > COST_OF_TREES.max(members.len() / STARVED_ONE_IN);
        recipients
    }

    /// The next indices of each of these sets, as many as the schedule and the budget allow.
    fn take_runs(&mut self, numbers: &[usize]) -> Vec<Run> {
        let affordable = self.budget / numbers.len().max(1);
        let runs = numbers.iter().map(|&number| {
            let set = &mut self.sets[number];
            let (first, total) = (set.indices_sent, set.coded.header().shape.total());
            let count = scheduled_shreds(self.next, total).min(affordable);
            set.indices_sent += count;
            self.budget -= count;
            Run { set: set.coded.clone(), first, count }
        });
        runs.collect()
    }
}

/// How many shreds the wave at this place in the schedule sends, of a set that has `total`.
pub(in crate::leader) fn scheduled_shreds(wave: usize, total: usize) -> usize {
    (total * SCHEDULE[wave].eighths / 8).max(FEWEST_SHREDS).min(total)
}

/// Whether the wave at this place in the schedule draws its heads by stake, or equally from all keys.
pub(in crate::leader) fn goes_by_stake(wave: usize) -> bool {
    wave.is_multiple_of(2)
}

/// How many shreds all the later waves of `slot` may send to any one node.
pub(in crate::leader) fn budget(env: &Env, slot: Slot) -> usize {
    env.cluster.clock().slot_len.max(ms(400)).div_duration_f64(time_per_shred(env, slot)) as usize
}

/// Whether a wave of this many shreds is sent twice to its heads.
pub(in crate::leader) fn is_sent_twice(env: &Env, shreds: usize, is_urgent: bool) -> bool {
    let longest = if is_urgent { LONGEST_URGENT_WAVE_SENT_TWICE } else { LONGEST_WAVE_SENT_TWICE };
    env.link_rate.time_for(2 * shreds * PACKET_BYTES) <= longest
}
