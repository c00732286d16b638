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

/// The size of a [contiguous](Buffer::contiguous) buffer.
pub const HUGE_PAGE: usize = 2 << 20;

/// From this size on, a read is worth a contiguous buffer.
const LARGE_READ: usize = 64 << 10;

/// Bytes that begin at a page of memory.
#[derive(Debug, Default)]
pub struct Buffer {
    memory: Vec<u8>,
    /// The first aligned byte of `memory`.
    start: usize,
}

impl Buffer {
    /// An empty buffer whose first 2 MiB are one huge page, if the system can provide one. Each
    /// transfer is then one piece of physical memory instead of hundreds, which can halve its cost.
    pub fn contiguous() -> Self {
        let mut memory = vec![0; 2 * HUGE_PAGE];
        let start = memory.as_ptr().addr().wrapping_neg() % HUGE_PAGE;
        ask_for_huge_page(&mut memory[start..][..HUGE_PAGE]);
        memory.truncate(start);
        Self { memory, start }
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
            let wanted = 2 * self.len() + more;
            let mut grown = if (HUGE_PAGE / 4..HUGE_PAGE).contains(&wanted) {
                Self::contiguous()
            } else {
                let mut memory: Vec<u8> = Vec::with_capacity(wanted + PAGE);
                memory.resize(memory.as_ptr().addr().wrapping_neg() % PAGE, 0);
                Self { start: memory.len(), memory }
            };
            grown.memory.extend_from_slice(self);
            *self = grown;
        }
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
    static CONTIGUOUS: Mutex<Vec<Buffer>> = Mutex::new(Vec::new());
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
    if !(LARGE_READ..=HUGE_PAGE).contains(&len) {
        return fill(&mut Buffer::default());
    }
    let spare = CONTIGUOUS.lock().pop();
    let mut buffer = spare.unwrap_or_else(Buffer::contiguous);
    let bytes = fill(&mut buffer);
    CONTIGUOUS.lock().push(buffer);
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
