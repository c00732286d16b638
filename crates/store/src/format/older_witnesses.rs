//! The witnesses that the file of the [latest](super::witnesses) has no room for, and those of versions
//! that stood idle. They are kept for ever, unless their sets are rooted.
//!
//! Each slot has a file, in buckets like those of the blocks, with a page for each witness. A signer's
//! witnesses are of different sets of one block, until two conflict, and then no more are added. So a slot's
//! witnesses cost a leader's peers no more than a block of its would.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use kestrel_shred::{PublicKey, SetId, Shred, SignedHeader, Slot};

use crate::error::{At, Result};
use crate::format::buckets::Bucket;
use crate::format::folder::{Folder, OLDER_WITNESSES};
use crate::format::witnesses::{decode, encode};
use crate::io::files::Files;
use crate::io::page::{PAGE, PageReader, Pages};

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

/// Adds witnesses to the file of their slot. They are durable after the next [`Files::sync_names`], if this
/// process has [adopted](Folder::adopt_way_to) the way to it.
pub fn add(folder: &Folder, files: &mut Files, slot: Slot, shreds: &[Shred]) -> Result<()> {
    let (path, pages) = (path(folder, slot), read(folder, slot)?);
    let (mut contents, mut len) = (Contents::default(), pages.len());
    for (number, shred) in pages.iter().enumerate() {
        shred.iter().for_each(|it| contents.insert(it.signed_header(), number));
    }
    let file = files.open(&path)?;
    for shred in shreds {
        let header = shred.signed_header();
        // One that the file has is written again, since its sync may have failed.
        let number = match contents.pages.get(&place(header)) {
            Some(&(_, number)) => number,
            None if contents.convicted.contains(&header.signer) => continue,
            None => {
                contents.insert(header, len);
                len += 1;
                len - 1
            }
        };
        file.write_at(&encode(folder.salt, number, shred), (number * PAGE) as u64).at(&path)?;
    }
    file.sync().at(&path)
}

/// Durably takes the witnesses of these sets out of the file of their slot. A file with a page that cannot be
/// read stays as it is.
pub fn remove(
    folder: &Folder,
    files: &mut Files,
    slot: Slot,
    sets: &BTreeSet<SetId>,
) -> Result<()> {
    let Some(all) = Option::<Vec<_>>::from_iter(read(folder, slot)?) else { return Ok(()) };
    let kept = Vec::from_iter(all.iter().filter(|it| !sets.contains(&it.signed_header().id())));
    if kept.is_empty() {
        files.remove(&path(folder, slot))?;
        files.sync_names()?;
        // Empty buckets would all be listed on the way to the latest witness. One that is not empty stays.
        let buckets = std::iter::successors(Some(Bucket::of(slot)), |it| it.parent());
        for bucket in buckets.filter(|it| it.parent().is_some()) {
            let _ = folder.disk.remove_dir(&folder.bucket_in(OLDER_WITNESSES, bucket));
        }
    } else if kept.len() < all.len() {
        let mut pages = Pages::default();
        for (number, shred) in kept.into_iter().enumerate() {
            pages.push(&encode(folder.salt, number, shred));
        }
        files.replace(&path(folder, slot), &pages)?;
    }
    Ok(())
}

/// What a slot's file has.
#[derive(Default)]
struct Contents<'a> {
    /// Each witness's header, and the number of its page.
    pages: BTreeMap<(PublicKey, u16, SetId), (&'a SignedHeader, usize)>,
    /// The signers of which two witnesses conflict.
    convicted: BTreeSet<PublicKey>,
}

impl<'a> Contents<'a> {
    fn insert(&mut self, header: &'a SignedHeader, page: usize) {
        // Among sets that agree, one that conflicts with any conflicts with a neighbour.
        let place = place(header);
        let neighbours = [self.pages.range(..place).next_back(), self.pages.range(place..).next()];
        if neighbours.into_iter().flatten().any(|(_, it)| it.0.conflict(header).is_some()) {
            self.convicted.insert(header.signer);
        }
        self.pages.insert(place, (header, page));
    }
}

fn place(header: &SignedHeader) -> (PublicKey, u16, SetId) {
    (header.signer, header.number, header.id())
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
