//! The members to which a leader sends a block, and the rule for who is sent more of it (L3).
//!
//! A member is sent a *round* of further shreds of a set that it has not acknowledged when
//!
//! 1. it is overdue with that set; or
//! 2. more than a minority has been overdue at once, since the distant members will then be short too; or
//! 3. the promise's second is running out, so that as a *last resort* the leader waits for no answer.
//!
//! A member that has answered nothing for some seconds is most likely dead, but the leader's path to it may
//! merely be broken. It is sent one round as a last resort, or a few of a small block. If the spare rate is scarce
//! that takes longer than the last resort lasts, and so begins as soon as the first wave has ended.

use std::cmp::Reverse;
use std::time::Duration;

use kestrel_link::cluster::epoch::{Epoch, weighted_quantile};
use kestrel_link::io::env::Env;
use kestrel_link::peers::{Observation, Peers};
use kestrel_link::time::Time;
use kestrel_shred::Slot;

use super::first_wave::SentSet;
use super::progress::{Moment, Progress, shreds_for};
use crate::feedback::acks::partial_ack_period;
use crate::feedback::outcome::SlotOutcome;
use crate::policy::{HANDLING_TIME, LAST_RESORT_AFTER, MINORITY, UNKNOWN_ROUND_TRIP};
use crate::tree::WaveTrees;

/// A set is rebuilt without the shreds of its farthest heads, if they have one in this many.
const FAR_HEADS_ONE_IN: u128 = 8;
/// A set makes three hops and its acknowledgement one, and each may wait in a queue.
const HOPS: u32 = 4;
/// In the last resort, members that are down are not put off by a wave that has this share of the sets anyway.
const MOST_SETS: f64 = 0.7;

/// Who needs more shreds now, and of which sets.
pub(super) struct Demand {
    /// Their ranks, rising.
    pub ranks: Vec<usize>,
    /// By set number.
    pub sets: Vec<bool>,
    pub urgency: Urgency,
}

/// How a slot's waves rank against the leader's others, the most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::leader) enum Urgency {
    /// The first wave has failed widely, and a member that is up has said that it is short of the block.
    Urgent,
    Usual,
    /// The spare rate is scarce, and only members that are down lack the block.
    Low,
    /// The later waves of the slot's own block are over.
    Ancestor,
}

pub(in crate::leader) struct Audience {
    pub(super) slot: Slot,
    /// Both by rank.
    pub(in crate::leader) progress: Vec<Progress>,
    pub(super) demoted: Vec<bool>,
    /// The round trip to the first wave's farther heads, by which its paths may be longer than the direct one.
    detour: Duration,
    /// The pace of the later waves.
    pub(in crate::leader) time_per_shred: Duration,
    /// Both are [`Time::NEVER`] until then.
    pub(in crate::leader) first_wave_ended: Time,
    pub(in crate::leader) last_byte_at: Time,
    /// Whether more than a minority has been overdue at once.
    pub(in crate::leader) has_failed_widely: bool,
}

impl Audience {
    pub(in crate::leader) fn new(
        env: &Env,
        peers: &Peers,
        first_wave: &WaveTrees,
        demoted: Vec<bool>,
        time_per_shred: Duration,
    ) -> Self {
        let epoch = env.cluster.epoch(first_wave.slot());
        let members = epoch.members();
        let heads = members.iter().zip(&first_wave.duty().head_chance);
        let farthest_first = heads
            .filter_map(|(head, &chance)| Some((Reverse(peers.round_trip(head.index)?), chance)));
        let detour = weighted_quantile(farthest_first, FAR_HEADS_ONE_IN);
        // The caps on duty can give attackers over an eighth of the heads, and they can answer as late as they like.
        let by_voice = members.iter().enumerate().filter_map(|(rank, member)| {
            let voice = (epoch.voice(rank) * f64::from(u32::MAX)) as u64;
            Some((Reverse(peers.round_trip(member.index)?), voice))
        });
        let detour = detour.max(weighted_quantile(by_voice, MINORITY.recip() as u128));
        Self {
            slot: first_wave.slot(),
            progress: vec![Progress::default(); members.len()],
            demoted,
            time_per_shred,
            detour: detour.map_or(Duration::ZERO, |Reverse(round_trip)| round_trip),
            first_wave_ended: Time::NEVER,
            last_byte_at: Time::NEVER,
            has_failed_widely: false,
        }
    }

    pub(super) fn is_last_resort(&self, now: Time) -> bool {
        now >= self.first_wave_ended.max(self.last_byte_at + LAST_RESORT_AFTER)
    }

    /// Compares the acknowledgements with the `sets` that have been sent. Only members for which
    /// `is_reachable` holds, and whose links have room, are in the answer.
    pub(super) fn review(
        &mut self,
        env: &Env,
        observations: &[Observation],
        sets: &[SentSet],
        is_reachable: impl Fn(usize) -> bool,
    ) -> Demand {
        let epoch = env.cluster.epoch(self.slot);
        let others =
            (0..observations.len()).filter(|&rank| Some(epoch.members()[rank].index) != env.me);
        let round = sets.iter().map(|set| shreds_for(set.coded.header().shape.data() / 2));
        let is_scarce = round.sum::<usize>() > budget(env, self.time_per_shred);
        let moment = self.moments(env, epoch, observations, is_scarce);

        let mut overdue_voice = 0.0;
        for rank in others.clone() {
            self.progress[rank].note_returning(observations[rank].is_returning);
            if self.progress[rank].review(moment(rank), sets) && !self.demoted[rank] {
                overdue_voice += epoch.voice(rank);
            }
        }
        self.has_failed_widely |= overdue_voice > MINORITY;

        // A wave brings all its recipients the sets that any of them lacks, and a dead member lacks them all.
        // So if the spare rate is too low for a round of those, the members that are up choose the sets.
        let is_rationed = is_scarce && {
            let up = others.clone().filter(|&rank| observations[rank].is_up);
            let chosen = self.due_sets(up, &moment, sets).1.into_iter().filter(|&it| it).count();
            let is_most = chosen as f64 >= MOST_SETS * sets.len() as f64;
            chosen > 0 && !(is_most && self.is_last_resort(env.now))
        };
        let is_put_off = |rank: usize| is_rationed && !observations[rank].is_up;
        let reachable = others
            .clone()
            .filter(|&rank| is_reachable(rank) && self.progress[rank].room(env.now) > 0);
        let (due, wanted) =
            self.due_sets(reachable.clone().filter(|&rank| !is_put_off(rank)), &moment, sets);
        // The near members' acknowledgements tell what the distant ones need, so those are sent the same. So is a member
        // that has only just fallen silent, or is put off: that costs the leader nothing, and a round of its own would.
        let shares = |rank: usize| {
            let (progress, mut moment) = (&self.progress[rank], moment(rank));
            moment.is_up |= observations[rank].was_up;
            moment.is_last_resort |= is_put_off(rank);
            let may_share =
                |number: usize| wanted[number] && progress.may_have_more(moment, sets, number);
            (self.has_failed_widely || is_put_off(rank))
                && progress.lacking(sets.len()).any(may_share)
        };
        let ranks =
            Vec::from_iter(reachable.filter(|&it| due.binary_search(&it).is_ok() || shares(it)));
        let is_known_short =
            |&rank: &usize| observations[rank].is_up && self.progress[rank].ack.is_some();
        let mut short = others.filter(|&it| self.progress[it].lacking(sets.len()).next().is_some());
        let urgency = if self.has_failed_widely && ranks.iter().any(is_known_short) {
            Urgency::Urgent
        } else if is_scarce && short.all(|rank| !observations[rank].is_up) {
            Urgency::Low
        } else {
            Urgency::Usual
        };
        Demand { urgency, ranks, sets: wanted }
    }

    /// Those of `ranks` that are due a round, and by number the sets of which any is.
    fn due_sets(
        &self,
        ranks: impl Iterator<Item = usize>,
        moment: impl Fn(usize) -> Moment,
        sets: &[SentSet],
    ) -> (Vec<usize>, Vec<bool>) {
        let mut wanted = vec![false; sets.len()];
        let ranks = Vec::from_iter(ranks.filter(|&rank| {
            let lacking = self.progress[rank].lacking(sets.len());
            let due = lacking.filter(|&number| self.is_due(rank, moment(rank), sets, number));
            due.inspect(|&number| wanted[number] = true).count() > 0
        }));
        (ranks, wanted)
    }

    /// How the waves of a block with this many `sets` went, by the word of the members that acknowledged any of it.
    pub(in crate::leader) fn outcome(&self, env: &Env, sets: usize) -> Option<SlotOutcome> {
        let has_all = |rank: usize| Some(self.progress[rank].ack.as_ref()?.has_all(sets));
        Some(SlotOutcome::of_own_slot(self.slot, env.cluster.epoch(self.slot).median(has_all)?))
    }

    /// Whether the member of this rank is to be sent more of a set that it lacks.
    fn is_due(&self, rank: usize, moment: Moment, sets: &[SentSet], number: usize) -> bool {
        let (progress, sent_at) = (&self.progress[rank], sets[number].sent_at);
        let is_short = moment.is_last_resort
            || self.has_failed_widely
            || progress.has_had_time(moment, sent_at);
        is_short
            && sent_at != Time::NEVER
            && progress.may_have_more(moment, sets, number)
            && progress.served(number).in_round() < progress.need(moment, sets, number)
    }

    /// Gives, for each rank, the delays by which that member is judged now.
    fn moments<'a>(
        &self,
        env: &Env,
        epoch: &Epoch,
        observations: &'a [Observation],
        is_scarce: bool,
    ) -> impl Fn(usize) -> Moment + use<'a> {
        let queueing = HOPS * epoch.median(|rank| observations[rank].queueing).unwrap_or_default();
        let detour = self.detour;
        let allowance = queueing + HANDLING_TIME;
        let (now, ack_period, first_wave_ended) =
            (env.now, partial_ack_period(env), self.first_wave_ended);
        let (is_last_resort, budget) = (self.is_last_resort(now), budget(env, self.time_per_shred));
        move |rank| {
            let Observation { is_up, was_up, round_trip, .. } = observations[rank];
            let is_last_resort =
                is_last_resort || (is_scarce && now >= first_wave_ended && !is_up && !was_up);
            let is_up = is_up || (is_last_resort && was_up);
            let direct = round_trip.unwrap_or(UNKNOWN_ROUND_TRIP);
            // The way through a head and back takes between the longer of the two round trips and their sum.
            let delay = direct.max(detour) + direct.min(detour) / 2 + allowance;
            Moment { now, is_last_resort, budget, is_up, delay, ack_period, first_wave_ended }
        }
    }
}

/// The last resort stops once the later waves of a slot have sent a member this many shreds of sets that it has
/// not acknowledged, which is what its link has spare in one slot. Loss may be the work of a full link, and more would
/// then make it worse.
pub(in crate::leader) fn budget(env: &Env, time_per_shred: Duration) -> usize {
    let time = env.cluster.clock().slot_len.max(LAST_RESORT_AFTER);
    time.div_duration_f64(time_per_shred) as usize
}
