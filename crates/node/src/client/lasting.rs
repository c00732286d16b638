//! The latest small blocks that nothing can void, which a client may read without asking the packet thread.
//!
//! Any other read first asks whether its block still counts, and that would end the thread's beat once for each block.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use kestrel_protocol::{BlockInfo, Cluster};
use kestrel_shred::BlockId;

use crate::client::block::SMALL_BLOCK_BYTES;

/// A client that is further behind than this many blocks takes the longer way.
const KEPT: usize = 512;

/// Clones share the blocks.
#[derive(Clone, Default)]
pub(crate) struct LastingBlocks(Arc<Mutex<VecDeque<BlockId>>>);

impl LastingBlocks {
    /// Notes a complete block. It lasts if its epoch names its signer as the leader, since no later epoch or call changes that.
    pub(crate) fn note(&self, cluster: &Cluster, info: &BlockInfo) {
        let slot = info.block.slot;
        if info.len <= SMALL_BLOCK_BYTES
            && cluster.lists_leaders(cluster.epoch(slot))
            && cluster.signer(slot) == Some(&info.signer)
            && !cluster.epoch_rules_out(info)
        {
            let mut ids = self.0.lock().expect("no holder panics");
            ids.truncate(KEPT - 1);
            ids.push_front(info.block.id);
        }
    }

    pub(crate) fn has(&self, id: BlockId) -> bool {
        self.0.lock().expect("no holder panics").contains(&id)
    }
}
