//! The records of the log and of a checkpoint.
//!
//! A record is its kind, a zero byte, and its fields. The records of one frame take effect together, so
//! the `Root` records of several lanes are one cut.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{BlockInfo, Dropped, Instructions, LedSlots};
use kestrel_shred::{BlockId, BlockRef, Lanes, PublicKey, Set, SetId, SignedHeader, Slot};

use crate::format::codec::{Codec, fields, via};
use crate::format::entry::{Entry, Key, Table};
use crate::format::epoch::StoredEpoch;
use crate::format::forgotten::Forgotten;
use crate::format::frame::Shape;
use crate::format::page::checksum;
use crate::format::segment::{Extent, Position, Tag};
use crate::io::buffer::PAGE;

macro_rules! records {
    ($($(#[$doc:meta])* $kind:literal $name:ident $(($($field:ident: $type:ty),+))?,)+) => {
        #[derive(Clone, Debug, PartialEq)]
        pub enum Record {
            $($(#[$doc])* $name $(($($type),+))?,)+
        }

        impl Codec for Record {
            fn put(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$name $(($($field),+))? => {
                        out.extend([$kind, 0]);
                        $($($field.put(out);)+)?
                    })+
                }
            }

            fn take(bytes: &mut &[u8]) -> Option<Self> {
                match <[u8; 2]>::take(bytes)? {
                    $([$kind, 0] => Some(Self::$name $(($(<$type as Codec>::take(bytes)?),+))?),)+
                    _ => None,
                }
            }
        }
    };
}

records! {
    /// These pages hold a set. They go back to the disk unless a block claims it.
    1 Unclaimed(pages: Extent),
    /// A block is held, as a fork.
    2 Block(manifest: Arc<Manifest>),
    /// A held block has some of its sets in new places.
    3 Mended(manifest: Arc<Manifest>),
    /// A crash has torn the sets of this block, whose write was never acknowledged. It is only read.
    4 Torn(block: BlockRef),
    /// This fork now ends the rooted chain.
    5 Root(block: BlockRef),
    /// This fork now begins the rooted chain.
    6 Extend(block: BlockRef),
    /// A block was dropped while the root was in this slot.
    7 Dropped(root: Slot, what: Dropped),
    /// The node may have signed this slot.
    8 Lead(slot: Slot),
    9 Instructions(instructions: Arc<Instructions>),
    /// A validator set, in place of any that begins in the same slot.
    10 Epoch(epoch: StoredEpoch),
    11 ForgetEpochs(before: Slot),
    /// A piece of evidence, a note or a proof, as the index keeps it.
    12 Entry(key: Key, value: Bytes),
    13 Archived(archived: Archived),
    /// The log goes on in the next segment, which has this tag, and was durable before this was written.
    14 Seal(next: Tag),
    /// Only in a checkpoint or from a recovery: a block is held, as a fork.
    15 Fork(fork: Fork),
    /// Only in a checkpoint, for each lane that has a root.
    16 Ends(ends: Ends),
    /// Only in a checkpoint, or from a recovery or a migration: every slot that the node may have signed.
    17 Led(slots: LedSlots),
    /// This fork is the first root of its lane, although its parent may not be genesis.
    18 Start(block: BlockRef),
    /// A recovery has found that this segment was absent, or had lost records.
    19 Lost(segment: u32),
    /// A copy of an earlier frame, whose own record pages go back to the disk.
    20 Folded(copy: Folded),
    /// An epoch of this frame has a validator that books. A release without bookings refuses the folder for this
    /// record, where it would take the epoch's pages for damaged ones.
    21 Bookings,
    /// Blocks are forgotten, or their segments are gone.
    22 Forgotten(forgotten: Forgotten),
}

impl Record {
    /// The block that the record is about.
    pub fn block(&self) -> Option<BlockRef> {
        match self {
            Self::Block(it) | Self::Mended(it) => Some(it.info.block),
            Self::Torn(it) | Self::Root(it) | Self::Extend(it) | Self::Start(it) => Some(*it),
            Self::Dropped(_, what) => what.block(),
            Self::Fork(it) => Some(it.link.info.block),
            _ => None,
        }
    }

    pub fn forgotten(&self) -> Option<&Forgotten> {
        if let Self::Forgotten(forgotten) = self { Some(forgotten) } else { None }
    }

    pub fn epoch(&self) -> Option<&StoredEpoch> {
        if let Self::Epoch(epoch) = self { Some(epoch) } else { None }
    }
}

/// A set, and where its bytes are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StoredSet {
    pub header: SignedHeader,
    pub at: Position,
    pub checksum: u32,
}
fields!(StoredSet: header, at, checksum);

impl StoredSet {
    pub fn range(&self) -> std::ops::Range<u64> {
        self.at.range(self.header.len as usize)
    }

    pub fn extent(&self) -> Option<Extent> {
        Extent::within(self.at, self.header.len)
    }

    /// The set, if these are its bytes.
    pub fn check(&self, data: Bytes) -> Option<Set> {
        let set = Set::from_storage_unchecked(self.header, data).ok();
        set.filter(|set| checksum(set.data()) == self.checksum)
    }
}

/// A block's sets, in order. No two blocks share the bytes of a set, even if both have that set.
#[derive(Clone, Debug, PartialEq)]
pub struct Manifest {
    pub info: BlockInfo,
    pub sets: Vec<StoredSet>,
}
via!(Manifest, Vec<StoredSet>, |it| it.sets.clone(), Manifest::new);

impl Manifest {
    /// The segments that have its sets. One may come more than once.
    pub fn segments(&self) -> impl Iterator<Item = u32> {
        self.sets.chunk_by(|a, b| a.at.segment == b.at.segment).map(|sets| sets[0].at.segment)
    }

    /// `None` unless the sets are a whole block.
    pub fn new(mut sets: Vec<StoredSet>) -> Option<Self> {
        // The cache of manifests counts only the sets that there are.
        sets.shrink_to_fit();
        let first = Some(sets.first()?.header).filter(|first| first.number == 0)?;
        let (block, len) =
            (sets.last()?.header.block()?, sets.iter().map(|it| it.header.len).sum());
        let info = BlockInfo { block, parent: first.parent(), len, signer: first.signer };
        let is_linked = sets.is_sorted_by(|early, late| late.header.previous == early.header.id());
        is_linked.then_some(Self { info, sets })
    }

    pub fn set(&self, id: SetId) -> Option<StoredSet> {
        self.sets.iter().find(|set| set.header.id() == id).copied()
    }
}

/// A held block, and the frame that has its manifest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    pub info: BlockInfo,
    pub frame: Position,
}
fields!(Link: info, frame);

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

/// A block that may yet be dropped.
#[derive(Clone, Debug, PartialEq)]
pub struct Fork {
    pub link: Link,
    /// The pages that dropping it frees, so that a prune need read nothing.
    pub extents: Vec<Extent>,
    pub sets: Vec<SetId>,
}
fields!(Fork: link, extents, sets);

/// The two ends of a lane's rooted chain.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ends {
    pub root: Option<BlockRef>,
    /// Its first block, unless that one's parent is genesis.
    pub start: Option<BlockInfo>,
}
fields!(Ends: root, start);

impl Ends {
    pub fn append(&mut self, info: BlockInfo) {
        if self.root.replace(info.block).is_none() {
            self.prepend(info);
        }
    }

    pub fn prepend(&mut self, info: BlockInfo) {
        self.start = info.parent.map(|_| info);
    }

    /// Whether `block` is the parent of the chain's first block.
    pub fn follows(&self, block: BlockRef) -> bool {
        self.start.is_some_and(|start| start.parent == Some(block))
    }

    /// Whether `slot` is too early for the chain to tell which of its blocks is final.
    pub fn starts_after(&self, slot: Slot) -> bool {
        self.start.and_then(|start| start.parent).is_some_and(|parent| slot <= parent.slot)
    }

    /// Whether a block that is not on the chain branches off before the root, and so can never be rooted.
    pub fn rules_out(&self, BlockInfo { block, parent, .. }: BlockInfo) -> bool {
        parent != self.root
            && parent.map(|it| it.slot) <= self.root.map(|it| it.slot)
            && !self.starts_after(block.slot)
    }

    /// Whether the chain may have a block in `slot`.
    pub fn spans(&self, slot: Slot) -> bool {
        self.root.is_some_and(|root| slot <= root.slot)
            && self.start.is_none_or(|start| start.block.slot <= slot)
    }
}

/// What has moved to the archive.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Archived {
    /// The segments before this one need not be in the folder.
    pub before: u32,
    /// What the archiver must know to find them again.
    pub note: Bytes,
}
fields!(Archived: before, note);

/// A copy of a durable frame's records.
#[derive(Clone, Debug, PartialEq)]
pub struct Folded {
    pub shape: Shape,
    pub records: Bytes,
}
fields!(Folded: shape, records);

impl Folded {
    /// The pages that the copy makes needless.
    pub fn pages(&self, segment: u32) -> impl Iterator<Item = Extent> {
        let start = move |offset| Position { segment, offset: offset as u32 };
        self.shape.copies().flatten().map(move |at| Extent { start: start(at), len: PAGE as u32 })
    }
}
