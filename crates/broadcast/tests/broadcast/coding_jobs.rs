//! A leader whose sets are coded on other threads, and come back late and in any order.

use kestrel_protocol::{Counter, Job, Uncached, Workers};
use kestrel_shred::{CodingRule, Slot};

use crate::net::{Net, bytes, file, id_of, seed};

const SLOT: Slot = Slot(5);

/// Node 0 leads every slot. It is one slot early, so it codes nothing by itself yet.
fn leader_with_a_worker() -> Net {
    let mut net = Net::new(file([1, 0, 0]));
    net.with(0, |node, _| node.use_workers(Workers { count: 2, at_any_load: true }));
    net.run_to_slot(SLOT.0 - 1);
    net
}

fn begin(net: &mut Net, block: &[u8]) {
    net.with(0, |node, now| node.begin_block(now, SLOT, None)).unwrap();
    for chunk in block.chunks(100_000) {
        net.with(0, |node, now| node.append_block(now, SLOT, chunk.to_vec().into())).unwrap();
    }
}

fn take_jobs(net: &mut Net) -> Vec<Job> {
    net.with(0, |node, _| std::iter::from_fn(|| node.poll_job()).collect())
}

/// Returns `jobs`, and then each later one, in random orders. Everyone must get `block` without repair.
fn finish(net: &mut Net, mut jobs: Vec<Job>, block: &[u8]) {
    let mut rng = fastrand::Rng::with_seed(seed());
    for _ in 0..1500 {
        jobs.extend(take_jobs(net));
        rng.shuffle(&mut jobs);
        for job in jobs.drain(..) {
            net.with(0, |node, now| node.finish_job(now, job.run(&Uncached)));
        }
        net.run(1);
    }
    let id = id_of(&net.shred(SLOT.0, None, block));
    assert!(
        net.nodes.iter().all(|node| node.completed(id) == Some(false)),
        "{} bytes",
        block.len()
    );
}

#[test]
fn a_block_is_the_same_in_whatever_order_its_sets_are_coded_and_few_are_coded_ahead() {
    let set_bytes = CodingRule::default().set_bytes();
    for (len, ahead) in [(1, 1), (2 * set_bytes, 2), (40 * set_bytes + 5, 32)] {
        let (mut net, block) = (leader_with_a_worker(), bytes(len, 1));
        begin(&mut net, &block);
        net.with(0, |node, now| node.finish_block(now, SLOT)).unwrap();
        net.run_to_slot(SLOT.0);
        net.run(20);
        let jobs = take_jobs(&mut net);
        assert_eq!((jobs.len(), net.nodes[0].count(Counter::SignatureRequests)), (ahead, 0));
        finish(&mut net, jobs, &block);
    }
}

#[test]
fn the_late_sets_of_an_aborted_block_do_not_get_into_the_next_one_of_its_slot() {
    let (mut net, block) = (leader_with_a_worker(), bytes(300_000, 2));
    begin(&mut net, &bytes(300_000, 1));
    let late = take_jobs(&mut net);
    assert_eq!(late.len(), 2, "the third set may still grow");
    net.with(0, |node, _| node.abort_block(SLOT));
    begin(&mut net, &block);
    net.with(0, |node, now| node.finish_block(now, SLOT)).unwrap();
    for job in late {
        net.with(0, |node, now| node.finish_job(now, job.run(&Uncached)));
    }
    finish(&mut net, Vec::new(), &block);
}
