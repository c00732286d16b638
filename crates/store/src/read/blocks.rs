//! Reading the headers and the bytes of blocks, from the segments.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockRef, CodedSet, Set, SetId, Slot};

use crate::error::{Error, Result};
use crate::format::codec::Codec;
use crate::format::fold::Unfolder;
use crate::format::folder::Name;
use crate::format::frame::Found;
use crate::format::record::{Link, Manifest, Record, StoredSet};
use crate::format::segment::Position;
use crate::read::reader::Reader;

/// The most bytes of a segment that one read of several sets covers.
const RUN_BYTES: u64 = 1 << 20;

impl Reader {
    /// A block's sets, read one at a time. If a part of the block has moved to the archive, or moves
    /// while it is being read, the error is [`Error::Archived`].
    pub fn block_sets(&self, block: BlockRef) -> Result<BlockSets> {
        let link = self.link(block)?.ok_or_else(|| self.absence(block))?;
        Ok(BlockSets { reader: self.clone(), manifest: self.manifest(link)?, next: 0 })
    }

    /// A whole block's bytes.
    pub fn read_block(&self, block: BlockRef) -> Result<Vec<u8>> {
        let mut sets = self.block_sets(block)?;
        let mut bytes = Vec::with_capacity(sets.info().len as usize);
        while let run @ [_, ..] = &sets.next_run()?[..] {
            run.iter().for_each(|set| bytes.extend_from_slice(set.data()));
        }
        Ok(bytes)
    }

    /// All of a block that is held and not rooted, if it is still in memory. This never waits for the disk.
    pub fn recent_fork(&self, block: BlockRef) -> Option<(BlockInfo, Vec<Set>)> {
        let Link { info, frame } = self.shared.state.lock().forks.get(&block)?.link;
        let manifest = self.shared.manifests.lock().get((frame, block))?;
        Some((info, manifest.sets.iter().map(|set| self.recent(set)).collect::<Option<_>>()?))
    }

    /// Reads a set, whether or not a block has claimed it. `None` if the set is absent or damaged.
    pub fn read_set(&self, slot: Slot, id: SetId) -> Option<Set> {
        let loose = self.shared.loose.lock().get(&(slot, id)).cloned();
        let loose =
            loose.and_then(|it| it.unwritten.or_else(|| self.read_stored(&it.stored).ok()?));
        loose.or_else(|| {
            self.claimed_sets(slot, id).find_map(|(block, set)| self.read_claimed(block, &set).ok())
        })
    }

    /// The file and the range of it that hold each part of a block's bytes, in order.
    pub fn locate(&self, block: BlockRef) -> Result<Vec<(PathBuf, Range<u64>)>> {
        let manifest = self.block_sets(block)?.manifest;
        let file = |set: &StoredSet| self.shared.folder.path_of(Name::Segment(set.at.segment));
        let sets = manifest.sets.iter().filter(|set| set.header.len > 0);
        Ok(sets.map(|set| (file(set), set.range())).collect())
    }

    /// The copy of a set that each block has.
    pub(crate) fn claimed_sets(
        &self,
        slot: Slot,
        id: SetId,
    ) -> impl Iterator<Item = (BlockRef, StoredSet)> {
        let links = self.links_at(slot).unwrap_or_default().into_iter();
        links.filter_map(move |link| Some((link.info.block, self.manifest(link).ok()?.set(id)?)))
    }

    pub(crate) fn manifest(&self, link: Link) -> Result<Arc<Manifest>> {
        let cached = self.shared.manifests.lock().get((link.frame, link.info.block));
        let found = cached.map_or_else(|| self.source.manifest(link), |it| Ok(Some(it)))?;
        found.map_or_else(|| self.read_manifest(link), Ok)
    }

    /// Reads a manifest from its segment, and keeps the others of its frame, which are often wanted next.
    pub(crate) fn read_manifest(&self, Link { info, frame }: Link) -> Result<Arc<Manifest>> {
        let key = self.shared.folder.key(Name::Segment(frame.segment));
        let found = Unfolder::default().read(&*self.source, &key, frame).map(|found| {
            let Found::Frame(_, records) = found else { return None };
            let mut wanted = None;
            for record in Record::decode_all(&records)? {
                if let Record::Block(manifest) | Record::Mended(manifest) = record {
                    self.shared.remember(frame, &manifest, 0);
                    wanted = Some(manifest).filter(|it| it.info == info).or(wanted);
                }
            }
            wanted
        });
        self.explain(info.block, frame, found)
    }

    /// `None` if the bytes are absent, or fail their checksum.
    pub(crate) fn read_stored(&self, set: &StoredSet) -> Result<Option<Set>> {
        match self.recent(set) {
            None => self.read_uncached(set),
            recent => Ok(recent),
        }
    }

    pub(crate) fn read_uncached(&self, set: &StoredSet) -> Result<Option<Set>> {
        let read = || self.source.read_at(set.at.segment, set.range());
        let data = match read() {
            Err(Error::Io { .. }) => read(),
            data => data,
        };
        Ok(self.check(set, data?))
    }

    /// The set, if these are its bytes. Whoever can write to the archive can also make a checksum fit, so
    /// a set from there must have its leader's signature, and code to the Merkle root that was signed.
    fn check(&self, stored: &StoredSet, data: Bytes) -> Option<Set> {
        stored.check(data).filter(|set| {
            !self.has_moved(stored.at)
                || set.header().verify(self.cluster()).is_ok() && CodedSet::encode(set).is_ok()
        })
    }

    fn recent(&self, set: &StoredSet) -> Option<Set> {
        self.shared.recent_sets.lock().get(self.shared.folder.disk.now(), set.header.id())
    }

    fn read_claimed(&self, block: BlockRef, set: &StoredSet) -> Result<Set> {
        self.explain(block, set.at, self.read_stored(set))
    }

    /// The part of `block` that was to be read at `at`, or else why it could not be. Damage is reported.
    pub(crate) fn explain<T>(
        &self,
        block: BlockRef,
        at: Position,
        read: Result<Option<T>>,
    ) -> Result<T> {
        match read {
            Ok(Some(part)) => return Ok(part),
            Ok(None) => {}
            // A leftover that cannot be opened has a copy in the archive.
            Err(error) if error.is_refusal() && self.is_out_of_reach(at) => {}
            Err(error @ Error::Io { .. }) if !error.is_refusal() => {
                self.shared.folder.check_drive().or(Err(error))?
            }
            Err(error) => return Err(error),
        }
        Err(if self.link(block)?.is_none() {
            self.absence(block)
        } else if self.is_out_of_reach(at) {
            Error::Archived(block)
        } else if !self.reports_damage {
            Error::Damaged(block)
        } else {
            if let Some(archive) = self.shared.archive.get().filter(|_| self.has_moved(at)) {
                archive.counts.lock().damaged += 1;
            }
            self.shared.damaged.add(block);
            Error::Damaged(block)
        })
    }

    /// Whether that segment has moved to an archive which this reader does not call.
    pub(crate) fn is_out_of_reach(&self, at: Position) -> bool {
        !self.source.reaches_archive() && self.has_moved(at)
    }

    fn has_moved(&self, at: Position) -> bool {
        at.segment < self.shared.state.lock().archived.before
    }
}

/// The sets of a block, in order. This holds no lock and no open file, so it may be kept for a long
/// time.
#[derive(Debug)]
pub struct BlockSets {
    reader: Reader,
    manifest: Arc<Manifest>,
    /// The number of the next set.
    next: usize,
}

impl BlockSets {
    /// The block.
    pub fn info(&self) -> BlockInfo {
        self.manifest.info
    }

    /// Whether any of the block's sets has moved to the archive.
    pub fn has_moved(&self) -> bool {
        self.manifest
            .sets
            .iter()
            .map(|set| set.at)
            .min()
            .is_some_and(|at| self.reader.has_moved(at))
    }

    /// Reads the next sets, up to 1 MiB of them, which is much cheaper than reading them one by
    /// one. The result is empty after the last set.
    pub fn next_run(&mut self) -> Result<Vec<Set>> {
        self.run_from(self.next, usize::MAX)
    }

    /// The same from set number `first` on, for at `most` so many sets.
    pub(crate) fn run_from(&mut self, first: usize, most: usize) -> Result<Vec<Set>> {
        self.next = first.min(self.manifest.sets.len());
        let run = self.read_run(most).unwrap_or_default();
        self.next += run.len();
        if run.is_empty() { self.next().into_iter().collect() } else { Ok(run) }
    }

    /// The next sets that are in memory, or else those that lie near each other, up to the first that is not sound.
    fn read_run(&self, most: usize) -> Option<Vec<Set>> {
        let left = &self.manifest.sets[self.next..][..most.min(self.len())];
        let recent = left.iter().scan(RUN_BYTES, |room, set| {
            *room = room.checked_sub(set.header.len.into())?;
            self.reader.recent(set)
        });
        let recent = Vec::from_iter(recent);
        if !recent.is_empty() {
            return Some(recent);
        }
        let (segment, start) = (left.first()?.at.segment, left[0].range().start);
        let near = left.iter().take_while(|set| {
            let range = set.range();
            set.at.segment == segment && start <= range.start && range.end <= start + RUN_BYTES
        });
        let end = near.clone().map(|set| set.range().end).max()?;
        let bytes = self.reader.source.read_at(segment, start..end).ok()?;
        Some(Vec::from_iter(near.map_while(|set| {
            let data = bytes.get((set.range().start - start) as usize..)?;
            self.reader.check(set, bytes.slice_ref(data.get(..set.header.len as usize)?))
        })))
    }
}

impl Iterator for BlockSets {
    type Item = Result<Set>;

    fn next(&mut self) -> Option<Result<Set>> {
        let (block, set) = (self.info().block, *self.manifest.sets.get(self.next)?);
        let read = self.reader.read_stored(&set);
        // The block may have been mended since its manifest was read.
        if !matches!(read, Ok(Some(_)))
            && let Ok(latest) = self.reader.block_sets(block)
            && latest.manifest != self.manifest
        {
            self.manifest = latest.manifest;
            return self.next();
        }
        self.next += 1;
        Some(self.reader.explain(block, set.at, read))
    }

    /// Reads none of the sets that it skips.
    fn nth(&mut self, skipped: usize) -> Option<Result<Set>> {
        self.next += skipped.min(self.len());
        self.next()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let left = self.manifest.sets.len() - self.next;
        (left, Some(left))
    }
}

impl ExactSizeIterator for BlockSets {}
