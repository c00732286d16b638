//! The upkeep of a folder, which no write has to wait for. Any of it may fail, or be cut short by a
//! crash, and is then done later.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::forget::sweeper::Sweeper;
use crate::format::checkpoint::Checkpoint;
use crate::format::folder::{Folder, INDEX, Lock, Name};
use crate::format::head::Head;
use crate::format::run::Run;
use crate::format::segment::{self, Extent, Tag};
use crate::io::buffer::PAGE;
use crate::io::disk::Access;
use crate::read::shared::Shared;
use crate::write::runs::{Merge, Sieve};

/// A checkpoint repeats the witnesses of every block that is not rooted, which at a gigabyte a second can come to half a
/// segment. So beyond the first of these sizes, each of its bytes puts the next one off by the second, and that covers several.
const SMALL_CHECKPOINT: usize = 1 << 20;
const REST_FOR_A_BYTE: Duration = Duration::from_nanos(50);

/// Advances the head, gives the space of dropped and forgotten blocks back, writes the checkpoint and the index after
/// a seal, and makes the next segment. The folder stays locked as long as a keeper exists.
#[derive(Clone)]
pub struct Keeper(Arc<Inner>);

struct Inner {
    shared: Arc<Shared>,
    /// It is locked for a whole step.
    step: Mutex<()>,
    /// What the file `head` says, and whether that has been synced.
    head: Mutex<(Head, bool)>,
    /// The latest segment that this process has made. One that it found may not be durable.
    made: Mutex<(u32, Tag)>,
    /// The most pages of old runs that a checkpoint merges. A merge needs room for a second copy, so this begins again
    /// at 0 when a checkpoint fails, and doubles with each that succeeds.
    merged_pages: Mutex<usize>,
    /// Until when a [step](Keeper::step) writes no checkpoint.
    rests_until: Mutex<Option<Instant>>,
    /// A recovery has none.
    sweeper: OnceLock<Mutex<Sweeper>>,
    _lock: Lock,
}

impl Keeper {
    pub(crate) fn new(shared: Arc<Shared>, last_segment: u32, lock: Lock) -> Self {
        let head = *shared.head.lock();
        Self(Arc::new(Inner {
            shared,
            step: Mutex::default(),
            head: (head, true).into(),
            made: (last_segment, Tag::NONE).into(),
            merged_pages: usize::MAX.into(),
            rests_until: None.into(),
            sweeper: OnceLock::new(),
            _lock: lock,
        }))
    }

    pub(crate) fn set_sweeper(&self, sweeper: Sweeper) {
        _ = self.0.sweeper.set(sweeper.into());
    }

    /// Does the upkeep that is due, unless it stays [busy](Self::is_busy), and returns the first failure.
    pub fn step(&self) -> Result<()> {
        let now = self.0.shared.folder.disk.now();
        let is_resting = self.0.rests_until.lock().is_some_and(|until| now < until);
        let tidied = if is_resting && !self.is_busy() {
            self.tidy_but_for_checkpoint()
        } else {
            self.sweep()
        };
        tidied.and_then(|()| self.make_segment(self.head().synced.segment + 1)).map(drop)
    }

    /// Whether so much has been forgotten that the next step should follow at once.
    pub fn is_busy(&self) -> bool {
        self.0.sweeper.get().is_some_and(|it| it.lock().is_busy())
    }

    /// Whether a segment has been sealed that no checkpoint covers yet. The next step should not wait then.
    pub fn has_new_seal(&self) -> bool {
        self.0.shared.state.lock().due.is_some()
    }

    /// Tidies, and gives back some of the space of forgotten blocks. The caller must not hold the writer.
    pub(crate) fn sweep(&self) -> Result<()> {
        let tidied = self.tidy();
        let lacks_room = tidied.as_ref().is_err_and(Error::is_full_disk);
        match self.0.sweeper.get().and_then(|it| it.lock().step(lacks_room)) {
            Some(swept) => self.tidy().and(swept),
            None => tidied,
        }
    }

    /// The part of a step that the writer would not do by itself when it is needed.
    pub(crate) fn tidy(&self) -> Result<()> {
        let _step = self.0.step.lock();
        let results = [self.write_head(false), self.free(), self.write_checkpoint()];
        results.into_iter().collect::<Result<()>>().and_then(|()| self.write_head(false))
    }

    fn tidy_but_for_checkpoint(&self) -> Result<()> {
        let _step = self.0.step.lock();
        self.write_head(false).and(self.free())
    }

    /// Tidies a disk that has room for the checkpoint, and so many `spare_bytes` for merging runs.
    pub(crate) fn tidy_within(&self, spare_bytes: u64) -> Result<()> {
        // Without the least merge, every checkpoint would leave a page that is nearly empty.
        *self.0.merged_pages.lock() = 1 + spare_bytes as usize / (2 * PAGE);
        self.tidy().or_else(|_| self.tidy())
    }

    fn head(&self) -> Head {
        *self.0.shared.head.lock()
    }

    /// Makes the segment that the writer is about to go on in, unless the one that was made ahead of time is still there.
    pub(crate) fn ensure_segment(&self, next: u32) -> Result<Tag> {
        let label = self.0.shared.folder.read_page(Name::Segment(next), [0, PAGE as u64]);
        if let Err(Error::NeedsRecovery(_)) = label {
            self.0.made.lock().0 = next - 1;
        }
        self.make_segment(next)
    }

    fn make_segment(&self, number: u32) -> Result<Tag> {
        let (folder, mut made) = (&self.0.shared.folder, self.0.made.lock());
        if made.0 < number {
            let tag = Tag::random(folder)?;
            segment::create(folder, number, tag)?;
            *made = (number, tag);
        }
        Ok(made.1)
    }

    /// Durably records how far the log has been synced, so that damage up to there cannot pass for a torn write.
    /// This does not wait for a step.
    pub fn save_head(&self) -> Result<()> {
        self.write_head(true)
    }

    fn write_head(&self, must_sync: bool) -> Result<()> {
        let (written, is_synced) = &mut *self.0.head.lock();
        let (folder, head) = (&self.0.shared.folder, self.head());
        if head != *written || must_sync && !*is_synced {
            // Without the sync, a start would have to write the checkpoint again before a full disk could be freed.
            let syncs = must_sync || head.checkpointed != written.checkpointed;
            if syncs { head.save(folder) } else { head.overwrite(folder) }?;
            (*written, *is_synced) = (head, syncs);
        }
        Ok(())
    }

    /// Gives back the pages that neither a block nor a loose set has.
    fn free(&self) -> Result<()> {
        let shared = &*self.0.shared;
        let mut state = shared.state.lock();
        let mut unclaimed = std::mem::take(&mut state.unclaimed);
        // A recovery may have put a seal where a segment's lost pages were.
        let is_there = |segment| state.is_local(segment) && !state.lost.contains(&segment);
        unclaimed.retain(|pages| is_there(pages.start.segment) && pages.len > 0);
        state.unclaimed = unclaimed;
        let loose =
            BTreeSet::from_iter(shared.loose.lock().values().filter_map(|it| it.stored.extent()));
        let unused = Vec::from_iter(state.unclaimed.difference(&loose).copied());
        drop(state);
        for extents in unused.chunk_by(|a, b| a.start.segment == b.start.segment) {
            punch(&shared.folder, extents, extents[0].start.segment < self.head().synced.segment)?;
            shared.punched.lock().extend(shared.archive.get().map(|_| extents[0].start.segment));
            let mut state = shared.state.lock();
            extents.iter().for_each(|pages| _ = state.unclaimed.remove(pages));
        }
        Ok(())
    }

    pub(crate) fn write_checkpoint(&self) -> Result<()> {
        let Shared { folder, state, head, .. } = &*self.0.shared;
        let (due, frozen, old_runs) = {
            let state = state.lock();
            let Some(due) = state.due.clone() else { return Ok(()) };
            (due, state.index.frozen.clone(), state.index.runs.clone())
        };
        // No later start would cut these to their length again. A failure only wastes space.
        for sealed in (self.head().checkpointed..due.segment).map(Name::Segment) {
            _ = folder.with(sealed, Access::Update, |file| file.sync());
        }
        let merged_pages = std::mem::take(&mut *self.0.merged_pages.lock());
        // A recovery has yet to learn of some proofs, whose slots keep their notes.
        let sieve = Sieve::of(&due, &self.0.shared).filter(|_| !self.head().is_recovering);
        let mut merge = Merge::new(folder, &old_runs, sieve, merged_pages);
        let replace = |runs| {
            let checkpoint = Checkpoint { runs, ..Checkpoint::clone(&due) };
            let large = checkpoint.prepare(folder)?.saturating_sub(SMALL_CHECKPOINT);
            *self.0.rests_until.lock() = Some(folder.disk.now() + REST_FOR_A_BYTE * large as u32);
            folder.rename(Name::NewCheckpoint, Name::Checkpoint).map(|()| checkpoint)
        };
        let checkpoint =
            merge.runs_with(&frozen).and_then(replace).inspect_err(|_| merge.undo())?;
        // If this fails, a start may find either checkpoint, so the runs of both stay.
        folder.sync_name(Name::Checkpoint)?;

        let mut state = state.lock();
        state.index.replace_runs(&checkpoint.runs, frozen.len());
        state.due.take_if(|latest| latest.segment == due.segment);
        drop(state);
        head.lock().checkpointed = due.segment;
        *self.0.merged_pages.lock() = merged_pages.saturating_mul(2).max(2);
        // A recovery still has to read the other runs, and removes them itself.
        if self.head().is_recovering { Ok(()) } else { remove_other_runs(folder, &checkpoint.runs) }
    }
}

/// Makes holes of these extents, which are in order and of one segment. Until that is sealed only the
/// writer syncs it, since the writer must be the one to hear if a sync fails.
fn punch(folder: &Folder, extents: &[Extent], is_sealed: bool) -> Result<()> {
    folder.with(Name::Segment(extents[0].start.segment), Access::Update, |file| {
        for adjacent in extents.chunk_by(|a, b| a.start.plus(a.len as usize) == b.start) {
            let len = adjacent.iter().map(|pages| pages.len as usize).sum();
            match file.punch(adjacent[0].start.range(len)) {
                Err(error) if error.kind() == ErrorKind::Unsupported => return Ok(()),
                punched => punched?,
            }
        }
        if is_sealed { file.sync() } else { Ok(()) }
    })
}

fn remove_other_runs(folder: &Folder, kept: &[Run]) -> Result<()> {
    let kept = BTreeSet::from_iter(kept.iter().map(|run| run.number));
    let mut others = folder.numbers(INDEX)?.into_iter().filter(|number| !kept.contains(number));
    others.try_for_each(|number| folder.remove(Name::Run(number)))
}
