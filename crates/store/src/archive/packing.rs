//! Making a segment's object, and checking the blocks in it on the way.

use std::collections::BTreeSet;

use kestrel_shred::{BlockRef, Slot};

use crate::archive::object::{self, Object, ObjectId, Row};
use crate::archive::upload::{PART_BYTES, Patched, Upload};
use crate::error::Result;
use crate::format::folder::Name;
use crate::format::frame::Cursor;
use crate::format::record::{Record, StoredSet};
use crate::format::segment::Source;
use crate::io::disk::Access;
use crate::read::reader::Reader;
use crate::read::replay::{Frames, ReadAhead};

/// The most suspects that fit an entry of the index. With so many, only a segment that can be read whole is sound.
const MOST_SUSPECTS: usize = 128;

/// Where only records are wanted, a read serves several small frames, and takes in little of a large one.
const RECORDS_AHEAD: usize = 32 << 10;

/// A segment as it is on the disk now.
pub struct Packed {
    pub object: Object,
    /// How many held blocks end in it.
    pub blocks: usize,
    /// The held blocks that are damaged in it.
    pub damaged: BTreeSet<BlockRef>,
    /// Whether some pages could not be read, so that the object may be worse than the file.
    pub has_unread_pages: bool,
}

/// Returns the object's bytes too. The `suspects` are those of its earlier object, since the later segments
/// that would name them may have moved.
pub fn pack<'a>(
    reader: &'a Reader,
    segment: u32,
    suspects: &[Slot],
) -> Result<(Packed, Upload<'a>)> {
    let shared = &reader.shared;
    // This comes first, since a block may claim the set at any moment, in a frame that is searched below.
    let loose = Vec::from_iter(shared.loose.lock().values().map(|set| set.stored));
    let loose = loose.iter().filter(|set| set.at.segment == segment).map(|set| set.header.slot);
    let size = shared.folder.with(Name::Segment(segment), Access::Read, |file| file.size())?;
    let patched = Patched::new(reader);
    let (rows, is_whole) = held_manifests(reader, &patched, segment)?;
    let (mut hasher, damaged) = hash_and_check(&patched, segment, size, &rows)?;
    let mut damaged = still_held(reader, damaged)?;
    let (len, has_unread_pages) = (hasher.count() as u32, patched.has_unread_pages());

    // A block may end in a later segment than its first sets, which is nearly always the next.
    let last = shared.head.lock().synced.segment;
    let mut later = Vec::new();
    for number in segment + 1..=if has_unread_pages { last } else { segment + 1 } {
        match held_manifests(reader, &shared.folder, number) {
            Err(error) if has_unread_pages => return Err(error),
            found => later.extend(found.unwrap_or_default().0),
        }
    }
    for &slot in suspects {
        for link in reader.links_at(slot)? {
            later.push((link.frame.offset, reader.with_archive().manifest(link)?));
        }
    }
    let mut damaged_later = BTreeSet::new();
    for (block, set) in sets_in(segment, &later) {
        if set.check(patched.read_at(segment, set.range())?).is_none() {
            damaged_later.insert(block);
        }
    }
    damaged.extend(&damaged_later);
    let unlisted =
        suspects.iter().copied().filter(|_| has_unread_pages && suspects.len() == MOST_SUSPECTS);
    let suspects = damaged_later.iter().map(|block| block.slot);
    let suspects =
        BTreeSet::from_iter(suspects.chain(loose.filter(|_| has_unread_pages)).chain(unlisted));
    let suspects = Vec::from_iter(suspects.into_iter().take(MOST_SUSPECTS));
    let is_sound = damaged.is_empty() && suspects.is_empty() && (is_whole || !has_unread_pages);

    let mut bytes = Vec::new();
    let tables = object::tables(&rows).into_iter().map(|(last_frame, table)| {
        bytes.extend(&table);
        (last_frame, hasher.update(&table).count())
    });
    let tables = tables.collect();
    let id = ObjectId { segment, len, digest: object::digest(hasher.finalize()) };
    let object = Object { id, tables, is_sound, suspects };
    let upload = Upload::new(reader, id, bytes.into());
    Ok((Packed { object, blocks: rows.len(), damaged, has_unread_pages }, upload))
}

/// A fork that has been pruned since its manifest was read has holes, which are no damage. After a later prune the
/// upload no longer has the hash that was taken, and the segment is packed again.
fn still_held(reader: &Reader, blocks: BTreeSet<BlockRef>) -> Result<BTreeSet<BlockRef>> {
    let links = blocks.into_iter().filter_map(|block| reader.link(block).transpose());
    links.map(|link| Ok(link?.info.block)).collect()
}

fn sets_in(segment: u32, rows: &[Row]) -> impl Iterator<Item = (BlockRef, &StoredSet)> {
    let sets = rows.iter().flat_map(|(_, it)| it.sets.iter().map(|set| (it.info.block, set)));
    sets.filter(move |(_, set)| set.at.segment == segment)
}

/// Reads a segment once. Returns its hash so far, and the blocks of `rows` that are damaged in those very bytes.
fn hash_and_check(
    source: &dyn Source,
    segment: u32,
    size: u64,
    rows: &[Row],
) -> Result<(blake3::Hasher, BTreeSet<BlockRef>)> {
    let (mut hasher, mut damaged) = (blake3::Hasher::new(), BTreeSet::new());
    let mut sets = Vec::from_iter(sets_in(segment, rows));
    sets.sort_by_key(|(_, set)| set.at);
    let (mut sets, mut start) = (&sets[..], 0);
    while start < size {
        // A part ends between two sets.
        let least = start + PART_BYTES as u64;
        let (within, later) = sets.split_at(sets.partition_point(|it| it.1.range().start < least));
        let end = within.iter().map(|(_, set)| set.range().end).fold(least, u64::max);
        let part = source.read_at(segment, start..end)?;
        hasher.update(&part);
        let check = |set: &StoredSet| {
            let data = part.get(set.range().start.checked_sub(start)? as usize..)?;
            set.check(part.slice_ref(data.get(..set.header.len as usize)?))
        };
        damaged.extend(within.iter().filter(|(_, set)| check(set).is_none()).map(|it| it.0));
        (sets, start) = (later, end);
    }
    damaged.extend(sets.iter().map(|&(block, _)| block));
    Ok((hasher, damaged))
}

/// The manifests by which held blocks are read from a segment, and whether no frame is lacking before its seal.
fn held_manifests(reader: &Reader, source: &dyn Source, segment: u32) -> Result<(Vec<Row>, bool)> {
    let (mut rows, mut end, mut has_gap) = (Vec::new(), Cursor::first_of(segment), false);
    for frame in Frames::new(&reader.shared.folder, &ReadAhead::by(source, RECORDS_AHEAD), segment)
    {
        let frame = frame?;
        has_gap |= !frame.follows(end);
        end = end.past(frame.shape);
        for record in frame.records {
            match record {
                Record::Block(manifest) | Record::Mended(manifest) => {
                    let link = reader.link(manifest.info.block)?.filter(|it| it.frame == frame.at);
                    rows.extend(link.map(|_| (frame.at.offset, manifest)));
                }
                Record::Seal(_) => return Ok((rows, !has_gap)),
                _ => {}
            }
        }
    }
    Ok((rows, false))
}
