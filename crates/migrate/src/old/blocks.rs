//! The old formats' blocks: a file for each slot, and an object in the archive for each rooted block.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::{Buf, Bytes};
use crc_fast::CrcAlgorithm::Crc32Iscsi;
use kestrel_protocol::{BlockInfo, Write};
use kestrel_shred::{BlockRef, CodedSet, Header, Set, SetId, SignedHeader, Slot};
use kestrel_store::Archive;

use super::folder::OldFolder;
use crate::error::Result;
use crate::files;

/// The bits of a manifest's commit number which say that two optional lists come before its sets.
const HAS_HIDDEN: u64 = 1 << 63;
const HAS_GROUNDS: u64 = 1 << 60;

/// A block with all its sets, in order.
pub struct Block(BlockInfo, Vec<Set>);

impl Block {
    /// Follows the links back from the block's last set.
    fn among(sets: &BTreeMap<SetId, Set>, block: BlockRef) -> Option<Self> {
        let mut set = sets.get(&block.id.into()).filter(|it| it.header().block() == Some(block))?;
        let mut chain = vec![set.clone()];
        while set.header().number > 0 {
            set = sets.get(&set.header().previous)?;
            chain.push(set.clone());
        }
        chain.reverse();
        let (first, len) = (set.header(), chain.iter().map(|set| set.header().len).sum());
        Some(Self(BlockInfo { block, parent: first.parent(), len, signer: first.signer }, chain))
    }

    pub fn bytes(&self) -> usize {
        self.0.len as usize
    }

    pub fn into_writes(self) -> impl Iterator<Item = Write> {
        let claim =
            Write::Block(self.0, self.1.iter().map(|set| set.header().id()).collect(), None);
        self.1.into_iter().map(Write::Set).chain([claim])
    }
}

/// A slot's file has the data of sets, and after each completed block a *manifest* of all the slot's blocks.
#[derive(Default)]
pub struct SlotFile {
    /// The blocks of the last manifest.
    pub blocks: BTreeSet<BlockRef>,
    /// The sound sets of any manifest.
    sets: BTreeMap<SetId, Set>,
}

impl SlotFile {
    pub fn block(&self, block: BlockRef) -> Option<Block> {
        Block::among(&self.sets, block)
    }
}

fn signed_header(bytes: &mut &[u8]) -> Option<SignedHeader> {
    let header = Header::from_bytes(bytes.split_off(..Header::BYTES)?.first_chunk()?).ok()?;
    Some(SignedHeader::new(header, *bytes.split_off(..64)?.first_chunk()?))
}

/// Each set's header, the offset of its data, and that data's checksum.
fn decode_manifest(mut bytes: &[u8]) -> Option<Vec<(SignedHeader, usize, u32)>> {
    let word = bytes.try_get_u64_le().ok()?;
    for (bit, skipped, item_bytes) in [(HAS_HIDDEN, 8, 32), (HAS_GROUNDS, 0, 40)] {
        if word & bit != 0 {
            bytes.split_off(..skipped)?;
            let items = bytes.try_get_u32_le().ok()? as usize;
            bytes.split_off(..items * item_bytes)?;
        }
    }
    let entry = || {
        Some((
            signed_header(&mut bytes)?,
            bytes.try_get_u64_le().ok()? as usize,
            bytes.try_get_u32_le().ok()?,
        ))
    };
    Some(std::iter::from_fn(entry).collect())
}

fn set_at(bytes: &Bytes, offset: usize, header: SignedHeader) -> Option<Set> {
    let data = bytes.get(offset..)?.get(..header.len as usize)?;
    Set::from_storage_unchecked(header, bytes.slice_ref(data)).ok()
}

/// The buckets that lead to a slot, with a slash after each. Its own is its number without the last hexadecimal
/// digit, and without the last before that which is not zero. A bucket's parent lacks its last byte that is not zero.
fn buckets(slot: Slot) -> String {
    let without_last = |number: u64, bits: u32| {
        number & u64::MAX.unbounded_shl(number.trailing_zeros() / bits * bits + bits)
    };
    let upwards = std::iter::successors(Some(without_last(slot.0 & !0xf, 4)), |&it| {
        Some(without_last(it, 8))
    });
    upwards
        .take_while(|&bucket| bucket > 0)
        .fold(String::new(), |path, bucket| format!("from-{bucket}/{path}"))
}

impl OldFolder<'_> {
    /// The `wanted` slots that have a file.
    pub fn slots(&self, wanted: impl Fn(Slot) -> bool) -> Result<BTreeSet<Slot>> {
        let mut slots = BTreeSet::new();
        files::walk(self.disk, &self.path.join("blocks"), &mut |slot, _| {
            slots.extend(Some(Slot(slot)).filter(|&it| wanted(it)));
            Ok(())
        })?;
        Ok(slots)
    }

    pub fn slot_path(&self, slot: Slot) -> PathBuf {
        self.path.join(format!("blocks/{}{slot}", buckets(slot)))
    }

    pub fn slot_file(&self, slot: Slot) -> Result<SlotFile> {
        let file = self.read(&self.slot_path(slot))?;
        // A leader can fill its block with what passes for a record, but cannot know the key of this MAC.
        let manifests = self.records(slot.0, &file).filter_map(|record| {
            let (bytes, mac) = record.split_last_chunk::<{ blake3::OUT_LEN }>()?;
            let mut hasher = blake3::Hasher::new_keyed(&self.manifest_key);
            (hasher.update(&slot.0.to_le_bytes()).update(bytes).finalize() == *mac)
                .then(|| decode_manifest(bytes))?
        });
        let mut found = SlotFile::default();
        for (age, manifest) in manifests.enumerate() {
            for (header, offset, sum) in manifest {
                found.blocks.extend(header.block().filter(|_| age == 0));
                let is_sound = |set: &Set| crc_fast::checksum(Crc32Iscsi, set.data()) as u32 == sum;
                found.sets.extend(
                    set_at(&file, offset, header).filter(is_sound).map(|set| (header.id(), set)),
                );
            }
        }
        Ok(found)
    }

    /// `None` if the block's object is absent or damaged.
    pub fn archived(&self, archive: &dyn Archive, block: BlockRef) -> Result<Option<Block>> {
        let name = format!("{}/{}{}-{}", self.cluster, buckets(block.slot), block.slot, block.id);
        let object = archive
            .get(&name, 0..u32::MAX.into())
            .map_err(|it| kestrel_store::Error::Archive(it.into()))?;
        Ok(object.and_then(|object| Block::among(&self.decode_object(&object)?, block)))
    }

    /// An object is a count, so many signed headers, and their sets' data. It has no checksum, so each set is
    /// checked against its signature.
    fn decode_object(&self, object: &Bytes) -> Option<BTreeMap<SetId, Set>> {
        let mut bytes = object.strip_prefix(b"kestrel3")?;
        let count = bytes.try_get_u32_le().ok()?;
        let headers: Vec<_> =
            (0..count).map(|_| signed_header(&mut bytes)).collect::<Option<_>>()?;
        let mut offset = object.len() - bytes.len();
        let sets = headers.into_iter().map(|header| {
            let set = set_at(object, offset, header)?;
            offset += header.len as usize;
            (header.verify(self.cluster).is_ok() && CodedSet::encode(&set).is_ok())
                .then(|| (header.id(), set))
        });
        sets.collect()
    }
}
