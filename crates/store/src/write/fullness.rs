//! The guards of a disk that frees its past, whether it does so by an archive or by forgetting.
//!
//! Neither frees what is above the root. So that must leave room for the blocks by which the root moves on.

use crate::state::State;

/// A segment is at most this share of its disk, since space comes back by whole segments.
pub const SEGMENT_SHARE: u64 = 16;

/// The smallest segment holds a few commits, so that the record of its removal does not fill one.
pub const SMALLEST_SEGMENT: u64 = 32 << 10;

/// Once a disk has been full, the witnesses that wait for a root may come to this share of it, or to so many bytes. Each
/// takes five times its size in the checkpoint and the reserve, and catching up needs room too.
const SHARE_FOR_WITNESSES: u64 = 32;
const LEAST_FOR_WITNESSES: u64 = 64 << 10;

/// How full the disk is and has been.
#[derive(Debug, Default)]
pub struct Fullness {
    /// The size of the whole disk, if that is known.
    pub disk_bytes: Option<u64>,
    /// Whether it has refused a write for want of space since it was last freed, and whether it ever has.
    is_starved: bool,
    has_been_full: bool,
}

impl Fullness {
    pub fn note_full(&mut self) {
        (self.is_starved, self.has_been_full) = (true, true);
    }

    pub fn note_freed(&mut self) {
        self.is_starved = false;
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    pub fn largest_segment(&self) -> u64 {
        self.disk_bytes.map_or(u64::MAX, |it| SMALLEST_SEGMENT.max(it / SEGMENT_SHARE))
    }

    /// Whether another witness may join the entries that wait in the checkpoint.
    pub fn admits_witness(&self, state: &State) -> bool {
        let share = |disk: u64| LEAST_FOR_WITNESSES.max(disk / SHARE_FOR_WITNESSES);
        let disk = self.disk_bytes.filter(|_| self.has_been_full);
        disk.is_none_or(|it| (state.index.bytes() as u64) < share(it))
    }

    /// Whether a write waits for the space of the last segment, which ends at this offset. A full disk takes no commit
    /// that would seal it.
    pub fn must_seal(&self, offset: u64) -> bool {
        self.is_starved && offset >= SMALLEST_SEGMENT
    }
}
