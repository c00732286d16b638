//! One shred, as it travels: header, signature, index, Merkle path and payload.
//!
//! The Merkle root is not sent. Parsing computes it from the payload and the path, so a shred with
//! any altered bit names a different set, which nobody signed.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use bytes::BufMut;

use crate::coding::Payload;
use crate::hash::{self, Hash, padded};
use crate::merkle::{self, Tree};
use crate::{Header, MAX_SHREDS, PAYLOAD_BYTES, SetId, Signature, SignedHeader, VerifiedHeader};

const SENT_HEADER_BYTES: usize = Header::BYTES - size_of::<Hash>();
const FIXED_BYTES: usize = SENT_HEADER_BYTES + size_of::<Signature>() + 1 + PAYLOAD_BYTES;

/// Bytes that are not in the expected format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

/// A well-formed shred whose signature has not been checked. Clones share its bytes.
#[derive(Clone)]
pub struct Shred(Arc<Parsed>);

/// The bytes, and everything that follows from them alone, in one allocation.
struct Parsed {
    header: SignedHeader,
    index: u8,
    leaf: Hash,
    digest: Hash,
    /// The encoding, then zeros. The header's shape says how long it is.
    bytes: [u8; Shred::MAX_BYTES],
}

/// A shred's fields, before any hashing. The header lacks its Merkle root.
struct Fields<'a> {
    header: Header,
    signature: &'a Signature,
    index: u8,
    path: &'a [Hash],
    payload: &'a Payload,
    bytes: &'a [u8],
}

impl<'a> Fields<'a> {
    fn split(bytes: &'a [u8]) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk::<SENT_HEADER_BYTES>()?;
        let header = Header::from_bytes(&padded(&[header])).ok()?;
        let (signature, rest) = rest.split_first_chunk()?;
        let (&index, rest) = rest.split_first()?;
        let (path, payload) = rest.split_last_chunk()?;
        let total = header.shape.total();
        let fits = usize::from(index) < total && bytes.len() == Shred::len_in_set_of(total);
        fits.then_some(Self { header, signature, index, path: path.as_chunks().0, payload, bytes })
    }
}

fn digest_input(header: &SignedHeader, index: u8) -> [u8; 128] {
    padded(&[&header.id.0, &header.signature, &[index]])
}

impl Shred {
    /// The length of the longest shred.
    pub const MAX_BYTES: usize = Self::len_in_set_of(MAX_SHREDS);

    /// The length of each shred in a set of `total` shreds.
    pub const fn len_in_set_of(total: usize) -> usize {
        FIXED_BYTES + merkle::depth(total) * size_of::<Hash>()
    }

    /// Reads one shred.
    pub fn parse(bytes: &[u8]) -> Result<Self, Malformed> {
        Self::parse_each(&[bytes]).remove(0)
    }

    /// Reads many shreds, several times faster than one by one, since they are hashed together.
    pub fn parse_each(inputs: &[&[u8]]) -> Vec<Result<Self, Malformed>> {
        let split: Vec<_> = inputs.iter().map(|bytes| Fields::split(bytes)).collect();
        let mut sound = Vec::with_capacity(split.len());
        sound.extend(split.iter().flatten());
        let mut shreds = Self::hash_each(&sound).into_iter();
        let in_place = |fields: &Option<_>| fields.as_ref().and_then(|_| shreds.next());
        split.iter().map(in_place).map(|shred| shred.ok_or(Malformed)).collect()
    }

    fn hash_each(all: &[&Fields]) -> Vec<Self> {
        let leaves = hash::LEAF.hash_each(all.iter().map(|fields| fields.payload));
        let paths: Vec<_> = all.iter().map(|fields| (fields.index, fields.path)).collect();
        let roots = merkle::roots(&leaves, &paths);
        let header = |i: usize| Header { merkle_root: roots[i], ..all[i].header };
        let inputs: Vec<_> = (0..all.len()).map(|i| header(i).hash_input()).collect();
        let ids = hash::HEADER.hash_each(&inputs);
        let signed = |i: usize| SignedHeader {
            header: header(i),
            id: SetId(ids[i]),
            signature: *all[i].signature,
        };
        let inputs: Vec<_> =
            (0..all.len()).map(|i| digest_input(&signed(i), all[i].index)).collect();
        let digests = hash::DIGEST.hash_each(&inputs);
        let parsed = (0..all.len()).map(|i| Parsed {
            header: signed(i),
            index: all[i].index,
            leaf: leaves[i],
            digest: digests[i],
            bytes: padded(&[all[i].bytes]),
        });
        parsed.map(|parsed| Self(Arc::new(parsed))).collect()
    }

    /// Puts together the shred at `index` of a set whose whole tree is known.
    pub(crate) fn assemble(
        header: &SignedHeader,
        index: u8,
        tree: &Tree,
        payload: &Payload,
    ) -> VerifiedShred {
        let mut bytes = [0; Self::MAX_BYTES];
        let mut out = bytes.as_mut_slice();
        out.put_slice(&header.to_bytes()[..SENT_HEADER_BYTES]);
        out.put_slice(&header.signature);
        out.put_u8(index);
        tree.path(index).for_each(|sibling| out.put_slice(sibling));
        out.put_slice(payload);
        Self::verified(header, index, tree.leaf(index), bytes)
    }

    fn verified(
        header: &SignedHeader,
        index: u8,
        leaf: Hash,
        bytes: [u8; Self::MAX_BYTES],
    ) -> VerifiedShred {
        let digest = hash::DIGEST.hash(&digest_input(header, index));
        VerifiedShred(Self(Arc::new(Parsed { header: *header, index, leaf, digest, bytes })))
    }

    /// The header, with the Merkle root that this shred implies.
    pub fn signed_header(&self) -> &SignedHeader {
        &self.0.header
    }

    /// The shred's place in its set.
    pub fn index(&self) -> u8 {
        self.0.index
    }

    /// A hash that covers every byte of the shred.
    pub fn digest(&self) -> &[u8; 32] {
        &self.0.digest
    }

    /// The shred's encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0.bytes[..Self::len_in_set_of(self.0.header.shape.total())]
    }

    pub(crate) fn leaf(&self) -> Hash {
        self.0.leaf
    }

    pub(crate) fn payload(&self) -> &Payload {
        self.as_bytes().last_chunk().expect("a shred ends in its payload")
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

/// A shred that is known to be what its leader signed. Only these are relayed or decoded.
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
    let mut bytes = shred.0.bytes;
    bytes[SENT_HEADER_BYTES..][..size_of::<Signature>()].copy_from_slice(&checked.signature);
    Some(Shred::verified(checked, shred.index(), shred.leaf(), bytes))
}
