//! What calls that need no token can make the packet thread do before it next reads its socket.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use kestrel_node::Config;
use kestrel_node::rig::SteppedNode;
use kestrel_protocol::{Cluster, Time, Uncached, Validator, ValidatorFile, WallOffset};
use kestrel_shred::{ClusterId, SecretKey, Slot};
use kestrel_testkit::FrailDisk;

const GENESIS_MS: u64 = 1_800_000_000_000;

/// The calls that clients without the token may have open, and those that the mailbox holds. A call
/// that is cancelled frees its place among the former, and stays in the mailbox.
const OPEN_CALLS: usize = 64;
const QUEUED_CALLS: usize = 256;

/// About 2 ms of work. A turn reads at most 384 datagrams, so at 16 ms a turn full blocks no longer fit.
const ALLOWED_ALLOCATIONS: u64 = 10_000;

/// The allocations of one turn, before which this many replays were asked for.
fn work_of_a_turn(calls: usize, are_cancelled: bool) -> u64 {
    let key = SecretKey::from_seed([1; 32]);
    let validators = vec![Validator::new(key.public(), 1, ([127, 0, 0, 1], 1000).into())];
    let cluster = Cluster::new(ValidatorFile::new(ClusterId([7; 32]), GENESIS_MS, validators));
    let mut config = Config::new(cluster.unwrap(), key, "/node");
    config.disk = Some(Arc::new(FrailDisk::default()));
    kestrel_node::Node::format(&config).unwrap();
    let (mut now, wall) = (Time::from_unix_ms(GENESIS_MS), WallOffset(0));
    let (handle, mut node) = SteppedNode::start(config, 0, Arc::new(Uncached), now, wall).unwrap();
    // A node remembers its latest 2,048 events.
    for _ in 0..2100 {
        now = now + Duration::from_millis(400);
        node.turn(now, wall, &[]);
    }
    let mut calls =
        Vec::from_iter((0..calls).map(|_| handle.subscribe(Some(Slot(0))).boxed_local()));
    calls.iter_mut().for_each(|call| assert!(call.now_or_never().is_none()));
    calls.retain(|_| !are_cancelled);
    allocation_counter::measure(|| drop(node.turn(now, wall, &[]))).count_total
}

#[test]
fn replays_that_anyone_may_ask_for_do_not_keep_the_packet_thread_from_its_socket() {
    let (open, cancelled) = (work_of_a_turn(OPEN_CALLS, false), work_of_a_turn(QUEUED_CALLS, true));
    assert!(
        open.max(cancelled) <= ALLOWED_ALLOCATIONS,
        "one turn makes {open} allocations for open calls, and {cancelled} for cancelled ones"
    );
}
