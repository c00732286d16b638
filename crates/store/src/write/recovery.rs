//! Cleaning up after a crash, when a folder is opened for writing.
//!
//! Block data is read only for the latest commit, which is the only one that a crash can have torn.

use std::io::ErrorKind::{self, InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};

use kestrel_shred::{BlockRef, Slot};

use crate::error::{At, Result};
use crate::format::archive_record::ARCHIVE_RECORD;
use crate::format::folder::{DROPPED, EPOCHS, PROOFS};
use crate::format::manifest::Entry;
use crate::format::state::STATE_FILES;
use crate::io::files::Files;
use crate::read::index::Found;
use crate::read::scan::FolderScan;
use crate::write::slot_writer::SlotWriter;

/// How a directory refuses a sync without having failed at one.
const REFUSALS: [ErrorKind; 4] = [PermissionDenied, ReadOnlyFilesystem, InvalidInput, Unsupported];

impl FolderScan {
    /// Syncs whatever a killed process left unsynced, and drops torn blocks and loose sets.
    ///
    /// A failure to write is not an error: a node must start on a full disk.
    pub fn clean_up(&self, slots: &mut SlotWriter) -> Result<()> {
        self.sync(&mut slots.files)?;
        for &(slot, commit) in &self.slots {
            slots.open(slot)?;
            let torn = if commit == self.commit { self.torn_forks(slot)? } else { Vec::new() };
            self.index.lock().forks.retain(|block, _| !torn.contains(block));
            let _ = if torn.is_empty() { slots.tidy(slot) } else { slots.prune(slot, &torn) };
        }
        let _ = slots.files.sync_names();
        Ok(())
    }

    /// A failure to sync is an error. The node would go on to report a block or a root that it can
    /// read, and that the next power cut would take away.
    fn sync(&self, files: &mut Files) -> Result<()> {
        let folder = &self.index.folder;
        let latest = self.slots.iter().filter(|&&(_, commit)| commit == self.commit);
        let names = STATE_FILES.into_iter().chain([DROPPED, ARCHIVE_RECORD]);
        let paths = names.map(|name| folder.path.join(name));
        for path in paths.chain(latest.map(|&(slot, _)| folder.slot_file(slot))) {
            folder.file(&path)?.map_or(Ok(()), |file| file.sync()).at(&path)?;
        }
        // A process may have been killed between making the folder and syncing its name. The
        // directories above it are not the store's own, so they may not allow a sync at all.
        for dir in folder.path.ancestors().skip(1) {
            match folder.disk.sync_dir(dir) {
                Err(error) if REFUSALS.contains(&error.kind()) => {}
                synced => synced.at(dir)?,
            }
        }
        files.adopt(&folder.path);
        [PROOFS, EPOCHS].iter().for_each(|dir| files.adopt(&folder.path.join(dir)));
        self.buckets.iter().for_each(|&bucket| files.adopt(&folder.bucket(bucket)));
        files.sync_names()
    }

    fn torn_forks(&self, slot: Slot) -> Result<Vec<BlockRef>> {
        let is_torn = |entry: &&Entry| {
            matches!(self.index.find(slot, entry.header.id()), Ok(Found::Damaged(_)))
        };
        let manifest = self.index.manifest(slot)?;
        let forks = manifest.blocks().filter(|(info, _)| self.index.is_fork(info.block));
        let torn = forks.filter(|(_, entries)| entries.iter().any(is_torn));
        Ok(torn.map(|(info, _)| info.block).collect())
    }
}
