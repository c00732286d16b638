//! A disk that hangs or fails is its own node's trouble. The node says so, and costs its peers nothing.

use kestrel_protocol::{Bottleneck, Counter, Event};

use crate::net::{Net, Node, ms};

const TROUBLED: usize = 3;

/// Ten of these blocks are more than may wait for a disk.
const BLOCK_BYTES: usize = 4_000_000;

/// The shreds that are sent beyond the first waves of sixteen blocks, after `trouble` has struck one node of four.
fn later_shreds(trouble: impl FnOnce(&mut Node)) -> (u64, Net) {
    let mut net = Net::of(4);
    trouble(&mut net.nodes[TROUBLED]);
    let chain = net.chain(0..16, BLOCK_BYTES);
    net.run(1000);
    assert!(net.nodes[..TROUBLED].iter().all(|node| node.completed(chain[15]) == Some(false)));
    let later = |node: &Node| node.count(Counter::PushedShreds) + node.count(Counter::LapShreds);
    (net.nodes.iter().map(later).sum(), net)
}

fn assert_draws_no_traffic(trouble: impl FnOnce(&mut Node)) -> Net {
    let ((sound, _), (troubled, net)) = (later_shreds(|_| {}), later_shreds(trouble));
    assert!(net.nodes[TROUBLED].count(Counter::UnstoredSets) > 100);
    let one_block = (BLOCK_BYTES / 1024) as u64;
    assert!(troubled < sound + one_block, "{troubled} shreds, against {sound} with a sound disk");
    net
}

#[test]
fn a_node_whose_disk_hangs_is_not_sent_the_sets_that_it_drops_and_fetches_them_later() {
    let mut net = assert_draws_no_traffic(|node| node.stalled = Some(Vec::new()));
    let law = &net.nodes[TROUBLED].protocol.link().out.law;
    assert!(!law.misses_datagrams(net.now) && law.grant().is_none());
    net.unstall(TROUBLED);
    net.run(5000);
    assert_eq!(net.nodes[TROUBLED].protocol.tip(), net.nodes[0].protocol.tip());
}

// Bug 3402.
#[test]
fn a_node_whose_writes_have_waited_two_seconds_is_overloaded_by_its_disk_until_that_catches_up() {
    let mut net = Net::of(4);
    let status = |net: &Net, node: usize| {
        let protocol = &net.nodes[node].protocol;
        (protocol.is_overloaded(net.now), protocol.link().out.law.bottleneck(net.now))
    };
    net.nodes[TROUBLED].stalled = Some(Vec::new());
    for slot in 0..20 {
        net.publish(slot, None, &[7; 200_000]);
        net.apply_one_write(TROUBLED);
        match slot {
            ..4 => assert_eq!(status(&net, TROUBLED), (false, None)),
            10.. => assert_eq!(status(&net, TROUBLED), (true, Some(Bottleneck::Disk))),
            _ => {}
        }
        assert_eq!(status(&net, 0), (false, None));
    }
    assert_eq!(net.nodes[TROUBLED].count(Counter::UnstoredSets), 0);
    net.unstall(TROUBLED);
    net.run(3100);
    assert_eq!(status(&net, TROUBLED), (false, None));
}

#[test]
fn a_node_whose_disk_is_full_is_not_sent_the_sets_that_it_drops() {
    assert_draws_no_traffic(|node| node.disk.full = true);
}

#[test]
fn a_disk_that_finishes_no_write_for_ten_seconds_has_a_fault_until_it_finishes_one() {
    let mut net = Net::of(4);
    net.run(30_000);
    net.nodes[TROUBLED].stalled = Some(Vec::new());
    let (block, began) = (net.publish(80, None, b"small"), net.now);
    net.run(12_000);
    let node = &net.nodes[TROUBLED];
    assert!(node.protocol.has_disk_fault());
    assert!(node.when(|event| *event == Event::DiskFault) >= Some(began + ms(10_000)));

    net.unstall(TROUBLED);
    let node = &net.nodes[TROUBLED];
    assert!(node.saw(&Event::DiskRecovered) && !node.protocol.has_disk_fault());
    assert!(node.completed(block).is_some());
}

#[test]
fn neither_a_disk_that_is_only_behind_nor_a_pause_is_a_disk_fault() {
    let mut net = Net::of(4);
    net.nodes[TROUBLED].stalled = Some(Vec::new());
    net.chain(0..5, 500_000);
    for _ in 0..5 {
        net.run(5000);
        net.apply_one_write(TROUBLED);
    }
    net.run(1000);
    net.nodes[TROUBLED].paused = true;
    net.run(30_000);
    net.nodes[TROUBLED].paused = false;
    net.run(1000);
    assert!(!net.nodes[TROUBLED].saw(&Event::DiskFault));
}
