//! Reading blocks that have moved to the archive. Each is fetched whole, and is checked against its
//! id, its signatures and its Merkle roots before any of it is returned.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use kestrel_protocol::{BlockInfo, StoreReader};
use kestrel_shred::{BlockId, BlockRef, EquivocationProof, Set, SetId, SignedHeader, Slot};

use crate::error::{Error, Result};
use crate::format::archived;
use crate::io::archive::Archive;
use crate::read::archive_link::ArchiveLink;
use crate::read::index::Index;
use crate::read::reader::Reader;

impl Index {
    pub fn link_to(&self, archive: Arc<dyn Archive>) -> Arc<ArchiveLink> {
        self.archive.get_or_init(|| Arc::new(ArchiveLink::new(archive))).clone()
    }

    /// Whether the archive has been given this slot's rooted block, if the slot has one.
    pub fn is_archived(&self, slot: Slot) -> bool {
        slot < self.lock().archived_before
    }

    /// Reads a rooted block of at most `info.len` bytes from the archive. If it is absent or
    /// damaged there, it is reported, so that it is fetched from peers.
    pub fn read_archived(&self, info: BlockInfo) -> Result<Arc<[Set]>> {
        let (cluster, block) = (self.folder.cluster, info.block);
        let link = self.archive.get().ok_or(Error::Archived(block))?;
        if let Some(sets) = link.cached(self.folder.disk.now(), block) {
            return Ok(sets);
        }
        let object = link.get(&archived::object_name(cluster, block), info)?;
        let Some(sets) = object.and_then(|object| archived::decode(cluster, block, &object)) else {
            link.damaged.fetch_add(1, Ordering::Relaxed);
            return Err(self.report(block));
        };
        link.reads.fetch_add(1, Ordering::Relaxed);
        let sets = Arc::<[Set]>::from(sets);
        link.keep(self.folder.disk.now(), block, sets.clone());
        Ok(sets)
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
        self.index.lock().archived_before
    }

    /// Reads a block for which another call has returned [`Error::Archived`]. This waits for the
    /// archive, which may be slow, so call it on a thread that nothing urgent depends on.
    pub fn read_archived(&self, block: BlockRef) -> Result<Arc<[Set]>> {
        let rooted = self.rooted(block.slot)?.filter(|info| info.block == block);
        self.index.read_archived(rooted.ok_or(Error::NotHeld(block))?)
    }

    /// A reader for one query about `slot`, which finds that slot's rooted block in the archive if
    /// it is not on the local disk. It reads no other block from the archive, so that one small
    /// request cannot make the node download many blocks.
    pub fn with_archived(&self, slot: Slot) -> impl StoreReader + use<> {
        let rooted = self.rooted(slot).ok().flatten();
        let moved =
            rooted.filter(|info| matches!(self.block_sets(info.block), Err(Error::Archived(_))));
        let sets = moved.and_then(|info| self.index.read_archived(info).ok());
        WithArchived { local: self.clone(), sets: sets.unwrap_or_default() }
    }
}

struct WithArchived {
    local: Reader,
    sets: Arc<[Set]>,
}

impl WithArchived {
    fn archived(&self, slot: Slot) -> impl Iterator<Item = &Set> {
        self.sets.iter().filter(move |set| set.header().slot == slot)
    }
}

impl StoreReader for WithArchived {
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set> {
        let archived = self.archived(slot).find(|set| set.header().id() == id).cloned();
        archived.or_else(|| self.local.set(slot, id))
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        let archived = self.archived(slot).map(|set| *set.header()).find(|it| it.id() == id);
        archived.or_else(|| self.local.header(slot, id))
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        let mut blocks = self.local.blocks(slot);
        blocks.extend(self.archived(slot).find_map(|set| Some(set.header().block()?.id)));
        blocks
    }

    fn proof(&mut self, slot: Slot) -> Option<EquivocationProof> {
        self.local.proof(slot)
    }
}
