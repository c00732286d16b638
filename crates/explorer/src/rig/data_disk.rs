//! The place where a node looks for its data folder. Another disk may be mounted there.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use kestrel_store::{Access, Disk, DiskFile, Space};
use kestrel_testkit::FrailDisk;
use parking_lot::Mutex;

#[derive(Clone, Debug)]
pub struct DataDisk {
    home: FrailDisk,
    /// What is there in the place of the node's own disk, if anything is.
    pub impostor: Arc<Mutex<Option<FrailDisk>>>,
    /// Whether paths lead to the node's own disk all the same, as they do from an open directory.
    is_pinned: bool,
}

impl DataDisk {
    pub fn new(home: FrailDisk) -> Self {
        Self { home, impostor: Arc::default(), is_pinned: false }
    }

    fn mounted(&self) -> FrailDisk {
        self.impostor.lock().as_ref().filter(|_| !self.is_pinned).unwrap_or(&self.home).clone()
    }
}

impl Disk for DataDisk {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        self.mounted().open(path, access)
    }

    fn space(&self, dir: &Path) -> Option<Space> {
        self.mounted().space(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.mounted().list(dir)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.mounted().create_dir(dir)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.mounted().sync_dir(dir)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.mounted().rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.mounted().remove(path)
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        self.mounted().remove_dir(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>> {
        self.mounted().lock(dir)
    }

    fn pinned(&self, _: &Path) -> io::Result<Option<Arc<dyn Disk>>> {
        Ok(Some(Arc::new(Self { is_pinned: true, ..self.clone() })))
    }

    fn is_in_place(&self) -> io::Result<bool> {
        Ok(self.impostor.lock().is_none())
    }

    fn fill_random(&self, bytes: &mut [u8]) -> io::Result<()> {
        self.home.fill_random(bytes)
    }

    fn now(&self) -> Instant {
        self.home.now()
    }
}
