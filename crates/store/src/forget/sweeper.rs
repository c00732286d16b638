//! Giving back the space of forgotten blocks, a little at a time and beside the writer.
//!
//! A segment goes once a checkpoint covers it and no kept block needs it. What else it says is first written to the log
//! again, in one frame with the record that it is gone, and only then is its file removed. Segments go in any order,
//! so the root of a lane that has stopped holds back no other. In those that stay, the forgotten blocks become holes.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_shred::{Lane, Slot};
use parking_lot::Mutex;

use crate::error::Result;
use crate::forget::pins::{self, BLOCKS_PER_STEP, Pins};
use crate::forget::records::{self, Remains};
use crate::format::folder::{Name, SEGMENTS};
use crate::format::forgotten::Forgotten;
use crate::io::buffer::PAGE;
use crate::read::lookup::Want;
use crate::read::reader::Reader;
use crate::write::fullness::Fullness;
use crate::write::runs::Sieve;
use crate::write::store::WriterLoan;

/// So many segments share a commit, unless they have more bytes to repeat. Live blocks wait for that commit.
const SEGMENTS_PER_STEP: usize = 16;
const BYTES_PER_STEP: usize = 256 << 10;

/// Only a checkpoint frees the index. So the last segment is sealed early once so many others have gone in one go.
const SEAL_AFTER: usize = 4;

pub struct Sweeper {
    reader: Reader,
    writer: WriterLoan,
    fullness: Arc<Mutex<Fullness>>,
    /// `None` until something is forgotten.
    pins: Option<Pins>,
    /// The first segment that this round has yet to look at, and how many it has removed.
    next: u32,
    removed: usize,
    /// What was forgotten when the round began, and the segments that the checkpoint covered. `None` after a failure.
    round: Option<(Vec<Slot>, u32)>,
    /// Whether a crash or a failure may have left the file of a segment that is gone.
    may_have_leftovers: bool,
    is_busy: bool,
}

impl Sweeper {
    pub fn new(reader: Reader, writer: WriterLoan, fullness: Arc<Mutex<Fullness>>) -> Self {
        let (pins, next, removed, round, is_busy) = Default::default();
        let may_have_leftovers = true;
        Self { reader, writer, fullness, pins, next, removed, round, may_have_leftovers, is_busy }
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// Does a bounded part of what is due, if anything is. If the checkpoint `lacks_room`, that is due too.
    pub fn step(&mut self, lacks_room: bool) -> Option<Result<()>> {
        let (slots, reader) =
            (Some(self.reader.kept_from()).filter(|it| !it.is_empty())?, &self.reader);
        self.pins.get_or_insert_with(|| Pins::new(reader)).add_new_claims(reader);
        let now = Some((slots, reader.shared.head.lock().checkpointed));
        if !self.is_busy {
            (self.round != now || lacks_room || self.is_starved()).then_some(())?;
            (self.round, self.next) = (now, 0);
        }
        let removal = self.remove_segments();
        // Holes need no room, so they may be what lets the next removal have its commit.
        let holes = if matches!(removal, Ok(true)) { Ok(true) } else { self.free_blocks() };
        self.is_busy = [&removal, &holes].iter().any(|it| matches!(it, Ok(true)));
        if !self.is_busy {
            self.end_round(lacks_room);
        }
        Some(removal.and(holes).map(drop).inspect_err(|_| self.round = None))
    }

    fn end_round(&mut self, lacks_room: bool) {
        // A failure only puts off the return of some space.
        match std::mem::take(&mut self.removed) {
            SEAL_AFTER.. => _ = self.writer.with(|it| it.lock().seal()),
            // The segments that could go may be waiting for that checkpoint.
            0 if lacks_room && self.reader.shared.state.lock().due.is_some() => {
                _ = self.writer.with(|it| it.lock().log.tidy_with_reserve())
            }
            0 if self.is_starved() => {
                if let Some(Ok(())) = self.writer.with(|it| it.lock().seal()) {
                    self.fullness.lock().note_freed();
                }
            }
            _ => {}
        }
    }

    /// Whether a write waits for the space of the last segment, and that has a forgotten block. One that has taken much of
    /// the reserve counts too, or the root's block would keep all of that from coming back.
    fn is_starved(&self) -> bool {
        let (reader, end) = (&self.reader, self.reader.shared.head.lock().synced);
        let has_forgotten = |(lane, kept_from): (Lane, Slot)| {
            let last = Slot(kept_from.0.checked_sub(1)?);
            let link = reader.indexed_links(lane, Slot(0), last, Want::Last(1)).ok()?.pop()?;
            (link.frame.segment == end.segment).then_some(())
        };
        let must_seal = self.fullness.lock().must_seal(end.offset.into());
        must_seal
            && (u64::from(end.offset) >= self.fullness.lock().largest_segment()
                || reader.lanes().iter().zip(reader.kept_from()).find_map(has_forgotten).is_some())
    }

    /// Returns whether there may be more to remove.
    fn remove_segments(&mut self) -> Result<bool> {
        self.remove_leftovers()?;
        let (reader, pins) = (&self.reader, self.pins.as_mut().expect("a step makes them"));
        if !pins.is_surveyed() {
            return pins.survey(reader).map(|()| true);
        }
        let covered = reader.shared.head.lock().checkpointed;
        let forgotten = reader.shared.state.lock().forgotten.clone();
        let sieve = Sieve::new(forgotten, &reader.shared);
        let unneeded = sieve.forgotten.segments_left(covered).filter(|&it| it >= self.next);
        let unneeded = unneeded.filter(|&it| !pins.has(it, &sieve.forgotten));
        let (mut ripe, mut failure) = (Vec::<Remains>::new(), None);
        let segments = Vec::from_iter(unneeded.take(SEGMENTS_PER_STEP));
        for &segment in &segments {
            self.next = segment + 1;
            match Remains::read(reader, &sieve, segment) {
                // It is looked at again once all that is kept now has been forgotten.
                Ok(remains) if remains.is_most_of_segment() => {
                    reader.root().into_iter().for_each(|root| pins.add(segment, root.slot))
                }
                Ok(remains) if remains.blocks.is_empty() => ripe.push(remains),
                Ok(remains) => remains.blocks.iter().for_each(|&slot| pins.add(segment, slot)),
                Err(error) => failure = Some(error),
            }
            if ripe.iter().map(|it| it.bytes).sum::<usize>() >= BYTES_PER_STEP {
                break;
            }
        }
        if let Err(error) = self.remove(ripe.iter().collect(), &sieve.forgotten) {
            // A full disk may still have room for what one of them needs repeated.
            let singly = ripe.iter().filter(|_| error.is_full_disk() && ripe.len() > 1);
            singly.for_each(|one| _ = self.remove(vec![one], &sieve.forgotten));
            failure = Some(error);
        }
        failure.map_or(Ok(!segments.is_empty()), Err)
    }

    /// Removes those of these segments that nothing has come to need.
    fn remove(&mut self, mut ripe: Vec<&Remains>, forgotten: &Forgotten) -> Result<()> {
        let (reader, pins) = (&self.reader, self.pins.as_mut().expect("a step makes them"));
        if ripe.is_empty() {
            return Ok(());
        }
        let recorded = self.writer.with(|writer| {
            let mut writer = writer.lock();
            pins.add_new_claims(reader);
            let loose = reader.shared.loose.lock();
            let with_loose = BTreeSet::from_iter(loose.values().map(|it| it.stored.at.segment));
            drop(loose);
            ripe.retain(|it| !pins.has(it.segment, forgotten) && !with_loose.contains(&it.segment));
            let (epochs, records) = records::to_remove(reader, &ripe)?;
            if ripe.is_empty() { Ok(()) } else { writer.append_after(&epochs, records) }
        });
        let Some(()) = recorded.transpose()? else { return Ok(()) };
        ripe.iter().for_each(|it| pins.remove(it.segment));
        self.removed += ripe.len();
        if !ripe.is_empty() {
            self.fullness.lock().note_freed();
        }
        let mut names = ripe.iter().map(|it| Name::Segment(it.segment));
        let removed = names.try_for_each(|name| reader.shared.folder.remove(name));
        removed.inspect_err(|_| self.may_have_leftovers = true)
    }

    fn remove_leftovers(&mut self) -> Result<()> {
        if self.may_have_leftovers {
            let (folder, state) = (&self.reader.shared.folder, &self.reader.shared.state);
            let mut files = folder.numbers(SEGMENTS)?;
            files.retain(|&number| state.lock().forgotten.has_segment(number));
            files.into_iter().try_for_each(|number| folder.remove(Name::Segment(number)))?;
            self.may_have_leftovers = false;
        }
        Ok(())
    }

    /// Has the keeper make holes of the next forgotten blocks whose segments stay. Returns whether there may be more.
    fn free_blocks(&self) -> Result<bool> {
        let (reader, shared) = (&self.reader, &self.reader.shared);
        let (forgotten, mut has_more) = (shared.state.lock().forgotten.clone(), false);
        for (lane, kept_from) in reader.lanes().iter().zip(forgotten.slots()) {
            let Some(last) = kept_from.0.checked_sub(1).map(Slot) else { continue };
            let first = shared.state.lock().freed_before.get(&lane).copied().unwrap_or_default();
            let mut links =
                reader.indexed_links(lane, first, last, Want::First(BLOCKS_PER_STEP))?;
            let reached = links.get(BLOCKS_PER_STEP - 1).map(|it| it.info.block.slot.next());
            has_more |= reached.is_some();
            links.retain(|link| {
                link.info.len as usize >= PAGE && !forgotten.has_segment(link.frame.segment)
            });
            let manifests = pins::manifests(&shared.folder, &links);
            let mut state = shared.state.lock();
            // A failure is not tried again, since the space comes back with the segment too.
            state.freed_before.insert(lane, reached.unwrap_or(kept_from));
            for manifest in manifests? {
                state.unclaimed.extend(manifest.sets.iter().filter_map(|it| it.extent()));
            }
        }
        Ok(has_more)
    }
}
