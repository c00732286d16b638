//! The calls that wait, on the packet thread, for a block that they name by its id.

use std::time::Duration;

use kestrel_protocol::{Protocol, Time};
use kestrel_shred::{BlockId, BlockRef};

use crate::reply::Replier;

/// What a search waits for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Goal {
    SlotKnown,
    /// The block is complete, or can no longer be rooted.
    Complete,
}

pub(crate) struct Search {
    pub id: BlockId,
    pub goal: Goal,
    /// The search gives up if the block's slot is still unknown after this long.
    pub patience: Duration,
}

struct Waiting {
    search: Search,
    since: Time,
    block: Option<BlockRef>,
    replier: Replier<Option<BlockRef>>,
}

/// The packet thread's side of the searches. There is one entry for each call in progress.
#[derive(Default)]
pub(crate) struct BlockSearches(Vec<Waiting>);

impl BlockSearches {
    pub(crate) fn add(&mut self, now: Time, search: Search, replier: Replier<Option<BlockRef>>) {
        self.0.push(Waiting { search, since: now, block: None, replier });
    }

    /// Keeps the protocol at each search, and answers those that have ended.
    pub(crate) fn poll(&mut self, protocol: &mut Protocol, now: Time) {
        self.0.retain(|waiting| !waiting.replier.is_closed());
        let has_ended = |Waiting { search, since, block, .. }: &mut Waiting| {
            *block = block.or_else(|| protocol.locate_block(now, search.id));
            match *block {
                Some(block) => search.goal == Goal::SlotKnown || protocol.await_block(now, block),
                None => now >= *since + search.patience,
            }
        };
        for ended in self.0.extract_if(.., has_ended) {
            let _ = ended.replier.send(Ok(ended.block));
        }
    }
}
