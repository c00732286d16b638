//! Who leads each lane of an epoch's slots.
//!
//! A leader keeps its lane for a *term* of `slots_per_leader` slots. No key has two lanes in one slot, so if
//! there are fewer leaders than lanes, the last lanes have none.
//!
//! Leaders that are not listed are drawn by stake. A validator with at least one lane's share of the stake
//! always leads. The stakes of the others are laid end to end, that line is cut into one equal *part* for each
//! lane that is left, and one validator is drawn from each part.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use kestrel_shred::{ClusterId, Lane, Lanes, PublicKey, Slot};

use crate::cluster::spec::EpochSpec;

/// The draws of so many terms are remembered, but of no more than `REMEMBERED_DRAWS` lanes in all. A leader is
/// looked up several times for each shred.
const REMEMBERED_TERMS: usize = 256;
const REMEMBERED_DRAWS: usize = 16_384;

/// How a cluster's slots are shared among leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Rota {
    pub(super) lanes: Lanes,
    /// With 0, a term lasts for the whole epoch.
    pub(super) slots_per_leader: u64,
}

impl Rota {
    /// What a digest covers of it. That is nothing for the default, whose digests are older than lanes.
    pub(super) fn digest_bytes(self) -> Vec<u8> {
        match [self.lanes.into(), self.slots_per_leader] {
            [1, 1] => Vec::new(),
            values => values.map(u64::to_le_bytes).concat(),
        }
    }

    /// The leaders of `spec` in their order; none if they are drawn or named.
    pub(super) fn list(self, spec: &EpochSpec) -> Vec<PublicKey> {
        if self.slots_per_leader > 0 || !spec.leaders.is_empty() {
            return spec.leaders.clone();
        }
        let mut seen = BTreeSet::new();
        let staked = spec.validators.iter().filter(|it| it.stake > 0 && seen.insert(it.key));
        staked.map(|it| it.key).take(self.lanes.count()).collect()
    }

    /// The position, in a list of `len` leaders, of the one that has `lane` so many `slots` into its epoch.
    pub(super) fn listed(self, len: usize, slots: u64, lane: Lane) -> Option<usize> {
        let (term, lane) = ((self.term(slots) % len as u64) as usize, usize::from(lane.0));
        (lane < len).then(|| (term * len.min(self.lanes.count()) + lane) % len)
    }

    /// A key to which this list would give two lanes of some slot.
    pub(super) fn repeated_leader(self, list: &[PublicKey]) -> Option<PublicKey> {
        let rota = Self { slots_per_leader: self.slots_per_leader.min(1), ..self };
        let first_of = |term| rota.listed(list.len(), term, Lane(0));
        let terms =
            (0..list.len() as u64).take_while(|&term| term == 0 || first_of(term) > Some(0));
        terms.into_iter().find_map(|term| {
            let mut seen = BTreeSet::new();
            let positions =
                self.lanes.iter().filter_map(|lane| rota.listed(list.len(), term, lane));
            positions.map(|position| list[position]).find(|&key| !seen.insert(key))
        })
    }

    fn term(self, slots: u64) -> u64 {
        slots.checked_div(self.slots_per_leader).unwrap_or(0)
    }
}

/// The draw of leaders among the members of one epoch that have stake.
#[derive(Clone, Debug)]
pub(super) struct Draw {
    rota: Rota,
    /// How many of the first ranks always lead.
    certain: usize,
    parts: usize,
    /// A table without locks, since threads share an epoch. A draw's number modulo the table's length gives its
    /// entry. That has one more than the quotient, and then the rank in 16 bits.
    remembered: OnceLock<Arc<[AtomicU64]>>,
}

impl Draw {
    /// `stake_so_far` has, by rank, the stake of each member with stake and of all before it.
    pub(super) fn new(rota: Rota, stake_so_far: &[u128]) -> Self {
        let (led, total) = (rota.lanes.count().min(stake_so_far.len()), total(stake_so_far));
        let has_a_whole_lane = |&rank: &usize| {
            let before = total_before(stake_so_far, rank);
            (stake_so_far[rank] - before) * (led - rank) as u128 >= total - before
        };
        let certain = (0..led).take_while(has_a_whole_lane).count();
        Self { rota, certain, parts: led - certain, remembered: OnceLock::new() }
    }

    /// The rank of the leader of `lane` in `slot`.
    pub(super) fn leader(
        &self,
        stake_so_far: &[u128],
        cluster: ClusterId,
        slot: Slot,
        lane: Lane,
    ) -> Option<usize> {
        let (term, led) = (Slot(self.rota.term(slot.0)), self.certain + self.parts);
        if usize::from(lane.0) >= led {
            return None;
        }
        let len = (REMEMBERED_TERMS * self.rota.lanes.count()).min(REMEMBERED_DRAWS) as u64;
        let table = self.remembered.get_or_init(|| (0..len).map(|_| AtomicU64::new(0)).collect());
        let number = self.rota.lanes.place(term, lane).0;
        let (entry, tag) = (&table[(number % len) as usize], number / len + 1);
        let known = entry.load(Relaxed);
        if known >> 16 == tag {
            return Some((known as u16).into());
        }
        // Without this turn, a large validator that is down would keep the same lane empty for ever.
        let turn = (seed("kestrel turbine v6 lanes", cluster, term) % led as u128) as usize;
        let position = (turn + usize::from(lane.0)) % led;
        let part = position.checked_sub(self.certain);
        let rank = part.map_or(position, |part| self.drawn(stake_so_far, cluster, term, part));
        entry.store(tag.checked_mul(1 << 16).map_or(0, |tag| tag | rank as u64), Relaxed);
        Some(rank)
    }

    /// The rank that is drawn from one part. Each unit of stake is `parts` long, so that parts have whole lengths.
    fn drawn(&self, stake_so_far: &[u128], cluster: ClusterId, term: Slot, part: usize) -> usize {
        let (skipped, parts) = (total_before(stake_so_far, self.certain), self.parts as u128);
        let begin_of = |rank| (total_before(stake_so_far, rank) - skipped) * parts;
        let rank_at = |point| stake_so_far.partition_point(|&sum| sum <= skipped + point / parts);
        let place = self.rota.lanes.place(term, Lane(part as u8));
        let length = total(stake_so_far) - skipped;
        let (mut start, end) = (part as u128 * length, (part as u128 + 1) * length);
        let first = rank_at(start);
        if begin_of(first) < start {
            // This member lies in the part before too. If it was not drawn there, its chance here is
            // raised by just enough to make up for the draws in which it was.
            let (there, here) = (start - begin_of(first), begin_of(first + 1) - start);
            if seed("kestrel turbine v6 shared leader", cluster, place) % (length - there) < here
                && self.drawn(stake_so_far, cluster, term, part - 1) != first
            {
                return first;
            }
            start += here;
        }
        rank_at(start + seed("kestrel turbine v1 leader", cluster, place) % (end - start))
    }
}

/// A number that every node computes alike, and that no leader can influence.
pub fn seed(purpose: &str, cluster: ClusterId, slot: Slot) -> u128 {
    let hash = blake3::derive_key(purpose, &[&cluster.0[..], &slot.0.to_le_bytes()].concat());
    u128::from_le_bytes(hash.as_chunks().0[0])
}

fn total(stake_so_far: &[u128]) -> u128 {
    total_before(stake_so_far, stake_so_far.len())
}

fn total_before(stake_so_far: &[u128], rank: usize) -> u128 {
    stake_so_far[..rank].last().copied().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOTS: u64 = 4000;

    /// The ranks that lead each of [`SLOTS`] slots, by lane.
    fn leaders(stakes: &[u64], lanes: u64, slots_per_leader: u64) -> Vec<Vec<usize>> {
        let rota = Rota { lanes: Lanes::new(lanes).unwrap(), slots_per_leader };
        let sum = |len| stakes[..len].iter().map(|&it| u128::from(it)).sum::<u128>();
        let so_far = Vec::from_iter((1..=stakes.len()).map(sum));
        let draw = Draw::new(rota, &so_far);
        let leader = |slot, lane| draw.leader(&so_far, ClusterId([1; 32]), Slot(slot), lane);
        (0..SLOTS)
            .map(|slot| rota.lanes.iter().map_while(|it| leader(slot, it)).collect())
            .collect()
    }

    #[test]
    fn the_leaders_of_a_slot_differ_and_only_the_lanes_beyond_the_validators_have_none() {
        let mut random = fastrand::Rng::with_seed(1);
        for lanes in (1..20).chain([256]) {
            let count = random.usize(1..2 * lanes + 2);
            let stakes =
                (0..count).map(|_| 1.max(random.u64(..) >> random.choice([0, 1, 62]).unwrap()));
            let mut stakes = Vec::from_iter(stakes);
            stakes.sort_by(|a, b| b.cmp(a));
            for slot in leaders(&stakes, lanes as u64, 1) {
                assert_eq!([slot.len(), BTreeSet::from_iter(&slot).len()], [count.min(lanes); 2]);
            }
        }
    }

    #[test]
    fn each_validator_leads_in_proportion_to_its_stake_up_to_always_and_in_every_lane_alike() {
        let stakes = [900, 30, 25, 20, 12, 8, 5];
        let slots = leaders(&stakes, 4, 1);
        for (rank, stake) in stakes.into_iter().enumerate() {
            let expected = (3.0 * stake as f64 / 100.0).min(1.0);
            let share = |lane: usize| {
                slots.iter().filter(|it| it[lane] == rank).count() as f64 / SLOTS as f64
            };
            assert!(((0..4).map(share).sum::<f64>() - expected).abs() < 0.025, "rank {rank}");
            assert!((0..4).all(|lane| (share(lane) - expected / 4.0).abs() < 0.025), "rank {rank}");
        }
    }

    #[test]
    fn a_leader_keeps_its_lane_for_its_term() {
        let (slots, terms) = (leaders(&[1; 50], 5, 8), leaders(&[1; 50], 5, 1));
        assert!(slots.iter().enumerate().all(|(slot, leaders)| *leaders == terms[slot / 8]));
        assert_ne!(terms[0], terms[1]);
    }

    #[test]
    fn a_remembered_draw_is_the_one_that_would_be_made_again() {
        let (rota, stakes) =
            (Rota { lanes: Lanes::new(2).unwrap(), slots_per_leader: 1 }, Vec::from_iter(1..=1000));
        let used = Draw::new(rota, &stakes);
        let leader =
            |draw: &Draw, slot| draw.leader(&stakes, ClusterId([1; 32]), Slot(slot), Lane(1));
        for slot in (0..63).flat_map(|bits| [0, 0, 1 << bits, 1 << bits]) {
            assert_eq!(leader(&used, slot), leader(&Draw::new(rota, &stakes), slot));
        }
    }

    #[test]
    fn a_list_is_refused_only_if_some_slot_would_have_a_key_twice() {
        let rota = Rota { lanes: Lanes::new(2).unwrap(), slots_per_leader: 3 };
        let [a, b, c] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        assert_eq!(rota.repeated_leader(&[a, b, b, a]), None);
        assert_eq!(rota.repeated_leader(&[a]), None);
        assert_eq!(rota.repeated_leader(&[a, b, c, b, a]), Some(a));
    }
}
