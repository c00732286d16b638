//! Paths that lose even datagrams of the least size, and pass short ones.

use kestrel_protocol::{
    Batching, Body, MAX_DATAGRAM_BYTES, Message, Nonce, PathProbe, PathReport, ProbeWay,
};

use crate::followers::{follower, open_net};
use crate::net::*;
use crate::traffic::message;

/// A round with a narrow path and the rest before it take less than this.
const ROUND_MS: u64 = 16_000;

pub fn watching(mut net: Net) -> Net {
    (0..net.nodes.len()).for_each(|node| net.with(node, |it, _| it.watch_paths()));
    net
}

/// Drops the long datagrams between the senders and receivers that `is_narrow` picks.
fn narrow(net: &mut Net, is_narrow: fn(usize, usize) -> bool) {
    net.meddler = Box::new(move |from, to, body| {
        (body.wire_len() <= 1200 || !is_narrow(from, to)).then_some(body)
    });
}

fn report(net: &Net, node: usize) -> PathReport {
    net.nodes[node].protocol.paths().clone()
}

pub fn is_of_a_check(body: &Body) -> bool {
    matches!(message(body), Some(Message::PathProbe(..) | Message::PathEcho(..)))
}

// Bug 334.
#[test]
fn a_link_that_narrows_in_either_direction_is_blamed_by_both_ends_until_it_is_widened() {
    for is_narrow in [|from, _| from == 3, |_, to| to == 3] {
        let mut net = watching(Net::of(4));
        net.run(ROUND_MS);
        narrow(&mut net, is_narrow);
        net.run(ROUND_MS);
        assert!(report(&net, 3).is_own_link && report(&net, 3).narrow.len() == 3);
        assert_eq!(report(&net, 0), PathReport::new(2, vec![address(3)]));
        narrow(&mut net, |_, _| false);
        net.run(ROUND_MS);
        (0..4).for_each(|node| assert_eq!(report(&net, node), PathReport::new(3, vec![])));
    }
}

#[test]
fn loss_dead_peers_and_restarts_make_no_path_seem_narrow() {
    let mut net = watching(Net::of(12));
    net.loss = 0.15;
    (8..12).for_each(|node| net.nodes[node].linked = false);
    for _ in 0..40 {
        net.restart(7, Disk::default());
        net.run(7000);
        for node in 0..7 {
            let report = report(&net, node);
            assert!(report.wide > 0 && report.narrow.is_empty(), "{report:?}");
        }
    }
}

#[test]
fn every_narrow_path_of_a_larger_cluster_is_found_in_turn_and_stays_reported() {
    let mut net = Net::of(30);
    net.with(0, |it, _| it.watch_paths());
    narrow(&mut net, |_, to| [5, 6, 29].contains(&to));
    net.run(4 * ROUND_MS);
    for _ in 0..4 {
        let mut report = report(&net, 0);
        report.narrow.sort();
        assert_eq!((report.narrow, report.is_own_link), ([5, 6, 29].map(address).into(), false));
        net.run(ROUND_MS);
    }
}

#[test]
fn a_follower_checks_the_paths_to_its_upstreams() {
    let mut net = open_net();
    let node = follower(&mut net, &[0, 1]);
    let mut net = watching(net);
    narrow(&mut net, |from, to| (from, to) == (1, 3));
    net.run(2 * ROUND_MS);
    assert_eq!(report(&net, node), PathReport::new(1, vec![address(1)]));
}

/// Drops the probes that would leave as a batch between the ends that `is_spoilt` picks. The first of
/// a batch is not known for one yet, so only the second is dropped.
fn spoil_batches(net: &mut Net, is_spoilt: fn(usize, usize) -> bool) {
    let mut latest = std::collections::BTreeMap::new();
    net.meddler = Box::new(move |from, to, body| {
        let Some(Message::PathProbe(nonce, _)) = message(&body) else { return Some(body) };
        let is_joined = body.batching() == Batching::OnTrial
            && latest.insert((from, to), nonce.0).is_some_and(|it| nonce.0.abs_diff(it) < 1000);
        (!is_joined || !is_spoilt(from, to)).then_some(body)
    });
}

fn spoilers(net: &Net) -> Vec<usize> {
    (0..net.nodes.len()).filter(|&node| report(net, node).spoils_batches).collect()
}

// Bug 2005.
#[test]
fn a_node_whose_batches_are_lost_knows_it_until_they_pass_again() {
    for (nodes, loss) in [(2, 0.0), (12, 0.15)] {
        let mut net = watching(Net::of(nodes));
        net.loss = loss;
        spoil_batches(&mut net, |from, _| from == 1);
        net.run(ROUND_MS);
        assert_eq!(spoilers(&net), [1]);
        spoil_batches(&mut net, |_, _| false);
        net.run(ROUND_MS);
        assert_eq!(spoilers(&net), [0; 0]);
    }
}

#[test]
fn loss_and_peers_that_ignore_batches_make_no_node_seem_to_spoil_them() {
    let mut net = watching(Net::of(10));
    net.loss = 0.3;
    spoil_batches(&mut net, |_, to| to < 3);
    for _ in 0..60 {
        net.run(5000);
        assert_eq!(spoilers(&net), [0; 0]);
    }
}

#[test]
fn sound_paths_cost_a_node_under_5_kb_a_second() {
    let mut net = watching(Net::of(20));
    net.record();
    net.run(100_000);
    let sent = net.recorded().into_iter().filter(|sent| is_of_a_check(&sent.body));
    let rate = sent.map(|sent| sent.body.wire_len()).sum::<usize>() / 20 / 100;
    assert!((1..5000).contains(&rate), "{rate} bytes a second");
}

#[test]
fn a_probe_draws_one_echo_of_its_own_length_however_often_it_is_replayed() {
    for len in [0, 548, MAX_DATAGRAM_BYTES] {
        let mut net = Net::of(2);
        net.run(2000);
        let probe = Message::PathProbe(
            Nonce::at(net.now),
            PathProbe::new(7, ProbeWay::Mirrored, 1452, len),
        )
        .encode();
        net.record();
        (0..10).for_each(|_| net.inject(0, 1, probe.clone()));
        net.run(100);
        let echoes =
            net.recorded().into_iter().filter(|it| it.from == 1 && is_of_a_check(&it.body));
        assert_eq!(Vec::from_iter(echoes.map(|it| it.body.wire_len())), [probe.wire_len()]);
    }
}
