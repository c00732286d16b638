//! What can go wrong with a data folder.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_shred::{BlockRef, ClusterId, Slot};

use crate::archive_id::WrongArchive;
use crate::version::{FORMAT, OLDEST_FORMAT};

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

/// Why the store could not do something.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The operating system refused or failed.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// What the operating system said. One failed sync can fail several writes.
        cause: Arc<io::Error>,
    },
    /// Another store has the folder open.
    #[error("the data folder {} is in use by another node", .0.display())]
    Locked(PathBuf),
    /// The folder that the store has open would not be found at the next start.
    #[error(
        "the data folder that this node opened is no longer at {}, so nothing can be stored: mount \
         it or put it back, or restart the node if the folder that is there now is the right one",
        .0.display()
    )]
    Displaced(PathBuf),
    /// Nothing has been formatted at the path.
    #[error(
        "there is no data folder at {}: mount its disk; or, if the disk is new, make one with \
         `kestrel format` (Node::format)",
        .0.display()
    )]
    Unformatted(PathBuf),
    /// The path that was to be formatted has a data folder.
    #[error(
        "there is a data folder at {} already, and none is ever overwritten: start the node on it, \
         or move it away first",
        .0.display()
    )]
    Formatted(PathBuf),
    /// The path is not a data folder.
    #[error("{} is not a data folder: it has no identity file", .0.display())]
    NoIdentity(PathBuf),
    /// The folder was made for another cluster.
    #[error("the data folder belongs to cluster {found}, not to cluster {expected}")]
    OtherCluster {
        /// The folder's cluster.
        found: ClusterId,
        /// The one that was asked for.
        expected: ClusterId,
    },
    /// The folder was made by another version of this program.
    #[error(
        "the data folder is in format {0}, and only formats {OLDEST_FORMAT} to {FORMAT} are known"
    )]
    UnknownFormat(u32),
    /// A file that cannot be fetched from peers has no copy left that passes its checksum.
    #[error("{} is damaged beyond repair", .0.display())]
    DamagedFile(PathBuf),
    /// A validator set was stored, and its file is gone.
    #[error("the epoch that starts at slot {0} has been lost; give it to the node again")]
    LostEpoch(Slot),
    /// The store should hold the block, but cannot read it. `Reader::take_damaged` reports the
    /// block too.
    #[error("block {0} is damaged on disk, and must be fetched again")]
    Damaged(BlockRef),
    /// The block, or one of its sets, is not in the store.
    #[error("block {0} is not held")]
    NotHeld(BlockRef),
    /// The block has moved to the archive, from which `Reader::read_archived` reads it.
    #[error("block {0} has moved to the archive")]
    Archived(BlockRef),
    /// A [prompt](crate::Reader::prompt) reader, or a write, needs a damaged page of the chain's index.
    #[error("the index of the rooted chain is damaged, and is being made again")]
    Rebuilding {
        /// Whether only a reader that may wait for the archive can go on. If not, some pages have
        /// been mended, and the same call goes on from there.
        needs_archive: bool,
    },
    /// The archive refused or failed.
    #[error("the archive failed: {0}")]
    Archive(Arc<io::Error>),
    /// The archive answers, but is not the one that holds this folder's chain.
    #[error(transparent)]
    WrongArchive(#[from] WrongArchive),
    /// The block cannot be the next root.
    #[error("block {0} does not extend the rooted chain")]
    OffChain(BlockRef),
    /// The block cannot be pruned.
    #[error("block {0} is on the rooted chain, and is never pruned")]
    Rooted(BlockRef),
}

/// Adds the path to an error of the operating system.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io { path: path.into(), cause: cause.into() })
    }
}

/// Turns "no such file" into `None`.
pub(crate) fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
