//! The two kinds of file in which a signer keeps an [`Entry`], and their locks.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kestrel_node::{replace_stamped, stamp_of, sync_name};
use kestrel_shred::Slot;

use super::entry::{Author, Entry};

/// A record that is written in place is padded to this length, so that a higher slot does not lengthen it.
const LINE_BYTES: usize = 80;

/// How long a lock is waited for. Another signer holds the shared record's for a few syncs at a time.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

/// The record that the signers of a key file share. Another may replace it at any time, so it is never kept open.
pub(super) struct SharedRecord(pub(super) PathBuf);

impl SharedRecord {
    /// Keeps the other signers from writing, until the file that this returns is dropped.
    pub(super) fn lock(&self) -> Result<File> {
        let path = self.0.with_added_extension("lock");
        let file = File::options().read(true).append(true).create(true).open(&path);
        let file = file.with_context(|| name(&path))?;
        lock(&file, &self.0).map(|()| file)
    }

    pub(super) fn read(&self) -> Result<Option<(Entry, Author)>> {
        let file = if_found(File::open(&self.0)).with_context(|| name(&self.0))?;
        file.map(|file| Entry::read(&file, &self.0)).transpose()
    }

    /// The caller holds the lock.
    pub(super) fn write(&self, entry: Entry) -> Result<()> {
        let written = match replace_stamped(&self.0, |stamp| entry.to_text(stamp)) {
            Err(error) if is_full(&error) && self.0.exists() => {
                File::options().write(true).open(&self.0).and_then(|file| overwrite(&file, entry))
            }
            replaced => replaced.map(drop),
        };
        written.with_context(|| name(&self.0))
    }
}

/// A signer's own record, which has only the highest slot. It is locked for as long as it is open.
pub(super) struct OwnRecord {
    path: PathBuf,
    file: File,
}

impl OwnRecord {
    pub(super) fn open(path: &Path) -> Result<Option<Self>> {
        let file = File::options().read(true).write(true).open(path);
        let Some(file) = if_found(file).with_context(|| name(path))? else { return Ok(None) };
        sync_name(path).with_context(|| name(path))?;
        lock(&file, path).map(|()| Some(Self { path: path.into(), file }))
    }

    /// Makes a record, which has its whole line before it has its name. It never replaces another.
    pub(super) fn create(path: &Path, highest: Option<Slot>) -> Result<Self> {
        // Signers in different containers may have the same process id.
        let scratch =
            path.with_added_extension(format!("new-{}", kestrel_node::generate_key().public()));
        let create = || {
            let written = write_line(&File::create(&scratch)?, highest);
            written.and_then(|()| fs::hard_link(&scratch, path)).and(fs::remove_file(&scratch))
        };
        create().with_context(|| name(path))?;
        Self::open(path)?.with_context(|| format!("{} has just been removed", name(path)))
    }

    pub(super) fn is_empty(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.len() == 0)
    }

    pub(super) fn read(&self) -> Result<(Entry, Author)> {
        Entry::read(&self.file, &self.path)
    }

    pub(super) fn write(&self, highest: Option<Slot>) -> Result<()> {
        self.check_in_place()?;
        write_line(&self.file, highest).with_context(|| name(&self.path))
    }

    /// Like [`Self::write`], but makes a new file where it can, so that no backup of the old one passes for it.
    pub(super) fn replace(&mut self, highest: Option<Slot>) -> Result<()> {
        self.write(highest)?;
        let text = |stamp: &str| Entry { highest, ..Entry::default() }.to_text(stamp);
        match self.path.canonicalize().and_then(|path| replace_stamped(&path, text)) {
            Ok(locked) => self.file = locked,
            Err(_) => self.check_in_place()?,
        }
        Ok(())
    }

    fn check_in_place(&self) -> Result<()> {
        let id = |found: fs::Metadata| (found.dev(), found.ino());
        ensure!(
            self.path.metadata().map(id).ok() == Some(id(self.file.metadata()?)),
            "the record {} has been moved or replaced: put it back, or restart the signer",
            name(&self.path)
        );
        Ok(())
    }
}

fn write_line(file: &File, highest: Option<Slot>) -> io::Result<()> {
    overwrite(file, Entry { highest, ..Entry::default() })
}

/// A record lies in one sector, so this is all or nothing, and needs no free space.
fn overwrite(file: &File, entry: Entry) -> io::Result<()> {
    let text = entry.to_text(&stamp_of(file)?);
    let len = LINE_BYTES.max(file.metadata()?.len() as usize);
    file.write_all_at(format!("{:<1$}\n", text.trim_end(), len - 1).as_bytes(), 0)?;
    file.sync_data()
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn lock(file: &File, record: &Path) -> Result<()> {
    let taken = || format!("{}: another signer is using this record", name(record));
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(1));
            }
            locked => return locked.with_context(taken),
        }
    }
}

pub(super) fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub(super) fn name(path: &Path) -> String {
    path.display().to_string()
}
