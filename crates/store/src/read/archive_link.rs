//! A data folder's link to its archive: the calls to it, the check that it is the folder's own, and
//! what has lately been read from it.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_shred::{BlockRef, ClusterId};
use parking_lot::Mutex;

use crate::archive_id::{ArchiveId, WrongArchive};
use crate::error::{Error, Result};
use crate::format::archive_identity::archive_id;
use crate::format::archive_record::ArchiveRecord;
use crate::format::archived::{self, Headers};
use crate::io::archive::Archive;

/// The blocks whose headers are kept. Those of an 8 MB block take 13 kB.
const CACHED_HEADERS: usize = 128;

/// A peer asks for a set at a time, from several blocks at once, so this many runs are kept.
const CACHED_RUNS: usize = 16;

/// What is kept expires, so that it cannot hide damage in the archive.
const CACHE_LIFETIME: Duration = Duration::from_secs(5);

/// The archive of a data folder, with its caches and its counts.
#[derive(Debug)]
pub struct ArchiveLink {
    archive: Arc<dyn Archive>,
    cluster: ClusterId,
    pub(super) headers: Cache<BlockRef, Arc<Headers>, CACHED_HEADERS>,
    /// Runs that have not been verified, by their block and their offset in its object.
    pub(super) runs: Cache<(BlockRef, u64), Bytes, CACHED_RUNS>,
    pub reads: AtomicU64,
    pub errors: AtomicU64,
    pub damaged: AtomicU64,
}

impl ArchiveLink {
    pub fn new(archive: Arc<dyn Archive>, cluster: ClusterId) -> Self {
        let (headers, runs) = (Cache(Mutex::default()), Cache(Mutex::default()));
        let (reads, errors, damaged) = Default::default();
        Self { archive, cluster, headers, runs, reads, errors, damaged }
    }

    pub fn visit(&self) -> Result<Visit<'_>> {
        let pinned = self.archive.pinned().map_err(|cause| self.failed(cause))?;
        Ok(Visit { link: self, archive: pinned.unwrap_or_else(|| self.archive.clone()) })
    }

    /// Counts a call that failed, and gives its error.
    pub fn failed(&self, cause: io::Error) -> Error {
        self.errors.fetch_add(1, Ordering::Relaxed);
        Error::Archive(cause.into())
    }
}

/// A series of calls that all reach one archive, even if something else is mounted in its place
/// meanwhile.
pub struct Visit<'a> {
    link: &'a ArchiveLink,
    archive: Arc<dyn Archive>,
}

impl Visit<'_> {
    /// Reads from an object. One with a bad sector in `range` gives no bytes, and so fails its checks
    /// like any other damaged object. A drive that cannot read the identity either is down.
    pub fn get(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let is_bad_sector = |cause: &io::Error| {
            cause.kind() == io::ErrorKind::InvalidData && archive_id(&*self.archive).is_ok()
        };
        // The drive may have come back between the first try and the read of the identity.
        for _ in 0..2 {
            match self.archive.get(name, range.clone()) {
                Err(cause) if is_bad_sector(&cause) => {}
                got => return got.map_err(|cause| self.link.failed(cause)),
            }
        }
        Ok(Some(Bytes::new()))
    }

    pub fn put(&self, name: &str, object: Bytes) -> Result<()> {
        self.archive.put(name, object).map_err(|cause| self.link.failed(cause))
    }

    pub fn wants_threads(&self) -> bool {
        self.archive.wants_threads()
    }

    /// Returns the archive's identity, if it is the archive that `record` describes. The identity
    /// alone would not show that the archive has been emptied, or is an old copy.
    pub fn check(&self, record: &ArchiveRecord) -> Result<ArchiveId> {
        let found = archive_id(&*self.archive).inspect_err(|error| {
            self.link
                .errors
                .fetch_add(matches!(error, Error::Archive(_)).into(), Ordering::Relaxed);
        })?;
        if let Some(expected) = record.archive.filter(|&expected| expected != found) {
            return Err(WrongArchive::OtherIdentity { found, expected }.into());
        }
        for &block in &record.last_moved {
            if self.get(&archived::object_name(self.link.cluster, block), 0..1)?.is_some() {
                return Ok(found);
            }
        }
        record
            .last_moved
            .first()
            .map_or(Ok(found), |&last| Err(WrongArchive::Incomplete(last).into()))
    }
}

/// The last `MOST` values that were read, oldest first, each with the time at which it expires.
#[derive(Debug)]
pub(super) struct Cache<K, V, const MOST: usize>(Mutex<VecDeque<(Instant, K, V)>>);

impl<K: PartialEq, V: Clone, const MOST: usize> Cache<K, V, MOST> {
    /// The value for `key`, which is read if it is not kept. No lock is held during the read.
    pub fn get_or_read(&self, now: Instant, key: K, read: impl FnOnce() -> Result<V>) -> Result<V> {
        let mut kept = self.0.lock();
        kept.retain(|(stale_at, ..)| now < *stale_at);
        if let Some((.., value)) = kept.iter().find(|(_, known, _)| *known == key) {
            return Ok(value.clone());
        }
        drop(kept);
        let value = read()?;
        let mut kept = self.0.lock();
        if kept.len() == MOST {
            kept.pop_front();
        }
        kept.push_back((now + CACHE_LIFETIME, key, value.clone()));
        Ok(value)
    }

    pub fn forget(&self, doomed: impl Fn(&K) -> bool) {
        self.0.lock().retain(|(_, key, _)| !doomed(key));
    }
}
