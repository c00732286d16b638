//! A folder's link to its archive: the calls to it, and the check that it is the folder's own.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::archive::downloads::Downloads;
use crate::archive::identity::{ArchiveId, WrongArchive};
use crate::archive::init::archive_id;
use crate::archive::object::{self, Note, Object, ObjectId};
use crate::error::{Error, Result};
use crate::format::folder::Folder;
use crate::io::archive::Archive;
use crate::io::buffer::SECTOR;

/// What has been done with the archive since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct ArchiveCounts {
    /// The blocks whose local copy was removed.
    pub moved_blocks: u64,
    /// The segments that were written to the archive.
    pub uploads: u64,
    /// The parts of segments that were read from the archive for a client or a peer.
    pub reads: u64,
    /// The calls to the archive that failed.
    pub errors: u64,
    /// How often an archived block was found to be absent or damaged.
    pub damaged: u64,
}

#[derive(Debug)]
pub struct ArchiveLink {
    pub(crate) archive: Arc<dyn Archive>,
    prefix: String,
    pub(super) downloads: Downloads,
    pub counts: Mutex<ArchiveCounts>,
}

impl ArchiveLink {
    pub fn new(archive: Arc<dyn Archive>, folder: &Folder) -> Self {
        let (downloads, counts) = Default::default();
        Self { archive, prefix: object::prefix(folder), downloads, counts }
    }

    pub(crate) fn visit(&self) -> Result<Visit<'_>> {
        let pinned = self.archive.pinned().map_err(|cause| self.failed(cause))?;
        Ok(Visit { link: self, archive: pinned.unwrap_or_else(|| self.archive.clone()) })
    }

    pub(crate) fn name_of(&self, id: ObjectId) -> String {
        id.name(&self.prefix)
    }

    fn failed(&self, cause: impl Into<Arc<io::Error>>) -> Error {
        self.counts.lock().errors += 1;
        Error::Archive(cause.into())
    }
}

/// A series of calls that all reach one archive, even if something else is mounted in its place meanwhile.
pub(crate) struct Visit<'a> {
    link: &'a ArchiveLink,
    archive: Arc<dyn Archive>,
}

impl Visit<'_> {
    pub fn wants_threads(&self) -> bool {
        self.archive.wants_threads()
    }

    /// Returns the archive's identity, if it is the archive that `note` describes. The identity alone
    /// would not show that the archive has been emptied, or is an old copy.
    pub fn check(&self, note: Note) -> Result<ArchiveId> {
        let found = match archive_id(&*self.archive) {
            Err(Error::Archive(cause)) => return Err(self.link.failed(cause)),
            found => found?,
        };
        if let Some(expected) = note.archive.filter(|&expected| expected != found) {
            return Err(WrongArchive::OtherIdentity { found, expected }.into());
        }
        if let Some(last) = note.last
            && self.get(&last.receipt(&self.link.prefix), 0..1)?.is_none()
            && self.get(&last.name(&self.link.prefix), 0..1)?.is_none()
        {
            return Err(WrongArchive::Incomplete(last.segment).into());
        }
        Ok(found)
    }

    /// As much of `range` as an object has. It counts as absent or short only in the archive of `note`.
    pub fn read(&self, note: Note, id: ObjectId, range: Range<u64>) -> Result<Bytes> {
        let name = id.name(&self.link.prefix);
        if let Some(bytes) = self.get(&name, range.clone())?
            && bytes.len() as u64 == range.end - range.start
        {
            self.link.counts.lock().reads += 1;
            return Ok(bytes);
        }
        // A bucket that is away seems empty, or to hold a proxy's page. It may be back by the time of the check.
        self.check(note)?;
        Ok(self.get(&name, range)?.unwrap_or_default())
    }

    /// The same for an object that was listed, with zeros in the place of each bad sector. The rest of its page may
    /// have whole blocks.
    pub fn read_around_bad_sectors(
        &self,
        note: Note,
        id: ObjectId,
        range: Range<u64>,
    ) -> Result<Bytes> {
        let (name, len) = (id.name(&self.link.prefix), range.end - range.start);
        match self.unless_bad_sector(|| self.archive.get(&name, range.clone()))? {
            Some(Some(bytes)) if bytes.len() as u64 == len => Ok(bytes),
            Some(_) => self.read(note, id, range),
            None if len <= SECTOR as u64 => Ok(vec![0; len as usize].into()),
            None => {
                let middle = range.start + (len / 2).next_multiple_of(SECTOR as u64);
                let read = |half| self.read_around_bad_sectors(note, id, half);
                Ok([read(range.start..middle)?, read(middle..range.end)?].concat().into())
            }
        }
    }

    /// Whether the archive has the very bytes of this object.
    pub fn holds(&self, id: ObjectId) -> Result<bool> {
        let name = self.link.name_of(id);
        let digest = self.unless_bad_sector(|| {
            let mut hasher = blake3::Hasher::new();
            // The tables repeat a part of the segment, and so are shorter than it is.
            self.archive.get_into(&name, 2 * u64::from(id.len), &mut hasher)?;
            Ok(object::digest(hasher.finalize()))
        })?;
        Ok(digest == Some(id.digest))
    }

    /// The bytes of an object's tables, if the whole object is sound.
    pub fn tables(&self, id: ObjectId) -> Result<Option<Bytes>> {
        let whole = self.get(&self.link.name_of(id), 0..2 * u64::from(id.len))?;
        let sound = whole.filter(|it| object::digest(blake3::hash(it)) == id.digest);
        Ok(sound.and_then(|it| Some(it.slice_ref(it.get(id.len as usize..)?))))
    }

    /// Whether the archive of `note` has lost this object, or has damaged it.
    pub fn has_harmed(&self, note: Note, id: ObjectId) -> Result<bool> {
        // A bucket that is away seems empty.
        Ok(!self.holds(id)? && !self.check(note).and_then(|_| self.holds(id))?)
    }

    /// Makes the archive hold an object, and reads it back. One that is there is not written again, since it
    /// may be all that another copy of the folder has left, and a write can go wrong.
    pub fn store(&self, object: &Object, mut bytes: impl io::BufRead) -> Result<()> {
        if self.holds(object.id)? {
            return Ok(());
        }
        let put =
            self.archive.put_from(&object.id.name(&self.link.prefix), object.size(), &mut bytes);
        // A failure to read the segment is no fault of the archive.
        put.map_err(|cause| cause.downcast().unwrap_or_else(|cause| self.link.failed(cause)))?;
        self.link.counts.lock().uploads += 1;
        let differs = || io::Error::other("it does not return the segment that it was given");
        self.holds(object.id)?.then_some(()).ok_or_else(|| self.link.failed(differs()))
    }

    pub fn write_receipt(&self, id: ObjectId) -> Result<()> {
        let put =
            self.archive.put(&id.receipt(&self.link.prefix), Bytes::from_static(b"verified\n"));
        put.map_err(|cause| self.link.failed(cause))
    }

    /// The objects of this folder, and of any copies of it.
    pub fn list(&self) -> Result<Vec<ObjectId>> {
        let names =
            self.archive.list(&self.link.prefix).map_err(|cause| self.link.failed(cause))?;
        Ok(names.iter().filter_map(|name| ObjectId::parse(name)).collect())
    }

    /// An object with a bad sector in `range` gives no bytes, and so fails its checks like any other damaged
    /// object.
    fn get(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let got = self.unless_bad_sector(|| self.archive.get(name, range.clone()))?;
        Ok(got.unwrap_or(Some(Bytes::new())))
    }

    /// A drive that cannot read the identity either has no bad sector, but is down.
    fn unless_bad_sector<T>(&self, read: impl Fn() -> io::Result<T>) -> Result<Option<T>> {
        let is_bad_sector = |cause: &io::Error| {
            cause.kind() == io::ErrorKind::InvalidData && archive_id(&*self.archive).is_ok()
        };
        // The drive may have come back between the first try and the read of the identity.
        for _ in 0..2 {
            match read() {
                Err(cause) if is_bad_sector(&cause) => {}
                got => return got.map(Some).map_err(|cause| self.link.failed(cause)),
            }
        }
        Ok(None)
    }
}
