//! Who is known for certain to have led a slot (E2).
//!
//! No proof stores that. It is worked out whenever a proof is told or read, from the slot's rooted block,
//! or else from what the client has said: an opening, or an epoch whose end is known. The store has a note
//! of that word, which outlives the opening and the epoch.

use kestrel_link::cluster::Cluster;
use kestrel_shred::{EquivocationProof, PublicKey, Slot};

use crate::io::storage::{RootedSigner, StoreReader, Unreadable};

/// What the store knows of who led a slot.
#[derive(Clone, Copy, Debug)]
pub struct StoredLeader {
    pub rooted: RootedSigner,
    pub noted: Option<PublicKey>,
}

impl StoredLeader {
    /// Stands in where the store has not been asked.
    pub const UNASKED: Self = Self { rooted: Err(Unreadable), noted: None };

    pub fn read(store: &mut dyn StoreReader, slot: Slot) -> Self {
        // The note is read first, since the store may forget it once the slot's block is rooted.
        Self { noted: store.noted_leader(slot), rooted: store.rooted_signer(slot) }
    }

    /// The confirmed leader of `slot`, if it has one.
    pub fn with(self, cluster: &Cluster, slot: Slot) -> Result<Option<PublicKey>, Unreadable> {
        Ok(self.rooted?.or_else(|| cluster.signer(slot).copied()).or(self.noted))
    }
}

/// A proof that a node holds, with what the node knows now of its signer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldProof {
    /// The proof that a key signed a slot twice.
    pub proof: EquivocationProof,
    /// Whether that key is known to have led the slot. If this is false, only the ledger can tell.
    pub leader_confirmed: bool,
}

impl HeldProof {
    /// Works out whether the signer of `proof` led its slot, by a node's cluster and store.
    pub fn new(proof: EquivocationProof, cluster: &Cluster, store: &mut dyn StoreReader) -> Self {
        let leader = StoredLeader::read(store, proof.slot()).with(cluster, proof.slot());
        Self { leader_confirmed: leader == Ok(Some(proof.signer())), proof }
    }
}

impl std::ops::Deref for HeldProof {
    type Target = EquivocationProof;

    fn deref(&self) -> &EquivocationProof {
        &self.proof
    }
}
