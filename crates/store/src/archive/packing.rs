//! Making a segment's object, and checking the blocks in it on the way.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use kestrel_shred::{BlockRef, Slot};

use crate::archive::object::{self, Object, ObjectId, Row};
use crate::error::{Error, Result};
use crate::format::folder::Name;
use crate::format::frame::Cursor;
use crate::format::record::Record;
use crate::format::segment::Source;
use crate::io::buffer::{HUGE_PAGE, PAGE};
use crate::io::disk::Access;
use crate::read::reader::Reader;
use crate::read::replay::{Frames, ReadAhead};

/// The most suspects that fit an entry of the index. With so many, only a segment that can be read whole is sound.
const MOST_SUSPECTS: usize = 128;

/// A segment as it is on the disk now.
pub struct Packed {
    pub object: Object,
    /// How many held blocks end in it.
    pub blocks: usize,
    /// The held blocks that are damaged in it.
    pub damaged: Vec<BlockRef>,
    /// Whether some pages could not be read, so that the object may be worse than the file.
    pub has_unread_pages: bool,
}

/// Returns the object's bytes too. The `suspects` are those of its earlier object, since the later segments
/// that would name them may have moved.
pub fn pack(reader: &Reader, segment: u32, suspects: &[Slot]) -> Result<(Packed, Bytes)> {
    let shared = &reader.shared;
    // This comes first, since a block may claim the set at any moment, in a frame that is searched below.
    let loose = Vec::from_iter(shared.loose.lock().values().map(|set| set.stored));
    let loose = loose.iter().filter(|set| set.at.segment == segment).map(|set| set.header.slot);
    let (bytes, has_unread_pages) = read(reader, segment)?;
    let copy = InMemory(bytes.into());
    let (rows, is_whole) = held_manifests(reader, &copy, segment)?;

    // A block may end in a later segment than its first sets, which is nearly always the next.
    let last = shared.head.lock().synced.segment;
    let mut later = Vec::new();
    for number in segment + 1..=if has_unread_pages { last } else { segment + 1 } {
        match held_manifests(reader, &ReadAhead::new(&shared.folder), number) {
            Err(error) if has_unread_pages => return Err(error),
            found => later.extend(found.unwrap_or_default().0),
        }
    }
    for &slot in suspects {
        for link in reader.links_at(slot)? {
            later.push((link.frame.offset, reader.with_archive().manifest(link)?));
        }
    }
    let is_damaged = |(_, manifest): &&Row| {
        let mut sets = manifest.sets.iter().filter(|set| set.at.segment == segment);
        sets.any(|set| set.check(copy.slice(set.range())).is_none())
    };
    let damaged = rows.iter().chain(&later).filter(is_damaged);
    let damaged = Vec::from_iter(damaged.map(|(_, manifest)| manifest.info.block));
    let unlisted =
        suspects.iter().copied().filter(|_| has_unread_pages && suspects.len() == MOST_SUSPECTS);
    let suspects = later.iter().filter(is_damaged).map(|(_, manifest)| manifest.info.block.slot);
    let suspects =
        BTreeSet::from_iter(suspects.chain(loose.filter(|_| has_unread_pages)).chain(unlisted));
    let suspects = Vec::from_iter(suspects.into_iter().take(MOST_SUSPECTS));
    let is_sound = damaged.is_empty() && suspects.is_empty() && (is_whole || !has_unread_pages);

    let (len, mut bytes) = (copy.0.len() as u32, Vec::from(copy.0));
    let tables = object::tables(&rows).into_iter().map(|(last_frame, table)| {
        bytes.reserve_exact(table.len());
        bytes.extend(table);
        (last_frame, bytes.len() as u64)
    });
    let tables = tables.collect();
    let id = ObjectId { segment, len, digest: object::digest(blake3::hash(&bytes)) };
    let object = Object { id, tables, is_sound, suspects };
    Ok((Packed { object, blocks: rows.len(), damaged, has_unread_pages }, bytes.into()))
}

/// A segment's bytes, and whether it has pages that a working drive cannot read. Those are taken from its
/// earlier object, which the new one will replace, or else are zeros.
fn read(reader: &Reader, segment: u32) -> Result<(Vec<u8>, bool)> {
    let (folder, tiers) = (&reader.shared.folder, reader.with_archive().source);
    let size = folder.with(Name::Segment(segment), Access::Read, |file| file.size())?;
    let (mut bytes, mut has_unread_pages) = (Vec::with_capacity(size as usize), false);
    for start in (0..size).step_by(HUGE_PAGE) {
        let part = start..size.min(start + HUGE_PAGE as u64);
        if let Ok(part) = folder.read_at(segment, part.clone()) {
            bytes.extend_from_slice(&part);
            continue;
        }
        for start in part.step_by(PAGE) {
            let read = || folder.read_at(segment, start..start + PAGE as u64);
            let page = read().map(Ok).or_else(|_| folder.check_drive().map(|()| read()))?;
            has_unread_pages |= page.is_err();
            match page.or_else(|_| tiers.read_at(segment, start..start + PAGE as u64)) {
                Ok(page) => bytes.extend_from_slice(&page),
                Err(Error::Io { .. }) => {}
                Err(error) => return Err(error),
            }
            bytes.resize(size.min(start + PAGE as u64) as usize, 0);
        }
    }
    Ok((bytes, has_unread_pages))
}

/// The manifests by which held blocks are read from a segment, and whether no frame is lacking before its seal.
fn held_manifests(reader: &Reader, source: &dyn Source, segment: u32) -> Result<(Vec<Row>, bool)> {
    let (mut rows, mut end, mut has_gap) = (Vec::new(), Cursor::first_of(segment), false);
    for frame in Frames::new(&reader.shared.folder, source, segment) {
        let frame = frame?;
        has_gap |= !frame.follows(end);
        end = end.past(frame.shape);
        for record in frame.records {
            match record {
                Record::Block(manifest) | Record::Mended(manifest) => {
                    let link = reader.link(manifest.info.block)?.filter(|it| it.frame == frame.at);
                    rows.extend(link.map(|_| (frame.at.offset, manifest)));
                }
                Record::Seal(_) => return Ok((rows, !has_gap)),
                _ => {}
            }
        }
    }
    Ok((rows, false))
}

/// One whole segment.
#[derive(Debug)]
struct InMemory(Bytes);

impl InMemory {
    fn slice(&self, range: Range<u64>) -> Bytes {
        let [start, end] = [range.start, range.end].map(|at| self.0.len().min(at as usize));
        self.0.slice(start..end)
    }
}

impl Source for InMemory {
    fn read_at(&self, _: u32, range: Range<u64>) -> Result<Bytes> {
        Ok(self.slice(range))
    }
}
