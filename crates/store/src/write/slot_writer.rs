//! Writing slot files. Sets are appended as they arrive, and a manifest after them turns them into
//! a block.
//!
//! Until a new manifest has been synced, readers see the previous one. After a failed write or
//! sync, the bytes in doubt are truncated and forgotten, because a second sync could succeed
//! without saving them. Space is reclaimed by removing the file or, if another version of the slot
//! survives, by copying the remaining sets to a new file.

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
        Self { index, files, waiting: Vec::new(), buffer: Pages::contiguous(), failing: false }
    }

    /// Opens a slot for writing, unless it is open already.
    pub fn open(&self, slot: Slot) -> Result<()> {
        let (folder, mut tables) = (&self.index.folder, self.index.lock());
        if !tables.open.contains_key(&slot) {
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
        // fails the set stays, so that a retry does not append it again.
        self.files.sync_names()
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
        let path = self.index.folder.slot_file(slot);
        let file = self.files.open(&path)?;
        let start = self.slot(slot).end;
        // Bytes in doubt that could not be truncated must go first. Writing after them instead would
        // lengthen the file with every retry, for as long as the disk fails.
        if self.slot(slot).has_stray_manifest {
            file.truncate(start).at(&path)?;
            // A crash must not bring back a stray manifest whose sets have been overwritten. If loose
            // sets come before `start`, a failed sync could lose them, so theirs is left to their block.
            if start == self.slot(slot).manifest.end {
                file.sync().at(&path)?;
            }
        }
        file.write_at(&self.buffer, start).at(&path).inspect_err(|_| {
            if file.truncate(start).is_err() {
                self.slot(slot).has_stray_manifest = true;
            }
        })?;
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
        let synced = file.sync().at(&self.index.folder.slot_file(slot));
        synced.and_then(|()| self.files.sync_names()).inspect_err(|_| self.undo(slot, &*file))?;
        let manifest = Arc::new(manifest);
        self.slot(slot).manifest = manifest.clone();
        let is_fork = self.index.is_fork(info.block);
        let mut open = self.slot(slot);
        open.has_stray_manifest = false;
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

    /// Forgets everything that was written to a slot since its last successful sync. After a failed
    /// sync the kernel may have dropped those pages, and would let a second sync succeed without
    /// them.
    fn undo(&mut self, slot: Slot, file: &dyn DiskFile) {
        self.failing = true;
        self.slot(slot).loose.clear();
        let end = self.slot(slot).manifest.end;
        self.slot(slot).end = end;
        if file.truncate(end).and_then(|()| file.sync()).is_err() {
            self.slot(slot).has_stray_manifest = true;
        }
    }

    /// Drops a slot's loose sets.
    pub fn discard(&mut self, slot: Slot) -> Result<()> {
        self.waiting.retain(|set| set.header().slot != slot);
        let was_open = self.index.lock().open.get_mut(&slot).map(|open| open.loose.clear());
        was_open.map_or(Ok(()), |()| self.tidy(slot))
    }

    /// Closes an open slot, unless it has loose sets. If its file wastes space, the file is
    /// compacted first.
    pub fn tidy(&mut self, slot: Slot) -> Result<()> {
        if !self.slot(slot).loose.is_empty() {
            return Ok(());
        }
        if is_wasteful(&self.slot(slot)) {
            self.rewrite(slot, &[])?;
        }
        self.index.lock().close(slot);
        Ok(())
    }

    /// Drops some forks of one slot. That is durable after the next [`Files::sync_names`].
    pub fn prune(&mut self, slot: Slot, forks: &[BlockRef]) -> Result<()> {
        self.open(slot)?;
        self.rewrite(slot, forks)?;
        self.tidy(slot)
    }

    /// Replaces an open slot's file with a compact copy that leaves out the blocks in `gone`.
    fn rewrite(&mut self, slot: Slot, gone: &[BlockRef]) -> Result<()> {
        let index = self.index.clone();
        let path = index.folder.slot_file(slot);
        let mut manifest = self.slot(slot).manifest.without(gone);
        let mut loose = self.slot(slot).loose.clone();
        let written = loose.values_mut().filter_map(|place| match place {
            SetLocation::Written(entry) => Some(entry),
            SetLocation::Waiting(_) => None,
        });
        let written = Vec::from_iter(written);
        let is_empty = manifest.sets.is_empty() && written.is_empty();
        let old = index.folder.file(&path)?;
        manifest.end = 0;
        if !is_empty {
            let buffer = &mut self.buffer;
            self.files.prepare(&path, |new| {
                let kept = manifest.sets.values_mut().chain(written);
                let end = copy(kept, old.as_deref(), new, buffer)?;
                buffer.clear();
                manifest.push(buffer, end, &index.folder, slot);
                new.write_at(buffer, end)
            })?;
        }
        // `old` stays open, so the slow part of removing it happens after the lock is released.
        let mut tables = index.lock();
        if is_empty { self.files.remove(&path) } else { self.files.install(&path) }?;
        tables.forks.retain(|block, _| block.slot != slot || !gone.contains(block));
        let (end, manifest) = (manifest.end, Arc::new(manifest));
        tables.open.insert(slot, OpenSlot { manifest, loose, end, has_stray_manifest: false });
        Ok(())
    }

    /// The state of an open slot. The guard locks the index, so it must not be held during any I/O.
    fn slot(&self, slot: Slot) -> MappedMutexGuard<'_, OpenSlot> {
        MutexGuard::map(self.index.lock(), |tables| {
            tables.open.get_mut(&slot).expect("only the writer opens and closes slots")
        })
    }
}

fn is_wasteful(open: &OpenSlot) -> bool {
    open.manifest.sets.is_empty()
        || open.has_stray_manifest
        || open.end.saturating_sub(open.manifest.space()) > open.end / WASTE_SHARE
}

/// Copies sets to the start of a new file, updates their entries, and returns the offset at which
/// they end. A set that is missing from the old file becomes a hole, so it still fails its
/// checksum.
fn copy<'a>(
    entries: impl Iterator<Item = &'a mut Entry>,
    old: Option<&dyn DiskFile>,
    new: &dyn DiskFile,
    buffer: &mut Pages,
) -> io::Result<u64> {
    let size = old.map_or(Ok(0), DiskFile::size)?;
    let mut end = 0;
    for entry in entries {
        if let Some(old) = old.filter(|_| entry.space() > 0 && entry.offset + entry.space() <= size)
        {
            new.write_at(buffer.fill(old, entry.offset, entry.space() as usize)?, end)?;
        }
        entry.offset = end;
        end += entry.space();
    }
    Ok(end)
}
