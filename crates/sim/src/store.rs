//! A simulated node's store: the contract of [`Write`] and [`StoreReader`], kept in memory.
//!
//! The store holds shared buffers, not copies. It carries out a write that breaks the contract,
//! such as pruning a rooted block, as far as it can, so that the checker sees the harm.

use std::collections::BTreeMap;

use bytes::Bytes;
use kestrel_protocol::{
    BlockInfo, EpochSpec, LedSlots, Recovered, StoreReader, Write, WriteFailed,
};
use kestrel_scenario::rng::Rng;
use kestrel_shred::{BlockId, BlockRef, EquivocationProof, Set, SetId, SignedHeader, Slot};
use rustc_hash::FxHashMap;

#[derive(Clone, Default)]
pub(crate) struct Store {
    slots: BTreeMap<Slot, StoredSlot>,
    root: Option<BlockRef>,
    led: LedSlots,
    epochs: Vec<EpochSpec>,
    /// The blocks that reads have found damaged since the last `take_damaged`.
    found_damaged: Vec<BlockRef>,
    /// The bytes that have been read since the last `take_bytes_read`.
    bytes_read: usize,
}

#[derive(Clone, Default)]
struct StoredSlot {
    sets: FxHashMap<SetId, Set>,
    /// Sets whose checksum would fail.
    damaged: Vec<SetId>,
    blocks: Vec<StoredBlock>,
    proof: Option<EquivocationProof>,
}

#[derive(Clone)]
struct StoredBlock {
    info: BlockInfo,
    sets: Vec<SetId>,
    rooted: bool,
}

impl StoredSlot {
    fn block(&mut self, block: BlockRef) -> Option<&mut StoredBlock> {
        self.blocks.iter_mut().find(|held| held.info.block == block)
    }

    fn is_sound(&self, set: &SetId) -> bool {
        self.sets.contains_key(set) && !self.damaged.contains(set)
    }

    /// Drops each of `sets` that is not part of a stored block.
    fn release(&mut self, sets: Vec<SetId>) {
        for set in sets {
            if !self.blocks.iter().any(|block| block.sets.contains(&set)) {
                self.sets.remove(&set);
            }
        }
    }

    fn void(&mut self) {
        self.blocks.retain(|block| block.rooted);
        self.proof = None;
        self.discard();
    }

    fn discard(&mut self) {
        self.release(self.sets.keys().copied().collect());
    }
}

impl Store {
    pub fn apply(&mut self, write: &Write) -> Result<(), WriteFailed> {
        match write {
            Write::Set(set) => {
                let (slot, id) = (self.slot(set.header().slot), set.header().id());
                slot.damaged.retain(|damaged| *damaged != id);
                slot.sets.insert(id, set.clone());
            }
            Write::Block(info, sets) => {
                let slot = self.slot(info.block.slot);
                if !sets.iter().all(|set| slot.is_sound(set)) {
                    return Err(WriteFailed);
                }
                if slot.block(info.block).is_none() {
                    slot.blocks.push(StoredBlock {
                        info: *info,
                        sets: sets.clone(),
                        rooted: false,
                    });
                }
            }
            Write::Root(blocks) => self.extend_root(blocks)?,
            Write::Start(_) => unreachable!("no scenario has a node join late"),
            Write::Prune(blocks) => blocks.iter().for_each(|&block| self.prune(block)),
            Write::Discard(slot) => self.slot(*slot).discard(),
            Write::Proof(proof) => _ = self.slot(proof.slot()).proof.get_or_insert(proof.clone()),
            Write::Lead(slot) => self.led.insert(*slot, self.root().map(|root| root.slot)),
            Write::Void(handover) => {
                let voided = self.slots.iter_mut().filter(|(slot, _)| handover.changes(**slot));
                voided.for_each(|(_, stored)| stored.void());
            }
            Write::Epoch(spec) if self.epochs.contains(spec) => {}
            Write::Epoch(spec) => self.epochs.push(spec.clone()),
        }
        Ok(())
    }

    fn slot(&mut self, slot: Slot) -> &mut StoredSlot {
        self.slots.entry(slot).or_default()
    }

    fn extend_root(&mut self, blocks: &[BlockRef]) -> Result<(), WriteFailed> {
        if !blocks.iter().all(|&block| self.slot(block.slot).block(block).is_some()) {
            return Err(WriteFailed);
        }
        for &block in blocks {
            self.slot(block.slot).block(block).expect("it was just seen").rooted = true;
            self.root = self.root.max(Some(block));
        }
        Ok(())
    }

    fn prune(&mut self, block: BlockRef) {
        let slot = self.slot(block.slot);
        if let Some(place) = slot.blocks.iter().position(|held| held.info.block == block) {
            let pruned = slot.blocks.remove(place);
            slot.release(pruned.sets);
        }
    }

    /// Returns what a new process finds on this disk. Sets that are not part of a stored block were
    /// never synced, and are gone.
    pub fn recover(&mut self) -> Recovered {
        self.slots.values_mut().for_each(StoredSlot::discard);
        self.found_damaged.clear();
        let proven = self.slots.iter().filter(|(_, stored)| stored.proof.is_some());
        let rooted = self.all_blocks().filter(|held| held.rooted);
        Recovered {
            root: self.root,
            start: None,
            recently_rooted: rooted.map(|held| held.info.block.slot).collect(),
            blocks: self.all_blocks().filter(|held| !held.rooted).map(|held| held.info).collect(),
            proofs: proven.map(|(&slot, _)| slot).collect(),
            led: self.led.clone(),
            epochs: self.epochs.clone(),
            lost_epochs: Vec::new(),
        }
    }

    fn all_blocks(&self) -> impl Iterator<Item = &StoredBlock> {
        self.slots.values().flat_map(|slot| &slot.blocks)
    }

    pub fn root(&self) -> Option<BlockRef> {
        self.root
    }

    /// Whether the block is stored, damaged or not. Unlike a read, this tells the node nothing.
    pub fn holds(&self, block: BlockRef) -> bool {
        let mut blocks = self.slots.get(&block.slot).into_iter().flat_map(|slot| &slot.blocks);
        blocks.any(|held| held.info.block == block)
    }

    /// Flips bits in one set of one block, if any is held.
    pub fn corrupt(&mut self, rng: &mut Rng) {
        if let Some(held) = rng.choice(Vec::from_iter(self.all_blocks())) {
            let (slot, set) = (held.info.block.slot, held.sets[rng.usize(..held.sets.len())]);
            self.slot(slot).damaged.push(set);
        }
    }

    /// A block's bytes, set by set, or `None` if the block is absent or damaged.
    pub fn read(&mut self, block: BlockRef) -> Option<Vec<&Bytes>> {
        let slot = self.slots.get(&block.slot)?;
        let held = slot.blocks.iter().find(|held| held.info.block == block)?;
        if !held.sets.iter().all(|set| slot.is_sound(set)) {
            self.found_damaged.push(block);
            return None;
        }
        Some(held.sets.iter().map(|set| slot.sets[set].data()).collect())
    }

    pub fn has_found_damage(&self) -> bool {
        !self.found_damaged.is_empty()
    }

    pub fn take_damaged(&mut self) -> Vec<BlockRef> {
        std::mem::take(&mut self.found_damaged)
    }

    pub fn take_bytes_read(&mut self) -> usize {
        std::mem::take(&mut self.bytes_read)
    }
}

impl StoreReader for Store {
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set> {
        let slot = self.slots.get(&slot)?;
        let set = slot.sets.get(&id)?;
        self.bytes_read += set.data().len();
        if slot.is_sound(&id) {
            return Some(set.clone());
        }
        let owners = slot.blocks.iter().filter(|held| held.sets.contains(&id));
        self.found_damaged.extend(owners.map(|held| held.info.block));
        None
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        self.slots.get(&slot)?.sets.get(&id).map(|set| *set.header())
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        let blocks = self.slots.get(&slot).into_iter().flat_map(|slot| &slot.blocks);
        blocks.map(|held| held.info.block.id).collect()
    }

    fn proof(&mut self, slot: Slot) -> Option<EquivocationProof> {
        self.slots.get(&slot)?.proof.clone()
    }
}

#[cfg(test)]
#[path = "../../protocol/tests/protocol/store_contract.rs"]
mod store_contract;

#[cfg(test)]
mod tests {
    use super::*;

    impl store_contract::Subject for Store {
        fn write(&mut self, write: Write) -> bool {
            self.apply(&write).is_ok()
        }

        fn reader(&mut self) -> &mut dyn StoreReader {
            self
        }

        fn reopen(&mut self) -> Recovered {
            self.recover()
        }
    }

    #[test]
    fn the_simulated_store_keeps_the_protocols_contract() {
        store_contract::check(Store::default);
    }
}
