//! Cleaning up after a crash, when a folder is opened for writing.
//!
//! Block data is read only for the latest commit, which is the only one that a crash can have torn.

use std::collections::BTreeSet;
use std::path::PathBuf;

use kestrel_shred::{BlockRef, Slot};

use crate::error::Result;
use crate::format::folder::{BLOCKS, EPOCHS, PROOFS};
use crate::format::manifest::Entry;
use crate::format::state::STATE_FILES;
use crate::read::index::Found;
use crate::read::scan::FolderScan;
use crate::write::slot_writer::SlotWriter;

impl FolderScan {
    /// Drops torn blocks and loose sets, and syncs whatever a killed process left unsynced.
    ///
    /// A failure to write is not an error: a node must start on a full disk.
    pub fn clean_up(&self, slots: &mut SlotWriter) -> Result<()> {
        let folder = &self.index.folder;
        let mut dirs = BTreeSet::from([BLOCKS, PROOFS, EPOCHS].map(|dir| folder.path.join(dir)));
        dirs.insert(folder.path.clone());
        dirs.extend(self.slots.iter().map(|&(slot, _)| folder.bucket(slot)));
        dirs.iter().for_each(|dir| slots.files.adopt(dir));
        // A process may have been killed between making the folder and syncing its name. The
        // directories above it are not the store's own, so it may have no right to open them.
        folder.path.ancestors().skip(1).for_each(|dir| _ = folder.disk.sync_dir(dir));
        STATE_FILES.iter().for_each(|name| self.sync(folder.path.join(name)));

        for &(slot, commit) in &self.slots {
            slots.open(slot)?;
            if commit == self.commit {
                let torn = self.torn_forks(slot)?;
                self.sync(folder.slot_file(slot));
                if !torn.is_empty() {
                    self.index.lock().forks.retain(|block, _| !torn.contains(block));
                    let _ = slots.prune(slot, &torn);
                    continue;
                }
            }
            let _ = slots.tidy(slot);
        }
        let _ = slots.files.sync_names();
        Ok(())
    }

    fn sync(&self, path: PathBuf) {
        if let Ok(Some(file)) = self.index.folder.file(&path) {
            let _ = file.sync();
        }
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
