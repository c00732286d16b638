//! Finding a folder's root and forks when it is opened, without changing anything.
//!
//! The work depends on how many slots are unsettled, never on the length of the rooted chain.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_protocol::{Dropped, Recovered};
use kestrel_shred::{BlockRef, Slot};

use crate::error::{Error, Result};
use crate::format::archive_record::ArchiveRecord;
use crate::format::buckets::Bucket;
use crate::format::dropped::DropLog;
use crate::format::epochs::EpochList;
use crate::format::folder::{Folder, Listing};
use crate::format::leaders::LatestNotes;
use crate::format::state::State;
use crate::format::witnesses::Witnesses;
use crate::io::disk::Access;
use crate::read::index::Index;

/// More commits than a store makes between two that leave their numbers on the disk.
const HIDDEN_COMMITS: u64 = 1 << 32;

/// What a folder holds when it is opened.
pub struct FolderScan {
    pub index: Arc<Index>,
    pub state: State,
    /// The number of the latest commit of which any part reached the disk.
    pub commit: u64,
    /// Each slot that was scanned, with the number of the commit that wrote its manifest.
    pub slots: Vec<(Slot, u64)>,
    /// The blocks that were pruned, and are listed by a manifest that is in doubt.
    pub pruned: Vec<BlockRef>,
    /// Whether a manifest may lie in a page that could not be read.
    is_in_doubt: bool,
    /// The buckets that an earlier process may have been changing.
    pub buckets: Vec<Bucket>,
}

impl FolderScan {
    pub fn new(folder: Folder, access: Access) -> Result<Self> {
        let state = State::load(&folder)?;
        let Listing { slots: above, mut buckets } =
            folder.list(state.chain.root().map_or(Slot(0), |root| root.slot.next())..)?;
        let way_to = |&slot| std::iter::successors(Some(Bucket::of(slot)), |it| it.parent());
        buckets.extend(state.unsettled.iter().flat_map(way_to));
        let index = Arc::new(Index::new(folder, access, state.chain.clone()));
        index.lock().damaged_states =
            state.damaged_files.iter().map(|name| index.folder.path.join(name)).collect();
        index.lock().archived = ArchiveRecord::load(&index.folder)?;
        *index.dropped.lock() = DropLog::load(&index.folder)?;
        let dropped = BTreeSet::from_iter(index.dropped.lock().since(Slot(0)));
        index.lock().proofs = index.folder.proofs()?;
        *index.witnesses.lock() = Witnesses::load(&index.folder)?;
        *index.notes.lock() = LatestNotes::load(&index.folder)?;
        let (mut slots, mut pruned, mut is_in_doubt) = (Vec::new(), Vec::new(), false);
        for &slot in state.unsettled.iter().chain(&above) {
            let manifest = index.manifest(slot)?;
            for (info, _) in manifest.blocks() {
                // The manifest that cannot be read may be the one that pruned it.
                if manifest.is_in_doubt && dropped.contains(&Dropped::Pruned(info.block)) {
                    pruned.push(info.block);
                    continue;
                }
                match index.is_rooted(info.block) {
                    Ok(false) => _ = index.lock().forks.insert(info.block, info),
                    // A fault that may pass must not hide a fork.
                    Err(error @ Error::Io { .. }) => return Err(error),
                    _ => {}
                }
            }
            slots.push((slot, manifest.commit));
            is_in_doubt |= manifest.is_in_doubt;
        }
        let commit = slots.iter().map(|&(_, commit)| commit).fold(state.commit, u64::max);
        Ok(Self { index, state, commit, slots, pruned, is_in_doubt, buckets })
    }

    /// The number after which new commits go on. Recovery checks only the highest commit, so they must
    /// also follow that of a manifest which cannot be read now.
    pub fn last_used_commit(&self) -> u64 {
        self.commit + if self.is_in_doubt { HIDDEN_COMMITS } else { 0 }
    }

    pub fn recovered(&self) -> Result<Recovered> {
        let folder = &self.index.folder;
        let recently_rooted = self.state.chain.latest(&self.index, Recovered::RECENTLY_ROOTED);
        let list = EpochList::load(folder)?;
        let epochs = list.held(folder)?;
        let dropped = self.index.dropped_since(Slot(0));
        let witnessed = self.index.witnesses.lock().slots();
        let tables = self.index.lock();
        let blocks = tables.forks.values().copied().collect();
        Ok(Recovered {
            root: self.state.chain.root(),
            start: self.state.chain.start,
            recently_rooted,
            blocks,
            proofs: tables.proofs.iter().copied().collect(),
            witnessed,
            dropped,
            led: self.state.signing.led.clone(),
            instructions: self.state.instructions(),
            lost_epochs: list.lost(&epochs),
            epochs_kept_from: list.kept_from,
            epochs,
        })
    }
}
