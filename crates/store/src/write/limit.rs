//! The limit on a folder's segments: when they must move to the archive, and whether a bulk write gets room.
//!
//! Segments start to move once less than the *headroom* is free. Bulk writes may take three quarters of that,
//! and so follow the archive's pace. The last quarter is for live writes, which the limit never refuses.
//! While the archive fails, no move makes up for those, so they are left room for a few blocks, up to a quarter of the limit.

use std::time::{Duration, Instant};

use crate::write::fullness::{SEGMENT_SHARE, SMALLEST_SEGMENT};

/// A segment is this share of the limit, and so is the least headroom.
const SHARE: u64 = SEGMENT_SHARE;

/// The largest segment bounds the memory of a move.
const SEGMENT_BYTES: [u64; 2] = [SMALLEST_SEGMENT, 8 << 20];

/// While bulk writes wait, room is made for this many segments at once, since each move takes several calls.
const SEGMENTS_FOR_BULK: u64 = SHARE / 2;

/// The witnesses of the sets that repair asks for at once take about this much, which bulk sets leave to them.
const WITNESS_BYTES: u64 = 1 << 20;

/// Catching up matters more than the limit, and passes it once nothing has moved for this long. It waits only the
/// shorter time if the archive fails and live writes have broken the limit already.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
const WAIT_IF_BROKEN: Duration = Duration::from_secs(2);

/// How much space a disk has left, whatever the limit is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskSpace {
    /// Only the limit counts.
    #[default]
    Ample,
    /// Segments move although the limit has room for them.
    Short,
    /// Besides, bulk writes get only a part of the space that those moves free.
    Low,
}

/// The rules of a store's limit, apart from any disk, so that a store in memory can follow them too.
#[derive(Clone, Debug, Default)]
pub struct Limit {
    bytes: u64,
    /// How much of the limit should be free, which is a few of the largest blocks.
    pub headroom_bytes: u64,
    /// The size of the whole disk, if that is known.
    pub disk_bytes: Option<u64>,
    /// What the disk itself has left.
    pub space: DiskSpace,
    /// Whether the last attempt to move has failed.
    pub is_archive_failing: bool,
    /// What the damaged segments take, which stay in the folder until their blocks have been mended.
    pub(crate) damaged_bytes: u64,
    /// What the sealed segments took when the disk last refused a write for want of space.
    ran_out_at: Option<u64>,
    /// What the segments before `counted_to` take.
    sealed_bytes: u64,
    counted_to: u32,
    /// What bulk writes may take although there is no room. It may be overdrawn by one write.
    credit: i64,
    /// Since when bulk writes have waited, with no move.
    waiting_since: Option<Instant>,
    /// The room that the latest of them needs.
    awaited_bytes: u64,
}

impl Limit {
    /// A limit of so many bytes.
    pub fn new(bytes: u64) -> Self {
        // Until the segments have been counted, they are taken to fill it.
        Self { bytes, sealed_bytes: bytes, ..Self::default() }
    }

    /// Whether a bulk write of `len` bytes gets room in a store that holds `local_bytes`. One that `is_history`
    /// is of a slot before the root, and waits however long that takes.
    pub fn admits(&mut self, now: Instant, local_bytes: u64, len: u64, is_history: bool) -> bool {
        let is_low = self.space == DiskSpace::Low;
        let room = if is_low { 0 } else { self.room_for_bulk() };
        // Neither the last segment nor a damaged one can move, so waiting would not make room.
        let is_none_movable = local_bytes <= self.damaged_bytes + self.segment_bytes()
            || (self.sealed_bytes <= self.damaged_bytes && self.counted_to > 0 && !is_low);
        if local_bytes.saturating_add(len) <= room || is_none_movable {
            (self.credit, self.waiting_since) = (0, None);
            return true;
        } else if self.credit > 0 && (is_low || local_bytes > self.bytes) {
            self.credit -= len as i64;
            return true;
        }
        self.awaited_bytes = len;
        let is_broken = self.is_archive_failing && local_bytes > self.bytes;
        let wait = if is_broken { WAIT_IF_BROKEN } else { LONGEST_WAIT };
        now >= *self.waiting_since.get_or_insert(now) + wait && !is_low && !is_history
    }

    /// The same for a bulk witness, if `shown` of those bytes are of entries that wait for a commit. It may take half of
    /// what bulk sets leave to witnesses, and never waits for an archive that fails. Beyond that a commit takes at most a
    /// segment of them, since none can move before it.
    pub(crate) fn admits_bulk_witness(
        &mut self,
        now: Instant,
        local_bytes: u64,
        shown: u64,
        len: u64,
    ) -> bool {
        local_bytes.saturating_add(len) <= self.room_for_bulk() + self.for_witnesses() / 2
            || self.is_archive_failing
            || (shown < self.segment_bytes() && self.admits(now, local_bytes, len, false))
    }

    /// Notes that so many bytes have moved to the archive. If live writes keep the store over its limit, bulk
    /// writes still get half of that, and so never stop.
    pub fn note_moved(&mut self, bytes: u64) {
        self.sealed_bytes = self.sealed_bytes.saturating_sub(bytes);
        let most = bytes.max(SEGMENTS_FOR_BULK * self.segment_bytes()) / 2;
        if self.waiting_since.is_some() || self.credit > 0 {
            self.credit = (self.credit + (bytes / 2) as i64).min(most as i64);
        }
        self.waiting_since = None;
    }

    /// Whether the oldest segment must move. One that `is_recent` has the root or a fork, which peers and
    /// the client will soon read, so a few blocks' worth of those stay as far as the limit allows.
    pub(crate) fn must_move(&self, local_bytes: u64, is_recent: bool) -> bool {
        let kept = if self.space != DiskSpace::Ample {
            0
        } else if self.waiting_since.is_some() {
            let freed = self.headroom().max(SEGMENTS_FOR_BULK * self.segment_bytes());
            self.bytes
                .saturating_sub(freed)
                .min(self.room_for_bulk().saturating_sub(self.awaited_bytes))
        } else {
            let for_recent = if is_recent { self.headroom_bytes.min(self.bytes) } else { 0 };
            for_recent.max(self.bytes - self.headroom())
        };
        local_bytes > self.ran_out_at.map_or(kept, |bytes| kept.min(bytes / 2))
    }

    pub(crate) fn segment_bytes(&self) -> u64 {
        (self.bytes.min(self.disk_bytes.unwrap_or(u64::MAX)) / SHARE)
            .clamp(SEGMENT_BYTES[0], SEGMENT_BYTES[1])
    }

    /// Takes a count of the segments before this one, unless another has been sealed meanwhile.
    pub(crate) fn note_count(&mut self, bytes: u64, before: u32) {
        if before >= self.counted_to {
            (self.sealed_bytes, self.counted_to) = (bytes, before);
        }
    }

    pub(crate) fn note_disk_space(&mut self, total_bytes: u64, space: DiskSpace) {
        (self.disk_bytes, self.space) = (Some(total_bytes), space);
        if space == DiskSpace::Ample {
            self.ran_out_at = None;
        }
    }

    pub(crate) fn note_full_disk(&mut self) {
        self.ran_out_at = Some(self.sealed_bytes);
    }

    /// Whether a bulk write waits for the space of the last segment, which ends at this offset, if no other can move.
    pub(crate) fn must_seal(&self, offset: u64) -> bool {
        let is_awaited = self.space == DiskSpace::Low && self.waiting_since.is_some();
        is_awaited && offset > self.segment_bytes() / 2
    }

    pub(crate) fn note_seal(&mut self, segment: u32, bytes: u64) {
        self.note_count(self.sealed_bytes.saturating_add(bytes), segment + 1);
    }

    /// What the segments take, if the last one ends at this offset.
    pub(crate) fn local_bytes(&self, offset: u64) -> u64 {
        self.sealed_bytes.saturating_add(offset)
    }

    fn room_for_bulk(&self) -> u64 {
        let for_outage = if self.is_archive_failing { self.headroom_bytes } else { 0 };
        let for_live = (self.headroom() / 4).max(for_outage.min(self.bytes / 4));
        self.bytes - for_live.max(self.for_witnesses())
    }

    fn for_witnesses(&self) -> u64 {
        WITNESS_BYTES.min(self.bytes / 3)
    }

    fn headroom(&self) -> u64 {
        self.headroom_bytes.clamp(self.bytes / SHARE, self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    // Bug 1286.
    #[test]
    fn bulk_writes_leave_room_for_a_few_live_blocks_while_the_archive_fails() {
        let admits = |is_archive_failing, local_bytes| {
            let limit = Limit::new(160_000_000);
            let mut limit = Limit { headroom_bytes: 32_000_000, is_archive_failing, ..limit };
            limit.admits(Instant::now(), local_bytes, 100_000, false)
        };
        assert!(admits(false, 150_000_000) && admits(true, 127_000_000));
        assert!(!admits(true, 128_000_000));
    }

    // Bug 1362.
    #[test]
    fn a_bulk_write_does_not_wait_for_a_last_segment_that_one_large_set_has_overfilled() {
        let mut limit = Limit::new(400_000);
        for (sealed_bytes, is_admitted) in [(0, true), (24_000, false)] {
            limit.note_count(sealed_bytes, 7);
            assert_eq!(limit.admits(Instant::now(), 156_000, 132_000, true), is_admitted);
        }
    }

    // Bug 1640.
    #[test]
    fn a_nearly_full_disk_seals_the_last_segment_if_a_bulk_write_waits_for_it() {
        for offset in (0..200_000).step_by(4096) {
            let mut limit = Limit { space: DiskSpace::Low, ..Limit::new(2_000_000) };
            limit.note_count(0, 7);
            let with_next_frame = offset + 2 * 4096;
            let is_admitted = limit.admits(Instant::now(), with_next_frame, 100_000, true);
            assert_ne!(is_admitted, limit.must_seal(offset), "at {offset}");
        }
    }

    // Bug 726.
    #[test]
    fn segments_move_for_as_long_as_a_bulk_write_is_put_off() {
        for len in [20_000, 150_000, 600_000] {
            for local_bytes in (0..600_000).step_by(10_000) {
                let mut limit = Limit::new(580_000);
                let is_admitted = limit.admits(Instant::now(), local_bytes, len, true);
                assert!(
                    is_admitted || limit.must_move(local_bytes, false),
                    "{len} at {local_bytes}"
                );
            }
        }
    }
}
