//! Why a node did not start, and why a call to it failed.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use kestrel_protocol::{BadCluster, OpenError, PublishError, RootError};
use kestrel_shred::{BlockId, BlockRef, PublicKey, Slot};

/// Why a node did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum StartError {
    #[error(transparent)]
    Store(#[from] kestrel_store::Error),
    #[error(transparent)]
    Protocol(#[from] kestrel_protocol::StartError),
    #[error(
        "the key {0} is not in the validator file; to follow, name upstreams, and to wait for \
         an epoch that adds it, set the address to bind"
    )]
    Unlisted(PublicKey),
    #[error("the blocks before slot {0} have moved to an archive, and the node was given none")]
    NoArchive(Slot),
    #[error(
        "{} is not on the mount where this node last kept its data: mount that disk; or, if the \
         folder was moved on purpose and with all its files, remove {}",
        data_dir.display(),
        mount_file.display()
    )]
    OtherMount { data_dir: PathBuf, mount_file: PathBuf },
    #[error(
        "the data folder is under {}, which /etc/fstab lists and which is not mounted: mount that \
         disk; or, if it is no longer used, take it out of /etc/fstab",
        .0.display()
    )]
    NotMounted(PathBuf),
    #[error(
        "there is no data folder at {}: mount its disk; or, to have a new one made, set \
         Config::mount_file to a path that is not on that disk",
        .0.display()
    )]
    NoData(PathBuf),
    #[error(
        "cannot note the data folder's mount in {}: {}; set mount_file to a path that this user \
         can write, and that is not on the data disk",
        .0.display(),
        .1
    )]
    MountFile(PathBuf, io::Error),
    #[error(
        "{} is directly in the mount point of the data disk, so it cannot show a start that came \
         before the mount: unmount the disk and look for a data folder underneath, which has what \
         such a start has signed; then set mount_file to a path that is not on that disk",
        .0.display()
    )]
    MountFileInMountPoint(PathBuf),
    #[error(
        "{} is on the data disk, which /etc/fstab does not list, so it cannot show a start that came \
         before {} was mounted: unmount the disk and look for a data folder underneath, which has \
         what such a start has signed; then set mount_file to a path that is not on that disk, or \
         list the mount",
        mount_file.display(),
        point.display()
    )]
    MountFileOnDataDisk { mount_file: PathBuf, point: PathBuf },
    #[error("cannot start from the given block and epoch: {0}")]
    Start(Error),
    #[error("cannot listen on UDP {0}: {1}")]
    Bind(SocketAddr, io::Error),
    #[error("cannot start the node's threads: {0}")]
    Threads(io::Error),
}

/// Why a call to a node failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum Error {
    #[error("the node has stopped")]
    Stopped,
    #[error(transparent)]
    Publish(#[from] PublishError),
    #[error(transparent)]
    Root(#[from] RootError),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error("block {0} cannot exist, because its id is that of a block of another slot")]
    WrongSlot(BlockRef),
    #[error("block {0} does not descend from the root")]
    RootRefused(BlockRef),
    #[error(transparent)]
    Epoch(#[from] BadCluster),
    #[error("the node cannot write to its disk")]
    DiskFault,
    #[error("the rooted chain has no such block in slot {0}")]
    NotFound(Slot),
    #[error("the node holds no such block of slot {0}, and does not know yet whether one exists")]
    NotYetKnown(Slot),
    #[error("slot {slot} is before this node's start: its chain begins at block {start}")]
    BeforeStart { slot: Slot, start: BlockRef },
    #[error("slot {0} has {count} versions and none is rooted; name one by its id", count = .1.len())]
    Ambiguous(Slot, Vec<BlockId>),
    #[error("the stored copy of block {0} is damaged, and is being fetched again")]
    Damaged(BlockRef),
    #[error("the stored proof of slot {0} is damaged, and is being fetched again")]
    DamagedProof(Slot),
    #[error("the block is in the archive, which cannot be read now: {0}")]
    ArchiveDown(String),
    #[error("the index of the rooted chain is damaged, and is being made again")]
    Rebuilding { needs_archive: bool },
    #[error("the subscriber fell too far behind; subscribe again from the last rooted slot")]
    Lagged,
    #[error(
        "block {0} is complete, but was pruned, archived or damaged before the stream could give all of it"
    )]
    LeftOut(BlockRef),
    #[error("the node has as many subscribers as it allows")]
    TooManySubscribers,
    #[error("cannot read the store: {0}")]
    Store(String),
}

impl From<kestrel_store::Error> for Error {
    fn from(error: kestrel_store::Error) -> Self {
        match error {
            kestrel_store::Error::NotHeld(block) => Self::NotFound(block.slot),
            kestrel_store::Error::Damaged(block) => Self::Damaged(block),
            kestrel_store::Error::Archive(cause) => Self::ArchiveDown(cause.to_string()),
            kestrel_store::Error::WrongArchive(why) => Self::ArchiveDown(why.to_string()),
            kestrel_store::Error::Rebuilding { needs_archive } => {
                Self::Rebuilding { needs_archive }
            }
            other => Self::Store(other.to_string()),
        }
    }
}
