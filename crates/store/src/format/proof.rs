//! The record in a proof's file: the proof's encoding, which an earlier build may have put after a mark.

use kestrel_shred::EquivocationProof;

/// No encoding of a proof starts with this.
const LEADER_UNKNOWN: &[u8] = &[0];

pub fn decode(bytes: &[u8]) -> Option<EquivocationProof> {
    EquivocationProof::from_bytes(bytes.strip_prefix(LEADER_UNKNOWN).unwrap_or(bytes)).ok()
}
