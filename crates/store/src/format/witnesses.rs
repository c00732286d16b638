//! The latest witnesses: a signed shred of each version that is not held as a block.
//!
//! The file has one page for each, so a torn write costs only the witness that was being replaced. It
//! keeps some *spare* pages free for a full disk, by growing, and beyond [`KEPT_WITNESSES`] by moving the earliest
//! slot's to the [older ones](super::older_witnesses). If no page is free, a new witness takes that one's place.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::{Buf, BufMut};
use kestrel_protocol::KEPT_WITNESSES;
use kestrel_shred::{SetId, Shred, Slot};

use crate::error::{At, Result};
use crate::format::folder::{Folder, WITNESSES};
use crate::io::page::{PAGE, PageReader, Pages, Salt};

/// The file grows by this many pages more than it must.
pub const GROWTH_PAGES: usize = 8;

/// There is a spare page for this many bytes of the largest block, since a disk for small blocks may be small.
const BLOCK_BYTES_PER_SPARE_PAGE: usize = 30_000;
const MIN_SPARE_PAGES: usize = 8;
const MAX_SPARE_PAGES: usize = 256;

/// The file needs half of this, and grows further only for the pages that could not be read.
const MAX_PAGES: usize = 2 * (KEPT_WITNESSES + MAX_SPARE_PAGES);

/// The contents of the file.
#[derive(Debug, Default)]
pub struct Witnesses {
    /// Each witness, and the number of its page.
    held: BTreeMap<(Slot, SetId), (Shred, usize)>,
    /// The pages that have no witness.
    free: BTreeSet<usize>,
    /// How many pages could not be read. They may be sound, so they are left for the next start.
    unreadable: usize,
    /// The size of the largest block, if the store has been told.
    block_bytes: usize,
    /// The witnesses that have no page, and are not among the older ones on disk yet. Between writes there
    /// are at most [`KEPT_WITNESSES`].
    pub leaving: BTreeMap<(Slot, SetId), Shred>,
    /// The lower witnesses that are not in their slots' files yet. They have no page. Between writes
    /// there are at most [`KEPT_WITNESSES`].
    pub lower: BTreeMap<(Slot, SetId), Shred>,
}

impl Witnesses {
    /// Reads the file. A page that is damaged counts as free.
    pub fn load(folder: &Folder) -> Result<Self> {
        let (mut this, path) = (Self::default(), folder.path.join(WITNESSES));
        let Some(file) = folder.file(&path)? else { return Ok(this) };
        let pages = (file.size().at(&path)? as usize / PAGE).min(MAX_PAGES);
        let mut reader = PageReader::new(&*file);
        let bytes = Pages::read(&*file, 0, pages * PAGE)
            .or_else(|_| folder.check_drive().map(|()| reader.read(0, pages * PAGE)))?;
        this.free.extend((0..pages).filter(|&it| !reader.has_failed_at((it * PAGE) as u64)));
        this.unreadable = pages - this.free.len();
        for (number, page) in bytes.chunks(PAGE).enumerate() {
            if let Some(shred) = decode(folder.salt.at(number as u64), page) {
                this.free.remove(&number);
                // A failed write can leave a witness in two pages.
                this.free.extend(this.held.insert(key(&shred), (shred, number)).map(|it| it.1));
            }
        }
        Ok(this)
    }

    /// Has enough pages kept spare for a disk that takes blocks of this size.
    pub fn allow_for(&mut self, block_bytes: usize) {
        self.block_bytes = self.block_bytes.max(block_bytes);
    }

    /// The pages that the file should grow by, because too few are free.
    pub fn growth(&self) -> Range<usize> {
        let spare =
            (self.block_bytes / BLOCK_BYTES_PER_SPARE_PAGE).clamp(MIN_SPARE_PAGES, MAX_SPARE_PAGES);
        let wanted = (self.held.len() + GROWTH_PAGES).min(KEPT_WITNESSES) + spare;
        let pages = self.held.len() + self.free.len() + self.unreadable;
        if self.free.len() < spare { pages..MAX_PAGES.min(wanted + self.unreadable) } else { 0..0 }
    }

    /// The earliest witness, if it has to move for the spare pages to be free.
    pub fn surplus(&self) -> Option<Shred> {
        let earliest = self.held.values().next().filter(|_| self.held.len() > KEPT_WITNESSES);
        earliest.map(|(shred, _)| shred.clone())
    }

    /// Frees the page of a witness that has moved, and returns its number.
    pub fn release(&mut self, shred: &Shred) -> Option<usize> {
        let (_, number) = self.held.remove(&key(shred))?;
        self.free.insert(number);
        Some(number)
    }

    pub fn grow(&mut self, pages: Range<usize>) {
        self.free.extend(pages);
    }

    /// The witness that would be left without a page if `shred` were added.
    pub fn displaced_by(&self, shred: &Shred) -> Option<Shred> {
        let earliest = self.held.first_key_value().filter(|it| *it.0 < key(shred));
        let displaced = earliest.map_or(shred, |(_, (it, _))| it);
        (self.free.is_empty() && !self.held.contains_key(&key(shred))).then(|| displaced.clone())
    }

    /// Adds a witness. Returns the number of its page, unless none is free and its slot is the earliest,
    /// and the witness of that set that is kept.
    pub fn add(&mut self, shred: Shred) -> Option<(usize, Shred)> {
        if let Some((held, number)) = self.held.get(&key(&shred)) {
            return Some((*number, held.clone()));
        }
        let number = self.free.pop_first().or_else(|| {
            let earliest = self.held.first_entry().filter(|it| *it.key() < key(&shred))?;
            let (key, (earliest, number)) = earliest.remove_entry();
            self.leaving.insert(key, earliest);
            Some(number)
        });
        match number {
            Some(number) => _ = self.held.insert(key(&shred), (shred.clone(), number)),
            None => _ = self.leaving.insert(key(&shred), shred.clone()),
        }
        Some((number?, shred))
    }

    /// Lets these witnesses wait without pages, for as many as there is room.
    pub fn postpone(&mut self, shreds: &[Shred]) {
        for shred in shreds {
            if !self.held.contains_key(&key(shred)) && self.leaving.len() < KEPT_WITNESSES {
                self.leaving.insert(key(shred), shred.clone());
            }
        }
    }

    pub fn add_lower(&mut self, shreds: impl IntoIterator<Item = Shred>) {
        self.lower.extend(shreds.into_iter().map(|it| (key(&it), it)));
    }

    /// Gives up the lower witnesses that have no room to wait. Those of the earliest slots stay.
    pub fn limit_lower(&mut self) {
        while self.lower.len() > KEPT_WITNESSES {
            self.lower.pop_last();
        }
    }

    /// Gives free pages to the lower witnesses that wait, the latest slot's first, and returns those pages.
    /// One gets none if a higher set of its signer has a page, and does not conflict with it.
    pub fn give_pages_to_lower(&mut self) -> Vec<(usize, Shred)> {
        let mut waiting = Vec::from_iter(self.lower.values().cloned());
        waiting.sort_by_key(|it| (it.signed_header().slot, it.signed_header().number));
        let mut pages = Vec::new();
        while !self.free.is_empty()
            && let Some(shred) = waiting.pop()
        {
            let header = shred.signed_header();
            let held = self.held.range((header.slot, SetId::default())..=last_key(header.slot));
            let is_covered = held.map(|(_, (it, _))| it.signed_header()).any(|it| {
                it.signer == header.signer
                    && it.number >= header.number
                    && it.conflict(header).is_none()
            });
            if !is_covered {
                self.lower.remove(&key(&shred));
                pages.extend(self.add(shred));
            }
        }
        pages
    }

    pub fn of_slot(&self, slot: Slot) -> Vec<Shred> {
        let keys = (slot, SetId::default())..=last_key(slot);
        let held = self.held.range(keys.clone()).map(|(_, (it, _))| it);
        let waiting = self.leaving.range(keys.clone()).chain(self.lower.range(keys));
        held.chain(waiting.map(|(_, it)| it)).cloned().collect()
    }

    /// The latest slot up to `until` that has a witness here.
    pub fn last_slot(&self, until: Slot) -> Option<Slot> {
        let held = self.held.range(..=last_key(until)).next_back().map(|(key, _)| key.0);
        held.max(self.leaving.range(..=last_key(until)).next_back().map(|(key, _)| key.0))
    }

    /// The slots that have a witness, in order and each once.
    pub fn slots(&self) -> Vec<Slot> {
        let mut slots = Vec::from_iter(self.held.keys().map(|&(slot, _)| slot));
        slots.dedup();
        slots
    }
}

pub fn key(shred: &Shred) -> (Slot, SetId) {
    (shred.signed_header().slot, shred.signed_header().id())
}

fn last_key(slot: Slot) -> (Slot, SetId) {
    (slot, SetId([u8::MAX; 32]))
}

/// The page with this number, if it holds `shred`.
pub fn encode(salt: Salt, number: usize, shred: &Shred) -> Pages {
    let (mut bytes, mut page) = (Vec::new(), Pages::default());
    bytes.put_u16_le(shred.as_bytes().len() as u16);
    bytes.put_slice(shred.as_bytes());
    page.push(&salt.at(number as u64).seal(bytes, PAGE));
    page
}

pub fn decode(salt: Salt, page: &[u8]) -> Option<Shred> {
    let mut bytes = salt.unseal(page)?;
    let len = bytes.get_u16_le().into();
    Shred::parse(bytes.get(..len)?).ok()
}
