//! Any disk, with syncs that are counted and take longer.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use kestrel_store::{Access, Disk, DiskFile, Space};

/// Its clones share the count.
#[derive(Clone, Debug)]
pub struct SlowDisk {
    inner: Arc<dyn Disk>,
    delay: Duration,
    syncs: Arc<AtomicUsize>,
}

impl SlowDisk {
    /// A disk that is `inner`, and sleeps for `delay` before each sync of a file or a directory.
    pub fn new(inner: impl Disk + 'static, delay: Duration) -> Self {
        Self { inner: Arc::new(inner), delay, syncs: Arc::default() }
    }

    /// How many syncs have been made.
    pub fn syncs(&self) -> usize {
        self.syncs.load(Relaxed)
    }

    fn begin_sync(&self) {
        self.syncs.fetch_add(1, Relaxed);
        std::thread::sleep(self.delay);
    }
}

impl Disk for SlowDisk {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(SlowFile { inner: self.inner.open(path, access)?, disk: self.clone() }))
    }

    fn space(&self, dir: &Path) -> Option<Space> {
        self.inner.space(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.inner.list(dir)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.inner.create_dir(dir)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.begin_sync();
        self.inner.sync_dir(dir)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.inner.remove(path)
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>> {
        self.inner.lock(dir)
    }

    fn pinned(&self, dir: &Path) -> io::Result<Option<Arc<dyn Disk>>> {
        Ok(self.inner.pinned(dir)?.map(|inner| Arc::new(Self { inner, ..self.clone() }) as _))
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.inner.is_in_place()
    }
}

struct SlowFile {
    inner: Box<dyn DiskFile>,
    disk: SlowDisk,
}

impl DiskFile for SlowFile {
    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.inner.write_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.inner.truncate(size)
    }

    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.allocate(range)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.punch(range)
    }

    fn allocated(&self) -> io::Result<u64> {
        self.inner.allocated()
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.begin_sync();
        self.inner.sync()
    }
}
