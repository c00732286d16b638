//! A folder's record of which archive has its old blocks, and of how far they have moved.

use bytes::{Buf, BufMut};
use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::archive_id::ArchiveId;
use crate::error::{At, Error, Result};
use crate::format::folder::Folder;
use crate::io::files::Files;
use crate::io::page::{self, PAGE, Pages};

/// The record has a directory to itself, so that replacing it never shares a scratch file with the
/// store's writer.
const PATH: &str = "archive/before";

/// An archive must have one of this many blocks that moved last. With one, the loss of a single
/// object would need an operator. With more, an older copy of the archive would pass.
const LAST_MOVED: usize = 2;

#[derive(Clone, Debug, Default)]
pub struct ArchiveRecord {
    /// Every rooted block before this slot has been verified in the archive, and need not be local.
    pub before: Slot,
    /// The archive that has those blocks. Until a block has moved, any archive will do.
    pub archive: Option<ArchiveId>,
    /// The latest blocks that have moved to that archive, newest first.
    pub last_moved: Vec<BlockRef>,
}

impl ArchiveRecord {
    /// Notes that the next block of the chain is in `archive`.
    pub fn advance(&mut self, archive: ArchiveId, block: BlockRef) {
        (self.before, self.archive) = (block.slot.next(), Some(archive));
        self.last_moved.insert(0, block);
        self.last_moved.truncate(LAST_MOVED);
    }

    pub fn load(folder: &Folder) -> Result<Self> {
        let path = folder.path.join(PATH);
        let Some(file) = folder.file(&path)? else { return Ok(Self::default()) };
        let mut copies = Vec::new();
        let mut end = file.size().at(&path)?;
        while let Some(record) = page::last_record(&*file, folder.salt, 0..end).at(&path)? {
            copies.extend(Self::decode(&record.payload));
            end = record.extent.start;
        }
        copies.into_iter().max_by_key(|copy| copy.before).ok_or(Error::DamagedFile(path))
    }

    /// Makes the record durable. Once the file exists this needs no free space, so that a disk which
    /// has filled during an outage of the archive can still be emptied. The two copies are
    /// overwritten in turn, so a crash tears at most one.
    pub fn save(&self, folder: &Folder, files: &mut Files) -> Result<()> {
        let (path, payload) = (folder.path.join(PATH), self.encode());
        if folder.file(&path)?.is_none() {
            return files.replace(&path, &Pages::twice(folder.salt, &payload));
        }
        // An earlier process may have been killed before it synced the file's name.
        files.adopt(path.parent().expect("the record has a directory"));
        let mut copy = Pages::default();
        copy.push_record(folder.salt, &payload);
        [0, PAGE as u64].into_iter().try_for_each(|offset| files.overwrite(&path, &copy, offset))
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.put_u64_le(self.before.0);
        if let Some(archive) = self.archive {
            bytes.put_u128_le(archive.0);
            self.last_moved.iter().for_each(|block| bytes.put_slice(&block.id.0));
        }
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let before = Slot(bytes.try_get_u64_le().ok()?);
        let archive = bytes.try_get_u128_le().ok().map(ArchiveId);
        let last_moved = bytes.as_chunks().0.iter().map(|&id| BlockId(id).into()).collect();
        Some(Self { before, archive, last_moved })
    }
}
