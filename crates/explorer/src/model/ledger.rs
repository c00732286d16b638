//! The truth: every block that anyone has made, and which of them are final.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use kestrel_shred::{BlockRef, CodedSet, Lane, Set, SetId, Shredder, SignedHeader, Slot};

use crate::plan::Plan;
use crate::story::{Checked, require};

/// A block, as it is if its signer signs all of it.
pub struct Version {
    pub block: BlockRef,
    pub parent: Option<BlockRef>,
    pub signer: usize,
    pub bytes: Bytes,
    pub sets: Vec<CodedSet>,
}

pub struct Ledger {
    pub plan: Rc<Plan>,
    pub lane: Lane,
    pub versions: BTreeMap<BlockRef, Rc<Version>>,
    /// The version that each set belongs to.
    sets: BTreeMap<SetId, Rc<Version>>,
    /// The version that each node has been seen to sign in each slot.
    signed: BTreeMap<(Slot, usize), BlockRef>,
    /// The finalized chain.
    pub chain: BTreeMap<Slot, BlockRef>,
}

impl Ledger {
    pub fn new(plan: Rc<Plan>, lane: Lane) -> Self {
        let (versions, sets, signed, chain) = Default::default();
        Self { plan, lane, versions, sets, signed, chain }
    }

    /// Whether `slot` is of this ledger's lane.
    pub fn covers(&self, slot: Slot) -> bool {
        self.plan.lanes.lane_of(slot) == self.lane
    }

    /// Works out the block that `signer` is about to be asked to sign.
    pub fn make(
        &mut self,
        signer: usize,
        slot: Slot,
        parent: Option<BlockRef>,
        bytes: Bytes,
    ) -> Rc<Version> {
        let (cluster, key) = (self.plan.cluster(), self.plan.keys[signer].clone());
        let shredder = Shredder::new(cluster.id(), key, cluster.settings().coding, slot, parent);
        let sets = Vec::from_iter(shredder.sets(&bytes));
        let block = sets.last().and_then(|set| set.header().block()).expect("a block has an end");
        let version = Rc::new(Version { block, parent, signer, bytes, sets });
        self.sets.extend(version.sets.iter().map(|set| (set.header().id(), version.clone())));
        self.versions.insert(block, version.clone());
        version
    }

    pub fn version_of_set(&self, set: SetId) -> Option<&Rc<Version>> {
        self.sets.get(&set)
    }

    pub fn versions_at(&self, slot: Slot) -> impl Iterator<Item = &Rc<Version>> {
        let later = self.versions.range(BlockRef { slot, id: Default::default() }..);
        later.map(|(_, version)| version).take_while(move |it| it.block.slot == slot)
    }

    pub fn tip(&self) -> Option<BlockRef> {
        self.chain.values().next_back().copied()
    }

    pub fn is_final(&self, block: BlockRef) -> bool {
        self.chain.get(&block.slot) == Some(&block)
    }

    pub fn parent(&self, block: BlockRef) -> Option<BlockRef> {
        self.versions.get(&block)?.parent
    }

    /// Whether the block exists, and the leader of its slot signed it.
    pub fn is_rightful(&self, block: BlockRef) -> bool {
        self.versions.get(&block).is_some_and(|it| Some(it.signer) == self.plan.leader(block.slot))
    }

    /// The block and its ancestors, as far as they exist, newest first.
    pub fn ancestry(&self, block: BlockRef) -> impl Iterator<Item = BlockRef> {
        std::iter::successors(Some(block), |&block| self.parent(block))
    }

    /// Whether the block is certain not to be on a chain that has the finalized `root`.
    pub fn loses_to(&self, block: BlockRef, root: Option<BlockRef>) -> bool {
        let Some(root) = root.filter(|_| !self.is_final(block)) else { return false };
        match self.ancestry(block).find(|it| it.slot <= root.slot) {
            Some(ancestor) => ancestor != root,
            None => self.ancestry(block).all(|it| self.versions.contains_key(&it)),
        }
    }

    /// The latest slot that `node` has been seen to sign.
    pub fn last_signed_by(&self, node: usize) -> Option<Slot> {
        self.signed.keys().rev().find(|&&(_, signer)| signer == node).map(|&(slot, _)| slot)
    }

    /// Checks a header that a node has sent or stored: its signature is the real one, and no node
    /// has signed two versions of a slot.
    pub fn check_header(&mut self, header: &SignedHeader) -> Checked {
        let (slot, version) = (header.slot, self.sets.get(&header.id()));
        require!(version.is_some(), "passes on a set that nobody made", "slot {slot}");
        let Version { block, signer, ref sets, .. } = **version.unwrap();
        let is_real = sets[usize::from(header.number)].header().signature() == header.signature();
        require!(is_real, "stores or sends a forged signature", "block {block}");
        let first = *self.signed.entry((slot, signer)).or_insert(block);
        let may_equivocate = signer == self.plan.rogue();
        require!(
            first == block || may_equivocate,
            "signs a slot twice",
            "node {signer} signed {first} and {block}"
        );
        Ok(())
    }

    /// The slots of which these bytes have a header or a set.
    pub fn slots_in(&self, object: &[u8]) -> Vec<Slot> {
        let has = |part: &[u8]| !part.is_empty() && object.windows(part.len()).any(|it| it == part);
        let is_there = |set: Set| has(set.header().signature()) || has(set.data());
        let versions =
            self.versions.values().filter(|it| it.sets.iter().map(CodedSet::set).any(is_there));
        versions.map(|version| version.block.slot).collect()
    }
}
