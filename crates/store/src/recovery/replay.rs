//! Reading the log segment by segment, each from wherever it is, and then adding what only other sources know.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_protocol::Dropped;
use kestrel_shred::BlockRef;

use crate::archive::object::{Note, Object};
use crate::error::Result;
use crate::format::checkpoint::Checkpoint;
use crate::format::entry::{Key, Table};
use crate::format::folder::{Folder, SEGMENTS};
use crate::format::frame::Cursor;
use crate::format::record::{Archived, Fork, Link, Record};
use crate::format::segment::{Extent, Position, Source, Tag};
use crate::read::reader::Reader;
use crate::read::replay::{Frame, Frames, ReadAhead, cut_at_torn_epoch};
use crate::recovery::evidence::Evidence;
use crate::recovery::freed::{Freed, is_hole};
use crate::recovery::import::Offer;
use crate::recovery::lineage::Objects;
use crate::recovery::merge::Merger;
use crate::recovery::restate::beside_index;
use crate::recovery::salvage;
use crate::recovery::sources::{self, Local};
use crate::recovery::stock::Plan;
use crate::state::State;
use crate::write::opening::{self, seal};

pub struct Replay<'a> {
    reader: &'a Reader,
    folder: &'a Folder,
    objects: Option<&'a Objects>,
    pub plan: Plan,
    merger: Merger,
    /// The segments that have a file, in order.
    files: Vec<u32>,
    /// The copies of the last [`Dropped::KEPT`] blocks that were dropped, and of earlier ones that were stored again.
    dropped: VecDeque<Link>,
    stored_again: Vec<Link>,
}

/// How a segment ends.
struct Ending {
    end: Cursor,
    /// Its last frames, which may not be durable yet.
    tail: Vec<Frame>,
    is_sealed: bool,
    has_lost: bool,
}

impl<'a> Replay<'a> {
    pub fn new(reader: &'a Reader, objects: Option<&'a Objects>, plan: Plan) -> Result<Self> {
        let (folder, merger) = (&reader.shared.folder, Merger::new(reader.clone()));
        let (files, (dropped, stored_again)) = (folder.numbers(SEGMENTS)?, Default::default());
        let mut replay =
            Self { reader, folder, objects, plan, merger, files, dropped, stored_again };
        _ = objects.map(|it| reader.shared.archive.set(it.link.clone()));
        let archived = reader.shared.state.lock().archived.clone();
        replay.note_move(archived);
        let mut parted = replay.plan.base.records.iter().filter(|it| is_root(it));
        parted.try_for_each(|root| replay.merger.add(root.clone()))?;
        replay.merger.add(Record::Forgotten(replay.plan.forgotten.clone()))?;
        Ok(replay)
    }

    pub fn has_file(&self, number: u32) -> bool {
        self.files.binary_search(&number).is_ok()
    }

    /// About how many records a checkpoint would have that was made now.
    pub fn checkpoint_records(&self) -> usize {
        let state = self.reader.shared.state.lock();
        state.forks.len() + state.lost.len() + self.parted_roots().len()
    }

    /// The blocks that were rooted, and that the chains do not reach.
    pub fn parted_roots(&self) -> &BTreeSet<BlockRef> {
        self.merger.parted_roots()
    }

    /// Notes what has become of a segment that the checkpoint covers.
    pub fn check_covered(&mut self, number: u32) -> Result<()> {
        self.enter_object(number)?;
        let (shared, local) = (&self.reader.shared, Local(self.folder));
        let has_moved = number < shared.state.lock().archived.before;
        let is_lost = if has_moved {
            let lacks = |objects: &Objects| {
                Result::<_>::Ok(shared.object(number)?.is_none_or(|it| !objects.has(it.id)))
            };
            !self.has_file(number) && self.objects.map_or(Ok(false), lacks)?
        } else if !self.has_file(number) {
            true
        } else if local.seal(number)?.and_then(Tag::if_any).is_some() {
            false
        } else {
            // A recovery's seal, which has no tag, may follow a loss.
            let ending = self.read(number, &local, |_, _| Ok(()))?;
            self.close(number, &ending)?;
            ending.has_lost
        };
        shared.state.lock().lost.extend(is_lost.then_some(number));
        Ok(())
    }

    /// Reads the whole object of a segment that has moved, and takes the segment for lost if any byte is wrong.
    pub fn check_object(&self, number: u32) -> Result<()> {
        let shared = &self.reader.shared;
        let is_needless = self.has_file(number) || shared.state.lock().lost.contains(&number);
        if let Some(objects) = self.objects.filter(|_| !is_needless)
            && let Some(object) = shared.object(number)?
            && objects.has_harmed(object.id)?
        {
            shared.state.lock().lost.insert(number);
        }
        Ok(())
    }

    /// Applies every whole frame of a segment, and seals it if it is in the folder and has no seal.
    pub fn replay(&mut self, number: u32) -> Result<()> {
        self.enter_object(number)?;
        let moved =
            self.objects.zip(self.plan.moved.get(&number)).filter(|_| !self.has_file(number));
        let ending = match moved.map(|(objects, object)| objects.open(object.id)) {
            Some(object) => self.read(number, &object, Self::apply_all)?,
            None => self.read(number, &Local(self.folder), Self::apply_all)?,
        };
        if ending.has_lost {
            let mut state = self.reader.shared.state.lock();
            state.lost.insert(number);
            // The lost records may claim any set so far, and may yet come back.
            state.unclaimed.clear();
            drop(state);
            let rooted = self.plan.salvage.rooted_in(self.folder, number)?;
            self.merger.add_rooted(rooted)?;
        }
        if self.has_file(number) { self.close(number, &ending) } else { Ok(()) }
    }

    fn read(
        &mut self,
        number: u32,
        source: &dyn Source,
        apply: fn(&mut Self, &Frame) -> Result<()>,
    ) -> Result<Ending> {
        let (source, mut has_lost) = (ReadAhead::new(source), false);
        let (mut end, mut tail) = (Cursor::first_of(number), Vec::<Frame>::new());
        for frame in Frames::new(self.folder, &source, number) {
            let mut frame = frame?;
            frame.load_epochs(self.folder, &source)?;
            tail.extract_if(.., |it| it.at.offset < frame.shape.synced)
                .try_for_each(|it| apply(self, &it))?;
            has_lost |= !frame.follows(end) || sources::marks_loss(&frame);
            end = end.past(frame.shape);
            tail.push(frame);
            if tail.last().is_some_and(Frame::seals) {
                break;
            }
        }
        let Plan { confirmed, covered, .. } = self.plan;
        let was_sealed = number + 1 < self.plan.end || number < covered;
        if !was_sealed {
            end = cut_at_torn_epoch(&mut tail, confirmed).unwrap_or(end);
        }
        tail.iter().try_for_each(|frame| apply(self, frame))?;
        let is_sealed = tail.last().is_some_and(Frame::seals);
        has_lost |= !is_sealed && (end.at < confirmed || was_sealed || !self.has_file(number));
        Ok(Ending { end, tail, is_sealed, has_lost })
    }

    fn close(&self, number: u32, ending: &Ending) -> Result<()> {
        if ending.is_sealed && number + 1 < self.plan.end {
            return Ok(());
        }
        opening::save_tail(self.folder, &ending.tail)?;
        let records = ending.has_lost.then_some(Record::Lost(number));
        if ending.is_sealed { Ok(()) } else { seal(self.folder, ending.end, records) }
    }

    /// Records that the archive has a segment. A file that is left before it moves again.
    fn enter_object(&mut self, number: u32) -> Result<()> {
        let Some(object) = self.plan.moved.get(&number).filter(|_| !self.has_file(number)) else {
            return Ok(());
        };
        self.merger.add(object.record())?;
        let archived = &mut self.reader.shared.state.lock().archived;
        archived.before = archived.before.max(number + 1);
        Ok(())
    }

    fn apply_all(&mut self, frame: &Frame) -> Result<()> {
        frame.records.iter().try_for_each(|record| self.apply(frame.at, record.clone()))
    }

    fn apply(&mut self, frame: Position, record: Record) -> Result<()> {
        // An object that the archive lacks does not replace one that it has.
        if let Some((objects, named)) = self.objects.zip(Object::from_record(&record))
            && !objects.has(named.id)
            && self.reader.shared.object(named.id.segment)?.is_some_and(|it| objects.has(it.id))
        {
            return Ok(());
        }
        if let Record::Dropped(_, what) = record {
            what.block().map_or(Ok(()), |block| self.note_drop(block))?;
        }
        match record {
            Record::Archived(archived) => self.note_move(archived),
            Record::Entry(key, _) if key.is_of_lost_run() => {}
            Record::Lost(number) => self.check_object(number)?,
            Record::Block(it) | Record::Mended(it)
                if self.is_worse(Link { info: it.info, frame })? => {}
            record => self.merger.apply(frame, record)?,
        }
        Ok(())
    }

    fn note_drop(&mut self, block: BlockRef) -> Result<()> {
        self.dropped.extend(self.reader.shared.state.lock().forks.get(&block).map(|it| it.link));
        for old in self.dropped.drain(..self.dropped.len().saturating_sub(Dropped::KEPT)) {
            self.stored_again.extend(self.reader.link(old.info.block)?.map(|_| old));
        }
        Ok(())
    }

    /// Mends each damaged block from a copy that was dropped before it was stored again. An object keeps such a copy.
    /// Returns the segments of the dropped copies that are now in use, since no record may say that they are held.
    pub fn use_dropped_copies(&mut self) -> Result<BTreeSet<u32>> {
        let mut in_use = BTreeSet::new();
        for &copy in self.stored_again.iter().chain(&self.dropped) {
            let segment = copy.frame.segment;
            if !self.has_file(segment)
                && let Some(held) = self.reader.link(copy.info.block)?
                && (held.frame == copy.frame || !self.is_readable(held)?)
                && self.is_readable(copy)?
            {
                let manifest = self.reader.with_archive().read_manifest(copy)?;
                self.merger.apply(copy.frame, Record::Mended(manifest))?;
                in_use.insert(segment);
            }
        }
        Ok(in_use)
    }

    /// Whether a node could not read this new copy of a block, and can read the one that is held.
    fn is_worse(&self, new: Link) -> Result<bool> {
        let Some(held) = self.reader.link(new.info.block)? else { return Ok(false) };
        Ok(self.is_readable(held)? && !self.is_readable(new)?)
    }

    fn is_readable(&self, link: Link) -> Result<bool> {
        let segment = link.frame.segment;
        if !self.has_file(segment)
            && self.objects.is_none_or(|it| !it.listed.contains_key(&segment))
        {
            return Ok(false);
        }
        sources::is_readable(self.reader, link)
    }

    /// The record of a move may be older than the adoption of the archive, and must not undo that.
    fn note_move(&self, archived: Archived) {
        let mut note = Note::of(&archived);
        if let Some(objects) = self.objects {
            note.last = note.last.filter(|&it| objects.has(it) || Some(it) == objects.note.last);
            note.archive = objects.note.archive;
        }
        let mut state = self.reader.shared.state.lock();
        state.archived = note.archived(archived.before.max(state.archived.before));
    }

    /// Adds what a checkpoint says, once the segments that it covers have been read.
    pub fn add_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<()> {
        let parted = Vec::from_iter(checkpoint.records.iter().filter(|it| is_root(it)).cloned());
        let state = State::at(checkpoint, self.folder.identity.lanes);
        let firsts = || state.ends.values().filter_map(|ends| ends.start);
        // A chain's first block that no record has claimed was in a lost segment. In any of those it reads as damaged.
        let lost = self.reader.shared.state.lock().lost.first().copied().map(Position::first_of);
        let links = firsts().filter_map(|info| Some(Link { info, frame: lost? }));
        links
            .map(|link| Record::Fork(Fork { link, extents: vec![], sets: vec![] }))
            .chain(firsts().flat_map(|it| [Record::Start(it.block), Record::Extend(it.block)]))
            .chain(beside_index(&state))
            .chain(parted)
            .chain(state.index.fresh.iter().map(|(&key, it)| Record::Entry(key, it.clone())))
            .try_for_each(|it| self.apply(Position::default(), it))?;
        self.merger.join_chains();
        Ok(())
    }

    /// Adds the entries of the former index that the log has not given. Returns whether any is a root or evidence.
    pub fn add_salvage(&mut self) -> Result<bool> {
        let last_lost = self.reader.shared.state.lock().lost.last().copied();
        for Extent { start, len } in self.merger.lacking_epochs() {
            // A record that is lost may have replaced or forgotten the epoch.
            if last_lost < Some(start.segment) || !is_hole(self.reader, start, len as usize) {
                self.reader.shared.state.lock().lost.insert(start.segment);
            }
        }
        let (mut rooted, mut has_news) = (BTreeMap::new(), false);
        for &file in &self.plan.salvage.files {
            for entry in salvage::entries(self.folder, file)? {
                match salvage::link_of(&entry) {
                    Some(link) if self.is_to_be_rooted(link)? => {
                        _ = rooted.insert(link.info.block, link)
                    }
                    None if self.is_wanted(entry.0) => {
                        let is_evidence = entry.0.table != Table::Segments;
                        has_news |= self.merger.add_entry(entry)? && is_evidence;
                    }
                    _ => {}
                }
            }
        }
        has_news |= !rooted.is_empty();
        self.merger.add_rooted(rooted.into_values().collect())?;
        self.merger.join_chains();
        Ok(has_news)
    }

    /// Lets each chain go on from its latest root, even if blocks before that are lost. Returns whether any has moved.
    pub fn begin_after_gaps(&mut self) -> Result<bool> {
        self.merger.begin_after_gaps()
    }

    /// Deals with the forks that a prune has freed, whose record is lost.
    pub fn settle_freed_forks(&mut self) -> Result<()> {
        let (reader, objects, moved, files) =
            (self.reader, self.objects, &self.plan.moved, &self.files[..]);
        let freed = Freed { reader, objects, moved, files };
        freed.forks()?.into_iter().try_for_each(|it| self.merger.add(Record::Torn(it)))?;
        // The archiver then stores the file anew, and does not give it up for that object.
        let mut lacking = freed.objects()?.into_iter().map(|it| Object { is_sound: false, ..it });
        lacking.try_for_each(|it| self.merger.add(it.record()))
    }

    /// In a copy of a running node the index may be ahead of the log. The node gets those blocks by catching up.
    fn is_to_be_rooted(&self, Link { info, frame }: Link) -> Result<bool> {
        let state = self.reader.shared.state.lock();
        let was_here = frame.segment < self.plan.confirmed.segment
            || state.lost.contains(&frame.segment)
            || state.forks.contains_key(&info.block);
        drop(state);
        let was_here = was_here && !self.reader.has_forgotten(info.block.slot);
        Ok(was_here && !self.reader.is_rooted(info.block)?)
    }

    /// Nor does such an index name the object of a segment that this folder has yet to move.
    fn is_wanted(&self, key: Key) -> bool {
        let (number, before) = (key.slot.0 as u32, self.reader.shared.state.lock().archived.before);
        match key.table {
            Table::Segments => number < before && !self.has_file(number),
            Table::Evidence => !self.reader.has_forgotten(key.slot),
            table => table != Table::Accused,
        }
    }

    /// Adds what other copies of the folder have recorded in their segments. Returns their blocks, if there are any such copies.
    pub fn add_other_copies(&mut self) -> Result<Option<Offer>> {
        let Some(objects) = self.objects else { return Ok(None) };
        let (mut evidence, mut offer) = (Evidence::default(), None::<Offer>);
        for &id in objects.listed.values().flatten() {
            let own = self
                .plan
                .moved
                .get(&id.segment)
                .cloned()
                .or(self.reader.shared.object(id.segment)?);
            if own.is_some_and(|own| own.id == id) {
                continue;
            }
            let offer = offer.get_or_insert_default();
            for mut frame in sources::frames(self.folder, &objects.open(id), id.segment)? {
                frame.load_epochs(self.folder, &objects.open(id))?;
                for record in frame.records {
                    offer.note(id, frame.at, &record);
                    evidence.note(&record);
                    self.merger.add_foreign(record)?;
                }
            }
        }
        if let Some(offer) = offer.as_mut().filter(|it| !it.is_empty()) {
            self.parted_roots().iter().for_each(|&root| offer.note_root(root, false));
        }
        evidence.into_entries().try_for_each(|entry| self.merger.add_entry(entry).map(drop))?;
        Ok(offer)
    }
}

fn is_root(record: &Record) -> bool {
    matches!(record, Record::Root(_))
}
