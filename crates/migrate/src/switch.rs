//! Putting the new log in the old folder's place. The folder itself may be a mount point, so its
//! contents move, and replacing `identity` is the one step that changes its format.
//!
//! The copy is built in a directory that has a [`Note`]. Outside that directory, a file is removed only if the
//! note has its fingerprint: one of the copy before the switch, and one of the old folder after it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use kestrel_store::Disk;

use crate::error::{At, Error, Result};
use crate::files::{self, list, remove_from};
use crate::note::{Fingerprint, NEW_NOTE, NOTE, Note, fingerprint, fingerprints};
use crate::old::{self, IDENTITY};

/// The directory of the note, and that of the copy within it.
const WORK: &str = "migrating";
const COPY: &str = "copy";

const NEW_DIRS: [&str; 2] = ["segments", "index"];
const NEW_FILES: [&str; 2] = ["head", "checkpoint"];

fn is_new_name(name: &str) -> bool {
    NEW_DIRS.contains(&name) || NEW_FILES.contains(&name)
}

/// What an earlier try has left.
#[derive(PartialEq)]
pub enum Earlier {
    Nothing,
    /// A copy of what the old folder no longer is, or one that has been damaged.
    Stale,
    Partial,
    Whole,
}

pub struct Switch<'a> {
    disk: &'a dyn Disk,
    folder: &'a Path,
    work: PathBuf,
    /// Where the new log is built.
    pub staging: PathBuf,
    /// The old folder as it is now.
    old: BTreeSet<Fingerprint>,
    /// The files of the copy that an earlier try has moved into the folder.
    moved: Vec<PathBuf>,
}

impl<'a> Switch<'a> {
    /// Takes stock of a folder whose identity is an old one. This changes nothing.
    pub fn survey(disk: &'a dyn Disk, folder: &'a Path) -> Result<(Self, Earlier)> {
        let (work, staging) = (folder.join(WORK), folder.join(WORK).join(COPY));
        let (note, moved) = (Note::load(disk, &work)?, files::under(disk, folder, is_new_name)?);
        let mut copy = fingerprints(disk, folder, &moved)?;
        // Once the new identity has left the copy, the old files may be gone, and the log is all that there is.
        let are_ours = note.as_ref().is_some_and(|note| copy.is_subset(&note.made))
            && files::has(disk, &staging, IDENTITY)?;
        if !moved.is_empty() && !are_ours {
            return Err(Error::MixedFormats(folder.into()));
        } else if note.is_none() && list(disk, &work)?.iter().any(|name| name != NEW_NOTE) {
            return Err(Error::InTheWay(work));
        }
        let old = [old::files(disk, folder)?, vec![IDENTITY.into()]].concat();
        let old = fingerprints(disk, folder, &old)?;
        let switch = Self { disk, folder, work, staging, old, moved };
        let earlier = match note {
            None => Earlier::Nothing,
            Some(note) if note.old != switch.old => Earlier::Stale,
            Some(note) if note.made.is_empty() => Earlier::Partial,
            Some(note) => {
                copy.extend(switch.staged().unwrap_or_default());
                if copy == note.made { Earlier::Whole } else { Earlier::Stale }
            }
        };
        Ok((switch, earlier))
    }

    fn staged(&self) -> Result<BTreeSet<Fingerprint>> {
        let files = files::under(self.disk, &self.staging, |it| is_new_name(it) || it == IDENTITY)?;
        fingerprints(self.disk, &self.staging, &files)
    }

    /// Durably notes which old folder is being copied, and the files of the copy if that is whole.
    pub fn note(&self, copy: Earlier) -> Result<()> {
        let mut note = Note { old: self.old.clone(), made: BTreeSet::new() };
        if copy == Earlier::Whole {
            // A store leaves unsynced what it can do without, but a power cut must change no fingerprint.
            files::sync_all(self.disk, &self.staging)?;
            note.made = &self.staged()? | &fingerprints(self.disk, self.folder, &self.moved)?;
        }
        self.create_dir(&self.work)?;
        note.save(self.disk, &self.work)
    }

    /// Removes the copy and the note.
    pub fn discard(&mut self) -> Result<()> {
        let (disk, folder) = (self.disk, self.folder);
        files::remove_all(disk, folder, &std::mem::take(&mut self.moved), is_new_name)?;
        remove_work(disk, folder)
    }

    /// Moves a copy that is noted as whole into the folder.
    pub fn finish(&self) -> Result<()> {
        let Self { folder, staging, .. } = self;
        for name in NEW_DIRS {
            self.create_dir(&folder.join(name))?;
            self.move_files(&staging.join(name), &folder.join(name), |_| true)?;
        }
        self.move_files(staging, folder, |name| NEW_FILES.contains(&name))?;
        self.move_files(staging, folder, |name| name == IDENTITY)
    }

    fn create_dir(&self, dir: &Path) -> Result<()> {
        if self.disk.list(dir).is_err() {
            self.disk.create_dir(dir).at(dir)?;
        }
        self.disk.sync_dir(self.folder).at(self.folder)
    }

    fn move_files(&self, from: &Path, to: &Path, moves: impl Fn(&str) -> bool) -> Result<()> {
        for name in list(self.disk, from)?.iter().filter(|name| moves(name)) {
            self.disk.rename(&from.join(name), &to.join(name)).at(to)?;
        }
        self.disk.sync_dir(to).at(to)
    }
}

/// The note of the migration that has made this folder's identity, if its old files have yet to be removed.
pub fn unfinished(disk: &dyn Disk, folder: &Path) -> Result<Option<Note>> {
    let identity = fingerprint(disk, folder, IDENTITY.as_ref())?;
    // A crash may have come between the removal of the note and that of its directory.
    _ = disk.remove_dir(&folder.join(WORK));
    Ok(Note::load(disk, &folder.join(WORK))?.filter(|note| note.made.contains(&identity)))
}

/// Removes the old files that were copied, and then the note.
pub fn remove_old_files(disk: &dyn Disk, folder: &Path, note: &Note) -> Result<()> {
    // An earlier try may have been killed before the new identity was durable.
    disk.sync_dir(folder).at(folder)?;
    let mut copied = Vec::new();
    for file in old::files(disk, folder)? {
        copied.extend(note.old.contains(&fingerprint(disk, folder, &file)?).then_some(file));
    }
    files::remove_all(disk, folder, &copied, old::may_have_files)?;
    remove_work(disk, folder)
}

fn remove_work(disk: &dyn Disk, folder: &Path) -> Result<()> {
    if files::has(disk, folder, WORK)? {
        remove_from(disk, &folder.join(WORK), |name| [COPY, NEW_NOTE].contains(&name))?;
        remove_from(disk, &folder.join(WORK), |name| name == NOTE)?;
    }
    files::remove_all(disk, folder, &[], |name| name == WORK)
}
