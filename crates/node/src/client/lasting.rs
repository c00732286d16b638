//! The latest small blocks that nothing can void, which a client may read without asking the packet thread.
//!
//! Any other read first asks whether its block still counts, and that would end the thread's beat once for each block.
//! While the store still has such a block in memory, the read thread is not woken either.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

use kestrel_protocol::{BlockInfo, Cluster};
use kestrel_shred::{BlockId, Set};
use kestrel_store::Reader;

/// A client that is further behind than this many blocks takes the longer way.
const KEPT: usize = 512;

/// A call that is not read on holds all of such a block. That is no more than it holds of any other, which is two sets.
const LARGEST_BYTES: u32 = 256 << 10;

/// Clones share the blocks.
#[derive(Clone)]
pub(crate) struct LastingBlocks {
    /// Each with its length, the latest first.
    blocks: Arc<Mutex<VecDeque<(BlockId, u32)>>>,
    /// It is gone once the node has stopped.
    store: Weak<Reader>,
}

impl LastingBlocks {
    pub(crate) fn new(store: &Arc<Reader>) -> Self {
        Self { blocks: Arc::default(), store: Arc::downgrade(store) }
    }

    /// Notes a complete block. It lasts if its epoch names its signer as the leader, since no later epoch or call changes that.
    pub(crate) fn note(&self, cluster: &Cluster, info: &BlockInfo) {
        let slot = info.block.slot;
        if info.len <= LARGEST_BYTES
            && cluster.lists_leaders(cluster.epoch(slot))
            && cluster.signer(slot) == Some(&info.signer)
            && !cluster.epoch_rules_out(info)
        {
            let mut blocks = self.blocks.lock().expect("no holder panics");
            blocks.truncate(KEPT - 1);
            blocks.push_front((info.block.id, info.len));
        }
    }

    /// The length of this block, if it is one of them.
    pub(crate) fn len_of(&self, id: BlockId) -> Option<u32> {
        self.blocks.lock().expect("no holder panics").iter().find(|it| it.0 == id).map(|it| it.1)
    }

    /// All of such a block, if it is not rooted and no disk is needed.
    pub(crate) fn in_memory(&self, id: BlockId) -> Option<(BlockInfo, Vec<Set>)> {
        self.store.upgrade()?.recent_fork(kestrel_shred::BlockRef { slot: id.slot(), id })
    }
}
