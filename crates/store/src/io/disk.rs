//! The file operations that the store needs.
//!
//! The store assumes only what POSIX promises. A power cut may lose any part of what was written
//! since a file's last sync, and any name that was changed since its directory's last sync.

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

/// What a file is opened for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Reading a file that exists.
    Read,
    /// Reading and writing. The file is created if it is absent, and is not truncated.
    Write,
    /// Reading and writing a file that exists.
    Update,
}

/// How large a file system is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// All its bytes.
    pub total_bytes: u64,
    /// Those that this user may still take.
    pub free_bytes: u64,
}

/// A file system. Tests and fault injectors supply their own, or wrap [`OsDisk`](crate::OsDisk).
///
/// The store opens a file anew for each batch of writes. So a test can imitate a disk that takes none by
/// refusing every access but [`Access::Read`].
pub trait Disk: Debug + Send + Sync {
    /// Opens a file.
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>>;
    /// The names in a directory, in any order.
    fn list(&self, dir: &Path) -> io::Result<Vec<String>>;
    /// Creates a directory whose parent exists.
    fn create_dir(&self, dir: &Path) -> io::Result<()>;
    /// Makes the names in a directory durable.
    fn sync_dir(&self, dir: &Path) -> io::Result<()>;
    /// Atomically replaces `to` with `from`, which is in the same directory.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Removes a file. A reader that already has it open can go on reading it.
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// Removes a directory if it is empty. This only saves space, so by default it does nothing.
    fn remove_dir(&self, _dir: &Path) -> io::Result<()> {
        Ok(())
    }
    /// Locks a directory until the result is dropped. Fails with `WouldBlock` if it is locked.
    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>>;
    /// If the absolute path `dir` can come to lead elsewhere, as a mount point can, this returns a
    /// disk on which the paths under `dir` stay with the directory that is there now. A store does
    /// all its work through that. A disk that wraps another must pass this call on, and the next.
    fn pinned(&self, _dir: &Path) -> io::Result<Option<Arc<dyn Disk>>> {
        Ok(None)
    }
    /// Whether the directory to which this disk is [pinned](Self::pinned) is still found at its path.
    fn is_in_place(&self) -> io::Result<bool> {
        Ok(true)
    }
    /// The space of the file system that has `dir`, if that is known. A disk that wraps another should pass this on too.
    fn space(&self, _dir: &Path) -> Option<Space> {
        None
    }

    /// Makes the secrets of a new folder. Only a test that must be repeatable replaces this.
    fn fill_random(&self, bytes: &mut [u8]) -> io::Result<()> {
        getrandom::fill(bytes).map_err(io::Error::other)
    }
    /// The time by which cached blocks expire. Only a test in virtual time replaces this.
    fn now(&self) -> Instant {
        Instant::now()
    }
}

/// An open file. All offsets, lengths and buffer addresses are multiples of 4,096.
pub trait DiskFile: Send {
    /// The length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills the whole buffer.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Writes all the bytes. On failure, any part of them may have been written.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Sets the length.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Gives `range` space on the disk, so that a write there needs no more. What is new reads as zeros.
    fn allocate(&self, range: Range<u64>) -> io::Result<()>;
    /// Gives the space of `range` back to the disk. It then reads as zeros.
    fn punch(&self, range: Range<u64>) -> io::Result<()>;
    /// The bytes that the file takes on the disk.
    fn allocated(&self) -> io::Result<u64>;
    /// Makes the contents durable. If this fails, the unsynced writes may be lost even if a later
    /// sync succeeds.
    fn sync(&self) -> io::Result<()>;
    /// Whether the file has a second name, as a hard or a symbolic link gives it.
    fn is_shared(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// Whether reads bypass every cache that could still show what a failed sync has lost.
    fn is_uncached(&self) -> bool {
        false
    }
}
