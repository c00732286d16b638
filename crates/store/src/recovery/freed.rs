//! The forks whose pages a prune has freed, although the record of that prune is lost.
//!
//! Holes alone show no prune, since damage and zeros in a block look the same. The root must rule the fork out too, or
//! its segment's object must show that it was no longer held.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_shred::BlockRef;

use crate::archive::object::Object;
use crate::error::Result;
use crate::format::codec::Codec;
use crate::format::record::{Fork, Link, Record};
use crate::format::segment::{Extent, Position, Source};
use crate::io::buffer::PAGE;
use crate::read::reader::Reader;
use crate::read::replay::Frames;
use crate::recovery::lineage::Objects;
use crate::recovery::sources::{self, Local};

pub struct Freed<'a> {
    pub reader: &'a Reader,
    pub objects: Option<&'a Objects>,
    /// The folder's objects that the index may not name.
    pub moved: &'a BTreeMap<u32, Object>,
    /// The segments that have a file, in order.
    pub files: &'a [u32],
}

impl Freed<'_> {
    fn held(&self) -> impl Iterator<Item = Fork> {
        let state = &self.reader.shared.state;
        let blocks = Vec::from_iter(state.lock().forks.keys().copied());
        blocks.into_iter().map(|block| state.lock().forks[&block].clone())
    }

    /// The pruned forks that end in holes, in sound segments.
    pub fn forks(&self) -> Result<Vec<BlockRef>> {
        let (reader, state) = (self.reader, &self.reader.shared.state);
        let (mut losers, mut freed) = (BTreeSet::new(), Vec::new());
        for Fork { link, extents, .. } in self.held() {
            let block = link.info.block;
            let is_loser = state.lock().ends[block.slot].rules_out(link.info)
                || link.info.parent.is_some_and(|it| losers.contains(&it));
            losers.extend(is_loser.then_some(block));
            let object = self.object_of(link.frame.segment)?;
            // Its earlier segments may have moved before the prune.
            let last = extents.last().map(|it| it.start.segment);
            let mut in_last_segment = extents.iter().filter(|it| Some(it.start.segment) == last);
            if (is_loser || object.is_some())
                && extents.iter().all(|it| !state.lock().lost.contains(&it.start.segment))
                && extents.last().is_some_and(|it| is_hole(reader, it.start, PAGE))
                && in_last_segment.all(|it| is_hole(reader, it.start, it.len as usize))
                && !sources::is_readable(reader, link)?
                && (is_loser || object.map_or(Ok(false), |it| self.leaves_out(it, link))?)
            {
                freed.push(block);
            }
        }
        Ok(freed)
    }

    fn object_of(&self, segment: u32) -> Result<Option<(&Objects, Object)>> {
        let object = self.reader.shared.object(segment)?.or(self.moved.get(&segment).cloned());
        Ok(self.objects.zip(object).filter(|(objects, it)| objects.has(it.id)))
    }

    /// Whether an undamaged object has the record of a block, and yet its tables, which list the held blocks, lack it.
    fn leaves_out(
        &self,
        (objects, Object { id, .. }): (&Objects, Object),
        link: Link,
    ) -> Result<bool> {
        let source = objects.open(id);
        let mut frames = Frames::new(&self.reader.shared.folder, &source, id.segment);
        frames.at = link.frame;
        for record in frames.next().transpose()?.into_iter().flat_map(|it| it.records) {
            if let Record::Block(manifest) | Record::Mended(manifest) = record
                && manifest.info == link.info
                && let Some(tables) = objects.link.visit()?.tables(id)?
            {
                // The record that says where each table ends may be lost.
                let row = manifest.encode();
                return Ok(!tables.windows(row.len()).any(|it| *it == *row));
            }
        }
        Ok(false)
    }

    /// The objects that count as sound, but lack pages of a fork that their segments' files still have.
    pub fn objects(&self) -> Result<Vec<Object>> {
        let Some(objects) = self.objects else { return Ok(Vec::new()) };
        let (shared, mut lacking) = (&self.reader.shared, BTreeMap::new());
        for Fork { link, extents, .. } in self.held() {
            for Extent { start, len } in extents {
                let (segment, range) = (start.segment, start.range(len as usize));
                // Only a file that has been completed from its object has all that this has.
                if self.files.binary_search(&segment).is_ok()
                    && !lacking.contains_key(&segment)
                    && let Some(object) = shared.object(segment)?.filter(|it| it.is_sound)
                    && self.moved.get(&segment).is_some_and(|it| it.id == object.id)
                    && objects.open(object.id).read_at(segment, range.clone())?
                        != Local(&shared.folder).read_at(segment, range)?
                    && sources::is_readable(self.reader, link)?
                {
                    lacking.insert(segment, object);
                }
            }
        }
        Ok(lacking.into_values().collect())
    }
}

pub fn is_hole(reader: &Reader, start: Position, len: usize) -> bool {
    let bytes = reader.with_archive().source.read_at(start.segment, start.range(len));
    bytes.is_ok_and(|it| it.len() == len && it.iter().all(|&byte| byte == 0))
}
