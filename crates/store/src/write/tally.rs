//! The total size of the slot files, without looking at every file each time.
//!
//! A file changes only while its slot is open. So the size of each run of closed slots is
//! remembered, until the writer opens one of them or an earlier slot. That is rare, since nearly
//! all writes go to the latest slots.

use std::collections::VecDeque;
use std::ops::Range;

use kestrel_shred::Slot;

use crate::error::Result;
use crate::read::index::Index;

/// The files in one run. A measurement looks at about two runs: the first and the last.
const RUN_FILES: usize = 64;

#[derive(Debug, Default)]
pub struct Tally {
    /// Adjacent ranges of slots, in order, each with the size of its files.
    runs: VecDeque<(Range<Slot>, u64)>,
}

impl Tally {
    /// The size of the files of the slots from `first` on. `first` never goes back.
    pub fn bytes_from(&mut self, index: &Index, first: Slot) -> Result<u64> {
        let (folder, mut tables) = (&index.folder, index.lock());
        let first_open = tables.open.range(first..).next().map(|(&slot, _)| slot);
        let opened = tables.lowest_opened.take();
        drop(tables);
        self.runs.retain(|(run, _)| run.start >= first && opened.is_none_or(|it| run.end <= it));

        let counted = self.runs.front().zip(self.runs.back());
        let counted = counted.map_or(first..first, |(front, back)| front.0.start..back.0.end);
        let mut bytes = self.runs.iter().map(|(_, bytes)| bytes).sum::<u64>();
        bytes += folder.slot_bytes(&folder.slots_in(first..counted.start)?)?;
        let mut start = counted.end;
        for slots in folder.slots_in(start..)?.chunks(RUN_FILES) {
            let (run_bytes, end) = (folder.slot_bytes(slots)?, slots[slots.len() - 1].next());
            if slots.len() == RUN_FILES && first_open.is_none_or(|open| end <= open) {
                self.runs.push_back((start..end, run_bytes));
            }
            (bytes, start) = (bytes + run_bytes, end);
        }
        Ok(bytes)
    }
}
