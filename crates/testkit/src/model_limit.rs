//! A limit and an archive for a store in memory, under the real store's rules.

use std::time::Instant;

use kestrel_protocol::{Time, Write};
use kestrel_shred::BlockRef;
use kestrel_store::{DiskSpace, Limit};

/// Counts what a store takes, and says which writes it puts off.
#[derive(Clone, Debug)]
pub struct ModelLimit {
    rules: Limit,
    origin: Instant,
    /// What the store holds, without what has moved to the archive.
    pub local_bytes: u64,
    /// The most that it has held.
    pub peak_bytes: u64,
}

impl ModelLimit {
    /// What a block takes beyond its bytes, if it has a commit to itself.
    pub const BLOCK_OVERHEAD_BYTES: u64 = 3 * 4096;

    /// An empty store with a limit of so many bytes.
    pub fn new(limit_bytes: u64) -> Self {
        Self {
            rules: Limit::new(limit_bytes),
            origin: Instant::now(),
            local_bytes: 0,
            peak_bytes: 0,
        }
    }

    /// A store that is at that limit.
    pub fn reached(limit_bytes: u64) -> Self {
        Self { local_bytes: limit_bytes, ..Self::new(limit_bytes) }
    }

    /// Whether a store with this root takes this write.
    pub fn takes(&mut self, now: Time, root: Option<BlockRef>, write: &Write) -> bool {
        let Some(set) = write.set() else { return true };
        let bytes =
            set.data().len() as u64 + u64::from(set.header().last) * Self::BLOCK_OVERHEAD_BYTES;
        let is_history = root.is_some_and(|root| set.header().slot < root.slot);
        let is_taken = !matches!(write, Write::BulkSet(_))
            || self.rules.admits(
                self.origin + (now - Time(0)),
                self.local_bytes,
                bytes,
                is_history,
            );
        self.local_bytes += if is_taken { bytes } else { 0 };
        self.peak_bytes = self.peak_bytes.max(self.local_bytes);
        is_taken
    }

    /// Moves at most so many bytes to the archive.
    pub fn archive(&mut self, bytes: u64) {
        self.rules.note_moved(bytes.min(self.local_bytes));
        self.local_bytes = self.local_bytes.saturating_sub(bytes);
    }

    /// Has the archive fail from now on.
    pub fn fail_archive(&mut self) {
        self.rules.is_archive_failing = true;
    }

    /// Whether it does.
    pub fn is_archive_failing(&self) -> bool {
        self.rules.is_archive_failing
    }

    /// Says whether the disk itself is nearly full.
    pub fn set_disk_low(&mut self, is_low: bool) {
        self.rules.space = if is_low { DiskSpace::Low } else { DiskSpace::Ample };
    }
}
