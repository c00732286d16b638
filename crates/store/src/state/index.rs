//! The index: the rooted chain, the evidence, the notes and the proofs, by slot.
//!
//! It repeats what the log says, so that a lookup needs neither a search of the log nor the archive.
//! New entries are in memory. Those of sealed segments go to [runs](Run), of which memory has only a
//! few numbers each. Where several places have a key, the newest counts.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_shred::Slot;

use crate::format::entry::{Key, Table};
use crate::format::run::Run;

pub type Entries = BTreeMap<Key, Bytes>;

#[derive(Clone, Debug, Default)]
pub struct Index {
    pub fresh: Entries,
    /// The entries that wait for the next checkpoint, oldest first.
    pub frozen: Vec<Arc<Entries>>,
    /// Oldest first.
    pub runs: Arc<[Run]>,
}

impl Index {
    pub fn insert(&mut self, key: Key, value: Bytes) {
        let held = self.fresh.entry(key).or_default();
        // A shred has its header in it, and so is not replaced by that.
        if key.table != Table::Evidence || value.len() > held.len() {
            *held = value;
        }
    }

    /// Forgets a slot's entries in one table, if they are all in memory and all needless.
    pub fn forget(&mut self, table: Table, slot: Slot, is_needless: impl Fn(&Key) -> bool) {
        let keys = table.keys(slot..=slot);
        let fresh = Vec::from_iter(self.fresh.range(keys.clone()).map(|(&key, _)| key));
        if !fresh.is_empty() && fresh.iter().all(is_needless) && !self.may_have_older(&keys) {
            fresh.iter().for_each(|key| _ = self.fresh.remove(key));
        }
    }

    fn may_have_older(&self, keys: &RangeInclusive<Key>) -> bool {
        self.frozen.iter().any(|entries| entries.range(keys.clone()).next().is_some())
            || self.runs.iter().any(|run| run.overlaps(keys))
    }

    /// Sets the fresh entries aside for a run, except those that stay.
    pub fn freeze(&mut self, mut stays: impl FnMut(&Key) -> bool) {
        let staying = self.fresh.extract_if(.., |key, _| stays(key)).collect();
        self.frozen.push(Arc::new(std::mem::replace(&mut self.fresh, staying)));
    }
}
