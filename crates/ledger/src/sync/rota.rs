//! A set of wanted blocks, of any size, of which only so many are asked for at a time.
//!
//! A block that is added has its turn at once, in place of the one that has had the longest. The others get theirs in
//! rotation. So a round costs the same however many blocks are wanted, and none is forgotten.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_link::time::{Time, ms};
use kestrel_shred::BlockRef;

/// How long a turn lasts while others wait for one, and nothing is added.
const TURN: Duration = ms(64_000);

/// At most `PLACES` blocks have their turn. Each block has a value.
#[derive(Default)]
pub struct Rota<V, const PLACES: usize> {
    values: BTreeMap<BlockRef, V>,
    /// The blocks whose turn it is, longest first.
    active: VecDeque<BlockRef>,
    resting: BTreeSet<BlockRef>,
    /// The block that was woken last. The rotation goes downwards, so that it ends although later blocks are added.
    woken: Option<BlockRef>,
    rotated_at: Time,
}

impl<V, const PLACES: usize> Rota<V, PLACES> {
    /// Adds `block`, or replaces its value. Returns whether it is new.
    pub fn insert(&mut self, block: BlockRef, value: V) -> bool {
        let is_new = self.values.insert(block, value).is_none();
        if is_new {
            self.begin_turn(block);
        }
        is_new
    }

    pub fn remove(&mut self, block: BlockRef) {
        if self.values.remove(&block).is_some() && !self.resting.remove(&block) {
            self.active.retain(|&it| it != block);
        }
    }

    /// Gives `block` its turn now, if it is waiting for one.
    pub fn wake(&mut self, block: BlockRef) {
        if self.resting.remove(&block) {
            self.begin_turn(block);
        }
    }

    fn begin_turn(&mut self, block: BlockRef) {
        self.active.push_back(block);
        if self.active.len() > PLACES {
            self.resting.extend(self.active.pop_front());
        }
    }

    /// Drops the blocks that are no longer wanted, of those whose turn it is or becomes, and moves the turns on.
    pub fn sweep(&mut self, now: Time, is_wanted: impl Fn(BlockRef, &V) -> bool) {
        let mut active = std::mem::take(&mut self.active);
        active.retain(|&block| self.keep_if(block, &is_wanted));
        self.active = active;
        let due = (now - self.rotated_at).min(TURN).div_duration_f64(TURN / PLACES as u32) as usize;
        if due > 0 {
            self.rotated_at = now;
        }
        // Whatever the pause before this round, the newest blocks keep their places.
        let mut places =
            due.min(PLACES / 2).max(PLACES - self.active.len()).min(self.resting.len());
        while places > 0
            && let Some(block) = self.take_resting()
        {
            if self.keep_if(block, &is_wanted) {
                self.begin_turn(block);
                places -= 1;
            }
        }
    }

    fn keep_if(&mut self, block: BlockRef, is_wanted: impl Fn(BlockRef, &V) -> bool) -> bool {
        let is_kept = is_wanted(block, &self.values[&block]);
        if !is_kept {
            self.values.remove(&block);
        }
        is_kept
    }

    fn take_resting(&mut self) -> Option<BlockRef> {
        let below = self.woken.and_then(|it| self.resting.range(..it).next_back());
        self.woken = below.or(self.resting.last()).copied();
        self.resting.take(&self.woken?)
    }

    /// The blocks whose turn it is.
    pub fn active(&self) -> BTreeSet<BlockRef> {
        self.active.iter().copied().collect()
    }

    /// Every block, with its value.
    pub fn all(&self) -> &BTreeMap<BlockRef, V> {
        &self.values
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::Slot;

    use super::*;

    fn block(slot: u64) -> BlockRef {
        BlockRef::made_up(Slot(slot), 1)
    }

    #[test]
    fn every_block_has_another_turn_although_new_ones_come_faster_than_the_turns() {
        let mut rota = Rota::<(), 64>::default();
        (0..200).for_each(|slot| _ = rota.insert(block(slot), ()));
        let mut unserved = &BTreeSet::from_iter((0..200).map(block)) - &rota.active();
        for second in 1..200 {
            (0..10).for_each(|it| _ = rota.insert(block(1000 + 10 * second + it), ()));
            rota.sweep(Time(0) + ms(1000 * second), |_, ()| true);
            let active = rota.active();
            assert!(active.len() == 64 && active.contains(&block(1009 + 10 * second)));
            unserved.retain(|it| !active.contains(it));
        }
        assert_eq!(unserved, BTreeSet::new());
    }

    #[test]
    fn a_place_that_is_given_up_goes_at_once_to_a_block_that_is_still_wanted() {
        let mut rota = Rota::<(), 4>::default();
        (0..100).for_each(|slot| _ = rota.insert(block(slot), ()));
        rota.sweep(Time(0), |it, ()| it == block(7));
        assert_eq!(rota.active(), [block(7)].into());
        assert_eq!(rota.all().len(), 1);
    }
}
