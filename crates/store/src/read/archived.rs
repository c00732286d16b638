//! Reading blocks that have moved to the archive. Each is fetched whole, and is checked against its
//! id and its signed Merkle roots before any of it is returned.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_protocol::{BlockInfo, StoreReader};
use kestrel_shred::{BlockId, BlockRef, EquivocationProof, Set, SetId, SignedHeader, Slot};
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::format::archived;
use crate::io::archive::Archive;
use crate::read::index::Index;
use crate::read::reader::Reader;

/// A peer asks for a block a set at a time, so the last few blocks are kept for a short while. They
/// expire so that the cache cannot hide damage in the archive.
const CACHED_BLOCKS: usize = 4;
const CACHE_LIFETIME: Duration = Duration::from_secs(5);

/// An object is its block's bytes, and 153 more for each of at most 65,536 sets.
const MAX_OVERHEAD_BYTES: u64 = 10 << 20;

#[derive(Debug)]
struct Cached {
    block: BlockRef,
    sets: Arc<[Set]>,
    stale_at: Instant,
}

/// The archive of a data folder, with its cache and its counts.
#[derive(Debug)]
pub struct ArchiveLink {
    pub archive: Arc<dyn Archive>,
    /// The blocks that were read last, oldest first.
    cache: Mutex<VecDeque<Cached>>,
    pub reads: AtomicU64,
    pub errors: AtomicU64,
    pub damaged: AtomicU64,
}

impl ArchiveLink {
    pub fn new(archive: Arc<dyn Archive>) -> Self {
        let (cache, reads, errors, damaged) = Default::default();
        Self { archive, cache, reads, errors, damaged }
    }

    /// The object of a block, unchecked.
    pub fn get(&self, name: &str, info: BlockInfo) -> Result<Option<Bytes>> {
        let max_bytes = u64::from(info.len) + MAX_OVERHEAD_BYTES;
        self.archive.get(name, max_bytes).map_err(|cause| self.failed(cause))
    }

    /// Counts a call that failed, and gives its error.
    pub fn failed(&self, cause: std::io::Error) -> Error {
        self.errors.fetch_add(1, Ordering::Relaxed);
        Error::Archive(cause.into())
    }

    fn cached(&self, block: BlockRef) -> Option<Arc<[Set]>> {
        let (mut cache, now) = (self.cache.lock(), Instant::now());
        cache.retain(|cached| now < cached.stale_at);
        cache.iter().find(|cached| cached.block == block).map(|cached| cached.sets.clone())
    }

    fn keep(&self, block: BlockRef, sets: Arc<[Set]>) {
        let mut cache = self.cache.lock();
        if cache.len() == CACHED_BLOCKS {
            cache.pop_front();
        }
        cache.push_back(Cached { block, sets, stale_at: Instant::now() + CACHE_LIFETIME });
    }
}

impl Index {
    pub fn link_to(&self, archive: Arc<dyn Archive>) -> Arc<ArchiveLink> {
        self.archive.get_or_init(|| Arc::new(ArchiveLink::new(archive))).clone()
    }

    /// Whether the archive has been given this slot's rooted block, if the slot has one.
    pub fn is_archived(&self, slot: Slot) -> bool {
        slot < self.lock().archived_before
    }

    /// Reads a rooted block of at most `info.len` bytes from the archive. If it is absent or
    /// damaged there, it is reported, so that it is fetched from peers.
    pub fn read_archived(&self, info: BlockInfo) -> Result<Arc<[Set]>> {
        let block = info.block;
        let link = self.archive.get().ok_or(Error::Archived(block))?;
        if let Some(sets) = link.cached(block) {
            return Ok(sets);
        }
        let object = link.get(&archived::object_name(self.folder.cluster, block), info)?;
        let Some(sets) = object.and_then(|object| archived::decode(block, &object)) else {
            link.damaged.fetch_add(1, Ordering::Relaxed);
            return Err(self.report(block));
        };
        link.reads.fetch_add(1, Ordering::Relaxed);
        let sets = Arc::<[Set]>::from(sets);
        link.keep(block, sets.clone());
        Ok(sets)
    }
}

impl Reader {
    /// Gives a reader from [`Reader::open`] the archive of its folder. A folder has one archive, so
    /// only the first call has any effect.
    pub fn set_archive(&self, archive: Arc<dyn Archive>) {
        self.index.link_to(archive);
    }

    /// Every rooted block before this slot has moved to the archive. It is 0 if none has.
    pub fn archived_before(&self) -> Slot {
        self.index.lock().archived_before
    }

    /// Reads a block for which another call has returned [`Error::Archived`]. This waits for the
    /// archive, which may be slow, so call it on a thread that nothing urgent depends on.
    pub fn read_archived(&self, block: BlockRef) -> Result<Arc<[Set]>> {
        let rooted = self.rooted(block.slot)?.filter(|info| info.block == block);
        self.index.read_archived(rooted.ok_or(Error::NotHeld(block))?)
    }

    /// A reader for one query about `slot`, which finds that slot's rooted block in the archive if
    /// it is not on the local disk. It reads no other block from the archive, so that one small
    /// request cannot make the node download many blocks.
    pub fn with_archived(&self, slot: Slot) -> impl StoreReader + use<> {
        let rooted = self.rooted(slot).ok().flatten();
        let moved =
            rooted.filter(|info| matches!(self.block_sets(info.block), Err(Error::Archived(_))));
        let sets = moved.and_then(|info| self.index.read_archived(info).ok());
        WithArchived { local: self.clone(), sets: sets.unwrap_or_default() }
    }
}

struct WithArchived {
    local: Reader,
    sets: Arc<[Set]>,
}

impl WithArchived {
    fn archived(&self, slot: Slot) -> impl Iterator<Item = &Set> {
        self.sets.iter().filter(move |set| set.header().slot == slot)
    }
}

impl StoreReader for WithArchived {
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set> {
        let archived = self.archived(slot).find(|set| set.header().id() == id).cloned();
        archived.or_else(|| self.local.set(slot, id))
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        let archived = self.archived(slot).map(|set| *set.header()).find(|it| it.id() == id);
        archived.or_else(|| self.local.header(slot, id))
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        let mut blocks = self.local.blocks(slot);
        blocks.extend(self.archived(slot).find_map(|set| Some(set.header().block()?.id)));
        blocks
    }

    fn proof(&mut self, slot: Slot) -> Option<EquivocationProof> {
        self.local.proof(slot)
    }
}
