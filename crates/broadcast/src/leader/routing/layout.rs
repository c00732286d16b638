//! Choosing the layout of a lean first wave: how many of the members nearest to the leader are heads, and
//! which zones are small enough for the heads to serve them without relays.
//!
//! Distant heads make shreds cross an ocean twice. Few heads, or many members for them to serve, make shreds
//! queue on the heads' links. Few heads, or few relays in a zone, leave much to be sent again when one of them
//! fails. The leader tries some layouts, and takes the one with the least sum of those three delays.

use std::iter::successors;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::peers::Observation;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::wire::relay_map::{Assignment, RelayMap};
use kestrel_shred::Slot;

use super::rate::MEAN_PACKET_BYTES;
use crate::leader::outlook::Outlook;
use crate::policy::{
    COST_OF_A_FAILED_HEAD, COST_OF_A_FAILED_RELAY, FEWEST_HEADS, FULLEST_LINK,
    LOSS_THAT_DOUBLES_FAILURES, STREAM_QUEUES_ONE_IN,
};
use crate::tree::duty::{Duty, LARGEST_DIRECT_ZONE, ONE};

/// The sizes up to which zones are tried without relays.
const DIRECT_ZONE_SIZES: [usize; 4] = [LARGEST_DIRECT_ZONE, 8, 24, usize::MAX];
/// A link that is still busy when the next block comes delays that one too, and drops packets.
const WEIGHT_OF_OVERRUN: u32 = 4;

pub(super) struct Chooser<'a> {
    pub env: &'a Env,
    pub slot: Slot,
    pub observations: &'a [Observation<'a>],
    pub outlook: Outlook,
    pub loss: f64,
}

impl Chooser<'_> {
    /// Takes from the members of `map` the duty that the best layout does not give them.
    pub(super) fn best_layout(&self, map: &RelayMap) -> RelayMap {
        let round_trip = |rank: usize| self.observations[rank].round_trip.unwrap_or(Duration::MAX);
        let mut heads =
            Vec::from_iter((0..map.members.len()).filter(|&rank| map.members[rank].may_be_head()));
        heads.sort_by_key(|&rank| round_trip(rank));
        let more =
            |&count: &usize| (count < heads.len()).then(|| (count + count / 3).min(heads.len()));

        let (mut best, mut least_delay) = (map.clone(), Duration::MAX);
        for map in self.with_direct_zones(map) {
            for count in successors(Some(FEWEST_HEADS.min(heads.len())), more) {
                let detour = heads[..count].last().map_or(Duration::ZERO, |&rank| round_trip(rank));
                if detour >= least_delay {
                    break;
                }
                let mut layout = map.clone();
                for &rank in &heads[count..] {
                    let member = &mut layout.members[rank];
                    *member = member.with_duty(member.may_relay(), false);
                }
                let duty = Duty::new(&self.env.cluster, self.slot, &layout);
                let delay = detour + self.queueing(&layout, &duty) + self.risk(count, &duty);
                if delay < least_delay {
                    (best, least_delay) = (layout, delay);
                }
            }
        }
        best
    }

    /// Variants of `map` in which ever larger zones have no relays, as far as the `fanout` setting allows.
    fn with_direct_zones(&self, map: &RelayMap) -> impl Iterator<Item = RelayMap> {
        let mut sizes = [0; Assignment::ZONES];
        map.members.iter().filter_map(|member| member.zone()).for_each(|zone| sizes[zone] += 1);
        let mut options = Vec::from(
            DIRECT_ZONE_SIZES
                .map(|limit| (limit, sizes.iter().filter(|&&size| size <= limit).sum::<usize>())),
        );
        options.retain(|&(limit, served)| {
            limit == LARGEST_DIRECT_ZONE || !self.env.cluster.settings().uses_relays(served.max(1))
        });
        options.dedup_by_key(|&mut (_, served)| served);
        options.into_iter().map(move |(limit, _)| {
            let assign = |member: &Assignment| {
                let has_relays = member.zone().is_some_and(|zone| sizes[zone] > limit);
                member.with_duty(member.may_relay() && has_relays, member.may_be_head())
            };
            RelayMap { shape: map.shape, members: map.members.iter().map(assign).collect() }
        })
    }

    /// How long the end of the block would wait for the busiest link.
    fn queueing(&self, layout: &RelayMap, duty: &Duty) -> Duration {
        let (cluster, outlook) = (&self.env.cluster, self.outlook);
        let epoch = cluster.epoch(self.slot);
        let rates = epoch.members().iter().zip(&duty.load).zip(&layout.members).filter_map(
            |((member, &load), assigned)| {
                Some(
                    Rate::mbit(assigned.carries().limit(epoch.credible_link(member))?.into())
                        .times(ONE as f64 / load.max(1) as f64),
                )
            },
        );
        let Some(slowest) = rates.min() else { return Duration::ZERO };
        let time_for = |bytes: usize| {
            let sets = bytes as f64 / cluster.settings().coding.set_bytes() as f64;
            slowest.time_for(
                (sets * f64::from(layout.shape.shreds_per_set)) as usize * MEAN_PACKET_BYTES,
            )
        };
        let share_of_slot = cluster.clock().slot_len.mul_f64(FULLEST_LINK);
        let overrun = |bytes: usize| time_for(bytes).saturating_sub(share_of_slot);
        let overrun =
            overrun(outlook.likely_bytes) + overrun(outlook.most_bytes) / Outlook::LARGER_ONE_IN;
        let parts = if outlook.comes_whole { 1 } else { STREAM_QUEUES_ONE_IN as u32 };
        time_for(outlook.likely_bytes) / parts + overrun * WEIGHT_OF_OVERRUN
    }

    /// The delay that it is worth to depend less on any one head, and on any one relay. Loss comes in runs
    /// that strike one sender at a time, so it counts as failure too.
    fn risk(&self, heads: usize, duty: &Duty) -> Duration {
        let with_relays = duty.zones.iter().filter(|zone| zone.leaves() > 0);
        let relay_share = with_relays.map(|zone| 1.0 / zone.members as f64).fold(0.0, f64::max);
        let delay = COST_OF_A_FAILED_HEAD / heads.max(1) as u32
            + COST_OF_A_FAILED_RELAY.mul_f64(relay_share);
        delay.mul_f64(1.0 + self.loss / LOSS_THAT_DOUBLES_FAILURES)
    }
}
