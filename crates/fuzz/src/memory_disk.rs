//! A file system in memory, so that the real store runs thousands of times a second.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_protocol::Recovered;
use kestrel_store::{Access, Disk, DiskFile, Error, Store};
use parking_lot::Mutex;

use crate::cast;

#[derive(Clone, Debug, Default)]
pub struct File(pub Arc<Mutex<Vec<u8>>>);

#[derive(Debug, Default)]
pub struct Contents {
    pub files: BTreeMap<PathBuf, File>,
    dirs: BTreeSet<PathBuf>,
    pub full: bool,
}

#[derive(Debug, Default)]
pub struct MemoryDisk(pub Mutex<Contents>);

impl MemoryDisk {
    pub fn open_store(self: &Arc<Self>) -> Result<(Store, Recovered), Error> {
        Store::open_on(self.clone(), Path::new("/data"), cast::ID)
    }

    pub fn copy(&self) -> Self {
        let Contents { files, dirs, full } = &*self.0.lock();
        let copy = |file: &File| File(Arc::new(Mutex::new(file.0.lock().clone())));
        let files = files.iter().map(|(path, file)| (path.clone(), copy(file))).collect();
        Self(Mutex::new(Contents { files, dirs: dirs.clone(), full: *full }))
    }
}

impl Disk for MemoryDisk {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        let mut disk = self.0.lock();
        let in_dir = path.parent().is_some_and(|dir| disk.dirs.contains(dir));
        Ok(Box::new(match access {
            Access::Write if disk.full => Err(ErrorKind::StorageFull)?,
            Access::Write if in_dir => disk.files.entry(path.into()).or_default().clone(),
            _ => disk.files.get(path).ok_or(ErrorKind::NotFound)?.clone(),
        }))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let disk = self.0.lock();
        disk.dirs.get(dir).ok_or(ErrorKind::NotFound)?;
        let inside = disk.files.keys().chain(&disk.dirs).filter(|path| path.parent() == Some(dir));
        Ok(inside.filter_map(|path| Some(path.file_name()?.to_str()?.into())).collect())
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        let dirs = &mut self.0.lock().dirs;
        let has_parent = |parent: &&Path| parent.parent().is_none() || dirs.contains(*parent);
        dir.parent().filter(has_parent).ok_or(ErrorKind::NotFound)?;
        if dirs.insert(dir.into()) { Ok(()) } else { Err(ErrorKind::AlreadyExists.into()) }
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let files = &mut self.0.lock().files;
        let file = files.remove(from).ok_or(ErrorKind::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.0.lock().files.remove(path).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>> {
        self.0.lock().dirs.get(dir).ok_or(ErrorKind::NotFound)?;
        Ok(Box::new(()))
    }
}

impl DiskFile for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.lock().len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let (bytes, start) = (self.0.lock(), offset as usize);
        let found = bytes.get(start..start + buffer.len()).ok_or(ErrorKind::UnexpectedEof)?;
        buffer.copy_from_slice(found);
        Ok(())
    }

    fn write_at(&self, new: &[u8], offset: u64) -> io::Result<()> {
        let (mut bytes, start) = (self.0.lock(), offset as usize);
        let len = bytes.len().max(start + new.len());
        bytes.resize(len, 0);
        bytes[start..start + new.len()].copy_from_slice(new);
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.lock().resize(size as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
