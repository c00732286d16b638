//! The total size of the slot files, without looking at every file each time.
//!
//! The slots are divided into *runs*, and the size of each run's files is remembered. A file changes
//! only while its slot is open or by its removal, so a measurement looks only at the runs that have changed
//! since the last one, and at the first run, from which blocks move away.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use kestrel_shred::Slot;

use crate::error::Result;
use crate::format::folder::Folder;
use crate::read::index::Index;

/// A run is split once it has twice this many files.
const RUN_FILES: usize = 64;

#[derive(Debug, Default)]
pub struct Tally {
    /// The first slot of each run, and the size of its files. A run ends where the next begins.
    runs: BTreeMap<Slot, u64>,
    /// The sum of those sizes.
    bytes: u64,
    /// The first slots of the runs that are to be measured again.
    stale: BTreeSet<Slot>,
}

impl Tally {
    /// The size of the files of the slots from `first` on. `first` never goes back.
    pub fn bytes_from(&mut self, index: &Index, first: Slot) -> Result<u64> {
        let mut tables = index.lock();
        let mut written = tables.closed.replace(BTreeSet::new()).unwrap_or_default();
        written.extend(tables.open.keys());
        drop(tables);
        self.bytes -= self.runs.extract_if(..first, |_, _| true).map(|run| run.1).sum::<u64>();
        self.runs.entry(first).or_default();
        let run_of = |slot| self.runs.range(..=slot).next_back().map(|(&start, _)| start);
        self.stale = self.stale.split_off(&first);
        self.stale.extend(written.into_iter().filter_map(run_of).chain([first]));
        while let Some(&start) = self.stale.first() {
            self.measure_run(&index.folder, start)?;
            self.stale.remove(&start);
        }
        Ok(self.bytes)
    }

    /// Measures the run that begins at `start`, and splits it if it has grown. An error changes nothing.
    fn measure_run(&mut self, folder: &Folder, start: Slot) -> Result<()> {
        let next = self.runs.range((Bound::Excluded(start), Bound::Unbounded)).next();
        let end = next.map_or(Bound::Unbounded, |(&next, _)| Bound::Excluded(next));
        let slots = folder.slots_in((Bound::Included(start), end))?;
        // Equal parts stay large whether the run grows forwards or, by filling in, backwards.
        let part_files = slots.len().div_ceil((slots.len() / RUN_FILES).max(1)).max(1);
        let mut parts = BTreeMap::from([(start, 0)]);
        for (number, part) in slots.chunks(part_files).enumerate() {
            parts.insert(if number == 0 { start } else { part[0] }, folder.slot_bytes(part)?);
        }
        self.bytes = self.bytes - self.runs[&start] + parts.values().sum::<u64>();
        self.runs.extend(parts);
        Ok(())
    }
}
