//! Writing the log of what was dropped.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_protocol::Dropped;
use kestrel_shred::{BlockRef, Slot};

use crate::error::{At, Result};
use crate::format::dropped::LOG_PAGES;
use crate::format::folder::DROPPED;
use crate::io::disk::DiskFile;
use crate::io::files::Files;
use crate::io::page::{PAGE, Pages};
use crate::read::index::Index;

pub struct DropWriter {
    index: Arc<Index>,
    /// The log's file, once it has its full size. It stays open, so that a prune depends on nothing
    /// that can run out.
    file: Option<Box<dyn DiskFile>>,
    /// The pages that may differ on disk from the log in memory, because their write failed.
    unsaved: BTreeSet<usize>,
    /// The entries whose drop has failed, and is going to be tried again.
    unconfirmed: BTreeSet<Dropped>,
}

impl DropWriter {
    pub fn new(index: Arc<Index>) -> Self {
        let (unsaved, unconfirmed) = Default::default();
        Self { index, file: None, unsaved, unconfirmed }
    }

    /// Opens the log's file, and takes all the space that it will ever need.
    pub fn reserve(&mut self, files: &mut Files) -> Result<()> {
        if self.file.is_none() {
            let path = self.index.folder.path.join(DROPPED);
            let file = files.open(&path)?;
            self.write(&*file, file.size().at(&path)? as usize / PAGE..LOG_PAGES)?;
            files.sync_names()?;
            self.file = Some(file);
        }
        Ok(())
    }

    /// Durably records entries that are about to be dropped while the root is at `root`.
    pub fn record(&mut self, files: &mut Files, root: Slot, entries: &[Dropped]) -> Result<()> {
        self.unconfirmed.extend(entries);
        self.unsaved.extend(self.index.dropped.lock().record(root, entries));
        self.save(files)
    }

    /// Notes that what these entries name has been dropped, so that the client is told of it.
    pub fn confirm(&mut self, entries: &[Dropped]) {
        entries.iter().for_each(|entry| _ = self.unconfirmed.remove(entry));
    }

    /// Records the unconfirmed entries again, before the root moves to `root`. A drop that failed may
    /// have taken effect, and after a crash a subscriber asks only for what followed its last root.
    pub fn carry_over(&mut self, files: &mut Files, root: Slot) -> Result<()> {
        if self.unconfirmed.is_empty() {
            return Ok(());
        }
        self.record(files, root, &Vec::from_iter(self.unconfirmed.iter().copied()))
    }

    /// Durably erases the entries of blocks that are about to be rooted. Readers can then tell
    /// whether a dropped block is held again without searching the rooted chain.
    pub fn erase(&mut self, files: &mut Files, blocks: &BTreeSet<BlockRef>) -> Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        self.erase_if(files, |entry| entry.block().is_some_and(|it| blocks.contains(&it)))
    }

    /// Durably notes that the blocks which an earlier release set aside have been removed.
    pub fn end_setting_aside(&mut self, files: &mut Files) -> Result<()> {
        self.unsaved.extend(self.index.dropped.lock().end_setting_aside());
        self.save(files)
    }

    /// Durably erases the entries that are `stale`.
    pub fn erase_if(&mut self, files: &mut Files, stale: impl Fn(&Dropped) -> bool) -> Result<()> {
        self.unconfirmed.retain(|entry| !stale(entry));
        self.unsaved.extend(self.index.dropped.lock().erase(stale));
        self.save(files)
    }

    fn save(&mut self, files: &mut Files) -> Result<()> {
        if !self.unsaved.is_empty() {
            self.reserve(files)?;
            let file = self.file.as_deref().expect("it was just reserved");
            self.write(file, self.unsaved.iter().copied())?;
            self.unsaved.clear();
        }
        Ok(())
    }

    /// Writes these pages of the log, which are given in order, and syncs the file.
    fn write(&self, file: &dyn DiskFile, numbers: impl IntoIterator<Item = usize>) -> Result<()> {
        let (folder, numbers) = (&self.index.folder, Vec::from_iter(numbers));
        let path = folder.path.join(DROPPED);
        for run in numbers.chunk_by(|&one, &next| one + 1 == next) {
            let mut pages = Pages::default();
            for &number in run {
                self.index.dropped.lock().push_page(&mut pages, folder.salt, number);
            }
            file.write_at(&pages, (run[0] * PAGE) as u64).at(&path)?;
        }
        file.sync().at(&path)
    }
}
