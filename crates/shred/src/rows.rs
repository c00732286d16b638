//! Buffers of whole payloads, which are aligned to the cache's lines and reused.
//!
//! An allocator tends to give large buffers back to the system, and faulting one in again costs more than coding it.
//! So the process keeps the latest that were dropped, whichever thread dropped them.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::coding::PAYLOAD_BYTES;

const CACHE_LINE: usize = 64;

/// Allocators reuse shorter buffers well.
const LEAST_KEPT_BYTES: usize = 64 << 10;

/// This much may always be kept unused: the data and parity of one block of 8 MB, whose sets are dropped together.
const MAX_IDLE_BYTES: usize = 16 << 20;

/// A fast stream drops more at once, so one byte may also be kept for this many that are in use.
const IN_USE_FOR_EACH_IDLE: usize = 3;

static IDLE: Mutex<Idle> = Mutex::new(Idle { buffers: VecDeque::new(), bytes: 0, bytes_in_use: 0 });

fn idle() -> MutexGuard<'static, Idle> {
    IDLE.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Default)]
struct Idle {
    /// The latest is last, and the likeliest to be in a cache.
    buffers: VecDeque<Box<[u8]>>,
    bytes: usize,
    bytes_in_use: usize,
}

impl Idle {
    fn take(&mut self, len: usize) -> Option<Box<[u8]>> {
        self.bytes_in_use += len;
        let Some(at) = self.buffers.iter().rposition(|buffer| buffer.len() == len) else {
            // A new buffer replaces an unused one, so there are never more than were once in use together.
            self.free_oldest();
            return None;
        };
        self.bytes -= len;
        self.buffers.remove(at)
    }

    fn keep(&mut self, buffer: Box<[u8]>) {
        self.bytes += buffer.len();
        self.bytes_in_use = self.bytes_in_use.saturating_sub(buffer.len());
        self.buffers.push_back(buffer);
        while self.bytes > MAX_IDLE_BYTES.max(self.bytes_in_use / IN_USE_FOR_EACH_IDLE) {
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
}

impl Rows {
    /// So many rows, which may hold the bytes of an earlier set.
    pub fn new(count: usize) -> Self {
        let len = count * PAYLOAD_BYTES + CACHE_LINE;
        let reused = if len >= LEAST_KEPT_BYTES { idle().take(len) } else { None };
        let buffer = reused.unwrap_or_else(|| vec![0; len].into());
        Self { start: buffer.as_ptr().addr().wrapping_neg() % CACHE_LINE, buffer }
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
            idle().keep(std::mem::take(&mut self.buffer));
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
        (0..5).for_each(|mark| idle.keep(vec![mark; len].into()));
        let marks = std::iter::from_fn(|| Some(idle.take(len)?[0]));
        assert_eq!((Vec::from_iter(marks), idle.bytes), (vec![4, 3, 2], 0));
    }

    #[test]
    fn more_is_kept_while_more_is_in_use() {
        let (mut idle, len) = (Idle::default(), MAX_IDLE_BYTES);
        (0..16).for_each(|_| assert_eq!(idle.take(len), None));
        (0..4).for_each(|_| idle.keep(vec![0; len].into()));
        assert_eq!(idle.buffers.len(), 4);
        (4..16).for_each(|_| idle.keep(vec![0; len].into()));
        assert_eq!(idle.buffers.len(), 1);
    }

    #[test]
    fn buffers_of_lengths_that_are_not_asked_for_again_do_not_pile_up() {
        let mut idle = Idle::default();
        for len in 1..100 {
            assert_eq!(idle.take(len), None);
            idle.keep(vec![0; len].into());
        }
        assert_eq!(idle.bytes, 99);
    }
}
