//! An archive in memory that goes down, fills up, forgets and damages objects on demand.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_store::{Archive, ArchiveId};
use parking_lot::{Mutex, MutexGuard};

/// A way in which an archive goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFault {
    /// Reads and writes fail.
    Down,
    /// Writes fail.
    Full,
    /// Writes succeed, and store nothing.
    Forgets,
    /// Writes succeed, and store the object with one bit changed.
    Garbles,
}

/// The state of a [`FrailArchive`], which a test may read and change.
#[derive(Debug, Default)]
pub struct Shelf {
    /// The objects, by name.
    pub objects: BTreeMap<String, Bytes>,
    /// What is wrong with the archive now.
    pub fault: Option<ArchiveFault>,
    /// The offset of a sector that cannot be read, by its object. Writing the object mends it.
    pub bad_sectors: BTreeMap<String, u64>,
    /// How many reads have been tried.
    pub gets: usize,
    /// How many bytes they have returned.
    pub bytes_read: usize,
}

/// An archive in memory. Its clones share its objects. The default has no identity, like an empty
/// mount point.
#[derive(Clone, Debug, Default)]
pub struct FrailArchive(Arc<Mutex<Shelf>>);

impl FrailArchive {
    /// An archive that has this identity, and no blocks.
    pub fn new(id: u128) -> Self {
        let (archive, (name, object)) = (Self::default(), ArchiveId(id).to_object());
        archive.shelf().objects.insert(name.into(), object);
        archive
    }

    /// Its state. Every read and write waits while this is held.
    pub fn shelf(&self) -> MutexGuard<'_, Shelf> {
        self.0.lock()
    }
}

impl Archive for FrailArchive {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        let mut shelf = self.shelf();
        let stored = match shelf.fault {
            Some(ArchiveFault::Down | ArchiveFault::Full) => {
                return Err(io::Error::other("refused"));
            }
            Some(ArchiveFault::Forgets) => return Ok(()),
            Some(ArchiveFault::Garbles) => flipped(&object, object.len() / 2),
            None => object,
        };
        shelf.objects.insert(name.into(), stored);
        shelf.bad_sectors.remove(name);
        Ok(())
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let mut shelf = self.shelf();
        shelf.gets += 1;
        if shelf.fault == Some(ArchiveFault::Down) {
            return Err(io::Error::other("refused"));
        }
        let Some(object) = shelf.objects.get(name).cloned() else { return Ok(None) };
        if shelf.bad_sectors.get(name).is_some_and(|at| range.contains(at)) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a sector cannot be read"));
        }
        let [start, end] = [range.start, range.end].map(|at| object.len().min(at as usize));
        shelf.bytes_read += end - start;
        Ok(Some(object.slice(start..end)))
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let (shelf, prefix) = (self.shelf(), format!("{prefix}/"));
        if shelf.fault == Some(ArchiveFault::Down) {
            return Err(io::Error::other("refused"));
        }
        Ok(shelf.objects.keys().filter(|name| name.starts_with(&prefix)).cloned().collect())
    }
}

/// The object with one bit of the byte `at` changed.
pub fn flipped(object: &[u8], at: usize) -> Bytes {
    let mut bytes = object.to_vec();
    bytes[at] ^= 1;
    bytes.into()
}
