//! The notes of who led each slot, which the protocol forgets sooner or later.
//!
//! A note first goes into the table of the latest, whose file has room set aside, so that a full disk
//! still takes it. Most end there, when their slots' blocks are rooted. The others move to the files of
//! their buckets, which are only appended to, and kept for ever.
//!
//! Both kinds of file are made of cells. Each cell has its own checksum and lies within one sector, so
//! rewriting a page puts none of its other cells at risk.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::{Buf, BufMut};
use kestrel_shred::{PublicKey, Slot};

use crate::error::{At, Result};
use crate::format::buckets::Bucket;
use crate::format::folder::{Folder, LATEST_LEADERS, LEADERS};
use crate::io::files::Files;
use crate::io::page::{PAGE, PageReader, Pages, Salt};

const CELL_BYTES: usize = 64;
const PAGE_CELLS: usize = PAGE / CELL_BYTES;

/// Where a cell of the table has the number of the page that could not be read, plus one, or else 0.
const UNREAD_AT: usize = 1 + 8 + 32;

/// The table's file has room for 4,096 notes from the start.
const LEAST_PAGES: usize = 4096 / PAGE_CELLS;

/// The most notes in the table. It has more than at the start only while they cannot move.
pub const MOST_NOTES: usize = 1 << 16;

/// A slot and its note; `None` takes back an earlier note.
pub type Cell = (Slot, Option<PublicKey>);

/// The table of the latest notes. It has one cell for a slot, which overrules the slot's bucket.
#[derive(Debug, Default)]
pub struct LatestNotes {
    /// In the order of the file, up to the last cell that has been used; at most [`MOST_NOTES`].
    cells: Vec<Option<Cell>>,
    places: BTreeMap<Slot, usize>,
    free: BTreeSet<usize>,
    /// The pages that may differ on disk.
    pub unsaved: BTreeSet<usize>,
    /// The page that could not be read. Each cell that is written names it, since it may replace a note there.
    unread: Option<usize>,
}

impl LatestNotes {
    /// Reads the table. A damaged cell is left out, and so are the cells of one page that cannot be read.
    /// That page may be sound, so none of its cells is free, and it is not written.
    pub fn load(folder: &Folder) -> Result<Self> {
        let (mut table, path) = (Self::default(), folder.path.join(LATEST_LEADERS));
        let Some(file) = folder.file(&path)? else { return Ok(table) };
        let pages = (file.size().at(&path)? as usize / PAGE).min(MOST_NOTES / PAGE_CELLS);
        let mut reader = PageReader::new(&*file);
        let bytes = reader.read(0, pages * PAGE);
        let unread = (0..pages).rfind(|page| reader.has_failed_from((page * PAGE) as u64));
        if unread.is_some() {
            folder.check_drive()?;
        }
        reader.allow_one_unreadable().at(&path)?;
        let mut cells = Vec::from_iter(decode(folder.salt, &bytes));
        table.unread = unread;
        table.overrule(folder, &bytes, &mut cells);
        for (place, mut cell) in cells.into_iter().enumerate() {
            // A torn write may have filled a slot's new cell, and not have freed its old one.
            if cell.take_if(|(slot, _)| table.places.contains_key(slot)).is_some() {
                table.unsaved.insert(place / PAGE_CELLS);
            }
            table.places.extend(cell.map(|(slot, _)| (slot, place)));
            let is_free = cell.is_none() && Some(place / PAGE_CELLS) != unread;
            table.free.extend(is_free.then_some(place));
            table.cells.push(cell);
        }
        Ok(table)
    }

    /// Takes out of a page that an earlier process could not read the notes which that process may have replaced.
    fn overrule(&mut self, folder: &Folder, file: &[u8], cells: &mut [Option<Cell>]) {
        let mut passed_over = BTreeSet::new();
        for (place, bytes) in file.chunks(CELL_BYTES).enumerate().filter(|it| cells[it.0].is_some())
        {
            let named = usize::from((&bytes[UNREAD_AT..]).get_u16_le()).checked_sub(1);
            if let Some(page) = named.filter(|&page| Some(page) != self.unread) {
                passed_over.insert(page);
                self.unsaved.extend([page, place / PAGE_CELLS]);
            }
        }
        for place in (0..cells.len()).filter(|it| passed_over.contains(&(it / PAGE_CELLS))) {
            let Some(cell @ (slot, _)) = cells[place].take() else { continue };
            if cells.iter().flatten().all(|other| other.0 != slot) {
                // If the bucket has another note, either may be the later one, so neither counts.
                let is_latest = read_older(folder, slot).is_none_or(|moved| moved == cell);
                cells[place] = Some(if is_latest { cell } else { (slot, None) });
            }
        }
    }

    pub fn get(&self, slot: Slot) -> Option<Cell> {
        self.cells[*self.places.get(&slot)?]
    }

    /// How many slots have a cell.
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// Gives a slot this cell, and returns whether there was room.
    pub fn put(&mut self, cell @ (slot, _): Cell) -> bool {
        let place = self.places.get(&slot).copied().or_else(|| self.free.pop_first());
        let place = place.unwrap_or(self.cells.len());
        if place < MOST_NOTES {
            self.cells.resize(self.cells.len().max(place + 1), None);
            self.cells[place] = Some(cell);
            self.places.insert(slot, place);
            self.unsaved.insert(place / PAGE_CELLS);
        }
        place < MOST_NOTES
    }

    pub fn remove(&mut self, slot: Slot) {
        if let Some(place) = self.places.remove(&slot) {
            self.cells[place] = None;
            self.free.insert(place);
            self.unsaved.insert(place / PAGE_CELLS);
        }
    }

    /// The first cells from `first` on, as long as their slots are in one bucket.
    pub fn run_from(&self, first: Slot) -> Vec<Cell> {
        let mut cells = self.places.range(first..).filter_map(|(_, &at)| self.cells[at]).peekable();
        let bucket = cells.peek().map(|&(slot, _)| Bucket::of(slot));
        cells.take_while(|&(slot, _)| Some(Bucket::of(slot)) == bucket).collect()
    }

    /// How many pages the file should have.
    pub fn pages(&self) -> usize {
        self.cells.len().div_ceil(PAGE_CELLS).max(LEAST_PAGES)
    }

    /// The encoding of these pages of the file, which follow each other.
    pub fn encode(&self, salt: Salt, numbers: &[usize]) -> Pages {
        let (first, count) = (numbers[0] * PAGE_CELLS, numbers.len() * PAGE_CELLS);
        encode(
            salt,
            first,
            self.unread,
            (first..first + count).map(|place| *self.cells.get(place)?),
        )
    }
}

/// The file of a slot's bucket. It is in the directory of the bucket's parent.
fn path(folder: &Folder, slot: Slot) -> PathBuf {
    let bucket = Bucket::of(slot);
    let parent = bucket.parent().unwrap_or(Bucket::TOP);
    folder.bucket_in(LEADERS, parent).join(bucket.first().to_string())
}

/// The last sound cell that a slot has in its bucket's file.
pub fn read_older(folder: &Folder, slot: Slot) -> Option<Cell> {
    let file = folder.file(&path(folder, slot)).ok()??;
    let bytes = PageReader::new(&*file).read(0, file.size().ok()? as usize / PAGE * PAGE);
    decode(folder.salt, &bytes).flatten().filter(|cell| cell.0 == slot).last()
}

/// Durably appends the cells of one bucket to its file, in pages of their own.
pub fn append_older(folder: &Folder, files: &mut Files, cells: &[Cell]) -> Result<()> {
    let path = path(folder, cells[0].0);
    let file = files.open(&path)?;
    let end = file.size().at(&path)? as usize / PAGE * PAGE;
    let pages = encode(folder.salt, end / CELL_BYTES, None, cells.iter().copied().map(Some));
    folder.adopt_way_to(files, LEADERS, cells[0].0);
    let written = file.write_at(&pages, end as u64).and_then(|()| file.sync()).at(&path);
    // The file must not grow with each try.
    written.and_then(|()| files.sync_names()).inspect_err(|_| _ = file.truncate(end as u64))
}

/// Encodes the cells of a file from the place `first` on.
fn encode(
    salt: Salt,
    first: usize,
    unread: Option<usize>,
    cells: impl Iterator<Item = Option<Cell>>,
) -> Pages {
    let seal = |(cell, place): (Option<Cell>, u64)| {
        let Some((slot, note)) = cell else { return vec![0; CELL_BYTES] };
        let mut bytes = vec![if note.is_some() { 2 } else { 3 }];
        bytes.put_u64_le(slot.0);
        bytes.extend(note.map_or([0; 32], |it| it.0));
        bytes.put_u16_le(unread.map_or(0, |page| page as u16 + 1));
        salt.at(place).seal(bytes, CELL_BYTES)
    };
    let mut pages = Pages::default();
    pages.push(&Vec::from_iter(cells.zip(first as u64..).flat_map(seal)));
    pages
}

/// Whether a page of either kind of file has only cells that are sound or free.
pub fn is_sound(salt: Salt, number: usize, page: &[u8]) -> bool {
    page.chunks(CELL_BYTES).zip((number * PAGE_CELLS) as u64..).all(|(cell, place)| {
        cell.iter().all(|&byte| byte == 0) || salt.at(place).unseal(cell).is_some()
    })
}

/// The cells of a whole file; `None` for one that is free or damaged.
fn decode(salt: Salt, file: &[u8]) -> impl Iterator<Item = Option<Cell>> {
    file.chunks(CELL_BYTES).zip(0..).map(move |(cell, place)| {
        let kind = *cell.first().filter(|kind| (1..=3).contains(*kind))?;
        let mut bytes = &salt.at(place).unseal(cell)?[1..];
        let (slot, leader) = (Slot(bytes.get_u64_le()), PublicKey(*bytes.first_chunk()?));
        // Kind 1 is an earlier build's note that rested on a guess, and confirms nothing.
        Some((slot, (kind == 2).then_some(leader)))
    })
}
