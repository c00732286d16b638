//! A run: one file of the index. It has sorted entries, each within one page, and then every page
//! again. It never changes, and is replaced when it is merged with others.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use kestrel_shred::Slot;

use crate::error::{Error, Result};
use crate::format::codec::{Codec, fields};
use crate::format::entry::{Entry, Key, Table};
use crate::format::folder::{Folder, Name};
use crate::format::page::PAYLOAD;
use crate::io::buffer::PAGE;

/// What a checkpoint says about a run, which is all that is kept of it in memory.
#[derive(Clone, Debug, PartialEq)]
pub struct Run {
    /// It is random, so that no copy of the folder has another run of this name.
    pub number: u64,
    pub pages: u32,
    /// The first and the last slot that it has of each table.
    slots: Vec<Option<(Slot, Slot)>>,
}
fields!(Run: number, pages, slots);

impl Run {
    /// Durably makes a run of these entries. There is at least one. It replaces no run that is `in_use`, even if the
    /// disk repeats a random number.
    pub fn create(
        folder: &Folder,
        entries: &BTreeMap<Key, Bytes>,
        in_use: &[Self],
    ) -> Result<Self> {
        let mut number = folder.random()?;
        while in_use.iter().any(|run| run.number == number) {
            number = number.wrapping_add(1);
        }
        let (name, mut pages, mut payload) = (Name::Run(number), Vec::new(), Vec::new());
        let page_key = folder.key(name);
        for (key, value) in entries {
            let before = payload.len();
            key.put(&mut payload);
            value.put(&mut payload);
            if payload.len() > PAYLOAD {
                pages.push(page_key.seal(payload.drain(..before).as_slice()));
            }
        }
        pages.push(page_key.seal(&payload));
        folder.create(name, pages.as_flattened())?;
        folder.sync_name(name).inspect_err(|_| _ = folder.remove(name))?;
        let slots = Table::ALL.map(|table| {
            let slots = entries.keys().filter(|key| key.table == table).map(|key| key.slot);
            slots.clone().min().zip(slots.max())
        });
        Ok(Self { number, pages: pages.len() as u32, slots: slots.into() })
    }

    pub fn name(&self) -> Name {
        Name::Run(self.number)
    }

    /// Whether the run may have any of these keys, which are of one table.
    pub fn overlaps(&self, keys: &RangeInclusive<Key>) -> bool {
        let slots = self.slots.get(keys.start().table as usize).copied().flatten();
        slots.is_some_and(|(first, last)| first <= keys.end().slot && keys.start().slot <= last)
    }

    /// The offsets of a page's two copies.
    pub fn copies(&self, page: u32) -> [u64; 2] {
        [page, self.pages + page].map(|page| u64::from(page) * PAGE as u64)
    }

    /// The entries of one page. There is at least one.
    pub fn page(&self, folder: &Folder, page: u32) -> Result<Vec<Entry>> {
        let payload = folder.read_page(self.name(), self.copies(page))?;
        Entry::decode_all(&payload).ok_or_else(|| Error::UnknownRecord(folder.path_of(self.name())))
    }

    /// The entries of each page. One read serves them all, unless it meets damage.
    pub fn all_pages(&self, folder: &Folder) -> impl Iterator<Item = Result<Vec<Entry>>> {
        let bytes = folder.read(self.name(), 0..self.copies(0)[1]).unwrap_or_default();
        let key = folder.key(self.name());
        (0..self.pages).map(move |page| {
            let payload = bytes.chunks(PAGE).nth(page as usize).and_then(|it| key.open(it));
            payload.and_then(Entry::decode_all).map_or_else(|| self.page(folder, page), Ok)
        })
    }
}
