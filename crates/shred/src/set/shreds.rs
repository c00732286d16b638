//! Making the shreds of a whole set: as copies, or as references to the set.

use std::sync::{Arc, OnceLock};

use bytes::BufMut;

use super::CodedSet;
use crate::coding::MAX_SHREDS;
use crate::hash::{self, Hash, LANES};
use crate::shred::{SENT_HEADER_BYTES, Shred, VerifiedShred, digest_input};

/// What a set works out only when it is first asked.
#[derive(Default)]
pub(super) struct Cache {
    /// The shreds' digests. A whole batch of them costs little more than one.
    digests: [OnceLock<Box<[Hash; LANES]>>; MAX_SHREDS / LANES],
    /// Copies of the shreds, for a caller that borrows the encoding of a shared one. A node never does.
    copies: OnceLock<Vec<VerifiedShred>>,
}

impl CodedSet {
    /// The shred at `index`, which must be one of the shape's indices.
    pub fn shred(&self, index: u8) -> VerifiedShred {
        Shred::copied_from(self, index)
    }

    /// The same with no copy. It keeps the whole set in memory, so it is for a shred that is about to be sent.
    pub fn shared_shred(self: &Arc<Self>, index: u8) -> VerifiedShred {
        assert!(usize::from(index) < self.header.shape.total());
        Shred::in_set(self.clone(), index)
    }

    /// Every shred, in order.
    pub fn shreds(&self) -> impl Iterator<Item = VerifiedShred> {
        self.header.shape.indices().map(|index| self.shred(index))
    }

    pub(crate) fn kept_shred(&self, index: u8) -> &Shred {
        &self.cache.copies.get_or_init(|| self.shreds().collect())[usize::from(index)]
    }

    pub(crate) fn write_shred(&self, index: u8, out: &mut impl BufMut) {
        out.put_slice(&self.header.to_bytes()[..SENT_HEADER_BYTES]);
        out.put_slice(&self.header.signature);
        out.put_u8(index);
        self.tree.path(index).for_each(|sibling| out.put_slice(sibling));
        out.put_slice(self.payload(index));
    }

    pub(crate) fn leaf(&self, index: u8) -> Hash {
        self.tree.leaf(index)
    }

    pub(crate) fn digest(&self, index: u8) -> &Hash {
        let (batch, lane) = (usize::from(index) / LANES, usize::from(index) % LANES);
        &self.cache.digests[batch].get_or_init(|| {
            let input = |lane| {
                digest_input(self.header.id, &self.header.signature, (batch * LANES + lane) as u8)
            };
            let inputs: [_; LANES] = std::array::from_fn(input);
            Box::new(hash::DIGEST.hash_lanes(LANES, |lane| &inputs[lane]))
        })[lane]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BareShred, ClusterId, CodingRule, SecretKey, Shredder, Slot};

    fn set_of(len: usize) -> Arc<CodedSet> {
        let (key, mut data) = (SecretKey::from_seed([2; 32]), vec![0; len]);
        fastrand::Rng::with_seed(1).fill(&mut data);
        Shredder::new(ClusterId([1; 32]), key, CodingRule::default(), Slot(7), None)
            .next_set(&data)
            .into()
    }

    #[test]
    fn a_shared_shred_is_what_its_receiver_reads() {
        for set in [0, 50_000, 131_072].map(set_of) {
            for index in set.header.shape.indices() {
                let (shared, mut sent) = (set.shared_shred(index), Vec::new());
                shared.write_to(&mut sent);
                let read = shared.admit(Shred::parse(&sent).unwrap()).unwrap();
                assert_eq!((read.index(), read.digest()), (index, shared.digest()));
                assert_eq!(BareShred::from(&read), BareShred::from(&shared));
                assert_eq!((shared.as_bytes(), shared.encoded_len()), (&sent[..], sent.len()));
            }
        }
    }

    #[test]
    fn a_detached_shred_no_longer_holds_its_set() {
        let set = set_of(100);
        let mut shred = Shred::from(set.shared_shred(3));
        assert_eq!(Arc::strong_count(&set), 2);
        shred.detach();
        assert_eq!((Arc::strong_count(&set), shred.as_bytes()), (1, set.shred(3).as_bytes()));
    }
}
