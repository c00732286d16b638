//! Changes a crashed node's data folder as the scenario says, before the node is started again, and
//! verifies the signatures in a folder when the run ends.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use kestrel_node::store::Reader;
use kestrel_protocol::StoreReader;
use kestrel_scenario::record::RecordEvent;
use kestrel_scenario::rng::Rng;
use kestrel_scenario::scenario::Disk;
use kestrel_scenario::script::Script;

use crate::scratch::{Layout, format};

/// The kernel's file timestamps come from a coarse clock, which may lag by up to this much.
const STAMP_ERROR: Duration = Duration::from_millis(20);

/// Puts the data folder of `node`, which is not running, into the state `disk`.
pub(super) fn apply_disk_fault(
    layout: &Layout,
    script: &Script,
    node: usize,
    fault: usize,
    disk: Disk,
    rng: &mut Rng,
) -> io::Result<()> {
    let data = layout.data(node);
    // The folder is renamed, because removing it now would hold up every node that shares the disk.
    let set_aside = || fs::rename(&data, data.with_extension(format!("lost-{fault}")));
    match disk {
        Disk::Kept => Ok(()),
        Disk::Empty => set_aside().and_then(|()| format(&data, script.cluster, script.lanes())),
        Disk::Old => set_aside().and(fs::rename(layout.old_data(node), &data)),
        Disk::Corrupt => flip_bits(&data, rng),
    }
}

/// Verifies the signature of every set of every block in the folder `data`. It reads headers only, and
/// passes over a block that the node prunes meanwhile.
pub(super) fn verify_signatures(data: &Path) -> io::Result<RecordEvent> {
    let mut reader = Reader::open(data).map_err(io::Error::other)?;
    let rooted = reader.chain(.., usize::MAX).map_err(io::Error::other)?;
    let (cluster, mut verified, mut forged) = (reader.cluster(), 0, BTreeSet::new());
    for block in rooted.into_iter().chain(reader.forks()).map(|info| info.block) {
        let mut next = Some(block.id.into());
        while let Some(header) = next.and_then(|id| reader.header(block.slot, id)) {
            verified += 1;
            forged.extend(header.verify(cluster).is_err().then_some(block.slot));
            next = (header.number > 0).then_some(header.previous);
        }
    }
    Ok(RecordEvent::Signatures { verified, forged: forged.into_iter().collect() })
}

/// Flips a few bits of one block, a rooted one if there is any.
fn flip_bits(data: &Path, rng: &mut Rng) -> io::Result<()> {
    let reader = Reader::open(data).map_err(io::Error::other)?;
    let rooted = reader.chain(.., usize::MAX).map_err(io::Error::other)?;
    let pick = |blocks: Vec<kestrel_protocol::BlockInfo>| {
        rng.choice(Vec::from_iter(blocks.into_iter().filter(|info| info.len > 0)))
    };
    let Some(info) = [rooted, reader.forks()].into_iter().find_map(pick) else { return Ok(()) };
    let places = reader.locate(info.block).map_err(io::Error::other)?;
    for bit in 0..3 {
        let (path, range) = places[rng.usize(..places.len())].clone();
        let file = File::options().read(true).write(true).open(path)?;
        let (at, mut byte) = (rng.u64(range), [0]);
        file.read_exact_at(&mut byte, at)?;
        file.write_all_at(&[byte[0] ^ 1 << bit], at)?;
    }
    Ok(())
}

/// Makes `to` a copy of the folder `from`, copying only files that changed after `since`.
///
/// A copy of a running node's folder is not consistent. A second pass while the node is frozen
/// makes it consistent, and is brief enough not to count as a fault.
pub(super) fn mirror(from: &Path, to: &Path, since: SystemTime) -> io::Result<()> {
    fs::create_dir_all(to)?;
    let mut names = BTreeSet::new();
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let copy = to.join(entry.file_name());
        let copied = entry.metadata().and_then(|found| {
            if found.is_dir() {
                mirror(&entry.path(), &copy, since)
            } else if found.modified()? + STAMP_ERROR >= since || !copy.exists() {
                fs::copy(entry.path(), &copy).map(drop)
            } else {
                Ok(())
            }
        });
        match copied {
            Ok(()) => drop(names.insert(entry.file_name())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        if !names.contains(&entry.file_name()) {
            fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_pass_catches_up_with_what_was_written_added_and_removed() {
        let folder = tempfile::tempdir().unwrap();
        let (from, to) = (folder.path().join("from"), folder.path().join("to"));
        fs::create_dir_all(from.join("deep")).unwrap();
        for name in ["kept", "deep/written", "removed"] {
            fs::write(from.join(name), "old").unwrap();
        }
        let first = SystemTime::now();
        mirror(&from, &to, SystemTime::UNIX_EPOCH).unwrap();
        fs::write(from.join("deep/written"), "new").unwrap();
        fs::write(from.join("added"), "new").unwrap();
        fs::remove_file(from.join("removed")).unwrap();
        mirror(&from, &to, first).unwrap();

        let read = |name| fs::read_to_string(to.join(name)).unwrap_or_default();
        assert_eq!(
            ["kept", "deep/written", "added", "removed"].map(read),
            ["old", "new", "new", ""]
        );
    }
}
