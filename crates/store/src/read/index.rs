//! The in-memory index that the writer and its readers share, and the reading of sets through it.
//!
//! Nothing here grows with the rooted chain. The lock is held while a manifest is loaded, and while
//! a slot's file is opened, renamed or removed. So a set's location always matches the file that
//! was opened with it. The lock is never held while a set is read, or during a write or a sync.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use kestrel_protocol::{BlockInfo, Dropped};
use kestrel_shred::{BlockRef, PublicKey, Set, SetId, SignedHeader, Slot};
use parking_lot::{Mutex, MutexGuard};

use crate::error::{Error, Result};
use crate::format::archive_record::ArchiveRecord;
use crate::format::chain::Chain;
use crate::format::dropped::DropLog;
use crate::format::folder::Folder;
use crate::format::leaders::LatestNotes;
use crate::format::manifest::{Entry, Manifest};
use crate::format::witnesses::Witnesses;
use crate::io::disk::Access;
use crate::io::page::Pages;
use crate::read::archive_link::ArchiveLink;
use crate::read::recent_sets::RecentSets;

/// How many manifests are cached for readers. The manifest of an 8 MB block takes about 25 kB.
const CACHED_MANIFESTS: usize = 32;

/// The most damaged blocks that may wait to be reported. Any others are found again by a later read
/// or scrub.
const MAX_DAMAGED: usize = 1024;

/// The most bytes in a *run*: consecutive sets that are read with one system call. Each call costs
/// more CPU time than copying a set does.
pub const RUN_BYTES: u64 = 1 << 20;

/// The most sets in a run that comes from the cache of recent sets.
const MAX_CACHED_RUN: usize = 4;

/// Where a set's data is.
#[derive(Clone, Debug)]
pub enum SetLocation {
    /// In memory, until enough sets have collected for one write.
    Waiting(Set),
    /// In its slot's file.
    Written(Entry),
}

/// A slot that is being written, so its file may hold more than its manifest lists.
#[derive(Debug, Default)]
pub struct OpenSlot {
    /// The last manifest that is known to be durable.
    pub manifest: Arc<Manifest>,
    /// The sets that no block has claimed yet. A loose set overrides the manifest's entry with the
    /// same id, which is how a damaged set is replaced.
    pub loose: BTreeMap<SetId, SetLocation>,
    /// The offset in the file for the next write.
    pub end: u64,
    /// Whether a write failed and has not been durably undone, so that the file may end in a
    /// manifest that was never acknowledged.
    pub has_stray_manifest: bool,
}

/// The part of the index that is behind its lock.
#[derive(Debug, Default)]
pub struct Tables {
    pub chain: Arc<Chain>,
    /// The completed blocks off the rooted chain. The protocol bounds them, and prunes them.
    pub forks: BTreeMap<BlockRef, BlockInfo>,
    /// The slot and the signer of each proof. Each proof takes a leader's equivocation.
    pub proofs: BTreeSet<(Slot, PublicKey)>,
    /// The slots that are being written. The protocol bounds these too, because it ends each slot
    /// with a block or a discard.
    pub open: BTreeMap<Slot, OpenSlot>,
    /// Damaged pages of the chain file that a read-only process has rebuilt, and may not write
    /// back.
    pub rebuilt_pages: BTreeMap<i64, Vec<BlockInfo>>,
    /// A slot whose link the writer needs, and for which the archiver is to rebuild the chain file.
    pub wanted_link: Option<Slot>,
    /// The state files that lacked a state or a signing record when the folder was opened.
    pub damaged_states: Vec<PathBuf>,
    /// Whether the root that was found on opening may be in the page cache only.
    pub is_root_in_doubt: bool,
    /// Which archive has the old blocks, and how far they have moved.
    pub archived: ArchiveRecord,
    /// The first and the last slot whose blocks this process has moved ahead of their turn.
    pub moved_ahead: Option<(Slot, Slot)>,
    /// The slots that have been closed or removed since the archiver last measured the files, which it does
    /// several times a second; `None` if it never has.
    pub closed: Option<BTreeSet<Slot>>,
    /// The manifests of closed slots, the most recently used first.
    cache: VecDeque<(Slot, Arc<Manifest>)>,
}

impl Tables {
    pub fn manifest(&mut self, folder: &Folder, slot: Slot) -> Result<Arc<Manifest>> {
        if let Some(open) = self.open.get(&slot) {
            return Ok(open.manifest.clone());
        }
        let manifest = match self.uncache(slot) {
            Some(manifest) => manifest,
            None => match Manifest::load(folder, slot)? {
                Some(manifest) => Arc::new(manifest),
                None => return Ok(Arc::default()),
            },
        };
        self.cache(slot, manifest.clone());
        Ok(manifest)
    }

    /// Whether a slot is not being written, and holds no fork.
    pub fn is_settled(&self, slot: Slot) -> bool {
        !self.open.contains_key(&slot) && self.forks.keys().all(|fork| fork.slot != slot)
    }

    pub fn note_moved_ahead(&mut self, slot: Slot) {
        let (first, last) = self.moved_ahead.unwrap_or((slot, slot));
        self.moved_ahead = Some((first.min(slot), last.max(slot)));
    }

    /// Ends the writing of a slot.
    pub fn close(&mut self, slot: Slot) {
        if let Some(open) = self.open.remove(&slot) {
            self.cache(slot, open.manifest);
            self.closed.iter_mut().for_each(|closed| _ = closed.insert(slot));
        }
    }

    fn cache(&mut self, slot: Slot, manifest: Arc<Manifest>) {
        self.uncache(slot);
        if !manifest.is_partial() {
            self.cache.truncate(CACHED_MANIFESTS - 1);
            self.cache.push_front((slot, manifest));
        }
    }

    /// Makes the next reader of a closed slot load its manifest from disk.
    pub fn uncache(&mut self, slot: Slot) -> Option<Arc<Manifest>> {
        let position = self.cache.iter().position(|&(cached, _)| cached == slot)?;
        self.cache.remove(position).map(|(_, manifest)| manifest)
    }

    fn locate(&mut self, folder: &Folder, slot: Slot, id: SetId) -> Result<Option<SetLocation>> {
        match self.open.get(&slot).and_then(|open| open.loose.get(&id)) {
            Some(place) => Ok(Some(place.clone())),
            None => {
                Ok(self.manifest(folder, slot)?.sets.get(&id).copied().map(SetLocation::Written))
            }
        }
    }
}

/// The result of reading a set.
pub enum Found {
    Intact(Set),
    Damaged(Entry),
    Absent,
}

#[derive(Debug)]
pub struct Index {
    pub folder: Folder,
    /// Whether this process may change the folder.
    pub access: Access,
    tables: Mutex<Tables>,
    /// The blocks found damaged, and whether each may wait for room. They have their own lock, so
    /// that taking them never waits for the disk.
    damaged: Mutex<BTreeMap<BlockRef, bool>>,
    /// The log of what was dropped. It is locked before `tables`.
    pub dropped: Mutex<DropLog>,
    /// The proofs that were found damaged, up to [`MAX_DAMAGED`].
    damaged_proofs: Mutex<BTreeSet<(Slot, PublicKey)>>,
    pub witnesses: Mutex<Witnesses>,
    pub notes: Mutex<LatestNotes>,
    pub recent_sets: Mutex<RecentSets>,
    pub archive: OnceLock<Arc<ArchiveLink>>,
    /// Whether the store still has the folder's lock. The archiver holds this while it changes the
    /// folder, and takes it before `tables`.
    pub is_open: Mutex<bool>,
}

impl Index {
    pub fn new(folder: Folder, access: Access, chain: Chain) -> Self {
        let tables = Mutex::new(Tables { chain: Arc::new(chain), ..Tables::default() });
        let (damaged, dropped, recent_sets, archive) = Default::default();
        let (damaged_proofs, witnesses, notes) = Default::default();
        let is_open = Mutex::new(access == Access::Write);
        Self {
            folder,
            access,
            tables,
            damaged,
            dropped,
            damaged_proofs,
            witnesses,
            notes,
            recent_sets,
            archive,
            is_open,
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, Tables> {
        self.tables.lock()
    }

    pub fn manifest(&self, slot: Slot) -> Result<Arc<Manifest>> {
        self.lock().manifest(&self.folder, slot)
    }

    pub fn chain(&self) -> Arc<Chain> {
        self.lock().chain.clone()
    }

    /// What was dropped and is replayed from `root`, unless it is held again.
    pub fn dropped_since(&self, root: Slot) -> Vec<Dropped> {
        // The log names no rooted block. Its lock is kept, so that none is rooted meanwhile.
        let log = self.dropped.lock();
        let (mut dropped, tables) = (log.since(root), self.lock());
        dropped.retain(|entry| match entry {
            Dropped::Pruned(block) | Dropped::Voided(block) => !tables.forks.contains_key(block),
        });
        dropped
    }

    pub fn header(&self, slot: Slot, id: SetId) -> Result<Option<SignedHeader>> {
        Ok(self.lock().locate(&self.folder, slot, id)?.map(|place| match place {
            SetLocation::Waiting(set) => *set.header(),
            SetLocation::Written(entry) => entry.header,
        }))
    }

    /// Reads a set from where it is stored. Unlike [`Self::set`], this does not report damage.
    pub fn find(&self, slot: Slot, id: SetId) -> Result<Found> {
        let mut tables = self.lock();
        let entry = match tables.locate(&self.folder, slot, id)? {
            None => return Ok(Found::Absent),
            Some(SetLocation::Waiting(set)) => return Ok(Found::Intact(set)),
            Some(SetLocation::Written(entry)) => entry,
        };
        let file = self.folder.file(&self.folder.slot_file(slot))?;
        drop(tables);
        Ok(file.and_then(|file| entry.read(&*file)).map_or(Found::Damaged(entry), Found::Intact))
    }

    /// Reads a set, from the cache if it is there. If the set is damaged, every block that has
    /// claimed it is reported as damaged.
    pub fn set(&self, slot: Slot, id: SetId) -> Result<Option<Set>> {
        let cached = self.recent_sets.lock().get(self.folder.disk.now(), id);
        if cached.is_some() && self.header(slot, id)?.is_some() {
            return Ok(cached);
        }
        let damaged = match self.find(slot, id)? {
            Found::Intact(set) => return Ok(Some(set)),
            Found::Absent => return Ok(None),
            Found::Damaged(entry) => entry,
        };
        if let Some(open) = self.lock().open.get_mut(&slot) {
            open.loose
                .retain(|_, place| !matches!(place, SetLocation::Written(at) if *at == damaged));
        }
        for (info, entries) in self.manifest(slot)?.blocks() {
            if entries.contains(&&damaged) {
                self.report(info.block);
            }
        }
        Ok(None)
    }

    /// Reads the leading sets of `ids` that are adjacent in the file, with one system call. It
    /// stops before any damaged set, and leaves that one for [`Self::set`] to report.
    pub fn run(&self, slot: Slot, ids: &[SetId]) -> Option<Vec<Set>> {
        let (recent_sets, now) = (self.recent_sets.lock(), self.folder.disk.now());
        let run = Vec::from_iter(
            ids.iter().take(MAX_CACHED_RUN).map_while(|&id| recent_sets.get(now, id)),
        );
        drop(recent_sets);
        if !run.is_empty() {
            return Some(run);
        }
        let mut tables = self.lock();
        let (mut entries, mut len) = (Vec::<Entry>::new(), 0);
        for &id in ids {
            let Ok(Some(SetLocation::Written(entry))) = tables.locate(&self.folder, slot, id)
            else {
                break;
            };
            let follows = entries.first().is_none_or(|first| entry.offset == first.offset + len);
            if !follows || len + entry.space() > RUN_BYTES {
                break;
            }
            len += entry.space();
            entries.push(entry);
        }
        let start = entries.first()?.offset;
        let file = self.folder.file(&self.folder.slot_file(slot)).ok()??;
        drop(tables);
        let data = Pages::read(&*file, start, len as usize).ok()?;
        let sets = Vec::from_iter(entries.iter().map_while(|entry| {
            let at = (entry.offset - start) as usize;
            entry.check(data.slice(at..at + entry.header.len as usize))
        }));
        (!sets.is_empty()).then_some(sets)
    }

    /// Notes that a block is damaged, and gives the error that says so.
    pub fn report(&self, block: BlockRef) -> Error {
        self.report_as(block, false)
    }

    /// The same for a block that `may_wait` for room on the disk, unless another report says otherwise.
    pub fn report_as(&self, block: BlockRef, may_wait: bool) -> Error {
        let mut damaged = self.damaged.lock();
        if damaged.len() < MAX_DAMAGED {
            *damaged.entry(block).or_insert(true) &= may_wait;
        }
        Error::Damaged(block)
    }

    pub fn report_proof(&self, slot: Slot, signer: PublicKey) {
        let mut damaged = self.damaged_proofs.lock();
        if damaged.len() < MAX_DAMAGED {
            damaged.insert((slot, signer));
        }
    }

    pub fn take_damaged_proofs(&self) -> Vec<(Slot, PublicKey)> {
        Vec::from_iter(std::mem::take(&mut *self.damaged_proofs.lock()))
    }

    pub fn take_damage(&self) -> Vec<(BlockRef, bool)> {
        Vec::from_iter(std::mem::take(&mut *self.damaged.lock()))
    }
}
