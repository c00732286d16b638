//! Lanes, by which several leaders share a slot.
//!
//! A block's *place* is `slot × lanes + lane`. Headers, ids and the protocol's tables hold the place, as a
//! [`Slot`]. With one lane the place is the slot. Places sort by slot and then by lane, so the neighbours of
//! a place in time are [`Lanes::later`] and [`Lanes::earlier`], and not the next numbers.

use std::fmt;
use std::ops::{Index, IndexMut, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::ids::{BlockId, BlockRef, Slot};

/// One leader's share of every slot. Each lane has a chain of its own. Lanes count from 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Lane(pub u8);

impl fmt::Display for Lane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// How many lanes a cluster has, from 1 to [`MAX`](Self::MAX). That is fixed for the cluster's life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Lanes {
    last: Lane,
}

/// A number of lanes that no cluster can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a cluster has 1 to 256 lanes, and not {0}")]
pub struct BadLanes(pub u64);

impl Lanes {
    /// The default, in which a slot has one leader.
    pub const ONE: Self = Self { last: Lane(0) };
    /// The most: 256.
    pub const MAX: Self = Self { last: Lane(u8::MAX) };

    /// That many lanes.
    pub fn new(count: u64) -> Result<Self, BadLanes> {
        let last = count.checked_sub(1).and_then(|last| last.try_into().ok());
        last.map(|last| Self { last: Lane(last) }).ok_or(BadLanes(count))
    }

    /// How many there are.
    pub fn count(self) -> usize {
        usize::from(self.last.0) + 1
    }

    /// What a bound on a node's memory is divided by, to give each lane's share. That stops at 16, since a lane
    /// needs some seconds' worth however many there are.
    pub fn shares(self) -> usize {
        self.count().min(16)
    }

    /// Whether there is only one.
    pub fn is_one(&self) -> bool {
        *self == Self::ONE
    }

    /// Whether `lane` is one of them.
    pub fn has(self, lane: Lane) -> bool {
        lane <= self.last
    }

    /// Each lane, in order.
    pub fn iter(self) -> impl DoubleEndedIterator<Item = Lane> + Clone {
        (0..=self.last.0).map(Lane)
    }

    /// The place of `lane` in `slot`; `None` if there is no such lane, or the slot is after the [last](Self::last_slot).
    pub fn checked_place(self, slot: Slot, lane: Lane) -> Option<Slot> {
        (self.has(lane) && slot <= self.last_slot()).then(|| self.place(slot, lane))
    }

    /// The place of `lane` in `slot`. It saturates at `u64::MAX`, where no block can be.
    pub fn place(self, slot: Slot, lane: Lane) -> Slot {
        debug_assert!(self.has(lane), "there is no lane {lane}");
        Slot(slot.0.saturating_mul(self.into()).saturating_add(lane.0.into()))
    }

    /// The last slot in which every lane has a place.
    pub fn last_slot(self) -> Slot {
        self.slot_of(Slot(u64::MAX - u64::from(self.last.0)))
    }

    /// The slot that `place` is in.
    pub fn slot_of(self, place: Slot) -> Slot {
        Slot(place.0 / u64::from(self))
    }

    /// The lane that `place` is in.
    pub fn lane_of(self, place: Slot) -> Lane {
        Lane((place.0 % u64::from(self)) as u8)
    }

    /// The block with this id as a node's client knows it: by its true slot.
    pub fn block(self, id: BlockId) -> BlockRef {
        BlockRef { slot: self.slot_of(id.slot()), id }
    }

    /// The lane of the block with this id.
    pub fn lane_of_block(self, id: BlockId) -> Lane {
        self.lane_of(id.slot())
    }

    /// The place of the first lane in `slot`.
    pub fn first_place(self, slot: Slot) -> Slot {
        self.place(slot, Lane(0))
    }

    /// The place of the last lane in `slot`.
    pub fn last_place(self, slot: Slot) -> Slot {
        self.place(slot, self.last)
    }

    /// Every place of these slots.
    pub fn places(self, slots: RangeInclusive<Slot>) -> RangeInclusive<Slot> {
        self.first_place(*slots.start())..=self.last_place(*slots.end())
    }

    /// The place in the same lane so many `slots` later. It saturates.
    pub fn later(self, place: Slot, slots: u64) -> Slot {
        Slot(place.0.saturating_add(slots.saturating_mul(self.into())))
    }

    /// The place in the same lane so many `slots` earlier; `None` if that is before slot 0.
    pub fn earlier(self, place: Slot, slots: u64) -> Option<Slot> {
        place.0.checked_sub(slots.checked_mul(self.into())?).map(Slot)
    }

    /// Whether a block in `place` may build on one in `parent`, which is `None` for genesis.
    pub fn allows_parent(self, place: Slot, parent: Option<Slot>) -> bool {
        parent.is_none_or(|parent| parent < place && self.lane_of(parent) == self.lane_of(place))
    }

    /// Names `place` for a person: as `SLOT`, or with several lanes as `SLOT.LANE`.
    pub fn show(self, place: Slot) -> String {
        match self.is_one() {
            true => place.to_string(),
            false => format!("{}.{}", self.slot_of(place), self.lane_of(place)),
        }
    }

    /// The same for a block, followed by the start of its id.
    pub fn show_block(self, block: BlockRef) -> String {
        format!("{}/{:.8}", self.show(block.id.slot()), block.id)
    }
}

impl TryFrom<u64> for Lanes {
    type Error = BadLanes;

    fn try_from(count: u64) -> Result<Self, BadLanes> {
        Self::new(count)
    }
}

impl From<Lanes> for u64 {
    fn from(lanes: Lanes) -> Self {
        lanes.count() as Self
    }
}

impl fmt::Display for Lanes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.count().fmt(f)
    }
}

/// One value for each lane. It is indexed by a [`Lane`], or by any place in that lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PerLane<T>(Box<[T]>);

impl<T> PerLane<T> {
    /// The values that `make` gives.
    pub fn new(lanes: Lanes, make: impl FnMut(Lane) -> T) -> Self {
        Self(lanes.iter().map(make).collect())
    }

    /// The lanes that it has values for.
    pub fn lanes(&self) -> Lanes {
        Lanes { last: Lane((self.0.len() - 1) as u8) }
    }

    /// The values, in the order of their lanes.
    pub fn values(&self) -> std::slice::Iter<'_, T> {
        self.0.iter()
    }

    /// The same, to change.
    pub fn values_mut(&mut self) -> std::slice::IterMut<'_, T> {
        self.0.iter_mut()
    }
}

/// The default has one lane.
impl<T: Default> Default for PerLane<T> {
    fn default() -> Self {
        Self::new(Lanes::ONE, |_| T::default())
    }
}

impl<T> Index<Lane> for PerLane<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        &self.0[usize::from(lane.0)]
    }
}

impl<T> IndexMut<Lane> for PerLane<T> {
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        &mut self.0[usize::from(lane.0)]
    }
}

impl<T> Index<Slot> for PerLane<T> {
    type Output = T;

    fn index(&self, place: Slot) -> &T {
        &self[self.lanes().lane_of(place)]
    }
}

impl<T> IndexMut<Slot> for PerLane<T> {
    fn index_mut(&mut self, place: Slot) -> &mut T {
        let lane = self.lanes().lane_of(place);
        &mut self[lane]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_gives_back_its_slot_and_its_lane_up_to_the_last_slot() {
        for lanes in (1..=256).map(|count| Lanes::new(count).unwrap()) {
            for slot in [Slot(0), Slot(77), lanes.last_slot()] {
                for lane in lanes.iter() {
                    let place = lanes.checked_place(slot, lane).unwrap();
                    assert_eq!((lanes.slot_of(place), lanes.lane_of(place)), (slot, lane));
                }
            }
        }
    }

    #[test]
    fn one_lane_has_every_slot_under_its_own_number() {
        assert_eq!(Lanes::default().checked_place(Slot(u64::MAX), Lane(0)), Some(Slot(u64::MAX)));
    }

    #[test]
    fn a_lane_or_a_slot_out_of_range_has_no_place() {
        let lanes = Lanes::new(3).unwrap();
        assert_eq!(lanes.checked_place(Slot(1), Lane(3)), None);
        assert_eq!(lanes.checked_place(lanes.last_slot().next(), Lane(0)), None);
        assert_eq!([0, 257].map(Lanes::new), [Err(BadLanes(0)), Err(BadLanes(257))]);
    }

    #[test]
    fn neighbours_and_parents_are_in_the_same_lane() {
        let lanes = Lanes::new(3).unwrap();
        assert_eq!(lanes.later(Slot(7), 2), Slot(13));
        assert_eq!([2, 3].map(|slots| lanes.earlier(Slot(7), slots)), [Some(Slot(1)), None]);
        let parents = (0..12).filter(|&it| lanes.allows_parent(Slot(7), Some(Slot(it))));
        assert_eq!(Vec::from_iter(parents), [1, 4]);
    }
}
