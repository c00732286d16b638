//! Rebuilding a folder whose parts disagree, from whatever its files and its archive still say.
//!
//! A recovery takes [stock] of every source, and then [replays](replay) the log: from the checkpoint, and from the first
//! segment if anything before that is lost or [damaged](damage). It writes a checkpoint after each segment, so a run that
//! is interrupted loses little work. It removes the checkpoint and the index that it found only once the log says all
//! that they did. Until then, the head keeps a node from starting. Last, it [imports](import) the blocks of other copies.

mod complete;
mod damage;
mod evidence;
mod freed;
mod import;
mod lineage;
mod merge;
mod replay;
mod restate;
mod salvage;
mod sources;
mod stock;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_shred::{BlockRef, ClusterId, Lanes};

use crate::archive::identity::ArchiveId;
use crate::error::Result;
use crate::format::checkpoint::Checkpoint;
use crate::format::folder::{Folder, INDEX, Lock, Name, SEGMENTS};
use crate::format::frame::Cursor;
use crate::format::head::Head;
use crate::format::record::Record;
use crate::format::segment::{self, Position, Tag};
use crate::io::archive::Archive;
use crate::io::disk::{Access, Disk, DiskFile};
use crate::read::reader::Reader;
use crate::read::shared::Shared;
use crate::recovery::import::Offer;
use crate::recovery::replay::Replay;
use crate::recovery::sources::Local;
use crate::recovery::stock::{Plan, Stock};
use crate::state::State;
use crate::write::keeper::Keeper;
use crate::write::opening::{self, seal};
use crate::write::room::{Rank, Reserve};
use crate::write::store::Store;

/// A checkpoint lists every fork and lost segment, and after a gap in the chain every block is a fork. So a checkpoint is
/// left out until a segment has been read for each so many.
const RECORDS_PER_SEGMENT: usize = 4096;

/// What a folder has once it has been recovered.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct RecoveryReport {
    /// The latest rooted block. If a rooted block has been lost, its lane's chain ends before that one,
    /// unless the folder may have forgotten it. The chain then begins after it.
    pub root: Option<BlockRef>,
    /// How many other blocks are held.
    pub forks: usize,
    /// The segments that are absent, or without some of their records. An earlier recovery may have named them too.
    pub incomplete: Vec<PathBuf>,
}

impl RecoveryReport {
    fn of(reader: &Reader) -> Self {
        let (folder, state) = (&reader.shared.folder, reader.shared.state.lock());
        let incomplete = state.lost.iter().map(|&it| folder.path_of(Name::Segment(it))).collect();
        Self { root: state.latest_root(), forks: state.forks.len(), incomplete }
    }
}

/// A folder that is locked, to be rebuilt.
pub struct Recovery {
    stock: Stock,
    lock: Lock,
    adopts: bool,
    is_quick: bool,
    local_limit: u64,
}

impl Recovery {
    /// Locks a folder and takes stock of it. Nothing is changed before [`run`](Self::run).
    pub fn open(disk: Arc<dyn Disk>, folder: &Path) -> Result<Self> {
        let folder = Folder::open(disk, folder)?;
        folder.check_unshared()?;
        Ok(Self {
            lock: folder.lock()?,
            stock: Stock::of(folder)?,
            adopts: false,
            is_quick: false,
            local_limit: u64::MAX,
        })
    }

    /// The cluster that the folder belongs to.
    pub fn cluster(&self) -> ClusterId {
        self.stock.folder.identity.cluster
    }

    /// How many lanes the folder was made for.
    pub fn lanes(&self) -> Lanes {
        self.stock.folder.identity.lanes
    }

    /// Lets the recovery read the segments that have moved to `archive`. It fails if the folder shows that this is not
    /// its own archive.
    pub fn set_archive(&mut self, archive: Arc<dyn Archive>) -> Result<()> {
        self.stock.add_archive(archive, false).map(drop)
    }

    /// Has the recovery make `archive` the folder's own, whatever it holds, and returns its identity. The segments
    /// that have moved and are not sound in it count as lost. Such a recovery keeps the digest of the validator file.
    pub fn adopt_archive(&mut self, archive: Arc<dyn Archive>) -> Result<ArchiveId> {
        self.adopts = true;
        self.stock.add_archive(archive, true)
    }

    /// Has the recovery keep the segments within so many bytes while it copies in the blocks that other copies of the
    /// folder have left in the archive. By default they stay in the folder until the disk is full.
    pub fn set_local_limit(&mut self, bytes: u64) {
        self.local_limit = bytes;
    }

    /// Has the recovery look for no damage in the segments that a sound checkpoint covers. It then reads little of
    /// the archive, but does not replace a damaged block with an earlier copy.
    pub fn trust_checkpoint(&mut self) {
        self.is_quick = true;
    }

    /// Says that the folder's node may forget. A copy can lack the record of that, and the segments too.
    pub fn expect_forgetting(&mut self) {
        self.stock.may_forget = true;
    }

    /// Whether the disk has room to repeat the checkpoint and the index in the log, and to write both anew.
    pub fn has_room(&self) -> Result<bool> {
        self.try_room((0, 0))
            .map(|()| true)
            .or_else(|it| if it.is_full_disk() { Ok(false) } else { Err(it) })
    }

    fn try_room(&self, (to_complete, growth): (u64, u64)) -> Result<()> {
        let folder = &self.stock.folder;
        let names = folder.numbers(INDEX)?.into_iter().map(Name::Run).chain([Name::Checkpoint]);
        let sizes = names.flat_map(|name| folder.with(name, Access::Read, |file| file.size()));
        let needed = (3 * sizes.sum::<u64>() + (1 << 18)).next_multiple_of(1 << 18);
        let needed = to_complete.max(growth + needed);
        let trial =
            folder.with(Name::NewCheckpoint, Access::Write, |file| file.allocate(0..needed));
        folder.remove(Name::NewCheckpoint)?;
        trial
    }

    /// Rebuilds the folder, and drops its digest of the validator file. `progress` is told how many segments have been
    /// read, and how many there are.
    pub fn run(self, mut progress: impl FnMut(usize, usize)) -> Result<RecoveryReport> {
        let (plan, folder) = (self.stock.plan()?, self.stock.folder.clone());
        // A node that starts can serve, archive or forget its blocks, which a recovery that fails halfway would prevent.
        if let Err(error) = self.try_room(self.stock.bytes_to_complete(&plan)?)
            && error.is_full_disk()
            && Reader::open_on(folder.disk.clone(), &folder.path).is_ok()
        {
            return Err(error);
        }
        let Self { stock, lock, adopts, is_quick, local_limit } = self;
        let skipped = stock.skipped_by(&plan);
        let could_read_more =
            !is_quick && plan.base.segment > 0 && !stock.is_rereading() && stock.reaches_all()?;
        let mut work = Rebuild::new(stock, lock, &plan, adopts);
        let mut offer = work.run(plan, adopts, &mut progress)?;
        // The objects that were skipped may have earlier copies of what is lost. If one of them is lost, others may be damaged.
        let first_lost = work.reader.shared.state.lock().lost.first().copied();
        let has_skipped_loss = first_lost.is_some_and(|it| it < skipped)
            || could_read_more
                && damage::is_anywhere(&work.reader, work.stock.objects.as_ref(), &mut progress)?;
        if has_skipped_loss || first_lost.is_some() && skipped > 0 {
            work.stock = work.stock.taken_again()?;
            if has_skipped_loss || work.stock.base()?.segment == 0 {
                drop(work.keeper);
                let (lock, plan) = (folder.lock()?, work.stock.plan_from(Checkpoint::default())?);
                work = Rebuild::new(work.stock, lock, &plan, adopts);
                offer = work.run(plan, false, &mut progress)?;
            }
        }
        let Some((offer, objects)) = offer.filter(|it| !it.is_empty()).zip(work.stock.objects)
        else {
            return Ok(RecoveryReport::of(&work.reader));
        };
        // This unlocks the folder.
        drop(work.keeper);
        let Folder { disk, path, identity } = work.stock.folder;
        let mut store = Store::open_on(disk, &path, identity.cluster)?.0;
        offer.import(&mut store, &objects, local_limit)?;
        let report = RecoveryReport::of(&store.reader());
        store.close();
        Ok(report)
    }
}

/// A recovery that has begun to change the folder.
struct Rebuild {
    stock: Stock,
    reader: Reader,
    keeper: Keeper,
    /// Whether the digest of the validator file stays.
    keeps_digest: bool,
}

impl Rebuild {
    fn new(stock: Stock, lock: Lock, plan: &Plan, keeps_digest: bool) -> Self {
        let (synced, checkpointed) = (plan.confirmed, plan.base.segment);
        let state = State::at(plan.base.clone(), stock.folder.identity.lanes);
        let head = Head { synced, checkpointed, is_recovering: true };
        let shared = Shared::new(stock.folder.clone(), state, head);
        let keeper = Keeper::new(shared.clone(), plan.end - 1, lock);
        Self { stock, reader: Reader::new(shared), keeper, keeps_digest }
    }

    /// Leaves a folder on which a node can start, and returns the blocks of other copies.
    fn run(
        &self,
        plan: Plan,
        adopts: bool,
        progress: impl FnMut(usize, usize),
    ) -> Result<Option<Offer>> {
        self.prepare(&plan)?;
        let mut replay = Replay::new(&self.reader, self.stock.objects.as_ref(), plan)?;
        let (end, offer) = self.rebuild(&mut replay, adopts, progress)?;
        self.finish(end, replay.parted_roots())?;
        Ok(offer)
    }

    /// Shuts nodes out, puts the checkpoint aside if it is to be replaced, and completes the files from their objects.
    fn prepare(&self, plan: &Plan) -> Result<()> {
        let head = Head { synced: plan.confirmed, checkpointed: 0, is_recovering: true };
        let Stock { folder, objects, local, .. } = &self.stock;
        for dir in [SEGMENTS, INDEX] {
            opening::create_dirs(&*folder.disk, &folder.path.join(dir))?;
        }
        match self.stock.head {
            // A head that was found stays in place, since it alone may show that the log's end is lost.
            Some(_) => head.save(folder)?,
            None => head.create(folder).and_then(|()| folder.sync_name(Name::Head))?,
        }
        if let Some((_, Name::Checkpoint)) = plan.old {
            folder.rename(Name::Checkpoint, Name::OldCheckpoint)?;
            folder.sync_name(Name::OldCheckpoint)?;
        }
        folder.remove(Name::NewSegment)?;
        for number in folder.numbers(SEGMENTS)? {
            let has_records = local.binary_search(&number).is_ok();
            match objects.as_ref().zip(plan.moved.get(&number)) {
                Some((objects, it)) if has_records => {
                    complete::complete(folder, &objects.open(it.id))?
                }
                Some(_) => folder.remove(Name::Segment(number))?,
                // Its making was interrupted.
                None if !has_records
                    && sources::label(folder, &Local(folder), number)?.is_none() =>
                {
                    segment::create(folder, number, Tag::NONE)?
                }
                None => {}
            }
        }
        folder.sync_name(Name::NewSegment)
    }

    /// Reads every source, and has the log say all that they do. Returns the segment in which the log goes on,
    /// and the blocks of other copies.
    fn rebuild(
        &self,
        replay: &mut Replay,
        adopts: bool,
        mut progress: impl FnMut(usize, usize),
    ) -> Result<(u32, Option<Offer>)> {
        let plan = &mut replay.plan;
        let (state, segments) = (&self.reader.shared.state, plan.base.segment..plan.end);
        let (mut old, known_losses) = (plan.old.take(), state.lock().lost.clone());
        let forgotten = plan.forgotten.clone();
        forgotten.segments_left(segments.start).try_for_each(|it| replay.check_covered(it))?;
        let mut allowed = 0;
        for (done, number) in segments.clone().enumerate() {
            progress(done, segments.len());
            let is_left = !forgotten.has_segment(number);
            if is_left {
                replay.replay(number)?;
            }
            if let Some((checkpoint, _)) = old.take_if(|(it, _)| it.segment == number + 1) {
                replay.add_checkpoint(checkpoint)?;
            }
            allowed += if is_left { RECORDS_PER_SEGMENT } else { 0 };
            if is_left && replay.checkpoint_records() <= allowed {
                allowed = 0;
                self.checkpoint(number + 1, replay.parted_roots(), &replay.plan.salvage.files)?;
            }
        }
        let is_index_ahead = replay.add_salvage()?;
        let with_dropped_copies = replay.use_dropped_copies()?;
        let offer = replay.add_other_copies()?;
        replay.settle_freed_forks()?;
        let has_moved_start = self.may_lack_forgotten_blocks() && replay.begin_after_gaps()?;
        progress(segments.len(), segments.len());
        if adopts {
            (0..segments.end).try_for_each(|number| replay.check_object(number))?;
        }
        if !self.keeps_digest {
            Arc::make_mut(&mut state.lock().instructions).file_digest = None;
        }

        let lost = state.lock().lost.clone();
        let was_interrupted = self.stock.head.is_none_or(|head| head.is_recovering);
        let has_news = lost != known_losses || was_interrupted && !lost.is_empty();
        if !(has_news || is_index_ahead || has_moved_start || offer.is_some() || adopts) {
            return Ok((segments.end, None));
        }
        // An object that no record names may be another copy's, and so lack this one's blocks.
        let unnamed = replay.plan.moved.iter().filter(|(_, it)| !it.is_sound).map(|(&it, _)| it);
        let absent = lost.into_iter().chain(unnamed).chain(with_dropped_copies).collect();
        Ok((restate::restate(&self.reader, &absent, replay.parted_roots(), segments.end)?, offer))
    }

    /// Whether a segment is absent that the node may have removed while the folder was being copied. The copy has no
    /// record of that. No peer need have those blocks either, so a root that stayed before them might never move.
    fn may_lack_forgotten_blocks(&self) -> bool {
        let (stock, state) = (&self.stock, self.reader.shared.state.lock());
        (stock.may_forget || !state.forgotten.is_empty())
            && state.lost.iter().any(|it| stock.local.binary_search(it).is_err())
    }

    /// Puts an empty segment in the place of each lost one, and lets the log go on in segment `end`. A rooted block of a
    /// lost segment is found damaged, and is fetched again.
    fn finish(&self, end: u32, parted_roots: &BTreeSet<BlockRef>) -> Result<()> {
        let Shared { folder, state, .. } = &*self.reader.shared;
        let (files, unmoved) = (folder.numbers(SEGMENTS)?, state.lock().archived.before..end);
        let unmoved = unmoved.filter(|&it| state.lock().is_local(it));
        for number in unmoved.filter(|it| files.binary_search(it).is_err()) {
            seal(folder, Cursor::first_of(number), [Record::Lost(number)])?;
        }
        // A start takes a file that lies further on for a sign of lost segments.
        files
            .iter()
            .filter(|&&it| it > end)
            .try_for_each(|&it| folder.remove(Name::Segment(it)))?;
        segment::create(folder, end, Tag::NONE)?;
        // The seal has freed the reserve. Without this part of it, a full disk could never be emptied.
        let reserve = Reserve::default().left_by(Rank::Freeing, &state.lock());
        let synced = Position::first_of(end);
        let allocate = |file: &dyn DiskFile| {
            file.allocate(synced.range(reserve as usize)).and_then(|()| file.sync())
        };
        folder.with(Name::Segment(end), Access::Update, allocate)?;
        self.checkpoint(end, parted_roots, &BTreeSet::new())?;
        folder.remove(Name::OldCheckpoint)?;
        folder.sync_name(Name::OldCheckpoint)?;
        Head { synced, checkpointed: end, is_recovering: false }.save(folder)
    }

    /// Writes a checkpoint, and removes the files of the index that it does not need, unless they are `spared`.
    fn checkpoint(
        &self,
        segment: u32,
        parted_roots: &BTreeSet<BlockRef>,
        spared: &BTreeSet<u64>,
    ) -> Result<()> {
        let Shared { folder, state, .. } = &*self.reader.shared;
        state.lock().seal(segment);
        // These come before the forks, where only a recovery heeds them.
        if let Some(Checkpoint { records, .. }) = state.lock().due.as_mut().map(Arc::make_mut) {
            records.splice(..0, parted_roots.iter().copied().map(Record::Root));
        }
        self.keeper.write_checkpoint()?;
        let in_use = BTreeSet::from_iter(state.lock().index.runs.iter().map(|run| run.number));
        let mut unused = folder.numbers(INDEX)?;
        unused.retain(|it| !in_use.contains(it) && !spared.contains(it));
        unused.into_iter().try_for_each(|number| folder.remove(Name::Run(number)))
    }
}
