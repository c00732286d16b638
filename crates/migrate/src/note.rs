//! The migration's note: which files it has copied, and which it has made. Nothing else is ever removed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use bytes::Buf;
use kestrel_store::Disk;

use crate::error::{At, Error, Result};
use crate::files::{self, PAGE};

pub const NOTE: &str = "note";
pub const NEW_NOTE: &str = "note.new";

/// A hash of a file's bytes, and of its path within the data folder.
pub type Fingerprint = [u8; 16];

pub fn fingerprint(disk: &dyn Disk, folder: &Path, file: &Path) -> Result<Fingerprint> {
    let name = blake3::hash(file.as_os_str().as_encoded_bytes());
    let hash = blake3::keyed_hash(name.as_bytes(), &files::read(disk, &folder.join(file))?);
    Ok(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub fn fingerprints(
    disk: &dyn Disk,
    folder: &Path,
    files: &[PathBuf],
) -> Result<BTreeSet<Fingerprint>> {
    files.iter().map(|file| fingerprint(disk, folder, file)).collect()
}

pub struct Note {
    /// The old folder's files, as they were when the copy began.
    pub old: BTreeSet<Fingerprint>,
    /// The files of the copy. This is empty until the copy is whole.
    pub made: BTreeSet<Fingerprint>,
}

impl Note {
    /// The note in `dir`, if it has one.
    pub fn load(disk: &dyn Disk, dir: &Path) -> Result<Option<Self>> {
        if !files::has(disk, dir, NOTE)? {
            return Ok(None);
        }
        let file = files::read(disk, &dir.join(NOTE))?;
        let (first, second) = file.split_at(file.len() / 2);
        let note = Self::decode(first).or_else(|| Self::decode(second));
        note.map(Some).ok_or_else(|| Error::InTheWay(dir.into()))
    }

    /// Durably replaces the note in `dir`. The file has two copies of a hash, two counts and the fingerprints.
    pub fn save(&self, disk: &dyn Disk, dir: &Path) -> Result<()> {
        let mut body = [&self.old, &self.made].map(|it| (it.len() as u64).to_le_bytes()).concat();
        body.extend(self.old.iter().chain(&self.made).flatten());
        body.resize((blake3::OUT_LEN + body.len()).next_multiple_of(PAGE) - blake3::OUT_LEN, 0);
        let copy = [blake3::hash(&body).as_bytes(), &body[..]].concat();
        files::remove_from(disk, dir, |name| name == NEW_NOTE)?;
        files::create(disk, &dir.join(NEW_NOTE), &copy.repeat(2))?;
        disk.rename(&dir.join(NEW_NOTE), &dir.join(NOTE)).and_then(|()| disk.sync_dir(dir)).at(dir)
    }

    fn decode(copy: &[u8]) -> Option<Self> {
        let (_, mut body) = copy
            .split_first_chunk::<{ blake3::OUT_LEN }>()
            .filter(|(hash, body)| blake3::hash(body) == **hash)?;
        let counts = [body.try_get_u64_le().ok()?, body.try_get_u64_le().ok()?];
        let mut all = body.as_chunks().0.iter().copied();
        let [old, made] = counts.map(|count| all.by_ref().take(count as usize).collect());
        Some(Self { old, made })
    }
}
