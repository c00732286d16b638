//! Creating, replacing and removing files, while tracking the directories that then need a sync.
//!
//! Nothing is acknowledged as durable until [`Files::sync_names`] has succeeded.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::error::{At, Result, if_found};
use crate::io::disk::{Access, Disk, DiskFile};
use crate::io::page::Pages;

/// In any directory, the file that is being built to replace another.
const SCRATCH: &str = "scratch";

/// Changes files on behalf of the writer.
#[derive(Debug)]
pub struct Files {
    disk: Arc<dyn Disk>,
    /// The directories whose names have changed since they were last synced. Every durable write
    /// empties this set, so it stays small.
    unsynced: BTreeSet<PathBuf>,
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, unsynced: BTreeSet::new() }
    }

    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    /// Takes over a directory from an earlier process, which may have died while changing it. This
    /// removes any scratch file, and marks the directory as needing a sync.
    pub fn adopt(&mut self, dir: &Path) {
        // If this fails, the scratch file only wastes space.
        let _ = self.disk.remove(&dir.join(SCRATCH));
        self.unsynced.insert(dir.into());
    }

    /// Creates a directory and its parents, unless they exist.
    pub fn create_dir(&mut self, dir: &Path) -> Result<()> {
        match self.disk.create_dir(dir) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(()),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.create_dir(parent(dir))?;
                self.disk.create_dir(dir).at(dir)?;
            }
            result => result.at(dir)?,
        }
        self.renamed(dir);
        Ok(())
    }

    /// Opens a file to write, and creates it and its directory if need be.
    pub fn open(&mut self, path: &Path) -> Result<Box<dyn DiskFile>> {
        let file = match if_found(self.disk.open(path, Access::Write)).at(path)? {
            Some(file) => file,
            None => {
                self.create_dir(parent(path))?;
                self.disk.open(path, Access::Write).at(path)?
            }
        };
        if file.size().at(path)? == 0 {
            self.renamed(path);
        }
        Ok(file)
    }

    /// Durably writes pages into a file. Those pages may be torn if it fails.
    pub fn overwrite(&mut self, path: &Path, pages: &Pages, offset: u64) -> Result<()> {
        let file = self.open(path)?;
        file.write_at(pages, offset).and_then(|()| file.sync()).at(path)?;
        self.sync_names()
    }

    /// Durably replaces a file's contents. A crash leaves either the old contents or the new.
    pub fn replace(&mut self, path: &Path, pages: &Pages) -> Result<()> {
        self.prepare(path, |file| file.write_at(pages, 0))?;
        self.install(path)?;
        self.sync_names()
    }

    /// Builds and syncs the file that [`install`](Self::install) will put in the place of `path`.
    pub fn prepare<T>(
        &mut self,
        path: &Path,
        fill: impl FnOnce(&dyn DiskFile) -> std::io::Result<T>,
    ) -> Result<T> {
        let scratch = path.with_file_name(SCRATCH);
        // An old scratch file is removed, never overwritten. If its last rename is not yet synced,
        // a crash could leave both names on one file, and overwriting it would then damage the
        // installed copy.
        self.remove(&scratch)?;
        let file = self.open(&scratch)?;
        let result = fill(&*file).and_then(|filled| file.sync().map(|()| filled));
        if result.is_err() {
            let _ = self.remove(&scratch);
        }
        result.at(&scratch)
    }

    /// Fails unless `dir` has room for a new file of `bytes`. The file is removed again.
    pub fn try_room(&mut self, dir: &Path, bytes: usize) -> Result<()> {
        // A file system that compresses would give zeros no space.
        let (mut noise, mut pages) = (vec![0; bytes], Pages::default());
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        pages.push(&noise);
        let scratch = dir.join(SCRATCH);
        self.prepare(&scratch, |file| file.write_at(&pages, 0))?;
        self.remove(&scratch)
    }

    /// Puts the prepared file in the place of `path`.
    pub fn install(&mut self, path: &Path) -> Result<()> {
        self.renamed(path);
        self.disk.rename(&path.with_file_name(SCRATCH), path).at(path)
    }

    /// Removes a file, if it exists.
    pub fn remove(&mut self, path: &Path) -> Result<()> {
        if if_found(self.disk.remove(path)).at(path)?.is_some() {
            self.renamed(path);
        }
        Ok(())
    }

    /// Makes every creation, replacement and removal so far durable.
    pub fn sync_names(&mut self) -> Result<()> {
        while let Some(dir) = self.unsynced.last() {
            if_found(self.disk.sync_dir(dir)).at(dir)?;
            self.unsynced.pop_last();
        }
        Ok(())
    }

    fn renamed(&mut self, path: &Path) {
        self.unsynced.insert(parent(path).into());
    }
}

fn parent(path: &Path) -> &Path {
    path.parent().expect("paths are absolute, and the top directory exists")
}
