//! What the archive holds for a segment, and what the folder remembers of it.
//!
//! An object is the segment's bytes, and then its manifests once more, in *tables*. In the segment they
//! lie between the blocks, where a peer that traces the chain would cost a call for each.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use kestrel_shred::{BlockRef, Slot};

use crate::archive::identity::ArchiveId;
use crate::format::codec::{Codec, fields, via};
use crate::format::entry::{Key, Table};
use crate::format::folder::Folder;
use crate::format::page::checksum;
use crate::format::record::{Archived, Manifest, Record};
use crate::io::buffer::PAGE;

/// The most bytes of a segment that stands in for a lost one.
pub const STAND_IN_BYTES: u32 = 4 * PAGE as u32;

/// A table ends with the frame that takes it beyond this size.
const TABLE_BYTES: usize = 128 << 10;

/// No directory of a folder archive has the objects of more segments than this.
const SEGMENTS_PER_DIRECTORY: u32 = 1000;

pub type Digest = [u8; 16];

pub fn digest(hash: blake3::Hash) -> Digest {
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// The directory of a folder's objects.
pub fn prefix(folder: &Folder) -> String {
    format!("{}/{}", folder.identity.cluster, &blake3::Hash::from(folder.id()).to_hex()[..32])
}

/// What an object's name says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObjectId {
    pub segment: u32,
    /// The length of the segment, without the tables.
    pub len: u32,
    /// Of the whole object.
    pub digest: Digest,
}
fields!(ObjectId: segment, len, digest);

impl ObjectId {
    pub fn name(self, prefix: &str) -> String {
        let (Self { segment, len, .. }, digest) = (self, u128::from_be_bytes(self.digest));
        format!(
            "{prefix}/{:07}/{segment:010}-{len}-{digest:032x}",
            segment / SEGMENTS_PER_DIRECTORY
        )
    }

    /// The name of the small object that is written once this one has been verified. An archive that has it
    /// has had the segment, and so is no old copy even if it has lost that.
    pub fn receipt(self, prefix: &str) -> String {
        self.name(prefix) + ".receipt"
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut parts = name.rsplit('/').next()?.splitn(3, '-');
        let (segment, len) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let digest = u128::from_str_radix(parts.next()?, 16).ok()?.to_be_bytes();
        Some(Self { segment, len, digest })
    }
}

/// The index's entry for a segment that has moved.
#[derive(Clone, Debug, PartialEq)]
pub struct Object {
    pub id: ObjectId,
    /// For each table, the offset of its last frame in the segment, and that of its own end in the object.
    pub tables: Vec<(u32, u64)>,
    /// Whether every held block was sound in it.
    pub is_sound: bool,
    /// The slots of the blocks that end in later segments, and may be damaged in this one.
    pub suspects: Vec<Slot>,
}
fields!(Object: id, tables, is_sound, suspects);

impl Object {
    pub fn key(segment: u32) -> Key {
        Table::Segments.key(Slot(segment.into()), [0; 32])
    }

    pub fn record(&self) -> Record {
        Record::Entry(Self::key(self.id.segment), self.encode().into())
    }

    pub fn from_record(record: &Record) -> Option<Self> {
        match record {
            Record::Entry(key, value) if key.table == Table::Segments => Self::decode(value),
            _ => None,
        }
    }

    pub fn size(&self) -> u64 {
        self.tables.last().map_or(self.id.len.into(), |&(_, end)| end)
    }

    /// The part of the object that is the table for the frame at `offset`.
    pub fn table_of(&self, offset: u32) -> Option<Range<u64>> {
        let place = self.tables.partition_point(|&(last_frame, _)| last_frame < offset);
        let start = self.tables[..place].last().map_or(self.id.len.into(), |&(_, end)| end);
        Some(start..self.tables.get(place)?.1)
    }
}

/// A manifest, after the offset of its frame.
pub type Row = (u32, Arc<Manifest>);
pub type Manifests = BTreeMap<(u32, BlockRef), Arc<Manifest>>;

/// The tables of these rows, each after the offset of its last frame. A table is its rows, and their checksum.
pub fn tables(rows: &[Row]) -> Vec<(u32, Vec<u8>)> {
    let mut tables = Vec::<(u32, Vec<u8>)>::new();
    for row @ (frame, _) in rows {
        let open = tables.pop_if(|(last, table)| last == frame || table.len() < TABLE_BYTES);
        let mut table = open.unwrap_or_default().1;
        row.put(&mut table);
        tables.push((*frame, table));
    }
    tables.iter_mut().for_each(|(_, table)| checksum(table).put(table));
    tables
}

pub fn read_table(table: &[u8]) -> Option<Manifests> {
    let (rows, sum) = table.split_last_chunk()?;
    let rows = Row::decode_all(Some(rows).filter(|it| checksum(it).to_le_bytes() == *sum)?)?;
    Some(rows.into_iter().map(|(frame, it)| ((frame, it.info.block), it)).collect())
}

/// The note in the [`Archived`] record.
#[derive(Clone, Copy, Debug, Default)]
pub struct Note {
    /// The archive that has the segments.
    pub archive: Option<ArchiveId>,
    /// The object that was written last, unless the archive has been adopted since.
    pub last: Option<ObjectId>,
    /// Every rooted block before this slot has moved.
    pub before_slot: Slot,
}
fields!(Note: archive, last, before_slot);
via!(ArchiveId, [u8; 16], |it| it.0.to_le_bytes(), |it| Some(Self(u128::from_le_bytes(it))));

impl Note {
    pub fn of(archived: &Archived) -> Self {
        Self::decode(&archived.note).unwrap_or_default()
    }

    pub fn archived(self, before: u32) -> Archived {
        Archived { before, note: self.encode().into() }
    }
}
