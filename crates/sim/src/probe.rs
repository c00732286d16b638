//! The questions that a simulated node's client keeps asking it, so that the checker can judge the
//! answers: whether the node is ready and current, and whether the rooted blocks that it lacks exist.
//!
//! Asking changes nothing in the node and costs it no time.

use kestrel_protocol::{Protocol, Time};
use kestrel_scenario::record::RecordEvent;
use kestrel_scenario::time::Micros;
use kestrel_shred::PerLane;
use kestrel_testkit::ModelStore;

use crate::context::Shared;

/// The node's answers at `now`, which its own clock calls `clock`. Of the rooted blocks
/// that it lacks in each lane, it is asked for the oldest and the newest.
pub(crate) fn ask(
    shared: &Shared,
    now: Micros,
    clock: Time,
    protocol: &Protocol,
    store: &ModelStore,
) -> Vec<RecordEvent> {
    let (ready, current) = (protocol.readiness(clock).is_ok(), protocol.currency(clock).is_ok());
    let mut answers = Vec::new();
    let script = shared.consensus.script();
    let mut chains = PerLane::new(script.lanes(), |_| Vec::new());
    script.chain.iter().for_each(|&block| chains[block.slot].push(block));
    for lane in script.lanes().iter() {
        let (root, chain) = (script.root_at(now, lane), &chains[lane]);
        let rooted = &chain[..chain.partition_point(|&block| Some(block) <= root)];
        let mut lacking = rooted.iter().copied().filter(|&block| !store.holds(block));
        answers.push(RecordEvent::Status { ready, current, lane, tip: protocol.tip_of(lane) });
        for block in [lacking.next(), lacking.next_back()].into_iter().flatten() {
            // Asked by its slot alone, a block is denied no more often than by its id.
            let denied = protocol.can_deny(clock, block.slot, Some(block.id));
            answers.push(RecordEvent::Lacks { block, denied });
        }
    }
    answers
}
