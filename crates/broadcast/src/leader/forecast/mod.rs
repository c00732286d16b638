//! What a leader would send under given conditions, worked out without sending anything.
//!
//! `kestrel plan` builds its model on this. The rate, the heads and everyone's duty come from the
//! code that a real leader runs, so the model follows when that code changes.

mod striped;

use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::Cluster;
use kestrel_link::io::compute::Uncached;
use kestrel_link::io::env::Env;
use kestrel_link::peers::Observation;
pub use kestrel_link::policy::USABLE_SHARE;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::ms;
use kestrel_link::wire::feedback::{Position, Report};
use kestrel_link::wire::relay_map::{RelayMap, RelayMapId};
use kestrel_shred::{Shape, Slot};

use super::links::Links;
use super::outlook::Outlook;
use super::routing::FirstWavePlan;
use super::routing::hops::{self, Vantage};
use super::routing::rate::to_full_margin;
use super::send::first_wave::{MOST_TAIL_EXTRA, tail_extra};
use super::send::laps::lap_size;
pub use crate::policy::PARTNERS;
use crate::policy::{LAST_RESORT_AFTER, PARTNERS_TAKE};
use crate::relay::forward::whole_shred_spacing;
use crate::stripes::layout::Layout;
pub use crate::tree::MAPS_PER_LAP;
use crate::tree::certain_shreds;
use crate::tree::duty::Duty;
use crate::tree::{LAPS, lap_map, pace};

/// What the leader is supposed to know when it plans its waves.
#[derive(Clone, Copy, Debug)]
pub struct Situation<'a> {
    /// The length of this block, and of the recent ones.
    pub block_bytes: usize,
    /// The share of packets that one hop loses.
    pub loss: f64,
    /// By rank: the round trip to each member, or `None` if the member has stopped answering.
    pub round_trips: &'a [Option<Duration>],
    /// By rank: the position that each member reports.
    pub positions: &'a [Position],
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
    /// By rank: the chance of being a shred's head, as in a [`Duty`].
    pub head_chance: Vec<u64>,
    /// The same for getting it from its head, as a relay or a carrier.
    pub relay_chance: Vec<u64>,
    /// The same for the copies of each shred that the member sends.
    pub load: Vec<u64>,
    /// By rank: whether the member is in a zone that has relays between the heads and its leaves.
    pub is_behind_relays: Vec<bool>,
    /// How many shreds it sends of each set, for each entry of [`Forecast::sets`].
    pub shreds: [usize; 2],
    /// Whether the leader wants to send each shred twice to its head.
    pub twice_to_head: bool,
    /// Whether a head sends each shred twice to its relays.
    pub twice_to_relays: bool,
}

impl Wave {
    fn new(env: &Env, slot: Slot, map: &RelayMap, shreds: [usize; 2], twice_to_head: bool) -> Self {
        let duty = Duty::new(&env.cluster, slot, map);
        let has_leaves = |zone: usize| duty.zones[zone].leaves() > 0;
        let is_behind_relays =
            map.members.iter().map(|it| it.zone().is_some_and(has_leaves)).collect();
        let twice_to_relays = map.shape.twice_to_relays;
        let Duty { head_chance, relay_chance, load, .. } = duty;
        Self {
            head_chance,
            relay_chance,
            load,
            is_behind_relays,
            shreds,
            twice_to_head,
            twice_to_relays,
        }
    }
}

/// The broadcast of one block, whose bytes reach the leader evenly over its slot.
#[derive(Clone, Debug)]
pub struct Forecast {
    /// The block's length.
    pub block_bytes: usize,
    /// The block's full sets, and then its last set.
    pub sets: [Sets; 2],
    /// The first wave.
    pub first_wave: Wave,
    /// The extra shreds that the first wave gives to the block's last full sets, all together, for their tail and their full margin.
    pub tail_shreds: usize,
    /// A wave for each map of each lap, if the echo stays short of every set for as long as laps last.
    pub laps: Vec<Wave>,
    /// The share of an ordinary link that carriers let all lanes' first waves fill, if they limit that.
    pub carried_share: Option<f64>,
    /// By rank: the bytes that the member would send in the leader's place, if it sent the block in one hop; 0 if it would not.
    pub direct_bytes: Vec<usize>,
}

impl Forecast {
    /// What the leader of `slot` would send, if its link were that of an ordinary validator.
    pub fn new(cluster: &Arc<Cluster>, slot: Slot, situation: Situation) -> Self {
        let (leader, settings) = (*cluster.key(cluster.leader(slot)), cluster.settings());
        let start = cluster.clock().start(cluster.lanes().slot_of(slot));
        let mut env = Env::new(start, cluster.clone(), leader, Arc::new(Uncached));
        env.link_rate = cluster
            .epoch(slot)
            .common_link_mbit()
            .map_or(env.link_rate, |mbit| Rate::mbit(mbit.into()));
        let report = |&position| Report { position, ..Report::default() };
        let reports = Vec::from_iter(situation.positions.iter().map(report));
        let observations = Vec::from_iter(situation.round_trips.iter().zip(&reports).map(
            |(&round_trip, report)| {
                let is_up = round_trip.is_some();
                Observation {
                    is_up,
                    round_trip,
                    queueing: None,
                    spread: None,
                    report: is_up.then_some(report),
                }
            },
        ));

        let (rule, block_bytes) = (settings.coding, situation.block_bytes);
        let last = rule.shape(block_bytes % rule.set_bytes());
        let sets = [(rule.full(), rule.sets(block_bytes) - 1), (last, 1)].map(|(shape, count)| {
            let spacing = if settings.bare_shreds { whole_shred_spacing(shape) } else { 1 };
            Sets { shape, count, whole_share: 1.0 / spacing as f64 }
        });
        let layout =
            cluster.uses_stripes().then(|| Arc::new(Layout::new(cluster, cluster.epoch(slot))));
        let (striped, lap) =
            layout.as_ref().map(|it| striped::waves(&env, it, slot, situation, last)).unzip();
        let first_wave =
            striped.unwrap_or_else(|| first_wave(&env, slot, situation, &observations, last));
        let sets_in_last = |time: Duration| {
            time.div_duration_f64(cluster.clock().slot_len).min(1.0) * sets[0].count as f64
        };
        let lean = first_wave.shreds[0];
        let awaited =
            ((lean as f64 * to_full_margin(settings, lean)) as usize).min(rule.full().total());
        let tail_shreds = sets_in_last(PARTNERS_TAKE) * (awaited - lean) as f64
            + sets_in_last(ms(settings.tail_ms.into())) * tail_extra(rule.full(), awaited) as f64;
        let most_extra = if layout.is_some() {
            MOST_TAIL_EXTRA * (lean * sets[0].count) as f64
        } else {
            f64::INFINITY
        };
        let limited = layout.filter(|it| !it.is_direct() && !cluster.lanes().is_one());
        Self {
            block_bytes,
            sets,
            tail_shreds: tail_shreds.min(most_extra) as usize,
            carried_share: limited
                .map(|it| it.fastest_stream().0 as f64 / pace::common_link(cluster, slot).0 as f64),
            direct_bytes: direct_bytes(&env, slot, situation),
            first_wave,
            laps: laps(&env, slot, situation.loss, sets, lap),
        }
    }
}

/// The shreds of a set of this shape that a lap sends, once this `share` of the first wave is lost.
pub fn lap_for(shape: Shape, share: f64) -> usize {
    lap_size(shape, (shape.data() as f64 * share).ceil() as usize)
}

/// How many lanes have a leader in the epoch of `slot`.
pub fn led_lanes(cluster: &Cluster, slot: Slot) -> usize {
    let epoch = cluster.epoch(slot);
    let listed = Some(epoch.spec().leaders.len()).filter(|&count| count > 0);
    cluster.lanes().count().min(listed.unwrap_or(epoch.staked().len()))
}

fn direct_bytes(env: &Env, slot: Slot, situation: Situation) -> Vec<usize> {
    let Situation { block_bytes, loss, round_trips, .. } = situation;
    let members = env.cluster.epoch(slot).members();
    let heads =
        members.iter().zip(round_trips).filter(|(it, _)| it.stake > 0 && Some(it.index) != env.me);
    let to_heads = hops::farthest_head(heads.filter_map(|(_, &time)| time).collect());
    let outlook = Outlook { comes_whole: false, ..Outlook::of_given(block_bytes) };
    let first_set = block_bytes.min(env.cluster.settings().coding.set_bytes());
    let bytes = hops::wire_bytes(env, loss, block_bytes) * (members.len() - 1);
    let of_link = |mbit: u32| {
        let link = if mbit == 0 { hops::UNKNOWN_LINK } else { Rate::mbit(mbit.into()) };
        let vantage = Vantage { link, loss, to_heads: &|| to_heads };
        bytes * usize::from(hops::is_direct_sooner(env, vantage, slot, outlook, (first_set, true)))
    };
    members.iter().map(|it| of_link(it.link_mbit)).collect()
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
        let most_bytes = env.cluster.max_block_bytes(slot);
        let outlook = Outlook { most_bytes, comes_whole: false, ..Outlook::of_given(block_bytes) };
        FirstWavePlan::new(
            env,
            slot,
            loss,
            observations,
            outlook,
            &Links::declared(env, slot, loss),
        )
    } else {
        FirstWavePlan::without_measurements(env, slot)
    };
    let full = env.cluster.settings().coding.full().data();
    let of_last = certain_shreds(
        map.shape,
        full,
        last.data(),
        env.cluster.settings().coding.sets(situation.block_bytes) == 1,
    )
    .min(last.total());
    Wave::new(env, slot, &map, [map.shape.shreds_per_set.into(), of_last], twice_to_head)
}

/// Laps keep to the spare rate, for the slot and the last resort. One that does not fit is cut short.
fn laps(env: &Env, slot: Slot, loss: f64, sets: [Sets; 2], striped: Option<Wave>) -> Vec<Wave> {
    let time = env.cluster.clock().slot_len + LAST_RESORT_AFTER;
    let shreds = time.div_duration_f64(Links::declared(env, slot, loss).spare_time_per_shred);
    let whole_lap: usize = sets.iter().map(|it| it.count * it.shape.total()).sum();
    let whole_lap = whole_lap * led_lanes(&env.cluster, slot);
    let count = if env.cluster.settings().later_waves { LAPS * MAPS_PER_LAP } else { 0 };
    let wave = |nth| {
        let share = (shreds / whole_lap as f64 - (nth / MAPS_PER_LAP) as f64).clamp(0.0, 1.0);
        let shreds = sets.map(|it| (it.shape.total() as f64 * share) as usize / MAPS_PER_LAP);
        if let Some(lap) = &striped {
            return Wave { shreds, ..lap.clone() };
        }
        let map = lap_map(&env.cluster, slot, RelayMapId::later_wave(nth));
        Wave::new(env, slot, &map, shreds, false)
    };
    (0..count).map(wave).collect()
}
