use kestrel_protocol::{BadCluster, Body, EpochSpec, Route, ViewNumber};
use kestrel_shred::Slot;

use crate::net::{Disk, Net, bytes, key, validator};

/// Three validators, of which `leader` leads every slot from `first` on.
fn epoch(first: u64, leader: usize) -> EpochSpec {
    let validators = Vec::from_iter((0..3).map(|node| validator(node, 2)));
    EpochSpec { first_slot: Slot(first), validators, leaders: vec![key(leader).public()] }
}

fn add(net: &mut Net, node: usize, spec: EpochSpec) -> Result<(), BadCluster> {
    net.with(node, |protocol, now| protocol.add_epoch(now, spec))
}

#[test]
fn no_block_is_lost_when_the_validators_change() {
    let mut net = Net::of(5);
    net.add_node();
    let validators = Vec::from_iter((1..6).map(|node| validator(node, node as u64)));
    let spec = EpochSpec { first_slot: Slot(4), validators, leaders: Vec::new() };
    for node in 0..6 {
        net.with(node, |protocol, now| protocol.add_epoch(now, spec.clone())).unwrap();
    }
    net.restart(2, net.nodes[2].disk.clone());
    let chain = net.chain(0..10, 50_000);
    net.run(2000);
    for node in &net.nodes[1..5] {
        assert!(chain.iter().all(|&block| node.completed(block) == Some(false)));
    }
    assert!(chain[4..].iter().all(|&block| net.nodes[5].completed(block) == Some(false)));
    assert_eq!(net.nodes[5].protocol.tip(), chain.last().copied());
}

#[test]
fn an_epoch_cannot_change_who_led_a_slot_that_the_node_has_judged() {
    let mut net = Net::of(3);
    let root = net.publish(1, None, b"rooted");
    net.publish(3, Some(root), b"complete");
    net.run_to_slot(20);
    net.set_root(1, root);
    let refuses = |net: &mut Net, first, slot| {
        assert_eq!(add(net, 1, epoch(first, 2)), Err(BadCluster::EpochTooLate(Slot(slot))));
    };
    refuses(&mut net, 1, 1);
    refuses(&mut net, 2, 3);
    for (slot, versions) in [(20, 2), (40, 1)] {
        net.run_to_slot(slot);
        for version in 0..versions {
            let shred = net.shred(slot, None, &bytes(50_000, version))[0].shred(0).into();
            net.inject(0, 1, Body::Shred(Route::Tree(ViewNumber::default()), shred));
        }
    }
    refuses(&mut net, 40, 40);
    refuses(&mut net, 4, 20);
    net.restart(1, net.nodes[1].disk.clone());
    refuses(&mut net, 1, 1);
    assert_eq!(add(&mut net, 1, epoch(1, 0)), Ok(()), "this one changes no leader");
}

#[test]
fn a_node_that_is_behind_can_be_given_past_epochs_whatever_former_leaders_send_it() {
    let mut net = Net::of(3);
    (0..3).for_each(|node| add(&mut net, node, epoch(2, 2)).unwrap());
    let chain = net.chain(0..6, 100);
    net.run_to_slot(20);
    let stale = Net::of(1).shred(20, None, b"by the old schedule")[0].shred(0).into();
    net.restart(1, Disk::default());
    net.inject(0, 1, Body::Shred(Route::Tree(ViewNumber::default()), stale));
    assert_eq!(net.nodes[1].protocol.forks().count(), 1);

    add(&mut net, 1, epoch(2, 2)).unwrap();
    net.set_root(1, chain[5]);
    net.run(1000);
    assert_eq!(net.nodes[1].protocol.root(), Some(chain[5]));
    assert_eq!(add(&mut net, 1, epoch(2, 2)), Ok(()), "giving it again is harmless");
}

#[test]
fn an_epoch_whose_write_failed_can_be_given_again_after_a_later_one() {
    let mut net = Net::of(3);
    net.add_node();
    let mut earlier = epoch(2, 3);
    earlier.validators.push(validator(3, 1));
    net.nodes[1].disk.full = true;
    add(&mut net, 1, earlier.clone()).unwrap();
    net.nodes[1].disk.full = false;
    for node in 0..4 {
        add(&mut net, node, epoch(4, 2)).unwrap();
        add(&mut net, node, earlier.clone()).unwrap();
    }
    let chain = net.chain(0..6, 100);
    net.run(300);
    assert_eq!(net.nodes[1].protocol.tip(), Some(chain[5]));
    let leaders = [1, 3, 5].map(|slot| net.nodes[1].protocol.cluster().leader(Slot(slot)).get());
    assert_eq!(leaders, [0, 3, 2]);
}
