//! Rebuilding a folder whose parts disagree, from whatever its segments still say.
//!
//! This goes on from the checkpoint if that and the index are sound, and otherwise from the first
//! segment. It writes a checkpoint after each segment, so a run that is interrupted loses little work.
//! Until it ends, the head keeps a node from starting.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use kestrel_shred::{BlockRef, ClusterId, Slot};

use crate::error::{Error, Result};
use crate::format::checkpoint::Checkpoint;
use crate::format::folder::{Folder, INDEX, Name, SEGMENTS};
use crate::format::frame::Cursor;
use crate::format::head::Head;
use crate::format::record::Record;
use crate::format::segment::{self, Position, Source, Tag};
use crate::io::buffer::PAGE;
use crate::io::disk::{Access, Disk, DiskFile};
use crate::read::reader::Reader;
use crate::read::replay::{Frame, Frames, ReadAhead, cut_at_torn_epoch};
use crate::read::shared::Shared;
use crate::state::State;
use crate::write::keeper::Keeper;
use crate::write::opening::{self, seal};
use crate::write::restate::restate;
use crate::write::room::{Rank, Reserve};

/// A checkpoint lists every fork, and after a gap in the chain every block is one. So a checkpoint is left out
/// until a segment has been read for each so many forks.
const FORKS_PER_SEGMENT: usize = 4096;

/// What a folder has once it has been recovered.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct RecoveryReport {
    /// The latest rooted block. If a rooted block has been lost, its lane's chain ends before that one.
    pub root: Option<BlockRef>,
    /// How many other blocks are held.
    pub forks: usize,
    /// The segments that this recovery or an earlier one has found absent, or without some of their records.
    pub incomplete: Vec<PathBuf>,
}

/// A folder that is locked, to be rebuilt.
pub struct Recovery {
    pub(crate) reader: Reader,
    keeper: Keeper,
    /// The segments to read.
    pub(crate) segments: Range<u32>,
    /// The head as it was found.
    head: Head,
    /// The segment of each epoch whose pages are gone. It is lost unless it is replaced or forgotten later.
    absent_epochs: BTreeMap<Slot, u32>,
}

impl Recovery {
    /// Locks a folder and finds out where to begin. This changes nothing.
    pub fn open(disk: Arc<dyn Disk>, folder: &Path) -> Result<Self> {
        let folder = Folder::open(disk, folder)?;
        let lock = folder.lock()?;
        let is_sound = |it: &Checkpoint| {
            it.runs.iter().flat_map(|run| run.all_pages(&folder)).all(|page| page.is_ok())
        };
        let checkpoint = Checkpoint::load(&folder).ok().filter(is_sound).unwrap_or_default();
        let (head, first) = (Head::load(&folder).unwrap_or_default(), checkpoint.segment);
        // The segment that was made ahead of time is no part of the log.
        let is_used = |&number: &u32| Frames::new(&folder, &folder, number).next().is_some();
        let last = folder.numbers(SEGMENTS)?.into_iter().rfind(is_used).unwrap_or(0);
        let last = last.max(head.synced.segment).max(first.saturating_sub(1));
        folder.check_drive()?;
        let state = State::at(checkpoint, folder.identity.lanes);
        let shared = Shared::new(folder, state, head);
        let (keeper, reader) = (Keeper::new(shared.clone(), last, lock), Reader::new(shared));
        Ok(Self { reader, keeper, segments: first..last + 1, head, absent_epochs: BTreeMap::new() })
    }

    /// The cluster that the folder belongs to.
    pub fn cluster(&self) -> ClusterId {
        self.reader.cluster()
    }

    /// Rebuilds the folder, and drops its signing floor and its digest of the validator file. `progress`
    /// is told how many segments have been read, and how many there are.
    pub fn run(mut self, mut progress: impl FnMut(usize, usize)) -> Result<RecoveryReport> {
        let (shared, end) = (self.reader.shared.clone(), self.segments.end);
        let folder = &shared.folder;
        let local = folder.numbers::<u32>(SEGMENTS)?;
        self.check_archive(&local)?;
        for dir in [SEGMENTS, INDEX] {
            opening::create_dirs(&*folder.disk, &folder.path.join(dir))?;
        }
        let synced = self.head.synced.max(Position { segment: end - 1, offset: 0 });
        self.set_head(Head { synced, checkpointed: 0, is_recovering: true })?;
        let mut allowed_forks = 0;
        for (done, number) in self.segments.clone().enumerate() {
            progress(done, self.segments.len());
            self.replay(number, local.binary_search(&number).is_ok())?;
            allowed_forks += FORKS_PER_SEGMENT;
            if shared.state.lock().forks.len() <= allowed_forks {
                allowed_forks = 0;
                self.checkpoint(number + 1)?;
            }
        }
        progress(self.segments.len(), self.segments.len());
        let lost = self.absent_epochs.range(self.reader.epochs_kept_from()..);
        shared.state.lock().lost.extend(lost.map(|(_, &number)| number));
        let end = self.account_for_absent(&local)?;
        segment::create(folder, end, Tag::NONE)?;
        // The seal has freed the reserve. Without this part of it, a full disk could never be emptied.
        let reserve = Reserve::default().left_by(Rank::Freeing, &shared.state.lock());
        let synced = Position::first_of(end);
        let allocate = |file: &dyn DiskFile| {
            file.allocate(synced.range(reserve as usize)).and_then(|()| file.sync())
        };
        folder.with(Name::Segment(end), Access::Update, allocate)?;
        self.checkpoint(end)?;
        self.set_head(Head { synced, checkpointed: end, is_recovering: false })?;
        let (root, state) = (self.reader.root(), shared.state.lock());
        let incomplete = state.lost.iter().map(|&it| folder.path_of(Name::Segment(it))).collect();
        Ok(RecoveryReport { root, forks: state.forks.len(), incomplete })
    }

    fn folder(&self) -> &Folder {
        &self.reader.shared.folder
    }

    fn checkpoint(&self, segment: u32) -> Result<()> {
        let mut state = self.reader.shared.state.lock();
        let instructions = Arc::make_mut(&mut state.instructions);
        (instructions.signing_floor, instructions.file_digest) = (None, None);
        state.seal(segment);
        drop(state);
        self.keeper.write_checkpoint()
    }

    fn set_head(&self, head: Head) -> Result<()> {
        // A head that was found stays in place, since it alone may show that the log's end is lost.
        if self.head != Head::default() {
            return head.save(self.folder());
        }
        head.create(self.folder())?;
        self.folder().sync_name(Name::Head)
    }

    /// Segments that have moved must not be taken for lost because no archive was given.
    fn check_archive(&self, local: &[u32]) -> Result<()> {
        let (folder, first) = (self.folder(), self.segments.start);
        if self.reader.source.reaches_archive() || local.contains(&first) {
            return Ok(());
        }
        let frames = local
            .iter()
            .rev()
            .flat_map(|&it| Frames::new(folder, folder, it).map_while(Result::ok));
        let records = Checkpoint::load(folder).into_iter().map(|checkpoint| checkpoint.records);
        let mut records = records.chain(frames.map(|frame| frame.records)).flatten();
        match records.any(|record| matches!(record, Record::Archived(it) if it.before > first)) {
            true => Err(Error::NoArchive),
            false => Ok(()),
        }
    }

    /// Applies every whole frame of a segment, and seals it if it is in the folder and has no seal.
    fn replay(&mut self, number: u32, is_local: bool) -> Result<()> {
        let Reader { shared, source } = self.reader.clone();
        let (folder, mut has_lost) = (&shared.folder, false);
        let ahead = ReadAhead::new(&*source);
        let source = BadSectorsAsZeros { source: &ahead, folder };
        let (mut end, mut tail) = (Cursor::first_of(number), Vec::<Frame>::new());
        for frame in Frames::new(folder, &source, number) {
            let mut frame = frame?;
            frame.load_epochs(folder, &source)?;
            tail.extract_if(.., |it| it.at.offset < frame.shape.synced)
                .try_for_each(|it| self.apply_all(&it))?;
            has_lost |= !frame.follows(end);
            end = end.past(frame.shape);
            tail.push(frame);
            if tail.last().is_some_and(Frame::seals) {
                break;
            }
        }
        let confirmed = self.head.synced;
        let ends_log = is_local && number + 1 == self.segments.end;
        if ends_log {
            end = cut_at_torn_epoch(&mut tail, confirmed).unwrap_or(end);
        }
        tail.iter().try_for_each(|frame| self.apply_all(frame))?;
        let is_sealed = tail.last().is_some_and(Frame::seals);
        has_lost |= !is_sealed && (end.at < confirmed || number + 1 < self.segments.end);
        let lost = has_lost.then_some(number);
        shared.state.lock().lost.extend(lost);
        if !is_local || is_sealed && !ends_log {
            return Ok(());
        }
        opening::save_tail(folder, &tail)?;
        let torn =
            Vec::from_iter(tail.iter().flat_map(|it| it.torn_blocks(folder)).map(Record::Torn));
        torn.iter().for_each(|record| shared.state.lock().apply(end.at, record.clone()));
        let records = torn.into_iter().chain(lost.map(Record::Lost));
        if is_sealed { Ok(()) } else { seal(folder, end, records) }
    }

    fn apply_all(&mut self, frame: &Frame) -> Result<()> {
        frame.records.iter().try_for_each(|record| self.apply(frame.at, record.clone()))
    }

    /// Applies a record, although earlier ones on which it rests may have been lost.
    fn apply(&mut self, frame: Position, record: Record) -> Result<()> {
        let record = match record {
            Record::Mended(it) if self.reader.link(it.info.block)?.is_none() => Record::Block(it),
            Record::Fork(it) if self.reader.link(it.link.info.block)?.is_some() => return Ok(()),
            record => record,
        };
        let mut state = self.reader.shared.state.lock();
        match record {
            Record::Root(block) => {
                let path = path_to(&state, block).unwrap_or_default();
                path.into_iter().rev().for_each(|block| state.apply(frame, Record::Root(block)));
            }
            Record::Start(block) if state.ends[block.slot].root.is_some() => {}
            Record::Extend(first) => {
                while let Some(parent) = state.ends[first.slot].start.and_then(|it| it.parent)
                    && parent.slot >= first.slot
                    && state.forks.contains_key(&parent)
                {
                    state.apply(frame, Record::Extend(parent));
                }
            }
            Record::Epoch(epoch) if epoch.spec.is_none() => {
                self.absent_epochs.insert(epoch.first_slot, frame.segment);
            }
            Record::Epoch(ref epoch) => {
                self.absent_epochs.remove(&epoch.first_slot);
                state.apply(frame, record);
            }
            Record::Seal(_) => {}
            record => state.apply(frame, record),
        }
        Ok(())
    }

    /// Counts the first absent segments as moved if the archive has them, and puts an empty segment in the
    /// place of any other. A rooted block of such a one is found damaged, and is fetched again. Returns the
    /// segment in which the log goes on.
    fn account_for_absent(&mut self, local: &[u32]) -> Result<u32> {
        let Reader { shared, source } = self.reader.clone();
        let unmoved = shared.state.lock().archived.before..self.segments.end;
        let absent = Vec::from_iter(unmoved.filter(|it| local.binary_search(it).is_err()));
        if absent.is_empty() {
            return Ok(self.segments.end);
        }
        let mut lost = Vec::new();
        for &number in &absent {
            let is_next = number == shared.state.lock().archived.before;
            if is_next && !source.read_at(number, 0..PAGE as u64)?.is_empty() {
                shared.state.lock().archived.before += 1;
            } else {
                lost.push(number);
            }
        }
        shared.state.lock().lost.extend(&lost);
        // This comes first, since a run that is interrupted is repeated only while the segments are absent.
        let end = restate(&self.reader, &absent, self.segments.end)?;
        self.checkpoint(end)?;
        for number in lost {
            seal(&shared.folder, Cursor::first_of(number), [Record::Lost(number)])?;
        }
        Ok(end)
    }
}

/// The forks that lead from `block` back to the root, or to the start that the node was told, if all are held.
/// If not, they stay forks, and the node roots them again once it has fetched the rest.
fn path_to(state: &State, block: BlockRef) -> Option<Vec<BlockRef>> {
    let root = state.ends[block.slot].root;
    let (mut path, mut next) = (Vec::new(), Some(block));
    while next != root {
        let info = state.forks.get(&next?)?.link.info;
        path.push(info.block);
        next = info
            .parent
            .filter(|_| root.is_some() || !state.instructions.starts.contains(&info.block));
    }
    Some(path)
}

/// A source in which a page that stays unreadable on a working drive is lost, and no reason to stop.
#[derive(Debug)]
struct BadSectorsAsZeros<'a> {
    source: &'a dyn Source,
    folder: &'a Folder,
}

impl Source for BadSectorsAsZeros<'_> {
    fn read_at(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        match self.source.read_at(segment, range.clone()) {
            Err(Error::Io { .. }) if range.end - range.start == PAGE as u64 => {
                self.folder.check_drive()?;
                // A file that cannot even be opened has no bad sector.
                self.folder.with(Name::Segment(segment), Access::Read, |_| Ok(()))?;
                Ok(self.source.read_at(segment, range).unwrap_or(Bytes::from_static(&[0; PAGE])))
            }
            read => read,
        }
    }
}
