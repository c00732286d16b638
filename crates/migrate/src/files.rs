//! Whole files and trees of them, on a [`Disk`]. What is absent counts as empty.

use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use kestrel_store::{Access, Disk};

use crate::error::{At, Result};

pub const PAGE: usize = 4096;

/// A file's pages. One that cannot be read is given as zeros, so that its other copy can stand in.
pub fn read(disk: &dyn Disk, path: &Path) -> Result<Bytes> {
    let file = match disk.open(path, Access::Read) {
        Err(error) if error.kind() == NotFound => return Ok(Bytes::new()),
        file => file.at(path)?,
    };
    let len = file.size().at(path)? as usize / PAGE * PAGE;
    let mut buffer = vec![0; len + PAGE];
    let start = buffer.as_ptr().addr().wrapping_neg() % PAGE;
    let pages = &mut buffer[start..start + len];
    if file.read_at(pages, 0).is_err() {
        let read = |(page, offset): (&mut [u8], u64)| {
            file.read_at(page, offset).inspect_err(|_| page.fill(0)).err()
        };
        // Two failures could hide both copies of something that is sound.
        let second = pages.chunks_mut(PAGE).zip((0..).step_by(PAGE)).filter_map(read).nth(1);
        second.map_or(Ok(()), Err).at(path)?;
    }
    Ok(Bytes::from(buffer).slice(start..start + len))
}

/// The names in a directory, in order.
pub fn list(disk: &dyn Disk, dir: &Path) -> Result<Vec<String>> {
    let mut names = match disk.list(dir) {
        Err(error) if [NotFound, NotADirectory].contains(&error.kind()) => Vec::new(),
        names => names.at(dir)?,
    };
    names.sort();
    Ok(names)
}

/// Calls `visit` with the number and the path of each numbered file in `dir` and in its *buckets*,
/// which are the directories named `from-N`.
pub fn walk(
    disk: &dyn Disk,
    dir: &Path,
    visit: &mut dyn FnMut(u64, PathBuf) -> Result<()>,
) -> Result<()> {
    list(disk, dir)?.iter().try_for_each(|name| match name.parse() {
        Ok(number) => visit(number, dir.join(name)),
        Err(_) if name.starts_with("from-") => walk(disk, &dir.join(name), visit),
        Err(_) => Ok(()),
    })
}

/// Durably removes the files and trees in `dir` whose names are `doomed`.
pub fn remove_from(disk: &dyn Disk, dir: &Path, doomed: impl Fn(&str) -> bool) -> Result<()> {
    list(disk, dir)?
        .iter()
        .filter(|name| doomed(name))
        .try_for_each(|name| remove(disk, &dir.join(name)))?;
    disk.sync_dir(dir).at(dir)
}

fn remove(disk: &dyn Disk, path: &Path) -> Result<()> {
    list(disk, path)?.iter().try_for_each(|name| remove(disk, &path.join(name)))?;
    disk.remove(path).or_else(|_| disk.remove_dir(path)).at(path)
}
