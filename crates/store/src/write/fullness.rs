//! The guards of a disk that frees its past, whether it does so by an archive or by forgetting.
//!
//! Neither frees what is above the root. So that must leave room for the blocks by which the root moves on.
//! Each share is of the store's *room*: the part of the disk that other programs leave to it.

use std::cmp::Reverse;

use crate::archive::tally::size_of_segment;
use crate::format::folder::{Folder, SEGMENTS};
use crate::io::disk::Space;
use crate::state::State;

/// A segment is at most this share of its disk, since space comes back by whole segments.
pub const SEGMENT_SHARE: u64 = 16;

/// The smallest segment holds a few commits, so that the record of its removal does not fill one.
pub const SMALLEST_SEGMENT: u64 = 32 << 10;

/// Once a disk has been full, the witnesses that wait for a root may come to this share of it, or to so many bytes. Each
/// takes five times its size in the checkpoint and the reserve, and catching up needs room too.
const SHARE_FOR_WITNESSES: u64 = 32;
const LEAST_FOR_WITNESSES: u64 = 64 << 10;

/// Blocks that do not connect may take this share of a disk that forgets, and so may those that are being fetched. The rest
/// is for the final blocks up to the slot at which the engine next forgets.
const SHARE_FOR_ORPHANS: u64 = SEGMENT_SHARE;

/// A room of this size has the largest segments and the largest reserve, so it need not be measured more exactly.
const AMPLE_BYTES: u64 = 1 << 30;

/// At most so many of the latest segments are measured for it.
const MEASURED_SEGMENTS: usize = 256;

/// What the segments take and what is free. That is rounded up to the disk's size divided by a power of two, so that it
/// seldom changes, and a disk that the store has to itself counts whole.
pub fn measure_room(folder: &Folder, Space { total_bytes, free_bytes }: Space) -> u64 {
    let (enough, mut room) = (AMPLE_BYTES.min(total_bytes / 2 + 1), free_bytes);
    if room < enough {
        let Ok(mut numbers) = folder.numbers::<u32>(SEGMENTS) else { return total_bytes };
        numbers.sort_unstable_by_key(|&it| Reverse(it));
        for (count, number) in numbers.into_iter().enumerate() {
            if room >= enough || count == MEASURED_SEGMENTS {
                room = room.max(enough);
                break;
            }
            room += size_of_segment(folder, number).ok().flatten().unwrap_or(0);
        }
    }
    total_bytes >> (total_bytes / room.max(1)).max(1).ilog2()
}

/// How full the disk is and has been.
#[derive(Debug, Default)]
pub struct Fullness {
    /// The size of the whole disk, if that is known.
    pub disk_bytes: Option<u64>,
    /// The store's [room](measure_room) on it, if that has been measured.
    pub room_bytes: Option<u64>,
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

    /// The store's room, or else the size of the disk.
    pub fn room(&self) -> Option<u64> {
        self.disk_bytes.into_iter().chain(self.room_bytes).min()
    }

    pub fn for_orphans(&self) -> Option<u64> {
        self.room().map(|it| it / SHARE_FOR_ORPHANS)
    }

    /// Whether the forks that do not connect to a root have taken their share. Each counts with so many more bytes.
    pub fn have_orphans_their_share(&self, state: &State, overhead: u64) -> bool {
        let Some(share) = self.for_orphans() else { return false };
        state.fork_bytes + state.forks.len() as u64 * overhead >= share
            && state.orphans().map(|it| u64::from(it.len) + overhead).sum::<u64>() >= share
    }

    pub fn largest_segment(&self) -> u64 {
        self.room().map_or(u64::MAX, |it| SMALLEST_SEGMENT.max(it / SEGMENT_SHARE))
    }

    /// Whether another witness may join the entries that wait in the checkpoint.
    pub fn admits_witness(&self, state: &State) -> bool {
        let share = |disk: u64| LEAST_FOR_WITNESSES.max(disk / SHARE_FOR_WITNESSES);
        let disk = self.room().filter(|_| self.has_been_full);
        disk.is_none_or(|it| (state.index.bytes() as u64) < share(it))
    }

    /// Whether a write waits for the space of the last segment, which ends at this offset. A full disk takes no commit
    /// that would seal it.
    pub fn must_seal(&self, offset: u64) -> bool {
        self.is_starved && offset >= SMALLEST_SEGMENT
    }

    /// Whether a root should end a starved segment that ends at this offset. The reserve for final blocks is a full
    /// segment's worth. Of that, forks may keep the first part and the root the last, so it must have several.
    pub fn must_seal_after_root(&self, offset: u64) -> bool {
        self.must_seal(offset) && offset >= self.largest_segment() / 4
    }
}
