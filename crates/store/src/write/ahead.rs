//! How much of the segment is prepared for the commits that are to come.
//!
//! A sync must also save the file's length if that has grown, and its extents if space has been written for the first
//! time. For a small commit that takes as long as all the rest. So the space of many, a *stretch*, is allocated at once
//! and written with zeros. Their syncs then save nothing but their own pages.

use std::ops::Range;

use crate::io::buffer::PAGE;

/// A stretch has at most this size, since a commit may have to wait while it is written.
const MOST_BYTES: u64 = 1 << 20;

/// It is also at most these shares of a segment, and of all that has been committed. So a small folder stays small.
const SHARE_OF_SEGMENT: u64 = 16;
const SHARE_OF_COMMITTED: u64 = 32;

/// It is worth allocating if it lasts for so many commits, and worth writing twice if it lasts for so many.
const COMMITS_TO_ALLOCATE: u64 = 2;
const COMMITS_TO_WRITE: u64 = 6;

/// The usual size of a commit follows about so many of the latest.
const COMMITS_IN_MIND: u64 = 8;

/// A commit that has come to this size is expected to double, but to grow by no more than the second.
const LARGE_COMMIT: u64 = 512 << 10;
const MOST_GROWTH: u64 = 8 << 20;

#[derive(Default)]
pub struct Ahead {
    /// The size at which a segment is sealed.
    pub segment_bytes: u64,
    /// The offset up to which zeros have been written.
    written: u64,
    /// The bytes of all commits since the start, and those of a usual one.
    committed: u64,
    usual: u64,
}

impl Ahead {
    pub fn note_commit(&mut self, bytes: u64) {
        self.committed += bytes;
        self.usual = (self.usual * (COMMITS_IN_MIND - 1) + bytes) / COMMITS_IN_MIND;
    }

    pub fn note_new_segment(&mut self) {
        self.written = 0;
    }

    /// The size of a stretch, or 0 unless it lasts for so many `commits`.
    fn stretch(&self, commits: u64) -> u64 {
        let bytes = MOST_BYTES
            .min(self.segment_bytes / SHARE_OF_SEGMENT)
            .min(self.committed / SHARE_OF_COMMITTED);
        if bytes >= commits * self.usual { bytes } else { 0 }
    }

    /// How much more to allocate than is needed, in a commit that has so many bytes so far.
    pub fn to_allocate(&self, so_far: u64) -> u64 {
        // A call to the file system for each set of a large commit would take as long as writing them.
        let growth = if so_far >= LARGE_COMMIT { so_far.min(MOST_GROWTH) } else { 0 };
        growth.max(self.stretch(COMMITS_TO_ALLOCATE))
    }

    /// Which part of the segment's `free` space is to be written now, if any.
    pub fn take_due(&mut self, free: Range<u64>) -> Option<Range<u64>> {
        let end =
            (free.start + self.stretch(COMMITS_TO_WRITE)).min(free.end).min(self.segment_bytes);
        let zeros = self.written.max(free.start)..end / PAGE as u64 * PAGE as u64;
        let is_due = self.written < free.start + 2 * self.usual && !zeros.is_empty();
        is_due.then_some(zeros).inspect(|zeros| self.written = zeros.end)
    }
}
