//! Completing a segment's file from its object. A copy of a running node has the beginning of a segment whose whole
//! has moved since. Either may have what the other lacks, so the file gets both.

use std::ops::Range;

use bytes::Bytes;

use crate::error::Result;
use crate::format::folder::{Folder, Name};
use crate::format::record::Record;
use crate::format::segment::Source;
use crate::io::buffer::{Buffer, PAGE, SECTOR};
use crate::io::disk::Access;
use crate::read::replay::Frame;
use crate::recovery::sources::{self, Local, Moved};

pub fn complete(folder: &Folder, object: &Moved) -> Result<()> {
    let (segment, all) = (object.id.segment, 0..u64::from(object.id.len));
    let (local, moved) =
        (Local(folder).read_at(segment, all.clone())?, object.read_at(segment, all)?);
    let mut both = Buffer::copy_of(&local);
    both.resize(local.len().max(moved.len() / PAGE * PAGE));
    let mut own = sources::frames(folder, &InMemory(&local), segment)?;
    let mut others = sources::frames(folder, &InMemory(&moved), segment)?;

    // Where nothing can be checked, zeros give way, and then the file counts within its own frames.
    let mut overlay = |from: &Bytes, range: Range<u64>, takes_zeros: bool| {
        let end = (range.end as usize).min(from.len()).min(both.len());
        for start in (range.start as usize..end).step_by(SECTOR) {
            let sector = &from[start..end.min(start + SECTOR)];
            if takes_zeros || sector.iter().any(|&byte| byte != 0) {
                both[start..][..sector.len()].copy_from_slice(sector);
            }
        }
    };
    overlay(&moved, 0..u64::MAX, false);
    own.iter().for_each(|frame| overlay(&local, frame.shape.data(), false));
    let sets =
        own.iter().chain(&others).flat_map(|it| &it.records).flat_map(|record| match record {
            Record::Block(manifest) | Record::Mended(manifest) => &manifest.sets[..],
            _ => &[],
        });
    let sets = Vec::from_iter(sets.filter(|set| set.at.segment == segment).copied());
    for (bytes, frames) in [(&moved, &mut others), (&local, &mut own)] {
        let sound =
            sets.iter().filter(|set| set.check(InMemory(bytes).part(set.range())).is_some());
        let sound = sound.map(|set| set.range()).chain(sound_pages(folder, bytes, frames)?);
        sound.for_each(|range| overlay(bytes, range, true));
    }
    if both[..] == local[..] {
        return Ok(());
    }
    folder.remove(Name::NewSegment)?;
    let written = folder.with(Name::NewSegment, Access::Write, |file| {
        file.write_at(&both, 0).and_then(|()| file.sync())
    });
    written.inspect_err(|_| _ = folder.remove(Name::NewSegment))?;
    folder.rename(Name::NewSegment, Name::Segment(segment))?;
    folder.sync_name(Name::Segment(segment))
}

/// The sound pages of these frames' records and epochs.
fn sound_pages(folder: &Folder, bytes: &Bytes, frames: &mut [Frame]) -> Result<Vec<Range<u64>>> {
    let mut sound = Vec::new();
    for frame in frames {
        let key = folder.key(Name::Segment(frame.at.segment));
        let pages = frame.shape.copies().flatten().map(|at| at..at + PAGE as u64);
        sound.extend(
            pages.filter(|it| frame.shape.has_page(&key, &InMemory(bytes).part(it.clone()))),
        );
        frame.load_epochs(folder, &InMemory(bytes))?;
        let epochs = frame.epochs().filter(|it| it.spec.is_some());
        sound.extend(epochs.map(|it| it.pages.start.range(it.pages.len as usize)));
    }
    Ok(sound)
}

#[derive(Debug)]
struct InMemory<'a>(&'a Bytes);

impl InMemory<'_> {
    fn part(&self, range: Range<u64>) -> Bytes {
        let within = |offset: u64| self.0.len().min(offset as usize);
        self.0.slice(within(range.start)..within(range.end))
    }
}

impl Source for InMemory<'_> {
    fn read_at(&self, _: u32, range: Range<u64>) -> Result<Bytes> {
        Ok(self.part(range))
    }
}
