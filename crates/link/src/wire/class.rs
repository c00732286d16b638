//! The byte by which a datagram is steered to a shard, and how many shards a process has (W1, W2).

use kestrel_shred::Slot;

use crate::cluster::Cluster;
use crate::wire::packet::WIRE_VERSION;

/// How many shards a process has: 1, 2, 4, 8 or 16.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Width(u8);

impl Width {
    pub const ONE: Self = Self(1);
    pub const MAX: Self = Self(16);

    pub fn new(shards: usize) -> Option<Self> {
        (shards.is_power_of_two() && shards <= Self::MAX.get()).then_some(Self(shards as u8))
    }

    pub const fn get(self) -> usize {
        self.0 as usize
    }
}

impl Default for Width {
    fn default() -> Self {
        Self::ONE
    }
}

/// The class of a set, or the second byte of a datagram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Class(u8);

impl Class {
    /// The class of all shreds between two processes of width 1, and the only one on which messages ride.
    pub const FIRST: Self = Self(0);

    /// The class of a datagram that has only messages.
    pub const MESSAGES: Self = Self(0x20);

    pub fn new(byte: u8) -> Option<Self> {
        (byte < Width::MAX.0 || byte == Self::MESSAGES.0).then_some(Self(byte))
    }

    /// The class by which a datagram is steered to a shard; `None` if it is for the core, as all are that have no shreds.
    pub fn of_shreds_in(datagram: &[u8]) -> Option<Self> {
        let &[version, class] = datagram.first_chunk()?;
        Self::new(class).filter(|&it| version == WIRE_VERSION && it != Self::MESSAGES)
    }

    /// The class of the sets with this `number` at `place`. Sets that share a tree share it too.
    #[inline]
    pub fn of_set(cluster: &Cluster, place: Slot, number: u16) -> Self {
        let (lanes, group) = (cluster.lanes(), number / cluster.settings().sets_per_tree);
        // Only the lowest bits of each term matter.
        let [slot, group] = [lanes.slot_of(place).0 as u8, group as u8];
        let sum = slot.wrapping_mul(7).wrapping_add(group.wrapping_mul(5));
        Self(sum.wrapping_add(lanes.lane_of(place).0)).modulo(Width::MAX)
    }

    /// The class of the datagrams that carry sets of this one, where the wider end has `width`.
    pub fn modulo(self, width: Width) -> Self {
        Self(self.0 & (width.0 - 1))
    }

    /// Which shard has it. Messages fall to the first.
    pub fn shard(self, width: Width) -> usize {
        self.modulo(width).0.into()
    }

    pub const fn get(self) -> u8 {
        self.0
    }
}
