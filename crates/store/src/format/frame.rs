//! A frame: the pages that one write appends to a segment.
//!
//! ```text
//! | record page 0 | the bytes of sets | record pages 1.. | every record page again |
//! ```
//!
//! A frame counts if each of its record pages has a sound copy, so its records take effect all
//! together or not at all. Every such page describes the whole frame. A frame is therefore found
//! and checked from any one of them, by ranged reads, with nothing but its segment's key.
//!
//! A search for such a page reads through sets, whose bytes a leader chooses. A MAC cannot keep those out, since
//! copies of a folder share their keys, and the archive shows their pages. So a record page counts only at an offset
//! that it [names itself](names_own_offset), and the writer puts no set where a page of it would do that.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::error::{Error, Result};
use crate::format::codec::{Codec, fields};
use crate::format::page::{PAYLOAD, PageKey};
use crate::format::segment::{Position, Source};
use crate::io::buffer::{Buffer, PAGE};

/// The bytes of records in a page, after the [`Shape`] and the page's number.
const RECORD_BYTES: usize = PAYLOAD - 36;

/// The bytes of a record page before those. They lie in one sector, so a torn write leaves them whole or as zeros.
const HEADING: usize = PAGE - RECORD_BYTES;

/// How many pages a search for a sound one reads at a time.
const SEARCH_PAGES: usize = 64;

/// A search gives up after this many pages that cannot be read, since each may take seconds.
const MOST_UNREADABLE: usize = 16;

/// What every record page says about its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Where the frame begins.
    pub offset: u32,
    data_pages: u32,
    record_pages: u32,
    /// The segment had been synced up to this offset when the frame was written.
    pub synced: u32,
    /// The stamp of the frame before it in the segment, or 0.
    pub previous: u64,
    /// A hash of `previous` and the records. By it, what is left of a failed write never passes for a
    /// part of a later frame, or for its successor.
    pub stamp: u64,
}
fields!(Shape: offset, data_pages, record_pages, synced, previous, stamp);

impl Shape {
    /// The offsets of the two copies of each record page.
    pub fn copies(self) -> impl Iterator<Item = [u64; 2]> {
        (0..self.record_pages).map(move |number| self.copies_of(number))
    }

    fn copies_of(self, number: u32) -> [u64; 2] {
        let later = u64::from(self.data_pages) + u64::from(number);
        [if number == 0 { 0 } else { later }, later + u64::from(self.record_pages)]
            .map(|page| u64::from(self.offset) + page * PAGE as u64)
    }

    /// The offsets of the pages that have the bytes of sets and of epochs.
    pub fn data(self) -> Range<u64> {
        let start = u64::from(self.offset) + PAGE as u64;
        start..start + u64::from(self.data_pages) * PAGE as u64
    }

    /// Whether `page` is a sound record page of this frame.
    pub fn has_page(self, key: &PageKey, page: &[u8]) -> bool {
        key.open(page).and_then(|mut payload| Self::take(&mut payload)) == Some(self)
    }

    /// Where the next frame begins.
    pub fn end(self) -> u32 {
        self.offset + (self.data_pages + 2 * self.record_pages) * PAGE as u32
    }
}

/// The size of a frame with so many bytes of sets and of records.
pub fn size(data: usize, records: usize) -> usize {
    data.next_multiple_of(PAGE) + 2 * PAGE * records.div_ceil(RECORD_BYTES).max(1)
}

/// Whether `page` begins like a record page that belongs at `offset`, whatever its MAC.
fn names_own_offset(page: &[u8], offset: u64) -> bool {
    let heading = page.get(PAGE - PAYLOAD..HEADING).and_then(<(Shape, u32)>::decode);
    heading.is_some_and(|(shape, number)| {
        number < shape.record_pages && shape.copies_of(number).contains(&offset)
    })
}

/// Whether a reader could take some page for a record page, if the frame that has begun with `buffer` at `offset`
/// had `set` from its byte `place` on, and zeros around that.
pub fn would_mislead(offset: u32, buffer: &[u8], place: usize, set: &[u8]) -> bool {
    let byte = |at: usize| at.checked_sub(place).map_or(buffer.get(at), |at| set.get(at));
    (place / PAGE * PAGE..place + set.len()).step_by(PAGE).any(|page| {
        let names = |heading: &[u8]| names_own_offset(heading, u64::from(offset) + page as u64);
        match page.checked_sub(place).and_then(|start| set.get(start..start + HEADING)) {
            Some(heading) => names(heading),
            None => {
                names(&std::array::from_fn::<_, HEADING, _>(|at| *byte(page + at).unwrap_or(&0)))
            }
        }
    })
}

/// Completes a frame in `buffer`, which has a blank page and then the bytes of the sets.
pub fn finish(
    buffer: &mut Buffer,
    key: &PageKey,
    records: &[u8],
    after: Cursor,
    synced: u32,
) -> Shape {
    buffer.resize(buffer.len().next_multiple_of(PAGE));
    let hash = blake3::Hasher::new().update(&after.stamp.to_le_bytes()).update(records).finalize();
    let shape = Shape {
        offset: after.at.offset,
        data_pages: (buffer.len() / PAGE - 1) as u32,
        record_pages: records.len().div_ceil(RECORD_BYTES).max(1) as u32,
        synced,
        previous: after.stamp,
        stamp: u64::take(&mut &hash.as_bytes()[..]).expect("a hash has 32 bytes"),
    };
    let mut parts = records.chunks(RECORD_BYTES);
    let pages = Vec::from_iter((0..shape.record_pages).map(|number| {
        key.seal(&[&(shape, number).encode(), parts.next().unwrap_or_default()].concat())
    }));
    buffer[..PAGE].copy_from_slice(&pages[0]);
    buffer.push(pages[1..].as_flattened());
    buffer.push(pages.as_flattened());
    shape
}

/// The shape, the number and the part of the records that the page at `offset` has, if it is a sound record page.
pub fn open_page<'a>(key: &PageKey, page: &'a [u8], offset: u64) -> Option<(Shape, u32, &'a [u8])> {
    let mut payload = names_own_offset(page, offset).then(|| key.open(page))??;
    let (shape, number) = <(Shape, u32)>::take(&mut payload)?;
    Some((shape, number, payload))
}

/// The place between two frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub at: Position,
    /// The stamp of the frame that ends here.
    pub stamp: u64,
}

impl Cursor {
    pub fn first_of(segment: u32) -> Self {
        Self { at: Position::first_of(segment), stamp: 0 }
    }

    /// The end of a frame of this segment.
    pub fn past(self, shape: Shape) -> Self {
        Self { at: Position { offset: shape.end(), ..self.at }, stamp: shape.stamp }
    }
}

/// What a segment has at the place where a frame may begin.
pub enum Found {
    /// A frame, and the bytes of its records.
    Frame(Shape, Vec<u8>),
    /// No whole frame. The next may begin at `next`, and the segment was once synced up to `synced`.
    Gap { next: u32, synced: u32 },
    /// No record page, here or later.
    End,
}

/// Reads the records of the frame at `at`. If there is none, [`Pages::absent`] says whether that is certain.
pub fn read(pages: &mut Pages, at: Position) -> Result<Found> {
    let Some((shape, number, part)) = pages.search(at.offset)? else {
        return Ok(Found::End);
    };
    if shape.offset != at.offset {
        return Ok(Found::Gap { next: shape.offset, synced: shape.synced });
    }
    let mut parts = vec![None; shape.record_pages as usize];
    parts[number as usize] = Some(part);
    let second_copies = u64::from(shape.end()) - (parts.len() * PAGE) as u64;
    let first_copies = second_copies - ((parts.len() - 1) * PAGE) as u64;
    for range in [first_copies..second_copies, second_copies..shape.end().into()] {
        if parts.contains(&None) {
            let read = pages.read(range.clone())?;
            for (_, number, part) in pages.sound(range, &read).filter(|it| it.0 == shape) {
                parts[number as usize] = Some(part);
            }
        }
    }
    match parts.into_iter().collect::<Option<Vec<_>>>() {
        Some(parts) => Ok(Found::Frame(shape, parts.concat())),
        None => Ok(Found::Gap { next: shape.end(), synced: shape.synced }),
    }
}

/// Reads a segment's pages, and steps over those that the drive cannot read.
pub struct Pages<'a> {
    source: &'a dyn Source,
    key: &'a PageKey,
    segment: u32,
    /// The pages that could not be read, by offset.
    failures: BTreeMap<u64, Error>,
}

impl<'a> Pages<'a> {
    pub fn new(source: &'a dyn Source, key: &'a PageKey, segment: u32) -> Self {
        Self { source, key, segment, failures: BTreeMap::new() }
    }

    /// The first record page of a frame that begins at `offset` or later.
    fn search(&mut self, offset: u32) -> Result<Option<(Shape, u32, Bytes)>> {
        let mut range = u64::from(offset)..u64::from(offset) + PAGE as u64;
        loop {
            let pages = self.read(range.clone())?;
            match self.sound(range.clone(), &pages).find(|(shape, ..)| shape.offset >= offset) {
                None if !pages.is_empty() => {
                    range = range.end..range.end + (SEARCH_PAGES * PAGE) as u64
                }
                found => return Ok(found),
            }
        }
    }

    /// The shape, the number and the records of each record page among the `pages` of `range`.
    fn sound(
        &self,
        range: Range<u64>,
        pages: &[Bytes],
    ) -> impl Iterator<Item = (Shape, u32, Bytes)> {
        pages.iter().zip(range.step_by(PAGE)).filter_map(|(page, offset)| {
            let (shape, number, records) = open_page(self.key, page, offset)?;
            Some((shape, number, page.slice_ref(records)))
        })
    }

    /// The pages in `range`. One that cannot be read is empty.
    pub fn read(&mut self, range: Range<u64>) -> Result<Vec<Bytes>> {
        match self.source.read_at(self.segment, range.clone()) {
            Ok(bytes) => return Ok(bytes.chunks(PAGE).map(|page| bytes.slice_ref(page)).collect()),
            Err(Error::Io { .. }) => {}
            Err(error) => return Err(error),
        }
        let pages = range.step_by(PAGE).map(|offset| {
            self.source.read_at(self.segment, offset..offset + PAGE as u64).or_else(|error| {
                self.failures.insert(offset, error.clone());
                if self.failures.len() > MOST_UNREADABLE { Err(error) } else { Ok(Bytes::new()) }
            })
        });
        pages.collect()
    }

    /// That nothing is there, unless failed reads may hide it. Each page has two copies, so
    /// a single bad sector hides nothing.
    pub fn absent<T>(self, found: T) -> Result<T> {
        self.failures.into_values().nth(1).map_or(Ok(found), Err)
    }
}
