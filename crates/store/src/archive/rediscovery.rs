//! Finding a folder's archived segments again, when the index that named them is lost.
//!
//! Copies of a folder, such as a restored backup, give the same numbers to other segments. An object is this
//! folder's if a later record names it, or if its seal has the [tag](Tag) of the folder's next segment.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::archive::link::Visit;
use crate::archive::object::{Note, Object, ObjectId};
use crate::error::Result;
use crate::format::codec::Codec;
use crate::format::folder::{Name, SEGMENTS};
use crate::format::frame::{self, Pages};
use crate::format::record::{Archived, Record};
use crate::format::segment::{Label, Position, Source, Tag};
use crate::io::archive::Archive;
use crate::io::buffer::PAGE;
use crate::read::replay::{Frames, ReadAhead};
use crate::write::recover::Recovery;

impl Recovery {
    /// Lets the recovery read the segments that have moved to `archive`. It fails, and changes nothing, if the
    /// folder shows that this is not its own archive.
    pub fn set_archive(&mut self, archive: Arc<dyn Archive>) -> Result<()> {
        let (shared, link) = (self.reader.shared.clone(), self.reader.link_to(archive));
        let (folder, visit) = (&shared.folder, link.visit()?);
        let mut local = folder.numbers::<u32>(SEGMENTS)?;
        local.retain(|&number| Frames::new(folder, folder, number).next().is_some());
        let latest = self.latest_move(&local);
        let id = visit.check(Note::of(&latest))?;
        let note = Note { archive: Some(id), ..shared.note() };
        let before = shared.state.lock().archived.before;
        shared.state.lock().archived = note.archived(before);
        self.reader = self.reader.with_archive();

        let mut listed = visit.list()?;
        listed.sort();
        // From this segment on, the records of another copy would be applied on top of the folder's own.
        let own = match self.segments.start {
            0 => local.iter().copied().find(|&it| it >= latest.before),
            checkpointed => Some(checkpointed),
        };
        if let Some(last) = listed.last().filter(|_| own.is_none()) {
            // That segment was sealed, so the log went on in one that is lost.
            self.segments.end = self.segments.end.max(last.segment + 2);
        }
        listed.retain(|it| {
            it.segment < self.segments.end && local.binary_search(&it.segment).is_err()
        });
        self.enter(&visit, &listed, own)
    }

    fn latest_move(&self, local: &[u32]) -> Archived {
        let shared = &self.reader.shared;
        let mut records = (local.iter().rev()).flat_map(|&it| {
            self.records_of(&shared.folder, it).unwrap_or_default().into_iter().rev()
        });
        let latest = records.find_map(|record| match record {
            Record::Archived(archived) => Some(archived),
            _ => None,
        });
        latest.unwrap_or_else(|| shared.state.lock().archived.clone())
    }

    /// Enters the folder's objects in the index, until the log's own entries replace them.
    ///
    /// Nothing vouches for the object before a lost segment, which the recovery reports. Before segment `own`
    /// it is taken all the same, since any copy's history is better than none, and it vouches for the rest.
    fn enter(&self, visit: &Visit, listed: &[ObjectId], own: Option<u32>) -> Result<()> {
        let (shared, mut named) = (&self.reader.shared, BTreeMap::new());
        let mut read_from = self.segments.end;
        for rivals in listed.chunk_by(|a, b| a.segment == b.segment).rev() {
            let segment = rivals[0].segment;
            if shared.object(segment)?.is_some() {
                continue;
            }
            let (next, mut vouched, mut possible) = (self.label_of(segment + 1)?, None, None);
            for &id in rivals {
                match next.zip(self.seal_of(visit, id)?) {
                    Some((next, sealed)) => vouched = vouched.or((next == sealed).then_some(id)),
                    None => possible = own.is_none_or(|own| segment < own).then_some(id),
                }
            }
            // One segment too can have several objects, if it was damaged when it first moved.
            while (vouched.is_none() || rivals.len() > 1) && read_from > segment + 1 {
                read_from -= 1;
                let records = self.records_of(&*self.reader.source, read_from)?;
                for object in records.iter().rev().filter_map(Object::from_record) {
                    named.entry(object.id.segment).or_insert(object);
                }
            }
            let unnamed = |id| Object { id, tables: vec![], is_sound: false, suspects: vec![] };
            if let Some(object) = named.remove(&segment).or(vouched.or(possible).map(unnamed)) {
                shared.state.lock().apply(Position::default(), object.record());
            }
        }
        Ok(())
    }

    /// The tag in a segment's label.
    fn label_of(&self, segment: u32) -> Result<Option<Tag>> {
        let key = self.reader.shared.folder.key(Name::Segment(segment));
        let copies = Pages::new(&*self.reader.source, &key, segment).read(0..2 * PAGE as u64)?;
        Ok(copies.iter().find_map(|page| Label::decode(key.open(page)?)?.tag.if_any()))
    }

    /// The tag in an object's seal, which ends its last page.
    fn seal_of(&self, visit: &Visit, id: ObjectId) -> Result<Option<Tag>> {
        let (shared, end) = (&self.reader.shared, u64::from(id.len));
        let page = visit.read(shared.note(), id, end.saturating_sub(PAGE as u64)..end.max(1))?;
        let records = frame::records_in(&shared.folder.key(Name::Segment(id.segment)), &page);
        let len = Record::Seal(Tag::NONE).encode().len();
        Ok(match records.and_then(|it| Record::decode(it.rchunks(len).next()?)) {
            Some(Record::Seal(tag)) => tag.if_any(),
            _ => None,
        })
    }

    fn records_of(&self, source: &dyn Source, segment: u32) -> Result<Vec<Record>> {
        let source = ReadAhead::new(source);
        let frames = Frames::new(&self.reader.shared.folder, &source, segment);
        Ok(frames.map(|frame| Ok(frame?.records)).collect::<Result<Vec<_>>>()?.concat())
    }
}
