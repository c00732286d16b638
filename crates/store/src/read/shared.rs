//! What a store's writer, keeper and readers share. No lock is held while the disk is waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use kestrel_shred::{BlockRef, PublicKey, Set, SetId, Slot};
use parking_lot::Mutex;

use crate::archive::link::ArchiveLink;
use crate::format::entry::Entry;
use crate::format::folder::Folder;
use crate::format::head::Head;
use crate::format::record::{Manifest, StoredSet};
use crate::format::segment::Position;
use crate::read::cache::Cache;
use crate::read::recent_sets::RecentSets;
use crate::state::State;

/// The most reports of each kind of damage that wait to be taken. Later reads find the rest again.
pub const MAX_DAMAGED: usize = 4096;

type Manifests = Cache<(Position, BlockRef), Arc<Manifest>>;
type RunPages = Cache<(u64, u32), Arc<[Entry]>>;

#[derive(Debug)]
pub struct Shared {
    pub folder: Folder,
    pub state: Mutex<State>,
    /// Set if another process may be writing to the folder.
    pub is_unlocked: OnceLock<()>,
    /// What the file `head` may now say.
    pub head: Mutex<Head>,
    /// The sets that this process has written, and no block has claimed. Lock `state` first.
    pub loose: Mutex<BTreeMap<(Slot, SetId), LooseSet>>,
    pub recent_sets: Mutex<RecentSets>,
    pub manifests: Mutex<Manifests>,
    pub run_pages: Mutex<RunPages>,
    pub archive: OnceLock<Arc<ArchiveLink>>,
    /// The segments that have had pages freed since the archiver last measured them.
    pub punched: Mutex<BTreeSet<u32>>,
    pub damaged: Reports<BlockRef>,
    /// The blocks that have been taken from those reports, and are not known to be sound again; at most [`MAX_DAMAGED`].
    pub suspects: Mutex<BTreeSet<BlockRef>>,
    pub damaged_proofs: Reports<(Slot, PublicKey)>,
}

#[derive(Clone, Debug)]
pub struct LooseSet {
    pub stored: StoredSet,
    /// The set itself, while its frame has not been written.
    pub unwritten: Option<Set>,
}

impl Shared {
    pub fn new(folder: Folder, state: State, head: Head) -> Arc<Self> {
        Arc::new(Self {
            folder,
            state: state.into(),
            is_unlocked: OnceLock::new(),
            head: head.into(),
            loose: Mutex::default(),
            recent_sets: Mutex::default(),
            manifests: Cache::new(2 << 20).into(),
            run_pages: Cache::new(1 << 20).into(),
            archive: OnceLock::new(),
            punched: Mutex::default(),
            damaged: Reports(Mutex::default()),
            suspects: Mutex::default(),
            damaged_proofs: Reports(Mutex::default()),
        })
    }

    /// Caches a manifest, which counts for at least `least_bytes` there.
    pub fn remember(&self, frame: Position, manifest: &Arc<Manifest>, least_bytes: usize) {
        let bytes = least_bytes.max((manifest.sets.len() + 1) * size_of::<StoredSet>());
        self.manifests.lock().insert((frame, manifest.info.block), manifest.clone(), bytes);
    }
}

/// What reads have found damaged.
#[derive(Debug)]
pub struct Reports<T>(Mutex<BTreeSet<T>>);

impl<T: Ord> Reports<T> {
    pub fn add(&self, damaged: T) {
        let mut reports = self.0.lock();
        if reports.len() < MAX_DAMAGED {
            reports.insert(damaged);
        }
    }

    pub fn withdraw(&self, mended: &T) {
        self.0.lock().remove(mended);
    }

    pub fn take(&self) -> Vec<T> {
        Vec::from_iter(std::mem::take(&mut *self.0.lock()))
    }
}
