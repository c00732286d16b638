//! One shred, as it travels: header, signature, index, Merkle path and payload.
//!
//! The Merkle root is not sent. Parsing computes it from the payload and the path, so a shred with
//! any altered bit names a different set, which nobody signed.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use bytes::BufMut;

use crate::coding::{MAX_SHREDS, PAYLOAD_BYTES, Payload};
use crate::hash::{self, Hash, LANES, padded};
use crate::header::{Header, SignedHeader, VerifiedHeader};
use crate::ids::{SetId, Slot};
use crate::keys::Signature;
use crate::malformed::Malformed;
use crate::merkle::{self, NODE_BYTES, Node};
use crate::set::CodedSet;

pub(crate) const SENT_HEADER_BYTES: usize = Header::BYTES - size_of::<Hash>();
const FIXED_BYTES: usize = SENT_HEADER_BYTES + size_of::<Signature>() + 1 + PAYLOAD_BYTES;

/// A well-formed shred whose signature has not been checked. Clones share its bytes.
#[derive(Clone)]
pub struct Shred(Memory);

#[derive(Clone)]
enum Memory {
    Own(Arc<Parsed>),
    /// The shred at this index of a set, which has not been copied out of it.
    InSet(Arc<CodedSet>, u8),
}

/// The bytes, and everything that follows from them alone, in one allocation.
struct Parsed {
    header: SignedHeader,
    index: u8,
    digest: Hash,
    leaf: Hash,
    /// The encoding, then zeros. The header's shape says how long it is.
    bytes: [u8; Shred::MAX_BYTES],
}

/// What a shred says of itself, before any hashing. It costs next to nothing, and proves nothing.
#[derive(Clone, Copy, Debug)]
pub struct Unhashed<'a> {
    /// It lacks its Merkle root.
    header: Header,
    signature: &'a Signature,
    index: u8,
    path: &'a [Node],
    payload: &'a Payload,
    bytes: &'a [u8],
}

impl<'a> Unhashed<'a> {
    /// Checks the format of a shred.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (header, rest) = bytes.split_first_chunk::<SENT_HEADER_BYTES>().ok_or(Malformed)?;
        let header = Header::from_bytes(&padded(&[header]))?;
        let (signature, rest) = rest.split_first_chunk().ok_or(Malformed)?;
        let (&index, rest) = rest.split_first().ok_or(Malformed)?;
        let (path, payload) = rest.split_last_chunk().ok_or(Malformed)?;
        let (path, total) = (path.as_chunks().0, header.shape.total());
        let fits = usize::from(index) < total && bytes.len() == Shred::len_in_set_of(total);
        fits.then_some(Self { header, signature, index, path, payload, bytes }).ok_or(Malformed)
    }

    /// Its slot, the number of its set, and its index.
    pub fn place(&self) -> (Slot, u16, u8) {
        (self.header.slot, self.header.number, self.index)
    }

    /// Its payload, which nothing vouches for yet.
    pub fn payload(&self) -> &'a Payload {
        self.payload
    }

    /// Whether it says that it is of this set. A signature is good for one set at most, so a shred
    /// that says so is either of this set or of none.
    pub fn claims(&self, set: &SignedHeader) -> bool {
        *self.signature == set.signature && self.header.shape == set.shape
    }

    /// Makes shreds of them, several times faster than one by one. [`Shred::BATCH`] at once is best.
    pub fn hash_each(all: &[Self], mut take: impl FnMut(Shred)) {
        for some in all.chunks(LANES) {
            let (count, mut inputs) = (some.len(), [[0; 128]; LANES]);
            let leaves = hash::LEAF.hash_lanes(count, |i| some[i].payload);
            let roots = merkle::roots(count, leaves, |i| (some[i].index, some[i].path));
            let header = |i: usize| Header { merkle_root: roots[i], ..some[i].header };
            (0..count).for_each(|i| inputs[i] = header(i).hash_input());
            let hashes = hash::HEADER.hash_lanes(count, |i| &inputs[i]);
            let id = |i: usize| SetId::new(hashes[i], some[i].header.slot);
            (0..count)
                .for_each(|i| inputs[i] = digest_input(id(i), some[i].signature, some[i].index));
            let digests = hash::DIGEST.hash_lanes(count, |i| &inputs[i]);
            for (i, &Self { signature, index, bytes, .. }) in some.iter().enumerate() {
                let header = SignedHeader { header: header(i), id: id(i), signature: *signature };
                take(Shred::new(&header, index, leaves[i], digests[i], |out| out.put_slice(bytes)));
            }
        }
    }
}

pub(crate) fn digest_input(set: SetId, signature: &Signature, index: u8) -> [u8; 128] {
    padded(&[&set.0, signature, &[index]])
}

impl Shred {
    /// The length of the longest shred.
    pub const MAX_BYTES: usize = Self::len_in_set_of(MAX_SHREDS);

    /// How many shreds are hashed together.
    pub const BATCH: usize = LANES;

    /// The length of each shred in a set of `total` shreds.
    pub const fn len_in_set_of(total: usize) -> usize {
        FIXED_BYTES + merkle::depth(total) * NODE_BYTES
    }

    /// Reads one shred.
    pub fn parse(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut shred = None;
        Unhashed::hash_each(&[Unhashed::parse(bytes)?], |hashed| shred = Some(hashed));
        shred.ok_or(Malformed)
    }

    /// A copy of the shred at `index` of `set`.
    pub(crate) fn copied_from(set: &CodedSet, index: u8) -> VerifiedShred {
        let encode = |out: &mut &mut [u8]| set.write_shred(index, out);
        VerifiedShred(Self::new(set.header(), index, set.leaf(index), *set.digest(index), encode))
    }

    pub(crate) fn in_set(set: Arc<CodedSet>, index: u8) -> VerifiedShred {
        VerifiedShred(Self(Memory::InSet(set, index)))
    }

    fn new(
        header: &SignedHeader,
        index: u8,
        leaf: Hash,
        digest: Hash,
        encode: impl FnOnce(&mut &mut [u8]),
    ) -> Self {
        let mut bytes = [0; _];
        encode(&mut bytes.as_mut_slice());
        Self(Memory::Own(Arc::new(Parsed { header: *header, index, digest, leaf, bytes })))
    }

    /// Gives a shred that [`CodedSet::shared_shred`] has made a copy of its bytes, so that it no longer keeps its
    /// whole set in memory. Any other shred stays as it is.
    pub fn detach(&mut self) {
        if let Memory::InSet(set, index) = &self.0 {
            *self = set.shred(*index).into();
        }
    }

    /// The header, with the Merkle root that this shred implies.
    #[inline]
    pub fn signed_header(&self) -> &SignedHeader {
        match &self.0 {
            Memory::Own(own) => &own.header,
            Memory::InSet(set, _) => set.header(),
        }
    }

    /// The shred's place in its set.
    #[inline]
    pub fn index(&self) -> u8 {
        match &self.0 {
            Memory::Own(own) => own.index,
            Memory::InSet(_, index) => *index,
        }
    }

    /// A hash that covers every byte of the shred.
    #[inline]
    pub fn digest(&self) -> &[u8; 32] {
        match &self.0 {
            Memory::Own(own) => &own.digest,
            Memory::InSet(set, index) => set.digest(*index),
        }
    }

    /// The shred as it looks before any hashing.
    pub fn unhashed(&self) -> Unhashed<'_> {
        Unhashed::parse(self.as_bytes()).expect("a shred is well formed")
    }

    /// The length of the shred's encoding.
    #[inline]
    pub fn encoded_len(&self) -> usize {
        Self::len_in_set_of(self.signed_header().shape.total())
    }

    /// The shred's encoding. To send it, [`Self::write_to`] may save a copy.
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Memory::Own(own) => &own.bytes[..self.encoded_len()],
            Memory::InSet(set, index) => set.kept_shred(*index).as_bytes(),
        }
    }

    /// Appends the shred's encoding.
    pub fn write_to(&self, out: &mut impl BufMut) {
        match &self.0 {
            Memory::Own(_) => out.put_slice(self.as_bytes()),
            Memory::InSet(set, index) => set.write_shred(*index, out),
        }
    }

    pub(crate) fn leaf(&self) -> Hash {
        match &self.0 {
            Memory::Own(own) => own.leaf,
            Memory::InSet(set, index) => set.leaf(*index),
        }
    }

    /// The block bytes, or the parity, that the shred carries.
    pub fn payload(&self) -> &Payload {
        match &self.0 {
            Memory::Own(_) => self.as_bytes().last_chunk().expect("a shred ends in its payload"),
            Memory::InSet(set, index) => set.payload(*index),
        }
    }
}

impl PartialEq for Shred {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for Shred {}

impl fmt::Debug for Shred {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = self.signed_header();
        write!(f, "Shred({}/{}/{} of {:.8})", header.slot, header.number, self.index(), header.id)
    }
}

/// A shred that is known to be what its signer signed. Only these are relayed or decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedShred(Shred);

impl VerifiedShred {
    /// The header of the shred's set.
    pub fn header(&self) -> VerifiedHeader {
        VerifiedHeader(*self.signed_header())
    }

    /// Vouches for `other` if it is of the same set, as [`VerifiedHeader::admit`] does.
    pub fn admit(&self, other: Shred) -> Option<Self> {
        admit(self.signed_header(), other)
    }
}

impl Deref for VerifiedShred {
    type Target = Shred;

    fn deref(&self) -> &Shred {
        &self.0
    }
}

impl From<VerifiedShred> for Shred {
    fn from(shred: VerifiedShred) -> Self {
        shred.0
    }
}

impl VerifiedHeader {
    /// Vouches for `shred` if it is of this header's set, with no further signature check.
    pub fn admit(&self, shred: Shred) -> Option<VerifiedShred> {
        admit(self, shred)
    }
}

fn admit(checked: &SignedHeader, shred: Shred) -> Option<VerifiedShred> {
    if shred.signed_header().id != checked.id {
        return None;
    }
    if shred.signed_header().signature == checked.signature {
        return Some(VerifiedShred(shred));
    }
    // A leader can sign one header in many ways, and a relay can spoil a signature. The contents
    // are right in either case, so keep them, under the signature that is known to be good.
    let (front, rest) = shred.as_bytes().split_at(SENT_HEADER_BYTES);
    let parts = [front, &checked.signature, &rest[size_of::<Signature>()..]];
    let encode = |out: &mut &mut [u8]| parts.iter().for_each(|part| out.put_slice(part));
    let digest = hash::DIGEST.hash(&digest_input(checked.id, &checked.signature, shred.index()));
    Some(VerifiedShred(Shred::new(checked, shred.index(), shred.leaf(), digest, encode)))
}
