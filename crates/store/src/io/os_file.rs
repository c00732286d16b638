//! The operating system's [`DiskFile`].

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate, openat};
use rustix::io::{Errno, retry_on_intr};

use crate::io::disk::{Access, DiskFile};

#[cfg(target_os = "linux")]
const DIRECT: Option<OFlags> = Some(OFlags::DIRECT);

#[cfg(not(target_os = "linux"))]
const DIRECT: Option<OFlags> = None;

/// Whatever the umask, other users get nothing, since `identity` holds a secret.
const NEW_FILE: Mode = Mode::from_raw_mode(0o600);

/// Opens a real file, which a relative path names from `dir`.
pub fn open_file(dir: impl AsFd, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
    let flags = match access {
        Access::Read => OFlags::CLOEXEC | OFlags::RDONLY,
        Access::Write => OFlags::CLOEXEC | OFlags::RDWR | OFlags::CREATE,
        Access::Update => OFlags::CLOEXEC | OFlags::RDWR,
    };
    let open = |flags| retry_on_intr(|| openat(&dir, path, flags, NEW_FILE));
    let open_as = |is_link: bool| -> Result<OsFile, Errno> {
        let flags = if is_link { flags } else { flags | OFlags::NOFOLLOW };
        Ok(match DIRECT.map(|direct| open(flags | direct)) {
            None | Some(Err(Errno::INVAL)) => {
                OsFile { file: open(flags)?.into(), cached: true, is_link }
            }
            Some(file) => OsFile { file: file?.into(), cached: false, is_link },
        })
    };
    Ok(Box::new(match open_as(false) {
        Err(Errno::LOOP) => open_as(true)?,
        opened => opened?,
    }))
}

/// Linux keeps the pages that it has failed to write, and a later process would read them. This is
/// only advice, so opening a store does not rely on it.
#[cfg(target_os = "linux")]
fn drop_cached_pages(file: &File) {
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
fn drop_cached_pages(_: &File) {}

struct OsFile {
    file: File,
    /// Whether writes go through the page cache.
    cached: bool,
    /// Whether it was opened through a symbolic link.
    is_link: bool,
}

impl OsFile {
    /// Every transfer is aligned to a page, so direct I/O refuses one only if it needs more. The cache would be no
    /// way out: each commit would rewrite a sector that has confirmed pages, and a power cut could tear that.
    fn explain(&self, error: io::Error) -> io::Error {
        if self.cached || Errno::from_io_error(&error) != Some(Errno::INVAL) {
            return error;
        }
        let cause = "the disk refuses direct I/O in pages of 4,096 bytes; a data folder needs a disk \
                     and a file system whose sectors are no larger";
        io::Error::new(io::ErrorKind::InvalidInput, cause)
    }
}

impl DiskFile for OsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(|error| self.explain(error))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(|error| self.explain(error))?;
        // Sync at once, for two reasons. Cached bytes would otherwise all be flushed at the end of
        // the block, which delays it. And the kernel may forget a failed write-back once this file
        // is closed.
        if self.cached { self.sync() } else { Ok(()) }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        let len = range.end - range.start;
        match retry_on_intr(|| fallocate(&self.file, FallocateFlags::empty(), range.start, len)) {
            // Such a file system cannot promise space.
            Err(Errno::OPNOTSUPP) => self.file.set_len(range.end.max(self.size()?)),
            result => Ok(result?),
        }
    }

    #[cfg(target_os = "linux")]
    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(retry_on_intr(|| fallocate(&self.file, hole, range.start, range.end - range.start))?)
    }

    #[cfg(not(target_os = "linux"))]
    fn punch(&self, _: Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn is_shared(&self) -> io::Result<bool> {
        Ok(self.is_link || self.file.metadata()?.nlink() > 1)
    }

    fn is_uncached(&self) -> bool {
        !self.cached
    }

    fn allocated(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.blocks() * 512)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().inspect_err(|_| drop_cached_pages(&self.file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    // Bug 2034.
    #[test]
    fn a_transfer_that_direct_io_refuses_names_the_size_of_the_sectors() {
        let file = OsFile { file: tempfile::tempfile().unwrap(), cached: false, is_link: false };
        // No ordinary disk has such sectors, but every file refuses this offset with the same code.
        let errors = [file.write_at(&[0], u64::MAX), file.read_at(&mut [0], u64::MAX)];
        assert!(errors.iter().all(|it| it.as_ref().unwrap_err().to_string().contains("sectors")));
    }
}
