//! Reading what may be damaged. A page that stays unreadable on a working drive is lost, and reads as zeros.
//! Any other error says nothing about a file, and stops the recovery.

use std::ops::Range;

use bytes::Bytes;

use crate::archive::link::ArchiveLink;
use crate::archive::object::{Note, ObjectId};
use crate::check::copies::Flaw;
use crate::error::{Error, Result};
use crate::format::codec::Codec;
use crate::format::folder::{Folder, Name};
use crate::format::frame::{self, Pages};
use crate::format::record::{Link, Record};
use crate::format::segment::{Label, Source, Tag};
use crate::io::buffer::{self, PAGE};
use crate::io::disk::Access;
use crate::read::reader::Reader;
use crate::read::replay::{Frame, Frames, ReadAhead};

/// The segments in the folder.
#[derive(Debug)]
pub struct Local<'a>(pub &'a Folder);

impl Source for Local<'_> {
    fn read_at(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        self.0.read_at(segment, range.clone()).or_else(|_| {
            let page = |at| self.page(segment, at..range.end.min(at + PAGE as u64));
            Ok(range.clone().step_by(PAGE).map(page).collect::<Result<Vec<_>>>()?.concat().into())
        })
    }
}

impl Local<'_> {
    fn page(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        self.0.read_at(segment, range.clone()).or_else(|_| {
            self.0.check_drive()?;
            let zeros = Bytes::from_static(&[0; PAGE]).slice(..(range.end - range.start) as usize);
            let name = Name::Segment(segment);
            let again = self.0.with(name, Access::Read, |file| Ok(buffer::read(file, range)))?;
            again.or_else(|_| self.0.check_drive().map(|()| zeros))
        })
    }

    /// The tag in the seal that ends a segment's file.
    pub fn seal(&self, segment: u32) -> Result<Option<Tag>> {
        seal(self.0, self, segment, self.size(segment)?)
    }

    pub fn size(&self, segment: u32) -> Result<u64> {
        self.0.with(Name::Segment(segment), Access::Read, |file| file.size())
    }
}

/// One object in the archive.
#[derive(Debug)]
pub struct Moved<'a> {
    pub link: &'a ArchiveLink,
    pub note: Note,
    pub id: ObjectId,
}

impl Source for Moved<'_> {
    fn read_at(&self, _: u32, range: Range<u64>) -> Result<Bytes> {
        match range.start..range.end.min(self.id.len.into()) {
            range if range.is_empty() => Ok(Bytes::new()),
            range => self.link.visit()?.read_around_bad_sectors(self.note, self.id, range),
        }
    }
}

/// Whether a node could read this copy of a block that it holds.
pub fn is_readable(reader: &Reader, link: Link) -> Result<bool> {
    match reader.with_archive().reread(link, |_| Ok(())) {
        Err(Flaw::Unreadable(Error::Damaged(_) | Error::Archived(_))) => Ok(false),
        Err(Flaw::Unreadable(error)) => Err(error),
        read => Ok(read.is_ok()),
    }
}

/// What `load` makes of a file, or `None` if that is absent or damaged.
pub fn unless_lost<T>(
    folder: &Folder,
    name: Name,
    load: impl Fn() -> Result<T>,
) -> Result<Option<T>> {
    let mut loaded = load();
    if matches!(loaded, Err(Error::Io { .. })) {
        let has_bad_sectors = readable_pages(folder, name)?.contains(&None);
        loaded = load();
        if has_bad_sectors && loaded.is_err() {
            return folder.check_drive().map(|()| None);
        }
    }
    match loaded {
        Err(Error::NeedsRecovery(_)) => Ok(None),
        loaded => loaded.map(Some),
    }
}

/// Each page of a file, unless it has a bad sector.
pub fn readable_pages(folder: &Folder, name: Name) -> Result<Vec<Option<Bytes>>> {
    let read = || Ok::<_, Error>(Vec::from_iter(folder.pages(name)?.into_iter().map(Result::ok)));
    let first = read()?;
    if !first.contains(&None) {
        return Ok(first);
    }
    folder.check_drive()?;
    let pages = first.into_iter().zip(read()?).map(|(first, second)| first.or(second)).collect();
    folder.check_drive().map(|()| pages)
}

/// The whole frames of a segment, without the one by which a recovery has marked it as incomplete.
pub fn frames(folder: &Folder, source: &dyn Source, segment: u32) -> Result<Vec<Frame>> {
    let source = ReadAhead::new(source);
    Frames::new(folder, &source, segment).filter(|it| !it.as_ref().is_ok_and(marks_loss)).collect()
}

pub fn marks_loss(frame: &Frame) -> bool {
    frame.records.contains(&Record::Lost(frame.at.segment))
}

/// Whether a segment has a frame, and is not just what a recovery has put in the place of a lost one.
pub fn has_records(folder: &Folder, source: &dyn Source, segment: u32) -> Result<bool> {
    Ok(Frames::new(folder, source, segment).next().transpose()?.is_some_and(|it| !marks_loss(&it)))
}

/// The tag in a segment's label.
pub fn label(folder: &Folder, source: &dyn Source, segment: u32) -> Result<Option<Tag>> {
    let key = folder.key(Name::Segment(segment));
    let copies = Pages::new(source, &key, segment).read(0..2 * PAGE as u64)?;
    Ok(copies.iter().find_map(|page| Some(Label::decode(key.open(page)?)?.tag)))
}

/// The tag in the seal that ends the last page of a segment of `len` bytes.
pub fn seal(folder: &Folder, source: &dyn Source, segment: u32, len: u64) -> Result<Option<Tag>> {
    let offset = len.saturating_sub(PAGE as u64);
    let page = source.read_at(segment, offset..len)?;
    let records =
        frame::open_page(&folder.key(Name::Segment(segment)), &page, offset).map(|it| it.2);
    let len = Record::Seal(Tag::NONE).encode().len();
    Ok(match records.and_then(|it| Record::decode(it.rchunks(len).next()?)) {
        Some(Record::Seal(tag)) => Some(tag),
        _ => None,
    })
}
