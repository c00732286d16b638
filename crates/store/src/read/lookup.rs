//! Searching the [index](crate::state::index).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;

use crate::error::Result;
use crate::format::checkpoint::Checkpoint;
use crate::format::entry::{Entry, Key, Table};
use crate::format::run::Run;
use crate::read::shared::Shared;
use crate::state::index::Entries;

/// Which of the entries in a range a search wants.
#[derive(Clone, Copy)]
pub enum Want {
    First(usize),
    Last(usize),
}

impl Want {
    pub const ALL: Self = Self::First(usize::MAX);
}

impl Shared {
    /// Entries with these keys, which are of one table, in order.
    pub fn entries(&self, keys: RangeInclusive<Key>, want: Want) -> Result<Vec<Entry>> {
        let (limit, is_backwards) = match want {
            Want::First(limit) => (limit, false),
            Want::Last(limit) => (limit, true),
        };
        if keys.is_empty() || limit == 0 {
            return Ok(Vec::new());
        }
        loop {
            let mut search =
                Search { keys: keys.clone(), limit, is_backwards, found: <_>::default() };
            let state = self.state.lock();
            let runs = state.index.runs.clone();
            let in_memory = state.index.frozen.iter().map(|it| &**it).chain([&state.index.fresh]);
            (runs.len()..)
                .zip(in_memory)
                .for_each(|(rank, entries)| search.in_memory(rank, entries));
            drop(state);
            // Older runs mostly have earlier slots, so in this order the first few narrow the search.
            let mut ranks = search.in_order(0..runs.len());
            match ranks.try_for_each(|rank| search.in_run(self, rank, &runs[rank])) {
                // A merge may have removed the run.
                Err(_) if self.latest_runs() != runs => {}
                result => {
                    let found = search.found.into_iter().map(|(key, (_, value))| (key, value));
                    return result.map(|()| found.collect());
                }
            }
        }
    }

    fn latest_runs(&self) -> Arc<[Run]> {
        if let Some(Ok(checkpoint)) =
            self.is_unlocked.get().map(|()| Checkpoint::load(&self.folder))
        {
            self.state.lock().index.runs = checkpoint.runs.into();
        }
        self.state.lock().index.runs.clone()
    }

    fn run_page(&self, run: &Run, page: u32) -> Result<Arc<[Entry]>> {
        if let Some(entries) = self.run_pages.lock().get((run.number, page)) {
            return Ok(entries);
        }
        let entries = Arc::<[Entry]>::from(run.page(&self.folder, page)?);
        let bytes = entries.iter().map(|(_, value)| size_of::<Entry>() + value.len()).sum();
        self.run_pages.lock().insert((run.number, page), entries.clone(), bytes);
        Ok(entries)
    }
}

struct Search {
    /// The keys that can still be among the wanted ones.
    keys: RangeInclusive<Key>,
    limit: usize,
    is_backwards: bool,
    /// Each value, and the rank of the place that it is from. A newer place has a higher one.
    found: BTreeMap<Key, (usize, Bytes)>,
}

impl Search {
    fn in_order<I: DoubleEndedIterator>(
        &self,
        mut items: I,
    ) -> impl Iterator<Item = I::Item> + use<I> {
        let is_backwards = self.is_backwards;
        std::iter::from_fn(move || if is_backwards { items.next_back() } else { items.next() })
    }

    /// Whether no key that the search would meet after this one is wanted.
    fn ends_at(&self, key: &Key) -> bool {
        if self.is_backwards { key <= self.keys.start() } else { key >= self.keys.end() }
    }

    /// Returns whether to go on.
    fn offer(&mut self, rank: usize, key: &Key, value: &Bytes) -> bool {
        let replaces = |(held_rank, held): &(usize, Bytes)| match *held_rank < rank {
            true => !key.table.keeps_older(held, value),
            false => key.table.keeps_older(value, held),
        };
        if self.keys.contains(key) && self.found.get(key).is_none_or(replaces) {
            self.found.insert(*key, (rank, value.clone()));
            if self.found.len() > self.limit {
                _ = if self.is_backwards { self.found.pop_first() } else { self.found.pop_last() };
            }
            if self.found.len() == self.limit {
                let mut found = self.found.keys();
                self.keys = match self.is_backwards {
                    true => *found.next().unwrap_or(key)..=*self.keys.end(),
                    false => *self.keys.start()..=*found.next_back().unwrap_or(key),
                };
            }
        }
        !self.ends_at(key)
    }

    fn in_memory(&mut self, rank: usize, entries: &Entries) {
        let mut entries = self.in_order(entries.range(self.keys.clone()));
        entries.all(|(key, value)| self.offer(rank, key, value));
    }

    fn in_run(&mut self, shared: &Shared, rank: usize, run: &Run) -> Result<()> {
        let (first, last) = (self.keys.start(), self.keys.end());
        let is_superseded = first == last
            && first.table != Table::Evidence
            && self.found.get(first).is_some_and(|it| it.0 > rank);
        if is_superseded || !run.overlaps(&self.keys) {
            return Ok(());
        }
        // Find the last page that begins at or before the key from which the search starts.
        let from = if self.is_backwards { self.keys.end() } else { self.keys.start() };
        let (mut low, mut high) = (0, run.pages);
        while low + 1 < high {
            let middle = low.midpoint(high);
            *(if shared.run_page(run, middle)?[0].0 <= *from { &mut low } else { &mut high }) =
                middle;
        }
        for page in self.in_order(if self.is_backwards { 0..high } else { low..run.pages }) {
            let entries = shared.run_page(run, page)?;
            if !self.in_order(entries.iter()).all(|(key, value)| self.offer(rank, key, value)) {
                break;
            }
        }
        Ok(())
    }
}
