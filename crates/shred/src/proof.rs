//! Proof that a key signed a slot twice: two of its headers that cannot be part of one block, and a whole
//! shred of each version.

use crate::header::{Conflict, SignedHeader};
use crate::ids::{ClusterId, PublicKey, Slot};
use crate::keys::BadSignature;
use crate::lanes::{Lane, Lanes};
use crate::malformed::Malformed;
use crate::shred::Shred;

/// The first byte of an encoded proof whose shreds are of the very sets that conflict.
const SHREDS_ALONE: u8 = 2;

/// The first byte of one that has the conflicting headers besides.
const WITH_HEADERS: u8 = 3;

/// One version's part in a proof: the header that conflicts, and a whole shred of any set of that version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Half {
    /// `None` if it is the shred's own, as it nearly always is.
    header: Option<Box<SignedHeader>>,
    shred: Shred,
}

impl Half {
    /// Pairs a header with a shred, if an honest leader could have signed both for one block.
    pub fn new(header: SignedHeader, shred: Shred) -> Option<Self> {
        let own = shred.signed_header();
        let fits = (own.slot, own.signer) == (header.slot, header.signer)
            && own.conflict(&header).is_none();
        let header = (header != *own).then(|| Box::new(header));
        fits.then_some(Self { header, shred })
    }

    /// The header.
    pub fn header(&self) -> &SignedHeader {
        self.header.as_deref().unwrap_or(self.shred.signed_header())
    }

    /// The shred.
    pub fn shred(&self) -> &Shred {
        &self.shred
    }

    /// Whether the header is the shred's own.
    pub fn is_shred_alone(&self) -> bool {
        self.header.is_none()
    }
}

impl From<Shred> for Half {
    fn from(shred: Shred) -> Self {
        Self { header: None, shred }
    }
}

/// Two halves of one slot and one signer whose headers conflict. Anyone can [verify](Self::verify) it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EquivocationProof {
    headers: [Option<Box<SignedHeader>>; 2],
    shreds: [Shred; 2],
    conflict: Conflict,
    /// The encoding leaves this out.
    lanes: Lanes,
}

/// Why some bytes are not an equivocation proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BadProof {
    /// The bytes are in a format that this program does not know.
    #[error(
        "the proof is in format {0}, and only formats {SHREDS_ALONE} and {WITH_HEADERS} are known"
    )]
    UnknownFormat(u8),
    /// The bytes are not two well-formed shreds, with their headers if the format has those.
    #[error("the proof is not two well-formed shreds")]
    Malformed(#[from] Malformed),
    /// An honest leader could have signed both headers.
    #[error("the two shreds do not conflict")]
    NoConflict,
    /// A shred has another slot or signer than its header, or conflicts with it.
    #[error("a shred cannot be of the same version as its header")]
    StrayShred,
}

impl EquivocationProof {
    /// Pairs two shreds, if they conflict. Their signatures are not checked.
    pub fn new(first: Shred, second: Shred) -> Option<Self> {
        Self::from_halves(first.into(), second.into())
    }

    /// The same for two halves.
    pub fn from_halves(first: Half, second: Half) -> Option<Self> {
        let conflict = first.header().conflict(second.header())?;
        Some(Self {
            headers: [first.header, second.header],
            shreds: [first.shred, second.shred],
            conflict,
            lanes: Lanes::ONE,
        })
    }

    /// The slot that was signed twice.
    pub fn slot(&self) -> Slot {
        self.lanes.slot_of(self.shreds[0].signed_header().slot)
    }

    /// The lane in which that slot was signed twice.
    pub fn lane(&self) -> Lane {
        self.lanes.lane_of(self.shreds[0].signed_header().slot)
    }

    /// How many lanes its cluster is taken to have. A proof that has been read from bytes assumes one.
    pub fn lanes(&self) -> Lanes {
        self.lanes
    }

    /// The same proof, for a cluster that has so many lanes.
    pub fn in_lanes(self, lanes: Lanes) -> Self {
        Self { lanes, ..self }
    }

    /// Who signed it twice, by the shreds' own account.
    pub fn signer(&self) -> PublicKey {
        self.shreds[0].signed_header().signer
    }

    /// A whole shred of each version.
    pub fn shreds(&self) -> &[Shred; 2] {
        &self.shreds
    }

    /// Those shreds, each with the header of its version that conflicts.
    pub fn halves(&self) -> [Half; 2] {
        [0, 1].map(|at| Half { header: self.headers[at].clone(), shred: self.shreds[at].clone() })
    }

    /// Every header in the proof. The signatures of all must be good.
    pub fn signed_headers(&self) -> impl Iterator<Item = &SignedHeader> {
        let apart = self.headers.iter().filter_map(Option::as_deref);
        apart.chain(self.shreds.iter().map(Shred::signed_header))
    }

    /// How the two versions' headers conflict.
    pub fn conflict(&self) -> Conflict {
        self.conflict
    }

    /// Whether only the headers conflict, and not the shreds. Nothing then shows that those are of two versions.
    pub fn is_weak(&self) -> bool {
        self.shreds[0].signed_header().conflict(self.shreds[1].signed_header()).is_none()
    }

    /// Checks that `leader` signed all of it for `cluster`. Whether that key led the slot is for the caller to know.
    pub fn verify(&self, cluster: ClusterId, leader: &PublicKey) -> Result<(), BadSignature> {
        self.signed_headers().try_for_each(|header| header.verify_from(cluster, leader).map(drop))
    }

    /// The proof's encoding: the format, in format 3 both headers, the first shred's length, and both shreds.
    pub fn to_bytes(&self) -> Vec<u8> {
        let start = match self.headers {
            [None, None] => vec![SHREDS_ALONE],
            _ => {
                let [first, second] = self.halves().map(|half| half.header().to_signed_bytes());
                [[WITH_HEADERS].as_slice(), &first, &second].concat()
            }
        };
        let [first, second] = self.shreds.each_ref().map(Shred::as_bytes);
        [&start, (first.len() as u16).to_le_bytes().as_slice(), first, second].concat()
    }

    /// Reads a proof. Its signatures are not checked.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadProof> {
        let [first, second] = match bytes.split_first().ok_or(Malformed)? {
            (&SHREDS_ALONE, shreds) => two_shreds(shreds)?.map(Half::from),
            (&WITH_HEADERS, rest) => {
                let (one, rest) = rest.split_first_chunk().ok_or(Malformed)?;
                let (other, rest) = rest.split_first_chunk().ok_or(Malformed)?;
                let half = |header, shred| {
                    Half::new(SignedHeader::from_signed_bytes(header)?, shred)
                        .ok_or(BadProof::StrayShred)
                };
                let [first, second] = two_shreds(rest)?;
                [half(one, first)?, half(other, second)?]
            }
            (&format, _) => return Err(BadProof::UnknownFormat(format)),
        };
        Self::from_halves(first, second).ok_or(BadProof::NoConflict)
    }
}

fn two_shreds(bytes: &[u8]) -> Result<[Shred; 2], Malformed> {
    let (&first_len, shreds) = bytes.split_first_chunk().ok_or(Malformed)?;
    let (first, second) =
        shreds.split_at_checked(u16::from_le_bytes(first_len).into()).ok_or(Malformed)?;
    Ok([Shred::parse(first)?, Shred::parse(second)?])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CodingRule, SecretKey, Shredder};

    const CLUSTER: ClusterId = ClusterId([1; 32]);

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    /// A shred of each of the six sets of a version.
    fn version(signer: u8, slot: u64, byte: u8) -> Vec<Shred> {
        let shredder =
            Shredder::new(CLUSTER, key(signer), CodingRule::new(2, 2).unwrap(), Slot(slot), None);
        let block = Vec::from_iter((0..12_000).map(|at| (at % 251) as u8 ^ byte));
        shredder.sets(&block).map(|set| set.shred(0).into()).collect()
    }

    fn in_format_3(headers: [&Shred; 2], [first, second]: [&Shred; 2]) -> Vec<u8> {
        let headers = headers.map(|it| it.signed_header().to_signed_bytes()).concat();
        let len = (first.as_bytes().len() as u16).to_le_bytes();
        [&[3], &headers[..], &len, first.as_bytes(), second.as_bytes()].concat()
    }

    #[test]
    fn a_proof_with_headers_verifies_and_no_altered_copy_of_it_does() {
        let [one, other] = [1, 2].map(|byte| version(1, 7, byte));
        let bytes = in_format_3([&one[3], &other[3]], [&one[0], &other[5]]);
        let is_valid = |bytes: &[u8]| {
            EquivocationProof::from_bytes(bytes)
                .is_ok_and(|it| it.verify(CLUSTER, &key(1).public()).is_ok())
        };
        assert!(is_valid(&bytes));
        assert_eq!(EquivocationProof::from_bytes(&bytes).unwrap().to_bytes(), bytes);
        for at in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[at] ^= 1;
            assert!(!is_valid(&altered) && !is_valid(&bytes[..at]), "byte {at}");
        }
    }

    #[test]
    fn a_proof_with_headers_needs_a_conflict_and_a_shred_that_fits_each() {
        let [one, other] = [1, 2].map(|byte| version(1, 7, byte));
        let read = |headers, shreds| EquivocationProof::from_bytes(&in_format_3(headers, shreds));
        assert_eq!(read([&one[3], &one[4]], [&one[0], &other[0]]), Err(BadProof::NoConflict));
        let strays = [version(2, 7, 1).remove(0), version(1, 8, 1).remove(0), other[3].clone()];
        for stray in &strays {
            assert_eq!(read([&one[3], &other[3]], [stray, &other[5]]), Err(BadProof::StrayShred));
        }
    }
}
