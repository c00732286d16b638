//! Opening a folder: finding its forks, and clearing up after a crash.
//!
//! The work depends on how many slots are unsettled, never on the length of the rooted chain.
//! Block data is read only for the latest commit, the one that a crash may have torn.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use kestrel_protocol::Recovered;
use kestrel_shred::{BlockRef, Slot};

use crate::error::Result;
use crate::folder::{BLOCKS, EPOCHS, Folder, PROOFS};
use crate::index::{Found, Index};
use crate::manifest::Entry;
use crate::slots::Slots;
use crate::state::{STATE_FILES, State};
use crate::{Access, epochs};

/// What a folder holds. Taking it changes nothing.
pub struct Survey {
    pub index: Arc<Index>,
    pub state: State,
    /// The latest commit of which anything reached the disk.
    pub commit: u64,
    /// Each slot that was looked at, and the commit of its manifest.
    slots: Vec<(Slot, u64)>,
}

impl Survey {
    pub fn take(folder: Folder, access: Access) -> Result<Self> {
        let state = State::load(&folder)?;
        let above = folder.slots_after(state.chain.root().map(|root| root.slot))?;
        let index = Arc::new(Index::new(folder, access, state.chain.clone()));
        let mut slots = Vec::new();
        for &slot in state.unsettled.iter().chain(&above) {
            let manifest = index.manifest(slot)?;
            for (info, _) in manifest.blocks().filter(|(info, _)| index.is_fork(info.block)) {
                index.lock().forks.insert(info.block, info);
            }
            slots.push((slot, manifest.commit));
        }
        let commit = slots.iter().map(|&(_, commit)| commit).fold(state.commit, u64::max);
        Ok(Self { index, state, commit, slots })
    }

    /// Drops torn blocks and unclaimed sets, and syncs what a killed process left unsynced.
    ///
    /// A failure to write is not an error: a node must start on a full disk.
    pub fn clean_up(&self, slots: &mut Slots) -> Result<()> {
        let folder = &self.index.folder;
        let mut dirs = BTreeSet::from([BLOCKS, PROOFS, EPOCHS].map(|dir| folder.path.join(dir)));
        dirs.insert(folder.path.clone());
        dirs.extend(self.slots.iter().map(|&(slot, _)| folder.bucket(slot)));
        dirs.iter().for_each(|dir| slots.files.adopt(dir));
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

    pub fn recovered(&self) -> Result<Recovered> {
        let folder = &self.index.folder;
        let blocks = self.index.lock().forks.values().copied().collect();
        let epochs = epochs::read(folder)?;
        Ok(Recovered {
            root: self.state.chain.root(),
            recently_rooted: self.state.chain.recent.iter().map(|info| info.block.slot).collect(),
            blocks,
            proofs: folder.numbers(PROOFS)?,
            led: self.state.led.clone(),
            lost_epochs: epochs::lost(folder, &epochs)?,
            epochs,
        })
    }
}
