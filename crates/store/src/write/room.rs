//! Who gets room on the disk.
//!
//! Freeing a disk takes space first. So the last segment is allocated beyond its end, by the
//! *reserve*, and a write is refused unless it leaves as much of that as its [`Rank`] demands.
//!
//! The last segment can move to an archive, or be forgotten, only once it is sealed and a checkpoint covers it. The reserve's part for
//! that is the *upkeep*. It grows with the checkpoint, so no write is taken that would leave a full disk without a way out.

use crate::format::page::PAYLOAD;
use crate::io::buffer::PAGE;
use crate::state::State;
use crate::write::fullness::SEGMENT_SHARE;

/// The space of a commit that has few records.
const SMALL_COMMIT: u64 = 2 * PAGE as u64;

/// So many forks can be rooted or pruned one by one on a full disk. Any more must share commits.
const FORKS_ONE_BY_ONE: u64 = 1024;

/// Their commits get at most this share of the room. A node that is behind holds hundreds of forks
/// which it cannot root yet, and needs the space to catch up with them.
const FORKS_SHARE: u64 = 16;

/// More than the two copies of the record that roots or drops a block.
const FORK_RECORDS: u64 = 128;

/// How many small commits are set aside for the archiver, and again for the next finalized block.
const FREEING_COMMITS: u64 = 4;

/// How many more are set aside for the writes that keep a node working.
const WORKING_COMMITS: u64 = 9;

/// The upkeep has this many small commits' worth for a seal and the next segment's label, and for the last pages of a
/// checkpoint and of its run.
const UPKEEP_COMMITS: u64 = 4;

/// What no write may take, since the archiver's record needs it.
pub const FOR_ARCHIVING: u64 = FREEING_COMMITS / 2 * SMALL_COMMIT;

/// What a store that may forget sets aside besides. A client may need several calls to find out how much must go.
pub const FOR_FORGETTING: u64 = 32 * SMALL_COMMIT;

/// It also has a segment's share of the room for the next finalized blocks, within these bounds.
const KEPT_BLOCKS_BYTES: [u64; 2] = [16 * SMALL_COMMIT, 16 << 20];

/// XFS makes no file unless some hundred kilobytes are free. So the upkeep also has this share of the disk, up to so many bytes.
const FILE_SYSTEM_SHARE: u64 = 256;
const FILE_SYSTEM_BYTES: u64 = 4 << 20;

/// The part of the reserve that is never lent is at most this share of the disk. A small disk needs the rest to merge its runs.
const NEVER_LENT_SHARE: u64 = 1024;

/// How much of the reserve a write may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    /// All of it: the records after which blocks go to the archive, or are forgotten.
    Archiving,
    /// All that this and the upkeep do not need: a root or a prune.
    Freeing,
    /// All that those do not need: the next finalized block.
    Needed,
    /// What that block does not need: the signing record, instructions and notes.
    Working,
    /// None.
    Ordinary,
}

#[derive(Debug, Default)]
pub struct Reserve {
    largest_block: u64,
    /// The most that the forks have taken at once. A node with small blocks sets little aside.
    most_fork_bytes: u64,
    /// The size of the whole disk, or 0 if that is not known.
    pub disk_bytes: u64,
    /// The same for the store's room on it.
    pub room_bytes: u64,
    /// The room that was left when nothing came back of a loan to the file system. None of it is upkeep.
    pub left_by_lost_loan: u64,
    /// [`FOR_FORGETTING`] or 0.
    pub for_forgetting: u64,
}

impl Reserve {
    pub fn allow_for(&mut self, block_bytes: usize) {
        self.largest_block = self.largest_block.max(block_bytes as u64);
    }

    /// Notes that the forks are about to take so many more bytes.
    pub fn expect(&mut self, bytes: u32, state: &State) {
        self.most_fork_bytes = self.most_fork_bytes.max(state.fork_bytes + u64::from(bytes));
    }

    /// The upkeep, once so many more bytes of records have taken effect.
    pub fn upkeep(&self, state: &State, records: usize) -> u64 {
        // An entry of a run lies within one page, which can leave a third of it empty.
        let bytes = state.checkpoint_bytes() + state.index.bytes() / 2 + records / 2 * 3;
        (UPKEEP_COMMITS + (bytes / PAYLOAD) as u64) * SMALL_COMMIT
            + (self.disk_bytes / FILE_SYSTEM_SHARE).min(FILE_SYSTEM_BYTES)
    }

    /// The part that no seal or checkpoint gets, since another program may take whatever the file system is given back.
    pub fn never_lent(&self, state: &State) -> u64 {
        let most = share(self.disk_bytes, NEVER_LENT_SHARE);
        let wanted = FOR_ARCHIVING + self.for_forks(state);
        wanted.min(most).max(FOR_ARCHIVING).next_multiple_of(PAGE as u64)
    }

    /// The bytes that a write of this rank must leave, besides the upkeep.
    pub fn left_by(&mut self, rank: Rank, state: &State) -> u64 {
        self.expect(0, state);
        let for_freeing =
            FREEING_COMMITS * SMALL_COMMIT + self.for_forgetting + self.for_forks(state);
        let for_blocks = self.most_fork_bytes.min(3 * self.largest_block) / 8 * 9
            + FREEING_COMMITS * SMALL_COMMIT
            + self.for_kept_blocks();
        match rank {
            Rank::Archiving => 0,
            Rank::Freeing => FOR_ARCHIVING + self.for_forgetting,
            Rank::Needed => for_freeing,
            Rank::Working => for_freeing + for_blocks,
            Rank::Ordinary => for_freeing + for_blocks + WORKING_COMMITS * SMALL_COMMIT,
        }
    }

    /// Forgetting gives back a block's records only with its segment, and forks may keep every old one. So the records
    /// of as many new blocks as the client keeps must fit beside them.
    fn for_kept_blocks(&self) -> u64 {
        let [least, most] = KEPT_BLOCKS_BYTES;
        if self.for_forgetting == 0 || self.room_bytes == 0 {
            0
        } else {
            (self.room_bytes / SEGMENT_SHARE).clamp(least, most)
        }
    }

    /// What it takes to root or prune the forks.
    fn for_forks(&self, state: &State) -> u64 {
        let forks = state.forks.len() as u64;
        let commits = FORKS_ONE_BY_ONE.min(share(self.room_bytes, FORKS_SHARE) / SMALL_COMMIT);
        forks.min(commits) * SMALL_COMMIT + forks * FORK_RECORDS
    }
}

/// A share of a size that is 0 if it is not known.
fn share(bytes: u64, share: u64) -> u64 {
    if bytes == 0 { u64::MAX } else { bytes / share }
}
