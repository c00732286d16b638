//! Reading segments that have moved to the archive.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use kestrel_shred::{BlockRef, Set, Slot};

use crate::archive::downloads::{Content, Part};
use crate::archive::link::ArchiveLink;
use crate::archive::object::{self, Note, Object, ObjectId};
use crate::error::{Error, Result};
use crate::format::codec::Codec;
use crate::format::record::{Link, Manifest};
use crate::format::segment::Source;
use crate::io::archive::Archive;
use crate::read::lookup::Want;
use crate::read::reader::{Reader, Segments};
use crate::read::shared::Shared;

impl Shared {
    /// The index's entry for a segment that has moved.
    pub(crate) fn object(&self, segment: u32) -> Result<Option<Object>> {
        let entry = self.entries(Object::key(segment)..=Object::key(segment), Want::ALL)?.pop();
        Ok(entry.and_then(|(_, value)| Object::decode(&value)))
    }

    /// The note of the latest move.
    pub(crate) fn note(&self) -> Note {
        Note::of(&self.state.lock().archived)
    }
}

/// What a reader waits for. All but the first are for peers, which ask for a set at a time, and so read whole
/// chunks that are kept.
#[derive(Debug)]
pub(super) enum Patience {
    ExactRanges,
    Nothing,
    PlannedDownloads,
    /// So many more downloads, planned or not.
    Downloads(AtomicUsize),
}

/// The segments of the folder, and behind them those of the archive.
#[derive(Debug)]
pub(super) struct Tiers {
    pub shared: Arc<Shared>,
    pub link: Arc<ArchiveLink>,
    patience: Patience,
}

impl Tiers {
    /// Downloads a part unless it is kept, and counts so many of its `bytes` as read.
    pub fn download(&self, part: &Part, bytes: u64) -> Result<Content> {
        self.link.downloads.take_or_download(
            || self.shared.folder.disk.now(),
            part,
            bytes,
            || {
                let note = self.shared.note();
                let bytes = self.link.visit()?.read(note, part.object, part.range.clone())?;
                Ok(match part.is_table() {
                    true => Content::Table(object::read_table(&bytes).unwrap_or_default().into()),
                    false => Content::Chunk(bytes),
                })
            },
        )
    }

    fn content(&self, part: &Part, bytes: u64) -> Result<Content> {
        if let Some(kept) = self.link.downloads.take(self.shared.folder.disk.now(), part, bytes) {
            return Ok(kept);
        }
        let may_wait = match &self.patience {
            Patience::ExactRanges => true,
            Patience::Nothing => false,
            Patience::PlannedDownloads => {
                self.link.downloads.expects(self.shared.folder.disk.now(), part)
            }
            Patience::Downloads(left) => {
                left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok()
            }
        };
        match may_wait {
            true => self.download(part, bytes),
            false => Err(Error::Archive(Arc::new(std::io::ErrorKind::WouldBlock.into()))),
        }
    }

    /// The table that has a block's manifest, if that has moved.
    pub fn table_of(&self, link: Link) -> Result<Option<Part>> {
        let part =
            |it: Object| Some(Part { object: it.id, range: it.table_of(link.frame.offset)? });
        Ok(self.moved(link.frame.segment)?.and_then(part))
    }

    pub fn moved(&self, segment: u32) -> Result<Option<Object>> {
        let has_moved = segment < self.shared.state.lock().archived.before;
        if has_moved { self.shared.object(segment) } else { Ok(None) }
    }

    fn read_chunks(&self, object: &Object, range: Range<u64>) -> Result<Bytes> {
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        for part in Part::chunks(object.id, range.clone()) {
            let [start, end] = [range.start, range.end]
                .map(|at| (at.clamp(part.range.start, part.range.end) - part.range.start) as usize);
            match self.content(&part, (end - start) as u64)? {
                Content::Chunk(chunk) if end <= chunk.len() => bytes.extend(&chunk[start..end]),
                _ => break,
            }
        }
        Ok(bytes.into())
    }
}

impl Source for Tiers {
    fn read_at(&self, segment: u32, range: Range<u64>) -> Result<Bytes> {
        let local = self.shared.folder.read_at(segment, range.clone());
        if local.as_ref().is_ok_and(|bytes| !bytes.is_empty()) {
            return local;
        }
        let Some(object) = self.shared.object(segment)? else { return local };
        let range = range.start..range.end.min(object.id.len.into());
        match self.patience {
            _ if range.is_empty() => Ok(Bytes::new()),
            Patience::ExactRanges => self.link.visit()?.read(self.shared.note(), object.id, range),
            _ => self.read_chunks(&object, range),
        }
    }
}

impl Segments for Tiers {
    fn reaches_archive(&self) -> bool {
        true
    }

    fn manifest(&self, link: Link) -> Result<Option<Arc<Manifest>>> {
        Ok(match self.table_of(link)?.map(|part| self.content(&part, 0)).transpose()? {
            Some(Content::Table(table)) => table
                .get(&(link.frame.offset, link.info.block))
                .cloned()
                .inspect(|it| self.shared.remember(link.frame, it, 0)),
            _ => None,
        })
    }
}

impl Reader {
    /// Gives a reader from [`Reader::open`] the archive of its folder. A folder has one archive, so
    /// only the first call has any effect.
    pub fn set_archive(&self, archive: Arc<dyn Archive>) {
        self.link_to(archive);
    }

    pub(super) fn link_to(&self, archive: Arc<dyn Archive>) -> Arc<ArchiveLink> {
        let link = || Arc::new(ArchiveLink::new(archive, &self.shared.folder));
        self.shared.archive.get_or_init(link).clone()
    }

    pub(super) fn tiers(&self, patience: Patience) -> Option<Tiers> {
        let (shared, link) = (self.shared.clone(), self.shared.archive.get()?.clone());
        Some(Tiers { shared, link, patience })
    }

    pub(super) fn with_tiers(&self, patience: Patience) -> Self {
        let with = |tiers| Self { source: Arc::new(tiers), ..self.clone() };
        self.tiers(patience).map_or_else(|| self.clone(), with)
    }

    /// A reader that reads from the archive what this one calls [`Error::Archived`], if the store has been
    /// given one. That may be slow, so use it on a thread that nothing urgent depends on.
    pub fn with_archive(&self) -> Self {
        self.with_tiers(Patience::ExactRanges)
    }

    /// Every rooted block before this slot has moved to the archive. It is 0 if none has. It falls when
    /// an earlier block is rooted in a lagging lane, filled in or mended, until that has moved too.
    pub fn archived_before(&self) -> Slot {
        self.shared.note().before_slot
    }

    /// The same, unless nothing at all has moved to the archive.
    pub fn needs_archive_before(&self) -> Option<Slot> {
        let has_moved = self.shared.state.lock().archived.before > 0;
        has_moved.then(|| self.archived_before())
    }

    /// Checks that `archive` is the one to which this folder's segments have moved. If none has, any
    /// archive with an identity passes.
    pub fn check_archive(&self, archive: Arc<dyn Archive>) -> Result<()> {
        let link = ArchiveLink::new(archive, &self.shared.folder);
        link.visit()?.check(self.shared.note()).map(drop)
    }

    /// Checks that this user may store the folder's next segments in `archive`.
    pub fn check_archive_access(&self, archive: &dyn Archive) -> Result<()> {
        let (prefix, next) =
            (object::prefix(&self.shared.folder), self.shared.state.lock().archived.before);
        // The second needs a new directory.
        [next, u32::MAX].into_iter().try_for_each(|segment| {
            let name = ObjectId { segment, len: 0, digest: [0; 16] }.name(&prefix);
            archive.check_access(&name).map_err(|cause| Error::Archive(cause.into()))
        })
    }

    /// A block's sets, [wherever they are](Self::with_archive).
    pub fn read_archived(&self, block: BlockRef) -> Result<Vec<Set>> {
        let mut sets = Vec::new();
        while let run @ [_, ..] = &self.read_archived_sets(block, sets.len(), usize::MAX)?[..] {
            sets.extend_from_slice(run);
        }
        Ok(sets)
    }

    /// The same for at most 1 MiB, and at `most` so many sets, from set number `first` on. The result is
    /// empty after the last set.
    pub fn read_archived_sets(
        &self,
        block: BlockRef,
        first: usize,
        most: usize,
    ) -> Result<Vec<Set>> {
        self.with_archive().block_sets(block)?.run_from(first, most)
    }
}
