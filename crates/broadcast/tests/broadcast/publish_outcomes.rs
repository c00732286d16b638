//! Whether a leader's client is told what has become of its block, and told the truth.

use kestrel_protocol::{Event, PublishError, ScheduleKind, ValidatorFile};
use kestrel_shred::Slot;

use crate::net::consensus::launch;
use crate::net::*;

#[test]
fn a_listed_leader_is_refused_a_slot_that_has_not_been_opened() {
    let mut net = launch(ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 2]) });
    let begun = net.with(0, |protocol, now| protocol.begin_block(now, Slot(3), None));
    if begun.is_ok() {
        net.with(0, |protocol, now| protocol.finish_block(now, Slot(3))).unwrap();
        net.nodes[0].events.clear();
        net.run(3_600_000);
    }
    let told = &net.nodes[0].events;
    assert_eq!(begun, Err(PublishError::Unopened(Slot(3))), "within an hour it was told {told:?}");
}

#[test]
fn a_block_that_every_node_completes_is_not_reported_as_failed() {
    let mut net = Net::new(with_links(3, 100));
    let block = net.publish(0, None, &bytes(500_000, 0));
    net.run(10);
    net.nodes[0].paused = true;
    net.run(3000);
    net.nodes[0].paused = false;
    net.run(5000);
    let has_failed = net.nodes[0].when(|it| matches!(it, Event::PublishFailed(..))).is_some();
    let holders = net.nodes.iter().filter(|node| node.protocol.tip() == Some(block)).count();
    assert!(!has_failed || holders == 0, "it has failed, and is the tip of {holders} nodes");
    assert!(has_failed || net.nodes[0].saw(&Event::Sent(block)), "its publisher is never answered");
}

// Bug 1526.
#[test]
fn a_publisher_gets_an_end_although_the_clock_steps_back_while_the_disk_hangs() {
    for (hang_ms, has_failed) in [(5000, false), (30_000, true)] {
        let mut net = Net::new(ValidatorFile { leaders: vec![key(0).public()], ..file([1; 4]) });
        let slot = Slot(1);
        net.run_to_slot(1);
        net.with(0, |it, now| it.begin_block(now, slot, None)).unwrap();
        net.nodes[0].stalled = Some(Vec::new());
        net.with(0, |it, now| it.finish_block(now, slot)).unwrap();
        net.run(500);
        assert!(net.nodes[0].when(|it| matches!(it, Event::Sent(_))).is_some());
        net.set_clock(0, -3_600_000);
        net.run(hang_ms);
        net.unstall(0);
        net.run(30_000);
        let failure = Event::PublishFailed(slot, PublishError::NotStored(slot));
        let failures = net.nodes[0].events.iter().filter(|(_, event)| *event == failure);
        assert_eq!(failures.count(), usize::from(has_failed));
    }
}
