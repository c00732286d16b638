//! Real blocks to store.

use kestrel_protocol::{BlockInfo, Dropped, EpochSpec, Validator, Write};
use kestrel_shred::{
    ClusterId, CodedSet, CodingRule, EquivocationProof, SecretKey, Set, Shred, Shredder, Slot,
    Witness,
};
use kestrel_store::Store;

pub const CLUSTER: ClusterId = ClusterId([7; 32]);

/// The bytes of a full set.
pub const SET: usize = 32 << 10;

#[derive(Clone)]
pub struct Block {
    pub info: BlockInfo,
    pub bytes: Vec<u8>,
    pub sets: Vec<Set>,
}

impl Block {
    /// Versions of a slot that differ only in length share their full sets.
    pub fn new(slot: u64, parent: Option<&Block>, len: usize) -> Self {
        let mut bytes = vec![0; len];
        fastrand::Rng::with_seed(slot).fill(&mut bytes);
        Self::of(slot, parent, bytes)
    }

    pub fn of(slot: u64, parent: Option<&Block>, bytes: Vec<u8>) -> Self {
        let parent = parent.map(|parent| parent.info.block);
        let shredder =
            Shredder::new(CLUSTER, leader(), CodingRule::new(32, 32).unwrap(), Slot(slot), parent);
        let sets = Vec::from_iter(shredder.sets(&bytes).map(|coded| coded.set()));
        let block = sets.last().unwrap().header().block().unwrap();
        Self {
            info: BlockInfo {
                block,
                parent,
                len: bytes.len() as u32,
                signer: sets[0].header().signer,
            },
            bytes,
            sets,
        }
    }

    pub fn set_writes(&self) -> Vec<Write> {
        self.sets.iter().cloned().map(Write::Set).collect()
    }

    pub fn claim(&self) -> Write {
        Write::Block(self.info, self.sets.iter().map(|set| set.header().id()).collect(), None)
    }

    /// The claim of a node that is about to confirm the block, which carries a shred of the last set.
    pub fn witnessed_claim(&self) -> Write {
        let end = CodedSet::encode(self.sets.last().unwrap()).unwrap().shred(0).into();
        Write::Block(self.info, self.sets.iter().map(|set| set.header().id()).collect(), Some(end))
    }

    /// The writes of the next finalized block, which may take the reserve.
    pub fn final_writes(&self) -> Vec<Write> {
        self.sets.iter().cloned().map(Write::FinalSet).chain([self.claim()]).collect()
    }

    pub fn writes(&self) -> Vec<Write> {
        [self.set_writes(), vec![self.claim()]].concat()
    }
}

/// Blocks of `len` bytes in these slots, each the parent of the next.
pub fn chain(slots: impl Iterator<Item = u64>, parent: Option<&Block>, len: usize) -> Vec<Block> {
    let mut blocks: Vec<Block> = Vec::new();
    for slot in slots {
        blocks.push(Block::new(slot, blocks.last().or(parent), len));
    }
    blocks
}

pub fn root<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> Write {
    Write::Root(blocks.into_iter().map(|block| block.info.block).collect())
}

pub fn prune<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> Write {
    Write::Drop(blocks.into_iter().map(|block| Dropped::Pruned(block.info.block)).collect())
}

pub fn leader() -> SecretKey {
    SecretKey::from_seed([9; 32])
}

pub fn proof(slot: u64) -> EquivocationProof {
    let [first, second] = [b"one", b"two"].map(|bytes| {
        let mut cut = Shredder::new(CLUSTER, leader(), CodingRule::default(), Slot(slot), None);
        Shred::parse(cut.next_set(bytes).shred(0).as_bytes()).unwrap()
    });
    EquivocationProof::new(first, second).unwrap()
}

pub fn epoch(first_slot: u64) -> EpochSpec {
    let address = "127.0.0.1:1".parse().unwrap();
    let validators = vec![Validator::new(leader().public(), 1, address)];
    EpochSpec::new(Slot(first_slot)..=Slot(first_slot), validators)
}

pub fn prove(slot: u64) -> Write {
    Write::Proof(proof(slot))
}

pub fn note(slot: u64) -> Write {
    Write::NoteLeader(Slot(slot), leader().public())
}

pub fn witness(set: &Set) -> Write {
    Write::Witness(Witness::Shred(CodedSet::encode(set).unwrap().shred(0).into()))
}

pub const SYNC: Write = Write::Sync;

/// Applies writes that must all succeed.
#[track_caller]
pub fn apply(store: &mut Store, writes: &[Write]) {
    for (write, result) in writes.iter().zip(store.apply(writes)) {
        assert!(result.is_ok(), "{write:?}: {result:?}");
    }
}

pub fn store_rooted(store: &mut Store, blocks: &[Block]) {
    apply(store, &Vec::from_iter(blocks.iter().flat_map(Block::writes).chain([root(blocks)])));
}
