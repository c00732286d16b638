//! The scrub's first look at a segment, which reads it in chunks and keeps the latest.
//!
//! Small frames and blocks lie side by side, and a trip to the disk for each of their pages would cost more than all
//! that the node writes. A chunk may be out of date, so whatever seems wrong in one must be read again without this.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::error::Result;
use crate::format::segment::{Position, Source};
use crate::read::cache::Cache;
use crate::read::reader::Segments;
use crate::read::shared::Shared;

pub const CHUNK: u64 = 64 << 10;

/// The search for a folded frame's copy reads up to so many at once. A longer read goes to the folder.
const CHUNKS_AT_ONCE: u64 = 5;

/// The rounds through the blocks and through the pages each need that many, and a few more.
const KEPT_CHUNKS: usize = 16;

#[derive(Debug)]
pub struct Chunks {
    shared: Arc<Shared>,
    kept: Mutex<Cache<Position, Result<Bytes>>>,
    /// How much has been read from the folder.
    read_bytes: AtomicU64,
}

impl Chunks {
    pub fn new(shared: Arc<Shared>) -> Arc<Self> {
        let kept = Cache::new(KEPT_CHUNKS * CHUNK as usize).into();
        Arc::new(Self { shared, kept, read_bytes: 0.into() })
    }

    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Relaxed)
    }

    fn read_folder(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        let read = self.shared.folder.read_at(segment, range);
        read.inspect(|it| _ = self.read_bytes.fetch_add(it.len() as u64, Relaxed))
    }

    fn chunk(&self, at: Position) -> Result<Bytes> {
        let mut kept = self.kept.lock();
        kept.get(at).unwrap_or_else(|| {
            let read = self.read_folder(at.segment, at.range(CHUNK as usize));
            kept.insert(at, read.clone(), CHUNK as usize);
            read
        })
    }
}

impl Source for Chunks {
    fn read_at(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        let (start, end) = (range.start / CHUNK * CHUNK, range.end.next_multiple_of(CHUNK));
        // What is not durable may yet be given up, and another frame take its place.
        let synced = self.shared.head.lock().synced;
        let is_durable =
            u32::try_from(end).is_ok_and(|offset| Position { segment, offset } <= synced);
        if range.is_empty() || end - start > CHUNKS_AT_ONCE * CHUNK || !is_durable {
            return self.read_folder(segment, range);
        }
        let mut bytes = Vec::new();
        for offset in (start..end).step_by(CHUNK as usize) {
            let chunk = self.chunk(Position { segment, offset: offset as u32 })?;
            let within = |at: u64| (at.saturating_sub(offset) as usize).min(chunk.len());
            bytes.extend_from_slice(&chunk[within(range.start)..within(range.end)]);
        }
        Ok(bytes.into())
    }
}

impl Segments for Chunks {}
