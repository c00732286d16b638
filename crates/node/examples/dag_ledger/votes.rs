//! Signed votes. A block is *certified* once a quorum has voted for it.
//!
//! A validator votes once at each height of a lane, and only for a block on a certified parent. So the certified blocks
//! of a lane are one chain, whatever its proposer does, and a cut never prunes a block that the order depends on.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use kestrel_node::{BlockId, sync_name};

use crate::{QUORUM, Result, VALIDATORS, key};

/// A block's id, the voter's number, and the voter's signature.
pub type Vote = [u8; 32 + 1 + 64];

fn statement(block: BlockId) -> Vec<u8> {
    [&b"dag ledger vote"[..], &block.0].concat()
}

pub fn sign(voter: usize, block: BlockId) -> Vec<u8> {
    [&block.0[..], &[voter as u8], &key(voter).sign(&statement(block))].concat()
}

/// Every valid vote that has been seen, by block and voter.
#[derive(Default)]
pub struct Tally(BTreeMap<BlockId, BTreeMap<usize, Vote>>);

impl Tally {
    /// Counts the valid votes in `bytes`, and returns the blocks that they are for.
    pub fn count(&mut self, bytes: &[u8]) -> BTreeSet<BlockId> {
        bytes.as_chunks().0.iter().filter_map(|vote| self.count_one(vote)).collect()
    }

    fn count_one(&mut self, vote: &Vote) -> Option<BlockId> {
        let (block, voter) = (BlockId(*vote.first_chunk()?), usize::from(vote[32]));
        if self.0.get(&block).and_then(|votes| votes.get(&voter)) != Some(vote) {
            let signer = (voter < VALIDATORS).then(|| key(voter).public())?;
            signer.verify(&statement(block), vote.last_chunk()?).ok()?;
            self.0.entry(block).or_default().insert(voter, *vote);
        }
        Some(block)
    }

    pub fn is_certified(&self, block: &BlockId) -> bool {
        self.0.get(block).is_some_and(|votes| votes.len() >= QUORUM)
    }

    pub fn certificate(&self, block: &BlockId) -> impl Iterator<Item = u8> {
        self.0[block].values().take(QUORUM).flatten().copied()
    }
}

/// This validator's latest vote in each lane. A file keeps them, so that a restart never votes twice.
pub struct OwnVotes {
    file: File,
    pub heights: [u64; VALIDATORS],
    pub votes: [Vec<u8>; VALIDATORS],
}

impl OwnVotes {
    /// A lane, a height and a vote.
    const RECORD: usize = 1 + 8 + size_of::<Vote>();

    pub fn open(path: &Path) -> Result<Self> {
        let mut file = File::options().create(true).read(true).append(true).open(path)?;
        sync_name(path)?;
        let mut bytes = Vec::new();
        let len = file.read_to_end(&mut bytes)?;
        file.set_len((len - len % Self::RECORD) as u64)?; // A vote that was cut short was never sent.
        let mut own = Self { file, heights: Default::default(), votes: Default::default() };
        for record in bytes.chunks_exact(Self::RECORD) {
            let lane = usize::from(record[0]);
            own.heights[lane] = u64::from_le_bytes(record[1..9].try_into()?);
            own.votes[lane] = record[9..].to_vec();
        }
        Ok(own)
    }

    pub fn save(&mut self, lane: usize, height: u64, vote: Vec<u8>) -> Result<()> {
        self.file.write_all(&[&[lane as u8][..], &height.to_le_bytes(), &vote].concat())?;
        (self.heights[lane], self.votes[lane]) = (height, vote);
        Ok(self.file.sync_data()?)
    }
}
