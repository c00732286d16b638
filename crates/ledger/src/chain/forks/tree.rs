//! The held blocks of one lane, and the links between them.
//!
//! A node that catches up holds every live block meanwhile, which may be those of days. So a call costs time for the
//! blocks that it changes or returns, and not for all that are held.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::RangeBounds;

use kestrel_shred::{BlockInfo, BlockRef, Slot};

use crate::chain::forks::first_of;

/// About what a block takes on the disk beyond its bytes.
const OVERHEAD_BYTES: u64 = 8 << 10;

struct Entry {
    info: BlockInfo,
    /// An ancestor to which held blocks lead. At first it is the parent.
    shortcut: Cell<Option<BlockRef>>,
}

/// Wherever a parent is named, `None` stands for genesis.
#[derive(Default)]
pub(super) struct Tree {
    /// In slot order, so every parent comes before its children.
    blocks: BTreeMap<BlockRef, Entry>,
    /// Each block's parent, which need not be held, and the block.
    links: BTreeSet<(Option<BlockRef>, BlockRef)>,
    connected: BTreeSet<BlockRef>,
    /// What the other blocks take on the disk.
    orphan_bytes: u64,
}

impl Tree {
    /// A tree of these blocks, in which those that descend from `root` are connected.
    pub(super) fn new(root: Option<BlockRef>, blocks: impl Iterator<Item = BlockInfo>) -> Self {
        let mut tree = Self::default();
        blocks.for_each(|info| tree.insert(info));
        tree.connect(tree.children(root).collect());
        tree
    }

    pub(super) fn get(&self, block: BlockRef) -> Option<BlockInfo> {
        self.blocks.get(&block).map(|entry| entry.info)
    }

    pub(super) fn range(
        &self,
        range: impl RangeBounds<BlockRef>,
    ) -> impl DoubleEndedIterator<Item = BlockInfo> {
        self.blocks.range(range).map(|(_, entry)| entry.info)
    }

    pub(super) fn connected(&self) -> &BTreeSet<BlockRef> {
        &self.connected
    }

    pub(super) fn orphan_bytes(&self) -> u64 {
        self.orphan_bytes
    }

    /// Each parent with each of its children, in the order of the parents.
    pub(super) fn links(&self) -> impl Iterator<Item = (Option<BlockRef>, BlockRef)> {
        self.links.iter().copied()
    }

    pub(super) fn children(&self, parent: Option<BlockRef>) -> impl Iterator<Item = BlockRef> {
        let from_parent = self.links.range((parent, first_of(Slot(0)))..);
        from_parent.take_while(move |link| link.0 == parent).map(|link| link.1)
    }

    /// The versions of `slot` that have a child.
    pub(super) fn parents_in(&self, slot: Slot) -> BTreeSet<BlockRef> {
        let from_slot = self.links.range((Some(first_of(slot)), first_of(Slot(0)))..);
        from_slot.map_while(|link| link.0.filter(|parent| parent.slot == slot)).collect()
    }

    /// These blocks and their held descendants, in slot order.
    pub(super) fn with_descendants(&self, blocks: BTreeSet<BlockRef>) -> Vec<BlockRef> {
        self.walk_from(blocks).collect()
    }

    /// The held descendants of `block`, in slot order.
    pub(super) fn descendants(&self, block: BlockRef) -> impl Iterator<Item = BlockInfo> {
        self.walk_from([block].into()).skip(1).filter_map(|it| self.get(it))
    }

    fn walk_from(&self, mut blocks: BTreeSet<BlockRef>) -> impl Iterator<Item = BlockRef> {
        std::iter::from_fn(move || {
            blocks.pop_first().inspect(|&it| blocks.extend(self.children(Some(it))))
        })
    }

    /// The latest of `block` and its ancestors that is not held. The blocks on the way remember it for the next call.
    pub(super) fn first_not_held(&self, block: BlockRef) -> Option<BlockRef> {
        let way = successors(self.blocks.get(&block), |it| self.blocks.get(&it.shortcut.get()?));
        let way = Vec::from_iter(way);
        let end = way.last().map_or(Some(block), |last| last.shortcut.get());
        way.iter().for_each(|entry| entry.shortcut.set(end));
        end
    }

    /// Adds a block, which is not connected yet.
    pub(super) fn insert(&mut self, info: BlockInfo) {
        self.blocks.insert(info.block, Entry { info, shortcut: Cell::new(info.parent) });
        self.links.insert((info.parent, info.block));
        self.orphan_bytes += disk_bytes(info);
    }

    /// Connects these blocks and their descendants. Returns those that were not connected before, in slot order.
    pub(super) fn connect(&mut self, blocks: BTreeSet<BlockRef>) -> Vec<BlockRef> {
        let mut blocks = self.with_descendants(blocks);
        blocks.retain(|&block| self.connected.insert(block));
        let infos = blocks.iter().filter_map(|&block| self.get(block));
        self.orphan_bytes -= infos.map(disk_bytes).sum::<u64>();
        blocks
    }

    /// Removes a block. Shortcuts may lead past it, so [`Self::first_not_held`] no longer holds for its descendants.
    pub(super) fn remove(&mut self, block: BlockRef) -> Option<BlockInfo> {
        let info = self.blocks.remove(&block)?.info;
        self.links.remove(&(info.parent, block));
        if !self.connected.remove(&block) {
            self.orphan_bytes -= disk_bytes(info);
        }
        Some(info)
    }
}

fn disk_bytes(info: BlockInfo) -> u64 {
    u64::from(info.len) + OVERHEAD_BYTES
}
