//! Commits. Records are *staged* in the frames that follow the last sync. One sync then makes them all
//! durable, and only then do they change the state that readers see.
//!
//! A record that claims sets is written only once those are durable, which may take a sync of its own. So no crash
//! tears a block: a set that fails its checksum was damaged later, and its block stays held, to be fetched again.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::EpochSpec;
use kestrel_shred::{Set, SetId, Slot};
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::format::codec::Codec;
use crate::format::entry::Key;
use crate::format::epoch::StoredEpoch;
use crate::format::fold::REACH;
use crate::format::folder::Name;
use crate::format::page::checksum;
use crate::format::record::{Manifest, Record, StoredSet};
use crate::format::segment::{Position, Tag};
use crate::io::buffer::PAGE;
use crate::io::disk::Access;
use crate::read::shared::{LooseSet, Shared};
use crate::write::appender::Appender;
use crate::write::keeper::Keeper;
use crate::write::limit::Limit;
use crate::write::room::{Rank, Reserve};

/// A start reads a whole segment, and an archive takes one in a call.
const SEGMENT_BYTES: u64 = 64 << 20;

/// So many segments' worth may wait for a seal or a checkpoint, which is a quarter of a small limit.
const UNMOVABLE_SEGMENTS: u64 = 4;

/// More than the records that a frame gets without asking for room: a set's `Unclaimed`, and a `Seal`.
const UNASKED_RECORD_BYTES: usize = 32;

/// The end of the log, and what has been staged there.
pub struct Log {
    shared: Arc<Shared>,
    pub keeper: Keeper,
    pub appender: Appender,
    pub reserve: Reserve,
    /// The limit of a folder that has an archive.
    pub limit: Option<Arc<Mutex<Limit>>>,
    /// A commit that ends beyond this offset seals its segment.
    pub segment_bytes: u64,
    /// The staged records, each with its frame.
    staged: Vec<(Position, Record)>,
    /// The staged records that claim sets. They go in the commit's last frame, so that they share a sync of their sets.
    claims: Vec<Record>,
    /// The loose sets that staged blocks claim.
    claimed: BTreeSet<(Slot, SetId)>,
    /// The loose sets whose bytes are in the next frame.
    unwritten: Vec<(Slot, SetId)>,
    /// The encoded records of the entries that readers see already. Each commit takes them along,
    /// until one succeeds.
    shown: Vec<u8>,
}

impl Log {
    pub fn new(shared: Arc<Shared>, keeper: Keeper, appender: Appender) -> Self {
        let (reserve, staged, claims, claimed, unwritten, shown) = Default::default();
        let segment_bytes = SEGMENT_BYTES;
        Self {
            shared,
            keeper,
            appender,
            reserve,
            segment_bytes,
            limit: None,
            staged,
            claims,
            claimed,
            unwritten,
            shown,
        }
    }

    /// Fails unless a write of this rank may add so many bytes of sets and of records.
    pub fn make_room(&mut self, rank: Rank, data: usize, records: usize) -> Result<()> {
        let shown =
            if matches!(rank, Rank::Archiving | Rank::Freeing) { 0 } else { self.shown.len() };
        let end = self.appender.end_with(data, records + shown + UNASKED_RECORD_BYTES);
        let [whole, least] =
            [Rank::Ordinary, rank].map(|it| self.reserve.left_by(it, &self.shared.state.lock()));
        // The reserve is drawn on only once the disk has no more to give.
        match self.appender.allocate(end + whole) {
            Err(_) if least < whole => self.appender.allocate(end + least),
            allocated => allocated,
        }
    }

    /// Stages all these records in one frame, or else none of them. A claim must come alone.
    pub fn stage(&mut self, rank: Rank, records: Vec<Record>) -> Result<()> {
        let (mut claims, mut others) = (Vec::new(), Vec::new());
        for record in &records {
            record.put(if manifest_of(record).is_some() { &mut claims } else { &mut others });
        }
        self.make_room(rank, 0, claims.len() + others.len())?;
        self.appender.push_claims(&claims);
        self.appender.push_records(&others);
        for record in records {
            if let Some(manifest) = manifest_of(&record) {
                self.claimed
                    .extend(manifest.sets.iter().map(|it| (it.header.slot, it.header.id())));
                self.claims.push(record);
            } else {
                self.staged.push((self.appender.end(), record));
            }
        }
        Ok(())
    }

    /// Stages an epoch's pages and its record in one frame.
    pub fn stage_epoch(&mut self, spec: &EpochSpec) -> Result<()> {
        let start = self.appender.next_page();
        let key = self.shared.folder.key(Name::Segment(start.segment));
        let (mut epoch, pages) = StoredEpoch::new(spec, &key, start);
        let encoded = Record::Epoch(epoch.clone()).encode();
        self.make_room(Rank::Ordinary, pages.len(), encoded.len())?;
        self.appender.push_pages(&pages);
        // A frame is folded only within the segment's present length, which further epochs would pass at once.
        let ahead = (4 * pages.len() as u64).min(REACH.into());
        _ = self.appender.allocate(self.appender.end_with(0, 0) + ahead);
        self.appender.push_records(&encoded);
        epoch.spec = Some(Arc::new(spec.clone()));
        self.staged.push((self.appender.end(), Record::Epoch(epoch)));
        Ok(())
    }

    fn stage_unasked(&mut self, record: Record) {
        self.appender.push_records(&record.encode());
        self.staged.push((self.appender.end(), record));
    }

    /// Appends a set, which is loose and readable from now on.
    pub fn put(&mut self, rank: Rank, set: &Set) -> Result<StoredSet> {
        let key = (set.header().slot, set.header().id());
        // A set that a staged block claims must stay loose, or the keeper would free it.
        if let Some(claimed) =
            self.shared.loose.lock().get(&key).filter(|_| self.claimed.contains(&key))
        {
            return Ok(claimed.stored);
        }
        if rank == Rank::Ordinary && self.limit.is_some() {
            self.check_upkeep()?;
        }
        let padding = self.appender.padding_for(set.data());
        self.make_room(rank, padding + set.data().len(), 0)?;
        let (header, at) = (*set.header(), self.appender.push_data(padding, set.data()));
        let stored = StoredSet { header, at, checksum: checksum(set.data()) };
        if let Some(pages) = stored.extent() {
            self.stage_unasked(Record::Unclaimed(pages));
        }
        self.shared.loose.lock().insert(key, LooseSet { stored, unwritten: Some(set.clone()) });
        self.shared.recent_sets.lock().keep(self.shared.folder.disk.now(), set);
        self.unwritten.push(key);
        Ok(stored)
    }

    /// Tells the limit if a seal or a checkpoint waits for space, and fails once that has gone on for a few segments.
    /// Nothing more can move to the archive without those, so they come first for whatever the archiver frees.
    fn check_upkeep(&mut self) -> Result<()> {
        let end = self.appender.synced();
        let unsealed = u64::from(end.offset) / self.segment_bytes.max(1);
        let seal =
            if unsealed > 0 { self.prepare_next().err().filter(Error::is_full_disk) } else { None };
        let Some(error) = seal.or_else(|| self.keeper.starved_checkpoint()) else { return Ok(()) };
        self.limit.iter().for_each(|limit| limit.lock().note_full_disk());
        let unmovable = unsealed + u64::from(end.segment - self.shared.head.lock().checkpointed);
        if unmovable < UNMOVABLE_SEGMENTS { Ok(()) } else { Err(error) }
    }

    /// Lends the keeper all of the reserve but the archiver's part.
    pub fn tidy_with_reserve(&mut self) -> Result<()> {
        let kept = self.reserve.left_by(Rank::Freeing, &self.shared.state.lock());
        let (end, room) = (self.appender.end_with(0, 0), self.appender.room());
        let tidied = self.appender.shrink_to(end + kept).and_then(|()| self.keeper.tidy());
        // If a checkpoint has taken some of it, the moves that follow make up for that.
        _ = self.appender.allocate(end + room);
        self.appender.close();
        tidied
    }

    /// A loose set that no staged block claims.
    pub fn unclaimed(&self, slot: Slot, id: SetId) -> Option<StoredSet> {
        let stored = self.shared.loose.lock().get(&(slot, id))?.stored;
        (!self.claimed.contains(&(slot, id))).then_some(stored)
    }

    /// Forgets those of a slot's unclaimed sets that are not wanted. The keeper frees their pages.
    pub fn discard(&mut self, slot: Slot, is_unwanted: impl Fn(SetId) -> bool) {
        let of_slot = (slot, SetId([0; 32]))..=(slot, SetId([u8::MAX; 32]));
        let goes =
            |key: &(Slot, SetId), _: &mut _| is_unwanted(key.1) && !self.claimed.contains(key);
        self.shared.loose.lock().extract_if(of_slot, goes).for_each(drop);
    }

    /// Shows an entry to readers at once, and has the next commit take it along.
    pub fn show(&mut self, key: Key, value: Bytes) {
        Record::Entry(key, value.clone()).put(&mut self.shown);
        self.shared.state.lock().index.insert(key, value);
    }

    /// The size of the entries that are shown and not durable.
    pub fn shown_bytes(&self) -> usize {
        self.shown.len()
    }

    pub fn has_staged(&self) -> bool {
        !self.staged.is_empty() || !self.claims.is_empty()
    }

    /// Whether the next commit would try to seal the segment.
    pub fn is_segment_full(&self) -> bool {
        self.appender.end_with(0, 0) >= self.segment_bytes
    }

    /// Writes the next frame, without a sync. A failure gives up everything that is staged.
    pub fn write(&mut self) -> Result<()> {
        self.appender.write().inspect_err(|_| self.give_up())?;
        self.note_written();
        Ok(())
    }

    fn note_written(&mut self) {
        let mut loose = self.shared.loose.lock();
        for key in self.unwritten.drain(..) {
            loose.entry(key).and_modify(|set| set.unwritten = None);
        }
    }

    /// Puts the claims in the next frame, and says whether any of their bytes are not durable yet.
    fn release_claims(&mut self) -> bool {
        let (frame, synced) = (self.appender.end(), self.appender.synced());
        let mut sets = self.claims.iter().filter_map(manifest_of).flat_map(|it| &it.sets);
        let has_new_bytes = sets.any(|set| set.at >= synced && set.header.len > 0);
        self.appender.release_claims();
        self.staged.extend(self.claims.drain(..).map(|record| (frame, record)));
        has_new_bytes
    }

    /// Makes everything that is staged durable, or else gives it all up.
    pub fn commit(&mut self) -> Result<()> {
        // What frees the disk does not wait for entries that the disk has no room for.
        let takes_shown = self.make_room(Rank::Freeing, 0, self.shown.len()).is_ok();
        if takes_shown {
            self.appender.push_records(&self.shown);
        } else {
            self.make_room(Rank::Archiving, 0, 0).inspect_err(|_| self.give_up())?;
        }
        let folds = self.appender.take_folds(self.is_segment_full());
        if !folds.is_empty() {
            // A failure only wastes space.
            _ = self.stage(Rank::Ordinary, folds.into_iter().map(Record::Folded).collect());
        }
        // While no next segment can be made, this one grows on.
        let next = self.is_segment_full().then(|| self.prepare_next().ok()).flatten();
        let syncs_sets_first = self.release_claims();
        if let Some((tag, _)) = next {
            self.stage_unasked(Record::Seal(tag));
        }
        self.appender.commit(syncs_sets_first).inspect_err(|_| self.give_up())?;
        self.note_written();
        if takes_shown {
            self.shown.clear();
        }
        if let Some((_, allocated)) = next {
            let Position { segment, offset } = self.appender.end();
            self.limit.iter().for_each(|limit| limit.lock().note_seal(segment, offset.into()));
            let reserve = self.appender.room();
            self.appender.move_on(allocated);
            let most = self.reserve.left_by(Rank::Ordinary, &self.shared.state.lock());
            _ = self.appender.allocate(u64::from(self.appender.end().offset) + reserve.min(most));
        }
        self.take_effect();
        Ok(())
    }

    /// Has the next segment made, with what is left of the reserve. If the disk has no room for that twice,
    /// most of it follows once the seal has freed it. Returns the segment's tag and size.
    fn prepare_next(&mut self) -> Result<(Tag, u64)> {
        let first = Position::first_of(self.appender.end().segment + 1);
        let [least, most] = [Rank::Freeing, Rank::Ordinary]
            .map(|it| self.reserve.left_by(it, &self.shared.state.lock()));
        let reserve = self.appender.room().clamp(least, most);
        let tag = self.keeper.ensure_segment(first.segment)?;
        let name = Name::Segment(first.segment);
        let allocate = |bytes: u64| {
            let space = first.range((bytes as usize).next_multiple_of(PAGE));
            self.shared.folder.with(name, Access::Update, |file| file.allocate(space.clone()))?;
            Ok((tag, space.end))
        };
        allocate(reserve).or_else(|_| allocate(least))
    }

    fn take_effect(&mut self) {
        let mut state = self.shared.state.lock();
        for (frame, record) in self.staged.drain(..) {
            if let Some(manifest) = manifest_of(&record) {
                // Only the latest few hundred blocks are likely to be read, however small they are.
                self.shared.remember(frame, manifest, PAGE);
            }
            state.apply(frame, record);
        }
        let mut loose = self.shared.loose.lock();
        std::mem::take(&mut self.claimed).iter().for_each(|key| _ = loose.remove(key));
        self.shared.head.lock().synced = self.appender.synced();
    }

    fn give_up(&mut self) {
        let synced = self.appender.synced();
        self.shared.loose.lock().retain(|_, set| set.stored.at < synced);
        self.appender.give_up();
        self.staged.clear();
        self.claims.clear();
        self.claimed.clear();
        self.unwritten.clear();
    }
}

fn manifest_of(record: &Record) -> Option<&Arc<Manifest>> {
    if let Record::Block(it) | Record::Mended(it) = record { Some(it) } else { None }
}
