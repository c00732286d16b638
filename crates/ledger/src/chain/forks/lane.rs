//! The tree of one lane's completed blocks above its root. Their bytes are on disk, not here.
//!
//! A block is *connected* if all its ancestors back to the root are held. It is a *loser* if the
//! root has moved to a chain that does not include it.
//!
//! The chain of a node that joined late begins at its *start* (D7). The node cannot tell whether an
//! earlier block is an ancestor or a loser until the chain has been filled in that far, so it keeps
//! the earlier blocks that it holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use kestrel_shred::{BlockId, BlockInfo, BlockRef, Lane, Lanes, PublicKey, Slot};

use crate::chain::forks::tree::Tree;
use crate::io::storage::{Dropped, Recovered};

/// The slots that are built on a version are counted up to this number, which bounds the work.
const MOST_SUPPORT: usize = 256;

/// How many losers are remembered after the root has passed their slots. A read or write that was
/// under way may still name one, and it must not be mistaken for a rooted block.
const REMEMBERED_LOSERS: usize = 1024;

/// Where following a block's parents leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trace {
    /// The parents lead to the root.
    Connected,
    /// The parents lead to this block, which is not held.
    Lacks(BlockRef),
    /// The parents lead past the root, so the block can never be rooted.
    Lost,
}

/// Repair limits the versions of each slot, so the size is bounded as long as the root moves.
pub struct LaneForks {
    root: Option<BlockRef>,
    blocks: Tree,
    /// The blocks whose parents had lost before they came. The next root prunes them.
    children_of_losers: BTreeSet<BlockRef>,
    /// Every loser whose slot is above the root, and the latest [`REMEMBERED_LOSERS`] of the rest.
    losers: BTreeSet<BlockRef>,
    /// The end of the rooted chain, oldest first: at most `remembered_roots` blocks.
    rooted: VecDeque<BlockInfo>,
    remembered_roots: usize,
    /// The first block of the rooted chain, unless its parent is genesis.
    start: Option<BlockInfo>,
    /// The earlier slots are forgotten (D11).
    kept_from: Slot,
    /// The held blocks that are too early to be judged. Once there is a root, only its ancestors are added.
    before_start: BTreeMap<BlockRef, BlockInfo>,
    /// The block that consensus has named as this node's first root, until it is durably rooted.
    /// Nothing before that block is wanted.
    awaited_start: Option<BlockRef>,
}

impl LaneForks {
    pub(super) fn new(recovered: &Recovered, lanes: Lanes, lane: Lane) -> Self {
        let is_own = |block: &BlockRef| lanes.lane_of(block.slot) == lane;
        let own = |info: &&BlockInfo| is_own(&info.block);
        let loser = |dropped: &Dropped| match *dropped {
            Dropped::Pruned(block) => Some(block),
            _ => None,
        };
        let root = recovered.roots.iter().copied().find(is_own);
        let blocks = Tree::new(root, recovered.blocks.iter().filter(own).copied());
        let losers = BTreeSet::from_iter(recovered.dropped.iter().filter_map(loser).filter(is_own));
        let of_losers = blocks.links().filter(|link| link.0.is_some_and(|it| losers.contains(&it)));
        Self {
            root,
            children_of_losers: of_losers.map(|(_, child)| child).collect(),
            blocks,
            losers,
            rooted: recovered.recently_rooted.iter().filter(own).copied().collect(),
            remembered_roots: Recovered::recently_rooted_per_lane(lanes),
            start: recovered.starts.iter().find(own).copied(),
            kept_from: recovered.kept_from.get(usize::from(lane.0)).copied().unwrap_or_default(),
            before_start: BTreeMap::new(),
            awaited_start: None,
        }
    }

    pub fn root(&self) -> Option<BlockRef> {
        self.root
    }

    pub fn awaited_start(&self) -> Option<BlockRef> {
        self.awaited_start
    }

    /// Sets the block at which the rooted chain is to start, and returns the one that was set before.
    pub fn await_start(&mut self, start: Option<BlockRef>) -> Option<BlockRef> {
        std::mem::replace(&mut self.awaited_start, start)
    }

    pub fn start(&self) -> Option<BlockInfo> {
        self.start
    }

    /// The latest ancestor of the root that is not on this node's rooted chain.
    pub fn parent_of_start(&self) -> Option<BlockRef> {
        self.start?.parent
    }

    /// The first slot of which this node can tell whether it has a block.
    pub fn first_slot(&self) -> Slot {
        let after_parent = self.parent_of_start().map(|parent| parent.slot.next());
        self.awaited_start.map(|start| start.slot).or(after_parent).unwrap_or_default()
    }

    /// The slot of the start, whether that is awaited or rooted. It is 0 unless the node joins late.
    pub fn start_slot(&self) -> Slot {
        self.awaited_start.or(self.start().map(|start| start.block)).map_or(Slot(0), |it| it.slot)
    }

    /// Treats the parent of the held block `first` as the root, so that the root can advance from
    /// there. Returns the blocks that have become connected.
    pub fn start_at(&mut self, first: BlockRef) -> Vec<BlockRef> {
        let first = self.info(first).expect("a start is held");
        (self.root, self.awaited_start) = (first.parent, None);
        self.start = first.parent.map(|_| first);
        // The parent's other descendants have lost, and the node never held that parent.
        self.blocks.connect([first.block].into())
    }

    /// The block before the start with this name, if it is held.
    pub fn held_before_start(&self, block: BlockRef) -> Option<BlockInfo> {
        self.before_start.get(&block).copied()
    }

    /// Keeps an ancestor of the start that has been stored before its child.
    pub fn hold_before_start(&mut self, info: BlockInfo) {
        self.before_start.insert(info.block, info);
    }

    /// Begins the rooted chain with the start's parent. Removes and returns the earlier blocks which
    /// that shows to be losers.
    pub fn extend_backwards(&mut self, parent: BlockInfo) -> Vec<BlockRef> {
        assert_eq!(self.parent_of_start(), Some(parent.block), "D7: a chain has no gaps");
        self.before_start.remove(&parent.block);
        self.start = parent.parent.map(|_| parent);
        if self.rooted.len() < self.remembered_roots {
            self.rooted.push_front(parent);
        }
        let losers =
            Vec::from_iter(self.before_start.split_off(&first_of(self.first_slot())).into_keys());
        self.losers.extend(&losers);
        losers
    }

    pub fn kept_from(&self) -> Slot {
        self.kept_from
    }

    pub fn has_forgotten(&self, slot: Slot) -> bool {
        slot < self.kept_from
    }

    /// Forgets the blocks before `slot` and before the root, as the store has. Returns whether any was too early to be judged.
    pub fn forget_before(&mut self, slot: Slot) -> bool {
        let Some(root) = self.root else { return false };
        self.kept_from = self.kept_from.max(slot.min(root.slot));
        self.rooted.drain(..self.rooted.partition_point(|it| it.block.slot < self.kept_from));
        let kept = self.before_start.split_off(&first_of(self.kept_from));
        !std::mem::replace(&mut self.before_start, kept).is_empty()
    }

    /// Takes the store's `first` block for the start, if the one that was is forgotten.
    pub fn begin_after_forgotten(&mut self, first: BlockInfo) {
        let is_after_gap = first.parent.is_some_and(|parent| self.has_forgotten(parent.slot));
        if is_after_gap && self.start.is_none_or(|it| self.has_forgotten(it.block.slot)) {
            self.start = Some(first);
        }
    }

    /// Whether the root has reached `slot`, so that no further block of it can matter.
    pub fn is_final(&self, slot: Slot) -> bool {
        self.root.is_some_and(|root| slot <= root.slot)
    }

    /// The latest connected block.
    pub fn tip(&self) -> Option<BlockRef> {
        self.tip_up_to(Some(Slot(u64::MAX)))
    }

    /// The latest connected block that is not after the slot `last`, or else the root. Tips are
    /// compared in this way, since a block from a wrong clock's future is later than all true ones.
    pub fn tip_up_to(&self, last: Option<Slot>) -> Option<BlockRef> {
        let connected = self.blocks.connected().iter().copied();
        connected.rev().find(|block| Some(block.slot) <= last).or(self.root)
    }

    /// Like [`Self::tip_up_to`], among the blocks that are not `damaged` and have no damaged
    /// ancestor above the root.
    pub fn undamaged_tip(
        &self,
        last: Option<Slot>,
        damaged: impl Iterator<Item = BlockRef>,
    ) -> Option<BlockRef> {
        let mut unusable = BTreeSet::from_iter(damaged.filter(|&block| self.holds(block)));
        let latest = self.tip_up_to(last);
        if unusable.is_empty() {
            return latest;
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
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (BlockInfo, bool)> {
        self.blocks.range(..).map(|info| (info, self.blocks.connected().contains(&info.block)))
    }

    /// What the blocks that are not connected take on the disk.
    pub fn orphan_bytes(&self) -> u64 {
        self.blocks.orphan_bytes()
    }

    /// The remembered blocks of the rooted chain from `slot` on.
    pub fn rooted_from(&self, slot: Slot) -> impl Iterator<Item = BlockInfo> {
        self.rooted.range(self.rooted.partition_point(|it| it.block.slot < slot)..).copied()
    }

    /// The first block of the rooted chain that is in `slot` or later, if it is remembered that far back.
    pub fn first_rooted_from(&self, slot: Slot) -> Option<BlockInfo> {
        let first = self.rooted_from(slot).next()?;
        (first.parent.map(|parent| parent.slot) < Some(slot)).then_some(first)
    }

    /// The parent of a held `block`; `None` for genesis.
    pub fn parent(&self, block: BlockRef) -> Option<BlockRef> {
        self.info(block).expect("the block is held").parent
    }

    /// The rooted chain's block in `slot`, if it has one and is remembered that far back.
    pub fn rooted_at(&self, slot: Slot) -> Option<BlockInfo> {
        self.first_rooted_from(slot).filter(|info| info.block.slot == slot)
    }

    /// Whether only the store can tell if the rooted chain has a block in `slot`.
    pub fn is_long_final(&self, slot: Slot) -> bool {
        self.is_final(slot) && slot >= self.first_slot() && self.first_rooted_from(slot).is_none()
    }

    /// Whether `block` is remembered as a fork, as rooted, or as a loser.
    pub fn has_held(&self, block: BlockRef) -> bool {
        self.holds(block)
            || self.losers.contains(&block)
            || self.rooted_at(block.slot).is_some_and(|info| info.block == block)
    }

    /// What is known of `block`, if it is held.
    pub fn info(&self, block: BlockRef) -> Option<BlockInfo> {
        self.blocks.get(block)
    }

    pub fn holds(&self, block: BlockRef) -> bool {
        self.info(block).is_some()
    }

    /// Whether the root has neither reached the slot of `block` nor ruled the block out.
    pub fn may_be_rooted(&self, block: BlockRef) -> bool {
        !self.is_final(block.slot) && !self.losers.contains(&block)
    }

    /// Whether `block` is not held, and might yet be rooted.
    pub fn lacks(&self, block: BlockRef) -> bool {
        !self.holds(block) && self.may_be_rooted(block)
    }

    /// Whether the store should go on holding `block`, which it is known to have held lately. Such
    /// a block at or below the root is on the rooted chain, unless it is a remembered loser or is forgotten.
    pub fn keeps(&self, block: BlockRef) -> bool {
        let is_past = self.is_final(block.slot) && !self.has_forgotten(block.slot);
        self.holds(block) || (is_past && !self.losers.contains(&block))
    }

    /// How many versions of `slot` are held.
    pub fn versions(&self, slot: Slot) -> usize {
        self.in_slots(slot..=slot).count()
    }

    /// Whether `block` is the parent of a block that is the only one held in its slot.
    pub fn has_undisputed_child(&self, block: BlockRef) -> bool {
        self.blocks.children(Some(block)).any(|child| self.versions(child.slot) == 1)
    }

    /// The earliest held child of `block`.
    pub fn first_child(&self, block: BlockRef) -> Option<BlockInfo> {
        self.info(self.blocks.children(Some(block)).next()?)
    }

    /// The version of `slot` on which other keys than `leader` have built in over half as many slots again as on any
    /// other. Each new favourite takes that many more blocks, so a slot can have only a dozen.
    pub fn favourite(&self, slot: Slot, leader: PublicKey) -> Option<BlockRef> {
        let support = |version| {
            let descendants = self.blocks.descendants(version).filter(|it| it.signer != leader);
            let mut last = slot;
            let slots = descendants
                .filter(|it| std::mem::replace(&mut last, it.block.slot) != it.block.slot);
            slots.take(MOST_SUPPORT).count()
        };
        let mut versions =
            Vec::from_iter(self.blocks.parents_in(slot).into_iter().map(|it| (support(it), it)));
        versions.sort_unstable();
        let (most, version) = versions.pop()?;
        (2 * most > 3 * versions.pop().map_or(0, |it| it.0)).then_some(version)
    }

    /// The blocks of these slots.
    pub fn in_slots(&self, slots: RangeInclusive<Slot>) -> impl Iterator<Item = BlockInfo> {
        let from_first = self.blocks.range(first_of(*slots.start())..);
        from_first.take_while(move |info| info.block.slot <= *slots.end())
    }

    /// The held `block` and its ancestors, backwards, as far as they are held.
    pub fn ancestry(&self, block: BlockRef) -> impl Iterator<Item = BlockRef> {
        let parent = |info: &BlockInfo| self.info(info.parent?);
        std::iter::successors(self.info(block), parent).map(|info| info.block)
    }

    /// Whether `block` is the root or is connected to it. `None` stands for genesis.
    pub fn is_connected(&self, block: Option<BlockRef>) -> bool {
        block == self.root || block.is_some_and(|it| self.blocks.connected().contains(&it))
    }

    /// Follows the parents of `block` as far as they are held.
    pub fn trace(&self, block: BlockRef) -> Trace {
        if self.is_connected(Some(block)) {
            return Trace::Connected;
        }
        // Whatever stays of a removed block's descendants is connected, so `block` is not among them.
        match self.blocks.first_not_held(block) {
            Some(block) if self.may_be_rooted(block) => Trace::Lacks(block),
            _ => Trace::Lost,
        }
    }

    /// The latest of `block` and its ancestors that is not held, unless `block` is connected or has lost.
    pub fn first_lacking(&self, block: BlockRef) -> Option<BlockRef> {
        match self.trace(block) {
            Trace::Lacks(lacking) => Some(lacking),
            Trace::Connected | Trace::Lost => None,
        }
    }

    /// Whether no child of `parent` can ever be rooted.
    pub fn is_dead_end(&self, parent: Option<BlockRef>) -> bool {
        parent.map_or(self.root.is_some(), |parent| self.trace(parent) == Trace::Lost)
    }

    /// The blocks from just above the root up to a connected `block`.
    pub fn path_to(&self, block: BlockRef) -> Vec<BlockRef> {
        debug_assert!(self.is_connected(Some(block)));
        let mut path = Vec::from_iter(self.ancestry(block));
        path.reverse();
        path
    }

    /// Adds a block, and returns the blocks that have become connected, parents first.
    pub fn insert(&mut self, info: BlockInfo) -> Vec<BlockRef> {
        assert!(self.lacks(info.block), "I6: {} is already held, or is final", info.block);
        debug_assert!(info.parent.is_none_or(|parent| parent.slot < info.block.slot));
        self.blocks.insert(info);
        if info.parent.is_some_and(|parent| self.losers.contains(&parent)) {
            self.children_of_losers.insert(info.block);
        }
        match self.is_connected(info.parent) {
            true => self.blocks.connect([info.block].into()),
            false => Vec::new(),
        }
    }

    /// Removes these blocks. Their descendants stay, and are no longer connected.
    pub fn void(&mut self, voided: &[BlockRef]) {
        voided.iter().for_each(|&block| _ = self.blocks.remove(block));
        self.children_of_losers.retain(|&block| self.blocks.get(block).is_some());
        self.blocks = Tree::new(self.root, self.blocks.range(..));
    }

    /// Moves the root along `path`, which may be empty, and removes and returns the losers.
    pub fn advance(&mut self, path: &[BlockRef]) -> Vec<BlockRef> {
        for block in path {
            let info = self.blocks.remove(*block).expect("a root is held");
            assert_eq!(info.parent, self.root, "D1: {block} is not a child of the root");
            self.root = Some(*block);
            self.rooted.push_back(info);
        }
        self.rooted.drain(..self.rooted.len().saturating_sub(self.remembered_roots));
        let Some(root) = self.root else { return Vec::new() };
        for early in Vec::from_iter(self.blocks.range(..first_of(self.first_slot()))) {
            self.blocks.remove(early.block);
            self.before_start.insert(early.block, early);
        }
        let mut lost = std::mem::take(&mut self.children_of_losers);
        lost.retain(|&block| self.holds(block));
        let settled =
            self.blocks.links().take_while(|link| link.0.is_none_or(|it| it.slot <= root.slot));
        lost.extend(settled.filter(|&(parent, _)| parent != self.root).map(|(_, child)| child));
        let pruned = self.blocks.with_descendants(lost);
        pruned.iter().for_each(|&block| _ = self.blocks.remove(block));
        self.losers.extend(&pruned);
        let passed = self.losers.range(..first_of(root.slot.next())).count();
        (REMEMBERED_LOSERS..passed).for_each(|_| _ = self.losers.pop_first());
        pruned
    }
}

/// A key that sorts before every block of `slot`.
pub fn first_of(slot: Slot) -> BlockRef {
    BlockRef { slot, id: BlockId::default() }
}
