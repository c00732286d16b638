//! Whole files and trees of them, on a [`Disk`]. What is absent counts as empty.

use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use kestrel_store::{Access, Disk, DiskFile};

use crate::error::{At, Result};

pub const PAGE: usize = 4096;

/// A file's pages. One with a bad sector is given as zeros, so that its other copy can stand in.
pub fn read(disk: &dyn Disk, path: &Path) -> Result<Bytes> {
    let file = match disk.open(path, Access::Read) {
        Err(error) if error.kind() == NotFound => return Ok(Bytes::new()),
        file => file.at(path)?,
    };
    let len = file.size().at(path)? as usize / PAGE * PAGE;
    let (mut buffer, start) = aligned(len);
    let pages = &mut buffer[start..start + len];
    if file.read_at(pages, 0).is_err() {
        read_around_bad_sector(&*file, pages).at(path)?;
    }
    Ok(Bytes::from(buffer).slice(start..start + len))
}

/// A page has a bad sector only if it fails before and after another page has been read. Two such could hide both
/// copies of something, and so are an error.
fn read_around_bad_sector(file: &dyn DiskFile, pages: &mut [u8]) -> io::Result<()> {
    let count = pages.len() / PAGE;
    let mut read = |number: usize| {
        let page = &mut pages[number * PAGE..][..PAGE];
        file.read_at(page, (number * PAGE) as u64).inspect_err(|_| page.fill(0))
    };
    match Vec::from_iter((0..count).filter(|&number| read(number).is_err()).take(2))[..] {
        [] => Ok(()),
        [bad] if count > 1 => {
            read(bad).or_else(|_| read((bad + 1) % count).map(|()| _ = read(bad)))
        }
        _ => file.read_at(pages, 0),
    }
}

/// Makes a file of these pages, and syncs it but not its name.
pub fn create(disk: &dyn Disk, path: &Path, pages: &[u8]) -> Result<()> {
    let (mut buffer, start) = aligned(pages.len());
    let copy = &mut buffer[start..][..pages.len()];
    copy.copy_from_slice(pages);
    let file = disk.open(path, Access::Write).at(path)?;
    file.write_at(copy, 0).and_then(|()| file.sync()).at(path)
}

/// A buffer, and where its `len` bytes begin that direct I/O can use.
fn aligned(len: usize) -> (Vec<u8>, usize) {
    let buffer = vec![0_u8; len + PAGE];
    let start = buffer.as_ptr().addr().wrapping_neg() % PAGE;
    (buffer, start)
}

pub fn has(disk: &dyn Disk, dir: &Path, name: &str) -> Result<bool> {
    Ok(list(disk, dir)?.iter().any(|it| it == name))
}

/// The files that have a `wanted` name in `dir`, or lie below one, by their paths from there.
pub fn under(disk: &dyn Disk, dir: &Path, wanted: impl Fn(&str) -> bool) -> Result<Vec<PathBuf>> {
    Ok(tree(disk, dir, wanted)?.0)
}

/// Those files, and the directories among them, each after its parent.
fn tree(
    disk: &dyn Disk,
    dir: &Path,
    wanted: impl Fn(&str) -> bool,
) -> Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    let tops = list(disk, dir)?.into_iter().filter(|name| wanted(name));
    let (mut left, mut files, mut dirs) = (Vec::from_iter(tops.map(PathBuf::from)), vec![], vec![]);
    while let Some(path) = left.pop() {
        match disk.list(&dir.join(&path)) {
            Err(error) if error.kind() == NotADirectory => files.push(path),
            names => {
                left.extend(names.at(&dir.join(&path))?.iter().map(|name| path.join(name)));
                dirs.push(path);
            }
        }
    }
    Ok((files, dirs))
}

/// Makes everything in `dir` durable.
pub fn sync_all(disk: &dyn Disk, dir: &Path) -> Result<()> {
    let (files, dirs) = tree(disk, dir, |_| true)?;
    for file in files.iter().map(|it| dir.join(it)) {
        disk.open(&file, Access::Update).and_then(|it| it.sync()).at(&file)?;
    }
    let mut dirs = dirs.iter().map(|it| dir.join(it)).chain([dir.into()]);
    dirs.try_for_each(|dir| disk.sync_dir(&dir).at(&dir))
}

/// Durably removes these files, which are [`under`] the `wanted` names, and the directories there that are then empty.
pub fn remove_all(
    disk: &dyn Disk,
    dir: &Path,
    files: &[PathBuf],
    wanted: impl Fn(&str) -> bool,
) -> Result<()> {
    files.iter().map(|file| dir.join(file)).try_for_each(|file| disk.remove(&file).at(&file))?;
    for inner in tree(disk, dir, wanted)?.1.iter().rev().map(|it| dir.join(it)) {
        disk.sync_dir(&inner).at(&inner)?;
        // One that stays has somebody else's files, or is a link or a mount point.
        _ = disk.remove_dir(&inner);
    }
    disk.sync_dir(dir).at(dir)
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
