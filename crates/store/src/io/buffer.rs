//! Memory that is aligned for direct I/O.

use std::io;
use std::ops::{Deref, DerefMut, Range};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::io::disk::DiskFile;

/// The alignment that direct I/O requires of offsets, lengths and buffers.
pub const PAGE: usize = 4096;

/// The unit that a disk writes all or nothing.
pub const SECTOR: usize = 512;

/// The size of a [contiguous](Buffer::note_transfer) buffer.
pub const HUGE_PAGE: usize = 2 << 20;

/// From this size on, a transfer gains from a contiguous buffer.
const LARGE_TRANSFER: usize = 64 << 10;

/// A huge page can take 6 ms to get on a virtual machine, which is about what it saves on this many bytes.
const BYTES_WORTH_A_HUGE_PAGE: usize = 16 << 20;

/// Bytes that begin at a page of memory.
#[derive(Debug, Default)]
pub struct Buffer {
    memory: Vec<u8>,
    /// The first aligned byte of `memory`.
    start: usize,
    /// The bytes of its large transfers, until they are worth a huge page.
    carried: usize,
}

impl Buffer {
    /// Notes that `len` bytes went to or from the disk. Once enough have, the buffer's first 2 MiB become one huge page.
    /// Each transfer is then one piece of physical memory instead of hundreds, which can halve its cost.
    pub fn note_transfer(&mut self, len: usize) {
        if len >= LARGE_TRANSFER && !self.is_contiguous() {
            self.carried += len;
            if self.is_contiguous() {
                self.reallocate(self.len());
            }
        }
    }

    fn is_contiguous(&self) -> bool {
        self.carried >= BYTES_WORTH_A_HUGE_PAGE
    }

    pub fn copy_of(bytes: &[u8]) -> Self {
        let mut buffer = Self::default();
        buffer.push(bytes);
        buffer
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.reserve(bytes.len());
        self.memory.extend_from_slice(bytes);
    }

    /// Cuts the buffer to `len`, or pads it with zeros.
    pub fn resize(&mut self, len: usize) {
        self.reserve(len.saturating_sub(self.len()));
        self.memory.resize(self.start + len, 0);
    }

    /// This reallocates explicitly, because a vector that reallocated itself would lose its alignment.
    fn reserve(&mut self, more: usize) {
        if self.memory.len() + more > self.memory.capacity() {
            self.reallocate(2 * self.len() + more);
        }
    }

    fn reallocate(&mut self, capacity: usize) {
        let (page, mut memory) = match self.is_contiguous() {
            // Zeroed memory of this size is not touched, so the part before the huge page costs nothing.
            true => (HUGE_PAGE, vec![0; capacity.max(HUGE_PAGE) + HUGE_PAGE]),
            false => (PAGE, Vec::with_capacity(capacity + PAGE)),
        };
        let start = memory.as_ptr().addr().wrapping_neg() % page;
        if self.is_contiguous() {
            ask_for_huge_page(&mut memory[start..][..HUGE_PAGE]);
        }
        memory.resize(start, 0);
        memory.extend_from_slice(self);
        (self.memory, self.start) = (memory, start);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

/// Reads as much of `range`, which need not be aligned, as the file's whole pages have.
pub fn read(file: &dyn DiskFile, range: Range<u64>) -> io::Result<Bytes> {
    /// There are as many as have ever been in use at once, which is at most one for each thread.
    static SPARE: Mutex<Vec<Buffer>> = Mutex::new(Vec::new());
    let page = PAGE as u64;
    let (first, end) = (range.start / page * page, range.end.min(file.size()? / page * page));
    if end <= range.start {
        return Ok(Bytes::new());
    }
    let len = (end.next_multiple_of(page) - first) as usize;
    let fill = |buffer: &mut Buffer| {
        buffer.resize(len.max(buffer.len()));
        let mut read = || file.read_at(&mut buffer[..len], first);
        // A longer read that fails is repeated a page at a time. A page is given up only after a second try.
        read().or_else(|error| if len == PAGE { read() } else { Err(error) })?;
        Ok(Bytes::copy_from_slice(&buffer[(range.start - first) as usize..(end - first) as usize]))
    };
    if !(LARGE_TRANSFER..=HUGE_PAGE).contains(&len) {
        return fill(&mut Buffer::default());
    }
    let spare = SPARE.lock().pop();
    let mut buffer = spare.unwrap_or_default();
    buffer.note_transfer(len);
    let bytes = fill(&mut buffer);
    SPARE.lock().push(buffer);
    bytes
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper advises on memory that it did not map")]
fn ask_for_huge_page(memory: &mut [u8]) {
    // SAFETY: the memory is ours, and this advice changes none of its contents. It may be refused.
    unsafe { libc::madvise(memory.as_mut_ptr().cast(), memory.len(), libc::MADV_HUGEPAGE) };
}

#[cfg(not(target_os = "linux"))]
fn ask_for_huge_page(_: &mut [u8]) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_takes_a_huge_page_only_once_it_has_carried_enough_to_pay_for_it() {
        let bytes = vec![7; 1 << 20];
        let mut buffer = Buffer::copy_of(&bytes);
        (0..10_000).for_each(|_| buffer.note_transfer(PAGE));
        for _ in 0..16 {
            assert!(buffer.memory.capacity() < HUGE_PAGE);
            buffer.note_transfer(bytes.len());
        }
        assert!(buffer.as_ptr().addr().is_multiple_of(HUGE_PAGE) && *buffer == bytes);
    }
}
