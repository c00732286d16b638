//! Sorting the members into zones by their reported positions.
//!
//! A position is only a claim, so liars can gather in a zone and starve its honest members. The later
//! waves serve those, and if they are many, the next leaders shift to the safe gear, which has one zone.

use std::iter::repeat_n;

use kestrel_link::peers::Observation;
use kestrel_link::wire::feedback::Position;
use kestrel_link::wire::relay_map::Assignment;

use crate::policy::ZONE_RADIUS_MS;
use crate::tree::duty::{LARGEST_DIRECT_ZONE, ONE};

/// A zone's relays may be given this many times their budgets. A budget is for every shred of the largest block
/// and leaves most of a link free, so even this much usually delays a leaf less than a distant relay would.
const MOST_OVERLOAD: f64 = 3.0;

struct Zone<'a> {
    centre: &'a Position,
    /// Their ranks.
    members: Vec<usize>,
}

/// By rank: the number of each member's zone. `budgets` has the load that each member may be given as a
/// relay, which is 0 if it may not be one.
pub(super) fn by_position(observations: &[Observation], budgets: &[u64]) -> Vec<usize> {
    let mut zones = cluster(observations);
    merge_the_overloaded(budgets, &mut zones);
    let mut numbers = vec![0; observations.len()];
    for (number, zone) in zones.iter().enumerate() {
        zone.members.iter().for_each(|&rank| numbers[rank] = number);
    }
    numbers
}

/// Merges each zone whose relays are too few for its members into the nearest one, smallest first.
fn merge_the_overloaded(budgets: &[u64], zones: &mut Vec<Zone>) {
    // If all the links together are too small, every zone is allowed the same overload.
    let per_member =
        (budgets.iter().map(|&it| it as f64).sum::<f64>() / budgets.len() as f64).min(ONE as f64);
    let is_overloaded = |zone: &Zone| {
        let relays =
            zone.members.iter().map(|&rank| budgets[rank] as f64).filter(|&budget| budget > 0.0);
        let is_short =
            MOST_OVERLOAD * relays.clone().sum::<f64>() < per_member * zone.members.len() as f64;
        zone.members.len() > LARGEST_DIRECT_ZONE
            && (is_short || relays.count() < LARGEST_DIRECT_ZONE)
    };
    zones.sort_by_key(|zone| std::cmp::Reverse(zone.members.len()));
    while zones.len() > 1
        && let Some(number) = zones.iter().rposition(is_overloaded)
    {
        let zone = zones.remove(number);
        let nearest = zones.iter_mut().min_by_key(|other| distance(other, zone.centre));
        nearest.expect("another zone is left").members.extend(zone.members);
    }
}

fn position<'a>(observation: &Observation<'a>) -> Option<&'a Position> {
    let position = &observation.report?.position;
    position.distance_ms(position).map(|_| position)
}

/// Takes the members by falling stake, so that cheap keys cannot use up the zones. Those whose
/// position is unknown, most of whom are down, are dealt out in proportion to the zones' sizes.
fn cluster<'a>(observations: &[Observation<'a>]) -> Vec<Zone<'a>> {
    let (mut zones, mut unplaced) = (Vec::<Zone>::new(), Vec::new());
    for (rank, observation) in observations.iter().enumerate() {
        let Some(position) = position(observation) else {
            unplaced.push(rank);
            continue;
        };
        let is_full = zones.len() == Assignment::ZONES;
        let distances = zones.iter_mut().map(|zone| (distance(zone, position), zone));
        match distances.min_by_key(|(distance, _)| *distance) {
            Some((distance, zone)) if distance <= ZONE_RADIUS_MS || is_full => {
                zone.members.push(rank)
            }
            _ => zones.push(Zone { centre: position, members: vec![rank] }),
        }
    }
    if zones.is_empty() {
        return vec![Zone { centre: &Position::UNKNOWN, members: unplaced }];
    }
    let numbers =
        zones.iter().enumerate().flat_map(|(number, zone)| repeat_n(number, zone.members.len()));
    let (numbers, count) = (Vec::from_iter(numbers), unplaced.len());
    for (nth, rank) in unplaced.into_iter().enumerate() {
        zones[numbers[(2 * nth + 1) * numbers.len() / (2 * count)]].members.push(rank);
    }
    zones
}

fn distance(zone: &Zone, position: &Position) -> u32 {
    zone.centre.distance_ms(position).unwrap_or(u32::MAX)
}
