//! What a migration takes from an old folder. All but the rooted blocks and the witnesses are checked before
//! anything is written, so that most refusals come at once, and not after hours of copying.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use kestrel_protocol::{Dropped, EpochSpec};
use kestrel_shred::{BlockRef, EquivocationProof, PublicKey, Slot};
use kestrel_store::Archive;

use crate::Migration;
use crate::error::{Error, Result};
use crate::old::{Block, OldFolder, State};

/// So many blocks are read at once, and share a commit.
pub const BLOCKS_AT_ONCE: usize = 16;

pub struct Source<'a> {
    pub old: &'a OldFolder<'a>,
    archive: Option<&'a dyn Archive>,
    pub state: State,
    pub epochs_kept_from: Slot,
    pub epochs: Vec<EpochSpec>,
    pub proofs: Vec<EquivocationProof>,
    pub leaders: BTreeMap<Slot, PublicKey>,
    /// The rooted chain, oldest first.
    pub chain: Vec<BlockRef>,
    pub forks: BTreeSet<BlockRef>,
    pub damaged_forks: Vec<BlockRef>,
    pub dropped: Vec<Dropped>,
}

impl<'a> Source<'a> {
    pub fn read(migration: &'a Migration, old: &'a OldFolder) -> Result<Self> {
        let (state, (epochs_kept_from, epochs)) = (old.state()?, old.epochs()?);
        let mut source = Self {
            old,
            archive: migration.archive.as_ref().map(|(archive, _)| &**archive),
            chain: old.chain(&state)?,
            state,
            epochs_kept_from,
            epochs,
            proofs: Vec::new(),
            leaders: old.notes()?,
            forks: BTreeSet::new(),
            damaged_forks: Vec::new(),
            dropped: Vec::new(),
        };
        source.read_proofs(migration.follows_consensus)?;
        source.read_forks()?;
        Ok(source)
    }

    /// A proof stays confirmed by a note of its leader, since its epoch may be cut short or forgotten. On the clock, the
    /// latest epoch may have run on beyond its true end, so beyond the root it is left to that epoch to confirm one.
    fn read_proofs(&mut self, follows_consensus: bool) -> Result<()> {
        let latest_epoch = self.epochs.iter().map(|it| it.first_slot).max();
        let settled = latest_epoch.max(self.state.root().map(|root| root.slot));
        let joined_at = self.state.instructions.starts.first().map(|it| it.slot);
        for (proof, was_confirmed) in self.old.proofs()? {
            let slot = Some(proof.slot());
            if was_confirmed && slot >= joined_at && (follows_consensus || slot < settled) {
                self.leaders.entry(proof.slot()).or_insert(proof.signer());
            }
            self.proofs.push(proof);
        }
        Ok(())
    }

    fn read_forks(&mut self) -> Result<()> {
        let (drops, root) = (self.old.drops()?, self.state.root().map(|root| root.slot));
        let is_rooted = |block: &BlockRef| self.chain.binary_search(block).is_ok();
        for slot in self.old.slots(|it| Some(it) > root || self.state.unsettled.contains(&it))? {
            let file = self.old.slot_file(slot)?;
            for &block in file.blocks.iter().filter(|it| !is_rooted(it)) {
                match (file.block(block), drops.set_aside.contains(&block)) {
                    (Some(_), false) => _ = self.forks.insert(block),
                    (None, false) => self.damaged_forks.push(block),
                    (Some(_), true) if Some(slot) > root => {
                        return Err(Error::SetAside { block, file: self.old.slot_path(slot) });
                    }
                    (_, true) => {}
                }
            }
        }
        // An entry was written before its block was removed, so a crash may have left both.
        let is_held = |block| self.forks.contains(&block) || is_rooted(&block);
        self.dropped = drops.entries;
        self.dropped.retain(|entry| !entry.block().is_some_and(is_held));
        Ok(())
    }

    /// Reads these rooted blocks, all at once.
    pub fn rooted(&self, path: &[BlockRef]) -> Result<Vec<Block>> {
        let read = |block: BlockRef| {
            match (self.old.slot_file(block.slot)?.block(block), self.archive) {
                (None, Some(archive)) => self.old.archived(archive, block)?,
                (local, _) => local,
            }
            .ok_or(Error::DamagedBlock(block))
        };
        thread::scope(|scope| {
            let readers = Vec::from_iter(path.iter().map(|&it| scope.spawn(move || read(it))));
            readers.into_iter().map(|it| it.join().expect("no reader panics")).collect()
        })
    }

    /// Fails unless every rooted block can be read.
    pub fn check_chain(&self) -> Result<()> {
        self.chain.chunks(BLOCKS_AT_ONCE).try_for_each(|path| self.rooted(path).map(drop))
    }
}
