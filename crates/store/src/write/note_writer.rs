//! Writing the notes of leaders. Readers have one at once, and one whose write failed is written with the
//! next note or root.
//!
//! No file grows into space that the reserve has lent, so notes never keep a full disk from being freed.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use kestrel_shred::Slot;

use crate::error::{At, Result};
use crate::format::folder::LATEST_LEADERS;
use crate::format::leaders::{Cell, append_older};
use crate::io::disk::DiskFile;
use crate::io::page::PAGE;
use crate::read::index::Index;
use crate::write::slot_writer::SlotWriter;

/// Notes move to their buckets once the table has more than this. Until then they may still be rooted,
/// and they fill whole pages. The rest of the table is for when the disk is full.
const KEPT_IN_TABLE: usize = 512;

pub struct NoteWriter {
    index: Arc<Index>,
    /// Whether a note is not durable, because its write failed or the folder was away.
    is_behind: bool,
}

impl NoteWriter {
    pub fn new(index: Arc<Index>) -> Self {
        Self { index, is_behind: false }
    }

    /// Durably keeps these notes, with one sync unless older ones move.
    pub fn keep(&mut self, slots: &mut SlotWriter, cells: &[Cell]) -> Result<()> {
        self.move_older(slots, cells.len() + 1);
        let lost = self.hold(cells);
        self.catch_up(slots)?;
        let path = self.index.folder.path.join(LATEST_LEADERS);
        if lost == 0 { Ok(()) } else { Err(io::Error::from(ErrorKind::FileTooLarge)).at(&path) }
    }

    /// Keeps these notes in memory for [`catch_up`](Self::catch_up), and returns how many found no room.
    pub fn hold(&mut self, cells: &[Cell]) -> usize {
        self.is_behind = true;
        cells.iter().filter(|&&cell| !self.index.notes.lock().put(cell)).count()
    }

    /// Moves the lowest notes to their buckets, with so many `tries`. Those that cannot move stay.
    fn move_older(&self, SlotWriter { files, reserve, .. }: &mut SlotWriter, tries: usize) {
        let mut first = Slot(0);
        for _ in 0..tries {
            if self.index.notes.lock().len() <= KEPT_IN_TABLE || reserve.refill(files).is_err() {
                return;
            }
            let cells = self.index.notes.lock().run_from(first);
            let Some(&(last, _)) = cells.last() else { return };
            if append_older(&self.index.folder, files, &cells).is_ok() {
                cells.iter().for_each(|&(slot, _)| self.index.notes.lock().remove(slot));
            }
            first = Slot(last.0.saturating_add(1));
        }
    }

    /// Writes the notes that are not durable yet. A cell that was only freed can wait for those.
    pub fn catch_up(&mut self, SlotWriter { files, reserve, .. }: &mut SlotWriter) -> Result<()> {
        if !self.is_behind {
            return Ok(());
        }
        let path = self.index.folder.path.join(LATEST_LEADERS);
        let file = files.open(&path)?;
        let held = file.size().at(&path)? as usize / PAGE;
        let within = Vec::from_iter(self.index.notes.lock().unsaved.range(..held).copied());
        self.write(&*file, &within).at(&path)?;
        let beyond = Vec::from_iter(held..self.index.notes.lock().pages());
        if !beyond.is_empty() {
            reserve.refill(files)?;
            self.write(&*file, &beyond).at(&path)?;
        }
        files.sync_names().map(|()| self.is_behind = false)
    }

    /// Writes these pages of the table, which are given in order, and syncs its file.
    fn write(&self, file: &dyn DiskFile, numbers: &[usize]) -> io::Result<()> {
        if numbers.is_empty() {
            return Ok(());
        }
        for run in numbers.chunk_by(|&one, &next| one + 1 == next) {
            let pages = self.index.notes.lock().encode(self.index.folder.salt, run);
            file.write_at(&pages, (run[0] * PAGE) as u64)?;
        }
        file.sync()?;
        self.index.notes.lock().unsaved.retain(|page| numbers.binary_search(page).is_err());
        Ok(())
    }
}
