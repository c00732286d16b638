//! The index: the rooted chain, the evidence, the notes and the proofs, by slot.
//!
//! It repeats what the log says, so that a lookup needs neither a search of the log nor the archive.
//! New entries are in memory. Those of sealed segments go to [runs](Run), of which memory has only a
//! few numbers each. Where several places have a key, the newest counts, unless it [says less](Table::keeps_older).

use std::collections::{BTreeMap, BTreeSet};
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
    /// The fresh entries that the disk has had no room for. No checkpoint takes them.
    unsaved: BTreeSet<Key>,
    /// The [size](size_of_entry) of all other entries in memory.
    bytes: usize,
}

impl Index {
    pub fn insert(&mut self, key: Key, value: Bytes) {
        let stays = |held: &Bytes| key.table.keeps_older(held, &value);
        let value = self.take(&key).filter(stays).unwrap_or(value);
        self.bytes += size_of_entry(&value);
        self.fresh.insert(key, value);
    }

    /// Inserts an entry that stays in memory until [`note_room`](Self::note_room).
    pub fn insert_unsaved(&mut self, key: Key, value: Bytes) {
        let is_saved = self.fresh.contains_key(&key) && !self.unsaved.contains(&key);
        self.insert(key, value);
        if !is_saved {
            self.bytes -= size_of_entry(&self.fresh[&key]);
            self.unsaved.insert(key);
        }
    }

    /// Notes that the disk has room for every entry.
    pub fn note_room(&mut self) {
        let unsaved = std::mem::take(&mut self.unsaved);
        self.bytes += unsaved.iter().map(|key| size_of_entry(&self.fresh[key])).sum::<usize>();
    }

    fn take(&mut self, key: &Key) -> Option<Bytes> {
        let value = self.fresh.remove(key)?;
        if !self.unsaved.remove(key) {
            self.bytes = self.bytes.saturating_sub(size_of_entry(&value));
        }
        Some(value)
    }

    /// At least the bytes of the entries that the next checkpoint writes, in itself and in its run.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Puts these runs in the place of the old ones, and of so many of the oldest frozen parts.
    pub fn replace_runs(&mut self, runs: &[Run], frozen: usize) {
        self.runs = runs.into();
        for entries in self.frozen.drain(..frozen) {
            self.bytes = self.bytes.saturating_sub(entries.values().map(size_of_entry).sum());
        }
    }

    /// Forgets a slot's entries in one table, if they are all in memory and all needless.
    pub fn forget(&mut self, table: Table, slot: Slot, is_needless: impl Fn(&Key) -> bool) {
        let keys = table.keys(slot..=slot);
        let fresh = Vec::from_iter(self.fresh.range(keys.clone()).map(|(&key, _)| key));
        if !fresh.is_empty() && fresh.iter().all(is_needless) && !self.may_have_older(&keys) {
            fresh.iter().for_each(|key| _ = self.take(key));
        }
    }

    fn may_have_older(&self, keys: &RangeInclusive<Key>) -> bool {
        self.frozen.iter().any(|entries| entries.range(keys.clone()).next().is_some())
            || self.runs.iter().any(|run| run.overlaps(keys))
    }

    /// Sets the fresh entries aside for a run, except those that stay. Returns those, for the checkpoint to carry.
    pub fn freeze(&mut self, mut stays: impl FnMut(&Key) -> bool) -> Entries {
        let goes = |key: &Key, _: &mut Bytes| !self.unsaved.contains(key) && !stays(key);
        self.frozen.push(Arc::new(self.fresh.extract_if(.., goes).collect()));
        let carried = self.fresh.iter().filter(|(key, _)| !self.unsaved.contains(key));
        carried.map(|(&key, value)| (key, value.clone())).collect()
    }
}

/// The bytes of an entry with this value, as a record.
fn size_of_entry(value: &Bytes) -> usize {
    48 + value.len()
}
