//! The unit of a leader's sending: some sets, and the trees to send them down.

use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{CodedSet, Slot};

use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::rate_limiter::Rate;
use crate::relay::send_down;
use crate::tree::SlotTrees;
use crate::tree::duty::{self, ONE};
use crate::wire::relay_map::{RelayMap, RelayMapId};

/// How many sets' shreds are mixed on the leader's link, when there are that many to send.
pub(crate) const MIXED_SETS: usize = 8;

/// A slot's trees under one relay map, and how fast they can carry shreds.
#[derive(Clone)]
pub(crate) struct Trees {
    pub(crate) map_id: RelayMapId,
    pub(crate) slot_trees: Arc<SlotTrees>,
    pub(crate) pace: Rate,
}

impl Trees {
    pub(crate) fn new(env: &Env, slot: Slot, number: RelayMapId, map: &RelayMap) -> Self {
        let slot_trees = env.compute.slot_trees(&env.cluster, slot, map);
        let full_blocks = Rate(duty::stream_bits_per_slot(&env.cluster))
            .times(1.0 / env.clock().slot_len.as_secs_f64());
        let members = env.cluster.epoch(slot).members().iter().enumerate();
        let limits = members.filter(|(_, member)| member.link_mbit > 0).map(|(rank, member)| {
            let copies = (slot_trees.duty().load(rank) as f64 / ONE as f64).max(1.0);
            Rate::mbit(member.link_mbit.into()).times(0.9 / copies)
        });
        // As fast as the tightest link allows, but one slow node must not hold up the chain.
        let fastest = full_blocks.times(2.0).max(Rate::mbit(1000));
        let pace = limits.fold(fastest, Rate::min).max(full_blocks.times(1.25));
        Self { map_id: number, slot_trees, pace }
    }
}

/// Consecutive sets that are sent together.
pub(crate) type Group = Vec<Arc<CodedSet>>;

/// One sending of one group. It goes index by index, which spreads a run of losses over all the
/// sets. If they share their trees, it also lets every relay hand them to the kernel at once.
pub(crate) struct SendBatch {
    pub(crate) group: Group,
    pub(crate) trees: Trees,
    /// The indices that have been sent.
    sent: usize,
}

impl SendBatch {
    pub(crate) fn new(group: Group, trees: &Trees) -> Self {
        Self { group, trees: trees.clone(), sent: 0 }
    }

    pub(crate) fn restarted(&self) -> Self {
        Self::new(self.group.clone(), &self.trees)
    }

    pub(crate) fn sets(&self) -> usize {
        self.group.len()
    }

    pub(crate) fn packets(&self) -> usize {
        self.group.iter().map(|coded| coded.header().shape.total()).sum()
    }

    /// The share that has been sent. A group's first set is its longest.
    pub(crate) fn progress(&self) -> f64 {
        self.sent as f64 / self.group[0].header().shape.total() as f64
    }

    /// The sets that have a shred at the next index.
    pub(crate) fn unsent(&self) -> impl Iterator<Item = &Arc<CodedSet>> {
        self.group.iter().filter(|coded| self.sent < coded.header().shape.total())
    }

    pub(crate) fn is_done(&self) -> bool {
        self.unsent().next().is_none()
    }

    pub(crate) fn send_next(&mut self, env: &Env, out: &mut Outputs) {
        let (index, leader) = (self.sent as u8, self.trees.slot_trees.leader());
        for coded in self.unsent() {
            let tree = self.trees.slot_trees.tree(coded.header().number, index);
            send_down(env, out, &tree, leader, self.trees.map_id, &coded.shred(index));
        }
        self.sent += 1;
    }
}

#[derive(Clone)]
pub(crate) struct Shortcut {
    pub(crate) trees: Trees,
    /// Sets sent longer than this before the block's end arrive soon enough without it.
    pub(crate) gain: Duration,
}
