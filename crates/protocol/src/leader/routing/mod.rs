//! Choosing the relay map of each wave, from what the probes have shown.
//!
//! The first wave is optimistic: its heads are near the leader, each leaf's relay is in the leaf's
//! own zone, and it sends only as many shreds as seem needed. The promise does not rest on any of
//! that. It rests on the later waves, whose heads are drawn from the whole world and serve their
//! recipients themselves, so that no region and no single layer of relays can stop them.

pub(super) mod rate;
mod votes;
mod zones;

use std::time::Duration;

use kestrel_shred::Slot;

use self::rate::Path;
use self::zones::{Evidence, Zoning};
use super::liveness::probes::{Liveness, Observation, Probes};
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::ms;
use crate::tree::duty::{Capacity, ONE, link_budgets};
use crate::tree::{default_map, fewest_relays};
use crate::wire::relay_map::{Assignment, RelayMap, WaveShape};

/// Heads are taken on, nearest first, until together they have room for this share of the duty.
/// The excess lets stake still decide among them.
const HEAD_ROOM: f64 = 1.125;

/// To keep its heads near, a leader may fill this much of their links, and raise their caps
/// by this factor.
const FULL_LINK_PERCENT: f64 = 80.0;
const MOST_HEADROOM: f64 = 4.0;

/// Heads whose round trip is only this much longer are taken on to spare the nearer ones' links.
const HARMLESS_DETOUR: Duration = ms(10);

/// A head sends twice to its relays only if each serves at least this many leaves.
const LEAVES_WORTH_A_SECOND_COPY: usize = 8;

/// How a first wave is to be sent.
pub(super) struct FirstWavePlan {
    pub map: RelayMap,
    /// Whether the leader should send each shred to its head twice, if its link has room.
    pub twice_to_head: bool,
    /// The share of packets that a hop loses, if that is known.
    pub loss: Option<f64>,
    /// By rank: the validators that the whole cluster has voted out.
    pub demoted: Vec<bool>,
}

impl FirstWavePlan {
    /// The plan that goes with [`default_map`].
    pub(super) fn without_measurements(env: &Env, slot: Slot) -> Self {
        let (map, twice_to_head) =
            (default_map(&env.cluster, slot), env.cluster.settings().second_copy);
        Self { map, twice_to_head, loss: None, demoted: Vec::new() }
    }

    pub(super) fn count(&self, out: &mut Outputs) {
        let members = self.map.members.iter();
        let silent = members.clone().filter(|member| member.zone().is_none()).count();
        out.count_many(Counter::SilentAddresses, silent);
        out.count_many(
            Counter::ValidatorsWithoutDuty,
            members.filter(|it| !it.may_relay()).count(),
        );
        out.count_many(Counter::RelaysDemoted, self.demoted.iter().filter(|&&it| it).count());
    }
}

/// Plans the first wave of `slot`, which this node leads.
pub(super) fn plan_first_wave(
    env: &Env,
    slot: Slot,
    probes: &Probes,
    recent_block_bytes: Option<usize>,
) -> FirstWavePlan {
    let observations = probes.observations(env.now, env.cluster.epoch(slot));
    plan_from_observations(env, slot, probes.loss(env.now), observations, recent_block_bytes)
}

/// Plans the first wave of `slot` for a given loss, and a given observation of each member.
pub(super) fn plan_from_observations(
    env: &Env,
    slot: Slot,
    loss: Option<f64>,
    observations: Vec<Observation>,
    recent_block_bytes: Option<usize>,
) -> FirstWavePlan {
    let (cluster, settings) = (&env.cluster, env.cluster.settings());
    let (epoch, members) = (cluster.epoch(slot), observations.len());
    let (budgets, spared) = (link_budgets(cluster, epoch), spared_ranks(env, slot));
    let (observations, budgets, spared) = (&observations[..], &budgets[..], &spared[..]);
    let evidence = Evidence { epoch, observations, budgets, spared, loss: loss.unwrap_or(0.0) };
    let Zoning { zones, may_relay, demoted, is_troubled } =
        evidence.zoning(settings.uses_zones(members));

    let has_relays = settings.uses_relays(members);
    let relays = if has_relays { fewest_relays(members - 1) } else { members };
    let twice_to_head = settings.second_copy && rate::is_lossy(loss);
    let twice_to_relays = twice_to_head && members >= relays * LEAVES_WORTH_A_SECOND_COPY;
    let path = Path { loss, has_relays, twice_to_head, twice_to_relays, is_troubled };
    let shape = WaveShape {
        relays: relays.try_into().unwrap_or(u16::MAX),
        shreds_per_set: rate::shreds_per_set(env, slot, path, observations, recent_block_bytes)
            as u16,
        twice_to_relays,
        ignores_stake: false,
    };
    let assign = |rank: usize| Assignment::new(zones[rank], may_relay[rank], may_relay[rank]);
    let mut map = RelayMap { shape, members: (0..members).map(assign).collect() };
    if settings.zones {
        keep_nearest_heads(env, slot, observations, &mut map);
    }
    FirstWavePlan { map, twice_to_head, loss, demoted }
}

/// The leader, and the next leader, which needs its link while this block's end is being relayed.
fn spared_ranks(env: &Env, slot: Slot) -> Vec<usize> {
    let leaders = [slot, slot.next()].map(|slot| env.cluster.leader(slot));
    let epoch = env.cluster.epoch(slot);
    let spared = if epoch.staked().len() > 2 { &leaders[..] } else { &leaders[..1] };
    spared.iter().filter_map(|&leader| epoch.rank(leader)).collect()
}

/// Takes on heads, nearest first. Their budgets leave room for a burst, but a leader that is far from
/// most validators gains more by filling its neighbours' links than by reaching across an ocean.
fn keep_nearest_heads(env: &Env, slot: Slot, observations: &[Observation], map: &mut RelayMap) {
    let round_trip = |rank: usize| observations[rank].round_trip.unwrap_or(Duration::MAX);
    let mut heads =
        Vec::from_iter((0..map.members.len()).filter(|&rank| map.members[rank].may_be_head()));
    heads.sort_by_key(|&rank| round_trip(rank));
    let capacity = Capacity::new(&env.cluster, slot, map);
    let share = capacity.largest_share(heads.len().max(1));
    let within_budget = |rank| capacity.head_cap(rank).min(share) as f64;
    // Caps that are too small are all raised alike, and so are as good as their links' headroom.
    let times = FULL_LINK_PERCENT / f64::from(env.cluster.settings().link_cap_percent);
    let within_link = |rank| {
        let headroom =
            capacity.head_limit(rank, times) as f64 / capacity.head_cap(rank).max(1) as f64;
        within_budget(rank) * headroom.min(MOST_HEADROOM)
    };
    // How many of the nearest heads it takes to have room for `duty`.
    let count_for = |duty: f64, room: &dyn Fn(usize) -> f64| {
        let mut sum = 0.0;
        let is_enough = |&rank: &usize| {
            sum += room(rank) / ONE as f64;
            sum >= duty && round_trip(rank) < Duration::MAX
        };
        heads.iter().position(is_enough).map_or(heads.len(), |last| last + 1)
    };
    let Some(&typical) = heads[..count_for(0.5, &within_link)].last() else { return };
    let as_near = heads.partition_point(|&rank| {
        round_trip(rank) - round_trip(typical).min(round_trip(rank)) <= HARMLESS_DETOUR
    });
    let count = count_for(HEAD_ROOM, &within_budget).min(as_near).max(count_for(1.0, &within_link));
    for &rank in &heads[count..] {
        map.members[rank] = Assignment::new(map.members[rank].zone(), true, false);
    }
}

/// The map of a later wave to the members for which `is_recipient` holds.
///
/// There are two kinds of attacker: few keys with much stake, and many keys with little. So the waves
/// take turns. One draws heads by stake and avoids those that were demoted. The next draws them
/// equally from all keys that are up, in case the vote was rigged.
pub(super) fn later_wave_map(
    observations: &[Observation],
    avoided: Option<&[bool]>,
    is_recipient: impl Fn(usize) -> bool,
) -> RelayMap {
    let assign = |(rank, observation): (usize, &Observation)| {
        let is_avoided = avoided.is_some_and(|avoided| avoided.get(rank) == Some(&true));
        let may_be_head = observation.liveness == Liveness::Up && !is_avoided;
        Assignment::new(is_recipient(rank).then_some(0), false, may_be_head)
    };
    let shape =
        WaveShape { relays: u16::MAX, ignores_stake: avoided.is_none(), ..WaveShape::default() };
    RelayMap { shape, members: observations.iter().enumerate().map(assign).collect() }
}
