//! What the protocol asks of its driver, and what it tells its client.

use kestrel_broadcast::leader::errors::PublishError;
use kestrel_broadcast::tree::summary::FirstWaveSummary;
use kestrel_shred::{BlockInfo, BlockRef, EquivocationProof, SetId, SignRequest, Slot};

use crate::equivocation::leaders::HeldProof;
use crate::io::errors::{NotCurrent, NotReady};
use crate::io::query::Query;
use crate::io::storage::{Dropped, Write};

/// Something that the driver must do, other than sending a packet.
#[derive(Debug)]
pub enum Action {
    /// Tell the client of this event.
    Event(Event),
    /// Apply this to the store, off the packet path and after all earlier writes. Then hand it
    /// back to `Protocol::handle_write_result`, in the same
    /// order.
    Write(Write),
    /// Run [`Query::answer`] against the store, off the packet path, and hand the answer to
    /// `Protocol::handle_answer`. Queries may be answered in any
    /// order, but every query must be answered.
    Query(Query),
    /// Have the validator's signing key sign this, and hand the answer to
    /// `Protocol::handle_signature`. A driver that holds the key
    /// answers at once, with the same time. Other answers may come in any order, late, or never.
    Sign(SignRequest),
}

/// Something that the client may act on.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Event {
    /// One more set of a version is verified and readable, as are all the sets before it.
    /// The version may yet prove invalid, or never be finished.
    SetAvailable {
        /// The slot.
        slot: Slot,
        /// The set's place in the block.
        number: u16,
        /// The set's id, which identifies the version up to this set.
        set: SetId,
    },
    /// The node has all the bytes that the leader signed, in memory. A crash can still lose them. If there is a
    /// ledger, `Complete` follows unless the disk fails or the block is ruled out first. This may come twice.
    Verified(BlockInfo),
    /// The node holds exactly the bytes that the leader signed, synced to disk.
    Complete {
        /// The block.
        info: BlockInfo,
        /// Whether any shred that it was built from came in answer to a request.
        repaired: bool,
        /// Whether the leader's first wave of shreds was not enough here, so that the block was
        /// built with a shred of a later wave. A later wave is not repair: nobody asked for it.
        later_wave: bool,
    },
    /// The block and all its ancestors back to the root are held. A parent is reported before its
    /// children.
    Connected(BlockRef),
    /// No block of the slot was completed here in time, or before the root passed the slot.
    /// `Complete` may still follow.
    Missing(Slot),
    /// A version of the slot is badly coded, and no node will ever complete that version.
    Invalid(Slot),
    /// The slot's leader signed two versions. That it led follows from the slot's rooted block, the client's
    /// opening, or an epoch with an end, so this is never taken back.
    Equivocation(EquivocationProof),
    /// A key signed two versions of a slot, and the node cannot tell whether it led the slot. If it learns
    /// that the key did, `Equivocation` follows with the same proof.
    UnconfirmedProof(EquivocationProof),
    /// The damaged copy of a proof that was reported before has been replaced. This is no news to a client,
    /// unless a replay had to leave the proof out.
    ProofMended(HeldProof),
    /// The disk is full, failing or stalled, and has not taken the signed headers of this slot. The node tries again
    /// with those that it has room for in memory. If it loses them, it may not notice a second version of the slot.
    EvidenceUnsaved(Slot),
    /// The block is durably on the rooted chain. This is reported for each block, oldest first.
    Rooted(BlockRef),
    /// A root that the client asked for, and that had to be fetched first, turned out not to
    /// descend from the current root, or was replaced by the client before any peer had shown it.
    /// A final root is refused too if the chain has since begun at a later start.
    RootRefused(BlockRef),
    /// The block is on a fork that lost to the root, and is gone from memory and disk.
    Pruned(BlockRef),
    /// How this node, as leader, sent the first wave of its block. `Sent` follows at once.
    FirstWave(FirstWaveSummary),
    /// This node, as leader, has sent every shred of its block once.
    Sent(BlockRef),
    /// A block that this node had accepted for publishing will not be finished, or was sent and could not
    /// be stored.
    PublishFailed(Slot, PublishError),
    /// The node holds the roots that its client has named, for the first time or again.
    Ready,
    /// The node is no longer ready, or is still not ready but for another reason.
    NotReady(NotReady),
    /// The node has caught up with a recent root, for the first time or again.
    Current,
    /// The node is no longer current.
    NotCurrent(NotCurrent),
    /// A late epoch or opening shows that the slot's leader did not sign this block, and it is gone
    /// from memory and disk. Its descendants stay, but are no longer connected.
    Voided(BlockRef),
    /// The lane's blocks before this slot are forgotten, and those of them that have been neither rooted nor pruned never
    /// will be. They were before a late start, so the node could not tell whether they had lost. A live event comes only if
    /// there were such blocks, and a replay has one whenever the lane has forgotten any.
    ForgottenBefore(Slot),
    /// The epoch that starts at this slot is on disk and in force.
    EpochAdded(Slot),
    /// Writes have begun to fail, or hang. The node goes on relaying, and reports no block as complete that
    /// it could not store.
    DiskFault,
    /// Writes work again.
    DiskRecovered,
}

impl From<Dropped> for Event {
    fn from(dropped: Dropped) -> Self {
        match dropped {
            Dropped::Pruned(block) => Self::Pruned(block),
            Dropped::Voided(block) => Self::Voided(block),
        }
    }
}

impl From<HeldProof> for Event {
    fn from(HeldProof { proof, leader_confirmed }: HeldProof) -> Self {
        if leader_confirmed { Self::Equivocation(proof) } else { Self::UnconfirmedProof(proof) }
    }
}
