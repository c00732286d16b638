//! The record in a proof's file: the proof's encoding, after a mark if its slot's leader is unknown.

use kestrel_shred::EquivocationProof;

/// No encoding of a proof starts with this.
const LEADER_UNKNOWN: &[u8] = &[0];

pub fn encode(proof: &EquivocationProof) -> Vec<u8> {
    let mark = if proof.is_leader_unknown() { LEADER_UNKNOWN } else { &[] };
    [mark, &proof.to_bytes()].concat()
}

pub fn decode(bytes: &[u8]) -> Option<EquivocationProof> {
    let marked = bytes.strip_prefix(LEADER_UNKNOWN);
    let proof = EquivocationProof::from_bytes(marked.unwrap_or(bytes)).ok()?;
    Some(proof.with_leader_unknown(marked.is_some()))
}
