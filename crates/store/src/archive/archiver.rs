//! Moving the oldest segments to the archive.
//!
//! A move stores each segment's object and reads it back, records that in the log, and only then removes
//! the file. A file that is still there after its record is a *leftover*: a crash came in between, a held
//! block is damaged in it, or it may not be opened, and so has no object yet. It moves again, and holds up no later
//! segment meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_shred::Slot;
use parking_lot::Mutex;

use crate::archive::identity::ArchiveId;
use crate::archive::link::{ArchiveCounts, ArchiveLink, Visit};
use crate::archive::object::{Note, Object, STAND_IN_BYTES};
use crate::archive::packing::{Packed, pack};
use crate::archive::tally::{Tally, size_of_segment};
use crate::archive::upload::CHANGED;
use crate::error::{Error, Result};
use crate::format::folder::Name;
use crate::format::record::Record;
use crate::io::archive::Archive;
use crate::io::disk::Access;
use crate::read::lookup::Want;
use crate::read::reader::Reader;
use crate::write::fullness::Fullness;
use crate::write::limit::{DiskSpace, Limit};
use crate::write::stage::Writer;
use crate::write::store::{Store, WriterLoan};

/// A segment of 8 MiB takes three calls, so at 100 ms a call each thread moves at most 28 MB/s. For S3
/// each holds one segment in memory, and more of them would take a busy node over its bound.
const THREADS: usize = 4;

/// So larger segments, which a folder had before its limit, move fewer at a time.
const BYTES_AT_ONCE: u64 = 40 << 20;

/// A step begins no more segments after this long, so that a slow archive frees the disk as it goes.
const STEP_TIME: Duration = Duration::from_secs(10);

/// The most segments that share the five calls with which a step checks the archive.
const SEGMENTS_PER_STEP: usize = 12 * THREADS;

/// So many damaged segments stay in the folder until their blocks have been mended, so that a restart finds the
/// damage again. More could fill the disk that mending needs.
const KEPT_DAMAGED: usize = 4;

/// Such a segment is looked at again after this long.
const LOOK_AGAIN: Duration = Duration::from_secs(2);

/// Keeps a store's segments within a limit. See [`Store::archive_to`].
///
/// It works beside the store's writer, and never makes the writer wait for the archive. Once the
/// store has been closed, it changes nothing in the folder.
pub struct Archiver {
    reader: Reader,
    link: Arc<ArchiveLink>,
    writer: WriterLoan,
    limit: Arc<Mutex<Limit>>,
    fullness: Arc<Mutex<Fullness>>,
    tally: Mutex<Tally>,
    /// When to look at each damaged leftover again. This is locked for a whole step, so steps never overlap.
    kept: Mutex<BTreeMap<u32, Instant>>,
}

impl Store {
    /// Gives the store an archive, and a limit for the segments in its folder. This does not call the archive,
    /// and nothing moves until the caller runs [`Archiver::step`].
    pub fn archive_to(&mut self, archive: Arc<dyn Archive>, limit_bytes: u64) -> Archiver {
        let (reader, limit) = (self.reader(), Limit::new(limit_bytes));
        let (link, limit) = (reader.link_to(archive), Arc::new(Mutex::new(limit)));
        let (log, fullness) = (&mut self.writer.lock().log, Arc::<Mutex<Fullness>>::default());
        (log.limit, log.fullness) = (Some(limit.clone()), fullness.clone());
        let (tally, kept) = Default::default();
        Archiver { reader, link, writer: self.loan.clone(), limit, fullness, tally, kept }
    }

    /// Makes `archive` the folder's own, whatever it holds, and returns its identity. The blocks that have
    /// moved and are not in it then count as damaged.
    pub fn adopt_archive(&mut self, archive: &dyn Archive) -> Result<ArchiveId> {
        let id = crate::archive_id(archive)?;
        let archived = self.reader().shared.state.lock().archived.clone();
        let note = Note { archive: Some(id), last: None, ..Note::of(&archived) };
        self.writer.lock().append(vec![Record::Archived(note.archived(archived.before))])?;
        Ok(id)
    }
}

impl Archiver {
    /// Makes it keep this much of the limit free.
    pub fn set_headroom(&self, bytes: u64) {
        self.limit.lock().headroom_bytes = bytes;
    }

    /// Says how large the disk itself is, and how much space it has left.
    pub fn set_disk_space(&self, total_bytes: u64, space: DiskSpace) {
        self.limit.lock().note_disk_space(total_bytes, space);
        let mut fullness = self.fullness.lock();
        fullness.disk_bytes = Some(total_bytes);
        if space == DiskSpace::Ample {
            fullness.note_freed();
        }
    }

    /// Whether the witnesses that wait for a root have taken their share of a disk that has been full.
    pub fn have_witnesses_their_share(&self) -> bool {
        let state = self.reader.shared.state.lock();
        !self.fullness.lock().admits_witness(&state)
    }

    /// What has been done with the archive.
    pub fn counts(&self) -> ArchiveCounts {
        *self.link.counts.lock()
    }

    /// Checks that the archive answers, and is the folder's own.
    pub fn check(&self) -> Result<()> {
        self.link.visit()?.check(self.reader.shared.note()).map(drop)
    }

    /// The space that the folder's segments take, without the reserve. This never waits for a step.
    pub fn local_bytes(&self) -> Result<u64> {
        let (shared, mut tally) = (&self.reader.shared, self.tally.lock());
        let end = shared.head.lock().synced;
        tally.update(shared, end.segment)?;
        self.limit.lock().note_count(tally.bytes, end.segment);
        let last = size_of_segment(&shared.folder, end.segment)?.unwrap_or(0);
        Ok(tally.bytes + last.min(end.offset.into()))
    }

    /// Moves a few segments to the archive, if any need to go, and returns whether it has changed anything.
    /// After an error, those that did not move are still in the folder.
    pub fn step(&self) -> Result<bool> {
        let (mut kept, now) = (self.kept.lock(), self.reader.shared.folder.disk.now());
        self.link.downloads.sweep(now);
        let stepped = self.due(&kept, now).and_then(|due| match due[..] {
            [] => Ok(self.seal_if_starved() | self.make_checkpoint()),
            _ => self.move_segments(&due, &mut kept),
        });
        let (tally, mut limit) = (self.tally.lock(), self.limit.lock());
        limit.damaged_bytes = kept.keys().filter_map(|it| tally.sizes.get(it)).sum();
        limit.is_archive_failing = stepped.is_err();
        stepped
    }

    /// The leftovers that are to be looked at, and the oldest segments that the limit has no room for.
    fn due(&self, kept: &BTreeMap<u32, Instant>, now: Instant) -> Result<Vec<u32>> {
        if !self.reader.kept_from().is_empty() {
            return Err(Error::ForgettingWithArchive);
        }
        let (shared, mut local_bytes) = (&self.reader.shared, self.local_bytes()?);
        let (before, recent) = (self.moved_before(), self.first_recent_segment());
        let movable = before..shared.head.lock().checkpointed.max(before);
        let (tally, limit) = (self.tally.lock(), self.limit.lock());
        let leftovers = tally.sizes.range(..before).filter(|(it, _)| kept.get(it) <= Some(&now));
        let oldest = tally.sizes.range(movable).take_while(|&(&number, &bytes)| {
            let must_move = limit.must_move(local_bytes, number >= recent);
            local_bytes = local_bytes.saturating_sub(bytes);
            must_move
        });
        let due = leftovers.take(SEGMENTS_PER_STEP / 2).chain(oldest).take(SEGMENTS_PER_STEP);
        Ok(due.map(|(&number, _)| number).collect())
    }

    fn moved_before(&self) -> u32 {
        self.reader.shared.state.lock().archived.before
    }

    /// The first segment that has a part of the latest root, of a fork or of an unfinished block. The forks that
    /// another lane's root has passed do not count, or a lane that has stopped would hold back the rest.
    fn first_recent_segment(&self) -> u32 {
        let (reader, shared) = (&self.reader, &self.reader.shared);
        let (latest, lanes) = (reader.root(), reader.lanes());
        let is_left_behind = |slot| {
            latest.is_some_and(|it| slot < it.slot && lanes.lane_of(slot) != lanes.lane_of(it.slot))
        };
        let root = latest.and_then(|root| reader.manifest(reader.link(root).ok()??).ok());
        let root = root.iter().flat_map(|manifest| &manifest.sets).map(|set| set.at).min();
        let loose = shared.loose.lock().values().map(|set| set.stored.at).min();
        let state = shared.state.lock();
        let forks = state.forks.values().filter(|fork| !is_left_behind(fork.link.info.block.slot));
        let forks = forks.flat_map(|fork| {
            fork.extents.first().map(|pages| pages.start).into_iter().chain([fork.link.frame])
        });
        let recent = forks.chain(root).chain(loose).map(|at| at.segment);
        recent.filter(|&segment| segment >= state.archived.before).min().unwrap_or(u32::MAX)
    }

    /// A full disk takes no commit that would seal its last segment, which may be all that is left to move.
    fn seal_if_starved(&self) -> bool {
        let end = self.reader.shared.head.lock().synced;
        let is_starved = self.fullness.lock().must_seal(end.offset.into());
        let must_seal = is_starved || self.limit.lock().must_seal(end.offset.into());
        must_seal && self.writer.with(|writer| writer.lock().seal().is_ok()) == Some(true)
    }

    /// A sealed segment can move only once a checkpoint covers it. If that has failed, no write may follow
    /// after which the keeper would try again.
    fn make_checkpoint(&self) -> bool {
        let tidy = |writer: &Mutex<Writer>| {
            let keeper = writer.lock().log.keeper.clone();
            match keeper.tidy() {
                // Nothing else can free the disk now.
                Err(error) if error.is_full_disk() => writer.lock().log.tidy_with_reserve().is_ok(),
                tidied => tidied.is_ok(),
            }
        };
        let is_due = self.reader.shared.state.lock().due.is_some();
        is_due && self.writer.with(tidy) == Some(true)
    }

    fn move_segments(&self, due: &[u32], kept: &mut BTreeMap<u32, Instant>) -> Result<bool> {
        let (visit, note) = (self.link.visit()?, self.reader.shared.note());
        let note = Note { archive: Some(visit.check(note)?), ..note };
        let try_once = |segment| self.store(&visit, segment, kept.contains_key(&segment));
        let store = |&segment: &u32| match try_once(segment) {
            Err(Error::Io { cause, .. }) if cause.kind() == CHANGED => try_once(segment).map(Some),
            Err(_) if self.is_forbidden(segment) => Ok(None),
            stored => stored.map(Some),
        };
        let disk = &self.reader.shared.folder.disk;
        let (threads, end) = (self.threads_for(&visit, due), disk.now() + STEP_TIME);
        let results = map_until_failure(due, threads, store, || disk.now() >= end);
        let failure = results.iter().find_map(|result| result.as_ref().err().cloned());
        let (mut before, mut stored, mut forbidden) = (self.moved_before(), Vec::new(), Vec::new());
        for (&segment, result) in due.iter().zip(results) {
            if let Some(packed) = result.ok().filter(|_| segment <= before) {
                before = before.max(segment + 1);
                forbidden.extend(packed.is_none().then_some(segment));
                stored.extend(packed);
            }
        }
        let (mut records, note) = self.records(&visit, note, before, &stored)?;
        let conclude = |writer: &Mutex<Writer>| -> Result<bool> {
            let mut has_changed = !records.is_empty() || before > self.moved_before();
            if has_changed {
                let mut writer = writer.lock();
                // The writer may have rooted or mended earlier blocks since the note was made.
                let linked = self.reader.shared.state.lock().earliest_linked;
                let before_slot = note.before_slot.min(linked.unwrap_or(note.before_slot));
                records.push(Record::Archived(Note { before_slot, ..note }.archived(before)));
                writer.append(records)?;
            }
            kept.extend(forbidden.into_iter().map(|it| (it, disk.now() + LOOK_AGAIN)));
            for packed in stored {
                has_changed |= self.remove_unless_damaged(packed, kept)?;
            }
            Ok(has_changed)
        };
        let Some(has_changed) = self.writer.with(conclude).transpose()? else { return Ok(false) };
        failure.filter(|_| !has_changed).map_or(Ok(has_changed), Err)
    }

    fn is_forbidden(&self, segment: u32) -> bool {
        size_of_segment(&self.reader.shared.folder, segment).is_err_and(|it| it.is_forbidden())
    }

    /// After a failure one segment moves alone, since the link may be too thin for several to arrive in time.
    fn threads_for(&self, visit: &Visit, due: &[u32]) -> usize {
        if !visit.wants_threads() || self.limit.lock().is_archive_failing {
            return 1;
        }
        let folder = &self.reader.shared.folder;
        let len = |&it| folder.with(Name::Segment(it), Access::Read, |file| file.size()).ok();
        let largest = due.iter().filter_map(len).fold(1, u64::max);
        ((BYTES_AT_ONCE / largest) as usize).clamp(1, THREADS)
    }

    /// Makes the archive hold a segment. A leftover that `was_kept` is still damaged more often than not.
    fn store(&self, visit: &Visit, segment: u32, was_kept: bool) -> Result<Packed> {
        let earlier = self.reader.shared.object(segment)?;
        let suspects = earlier.as_ref().map_or(&[][..], |object| &object.suspects);
        let (packed, bytes) = pack(&self.reader, segment, suspects)?;
        // The file may have been lost, and have come back since its stand-in moved.
        let stood_in =
            |it: &Object| it.id.len <= STAND_IN_BYTES && it.id.len < packed.object.id.len;
        match earlier {
            Some(object) if object == packed.object && was_kept && !object.is_sound => Ok(packed),
            // The file may have been damaged since it was stored.
            Some(object) if object.is_sound && !stood_in(&object) && visit.holds(object.id)? => {
                Ok(Packed { object, damaged: <_>::default(), ..packed })
            }
            _ => visit.store(&packed.object, bytes).map(|()| packed),
        }
    }

    /// The records that the log lacks of these objects, and the note to go with them. They are returned only if the
    /// archive is still the right one.
    fn records(
        &self,
        visit: &Visit,
        mut note: Note,
        before: u32,
        stored: &[Packed],
    ) -> Result<(Vec<Record>, Note)> {
        let mut records = Vec::new();
        visit.check(note)?;
        for Packed { object, .. } in stored {
            if self.reader.shared.object(object.id.segment)?.as_ref() != Some(object)
                || object.id.segment >= self.moved_before()
            {
                records.push(object.record());
                note.last = Some(object.id);
            }
        }
        if let Some(last) = note.last.filter(|_| !records.is_empty()) {
            note.before_slot = self.first_local_slot(self.first_unstored(before, stored)?)?;
            visit.write_receipt(last)?;
        }
        Ok((records, note))
    }

    /// The first segment that has no object, even with those that have just been `stored`. It is at most `before`.
    fn first_unstored(&self, before: u32, stored: &[Packed]) -> Result<u32> {
        let files = Vec::from_iter(self.tally.lock().sizes.range(..before).map(|(&it, _)| it));
        for segment in files {
            if stored.iter().all(|it| it.object.id.segment != segment)
                && self.reader.shared.object(segment)?.is_none()
            {
                return Ok(segment);
            }
        }
        Ok(before)
    }

    /// The slot after the rooted blocks that all end before this segment. It may pass those that are linked meanwhile.
    fn first_local_slot(&self, before: u32) -> Result<Slot> {
        self.reader.shared.state.lock().earliest_linked = None;
        let mut slot = self.reader.archived_before();
        loop {
            let links = self.reader.links(slot, Slot(u64::MAX), Want::First(256))?;
            match links.iter().take_while(|link| link.frame.segment < before).last() {
                Some(link) if link.info.block.slot.0 < u64::MAX => {
                    slot = link.info.block.slot.next()
                }
                _ => return Ok(slot),
            }
        }
    }

    /// Returns whether the file is gone. A page that cannot be read may be sound, so it is never given up.
    fn remove_unless_damaged(
        &self,
        packed: Packed,
        kept: &mut BTreeMap<u32, Instant>,
    ) -> Result<bool> {
        let (shared, segment) = (&self.reader.shared, packed.object.id.segment);
        packed.damaged.iter().for_each(|&block| shared.damaged.add(block));
        let may_stay = kept.remove(&segment).is_some() || kept.len() < KEPT_DAMAGED;
        if !packed.object.is_sound && (may_stay || packed.has_unread_pages) {
            kept.insert(segment, shared.folder.disk.now() + LOOK_AGAIN);
            return Ok(false);
        }
        shared.folder.remove(Name::Segment(segment))?;
        self.link.counts.lock().moved_blocks += packed.blocks as u64;
        let mut tally = self.tally.lock();
        self.limit.lock().note_moved(tally.sizes.get(&segment).copied().unwrap_or(0));
        self.fullness.lock().note_freed();
        tally.remove(segment);
        Ok(true)
    }
}

/// The results of `work` in order, from so many threads. No item is begun once one has failed, or has ended when it `is_late`.
fn map_until_failure<T: Sync, R: Send>(
    items: &[T],
    threads: usize,
    work: impl Fn(&T) -> Result<R> + Sync,
    is_late: impl Fn() -> bool + Sync,
) -> Vec<Result<R>> {
    let (places, results) = (Mutex::new(0..items.len()), Mutex::new(BTreeMap::new()));
    let run = || {
        for place in std::iter::from_fn(|| places.lock().next()) {
            let result = work(&items[place]);
            if result.is_err() || is_late() {
                *places.lock() = 0..0;
            }
            results.lock().insert(place, result);
        }
    };
    std::thread::scope(|scope| {
        (1..threads.min(items.len())).for_each(|_| _ = scope.spawn(run));
        run();
    });
    results.into_inner().into_values().collect()
}

impl std::fmt::Debug for Archiver {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Archiver").field(&self.reader.shared.folder.path).finish()
    }
}
