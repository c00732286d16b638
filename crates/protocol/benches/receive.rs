//! The protocol's time to take in one 8 MB block, without sockets or a disk. Run with `just bench`.
//!
//! A cluster broadcasts the block once, and the datagrams that reach one node of little stake are
//! recorded. Each sample then gives those datagrams to a fresh copy of that node.

use std::sync::Arc;

use divan::Bencher;
use kestrel_protocol::{Protocol, Time, Uncached, ValidatorIndex};
use kestrel_shred::Slot;
use kestrel_testkit::net::{self, Net, Sent};

const NODES: usize = 40;
const RECEIVER: usize = NODES - 1;
const BLOCK_BYTES: usize = 8_000_000;

fn main() {
    divan::main();
}

#[divan::bench(args = [1, 32], sample_count = 20)]
fn receive_datagrams_in_batches_of(bencher: Bencher, batch: usize) {
    let stakes = (0..NODES).map(|node| if node == RECEIVER { 1 } else { 1000 });
    let mut net = Net::new(net::file(stakes));
    net.record();
    let block = net.publish(0, None, &net::bytes(BLOCK_BYTES, 1));
    net.run_to_slot(2);
    // The node that is timed must decode every set itself.
    net.compute = Arc::new(Uncached);

    let recorded = net.recorded().into_iter().filter(|sent| sent.to == RECEIVER);
    let seal = |Sent { from, body, .. }| {
        net.authenticator(from).seal(ValidatorIndex(RECEIVER as u32), body)
    };
    let datagrams = Vec::from_iter(recorded.map(|sent| seal(sent).to_bytes()));
    let datagrams = Vec::from_iter(datagrams.iter().map(Vec::as_slice));
    let replay = |protocol: &mut Protocol, now: Time| {
        for some in datagrams.chunks(batch) {
            protocol.receive_datagrams(now, some);
            while protocol.poll_transmit().is_some() {}
        }
    };

    // A node that refused the recording would look very fast, so check first that it does not.
    let now = net.cluster.clock().start(Slot(0));
    net.now = now;
    net.restart(RECEIVER, net::Disk::default());
    net.with(RECEIVER, replay);
    assert!(net.nodes[RECEIVER].completed(block).is_some(), "the recording completes the block");

    net.nodes.truncate(RECEIVER);
    let fresh_receiver = || {
        net.add_node();
        net.nodes.pop().expect("it was just added").protocol
    };
    bencher.with_inputs(fresh_receiver).bench_local_refs(|protocol| replay(protocol, now));
}
