//! What a node without a ledger tells its driver.

use kestrel_shred::{BlockInfo, BlockRef, EquivocationProof, Set, SignRequest, Slot};

use super::memory::Excerpt;
use crate::leader::errors::PublishError;
use crate::serve::Asked;
use crate::tree::summary::FirstWaveSummary;

/// One thing that [`Standalone::poll`](super::Standalone::poll) gives.
#[derive(Debug)]
pub enum Event {
    /// One more set of a version is verified, as are all the sets before it. The version may yet prove invalid, or
    /// never be finished.
    SetAvailable(Set),
    /// These are exactly the bytes that the block's signer signed. A block is reported once, and again for each fetch after it
    /// has left memory.
    Complete {
        /// The block.
        info: BlockInfo,
        /// Its sets, in order.
        sets: Vec<Set>,
        /// Whether any shred that it was built from came in answer to a request.
        repaired: bool,
        /// Whether the leader's first wave of shreds was not enough here.
        later_wave: bool,
    },
    /// A version of the slot is badly coded, and no node will ever complete that version.
    Invalid(Slot),
    /// The leader of a slot has signed two versions. A [weak](EquivocationProof::is_weak) proof may be followed by one
    /// that is not.
    Equivocation(EquivocationProof),
    /// Two versions that one key has signed have both been delivered, and that key is not known to have led their slot. If the
    /// node learns that it did, `Equivocation` follows.
    UnconfirmedProof(EquivocationProof),
    /// The validator's key is to sign this, and the answer goes to [`handle_signature`](super::Standalone::handle_signature).
    Sign(SignRequest),
    /// How this node sent the first wave of its block. `Sent` follows at once.
    FirstWave(FirstWaveSummary),
    /// This node has sent every shred of its block once.
    Sent(BlockRef),
    /// A peer has verified all of that block, or there is none. See [`seek_holder`](super::Standalone::seek_holder).
    Reached(BlockRef),
    /// This node's block of the slot will not be finished, or no peer has shown that it has it.
    Failed(Slot, PublishError),
    /// A peer's request is to be [answered](Asked::answer) from the excerpt. If there is none, memory lacks what the peer
    /// wants, and the client's own store may have it. Each reply must go to [`send_reply`](super::Standalone::send_reply).
    Asked(Asked, Option<Excerpt>),
}

/// Why a block is not fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum FetchError {
    #[error("{0} cannot exist, because its id is that of a block of another slot")]
    WrongSlot(BlockRef),
    #[error("{0} blocks are being fetched already; cancel one, or wait until one has come")]
    TooMany(usize),
}
