//! Making a folder, and making what a start has found in one durable.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use kestrel_shred::{ClusterId, Lanes};

use crate::error::{At, Error, FORMAT, Result};
use crate::format::checkpoint::Checkpoint;
use crate::format::codec::Codec;
use crate::format::epoch;
use crate::format::folder::{self, Folder, INDEX, Name, SEGMENTS};
use crate::format::frame::Cursor;
use crate::format::head::Head;
use crate::format::identity::Identity;
use crate::format::page::PageKey;
use crate::format::record::Record;
use crate::format::segment::{self, Tag};
use crate::io::buffer::{self, Buffer, HUGE_PAGE, PAGE};
use crate::io::disk::{Access, Disk, DiskFile};
use crate::read::replay::Frame;
use crate::write::appender::Appender;

/// Makes an empty data folder. It becomes one at the last step, so this can be repeated after a crash.
pub fn format(disk: Arc<dyn Disk>, path: &Path, cluster: ClusterId, lanes: Lanes) -> Result<()> {
    let path = std::path::absolute(path).at(path)?;
    let refuse_folder = |disk: &dyn Disk| match folder::exists(disk, &path)? {
        true => Err(Error::Formatted(path.clone())),
        false => Ok(()),
    };
    refuse_folder(&*disk)?;
    create_dirs(&*disk, &path)?;
    // Whoever made these may not have synced them. One that this user may not read is older than that.
    for dir in path.ancestors().skip(1).filter(|dir| disk.list(dir).is_ok()) {
        disk.sync_dir(dir).at(dir)?;
    }
    let mut secret = PageKey([0; 32]);
    disk.fill_random(&mut secret.0).at(&path)?;
    let identity = Identity { format: FORMAT, cluster, lanes, secret };
    let folder = Folder { disk: folder::pin(disk, &path)?.0, path: path.clone(), identity };
    let _lock = folder.lock()?;
    refuse_folder(&*folder.disk)?;

    // This name marks the rest as unfinished, so it is never removed, even to be made anew.
    let pages = Buffer::copy_of(&identity.page().repeat(2));
    folder.with(Name::NewIdentity, Access::Write, |it| {
        it.write_at(&pages, 0).and_then(|()| it.sync())
    })?;
    folder.sync_name(Name::NewIdentity)?;
    [SEGMENTS, INDEX].iter().try_for_each(|dir| create_dirs(&*folder.disk, &path.join(dir)))?;
    segment::create(&folder, 0, Tag::NONE)?;
    Head::default().create(&folder)?;
    Checkpoint::default().prepare(&folder)?;
    folder.rename(Name::NewCheckpoint, Name::Checkpoint)?;
    folder.sync_name(Name::Checkpoint)?;
    folder.rename(Name::NewIdentity, Name::Identity)?;
    folder
        .sync_name(Name::Identity)
        .inspect_err(|_| _ = folder.rename(Name::Identity, Name::NewIdentity))
}

/// Durably makes a directory and those that lead to it.
pub fn create_dirs(disk: &dyn Disk, dir: &Path) -> Result<()> {
    let Some(parent) = dir.parent().filter(|_| disk.list(dir).is_err()) else { return Ok(()) };
    create_dirs(disk, parent)?;
    match disk.create_dir(dir) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(()),
        made => made.at(dir)?,
    }
    disk.sync_dir(parent).at(parent).inspect_err(|_| _ = disk.remove_dir(dir))
}

/// Writes the frames of the tail over themselves, and syncs them. A sync alone would not do: after one
/// that has failed, a cache may show pages that it will never write. Each page that is kept twice gets both its copies.
pub fn save_tail(folder: &Folder, tail: &[Frame]) -> Result<()> {
    for frames in tail.chunk_by(|a, b| a.at.segment == b.at.segment) {
        let name = Name::Segment(frames[0].at.segment);
        let key = folder.key(name);
        folder.with(name, Access::Update, |file| {
            for frame @ Frame { shape, .. } in frames {
                rewrite(file, shape.data())?;
                for copies in shape.copies() {
                    rewrite_both(file, copies, |page| shape.has_page(&key, page))?;
                }
                let epochs = frame.epochs().filter(|it| it.spec.is_some());
                for copies in epochs.flat_map(|it| it.copies()) {
                    rewrite_both(file, copies, |page| epoch::key(&key).open(page).is_some())?;
                }
            }
            file.sync()
        })?;
    }
    Ok(())
}

/// Whether the tail is on a read-only mount, and is durable as it has been read. It is if no cache lay between, and the
/// first sync succeeds.
pub fn is_read_only_and_durable(folder: &Folder, tail: &[Frame]) -> bool {
    tail.chunk_by(|a, b| a.at.segment == b.at.segment).all(|frames| {
        let name = Name::Segment(frames[0].at.segment);
        let opened = folder.disk.open(&folder.path_of(name), Access::Update);
        let sync = |file: &dyn DiskFile| file.sync().map(|()| file.is_uncached());
        opened.is_err_and(|error| error.kind() == ErrorKind::ReadOnlyFilesystem)
            && folder.with(name, Access::Read, sync).unwrap_or(false)
    })
}

fn rewrite_both(
    file: &dyn DiskFile,
    copies: [u64; 2],
    is_sound: impl Fn(&[u8]) -> bool,
) -> std::io::Result<()> {
    let mut pages = copies.iter().flat_map(|&at| buffer::read(file, at..at + PAGE as u64));
    let sound = Buffer::copy_of(&pages.find(|page| is_sound(page)).ok_or(ErrorKind::InvalidData)?);
    copies.iter().try_for_each(|&at| file.write_at(&sound, at))
}

/// Leaves out the pages that cannot be read, and blank ones, which may be holes that a full disk could not fill.
fn rewrite(file: &dyn DiskFile, range: std::ops::Range<u64>) -> std::io::Result<()> {
    match buffer::read(file, range.clone()) {
        Ok(bytes) => {
            let blanks = Vec::from_iter(bytes.chunks(PAGE).map(|page| page == [0; PAGE]));
            let mut end = 0;
            for run in blanks.chunk_by(|a, b| a == b) {
                let start = end;
                end = bytes.len().min(start + run.len() * PAGE);
                if !run[0] {
                    file.write_at(
                        &Buffer::copy_of(&bytes[start..end]),
                        range.start + start as u64,
                    )?;
                }
            }
            Ok(())
        }
        Err(_) if range.end - range.start <= PAGE as u64 => Ok(()),
        Err(_) => range.step_by(PAGE).try_for_each(|at| rewrite(file, at..at + PAGE as u64)),
    }
}

/// An appender that goes on from `end`, once it has erased what a crash has left after that.
pub fn appender(folder: &Folder, end: Cursor) -> Result<Appender> {
    folder.with(Name::Segment(end.at.segment), Access::Read, |file| {
        let size = file.size()? / PAGE as u64 * PAGE as u64;
        let parts = (u64::from(end.at.offset)..size).step_by(HUGE_PAGE);
        let parts = parts.map(|start| start..size.min(start + HUGE_PAGE as u64));
        let is_blank = |bytes: bytes::Bytes| bytes.chunks(PAGE).all(|page| page == [0; PAGE]);
        let dirty =
            parts.filter(|part| !buffer::read(file, part.clone()).is_ok_and(is_blank)).last();
        Ok(Appender::new(folder.clone(), end, dirty.map_or(0, |part| part.end)))
    })
}

/// Ends a segment at `end` with these records and a seal. One without a frame is made anew.
pub fn seal(folder: &Folder, end: Cursor, records: impl IntoIterator<Item = Record>) -> Result<()> {
    let name = Name::Segment(end.at.segment);
    // A page that cannot be read is there, and the appender overwrites it.
    let is_bare = || folder.read(name, end.at.range(PAGE)).is_ok_and(|page| page.is_empty());
    if end == Cursor::first_of(end.at.segment) && is_bare() {
        segment::create(folder, end.at.segment, Tag::NONE)?;
    }
    let mut appender = appender(folder, end)?;
    records
        .into_iter()
        .chain([Record::Seal(Tag::NONE)])
        .for_each(|record| appender.push_records(&record.encode()));
    appender.allocate(appender.end_with(0, 0))?;
    appender.write()?;
    appender.sync()?;
    folder.with(name, Access::Update, |file| file.truncate(appender.end().offset.into()))
}
