//! Any disk, made to fill up on demand.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;
use std::{fmt, io};

use kestrel_store::{Access, Disk, DiskFile, Space};

/// While this disk is full, nothing can be created, or opened for writing. Files can still be read
/// and removed. That is harsher than a real disk, which lets a file be overwritten.
pub struct FillingDisk<D: ?Sized> {
    inner: Arc<D>,
    is_full: Arc<dyn Fn() -> bool + Send + Sync>,
    is_barred: fn(&Path) -> bool,
}

impl<D> FillingDisk<D> {
    /// A disk that is `inner`, and is full whenever `is_full` says so.
    pub fn new(inner: D, is_full: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { inner: Arc::new(inner), is_full: Arc::new(is_full), is_barred: |_| false }
    }

    /// The same disk, on which a file cannot be opened even for reading while it `is_barred`.
    pub fn barring(self, is_barred: fn(&Path) -> bool) -> Self {
        Self { is_barred, ..self }
    }
}

impl<D: ?Sized> FillingDisk<D> {
    fn has_room(&self) -> io::Result<()> {
        if (self.is_full)() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl<D: Disk + ?Sized> Disk for FillingDisk<D> {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        // The store opens a file again for each batch of writes, so failing here fails the writes.
        if access != Access::Read {
            self.has_room()?;
        }
        if (self.is_barred)(path) {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        self.inner.open(path, access)
    }

    fn space(&self, dir: &Path) -> Option<Space> {
        self.inner.space(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.inner.list(dir)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.has_room()?;
        self.inner.create_dir(dir)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.inner.sync_dir(dir)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.inner.remove(path)
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        self.inner.remove_dir(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>> {
        self.inner.lock(dir)
    }

    fn pinned(&self, dir: &Path) -> io::Result<Option<Arc<dyn Disk>>> {
        let is_barred = self.is_barred;
        let wrap =
            |inner| Arc::new(FillingDisk { inner, is_full: self.is_full.clone(), is_barred }) as _;
        Ok(self.inner.pinned(dir)?.map(wrap))
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.inner.is_in_place()
    }

    fn fill_random(&self, bytes: &mut [u8]) -> io::Result<()> {
        self.inner.fill_random(bytes)
    }

    fn now(&self) -> Instant {
        self.inner.now()
    }
}

impl<D: fmt::Debug + ?Sized> fmt::Debug for FillingDisk<D> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("FillingDisk").field(&self.inner).finish()
    }
}
