//! The two kinds of file in which a signer keeps an [`Entry`], and their locks.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kestrel_node::{Record, sync_name};
use kestrel_shred::Slot;

use super::entry::{Author, Entry};

/// What a file holds that only keeps a block of the disk free for the next record.
const RESERVE: &str = "This file makes room for the next record if the disk is full.\n";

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
        replace(&self.0, entry).with_context(|| name(&self.0))?;
        reserve_room(&self.0);
        Ok(())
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

    /// Like [`Self::write`], but makes a new file, so that no backup of the old one passes for it.
    pub(super) fn replace(&mut self, highest: Option<Slot>) -> Result<()> {
        self.check_in_place()?;
        let path = self.path.canonicalize().with_context(|| name(&self.path))?;
        self.file = replace(&path, Entry { highest, ..Entry::default() }).with_context(|| {
            format!(
                "{} is the key's only record, and must be replaced for each slot, or a restored backup would pass for \
                 it: keep it in a directory that the signer can write, and mount that directory, not the file",
                name(&self.path)
            )
        })?;
        reserve_room(&path);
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
    Record::overwrite(file, &Entry { highest, ..Entry::default() }.to_text())
}

/// On a full disk the new file takes the room that has been reserved for it.
fn replace(path: &Path, entry: Entry) -> io::Result<File> {
    Record::replace(path, &entry.to_text()).or_else(|error| {
        let has_room = is_full(&error) && fs::remove_file(reserve_of(path)).is_ok();
        if has_room { Record::replace(path, &entry.to_text()) } else { Err(error) }
    })
}

/// Call it once the record's former file has been closed, since that frees its block.
fn reserve_room(path: &Path) {
    let reserve = reserve_of(path);
    if !reserve.metadata().is_ok_and(|it| it.len() > 0) {
        // The record has been written, and the next write says so if it finds no room.
        let _ = fs::write(reserve, RESERVE);
    }
}

fn reserve_of(path: &Path) -> PathBuf {
    path.with_added_extension("reserve")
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
