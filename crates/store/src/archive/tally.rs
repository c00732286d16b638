//! The space that the sealed segments take. Only the first count looks at every file.

use std::collections::BTreeMap;

use crate::error::{At, Result, if_found};
use crate::format::folder::{Folder, Name, SEGMENTS};
use crate::io::disk::Access;
use crate::read::shared::Shared;

#[derive(Debug, Default)]
pub struct Tally {
    /// The bytes of each sealed segment that is in the folder.
    pub sizes: BTreeMap<u32, u64>,
    pub bytes: u64,
    /// The segments before this one have been counted.
    pub counted_to: Option<u32>,
}

impl Tally {
    /// Counts the segments before `last` that are new, or have had pages freed.
    pub fn update(&mut self, shared: &Shared, last: u32) -> Result<()> {
        let mut changed = std::mem::take(&mut *shared.punched.lock());
        match self.counted_to.take() {
            Some(next) => changed.extend(next..last),
            None => changed.extend(shared.folder.numbers::<u32>(SEGMENTS)?),
        }
        for &number in changed.range(..last) {
            let size = match size_of_segment(&shared.folder, number) {
                // Until it may be opened, it counts as much as the largest.
                Err(error) if error.is_forbidden() => {
                    shared.punched.lock().insert(number);
                    Some(self.sizes.values().copied().max().unwrap_or(0))
                }
                size => size?,
            };
            self.remove(number);
            self.bytes += size.unwrap_or(0);
            self.sizes.extend(size.map(|size| (number, size)));
        }
        self.counted_to = Some(last);
        Ok(())
    }

    pub fn remove(&mut self, number: u32) {
        self.bytes -= self.sizes.remove(&number).unwrap_or(0);
    }
}

pub fn size_of_segment(folder: &Folder, number: u32) -> Result<Option<u64>> {
    let path = folder.path_of(Name::Segment(number));
    if_found(folder.disk.open(&path, Access::Read).and_then(|file| file.allocated())).at(&path)
}
