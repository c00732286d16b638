//! Why a node did not start, and why a call to it failed.

use std::io;
use std::net::SocketAddr;

use kestrel_protocol::{
    BadCluster, FetchError, ForgetError, GREATEST_SIZE, LEAST_SIZE, OpenError, PublishError,
    RootError, VoteError,
};
use kestrel_shred::{BlockId, BlockRef, Lane, Lanes, PublicKey, Slot};

use crate::takeover::TakeoverError;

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
        "`allow_forgetting` deletes old blocks, and the archive of [history] keeps every one; remove one of the two \
         from the config"
    )]
    ForgettingWithArchive,
    #[error("cannot start from the given block and epoch: {0}")]
    Start(Error),
    #[error(
        "max_root_age must be longer than a slot, which is {0:?}, or the node could not stay current"
    )]
    MaxRootAge(std::time::Duration),
    #[error(
        "max_datagram_bytes is {0}, and must be from {LEAST_SIZE} to {GREATEST_SIZE}; it is the MTU less 28 bytes, or less 48 over IPv6"
    )]
    MaxDatagramBytes(usize),
    #[error(
        "the validator file has {file} lanes, and the data folder was made for {folder}; a cluster's lanes cannot change, so correct the file or make a new folder (`kestrel format`)"
    )]
    OtherLanes { file: Lanes, folder: Lanes },
    #[error("this needs a data folder, and the config is that of a transport without a ledger")]
    NoFolder,
    #[error("`{0}` needs the ledger; remove it from the config, or run a full node")]
    NeedsLedger(&'static str),
    #[error("the spare key is a validator's key; give the spare one of its own (`kestrel keygen`)")]
    SpareKeyInUse,
    #[error(
        "an earlier release's record of terms says that another host has taken over, and without a ledger it cannot \
         stand by; if every other host is off for good, remove the files named CLUSTER-KEY from KEY_FILE.terms \
         (Config::terms_dir), and from every other such directory beside it"
    )]
    HandedOver,
    #[error(
        "public_address is {0}, to which nobody can send; give the IP address and port at which \
         the other validators reach this node"
    )]
    PublicAddress(SocketAddr),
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
    #[error(
        "this call needs the ledger, and the node runs as a transport only; to have one, start it \
         with a data folder"
    )]
    NoLedger,
    #[error(transparent)]
    Publish(#[from] PublishError),
    #[error(transparent)]
    Root(#[from] RootError),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Vote(#[from] VoteError),
    #[error(transparent)]
    Takeover(#[from] TakeoverError),
    #[error("block {0} cannot exist, because its id is that of a block of another slot")]
    WrongSlot(BlockRef),
    #[error(
        "the cluster has {0} lanes, so this call must name one (Node::lane, `lane` in gRPC, or --lane)"
    )]
    NoLane(Lanes),
    #[error("there is no lane {lane}: the cluster has {lanes}, and they count from 0")]
    NoSuchLane { lane: Lane, lanes: Lanes },
    #[error("there is no slot {slot}: with this many lanes the last is {last}")]
    NoSuchSlot { slot: Slot, last: Slot },
    #[error("block {block} is in lane {lane}, and the call names another")]
    WrongLane { block: BlockRef, lane: Lane },
    #[error("block {0} does not descend from the root")]
    RootRefused(BlockRef),
    #[error(transparent)]
    Epoch(#[from] BadCluster),
    #[error(transparent)]
    Forget(#[from] ForgetError),
    /// The text is the error of the write with which the fault began.
    #[error("the node cannot write to its disk: {0}")]
    DiskFault(String),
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
    #[error("the subscriber fell too far behind; subscribe again from the last rooted slot")]
    Lagged,
    #[error(
        "the node has forgotten which of the slots before {0} were missing, or which roots it refused then; subscribe \
         from that slot, and read the rooted blocks before it with GetBlocks (Node::rooted_chain)"
    )]
    Forgotten(Slot),
    #[error(
        "block {0} is complete, but was pruned or could not be read before the stream could give all of it"
    )]
    LeftOut(BlockRef),
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error("a full node serves peers from its own ledger, and asks its client for no block")]
    HasLedger,
    #[error("another caller now serves this node's blocks")]
    Replaced,
    #[error("these are not the headers and the bytes of one whole block")]
    BadParts,
    #[error("the node has as many subscribers as it allows")]
    TooManySubscribers,
    #[error("cannot read the store: {0}")]
    Store(String),
}

impl From<kestrel_store::Error> for Error {
    fn from(error: kestrel_store::Error) -> Self {
        match error {
            kestrel_store::Error::NotHeld(block) => Self::NotFound(block.slot),
            kestrel_store::Error::Forgotten { block, start } => {
                Self::BeforeStart { slot: block.slot, start }
            }
            kestrel_store::Error::Damaged(block) => Self::Damaged(block),
            kestrel_store::Error::Archive(cause) => Self::ArchiveDown(cause.to_string()),
            kestrel_store::Error::WrongArchive(why) => Self::ArchiveDown(why.to_string()),
            other => Self::Store(other.to_string()),
        }
    }
}
