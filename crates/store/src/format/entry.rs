//! An entry of the index: something that outlives its segment, and is looked up by its slot.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kestrel_shred::{EquivocationProof, Lane, Slot};

use crate::format::codec::{fields, via};

/// What an entry is, which says what its id and its value are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// By a rooted block's id: its parent, length and signer, and the frame of its manifest.
    Chain,
    /// By a set's id: its signed header, or one of its shreds.
    Evidence,
    /// With an id of zeros: who led the slot, if that is known.
    Notes,
    /// By the signer: a proof of equivocation.
    Proofs,
    /// The keys of `Proofs` with no value, so that a start reads no proof.
    Accused,
    /// By a segment's number in place of a slot, with an id of zeros: its object in the archive. An entry with
    /// another id has no value, and is ignored.
    Segments,
}

impl Table {
    pub const ALL: [Self; 6] =
        [Self::Chain, Self::Evidence, Self::Notes, Self::Proofs, Self::Accused, Self::Segments];

    pub fn key(self, slot: Slot, id: [u8; 32]) -> Key {
        Key { table: self, slot, lane: 0, id }
    }

    /// Whether an `older` value still counts beside a `newer` one with its key. Only a shred does, beside its header.
    pub fn keeps_older(self, older: &[u8], newer: &[u8]) -> bool {
        self == Self::Evidence && self.prefers(older, newer)
    }

    /// Whether `value` says more than `other`, which has the same key. A shred has its header in it. A weak proof is
    /// the longer kind, but its signer may have made it of two shreds of one version.
    pub fn prefers(self, value: &[u8], other: &[u8]) -> bool {
        let is_strong = |bytes| EquivocationProof::from_bytes(bytes).is_ok_and(|it| !it.is_weak());
        match self {
            Self::Evidence => value.len() > other.len(),
            Self::Proofs => is_strong(value) && !is_strong(other),
            _ => false,
        }
    }

    /// Every key of these slots.
    pub fn keys(self, slots: RangeInclusive<Slot>) -> RangeInclusive<Key> {
        self.key(*slots.start(), [0; 32])..=self.key(*slots.end(), [u8::MAX; 32])
    }
}
via!(Table, u8, |it| *it as u8, |number| Self::ALL.get(usize::from(number)).copied());

/// In [`Table::Segments`], the slot of the entries whose values are the first and the last of a run of lost segments.
pub const LOST_RUNS: Slot = Slot(u64::MAX);

pub const ALL_SLOTS: RangeInclusive<Slot> = Slot(0)..=Slot(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub table: Table,
    /// It is 0 except in [`Table::Chain`], where it keeps each lane's chain together.
    pub lane: u8,
    pub slot: Slot,
    pub id: [u8; 32],
}
fields!(Key: table, slot, lane, id);

impl Key {
    pub fn is_of_lost_run(&self) -> bool {
        (self.table, self.slot) == (Table::Segments, LOST_RUNS)
    }

    pub fn in_lane(self, lane: Lane) -> Self {
        Self { lane: lane.0, ..self }
    }
}

pub type Entry = (Key, Bytes);
