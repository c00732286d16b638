//! Sending an ancestor of this node's block to the validators that lack it (L4).
//!
//! A hostile leader can give its block to the next leader alone. Nobody could then vote on the next
//! block until everyone had repaired its parent from that one node. So acknowledgements name the
//! ancestor that their sender lacks, and after its later waves a leader sends the one that most of
//! them name. The wave is charged to the leader's own slot, and uses only spare capacity.

use std::sync::Arc;

use kestrel_shred::{CodedSet, Slot};

use super::batch::{Run, SendBatch};
use super::spare_capacity::{Acks, Planning, SpareCapacityQueue};
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::leader::liveness::probes::Liveness;
use crate::leader::routing;
use crate::wire::packet::Route;
use crate::wire::relay_map::RelayMapId;

/// Repair serves an ancestor well enough unless one in this many validators lacks it, and at least two.
const LACKED_BY_ONE_IN: usize = 50;

/// How many sets' shreds are mixed on the leader's link.
const MIXED_SETS: usize = 8;

/// The slot of the ancestor that most acknowledgements of `slot` name, if enough of them do.
pub(in crate::leader) fn widely_lacked(env: &Env, slot: Slot, acks: &Acks) -> Option<Slot> {
    let mut votes = [0; Route::OLDEST_ANCESTOR as usize + 1];
    acks.iter().filter_map(|ack| ack.lacking_ancestor).for_each(|age| votes[usize::from(age)] += 1);
    let (votes, age) = votes.into_iter().zip(0..).max()?;
    let enough = (env.cluster.epoch(slot).members().len() / LACKED_BY_ONE_IN).max(2);
    slot.0.checked_sub(age).filter(|_| votes >= enough).map(Slot)
}

/// Queues every shred of the ancestor whose sets are given, last set first. In that order each set is
/// named by one that the receiver already has, even if its leader has signed another version.
pub(in crate::leader) fn plan(
    env: &Env,
    out: &mut Outputs,
    slot: Slot,
    planning: &mut Planning,
    sets: &[Arc<CodedSet>],
) -> SpareCapacityQueue {
    out.count(Counter::AncestorWaves);
    let epoch = env.cluster.epoch(slot);
    let observations = planning.probes.observations(env.now, epoch);
    let is_recipient = |rank: usize| {
        let ack = planning.acks.get(epoch.members()[rank].index);
        observations[rank].liveness != Liveness::Silent
            && ack.is_none_or(|it| it.lacking_ancestor.is_some())
    };
    let map = routing::later_wave_map(&observations, Some(planning.demoted), is_recipient);
    let mut queue = SpareCapacityQueue::default();
    let trees = queue.announce(env, out, planning, (slot, RelayMapId::ANCESTOR), &map);
    let whole =
        |set: &Arc<CodedSet>| Run { set: set.clone(), first: 0, count: set.header().shape.total() };
    let batch = |sets: &[_]| SendBatch::new(sets.iter().map(whole).collect(), trees.clone(), false);
    queue.batches.extend(sets.chunks(MIXED_SETS).map(batch));
    queue
}
