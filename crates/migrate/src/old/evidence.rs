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
}

impl OldFolder<'_> {
    /// Every proof, also those that were marked as doubted or as of an unknown leader.
    pub fn proofs(&self) -> Result<Vec<EquivocationProof>> {
        let dir = self.path.join("proofs");
        let decode = |bytes: &[u8]| {
            EquivocationProof::from_bytes(bytes.strip_prefix(&[0]).unwrap_or(bytes)).ok()
        };
        let names = files::list(self.disk, &dir)?.into_iter();
        let proofs = names.filter(|name| name.starts_with(|it: char| it.is_ascii_digit()));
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

    /// A cell has its kind, its number, the root's slot, and the block. The other kinds are of proofs.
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
                _ => {}
            }
            drops.set_aside.extend((kind == 4).then_some(block));
        }
        Ok(drops)
    }
}
