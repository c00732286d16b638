//! A data folder's link to its archive: the calls to it, the check that it is the folder's own, and
//! what has lately been read from it.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_protocol::ValidatorIndex;
use kestrel_shred::{BlockRef, ClusterId, Slot};
use parking_lot::{Mutex, MutexGuard};

use crate::archive_id::{ArchiveId, WrongArchive};
use crate::error::{Error, Result};
use crate::format::archive_identity::archive_id;
use crate::format::archive_record::ArchiveRecord;
use crate::format::archived::{self, Headers};
use crate::io::archive::Archive;

/// The blocks whose headers are kept. Those of an 8 MB block take 13 kB.
const CACHED_HEADERS: u64 = 128;

/// A peer asks for a set at a time, from several blocks at once, so this many bytes of runs are kept.
const CACHED_RUN_BYTES: u64 = 32 << 20;

/// Reading ahead pushes nothing out that is younger than this, since its peer may not have come for it yet.
/// That also bounds what peers can have read ahead, to 56 MB a second.
const LEAST_STAY: Duration = Duration::from_millis(600);

/// What is kept expires, so that it cannot hide damage in the archive.
const CACHE_LIFETIME: Duration = Duration::from_secs(5);

/// The archive of a data folder, with its caches and its counts.
#[derive(Debug)]
pub struct ArchiveLink {
    archive: Arc<dyn Archive>,
    cluster: ClusterId,
    pub(super) headers: Cache<BlockRef, Arc<Headers>, CACHED_HEADERS>,
    /// Runs that have not been verified, by their block and their offset in its object.
    pub(super) runs: Cache<(BlockRef, u64), Bytes, CACHED_RUN_BYTES>,
    /// The rank of the peers for which blocks are read ahead, and until when it holds that off from lower ones.
    pub(super) favoured: Mutex<Option<(u8, Instant)>>,
    /// The oldest slot that each peer has lately lacked, and until when that counts. A new peer's entry
    /// sweeps the others, so there are no more than peers have asked within a few seconds.
    pub(super) oldest_lacking: Mutex<BTreeMap<ValidatorIndex, (Slot, Instant)>>,
    pub reads: AtomicU64,
    pub errors: AtomicU64,
    pub damaged: AtomicU64,
}

impl ArchiveLink {
    pub fn new(archive: Arc<dyn Archive>, cluster: ClusterId) -> Self {
        let (headers, runs) = (Cache(Mutex::default()), Cache(Mutex::default()));
        let (favoured, oldest_lacking, reads, errors, damaged) = Default::default();
        Self { archive, cluster, headers, runs, favoured, oldest_lacking, reads, errors, damaged }
    }

    /// Frees the runs that have expired, which otherwise only the next read would do.
    pub fn sweep(&self, now: Instant) {
        drop(self.runs.fresh(now));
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
        record.last_lists().try_for_each(|blocks| self.check_has_any(blocks)).map(|()| found)
    }

    fn check_has_any(&self, blocks: &[BlockRef]) -> Result<()> {
        for &block in blocks {
            if self.get(&archived::object_name(self.link.cluster, block), 0..1)?.is_some() {
                return Ok(());
            }
        }
        blocks.first().map_or(Ok(()), |&last| Err(WrongArchive::Incomplete(last).into()))
    }
}

/// What has lately been read or is being read, oldest first. The weights add up to at most `MOST`.
#[derive(Debug)]
pub(super) struct Cache<K, V, const MOST: u64>(Mutex<VecDeque<Entry<K, V>>>);

#[derive(Debug)]
struct Entry<K, V> {
    since: Instant,
    key: K,
    weight: u64,
    /// This is locked while the value is read, so that it is read once however many want it.
    value: Arc<Mutex<Option<V>>>,
}

impl<K: PartialEq, V: Clone, const MOST: u64> Cache<K, V, MOST> {
    /// The value for `key`, which is read if it is not kept. No other key waits for the read.
    pub fn get_or_read(
        &self,
        now: Instant,
        (key, weight): (K, u64),
        read: impl FnOnce() -> Result<V>,
    ) -> Result<V> {
        let mut kept = self.fresh(now);
        let known = kept.iter().find(|entry| entry.key == key).map(|entry| entry.value.clone());
        let value = known.unwrap_or_else(|| {
            let excess = Self::in_the_way(&kept, weight);
            kept.drain(..excess);
            let value = Arc::<Mutex<_>>::default();
            kept.push_back(Entry { since: now, key, weight, value: value.clone() });
            value
        });
        drop(kept);
        let mut value = value.lock();
        match &*value {
            Some(value) => Ok(value.clone()),
            None => Ok(value.insert(read()?).clone()),
        }
    }

    /// The value for `key`, if it is here. This never waits for a read.
    pub fn get(&self, now: Instant, key: K) -> Option<V> {
        self.fresh(now).iter().find(|entry| entry.key == key)?.value.try_lock()?.clone()
    }

    /// Makes a place for a value that is going to be read ahead. Returns `false` if it has one, or if
    /// that would end another's [`LEAST_STAY`].
    pub fn reserve(&self, now: Instant, (key, weight): (K, u64)) -> bool {
        let mut kept = self.fresh(now);
        let excess = Self::in_the_way(&kept, weight);
        if kept.iter().any(|entry| entry.key == key)
            || kept.range(..excess).any(|entry| now < entry.since + LEAST_STAY)
        {
            return false;
        }
        kept.drain(..excess);
        kept.push_back(Entry { since: now, key, weight, value: Arc::default() });
        true
    }

    pub fn forget(&self, doomed: impl Fn(&K) -> bool) {
        self.0.lock().retain(|entry| !doomed(&entry.key));
    }

    fn fresh(&self, now: Instant) -> MutexGuard<'_, VecDeque<Entry<K, V>>> {
        let mut kept = self.0.lock();
        kept.retain(|entry| now < entry.since + CACHE_LIFETIME);
        kept
    }

    /// How many of the oldest entries must go to make room for `weight`.
    fn in_the_way(kept: &VecDeque<Entry<K, V>>, mut weight: u64) -> usize {
        let staying = kept.iter().rev().take_while(|entry| {
            weight += entry.weight;
            weight <= MOST
        });
        kept.len() - staying.count()
    }
}
