//! Reading damaged blocks again, since a drive can come to read them after all, and an archive's objects can be put back.

use std::ops::Bound;
use std::time::{Duration, Instant};

use kestrel_shred::BlockRef;

use crate::read::reader::Reader;

/// After a block that is still damaged, none is read for this long.
const REST: Duration = Duration::from_secs(5);

/// Goes round the blocks that [`Reader::take_damaged`] has given, and that have not been mended.
#[derive(Debug)]
pub struct Rechecker {
    reader: Reader,
    last: Bound<BlockRef>,
    rests_until: Option<Instant>,
}

impl Rechecker {
    /// It calls the archive if `reader` does.
    pub fn new(reader: Reader) -> Self {
        let reader = Reader { reports_damage: false, ..reader };
        Self { reader, last: Bound::Unbounded, rests_until: None }
    }

    /// Reads at most one block, and returns it if it is sound.
    pub fn step(&mut self) -> Option<BlockRef> {
        let (reader, shared) = (&self.reader, &self.reader.shared);
        let suspects = shared.suspects.lock();
        let block = *suspects.range((self.last, Bound::Unbounded)).next().or(suspects.first())?;
        drop(suspects);
        if Some(shared.folder.disk.now()) < self.rests_until {
            return None;
        }
        self.last = Bound::Excluded(block);
        let link = reader.link(block).ok()?;
        if link.is_some_and(|link| reader.reread(link, |_| Ok(())).is_err()) {
            self.rests_until = Some(shared.folder.disk.now() + REST);
            return None;
        }
        shared.suspects.lock().remove(&block);
        link.map(|_| block)
    }
}
