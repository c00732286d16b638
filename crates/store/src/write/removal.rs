//! Removing a slot's file beside the writer, as the archiver and the scrub do.

use kestrel_shred::Slot;

use crate::error::Result;
use crate::io::files::Files;
use crate::read::index::Index;

impl Index {
    /// Removes the file of a slot that lies between a rooted block and that block's parent, and returns
    /// whether it did. A fork that is still held is left to its prune.
    pub fn remove_skipped(&self, files: &mut Files, slot: Slot) -> Result<bool> {
        let is_open = self.is_open.lock();
        let may_remove = *is_open && !self.lock().is_root_in_doubt;
        Ok(may_remove && self.remove_if_settled(files, slot)?)
    }

    /// Removes a slot's file if the slot is settled, and returns whether it was. The caller holds `is_open`.
    pub fn remove_if_settled(&self, files: &mut Files, slot: Slot) -> Result<bool> {
        let path = self.folder.slot_file(slot);
        // The file stays open, so the slow part of removing it happens after the lock is
        // released. The removal needs no sync: a file that comes back is only a leftover.
        let _file = self.folder.file(&path)?;
        let mut tables = self.lock();
        let is_settled = tables.is_settled(slot);
        if is_settled {
            files.remove(&path)?;
            tables.uncache(slot);
            tables.closed.iter_mut().for_each(|closed| _ = closed.insert(slot));
        }
        Ok(is_settled)
    }
}
