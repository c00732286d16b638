//! Proof that a key signed a slot twice: two of its signed shreds that cannot be part of one block.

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
        Some(Self { shreds: [first, second], conflict })
    }

    /// The slot that was signed twice.
    pub fn slot(&self) -> Slot {
        self.shreds[0].signed_header().slot
    }

    /// Who signed it twice, by the shreds' own account.
    pub fn signer(&self) -> PublicKey {
        self.shreds[0].signed_header().signer
    }

    /// The two shreds.
    pub fn shreds(&self) -> &[Shred; 2] {
        &self.shreds
    }

    /// How the two shreds' headers conflict.
    pub fn conflict(&self) -> Conflict {
        self.conflict
    }

    /// Checks that `leader` signed both shreds for `cluster`. Whether that key led the slot is for the caller to know.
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
