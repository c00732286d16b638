//! What has become of the roots that trusted upstreams have told (F8).
//!
//! The ledger may accept a root, and refuse it only once it has fetched enough of its chain. Each root is told
//! once, so that refusal stands until a later one of its lane is rooted.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_ledger::io::action::Event;
use kestrel_shred::{BlockRef, Lane, Lanes};

/// Beyond this many roots that await their outcome, the earliest is forgotten.
const MAX_PENDING: usize = 4096;

#[derive(Default)]
pub(super) struct ToldRoots {
    pending: BTreeSet<BlockRef>,
    refused: BTreeMap<Lane, BlockRef>,
}

impl ToldRoots {
    pub(super) fn add(&mut self, root: BlockRef) {
        self.pending.insert(root);
        if self.pending.len() > MAX_PENDING {
            self.pending.pop_first();
        }
    }

    pub(super) fn note(&mut self, lanes: Lanes, event: &Event) {
        match *event {
            Event::RootRefused(root) if self.pending.remove(&root) => {
                self.refused.insert(lanes.lane_of(root.slot), root);
            }
            Event::Rooted(root) if self.pending.remove(&root) => {
                self.refused.remove(&lanes.lane_of(root.slot));
            }
            _ => {}
        }
    }

    pub(super) fn refusal(&self) -> Option<String> {
        self.refused.values().next().map(|BlockRef { id, .. }| {
            format!(
                "the upstream's root {id} does not descend from this node's; if this node's is wrong, \
                 start it on a new folder (`kestrel format`)"
            )
        })
    }
}
