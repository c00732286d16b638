//! Buffers of whole payloads, which are aligned to the cache's lines and reused.
//!
//! An allocator tends to give large buffers back to the system, and faulting one in again costs more than coding it.
//! So the process keeps the latest that were dropped, whichever thread dropped them.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::coding::PAYLOAD_BYTES;
use crate::prefetch::CACHE_LINE;

/// Allocators reuse shorter buffers well.
const LEAST_KEPT_BYTES: usize = 64 << 10;

/// This much may always be kept unused: the data and parity of one block of 8 MB, whose sets are dropped together.
const MAX_IDLE_BYTES: usize = 16 << 20;

/// [`stock_buffer`] keeps at most this much ready.
const MOST_STOCKED_BYTES: usize = 4 << 20;

static IDLE: Mutex<Idle> = Mutex::new(Idle {
    buffers: VecDeque::new(),
    bytes: 0,
    parity_bytes: 0,
    lacked_bytes: 0,
    longest: 0,
});

/// Has the system back one more buffer for a set, if too few are ready for a block like those before.
///
/// It is for the idle time of a process that keeps its blocks. That gets no buffers back until its memory is full, and each
/// block would wait for fresh pages.
pub fn stock_buffer() {
    let Some(len) = idle().shortage() else { return };
    // Zeros would leave the pages untouched.
    let buffer = vec![1; len].into();
    idle().keep(buffer, false);
}

fn idle() -> MutexGuard<'static, Idle> {
    IDLE.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Default)]
struct Idle {
    /// The latest is last, and the likeliest to be in a cache.
    buffers: VecDeque<Box<[u8]>>,
    bytes: usize,
    /// The parity that is in use. Only sets in flight have any, so it grows with the stream's rate, and not with the
    /// blocks that a client keeps. The blocks of near and far leaders overlap, which makes it
    /// swing widely. So twice as much may be kept unused.
    parity_bytes: usize,
    /// How much has ever been asked for in vain, and the longest such buffer.
    lacked_bytes: usize,
    longest: usize,
}

impl Idle {
    /// The length of a buffer that is worth making ahead of time.
    fn shortage(&self) -> Option<usize> {
        (self.bytes < self.lacked_bytes.min(MOST_STOCKED_BYTES)).then_some(self.longest)
    }

    fn take(&mut self, len: usize, is_parity: bool) -> Option<Box<[u8]>> {
        self.parity_bytes += len * usize::from(is_parity);
        let Some(at) = self.buffers.iter().rposition(|buffer| buffer.len() == len) else {
            // A new buffer replaces an unused one, so there are never more than were once in use together.
            self.free_oldest();
            (self.lacked_bytes, self.longest) =
                (self.lacked_bytes.saturating_add(len), self.longest.max(len));
            return None;
        };
        self.bytes -= len;
        self.buffers.remove(at)
    }

    fn keep(&mut self, buffer: Box<[u8]>, was_parity: bool) {
        self.bytes += buffer.len();
        self.parity_bytes -= buffer.len() * usize::from(was_parity);
        self.buffers.push_back(buffer);
        while self.bytes > MAX_IDLE_BYTES.max(2 * self.parity_bytes) {
            self.free_oldest();
        }
    }

    fn free_oldest(&mut self) {
        self.bytes -= self.buffers.pop_front().map_or(0, |oldest| oldest.len());
    }
}

/// Some payloads, end to end.
pub(crate) struct Rows {
    /// It is one cache line longer than the rows, which begin at `start`.
    buffer: Box<[u8]>,
    start: usize,
    is_parity: bool,
}

impl Rows {
    /// So many rows for data, which may hold the bytes of an earlier set.
    pub fn new(count: usize) -> Self {
        Self::take(count, false)
    }

    /// The same for parity.
    pub fn for_parity(count: usize) -> Self {
        Self::take(count, true)
    }

    fn take(count: usize, is_parity: bool) -> Self {
        let len = count * PAYLOAD_BYTES + CACHE_LINE;
        let reused = if len >= LEAST_KEPT_BYTES { idle().take(len, is_parity) } else { None };
        let buffer = reused.unwrap_or_else(|| vec![0; len].into());
        Self { start: buffer.as_ptr().addr().wrapping_neg() % CACHE_LINE, buffer, is_parity }
    }
}

impl AsRef<[u8]> for Rows {
    fn as_ref(&self) -> &[u8] {
        &self.buffer[self.start..][..self.buffer.len() - CACHE_LINE]
    }
}

impl AsMut<[u8]> for Rows {
    fn as_mut(&mut self) -> &mut [u8] {
        let len = self.buffer.len() - CACHE_LINE;
        &mut self.buffer[self.start..][..len]
    }
}

impl Drop for Rows {
    fn drop(&mut self) {
        if self.buffer.len() >= LEAST_KEPT_BYTES {
            idle().keep(std::mem::take(&mut self.buffer), self.is_parity);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_begin_at_a_cache_line() {
        for count in 1..=128 {
            let rows = Rows::new(count);
            assert_eq!(rows.as_ref().len(), count * PAYLOAD_BYTES);
            assert_eq!(rows.as_ref().as_ptr().addr() % CACHE_LINE, 0);
        }
    }

    #[test]
    fn only_the_latest_buffers_are_kept_and_the_last_is_used_first() {
        let (mut idle, len) = (Idle::default(), MAX_IDLE_BYTES / 3);
        (0..5).for_each(|mark| idle.keep(vec![mark; len].into(), false));
        let marks = std::iter::from_fn(|| Some(idle.take(len, false)?[0]));
        assert_eq!((Vec::from_iter(marks), idle.bytes), (vec![4, 3, 2], 0));
    }

    #[test]
    fn blocks_that_are_kept_find_their_buffers_stocked_after_the_first() {
        let (mut idle, len) = (Idle::default(), 128 << 10);
        let found = Vec::from_iter([8, 8, 8, 64, 64].map(|sets| {
            while let Some(len) = idle.shortage() {
                idle.keep(vec![0; len].into(), false);
            }
            (0..sets).filter_map(|_| idle.take(len, false)).count()
        }));
        assert_eq!(found, [0, 8, 8, 8, MOST_STOCKED_BYTES / len]);
    }

    #[test]
    fn more_is_kept_while_more_is_in_use() {
        let (mut idle, len) = (Idle::default(), MAX_IDLE_BYTES);
        (0..16).for_each(|_| assert_eq!(idle.take(len, true), None));
        (0..10).for_each(|_| idle.keep(vec![0; len].into(), true));
        assert_eq!(idle.buffers.len(), 10);
        (10..16).for_each(|_| idle.keep(vec![0; len].into(), true));
        assert_eq!(idle.buffers.len(), 1);
    }

    #[test]
    fn the_blocks_that_stay_in_memory_do_not_keep_the_buffers_of_a_burst() {
        let _blocks = Vec::from_iter((0..2048).map(|_| Rows::new(128)));
        drop(Vec::from_iter((0..1024).map(|_| Rows::for_parity(128))));
        let kept = idle().bytes;
        assert!(kept <= MAX_IDLE_BYTES, "{kept} bytes are kept");
    }

    #[test]
    fn buffers_of_lengths_that_are_not_asked_for_again_do_not_pile_up() {
        let mut idle = Idle::default();
        for len in 1..100 {
            assert_eq!(idle.take(len, false), None);
            idle.keep(vec![0; len].into(), false);
        }
        assert_eq!(idle.bytes, 99);
    }
}
