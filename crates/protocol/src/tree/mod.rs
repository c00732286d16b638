//! Relay trees: leader, head, relays, leaves. Every shred has its own.
//!
//! Nothing is shuffled for each shred. The receivers are shuffled once a slot, and their chances
//! of being a relay are laid end to end. A shred draws one offset `u`, and those under `u`,
//! `u + 1`, `u + 2`, … are its relays. So a node learns its role in O(1), and its children in
//! O(children), however many validators there are.

pub mod duty;

use kestrel_shred::Slot;

use crate::cluster::Cluster;
use crate::cluster::epoch::{self, ValidatorIndex};
use crate::tree::duty::{Duty, ONE};
use crate::wire::relay_map::RelayMap;

/// Steps, from one index to the next, of the head's point, the relays' offset and the leaves'
/// rotation. They spread a set's trees evenly, so no node gets a run of them by chance.
const STEPS: [u64; 3] = [0x9e37_79b9_7f4a_7c15, 0x6a09_e667_f3bc_c909, 0xbb67_ae85_84ca_a73b];

/// Every tree of one slot under one relay map.
#[derive(Debug)]
pub struct SlotTrees {
    leader: ValidatorIndex,
    duty: Duty,
    is_shortcut: bool,
    seed: u64,
    sets_per_tree: u16,
    /// The receivers, shuffled. A *place* is a position here.
    order: Vec<ValidatorIndex>,
    /// By validator index.
    places: Vec<Option<u32>>,
    /// The sums of the chances before each place, and of them all.
    relay_marks: Vec<u64>,
    head_marks: Vec<u64>,
}

/// The `n`th output of SplitMix64.
fn split_mix(seed: u64, n: u64) -> u64 {
    let z = seed.wrapping_add((n + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

/// Maps a uniform 64-bit draw onto `0..bound`.
fn scale(draw: u64, bound: usize) -> usize {
    ((u128::from(draw) * bound as u128) >> 64) as usize
}

/// The place whose stretch between two marks holds `point`.
fn under(marks: &[u64], point: u64) -> usize {
    marks.partition_point(|&mark| mark <= point) - 1
}

impl SlotTrees {
    /// Lays out the trees of `slot`, in time linear in the number of validators.
    pub fn new(cluster: &Cluster, slot: Slot, map: &RelayMap) -> Self {
        let (epoch, leader) = (cluster.epoch(slot), cluster.leader(slot));
        let members = epoch.members();
        let duty = Duty::new(cluster, epoch, leader, map);
        let seed = epoch::seed("kestrel turbine v1 trees", cluster.id(), slot);

        let leaders_rank = epoch.rank(leader);
        let mut ranks = Vec::from_iter(0..members.len());
        ranks.retain(|&rank| Some(rank) != leaders_rank && map.reaches(rank));
        for place in 1..ranks.len() {
            ranks.swap(place, scale(split_mix(seed as u64, place as u64), place + 1));
        }
        let order = Vec::from_iter(ranks.iter().map(|&rank| members[rank].index));
        let mut places = vec![None; cluster.keys().len()];
        for (place, validator) in order.iter().enumerate() {
            places[validator.get()] = Some(place as u32);
        }
        let marks = |chances: &[u64]| {
            let mut marks = vec![0; ranks.len() + 1];
            let mut sum = 0;
            for (mark, &rank) in marks[1..].iter_mut().zip(&ranks) {
                sum += chances[rank];
                *mark = sum;
            }
            marks
        };
        Self {
            leader,
            is_shortcut: map.is_shortcut(),
            seed: (seed >> 64) as u64,
            sets_per_tree: cluster.settings().sets_per_tree,
            order,
            places,
            relay_marks: marks(&duty.relay_chance),
            head_marks: marks(&duty.head_chance),
            duty,
        }
    }

    /// The slot's leader.
    pub fn leader(&self) -> ValidatorIndex {
        self.leader
    }

    /// Whether these trees reach only some members.
    pub fn is_shortcut(&self) -> bool {
        self.is_shortcut
    }

    /// Whether these trees bring shreds to `validator`.
    pub fn reaches(&self, validator: ValidatorIndex) -> bool {
        self.place(validator).is_some()
    }

    /// Everyone's duty in these trees.
    pub fn duty(&self) -> &Duty {
        &self.duty
    }

    /// The tree of the shred at `index` in set `number`.
    pub fn tree(&self, number: u16, index: u8) -> Tree<'_> {
        let group = u64::from(number / self.sets_per_tree);
        let draw = |which: usize| {
            let start = split_mix(self.seed, 3 * group + which as u64);
            start.wrapping_add(STEPS[which].wrapping_mul(index.into()))
        };
        let relays = self.relays().max(1);
        let shift = scale(draw(2), self.order.len() * relays);
        Tree {
            slot_trees: self,
            head_point: draw(0) >> 32,
            offset: draw(1) >> 32,
            rotation: shift / relays,
            phase: shift % relays,
        }
    }

    fn place(&self, validator: ValidatorIndex) -> Option<usize> {
        self.places.get(validator.get())?.map(|place| place as usize)
    }

    fn relays(&self) -> usize {
        self.duty.relays as usize
    }
}

/// One shred's tree. It reaches each receiver exactly once.
#[derive(Clone, Copy, Debug)]
pub struct Tree<'a> {
    slot_trees: &'a SlotTrees,
    head_point: u64,
    offset: u64,
    /// The places take turns from this one on, and each relay serves an equal run of turns.
    rotation: usize,
    /// Shifts the ends of the runs by part of a turn, so that no relay's is always rounded up.
    phase: usize,
}

impl Tree<'_> {
    /// The node that the leader sends to. If no one else has stake, it is the leader itself.
    pub fn head(&self) -> ValidatorIndex {
        let slot_trees = self.slot_trees;
        let head = slot_trees.order.get(under(&slot_trees.head_marks, self.head_point));
        head.copied().unwrap_or(slot_trees.leader)
    }

    /// Whether `validator` is the head, or a relay in a tree with leaves. This is all that most
    /// shreds need.
    pub fn has_duty(&self, validator: ValidatorIndex) -> bool {
        let relays = |place| self.slot_trees.duty.leaves > 0 && self.relay_number(place).is_some();
        self.slot_trees.place(validator).is_some_and(|place| self.is_head(place) || relays(place))
    }

    /// Who sends the shred to `validator`; `None` for the leader and for strangers.
    pub fn parent(&self, validator: ValidatorIndex) -> Option<ValidatorIndex> {
        let (slot_trees, place) = (self.slot_trees, self.slot_trees.place(validator)?);
        Some(if self.is_head(place) || slot_trees.relays() == 0 {
            slot_trees.leader
        } else if self.relay_number(place).is_some() {
            self.head()
        } else {
            let places = slot_trees.order.len();
            let turn = (place + places - self.rotation) % places;
            slot_trees.order[self.relay_place((turn * slot_trees.relays() + self.phase) / places)]
        })
    }

    /// Those to whom `validator` sends the shred.
    pub fn children(&self, validator: ValidatorIndex) -> impl Iterator<Item = ValidatorIndex> {
        let slot_trees = self.slot_trees;
        let (places, relays) = (slot_trees.order.len(), slot_trees.relays());
        let (leads, place) = (validator == slot_trees.leader, slot_trees.place(validator));

        let head = (leads && relays > 0).then(|| under(&slot_trees.head_marks, self.head_point));
        let relay_numbers = 0..place.filter(|&place| self.is_head(place)).map_or(0, |_| relays);
        let other_relays =
            relay_numbers.map(|number| self.relay_place(number)).filter(move |&p| Some(p) != place);
        let run_start = |n: usize| (n * places).saturating_sub(self.phase).div_ceil(relays);
        let turns = match place.and_then(|place| self.relay_number(place)) {
            Some(n) => run_start(n)..run_start(n + 1),
            None if leads && relays == 0 => 0..places,
            None => 0..0,
        };
        let leaves = turns.map(move |turn| (turn + self.rotation) % places);
        let leaves = leaves.filter(|&place| self.is_leaf(place));
        head.into_iter().chain(other_relays).chain(leaves).map(|place| slot_trees.order[place])
    }

    fn is_head(&self, place: usize) -> bool {
        let marks = &self.slot_trees.head_marks;
        (marks[place]..marks[place + 1]).contains(&self.head_point)
    }

    fn is_leaf(&self, place: usize) -> bool {
        !self.is_head(place) && self.relay_number(place).is_none()
    }

    /// Which of the relays this place is, if any.
    fn relay_number(&self, place: usize) -> Option<usize> {
        let marks = &self.slot_trees.relay_marks;
        let number = marks[place].saturating_sub(self.offset).div_ceil(ONE);
        (self.offset + number * ONE < marks[place + 1]).then_some(number as usize)
    }

    fn relay_place(&self, number: usize) -> usize {
        under(&self.slot_trees.relay_marks, self.offset + number as u64 * ONE)
    }
}
