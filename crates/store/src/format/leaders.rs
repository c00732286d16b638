//! Who led the slots that have no rooted block, which the protocol forgets sooner or later.
//!
//! Each note is the name of an empty file, in buckets like those of the blocks.

use std::path::PathBuf;

use kestrel_shred::{PublicKey, Slot};

use crate::error::{At, Result};
use crate::format::buckets::Bucket;
use crate::format::folder::{Folder, LEADERS};
use crate::io::files::Files;

fn path(folder: &Folder, slot: Slot, key: PublicKey) -> PathBuf {
    folder.bucket_in(LEADERS, Bucket::of(slot)).join(format!("{slot}-{key}"))
}

/// The keys that are noted for `slot`; none if its bucket cannot be listed.
pub fn noted(folder: &Folder, slot: Slot) -> Vec<PublicKey> {
    let names = folder.names(folder.bucket_in(LEADERS, Bucket::of(slot))).unwrap_or_default();
    let prefix = format!("{slot}-");
    names.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok()).collect()
}

/// Durably notes that `key` led `slot`.
pub fn note(folder: &Folder, files: &mut Files, slot: Slot, key: PublicKey) -> Result<()> {
    let path = path(folder, slot, key);
    files.open(&path)?.sync().at(&path)?;
    folder.adopt_way_to(files, LEADERS, slot);
    files.sync_names()
}
