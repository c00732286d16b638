//! What a leader would send under given conditions, worked out without sending anything.
//!
//! `kestrel plan` builds its model on this. The rate, the heads and everyone's duty come from the
//! code that a real leader runs, so the model follows when that code changes.

use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{Shape, Slot};

use super::liveness::probes::{Liveness, Observation};
use super::routing::{self, FirstWavePlan};
use super::send::first_wave::tail_extra;
use super::send::later_waves::{budget, goes_by_stake, is_sent_twice, scheduled_shreds};
use crate::cluster::Cluster;
use crate::io::compute::Uncached;
use crate::io::env::Env;
use crate::rate_limiter::Rate;
use crate::relay::forward::whole_shred_spacing;
use crate::time::ms;
use crate::tree::duty::Duty;
use crate::wire::relay_map::RelayMapId;

pub use super::send::announcement::MOST_ROUNDS as RELAY_MAP_COPIES;
pub use crate::tree::pace::USABLE_SHARE;

/// What the leader is supposed to know when it plans its waves.
#[derive(Clone, Copy, Debug)]
pub struct Situation<'a> {
    /// The length of this block, and of the recent ones.
    pub block_bytes: usize,
    /// The share of packets that one hop loses.
    pub loss: f64,
    /// By rank: the round trip to each member, or `None` if the member has stopped answering.
    pub round_trips: &'a [Option<Duration>],
}

/// Those of a block's sets that have one shape.
#[derive(Clone, Copy, Debug)]
pub struct Sets {
    /// Their shape.
    pub shape: Shape,
    /// How many such sets the block has.
    pub count: usize,
    /// The share of their shreds that a leaf is sent whole in the first wave. The rest are bare.
    pub whole_share: f64,
}

/// One wave of a block.
#[derive(Clone, Debug)]
pub struct Wave {
    /// Each member's duty in it.
    pub duty: Duty,
    /// How many shreds it sends of each set, for each entry of [`Forecast::sets`].
    pub shreds: [usize; 2],
    /// Whether the leader wants to send each shred twice to its head.
    pub twice_to_head: bool,
    /// Whether a head sends each shred twice to its relays.
    pub twice_to_relays: bool,
}

/// The broadcast of one block, whose bytes reach the leader evenly over its slot.
#[derive(Clone, Debug)]
pub struct Forecast {
    /// The block's length.
    pub block_bytes: usize,
    /// The block's full sets, and then its last set.
    pub sets: [Sets; 2],
    /// The first wave. All recipients are taken to be in one zone.
    pub first_wave: Wave,
    /// The extra shreds that the first wave gives to the block's last full sets, all together.
    pub tail_shreds: usize,
    /// The later waves, if the first wave leaves many nodes short of every set.
    pub later_waves: Vec<Wave>,
}

impl Forecast {
    /// What the leader of `slot` would send, if its link were that of an ordinary validator.
    pub fn new(cluster: &Arc<Cluster>, slot: Slot, situation: Situation) -> Self {
        let (leader, settings) = (*cluster.key(cluster.leader(slot)), cluster.settings());
        let start = cluster.clock().start(slot);
        let mut env = Env::new(start, cluster.clone(), leader, Arc::new(Uncached));
        env.link_rate = cluster
            .epoch(slot)
            .common_link_mbit()
            .map_or(env.link_rate, |mbit| Rate::mbit(mbit.into()));
        let observations = Vec::from_iter(situation.round_trips.iter().map(|&round_trip| {
            let liveness = round_trip.map_or(Liveness::Unresponsive, |_| Liveness::Up);
            Observation { liveness, round_trip, report: None }
        }));

        let (rule, block_bytes) = (settings.coding, situation.block_bytes);
        let last = rule.shape(block_bytes % rule.set_bytes());
        let sets = [(rule.full(), rule.sets(block_bytes) - 1), (last, 1)].map(|(shape, count)| {
            let spacing = if settings.bare_shreds { whole_shred_spacing(shape) } else { 1 };
            Sets { shape, count, whole_share: 1.0 / spacing as f64 }
        });
        let first_wave = first_wave(&env, slot, situation, &observations, last);
        let tail = ms(settings.tail_ms.into()).div_duration_f64(cluster.clock().slot_len).min(1.0);
        let tail_sets = (tail * sets[0].count as f64).round() as usize;
        Self {
            block_bytes,
            sets,
            tail_shreds: tail_sets * tail_extra(rule.full(), first_wave.shreds[0]),
            first_wave,
            later_waves: later_waves(&env, slot, &observations, sets),
        }
    }
}

fn first_wave(
    env: &Env,
    slot: Slot,
    situation: Situation,
    observations: &[Observation],
    last: Shape,
) -> Wave {
    let FirstWavePlan { map, twice_to_head, .. } = if env.cluster.settings().relay_maps {
        let Situation { block_bytes, loss, .. } = situation;
        routing::plan_from_observations(
            env,
            slot,
            Some(loss),
            observations.to_vec(),
            Some(block_bytes),
        )
    } else {
        FirstWavePlan::without_measurements(env, slot)
    };
    Wave {
        duty: Duty::new(&env.cluster, slot, &map),
        shreds: [map.shape.shreds_per_set.into(), last.total()],
        twice_to_head,
        twice_to_relays: map.shape.twice_to_relays,
    }
}

fn later_waves(env: &Env, slot: Slot, observations: &[Observation], sets: [Sets; 2]) -> Vec<Wave> {
    let mut budget = budget(env, slot);
    let count = if env.cluster.settings().later_waves { RelayMapId::LATER_WAVES.len() } else { 0 };
    let waves = (0..count).map(|number| {
        let affordable = budget / (sets[0].count + sets[1].count);
        let shreds = sets.map(|sets| scheduled_shreds(number, sets.shape.total()).min(affordable));
        let all = sets[0].count * shreds[0] + sets[1].count * shreds[1];
        budget -= all;
        let avoided = goes_by_stake(number).then_some(&[][..]);
        let map = routing::later_wave_map(observations, avoided, |_| true);
        Wave {
            duty: Duty::new(&env.cluster, slot, &map),
            shreds,
            twice_to_head: is_sent_twice(env, all, true),
            twice_to_relays: false,
        }
    });
    waves.collect()
}
