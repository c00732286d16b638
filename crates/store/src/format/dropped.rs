//! The log of the latest blocks that were dropped, from which they can be replayed.
//!
//! The file is a ring of cells that is written out in full when it is made, so a full disk can
//! still record a prune. Each cell has its own checksum and lies within one sector, so rewriting a
//! page puts none of its other cells at risk.

use std::collections::BTreeSet;

use bytes::{Buf, BufMut};
use kestrel_protocol::Dropped;
use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::error::{At, Result};
use crate::format::folder::{DROPPED, Folder};
use crate::io::page::{PAGE, PageReader, Pages, Salt};

const CELLS: usize = Dropped::KEPT;
const CELL_BYTES: usize = 64;
const PAGE_CELLS: usize = PAGE / CELL_BYTES;

/// The kind of a block that an earlier release voided without removing it.
const FORMER_SET_ASIDE: u8 = 4;

/// How many pages the file has.
pub const LOG_PAGES: usize = CELLS / PAGE_CELLS;

#[derive(Clone, Copy, Debug)]
struct Cell {
    /// How many entries were recorded before this one.
    sequence: u64,
    /// The slot of the root when it was recorded.
    root: Slot,
    /// `None` for a proof that an earlier build voided.
    entry: Option<Dropped>,
    /// Whether its kind is [`FORMER_SET_ASIDE`].
    is_set_aside: bool,
}

/// The contents of the file.
#[derive(Clone, Debug, Default)]
pub struct DropLog {
    /// In the order of the file, up to the last cell in use; at most [`CELLS`].
    cells: Vec<Option<Cell>>,
    /// The sequence number of the next entry.
    next: u64,
}

impl DropLog {
    /// Reads the log. A damaged cell is left out, and so are the cells of one page that cannot be read.
    pub fn load(folder: &Folder) -> Result<Self> {
        let (mut log, path) = (Self::default(), folder.path.join(DROPPED));
        let Some(file) = folder.file(&path)? else { return Ok(log) };
        let pages = (file.size().at(&path)? as usize / PAGE).min(LOG_PAGES);
        let bytes = Pages::read(&*file, 0, pages * PAGE).or_else(|_| {
            folder.check_drive()?;
            let mut reader = PageReader::new(&*file);
            let bytes = reader.read(0, pages * PAGE);
            reader.allow_one_unreadable().map(|()| bytes).at(&path)
        })?;
        for (bytes, place) in bytes.chunks(CELL_BYTES).zip(0..) {
            let Some(cell) = Cell::decode(folder.salt.at(place), bytes) else { continue };
            log.put(cell);
        }
        Ok(log)
    }

    /// Whether a page of the file has only cells that are sound or unused.
    pub fn is_sound(salt: Salt, number: usize, page: &[u8]) -> bool {
        page.chunks(CELL_BYTES).zip((number * PAGE_CELLS) as u64..).all(|(cell, place)| {
            cell.iter().all(|&byte| byte == 0) || Cell::decode(salt.at(place), cell).is_some()
        })
    }

    /// Adds entries, and returns the pages that have changed. A write that is tried again adds
    /// nothing, so that it cannot push the other entries out.
    pub fn record(&mut self, root: Slot, entries: &[Dropped]) -> BTreeSet<usize> {
        let at_this_root = self.cells.iter().flatten().filter(|cell| cell.root == root);
        let mut known = BTreeSet::from_iter(at_this_root.filter_map(|cell| cell.entry));
        let new = entries.iter().filter(|&&entry| known.insert(entry));
        new.map(|&entry| {
            self.put(Cell { sequence: self.next, root, entry: Some(entry), is_set_aside: false })
        })
        .collect()
    }

    /// The voidings that an earlier release [left unfinished](FORMER_SET_ASIDE).
    pub fn set_aside(&self) -> Vec<Dropped> {
        self.cells.iter().flatten().filter(|it| it.is_set_aside).filter_map(|it| it.entry).collect()
    }

    /// Makes those ordinary voidings, and returns the pages that have changed.
    pub fn end_setting_aside(&mut self) -> BTreeSet<usize> {
        let ended =
            |it: &mut Cell| std::mem::take(&mut it.is_set_aside).then(|| it.place() / PAGE_CELLS);
        self.cells.iter_mut().flatten().filter_map(ended).collect()
    }

    /// Erases the entries that are `stale`, and returns the pages that have changed.
    pub fn erase(&mut self, stale: impl Fn(&Dropped) -> bool) -> BTreeSet<usize> {
        let is_named = |cell: &mut Cell| cell.entry.as_ref().is_some_and(&stale);
        let erased = self.cells.iter_mut().map(|cell| cell.take_if(is_named)).enumerate();
        erased.filter_map(|(place, cell)| cell.map(|_| place / PAGE_CELLS)).collect()
    }

    /// The entries that [are replayed](Dropped::is_replayed) from `root`, oldest first. One that
    /// was recorded several times is given once, in its latest place.
    pub fn since(&self, root: Slot) -> Vec<Dropped> {
        let mut cells = Vec::from_iter(
            self.cells
                .iter()
                .flatten()
                .filter(|it| it.entry.is_some_and(|entry| entry.is_replayed(it.root, root))),
        );
        cells.sort_unstable_by_key(|cell| std::cmp::Reverse(cell.sequence));
        let mut seen = BTreeSet::new();
        cells.retain(|cell| seen.insert(cell.entry));
        cells.iter().rev().filter_map(|cell| cell.entry).collect()
    }

    /// Appends the encoding of one page of the file.
    pub fn push_page(&self, pages: &mut Pages, salt: Salt, number: usize) {
        let places = number * PAGE_CELLS..(number + 1) * PAGE_CELLS;
        let cells = places.flat_map(|place| match self.cells.get(place) {
            Some(Some(cell)) => cell.encode(salt.at(place as u64)),
            _ => vec![0; CELL_BYTES],
        });
        pages.push(&Vec::from_iter(cells));
    }

    /// Puts a cell in its place in the ring, and returns the number of its page.
    fn put(&mut self, cell: Cell) -> usize {
        let place = cell.place();
        self.cells.resize(self.cells.len().max(place + 1), None);
        self.cells[place] = Some(cell);
        self.next = self.next.max(cell.sequence + 1);
        place / PAGE_CELLS
    }
}

impl Cell {
    fn place(&self) -> usize {
        (self.sequence % CELLS as u64) as usize
    }

    fn encode(&self, salt: Salt) -> Vec<u8> {
        let (kind, slot, id) = match self.entry {
            Some(Dropped::Pruned(block)) => (1, block.slot, block.id),
            Some(Dropped::Voided(block)) if self.is_set_aside => {
                (FORMER_SET_ASIDE, block.slot, block.id)
            }
            Some(Dropped::Voided(block)) => (2, block.slot, block.id),
            None => (6, Slot(0), BlockId([0; 32])),
        };
        let mut bytes = vec![kind];
        [self.sequence, self.root.0, slot.0].into_iter().for_each(|it| bytes.put_u64_le(it));
        bytes.put_slice(&id.0);
        salt.seal(bytes, CELL_BYTES)
    }

    fn decode(salt: Salt, cell: &[u8]) -> Option<Self> {
        // Most cells of most logs have never been used, and need no checksum to tell.
        let kind = *cell.first().filter(|&&kind| kind != 0)?;
        let mut bytes = &salt.unseal(cell)?[1..];
        let [sequence, root, slot] = [(); 3].map(|()| bytes.get_u64_le());
        let block = BlockRef { slot: Slot(slot), id: BlockId(*bytes.first_chunk()?) };
        let entry = match kind {
            1 => Some(Dropped::Pruned(block)),
            2 | FORMER_SET_ASIDE => Some(Dropped::Voided(block)),
            3 | 5 | 6 => None,
            _ => return None,
        };
        Some(Self { sequence, root: Slot(root), entry, is_set_aside: kind == FORMER_SET_ASIDE })
    }
}
