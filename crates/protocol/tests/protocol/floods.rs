//! Floods of every kind of message, from a member and from a follower (W16).

use std::time::Duration;

use kestrel_protocol::{Body, Counter, Fingerprint, Message, Shown, ValidatorIndex};
use kestrel_shred::Slot;

use crate::followers::{follower, open_net};
use crate::net::Net;

const VICTIM: usize = 1;
const MEMBER: usize = 2;

/// The messages of the specification's vectors, by name.
fn every_kind() -> Vec<(&'static str, Vec<u8>)> {
    let vectors = include_str!("../../../../docs/vectors.json");
    let lines = vectors.lines().skip_while(|it| !it.contains("\"messages\": {")).skip(1);
    let kinds = Vec::from_iter(lines.map_while(|line| {
        let [_, name, _, hex, _] = Vec::from_iter(line.split('"'))[..] else { return None };
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        Some((name, (0..hex.len()).step_by(2).map(byte).collect()))
    }));
    assert!(kinds.len() > 40);
    kinds
}

/// A cluster with a few blocks, and a follower of the victim.
fn scene() -> (Net, usize) {
    let mut net = open_net();
    let guest = follower(&mut net, &[VICTIM]);
    net.chain(0..6, 1000);
    (net, guest)
}

fn datagram(net: &Net, from: usize, message: &[u8]) -> Vec<u8> {
    let upstreams = net.nodes[from].protocol.link().out.upstreams.as_ref();
    let to = upstreams.map_or(ValidatorIndex(VICTIM as u32), |it| it[0]);
    net.authenticator(from).seal(to, Body::Message(message.to_vec().into())).to_bytes()
}

fn deliver(net: &mut Net, datagram: &[u8], times: usize) {
    net.with(VICTIM, |node, now| node.receive_datagrams(now, &vec![datagram; times]));
}

// Bug 3151.
#[test]
fn a_peer_that_floods_has_no_kind_of_message_read_and_costs_the_others_nothing() {
    for is_follower in [false, true] {
        let (mut net, guest) = scene();
        let from = if is_follower { guest } else { MEMBER };
        assert_eq!(net.nodes[VICTIM].count(Counter::PacketTooMany), 0);
        let flood = datagram(&net, from, &[0x7d; 9]);
        deliver(&mut net, &flood, 60_000);
        for (name, message) in every_kind() {
            let before = net.nodes[VICTIM].count(Counter::PacketTooMany);
            let flood = datagram(&net, from, &message);
            deliver(&mut net, &flood, 10);
            let is_spared =
                !is_follower && ["probe", "alive", "clock"].iter().any(|it| name.starts_with(it));
            let dropped = net.nodes[VICTIM].count(Counter::PacketTooMany) - before;
            assert_eq!(dropped, if is_spared { 0 } else { 10 }, "{name}");
        }
        let block = net.publish(6, None, &[1; 5000]);
        net.run_until(net.now + Duration::from_secs(1));
        assert!(net.nodes.iter().all(|it| it.completed(block) == Some(false)));
    }
}

// Bug 3151.
#[test]
fn a_list_of_fingerprints_is_charged_by_its_length() {
    let (mut net, _) = scene();
    let prints = (0..80).map(|nth| (Slot(nth), Fingerprint(0))).collect();
    let Body::Message(shown) = Message::Shown(Shown::Fingerprints(prints)).encode() else {
        panic!()
    };
    let flood = datagram(&net, MEMBER, &shown);
    deliver(&mut net, &flood, 5000);
    assert!((1000..2000).contains(&net.nodes[VICTIM].count(Counter::PacketTooMany)));
}
