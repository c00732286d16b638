//! Writing all that an old folder has into a new store. Every write may be repeated, and the rooted
//! chain goes on after the new store's root, so a copy that was interrupted is finished by the next.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread;

use kestrel_protocol::{Dropped, Write};
use kestrel_shred::{BlockRef, Slot, Witness};
use kestrel_store::{Archiver, Store};

use crate::Migration;
use crate::error::{Error, Result};
use crate::old::{Block, OldFolder, State};

/// So many blocks are read at once, and share a commit.
const BLOCKS_AT_ONCE: usize = 16;

struct NewStore {
    store: Store,
    archiver: Option<Archiver>,
}

impl NewStore {
    fn write(&mut self, writes: impl IntoIterator<Item = Write>) -> Result<()> {
        self.store.apply(&Vec::from_iter(writes)).into_iter().collect::<Result<(), _>>()?;
        while self.archiver.as_ref().map_or(Ok(false), Archiver::step)? {}
        Ok(())
    }
}

/// Makes or finishes the store at `staging`, and returns the damaged forks that it has left out.
pub fn copy(
    migration: &Migration,
    old: &OldFolder,
    state: &State,
    staging: &Path,
    progress: impl FnMut(u64, u64),
) -> Result<Vec<BlockRef>> {
    match Store::format(migration.disk.clone(), staging, old.cluster) {
        Err(kestrel_store::Error::Formatted(_)) => {}
        formatted => formatted?,
    }
    let open = || Store::open_on(migration.disk.clone(), staging, old.cluster);
    let (mut store, _) = open()?;
    let archiver =
        migration.archive.clone().map(|(archive, limit)| store.archive_to(archive, limit));
    archiver.iter().try_for_each(Archiver::check)?;
    let mut new = NewStore { store, archiver };

    // The small records come first, so that their damage is found before hours of copying.
    let (kept_from, epochs) = old.epochs()?;
    new.write([Write::ForgetEpochs(kept_from), Write::Instructions(state.instructions.clone())])?;
    new.write(epochs.into_iter().map(Write::Epoch))?;
    new.write(old.proofs()?.into_iter().map(Write::Proof))?;
    new.store.import_led_slots(state.signing.led.clone())?;

    copy_chain(migration, old, state, &mut new, progress)?;
    let damaged = copy_forks(old, state, &mut new)?;
    old.witnesses(|shreds| {
        new.write(shreds.into_iter().map(|it| Write::Witness(Witness::Shred(it))))
    })?;
    new.write(old.notes()?.into_iter().map(|(slot, leader)| Write::NoteLeader(slot, leader)))?;
    new.write([Write::Sync])?;

    let NewStore { store, archiver } = new;
    drop(archiver);
    store.close();
    let (_, found) = open()?;
    assert_eq!(found.root(), state.root(), "the copy has the old folder's root");
    Ok(damaged)
}

fn copy_chain(
    migration: &Migration,
    old: &OldFolder,
    state: &State,
    new: &mut NewStore,
    mut progress: impl FnMut(u64, u64),
) -> Result<()> {
    let read = |block: BlockRef| {
        match (old.slot_file(block.slot)?.block(block), &migration.archive) {
            (None, Some((archive, _))) => old.archived(&**archive, block)?,
            (local, _) => local,
        }
        .ok_or(Error::DamagedBlock(block))
    };
    let (chain, copied) = (old.chain(state)?, new.store.reader().root());
    let mut done = chain.partition_point(|&block| Some(block) <= copied);
    for path in chain[done..].chunks(BLOCKS_AT_ONCE) {
        let blocks: Vec<Block> = thread::scope(|scope| {
            let readers =
                Vec::from_iter(path.iter().map(|&block| scope.spawn(move || read(block))));
            readers
                .into_iter()
                .map(|it| it.join().expect("no reader panics"))
                .collect::<Result<_>>()
        })?;
        new.write(blocks.into_iter().flat_map(Block::into_writes))?;
        new.write([Write::Start(path.to_vec())])?;
        done += path.len();
        progress(done as u64, chain.len() as u64);
    }
    Ok(())
}

fn copy_forks(old: &OldFolder, state: &State, new: &mut NewStore) -> Result<Vec<BlockRef>> {
    let reader = new.store.reader();
    let is_rooted = |block: BlockRef| {
        reader.rooted(block.slot).map(|it| it.is_some_and(|it| it.block == block))
    };
    let (drops, mut held, mut damaged) = (old.drops()?, BTreeSet::new(), Vec::new());
    let is_open = |slot: Slot| {
        state.root().is_none_or(|root| slot > root.slot) || state.unsettled.contains(&slot)
    };
    for slot in old.slots(is_open)? {
        let file = old.slot_file(slot)?;
        for &block in file.blocks.difference(&drops.set_aside) {
            match file.block(block) {
                _ if is_rooted(block)? => {}
                None => damaged.push(block),
                Some(fork) => {
                    new.write(fork.into_writes())?;
                    held.insert(block);
                }
            }
        }
    }
    // An entry was written before its block was removed, so a crash may have left both.
    let mut gone = Vec::new();
    for entry @ (Dropped::Pruned(block) | Dropped::Voided(block)) in drops.entries {
        if !held.contains(&block) && !is_rooted(block)? {
            gone.push(entry);
        }
    }
    new.write([Write::Drop(gone)])?;
    Ok(damaged)
}
