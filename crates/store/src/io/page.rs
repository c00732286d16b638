//! Pages, the unit of all I/O, and records, the checksummed form of all metadata.
//!
//! A record fills whole pages and ends in a trailer, so it is found by looking backwards from the
//! end of its file. Nothing that is durable shares a page with a later write.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, Range};

use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use parking_lot::Mutex;

use crate::io::disk::DiskFile;

/// The alignment that direct I/O requires of offsets, lengths and buffers.
pub const PAGE: usize = 4096;

/// The unit that a disk writes all or nothing.
pub const SECTOR: usize = 512;

const HUGE_PAGE: usize = 2 << 20;

/// From this size on, a read is worth a [contiguous](Pages::contiguous) buffer.
const LARGE_READ: usize = 64 << 10;

/// The size of a record's trailer: the payload's length, the payload's checksum, and a checksum of
/// the length, by which a trailer is recognized.
const TRAILER: usize = 12;

/// `len` rounded up to a whole number of pages.
pub fn padded(len: usize) -> u64 {
    len.next_multiple_of(PAGE) as u64
}

/// The size on disk of a record whose payload is `len` bytes.
pub fn record_bytes(len: usize) -> u64 {
    padded(len + TRAILER)
}

/// The CRC-32C of some bytes.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// A value that is mixed into a record's checksum, so that a record copied from another folder or
/// position is not valid. A CRC has only 32 bits of state, so a salt can be guessed. A record that
/// shares a file with a peer's bytes therefore needs a MAC as well, which a manifest has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Salt(pub u64);

impl Salt {
    /// The salt for a record that is valid only at `place`, which is a slot or a page number.
    pub fn at(self, place: u64) -> Self {
        Self(self.0 ^ place)
    }

    /// Pads a payload with zeros and a checksum to `len` bytes. This is for what must fit in a
    /// sector, and so cannot be a record.
    pub fn seal(self, mut payload: Vec<u8>, len: usize) -> Vec<u8> {
        assert!(payload.len() + 4 <= len, "the payload leaves no room for its checksum");
        payload.resize(len - 4, 0);
        payload.extend(self.checksum(&payload).to_le_bytes());
        payload
    }

    /// The padded payload of what [`Self::seal`] made, if it passes its checksum.
    pub fn unseal(self, sealed: &[u8]) -> Option<&[u8]> {
        let (payload, sum) = sealed.split_last_chunk()?;
        (self.checksum(payload) == u32::from_le_bytes(*sum)).then_some(payload)
    }

    fn checksum(self, payload: &[u8]) -> u32 {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        digest.update(&self.0.to_le_bytes());
        digest.update(payload);
        digest.finalize() as u32
    }
}

/// A whole number of pages, aligned in memory.
#[derive(Debug, Default)]
pub struct Pages {
    buffer: Vec<u8>,
    /// The first aligned byte of the buffer.
    start: usize,
}

impl Pages {
    /// An empty buffer whose first 2 MiB are one huge page, if the system can provide one. Each
    /// transfer is then one piece of physical memory instead of hundreds, which can halve its cost.
    pub fn contiguous() -> Self {
        let mut buffer = vec![0; 2 * HUGE_PAGE];
        let start = buffer.as_ptr().addr().wrapping_neg() % HUGE_PAGE;
        ask_for_huge_page(&mut buffer[start..][..HUGE_PAGE]);
        buffer.truncate(start);
        Self { buffer, start }
    }

    /// Reads the pages that hold `len` bytes at `offset`, and gives those bytes.
    pub fn read(file: &dyn DiskFile, offset: u64, len: usize) -> io::Result<Bytes> {
        if len == 0 {
            return Ok(Bytes::new());
        }
        /// Reusable huge-page buffers. There are as many as have ever been in use at once, which is
        /// at most one for each thread.
        static READ_BUFFERS: Mutex<Vec<Pages>> = Mutex::new(Vec::new());
        if !(LARGE_READ..=HUGE_PAGE).contains(&len) {
            return Self::default().fill(file, offset, len).map(Bytes::copy_from_slice);
        }
        let spare = READ_BUFFERS.lock().pop();
        let mut buffer = spare.unwrap_or_else(Self::contiguous);
        let bytes = buffer.fill(file, offset, len).map(Bytes::copy_from_slice);
        READ_BUFFERS.lock().push(buffer);
        bytes
    }

    /// Like [`Self::read`], but reads into the start of this buffer, where the bytes are aligned
    /// for writing.
    pub fn fill(&mut self, file: &dyn DiskFile, offset: u64, len: usize) -> io::Result<&[u8]> {
        let whole = padded(len) as usize;
        let more = whole.saturating_sub(self.len());
        self.reserve(more);
        self.buffer.resize(self.buffer.len() + more, 0);
        file.read_at(&mut self.buffer[self.start..][..whole], offset)?;
        Ok(&self[..len])
    }

    /// Two copies of a record, so that damage to one copy loses nothing.
    pub fn twice(salt: Salt, payload: &[u8]) -> Self {
        let mut pages = Self::default();
        pages.push_record(salt, payload);
        pages.push_record(salt, payload);
        pages
    }

    /// Empties the buffer, and keeps its memory.
    pub fn clear(&mut self) {
        self.buffer.truncate(self.start);
    }

    /// Appends bytes, and zeros up to the end of their last page.
    pub fn push(&mut self, bytes: &[u8]) {
        self.push_parts(bytes, &[]);
    }

    /// Appends a record. The payload must not be empty.
    pub fn push_record(&mut self, salt: Salt, payload: &[u8]) {
        let len = (payload.len() as u32).to_le_bytes();
        let [sum, mark] = [payload, &len].map(|bytes| salt.checksum(bytes).to_le_bytes());
        self.push_parts(payload, [len, sum, mark].as_flattened());
    }

    fn push_parts(&mut self, front: &[u8], back: &[u8]) {
        let whole = padded(front.len() + back.len()) as usize;
        self.reserve(whole);
        let end = self.buffer.len() + whole;
        self.buffer.extend_from_slice(front);
        self.buffer.resize(end - back.len(), 0);
        self.buffer.extend_from_slice(back);
    }

    /// Makes room for `more` bytes. This reallocates explicitly, because a vector that reallocated
    /// itself would lose its alignment.
    fn reserve(&mut self, more: usize) {
        if self.buffer.len() + more > self.buffer.capacity() {
            let mut buffer: Vec<u8> = Vec::with_capacity(2 * self.len() + more + PAGE);
            let start = buffer.as_ptr().addr().wrapping_neg() % PAGE;
            buffer.resize(start, 0);
            buffer.extend_from_slice(self);
            *self = Self { buffer, start };
        }
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper advises on memory that it did not map")]
fn ask_for_huge_page(memory: &mut [u8]) {
    // SAFETY: the memory is ours, and this advice changes none of its contents. It may be refused.
    unsafe { libc::madvise(memory.as_mut_ptr().cast(), memory.len(), libc::MADV_HUGEPAGE) };
}

#[cfg(not(target_os = "linux"))]
fn ask_for_huge_page(_: &mut [u8]) {}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}

/// A record that passed its checksum.
pub struct Record {
    /// The record's contents.
    pub payload: Bytes,
    /// The range of its file that the record occupies.
    pub extent: Range<u64>,
}

/// The last record within `range` of a file that passes its checksum. Any other bytes are skipped.
/// A page that cannot be read is an error only if no record is found.
pub fn last_record(
    file: &dyn DiskFile,
    salt: Salt,
    range: Range<u64>,
) -> io::Result<Option<Record>> {
    let mut reader = PageReader::new(file);
    match reader.last_record(salt, range) {
        None => reader.allow_unreadable(0).map(|()| None),
        record => Ok(record),
    }
}

/// Reads a file so that a bad sector costs only its own page.
///
/// A page that cannot be read is given as zeros, and is noted. Its bytes may be sound, so the caller
/// must not take it for proof that something is absent or torn.
pub struct PageReader<'a> {
    file: &'a dyn DiskFile,
    /// The offsets of the pages that could not be read, and why.
    unreadable: BTreeMap<u64, io::Error>,
}

impl<'a> PageReader<'a> {
    pub fn new(file: &'a dyn DiskFile) -> Self {
        Self { file, unreadable: BTreeMap::new() }
    }

    /// Like [`Pages::read`]. If that fails, each page is tried twice by itself. Pages beyond the end
    /// of the file are zeros too, and are not noted.
    pub fn read(&mut self, offset: u64, len: usize) -> Bytes {
        Pages::read(self.file, offset, len).unwrap_or_else(|_| {
            let (mut bytes, mut buffer) = (vec![0; padded(len) as usize], Pages::default());
            for (page, offset) in bytes.chunks_mut(PAGE).zip((offset..).step_by(PAGE)) {
                let mut read = || buffer.fill(self.file, offset, PAGE).map(drop);
                match read().or_else(|_| read()) {
                    Ok(()) => page.copy_from_slice(&buffer),
                    Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                    Err(error) => _ = self.unreadable.insert(offset, error),
                }
            }
            Bytes::from(bytes).slice(..len)
        })
    }

    /// Whether the page at `offset` could not be read.
    pub fn has_failed_at(&self, offset: u64) -> bool {
        self.unreadable.contains_key(&offset)
    }

    /// Whether a page at or after `offset` could not be read.
    pub fn has_failed_from(&self, offset: u64) -> bool {
        self.unreadable.range(offset..).next().is_some()
    }

    /// Fails if more than so many pages could not be read.
    pub fn allow_unreadable(self, pages: usize) -> io::Result<()> {
        self.unreadable.into_values().nth(pages).map_or(Ok(()), Err)
    }

    /// Fails if two pages could not be read, of a file that an operator may remove at a price.
    pub fn allow_one_unreadable(self) -> io::Result<()> {
        let advice = "if that lasts, remove the file; docs/storage.md says what that costs";
        self.allow_unreadable(1).map_err(|it| io::Error::new(it.kind(), format!("{it}; {advice}")))
    }

    /// The last record within `range` that can be read and passes its checksum.
    pub fn last_record(&mut self, salt: Salt, range: Range<u64>) -> Option<Record> {
        let mut high = range.end - range.end % PAGE as u64;
        // The range nearly always ends in a record, so the first read is small. Larger reads follow
        // only when the search has to pass torn data.
        let mut window = 4 * PAGE as u64;
        while high > range.start {
            let low = high.saturating_sub(window).max(range.start);
            let pages = self.read(low, (high - low) as usize);
            for (index, page) in pages.chunks(PAGE).enumerate().rev() {
                let mut trailer = &page[PAGE - TRAILER..];
                let expected_mark = salt.checksum(&trailer[..4]);
                let [len, sum, mark] = [(); 3].map(|()| trailer.get_u32_le());
                let len = len as usize;
                let end = low + ((index + 1) * PAGE) as u64;
                if len == 0 || mark != expected_mark || record_bytes(len) > end - range.start {
                    continue;
                }
                let start = end - record_bytes(len);
                let payload = match start.checked_sub(low) {
                    Some(at) => pages.slice(at as usize..at as usize + len),
                    None => self.read(start, len),
                };
                if salt.checksum(&payload) == sum {
                    return Some(Record { payload, extent: start..end });
                }
            }
            (high, window) = (low, 64 * PAGE as u64);
        }
        None
    }

    /// Every record within `range` that can be read and passes its checksum, the last first.
    pub fn records(&mut self, salt: Salt, mut range: Range<u64>) -> Vec<Bytes> {
        let mut payloads = Vec::new();
        while let Some(record) = self.last_record(salt, range.clone()) {
            payloads.push(record.payload);
            range.end = record.extent.start;
        }
        payloads
    }
}
