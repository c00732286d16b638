//! The note in which a node that stops leaves its unused bookings to its next process (B12).
//!
//! What it says stays true for ever, so an old note or a copy does no harm. One that is lost costs only those slots.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use kestrel_protocol::Reference;
use kestrel_shred::Slot;

use crate::record::{Origin, Record};

/// A disk that hangs holds up a stop for no longer than this.
const PATIENCE: Duration = Duration::from_secs(3);

pub(super) fn read(path: &Path) -> Vec<(Slot, Reference)> {
    let note = Record::read_at(path).ok().flatten();
    let note = note.filter(|it| matches!(it.origin, Origin::Written | Origin::Copied));
    let entry = |line: &str| {
        let (slot, reference) = line.split_once(' ')?;
        Some((Slot(slot.parse().ok()?), Reference(reference.parse().ok()?)))
    };
    note.iter().flat_map(|it| it.text.lines()).filter_map(entry).collect()
}

pub(super) fn write(path: PathBuf, unused: &[(Slot, Reference)]) {
    let lines = String::from_iter(unused.iter().map(|(slot, it)| format!("\n{slot} {}", it.0)));
    let (done, outcome) = crossbeam_channel::bounded(1);
    let work = move || done.send(Record::replace(&path, &format!("unused{lines}")).map(drop));
    let written = thread::Builder::new()
        .name("kestrel-unused".into())
        .spawn(work)
        .and_then(|_| outcome.recv_timeout(PATIENCE).map_err(std::io::Error::other)?);
    if let Err(error) = written {
        tracing::warn!(%error, "cannot note the unused bookings, so the next process cannot sign their slots");
    }
}
