//! Nodes that come back without the epochs that have replaced their validator file's set (D4).

use kestrel_protocol::{EpochSpec, Event, Message, NotReady, PublishError};
use kestrel_shred::{BlockRef, Slot};

use crate::consensus_slots::publish;
use crate::net::*;
use crate::traffic::message;

/// A slot long after the launch.
const LATER: u64 = 1000;

/// The `founders` are all that the validator file lists. An epoch gives nearly all the stake to four others, who
/// finalize a block. Then the founders come back on empty disks, or on backups. Returns that block, which is of `slot`.
fn founders_come_back(founders: usize, slot: u64, from_backups: bool) -> (Net, BlockRef) {
    let mut net = Net::until(slot - 41, founders);
    let first = net.publish(0, None, b"first");
    net.run(300);
    (0..founders).for_each(|node| net.set_root(node, first));
    let backups = Vec::from_iter(net.nodes.iter().map(|node| node.disk.clone()));
    net.run_to_slot(slot - 50);
    let all = 0..founders + 4;
    let entry = |node| validator(node, if node < founders { 1 } else { 30 });
    let spec = EpochSpec::new(onward(slot - 40), all.clone().map(entry).collect());
    let spec = EpochSpec { leaders: vec![key(founders).public()], ..spec };
    (founders..all.end).for_each(|_| net.add_node());
    for node in all.clone() {
        net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap();
        net.set_root(node, first);
    }
    net.run_to_slot(slot);
    let last = publish(&mut net, founders, slot, Some(first), 1000);
    net.run(300);
    all.for_each(|node| net.set_root(node, last));
    for (node, backup) in backups.into_iter().enumerate() {
        net.restart(node, if from_backups { backup } else { Disk::default() });
    }
    (net, last)
}

fn assert_founders_wait(founders: usize, slot: u64, from_backups: bool) {
    let (mut net, last) = founders_come_back(founders, slot, from_backups);
    assert_wait_for_the_epoch(&mut net, founders, last);
}

fn assert_wait_for_the_epoch(net: &mut Net, founders: usize, last: BlockRef) {
    net.run(100_000);
    for node in &net.nodes[..founders] {
        assert!(!node.saw(&Event::Ready), "it was ready without {last}");
        assert_eq!(node.protocol.readiness(net.now), Err(NotReady::NoEpoch));
    }
    let spec = net.nodes[founders].protocol.cluster().epoch(last.slot).spec().clone();
    for node in 0..founders {
        net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap();
        assert_eq!(net.readiness(node), Err(NotReady::Unconfirmed), "an epoch names no root");
        net.set_root(node, last);
    }
    net.run(30_000);
    for node in &net.nodes[..founders] {
        assert_eq!((node.protocol.readiness(net.now), node.protocol.tip()), (Ok(()), Some(last)));
    }
}

// Bug 130.
#[test]
fn founders_that_have_become_a_minority_are_not_ready_on_empty_disks() {
    [1, 3].into_iter().for_each(|founders| assert_founders_wait(founders, LATER, false));
}

// Bug 130.
#[test]
fn founders_that_have_become_a_minority_are_not_ready_on_old_disks() {
    [1, 3].into_iter().for_each(|founders| assert_founders_wait(founders, LATER, true));
}

/// The founders come back with clocks that read `clock_ms` after genesis, and are set 10 s later. Returns whether any
/// was ready meanwhile. None may be afterwards.
fn founders_have_their_clocks_set(founders: usize, from_backups: bool, clock_ms: i64) -> bool {
    let (mut net, last) = founders_come_back(founders, LATER, from_backups);
    let elapsed = net.now - net.cluster.clock().start(Slot(0));
    let ahead_ms = clock_ms - elapsed.as_millis() as i64;
    (0..founders).for_each(|node| net.restart_with_clock(node, ahead_ms));
    net.run(10_000);
    let was_ready = net.nodes[..founders].iter().any(|node| node.saw(&Event::Ready));
    for node in 0..founders {
        net.set_clock(node, 0);
        net.nodes[node].events.clear();
    }
    assert_wait_for_the_epoch(&mut net, founders, last);
    was_ready
}

// Bug 167.
#[test]
fn founders_whose_clocks_are_long_before_genesis_are_never_ready() {
    for (founders, from_backups) in [(1, false), (1, true), (3, false), (3, true)] {
        assert!(!founders_have_their_clocks_set(founders, from_backups, -365 * 86_400_000));
    }
}

// Bug 167.
#[test]
fn founders_that_hold_blocks_are_never_ready_with_clocks_shortly_before_genesis() {
    for founders in [1, 3] {
        assert!(!founders_have_their_clocks_set(founders, true, -60_000));
    }
}

// Bug 167.
#[test]
fn founders_whose_clocks_showed_the_launch_stop_being_ready_once_those_are_set() {
    for clock_ms in [-60_000, 30_000, 115_000] {
        for (founders, from_backups) in [(1, false), (1, true), (3, false), (3, true)] {
            founders_have_their_clocks_set(founders, from_backups, clock_ms);
        }
    }
}

#[test]
fn a_small_step_of_the_clocks_does_not_take_a_launch_back() {
    let mut net = Net::of(3);
    net.run_to_slot(LATER);
    (0..3).for_each(|node| net.set_clock(node, 5000));
    net.run(10_000);
    net.nodes.iter().for_each(|node| assert_eq!(node.protocol.readiness(net.now), Ok(())));
}

#[test]
fn a_cluster_that_starts_long_before_genesis_is_ready_for_it_after_one_call() {
    let mut net = Net::of(3);
    net.now = net.now - ms(300_000);
    (0..3).for_each(|node| net.restart(node, Disk::default()));
    net.say_nothing_is_final(0..3);
    net.run(200_000);
    net.nodes.iter().for_each(|node| assert_eq!(node.protocol.readiness(net.now), Ok(())));
}

// Bug 29, on old disks.
#[test]
fn founders_that_have_become_a_minority_during_the_launch_are_not_ready_on_old_disks() {
    [1, 3].into_iter().for_each(|founders| assert_founders_wait(founders, 60, true));
}

// Bug 29, with wrong clocks.
#[test]
fn founders_on_old_disks_are_never_ready_with_clocks_that_show_the_launch() {
    for (founders, clock_ms) in [(1, 30_000), (3, 30_000), (3, 115_000)] {
        assert!(!founders_have_their_clocks_set(founders, true, clock_ms));
    }
}

// Bug 29, with wrong clocks.
#[test]
fn a_founder_whose_clock_showed_the_launch_does_not_lead_once_that_is_set() {
    for clock_ms in [-60_000, 30_000] {
        let (mut net, _) = founders_come_back(1, LATER, false);
        let elapsed = net.now - net.cluster.clock().start(Slot(0));
        net.nodes[0].disk = Disk::default();
        net.restart_with_clock(0, clock_ms - elapsed.as_millis() as i64);
        net.run(10_000);
        assert!(!net.nodes[0].saw(&Event::Ready), "it took this for a launch");
        net.set_clock(0, 0);
        net.run(10_000);
        assert!(matches!(begin_next_slot(&mut net), Err(PublishError::NoEpoch(_))));
    }
}

fn begin_next_slot(net: &mut Net) -> Result<(), PublishError> {
    let slot = net.cluster.clock().next_after(net.now);
    net.with(0, |it, now| it.begin_block(now, slot, None))
}

// Bug 130.
#[test]
fn a_start_that_was_written_down_earlier_does_not_inform_a_node() {
    let mut net = Net::of(4);
    let start = net.publish(LATER, None, b"the start");
    net.run(300);
    (1..4).for_each(|node| net.restart(node, Disk::default()));
    for node in 1..4 {
        net.with(node, |it, now| it.recall_start(now, start)).unwrap();
    }
    // The holder serves the start, and is cut off before it says anything else.
    net.meddler = Box::new(|from, _, body| match message(&body) {
        Some(Message::Tip(..)) if from == 0 => None,
        _ => Some(body),
    });
    net.run(30_000);
    for node in &net.nodes[1..] {
        assert_eq!(node.protocol.root(), Some(start));
        assert_eq!(node.protocol.readiness(net.now), Err(NotReady::Unconfirmed));
    }
}

// Bug 183.
#[test]
fn a_launched_cluster_is_ready_again_once_its_stepped_clocks_are_right() {
    let mut net = Net::of(3);
    net.run_to_slot(LATER);
    for ahead_ms in [180_000, 0] {
        (0..3).for_each(|node| net.set_clock(node, ahead_ms));
        net.run(10_000);
    }
    let is_ready = net.nodes.iter().all(|node| node.protocol.readiness(net.now).is_ok());
    assert!(is_ready, "the step has taken its launch back");
    assert_eq!(begin_next_slot(&mut net), Ok(()));
}

// Bug 183.
#[test]
fn a_small_step_back_does_not_take_an_early_launch_back() {
    let mut net = Net::of(3);
    net.now = net.now - ms(121_000);
    (0..3).for_each(|node| net.restart(node, Disk::default()));
    net.say_nothing_is_final(0..3);
    net.run_to_slot(LATER);
    (0..3).for_each(|node| net.set_clock(node, -5000));
    net.run(10_000);
    net.nodes.iter().for_each(|node| assert_eq!(node.protocol.readiness(net.now), Ok(())));
}

#[test]
fn no_step_takes_a_launch_back_once_the_clients_have_named_a_root() {
    let mut net = Net::of(3);
    let root = net.publish(0, None, b"final");
    net.run(300);
    (0..3).for_each(|node| net.set_root(node, root));
    (0..3).for_each(|node| net.set_clock(node, 400_000));
    let slot = Slot(LATER + 2);
    assert_eq!(net.with(0, |it, now| it.begin_block(now, slot, Some(root))), Ok(()));
}

/// Starts nodes on empty disks, with slow clocks that show the launch, and then sets those.
/// Returns what the first node has told its client, and what it answers to a `Publish`.
fn start_on_slow_clocks(
    net: &mut Net,
    (nodes, slot, slow_ms): SlowStart,
    is_new_cluster: bool,
) -> (Vec<Event>, Result<(), PublishError>) {
    net.run_to_slot(slot + 1);
    for node in 0..nodes {
        net.nodes[node].disk = Disk::default();
        net.restart_with_clock(node, -slow_ms);
    }
    if is_new_cluster {
        net.say_nothing_is_final(0..nodes);
    }
    net.run(2000);
    assert_eq!(net.is_ready(0), is_new_cluster);
    (0..nodes).for_each(|node| net.set_clock(node, 0));
    net.run(20_000);
    let told = net.nodes[0].events.iter().map(|(_, event)| event.clone());
    let told = told.filter(|it| matches!(it, Event::Ready | Event::NotReady(_))).collect();
    let clock = net.cluster.clock();
    let slot =
        (clock.next_after(net.now).0..).map(Slot).find(|&it| net.cluster.leader(it).get() == 0);
    net.run_to_slot(slot.unwrap().0);
    (told, net.with(0, |it, now| it.begin_block(now, slot.unwrap(), None)))
}

/// How many nodes start, after which slot, and how many milliseconds their clocks are slow.
type SlowStart = (usize, u64, i64);

/// The clocks read genesis, and 112 s after it.
const SLOW_STARTS: [SlowStart; 2] = [(1, 449, 180_000), (3, 304, 10_000)];

// Bug 207.
#[test]
fn a_cluster_that_was_launched_on_slow_clocks_is_ready_once_those_are_set() {
    for case in SLOW_STARTS {
        let (told, begun) = start_on_slow_clocks(&mut Net::of(case.0), case, true);
        let goes_on = told.last() == Some(&Event::Ready) && begun.is_ok();
        assert!(goes_on, "the step has taken its launch back");
    }
}

// Bug 167. These founders lack a final block, and see just what a new cluster sees.
#[test]
fn founders_on_slow_clocks_that_show_the_launch_are_never_ready() {
    for case @ (founders, slot, _) in SLOW_STARTS {
        let (mut net, last) = founders_come_back(founders, slot, false);
        let (told, begun) = start_on_slow_clocks(&mut net, case, false);
        assert_eq!(
            (told, net.readiness(0)),
            (vec![Event::NotReady(NotReady::NoEpoch)], Err(NotReady::NoEpoch)),
            "it lacks {last}"
        );
        assert!(matches!(begun, Err(PublishError::NoEpoch(_))));
    }
}
