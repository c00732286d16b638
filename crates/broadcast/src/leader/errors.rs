//! Why a block is not published.

use kestrel_shred::{PublicKey, Slot};

use crate::booking::{BookingFault, SLOTS_IN_HAND};

/// The most members that a client may name to be served first. Each takes a copy of the block's end on the leader's link.
pub(crate) const MOST_SERVED_FIRST: usize = 16;

/// Why a block is not published.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum PublishError {
    #[error("slot {slot} is led by {leader}, not by this node")]
    NotLeader { slot: Slot, leader: PublicKey },
    #[error(
        "no known epoch governs slot {0}; give the node that epoch, or its last one with a later `last_slot` (`kestrel add-epoch`)"
    )]
    NoEpoch(Slot),
    #[error(
        "this node has not been ready since it started, and does not lead until then; its status (`kestrel status`) \
         says whether it lacks the root (SetRoot, or `kestrel set-root`), an epoch, its transport key or its peers' settings"
    )]
    NotReady,
    #[error("slot {0} is too far off; a block may be begun 1.5 s before its slot")]
    TooEarly(Slot),
    #[error("slot {0} is over")]
    TooLate(Slot),
    #[error(
        "slot {0} has been signed, or may have been, and signing it again would be equivocation"
    )]
    AlreadySigned(Slot),
    #[error("slot {0} began before this process did, so an earlier one may have signed it")]
    BeforeStart(Slot),
    #[error("slot {0} has not been opened, so its leader is not known")]
    Unopened(Slot),
    #[error(
        "this process has not been told the lowest slot that it may sign: call AllowSigningFrom \
         (Node::allow_signing_from), or run `kestrel allow-signing`"
    )]
    NoSigningFloor,
    #[error(
        "slot {slot} may have been signed already; the lowest that is safe to sign is {lowest}"
    )]
    BelowSigningFloor { slot: Slot, lowest: Slot },
    #[error(
        "the parent must be of an earlier slot, the one in its id, in the same lane, and not below the root"
    )]
    BadParent,
    #[error(
        "this node has yet to send or store the blocks of earlier slots; its link, its signer or its disk is too slow"
    )]
    Backlog,
    #[error(
        "the network is still carrying earlier blocks, or this one is too large to leave in time, and nothing of it was signed; it carries {0} bytes in a slot, so keep blocks within the status's `capacity_bytes_per_second`"
    )]
    OverCapacity(usize),
    #[error("the block is larger than its epoch's limit of {0} bytes")]
    TooLarge(usize),
    #[error(
        "the block was begun with a size of {stated} bytes, and was given {given}, so it has been abandoned"
    )]
    WrongSize { stated: usize, given: usize },
    #[error(
        "{0} cannot be served first, because the block's epoch does not list it; `kestrel peers` shows the members"
    )]
    NotMember(PublicKey),
    #[error("{0} members are too many to serve first; name at most {MOST_SERVED_FIRST}")]
    TooManyServedFirst(usize),
    #[error("no block is open for slot {0}")]
    NotOpen(Slot),
    #[error("the slot could not be recorded on disk, so it is not safe to sign")]
    DiskFault,
    #[error(
        "the block for slot {0} was sent, and peers may have it, but it could not be stored on this node's disk"
    )]
    NotStored(Slot),
    #[error(
        "the block for slot {0} was signed, but no peer has shown in time that it has all of it; peers can \
         fetch it only while this node runs; check that they are up and have opened the slot, and that `link_mbit` is true"
    )]
    NotSent(Slot),
    #[error(
        "this node stands by, and another host is the validator; to change that, call TakeOver \
         (Node::take_over), or run `kestrel take-over`"
    )]
    StandsBy,
    #[error("slot {0} was not signed: {1}")]
    Signer(Slot, SignerFault),
    #[error("slot {0} was not booked, so nothing of it was signed: {1}")]
    NotBooked(Slot, BookingFault),
    #[error(
        "a spare signs only booked slots, and the epoch of slot {0} does not have this validator book; give its entry \
         `books_slots = true` in an epoch (`kestrel add-epoch`), or make this its only host, as `kestrel status` says"
    )]
    SpareWithoutBooking(Slot),
    #[error(
        "{SLOTS_IN_HAND} later slots than the running one are expected already; expect only the next few"
    )]
    TooManyExpected,
}

/// Why the signer gave no signature.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum SignerFault {
    #[error("the signer is down, or is not connected")]
    Down,
    /// The signer has refused, or has broken down over a request. The text is for people to read.
    #[error("the signer failed: {0}")]
    Failed(String),
    #[error("the signer gave a signature that is not this validator's for the request")]
    BadSignature,
    #[error("the signer did not answer before the slot was over")]
    TooSlow,
    /// The text says how the node knows.
    #[error(
        "this node has stopped signing, since its key is in use twice: {0}; stop the other node, \
         or make it a spare with `spare_key_file`, and then restart this one"
    )]
    KeyInUseTwice(String),
    #[error(
        "this node signs nothing while its listed port is taken, perhaps by another copy of it; stop \
         one of the two programs, or give this node a free port as its `public_address`"
    )]
    PortTaken,
}
