//! Proof that a leader equivocated: two of its signed shreds that cannot be part of one block.

use crate::header::Conflict;
use crate::ids::{ClusterId, PublicKey, Slot};
use crate::keys::BadSignature;
use crate::malformed::Malformed;
use crate::shred::Shred;

/// The first byte of an encoded proof.
const FORMAT: u8 = 2;

/// Two shreds of one slot and one signer whose headers conflict. Anyone can [verify](Self::verify) it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EquivocationProof {
    shreds: [Shred; 2],
    conflict: Conflict,
    is_leader_unknown: bool,
}

/// Why some bytes are not an equivocation proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BadProof {
    /// The bytes are in a format that this program does not know.
    #[error("the proof is in format {0}, and only format {FORMAT} is known")]
    UnknownFormat(u8),
    /// The bytes are not two well-formed shreds.
    #[error("the proof is not two well-formed shreds")]
    Malformed(#[from] Malformed),
    /// An honest leader could have signed both shreds.
    #[error("the two shreds do not conflict")]
    NoConflict,
}

impl EquivocationProof {
    /// Pairs two shreds, if they conflict. Their signatures are not checked.
    pub fn new(first: Shred, second: Shred) -> Option<Self> {
        let conflict = first.signed_header().conflict(second.signed_header())?;
        Some(Self { shreds: [first, second], conflict, is_leader_unknown: false })
    }

    /// The slot that was signed twice.
    pub fn slot(&self) -> Slot {
        self.shreds[0].signed_header().slot
    }

    /// Who signed it twice, by the shreds' own account.
    pub fn signer(&self) -> PublicKey {
        self.shreds[0].signed_header().signer
    }

    /// Whether the node that reports this proof could not tell who led the slot. The signer has then signed
    /// twice all the same, but only the ledger can say whether it was the leader. This is no part of the
    /// [encoding](Self::to_bytes).
    pub fn is_leader_unknown(&self) -> bool {
        self.is_leader_unknown
    }

    /// The same proof, with this answer to [`is_leader_unknown`](Self::is_leader_unknown).
    pub fn with_leader_unknown(self, is_leader_unknown: bool) -> Self {
        Self { is_leader_unknown, ..self }
    }

    /// The two shreds.
    pub fn shreds(&self) -> &[Shred; 2] {
        &self.shreds
    }

    /// How the two shreds' headers conflict.
    pub fn conflict(&self) -> Conflict {
        self.conflict
    }

    /// Checks that `leader`, who must be the slot's leader, signed both shreds for `cluster`.
    pub fn verify(&self, cluster: ClusterId, leader: &PublicKey) -> Result<(), BadSignature> {
        let mut headers = self.shreds.iter().map(Shred::signed_header);
        headers.try_for_each(|header| header.verify_from(cluster, leader).map(drop))
    }

    /// The proof's encoding: the format, the first shred's length, and both shreds.
    pub fn to_bytes(&self) -> Vec<u8> {
        let [first, second] = self.shreds.each_ref().map(Shred::as_bytes);
        [&[FORMAT], (first.len() as u16).to_le_bytes().as_slice(), first, second].concat()
    }

    /// Reads a proof. Its signatures are not checked.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadProof> {
        let (&[format, low, high], shreds) = bytes.split_first_chunk().ok_or(Malformed)?;
        if format != FORMAT {
            return Err(BadProof::UnknownFormat(format));
        }
        let first_len = u16::from_le_bytes([low, high]).into();
        let (first, second) = shreds.split_at_checked(first_len).ok_or(Malformed)?;
        Self::new(Shred::parse(first)?, Shred::parse(second)?).ok_or(BadProof::NoConflict)
    }
}
