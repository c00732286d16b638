//! Relay trees: the leader, one head, a few relays in each zone, and leaves. Each shred of a set has its own.
//!
//! Nothing is shuffled for each shred. The members are shuffled once for each wave and grouped by
//! zone, and their chances of being a relay are laid end to end. A shred draws one offset `u`, and
//! the members under `u`, `u + 1`, `u + 2`, … are its relays. So a node learns its role in O(1), and
//! its children in O(children), however many validators there are.

pub mod compute;
pub mod duty;
pub mod pace;
pub mod summary;

use std::ops::Range;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::{self, ValidatorIndex};
use kestrel_link::wire::relay_map::{Assignment, RelayMap, RelayMapId, WaveShape};
use kestrel_shred::{Header, Slot};

use self::duty::{Duty, ONE, Zone};

/// Steps, from one band to the next, of the head's point, the relays' offset and the leaves'
/// rotation. They spread a set's trees evenly, so no node gets a run of them by chance.
pub const STEPS: [u64; 3] = [0x9e37_79b9_7f4a_7c15, 0x6a09_e667_f3bc_c909, 0xbb67_ae85_84ca_a73b];

/// From this index on, two neighbouring indices may share a tree, as a *band*. That doubles what a relay can send
/// at once. A small set ends below it, and needs a way of its own for each of its few shreds.
const FIRST_BANDED_INDEX: u8 = 16;

/// The map with id [`RelayMapId::DEFAULT`]: one zone, in which every member may do any duty, and
/// every shred is sent.
pub fn default_map(cluster: &Cluster, slot: Slot) -> RelayMap {
    let (members, settings) = (cluster.epoch(slot).members().len(), cluster.settings());
    let shape = WaveShape {
        relays: (settings.fanout as usize).max(fewest_relays(members - 1)).min(65_535) as u16,
        shreds_per_set: settings.coding.full().total() as u16,
        ..WaveShape::default()
    };
    RelayMap { shape, members: vec![Assignment::new(Some(0), true, true); members] }
}

/// The most laps of one set, and the maps that each lap has.
pub const LAPS: usize = RelayMapId::LATER_WAVES / MAPS_PER_LAP;
pub const MAPS_PER_LAP: usize = 2;

/// The map with this id, if nobody chooses it. That is so for all but the first wave's.
pub fn fixed_map(cluster: &Cluster, slot: Slot, id: RelayMapId) -> Option<RelayMap> {
    match id {
        RelayMapId::FIRST_WAVE => None,
        RelayMapId::DEFAULT => Some(default_map(cluster, slot)),
        _ => Some(lap_map(cluster, slot, id)),
    }
}

/// The map of a lap. Its heads serve all members, and are drawn by stake or, if `id` is odd, by keys.
pub fn lap_map(cluster: &Cluster, slot: Slot, id: RelayMapId) -> RelayMap {
    let shape =
        WaveShape { relays: u16::MAX, ignores_stake: id.get() % 2 == 1, ..WaveShape::default() };
    let members = cluster.epoch(slot).members().len();
    RelayMap { shape, members: vec![Assignment::new(Some(0), false, true); members] }
}

/// How many shreds a first wave sends of a set with `data` data shreds, where a full set has `full`.
///
/// Luck evens out less in a short set, so its spare shreds shrink only with the square root of its size. Beside a
/// full set a few more cost little, so it has a least number of them unless it `is_whole_block`.
pub fn certain_shreds(shape: WaveShape, full: usize, data: usize, is_whole_block: bool) -> usize {
    let fewest_spare = if is_whole_block { 1 } else { 20 };
    let spare = usize::from(shape.shreds_per_set).saturating_sub(full);
    match data < full {
        true => data + (spare * spare * data / full).isqrt().max(fewest_spare),
        false => shape.shreds_per_set.into(),
    }
}

/// With fewer relays than the square root of the recipients, each would have more children than
/// the head.
pub fn fewest_relays(recipients: usize) -> usize {
    recipients.checked_sub(1).map_or(0, |below| below.isqrt() + 1)
}

/// How many sets of `slot` share each tree of the map `id`. A lap's head serves everyone, so one shred is enough for it.
fn sets_per_tree(cluster: &Cluster, slot: Slot, id: RelayMapId) -> u16 {
    let settings = cluster.settings();
    let most =
        if id.is_later_wave() { 1 } else { settings.coding.sets(cluster.max_block_bytes(slot)) };
    usize::from(settings.sets_per_tree).min(most) as u16
}

/// Where a zone lies among the places, and which relays are its own.
#[derive(Debug)]
struct ZoneSpan {
    size: Zone,
    first_place: usize,
    first_relay: usize,
}

/// Where a member stands in a wave's order.
#[derive(Clone, Copy, Debug)]
struct Seat {
    place: u32,
    /// Its entry in [`WaveTrees::zones`], if it is a recipient.
    zone: Option<u8>,
}

/// Every tree of one wave.
#[derive(Debug)]
pub struct WaveTrees {
    slot: Slot,
    leader: ValidatorIndex,
    shape: WaveShape,
    duty: Duty,
    seed: u64,
    sets_per_tree: u16,
    /// How many shreds rebuild a full set.
    data_shreds_per_set: usize,
    /// The zones that have members.
    zones: Vec<ZoneSpan>,
    /// Everyone but the leader, zone by zone, and last those that are not recipients. A *place* is
    /// a position here.
    order: Vec<ValidatorIndex>,
    /// By validator index.
    seats: Vec<Option<Seat>>,
    /// The sums of the chances before each place, and of them all.
    relay_marks: Vec<u64>,
    head_marks: Vec<u64>,
}

/// The `n`th output of SplitMix64.
pub fn split_mix(seed: u64, n: u64) -> u64 {
    let z = seed.wrapping_add((n + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

/// Maps a uniform 64-bit draw onto `0..bound`.
pub fn scale(draw: u64, bound: usize) -> usize {
    ((u128::from(draw) * bound as u128) >> 64) as usize
}

/// The place whose stretch between two marks holds `point`.
fn place_under(marks: &[u64], point: u64) -> usize {
    marks.partition_point(|&mark| mark <= point) - 1
}

impl WaveTrees {
    /// Lays out the trees of one wave, in time linear in the number of validators.
    ///
    /// # Panics
    /// Unless `map` has an entry for each member of the slot's epoch.
    pub fn new(cluster: &Cluster, slot: Slot, id: RelayMapId, map: &RelayMap) -> Self {
        let (members, leader) = (cluster.epoch(slot).members(), cluster.leader(slot));
        let duty = Duty::new(cluster, slot, map);
        let seed = epoch::seed("kestrel turbine v1 trees", cluster.id(), slot);
        let [shuffle_seed, seed] =
            [seed as u64, (seed >> 64) as u64].map(|half| split_mix(half, id.get() as u64));

        let mut ranks = Vec::from_iter((0..members.len()).filter(|&r| members[r].index != leader));
        for place in 1..ranks.len() {
            ranks.swap(place, scale(split_mix(shuffle_seed, place as u64), place + 1));
        }
        let mut by_zone = vec![Vec::new(); Assignment::ZONES + 1];
        for rank in ranks {
            by_zone[map.members[rank].zone().unwrap_or(Assignment::ZONES)].push(rank);
        }

        let mut trees = Self {
            slot,
            leader,
            shape: map.shape,
            duty,
            seed,
            sets_per_tree: sets_per_tree(cluster, slot, id),
            data_shreds_per_set: cluster.settings().coding.full().data(),
            zones: Vec::new(),
            order: Vec::with_capacity(members.len()),
            seats: vec![None; cluster.keys().len()],
            relay_marks: vec![0],
            head_marks: vec![0],
        };
        for (number, ranks) in by_zone.iter().enumerate().filter(|(_, ranks)| !ranks.is_empty()) {
            let zone = trees.duty.zones.get(number).copied().map(|size| trees.open_zone(size));
            ranks.iter().for_each(|&rank| trees.seat(rank, members[rank].index, zone));
        }
        trees
    }

    fn open_zone(&mut self, size: Zone) -> u8 {
        let first_place = self.order.len();
        let first_relay = (self.relay_marks[first_place] / ONE) as usize;
        assert!(self.relay_marks[first_place].is_multiple_of(ONE), "a zone has whole relays");
        self.zones.push(ZoneSpan { size, first_place, first_relay });
        self.zones.len() as u8 - 1
    }

    fn seat(&mut self, rank: usize, validator: ValidatorIndex, zone: Option<u8>) {
        let place = self.order.len();
        self.order.push(validator);
        self.seats[validator.get()] = Some(Seat { place: place as u32, zone });
        self.relay_marks.push(self.relay_marks[place] + self.duty.relay_chance[rank]);
        self.head_marks.push(self.head_marks[place] + self.duty.head_chance[rank]);
    }

    /// The slot whose wave this is.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The slot's leader.
    pub fn leader(&self) -> ValidatorIndex {
        self.leader
    }

    /// What the map says of all the trees.
    pub fn shape(&self) -> WaveShape {
        self.shape
    }

    /// Everyone's duty in these trees.
    pub fn duty(&self) -> &Duty {
        &self.duty
    }

    /// The indices of a set that a first wave sends for certain.
    pub fn first_wave_indices(&self, header: &Header) -> impl Iterator<Item = u8> + use<> {
        header.shape.indices().take(certain_shreds(
            self.shape,
            self.data_shreds_per_set,
            header.shape.data(),
            header.number == 0,
        ))
    }

    /// How many sets share each tree.
    pub fn sets_per_tree(&self) -> u16 {
        self.sets_per_tree
    }

    /// The most shreds that share a tree.
    pub(crate) fn shreds_per_tree(&self) -> u16 {
        self.sets_per_tree * (1 + u16::from(self.shape.has_bands))
    }

    /// A node with duty has the same children for all the shreds with one key. Without leaves, that is all shreds.
    pub fn children_key(&self, number: u16, index: u8) -> Option<(u16, u8)> {
        let has_leaves = self.zones.iter().any(|zone| zone.size.leaves() > 0);
        has_leaves.then(|| self.tree_key(number, index))
    }

    /// The other index in the band of `index`, if that has two.
    pub fn mate(&self, index: u8) -> Option<u8> {
        (self.shape.has_bands && index >= FIRST_BANDED_INDEX).then_some(index ^ 1)
    }

    /// The group of set `number`, and the band of `index`. Shreds share a tree if they have both in common.
    pub fn tree_key(&self, number: u16, index: u8) -> (u16, u8) {
        let is_banded = self.mate(index).is_some();
        (
            number / self.sets_per_tree,
            if is_banded { index / 2 + FIRST_BANDED_INDEX / 2 } else { index },
        )
    }

    /// The tree of the shred at `index` in set `number`.
    pub fn tree(&self, number: u16, index: u8) -> Tree<'_> {
        let (group, band) = self.tree_key(number, index);
        let draw = |which: usize| {
            let start = split_mix(self.seed, 3 * u64::from(group) + which as u64);
            start.wrapping_add(STEPS[which].wrapping_mul(band.into()))
        };
        Tree { wave: self, head_point: draw(0) >> 32, offset: draw(1) >> 32, rotation: draw(2) }
    }

    /// The place of `validator`, and its zone if it is a recipient.
    fn find(&self, validator: ValidatorIndex) -> Option<(usize, Option<&ZoneSpan>)> {
        let seat = (*self.seats.get(validator.get())?)?;
        Some((seat.place as usize, seat.zone.map(|zone| &self.zones[usize::from(zone)])))
    }
}

/// A node to which another sends a shred.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Child {
    /// Who it is.
    pub validator: ValidatorIndex,
    /// Whether it is to send the shred on, for which it needs the whole shred.
    pub has_duty: bool,
}

/// One shred's tree. It reaches each recipient exactly once.
#[derive(Clone, Copy, Debug)]
pub struct Tree<'a> {
    wave: &'a WaveTrees,
    head_point: u64,
    offset: u64,
    rotation: u64,
}

/// How one zone's leaves are dealt out to its relays in one tree. The zone's places take turns, and
/// each relay serves an equal run of turns.
struct Turns {
    places: Range<usize>,
    relays: usize,
    /// The place that has the first turn, counted from the zone's first.
    rotation: usize,
    /// Shifts the ends of the runs by part of a turn, so that no relay's is always rounded up.
    phase: usize,
}

impl Turns {
    fn relay_for(&self, place: usize) -> usize {
        let count = self.places.len();
        let turn = (place - self.places.start + count - self.rotation) % count;
        (turn * self.relays + self.phase) / count
    }

    fn served_by(self, relay: usize) -> impl Iterator<Item = usize> {
        let count = self.places.len();
        let start = |relay: usize| (relay * count).saturating_sub(self.phase).div_ceil(self.relays);
        let turns = start(relay)..start(relay + 1);
        turns.map(move |turn| self.places.start + (turn + self.rotation) % count)
    }
}

impl<'a> Tree<'a> {
    /// The node that the leader sends to. If nobody may be a head, it is the leader itself.
    pub fn head(&self) -> ValidatorIndex {
        let place = place_under(&self.wave.head_marks, self.head_point);
        self.wave.order.get(place).copied().unwrap_or(self.wave.leader)
    }

    /// Whether `validator` is the head, or a relay in a zone with leaves. This is all that most
    /// shreds need.
    pub fn has_duty(&self, validator: ValidatorIndex) -> bool {
        self.wave.find(validator).is_some_and(|(place, zone)| {
            let has_leaves = zone.is_some_and(|zone| zone.size.leaves() > 0);
            self.is_head(place) || (has_leaves && self.relay_number(place).is_some())
        })
    }

    /// Whether `validator` is the head. This needs no search.
    pub fn has_head(&self, validator: ValidatorIndex) -> bool {
        self.wave.find(validator).is_some_and(|(place, _)| self.is_head(place))
    }

    /// Whether `validator` is a relay in a zone with leaves.
    pub fn serves_leaves(&self, validator: ValidatorIndex) -> bool {
        self.wave.find(validator).is_some_and(|(place, zone)| {
            zone.is_some_and(|zone| zone.size.leaves() > 0) && self.relay_number(place).is_some()
        })
    }

    /// Who sends the shred to `validator`; `None` if nobody does.
    pub fn parent(&self, validator: ValidatorIndex) -> Option<ValidatorIndex> {
        let (place, zone) = self.wave.find(validator)?;
        if self.is_head(place) {
            return Some(self.wave.leader);
        }
        let zone = zone?;
        Some(match self.relay_number(place) {
            Some(_) => self.head(),
            None => {
                let relay = zone.first_relay + self.turns(zone).relay_for(place);
                self.wave.order[self.relay_place(relay)]
            }
        })
    }

    /// Those to whom `validator` sends the shred. A head's relays come before its own leaves.
    pub fn children(self, validator: ValidatorIndex) -> impl Iterator<Item = Child> + use<'a> {
        let (wave, seat) = (self.wave, self.wave.find(validator));
        let head = (validator == wave.leader).then(|| self.head());
        let is_head = head == Some(validator) || seat.is_some_and(|(place, _)| self.is_head(place));
        let head = head.filter(|_| !is_head).map(|validator| Child { validator, has_duty: true });

        let zones = wave.zones.iter().take(if is_head { usize::MAX } else { 0 });
        let relays = zones.flat_map(move |zone| {
            let has_duty = zone.size.leaves() > 0;
            (0..zone.size.relays).map(move |nth| match has_duty {
                true => (self.relay_place(zone.first_relay + nth), true),
                false => (zone.first_place + nth, false),
            })
        });
        let leaves = seat.and_then(|(place, zone)| {
            let (zone, relay) = (zone?, self.relay_number(place)?);
            Some(self.turns(zone).served_by(relay - zone.first_relay))
        });
        let leaves =
            leaves.into_iter().flatten().filter(move |&it| self.relay_number(it).is_none());
        let others = relays.chain(leaves.map(|place| (place, false)));
        let others = others.filter(move |&(place, _)| !self.is_head(place));
        let child =
            move |(place, has_duty): (usize, _)| Child { validator: wave.order[place], has_duty };
        head.into_iter().chain(others.map(child))
    }

    fn turns(&self, zone: &ZoneSpan) -> Turns {
        let Zone { members, relays } = zone.size;
        let shift = scale(self.rotation, members * relays);
        let places = zone.first_place..zone.first_place + members;
        Turns { places, relays, rotation: shift / relays, phase: shift % relays }
    }

    fn is_head(&self, place: usize) -> bool {
        let marks = &self.wave.head_marks;
        (marks[place]..marks[place + 1]).contains(&self.head_point)
    }

    /// Which of the relays this place is, if any.
    fn relay_number(&self, place: usize) -> Option<usize> {
        let marks = &self.wave.relay_marks;
        let number = marks[place].saturating_sub(self.offset).div_ceil(ONE);
        (self.offset + number * ONE < marks[place + 1]).then_some(number as usize)
    }

    fn relay_place(&self, number: usize) -> usize {
        place_under(&self.wave.relay_marks, self.offset + number as u64 * ONE)
    }
}
