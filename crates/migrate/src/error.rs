//! Why a folder could not be migrated.

use std::io;
use std::path::{Path, PathBuf};

use kestrel_shred::{BlockRef, Slot};

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

const MEND: &str = "the folder is unchanged, so run the node with its old release until `kestrel \
                    inspect --verify` passes, and migrate then; or move the folder away, make a new one \
                    with `kestrel format`, and let the node catch up";

/// Why a folder could not be migrated. Nothing is lost by any of these.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum Error {
    #[error(transparent)]
    Store(#[from] kestrel_store::Error),
    #[error("{} is missing or damaged: {MEND}", .0.display())]
    DamagedFile(PathBuf),
    #[error(
        "the rooted block {0} is missing or damaged: if it has moved to an archive, name that in the \
         config; otherwise {MEND}"
    )]
    DamagedBlock(BlockRef),
    #[error(
        "the disk has no room for a second copy of the data folder, which is unchanged: free as much \
         space as the folder takes and 100 MB more, and migrate again"
    )]
    NoRoom,
    #[error(
        "the copy did not read back whole, and has been removed: check the disk, and migrate again"
    )]
    DamagedCopy,
    #[error(
        "the folder has the present format, but keeps its old files, because {0}; migrate again once \
         `kestrel inspect --verify` passes"
    )]
    DamagedLog(kestrel_store::Flaw),
    #[error(
        "{} has a log of the present format, but the `identity` of an earlier one, and is unchanged: \
         if it has been migrated before, put back a copy of `identity` from after that; otherwise move \
         `segments`, `index`, `head` and `checkpoint` out of it, and migrate again",
        .0.display()
    )]
    MixedFormats(PathBuf),
    #[error(
        "{} has no sound note of a migration: move it out of the data folder, and migrate again",
        .0.display()
    )]
    InTheWay(PathBuf),
    #[error(
        "the file of the epoch that begins in slot {0} is lost: the folder is unchanged, so run the node \
         with its old release, give it that epoch again, and migrate then"
    )]
    LostEpoch(Slot),
    #[error(
        "an epoch has set block {block} aside, which may yet become final, and the present format cannot \
         keep it so: the folder is unchanged, so run the node with its old release until its root has \
         reached that slot, or give up that slot's blocks by moving {} away; and migrate then",
        file.display()
    )]
    SetAside { block: BlockRef, file: PathBuf },
}

impl Error {
    /// What an error means that has stopped a copy.
    pub(crate) fn of_copy(self) -> Self {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        use kestrel_store::Error::{Io, LostIdentity, NeedsRecovery};
        match self {
            Self::Store(Io { cause, .. })
                if [StorageFull, QuotaExceeded].contains(&cause.kind()) =>
            {
                Self::NoRoom
            }
            Self::Store(NeedsRecovery(_) | LostIdentity(_)) => Self::DamagedCopy,
            error => error,
        }
    }

    /// Whether a drive or the archive has failed, which may pass. Any other error is a refusal.
    pub(crate) fn is_interruption(&self) -> bool {
        use kestrel_store::Error::{Archive, Io};
        matches!(self, Self::Store(Io { .. } | Archive(_)))
    }
}

/// Adds the path to an error of the operating system.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| {
            kestrel_store::Error::Io { path: path.into(), cause: cause.into() }.into()
        })
    }
}
