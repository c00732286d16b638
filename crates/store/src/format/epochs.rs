//! A folder's epoch files, and the list of epochs by which a lost file is detected.
//!
//! No other epoch may take the place of one that a node has confirmed, so a lost file
//! must not look like an epoch that was never given. The list is kept outside the epochs'
//! directory, and is written after each epoch's own file. If the list itself is lost, it is rebuilt
//! from the files.
//!
//! The list also says before which slot the epochs have been forgotten on purpose. That is written
//! before their files are removed, and a file that a crash has left behind is ignored.

use std::collections::BTreeSet;

use kestrel_protocol::{EpochDigest, EpochSpec};
use kestrel_shred::{PublicKey, Slot};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::format::folder::{EPOCH_LIST, EPOCHS, Folder};
use crate::io::files::Files;
use crate::io::page::Pages;

/// The epochs that a folder should have.
#[derive(Default, Serialize, Deserialize)]
pub struct EpochList {
    /// The epochs that begin before this slot have been forgotten.
    pub kept_from: Slot,
    epochs: BTreeSet<EpochDigest>,
    /// What an earlier build had voided or put in doubt. It counts for nothing.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    barred_proofs: BTreeSet<(Slot, PublicKey)>,
}

impl EpochList {
    pub fn load(folder: &Folder) -> Result<Self> {
        let json = folder.replaceable_document(&folder.path.join(EPOCH_LIST))?;
        Ok(json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default())
    }

    fn save(&self, folder: &Folder, files: &mut Files) -> Result<()> {
        let json = serde_json::to_vec(self).expect("a digest is plain data");
        files.replace(&folder.path.join(EPOCH_LIST), &Pages::twice(folder.salt, &json))
    }

    /// Every validator set that has a file and is not forgotten, in order.
    ///
    /// An earlier release let an epoch run on until the next began. Unless such an epoch names an end that the
    /// next one respects, only its first slot is certain, so it ends there until the client extends it.
    pub fn held(&self, folder: &Folder) -> Result<Vec<EpochSpec>> {
        let read = |first_slot| {
            let path = folder.numbered(EPOCHS, first_slot);
            let json = folder.document(&path)?.unwrap_or_default();
            serde_json::from_slice(&json).map_err(|_| Error::DamagedFile(path))
        };
        let kept = folder.numbers(EPOCHS)?.into_iter().filter(|&slot| slot >= self.kept_from);
        let mut held: Vec<EpochSpec> = kept.map(read).collect::<Result<_>>()?;
        let firsts =
            held.iter().map(|it| it.first_slot).chain(self.epochs.iter().map(|it| it.first_slot));
        let bounds = BTreeSet::from_iter(firsts.chain([EpochSpec::NO_END]));
        for spec in &mut held {
            if bounds.range(spec.first_slot..).nth(1).is_some_and(|&next| next <= spec.last_slot) {
                spec.last_slot = spec.first_slot;
            }
        }
        Ok(held)
    }

    /// The validator sets that were once stored, and are not among those `held`.
    pub fn lost(&self, held: &[EpochSpec]) -> Vec<EpochDigest> {
        let is_held = |first| held.binary_search_by_key(&first, |spec| spec.first_slot).is_ok();
        let mut lost =
            Vec::from_iter(self.epochs.iter().copied().filter(|it| !is_held(it.first_slot)));
        // An epoch that an earlier release listed may have a second digest.
        lost.dedup_by_key(|it| it.first_slot);
        lost
    }
}

/// Durably adds to the list those of `specs` that it lacks.
pub fn enlist(folder: &Folder, files: &mut Files, specs: &[EpochSpec]) -> Result<()> {
    let mut list = EpochList::load(folder)?;
    let listed = list.epochs.len();
    list.epochs.extend(specs.iter().map(EpochSpec::digest));
    if list.epochs.len() == listed {
        // An earlier try may have put the list in place, and then failed to sync its name.
        return files.sync_names();
    }
    list.save(folder, files)
}

/// Durably forgets the epochs that begin before `slot`.
pub fn forget_before(folder: &Folder, files: &mut Files, slot: Slot) -> Result<()> {
    let mut list = EpochList::load(folder)?;
    list.kept_from = list.kept_from.max(slot);
    list.epochs.retain(|epoch| epoch.first_slot >= list.kept_from);
    list.save(folder, files)?;
    remove_before(folder, files, list.kept_from)
}

/// Removes the files of the epochs that have been forgotten, which are those before `kept_from`.
pub fn remove_before(folder: &Folder, files: &mut Files, kept_from: Slot) -> Result<()> {
    for first_slot in folder.numbers(EPOCHS)?.into_iter().filter(|&it| it < kept_from) {
        // A file that stays only wastes space, until the next try.
        let _ = files.remove(&folder.numbered(EPOCHS, first_slot));
    }
    Ok(())
}
