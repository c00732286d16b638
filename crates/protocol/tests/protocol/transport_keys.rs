//! A transport key apart from the signing key: using one, replacing one, and listing somebody else's.

use kestrel_protocol::{
    Authenticator, BadEntry, Cluster, Counter, EpochSpec, Event, FeedPolicy, Message, NodeKeys,
    NotReady, RelayMapId, ScheduleKind, Validator, ValidatorFile, ValidatorIndex, default_map,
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
