//! Brings a data folder of disk format 4, 5 or 6, and its archived blocks, to the present format. No other
//! code knows those formats.
//!
//! A [`Migration`] *copies* everything into a new log in a directory of the folder, and then *switches* to
//! it with one rename. Until then the old folder is unchanged, and its own release still opens it.
//! Afterwards the old files are removed. After a crash at any step, running it again goes on.

mod copy;
mod error;
mod files;
mod old;
mod switch;

use std::path::PathBuf;
use std::sync::Arc;

use kestrel_shred::BlockRef;
use kestrel_store::{Archive, Disk, OsDisk};

use crate::error::{At, Result};
use crate::old::OldFolder;
use crate::switch::Switch;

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
        Self { folder: folder.into(), archive: None, disk: Arc::new(OsDisk) }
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
        let mut report = None;
        if let Some(old) = OldFolder::open(disk, folder)? {
            let state = old.state()?;
            let switch = Switch::prepare(disk, folder, state.signing.sequence)?;
            let damaged_forks = match switch.has_begun()? {
                true => Vec::new(),
                false => copy::copy(self, &old, &state, &switch.staging, progress)
                    .map_err(|error| switch.give_up(error))?,
            };
            switch.finish()?;
            report = Some(Report { format: old.format, root: state.root(), damaged_forks });
        }
        switch::remove_old_files(disk, folder)?;
        Ok(report)
    }
}
