//! Reading a folder at a start: its checkpoint, and then the log from there on. This changes nothing.
//!
//! The head and every record page say how far the log had been synced. What lies beyond the furthest
//! of those marks is the *tail*. A crash may have torn the tail, so there the log ends at the first
//! frame that is not whole. A frame that is missing before the tail was durable, and the folder is refused.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_shred::PublicKey;
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::format::checkpoint::Checkpoint;
use crate::format::codec::Codec;
use crate::format::entry::{ALL_SLOTS, LOST_RUNS, Table};
use crate::format::epoch::StoredEpoch;
use crate::format::fold::Unfolder;
use crate::format::folder::{Folder, INDEX, Name, SEGMENTS};
use crate::format::frame::{Cursor, Found, Shape};
use crate::format::head::Head;
use crate::format::record::Record;
use crate::format::segment::{Position, Source};
use crate::io::buffer::HUGE_PAGE;
use crate::read::lookup::Want;
use crate::read::shared::Shared;
use crate::state::State;

pub struct Replayed {
    pub shared: Arc<Shared>,
    /// Where the log ends.
    pub end: Cursor,
    /// Where each sealed segment after the checkpoint ends.
    pub sealed: Vec<Position>,
    /// The frames of the tail. They count, though they may not be durable yet.
    pub tail: Vec<Frame>,
}

impl Replayed {
    pub fn read(folder: Folder) -> Result<Self> {
        // A running node changes nothing in a way that these, read in this order, would not allow.
        let mut head = Head::load(&folder)?;
        if head.is_recovering {
            return Err(folder.needs_recovery(Name::Head));
        }
        let checkpoint = Checkpoint::load(&folder)?;
        let (segment, mut state) =
            (checkpoint.segment, State::at(checkpoint, folder.identity.lanes));
        head.checkpointed = head.checkpointed.min(segment);
        if head.checkpointed < segment {
            // Nothing shows that this checkpoint is durable, so its segments can move only once it is written again.
            state.seal(segment);
        }

        let (mut end, mut tail) = (Cursor::first_of(segment), Vec::<Frame>::new());
        let (source, mut synced) = (ReadAhead::new(&folder), head.synced);
        let (mut frames, mut sealed) = (Frames::new(&folder, &source, segment), Vec::new());
        while let Some(mut frame) = frames.next().transpose()? {
            synced = synced.max(frames.synced);
            tail.extract_if(.., |it| it.at < synced).for_each(|it| it.apply_to(&mut state));
            if frame.follows(end) {
                frame.load_epochs(&folder, &source)?;
                end = end.past(frame.shape);
                if frame.seals() {
                    sealed.push(end.at);
                    end = Cursor::first_of(end.at.segment + 1);
                    frames = Frames::new(&folder, &source, end.at.segment);
                }
                tail.push(frame);
            }
        }
        synced = synced.max(frames.synced);
        if let Some(cut) = cut_at_torn_epoch(&mut tail, synced) {
            end = cut;
            sealed.retain(|it| it.segment < end.at.segment);
        }
        tail.iter().for_each(|frame| frame.apply_to(&mut state));
        tail.retain(|frame| frame.at >= synced);
        check_files(&folder, &state, end.at.segment)?;
        let goes_on = end.at < synced || has_later_frames(&folder, end.at.segment)?;
        // A reader that does not lock the folder may have been overtaken by a running node.
        if end.at < head.synced || goes_on && Head::load(&folder)?.synced == head.synced {
            return Err(folder.needs_recovery(Name::Segment(end.at.segment)));
        }
        if let Some(lost) = state.epochs.values().find(|it| it.spec.is_none()) {
            return Err(folder.needs_recovery(Name::Segment(lost.pages.start.segment)));
        }

        let shared = Shared::new(folder, state, head);
        let accused = shared.entries(Table::Accused.keys(ALL_SLOTS), Want::ALL)?;
        shared
            .state
            .lock()
            .proofs
            .extend(accused.iter().map(|(it, _)| (it.slot, PublicKey(it.id))));
        let runs = shared.entries(Table::Segments.keys(LOST_RUNS..=LOST_RUNS), Want::ALL);
        for (first, last) in runs.iter().flatten().filter_map(|it| <(u32, u32)>::decode(&it.1)) {
            shared.state.lock().lost.extend(first..=last);
        }
        Ok(Self { shared, end, sealed, tail })
    }
}

/// Fails unless the folder has every file that the state counts on, up to segment `last`.
fn check_files(folder: &Folder, state: &State, last: u32) -> Result<()> {
    let (segments, runs) = (folder.numbers::<u32>(SEGMENTS)?, folder.numbers::<u64>(INDEX)?);
    let mut needed = state.forgotten.segments_left(last + 1).filter(|&it| state.is_local(it));
    let lost_segment = needed.find(|it| segments.binary_search(it).is_err());
    let lost_run = state.index.runs.iter().find(|run| runs.binary_search(&run.number).is_err());
    let lost = lost_segment.map(Name::Segment).or(lost_run.map(|run| run.name()));
    lost.map_or(Ok(()), |lost| Err(folder.needs_recovery(lost)))
}

/// The segment after the last is made ahead of time, and is empty until the last is sealed.
fn has_later_frames(folder: &Folder, last: u32) -> Result<bool> {
    Ok(folder.numbers::<u32>(SEGMENTS)?.last() > Some(&(last + 1))
        || Frames::new(folder, folder, last + 1).next().transpose()?.is_some())
}

/// Ends the log before the first frame from `synced` on that lacks an epoch's page, and says where that is.
pub fn cut_at_torn_epoch(tail: &mut Vec<Frame>, synced: Position) -> Option<Cursor> {
    let is_torn = |it: &Frame| it.at >= synced && it.epochs().any(|it| it.spec.is_none());
    let torn = tail.iter().position(is_torn)?;
    Some(tail.split_off(torn)[0].start())
}

/// A whole frame.
pub struct Frame {
    pub at: Position,
    pub shape: Shape,
    pub records: Vec<Record>,
}

impl Frame {
    pub fn follows(&self, end: Cursor) -> bool {
        end == self.start()
    }

    pub fn seals(&self) -> bool {
        matches!(self.records.last(), Some(Record::Seal(_)))
    }

    fn start(&self) -> Cursor {
        Cursor { at: self.at, stamp: self.shape.previous }
    }

    fn apply_to(&self, state: &mut State) {
        self.records.iter().for_each(|record| state.apply(self.at, record.clone()));
    }

    pub fn load_epochs(&mut self, folder: &Folder, source: &dyn Source) -> Result<()> {
        self.records.iter_mut().try_for_each(|record| match record {
            Record::Epoch(epoch) => epoch.load(source, &folder.key(Name::Segment(self.at.segment))),
            _ => Ok(()),
        })
    }

    pub fn epochs(&self) -> impl Iterator<Item = &StoredEpoch> {
        self.records.iter().filter_map(Record::epoch)
    }
}

/// The whole frames of one segment, in order, whatever gaps lie between them. Stop at an error.
pub struct Frames<'a> {
    folder: &'a Folder,
    source: &'a dyn Source,
    /// Where the next frame may begin.
    pub at: Position,
    /// How far any page so far has said that the log was synced.
    pub synced: Position,
    unfolder: Unfolder,
}

impl<'a> Frames<'a> {
    pub fn new(folder: &'a Folder, source: &'a dyn Source, segment: u32) -> Self {
        let (synced, unfolder) = Default::default();
        Self { folder, source, at: Position::first_of(segment), synced, unfolder }
    }

    fn step(&mut self, next: u32, synced: u32) {
        self.synced = self.synced.max(Position { offset: synced, ..self.at });
        self.at.offset = next;
    }
}

impl Iterator for Frames<'_> {
    type Item = Result<Frame>;

    fn next(&mut self) -> Option<Result<Frame>> {
        let name = Name::Segment(self.at.segment);
        loop {
            let at = self.at;
            match self.unfolder.read(self.source, &self.folder.key(name), at) {
                Ok(Found::Frame(shape, records)) => {
                    self.step(shape.end(), shape.synced);
                    let frame =
                        Record::decode_all(&records).map(|records| Frame { at, shape, records });
                    return Some(
                        frame.ok_or_else(|| Error::UnknownRecord(self.folder.path_of(name))),
                    );
                }
                Ok(Found::Gap { next, synced }) => self.step(next, synced),
                Ok(Found::End) => return None,
                Err(error) => return Some(Err(error)),
            }
        }
    }
}

/// A source for reading many small frames in order, which one at a time would take far longer.
#[derive(Debug)]
pub struct ReadAhead<'a> {
    source: &'a dyn Source,
    len: u64,
    window: Mutex<Option<Window>>,
}

/// The segment, the range and the bytes of the last read. There are no bytes if it failed.
type Window = (u32, Range<u64>, Option<Bytes>);

impl<'a> ReadAhead<'a> {
    pub fn new(source: &'a dyn Source) -> Self {
        Self::by(source, HUGE_PAGE)
    }

    pub fn by(source: &'a dyn Source, len: usize) -> Self {
        Self { source, len: len as u64, window: Mutex::default() }
    }
}

impl Source for ReadAhead<'_> {
    fn read_at(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        let mut window = self.window.lock();
        window.take_if(|it| it.0 != segment || range.start < it.1.start || it.1.end < range.end);
        let ahead = range.start..range.end.max(range.start + self.len);
        let read = || (segment, ahead.clone(), self.source.read_at(segment, ahead).ok());
        match window.get_or_insert_with(read) {
            (_, Range { start, .. }, Some(bytes)) => {
                let within = |offset: u64| ((offset - *start) as usize).min(bytes.len());
                Ok(bytes.slice(within(range.start)..within(range.end)))
            }
            (.., None) => self.source.read_at(segment, range),
        }
    }
}
