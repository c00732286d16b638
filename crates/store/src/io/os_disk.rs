//! The operating system's [`Disk`].

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::CWD;

use crate::io::disk::{Access, Disk, DiskFile};
use crate::io::os_file::open_file;
use crate::io::pinned::PinnedDir;

/// The real file system. It bypasses the page cache wherever that is possible.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsDisk;

impl Disk for OsDisk {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        open_file(CWD, path, access)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir(dir)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        File::open(dir)?.sync_all()
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        fs::remove_dir(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>> {
        lock_dir(File::open(dir)?)
    }

    fn pinned(&self, dir: &Path) -> io::Result<Option<Arc<dyn Disk>>> {
        Ok(Some(Arc::new(PinnedDir::open(dir)?)))
    }
}

/// Locks `dir` until the result is dropped.
pub(super) fn lock_dir(dir: File) -> io::Result<Box<dyn Send + Sync>> {
    dir.try_lock()?;
    Ok(Box::new(Locked(dir)))
}

struct Locked(File);

impl Drop for Locked {
    fn drop(&mut self) {
        // Closing is not enough while a child that another thread is starting has a copy of the descriptor.
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    // Bug 1682.
    #[test]
    fn a_lock_ends_although_a_copy_of_its_descriptor_is_open() {
        let folder = tempfile::tempdir().unwrap();
        let dir = File::open(folder.path()).unwrap();
        let lock = lock_dir(dir.try_clone().unwrap()).unwrap();
        assert!(OsDisk.lock(folder.path()).is_err());
        drop(lock);
        assert!(OsDisk.lock(folder.path()).is_ok());
    }
}
