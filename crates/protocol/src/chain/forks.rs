//! The tree of completed blocks above the root. Their bytes are on disk, not here.
//!
//! A block is *connected* if all its ancestors back to the root are held. It is a *loser* if the
//! root has moved to a chain that does not include it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::io::storage::BlockInfo;

/// How many losers are remembered after the root has passed their slots. A read or write that was
/// under way may still name one, and it must not be mistaken for a rooted block.
const REMEMBERED_LOSERS: usize = 1024;

/// How many of the latest rooted blocks can be found by their ids.
const REMEMBERED_ROOTS: usize = 4096;

/// Where following a block's parents leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trace {
    /// The parents lead to the root.
    Connected,
    /// The parents lead to this block, which is not held.
    Lacks(BlockRef),
    /// The parents lead past the root, so the block can never be rooted.
    Lost,
}

struct Entry {
    info: BlockInfo,
    connected: bool,
}

/// Repair limits the versions of each slot, so the size is bounded as long as the root moves.
pub(crate) struct Forks {
    root: Option<BlockRef>,
    /// In slot order, so every parent comes before its children.
    blocks: BTreeMap<BlockRef, Entry>,
    /// Every loser whose slot is above the root, and the latest [`REMEMBERED_LOSERS`] of the rest.
    losers: BTreeSet<BlockRef>,
    /// The end of the rooted chain, oldest first: at most [`REMEMBERED_ROOTS`] blocks.
    rooted: VecDeque<BlockRef>,
    /// The block that consensus has named as this node's first root, until it is durably rooted.
    /// Nothing before that block is wanted.
    awaited_start: Option<BlockRef>,
}

impl Forks {
    pub(crate) fn new(root: Option<BlockRef>, blocks: &[BlockInfo]) -> Self {
        let entries = blocks.iter().map(|&info| (info.block, Entry { info, connected: false }));
        let (losers, rooted) = (BTreeSet::new(), VecDeque::from_iter(root));
        let mut forks =
            Self { root, blocks: entries.collect(), losers, rooted, awaited_start: None };
        forks.connect_from(Slot(0));
        forks
    }

    pub(crate) fn root(&self) -> Option<BlockRef> {
        self.root
    }

    pub(crate) fn awaited_start(&self) -> Option<BlockRef> {
        self.awaited_start
    }

    /// Sets the block at which the rooted chain is to start, and returns the one that was set before.
    pub(crate) fn await_start(&mut self, start: Option<BlockRef>) -> Option<BlockRef> {
        std::mem::replace(&mut self.awaited_start, start)
    }

    /// Treats the parent of the held block `first` as the root, so that the root can advance from
    /// there. Returns `first`, and the blocks that have become connected.
    pub(crate) fn start_at(&mut self, first: BlockRef) -> (BlockInfo, Vec<BlockRef>) {
        let first = self.blocks[&first].info;
        (self.root, self.awaited_start) = (first.parent, None);
        (first, self.connect_from(first.block.slot))
    }

    /// Notes that a block before the start, which may have been taken for a loser, is rooted.
    pub(crate) fn reinstate(&mut self, block: BlockRef) {
        self.losers.remove(&block);
    }

    /// Whether the root has reached `slot`, so that no further block of it can matter.
    pub(crate) fn is_final(&self, slot: Slot) -> bool {
        self.root.is_some_and(|root| slot <= root.slot)
    }

    /// The latest connected block.
    pub(crate) fn tip(&self) -> Option<BlockRef> {
        self.tip_up_to(Some(Slot(u64::MAX)))
    }

    /// The latest connected block that is not after the slot `last`, or else the root. Tips are
    /// compared in this way, since a block from a wrong clock's future is later than all true ones.
    pub(crate) fn tip_up_to(&self, last: Option<Slot>) -> Option<BlockRef> {
        let connected = self.iter().filter(|(_, connected)| *connected).map(|(info, _)| info.block);
        connected.rev().find(|block| Some(block.slot) <= last).or(self.root)
    }

    /// Like [`Self::tip_up_to`], among the blocks that are not `damaged` and have no damaged
    /// ancestor above the root.
    pub(crate) fn undamaged_tip(
        &self,
        last: Option<Slot>,
        damaged: impl Iterator<Item = BlockRef>,
    ) -> Option<BlockRef> {
        let mut unusable = BTreeSet::from_iter(damaged.filter(|&block| self.holds(block)));
        if unusable.is_empty() {
            return self.tip_up_to(last);
        }
        let mut tip = self.root;
        for (BlockInfo { block, parent, .. }, connected) in self.iter() {
            if parent.is_some_and(|parent| unusable.contains(&parent)) {
                unusable.insert(block);
            } else if connected && Some(block.slot) <= last && !unusable.contains(&block) {
                tip = Some(block);
            }
        }
        tip
    }

    /// Every block, and whether it is connected.
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = (BlockInfo, bool)> {
        self.blocks.values().map(|entry| (entry.info, entry.connected))
    }

    /// The block with this id, if it is above the root or was lately rooted.
    pub(crate) fn find(&self, id: BlockId) -> Option<BlockRef> {
        self.rooted.iter().chain(self.blocks.keys()).copied().rfind(|block| block.id == id)
    }

    pub(crate) fn holds(&self, block: BlockRef) -> bool {
        self.blocks.contains_key(&block)
    }

    /// Whether `block` is not held, and might yet be rooted.
    pub(crate) fn lacks(&self, block: BlockRef) -> bool {
        let is_before = |start: BlockRef| block.slot <= start.slot && block != start;
        let is_passed = self.is_final(block.slot) || self.awaited_start.is_some_and(is_before);
        !(self.holds(block) || is_passed || self.losers.contains(&block))
    }

    /// Whether the store should go on holding `block`, which it is known to have held lately. Such
    /// a block at or below the root is on the rooted chain, unless it is a remembered loser.
    pub(crate) fn keeps(&self, block: BlockRef) -> bool {
        self.holds(block) || (self.is_final(block.slot) && !self.losers.contains(&block))
    }

    /// How many versions of `slot` are held.
    pub(crate) fn versions(&self, slot: Slot) -> usize {
        self.blocks.range(first_of(slot)..).take_while(|(block, _)| block.slot == slot).count()
    }

    /// Whether `block` is the root or is connected to it. `None` stands for genesis.
    pub(crate) fn is_connected(&self, block: Option<BlockRef>) -> bool {
        block == self.root || block.and_then(|b| self.blocks.get(&b)).is_some_and(|e| e.connected)
    }

    /// Follows the parents of `block` as far as they are held.
    pub(crate) fn trace(&self, block: BlockRef) -> Trace {
        let mut reached = Some(block);
        while !self.is_connected(reached) {
            let Some(block) = reached else { return Trace::Lost };
            match self.blocks.get(&block) {
                _ if self.awaited_start == Some(block) => return Trace::Lacks(block),
                Some(entry) => reached = entry.info.parent,
                None if self.lacks(block) => return Trace::Lacks(block),
                None => return Trace::Lost,
            }
        }
        Trace::Connected
    }

    /// The ancestor of a held `block` that is in `slot`, if it has one that is held or is the root.
    pub(crate) fn ancestor_in(&self, block: BlockRef, slot: Slot) -> Option<BlockRef> {
        let mut line = std::iter::successors(Some(block), |it| self.blocks.get(it)?.info.parent);
        line.find(|it| it.slot == slot).filter(|&it| self.holds(it) || self.root == Some(it))
    }

    /// Whether no child of `parent` can ever be rooted.
    pub(crate) fn is_dead_end(&self, parent: Option<BlockRef>) -> bool {
        parent.map_or(self.root.is_some(), |parent| self.trace(parent) == Trace::Lost)
    }

    /// The blocks from just above the root up to a connected `block`. For the awaited start, the
    /// path begins with its earliest ancestor that is held.
    pub(crate) fn path_to(&self, block: BlockRef) -> Vec<BlockRef> {
        let parent = |entry: &&Entry| self.blocks.get(&entry.info.parent?);
        let entries = std::iter::successors(self.blocks.get(&block), parent);
        let mut path = Vec::from_iter(entries.map(|entry| entry.info.block));
        path.reverse();
        let follows_root = |first: &BlockRef| self.blocks[first].info.parent == self.root;
        debug_assert!(self.awaited_start == Some(block) || path.first().is_none_or(follows_root));
        path
    }

    /// Adds a block, and returns the blocks that have become connected, parents first.
    pub(crate) fn insert(&mut self, info: BlockInfo) -> Vec<BlockRef> {
        assert!(self.lacks(info.block), "I6: {} is already held, or is final", info.block);
        debug_assert!(info.parent.is_none_or(|parent| parent.slot < info.block.slot));
        self.blocks.insert(info.block, Entry { info, connected: false });
        if self.is_connected(info.parent) { self.connect_from(info.block.slot) } else { Vec::new() }
    }

    /// Removes and returns the blocks of the slots that `voided` picks. Their descendants stay.
    pub(crate) fn void(&mut self, voided: impl Fn(Slot) -> bool) -> Vec<BlockRef> {
        let gone = self.blocks.extract_if(.., |block, _| voided(block.slot));
        let gone = Vec::from_iter(gone.map(|(block, _)| block));
        if !gone.is_empty() {
            self.blocks.values_mut().for_each(|entry| entry.connected = false);
            self.connect_from(Slot(0));
        }
        gone
    }

    /// Connects whatever can be connected from `slot` on, and returns those blocks, parents first.
    fn connect_from(&mut self, slot: Slot) -> Vec<BlockRef> {
        let entries = self.blocks.range(first_of(slot)..).map(|(_, entry)| entry);
        let mut loose = Vec::from_iter(entries.filter(|e| !e.connected).map(|entry| entry.info));
        loose.retain(|info| {
            let connected = self.is_connected(info.parent);
            self.blocks.insert(info.block, Entry { info: *info, connected });
            connected
        });
        loose.into_iter().map(|info| info.block).collect()
    }

    /// Moves the root along `path`, which may be empty, and removes and returns the losers.
    pub(crate) fn advance(&mut self, path: &[BlockRef]) -> Vec<BlockRef> {
        for block in path {
            let entry = self.blocks.remove(block);
            let parent = entry.map(|entry| entry.info.parent);
            debug_assert_eq!(
                parent,
                Some(self.root),
                "D1: {block} is not a held child of the root"
            );
            self.root = Some(*block);
        }
        self.rooted.extend(path);
        self.rooted.drain(..self.rooted.len().saturating_sub(REMEMBERED_ROOTS));
        let Some(root) = self.root else { return Vec::new() };
        let mut pruned = Vec::new();
        self.blocks.retain(|&block, entry| {
            let viable =
                |parent: BlockRef| parent.slot > root.slot && !self.losers.contains(&parent);
            let survives = entry.info.parent.is_some_and(|parent| parent == root || viable(parent));
            if !survives {
                self.losers.insert(block);
                pruned.push(block);
            }
            survives
        });
        let passed = self.losers.range(..first_of(root.slot.next())).count();
        (REMEMBERED_LOSERS..passed).for_each(|_| _ = self.losers.pop_first());
        pruned
    }
}

/// A key that sorts before every block of `slot`.
pub(crate) fn first_of(slot: Slot) -> BlockRef {
    BlockRef { slot, id: BlockId::default() }
}
