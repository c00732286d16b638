//! What can go wrong with a data folder.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_shred::{BlockRef, ClusterId};

use crate::archive::identity::WrongArchive;

/// The format of the data folders that this program reads and writes.
pub const FORMAT: u32 = 7;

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
    /// A file that the store changes in place is another folder's too.
    #[error(
        "{} has a second hard link or is a symbolic one, so writing it would change another copy of the data folder: \
         remove that copy, or replace this folder with a true one (`cp -a`, and not `cp -al` or `cp -as`)",
        .0.display()
    )]
    HardLinked(PathBuf),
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
    /// The folder was made for another cluster.
    #[error("the data folder belongs to cluster {found}, not to cluster {expected}")]
    OtherCluster {
        /// The folder's cluster.
        found: ClusterId,
        /// The one that was asked for.
        expected: ClusterId,
    },
    /// The folder was made by an earlier version of this program.
    #[error("the data folder is in format {0}: bring it to format {FORMAT} with `kestrel migrate`")]
    OldFormat(u32),
    /// The folder was made by a version of this program that is too old or too new.
    #[error("the data folder is in format {0}, and this program knows only format {FORMAT}")]
    UnknownFormat(u32),
    /// A record passes its checksum, and this program would never have written it.
    #[error("{} has a record that only a later version of this program can read", .0.display())]
    UnknownRecord(PathBuf),
    /// A file lacks what the rest of the folder says that it has. No crash or single bad sector does that.
    #[error(
        "{} is missing, damaged, or older than the rest of the data folder: put it back, or stop \
         the node and rebuild the folder with `kestrel recover`",
        .0.display()
    )]
    NeedsRecovery(PathBuf),
    /// Both copies of the folder's identity are lost, and with them the key of every other file.
    #[error(
        "{} is missing or damaged, and nothing can be read without it: put back any copy of it, or \
         move the data folder away and make a new one with `kestrel format`",
        .0.display()
    )]
    LostIdentity(PathBuf),
    /// The folder's identity is sound, and is the key of no other file in it.
    #[error(
        "{} opens no other file of the data folder, so it is another folder's: put back a copy of \
         this folder's own; or, if it is the right one, move the other files away",
        .0.display()
    )]
    OtherIdentity(PathBuf),
    /// Segments have moved to an archive, and none was given.
    #[error(
        "a part of the data folder has moved to an archive: name that archive in the config; or, if \
         it is lost for good, name a new one and run `kestrel archive adopt`"
    )]
    NoArchive,
    /// A recovery has nothing to read.
    #[error(
        "{} has neither a segment nor a checkpoint: name its archive in the config; or, if it had \
         none, move the folder away and make a new one with `kestrel format`",
        .0.display()
    )]
    NoSegments(PathBuf),
    /// The store should hold the block, but cannot read it. `Reader::take_damaged` reports the
    /// block too.
    #[error("block {0} is damaged on disk, and must be fetched again")]
    Damaged(BlockRef),
    /// The block, or one of its sets, is not in the store.
    #[error("block {0} is not held")]
    NotHeld(BlockRef),
    /// The block is forgotten, if the store ever held it.
    #[error("block {block} is forgotten: its chain now begins at block {start}")]
    Forgotten {
        /// The block that was asked for.
        block: BlockRef,
        /// The first rooted block of its lane.
        start: BlockRef,
    },
    /// A folder either keeps its history in an archive, or forgets it.
    #[error(
        "a data folder cannot both forget blocks and have an archive, which keeps every block: remove \
         the archive from the config if nothing has moved there, or else use a new data folder"
    )]
    ForgettingWithArchive,
    /// A part of the block has moved to the archive, which this reader does not call.
    #[error("block {0} has moved to the archive")]
    Archived(BlockRef),
    /// The archive refused or failed.
    #[error("the archive failed: {0}")]
    Archive(Arc<io::Error>),
    /// The archive answers, but is not the one that holds this folder's segments.
    #[error(transparent)]
    WrongArchive(#[from] WrongArchive),
    /// A bulk write would take the folder over its limit. That is no fault: try it again soon.
    #[error("the data folder is at its limit, until more has moved to the archive")]
    NoRoom {
        /// Whether the archive fails, so that no room is about to be made.
        is_stuck: bool,
    },
    /// The block cannot be the next root.
    #[error("block {0} does not extend the rooted chain")]
    OffChain(BlockRef),
    /// The block cannot be pruned.
    #[error("block {0} is on the rooted chain, and is never pruned")]
    Rooted(BlockRef),
}

impl Error {
    /// Whether the disk, or the quota, has no room left.
    pub fn is_full_disk(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

impl Error {
    /// Whether a read has failed for a want of rights, memory, descriptors or alignment, which says nothing about the bytes.
    pub(crate) fn is_refusal(&self) -> bool {
        use io::ErrorKind::{InvalidInput, OutOfMemory, PermissionDenied};
        let Self::Io { cause, .. } = self else { return false };
        matches!(cause.kind(), PermissionDenied | OutOfMemory | InvalidInput)
            || matches!(cause.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
    }

    pub(crate) fn is_forbidden(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::PermissionDenied)
    }

    /// A start cannot tell a failed read that will pass from two bad sectors, so it names the way out of those.
    pub(crate) fn advising_recovery(self) -> Self {
        match self {
            Self::Io { path, cause } if cause.kind() != io::ErrorKind::PermissionDenied => {
                let advice =
                    format!("{cause}; if the drive works and this lasts, run `kestrel recover`");
                Self::Io { path, cause: io::Error::new(cause.kind(), advice).into() }
            }
            other => other,
        }
    }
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
