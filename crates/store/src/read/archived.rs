//! Reading blocks that have moved to the archive. A block's headers are read first, and are checked
//! against its id and their signatures. Its sets follow a *run* at a time, and each is checked
//! against its Merkle root before it is returned. So no reader ever needs a whole block in memory.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use kestrel_protocol::{RootedSigner, StoreReader};
use kestrel_shred::{
    BlockId, BlockRef, EquivocationProof, PublicKey, Set, SetId, SignedHeader, Slot,
};

use crate::error::{Error, Result};
use crate::format::archive_record::ArchiveRecord;
use crate::format::archived::{self, Headers};
use crate::io::archive::Archive;
use crate::read::archive_link::{ArchiveLink, Visit};
use crate::read::index::{Index, RUN_BYTES};
use crate::read::reader::Reader;

/// The first read of an object is this long, which covers the headers of a 12 MB block.
const FIRST_READ_BYTES: u64 = 16 << 10;

/// The most archived blocks whose headers one query of a peer reads. Each is a call to the archive,
/// and the peer waits only so long for its answer.
pub(super) const BLOCKS_PER_QUERY: usize = 8;

impl Index {
    pub fn link_to(&self, archive: Arc<dyn Archive>) -> Arc<ArchiveLink> {
        let link = || Arc::new(ArchiveLink::new(archive, self.folder.cluster));
        self.archive.get_or_init(link).clone()
    }

    pub fn archive_record(&self) -> ArchiveRecord {
        self.lock().archived.clone()
    }

    /// Whether the archive has been given this slot's rooted block, if the slot has one.
    pub fn is_archived(&self, slot: Slot) -> bool {
        slot < self.lock().archived.before
    }

    /// Whether the archive is where to look for a rooted block that cannot be read locally. The
    /// record of the moves may be lost or old, so that holds for any slot that has no file.
    pub fn may_have_moved(&self, slot: Slot) -> bool {
        let is_behind_root = || self.chain().root().is_some_and(|root| slot < root.slot);
        let has_no_file = || matches!(self.folder.file(&self.folder.slot_file(slot)), Ok(None));
        self.is_archived(slot) || self.archive.get().is_some() && is_behind_root() && has_no_file()
    }

    /// Reads the headers of a rooted block from the archive.
    pub fn archived_headers(&self, block: BlockRef) -> Result<Arc<Headers>> {
        self.read_object(block, |object| object.headers())
    }

    /// Has a block that lacks its file fetched from peers, whatever ails the archive, unless it is
    /// known to have moved there.
    pub fn report_unless_archived(&self, block: BlockRef, may_wait: bool) {
        let ahead = self.lock().moved_ahead;
        let is_ahead = ahead.is_some_and(|(first, last)| (first..=last).contains(&block.slot));
        if !self.is_archived(block.slot) && !is_ahead {
            self.report_as(block, may_wait);
        }
    }

    fn read_object<T>(&self, block: BlockRef, read: impl Fn(Object) -> Result<T>) -> Result<T> {
        self.object(block).and_then(read).inspect_err(|_| self.report_unless_archived(block, false))
    }

    pub(super) fn object(&self, block: BlockRef) -> Result<Object<'_>> {
        let link = self.archive.get().ok_or(Error::Archived(block))?;
        Ok(Object { index: self, link, visit: link.visit()?, block })
    }
}

/// The object of one rooted block.
pub(super) struct Object<'a> {
    index: &'a Index,
    link: &'a ArchiveLink,
    visit: Visit<'a>,
    block: BlockRef,
}

impl Object<'_> {
    fn headers(&self) -> Result<Arc<Headers>> {
        self.link.headers.get_or_read(self.index.folder.disk.now(), (self.block, 1), || {
            let mut start = self.read(0..FIRST_READ_BYTES)?;
            if let Some(end) = Headers::end(&start).filter(|&end| end > start.len()) {
                start = self.read(0..end as u64)?;
            }
            let headers = Headers::decode(self.index.folder.cluster, self.block, &start);
            headers.map(Arc::new).ok_or_else(|| self.lost())
        })
    }

    /// The sets from `first` to the end of its run, but no more than `most`.
    fn sets_from(&self, first: usize, most: usize) -> Result<Vec<Set>> {
        let headers = self.headers()?;
        if first >= headers.all().len() {
            return Ok(Vec::new());
        }
        let numbers = first..Run::of(&headers, first).numbers.end.min(first.saturating_add(most));
        let place = headers.place(numbers.clone());
        let run = self.read_run(&numbers, place.clone())?;
        numbers.map(|it| headers.set(it, &run, place.start).ok_or_else(|| self.lost())).collect()
    }

    /// One set, whose run is kept for the requests that follow.
    fn set(&self, id: SetId) -> Result<Option<Set>> {
        let headers = self.headers()?;
        let Some(number) = headers.number_of(id) else { return Ok(None) };
        let run = Run::of(&headers, number);
        let bytes = self.kept_run(&run)?;
        headers.set(number, &bytes, run.place.start).map(Some).ok_or_else(|| self.lost())
    }

    pub(super) fn kept_run(&self, run: &Run) -> Result<Bytes> {
        let read = || self.read_run(&run.numbers, run.place.clone());
        self.link.runs.get_or_read(self.index.folder.disk.now(), run.entry(self.block), read)
    }

    fn read_run(&self, numbers: &Range<usize>, place: Range<u64>) -> Result<Bytes> {
        let run = if place.is_empty() { Bytes::new() } else { self.read(place)? };
        self.link.reads.fetch_add((numbers.start == 0).into(), Ordering::Relaxed);
        Ok(run)
    }

    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let name = archived::object_name(self.index.folder.cluster, self.block);
        if let Some(bytes) = self.visit.get(&name, range.clone())? {
            return Ok(bytes);
        }
        // A bucket that is away seems empty, and may be back by the time of the check.
        self.visit.check(&self.index.archive_record())?;
        self.visit.get(&name, range)?.ok_or_else(|| self.lost())
    }

    /// The error for an object that is absent or wrong. Only if this is the folder's own archive is
    /// the block reported as damaged, so that it is fetched from peers.
    fn lost(&self) -> Error {
        self.link.runs.forget(|&(block, _)| block == self.block);
        if let Err(error) = self.visit.check(&self.index.archive_record()) {
            return error;
        }
        let has_moved = self.index.is_archived(self.block.slot);
        self.link.damaged.fetch_add(has_moved.into(), Ordering::Relaxed);
        self.index.report_as(self.block, has_moved)
    }
}

/// Sets that are read together, and the part of their object that they take.
#[derive(Debug)]
pub(super) struct Run {
    pub numbers: Range<usize>,
    pub place: Range<u64>,
}

impl Run {
    /// The run that has set `number`.
    pub fn of(headers: &Headers, number: usize) -> Self {
        let longest = headers.all().iter().map(|header| u64::from(header.len)).fold(1, u64::max);
        let sets = (RUN_BYTES / longest).max(1) as usize;
        let first = number - number % sets;
        let numbers = first..headers.all().len().min(first + sets);
        Self { place: headers.place(numbers.clone()), numbers }
    }

    /// Its key and its weight in the cache. A least weight bounds the number of entries.
    pub fn entry(&self, block: BlockRef) -> ((BlockRef, u64), u64) {
        ((block, self.place.start), (self.place.end - self.place.start).max(RUN_BYTES / 8))
    }
}

impl Reader {
    /// Gives a reader from [`Reader::open`] the archive of its folder. A folder has one archive, so
    /// only the first call has any effect.
    pub fn set_archive(&self, archive: Arc<dyn Archive>) {
        self.index.link_to(archive);
    }

    /// Every rooted block before this slot has moved to the archive. It is 0 if none has.
    pub fn archived_before(&self) -> Slot {
        self.index.lock().archived.before
    }

    /// A slot before which blocks have moved to the archive, though perhaps not all. `None` if none has.
    pub fn needs_archive_before(&self) -> Option<Slot> {
        self.index.lock().archived.reach()
    }

    /// Whether the slot's rooted block may be only in the archive. This never waits for the archive.
    pub fn may_be_archived(&self, slot: Slot) -> bool {
        let is_skipped = || matches!(self.prompt().rooted(slot), Ok(None));
        self.index.is_archived(slot) || self.index.may_have_moved(slot) && !is_skipped()
    }

    /// Checks that `archive` is the one to which this folder's blocks have moved. If none has, any
    /// archive with an identity passes.
    pub fn check_archive(&self, archive: Arc<dyn Archive>) -> Result<()> {
        let link = ArchiveLink::new(archive, self.cluster());
        link.visit()?.check(&self.index.archive_record()).map(drop)
    }

    /// Reads a block for which another call has returned [`Error::Archived`]. This waits for the
    /// archive, which may be slow, so call it on a thread that nothing urgent depends on.
    pub fn read_archived(&self, block: BlockRef) -> Result<Vec<Set>> {
        let mut sets = Vec::new();
        while let run @ [_, ..] = &self.read_archived_run(block, sets.len())?[..] {
            sets.extend_from_slice(run);
        }
        Ok(sets)
    }

    /// Like [`Self::read_archived`], but reads at most 1 MiB of sets, from set number `first` on.
    /// The result is empty after the last set.
    pub fn read_archived_run(&self, block: BlockRef, first: usize) -> Result<Vec<Set>> {
        self.read_archived_sets(block, first, usize::MAX)
    }

    /// Like [`Self::read_archived_run`], but reads no more than `most` sets.
    pub fn read_archived_sets(
        &self,
        block: BlockRef,
        first: usize,
        most: usize,
    ) -> Result<Vec<Set>> {
        if !self.is_rooted(block)? {
            return Err(Error::NotHeld(block));
        }
        self.index.read_object(block, |object| object.sets_from(first, most))
    }

    /// A reader for one query of a peer, which finds rooted blocks in the archive if they are not on
    /// the local disk. It looks at only a few, so that a small request cannot cause many downloads.
    pub fn with_archived(&self) -> impl StoreReader + use<> {
        WithArchived { local: self.clone(), found: Vec::new(), source: Source::Archive }
    }

    /// The same for a query that begins with the headers of `slot`, or is of one `set`, if that has been
    /// downloaded. This reader never waits for the archive, and lacks whatever else has not been.
    pub fn with_downloaded(
        &self,
        slot: Slot,
        set: Option<SetId>,
    ) -> Option<impl StoreReader + use<>> {
        let (link, now) = (self.index.archive.get()?, self.index.folder.disk.now());
        let block = self.prompt().rooted(slot).ok()??.block;
        let headers = link.headers.get(now, block)?;
        let read = |id| {
            let number = headers.number_of(id)?;
            let start = Run::of(&headers, number).place.start;
            headers.set(number, &link.runs.get(now, (block, start))?, start)
        };
        let set = set.map_or(Some(None), |id| read(id).map(|set| Some(Box::new(set))))?;
        let found = vec![(slot, Some(headers))];
        Some(WithArchived { local: self.prompt(), found, source: Source::Downloads(set) })
    }
}

enum Source {
    Archive,
    /// Only the headers that are kept, and this set.
    Downloads(Option<Box<Set>>),
}

struct WithArchived {
    local: Reader,
    /// The slots that have been looked up, each with the headers of its archived block.
    found: Vec<(Slot, Option<Arc<Headers>>)>,
    source: Source,
}

impl WithArchived {
    fn archived(&mut self, slot: Slot) -> Option<Arc<Headers>> {
        if let Some((_, headers)) = self.found.iter().find(|&&(known, _)| known == slot) {
            return headers.clone();
        }
        (self.found.len() < BLOCKS_PER_QUERY).then_some(())?;
        let rooted = self.local.rooted(slot).ok().flatten().map(|info| info.block);
        let moved =
            rooted.filter(|&it| matches!(self.local.block_sets(it), Err(Error::Archived(_))));
        let index = &self.local.index;
        let headers = moved.and_then(|block| match self.source {
            Source::Archive => index.archived_headers(block).ok(),
            Source::Downloads(_) => {
                index.archive.get()?.headers.get(index.folder.disk.now(), block)
            }
        });
        self.found.push((slot, headers.clone()));
        headers
    }
}

impl StoreReader for WithArchived {
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set> {
        if let Source::Downloads(set) = &self.source {
            return set.as_deref().filter(|set| set.header().id() == id).cloned();
        }
        self.local.set(slot, id).or_else(|| {
            let block = self.archived(slot)?.info().block;
            self.local.index.object(block).and_then(|object| object.set(id)).ok()?
        })
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        self.local.header(slot, id).or_else(|| {
            let headers = self.archived(slot)?;
            headers.number_of(id).map(|number| headers.all()[number])
        })
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        let mut blocks = self.local.blocks(slot);
        blocks.extend(self.archived(slot).map(|headers| headers.info().block.id));
        blocks
    }

    fn rooted_signer(&mut self, slot: Slot) -> RootedSigner {
        self.local.rooted_signer(slot)
    }

    fn noted_leader(&mut self, slot: Slot) -> Option<PublicKey> {
        self.local.noted_leader(slot)
    }

    fn witnesses(&mut self, slot: Slot) -> Vec<kestrel_shred::Witness> {
        self.local.witnesses(slot)
    }

    fn last_witnessed(&mut self, until: Slot) -> Option<Slot> {
        self.local.last_witnessed(until)
    }

    fn proof_against(&mut self, slot: Slot, signer: PublicKey) -> Option<EquivocationProof> {
        self.local.proof_against(slot, signer)
    }
}
