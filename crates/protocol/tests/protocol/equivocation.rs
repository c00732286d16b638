use kestrel_protocol::{Body, Event, Route, ViewNumber};
use kestrel_shred::{CodedSet, Slot};

use crate::net::{Disk, Net, Node, bytes, file, id_of, key};

fn reported(node: &Node, slot: u64) -> bool {
    let mut proofs = node.events.iter().filter_map(|(_, event)| match event {
        Event::Equivocation(proof) if proof.slot() == Slot(slot) => Some(proof),
        _ => None,
    });
    let valid = proofs.next().map(|p| p.verify(node.protocol.cluster().id(), &key(0).public()));
    valid == Some(Ok(())) && proofs.next().is_none()
}

fn whisper(net: &mut Net, to: usize, set: &CodedSet) {
    net.inject(0, to, Body::Shred(Route::Tree(ViewNumber::default()), set.shred(0).into()));
}

#[test]
fn one_shred_to_one_node_convicts_the_leader_everywhere_however_late_it_comes() {
    for (wait, restart) in [(300, false), (300, true), (20_000, false)] {
        let mut net = Net::of(40);
        net.loss = 0.15;
        let data = bytes(200_000, 1);
        let block = net.publish(0, None, &data);
        net.run(wait);
        net.set_root(1, block);
        if restart {
            net.restart(1, net.nodes[1].disk.clone());
        }
        let other = net.shred(0, None, &[&data[..150_000], b"another end"].concat());
        other.iter().for_each(|set| whisper(&mut net, 1, set));
        net.run(1000);
        assert!(net.nodes.iter().all(|node| reported(node, 0)));
        assert!(net.nodes.iter().all(|node| node.disk.read(block).unwrap() == data));
    }
}

#[test]
fn proofs_reach_a_node_that_was_away_however_many_there_are() {
    let mut net = Net::of(4);
    for slot in 0..140 {
        net.run_to_slot(slot);
        for version in [b"a", b"b"] {
            let sets = net.shred(slot, None, version);
            whisper(&mut net, 1, &sets[0]);
        }
    }
    net.restart(3, Disk::default());
    net.run(60_000);
    assert!((0..140).all(|slot| reported(&net.nodes[3], slot)));
}

#[test]
fn versions_are_never_combined_and_the_rooted_one_is_fetched() {
    let mut net = Net::of(12);
    let (first, second) = (bytes(300_000, 1), bytes(300_000, 2));
    let other = net.shred(0, None, &second);
    net.meddler = Box::new(move |from, to, body| match body {
        Body::Shred(route @ Route::Tree(_), shred) if from == 0 && to % 2 == 0 => {
            let set = &other[usize::from(shred.signed_header().number)];
            Some(Body::Shred(route, set.shred(shred.index()).into()))
        }
        body => Some(body),
    });
    let block = net.publish(0, None, &first);
    net.run(1000);
    (0..12).for_each(|node| net.set_root(node, block));
    net.run(3000);
    for node in &net.nodes {
        assert!(reported(node, 0) && node.saw(&Event::Rooted(block)));
        assert_eq!(node.disk.read(block).unwrap(), first);
    }
}

#[test]
fn a_node_that_completed_one_version_fetches_the_other_when_it_is_rooted() {
    let mut net = Net::of(4);
    net.nodes[1].linked = false;
    let data = bytes(200_000, 1);
    let rooted = net.publish(0, None, &data);
    let other = net.shred(0, None, &bytes(200_000, 2));
    for shred in other.iter().flat_map(|set| set.shreds()) {
        net.inject(0, 1, Body::Shred(Route::Tree(ViewNumber::default()), shred.into()));
    }
    net.run(10_000);
    assert!(net.nodes[1].completed(id_of(&other)).is_some());
    net.nodes[1].linked = true;
    net.set_root(1, rooted);
    net.run(2000);
    assert_eq!(net.nodes[1].disk.read(rooted).unwrap(), data);
    assert!(net.nodes[1].saw(&Event::Pruned(id_of(&other))));
    assert!(net.nodes.iter().all(|node| reported(node, 0)));
}

#[test]
fn a_badly_coded_block_is_invalid_on_every_node() {
    let mut net = Net::of(10);
    net.loss = 0.1;
    let honest = net.shred(0, None, &bytes(100_000, 1)).remove(0);
    let mut payloads = honest.payloads().to_vec();
    *payloads.last_mut().unwrap() ^= 1;
    let bad = CodedSet::sign(**honest.header(), payloads, net.cluster.id(), &key(0));
    net.meddler = Box::new(move |from, to, body| match body {
        _ if to == 0 => None,
        Body::Shred(route, shred) if from == 0 => {
            Some(Body::Shred(route, bad.shred(shred.index()).into()))
        }
        body => Some(body),
    });
    net.publish(0, None, &bytes(100_000, 1));
    net.run(1000);
    for node in &net.nodes[1..] {
        assert!(node.saw(&Event::Invalid(Slot(0))) && node.disk.blocks.is_empty());
    }
}

#[test]
fn in_a_small_lossy_cluster_no_proof_has_to_wait_for_a_status_request() {
    let mut net = Net::of(3);
    net.loss = 0.15;
    for slot in 0..100 {
        net.run_to_slot(slot);
        for version in [b"a", b"b"] {
            let sets = net.shred(slot, None, version);
            whisper(&mut net, 1, &sets[0]);
        }
        net.run(60);
        assert!(net.nodes.iter().all(|node| reported(node, slot)), "slot {slot}");
    }
}

#[test]
fn versions_that_the_leader_keeps_apart_are_still_proved() {
    for minority in [1, 10] {
        let mut net = Net::of(21);
        net.run_to_slot(0);
        net.meddler = Box::new(|_, _, body| {
            (!matches!(body, Body::Shred(Route::Tree(_), _))).then_some(body)
        });
        for node in 1..21 {
            let sets = net.shred(0, None, if node <= minority { b"a" } else { b"b" });
            whisper(&mut net, node, &sets[0]);
        }
        net.run(300);
        assert!(net.nodes.iter().all(|node| reported(node, 0)));
    }
}

#[test]
fn a_crowd_of_silent_small_validators_cannot_keep_a_proof_from_the_stake() {
    let mut net = Net::new(file((0..100).map(|node| if node < 4 { 1000 } else { 1 })));
    (4..100).for_each(|node| net.nodes[node].linked = false);
    for slot in 0..5 {
        net.run_to_slot(slot);
        for version in [b"a", b"b"] {
            let sets = net.shred(slot, None, version);
            whisper(&mut net, 1, &sets[0]);
        }
        net.run(100);
        assert!(net.linked().all(|node| reported(node, slot)), "slot {slot}");
    }
}
