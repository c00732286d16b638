//! A whole set: as it is stored ([`Set`]), and with its parity and Merkle tree ([`CodedSet`]).

mod shreds;

use std::fmt;

use bytes::Bytes;

use crate::coding::{PAYLOAD_BYTES, Payload};
use crate::encoded::EncodedSet;
use crate::header::{Header, SignedHeader, VerifiedHeader};
use crate::ids::ClusterId;
use crate::keys::SecretKey;
use crate::malformed::Malformed;
use crate::merkle::Tree;
use crate::shred::VerifiedShred;
use crate::slab::{Payloads, Slab};

/// The signed shreds are not the coding of any data. Every subset of them shows this alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the set's shreds do not match its signed Merkle root")]
pub struct BadCode;

/// A set's signed header and its share of the block's bytes. Clones share the bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Set {
    header: SignedHeader,
    data: Bytes,
}

impl Set {
    /// Makes a set without checking the header's signature, or the data against the Merkle root.
    ///
    /// Shreds that are made from the result count as verified. So use this only for a set that was
    /// verified before it was stored, and has since passed the store's checksum.
    pub fn from_storage_unchecked(header: SignedHeader, data: Bytes) -> Result<Self, Malformed> {
        if data.len() == header.len as usize { Ok(Self { header, data }) } else { Err(Malformed) }
    }

    /// The header.
    pub fn header(&self) -> &SignedHeader {
        &self.header
    }

    /// The block bytes.
    pub fn data(&self) -> &Bytes {
        &self.data
    }

    /// The most memory that keeping it takes: its bytes, padded to whole shreds, and 2 KiB for its header, its
    /// allocations and its keeper's tables.
    pub fn memory_bytes(&self) -> usize {
        self.header.shape.data() * PAYLOAD_BYTES + 2048
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Set({}/{} of {:.8})", self.header.slot, self.header.number, self.header.id)
    }
}

/// A set that is coded, and waits for its signature. Its id does not depend on the signature, so the
/// next set can be coded meanwhile.
pub struct UnsignedSet {
    header: Header,
    payloads: Payloads,
    tree: Tree,
}

impl UnsignedSet {
    /// Fills in the Merkle root of `header`.
    pub(crate) fn new(header: Header, EncodedSet { payloads, tree, .. }: EncodedSet) -> Self {
        Self { header: Header { merkle_root: tree.root(), ..header }, payloads, tree }
    }

    /// The header that is to be signed.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Adds the signature.
    ///
    /// # Panics
    /// If `signed` is not this set's header.
    pub fn with_signature(self, signed: VerifiedHeader) -> CodedSet {
        assert_eq!(signed.header, self.header, "a signature is good for one set");
        CodedSet {
            header: *signed,
            payloads: self.payloads,
            tree: self.tree,
            cache: Default::default(),
        }
    }
}

impl fmt::Debug for UnsignedSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "UnsignedSet({}/{})", self.header.slot, self.header.number)
    }
}

/// A set with everything needed to make any of its shreds.
pub struct CodedSet {
    header: SignedHeader,
    payloads: Payloads,
    tree: Tree,
    cache: shreds::Cache,
}

impl CodedSet {
    /// Signs `payloads`, given end to end, under `header`, whose signer and Merkle root are filled
    /// in here.
    ///
    /// # Panics
    /// If `payloads` is not exactly one payload for each shred of the header's shape.
    pub fn sign(header: Header, payloads: Vec<u8>, cluster: ClusterId, leader: &SecretKey) -> Self {
        assert_eq!(payloads.len(), header.shape.total() * PAYLOAD_BYTES);
        let mut slab = Slab::new(header.shape);
        slab.rows_mut().zip(payloads.as_chunks().0).for_each(|(row, payload)| *row = *payload);
        let unsigned = UnsignedSet::new(header, EncodedSet::of_whole(slab, header.len as usize));
        let header = unsigned.header.sign(cluster, leader);
        let UnsignedSet { payloads, tree, .. } = unsigned;
        Self { header: *header, payloads, tree, cache: Default::default() }
    }

    /// Computes a stored set's parity again.
    pub fn encode(set: &Set) -> Result<Self, BadCode> {
        Self::checked(set.header, Slab::padded(set.header.shape, &set.data).encoded())
            .or(Err(BadCode))
    }

    /// Rebuilds a set within `slab`, from the rows at the indices `held`, and checks all its rows against the signed
    /// Merkle root. Only the first `header.shape.data()` indices are used. If the check fails, the slab comes back with
    /// those rows unchanged and the others overwritten.
    ///
    /// Exactly one codeword passes through that many rows. So if it has the signed Merkle root, every other subset of
    /// the signed shreds gives it too.
    ///
    /// # Panics
    /// Unless the slab has the header's shape, and `held` begins with enough distinct indices of that shape.
    pub fn rebuild_in_place(
        header: &VerifiedHeader,
        mut slab: Slab,
        held: impl IntoIterator<Item = u8>,
    ) -> Result<Self, Slab> {
        assert_eq!(slab.shape(), header.shape);
        slab.complete(held);
        Self::checked(**header, slab)
    }

    /// Rebuilds every shred of a set, and checks them all against the signed Merkle root.
    ///
    /// # Panics
    /// Unless `shreds` holds at least `header.shape.data()` distinct shreds, all of this set.
    pub fn rebuild(header: &VerifiedHeader, shreds: &[VerifiedShred]) -> Result<Self, BadCode> {
        let shreds = &shreds[..header.shape.data()];
        let is_of_this_set = |shred: &VerifiedShred| shred.signed_header().id == header.id;
        assert!(shreds.iter().all(is_of_this_set), "versions are never combined");
        Self::decode(header, shreds.iter().map(|shred| (shred.index(), shred.payload())))
    }

    /// The same from payloads that nobody has verified, each with its index. The check of the whole
    /// tree covers them, for less than their own Merkle paths would cost.
    ///
    /// It succeeds if the set is well coded, and there are two spare payloads for each wrong one. So
    /// a failure may be a relay's fault and not the leader's. Whoever garbles payloads must not be
    /// able to guess `secret`.
    ///
    /// # Panics
    /// Unless `payloads` has at least `header.shape.data()` distinct indices of the set's shape.
    pub fn rebuild_unverified(
        header: &VerifiedHeader,
        payloads: &[(u8, &Payload)],
        secret: u64,
    ) -> Result<Self, BadCode> {
        if payloads.len() == header.shape.data() {
            return Self::decode(header, payloads.iter().copied());
        }
        let locate = |secret| crate::locate::wrong_payloads(header.shape, payloads, secret);
        let decode_without = |wrong: &[u8]| {
            let right = payloads.iter().filter(|(index, _)| !wrong.contains(index));
            Self::decode(header, right.copied())
        };
        let wrong = locate(secret).ok_or(BadCode)?;
        // Once in 65,536 times a wrong payload escapes notice, so a failure gets a second try.
        decode_without(&wrong).or_else(|_| {
            decode_without(&locate(!secret).filter(|others| *others != wrong).ok_or(BadCode)?)
        })
    }

    /// Decodes from copies of just enough payloads.
    fn decode<'a>(
        header: &VerifiedHeader,
        payloads: impl Iterator<Item = (u8, &'a Payload)>,
    ) -> Result<Self, BadCode> {
        let (mut slab, mut held) =
            (Slab::new(header.shape), Vec::with_capacity(header.shape.data()));
        for (index, payload) in payloads.take(header.shape.data()) {
            *slab.row_mut(index) = *payload;
            held.push(index);
        }
        Self::rebuild_in_place(header, slab, held).or(Err(BadCode))
    }

    fn checked(header: SignedHeader, slab: Slab) -> Result<Self, Slab> {
        // Only the data is stored, so anything else in the padding could never be served again.
        let (tree, padding) = (slab.tree(), &slab.data()[header.len as usize..]);
        if tree.root() != header.merkle_root || padding.iter().any(|&byte| byte != 0) {
            return Err(slab);
        }
        Ok(Self { header, payloads: slab.freeze(), tree, cache: Default::default() })
    }

    /// The header.
    pub fn header(&self) -> &SignedHeader {
        &self.header
    }

    /// The part that is worth storing.
    pub fn set(&self) -> Set {
        Set { header: self.header, data: self.payloads.data.slice(..self.header.len as usize) }
    }

    /// Every payload, end to end: the data, padded with zeros, then the parity.
    pub fn payloads(&self) -> Vec<u8> {
        [&self.payloads.data[..], self.payloads.parity.as_ref()].concat()
    }

    /// The payload at `index`, which must be one of the shape's indices.
    pub fn payload(&self, index: u8) -> &Payload {
        self.payloads.get(index)
    }
}

impl fmt::Debug for CodedSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Coded{:?}", self.set())
    }
}
