//! A block as one object in an archive, and the record of how far a folder has moved its blocks.
//!
//! An object holds nothing that is particular to one node, so several nodes can share an archive.

use std::path::PathBuf;

use bytes::{BufMut, Bytes};
use kestrel_shred::{BlockRef, ClusterId, CodedSet, Header, Set, SignedHeader, Slot};

use crate::error::{At, Error, Result};
use crate::format::folder::{BUCKET_SLOTS, Folder};
use crate::io::files::Files;
use crate::io::page::{self, PAGE, Pages};

const MAGIC: &[u8; 8] = b"kestrel3";

/// The record has a directory to itself, so that replacing it never shares a scratch file with the
/// store's writer.
const ARCHIVED_BEFORE: &str = "archive/before";

pub fn object_name(cluster: ClusterId, block: BlockRef) -> String {
    let slot = block.slot.0;
    format!("{cluster}/{}/{slot}-{}", slot - slot % BUCKET_SLOTS, block.id)
}

pub fn encode(sets: &[Set]) -> Bytes {
    let len: usize = sets.iter().map(|set| Header::BYTES + 64 + set.data().len()).sum();
    let mut bytes = Vec::with_capacity(MAGIC.len() + len + 4);
    bytes.put_slice(MAGIC);
    for set in sets {
        bytes.put_slice(&set.header().to_bytes());
        bytes.put_slice(set.header().signature());
        bytes.put_slice(set.data());
    }
    bytes.put_u32_le(page::checksum(&bytes));
    bytes.into()
}

/// The sets in an object, if they are exactly those of `block`.
///
/// The block's id commits to every header, and each header to its set's data, so the archive is not
/// trusted for either. The id leaves out the signatures, so each is checked against its signer.
pub fn decode(cluster: ClusterId, block: BlockRef, object: &Bytes) -> Option<Vec<Set>> {
    let (body, checksum) = object.split_last_chunk()?;
    (page::checksum(body) == u32::from_le_bytes(*checksum)).then_some(())?;
    let mut rest = body.strip_prefix(MAGIC)?;
    let mut sets = Vec::new();
    let mut previous: Option<SignedHeader> = None;
    while !rest.is_empty() {
        let (header, after_header) = rest.split_first_chunk()?;
        let (signature, after_signature) = after_header.split_first_chunk()?;
        let header = SignedHeader::new(Header::from_bytes(header).ok()?, *signature);
        let (data, after_data) = after_signature.split_at_checked(header.len as usize)?;
        let follows =
            previous.is_none_or(|it| it.id() == header.previous && it.signer == header.signer);
        (follows && usize::from(header.number) == sets.len()).then_some(())?;
        sets.push(Set::from_storage_unchecked(header, object.slice_ref(data)).ok()?);
        (previous, rest) = (Some(header), after_data);
    }
    (sets.last()?.header().block() == Some(block)).then_some(())?;
    let is_sound =
        |set: &Set| set.header().verify(cluster).is_ok() && CodedSet::encode(set).is_ok();
    sets.iter().all(is_sound).then_some(sets)
}

fn record_path(folder: &Folder) -> PathBuf {
    folder.path.join(ARCHIVED_BEFORE)
}

/// The slot before which every rooted block has been verified in the archive; 0 if none has.
pub fn load_archived_before(folder: &Folder) -> Result<Slot> {
    let path = record_path(folder);
    let Some(file) = folder.file(&path)? else { return Ok(Slot(0)) };
    let mut highest = None;
    let mut end = file.size().at(&path)?;
    while let Some(record) = page::last_record(&*file, folder.salt, 0..end).at(&path)? {
        highest = highest.max(record.payload[..].try_into().ok().map(u64::from_le_bytes));
        end = record.extent.start;
    }
    highest.map(Slot).ok_or(Error::DamagedFile(path))
}

/// Durably records `slot`. Once the file exists this needs no free space, so that a disk which has
/// filled during an outage of the archive can still be emptied. The two copies are overwritten in
/// turn, so a crash tears at most one.
pub fn save_archived_before(folder: &Folder, files: &mut Files, slot: Slot) -> Result<()> {
    let (path, payload) = (record_path(folder), slot.0.to_le_bytes());
    if folder.file(&path)?.is_none() {
        return files.replace(&path, &Pages::twice(folder.salt, &payload));
    }
    // An earlier process may have been killed before it synced the file's name.
    files.adopt(path.parent().expect("the record has a directory"));
    let mut copy = Pages::default();
    copy.push_record(folder.salt, &payload);
    [0, PAGE as u64].into_iter().try_for_each(|offset| files.overwrite(&path, &copy, offset))
}
