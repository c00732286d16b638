//! The questions that a simulated node's client keeps asking it, so that the checker can judge the
//! answers: whether the node is ready and current, and whether the rooted blocks that it lacks exist.
//!
//! Asking changes nothing in the node and costs it no time.

use kestrel_protocol::{Protocol, Time};
use kestrel_scenario::record::RecordEvent;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::Micros;
use kestrel_testkit::ModelStore;

/// The node's answers at `now`, which its own clock calls `clock`. Of the rooted blocks
/// that it lacks, it is asked for the oldest and the newest.
pub(crate) fn ask(
    script: &Script,
    now: Micros,
    clock: Time,
    protocol: &Protocol,
    store: &ModelStore,
) -> Vec<RecordEvent> {
    let root = script.root_at(now);
    let rooted = &script.chain[..script.chain.partition_point(|&block| Some(block) <= root)];
    let mut lacking = rooted.iter().copied().filter(|&block| !store.holds(block));
    let asked = [lacking.next(), lacking.next_back()].into_iter().flatten();
    let status = RecordEvent::Status {
        ready: protocol.readiness(clock).is_ok(),
        current: protocol.currency(clock).is_ok(),
        tip: protocol.tip(),
    };
    let lacks = asked.map(|block| {
        // Asked by its slot alone, a block is denied no more often than by its id.
        RecordEvent::Lacks { block, denied: protocol.can_deny(clock, block.slot, Some(block.id)) }
    });
    [status].into_iter().chain(lacks).collect()
}
