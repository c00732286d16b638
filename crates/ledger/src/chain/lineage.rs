//! A named root, and those of its ancestors that tracing has found.
//!
//! A chain may be longer than memory allows. A lineage then keeps an even sample of it, and the gaps are
//! traced again as the root comes near them.

use std::collections::BTreeMap;

use kestrel_link::time::Time;
use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::{LaneForks, first_of};

/// The most blocks in a lineage.
const MAX_BLOCKS: usize = 4096;
/// The oldest this many are never sampled, so that a gap which has been traced again stays whole.
const UNSAMPLED_BLOCKS: usize = 1024;

/// What tracing has shown of a block.
#[derive(Clone, Copy)]
pub struct Traced {
    /// Its parent; or, if it is held, an ancestor to which held blocks lead.
    pub needs: Option<BlockRef>,
    pub bytes: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// Since when the block has been known to be final.
    pub(super) since: Time,
    pub(super) traced: Option<Traced>,
}

/// Where the known links from a lineage's oldest block lead.
pub(super) enum End {
    /// To this block, whose headers are needed, and which has been final since this time.
    Untraced(BlockRef, Time),
    /// To this block, which was looked for. `None` stands for genesis.
    Found(Option<BlockRef>),
    /// Past the root or the awaited start.
    Lost,
}

/// Every block is an ancestor of all the later ones, and the last is a named root.
#[derive(Default)]
pub(super) struct Lineage(pub(super) BTreeMap<BlockRef, Entry>);

impl Lineage {
    pub(super) fn blocks(&self) -> impl DoubleEndedIterator<Item = BlockRef> {
        self.0.keys().copied()
    }

    pub(super) fn contains(&self, block: BlockRef) -> bool {
        self.0.contains_key(&block)
    }

    /// Its oldest block and since when it has been that, given the answer from `before`.
    pub(super) fn reached(
        &self,
        before: Option<(BlockRef, Time)>,
        now: Time,
    ) -> Option<(BlockRef, Time)> {
        let oldest = self.blocks().next()?;
        before.filter(|it| it.0 == oldest).or(Some((oldest, now)))
    }

    pub(super) fn add(&mut self, block: BlockRef, since: Time) {
        self.0.entry(block).or_insert(Entry { since, traced: None });
        self.sample();
    }

    /// Adds the descendants of this lineage's last block.
    pub(super) fn append(&mut self, later: Self) {
        for (block, entry) in later.0 {
            self.0.entry(block).or_insert(entry);
        }
        self.sample();
    }

    /// Ids are hashes, so dropping the greatest leaves an even sample. The last block stays, since all the
    /// others can be found again from it.
    fn sample(&mut self) {
        if self.0.len() > MAX_BLOCKS {
            let mut sampled = Vec::from_iter(self.blocks().skip(UNSAMPLED_BLOCKS));
            sampled.pop();
            // Dropping an eighth at once spreads the cost over many blocks.
            let kept = (MAX_BLOCKS - UNSAMPLED_BLOCKS) * 7 / 8;
            sampled.select_nth_unstable_by_key(kept, |block| block.id);
            sampled[kept..].iter().for_each(|block| _ = self.0.remove(block));
        }
    }

    /// Takes out the blocks from `slot` on.
    pub(super) fn split_off(&mut self, slot: Slot) -> Self {
        Self(self.0.split_off(&first_of(slot)))
    }

    /// Forgets the blocks after the latest one that `is_last` picks.
    pub(super) fn end_at(&mut self, is_last: impl Fn(BlockRef) -> bool) {
        while let Some(last) = self.0.last_entry().filter(|last| !is_last(*last.key())) {
            last.remove();
        }
    }

    /// Follows the known links backwards until they reach a block that `is_goal` picks. An empty lineage has no end.
    pub(super) fn descend(
        &mut self,
        forks: &LaneForks,
        is_goal: impl Fn(Option<BlockRef>) -> bool,
    ) -> Option<End> {
        loop {
            let (&block, &Entry { since, traced }) = self.0.first_key_value()?;
            let mut needs = Some(block);
            if let Some(traced) = traced.filter(|_| !is_goal(needs)) {
                needs = traced.needs;
            } else {
                while let Some(held) = needs.filter(|&it| !is_goal(Some(it)) && forks.holds(it)) {
                    needs = forks.parent(held);
                }
            }
            let is_after_start =
                |it: BlockRef| Some(it.slot) > forks.awaited_start().map(|it| it.slot);
            match needs {
                _ if is_goal(needs) => return Some(End::Found(needs)),
                Some(it) if !forks.may_be_rooted(it) || !is_after_start(it) => {
                    return Some(End::Lost);
                }
                Some(it) if it.slot < block.slot => self.add(it, since),
                Some(_) if traced.is_none() => return Some(End::Untraced(block, since)),
                _ => return Some(End::Lost),
            }
        }
    }
}
