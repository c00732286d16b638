//! What tells one archive from another, and why an archive may not be a folder's own.

use std::fmt;

use kestrel_shred::BlockRef;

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
    #[error("the archive's identity is {found}, but this node's blocks are in archive {expected}")]
    OtherIdentity {
        /// The archive that was reached.
        found: ArchiveId,
        /// The one that the folder has recorded.
        expected: ArchiveId,
    },
    /// The archive has the right identity, but none of the blocks that moved last.
    #[error(
        "the archive lacks the blocks that moved to it last, up to {0}: it has been emptied, or is \
         an old or unfinished copy"
    )]
    Incomplete(BlockRef),
}
