//! Cleaning up after a crash, when a folder is opened for writing.
//!
//! Block data is read only for the latest commit, which is the only one that a crash can have torn.
//! A block is dropped only if its data was read and is wrong. A read that fails proves nothing.

use std::io::ErrorKind::{self, InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
use std::path::{Path, PathBuf};

use kestrel_shred::Slot;

use crate::error::{At, Error, Result};
use crate::format::archive_record::ARCHIVE_RECORD;
use crate::format::folder::{DROPPED, EPOCHS, PROOFS, WITNESSES};
use crate::format::manifest::Manifest;
use crate::format::state::STATE_FILES;
use crate::io::disk::{Access, Disk};
use crate::io::files::Files;
use crate::io::page::{PAGE, Pages};
use crate::read::index::{Index, RUN_BYTES};
use crate::read::scan::FolderScan;
use crate::write::slot_writer::SlotWriter;

/// How a directory refuses a sync without having failed at one.
const REFUSALS: [ErrorKind; 4] = [PermissionDenied, ReadOnlyFilesystem, InvalidInput, Unsupported];

/// The files of which a page cache may show more than the disk has.
///
/// After a failed sync the kernel keeps the lost pages, and counts them as saved, so a later process
/// can read them and sync them to no effect. They are saved only by being written again.
#[derive(Debug, Default)]
pub struct CachedFiles(Vec<PathBuf>);

impl CachedFiles {
    /// Durably writes the files again. This must succeed before anything else is confirmed.
    pub fn save(&mut self, index: &Index) -> Result<()> {
        while let Some(path) = self.0.last() {
            // This keeps the archiver from changing the file meanwhile.
            let _is_open = index.is_open.lock();
            if index.folder.file(path)?.is_some_and(|file| file.is_cached()) {
                write_again(index, path).at(path)?;
            }
            self.0.pop();
        }
        index.lock().is_root_in_doubt = false;
        Ok(())
    }
}

/// Writes each page of a file that can be read over itself. The others are in no cache.
fn write_again(index: &Index, path: &Path) -> std::io::Result<()> {
    let (file, mut buffer) = (index.folder.disk.open(path, Access::Write)?, Pages::default());
    let size = file.size()? / PAGE as u64 * PAGE as u64;
    for start in (0..size).step_by(RUN_BYTES as usize) {
        let end = size.min(start + RUN_BYTES);
        if let Ok(run) = buffer.fill(&*file, start, (end - start) as usize) {
            file.write_at(run, start)?;
            continue;
        }
        for offset in (start..end).step_by(PAGE) {
            buffer.fill(&*file, offset, PAGE).map_or(Ok(()), |page| file.write_at(page, offset))?;
        }
    }
    file.sync()
}

impl FolderScan {
    /// Syncs whatever a killed process left unsynced, and drops torn blocks and loose sets.
    ///
    /// A write that the disk refuses is not an error: a node must start on a full disk. The files
    /// that have yet to be written again are returned.
    pub fn clean_up(&self, slots: &mut SlotWriter) -> Result<CachedFiles> {
        self.sync(&mut slots.files)?;
        let latest = self.slots.iter().filter(|&&(_, commit)| commit == self.commit);
        let mut cached = CachedFiles(self.files_with(latest).collect());
        match cached.save(&self.index) {
            Err(Error::Io { cause, .. }) if is_refusal_to_write(cause.kind()) => {
                self.index.lock().is_root_in_doubt = true;
            }
            saved => saved?,
        }
        for &(slot, commit) in &self.slots {
            slots.open(slot)?;
            if commit == self.commit {
                self.drop_torn(slots, slot)?;
            }
            let _ = slots.mend_manifest(slot);
            let _ = slots.tidy(slot);
        }
        self.pruned.iter().for_each(|&block| _ = slots.prune(block.slot, &[block]));
        let _ = self.mend_copies(&mut slots.files);
        let _ = slots.files.sync_names();
        Ok(cached)
    }

    /// Replaces the files that opening needs and that have lost one of their two copies. Some are never
    /// written otherwise, and would in time lose the other.
    fn mend_copies(&self, files: &mut Files) -> Result<()> {
        let folder = &self.index.folder;
        for (path, salt) in folder.documents()? {
            if let Some([copy]) = folder.copies(&path, salt)?.as_deref() {
                files.replace(&path, &Pages::twice(salt, copy))?;
            }
        }
        Ok(())
    }

    /// The files that are changed in place and read on opening, with those of these slots.
    fn files_with<'a>(
        &'a self,
        slots: impl Iterator<Item = &'a (Slot, u64)>,
    ) -> impl Iterator<Item = PathBuf> {
        let folder = &self.index.folder;
        let names = STATE_FILES.into_iter().chain([DROPPED, WITNESSES, ARCHIVE_RECORD]);
        names.map(|name| folder.path.join(name)).chain(slots.map(|it| folder.slot_file(it.0)))
    }

    /// A failure to sync is an error. The node would go on to report a block or a root that it can
    /// read, and that the next power cut would take away.
    fn sync(&self, files: &mut Files) -> Result<()> {
        let folder = &self.index.folder;
        // Any slot's file may have been cut back, and would otherwise grow again in a power cut.
        for path in self.files_with(self.slots.iter()) {
            folder.file(&path)?.map_or(Ok(()), |file| file.sync()).at(&path)?;
        }
        // A process may have been killed between making the folder and syncing its name.
        sync_way_to(&*folder.disk, &folder.path)?;
        files.adopt(&folder.path);
        [PROOFS, EPOCHS].iter().for_each(|dir| files.adopt(&folder.path.join(dir)));
        self.buckets.iter().for_each(|&bucket| files.adopt(&folder.bucket(bucket)));
        files.sync_names()
    }

    /// Takes a slot back to the manifest before its last, if all that the last one adds is torn.
    /// Any other wrong data is damage to a block that may have been acknowledged, and is mended.
    fn drop_torn(&self, slots: &mut SlotWriter, slot: Slot) -> Result<()> {
        let (folder, manifest) = (&self.index.folder, self.index.manifest(slot)?);
        let Some(file) = folder.file(&folder.slot_file(slot))? else { return Ok(()) };
        let mut torn = Vec::new();
        for (info, entries) in manifest.blocks() {
            let is_fork = self.index.lock().forks.contains_key(&info.block);
            if is_fork && entries.iter().any(|entry| entry.is_corrupt(&*file)) {
                torn.push(info.block);
            }
        }
        if torn.is_empty() || manifest.is_in_doubt {
            return Ok(());
        }
        let previous = Manifest::last_before(manifest.start, &*file, folder, slot)?;
        let blocks = manifest.blocks().map(|(info, _)| info.block);
        let added = Vec::from_iter(blocks.filter(|&block| previous.block(block).is_none()));
        if !added.is_empty() && added.iter().all(|block| torn.contains(block)) {
            self.index.lock().forks.retain(|block, _| !added.contains(block));
            slots.revert(slot, previous);
        }
        Ok(())
    }
}

fn is_refusal_to_write(kind: ErrorKind) -> bool {
    REFUSALS.contains(&kind) || matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Makes a folder's name durable. The directories above it are not the store's own, so they may not allow a sync at all.
pub fn sync_way_to(disk: &dyn Disk, folder: &Path) -> Result<()> {
    for dir in folder.ancestors().skip(1) {
        match disk.sync_dir(dir) {
            Err(error) if REFUSALS.contains(&error.kind()) => {}
            synced => synced.at(dir)?,
        }
    }
    Ok(())
}
