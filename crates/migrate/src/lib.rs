//! Brings a data folder of disk format 4, 5 or 6, and its archived blocks, to the present format. No other
//! code knows those formats.
//!
//! A [`Migration`] *copies* everything into a new log in a directory of the folder, and then *switches* to
//! it with one rename. Until then the old folder is unchanged, and its own release still opens it.
//! Afterwards the old files are removed. After a crash at any step, running it again goes on,
//! or begins anew if the old folder has changed.

mod copy;
mod error;
mod files;
mod note;
mod old;
mod source;
mod switch;

use std::path::PathBuf;
use std::sync::Arc;

use kestrel_shred::BlockRef;
use kestrel_store::{Archive, Disk, OsDisk, Reader};

use crate::error::{At, Result};
use crate::old::OldFolder;
use crate::source::Source;
use crate::switch::{Earlier, Switch};

pub use error::Error;

/// The migration of a stopped node's folder. It needs room for a second copy of the local blocks.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Migration {
    /// The data folder.
    pub folder: PathBuf,
    /// The node's archive, and its limit on local bytes. Archived blocks are written to it again, in
    /// segments. Their old objects stay, since other nodes may share them.
    pub archive: Option<(Arc<dyn Archive>, u64)>,
    /// Whether the cluster's slots follow consensus, so that no leader of a proof's slot was a guess.
    pub follows_consensus: bool,
    /// The file system, which only a test replaces.
    pub disk: Arc<dyn Disk>,
}

/// What a migration has brought over.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Report {
    /// The format that the folder had.
    pub format: u32,
    /// The end of the rooted chain.
    pub root: Option<BlockRef>,
    /// The blocks off that chain that were torn or damaged. A node fetches them again if it needs them.
    pub damaged_forks: Vec<BlockRef>,
}

impl Migration {
    /// The migration of a folder that has no archive.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self {
            folder: folder.into(),
            archive: None,
            follows_consensus: false,
            disk: Arc::new(OsDisk),
        }
    }

    /// Migrates the folder, and tells `progress` how many of how many rooted blocks are done. Returns `None`
    /// if the folder has the present format already.
    pub fn run(&self, progress: impl FnMut(u64, u64)) -> Result<Option<Report>> {
        let (disk, folder) = (&*self.disk, &*self.folder);
        let _lock = match disk.lock(folder) {
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
                Err(kestrel_store::Error::Locked(folder.into()))?
            }
            lock => lock.at(folder)?,
        };
        let old = OldFolder::open(disk, folder)?;
        let report = old.map(|old| self.switch_from(&old, progress)).transpose()?;
        if let Some(note) = switch::unfinished(disk, folder)? {
            // If the log has been damaged since the switch, the old files are the last copy.
            if report.is_none()
                && let Some(flaw) = copy::first_loss(&Reader::open_on(self.disk.clone(), folder)?)
            {
                return Err(Error::DamagedLog(flaw));
            }
            switch::remove_old_files(disk, folder, &note)?;
        }
        Ok(report)
    }

    fn switch_from(&self, old: &OldFolder, mut progress: impl FnMut(u64, u64)) -> Result<Report> {
        let (mut switch, earlier) = Switch::survey(&*self.disk, &self.folder)?;
        let source = Source::read(self, old)?;
        if earlier == Earlier::Stale {
            // What has changed may be damage, and then the copy is the better of the two.
            source.check_chain()?;
            switch.discard()?;
        }
        let copied = match earlier {
            Earlier::Whole => Ok(()),
            _ => switch
                .note(Earlier::Partial)
                .and_then(|()| copy::copy(self, &source, &switch.staging, &mut progress)),
        };
        if let Err(error) = copied.and_then(|()| switch.note(Earlier::Whole)) {
            let error = error.of_copy();
            if !error.is_interruption() {
                switch.discard()?;
            }
            // An earlier try may have been interrupted while it removed its copy.
            let is_stale = earlier == Earlier::Partial && matches!(error, Error::DamagedCopy);
            return if is_stale { self.switch_from(old, progress) } else { Err(error) };
        }
        switch.finish()?;
        let (root, damaged_forks) = (source.state.root(), source.damaged_forks);
        Ok(Report { format: old.format, root, damaged_forks })
    }
}
