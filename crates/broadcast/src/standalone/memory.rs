//! The sets and blocks of a node that has no disk.

use std::collections::{BTreeMap, VecDeque};

use kestrel_shred::{BlockId, BlockInfo, BlockRef, Set, SetId, SignedHeader, Slot};

use crate::serve::{Asked, BlockSource};

/// What a set takes beside its bytes. Without it, empty blocks would never reach the limit.
const SET_OVERHEAD_BYTES: usize = 2048;

#[derive(Default)]
struct Kept {
    sets: BTreeMap<SetId, Set>,
    blocks: Vec<(BlockInfo, Vec<SetId>)>,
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
        self.slots.entry(set.header().slot).or_default().sets.insert(set.header().id(), set);
    }

    pub(super) fn set(&self, id: SetId) -> Option<&Set> {
        self.slots.get(&id.slot())?.sets.get(&id)
    }

    /// Makes a block of sets that are kept.
    pub(super) fn add_block(&mut self, info: BlockInfo, sets: Vec<SetId>) {
        let bytes = info.len as usize + sets.len() * SET_OVERHEAD_BYTES;
        self.bytes += bytes;
        self.order.push_back((info.block, bytes));
        self.slots.entry(info.block.slot).or_default().blocks.push((info, sets));
    }

    pub(super) fn block(&self, block: BlockRef) -> Option<(BlockInfo, Vec<Set>)> {
        let kept = self.slots.get(&block.slot)?;
        let (info, ids) = kept.blocks.iter().find(|(info, _)| info.block == block)?;
        Some((*info, ids.iter().map(|id| kept.sets[id].clone()).collect()))
    }

    pub(super) fn highest_block(&self) -> Option<BlockRef> {
        self.slots.values().rev().find_map(|kept| kept.blocks.first()).map(|(info, _)| info.block)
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
        sets.retain(|id, _| !doomed(id) || blocks.iter().any(|(_, ids)| ids.contains(id)));
        if sets.is_empty() {
            self.slots.remove(&slot);
        }
    }

    /// What it takes to answer a request; `None` if that is not here.
    pub(super) fn excerpt(&self, asked: &Asked) -> Option<Excerpt> {
        let kept = self.slots.get(&asked.slot)?;
        let sets = match (asked.set(), asked.named_set()) {
            (Some(id), _) => BTreeMap::from([(id, kept.sets.get(&id)?.clone())]),
            (None, Some(id)) if !kept.sets.contains_key(&id) => return None,
            (None, None) if kept.blocks.is_empty() => return None,
            (None, _) => kept.sets.clone(),
        };
        let blocks = kept.blocks.iter().map(|(info, _)| info.block).collect();
        Some(Excerpt { sets, blocks })
    }
}

/// The sets that answer one request. They share their bytes with the node's memory, and may go to another thread.
#[derive(Debug)]
pub struct Excerpt {
    sets: BTreeMap<SetId, Set>,
    blocks: Vec<BlockRef>,
}

impl BlockSource for Excerpt {
    fn set(&mut self, _: Slot, id: SetId) -> Option<Set> {
        self.sets.get(&id).cloned()
    }

    fn header(&mut self, _: Slot, id: SetId) -> Option<SignedHeader> {
        self.sets.get(&id).map(|set| *set.header())
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        self.blocks.iter().filter(|it| it.slot == slot).map(|it| it.id).collect()
    }
}
