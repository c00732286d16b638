//! The witnesses that the file of the [latest](super::witnesses) has no room for, and those of every version's
//! lower sets. They are kept for ever.
//!
//! Each slot has a file, in buckets like those of the blocks, with a page for each witness. A signer's
//! witnesses are of different sets of one block, until two conflict, and then no more are added. So a slot's
//! witnesses cost a leader's peers no more than a block of its would.

use std::path::PathBuf;

use kestrel_shred::{Shred, Slot};

use crate::error::{At, Result};
use crate::format::buckets::Bucket;
use crate::format::folder::{Folder, OLDER_WITNESSES};
use crate::format::witnesses::{decode, encode};
use crate::io::files::Files;
use crate::io::page::{PAGE, PageReader};

pub fn path(folder: &Folder, slot: Slot) -> PathBuf {
    folder.bucket_in(OLDER_WITNESSES, Bucket::of(slot)).join(slot.to_string())
}

/// The witness in each page of a slot's file; `None` for a page that is damaged or cannot be read.
pub fn read(folder: &Folder, slot: Slot) -> Result<Vec<Option<Shred>>> {
    let path = path(folder, slot);
    let Some(file) = folder.file(&path)? else { return Ok(Vec::new()) };
    let pages = file.size().at(&path)? as usize / PAGE;
    let bytes = PageReader::new(&*file).read(0, pages * PAGE);
    let shreds = bytes.chunks(PAGE).zip(0..).map(|(page, at)| decode(folder.salt.at(at), page));
    Ok(shreds.map(|shred| shred.filter(|it| it.signed_header().slot == slot)).collect())
}

/// Adds witnesses to the file of their slot. They are durable after the next [`Files::sync_names`].
pub fn add(folder: &Folder, files: &mut Files, slot: Slot, shreds: &[Shred]) -> Result<()> {
    let (path, mut pages) = (path(folder, slot), read(folder, slot)?);
    let file = files.open(&path)?;
    for shred in shreds {
        let header = shred.signed_header();
        let is_same =
            |it: &Option<Shred>| it.as_ref().is_some_and(|it| it.signed_header() == header);
        // One that the file has is written again, since its sync may have failed.
        let number = match pages.iter().position(is_same) {
            Some(number) => number,
            None if has_conflict(&pages, shred) => continue,
            None => {
                pages.push(Some(shred.clone()));
                pages.len() - 1
            }
        };
        file.write_at(&encode(folder.salt, number, shred), (number * PAGE) as u64).at(&path)?;
    }
    folder.adopt_way_to(files, OLDER_WITNESSES, slot);
    file.sync().at(&path)
}

/// Whether two of these witnesses are already a proof against the signer of `shred`.
fn has_conflict(pages: &[Option<Shred>], shred: &Shred) -> bool {
    let headers = pages.iter().flatten().map(Shred::signed_header);
    let own = Vec::from_iter(headers.filter(|it| it.signer == shred.signed_header().signer));
    // No witness is added after a conflict, so the last is one of the two.
    own.last().is_some_and(|last| own.iter().any(|it| it.conflict(last).is_some()))
}

/// The latest slot up to `until` that has a file, and is none of the sorted slots in `except`. Only the buckets
/// on the way to it are listed.
pub fn last_slot(folder: &Folder, until: Slot, except: &[Slot]) -> Result<Option<Slot>> {
    let (mut last, mut buckets) = (None, vec![Bucket::TOP]);
    while let Some(bucket) = buckets.pop() {
        if Some(bucket.last()) > last {
            let names = folder.names(folder.bucket_in(OLDER_WITNESSES, bucket))?;
            let slots = names.iter().filter_map(|name| name.parse().ok().map(Slot));
            let wanted = slots.filter(|slot| *slot <= until && except.binary_search(slot).is_err());
            last = last.max(wanted.max());
            let inner = names.iter().filter_map(|name| Bucket::named(name));
            buckets.extend(inner.filter(|it| it.parent() == Some(bucket) && it.first() <= until));
            buckets.sort_by_key(|it| it.first());
        }
    }
    Ok(last)
}
