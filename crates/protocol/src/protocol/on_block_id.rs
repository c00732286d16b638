//! The client's calls that name a block by its id alone, as the votes of most engines do (S4).

use kestrel_shred::{BlockId, BlockRef};

use crate::protocol::Protocol;
use crate::repair::wants::Reason;
use crate::time::Time;

impl Protocol {
    /// The block with this id, if it is above the root, is among the latest rooted blocks, or is
    /// one whose last header this node has lately seen.
    pub fn find_block(&self, id: BlockId) -> Option<BlockRef> {
        let seen = || self.assembly.find_block(id).or_else(|| self.repair.find_block(id));
        self.forks.find(id).or_else(seen)
    }

    /// Like [`Self::find_block`], but if that fails, peers are asked for the block's slot. The
    /// search ends unless the call is repeated within two seconds.
    pub fn locate_block(&mut self, now: Time, id: BlockId) -> Option<BlockRef> {
        let found = self.find_block(id);
        match found {
            Some(_) => self.repair.end_search(id),
            None => self.repair.search(now, id),
        }
        found
    }

    /// Fetches this one block if the trees do not bring it. Returns whether there is nothing more
    /// to wait for, because the block is held or can no longer be rooted.
    pub fn await_block(&mut self, now: Time, block: BlockRef) -> bool {
        let is_lacking = self.forks.lacks(block);
        if is_lacking && self.repair.want(block, Reason::Awaited) {
            self.repair.schedule_round(now);
        }
        !is_lacking
    }
}
