//! A slot's manifest: the record at the end of its file that says where each claimed set lies.
//!
//! A manifest lists only sets that belong to a completed block. It does not list the blocks,
//! because each can be found from its last set by following the links in the headers.
//!
//! The rest of the file is block data, which the slot's leader chose. After a crash that data can
//! be at the end of the file, where it could imitate a manifest. So a manifest ends in a MAC under
//! the folder's secret key.
//!
//! Above the root nothing else records a block, so a manifest is written twice, and either copy will do.
//!
//! Pages that cannot be read may hide both copies of a later manifest than the one that is found. That one
//! is then *in doubt*: what it lists is there, and what it does not list may be there too. A manifest that
//! is written after it says where the hidden one ends, and takes in its blocks once it can be read.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockId, BlockRef, Header, Set, SetId, SignedHeader, Slot};

use crate::error::{At, Result};
use crate::format::folder::Folder;
use crate::io::disk::DiskFile;
use crate::io::page::{self, PAGE, PageReader, Pages};

/// The encoded size of an [`Entry`]: a header, a signature, an offset and a checksum.
const ENTRY_BYTES: usize = Header::BYTES + 64 + 8 + 4;

const MAC_BYTES: usize = blake3::OUT_LEN;

/// The bit of the encoded commit number which says that a [`Hidden`] follows it.
const HAS_HIDDEN: u64 = 1 << 63;
/// The bits that say where the other copy lies. Older folders have manifests with one copy, and neither bit.
const COPY_FOLLOWS: u64 = 1 << 62;
const COPY_PRECEDES: u64 = 1 << 61;
/// The bit which says that a table comes before the sets which an earlier release wrote, and which is skipped.
const HAS_GROUNDS: u64 = 1 << 60;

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

/// An earlier manifest of the same file, which could not be read when a later one was written.
#[derive(Clone, Debug, Default)]
pub struct Hidden {
    /// The offset in the file at or before which it ends.
    end: u64,
    /// The blocks that have been dropped since, and that it must not bring back.
    gone: Vec<BlockId>,
}

impl Hidden {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.put_u64_le(self.end);
        bytes.put_u32_le(self.gone.len() as u32);
        self.gone.iter().for_each(|id| bytes.put_slice(&id.0));
        bytes
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let mut hidden = Self { end: bytes.try_get_u64_le().ok()?, gone: Vec::new() };
        for _ in 0..bytes.try_get_u32_le().ok()? {
            let mut id = BlockId::default();
            bytes.try_copy_to_slice(&mut id.0).ok()?;
            hidden.gone.push(id);
        }
        Some(hidden)
    }
}

/// The completed blocks of one slot. The default is a slot that has none.
#[derive(Clone, Debug, Default)]
pub struct Manifest {
    /// The number of the commit that wrote this manifest. Only a folder's latest commit can be
    /// torn.
    pub commit: u64,
    pub sets: BTreeMap<SetId, Entry>,
    /// The offset in the file at which its first copy begins.
    pub start: u64,
    /// The offset at which its last copy ends, or that of any manifest that it may hide.
    pub end: u64,
    /// Whether a later manifest may lie in a page that could not be read.
    pub is_in_doubt: bool,
    /// Set for as long as the file may have blocks that `sets` lacks, and so whenever it is in doubt.
    pub hidden: Option<Hidden>,
}

impl Manifest {
    /// Whether a page that could not be read may list more blocks.
    pub fn is_partial(&self) -> bool {
        self.hidden.is_some()
    }

    /// Whether both copies can be read, and are sound.
    pub fn has_both_copies(&self, file: &dyn DiskFile, folder: &Folder, slot: Slot) -> bool {
        PageReader::new(file).records(folder.salt.at(slot.0), self.start..self.end).len() == 2
    }

    /// Whether a copy that was written is no longer sound. Older folders were written with only one.
    pub fn has_lost_a_copy(&self, file: &dyn DiskFile, folder: &Folder, slot: Slot) -> bool {
        let copies = PageReader::new(file).records(folder.salt.at(slot.0), self.start..self.end);
        matches!(&copies[..], [only] if page::record_bytes(only.len()) < self.end - self.start)
    }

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
        if !found.is_partial() {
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
                found = Self::decode(bytes, record.extent).unwrap_or_default();
                break;
            }
            // A forged record may claim any length, and so could hide the real manifest. Only its
            // last page is skipped.
            range.end = record.extent.end - PAGE as u64;
        }
        let is_in_doubt = reader.has_failed_from(found.end);
        if let Some(hidden) = found.hidden.take_if(|hidden| hidden.end < found.end) {
            let earlier = Self::search(hidden.end, file, folder, slot);
            let gone = Vec::from_iter(hidden.gone.iter().map(|&id| BlockRef { slot, id }));
            let Self { sets, .. } = earlier.without(&gone);
            for (id, entry) in sets {
                // Of two copies of a set, the later was written to mend the other.
                if found.sets.get(&id).is_none_or(|listed| listed.offset < entry.offset) {
                    found.sets.insert(id, entry);
                }
            }
            found.hidden = earlier.is_partial().then_some(hidden);
        }
        if is_in_doubt {
            (found.end, found.is_in_doubt) = (page::padded(end as usize), true);
            // What the manifest that was found has dropped, the later one may have stored again.
            found.hidden = Some(Hidden { end: found.end, gone: Vec::new() });
        }
        found
    }

    fn decode(mut bytes: &[u8], copy: Range<u64>) -> Option<Self> {
        let word = bytes.try_get_u64_le().ok()?;
        let hidden = if word & HAS_HIDDEN == 0 { None } else { Some(Hidden::decode(&mut bytes)?) };
        if word & HAS_GROUNDS != 0 {
            let entries = bytes.try_get_u32_le().ok()? as usize;
            bytes = bytes.get(entries * (size_of::<BlockId>() + 8)..)?;
        }
        let sets = bytes.as_chunks::<ENTRY_BYTES>().0.iter().map(|entry| {
            let (header, rest) = entry.split_first_chunk()?;
            let (signature, mut rest) = rest.split_first_chunk()?;
            let header = SignedHeader::new(Header::from_bytes(header).ok()?, *signature);
            let entry = Entry { header, offset: rest.get_u64_le(), checksum: rest.get_u32_le() };
            Some((header.id(), entry))
        });
        let sets = sets.collect::<Option<_>>()?;
        let other_copy = |bit| if word & bit == 0 { 0 } else { copy.end - copy.start };
        let start = copy.start.saturating_sub(other_copy(COPY_PRECEDES));
        let end = copy.end + other_copy(COPY_FOLLOWS);
        let commit = word & !(HAS_HIDDEN | COPY_FOLLOWS | COPY_PRECEDES | HAS_GROUNDS);
        Some(Self { commit, sets, start, end, is_in_doubt: false, hidden })
    }

    /// Appends both copies of the manifest to `pages`, which will be written at `offset`.
    pub fn push(&mut self, pages: &mut Pages, offset: u64, folder: &Folder, slot: Slot) {
        self.start = offset + pages.len() as u64;
        for copy in [COPY_FOLLOWS, COPY_PRECEDES] {
            pages.push_record(folder.salt.at(slot.0), &self.encode(copy, folder, slot));
        }
        (self.end, self.is_in_doubt) = (offset + pages.len() as u64, false);
    }

    fn encode(&self, copy: u64, folder: &Folder, slot: Slot) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.encoded_len());
        let has_hidden = if self.is_partial() { HAS_HIDDEN } else { 0 };
        bytes.put_u64_le(self.commit | copy | has_hidden);
        bytes.extend(self.hidden.iter().flat_map(Hidden::encode));
        for entry in self.sets.values() {
            bytes.put_slice(&entry.header.to_bytes());
            bytes.put_slice(entry.header.signature());
            bytes.put_u64_le(entry.offset);
            bytes.put_u32_le(entry.checksum);
        }
        bytes.extend(mac(folder, slot, &bytes).as_bytes());
        bytes
    }

    fn encoded_len(&self) -> usize {
        let hidden = self.hidden.as_ref().map_or(0, |hidden| hidden.encode().len());
        8 + hidden + self.sets.len() * ENTRY_BYTES + MAC_BYTES
    }

    /// The bytes that a file needs to hold the manifest and its sets.
    pub fn space(&self) -> u64 {
        let sets: u64 = self.sets.values().map(Entry::space).sum();
        sets + 2 * page::record_bytes(self.encoded_len())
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
        let mut hidden = self.hidden.clone();
        hidden.iter_mut().for_each(|hidden| hidden.gone.extend(gone.iter().map(|block| block.id)));
        Self { sets: sets.collect(), hidden, ..*self }
    }
}
