//! What the store keeps about a proof besides its bytes: whether it counts, and what let it in.
//!
//! The parts of a copied folder may be of different ages. So the marks lie beside the proof, and the list
//! of epochs also names every proof that does not count, in case the proofs are the older part.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_protocol::{Dropped, Ground, Recovered};
use kestrel_shred::{PublicKey, Slot};

use crate::error::Result;
use crate::format::epochs::{self, EpochList};
use crate::io::files::Files;
use crate::read::index::Index;

type Accusation = (Slot, PublicKey);

pub struct ProofMarks {
    index: Arc<Index>,
    /// What the list of epochs is to name. It has no more entries than proofs have been stored.
    barred: BTreeSet<Accusation>,
    /// The proofs that opening found to need a [`ground_file`](crate::format::folder::Folder::ground_file), until they have one.
    owed: BTreeSet<Accusation>,
}

impl ProofMarks {
    pub fn new(index: Arc<Index>, recovered: &Recovered) -> Result<Self> {
        let mut barred = EpochList::load(&index.folder)?.barred_proofs;
        // A crash may have come before the list was saved.
        barred.extend(&recovered.doubted_proofs);
        barred.extend(recovered.dropped.iter().filter_map(|it| match *it {
            Dropped::ProofVoided(slot, signer) => Some((slot, signer)),
            _ => None,
        }));
        Ok(Self { index, barred, owed: BTreeSet::new() })
    }

    /// Durably makes the marks that are owed, and has the list of epochs name the proofs that do not count.
    /// No epoch may be listed, added or forgotten before this has succeeded.
    pub fn save(&mut self, files: &mut Files) -> Result<()> {
        if !self.owed.is_empty() {
            self.note_beyond_file(files, &Vec::from_iter(self.owed.clone()))?;
            self.owed.clear();
        }
        epochs::bar_proofs(&self.index.folder, files, &self.barred)
    }

    /// Durably marks these proofs as in doubt.
    pub fn doubt(&mut self, files: &mut Files, proofs: &[Accusation]) -> Result<()> {
        for &(slot, signer) in proofs {
            if self.index.lock().proofs.contains(&(slot, signer)) {
                self.barred.insert((slot, signer));
                self.index.lock().doubted_proofs.insert((slot, signer));
                files.open(&self.index.folder.doubt_file(slot, signer))?;
            }
        }
        files.sync_names()
    }

    /// Removes the marks of a proof whose file has just been removed.
    pub fn void(&mut self, files: &mut Files, accusation: Accusation) -> Result<()> {
        self.barred.insert(accusation);
        self.end_doubt(files, accusation)?;
        self.note_ground(files, accusation, Ground::File)
    }

    /// Durably lets a proof count, which has just been written.
    pub fn admit(&mut self, files: &mut Files, accusation: Accusation) -> Result<()> {
        if self.barred.remove(&accusation) {
            self.save(files).inspect_err(|_| _ = self.barred.insert(accusation))?;
        }
        self.end_doubt(files, accusation)
    }

    fn end_doubt(&self, files: &mut Files, (slot, signer): Accusation) -> Result<()> {
        if self.index.lock().doubted_proofs.contains(&(slot, signer)) {
            // A crash must not bring back a voided proof without its mark.
            files.sync_names()?;
            files.remove(&self.index.folder.doubt_file(slot, signer))?;
            files.sync_names()?;
            self.index.lock().doubted_proofs.remove(&(slot, signer));
        }
        Ok(())
    }

    /// Durably notes whether it is the validator file that lets a proof in. This comes before the proof's own file.
    pub fn note_ground(
        &mut self,
        files: &mut Files,
        (slot, signer): Accusation,
        ground: Ground,
    ) -> Result<()> {
        if ground != Ground::File {
            self.note_beyond_file(files, &[(slot, signer)])?;
        } else if self.index.lock().proofs_beyond_file.contains(&(slot, signer)) {
            files.remove(&self.index.folder.ground_file(slot, signer))?;
            files.sync_names()?;
            self.index.lock().proofs_beyond_file.remove(&(slot, signer));
        }
        self.owed.remove(&(slot, signer));
        Ok(())
    }

    /// Has the next [`save`](Self::save) mark these proofs as not let in by the validator file.
    pub fn owe_beyond_file(&mut self, proofs: Vec<Accusation>) {
        self.owed.extend(proofs);
    }

    /// Durably marks these proofs as not let in by the validator file.
    fn note_beyond_file(&self, files: &mut Files, proofs: &[Accusation]) -> Result<()> {
        for &(slot, signer) in proofs {
            self.index.lock().proofs_beyond_file.insert((slot, signer));
            files.open(&self.index.folder.ground_file(slot, signer))?;
        }
        files.sync_names()
    }
}
