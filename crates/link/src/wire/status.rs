//! A [`Status`]: what a node still lacks of all the blocks that are under way.
//!
//! Blocks that need nothing are written as runs, so a status grows with the blocks that are unfinished at one
//! moment, and not with the blocks a second.

use std::ops::Range;

use bytes::{Buf, BufMut};
use kestrel_shred::{Shape, Slot};

use crate::wire::packet::{ENVELOPE_BYTES, MAX_DATAGRAM_BYTES};
use crate::wire::shred_bitmap::ShredBitmap;

/// What a datagram has left for blocks, after the message's type and the fields before them.
const BYTES_FOR_BLOCKS: usize = MAX_DATAGRAM_BYTES - ENVELOPE_BYTES - 12;

/// What a node lacks of one set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    /// How many more shreds it needs. No set needs more than its data shreds, whatever this says.
    pub shreds: u8,
    /// The indices that it has, if the datagram had room for them.
    pub held: Option<ShredBitmap>,
}

impl Need {
    /// The need of a set that has been rebuilt.
    pub const NOTHING: Self = Self { shreds: 0, held: None };
    /// The need of a set that the node has not seen.
    pub const EVERYTHING: Self = Self { shreds: u8::MAX, held: None };

    /// How many shreds it lacks, of a set of this shape.
    pub fn of(self, shape: Shape) -> usize {
        usize::from(self.shreds).min(shape.data())
    }
}

/// What a status says of one block, or of several in a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlockStatus {
    /// The node wants nothing more of these slots.
    Done(Range<Slot>),
    /// The node is collecting a block.
    Open {
        /// The block's slot.
        slot: Slot,
        /// It has every set below this number.
        first: u16,
        /// What it lacks of the sets from there on, up to [`Status::MOST_SETS`]. It has seen no later one.
        sets: Vec<Need>,
    },
}

/// What a node tells its partners, and the leaders whose echo it is part of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// It says nothing of the slots from this one on. So an old status that is replayed draws no shreds.
    pub until: Slot,
    /// The receiver's part of what the node's link has spare, in Mbit/s.
    pub spare_mbit: u16,
    /// How many other partners are likely to answer this status at about the same time as the receiver.
    pub rivals: u8,
    /// In rising order. The node has seen nothing of a slot that is left out.
    pub blocks: Vec<BlockStatus>,
}

impl BlockStatus {
    fn slots(&self) -> Range<Slot> {
        match self {
            Self::Done(slots) => slots.clone(),
            Self::Open { slot, .. } => *slot..slot.next(),
        }
    }

    /// Appends the entry, which follows one that ended at `after`. It spends `bitmaps` while there are any.
    fn write_to(&self, out: &mut Vec<u8>, after: Slot, bitmaps: &mut usize) {
        let slots = self.slots();
        put_number(out, slots.start.0 - after.0);
        let Self::Open { first, sets, .. } = self else {
            return put_number(out, slots.end.0 - slots.start.0);
        };
        out.put_u8(0);
        put_number(out, (*first).into());
        out.put_u8(sets.len() as u8);
        for need in sets {
            let held = need.held.filter(|_| *bitmaps > 0);
            put_number(out, u64::from(need.shreds) << 1 | u64::from(held.is_some()));
            if let Some(held) = held {
                out.put_slice(&held.0);
                *bitmaps -= 1;
            }
        }
    }

    fn read(rest: &mut &[u8], after: Slot) -> Option<Self> {
        let slot = Slot(after.0.checked_add(number(rest)?)?);
        let done = number(rest)?;
        let end = Slot(slot.0.checked_add(done.max(1))?);
        if done > 0 {
            return Some(Self::Done(slot..end));
        }
        let (first, count) = (number(rest)?.try_into().ok()?, rest.try_get_u8().ok()?);
        let sets = (0..count).map(|_| {
            let word = number(rest)?;
            let held = match word & 1 {
                0 => None,
                _ => {
                    Some(ShredBitmap(rest.split_off(..size_of::<ShredBitmap>())?.try_into().ok()?))
                }
            };
            Some(Need { shreds: (word >> 1).try_into().ok()?, held })
        });
        Some(Self::Open { slot, first, sets: sets.collect::<Option<_>>()? })
    }
}

impl Status {
    /// A status speaks of at most this many sets of a block, from the first that is lacking.
    pub const MOST_SETS: usize = 128;

    /// What the node lacks of a set; `None` if the status does not say.
    pub fn need(&self, slot: Slot, number: u16) -> Option<Need> {
        let at = self.blocks.partition_point(|it| it.slots().end <= slot);
        match self.blocks.get(at).filter(|it| it.slots().contains(&slot)) {
            None => (slot < self.until).then_some(Need::EVERYTHING),
            Some(BlockStatus::Open { first, sets, .. }) if number >= *first => {
                let offset = usize::from(number - first);
                (offset < Self::MOST_SETS).then(|| *sets.get(offset).unwrap_or(&Need::EVERYTHING))
            }
            Some(_) => Some(Need::NOTHING),
        }
    }

    /// Appends the status. If it does not fit a datagram, the newest bitmaps are left out, and then the newest blocks.
    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        let (bare, count) = self.write_blocks(self.blocks.len(), 0);
        let until =
            self.blocks.get(count).map_or(self.until, |it| it.slots().start.min(self.until));
        out.put_u64_le(until.0);
        out.put_u16_le(self.spare_mbit);
        out.put_u8(self.rivals);
        let bitmaps = (BYTES_FOR_BLOCKS - bare.len()) / size_of::<ShredBitmap>();
        out.extend(self.write_blocks(count, bitmaps).0);
    }

    /// The bytes of as many of the first `count` blocks as fit, and how many that is.
    fn write_blocks(&self, count: usize, mut bitmaps: usize) -> (Vec<u8>, usize) {
        let (mut bytes, mut after) = (Vec::new(), Slot(0));
        for (written, block) in self.blocks[..count].iter().enumerate() {
            let len = bytes.len();
            block.write_to(&mut bytes, after, &mut bitmaps);
            if bytes.len() > BYTES_FOR_BLOCKS {
                bytes.truncate(len);
                return (bytes, written);
            }
            after = block.slots().end;
        }
        (bytes, count)
    }

    pub(crate) fn read(until: Slot, rest: &mut &[u8]) -> Option<Self> {
        let (spare_mbit, rivals) = (rest.try_get_u16_le().ok()?, rest.try_get_u8().ok()?);
        let mut blocks = Vec::<BlockStatus>::new();
        while !rest.is_empty() {
            let after = blocks.last().map_or(Slot(0), |it| it.slots().end);
            blocks.push(BlockStatus::read(rest, after)?);
        }
        Some(Self { until, spare_mbit, rivals, blocks })
    }
}

/// Appends a number in LEB128.
fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.put_u8(number as u8 | 0x80);
        number >>= 7;
    }
    out.put_u8(number as u8);
}

fn number(rest: &mut &[u8]) -> Option<u64> {
    let last = rest.iter().position(|&byte| byte < 0x80)?;
    let mut digits = rest.split_off(..=last)?.iter().map(|byte| u64::from(byte & 0x7f));
    digits.try_rfold(0u64, |sum, digit| Some(sum.checked_mul(0x80)? | digit))
}
