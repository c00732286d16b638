//! How a group of lying relays takes over zones.
//!
//! A leader sorts validators into zones by the positions that they report, and a leaf's relays come
//! from its own zone. So the liars claim to stand in the zones whose honest members they outweigh,
//! cheapest first. There they get most of the duty, and accuse every honest relay.
//!
//! A liar that is a landmark can also move honest validators, by answering them late. That puts the
//! rich ones into zones of their own, which leaves the poor ones cheap to outweigh.
//!
//! Every liar works out the same plan from the script, so they need no messages of their own.

use std::iter::{Sum, repeat_n};
use std::ops::Add;
use std::time::Duration;

use kestrel_protocol::duty::{LARGEST_DIRECT_ZONE, ONE, link_budgets};
use kestrel_protocol::{Bitmap, Cluster, Epoch, LANDMARKS, Position};
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{self, MILLI, Micros};

/// How late a lying landmark answers the validators that it moves away.
pub(crate) const LANDMARK_DELAY: Micros = 200 * MILLI;

/// The distance within which leaders put validators into one zone.
const ZONE_RADIUS_MS: u32 = 14;

/// Leaders dissolve a zone whose relays would be given more than this many times their budgets.
const MOST_OVERLOAD: f64 = 1.5;

/// The liars bring this many times the strength that a zone seems to need, since they can only
/// estimate who will be in it.
const MARGIN: f64 = 1.1;

/// The liars mark out victims for this share of their strength. It cannot be divided exactly.
const USABLE_STRENGTH: f64 = 0.8;

/// A position that is far from every true one.
const NOWHERE: Position = Position([254; LANDMARKS]);

/// What liars bring to a zone, or what it takes to capture one.
#[derive(Clone, Copy, Default)]
struct Strength {
    stake: f64,
    /// The honest members whose relaying the liars' links seem to have room for.
    leaves: f64,
}

impl Strength {
    fn covers(self, needed: Self, times: f64) -> bool {
        self.stake >= times * needed.stake && self.leaves >= times * needed.leaves
    }
}

impl Add for Strength {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { stake: self.stake + other.stake, leaves: self.leaves + other.leaves }
    }
}

impl Sum for Strength {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

/// The honest validators of one zone, as a leader will see it.
struct Zone {
    centre: Position,
    price: Strength,
}

/// What the liars of one epoch say.
pub(crate) struct Plan {
    /// By rank: the position that each liar claims.
    pub positions: Vec<Option<Position>>,
    /// The ranks that all liars accuse, which are all the honest ones.
    pub accused: Bitmap,
    /// Lying landmarks answer the ranks below this one late.
    pub first_poor: usize,
}

impl Plan {
    /// The plan of the nodes for which `lies` holds.
    pub fn new(
        script: &Script,
        cluster: &Cluster,
        epoch: &Epoch,
        lies: impl Fn(usize) -> bool,
    ) -> Self {
        let (members, budgets) = (epoch.members(), link_budgets(cluster, epoch));
        let (liars, honest): (Vec<_>, Vec<_>) =
            (0..members.len()).partition(|&rank| lies(members[rank].index.get()));
        let price = |rank: usize| Strength { stake: members[rank].stake as f64, leaves: 1.0 };
        let strengths = Vec::from_iter(liars.iter().map(|&rank| {
            let served = MOST_OVERLOAD * budgets[rank] as f64 / ONE as f64;
            Strength { leaves: served - 1.0, ..price(rank) }
        }));

        let (together, mut victims) =
            (strengths.iter().copied().sum::<Strength>(), Strength::default());
        let too_rich = honest.iter().rev().find(|&&rank| {
            victims = victims + price(rank);
            !together.covers(victims, 1.0 / USABLE_STRENGTH)
        });
        let first_poor = too_rich.map_or(0, |rank| rank + 1);

        let jitter = time::from_ms(script.scenario.network.jitter_ms);
        let position = |rank: usize| {
            Position::new(epoch.landmarks().iter().map(|landmark| {
                let is_delayed = lies(landmark.get()) && rank < first_poor;
                let delay = jitter + if is_delayed { LANDMARK_DELAY } else { 0 };
                let one_way = script.world.one_way(members[rank].index.get(), landmark.get());
                Some(Duration::from_micros((2 * one_way + delay) as u64))
            }))
        };
        let zones = zones(honest.iter().map(|&rank| (position(rank), price(rank))));
        let mut positions = vec![None; members.len()];
        for (&rank, position) in liars.iter().zip(deal_out(&strengths, zones)) {
            positions[rank] = Some(position);
        }
        Self { positions, accused: honest.into_iter().collect(), first_poor }
    }
}

/// Clusters positions, given by falling stake, in the way that leaders do.
fn zones(validators: impl Iterator<Item = (Position, Strength)>) -> Vec<Zone> {
    let mut zones = Vec::<Zone>::new();
    for (centre, price) in validators {
        let distances = zones.iter_mut().map(|zone| (zone.centre.distance_ms(&centre), zone));
        match distances.min_by_key(|(distance, _)| *distance) {
            Some((distance, zone)) if distance <= Some(ZONE_RADIUS_MS) => {
                zone.price = zone.price + price
            }
            _ => zones.push(Zone { centre, price }),
        }
    }
    zones
}

/// A position for each of the `liars`, which are given by falling stake.
///
/// Each zone that they can afford gets enough of them to outweigh it and to seem able to serve it.
/// Those left over reinforce the captured zones. If there are none, the liars make a zone of their
/// own, in which nobody accuses them, and so they remain heads.
fn deal_out(liars: &[Strength], mut zones: Vec<Zone>) -> Vec<Position> {
    let stake_per_member = |zone: &Zone| zone.price.stake / zone.price.leaves;
    zones.sort_by(|a, b| stake_per_member(a).total_cmp(&stake_per_member(b)));
    let mut free = Vec::from_iter(0..liars.len());
    let (mut positions, mut victims) = (vec![NOWHERE; liars.len()], Vec::new());
    for zone in zones {
        if let Some(squad) = squad(liars, &free, zone.price) {
            squad.iter().for_each(|&liar| positions[liar] = zone.centre);
            free.retain(|liar| !squad.contains(liar));
            victims.extend(repeat_n(zone.centre, zone.price.leaves as usize));
        }
    }
    for (nth, &liar) in free.iter().enumerate() {
        positions[liar] = *victims.get(nth * victims.len() / free.len()).unwrap_or(&NOWHERE);
    }
    positions
}

/// Enough of the `free` liars to capture a zone of this `price`, if there are that many.
fn squad(liars: &[Strength], free: &[usize], price: Strength) -> Option<Vec<usize>> {
    let (mut free, mut squad, mut strength) = (free.to_vec(), Vec::new(), Strength::default());
    // The head itself serves a zone that is no larger than this.
    while !strength.covers(price, MARGIN) || squad.len() <= LARGEST_DIRECT_ZONE {
        // Take the poorest liar that makes up the majority, or else the richest.
        let has_enough = |&liar: &usize| strength.stake + liars[liar].stake >= MARGIN * price.stake;
        let nth = free.partition_point(has_enough).saturating_sub(1);
        strength = strength + liars[*free.get(nth)?];
        squad.push(free.remove(nth));
    }
    Some(squad)
}
