//! Taking stock of every source, before a recovery changes anything.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::archive::identity::ArchiveId;
use crate::archive::link::ArchiveLink;
use crate::archive::object::{Note, Object};
use crate::error::{Error, Result};
use crate::format::checkpoint::Checkpoint;
use crate::format::folder::{Folder, Name, SEGMENTS};
use crate::format::forgotten::Forgotten;
use crate::format::head::Head;
use crate::format::record::{Archived, Record};
use crate::format::segment::{Position, Source};
use crate::io::archive::Archive;
use crate::read::replay::{Frames, ReadAhead};
use crate::recovery::lineage::{Lineage, Objects};
use crate::recovery::salvage::Salvage;
use crate::recovery::sources::{self, Local, unless_lost};

/// What a recovery finds.
pub struct Stock {
    pub folder: Folder,
    pub head: Option<Head>,
    /// The checkpoint, and the one that an interrupted recovery has kept aside.
    checkpoint: Option<Checkpoint>,
    old: Option<Checkpoint>,
    /// The segments that have a file, and those of them that have records, in order.
    files: Vec<u32>,
    pub local: Vec<u32>,
    pub objects: Option<Objects>,
    /// Whether the node's config lets it forget.
    pub may_forget: bool,
}

/// What a recovery is to do.
pub struct Plan {
    /// The checkpoint from which it goes on.
    pub base: Checkpoint,
    /// A later one, whose index is incomplete, and the name that it now has.
    pub old: Option<(Checkpoint, Name)>,
    pub salvage: Salvage,
    /// The folder's objects, of the segments that `base` does not know to have moved.
    pub moved: BTreeMap<u32, Object>,
    /// The log was durable at least up to here.
    pub confirmed: Position,
    /// A checkpoint has covered the segments before this one.
    pub covered: u32,
    /// The number after that of the log's last segment.
    pub end: u32,
    /// What is known beforehand to be forgotten. It has every segment that is gone for that reason.
    pub forgotten: Forgotten,
}

impl Stock {
    pub fn of(folder: Folder) -> Result<Self> {
        let load = |name| unless_lost(&folder, name, || Checkpoint::load_from(&folder, name));
        let (checkpoint, old) = (load(Name::Checkpoint)?, load(Name::OldCheckpoint)?);
        let head = unless_lost(&folder, Name::Head, || Head::load(&folder))?;
        let (files, mut local) = (folder.numbers(SEGMENTS)?, Vec::new());
        for &number in &files {
            local.extend(sources::has_records(&folder, &Local(&folder), number)?.then_some(number));
        }
        if head.is_none() && checkpoint.is_none() && old.is_none() && local.is_empty() {
            check_identity(&folder, &files)?;
        }
        Ok(Self { folder, head, checkpoint, old, files, local, objects: None, may_forget: false })
    }

    /// The folder as it is now, with the same archive.
    pub fn taken_again(self) -> Result<Self> {
        Ok(Self { objects: self.objects, may_forget: self.may_forget, ..Self::of(self.folder)? })
    }

    /// Lists the archive. Unless it is to be adopted, it must be the one that the folder knows.
    pub fn add_archive(&mut self, archive: Arc<dyn Archive>, adopts: bool) -> Result<ArchiveId> {
        if !self.forgotten()?.is_empty() {
            return Err(Error::ForgettingWithArchive);
        }
        let link = Arc::new(ArchiveLink::new(archive, &self.folder));
        let mut note = Note::of(&self.latest_move()?);
        if adopts {
            (note.archive, note.last) = (None, None);
        }
        let id = link.visit()?.check(note)?;
        note.archive = Some(id);
        self.objects = Some(Objects::list(&self.folder, link, note)?);
        Ok(id)
    }

    fn latest_checkpoint(&self) -> Option<(&Checkpoint, Name)> {
        let both = [(&self.old, Name::OldCheckpoint), (&self.checkpoint, Name::Checkpoint)];
        let found = both.into_iter().filter_map(|(it, name)| Some((it.as_ref()?, name)));
        found.max_by_key(|(it, _)| it.segment)
    }

    fn latest_move(&self) -> Result<Archived> {
        self.latest(last_move)
    }

    /// If no segment is absent, the log itself tells of it in time. A folder with an archive has forgotten nothing.
    fn forgotten(&self) -> Result<Forgotten> {
        let last = |records: &[Record]| records.iter().rev().find_map(Record::forgotten).cloned();
        if self.has_all_files() || self.objects.is_some() {
            Ok(Forgotten::default())
        } else {
            self.latest(last)
        }
    }

    fn has_all_files(&self) -> bool {
        self.files.last().is_some_and(|&last| self.files.len() > last as usize)
    }

    /// What `find` makes of the latest records in which it finds anything.
    fn latest<T: Default>(&self, find: impl Fn(&[Record]) -> Option<T>) -> Result<T> {
        let checkpoint = self.latest_checkpoint().map(|it| it.0);
        let covered = checkpoint.map_or(0, |it| it.segment);
        for &number in self.local.iter().rev().take_while(|&&it| it >= covered) {
            let frames = sources::frames(&self.folder, &Local(&self.folder), number)?;
            if let Some(latest) = frames.iter().rev().find_map(|it| find(&it.records)) {
                return Ok(latest);
            }
        }
        Ok(checkpoint.and_then(|it| find(&it.records)).unwrap_or_default())
    }

    /// Whether an interrupted run has put the checkpoint aside, and so began with the first segment.
    pub fn is_rereading(&self) -> bool {
        self.old.is_some()
    }

    /// How many segments a plan takes on trust, unless none of those is in the archive.
    pub fn skipped_by(&self, plan: &Plan) -> u32 {
        let skips_objects =
            !self.is_rereading() && (0..plan.base.segment).any(|it| self.is_listed(it));
        if skips_objects { plan.base.segment } else { 0 }
    }

    /// Whether every segment is within reach, so that the log can be read from its beginning.
    pub fn reaches_all(&self) -> Result<bool> {
        match self.objects.as_ref().map_or_else(|| self.check_needs_no_archive(0), |_| Ok(())) {
            Err(Error::NoArchive) => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    /// The room that it takes to write the files anew from their objects, and how much of it they keep.
    pub fn bytes_to_complete(&self, plan: &Plan) -> Result<(u64, u64)> {
        let (mut most, mut kept) = (0, 0);
        for Object { id, .. } in self.local.iter().filter_map(|number| plan.moved.get(number)) {
            most = most.max(kept + u64::from(id.len));
            kept += u64::from(id.len).saturating_sub(Local(&self.folder).size(id.segment)?);
        }
        Ok((most, kept))
    }

    pub fn plan(&self) -> Result<Plan> {
        self.plan_from(self.base()?)
    }

    pub fn plan_from(&self, base: Checkpoint) -> Result<Plan> {
        let folder = &self.folder;
        let old = self.latest_checkpoint().filter(|(it, _)| it.segment > base.segment);
        let mut salvage = Salvage::survey(folder, &base.runs)?;
        let Head { synced: mut confirmed, is_recovering, .. } = self.head.unwrap_or_default();
        let covered = old.map_or(base.segment, |(it, _)| it.segment);
        let own = self.local.last().copied().unwrap_or(0).max(covered.saturating_sub(1));
        let moved = match &self.objects {
            None => self.check_needs_no_archive(base.segment).map(|()| BTreeMap::new())?,
            Some(objects) => {
                let first = base.segment.min(last_move(&base.records).unwrap_or_default().before);
                let mut named = std::mem::take(&mut salvage.objects);
                named.retain(|_, it| objects.has(it.id));
                Lineage { folder, objects, local: &self.local, named }.choose(first, own)?
            }
        };
        // A segment moves once a checkpoint covers it. If this folder never had one, the log went on without it.
        if let Some((&last, _)) = moved.last_key_value() {
            let went_on = last >= covered.max(confirmed.segment);
            confirmed = confirmed.max(Position::first_of(last + 1).plus(went_on.into()));
        }
        let end = own.max(confirmed.segment).max(self.last_used()?) + 1;
        if !is_recovering {
            // The head keeps this, so a later run tells the log that was found from what a recovery has added.
            confirmed = confirmed.max(Position { segment: end - 1, offset: 0 });
        }
        let old = old.map(|(it, name)| (it.clone(), name));
        Ok(Plan {
            base,
            old,
            salvage,
            moved,
            confirmed,
            covered,
            end,
            forgotten: self.forgotten()?,
        })
    }

    /// The checkpoint, if its index is whole and the segments before it can add nothing; or else an empty one.
    pub fn base(&self) -> Result<Checkpoint> {
        let (folder, checkpoint) = (&self.folder, self.checkpoint.clone().unwrap_or_default());
        for run in &checkpoint.runs {
            let read = || run.all_pages(folder).try_for_each(|page| page.map(drop));
            if unless_lost(folder, run.name(), read)?.is_none() {
                return Ok(Checkpoint::default());
            }
        }
        let lost = BTreeSet::from_iter(checkpoint.records.iter().filter_map(|it| match *it {
            Record::Lost(number) => Some(number),
            _ => None,
        }));
        // A block of a segment that is newly lost may have an earlier copy in the archive.
        let first_moved = self.objects.as_ref().and_then(|it| it.listed.keys().next().copied());
        for number in 0..checkpoint.segment {
            let has_changed = match lost.contains(&number) {
                true => self.may_be_back(number)?,
                false => first_moved.is_some_and(|it| it < number) && !self.has_sealed(number)?,
            };
            if has_changed {
                return Ok(Checkpoint::default());
            }
        }
        Ok(checkpoint)
    }

    fn is_listed(&self, number: u32) -> bool {
        self.objects.as_ref().is_some_and(|it| it.listed.contains_key(&number))
    }

    fn has_sealed(&self, number: u32) -> Result<bool> {
        let is_local = self.local.binary_search(&number).is_ok();
        Ok(self.is_listed(number) || is_local && Local(&self.folder).seal(number)?.is_some())
    }

    fn may_be_back(&self, number: u32) -> Result<bool> {
        if self.is_listed(number) {
            return Ok(true);
        }
        let local = Local(&self.folder);
        let last = Frames::new(&self.folder, &ReadAhead::new(&local), number)
            .try_fold(None, |_, it| it.map(Some))?;
        Ok(last.is_some_and(|it| !sources::marks_loss(&it)))
    }

    /// The last segment that has a frame. The one that was made ahead of time is no part of the log.
    fn last_used(&self) -> Result<u32> {
        for &number in self.files.iter().rev() {
            if Frames::new(&self.folder, &Local(&self.folder), number).next().transpose()?.is_some()
            {
                return Ok(number);
            }
        }
        Ok(0)
    }

    /// Segments that have moved must not be taken for lost because no archive was given.
    fn check_needs_no_archive(&self, first: u32) -> Result<()> {
        if self.files.is_empty() && self.latest_checkpoint().is_none() {
            return Err(Error::NoSegments(self.folder.path.clone()));
        }
        if self.has_all_files() {
            return Ok(());
        }
        let before = self.latest_move()?.before;
        let unmoved = before..first.max(self.files.last().copied().unwrap_or(0));
        let lacks_one = unmoved.into_iter().any(|it| self.files.binary_search(&it).is_err());
        if before > first || before > 0 && lacks_one { Err(Error::NoArchive) } else { Ok(()) }
    }
}

/// Fails if segments have bytes, and the identity opens the label of none. They would all pass for lost.
fn check_identity(folder: &Folder, segments: &[u32]) -> Result<()> {
    let mut has_bytes = false;
    for &number in segments {
        if sources::label(folder, &Local(folder), number)?.is_some() {
            return Ok(());
        }
        let label = Local(folder).read_at(number, 0..Position::first_of(number).offset.into())?;
        has_bytes |= label.iter().any(|&byte| byte != 0);
    }
    if has_bytes { Err(Error::OtherIdentity(folder.path_of(Name::Identity))) } else { Ok(()) }
}

fn last_move(records: &[Record]) -> Option<Archived> {
    records.iter().rev().find_map(|record| match record {
        Record::Archived(archived) => Some(archived.clone()),
        _ => None,
    })
}
