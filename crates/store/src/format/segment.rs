//! A segment: one numbered file of the log. It has a label, and then [frames](super::frame).
//!
//! The last frame of a *sealed* segment has a `Seal` record. Such a segment changes only in that
//! sets and epochs which are not kept become zeros, and that a damaged page gets its twin's bytes.
//! A folder never gives two segments one number, but a restored copy of it does so again.

use std::fmt::Debug;
use std::ops::Range;

use bytes::Bytes;
use kestrel_shred::ClusterId;

use crate::error::{FORMAT, Result};
use crate::format::codec::{Codec, fields};
use crate::format::folder::{Folder, Name};
use crate::io::buffer::PAGE;

/// A byte of the log. Positions are ordered as they were written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub segment: u32,
    pub offset: u32,
}
fields!(Position: segment, offset);

impl Position {
    /// Where a segment's first frame begins, after the two copies of its label.
    pub fn first_of(segment: u32) -> Self {
        Self { segment, offset: 2 * PAGE as u32 }
    }

    pub fn plus(self, bytes: usize) -> Self {
        Self { offset: self.offset + bytes as u32, ..self }
    }

    /// The offsets of the `len` bytes from here on.
    pub fn range(self, len: usize) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + len as u64
    }
}

/// Whole pages that hold nothing but bytes of one set or epoch, and so can be given back to the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Extent {
    pub start: Position,
    pub len: u32,
}
fields!(Extent: start, len);

impl Extent {
    /// The whole pages within the `len` bytes from `start` on, if there are any.
    pub fn within(start: Position, len: u32) -> Option<Self> {
        let page = PAGE as u32;
        let (offset, end) =
            (start.offset.next_multiple_of(page), (start.offset + len) / page * page);
        (offset < end).then(|| Self { start: Position { offset, ..start }, len: end - offset })
    }
}

/// Where the bytes of segments come from. Every read of a segment goes through one of these, and
/// whoever reads checks what it gives.
pub trait Source: Debug + Send + Sync {
    /// As much of `range` as the segment has, which is nothing if it is absent. [`Error::Io`] may
    /// concern a single sector. Any other error says nothing about the segment, and is passed on.
    ///
    /// [`Error::Io`]: crate::Error::Io
    fn read_at(&self, segment: u32, range: Range<u64>) -> Result<Bytes>;
}

impl Source for Folder {
    fn read_at(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        self.read(Name::Segment(segment), range)
    }
}

/// A random number in a segment's label, which the seal before it repeats. A process seals only towards a
/// segment that it has made itself, so a tag tells which copy of the folder wrote the segment before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag(u64);
fields!(Tag: 0);

impl Tag {
    /// What a recovery writes. It says nothing of the neighbouring segment.
    pub const NONE: Self = Self(0);

    pub fn random(folder: &Folder) -> Result<Self> {
        folder.random().map(Self)
    }

    pub fn if_any(self) -> Option<Self> {
        Some(self).filter(|&it| it != Self::NONE)
    }
}

/// What a segment says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub format: u32,
    pub cluster: ClusterId,
    /// The [id](Folder::id) of the folder that wrote it.
    pub folder: [u8; 32],
    pub number: u32,
    /// Written as zeros, and never read.
    unused: [u8; 32],
    pub tag: Tag,
}
fields!(Label: format, cluster, folder, number, unused, tag);

/// Durably makes a segment that has only its label.
pub fn create(folder: &Folder, number: u32, tag: Tag) -> Result<()> {
    let (name, cluster) = (Name::Segment(number), folder.identity.cluster);
    let label =
        Label { format: FORMAT, cluster, folder: folder.id(), number, unused: [0; 32], tag };
    folder.create(name, &folder.key(name).seal(&label.encode()))?;
    folder.sync_name(name)
}
