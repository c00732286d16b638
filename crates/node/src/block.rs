//! A whole block in memory, and the form in which a client stores one.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_shred::{BlockInfo, Lane, Lanes, Set, SignedHeader};

use crate::client::numbering::InSlots;
use crate::error::Error;

/// A block's bytes, with the headers that its leader signed. Clones share the bytes.
///
/// To [serve peers](crate::Transport::block_requests) from a store of your own, keep the [`headers`](Self::headers)
/// beside the bytes. They take 185 bytes for each 128 KiB.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub(crate) lanes: Lanes,
    /// Every set, in order.
    pub(crate) sets: Arc<[Set]>,
}

impl Block {
    /// Puts a block together again from its [`headers`](Self::headers) and its bytes.
    ///
    /// This checks that the headers make one block of that length, and fails with [`Error::BadParts`] otherwise.
    /// The signatures and the bytes are checked before a peer is served from them.
    pub fn from_parts(headers: &[u8], bytes: impl Into<Bytes>) -> Result<Self, Error> {
        let (&count, headers) = headers.split_first_chunk().ok_or(Error::BadParts)?;
        let lanes = Lanes::new(u16::from_le_bytes(count).into()).or(Err(Error::BadParts))?;
        let ((headers, stray), mut bytes) = (headers.as_chunks(), bytes.into());
        let mut sets = Vec::<Set>::new();
        for header in headers {
            let header = SignedHeader::from_signed_bytes(header).or(Err(Error::BadParts))?;
            let follows = |it: &Set| !it.header().last && it.header().id() == header.previous;
            if usize::from(header.number) != sets.len() || !sets.last().is_none_or(follows) {
                return Err(Error::BadParts);
            }
            let data = bytes.split_to(bytes.len().min(header.len as usize));
            sets.push(Set::from_storage_unchecked(header, data).or(Err(Error::BadParts))?);
        }
        let is_whole = sets.last().is_some_and(|set| set.header().last);
        let is_all_used = stray.is_empty() && bytes.is_empty();
        (is_whole && is_all_used).then(|| Self { lanes, sets: sets.into() }).ok_or(Error::BadParts)
    }

    /// The block's name, parent, length and signer.
    pub fn info(&self) -> BlockInfo {
        let (first, last) = (self.sets[0].header(), self.sets[self.sets.len() - 1].header());
        BlockInfo {
            block: last.block().expect("a block ends with a last set"),
            parent: first.parent(),
            len: self.sets.iter().map(|set| set.header().len).sum(),
            signer: last.signer,
        }
        .in_slots(self.lanes)
    }

    /// The block's lane.
    pub fn lane(&self) -> Lane {
        self.lanes.lane_of(self.sets[0].header().slot)
    }

    /// The block's bytes in order, without copying them.
    pub fn chunks(&self) -> impl Iterator<Item = &Bytes> {
        self.sets.iter().map(Set::data)
    }

    /// A copy of the block's bytes.
    pub fn to_vec(&self) -> Vec<u8> {
        Vec::from_iter(self.chunks().map(|chunk| &chunk[..])).concat()
    }

    /// The cluster's number of lanes in two bytes, and then the signed header of each set.
    pub fn headers(&self) -> Vec<u8> {
        stored_headers(self.lanes, self.sets.iter().flat_map(|set| set.header().to_signed_bytes()))
    }
}

/// Gives the bytes of a block's `signed` headers the form of [`Block::headers`].
pub(crate) fn stored_headers(lanes: Lanes, signed: impl IntoIterator<Item = u8>) -> Vec<u8> {
    (lanes.count() as u16).to_le_bytes().into_iter().chain(signed).collect()
}

#[cfg(test)]
pub(crate) mod tests {
    use kestrel_shred::{ClusterId, CodingRule, SecretKey, Shredder, Slot};

    use super::*;

    pub(crate) fn block(slot: u64, bytes: &[u8]) -> Block {
        let (cluster, key) = (ClusterId([1; 32]), SecretKey::from_seed([2; 32]));
        let shredder = Shredder::new(cluster, key, CodingRule::default(), Slot(slot), None);
        Block { lanes: Lanes::ONE, sets: shredder.sets(bytes).map(|coded| coded.set()).collect() }
    }

    #[test]
    fn a_block_comes_back_from_its_parts_whatever_its_length() {
        for len in [0, 1, 128 << 10, 300_000] {
            let block = block(1, &vec![7; len]);
            assert_eq!((block.to_vec(), block.info().len), (vec![7; len], len as u32));
            assert_eq!(Block::from_parts(&block.headers(), block.to_vec()), Ok(block));
        }
    }

    #[test]
    fn parts_that_are_cut_short_too_long_or_of_two_versions_are_refused() {
        let bytes = vec![7; 200_000];
        let (headers, others) = (block(1, &bytes).headers(), block(1, &[8; 200_000]).headers());
        let first = &headers[..2 + SignedHeader::BYTES];
        let mixed = [first, &others[2 + SignedHeader::BYTES..]].concat();
        let longer = [&headers[..], &[0]].concat();
        let cases: [(&[u8], usize); 6] = [
            (&[], 0),
            (first, 128 << 10),
            (&mixed, 200_000),
            (&longer, 200_000),
            (&headers, 199_999),
            (&headers, 200_001),
        ];
        for (headers, len) in cases {
            assert_eq!(Block::from_parts(headers, vec![7; len]), Err(Error::BadParts));
        }
    }
}
