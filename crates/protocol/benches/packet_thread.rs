//! What the packet thread spends on each packet of a fast stream. Run with `just bench`.
//!
//! A cluster broadcasts some blocks of 8 MB at 15% loss, and the datagrams that reach one node are recorded. Each
//! sample gives them to a fresh copy of that node. The quickest
//! time of each batch counts, so a busy machine matters little.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_protocol::{Action, Event, Protocol, Time, Uncached, ValidatorIndex};
use kestrel_testkit::net::{self, Net, Sent};

const NODES: usize = 40;
const RECEIVER: usize = NODES - 1;
const BLOCKS: u32 = 3;
const BATCH: usize = 128;
const SAMPLES: usize = 15;

#[derive(Default)]
struct Sample {
    /// For each batch.
    times: Vec<Duration>,
    sent: usize,
    completed: u32,
}

fn main() {
    let mut file = net::file([1; NODES]);
    // In a replay, partners would be pushed far more than they were.
    (file.protocol.sets_per_tree, file.protocol.later_waves) = (16, false);
    let mut net = Net::new(file);
    net.loss = 0.15;
    net.record();
    for slot in 0..BLOCKS.into() {
        net.publish(slot, None, &net::bytes(8_000_000, slot));
        net.run_to_slot(slot + 1);
    }
    net.run(800);
    let recorded = net.recorded().into_iter().filter(|sent| sent.to == RECEIVER);
    let datagrams = Vec::from_iter(recorded.map(|Sent { at, from, body, .. }| {
        (at, net.authenticator(from).seal(ValidatorIndex(RECEIVER as u32), body).to_bytes())
    }));

    (net.compute, net.now) = (Arc::new(Uncached), datagrams[0].0);
    net.nodes.truncate(RECEIVER);
    let mut sample = || {
        net.add_node();
        let mut node = net.nodes.pop().expect("it was just added").protocol;
        let mut sample = Sample::default();
        let heap = allocation_counter::measure(|| sample = replay(&mut node, &datagrams));
        assert_eq!(sample.completed, BLOCKS, "the recording completes every block");
        (sample, heap.count_total)
    };
    let samples = Vec::from_iter((0..SAMPLES).map(|_| sample()));
    let (Sample { times, sent, .. }, allocations) = &samples[0];
    let quickest = |batch: usize| samples.iter().map(|(it, _)| it.times[batch]).min();
    let time: Duration = (0..times.len()).filter_map(quickest).sum();
    println!(
        "{:?} and {:.2} allocations a packet; for each block {:.2?}, {} packets in and {} out",
        time / datagrams.len() as u32,
        *allocations as f64 / datagrams.len() as f64,
        time / BLOCKS,
        datagrams.len() / BLOCKS as usize,
        sent / BLOCKS as usize,
    );
}

#[inline(never)]
fn replay(node: &mut Protocol, datagrams: &[(Time, Vec<u8>)]) -> Sample {
    let mut sample = Sample::default();
    let mut now = datagrams[0].0;
    for batch in datagrams.chunks(BATCH) {
        let began = Instant::now();
        now = batch.last().map_or(now, |(at, _)| *at);
        node.receive_datagrams(now, &Vec::from_iter(batch.iter().map(|(_, it)| it.as_slice())));
        if node.next_deadline() <= now {
            node.tick(now);
        }
        while let Some(parcel) = node.link_mut().poll_parcel() {
            sample.sent += parcel.bodies().len();
        }
        while let Some(action) = node.poll_action() {
            match action {
                Action::Write(write) => node.handle_write_result(now, write, Ok(())),
                Action::Event(Event::Complete { .. }) => sample.completed += 1,
                _ => {}
            }
        }
        sample.times.push(began.elapsed());
    }
    sample
}
