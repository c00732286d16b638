//! Finding a folder's archived segments again, when the index that named them is lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::archive::object::{Note, Object, ObjectId};
use crate::error::Result;
use crate::format::folder::SEGMENTS;
use crate::format::record::Record;
use crate::format::segment::{Position, Source};
use crate::io::archive::Archive;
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
        let id = visit.check(self.latest_note(&local))?;
        let note = Note { archive: Some(id), ..Note::latest(&shared) };
        let before = shared.state.lock().archived.before;
        shared.state.lock().archived = note.archived(before);
        self.reader = self.reader.with_archive();

        let mut listed = visit.list()?;
        listed.sort();
        // While the folder has a segment, any later object is of a copy of the folder that went on without it.
        if let Some(last) = listed.last().filter(|_| local.is_empty()) {
            self.segments.end = self.segments.end.max(last.segment + 1);
        }
        listed.retain(|it| {
            it.segment < self.segments.end && local.binary_search(&it.segment).is_err()
        });
        self.enter(&listed)
    }

    fn latest_note(&self, local: &[u32]) -> Note {
        let shared = &self.reader.shared;
        let mut records = (local.iter().rev()).flat_map(|&it| {
            self.records_of(&shared.folder, it).unwrap_or_default().into_iter().rev()
        });
        let note = records.find_map(|record| match record {
            Record::Archived(archived) => Some(Note::of(&archived)),
            _ => None,
        });
        note.unwrap_or_else(|| Note::latest(shared))
    }

    /// Enters the objects in the index, until the log's own entries replace them. Where copies of the folder have
    /// left several with one number, the later segments say which is this folder's.
    fn enter(&self, listed: &[ObjectId]) -> Result<()> {
        let (shared, mut named) = (&self.reader.shared, BTreeMap::new());
        let mut read_from = self.segments.end;
        for rivals in listed.chunk_by(|a, b| a.segment == b.segment).rev() {
            let segment = rivals[0].segment;
            if Object::find(shared, segment)?.is_some() {
                continue;
            }
            while rivals.len() > 1 && read_from > segment + 1 {
                read_from -= 1;
                let records = self.records_of(&*self.reader.source, read_from)?;
                for object in records.iter().rev().filter_map(Object::from_record) {
                    named.entry(object.id.segment).or_insert(object);
                }
            }
            let unnamed =
                Object { id: rivals[0], tables: Vec::new(), is_sound: false, suspects: Vec::new() };
            let object = named.remove(&segment).unwrap_or(unnamed);
            shared.state.lock().apply(Position::default(), object.record());
        }
        Ok(())
    }

    fn records_of(&self, source: &dyn Source, segment: u32) -> Result<Vec<Record>> {
        let source = ReadAhead::new(source);
        let frames = Frames::new(&self.reader.shared.folder, &source, segment);
        Ok(frames.map(|frame| Ok(frame?.records)).collect::<Result<Vec<_>>>()?.concat())
    }
}
