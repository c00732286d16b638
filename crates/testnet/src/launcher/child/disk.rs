//! The real disk, which is full whenever the script says so.

use std::io;
use std::path::Path;

use kestrel_node::store::{Access, Disk, DiskFile, OsDisk};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::Span;

use crate::launcher::clock::Clock;

/// While the disk is full, nothing can be created or written. Files can still be read and removed.
#[derive(Debug)]
pub(super) struct FillingDisk {
    full: Vec<Span>,
    clock: Clock,
}

impl FillingDisk {
    pub fn new(script: &Script, node: usize, clock: Clock) -> Self {
        let full = (script.faults_of(node).map(|(_, fault)| fault))
            .filter(|fault| fault.kind == FaultKind::DiskFull {} && fault.external_margin.is_none())
            .map(|fault| fault.span);
        Self { full: full.collect(), clock }
    }

    fn has_room(&self) -> io::Result<()> {
        let full = self.full.iter().any(|span| span.contains(self.clock.now()));
        if full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl Disk for FillingDisk {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        // The store opens a file again for each batch of writes, so failing here fails the writes.
        if access != Access::Read {
            self.has_room()?;
        }
        OsDisk.open(path, access)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        OsDisk.list(dir)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.has_room()?;
        OsDisk.create_dir(dir)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        OsDisk.sync_dir(dir)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        OsDisk.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        OsDisk.remove(path)
    }

    fn lock(&self, dir: &Path) -> io::Result<Box<dyn Send + Sync>> {
        OsDisk.lock(dir)
    }
}
