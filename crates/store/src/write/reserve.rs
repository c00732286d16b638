//! Space that is set aside, so that a full disk can be freed.
//!
//! Freeing a disk takes space first: for the next finalized block or the start's parent, for the pages
//! of the chain, for the witnesses of what is pruned, and for the copy that takes a rival out of a file.
//! Only those writes may take space from the reserve. New blocks and proofs are refused until it has
//! been given back. The copy comes last, and is the one that frees space, so the writes before it leave
//! it its share.
//!
//! The reserve is a file whose contents mean nothing, so no crash or damage can harm it. It is no
//! larger than the blocks above the root have ever been, since only those can need it to be freed.
//! A few empty files beside it do the same for a disk that runs out of inodes.

use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::path::PathBuf;

use kestrel_protocol::BLOCK_OVERHEAD_BYTES;

use crate::error::{At, Error, Result};
use crate::format::folder::RESERVE;
use crate::io::files::Files;
use crate::io::page::{self, PAGE, Pages};
use crate::read::index::Index;

/// The reserve holds the next block, a copy of it without its rivals, and the root, which cannot
/// move to an archive until that block has taken its place.
const RESERVED_BLOCKS: u64 = 3;

/// The file grows and shrinks by this much at a time.
const STEP_BYTES: u64 = 1 << 20;

/// The empty files hold the inodes for the next block's file, a new bucket's directories, and a copy.
const EMPTY_FILES: usize = 8;

#[derive(Debug)]
pub struct Reserve {
    path: PathBuf,
    /// The size that the largest blocks call for.
    most_bytes: u64,
    /// The size that the file should have now.
    wanted_bytes: u64,
    /// Whether it is known to have that size.
    is_whole: bool,
    /// How much of the file the present write may not take.
    kept_bytes: u64,
}

impl Reserve {
    pub fn new(index: &Index) -> Self {
        let path = index.folder.path.join(RESERVE);
        Self { path, most_bytes: 0, wanted_bytes: 0, is_whole: true, kept_bytes: 0 }
    }

    /// Lets the reserve grow to suit blocks of this size.
    pub fn allow_for(&mut self, block_bytes: usize) {
        // Each set is padded to whole pages.
        let on_disk = page::padded(block_bytes + block_bytes / 8) + BLOCK_OVERHEAD_BYTES;
        self.most_bytes = self.most_bytes.max(RESERVED_BLOCKS * on_disk);
    }

    /// Whether blocks of any size have been allowed for.
    pub fn is_kept(&self) -> bool {
        self.most_bytes > 0
    }

    /// Raises the size that the file should have to that of the blocks above the root.
    pub fn follow_forks(&mut self, index: &Index) {
        let tables = index.lock();
        let mut sizes = tables.forks.values().map(|info| page::padded(info.len as usize));
        let mut bytes = 0;
        while self.wanted_bytes < self.most_bytes
            && let Some(size) = sizes.next()
        {
            bytes += size + BLOCK_OVERHEAD_BYTES;
            if bytes > self.wanted_bytes {
                (self.wanted_bytes, self.is_whole) = (bytes.min(self.most_bytes), false);
            }
        }
    }

    /// Takes whatever space the reserve lacks. This fails only if the disk is full: any other trouble
    /// with the file is no reason to refuse a block.
    pub fn refill(&mut self, files: &mut Files) -> Result<()> {
        if self.is_whole {
            return Ok(());
        }
        let made = self.empty_files().try_for_each(|path| files.open(&path).map(drop));
        let grown = if is_full(&made) { made } else { self.grow(files, self.wanted_bytes) };
        self.is_whole = grown.is_ok();
        if is_full(&grown) { grown } else { Ok(()) }
    }

    /// Keeps half of the reserve from being spent, until [`Self::release`]. That is room for the copy of
    /// one block, and for the witnesses of [`Self::slots_pruned_at_once`].
    pub fn keep_half(&mut self, files: &mut Files) {
        self.kept_bytes = whole_pages(self.wanted_bytes / 2);
        if !self.is_whole {
            // What an earlier write was lent and did not use is free for any write to take.
            let _ = self.grow(files, self.kept_bytes);
        }
    }

    pub fn release(&mut self) {
        self.kept_bytes = 0;
    }

    /// How many slots may have their losers' witnesses written before any is pruned. A witness may
    /// take a page, and another for its directory.
    pub fn slots_pruned_at_once(&self) -> usize {
        let spare_bytes = self.most_bytes / 2 - self.most_bytes / RESERVED_BLOCKS;
        if self.is_kept() { (spare_bytes as usize / (2 * PAGE)).max(1) } else { usize::MAX }
    }

    fn grow(&self, files: &mut Files, bytes: u64) -> Result<()> {
        let file = files.open(&self.path)?;
        let size = whole_pages(file.size().at(&self.path)?);
        let (mut noise, mut pages) = ([0; PAGE], Pages::default());
        // A file system that compresses would give zeros no space.
        let mut source = blake3::Hasher::new().update(&size.to_le_bytes()).finalize_xof();
        for offset in (size..bytes).step_by(STEP_BYTES as usize) {
            pages.clear();
            while (pages.len() as u64) < STEP_BYTES.min(bytes - offset) {
                source.fill(&mut noise);
                pages.push(&noise);
            }
            file.write_at(&pages, offset).at(&self.path)?;
        }
        Ok(())
    }

    /// Gives up some of the reserve if `result` failed for want of space. Returns whether it did, so
    /// that the write is worth another try.
    pub fn spend_on<T>(&mut self, result: &Result<T>, files: &mut Files) -> bool {
        // The disk does not say whether it lacks bytes or inodes.
        self.is_kept()
            && is_full(result)
            && (self.free_inode(files) | self.shrink(files).unwrap_or(false))
    }

    fn empty_files(&self) -> impl Iterator<Item = PathBuf> {
        (0..EMPTY_FILES).map(|number| self.path.with_extension(number.to_string()))
    }

    fn free_inode(&mut self, files: &Files) -> bool {
        let is_freed = self.empty_files().any(|path| files.disk().remove(&path).is_ok());
        self.is_whole &= !is_freed;
        is_freed
    }

    fn shrink(&mut self, files: &mut Files) -> Result<bool> {
        let file = files.open(&self.path)?;
        let size = file.size().at(&self.path)?;
        let left = whole_pages(size.saturating_sub(STEP_BYTES)).max(self.kept_bytes);
        if left < size {
            self.is_whole = false;
            file.truncate(left).at(&self.path)?;
            // Some file systems hand out the space again only once its release is durable.
            file.sync().at(&self.path)?;
        }
        Ok(left < size)
    }
}

fn whole_pages(bytes: u64) -> u64 {
    bytes - bytes % PAGE as u64
}

/// Whether `result` is a failure for want of space.
pub fn is_full<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Io { cause, .. }) if matches!(cause.kind(), StorageFull | QuotaExceeded))
}
