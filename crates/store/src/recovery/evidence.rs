//! The proofs, witnesses and notes that other copies of the folder have recorded.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_shred::{BlockRef, SetId, Slot};

use crate::format::entry::{Entry, Table};
use crate::format::record::Record;
use crate::state::index::Entries;

/// What those copies would have in their indexes, where a rooted block stands for its own witnesses.
#[derive(Default)]
pub struct Evidence {
    entries: Entries,
    /// The sets of their forks.
    forks: BTreeMap<BlockRef, Vec<SetId>>,
    /// The slots that were rooted after their leaders had been noted.
    rooted: BTreeSet<Slot>,
}

impl Evidence {
    pub fn note(&mut self, record: &Record) {
        match record {
            Record::Entry(key, value)
                if matches!(key.table, Table::Evidence | Table::Notes | Table::Proofs) =>
            {
                let held = self.entries.entry(*key).or_default();
                if !key.table.prefers(held, value) {
                    *held = value.to_vec().into();
                }
            }
            Record::Block(it) => {
                self.forks.insert(it.info.block, it.sets.iter().map(|it| it.header.id()).collect());
            }
            Record::Dropped(_, what) => _ = what.block().map(|it| self.forks.remove(&it)),
            Record::Root(block) | Record::Start(block) | Record::Extend(block) => {
                if self.entries.contains_key(&Table::Notes.key(block.slot, [0; 32])) {
                    self.rooted.insert(block.slot);
                }
                let sets = self.forks.remove(block).unwrap_or_default();
                let keys = Table::Evidence.keys(block.slot..=block.slot);
                if self.entries.range(keys.clone()).all(|(key, _)| sets.contains(&SetId(key.id))) {
                    self.entries.extract_if(keys, |_, _| true).for_each(drop);
                }
            }
            _ => {}
        }
    }

    /// A rooted block says who led its slot. The note stays beside a proof or a witness, since that block may be lost.
    pub fn into_entries(self) -> impl Iterator<Item = Entry> {
        let Self { entries, rooted: mut needless, .. } = self;
        let others = entries.keys().filter(|key| key.table != Table::Notes);
        others.for_each(|key| _ = needless.remove(&key.slot));
        entries.into_iter().filter(move |(key, _)| !needless.contains(&key.slot))
    }
}
