//! A transport key apart from the signing key: using one, replacing one, and listing somebody else's.

use kestrel_protocol::{
    Authenticator, BadEntry, Cluster, Counter, EpochSpec, Event, FeedPolicy, Message, NodeKeys,
    NotReady, RelayMapId, ScheduleKind, Topic, Validator, ValidatorFile, ValidatorIndex,
    default_map,
};
use kestrel_shred::{PublicKey, SecretKey, Slot};

use crate::consensus_slots;
use crate::net::*;

/// The transport key that `node` takes as its `nth`.
fn transport_key(node: usize, nth: usize) -> SecretKey {
    key(1000 * (nth + 1) + node)
}

fn entry(node: usize, nth: usize) -> Validator {
    Validator { transport_key: Some(transport_key(node, nth).public()), ..validator(node, 1) }
}

/// Nodes that each have a transport key. Node 0 leads.
fn net(nodes: usize) -> Net {
    net_until(FAR, nodes)
}

fn net_until(last: u64, nodes: usize) -> Net {
    let validators = (0..nodes).map(|node| entry(node, 0)).collect();
    let mut net = Net::new(ending(last, ValidatorFile { validators, ..file([1]) }));
    for node in 0..nodes {
        net.transport_keys.insert(node, transport_key(node, 0));
        net.restart(node, Disk::default());
    }
    net.say_nothing_is_final(0..nodes);
    net
}

fn restart_with(net: &mut Net, node: usize, nth: usize) {
    net.transport_keys.insert(node, transport_key(node, nth));
    net.restart(node, net.nodes[node].disk.clone());
    net.set_last_root(node, net.nodes[node].protocol.root());
}

fn add_epoch(net: &mut Net, first: u64, validators: Vec<Validator>) {
    let leaders = vec![key(0).public()];
    let spec = EpochSpec { leaders, ..EpochSpec::new(onward(first), validators) };
    for node in 0..net.nodes.len() {
        net.with(node, |protocol, now| protocol.add_epoch(now, spec.clone())).unwrap();
    }
}

/// Whether node 0 takes a packet for the word of `node`, if it is sealed with `transport_key`.
fn is_heard(net: &Net, node: usize, transport_key: SecretKey) -> bool {
    let receiver = &net.nodes[0].protocol;
    let keys = NodeKeys { key: key(node).public(), transport_key };
    let body = Message::Nothing(Default::default()).encode();
    let packet = Authenticator::new(receiver.cluster(), keys).seal(ValidatorIndex(0), body);
    let from = receiver.authenticator().open(receiver.cluster(), net.now, &packet);
    from == Some(ValidatorIndex(node as u32))
}

#[test]
fn blocks_flow_under_transport_keys_and_a_signing_key_opens_nothing() {
    let mut net = net(12);
    let chain = net.chain(0..8, 200_000);
    net.run(500);
    for node in &net.nodes {
        assert!(chain.iter().all(|&block| node.completed(block) == Some(false)));
        assert_eq!(node.count(Counter::PacketBadSignature), 0);
    }
    assert!(net.nodes[0].count(Counter::RelayMaps) > 0);
    assert!(is_heard(&net, 1, transport_key(1, 0)) && !is_heard(&net, 1, key(1)));
}

#[test]
fn a_follower_and_its_upstream_name_each_other_by_their_transport_keys() {
    let mut net = net(2);
    net.transport_keys.insert(2, transport_key(2, 0));
    net.add_node();
    let keys = vec![transport_key(2, 0).public()];
    net.nodes[1].protocol.set_feed_policy(FeedPolicy { keys, anyone_up_to: 0 });
    net.with(2, |protocol, now| {
        let number = protocol.add_upstream(now, Some(transport_key(1, 0).public()));
        protocol.locate_upstream(now, number, vec![crate::net::address(1)]);
    });
    let block = net.publish(0, None, b"block");
    net.run(500);
    assert_eq!(net.nodes[2].completed(block), Some(false));
}

#[test]
fn a_relay_map_counts_only_under_the_transport_key_of_its_slots_epoch() {
    let mut net = net_until(1, 4);
    add_epoch(&mut net, 2, vec![entry(0, 1), entry(1, 0), entry(2, 0), entry(3, 0)]);
    net.run_to_slot(1);
    for (slot, signer, is_good) in [
        (1, key(0), false),
        (1, transport_key(0, 1), false),
        (1, transport_key(0, 0), true),
        (2, transport_key(0, 0), false),
        (2, transport_key(0, 1), true),
    ] {
        let (cluster, id) = (net.nodes[1].protocol.cluster(), RelayMapId::FIRST_WAVE);
        let mut parts =
            default_map(cluster, Slot(slot)).sign(cluster.id(), &signer, Slot(slot), id);
        let before = net.nodes[1].count(Counter::PacketBadSignature);
        net.inject(2, 1, Message::RelayMap(parts.remove(0)).encode());
        assert_eq!(net.nodes[1].count(Counter::PacketBadSignature) == before, is_good);
    }
}

#[test]
fn an_epoch_replaces_a_stolen_transport_key_from_its_first_slot() {
    let mut net = net_until(3, 4);
    add_epoch(&mut net, 4, vec![entry(0, 0), entry(1, 1), entry(2, 0), entry(3, 0)]);
    net.run_to_slot(3);
    assert!(is_heard(&net, 1, transport_key(1, 0)) && !is_heard(&net, 1, transport_key(1, 1)));
    assert_eq!(net.nodes[1].protocol.readiness(net.now), Ok(()));

    net.run_to_slot(6);
    assert!(!is_heard(&net, 1, transport_key(1, 0)) && is_heard(&net, 1, transport_key(1, 1)));
    assert!(net.nodes[1].saw(&Event::NotReady(NotReady::WrongTransportKey)));

    // A peer that restarts takes the new key from its stored epoch.
    restart_with(&mut net, 1, 1);
    restart_with(&mut net, 2, 0);
    let block = net.publish(10, None, &bytes(200_000, 1));
    net.run(500);
    for node in &net.nodes {
        assert_eq!(
            (node.completed(block), node.protocol.readiness(net.now)),
            (Some(false), Ok(()))
        );
    }
}

#[test]
fn what_a_thief_did_is_not_held_against_the_new_transport_key() {
    let mut net = net_until(2, 4);
    net.run_to_slot(3);
    let forge = |net: &mut Net| {
        let (cluster, id) = (net.nodes[2].protocol.cluster(), RelayMapId::FIRST_WAVE);
        let mut parts = default_map(cluster, Slot(2)).sign(cluster.id(), &key(9), Slot(2), id);
        net.inject(1, 2, Message::RelayMap(parts.remove(0)).encode());
        net.nodes[2].count(Counter::PacketBadSignature)
    };
    let checked = (0..30).map(|_| forge(&mut net)).last().unwrap();
    assert_eq!(forge(&mut net), checked, "the thief has spent the validator's budget");
    add_epoch(&mut net, 3, vec![entry(0, 0), entry(1, 1), entry(2, 0), entry(3, 0)]);
    restart_with(&mut net, 1, 1);
    assert_eq!(forge(&mut net), checked + 1);
}

#[test]
fn listing_anothers_transport_key_or_an_unusable_one_harms_only_the_lister() {
    let mut net = net_until(1, 4);
    let listing = |key, node| Validator { transport_key: Some(key), ..validator(node, 1) };
    let stolen = [transport_key(0, 0), transport_key(1, 0), key(2)].map(|key| key.public());
    let listers = stolen.into_iter().chain([PublicKey([0; 32])]).zip(20..);
    let validators = listers.map(|(key, node)| listing(key, node));
    let validators = Vec::from_iter(validators.chain((0..4).map(|node| entry(node, 0))));
    add_epoch(&mut net, 2, validators);
    let chain = net.chain(0..8, 50_000);
    net.run(1000);
    for node in &net.nodes {
        assert!(chain.iter().all(|&block| node.completed(block) == Some(false)));
    }
    assert!(is_heard(&net, 1, transport_key(1, 0)));

    let cluster = net.nodes[0].protocol.cluster();
    let own = NodeKeys { key: key(0).public(), transport_key: transport_key(0, 0) };
    let [holder, lister] = [1, 21].map(|node| cluster.index_of(&key(node).public()).unwrap());
    assert_ne!(own.pair_key(cluster, holder).expose(), own.pair_key(cluster, lister).expose());
}

#[test]
fn a_validator_file_with_a_repeated_or_unusable_transport_key_is_refused() {
    let (taken, weak) = (key(0).public(), PublicKey([0; 32]));
    for (listed, why) in
        [(taken, BadEntry::RepeatedTransportKey(taken)), (weak, BadEntry::UnusableKey(weak))]
    {
        let mut file = file([1, 1]);
        file.validators[1].transport_key = Some(listed);
        assert_eq!(Cluster::new(file).err(), Some(why.into()));
    }
}

#[test]
fn under_consensus_a_key_is_in_force_as_soon_as_its_epoch_is_opened_or_the_node_has_restarted() {
    let validators = (0..4).map(|node| entry(node, 0)).collect();
    let mut net = Net::new(ending(
        3,
        ValidatorFile { validators, schedule: ScheduleKind::Consensus, ..file([1]) },
    ));
    (0..4).for_each(|node| restart_with(&mut net, node, 0));
    net.nodes[0].protocol.allow_signing_from(Slot(0));
    add_epoch(&mut net, 4, vec![entry(0, 0), entry(1, 1), entry(2, 0), entry(3, 0)]);
    restart_with(&mut net, 1, 1);
    net.run(100);
    (0..4).for_each(|node| consensus_slots::open_at(&mut net, node, 4, 0));
    assert!(!is_heard(&net, 1, transport_key(1, 0)) && is_heard(&net, 1, transport_key(1, 1)));

    let block = consensus_slots::publish(&mut net, 0, 4, None, 1000);
    net.run(500);
    net.set_root(1, block);
    restart_with(&mut net, 1, 1);
    net.run(1000);
    assert!(!net.nodes[1].saw(&Event::NotReady(NotReady::WrongTransportKey)));
}

#[test]
fn a_node_stops_being_ready_at_the_moment_when_its_transport_key_is_replaced() {
    let mut net = net_until(3, 4);
    add_epoch(&mut net, 4, vec![entry(0, 0), entry(1, 1), entry(2, 0), entry(3, 0)]);
    net.run_to_slot(4);
    let old_key = transport_key(1, 0).public();
    while *net.nodes[1].protocol.cluster().transport_key(ValidatorIndex(1)) == old_key {
        net.run(1);
    }
    assert_eq!(net.nodes[1].protocol.readiness(net.now), Err(NotReady::WrongTransportKey));
}

/// Four nodes whose slots follow consensus. All are in slot 2, and have an epoch from slot 4 with these entries.
fn before_an_epoch(next: Vec<Validator>) -> Net {
    let validators = (0..4).map(|node| entry(node, 0)).collect();
    let file = ValidatorFile { validators, schedule: ScheduleKind::Consensus, ..file([1]) };
    let mut net = Net::new(ending(3, file));
    net.goes_by_addresses = true;
    (0..4).for_each(|node| restart_with(&mut net, node, 0));
    add_epoch(&mut net, 4, next);
    (0..4).for_each(|node| consensus_slots::open_at(&mut net, node, 2, 0));
    net
}

fn vote_arrives(net: &mut Net, from: usize, to: usize) -> bool {
    let receiver = Some(key(to).public());
    net.with(from, |it, now| it.send_vote(now, receiver, Topic(1), "vote".into())).unwrap();
    net.run(200);
    std::iter::from_fn(|| net.nodes[to].protocol.poll_vote()).count() == 1
}

// Bug 1304.
#[test]
fn a_laggard_exchanges_votes_with_peers_that_have_the_keys_and_addresses_of_a_later_epoch() {
    for (nth, moves) in [(1, false), (1, true), (0, true)] {
        let place = |node| address(if moves { node + 50 } else { node });
        let peers = (1..4).map(|node| Validator { address: place(node), ..entry(node, nth) });
        let mut net = before_an_epoch([entry(0, 0)].into_iter().chain(peers).collect());
        for node in 1..4 {
            restart_with(&mut net, node, nth);
            net.nodes[node].address = place(node);
            consensus_slots::open_at(&mut net, node, 4, 0);
        }
        for slot in 2..=4 {
            consensus_slots::open_at(&mut net, 0, slot, 0);
            net.run(if slot == 2 { 7000 } else { 0 });
            for node in (1..4).cycle().take(12) {
                let both_ways = vote_arrives(&mut net, node, 0) && vote_arrives(&mut net, 0, node);
                assert!(both_ways, "node {node} in slot {slot}: key {nth}, moves: {moves}");
            }
        }
    }
}

#[test]
fn a_peer_that_took_its_next_transport_key_too_early_can_go_back() {
    let mut net = before_an_epoch(vec![entry(0, 0), entry(1, 1), entry(2, 0), entry(3, 0)]);
    restart_with(&mut net, 1, 1);
    net.run(7000);
    assert!(vote_arrives(&mut net, 1, 0));
    restart_with(&mut net, 1, 0);
    consensus_slots::open_at(&mut net, 0, 3, 0);
    net.run(1200);
    assert!(vote_arrives(&mut net, 1, 0));
}

// Bug 1761.
#[test]
fn such_a_peer_can_also_come_back_at_another_address() {
    let mut net = before_an_epoch(vec![entry(0, 0), entry(1, 1), entry(2, 0), entry(3, 0)]);
    restart_with(&mut net, 1, 1);
    net.run(7000);
    let key_of_peer = |net: &Net| {
        let cluster = net.nodes[0].protocol.cluster();
        *cluster.transport_key(cluster.index_of(&key(1).public()).unwrap())
    };
    let early = key_of_peer(&net);
    assert!((0..150).all(|_| vote_arrives(&mut net, 1, 0)));
    restart_with(&mut net, 1, 0);
    net.nodes[1].address = address(50);
    net.run(15_000);
    assert_ne!(key_of_peer(&net), early, "its notices would be refused");
}

#[test]
fn a_stall_changes_no_key_that_answers_and_brings_back_none_that_was_replaced() {
    let moved = Validator { address: address(50), ..entry(1, 1) };
    let mut net = before_an_epoch(vec![entry(0, 0), moved, entry(2, 0), entry(3, 0)]);
    assert!((0..100).all(|_| vote_arrives(&mut net, 1, 0)));
    consensus_slots::open_at(&mut net, 0, 4, 0);
    assert!((0..100).all(|_| !vote_arrives(&mut net, 1, 0)));
}
