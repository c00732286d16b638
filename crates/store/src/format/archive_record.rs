//! A folder's record of which archive has its old blocks, and of how far they have moved.

use bytes::{Buf, BufMut};
use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::archive_id::ArchiveId;
use crate::error::{At, Error, Result};
use crate::format::folder::Folder;
use crate::io::files::Files;
use crate::io::page::{PAGE, PageReader, Pages};

/// The record has a directory to itself, so that replacing it never shares a scratch file with the
/// store's writer.
pub const ARCHIVE_RECORD: &str = "archive/before";

/// An empty file which says that the record has only been made ahead, so that its loss loses nothing.
const UNUSED: &str = "archive/unused";

/// An archive must have one of this many blocks that moved last. With one, the loss of a single
/// object would need an operator. With more, an older copy of the archive would pass.
const LAST_MOVED: usize = 2;

/// The most blocks that may be owed. Every step of the archiver tries each of them.
const MAX_OWED: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct ArchiveRecord {
    /// Every rooted block before this slot that is not owed has been verified in the archive, and
    /// need not be local.
    pub before: Slot,
    /// The archive that has those blocks. Until a block has moved, any archive will do.
    pub archive: Option<ArchiveId>,
    /// The latest blocks that have moved to that archive, in their turn or ahead of it, newest first.
    pub last_moved: Vec<BlockRef>,
    /// The same with the leftovers and owed blocks. It cannot replace `last_moved`, since an old copy
    /// of the archive may have a block that has moved again.
    pub last_of_any: Vec<BlockRef>,
    /// The slots of the blocks that were damaged when their turn came. They move once they are mended.
    pub owed: Vec<Slot>,
}

impl ArchiveRecord {
    /// Notes that a block is in the archive. It is either the next of the chain, or an earlier one.
    pub fn note_moved(&mut self, block: BlockRef) {
        self.owed.retain(|&slot| slot != block.slot);
        if block.slot >= self.before {
            self.before = block.slot.next();
            return self.note_last(block);
        }
        put_first(&mut self.last_of_any, block);
        if self.last_moved.len() < LAST_MOVED && !self.last_moved.contains(&block) {
            // Or an archive to which only such blocks have moved could be emptied unnoticed.
            self.last_moved.push(block);
        }
    }

    /// Notes that a block is in the archive, without saying that the earlier ones are.
    pub fn note_last(&mut self, block: BlockRef) {
        put_first(&mut self.last_moved, block);
        put_first(&mut self.last_of_any, block);
    }

    /// The distinct lists of blocks that moved last. The archive must have a block of each.
    pub fn last_lists(&self) -> impl Iterator<Item = &Vec<BlockRef>> {
        let other = Some(&self.last_of_any).filter(|&it| *it != self.last_moved);
        [&self.last_moved].into_iter().chain(other)
    }

    /// A slot before which blocks have moved or are owed, though perhaps not all. `None` if none has.
    pub fn reach(&self) -> Option<Slot> {
        let moved = self.last_moved.iter().map(|block| block.slot.next());
        moved.chain([self.before]).max().filter(|&slot| slot > Slot(0))
    }

    /// Passes over the next block of the chain, unless too many are owed. Returns whether it did.
    pub fn owe(&mut self, slot: Slot) -> bool {
        let has_room = self.owed.len() < MAX_OWED;
        if has_room {
            self.before = slot.next();
            self.owed.push(slot);
        }
        has_room
    }

    pub fn exists(folder: &Folder) -> Result<bool> {
        Ok(folder.file(&folder.path.join(ARCHIVE_RECORD))?.is_some())
    }

    pub fn load(folder: &Folder) -> Result<Self> {
        let Some(copies) = Self::sound_copies(folder)? else { return Ok(Self::default()) };
        match copies.into_iter().max_by_key(|copy| copy.before) {
            None if folder.file(&folder.path.join(UNUSED))?.is_some() => Ok(Self::default()),
            copy => copy.ok_or_else(|| Error::DamagedFile(folder.path.join(ARCHIVE_RECORD))),
        }
    }

    /// `None` if there is no such file.
    fn sound_copies(folder: &Folder) -> Result<Option<Vec<Self>>> {
        let path = folder.path.join(ARCHIVE_RECORD);
        let Some(file) = folder.file(&path)? else { return Ok(None) };
        let mut reader = PageReader::new(&*file);
        let records = reader.records(folder.salt, 0..file.size().at(&path)?);
        // A page that cannot be read is passed over only for a sound copy.
        reader.allow_unreadable(records.len()).at(&path)?;
        Ok(Some(records.iter().filter_map(|record| Self::decode(record)).collect()))
    }

    /// Makes the record of a new folder. An operator may think of an archive only once the disk is full.
    pub fn make_ahead(folder: &Folder, files: &mut Files) -> Result<()> {
        if !Self::exists(folder)? {
            files.open(&folder.path.join(UNUSED))?;
            Self::default().save(folder, files)?;
        }
        Ok(())
    }

    /// Makes an unused record anew if it has lost a copy, and so perhaps its room. A full disk is then left
    /// with no record, which does not keep blocks from moving.
    pub fn mend_unused(folder: &Folder, files: &mut Files) -> Result<()> {
        let copies = Self::sound_copies(folder)?.unwrap_or_default();
        let is_unused = copies.iter().all(|copy| copy.reach().is_none())
            && folder.file(&folder.path.join(UNUSED))?.is_some();
        if is_unused && copies.len() < 2 {
            files.remove(&folder.path.join(ARCHIVE_RECORD)).and_then(|()| files.sync_names())?;
            Self::make_ahead(folder, files)?;
        }
        Ok(())
    }

    /// Makes the record durable. Once the file exists this needs no free space, so that a disk which
    /// has filled during an outage of the archive can still be emptied. The two copies are
    /// overwritten in turn, and one that is not sound goes first, so at most one is ever torn.
    pub fn save(&self, folder: &Folder, files: &mut Files) -> Result<()> {
        let (path, payload) = (folder.path.join(ARCHIVE_RECORD), self.encode());
        let unused = folder.path.join(UNUSED);
        if self.reach().is_some() && folder.file(&unused)?.is_some() {
            files.remove(&unused).and_then(|()| files.sync_names())?;
        }
        let Some(file) = folder.file(&path)? else {
            return files.replace(&path, &Pages::twice(folder.salt, &payload));
        };
        let page = PAGE as u64;
        let mut reader = PageReader::new(&*file);
        let mut offsets = [0, page];
        offsets.sort_by_cached_key(|&at| reader.last_record(folder.salt, at..at + page).is_some());
        // An earlier process may have been killed before it synced the file's name.
        files.adopt(path.parent().expect("the record has a directory"));
        let mut copy = Pages::default();
        copy.push_record(folder.salt, &payload);
        offsets.into_iter().try_for_each(|offset| files.overwrite(&path, &copy, offset))
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.put_u64_le(self.before.0);
        if let Some(archive) = self.archive {
            bytes.put_u128_le(archive.0);
            bytes.put_u8(self.owed.len() as u8);
            self.owed.iter().for_each(|slot| bytes.put_u64_le(slot.0));
            self.last_lists().flatten().for_each(|block| bytes.put_slice(&block.id.0));
        }
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        let before = Slot(bytes.try_get_u64_le().ok()?);
        let archive = bytes.try_get_u128_le().ok().map(ArchiveId);
        let owed = (0..bytes.try_get_u8().unwrap_or(0))
            .map(|_| bytes.try_get_u64_le().ok().map(Slot))
            .collect::<Option<_>>()?;
        let blocks = Vec::from_iter(bytes.as_chunks().0.iter().map(|&id| BlockId(id).into()));
        let mut lists = blocks.chunks(LAST_MOVED).map(<[_]>::to_vec);
        let last_moved = lists.next().unwrap_or_default();
        let last_of_any = lists.next().unwrap_or_else(|| last_moved.clone());
        Some(Self { before, archive, last_moved, last_of_any, owed })
    }
}

fn put_first(last: &mut Vec<BlockRef>, block: BlockRef) {
    last.retain(|&it| it != block);
    last.insert(0, block);
    last.truncate(LAST_MOVED);
}
