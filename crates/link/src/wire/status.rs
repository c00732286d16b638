//! A [`Status`]: what a node still lacks of all the blocks that are under way.
//!
//! Blocks that need nothing are written as runs, so a status grows with the blocks that are unfinished at one
//! moment, and not with the blocks a second. One that would still be too long says less of each block, and speaks of
//! fewer slots. So no lane can crowd out another, whatever its leader sends.

use std::ops::Range;

use bytes::{Buf, BufMut};
use kestrel_shred::{Shape, Slot};

use crate::wire::fields::{number, put_number};
use crate::wire::packet::{ENVELOPE_BYTES, MAX_DATAGRAM_BYTES};
use crate::wire::shred_bitmap::ShredBitmap;

/// What a datagram has left for blocks, after the message's type and the fields before them.
const BYTES_FOR_BLOCKS: usize = MAX_DATAGRAM_BYTES - ENVELOPE_BYTES - 23;
/// The rest is kept for bitmaps, without which a partner must push up to twice as much.
const BYTES_WITHOUT_BITMAPS: usize = BYTES_FOR_BLOCKS * 3 / 4;
/// A status can always speak of eight sets of a block, which a leader sends together.
const MOST_HALVINGS: u8 = 4;
/// This many entries then fit, unless their slots are very far apart.
const FITTING_ENTRIES: usize = 40;
/// This is added to the halvings if a stamp follows them.
const STAMPED: u8 = 0x80;

/// What an entry is. Its first number is four times a count, plus this.
#[derive(Clone, Copy)]
enum Kind {
    Unseen,
    Done,
    /// An unfinished block that lacks its set 0.
    Begun,
    /// Any other unfinished block, or one that is unopened if its first lacking set is given as 0.
    Advanced,
}

impl Kind {
    fn put(self, out: &mut Vec<u8>, count: u64) {
        put_number(out, u128::from(count) << 2 | self as u128);
    }

    fn read(rest: &mut &[u8]) -> Option<(Self, u64)> {
        let word: u128 = number(rest)?;
        let kind = [Self::Unseen, Self::Done, Self::Begun, Self::Advanced][word as usize % 4];
        Some((kind, (word >> 2).try_into().ok()?))
    }
}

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

    fn read(rest: &mut &[u8]) -> Option<Self> {
        let word: u16 = number(rest)?;
        let held = match word & 1 {
            0 => None,
            _ => Some(ShredBitmap(rest.split_off(..size_of::<ShredBitmap>())?.try_into().ok()?)),
        };
        Some(Self { shreds: u8::try_from(word >> 1).ok()?.wrapping_sub(1), held })
    }
}

/// What a status says of one block, or of several in a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlockStatus {
    /// The node wants nothing more of these slots.
    Done(Range<Slot>),
    /// Shreds wait for this slot to be opened, so the node cannot tell what it lacks.
    Unopened(Slot),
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
    /// It says nothing of the slots before this one.
    pub from: Slot,
    /// It says nothing of the slots from this one on. So an old status that is replayed draws no shreds.
    pub until: Slot,
    /// The receiver's part of what the node's link has spare, in Mbit/s.
    pub spare_mbit: u16,
    /// The node's latest round trip to the receiver, with any queues on the way, in ms.
    pub round_trip_ms: u16,
    /// How many other partners are likely to answer this status at about the same time as the receiver.
    pub rivals: u8,
    /// How many times [`Self::MOST_SETS`] has been halved to make the status fit.
    pub halvings: u8,
    /// It rises with each status of a process, so that a replayed one can be ignored.
    pub stamp: Option<u64>,
    /// In rising order, and none before `from`. The node has seen nothing of a slot that is left out.
    pub blocks: Vec<BlockStatus>,
}

impl BlockStatus {
    fn slots(&self) -> Range<Slot> {
        match self {
            Self::Done(slots) => slots.clone(),
            Self::Unopened(slot) | Self::Open { slot, .. } => *slot..slot.next(),
        }
    }

    /// Appends the entry, which follows one that ended at `after`. It spends `bitmaps` while there are any.
    fn write_to(&self, out: &mut Vec<u8>, after: Slot, bitmaps: &mut usize) {
        let slots = self.slots();
        if slots.start > after {
            Kind::Unseen.put(out, slots.start.0 - after.0);
        }
        let (first, sets) = match self {
            Self::Done(_) => return Kind::Done.put(out, slots.end.0 - slots.start.0),
            Self::Unopened(_) => {
                Kind::Advanced.put(out, 0);
                return put_number(out, 0);
            }
            Self::Open { first, sets, .. } => (*first, sets),
        };
        if first == 0 {
            Kind::Begun.put(out, sets.len() as u64);
        } else {
            Kind::Advanced.put(out, sets.len() as u64);
            put_number(out, first.into());
        }
        for need in sets {
            let held = need.held.filter(|_| *bitmaps > 0);
            put_number(
                out,
                u128::from(need.shreds.wrapping_add(1)) << 1 | u128::from(held.is_some()),
            );
            if let Some(held) = held {
                out.put_slice(&held.0);
                *bitmaps -= 1;
            }
        }
    }
}

impl Status {
    /// A status speaks of at most this many sets of a block, from the first that is lacking.
    pub const MOST_SETS: usize = 128;

    /// What the node lacks of a set; `None` if the status does not say.
    pub fn need(&self, slot: Slot, number: u16) -> Option<Need> {
        match self.entry(slot) {
            None => (self.from..self.until).contains(&slot).then_some(Need::EVERYTHING),
            Some(BlockStatus::Open { first, sets, .. }) if number >= *first => {
                let offset = usize::from(number - first);
                (offset < self.most_sets()).then(|| *sets.get(offset).unwrap_or(&Need::EVERYTHING))
            }
            Some(BlockStatus::Unopened(_)) => None,
            Some(_) => Some(Need::NOTHING),
        }
    }

    /// What it says of `slot`, if the node has seen any of it.
    pub fn entry(&self, slot: Slot) -> Option<&BlockStatus> {
        let at = self.blocks.partition_point(|it| it.slots().end <= slot);
        self.blocks.get(at).filter(|it| it.slots().contains(&slot))
    }

    /// Makes it say nothing of `slot`, unless the node has seen some of it.
    pub fn add_unopened(&mut self, slot: Slot) {
        if self.entry(slot).is_none() {
            let at = self.blocks.partition_point(|it| it.slots().end <= slot);
            self.blocks.insert(at, BlockStatus::Unopened(slot));
        }
    }

    fn most_sets(&self) -> usize {
        Self::MOST_SETS >> self.halvings.min(MOST_HALVINGS)
    }

    /// A copy that is true only of `slot`.
    pub fn about(&self, slot: Slot) -> Self {
        Self { blocks: Vec::from_iter(self.entry(slot).cloned()), ..*self }
    }

    /// Makes the status fit a datagram. Each step halves the sets of which it speaks in a block, and leaves out the
    /// fifth of its entries that is farthest from the `running` slot, unless halving alone may do.
    pub fn fit_around(&mut self, running: Slot) {
        while self.entries(0).len() > BYTES_WITHOUT_BITMAPS {
            let spared = if self.halvings < MOST_HALVINGS { FITTING_ENTRIES } else { 0 };
            self.halvings = self.halvings.saturating_add(1).min(MOST_HALVINGS);
            let mut kept = &self.blocks[..];
            for _ in 0..(kept.len() / 5).min(kept.len().saturating_sub(spared)) {
                let [oldest, .., newest] = kept else { break };
                let (oldest, newest) = (oldest.slots().end, newest.slots().start);
                if running.0.saturating_sub(oldest.0) >= newest.0.saturating_sub(running.0) {
                    (self.from, kept) = (oldest, &kept[1..]);
                } else {
                    (self.until, kept) = (newest.min(self.until), &kept[..kept.len() - 1]);
                }
            }
            self.blocks = kept.to_vec();
            let most_sets = self.most_sets();
            for block in &mut self.blocks {
                if let BlockStatus::Open { sets, .. } = block {
                    sets.truncate(most_sets);
                }
            }
        }
    }

    /// Appends as much of the status as fits a datagram. The newest bitmaps are the first to be left out.
    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        let bare = self.entries(0).len();
        if bare > BYTES_WITHOUT_BITMAPS {
            let mut shorter = self.clone();
            shorter.fit_around(self.until);
            return shorter.write_to(out);
        }
        out.put_u64_le(self.until.0);
        out.put_u16_le(self.spare_mbit);
        out.put_u16_le(self.round_trip_ms);
        out.put_slice(&[self.rivals, self.halvings | self.stamp.map_or(0, |_| STAMPED)]);
        out.extend(self.stamp.into_iter().flat_map(u64::to_le_bytes));
        out.extend(self.entries((BYTES_FOR_BLOCKS - bare) / size_of::<ShredBitmap>()));
    }

    /// The bytes of `from` and of the blocks, with up to this many `bitmaps`.
    fn entries(&self, mut bitmaps: usize) -> Vec<u8> {
        let (mut bytes, mut after) = (Vec::new(), self.from);
        put_number(&mut bytes, after.0.into());
        for block in &self.blocks {
            block.write_to(&mut bytes, after, &mut bitmaps);
            after = block.slots().end;
        }
        bytes
    }

    pub(crate) fn read(until: Slot, rest: &mut &[u8]) -> Option<Self> {
        let (spare_mbit, round_trip_ms) =
            (rest.try_get_u16_le().ok()?, rest.try_get_u16_le().ok()?);
        let rivals = rest.try_get_u8().ok()?;
        let flags = rest.try_get_u8().ok()?;
        let halvings = Some(flags & !STAMPED).filter(|&it| it <= MOST_HALVINGS)?;
        let stamp = if flags & STAMPED == 0 { None } else { Some(rest.try_get_u64_le().ok()?) };
        let from = Slot(number(rest)?);
        let (mut blocks, mut slot) = (Vec::new(), from);
        while !rest.is_empty() {
            let (kind, count) = Kind::read(rest)?;
            let slots = if matches!(kind, Kind::Unseen | Kind::Done) { count } else { 1 };
            let end = Slot(slot.0.checked_add(slots)?);
            match kind {
                Kind::Unseen => {}
                Kind::Done => blocks.push(BlockStatus::Done(slot..end)),
                Kind::Begun | Kind::Advanced => {
                    let first = if matches!(kind, Kind::Begun) { 0 } else { number(rest)? };
                    let sets = (0..count).map(|_| Need::read(rest)).collect::<Option<_>>()?;
                    blocks.push(match (kind, first, count) {
                        (Kind::Advanced, 0, 0) => BlockStatus::Unopened(slot),
                        _ => BlockStatus::Open { slot, first, sets },
                    });
                }
            }
            slot = end;
        }
        Some(Self { from, until, spare_mbit, round_trip_ms, rivals, halvings, stamp, blocks })
    }
}
