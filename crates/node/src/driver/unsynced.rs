//! The sets that the ledger has lately sent to the store, from which a block is delivered before it is synced.

use kestrel_shred::{BlockId, Set, SetId};
use lru::LruCache;

pub(super) struct UnsyncedSets {
    sets: LruCache<SetId, Set>,
    held_bytes: usize,
}

impl Default for UnsyncedSets {
    fn default() -> Self {
        Self { sets: LruCache::unbounded(), held_bytes: 0 }
    }
}

impl UnsyncedSets {
    pub(super) fn keep(&mut self, set: &Set, limit_bytes: usize) {
        if self.sets.put(set.header().id(), set.clone()).is_none() {
            self.held_bytes += set.memory_bytes();
        }
        while self.held_bytes > limit_bytes
            && let Some((_, oldest)) = self.sets.pop_lru()
        {
            self.held_bytes -= oldest.memory_bytes();
        }
    }

    pub(super) fn sets_of(&self, id: BlockId) -> Option<Vec<Set>> {
        let mut sets = vec![self.sets.peek(&id.into())?];
        while let Some(header) = sets.last().map(|set| set.header()).filter(|it| it.number > 0) {
            sets.push(self.sets.peek(&header.previous)?);
        }
        Some(sets.into_iter().rev().cloned().collect())
    }
}
