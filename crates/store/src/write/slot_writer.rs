//! Writing slot files. Sets are appended as they arrive, and a manifest after them turns them into
//! a block.
//!
//! Until a new manifest has been synced, readers see the previous one. After a failed write or
//! sync, the bytes in doubt are cut off and forgotten, because a second sync could succeed without
//! saving them. Space is reclaimed by removing the file or, if another version of the slot
//! survives, by copying the remaining sets to a new file. A file is never given up for a copy that
//! lacks something which could not be read.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockRef, Set, SetId, Slot};
use parking_lot::{MappedMutexGuard, MutexGuard};

use crate::error::{At, Error, Result};
use crate::format::manifest::{Entry, Manifest};
use crate::io::disk::DiskFile;
use crate::io::files::Files;
use crate::io::page::{self, Pages};
use crate::read::index::{Found, Index, OpenSlot, SetLocation};
use crate::write::reserve::Reserve;

/// The most set data that is buffered in memory. Sets are buffered because each write has a fixed
/// cost that is greater than that of one set's bytes.
const WRITE_BYTES: u64 = 1 << 20;

/// A file is compacted once more than `1 / WASTE_SHARE` of it is unused.
const WASTE_SHARE: u64 = 8;

/// A block that has been written, and awaits [`SlotWriter::sync`].
pub struct Sealed {
    info: BlockInfo,
    manifest: Manifest,
    file: Box<dyn DiskFile>,
}

/// The writer of all slot files.
#[derive(Debug)]
pub struct SlotWriter {
    pub index: Arc<Index>,
    pub files: Files,
    pub reserve: Reserve,
    /// The sets that are buffered and not yet written. Between calls they total less than
    /// [`WRITE_BYTES`].
    waiting: Vec<Set>,
    buffer: Pages,
    /// Whether the last write failed. If so, sets are not buffered, so that a set is acknowledged
    /// only when the disk really works again.
    failing: bool,
}

impl SlotWriter {
    pub fn new(index: Arc<Index>, files: Files) -> Self {
        let (reserve, buffer) = (Reserve::new(&index), Pages::contiguous());
        Self { index, files, reserve, waiting: Vec::new(), buffer, failing: false }
    }

    /// Runs a write that may take its space from the reserve.
    pub fn with_reserve<T>(&mut self, mut write: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
        loop {
            let result = write(self);
            if !self.reserve.spend_on(&result, &mut self.files) {
                return result;
            }
        }
    }

    /// Opens a slot for writing, unless it is open already. A hidden manifest is looked for again.
    pub fn open(&self, slot: Slot) -> Result<()> {
        let (folder, mut tables) = (&self.index.folder, self.index.lock());
        if let Some(open) = tables.open.get_mut(&slot) {
            if open.manifest.is_partial() && open.loose.is_empty() && !open.has_stray_manifest {
                let found = Manifest::load(folder, slot)?.filter(|it| !it.is_partial());
                open.manifest = found.map_or_else(|| open.manifest.clone(), Arc::new);
            }
        } else {
            let manifest = tables.manifest(folder, slot)?;
            let end = page::padded(folder.slot_bytes(&[slot])? as usize).max(manifest.end);
            tables.open.insert(slot, OpenSlot { manifest, end, ..OpenSlot::default() });
        }
        Ok(())
    }

    /// Buffers or writes a set of an open slot. It replaces any other copy of that set.
    pub fn put(&mut self, set: &Set) -> Result<()> {
        let (slot, id) = (set.header().slot, set.header().id());
        self.slot(slot).loose.insert(id, SetLocation::Waiting(set.clone()));
        self.waiting.push(set.clone());
        let bytes: u64 = self.waiting.iter().map(|set| page::padded(set.data().len().max(1))).sum();
        // Write when the buffer is as large as the file so far, up to `WRITE_BYTES`. Then at most
        // half of a small block is still unwritten when it ends. The last set stays buffered,
        // because its block's manifest usually follows at once, and the two can share a write.
        let enough = if set.header().last { WRITE_BYTES } else { self.slot(slot).end };
        if bytes < enough.min(WRITE_BYTES) && !self.failing {
            return Ok(());
        }
        self.write_waiting().inspect_err(|_| {
            self.waiting.retain(|set| set.header().id() != id);
            self.slot(slot).loose.remove(&id);
        })?;
        // Sync a new file's name now, so that its block does not have to wait for that later. If this
        // fails the set is stored all the same, and its block's sync tries again.
        let _ = self.files.sync_names();
        Ok(())
    }

    /// Writes a set of an open slot at once, and leaves the buffered sets of other slots as they are.
    pub fn put_alone(&mut self, set: &Set) -> Result<()> {
        let slot = set.header().slot;
        self.waiting.push(set.clone());
        let staged = self.stage(slot);
        self.waiting.pop();
        self.append(slot, staged).map(drop)
    }

    /// Makes a set that the slot's manifest lists loose as well, as if it had been written again.
    /// Then neither the archiver nor a prune removes it before its block has claimed it.
    pub fn retain(&self, slot: Slot, id: SetId) {
        let mut open = self.slot(slot);
        if let Some(&entry) = open.manifest.sets.get(&id) {
            open.loose.entry(id).or_insert(SetLocation::Written(entry));
        }
    }

    fn write_waiting(&mut self) -> Result<()> {
        while let Some(slot) = self.waiting.first().map(|set| set.header().slot) {
            let entries = self.stage(slot);
            self.append(slot, entries)?;
        }
        Ok(())
    }

    /// Copies a slot's waiting sets into the buffer, and returns the entries that they will have in
    /// the file.
    fn stage(&mut self, slot: Slot) -> BTreeMap<SetId, Entry> {
        let end = self.slot(slot).end;
        self.buffer.clear();
        let mut entries = BTreeMap::new();
        for set in self.waiting.iter().filter(|set| set.header().slot == slot) {
            entries.insert(set.header().id(), Entry::new(set, end + self.buffer.len() as u64));
            self.buffer.push(set.data());
        }
        entries
    }

    /// Appends the buffer, which starts with the staged sets, to a slot's file.
    fn append(&mut self, slot: Slot, staged: BTreeMap<SetId, Entry>) -> Result<Box<dyn DiskFile>> {
        self.failing = true;
        // Bytes in doubt must go first. Writing after them instead would lengthen the file with every
        // retry, and a crash could bring back a manifest whose sets have been overwritten.
        self.remove_stray(slot)?;
        let start = self.slot(slot).end;
        let path = self.index.folder.slot_file(slot);
        let file = self.files.open(&path)?;
        if !self.buffer.is_empty() {
            file.write_at(&self.buffer, start).at(&path).inspect_err(|_| self.undo(slot))?;
        }
        self.slot(slot).end += self.buffer.len() as u64;
        self.failing = false;
        self.waiting.retain(|set| set.header().slot != slot);
        let written = staged.into_iter().map(|(id, entry)| (id, SetLocation::Written(entry)));
        self.slot(slot).loose.extend(written);
        Ok(file)
    }

    /// Writes the manifest that adds a block to an open slot, with any sets that were waiting.
    pub fn seal(&mut self, info: BlockInfo, ids: &[SetId], commit: u64) -> Result<Sealed> {
        let (slot, not_held) = (info.block.slot, Error::NotHeld(info.block));
        let old = self.slot(slot).manifest.clone();
        if !old.sets.is_empty() || old.is_partial() {
            // The new manifest takes over the blocks of the old one, so it must never be torn.
            let staged = self.stage(slot);
            let file = self.append(slot, staged)?;
            self.sync_file(slot, &*file)?;
        }
        let staged = self.stage(slot);
        let mut manifest = Manifest { commit, ..Manifest::clone(&self.slot(slot).manifest) };
        for &id in ids {
            let loose = self.slot(slot).loose.get(&id).cloned();
            match (staged.get(&id), loose) {
                (Some(&entry), _) | (_, Some(SetLocation::Written(entry))) => {
                    manifest.sets.insert(id, entry);
                }
                // Another block, or an earlier copy of this one, has claimed the set. Check that it
                // is intact, since damage may be why the block is being written again.
                _ if matches!(self.index.find(slot, id)?, Found::Intact(_)) => {}
                _ => return Err(not_held),
            }
        }
        let (held, entries) = manifest.block(info.block).ok_or(not_held.clone())?;
        if held != info || !entries.iter().map(|entry| entry.header.id()).eq(ids.iter().copied()) {
            return Err(not_held);
        }
        let end = self.slot(slot).end;
        manifest.push(&mut self.buffer, end, &self.index.folder, slot);
        Ok(Sealed { info, manifest, file: self.append(slot, staged)? })
    }

    /// Makes a sealed block durable, and only then shows it to readers.
    pub fn sync(&mut self, Sealed { info, manifest, file }: Sealed) -> Result<()> {
        let slot = info.block.slot;
        self.sync_file(slot, &*file)?;
        let manifest = Arc::new(manifest);
        self.slot(slot).manifest = manifest.clone();
        if manifest.is_partial() {
            // If this fails, the scrub finds those blocks.
            let _ = self.report_hidden(slot);
        }
        let is_fork = self.index.is_fork(info.block);
        let mut open = self.slot(slot);
        open.loose.retain(|id, place| match place {
            SetLocation::Written(entry) => manifest.sets.get(id) != Some(entry),
            SetLocation::Waiting(_) => true,
        });
        let is_done = open.loose.is_empty() && !is_wasteful(&open);
        drop(open);
        let mut tables = self.index.lock();
        if is_fork {
            tables.forks.insert(info.block, info);
        }
        if is_done {
            tables.close(slot);
        }
        Ok(())
    }

    /// Syncs a slot's file and its name, or else undoes all that follows its manifest.
    fn sync_file(&mut self, slot: Slot, file: &dyn DiskFile) -> Result<()> {
        let synced = file.sync().at(&self.index.folder.slot_file(slot));
        synced.and_then(|()| self.files.sync_names()).inspect_err(|_| {
            forget_unsynced(&mut self.slot(slot));
            self.undo(slot);
        })
    }

    /// Cuts what a failed write or sync has left off a slot's file, now or before the next commit.
    fn undo(&mut self, slot: Slot) {
        self.failing = true;
        self.slot(slot).has_stray_manifest = true;
        let _ = self.remove_stray(slot);
    }

    /// Takes an open slot back to an earlier manifest of its file. That needs no free space.
    pub fn revert(&mut self, slot: Slot, manifest: Manifest) {
        let (end, manifest, loose) = (manifest.end, Arc::new(manifest), BTreeMap::new());
        *self.slot(slot) = OpenSlot { manifest, loose, end, has_stray_manifest: true };
        let _ = self.remove_stray(slot);
    }

    /// Makes sure that no crash can bring back a manifest which was not acknowledged.
    pub fn remove_strays(&mut self) -> Result<()> {
        let tables = self.index.lock();
        let strays = tables.open.iter().filter(|(_, open)| open.has_stray_manifest);
        let slots = Vec::from_iter(strays.map(|(&slot, _)| slot));
        drop(tables);
        // One file that cannot be cut back must not hold up all the others, so it is replaced.
        slots.into_iter().try_for_each(|slot| {
            self.remove_stray(slot).or_else(|_| {
                forget_unsynced(&mut self.slot(slot));
                self.rewrite(slot, &[]).and_then(|()| self.remove_stray(slot))
            })
        })
    }

    fn remove_stray(&mut self, slot: Slot) -> Result<()> {
        if !self.slot(slot).has_stray_manifest {
            return Ok(());
        }
        let (path, end) = (self.index.folder.slot_file(slot), self.slot(slot).end);
        if self.index.folder.file(&path)?.is_some() {
            let file = self.files.open(&path)?;
            file.truncate(end).at(&path)?;
            file.sync().at(&path).inspect_err(|_| forget_unsynced(&mut self.slot(slot)))?;
        }
        self.files.sync_names()?;
        self.slot(slot).has_stray_manifest = false;
        Ok(())
    }

    /// Drops a slot's loose sets.
    pub fn discard(&mut self, slot: Slot) -> Result<()> {
        self.waiting.retain(|set| set.header().slot != slot);
        let was_open = self.index.lock().open.get_mut(&slot).map(|open| open.loose.clear());
        was_open.map_or(Ok(()), |()| self.tidy(slot))
    }

    /// Copies an open slot's file if its manifest has only one sound copy, before that is lost too.
    pub fn mend_manifest(&mut self, slot: Slot) -> Result<()> {
        let (folder, manifest) = (&self.index.folder, self.slot(slot).manifest.clone());
        let Some(file) = folder.file(&folder.slot_file(slot))? else { return Ok(()) };
        if manifest.is_partial() || manifest.has_both_copies(&*file, folder, slot) {
            return Ok(());
        }
        self.rewrite(slot, &[])
    }

    /// Closes an open slot, unless it has loose sets or may hide a block. If its file wastes space,
    /// the file is compacted first.
    pub fn tidy(&mut self, slot: Slot) -> Result<()> {
        self.open(slot)?;
        if !self.slot(slot).loose.is_empty() {
            return Ok(());
        }
        if is_wasteful(&self.slot(slot)) {
            self.with_reserve(|slots| slots.rewrite(slot, &[]))?;
        }
        self.remove_stray(slot)?;
        if !self.may_hide_block(slot) {
            self.index.lock().close(slot);
        }
        Ok(())
    }

    /// Whether a page of an open slot's file that cannot be read may list a block that is needed.
    /// That is so until the rooted chain has skipped the slot, or its rooted block is safe.
    fn may_hide_block(&self, slot: Slot) -> bool {
        let manifest = self.slot(slot).manifest.clone();
        if !manifest.is_partial() {
            return false;
        }
        let (chain, archived) = (self.index.chain(), self.index.archive_record());
        match self.index.rooted(slot) {
            Ok(Some(info)) => {
                let has_moved = slot < archived.before && !archived.owed.contains(&slot);
                !has_moved && manifest.block(info.block).is_none()
            }
            Ok(None) => {
                chain.root().is_none_or(|root| root.slot < slot)
                    || chain.start.is_some_and(|start| slot < start.block.slot)
            }
            Err(_) => true,
        }
    }

    /// Drops some forks of one slot. That is durable after the next [`Files::sync_names`].
    pub fn prune(&mut self, slot: Slot, forks: &[BlockRef]) -> Result<()> {
        self.open(slot)?;
        self.with_reserve(|slots| slots.rewrite(slot, forks))?;
        self.tidy(slot)
    }

    /// Replaces an open slot's file with a compact copy that leaves out the blocks in `gone`. If a
    /// block that stays cannot be read, it is reported as damaged, and the file stays until it is
    /// mended.
    fn rewrite(&mut self, slot: Slot, gone: &[BlockRef]) -> Result<()> {
        let index = self.index.clone();
        let path = index.folder.slot_file(slot);
        if self.may_hide_block(slot) {
            // A copy would lose that block for good.
            self.prune_in_place(slot, gone)?;
            return self.report_hidden(slot);
        }
        let mut manifest = self.slot(slot).manifest.without(gone);
        let mut loose = self.slot(slot).loose.clone();
        let written = loose.values_mut().filter_map(|place| match place {
            SetLocation::Written(entry) => Some(entry),
            SetLocation::Waiting(_) => None,
        });
        let written = Vec::from_iter(written);
        let is_empty = manifest.sets.is_empty() && written.is_empty();
        let old = index.folder.file(&path)?;
        (manifest.end, manifest.is_in_doubt, manifest.hidden) = (0, false, None);
        if !is_empty {
            let (buffer, mut unreadable) = (&mut self.buffer, None);
            let prepared = self.files.prepare(&path, |new| {
                let kept = manifest.sets.values_mut().chain(written);
                let end = copy(kept, old.as_deref(), new, buffer, &mut unreadable)?;
                buffer.clear();
                manifest.push(buffer, end, &index.folder, slot);
                new.write_at(buffer, end)
            });
            if let Some(set) = unreadable {
                for (info, entries) in manifest.blocks() {
                    if entries.iter().any(|entry| entry.header.id() == set) {
                        index.report(info.block);
                    }
                }
                return self.prune_in_place(slot, gone);
            }
            prepared?;
        }
        // `old` stays open, so the slow part of removing it happens after the lock is released.
        let mut tables = index.lock();
        if is_empty { self.files.remove(&path) } else { self.files.install(&path) }?;
        tables.forks.retain(|block, _| block.slot != slot || !gone.contains(block));
        let open = tables.open.get_mut(&slot).expect("the slot is open");
        (open.end, open.manifest, open.loose) = (manifest.end, Arc::new(manifest), loose);
        Ok(())
    }

    /// Reports the blocks that are held in an open slot, and that its manifest lacks.
    fn report_hidden(&self, slot: Slot) -> Result<()> {
        let manifest = self.slot(slot).manifest.clone();
        let mut held = Vec::from_iter(self.index.rooted(slot)?.map(|info| info.block));
        held.extend(self.index.lock().forks.keys().filter(|fork| fork.slot == slot));
        held.retain(|&block| manifest.block(block).is_none());
        held.into_iter().for_each(|block| _ = self.index.report(block));
        Ok(())
    }

    /// Drops the blocks in `gone` by appending a manifest, since the file cannot be copied.
    fn prune_in_place(&mut self, slot: Slot, gone: &[BlockRef]) -> Result<()> {
        if !gone.is_empty() {
            let mut manifest = self.slot(slot).manifest.without(gone);
            let (staged, end) = (self.stage(slot), self.slot(slot).end);
            manifest.push(&mut self.buffer, end, &self.index.folder, slot);
            let file = self.append(slot, staged)?;
            self.sync_file(slot, &*file)?;
            self.index.lock().forks.retain(|block, _| block.slot != slot || !gone.contains(block));
            self.slot(slot).manifest = Arc::new(manifest);
        }
        Ok(())
    }

    /// The state of an open slot. The guard locks the index, so it must not be held during any I/O.
    fn slot(&self, slot: Slot) -> MappedMutexGuard<'_, OpenSlot> {
        MutexGuard::map(self.index.lock(), |tables| {
            tables.open.get_mut(&slot).expect("only the writer opens and closes slots")
        })
    }
}

/// Forgets the sets that were written after a slot's manifest. After a failed sync the kernel may have
/// dropped those pages, and would let a second sync succeed without them.
fn forget_unsynced(open: &mut OpenSlot) {
    open.loose.retain(|_, place| matches!(place, SetLocation::Waiting(_)));
    open.end = open.manifest.end;
}

fn is_wasteful(open: &OpenSlot) -> bool {
    open.manifest.sets.is_empty()
        // Every reader of a manifest that was written over a bad sector would try that sector again.
        || open.manifest.is_partial() && !open.manifest.is_in_doubt
        || open.has_stray_manifest
        || open.end.saturating_sub(open.manifest.space()) > open.end / WASTE_SHARE
}

/// Copies sets to the start of a new file, updates their entries, and returns the offset at which
/// they end. A set that is missing from the old file becomes a hole, so it still fails its
/// checksum. One that cannot be read at a second try is an error, and is named in `unreadable`.
fn copy<'a>(
    entries: impl Iterator<Item = &'a mut Entry>,
    old: Option<&dyn DiskFile>,
    new: &dyn DiskFile,
    buffer: &mut Pages,
    unreadable: &mut Option<SetId>,
) -> io::Result<u64> {
    let size = old.map_or(Ok(0), DiskFile::size)?;
    let mut end = 0;
    for entry in entries {
        if let Some(old) = old.filter(|_| entry.space() > 0 && entry.offset + entry.space() <= size)
        {
            let len = entry.space() as usize;
            let mut read = || buffer.fill(old, entry.offset, len).map(drop);
            read().or_else(|_| read()).inspect_err(|_| *unreadable = Some(entry.header.id()))?;
            new.write_at(&buffer[..len], end)?;
        }
        entry.offset = end;
        end += entry.space();
    }
    Ok(end)
}
