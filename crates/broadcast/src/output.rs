//! What the broadcast tells the layer above it, and asks of it.

use std::sync::Arc;

use kestrel_link::Change;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::Packet;
use kestrel_plane::Received;
use kestrel_shred::{
    BlockInfo, BlockRef, CodedSet, EquivocationProof, Half, Shred, SignRequest, SignedHeader, Slot,
};

use crate::leader::errors::PublishError;
use crate::serve::Asked;
use crate::tree::summary::FirstWaveSummary;

/// One thing that [`Broadcast::poll`](crate::Broadcast::poll) gives. Only `MaySign`, `Sign` and `Asked` need an answer.
pub enum Output {
    /// The first shred of a set has been verified, or signed here.
    SetSeen {
        /// That shred.
        shred: Shred,
        /// Whether its id ties it to the set before it, which was seen earlier, and it conflicts with no set in memory.
        is_tied: bool,
    },
    /// A set is whole, whether it was rebuilt or signed here. The broadcast does not keep its bytes.
    Set(Arc<CodedSet>),
    /// Every set of this block has been given out. Until the block is [claimed](crate::Broadcast::claim), this is
    /// repeated with each further set of its slot.
    Whole(BlockInfo),
    /// The leader of this slot has signed a set that is badly coded.
    Invalid(Slot),
    /// This slot has left memory with sets that no block has claimed.
    Abandoned(Slot),

    /// The leader of a recent slot has signed two versions. The proof has been checked, and pushed to peers.
    Conflict(EquivocationProof),
    /// A peer has sent evidence that memory cannot settle.
    Stray(ValidatorIndex, Stray),
    /// A peer has shown the last shred of a recent block that this node lacks. It is verified, and has been shown on.
    ShownOn(Shred),
    /// Such a shred has left memory.
    ShownExpired(Shred),

    /// Nothing of this slot is signed until it has a [permit](crate::Broadcast::permit).
    MaySign(Slot),
    /// The validator's key is to sign this, and the answer goes to [`signed`](crate::Broadcast::signed).
    Sign(SignRequest),
    /// The last set of this node's own block has been signed. `Set` follows.
    Signed(BlockRef),
    /// How this node sent the first wave of its block. `Sent` follows at once.
    FirstWave(FirstWaveSummary),
    /// This node has sent every shred of its block once.
    Sent(BlockRef),
    /// This node will send no more of a block that it has sent.
    Retired(BlockRef),
    /// This node's block of the slot will not be finished.
    Failed(Slot, PublishError),

    /// A peer asks for a set or for headers. The answer goes to [`Server::send_reply`](crate::serve::Server::send_reply).
    Asked(Asked),
    /// An authentic and fresh message that is not for the broadcast. Whoever takes it counts its outcome.
    Message(ValidatorIndex, Message),
    /// An authentic packet from a guest, which counts only if it is [offered](crate::Broadcast::offer).
    FromGuest(ValidatorIndex, Packet),
    /// Verified whole shreds have reached a node that follows upstreams.
    Received(Received),
    /// The broadcast has followed this change, and the layers above it must too.
    Link(Change),
}

/// Evidence whose signatures have not been checked.
pub enum Stray {
    /// A set that is not known, and that may conflict with a stored one.
    Half(Half),
    /// The same for headers of one slot that the peer has shown.
    Headers(Vec<SignedHeader>),
    /// A shred of a set that has not entered memory, as it is late, early, refused or only shown.
    Untaken(Shred),
    /// A proof of a slot that is old, already proven, or perhaps a gap, or whose leader is not known.
    Proof(EquivocationProof),
}
