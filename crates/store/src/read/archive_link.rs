//! A data folder's link to its archive, with a cache of the blocks that were read last.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockRef, Set};
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::io::archive::Archive;

/// A peer asks for a block a set at a time, so the last few blocks are kept for a short while. They
/// expire so that the cache cannot hide damage in the archive.
const CACHED_BLOCKS: usize = 4;
const CACHE_LIFETIME: Duration = Duration::from_secs(5);

/// An object is its block's bytes, and 185 more for each of at most 65,536 sets.
const MAX_OVERHEAD_BYTES: u64 = 12 << 20;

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

    pub(super) fn cached(&self, now: Instant, block: BlockRef) -> Option<Arc<[Set]>> {
        let mut cache = self.cache.lock();
        cache.retain(|cached| now < cached.stale_at);
        cache.iter().find(|cached| cached.block == block).map(|cached| cached.sets.clone())
    }

    pub(super) fn keep(&self, now: Instant, block: BlockRef, sets: Arc<[Set]>) {
        let mut cache = self.cache.lock();
        if cache.len() == CACHED_BLOCKS {
            cache.pop_front();
        }
        cache.push_back(Cached { block, sets, stale_at: now + CACHE_LIFETIME });
    }
}
