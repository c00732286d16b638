//! The sets and blocks of a node that has no disk.

use std::collections::{BTreeMap, VecDeque};

use kestrel_shred::{BlockId, BlockInfo, BlockRef, Set, SetId, SignedHeader, Slot};

use crate::serve::{Asked, BlockSource};

/// One slot's. Most slots have one block, and many one set, so neither list begins with room for more.
struct Kept {
    /// In the order of their ids.
    sets: Vec<Set>,
    blocks: Vec<(BlockInfo, Vec<SetId>)>,
}

impl Default for Kept {
    fn default() -> Self {
        Self { sets: Vec::with_capacity(1), blocks: Vec::with_capacity(1) }
    }
}

impl Kept {
    fn position(&self, id: SetId) -> Result<usize, usize> {
        self.sets.binary_search_by_key(&id, |set| set.header().id())
    }

    fn set(&self, id: SetId) -> Option<&Set> {
        Some(&self.sets[self.position(id).ok()?])
    }

    fn sets_of<'a>(&'a self, ids: &'a [SetId]) -> impl Iterator<Item = &'a Set> {
        ids.iter().map(|&id| self.set(id).expect("a block's sets are kept"))
    }
}

/// Whole blocks, within a limit, and the sets of the blocks that are still being collected.
pub(super) struct Memory {
    slots: BTreeMap<Slot, Kept>,
    /// The whole blocks in the order in which they came, each with what it takes.
    order: VecDeque<(BlockRef, usize)>,
    bytes: usize,
    limit: usize,
}

impl Memory {
    pub(super) fn new(limit: usize) -> Self {
        Self { slots: BTreeMap::new(), order: VecDeque::new(), bytes: 0, limit }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn add_set(&mut self, set: Set) {
        let kept = self.slots.entry(set.header().slot).or_default();
        match kept.position(set.header().id()) {
            Ok(at) => kept.sets[at] = set,
            Err(at) => kept.sets.insert(at, set),
        }
    }

    pub(super) fn set(&self, id: SetId) -> Option<&Set> {
        self.slots.get(&id.slot())?.set(id)
    }

    /// Makes a block of sets that are kept.
    pub(super) fn add_block(&mut self, info: BlockInfo, sets: Vec<SetId>) {
        let kept = self.slots.entry(info.block.slot).or_default();
        let bytes = kept.sets_of(&sets).map(Set::memory_bytes).sum();
        self.bytes += bytes;
        self.order.push_back((info.block, bytes));
        kept.blocks.push((info, sets));
    }

    pub(super) fn block(&self, block: BlockRef) -> Option<(BlockInfo, Vec<Set>)> {
        let kept = self.slots.get(&block.slot)?;
        let (info, ids) = kept.blocks.iter().find(|(info, _)| info.block == block)?;
        Some((*info, kept.sets_of(ids).cloned().collect()))
    }

    pub(super) fn highest_block_up_to(&self, last: Slot) -> Option<BlockRef> {
        self.slots
            .range(..=last)
            .rev()
            .find_map(|(_, kept)| kept.blocks.first())
            .map(|(info, _)| info.block)
    }

    /// Drops the block that came first, if the blocks take more than the limit.
    pub(super) fn evict(&mut self) -> Option<BlockRef> {
        let (block, bytes) = self.order.pop_front_if(|_| self.bytes > self.limit)?;
        self.bytes -= bytes;
        let blocks = &mut self.slots.get_mut(&block.slot).expect("the block is kept").blocks;
        let at =
            blocks.iter().position(|(info, _)| info.block == block).expect("the block is kept");
        let (_, sets) = blocks.remove(at);
        self.discard(block.slot, |id| sets.contains(id));
        Some(block)
    }

    /// Drops the sets of `slot` that are `doomed`, unless a whole block has them.
    pub(super) fn discard(&mut self, slot: Slot, doomed: impl Fn(&SetId) -> bool) {
        let Some(Kept { sets, blocks }) = self.slots.get_mut(&slot) else { return };
        let stays = |id| !doomed(&id) || blocks.iter().any(|(_, ids)| ids.contains(&id));
        sets.retain(|set| stays(set.header().id()));
        if sets.is_empty() {
            self.slots.remove(&slot);
        }
    }

    /// What it takes to answer a request; `None` if that is not here. Only a block that `counts` is given as its slot's.
    pub(super) fn excerpt(
        &self,
        asked: &Asked,
        counts: impl Fn(&BlockInfo) -> bool,
    ) -> Option<Excerpt> {
        let kept = self.slots.get(&asked.slot)?;
        let blocks =
            Vec::from_iter(kept.blocks.iter().filter(|it| counts(&it.0)).map(|it| it.0.block));
        let sets = match (asked.set(), asked.named_set()) {
            (Some(id), _) => BTreeMap::from([(id, kept.set(id)?.clone())]),
            (None, Some(id)) if kept.set(id).is_none() => return None,
            (None, None) if blocks.is_empty() => return None,
            (None, _) => kept.sets.iter().map(|set| (set.header().id(), set.clone())).collect(),
        };
        Some(Excerpt { sets, blocks, end: None })
    }
}

/// The sets that answer one request. They share their bytes with the node's memory, and may go to another thread.
#[derive(Debug)]
pub struct Excerpt {
    sets: BTreeMap<SetId, Set>,
    blocks: Vec<BlockRef>,
    /// The last header of a block whose sets have left memory.
    end: Option<Box<SignedHeader>>,
}

impl Excerpt {
    /// One that only shows which block was whole here, if any was.
    pub(super) fn of_end(end: Option<SignedHeader>) -> Self {
        let blocks = Vec::from_iter(end.and_then(|it| it.block()));
        Self { sets: BTreeMap::new(), blocks, end: end.map(Box::new) }
    }
}

impl BlockSource for Excerpt {
    fn set(&mut self, _: Slot, id: SetId) -> Option<Set> {
        self.sets.get(&id).cloned()
    }

    fn header(&mut self, _: Slot, id: SetId) -> Option<SignedHeader> {
        self.sets.get(&id).map(|set| *set.header()).or(self
            .end
            .as_deref()
            .copied()
            .filter(|it| it.id() == id))
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        self.blocks.iter().filter(|it| it.slot == slot).map(|it| it.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::{ClusterId, CodingRule, PAYLOAD_BYTES, SecretKey, Shredder};

    use super::*;

    // Bug 834.
    #[test]
    fn a_small_block_is_charged_for_its_padding() {
        let charged = |len: usize| {
            let (key, rule) = (SecretKey::from_seed([1; 32]), CodingRule::default());
            let shredder = Shredder::new(ClusterId([7; 32]), key, rule, Slot(2), None);
            let set = shredder.sets(&vec![0; len]).next().unwrap().set();
            let (header, mut memory) = (*set.header(), Memory::new(usize::MAX));
            let (block, signer) = (header.block().unwrap(), header.signer);
            memory.add_set(set);
            let info = BlockInfo { block, parent: None, len: header.len, signer };
            memory.add_block(info, vec![header.id()]);
            memory.bytes()
        };
        assert_eq!(charged(1), charged(PAYLOAD_BYTES));
    }
}
