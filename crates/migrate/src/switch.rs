//! Putting the new log in the old folder's place. The folder itself may be a mount point, so its
//! contents move, and replacing `identity` is the one step that changes its format.

use std::path::{Path, PathBuf};

use kestrel_store::Disk;

use crate::error::{At, Error, Result};
use crate::files::{list, remove_from};
use crate::old::{self, IDENTITY};

const STAGING: &str = "migrating-";

/// The first of these is made in the folder only once the copy is whole.
const NEW_DIRS: [&str; 2] = ["segments", "index"];
const NEW_FILES: [&str; 2] = ["head", "checkpoint"];

pub struct Switch<'a> {
    disk: &'a dyn Disk,
    folder: &'a Path,
    /// Where the new log is built.
    pub staging: PathBuf,
}

impl<'a> Switch<'a> {
    /// `saves` counts the old state's saves. What an earlier try has left is kept only if the old release
    /// has saved nothing since.
    pub fn prepare(disk: &'a dyn Disk, folder: &'a Path, saves: u64) -> Result<Self> {
        let name = format!("{STAGING}{saves}");
        if !list(disk, folder)?.contains(&name) {
            let is_new = |it: &str| NEW_DIRS.contains(&it) || NEW_FILES.contains(&it);
            remove_from(disk, folder, |it| is_new(it) || it.starts_with(STAGING))?;
        }
        Ok(Self { disk, folder, staging: folder.join(name) })
    }

    /// Removes a copy that cannot go on after `error`, or that has filled the disk on which the old release must run.
    pub fn give_up(&self, error: Error) -> Error {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};

        use kestrel_store::Error::{Io, LostIdentity, NeedsRecovery};
        let error = match error {
            Error::Store(Io { cause, .. })
                if [StorageFull, QuotaExceeded].contains(&cause.kind()) =>
            {
                Error::NoRoom
            }
            Error::Store(NeedsRecovery(_) | LostIdentity(_)) => Error::DamagedCopy,
            error => return error,
        };
        remove_from(self.disk, self.folder, |name| name.starts_with(STAGING)).err().unwrap_or(error)
    }

    pub fn has_begun(&self) -> Result<bool> {
        Ok(list(self.disk, self.folder)?.iter().any(|name| name == NEW_DIRS[0]))
    }

    pub fn finish(&self) -> Result<()> {
        let Self { disk, folder, staging } = self;
        for name in NEW_DIRS {
            let dir = folder.join(name);
            if disk.list(&dir).is_err() {
                disk.create_dir(&dir).at(&dir)?;
            }
            disk.sync_dir(folder).at(folder)?;
            self.move_files(&staging.join(name), &dir, |_| true)?;
        }
        self.move_files(staging, folder, |name| NEW_FILES.contains(&name))?;
        self.move_files(staging, folder, |name| name == IDENTITY)
    }

    fn move_files(&self, from: &Path, to: &Path, moves: impl Fn(&str) -> bool) -> Result<()> {
        for name in list(self.disk, from)?.iter().filter(|name| moves(name)) {
            self.disk.rename(&from.join(name), &to.join(name)).at(to)?;
        }
        self.disk.sync_dir(to).at(to)
    }
}

/// Call this only for a folder whose identity is the new one.
pub fn remove_old_files(disk: &dyn Disk, folder: &Path) -> Result<()> {
    // An earlier try may have been killed before the new identity was durable.
    disk.sync_dir(folder).at(folder)?;
    // An operator may keep the archive itself in this directory.
    let records = folder.join("archive");
    if disk.list(&records).is_ok() {
        remove_from(disk, &records, |name| ["before", "chain-ends", "unused"].contains(&name))?;
        _ = disk.remove_dir(&records);
    }
    remove_from(disk, folder, |name| old::is_old_name(name) || name.starts_with(STAGING))
}
