//! Writing to the log again what only absent segments had said.
//!
//! A checkpoint and the index can outlive segments that they cover. They are caches, so they must not stay the
//! only place that knows of a root, a signed slot or a proof. A recovery that reads these records skips those
//! that tell it nothing new, so it does no harm to write them twice, or only in part.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_shred::{BlockRef, Lane};

use crate::error::Result;
use crate::format::codec::Codec;
use crate::format::entry::{ALL_SLOTS, Entry, Table};
use crate::format::folder::Folder;
use crate::format::frame::Cursor;
use crate::format::record::{Fork, Link, Record};
use crate::read::lookup::Want;
use crate::read::reader::Reader;
use crate::read::shared::Shared;
use crate::state::State;
use crate::write::opening::seal;

/// A segment is sealed once it has so many bytes of records, which take twice that on the disk.
const SEGMENT_BYTES: usize = 2 << 20;

/// The entries that are read from the index at a time.
const ENTRIES_AT_ONCE: usize = 1024;

/// Writes whole segments from `first` on, and returns the number after the last.
pub fn restate(
    reader: &Reader,
    absent: &BTreeSet<u32>,
    parted_roots: &BTreeSet<BlockRef>,
    first: u32,
) -> Result<u32> {
    let shared = &*reader.shared;
    let mut log = Segments { folder: &shared.folder, next: first, records: Vec::new(), bytes: 0 };
    let mut first_blocks = BTreeMap::new();
    let chains = shared.folder.identity.lanes.iter().map(|lane| (Table::Chain, lane));
    let others = [Table::Evidence, Table::Notes, Table::Proofs, Table::Segments];
    for (table, lane) in chains.chain(others.map(|table| (table, Lane(0)))) {
        for_each_entry(shared, table, lane, |entry| {
            let Some(link) = Link::from_entry(&entry).filter(|_| table == Table::Chain) else {
                return log.push(Record::Entry(entry.0, entry.1));
            };
            first_blocks.entry(lane).or_insert(link.info.block);
            match absent.contains(&link.frame.segment) {
                true => log.push(Record::Fork(Fork { link, extents: vec![], sets: vec![] })),
                false => Ok(()),
            }
        })?;
    }
    let starts = first_blocks.into_values().flat_map(|it| [Record::Start(it), Record::Extend(it)]);
    let rest = beside_index(&shared.state.lock());
    let parted = parted_roots.iter().copied().map(Record::Root);
    starts.chain(parted).chain(rest).try_for_each(|record| log.push(record))?;
    log.seal().map(|()| log.next)
}

/// The records of all that is not in the index.
pub fn beside_index(state: &State) -> Vec<Record> {
    let mut records = Vec::from_iter(state.forgotten_record());
    records.extend(state.ends.values().filter_map(|it| it.root.map(Record::Root)));
    records.extend([
        Record::Led(state.led.clone()),
        Record::Instructions(state.instructions.clone()),
        Record::ForgetEpochs(state.epochs_kept_from),
        Record::Archived(state.archived.clone()),
    ]);
    for mut epoch in state.epochs.values().cloned() {
        // The record itself has the validator set, and must not claim pages of another frame.
        epoch.pages.len = 0;
        records.push(Record::Epoch(epoch));
    }
    let is_held = |block| state.forks.contains_key(&block);
    let dropped = state.dropped.iter().filter(|(_, what)| !what.block().is_some_and(is_held));
    records.extend(dropped.map(|&(root, what)| Record::Dropped(root, what)));
    records.extend(state.forks.values().cloned().map(Record::Fork));
    records.extend(state.lost.iter().copied().map(Record::Lost));
    records
}

/// Gives `work` each entry of a table and a lane, in order, but for forgotten blocks and witnesses.
pub fn for_each_entry(
    shared: &Shared,
    table: Table,
    lane: Lane,
    mut work: impl FnMut(Entry) -> Result<()>,
) -> Result<()> {
    let (first, last) = table.keys(ALL_SLOTS).into_inner();
    let mut from = first.in_lane(lane);
    let is_kept = |(key, _): &Entry| {
        !matches!(table, Table::Chain | Table::Evidence)
            || !shared.state.lock().forgotten.has_slot(key.slot)
    };
    loop {
        let keys = from..=last.in_lane(lane);
        let mut entries = shared.entries(keys, Want::First(ENTRIES_AT_ONCE + 1))?.into_iter();
        entries.by_ref().take(ENTRIES_AT_ONCE).filter(is_kept).try_for_each(&mut work)?;
        let Some((next, _)) = entries.next() else { return Ok(()) };
        from = next;
    }
}

struct Segments<'a> {
    folder: &'a Folder,
    next: u32,
    /// What segment `next` has so far, and its size.
    records: Vec<Record>,
    bytes: usize,
}

impl Segments<'_> {
    fn push(&mut self, record: Record) -> Result<()> {
        if self.bytes >= SEGMENT_BYTES {
            self.seal()?;
        }
        self.bytes += record.encode().len();
        self.records.push(record);
        Ok(())
    }

    fn seal(&mut self) -> Result<()> {
        seal(self.folder, Cursor::first_of(self.next), self.records.drain(..))?;
        (self.next, self.bytes) = (self.next + 1, 0);
        Ok(())
    }
}
