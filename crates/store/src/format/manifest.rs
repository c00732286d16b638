//! A slot's manifest: the record at the end of its file that says where each claimed set lies.
//!
//! A manifest lists only sets that belong to a completed block. It does not list the blocks,
//! because each can be found from its last set by following the links in the headers.
//!
//! The rest of the file is block data, which the slot's leader chose. After a crash that data can
//! be at the end of the file, where it could imitate a manifest. So a manifest ends in a MAC under
//! the folder's secret key.
//!
//! A page that cannot be read may hide a later manifest than the one that is found. That one is then
//! *in doubt*: what it lists is there, and what it does not list may be there too.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockRef, Header, Set, SetId, SignedHeader, Slot};

use crate::error::{At, Result};
use crate::format::folder::Folder;
use crate::io::disk::DiskFile;
use crate::io::page::{self, PAGE, PageReader, Pages};

/// The encoded size of an [`Entry`]: a header, a signature, an offset and a checksum.
const ENTRY_BYTES: usize = Header::BYTES + 64 + 8 + 4;

const MAC_BYTES: usize = blake3::OUT_LEN;

fn mac(folder: &Folder, slot: Slot, bytes: &[u8]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(&folder.manifest_key.0);
    hasher.update(&slot.0.to_le_bytes()).update(bytes).finalize()
}

/// A set whose data is in its slot's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub header: SignedHeader,
    pub offset: u64,
    pub checksum: u32,
}

impl Entry {
    /// The entry for `set`, once it has been written at `offset`.
    pub fn new(set: &Set, offset: u64) -> Self {
        Self { header: *set.header(), offset, checksum: page::checksum(set.data()) }
    }

    /// The set, unless it is unreadable or fails its checksum.
    pub fn read(&self, file: &dyn DiskFile) -> Option<Set> {
        self.check(PageReader::new(file).read(self.offset, self.header.len as usize))
    }

    /// Whether the set is known to be wrong on disk. One that cannot be read may be sound.
    pub fn is_corrupt(&self, file: &dyn DiskFile) -> bool {
        let mut reader = PageReader::new(file);
        let data = reader.read(self.offset, self.header.len as usize);
        !reader.has_failed_from(0) && self.check(data).is_none()
    }

    /// The set, if `data` passes its checksum.
    pub fn check(&self, data: Bytes) -> Option<Set> {
        (page::checksum(&data) == self.checksum).then_some(())?;
        Set::from_storage_unchecked(self.header, data).ok()
    }

    /// The space that the set occupies in its file.
    pub fn space(&self) -> u64 {
        page::padded(self.header.len as usize)
    }
}

/// The completed blocks of one slot. The default is a slot that has none.
#[derive(Clone, Debug, Default)]
pub struct Manifest {
    /// The number of the commit that wrote this manifest. Only a folder's latest commit can be
    /// torn.
    pub commit: u64,
    pub sets: BTreeMap<SetId, Entry>,
    /// The offset in the file at which the manifest ends, or any that it may hide.
    pub end: u64,
    /// Whether a later manifest may lie in a page that could not be read.
    pub is_in_doubt: bool,
}

impl Manifest {
    /// The last valid manifest in a slot's file, or an empty one if the file has none. `None` if
    /// there is no such file.
    pub fn load(folder: &Folder, slot: Slot) -> Result<Option<Self>> {
        let path = folder.slot_file(slot);
        let Some(file) = folder.file(&path)? else { return Ok(None) };
        Self::last_before(file.size().at(&path)?, &*file, folder, slot).map(Some)
    }

    /// The last valid manifest before `end` in a slot's file, or an empty one.
    pub fn last_before(end: u64, file: &dyn DiskFile, folder: &Folder, slot: Slot) -> Result<Self> {
        let found = Self::search(end, file, folder, slot);
        if !found.is_in_doubt {
            return Ok(found);
        }
        // A drive that is down for a while must not pass for a bad sector.
        folder.check_drive().map(|()| Self::search(end, file, folder, slot))
    }

    fn search(end: u64, file: &dyn DiskFile, folder: &Folder, slot: Slot) -> Self {
        let (mut reader, mut range, mut found) = (PageReader::new(file), 0..end, Self::default());
        while let Some(record) = reader.last_record(folder.salt.at(slot.0), range.clone()) {
            if let Some((bytes, tag)) = record.payload.split_last_chunk::<MAC_BYTES>()
                && mac(folder, slot, bytes) == *tag
            {
                found = Self::decode(bytes, record.extent.end).unwrap_or_default();
                break;
            }
            // A forged record may claim any length, and so could hide the real manifest. Only its
            // last page is skipped.
            range.end = record.extent.end - PAGE as u64;
        }
        if reader.has_failed_from(found.end) {
            (found.end, found.is_in_doubt) = (page::padded(end as usize), true);
        }
        found
    }

    fn decode(mut bytes: &[u8], end: u64) -> Option<Self> {
        let commit = bytes.try_get_u64_le().ok()?;
        let sets = bytes.as_chunks::<ENTRY_BYTES>().0.iter().map(|entry| {
            let (header, rest) = entry.split_first_chunk()?;
            let (signature, mut rest) = rest.split_first_chunk()?;
            let header = SignedHeader::new(Header::from_bytes(header).ok()?, *signature);
            let entry = Entry { header, offset: rest.get_u64_le(), checksum: rest.get_u32_le() };
            Some((header.id(), entry))
        });
        Some(Self { commit, sets: sets.collect::<Option<_>>()?, end, is_in_doubt: false })
    }

    /// Appends the manifest to `pages`, which will be written at `offset`.
    pub fn push(&mut self, pages: &mut Pages, offset: u64, folder: &Folder, slot: Slot) {
        let mut bytes = Vec::with_capacity(self.encoded_len());
        bytes.put_u64_le(self.commit);
        for entry in self.sets.values() {
            bytes.put_slice(&entry.header.to_bytes());
            bytes.put_slice(entry.header.signature());
            bytes.put_u64_le(entry.offset);
            bytes.put_u32_le(entry.checksum);
        }
        bytes.extend(mac(folder, slot, &bytes).as_bytes());
        pages.push_record(folder.salt.at(slot.0), &bytes);
        (self.end, self.is_in_doubt) = (offset + pages.len() as u64, false);
    }

    fn encoded_len(&self) -> usize {
        8 + self.sets.len() * ENTRY_BYTES + MAC_BYTES
    }

    /// The bytes that a file needs to hold the manifest and its sets.
    pub fn space(&self) -> u64 {
        self.sets.values().map(Entry::space).sum::<u64>() + page::record_bytes(self.encoded_len())
    }

    /// A block and its sets, in order, if they are all here.
    pub fn block(&self, block: BlockRef) -> Option<(BlockInfo, Vec<&Entry>)> {
        let mut entry = self.sets.get(&block.id.into())?;
        (entry.header.block() == Some(block)).then_some(())?;
        let mut entries = vec![entry];
        let signer = entry.header.signer;
        while entry.header.number > 0 {
            entry =
                self.sets.get(&entry.header.previous).filter(|it| it.header.signer == signer)?;
            entries.push(entry);
        }
        entries.reverse();
        let len = entries.iter().map(|entry| entry.header.len).sum();
        Some((BlockInfo { block, parent: entry.header.parent(), len, signer }, entries))
    }

    /// Every block and its sets.
    pub fn blocks(&self) -> impl Iterator<Item = (BlockInfo, Vec<&Entry>)> {
        self.sets.values().filter_map(|entry| self.block(entry.header.block()?))
    }

    /// This manifest without the blocks in `gone`. Sets that those share with other blocks are
    /// kept.
    pub fn without(&self, gone: &[BlockRef]) -> Self {
        let kept = self.blocks().filter(|(info, _)| !gone.contains(&info.block));
        let sets = kept.flat_map(|(_, sets)| sets).map(|entry| (entry.header.id(), *entry));
        Self { sets: sets.collect(), ..*self }
    }
}
