//! The leader's side: cutting a block into a chain of signed sets.

use crate::coder;
use crate::coding::CodingRule;
use crate::header::Header;
use crate::ids::{BlockRef, ClusterId, SetId, Slot};
use crate::keys::SecretKey;
use crate::set::CodedSet;

/// Cuts one block into sets. The same bytes always give the same shreds and the same block id.
#[derive(Debug)]
pub struct Shredder {
    cluster: ClusterId,
    leader: SecretKey,
    rule: CodingRule,
    slot: Slot,
    parent_slot: Option<Slot>,
    /// The next set's number and predecessor; `None` once the block has ended.
    next: Option<(u16, SetId)>,
}

impl Shredder {
    /// Starts the block of `slot`, as a child of `parent`, or of genesis if that is `None`.
    ///
    /// # Panics
    /// If `parent` is not of an earlier slot, or is not [consistent](BlockRef::is_consistent).
    pub fn new(
        cluster: ClusterId,
        leader: SecretKey,
        rule: CodingRule,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Self {
        let parent_slot = parent.map(|parent| parent.slot);
        assert!(parent_slot < Some(slot), "a parent comes before its child");
        assert!(parent.is_none_or(BlockRef::is_consistent), "the parent's id is of another slot");
        let previous = parent.map(|parent| parent.id.into()).unwrap_or_default();
        Self { cluster, leader, rule, slot, parent_slot, next: Some((0, previous)) }
    }

    /// Codes and signs the next set. Fewer bytes than [`CodingRule::set_bytes`] end the block.
    ///
    /// # Panics
    /// If `data` is longer than a set, or the block has ended.
    pub fn next_set(&mut self, data: &[u8]) -> CodedSet {
        assert!(data.len() <= self.rule.set_bytes());
        let (number, previous) = self.next.expect("no set follows the last");
        let header = Header {
            slot: self.slot,
            parent_slot: self.parent_slot,
            number,
            shape: self.rule.shape(data.len()),
            len: data.len() as u32,
            last: data.len() < self.rule.set_bytes(),
            previous,
            signer: self.leader.public(),
            merkle_root: [0; 32],
        };
        let payloads = coder::encode(header.shape, data);
        let coded = CodedSet::signed(header, payloads, self.cluster, &self.leader);
        self.next = (!header.last).then(|| (number + 1, coded.header().id()));
        coded
    }

    /// Every set of a whole block. The last one's [`Header::block`] names the block.
    pub fn sets(mut self, block: &[u8]) -> impl Iterator<Item = CodedSet> {
        let full = block.chunks_exact(self.rule.set_bytes());
        let last = full.remainder();
        full.chain([last]).map(move |data| self.next_set(data))
    }
}
