//! Turns blocks into a chain of Agave's shreds, and reads them back from its store.

use anyhow::{Context, Result, anyhow};
use solana_hash::Hash;
use solana_keypair::Keypair;
use solana_ledger::blockstore::Blockstore;
use solana_ledger::shred::{
    self, DATA_SHREDS_PER_FEC_BLOCK, ProcessShredsStats, ReedSolomonCache, Shred, Shredder,
    get_data_shred_bytes_per_batch_typical,
};

use crate::cast::SHRED_VERSION;

/// What Agave's broadcast stage aims to shred at once: two sets, here with no padding at all.
const PIECE_BYTES: usize = 2 * get_data_shred_bytes_per_batch_typical() as usize;

/// The tip of the chain, and the coder's cache.
#[derive(Default)]
pub struct Chain {
    slot: u64,
    merkle_root: Hash,
    coders: ReedSolomonCache,
}

impl Chain {
    /// Adds the block of `slot`, and gives its shreds set by set.
    pub fn extend(&mut self, slot: u64, key: &Keypair, block: &[u8]) -> Result<Vec<Vec<Shred>>> {
        let shredder = Shredder::new(slot, self.slot, 0, SHRED_VERSION).map_err(cause)?;
        let mut sets: Vec<Vec<Shred>> = Vec::new();
        let mut pieces = block.chunks(PIECE_BYTES).peekable();
        while let Some(piece) = pieces.next() {
            // Sets are 32:32, so data and parity are numbered alike.
            let next = (sets.len() * DATA_SHREDS_PER_FEC_BLOCK) as u32;
            let shreds = shredder.make_shreds_from_data_slice(
                key,
                piece,
                pieces.peek().is_none(),
                self.merkle_root,
                next,
                next,
                &self.coders,
                &mut ProcessShredsStats::default(),
            );
            for shred in shreds.map_err(cause)? {
                let set = shred.fec_set_index() as usize / DATA_SHREDS_PER_FEC_BLOCK;
                sets.resize_with(sets.len().max(set + 1), Vec::new);
                sets[set].push(shred);
            }
            let last = sets.last().context("a piece made no shreds")?;
            self.merkle_root = last[0].merkle_root().map_err(cause)?;
        }
        self.slot = slot;
        Ok(sets)
    }
}

/// Whether `store` has the whole block of `slot`, with the right bytes.
pub fn holds(store: &Blockstore, slot: u64) -> bool {
    let shreds = store.get_data_shreds_for_slot(slot, 0).unwrap_or_default();
    let join = |piece: &[Shred]| Shredder::deshred(piece.iter().map(Shred::payload));
    let pieces: Result<Vec<_>, _> =
        shreds.split_inclusive(Shred::data_complete).map(join).collect();
    store.is_full(slot) && pieces.is_ok_and(|pieces| pieces.concat() == peer_work::block(slot))
}

/// Agave's error is not `Sync`, so only its text is passed on.
pub fn cause(error: shred::Error) -> anyhow::Error {
    anyhow!("{error}")
}
