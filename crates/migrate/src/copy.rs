//! Writing all that an old folder has into a new store. Every write may be repeated, and the rooted
//! chain goes on after the new store's root, so a copy that was interrupted is finished by the next.

use std::path::Path;

use kestrel_protocol::Write;
use kestrel_shred::Witness;
use kestrel_store::{Access, Archiver, Flaw, Reader, Store};

use crate::Migration;
use crate::error::{Error, Result};
use crate::old::Block;
use crate::source::{BLOCKS_AT_ONCE, Source};

/// Blocks share a commit up to this size. No segment moves to the archive during one, so it needs room beyond the limit.
const COMMIT_BYTES: usize = 8 << 20;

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

/// Makes or finishes the store at `staging`.
pub fn copy(
    migration: &Migration,
    source: &Source,
    staging: &Path,
    progress: impl FnMut(u64, u64),
) -> Result<()> {
    let Source { old, state, .. } = source;
    match Store::format(migration.disk.clone(), staging, old.cluster) {
        Err(kestrel_store::Error::Formatted(_)) => {}
        formatted => formatted?,
    }
    let open = || Store::open_on(migration.disk.clone(), staging, old.cluster);
    let (mut store, _) = open()?;
    let archiver = migration.archive.clone().map(|(archive, limit)| {
        store.archive_to(archive, limit.min(room_for_segments(migration, source)))
    });
    archiver.iter().try_for_each(Archiver::check)?;
    let mut new = NewStore { store, archiver };

    let instructions = Write::Instructions(state.instructions.clone());
    new.write([Write::ForgetEpochs(source.epochs_kept_from), instructions])?;
    new.write(source.epochs.iter().cloned().map(Write::Epoch))?;
    new.write(source.proofs.iter().cloned().map(Write::Proof))?;
    new.store.import_led_slots(state.signing.led.clone())?;

    copy_chain(source, &mut new, progress)?;
    for &block in &source.forks {
        let fork = old.slot_file(block.slot)?.block(block);
        new.write(
            fork.ok_or_else(|| Error::DamagedFile(old.slot_path(block.slot)))?.into_writes(),
        )?;
    }
    new.write([Write::Drop(source.dropped.clone())])?;
    old.witnesses(|shreds| {
        new.write(shreds.into_iter().map(|it| Write::Witness(Witness::Shred(it))))
    })?;
    new.write(source.leaders.iter().map(|(&slot, &leader)| Write::NoteLeader(slot, leader)))?;
    new.write([Write::Sync])?;

    let NewStore { store, archiver } = new;
    drop(archiver);
    store.close();
    let (store, found) = open()?;
    // An earlier try's part may have been damaged since.
    let is_whole = found.root() == state.root() && first_loss(&store.reader()).is_none();
    is_whole.then_some(()).ok_or(Error::DamagedCopy)
}

/// A little more than the old folder's rooted blocks take. A migration asks for no more room, whatever the node's limit is.
fn room_for_segments(migration: &Migration, source: &Source) -> u64 {
    let size = |slot| migration.disk.open(&source.old.slot_path(slot), Access::Read)?.size();
    source.chain.iter().flat_map(|it| size(it.slot)).sum::<u64>() + 2 * COMMIT_BYTES as u64
}

/// Reads the folder's part of a log back, and returns the first flaw that no twin of a page makes up for.
pub fn first_loss(reader: &Reader) -> Option<Flaw> {
    reader.verify(&|_| None).flaws.into_iter().find(|flaw| !matches!(flaw, Flaw::OneCopy(_)))
}

fn copy_chain(
    source: &Source,
    new: &mut NewStore,
    mut progress: impl FnMut(u64, u64),
) -> Result<()> {
    let (chain, copied) = (&source.chain, new.store.reader().root());
    let mut done = chain.partition_point(|&block| Some(block) <= copied);
    for path in chain[done..].chunks(BLOCKS_AT_ONCE) {
        let blocks = source.rooted(path)?;
        let largest = blocks.iter().map(Block::bytes).fold(1, usize::max);
        let mut blocks = blocks.into_iter();
        for part in path.chunks((COMMIT_BYTES / largest).max(1)) {
            new.write(blocks.by_ref().take(part.len()).flat_map(Block::into_writes))?;
            new.write([Write::Start(part.to_vec())])?;
        }
        done += path.len();
        progress(done as u64, chain.len() as u64);
    }
    Ok(())
}
