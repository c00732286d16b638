//! The parts of objects that have lately been downloaded, or are about to be.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_protocol::ValidatorIndex;
use parking_lot::{Mutex, MutexGuard};

use crate::archive::object::{Manifests, ObjectId};
use crate::error::Result;

/// The most bytes that are kept. Parts that no peer awaits go first.
pub const KEPT_BYTES: u64 = 48 << 20;

/// A segment is downloaded for peers in aligned chunks of this size.
pub const CHUNK_BYTES: u64 = 1 << 20;

/// A peer repeats a refused request within 2.2 s and a round trip. For so long, no planned download pushes out
/// a part that has not been used up. So many peers share the downloads, and do not undo each other's.
const ASKS_AGAIN_WITHIN: Duration = Duration::from_millis(2500);

/// A peer asks at once for all that it lacks of a part, which may be a single set. So a part that nobody has read
/// again for this long is of no more use, and must not hold its peer's place.
const READS_ON_WITHIN: Duration = Duration::from_millis(300);

/// What is kept expires, so that it cannot hide damage in the archive.
const LIFETIME: Duration = Duration::from_secs(5);

/// A chunk of a segment, or a table of its manifests.
#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    pub object: ObjectId,
    pub range: Range<u64>,
}

impl Part {
    /// The chunks that have `range` of a segment.
    pub fn chunks(object: ObjectId, range: Range<u64>) -> impl Iterator<Item = Self> {
        let len = u64::from(object.len);
        let starts = range.start / CHUNK_BYTES * CHUNK_BYTES..range.end.min(len);
        let chunk = move |start| Self { object, range: start..len.min(start + CHUNK_BYTES) };
        starts.step_by(CHUNK_BYTES as usize).map(chunk)
    }

    pub fn is_table(&self) -> bool {
        self.range.start >= self.object.len.into()
    }

    fn len(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// A least weight bounds the number of parts.
    fn weight(&self) -> u64 {
        self.len().max(CHUNK_BYTES / 16)
    }
}

#[derive(Clone, Debug)]
pub enum Content {
    Chunk(Bytes),
    /// A damaged table has no manifests.
    Table(Arc<Manifests>),
}

#[derive(Debug, Default)]
pub struct Downloads {
    /// Oldest first.
    kept: Mutex<VecDeque<Entry>>,
    /// The peers that have lately wanted a place, and when each last did.
    askers: Mutex<BTreeMap<ValidatorIndex, Instant>>,
}

/// A part keeps its place as long as one of these exists, however slow the archive is.
#[derive(Debug)]
pub struct Reservation {
    _content: Arc<Mutex<Option<Content>>>,
}

#[derive(Debug)]
struct Entry {
    part: Part,
    /// When it was planned, and later when it came.
    since: Instant,
    /// The peer for which it was planned.
    peer: Option<ValidatorIndex>,
    /// How many of its bytes have been read, and when the last were.
    used: u64,
    read_at: Option<Instant>,
    /// This is locked during the download, so that there is only one however many want it.
    content: Arc<Mutex<Option<Content>>>,
}

impl Entry {
    fn note_read(&mut self, now: Instant, bytes: u64) {
        self.used += bytes;
        self.read_at = (bytes > 0).then_some(now).or(self.read_at);
    }

    /// Whether its download is queued or under way.
    fn is_coming(&self) -> bool {
        Arc::strong_count(&self.content) > 1
    }

    /// Records and padding take some of a chunk, so it is never read in full. Even then a lost answer may be asked for again.
    fn is_awaited(&self, now: Instant) -> bool {
        let is_used_up = self.used >= self.part.len() / 4 * 3;
        self.is_coming()
            || now < self.since + ASKS_AGAIN_WITHIN / if is_used_up { 12 } else { 1 }
                && self.read_at.is_none_or(|at| now < at + READS_ON_WITHIN)
    }
}

impl Downloads {
    /// Whether the part is here. This never waits for a download.
    pub fn has(&self, now: Instant, part: &Part) -> bool {
        self.take(now, part, 0).is_some()
    }

    /// Whether the part has a place, and so is here or is about to be.
    pub fn expects(&self, now: Instant, part: &Part) -> bool {
        self.fresh(now).iter().any(|entry| entry.part == *part)
    }

    /// The part if it is here, for a caller that reads so many `bytes` of it.
    pub fn take(&self, now: Instant, part: &Part, bytes: u64) -> Option<Content> {
        let mut kept = self.fresh(now);
        let entry = kept.iter_mut().find(|entry| entry.part == *part)?;
        let content = entry.content.try_lock()?.clone()?;
        entry.note_read(now, bytes);
        Some(content)
    }

    /// Like [`Self::take`], but makes the download or waits for it. No other part waits meanwhile.
    pub fn take_or_download(
        &self,
        clock: impl Fn() -> Instant,
        part: &Part,
        bytes: u64,
        download: impl FnOnce() -> Result<Content>,
    ) -> Result<Content> {
        let now = clock();
        let mut kept = self.fresh(now);
        let entry = Self::place(&mut kept, now, part);
        entry.note_read(now, bytes);
        let content = entry.content.clone();
        drop(kept);
        let mut content = content.lock();
        match &*content {
            Some(content) => Ok(content.clone()),
            None => {
                let came = content.insert(download()?).clone();
                let (mut kept, now) = (self.kept.lock(), clock());
                for entry in kept.iter_mut().filter(|entry| entry.part == *part) {
                    (entry.since, entry.read_at) = (now, entry.read_at.and(Some(now)));
                }
                Ok(came)
            }
        }
    }

    /// Makes a place for a part, unless that would leave more than `most_bytes` awaited, or `peer`
    /// has its equal share of that. If it has a place, returns the reservation of one that is new.
    pub fn reserve(
        &self,
        now: Instant,
        part: &Part,
        peer: ValidatorIndex,
        most_bytes: u64,
    ) -> Option<Option<Reservation>> {
        let mut kept = self.fresh(now);
        if kept.iter().any(|entry| entry.part == *part) {
            return Some(None);
        }
        let mut askers = self.askers.lock();
        askers.retain(|_, at| now < *at + ASKS_AGAIN_WITHIN);
        askers.insert(peer, now);
        let awaited = kept.iter().filter(|it| it.is_awaited(now));
        let all: u64 = awaited.clone().map(|it| it.part.weight()).sum();
        let own: u64 = awaited.filter(|it| it.peer == Some(peer)).map(|it| it.part.weight()).sum();
        let share = (most_bytes / askers.len() as u64).max(2 * CHUNK_BYTES);
        (all + part.weight() <= most_bytes && own + part.weight() <= share).then_some(())?;
        let entry = Self::place(&mut kept, now, part);
        entry.peer = Some(peer);
        Some(Some(Reservation { _content: entry.content.clone() }))
    }

    /// Has a part keep its place as if it had just come, since a query that needs it waits for another.
    pub fn renew(&self, now: Instant, part: &Part) {
        for entry in self.fresh(now).iter_mut().filter(|entry| entry.part == *part) {
            (entry.since, entry.used, entry.read_at) = (now, 0, None);
        }
    }

    /// Frees what has expired, which otherwise only the next read would do.
    pub fn sweep(&self, now: Instant) {
        drop(self.fresh(now));
    }

    fn fresh(&self, now: Instant) -> MutexGuard<'_, VecDeque<Entry>> {
        let mut kept = self.kept.lock();
        kept.retain(|entry| entry.is_coming() || now < entry.since + LIFETIME);
        kept
    }

    fn place<'a>(kept: &'a mut VecDeque<Entry>, now: Instant, part: &Part) -> &'a mut Entry {
        if let Some(known) = kept.iter().position(|entry| entry.part == *part) {
            return &mut kept[known];
        }
        let mut bytes = kept.iter().map(|entry| entry.part.weight()).sum::<u64>() + part.weight();
        kept.retain(|entry| {
            let stays = bytes <= KEPT_BYTES || entry.is_awaited(now);
            bytes -= if stays { 0 } else { entry.part.weight() };
            stays
        });
        while let Some(oldest) = kept.pop_front_if(|_| bytes > KEPT_BYTES) {
            bytes -= oldest.part.weight();
        }
        kept.push_back(Entry {
            part: part.clone(),
            since: now,
            peer: None,
            used: 0,
            read_at: None,
            content: Arc::default(),
        });
        kept.back_mut().expect("one has just been added")
    }
}
