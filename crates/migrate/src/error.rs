//! Why a folder could not be migrated.

use std::io;
use std::path::{Path, PathBuf};

use kestrel_shred::BlockRef;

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
        "the copy that an earlier try had left was damaged, and has been removed: migrate again"
    )]
    DamagedCopy,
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
