//! The object that gives an archive its identity. Only an operator makes it, never a running node,
//! so a mistyped path or an empty mount point is not taken for an archive.

use std::io;

use bytes::Bytes;

use crate::archive_id::{ArchiveId, WrongArchive};
use crate::error::{Error, Result};
use crate::io::archive::Archive;

const NAME: &str = "identity";
const PREFIX: &str = "kestrel archive ";
const MAX_BYTES: u64 = 256;

impl ArchiveId {
    /// The name of the object that holds an archive's identity.
    pub const OBJECT: &str = NAME;

    /// The name and the bytes of the object by which an archive has this identity.
    pub fn to_object(self) -> (&'static str, Bytes) {
        (NAME, format!("{PREFIX}{self}\n").into())
    }

    fn from_object(object: &[u8]) -> Option<Self> {
        let digits = str::from_utf8(object).ok()?.strip_prefix(PREFIX)?.trim_end();
        u128::from_str_radix(digits, 16).ok().map(Self)
    }
}

/// Reads an archive's identity.
pub fn archive_id(archive: &dyn Archive) -> Result<ArchiveId> {
    let object = archive.get(NAME, 0..MAX_BYTES).map_err(failed)?;
    Ok(object.as_deref().and_then(ArchiveId::from_object).ok_or(WrongArchive::NoIdentity)?)
}

/// Makes an archive by giving it a random identity, unless it has one, and returns the identity.
///
/// Call this once, on an operator's order. A program that called it at every start would make an
/// archive of an empty mount point.
pub fn init_archive(archive: &dyn Archive) -> Result<ArchiveId> {
    if let Some(object) = archive.get(NAME, 0..MAX_BYTES).map_err(failed)? {
        let foreign = || failed(io::Error::other(format!("its `{NAME}` is not an archive's")));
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
