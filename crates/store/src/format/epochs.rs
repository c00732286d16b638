//! A folder's epoch files, and the list of epochs by which a lost file is detected.
//!
//! A node that lacks an epoch would accept blocks from the previous epoch's leaders, so a lost file
//! must not look like an epoch that was never given. The list is kept outside the epochs'
//! directory, and is written after each epoch's own file. If the list itself is lost, it is rebuilt
//! from the files.

use std::collections::BTreeSet;

use kestrel_protocol::{EpochDigest, EpochSpec};

use crate::error::{Error, Result};
use crate::format::folder::{EPOCH_LIST, EPOCHS, Folder};
use crate::io::files::Files;
use crate::io::page::Pages;

/// Every validator set that has a file, in order.
pub fn read(folder: &Folder) -> Result<Vec<EpochSpec>> {
    let read = |first_slot| {
        let path = folder.numbered(EPOCHS, first_slot);
        let json = folder.document(&path)?.unwrap_or_default();
        serde_json::from_slice(&json).map_err(|_| Error::DamagedFile(path))
    };
    folder.numbers(EPOCHS)?.into_iter().map(read).collect()
}

/// The validator sets that were once stored, and are not among those `held`.
pub fn lost(folder: &Folder, held: &[EpochSpec]) -> Result<Vec<EpochDigest>> {
    let is_held = |epoch: &EpochDigest| held.iter().any(|spec| spec.first_slot == epoch.first_slot);
    Ok(list(folder)?.into_iter().filter(|epoch| !is_held(epoch)).collect())
}

/// Durably adds to the list those of `specs` that it lacks.
pub fn enlist(folder: &Folder, files: &mut Files, specs: &[EpochSpec]) -> Result<()> {
    let mut list = list(folder)?;
    let listed = list.len();
    list.extend(specs.iter().map(EpochSpec::digest));
    if list.len() == listed {
        // An earlier try may have put the list in place, and then failed to sync its name.
        return files.sync_names();
    }
    let json = serde_json::to_vec(&list).expect("a digest is plain data");
    files.replace(&folder.path.join(EPOCH_LIST), &Pages::twice(folder.salt, &json))
}

fn list(folder: &Folder) -> Result<BTreeSet<EpochDigest>> {
    let json = match folder.document(&folder.path.join(EPOCH_LIST)) {
        Err(Error::DamagedFile(_)) => None,
        json => json?,
    };
    Ok(json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default())
}
