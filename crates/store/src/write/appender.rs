//! Appending frames to the log's last segment.
//!
//! A frame goes only where the segment has zeros. So when a write or a sync fails, all that followed
//! the last good sync is given up, and is durably erased before anything else is written.

use std::io::{self, ErrorKind};
use std::ops::Range;

use crate::error::{At, Error, Result};
use crate::format::fold::REACH;
use crate::format::folder::{Folder, Name};
use crate::format::frame::{self, Cursor, Shape};
use crate::format::record::Folded;
use crate::format::segment::Position;
use crate::io::buffer::{Buffer, HUGE_PAGE, PAGE};
use crate::io::disk::{Access, DiskFile};
use crate::write::ahead::Ahead;
use crate::write::behind::Behind;

/// A set of this size begins at a page, so that nearly all its space can be given back.
const ALIGNED_SET_BYTES: usize = 4 * PAGE;

/// A frame with at most so many bytes of records is worth folding.
const SMALL_FRAME_BYTES: usize = PAGE / 2;

/// More than a fold adds to each frame's records, and than a seal takes.
const FOLD_OVERHEAD: usize = 64;

/// So many small frames are folded at once, unless their segment or their reach ends first.
const FRAMES_PER_FOLD: usize = 16;

/// The small frames that wait before a set this long are not folded. They take little beside it, and a hole
/// between every two blocks slows the file system.
const LARGE_SET_BYTES: usize = 16 * PAGE;

/// A frame that is worth folding.
struct SmallFrame {
    copy: Folded,
    /// The least length that the segment has had since. A program that copies a running node's folder reads no further
    /// than the length that it first saw, and may find holes by then. So the frame is folded only within this.
    least_length: u64,
}

pub struct Appender {
    folder: Folder,
    /// Why nothing may be written during this batch.
    pub refusal: Option<Error>,
    /// The segment, while a batch of writes is being applied.
    file: Option<Box<dyn DiskFile>>,
    /// The end of what has been written.
    end: Cursor,
    /// The end of what is durable.
    synced: Cursor,
    /// The offset up to which the segment has its space.
    allocated: u64,
    /// Whether it may have space beyond that.
    may_have_more: bool,
    pub ahead: Ahead,
    pub behind: Behind,
    /// The offset up to which the segment may have something else than zeros after `end`.
    dirty: u64,
    /// The last frame of a commit that has failed, until its record pages have been erased.
    unconfirmed: Option<Shape>,
    /// The next frame so far: a blank page and the bytes of its sets; and its records.
    data: Buffer,
    records: Vec<u8>,
    /// The records that claim sets, which wait for the last frame of their commit.
    claims: Vec<u8>,
    /// The small frames that this process has written to the segment, and has not folded.
    small: Vec<SmallFrame>,
    /// Whether others are folded into the next frame, which therefore stays as it is.
    has_folds: bool,
}

impl Appender {
    /// Goes on from a durable `end`, in a segment that has zeros from offset `dirty` on.
    pub fn new(folder: Folder, end: Cursor, dirty: u64) -> Self {
        let mut data = Buffer::default();
        data.resize(PAGE);
        Self {
            behind: Behind::new(folder.clone()),
            folder,
            refusal: None,
            file: None,
            end,
            synced: end,
            allocated: end.at.offset.into(),
            may_have_more: true,
            ahead: Ahead::default(),
            dirty,
            unconfirmed: None,
            data,
            records: Vec::new(),
            claims: Vec::new(),
            small: Vec::new(),
            has_folds: false,
        }
    }

    /// Where the next frame begins.
    pub fn end(&self) -> Position {
        self.end.at
    }

    pub fn synced(&self) -> Position {
        self.synced.at
    }

    /// Whether anything after the end has yet to be erased.
    pub fn has_torn_end(&self) -> bool {
        self.dirty > self.end.at.offset.into()
    }

    /// The bytes of sets and records that wait for the next frame.
    pub fn unwritten(&self) -> usize {
        self.data.len() - PAGE + self.records.len()
    }

    /// The bytes of the records that have not been written.
    pub fn record_bytes(&self) -> usize {
        self.records.len() + self.claims.len()
    }

    /// The offset at which the next frame would end, with so many more bytes of sets and of records.
    pub fn end_with(&self, data: usize, records: usize) -> u64 {
        let data = self.place_for(data) - PAGE + data;
        self.end.at.range(frame::size(data, self.record_bytes() + records)).end
    }

    /// The space that the segment is known to have after the next frame.
    pub fn room(&self) -> u64 {
        self.allocated.saturating_sub(self.end_with(0, 0))
    }

    fn place_for(&self, len: usize) -> usize {
        self.data.len().next_multiple_of(if len >= ALIGNED_SET_BYTES { PAGE } else { 1 })
    }

    /// Fails unless the segment can be written up to offset `end`, and gives up nothing if it does.
    pub fn allocate(&mut self, end: u64) -> Result<()> {
        self.erase()?;
        let ahead = self.ahead.to_allocate(self.end_with(0, 0) - u64::from(self.synced.at.offset));
        if end > self.allocated && ahead > 0 && self.grow_to(end + ahead).is_ok() {
            return Ok(());
        }
        self.grow_to(end).or_else(|error| match error.is_full_disk() && self.find_space() {
            true => self.grow_to(end),
            false => Err(error),
        })
    }

    /// How many bytes the disk must give for the segment to reach offset `end`. It may have had them before a start.
    pub fn lacks(&mut self, end: u64) -> u64 {
        let mut had = self.allocated;
        _ = self.with_file(|file| file.size().map(|size| had = had.max(size)));
        end.saturating_sub(had)
    }

    /// The part of the segment's space that should now be [written ahead](Self::write_ahead), if any.
    pub fn take_due_zeros(&mut self) -> Option<Range<u64>> {
        self.ahead.take_due(self.end.at.offset.into()..self.allocated)
    }

    /// A failure only costs time, since it leaves nothing that could pass for a frame.
    pub fn write_ahead(&mut self, mut zeros: Range<u64>) {
        _ = self.with_file(|file| write_zeros(file, &mut zeros.start, zeros.end));
    }

    /// Allocates as much as the disk gives, up to offset `end`.
    pub fn allocate_towards(&mut self, end: u64) {
        let mut step = end.saturating_sub(self.allocated).next_power_of_two();
        while self.allocated < end && step >= PAGE as u64 {
            _ = self.allocate(end.min(self.allocated + step));
            step /= 2;
        }
    }

    /// Looks for space that the segment had before a start or a failed commit, and says whether there is any. A full XFS
    /// refuses to allocate even that. The length may also be a hole, in a restored copy, so only a write can tell.
    fn find_space(&mut self) -> bool {
        let (known, mut found) = (self.allocated, self.allocated);
        if std::mem::take(&mut self.may_have_more) {
            let written = self.with_file(|file| {
                let end = file.size()? / PAGE as u64 * PAGE as u64;
                write_zeros(file, &mut found, end)
            });
            self.may_have_more = written.is_err();
        }
        self.allocated = found;
        found > known
    }

    fn grow_to(&mut self, end: u64) -> Result<()> {
        let more = self.allocated..end.next_multiple_of(PAGE as u64);
        self.with_file(|file| match u32::try_from(more.end) {
            Ok(_) if more.is_empty() => Ok(()),
            Ok(_) => file.allocate(more.clone()),
            Err(_) => Err(ErrorKind::FileTooLarge.into()),
        })?;
        self.allocated = self.allocated.max(more.end);
        Ok(())
    }

    /// Gives back the space from offset `end` on, which is beyond the next frame.
    pub fn shrink_to(&mut self, end: u64) -> Result<()> {
        self.allocated = self.allocated.min(end);
        self.small.iter_mut().for_each(|it| it.least_length = it.least_length.min(end));
        self.with_file(|file| if file.size()? > end { file.truncate(end) } else { Ok(()) })
    }

    /// How many zeros must go before a set, so that no page of it passes for a record page. Only bytes that were made
    /// for that need any. What passes at a place does so at two offsets at most, so a free place is always found.
    pub fn padding_for(&self, bytes: &[u8]) -> usize {
        let misleads =
            |&place: &usize| frame::would_mislead(self.end.at.offset, &self.data, place, bytes);
        (self.place_for(bytes.len())..).take_while(misleads).count()
    }

    /// Adds the bytes of a set to the next frame, after its [padding](Self::padding_for), and says where they will be.
    pub fn push_data(&mut self, padding: usize, bytes: &[u8]) -> Position {
        if bytes.len() >= LARGE_SET_BYTES {
            self.small.clear();
        }
        let place = self.place_for(bytes.len()) + padding;
        self.data.resize(place);
        self.data.push(bytes);
        self.end.at.plus(place)
    }

    /// Where [`push_pages`](Self::push_pages) would put its pages.
    pub fn next_page(&self) -> Position {
        self.end.at.plus(self.data.len().next_multiple_of(PAGE))
    }

    /// Adds whole pages to the next frame's data.
    pub fn push_pages(&mut self, pages: &[u8]) {
        self.data.resize(self.data.len().next_multiple_of(PAGE));
        self.data.push(pages);
    }

    pub fn push_records(&mut self, encoded: &[u8]) {
        self.records.extend_from_slice(encoded);
    }

    /// Adds records to the frame that [ends the commit](Self::commit).
    pub fn push_claims(&mut self, encoded: &[u8]) {
        self.claims.extend_from_slice(encoded);
    }

    /// The durable frames that are due to be folded into the next one, which gets so many `more` bytes of other records.
    pub fn take_folds(&mut self, ends_segment: bool, more: usize) -> Vec<Folded> {
        let records = self.small.iter().map(|it| it.copy.records.len() + FOLD_OVERHEAD);
        let (next, end) = (self.end.at.offset, self.end_with(0, more + records.sum::<usize>()));
        self.small.retain(|it| next - it.copy.shape.offset <= REACH && end <= it.least_length);
        let is_far = self.small.first().is_some_and(|it| {
            let distance = next - it.copy.shape.offset;
            distance > REACH / 2 || u64::from(distance) > 2 * (it.least_length - end)
        });
        let is_due = ends_segment || is_far || self.small.len() >= FRAMES_PER_FOLD;
        let goes = |it: &mut SmallFrame| is_due && it.copy.shape.offset < self.synced.at.offset;
        let folds = Vec::from_iter(self.small.extract_if(.., goes).map(|it| it.copy));
        self.has_folds |= !folds.is_empty();
        folds
    }

    /// Writes the next frame. If this fails, [give up](Self::give_up).
    pub fn write(&mut self) -> Result<()> {
        self.write_by(|file, frame, shape| file.write_at(frame, shape.offset.into()))
    }

    /// Begins to write the next frame. If an earlier one has failed, [give up](Self::give_up).
    pub fn begin_write(&mut self) -> Result<()> {
        self.refusal.clone().map_or(Ok(()), Err)?;
        let (at, (frame, _)) = (self.end.at, self.take_frame());
        let (buffer, earlier) = self.behind.begin((at, frame));
        self.data = buffer;
        self.clear();
        earlier
    }

    /// Writes the next frame, and makes everything durable. If this fails, [give up](Self::give_up).
    ///
    /// With `syncs_sets_first`, the frame is not whole until every set is durable.
    pub fn commit(&mut self, syncs_sets_first: bool) -> Result<()> {
        let mut begun = None;
        let written = self.write_by(|file, frame, shape| {
            begun = Some(shape);
            let at = u64::from(shape.offset);
            let sets_end = (shape.data().end - at) as usize;
            if !syncs_sets_first {
                return file.write_at(frame, at);
            }
            // One of several record pages does not make a frame count, so the first can save a write by going with the sets.
            let start = if shape.copies().nth(1).is_some() { 0 } else { PAGE };
            if start < sets_end {
                file.write_at(&frame[start..sets_end], at + start as u64)?;
            }
            file.sync()?;
            if start > 0 {
                file.write_at(&frame[..PAGE], at)?;
            }
            file.write_at(&frame[sets_end..], at + sets_end as u64)
        });
        written.and_then(|()| self.sync()).inspect_err(|_| self.unconfirmed = begun)
    }

    /// Puts the claims after the other records of the next frame, which must end the commit.
    pub fn release_claims(&mut self) {
        self.records.append(&mut self.claims);
    }

    fn write_by(
        &mut self,
        write: impl FnOnce(&dyn DiskFile, &[u8], Shape) -> io::Result<()>,
    ) -> Result<()> {
        self.behind.finish()?;
        let (mut frame, shape) = self.take_frame();
        let written = self.with_file(|file| write(file, &frame, shape));
        frame.note_transfer(frame.len());
        self.data = frame;
        self.clear();
        written
    }

    /// Completes the next frame, and moves the end past it. The caller must put a buffer back.
    fn take_frame(&mut self) -> (Buffer, Shape) {
        let key = self.folder.key(Name::Segment(self.end.at.segment));
        let mut frame = std::mem::take(&mut self.data);
        let shape = frame::finish(&mut frame, &key, &self.records, self.end, self.synced.at.offset);
        self.end = self.end.past(shape);
        if self.records.len() <= SMALL_FRAME_BYTES && !self.has_folds {
            let copy = Folded { shape, records: self.records.clone().into() };
            self.small.push(SmallFrame { copy, least_length: self.allocated });
        }
        (frame, shape)
    }

    /// Makes what has been written durable. If this fails, [give up](Self::give_up).
    pub fn sync(&mut self) -> Result<()> {
        self.with_file(|file| file.sync())?;
        self.ahead.note_commit((self.end.at.offset - self.synced.at.offset).into());
        self.synced = self.end;
        Ok(())
    }

    /// Goes back to the last good sync.
    pub fn give_up(&mut self) {
        // A frame must not land on the zeros that erase it.
        _ = self.behind.finish();
        self.dirty = self.dirty.max(self.end.at.offset.into());
        self.end = self.synced;
        self.small.retain(|it| it.copy.shape.offset < self.end.at.offset);
        // A sync that fails may lose the segment's length too.
        (self.allocated, self.may_have_more) = (self.end.at.offset.into(), true);
        self.clear();
        self.claims.clear();
        // If this fails, the next write tries again.
        let _ = self.erase();
    }

    fn clear(&mut self) {
        self.data.resize(PAGE);
        self.records.clear();
        self.has_folds = false;
    }

    fn erase(&mut self) -> Result<()> {
        // Claims go before their sets do, as they came after them.
        if let Some(shape) = self.unconfirmed {
            let zeros = Buffer::copy_of(&[0; PAGE]);
            self.with_file(|file| {
                shape.copies().flatten().try_for_each(|at| file.write_at(&zeros, at))?;
                file.sync()
            })?;
            self.unconfirmed = None;
        }
        let (mut start, end) = (u64::from(self.end.at.offset), self.dirty);
        if start < end {
            self.with_file(|file| write_zeros(file, &mut start, end).and_then(|()| file.sync()))?;
        }
        self.dirty = 0;
        Ok(())
    }

    /// Leaves a segment whose seal is durable for the next, which has space up to offset `allocated`.
    pub fn move_on(&mut self, allocated: u64) {
        let Position { segment, offset } = self.end.at;
        // A failure only wastes space.
        let _ = self.with_file(|file| file.truncate(offset.into()));
        self.end = Cursor::first_of(segment + 1);
        self.small.clear();
        self.ahead.note_new_segment();
        (self.synced, self.allocated, self.file) = (self.end, allocated, None);
    }

    /// Closes the segment. The next batch opens it by its name, and so fails if it has been removed.
    pub fn close(&mut self) {
        self.file = None;
    }

    fn with_file(&mut self, work: impl FnOnce(&dyn DiskFile) -> io::Result<()>) -> Result<()> {
        self.refusal.clone().map_or(Ok(()), Err)?;
        let path = || self.folder.path_of(Name::Segment(self.end.at.segment));
        let file =
            self.file.take().map_or_else(|| self.folder.disk.open(&path(), Access::Update), Ok);
        file.and_then(|file| work(&**self.file.insert(file)))
            .or_else(|error| Err(error).at(&path()))
    }
}

/// Writes zeros from `offset` to `end`, and moves `offset` past those that have been written.
fn write_zeros(file: &dyn DiskFile, offset: &mut u64, end: u64) -> io::Result<()> {
    let mut zeros = Buffer::default();
    while *offset < end {
        zeros.resize(HUGE_PAGE.min((end - *offset) as usize));
        file.write_at(&zeros, *offset)?;
        *offset += zeros.len() as u64;
    }
    Ok(())
}
