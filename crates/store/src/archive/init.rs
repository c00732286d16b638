//! Reading an archive's identity, and giving it one.

use std::io;

use crate::archive::identity::{ArchiveId, WrongArchive};
use crate::error::{Error, Result};
use crate::io::archive::Archive;

const MAX_BYTES: u64 = 256;

/// Reads an archive's identity.
pub fn archive_id(archive: &dyn Archive) -> Result<ArchiveId> {
    let object = archive.get(ArchiveId::OBJECT, 0..MAX_BYTES).map_err(failed)?;
    Ok(object.as_deref().and_then(ArchiveId::from_object).ok_or(WrongArchive::NoIdentity)?)
}

/// Makes an archive by giving it a random identity, unless it has one, and returns the identity.
///
/// Call this once, on an operator's order. A program that called it at every start would make an
/// archive of an empty mount point.
pub fn init_archive(archive: &dyn Archive) -> Result<ArchiveId> {
    if let Some(object) = archive.get(ArchiveId::OBJECT, 0..MAX_BYTES).map_err(failed)? {
        let foreign =
            || failed(io::Error::other(format!("its `{}` is not an archive's", ArchiveId::OBJECT)));
        return ArchiveId::from_object(&object).ok_or_else(foreign);
    }
    let mut random = [0; 16];
    getrandom::fill(&mut random).map_err(|cause| failed(io::Error::other(cause)))?;
    let (name, object) = ArchiveId(u128::from_le_bytes(random)).to_object();
    archive.put(name, object).map_err(failed)?;
    archive_id(archive)
}

fn failed(cause: io::Error) -> Error {
    Error::Archive(cause.into())
}
