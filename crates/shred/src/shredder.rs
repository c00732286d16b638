//! The leader's side: cutting a block into a chain of sets, and signing them.

use crate::coding::CodingRule;
use crate::encoded::EncodedSet;
use crate::header::Header;
use crate::ids::{BlockRef, ClusterId, PublicKey, SetId, Slot};
use crate::keys::SecretKey;
use crate::set::{CodedSet, UnsignedSet};

/// Cuts one block into sets, and leaves the signing to the caller. The same bytes always give the
/// same sets and the same block id.
#[derive(Debug)]
pub struct UnsignedShredder {
    signer: PublicKey,
    rule: CodingRule,
    slot: Slot,
    parent_slot: Option<Slot>,
    /// The next set's number and predecessor; `None` once the block has ended.
    next: Option<(u16, SetId)>,
}

impl UnsignedShredder {
    /// Starts the block of `slot`, as a child of `parent`, or of genesis if that is `None`.
    ///
    /// # Panics
    /// If `parent` is not of an earlier slot, or is not [consistent](BlockRef::is_consistent).
    pub fn new(signer: PublicKey, rule: CodingRule, slot: Slot, parent: Option<BlockRef>) -> Self {
        let parent_slot = parent.map(|parent| parent.slot);
        assert!(parent_slot < Some(slot), "a parent comes before its child");
        assert!(parent.is_none_or(BlockRef::is_consistent), "the parent's id is of another slot");
        let previous = parent.map(|parent| parent.id.into()).unwrap_or_default();
        Self { signer, rule, slot, parent_slot, next: Some((0, previous)) }
    }

    /// Codes the next set. Fewer bytes than [`CodingRule::set_bytes`] end the block.
    ///
    /// # Panics
    /// If `data` is longer than a set, or the block has ended.
    pub fn next_set(&mut self, data: &[u8]) -> UnsignedSet {
        self.chain(EncodedSet::new(self.rule, data))
    }

    /// Makes a set that is already coded the next one.
    ///
    /// # Panics
    /// If another rule has given `set` its shape, or the block has ended.
    pub fn chain(&mut self, set: EncodedSet) -> UnsignedSet {
        assert_eq!(set.shape, self.rule.shape(set.len));
        let (number, previous) = self.next.expect("no set follows the last");
        let header = Header {
            slot: self.slot,
            parent_slot: self.parent_slot,
            number,
            shape: set.shape,
            len: set.len as u32,
            last: set.len < self.rule.set_bytes(),
            previous,
            signer: self.signer,
            merkle_root: [0; 32],
        };
        let set = UnsignedSet::new(header, set);
        self.next = (!header.last).then(|| (number + 1, set.header().id()));
        set
    }
}

/// An [`UnsignedShredder`] for a caller that holds the leader's secret key, and signs each set at once.
#[derive(Debug)]
pub struct Shredder {
    cluster: ClusterId,
    leader: SecretKey,
    unsigned: UnsignedShredder,
}

impl Shredder {
    /// Starts a block, as [`UnsignedShredder::new`] does.
    pub fn new(
        cluster: ClusterId,
        leader: SecretKey,
        rule: CodingRule,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Self {
        let unsigned = UnsignedShredder::new(leader.public(), rule, slot, parent);
        Self { cluster, leader, unsigned }
    }

    /// Codes the next set, as [`UnsignedShredder::next_set`] does, and signs it.
    pub fn next_set(&mut self, data: &[u8]) -> CodedSet {
        let set = self.unsigned.next_set(data);
        let signed = set.header().sign(self.cluster, &self.leader);
        set.with_signature(signed)
    }

    /// Every set of a whole block. The last one's [`Header::block`] names the block.
    pub fn sets(mut self, block: &[u8]) -> impl Iterator<Item = CodedSet> {
        let full = block.chunks_exact(self.unsigned.rule.set_bytes());
        let last = full.remainder();
        full.chain([last]).map(move |data| self.next_set(data))
    }
}
