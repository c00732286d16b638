//! Finding which objects in the archive are this folder's segments.
//!
//! Copies of a folder, such as a restored backup, give the same numbers to other segments. A segment's seal has the
//! [tag](Tag) of the next, so each copy's segments form a *line*. The folder's line is one that its own files and
//! records do not contradict. If several lines go on from those, it is the one with the latest root.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_shred::Slot;

use crate::archive::link::ArchiveLink;
use crate::archive::object::{Note, Object, ObjectId, STAND_IN_BYTES};
use crate::error::Result;
use crate::format::folder::Folder;
use crate::format::record::Record;
use crate::format::segment::{Source, Tag};
use crate::read::replay::Frame;
use crate::recovery::sources::{self, Local, Moved};

/// The objects that the archive has of this folder and of its copies.
pub struct Objects {
    pub link: Arc<ArchiveLink>,
    /// By this the folder knows the archive.
    pub note: Note,
    pub listed: BTreeMap<u32, Vec<ObjectId>>,
}

impl Objects {
    pub fn list(folder: &Folder, link: Arc<ArchiveLink>, note: Note) -> Result<Self> {
        let visit = link.visit()?;
        let mut ids = Vec::new();
        // An archive that is away seems empty, and may be back by the time of the check.
        for _ in 0..2 {
            ids.extend(visit.list()?);
            visit.check(note)?;
        }
        ids.sort();
        ids.dedup();
        let mut objects = Self { link, note, listed: BTreeMap::new() };
        for id in ids {
            if id.len > STAND_IN_BYTES
                || sources::has_records(folder, &objects.open(id), id.segment)?
            {
                objects.listed.entry(id.segment).or_default().push(id);
            }
        }
        Ok(objects)
    }

    pub fn has(&self, id: ObjectId) -> bool {
        self.listed.get(&id.segment).is_some_and(|rivals| rivals.contains(&id))
    }

    pub fn has_harmed(&self, id: ObjectId) -> Result<bool> {
        self.link.visit()?.has_harmed(self.note, id)
    }

    pub fn open(&self, id: ObjectId) -> Moved<'_> {
        Moved { link: &self.link, note: self.note, id }
    }
}

/// One copy of a segment.
struct Version {
    /// `None` for the file in the folder.
    object: Option<ObjectId>,
    label: Option<Tag>,
    seal: Option<Tag>,
    /// Whether the folder's files and records up to this segment allow it.
    is_possible: bool,
    /// The versions from which it may go on.
    after: Vec<Place>,
    is_continued: bool,
}

/// A segment's number, and the place of a version among those that have it.
type Place = (u32, usize);

/// The search for the folder's line.
pub struct Lineage<'a> {
    pub folder: &'a Folder,
    pub objects: &'a Objects,
    /// The segments that have records in the folder, in order.
    pub local: &'a [u32],
    /// The objects that the folder's records name.
    pub named: BTreeMap<u32, Object>,
}

type Versions = BTreeMap<u32, Vec<Version>>;

impl Lineage<'_> {
    /// The folder's object for each segment from `first` on that has one. Its own files go up to segment `own`.
    pub fn choose(mut self, first: u32, own: u32) -> Result<BTreeMap<u32, Object>> {
        let versions = self.versions(first.saturating_sub(1), own)?;
        let mut wanted = Vec::from_iter(self.latest_end(&versions, own)?);
        let last = wanted.first().map_or(own, |end| end.0);
        let (mut chosen, mut read_from) = (BTreeMap::<u32, Object>::new(), last + 1);
        let mut next: Option<(u32, &Version)> = None;
        for (&segment, rivals) in versions.range(..=last).rev().take_while(|it| *it.0 >= first) {
            let label = next.filter(|it| it.0 == segment + 1).and_then(|it| it.1.label);
            let is_vouched =
                |it: &Version| label.and_then(Tag::if_any).is_some() && it.seal == label;
            while !matches!(&rivals[..], [only] if is_vouched(only) || only.object.is_none())
                && read_from > segment + 1
            {
                read_from -= 1;
                self.read_names(read_from, chosen.get(&read_from))?;
            }
            let (named, is_local) = (self.named.remove(&segment), self.is_local(segment));
            let is_named =
                |it: &Version| named.as_ref().is_some_and(|named| it.object == Some(named.id));
            let fits = |it: &Version| {
                it.is_possible
                    && may_match(it.seal, label)
                    && self.may_follow_named(&versions, segment, it)
            };
            let allowed = rivals.iter().enumerate().filter(|(_, it)| match is_local {
                true => it.is_possible,
                false => is_named(it) || is_vouched(it) || fits(it),
            });
            let best = allowed.max_by_key(|&(place, it)| {
                (is_named(it), is_vouched(it), wanted.contains(&(segment, place)))
            });
            let Some((_, version)) = best else { continue };
            (next, wanted) = (Some((segment, version)), version.after.clone());
            if let Some(id) = version.object {
                let unnamed = Object { id, tables: vec![], is_sound: false, suspects: vec![] };
                chosen.insert(segment, named.filter(|it| it.id == id).unwrap_or(unnamed));
            }
        }
        Ok(chosen)
    }

    /// Whether a version can descend from the last object before it that the records name. One that cannot is of
    /// another line, even if the folder's own has nothing with that number.
    fn may_follow_named(&self, versions: &Versions, segment: u32, version: &Version) -> bool {
        let last = self.named.range(..segment).next_back();
        // A file outranks a name, and `is_possible` has heeded it.
        let Some((&number, named)) =
            last.filter(|it| versions.contains_key(it.0) && !self.is_local(*it.0))
        else {
            return true;
        };
        let mut ancestors = BTreeSet::from_iter(&version.after);
        while let Some((earlier, place)) = ancestors.pop_last().filter(|it| it.0 >= number) {
            let ancestor = &versions[earlier][*place];
            if ancestor.object == Some(named.id) {
                return true;
            }
            ancestors.extend(&ancestor.after);
        }
        false
    }

    fn is_local(&self, segment: u32) -> bool {
        self.local.binary_search(&segment).is_ok()
    }

    /// Every version of the segments from `first` on, as far as the archive has any.
    fn versions(&self, first: u32, own: u32) -> Result<Versions> {
        let listed = self.objects.listed.range(first..).map(|(&segment, _)| segment);
        let numbers = listed.flat_map(|it| [it.saturating_sub(1).max(first), it, it + 1]);
        let (mut versions, mut has_parted) = (Versions::new(), false);
        let has_parted_early = self.objects.listed.range(own + 1..).next().is_some()
            && self.has_two_lines_before(own)?;
        for segment in BTreeSet::from_iter(numbers.chain(self.local.last().copied())) {
            has_parted |= has_parted_early && segment > own;
            let mut rivals = self.rivals(segment)?;
            for version in &mut rivals {
                let is_allowed = link_back(&versions, segment, version).unwrap_or(!has_parted);
                let named =
                    self.named.get(&segment).map(|it| it.id).filter(|&it| self.objects.has(it));
                version.is_possible &= self.is_local(segment)
                    || named.map_or(is_allowed, |named| version.object == Some(named));
                if let [(number, only)] = version.after[..]
                    && let Some(earlier) = versions.get_mut(&number)
                {
                    earlier[only].is_continued |= version.is_possible;
                }
            }
            has_parted |= shows_another_line(&rivals);
            versions.extend((!rivals.is_empty()).then_some((segment, rivals)));
        }
        Ok(versions)
    }

    /// Whether two objects of an earlier segment have different seals. That shows another line, although no file
    /// is left to contradict it.
    fn has_two_lines_before(&self, end: u32) -> Result<bool> {
        for (&segment, _) in self.objects.listed.range(..end).filter(|it| it.1.len() > 1) {
            let seals = Vec::from_iter(self.rivals(segment)?.iter().filter_map(|it| it.seal));
            if seals.iter().any(|&it| it != seals[0]) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The versions of one segment. The folder's file is one of them only if no object is a copy of it.
    fn rivals(&self, segment: u32) -> Result<Vec<Version>> {
        let (folder, mut rivals) = (self.folder, Vec::new());
        let version = |source: &dyn Source, object, len| {
            let label = sources::label(folder, source, segment)?;
            let seal = sources::seal(folder, source, segment, len)?;
            Result::<_>::Ok(Version {
                object,
                label,
                seal,
                is_possible: true,
                after: vec![],
                is_continued: false,
            })
        };
        for &id in self.objects.listed.get(&segment).into_iter().flatten() {
            rivals.push(version(&self.objects.open(id), Some(id), id.len.into())?);
        }
        if self.is_local(segment) {
            let own = version(&Local(folder), None, Local(folder).size(segment)?)?;
            let frames = self.frames(segment, None)?;
            for rival in &mut rivals {
                rival.is_possible = may_match(own.label, rival.label)
                    && agree(&frames, &self.frames(segment, rival.object)?);
            }
            rivals.extend(rivals.iter().all(|it| !it.is_possible).then_some(own));
        }
        Ok(rivals)
    }

    /// Where the folder's line ends, unless that is before segment `own`.
    fn latest_end(&self, versions: &Versions, own: u32) -> Result<Option<Place>> {
        let places = versions.range(own..).flat_map(|(&segment, rivals)| {
            let ends =
                rivals.iter().enumerate().filter(|(_, it)| it.is_possible && !it.is_continued);
            ends.map(move |(place, _)| (segment, place))
        });
        let mut best = None;
        for end in places {
            // The file that was made ahead of time has no records, but it has a tag.
            let next = sources::label(self.folder, &Local(self.folder), end.0 + 1)?;
            let is_vouched =
                next.and_then(Tag::if_any).is_some() && versions[&end.0][end.1].seal == next;
            best = best.max(Some((is_vouched, self.latest_root(versions, end)?, end)));
        }
        Ok(best.map(|(.., end)| end))
    }

    fn latest_root(&self, versions: &Versions, end: Place) -> Result<Option<Slot>> {
        let line =
            std::iter::successors(Some(end), |it| versions[&it.0][it.1].after.first().copied());
        for (segment, place) in line {
            let frames = self.frames(segment, versions[&segment][place].object)?;
            let roots =
                frames.iter().flat_map(|it| &it.records).filter_map(|record| match record {
                    Record::Root(block) | Record::Start(block) => Some(block.slot),
                    _ => None,
                });
            if let latest @ Some(_) = roots.max() {
                return Ok(latest);
            }
        }
        Ok(None)
    }

    fn read_names(&mut self, segment: u32, object: Option<&Object>) -> Result<()> {
        let frames = self.frames(segment, object.map(|it| it.id))?;
        for object in frames.iter().flat_map(|it| &it.records).rev().filter_map(Object::from_record)
        {
            if self.objects.has(object.id) {
                self.named.entry(object.id.segment).or_insert(object);
            }
        }
        Ok(())
    }

    fn frames(&self, segment: u32, object: Option<ObjectId>) -> Result<Vec<Frame>> {
        match object {
            Some(id) => sources::frames(self.folder, &self.objects.open(id), segment),
            None => sources::frames(self.folder, &Local(self.folder), segment),
        }
    }
}

/// Whether one of a segment's versions is ruled out, and is not just an allowed one that was stored a second time.
fn shows_another_line(rivals: &[Version]) -> bool {
    let is_allowed = |seal| rivals.iter().any(|it| it.is_possible && it.seal == Some(seal));
    rivals
        .iter()
        .any(|it| !it.is_possible && !it.seal.and_then(Tag::if_any).is_some_and(is_allowed))
}

/// Finds the versions from which one may go on. If a tag proves it, this returns whether they allow it in the folder's
/// line. Otherwise it may just as well come from any earlier line that has lost the segments in between.
fn link_back(earlier: &Versions, segment: u32, version: &mut Version) -> Option<bool> {
    for (&number, rivals) in earlier.iter().rev() {
        let is_tagged =
            |it: &Version| number + 1 == segment && it.seal.is_some() && it.seal == version.label;
        let is_certain = rivals.iter().any(is_tagged);
        let leads_here = |it: &Version| match is_certain {
            true => is_tagged(it),
            false => number + 1 < segment || may_match(it.seal, version.label),
        };
        version.after = (0..rivals.len())
            .filter(|&it| leads_here(&rivals[it]))
            .map(|it| (number, it))
            .collect();
        if !version.after.is_empty() {
            let is_proven = is_certain && version.label != Some(Tag::NONE);
            return is_proven.then(|| version.after.iter().any(|it| rivals[it.1].is_possible));
        }
    }
    None
}

/// Whether two tags can be the same. One that is lost, or is from a recovery, contradicts nothing.
fn may_match(one: Option<Tag>, other: Option<Tag>) -> bool {
    one.and_then(Tag::if_any)
        .zip(other.and_then(Tag::if_any))
        .is_none_or(|(one, other)| one == other)
}

/// Whether these can be frames of one segment: any two are the same, or lie apart.
fn agree(some: &[Frame], others: &[Frame]) -> bool {
    let mut shapes = Vec::from_iter(some.iter().chain(others).map(|it| (it.shape, it.seals())));
    shapes.sort_by_key(|(shape, _)| shape.offset);
    shapes.dedup();
    shapes.is_sorted_by(|(early, seals), (late, _)| {
        !seals
            && (early.end() < late.offset
                || early.end() == late.offset && early.stamp == late.previous)
    })
}
