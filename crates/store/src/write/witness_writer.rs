//! Writing the witnesses. Readers have one at once, and a page whose write failed is written with the next.
//!
//! A witness goes only into a page that the file already has, so a full disk can still be pruned. The file
//! never shrinks, so it does not grow into space that the reserve has lent. A page is used again only once
//! its witness is among the older ones. If the disk is too full for that, new witnesses take the spare pages,
//! and after those they wait in memory. A dropped block's cannot wait, so room is then taken from the reserve,
//! and dropping the block more than repays it.
//!
//! All that is of the highest set of a version that is over. The others, the *lower* witnesses, go straight to their slot's file. They take
//! neither spare pages nor the reserve: on a full disk, or one with few inodes, they wait in memory until there is room or the store is closed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::KEPT_WITNESSES;
use kestrel_shred::{BlockRef, CodedSet, SetId, Shred, SignedHeader, Slot};

use crate::error::{At, Result};
use crate::format::buckets::Bucket;
use crate::format::folder::{OLDER_WITNESSES, WITNESSES};
use crate::format::older_witnesses;
use crate::format::witnesses::{GROWTH_PAGES, Witnesses, encode, key};
use crate::io::page::{PAGE, Pages};
use crate::read::index::{Found, Index};
use crate::write::reserve::is_full;
use crate::write::slot_writer::SlotWriter;

/// Lower witnesses leave this many inodes to blocks, or half of all if that is less. They would
/// otherwise take each one that a prune frees.
const INODES_FOR_BLOCKS: u64 = 4096;

/// How many buckets are remembered as adopted. One that is forgotten only costs its syncs again.
const ADOPTED_BUCKETS: usize = 64;

/// How often a prune tries a read before it takes the data for damaged. Only the tries after which the drive
/// passes its check count.
const READS_BEFORE_DAMAGED: usize = 32;

/// After this many checks in a row have failed, the next one makes the prune wait.
const CHECKS_BEFORE_DOWN: usize = 16;

/// New blocks wait for a prune, and a bad sector can take seconds to fail. So after this long two tries are enough.
const LONGEST_RETRIES: Duration = Duration::from_millis(500);

pub struct WitnessWriter {
    index: Arc<Index>,
    /// What is still to be written, by the number of its page; `None` if the page is to be cleared.
    unsaved: BTreeMap<usize, Option<Shred>>,
    /// The latest buckets of older witnesses whose ways hold no unsynced name that `Files` does not know of.
    adopted: VecDeque<Bucket>,
}

impl WitnessWriter {
    pub fn new(index: Arc<Index>) -> Self {
        Self { index, unsaved: BTreeMap::new(), adopted: VecDeque::new() }
    }

    /// Durably keeps these shreds. One that is kept already is written again, since the process that
    /// wrote it may have died before its sync.
    pub fn keep(&mut self, slots: &mut SlotWriter, shreds: Vec<Shred>) -> Result<()> {
        for shred in shreds {
            self.add(slots, shred, false);
        }
        self.save(slots)
    }

    /// Gives a witness a page, or else leaves it to [`save`](Self::save), which also reports any failure.
    fn add(&mut self, slots: &mut SlotWriter, shred: Shred, is_of_block: bool) {
        let _ = self.free_spare_pages(slots);
        let displaced = self.index.witnesses.lock().displaced_by(&shred);
        let moved = displaced.as_ref().map_or(Ok(()), |it| {
            let mut write =
                |slots: &mut SlotWriter| self.write_older(slots, std::slice::from_ref(it));
            if is_of_block {
                slots.with_reserve(write)
            } else {
                slots.reserve.refill(&mut slots.files).and_then(|()| write(slots))
            }
        });
        let mut witnesses = self.index.witnesses.lock();
        if is_full(&moved) && !is_of_block {
            witnesses.leaving.insert(key(&shred), shred);
            return;
        }
        self.unsaved.extend(witnesses.add(shred).map(|(number, kept)| (number, Some(kept))));
        if let Some(displaced) = displaced.filter(|_| moved.is_ok()) {
            witnesses.leaving.remove(&key(&displaced));
        }
    }

    /// Durably adds witnesses of one slot to its file.
    fn write_older(&mut self, slots: &mut SlotWriter, shreds: &[Shred]) -> Result<()> {
        self.add_older(slots, shreds)?;
        slots.files.sync_names()
    }

    /// The same, but they are durable only once the names are synced.
    fn add_older(&mut self, slots: &mut SlotWriter, shreds: &[Shred]) -> Result<()> {
        let (folder, slot) = (&self.index.folder, shreds[0].signed_header().slot);
        // A call that fails may have made a directory all the same.
        older_witnesses::add(folder, &mut slots.files, slot, shreds)
            .inspect_err(|_| self.adopted.clear())?;
        if !self.adopted.contains(&Bucket::of(slot)) {
            folder.adopt_way_to(&mut slots.files, OLDER_WITNESSES, slot);
            self.adopted.push_front(Bucket::of(slot));
            self.adopted.truncate(ADOPTED_BUCKETS);
        }
        Ok(())
    }

    /// Makes the file grow and moves its earliest witnesses, until its spare pages are free.
    pub fn free_spare_pages(&mut self, slots: &mut SlotWriter) -> Result<()> {
        self.grow(slots);
        loop {
            let Some(earliest) = self.index.witnesses.lock().surplus() else { return Ok(()) };
            slots.reserve.refill(&mut slots.files)?;
            self.write_older(slots, std::slice::from_ref(&earliest))?;
            let page = self.index.witnesses.lock().release(&earliest);
            self.unsaved.extend(page.map(|number| (number, None)));
        }
    }

    /// Makes the file grow as it should, or else by a few pages. If that fails too, the earliest witness
    /// will make room.
    fn grow(&mut self, SlotWriter { files, reserve, .. }: &mut SlotWriter) {
        let growth = self.index.witnesses.lock().growth();
        if growth.is_empty() || reserve.refill(files).is_err() {
            return;
        }
        let path = self.index.folder.path.join(WITNESSES);
        let few = Some(GROWTH_PAGES).filter(|&few| few < growth.len());
        for pages in [growth.len()].into_iter().chain(few) {
            if files.overwrite(&path, &zeros(pages), (growth.start * PAGE) as u64).is_ok() {
                return self.index.witnesses.lock().grow(growth.start..growth.start + pages);
            }
        }
    }

    /// Durably keeps a shred of the last intact set of each of these blocks, and their lower witnesses.
    pub fn keep_blocks(&mut self, slots: &mut SlotWriter, blocks: &[BlockRef]) -> Result<()> {
        for &block in blocks {
            let read = || Some(sets_of(&self.index, block)).filter(|sets| !sets.is_empty());
            let sets = read_with_retries(&self.index, read)?.unwrap_or_default();
            if let Some(shred) = highest_shred(&self.index, &sets)? {
                self.add(slots, shred, true);
            }
            let lower = lower_shreds(&self.index, &sets)?;
            self.index.witnesses.lock().add_lower(lower);
        }
        self.save(slots)
    }

    /// Removes the witnesses of the sets of a held block, which stands for them. Its pages among the latest are
    /// cleared by the next [`save`](Self::save).
    pub fn forget(&mut self, slots: &mut SlotWriter, block: BlockRef) -> Result<()> {
        let (folder, slot) = (&self.index.folder, block.slot);
        let in_memory = self.index.witnesses.lock().of_slot(slot);
        let has_file = folder.file(&older_witnesses::path(folder, slot))?.is_some();
        if in_memory.is_empty() && !has_file {
            return Ok(());
        }
        let sets = BTreeSet::from_iter(sets_of(&self.index, block).iter().map(SignedHeader::id));
        let mut witnesses = self.index.witnesses.lock();
        for shred in in_memory.iter().filter(|it| sets.contains(&key(it).1)) {
            witnesses.leaving.remove(&key(shred));
            witnesses.lower.remove(&key(shred));
            self.unsaved.extend(witnesses.release(shred).map(|number| (number, None)));
        }
        drop(witnesses);
        older_witnesses::remove(folder, &mut slots.files, slot, &sets)
    }

    /// Keeps these shreds as lower witnesses: durably, unless the disk is full.
    pub fn keep_lower(&mut self, slots: &mut SlotWriter, shreds: Vec<Shred>) -> Result<()> {
        if shreds.is_empty() {
            return Ok(());
        }
        self.index.witnesses.lock().add_lower(shreds);
        self.save(slots)
    }

    /// Writes the witnesses that are `waiting` to the files of their slots, for as long as there is room.
    fn move_waiting(
        &mut self,
        slots: &mut SlotWriter,
        waiting: fn(&mut Witnesses) -> &mut BTreeMap<(Slot, SetId), Shred>,
        has_room: fn(&Index) -> bool,
    ) -> Result<()> {
        let index = self.index.clone();
        let all = Vec::from_iter(waiting(&mut index.witnesses.lock()).values().cloned());
        let slot = |shred: &Shred| shred.signed_header().slot;
        let by_slot = all.chunk_by(|one, next| slot(one) == slot(next));
        let mut last = None;
        let added = by_slot.take_while(|_| has_room(&index)).try_for_each(|shreds| {
            slots.reserve.refill(&mut slots.files)?;
            self.add_older(slots, shreds).map(|()| last = Some(slot(&shreds[0])))
        });
        if let Some(last) = last {
            slots.files.sync_names()?;
            waiting(&mut index.witnesses.lock()).retain(|key, _| key.0 > last);
        }
        added
    }

    /// Whether any witness is only in memory.
    pub fn has_waiting(&self) -> bool {
        let witnesses = self.index.witnesses.lock();
        !(witnesses.leaving.is_empty() && witnesses.lower.is_empty())
            || self.unsaved.values().any(Option::is_some)
    }

    /// Writes what is not durable yet.
    pub fn save(&mut self, slots: &mut SlotWriter) -> Result<()> {
        let saved = self.save_highest(slots).and_then(|()| {
            match self.move_waiting(slots, |it| &mut it.lower, has_inodes_to_spare) {
                moved if is_full(&moved) => Ok(()),
                moved => moved,
            }
        });
        self.index.witnesses.lock().limit_lower();
        saved
    }

    /// The same before the store is closed. A lower witness that still waits may be all that is left of an
    /// idle version, so it takes a spare page after all.
    pub fn save_last(&mut self, slots: &mut SlotWriter) -> Result<()> {
        let _ = self.save(slots);
        let pages = self.index.witnesses.lock().give_pages_to_lower();
        self.unsaved.extend(pages.into_iter().map(|(number, shred)| (number, Some(shred))));
        self.save_highest(slots)
    }

    fn save_highest(&mut self, slots: &mut SlotWriter) -> Result<()> {
        let moved = self.move_waiting(slots, |it| &mut it.leaving, |_| true);
        let moved = moved.and_then(|()| self.free_spare_pages(slots));
        let files = &mut slots.files;
        let mut witnesses = self.index.witnesses.lock();
        while witnesses.leaving.len() > KEPT_WITNESSES {
            witnesses.leaving.pop_first();
        }
        drop(witnesses);
        if !is_full(&moved) {
            moved?;
        }
        if self.unsaved.is_empty() {
            return Ok(());
        }
        let (salt, path) = (self.index.folder.salt, self.index.folder.path.join(WITNESSES));
        let file = files.open(&path)?;
        for (&number, shred) in &self.unsaved {
            let page = shred.as_ref().map_or_else(|| zeros(1), |it| encode(salt, number, it));
            file.write_at(&page, (number * PAGE) as u64).at(&path)?;
        }
        file.sync().at(&path)?;
        files.sync_names().map(|()| self.unsaved.clear())
    }
}

fn has_inodes_to_spare(index: &Index) -> bool {
    let inodes = index.folder.disk.inodes(&index.folder.path);
    inodes.is_none_or(|(free, all)| free >= INODES_FOR_BLOCKS.min(all / 2))
}

/// What `read` gives at last, or `None` if the data is damaged. Its block is about to go, so this fails while the
/// drive is down. Bad sectors must not stop a prune.
fn read_with_retries<T>(index: &Index, read: impl Fn() -> Option<T>) -> Result<Option<T>> {
    let (began, mut failed_reads, mut failed_checks) = (index.folder.disk.now(), 0, 0);
    loop {
        if let Some(found) = read() {
            return Ok(Some(found));
        }
        let is_late = index.folder.disk.now() - began > LONGEST_RETRIES;
        match index.folder.check_drive() {
            Ok(()) => (failed_reads, failed_checks) = (failed_reads + 1, 0),
            Err(error) if is_late || failed_checks == CHECKS_BEFORE_DOWN => return Err(error),
            Err(_) => failed_checks += 1,
        }
        if failed_reads == READS_BEFORE_DAMAGED {
            return Ok(None);
        } else if is_late && failed_reads >= 2 {
            // So few tries prove nothing on a drive that fails at random.
            return (failed_reads..READS_BEFORE_DAMAGED)
                .try_for_each(|_| index.folder.check_drive())
                .map(|()| None);
        }
    }
}

/// A shred of the last intact one of a held block's `sets`.
fn highest_shred(index: &Index, sets: &[SignedHeader]) -> Result<Option<Shred>> {
    let Some((last, others)) = sets.split_last() else { return Ok(None) };
    match read_with_retries(index, || shred_of(index, last))? {
        None => read_with_retries(index, || others.iter().rev().find_map(|it| shred_of(index, it))),
        found => Ok(found),
    }
}

/// Its lower witnesses. The next set stands in for one that cannot be read, since it names that one.
fn lower_shreds(index: &Index, sets: &[SignedHeader]) -> Result<Vec<Shred>> {
    let mut shreds = Vec::new();
    for (set, next) in sets.iter().zip(sets.iter().skip(1)).filter(|it| it.0.number == 1) {
        let read = || [set, set, next].into_iter().find_map(|it| shred_of(index, it));
        shreds.extend(read_with_retries(index, read)?);
    }
    Ok(shreds)
}

/// The headers of a held block's sets, in order.
fn sets_of(index: &Index, block: BlockRef) -> Vec<SignedHeader> {
    let manifest = index.manifest(block.slot).ok();
    let entries = manifest.iter().filter_map(|it| it.block(block)).flat_map(|it| it.1);
    entries.map(|entry| entry.header).collect()
}

/// A shred of a stored set, if it is intact.
fn shred_of(index: &Index, header: &SignedHeader) -> Option<Shred> {
    let Ok(Found::Intact(set)) = index.find(header.slot, header.id()) else { return None };
    Some(CodedSet::encode(&set).ok()?.shred(0).into())
}

fn zeros(pages: usize) -> Pages {
    let mut zeros = Pages::default();
    zeros.push(&vec![0; pages * PAGE]);
    zeros
}
