//! A directory of the real file system that is held open, so that its files are found through it.
//!
//! A path can come to lead elsewhere at any moment: a disk is unmounted, or is mounted late, or a
//! folder is renamed. What is done through the open directory stays in that directory.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, mkdirat, openat, renameat, unlinkat};

use crate::error::if_found;
use crate::io::disk::{Access, Disk, DiskFile, Space};
use crate::io::os_disk::lock_dir;
use crate::io::os_file::open_file;

const DIRECTORY: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

#[derive(Debug)]
pub struct PinnedDir {
    dir: File,
    /// The absolute path at which the directory was found.
    path: PathBuf,
    /// Its device and inode, which nothing else can have while it is open.
    id: (u64, u64),
}

impl PinnedDir {
    pub fn open(path: &Path) -> io::Result<Self> {
        let dir = File::from(openat(CWD, path, DIRECTORY, Mode::empty())?);
        Ok(Self { id: id(&dir.metadata()?), dir, path: path.into() })
    }

    /// A path as seen from the directory. One that lies outside it stays absolute.
    fn inner<'a>(&self, path: &'a Path) -> &'a Path {
        if path == self.path { ".".as_ref() } else { path.strip_prefix(&self.path).unwrap_or(path) }
    }

    fn open_dir(&self, dir: &Path) -> io::Result<File> {
        Ok(openat(&self.dir, self.inner(dir), DIRECTORY, Mode::empty())?.into())
    }
}

fn id(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

impl Disk for PinnedDir {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        open_file(&self.dir, self.inner(path), access)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let entries = Dir::new(self.open_dir(dir)?)?;
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.filter(|name| !matches!(name.as_deref(), Ok("." | ".."))).collect()
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        Ok(mkdirat(&self.dir, self.inner(dir), Mode::from_raw_mode(0o777))?)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.open_dir(dir)?.sync_all()
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        Ok(renameat(&self.dir, self.inner(from), &self.dir, self.inner(to))?)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        Ok(unlinkat(&self.dir, self.inner(path), AtFlags::empty())?)
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        Ok(unlinkat(&self.dir, self.inner(dir), AtFlags::REMOVEDIR)?)
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>> {
        lock_dir(self.open_dir(dir)?)
    }

    fn space(&self, _: &Path) -> Option<Space> {
        // Some file systems have no size, and say 0.
        let disk = rustix::fs::fstatvfs(&self.dir).ok().filter(|it| it.f_blocks > 0)?;
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        Some(Space { total_bytes: bytes(disk.f_blocks), free_bytes: bytes(disk.f_bavail) })
    }

    fn is_in_place(&self) -> io::Result<bool> {
        Ok(if_found(fs::metadata(&self.path))?.is_some_and(|found| id(&found) == self.id))
    }
}
