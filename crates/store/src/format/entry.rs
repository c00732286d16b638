//! An entry of the index: something that is kept for ever, and is looked up by its slot.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockId, BlockRef, Lane, Lanes, PublicKey, Slot};

use crate::format::codec::{Codec, fields, via};
use crate::format::record::Link;
use crate::format::segment::Position;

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
    /// By a segment's number in place of a slot, with an id of zeros: its object in the archive.
    Segments,
}

impl Table {
    pub const ALL: [Self; 6] =
        [Self::Chain, Self::Evidence, Self::Notes, Self::Proofs, Self::Accused, Self::Segments];

    pub fn key(self, slot: Slot, id: [u8; 32]) -> Key {
        Key { table: self, slot, lane: 0, id }
    }

    /// Every key of these slots.
    pub fn keys(self, slots: RangeInclusive<Slot>) -> RangeInclusive<Key> {
        self.key(*slots.start(), [0; 32])..=self.key(*slots.end(), [u8::MAX; 32])
    }
}
via!(Table, u8, |it| *it as u8, |number| Self::ALL.get(usize::from(number)).copied());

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
    pub fn in_lane(self, lane: Lane) -> Self {
        Self { lane: lane.0, ..self }
    }
}

pub type Entry = (Key, Bytes);

/// A link without what its key says. A block's id has its slot in it.
struct LinkValue {
    parent: Option<BlockId>,
    len: u32,
    signer: PublicKey,
    frame: Position,
}
fields!(LinkValue: parent, len, signer, frame);

impl Link {
    pub fn entry(&self, lanes: Lanes) -> Entry {
        let BlockInfo { block, parent, len, signer } = self.info;
        let value = LinkValue { parent: parent.map(|it| it.id), len, signer, frame: self.frame };
        let key = Table::Chain.key(block.slot, block.id.0).in_lane(lanes.lane_of(block.slot));
        (key, Bytes::copy_from_slice(&value.encode()))
    }

    pub fn from_entry((key, value): &Entry) -> Option<Self> {
        let LinkValue { parent, len, signer, frame } = LinkValue::decode(value)?;
        let (block, parent) =
            (BlockRef { slot: key.slot, id: BlockId(key.id) }, parent.map(Into::into));
        Some(Self { info: BlockInfo { block, parent, len, signer }, frame })
    }
}
