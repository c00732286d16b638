//! What a leader expects of a block that it must plan for before it has all the bytes.

use std::collections::VecDeque;

use kestrel_link::io::env::Env;
use kestrel_shred::Slot;

/// A leader goes by this many of the latest blocks, whoever led them.
const RECENT_BLOCKS: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct Outlook {
    pub likely_bytes: usize,
    pub most_bytes: usize,
    /// Whether the client hands over the whole block at once, and not over the length of its slot.
    pub comes_whole: bool,
    /// This node's share of the other lanes' bytes in that slot, which it sends to every member if they are relayed.
    pub duty_bytes: usize,
}

impl Outlook {
    /// One block in this many is larger than all the recent ones.
    pub(super) const LARGER_ONE_IN: u32 = RECENT_BLOCKS as u32 + 1;

    /// The outlook for a block that the client has already given.
    pub(super) fn of_given(bytes: usize) -> Self {
        Self { likely_bytes: bytes, most_bytes: bytes, comes_whole: true, duty_bytes: 0 }
    }
}

/// The length of each recent block, and whether it was complete before its slot had ended.
#[derive(Default)]
pub(super) struct RecentBlocks(VecDeque<(usize, bool)>);

impl RecentBlocks {
    pub(super) fn note(&mut self, env: &Env, slot: Slot, bytes: usize) {
        self.0.truncate(RECENT_BLOCKS - 1);
        self.0.push_front((bytes, env.now < env.schedule().end(slot)));
    }

    /// The next block is likely to be as large as the largest recent one, and to come as most of them did.
    pub(super) fn outlook(&self, env: &Env, slot: Slot) -> Outlook {
        let most_bytes = env.cluster.max_block_bytes(slot);
        let early = self.0.iter().filter(|(_, was_early)| *was_early).count();
        let largest = self.0.iter().map(|&(bytes, _)| bytes).max();
        Outlook {
            likely_bytes: largest.map_or(most_bytes, |bytes| bytes.min(most_bytes)),
            most_bytes,
            comes_whole: 2 * early > self.0.len(),
            duty_bytes: 0,
        }
    }
}
