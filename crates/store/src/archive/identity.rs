//! What tells one archive from another, and why an archive may not be a folder's own.
//!
//! Only an operator gives an archive its identity, so a mistyped path or an empty mount point is not taken for one.

use std::fmt;

use bytes::Bytes;

/// The random name that an archive is given when it is made. A copy of the archive has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveId(pub u128);

impl fmt::Display for ArchiveId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

/// Why an archive that answers is not the one that holds a folder's chain. No block moves to such
/// an archive, and no block counts as lost for being absent from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum WrongArchive {
    /// Nobody has made an archive there.
    #[error(
        "the archive has no identity: its location is wrong, or it is not mounted, or it has yet \
         to be made with `kestrel archive init`"
    )]
    NoIdentity,
    /// The folder's blocks have moved to another archive.
    #[error(
        "the archive's identity is {found}, but this node's blocks are in archive {expected}: put \
         that one back, or accept this one with `kestrel archive adopt`"
    )]
    OtherIdentity {
        /// The archive that was reached.
        found: ArchiveId,
        /// The one that the folder has recorded.
        expected: ArchiveId,
    },
    /// The archive has the right identity, but no trace of the segment with this number, which moved last.
    #[error(
        "the archive lacks segment {0}, which moved to it last: it has been emptied, or is an old \
         or unfinished copy; put the right one back, or accept this one with `kestrel archive adopt`"
    )]
    Incomplete(u32),
}

const NAME: &str = "identity";
const PREFIX: &str = "kestrel archive ";

impl ArchiveId {
    /// The name of the object that holds an archive's identity.
    pub const OBJECT: &str = NAME;

    /// The name and the bytes of the object by which an archive has this identity.
    pub fn to_object(self) -> (&'static str, Bytes) {
        (NAME, format!("{PREFIX}{self}\n").into())
    }

    pub(super) fn from_object(object: &[u8]) -> Option<Self> {
        let digits = str::from_utf8(object).ok()?.strip_prefix(PREFIX)?.trim_end();
        u128::from_str_radix(digits, 16).ok().map(Self)
    }
}
