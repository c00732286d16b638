//! Finding a folder's root and forks when it is opened, without changing anything.
//!
//! The work depends on how many slots are unsettled, never on the length of the rooted chain.

use std::sync::Arc;

use kestrel_protocol::Recovered;
use kestrel_shred::Slot;

use crate::error::Result;
use crate::format::folder::{Folder, PROOFS};
use crate::format::state::State;
use crate::format::{archived, epochs};
use crate::io::disk::Access;
use crate::read::index::Index;

/// What a folder holds when it is opened.
pub struct FolderScan {
    pub index: Arc<Index>,
    pub state: State,
    /// The number of the latest commit of which any part reached the disk.
    pub commit: u64,
    /// Each slot that was scanned, with the number of the commit that wrote its manifest.
    pub slots: Vec<(Slot, u64)>,
}

impl FolderScan {
    pub fn new(folder: Folder, access: Access) -> Result<Self> {
        let state = State::load(&folder)?;
        let above = folder.slots_after(state.chain.root().map(|root| root.slot))?;
        let index = Arc::new(Index::new(folder, access, state.chain.clone()));
        index.lock().archived_before = archived::load_archived_before(&index.folder)?;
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

    pub fn recovered(&self) -> Result<Recovered> {
        let folder = &self.index.folder;
        let blocks = self.index.lock().forks.values().copied().collect();
        let epochs = epochs::read(folder)?;
        Ok(Recovered {
            root: self.state.chain.root(),
            start: self.state.chain.start,
            recently_rooted: self.state.chain.recent.iter().map(|info| info.block.slot).collect(),
            blocks,
            proofs: folder.numbers(PROOFS)?,
            led: self.state.led.clone(),
            lost_epochs: epochs::lost(folder, &epochs)?,
            epochs,
        })
    }
}
