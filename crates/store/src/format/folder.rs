//! A data folder: the names and the keys of its files, and the ways in which they are read and made.

use std::fmt;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;

use crate::error::{At, Error, Result, if_found};
use crate::format::identity::Identity;
use crate::format::page::PageKey;
use crate::io::buffer::{self, Buffer, PAGE};
use crate::io::disk::{Access, Disk, DiskFile};

pub const SEGMENTS: &str = "segments";
pub const INDEX: &str = "index";

/// A directory that only the earlier formats have.
const OLD_BLOCKS: &str = "blocks";

/// A file of the folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    Identity,
    /// The identity of a folder whose formatting has not ended.
    NewIdentity,
    Head,
    Checkpoint,
    /// A checkpoint that is being written.
    NewCheckpoint,
    /// The checkpoint that a recovery found, until it has made a better one.
    OldCheckpoint,
    Segment(u32),
    /// A segment that a recovery is putting together.
    NewSegment,
    Run(u64),
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Identity => f.write_str("identity"),
            Self::NewIdentity => f.write_str("identity.new"),
            Self::Head => f.write_str("head"),
            Self::Checkpoint => f.write_str("checkpoint"),
            Self::NewCheckpoint => f.write_str("checkpoint.new"),
            Self::OldCheckpoint => f.write_str("checkpoint.old"),
            Self::NewSegment => write!(f, "{SEGMENTS}/new"),
            Self::Segment(number) => write!(f, "{SEGMENTS}/{number:010}"),
            Self::Run(number) => write!(f, "{INDEX}/{number:020}"),
        }
    }
}

/// Keeps other stores out of a folder until it is dropped.
pub type Lock = Box<dyn Send + Sync>;

/// Whether there is a data folder at `path`, even one that has lost its identity.
pub fn exists(disk: &dyn Disk, path: &Path) -> Result<bool> {
    let names = if_found(disk.list(path)).at(path)?.unwrap_or_default();
    let has = |name: &dyn fmt::Display| names.contains(&name.to_string());
    Ok(has(&Name::Identity) || has(&OLD_BLOCKS) || has(&SEGMENTS) && !has(&Name::NewIdentity))
}

/// The absolute form of `path`, and a disk on which that stays with the directory that is there now.
pub fn pin(disk: Arc<dyn Disk>, path: &Path) -> Result<(Arc<dyn Disk>, PathBuf)> {
    let path = std::path::absolute(path).at(path)?;
    match if_found(disk.pinned(&path)).at(&path)? {
        Some(pinned) => Ok((pinned.unwrap_or(disk), path)),
        None => Err(Error::Unformatted(path)),
    }
}

#[derive(Clone, Debug)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
    pub identity: Identity,
}

impl Folder {
    /// Reads the identity of an existing folder.
    pub fn open(disk: Arc<dyn Disk>, path: &Path) -> Result<Self> {
        let (disk, path) = pin(disk, path)?;
        if !exists(&*disk, &path)? {
            return Err(Error::Unformatted(path));
        }
        Ok(Self { identity: read_identity(&*disk, &path)?, disk, path })
    }

    pub fn lock(&self) -> Result<Lock> {
        match self.disk.lock(&self.path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Err(Error::Locked(self.path.clone()))
            }
            lock => lock.at(&self.path),
        }
    }

    /// Fails if the files at the log's end are another folder's too, which no lock on a directory would show.
    /// One that cannot be read is left to the caller, who will meet it.
    pub fn check_unshared(&self) -> Result<()> {
        let segments = self.numbers(SEGMENTS).unwrap_or_default();
        let mut names = segments.into_iter().rev().take(2).map(Name::Segment).chain([Name::Head]);
        let is_shared =
            |&name: &Name| self.with(name, Access::Read, |it| it.is_shared()).unwrap_or(false);
        names.find(is_shared).map_or(Ok(()), |name| Err(Error::HardLinked(self.path_of(name))))
    }

    /// Fails unless a store that was opened now would find this very folder.
    pub fn check_place(&self) -> Result<()> {
        let identity = if_found(self.disk.open(&self.path_of(Name::Identity), Access::Read));
        match self.disk.is_in_place().at(&self.path)? && identity.at(&self.path)?.is_some() {
            true => Ok(()),
            false => Err(Error::Displaced(self.path.clone())),
        }
    }

    /// Fails if nothing can be read now. Otherwise a read that fails has met a bad sector.
    pub fn check_drive(&self) -> Result<()> {
        read_identity(&*self.disk, &self.path).map(drop)
    }

    /// A public name that no other folder has, but for a copy of this one.
    pub fn id(&self) -> [u8; 32] {
        self.identity.secret.derive("id").0
    }

    pub fn random(&self) -> Result<u64> {
        let mut bytes = [0; 8];
        self.disk.fill_random(&mut bytes).at(&self.path)?;
        Ok(u64::from_le_bytes(bytes))
    }

    pub fn key(&self, name: Name) -> PageKey {
        self.identity.secret.derive(&name.to_string())
    }

    pub fn path_of(&self, name: Name) -> PathBuf {
        self.path.join(name.to_string())
    }

    pub fn needs_recovery(&self, name: Name) -> Error {
        Error::NeedsRecovery(self.path_of(name))
    }

    /// The numbers of the files in one of the two directories, in order.
    pub fn numbers<N: std::str::FromStr + Ord>(&self, dir: &str) -> Result<Vec<N>> {
        let dir = self.path.join(dir);
        let names = if_found(self.disk.list(&dir)).at(&dir)?.unwrap_or_default();
        let mut numbers = Vec::from_iter(names.iter().filter_map(|name| name.parse().ok()));
        numbers.sort();
        Ok(numbers)
    }

    /// Opens a file for one piece of work.
    pub fn with<T>(
        &self,
        name: Name,
        access: Access,
        work: impl FnOnce(&dyn DiskFile) -> std::io::Result<T>,
    ) -> Result<T> {
        let path = self.path_of(name);
        self.disk.open(&path, access).and_then(|file| work(&*file)).at(&path)
    }

    /// As much of `range` as the file has, which is nothing if it is absent.
    pub fn read(&self, name: Name, range: Range<u64>) -> Result<Bytes> {
        read(&*self.disk, &self.path_of(name), range)
    }

    /// Every page of a file, or why it cannot be read. The file is opened once, so it may be replaced meanwhile.
    pub fn pages(&self, name: Name) -> Result<Vec<Result<Bytes>>> {
        let path = self.path_of(name);
        let Some(file) = if_found(self.disk.open(&path, Access::Read)).at(&path)? else {
            return Ok(Vec::new());
        };
        let size = file.size().at(&path)?;
        let page = |offset| buffer::read(&*file, offset..offset + PAGE as u64).at(&path);
        Ok(match buffer::read(&*file, 0..size) {
            Ok(all) => all.chunks(PAGE).map(|page| Ok(all.slice_ref(page))).collect(),
            Err(_) => (0..size).step_by(PAGE).map(page).collect(),
        })
    }

    /// The payload of a page that has a copy at each of these offsets.
    pub fn read_page(&self, name: Name, copies: [u64; 2]) -> Result<Bytes> {
        let key = self.key(name);
        let open = |page: &Bytes| key.open(page).map(|payload| page.slice_ref(payload));
        either_copy(&*self.disk, &self.path_of(name), copies, open)
    }

    /// Makes a file of these pages, twice over, and syncs it but not its name. Any file of that name is
    /// removed first, so that nothing rests on a sync of it that has failed.
    pub fn create(&self, name: Name, pages: &[u8]) -> Result<()> {
        self.remove(name)?;
        let pages = Buffer::copy_of(pages);
        let created = self.with(name, Access::Write, |file| {
            file.write_at(&pages, 0)?;
            file.write_at(&pages, pages.len() as u64)?;
            file.sync()
        });
        created.inspect_err(|_| _ = self.remove(name))
    }

    pub fn rename(&self, from: Name, to: Name) -> Result<()> {
        self.disk.rename(&self.path_of(from), &self.path_of(to)).at(&self.path_of(to))
    }

    pub fn remove(&self, name: Name) -> Result<()> {
        let path = self.path_of(name);
        if_found(self.disk.remove(&path)).map(drop).at(&path)
    }

    /// Makes a name durable. If this fails, the name must be made anew: a second sync would succeed,
    /// and prove nothing.
    pub fn sync_name(&self, name: Name) -> Result<()> {
        let path = self.path_of(name);
        let dir = path.parent().expect("a file is in a directory");
        self.disk.sync_dir(dir).at(dir)
    }
}

fn read(disk: &dyn Disk, path: &Path, range: Range<u64>) -> Result<Bytes> {
    let file = if_found(disk.open(path, Access::Read)).at(path)?;
    file.map_or(Ok(Bytes::new()), |file| buffer::read(&*file, range).at(path))
}

fn read_identity(disk: &dyn Disk, folder: &Path) -> Result<Identity> {
    let path = folder.join(Name::Identity.to_string());
    match either_copy(disk, &path, [0, PAGE as u64], |page| Identity::from_page(page)) {
        Err(Error::NeedsRecovery(path)) => Err(Error::LostIdentity(path)),
        identity => identity?,
    }
}

/// What `open` makes of the first sound copy of a page. If there is none, a failed read is the
/// error, since that may pass.
fn either_copy<T>(
    disk: &dyn Disk,
    path: &Path,
    copies: [u64; 2],
    open: impl Fn(&Bytes) -> Option<T>,
) -> Result<T> {
    let mut error = Error::NeedsRecovery(path.into());
    for offset in copies {
        match read(disk, path, offset..offset + PAGE as u64).map(|page| open(&page)) {
            Ok(Some(value)) => return Ok(value),
            Ok(None) => {}
            Err(failure) => error = failure,
        }
    }
    Err(error)
}
