//! The old formats' proofs, witnesses, notes of leaders and list of dropped blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::Buf;
use kestrel_protocol::Dropped;
use kestrel_shred::{BlockId, BlockRef, EquivocationProof, PublicKey, Shred, Slot};

use super::folder::OldFolder;
use crate::error::Result;
use crate::files::{self, PAGE};

/// The size of a note, and of an entry of `dropped`.
const CELL_BYTES: usize = 64;

/// The kind of a note that rests on no guess.
const SURE_NOTE: u8 = 2;

#[derive(Default)]
pub struct Drops {
    /// Oldest first.
    pub entries: Vec<Dropped>,
    /// The blocks that an epoch had voided, and whose bytes were kept.
    pub set_aside: BTreeSet<BlockRef>,
    /// The proofs that were voided or set aside.
    barred_proofs: BTreeSet<(Slot, PublicKey)>,
}

/// The slot and the signer that the name of a proof's file says.
pub fn accusation(name: &str) -> Option<(Slot, PublicKey)> {
    let (slot, signer) = name.split_once('-')?;
    Some((Slot(slot.parse().ok()?), signer.parse().ok()?))
}

impl OldFolder<'_> {
    /// Every proof, and whether the old release counted it as one against its slot's leader.
    pub fn proofs(&self) -> Result<Vec<(EquivocationProof, bool)>> {
        let dir = self.path.join("proofs");
        let names = files::list(self.disk, &dir)?;
        let mut barred = &self.epoch_list()?.barred_proofs | &self.drops()?.barred_proofs;
        barred.extend(names.iter().filter_map(|name| accusation(name.strip_prefix("doubted-")?)));
        let decode = |bytes: &[u8]| {
            let of_unknown_leader = bytes.strip_prefix(&[0]);
            let proof = EquivocationProof::from_bytes(of_unknown_leader.unwrap_or(bytes)).ok()?;
            let is_barred = barred.contains(&(proof.slot(), proof.signer()));
            Some((proof, of_unknown_leader.is_none() && !is_barred))
        };
        let proofs =
            names.iter().filter(|it| it.parse::<u64>().is_ok() || accusation(it).is_some());
        proofs.map(|name| self.document(&dir.join(name), decode)).collect()
    }

    /// Calls `visit` with the shreds of each file of witnesses. Each page has a length and a shred.
    pub fn witnesses(&self, mut visit: impl FnMut(Vec<Shred>) -> Result<()>) -> Result<()> {
        let decode = |mut page: &[u8]| {
            let len = page.get_u16_le().into();
            Shred::parse(page.get(..len)?).ok()
        };
        let mut read = |_, path: PathBuf| visit(self.cells(&path, PAGE, decode)?);
        files::walk(self.disk, &self.path.join("older-witnesses"), &mut read)?;
        read(0, self.path.join("witnesses"))
    }

    /// The leaders that were noted as sure. A slot's last note counts.
    pub fn notes(&self) -> Result<BTreeMap<Slot, PublicKey>> {
        let decode = |mut cell: &[u8]| {
            Some((cell.get_u8(), Slot(cell.get_u64_le()), PublicKey(*cell.first_chunk()?)))
        };
        let mut notes = BTreeMap::new();
        let mut read = |_, path: PathBuf| {
            for (kind, slot, leader) in self.cells(&path, CELL_BYTES, decode)? {
                if kind == SURE_NOTE {
                    notes.insert(slot, leader)
                } else {
                    notes.remove(&slot)
                };
            }
            Ok(())
        };
        files::walk(self.disk, &self.path.join("leaders"), &mut read)?;
        read(0, self.path.join("latest-leaders"))?;
        Ok(notes)
    }

    /// A cell has its kind, its number, the root's slot, and the block, or a proof's slot and signer.
    pub fn drops(&self) -> Result<Drops> {
        let mut cells = self.cells(&self.path.join("dropped"), CELL_BYTES, |mut cell| {
            let kind = cell.get_u8();
            let [number, _, slot] = [(); 3].map(|()| cell.get_u64_le());
            Some((number, kind, BlockRef { slot: Slot(slot), id: BlockId(*cell.first_chunk()?) }))
        })?;
        cells.sort();
        let mut drops = Drops::default();
        for (_, kind, block) in cells {
            match kind {
                1 => drops.entries.push(Dropped::Pruned(block)),
                2 | 4 => drops.entries.push(Dropped::Voided(block)),
                5 | 6 => _ = drops.barred_proofs.insert((block.slot, PublicKey(block.id.0))),
                _ => {}
            }
            drops.set_aside.extend((kind == 4).then_some(block));
        }
        Ok(drops)
    }
}
