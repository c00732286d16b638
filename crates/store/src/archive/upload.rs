//! Reading a segment for the archive a part at a time, so that a move takes little memory.

use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::{Buf, Bytes};

use crate::archive::object::{self, ObjectId};
use crate::error::{At, Error, Result};
use crate::format::folder::Name;
use crate::format::segment::Source;
use crate::io::buffer::PAGE;
use crate::read::reader::Reader;

pub const PART_BYTES: usize = 256 << 10;

/// The folder's segments, with something in place of each page that a working drive cannot read. That is taken from the
/// segment's earlier object, which a new one will replace, or else is zeros.
#[derive(Debug)]
pub struct Patched<'a> {
    reader: &'a Reader,
    has_unread_pages: AtomicBool,
}

impl<'a> Patched<'a> {
    pub fn new(reader: &'a Reader) -> Self {
        Self { reader, has_unread_pages: false.into() }
    }

    pub fn has_unread_pages(&self) -> bool {
        self.has_unread_pages.load(Relaxed)
    }

    /// The range is within one page.
    fn read_page(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        let folder = &self.reader.shared.folder;
        let read = || folder.read_at(segment, range.clone());
        read().map(Ok).or_else(|_| folder.check_drive().map(|()| read()))?.or_else(|_| {
            self.has_unread_pages.store(true, Relaxed);
            let mut page = match self.reader.with_archive().source.read_at(segment, range.clone()) {
                Err(Error::Io { .. }) => Vec::new(),
                earlier => earlier?.into(),
            };
            page.resize((range.end - range.start) as usize, 0);
            Ok(page.into())
        })
    }
}

impl Source for Patched<'_> {
    fn read_at(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        self.reader.shared.folder.read_at(segment, range.clone()).or_else(|_| {
            let starts = (range.start / PAGE as u64 * PAGE as u64..range.end).step_by(PAGE);
            let pages = starts.map(|at| at.max(range.start)..range.end.min(at + PAGE as u64));
            let pages = pages.map(|page| self.read_page(segment, page));
            Ok(pages.collect::<Result<Vec<_>>>()?.concat().into())
        })
    }
}

/// The bytes of an object. The last are withheld if the segment has changed since it was packed, as by a prune,
/// so that no object gets a name that is not its own.
pub struct Upload<'a> {
    source: Patched<'a>,
    id: ObjectId,
    /// How much of the segment has been read.
    offset: u64,
    tables: Option<Bytes>,
    hasher: blake3::Hasher,
    part: Bytes,
}

impl<'a> Upload<'a> {
    pub fn new(reader: &'a Reader, id: ObjectId, tables: Bytes) -> Self {
        let (source, (offset, hasher, part)) = (Patched::new(reader), Default::default());
        Self { source, id, offset, tables: Some(tables), hasher, part }
    }

    fn next_part(&mut self) -> Result<Bytes> {
        let ObjectId { segment, len, digest } = self.id;
        let end = (self.offset + PART_BYTES as u64).min(len.into());
        let mut part = self.source.read_at(segment, self.offset..end)?;
        self.offset = end;
        let is_last = part.is_empty();
        if is_last {
            part = self.tables.take().unwrap_or_default();
        }
        self.hasher.update(&part);
        if is_last && object::digest(self.hasher.finalize()) != digest {
            let path = self.source.reader.shared.folder.path_of(Name::Segment(segment));
            return Err(io::Error::new(CHANGED, "it has changed on its way to the archive"))
                .at(&path);
        }
        Ok(part)
    }
}

/// The kind of error by which an upload says that its segment must be packed again.
pub const CHANGED: io::ErrorKind = io::ErrorKind::Interrupted;

impl BufRead for Upload<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.part.is_empty() {
            self.part = self.next_part().map_err(io::Error::other)?;
        }
        Ok(&self.part)
    }

    fn consume(&mut self, len: usize) {
        self.part.advance(len);
    }
}

impl Read for Upload<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?.read(buffer).inspect(|&len| self.consume(len))
    }
}
