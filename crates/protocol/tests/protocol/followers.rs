//! Nodes that no epoch lists, and that follow through upstreams (F1 to F7).

use std::net::SocketAddr;

use kestrel_protocol::{
    Body, Cluster, Counter, EpochSpec, Event, FeedPlace, FeedPolicy, FeedStatus, Follow, Greeting,
    GreetingStep, Message, Nonce, NotCurrent, NotReady, Offer, PathKeys, Probe, RelayMapId,
    Request, Route, ScheduleKind, ShredBitmap, ValidatorFile, ValidatorIndex, guest_pair_key,
};
use kestrel_shred::{BlockRef, Shredder, Slot};

use crate::consensus_slots;
use crate::net::*;

const VALIDATORS: usize = 3;
const STRANGER: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::BROADCAST), 9);

pub fn allow(net: &mut Net, node: usize, listed: &[usize], anyone_up_to: usize) {
    let keys = listed.iter().map(|&follower| key(follower).public()).collect();
    net.nodes[node].protocol.set_feed_policy(FeedPolicy { keys, anyone_up_to });
}

/// Validators that each feed anyone, up to two.
pub fn open_net() -> Net {
    opened(Net::of(VALIDATORS))
}

/// The same, with a first epoch that ends with slot `last`.
pub fn open_net_until(last: u64) -> Net {
    opened(Net::until(last, VALIDATORS))
}

fn opened(mut net: Net) -> Net {
    (0..VALIDATORS).for_each(|node| allow(&mut net, node, &[], 2));
    net
}

pub fn name_upstreams(net: &mut Net, node: usize, upstreams: &[usize]) {
    for &upstream in upstreams {
        net.with(node, |protocol, now| {
            let number = protocol.add_upstream(now, None);
            protocol.locate_upstream(now, number, vec![address(upstream)]);
        });
    }
}

/// Starts a follower that itself feeds anyone, up to two.
pub fn follower(net: &mut Net, upstreams: &[usize]) -> usize {
    let node = net.nodes.len();
    net.add_node();
    allow(net, node, &[], 2);
    name_upstreams(net, node, upstreams);
    node
}

fn status(net: &Net, node: usize) -> FeedStatus {
    net.nodes[node].protocol.feed_status()
}

fn feeder(net: &Net, node: usize) -> Option<usize> {
    let (feeder, _) = status(net, node).fed_by?;
    (0..net.nodes.len()).find(|&it| key(it).public() == feeder)
}

/// The ms from the start of the block's slot until `node` had it.
pub fn wait_ms(net: &Net, node: usize, block: BlockRef) -> u128 {
    let is_it =
        |event: &Event| matches!(event, Event::Complete { info, .. } if info.block == block);
    (net.nodes[node].when(is_it).expect("it is complete") - net.cluster.clock().start(block.slot))
        .as_millis()
}

#[test]
fn a_follower_with_several_shards_is_fed_each_set_at_its_shard() {
    for astray in [0.0, 0.2] {
        let mut net = open_net();
        net.shards = Some(kestrel_protocol::Stepping { astray, ..four_shards() });
        let node = follower(&mut net, &[1]);
        net.run(1000);
        let chain = net.chain(4..7, 6_000_000);
        net.run(500);
        let node = &net.nodes[node];
        assert!(chain.iter().all(|&it| node.completed(it) == Some(false)));
        assert_eq!(node.count(Counter::StrayShreds) > 0, astray > 0.0);
    }
}

fn is_feed(body: &Body) -> bool {
    matches!(body, Body::Shred(Route::Feed, _))
}

/// Has `from` send `body` to its upstream `to`, whatever index it has for that.
fn send_upstream(net: &mut Net, from: usize, to: usize, body: Body) {
    let guests = (1..8).map(|number| ValidatorIndex(1 << 31 | number));
    let mut known =
        guests.filter(|&it| net.nodes[from].protocol.guest_address(it) == Some(address(to)));
    let packet = net.authenticator(from).seal(known.next().expect("it has been greeted"), body);
    net.with(to, |protocol, now| protocol.receive(now, packet));
}

/// Hands node 0 a greeting, and returns its answer.
fn greet(net: &mut Net, from: SocketAddr, greeting: Greeting) -> Option<(SocketAddr, Greeting)> {
    net.nodes[0].protocol.receive_greeting(net.now, from, greeting);
    net.nodes[0].protocol.poll_greeting()
}

fn hello(net: &Net, node: usize) -> Greeting {
    Greeting::hello(net.cluster.id(), &key(node), 0, net.now.0, 5)
}

/// The `Join` with which `node` would answer node 0, after a `Hello` from `source`.
fn join(net: &mut Net, node: usize, source: SocketAddr) -> Greeting {
    let hello = hello(net, node);
    let (_, cookie) = greet(net, source, hello).expect("it is answered");
    let shared = guest_pair_key(net.cluster.id(), &key(node), &key(0).public());
    PathKeys::new(&shared, &hello.key, &cookie.key, hello.path).join(hello.key, &cookie)
}

#[test]
fn a_chain_of_followers_gets_every_block_without_repair_although_each_hop_loses_packets() {
    let mut net = open_net();
    net.loss = 0.1;
    let chain = Vec::from_iter((0..4).map(|hop| follower(&mut net, &[VALIDATORS - 1 + hop])));
    net.run_to_slot(5);
    let blocks = net.chain(5..9, 200_000);
    net.run(1000);
    for (depth, &node) in (1..).zip(&chain) {
        assert_eq!(status(&net, node).depth, Some(depth));
        assert!(blocks.iter().all(|&block| net.nodes[node].completed(block) == Some(false)));
        assert_eq!(net.nodes[node].protocol.readiness(net.now), Ok(()));
    }
}

#[test]
fn a_feed_has_as_many_shreds_as_its_own_hop_needs() {
    // From four sets in each slot, the loss that the follower sees can be three points off the true one.
    for (loss, sets, expected) in
        [(0.0, 4, 128..=136), (0.0, 16, 128..=136), (0.2, 4, 175..=210), (0.2, 16, 175..=200)]
    {
        let mut net = open_net();
        net.loss = loss;
        follower(&mut net, &[0]);
        let set_bytes = net.cluster.settings().coding.set_bytes();
        let earlier = net.chain(3..7, sets * set_bytes);
        net.run_to_slot(10);
        let before = net.nodes[0].count(Counter::FedShreds);
        net.publish(10, earlier.last().copied(), &bytes(set_bytes, 1));
        net.run(300);
        let fed = net.nodes[0].count(Counter::FedShreds) - before;
        assert!(expected.contains(&fed), "{fed} shreds at a loss of {loss}, after {sets} sets");
    }
}

#[test]
fn a_follower_talks_only_to_its_upstreams_and_never_acknowledges_or_probes() {
    let mut net = open_net();
    let node = follower(&mut net, &[1]);
    net.meddler = Box::new(|_, _, body| Some(body).filter(|body| !is_feed(body)));
    net.record();
    let blocks = net.chain(0..3, 10_000);
    net.run(3000);
    assert!(blocks.iter().all(|&block| net.nodes[node].completed(block) == Some(true)));
    assert!(net.recorded().iter().all(|sent| sent.from != node || sent.to == 1));
    assert_eq!(net.nodes[1].count(Counter::PacketGuestRefused), 0);
}

#[test]
fn nothing_that_steers_a_wave_is_taken_from_a_guest() {
    let mut net = open_net();
    let node = follower(&mut net, &[0]);
    let block = net.publish(0, None, b"block");
    let (nonce, shred) = (Nonce::at(net.now), net.shred(1, None, b"next")[0].shred(0));
    let bodies = [
        crate::traffic::status_of([]),
        Message::Probe(nonce, Probe::default()).encode(),
        Message::Alive(nonce, 0, None, Default::default()).encode(),
        Message::Tip(nonce, Some(block), net.cluster.digests(None)).encode(),
        Message::Request(nonce, Request::RelayMap(Slot(0), RelayMapId::FIRST_WAVE)).encode(),
        Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred.clone().into()),
        Body::Shred(Route::Feed, shred.into()),
    ];
    let count = bodies.len() as u64;
    bodies.into_iter().for_each(|body| send_upstream(&mut net, node, 0, body));
    assert_eq!(net.nodes[0].count(Counter::PacketGuestRefused), count);
}

#[test]
fn a_follower_refuses_what_the_leader_did_not_sign() {
    let mut net = open_net();
    let node = follower(&mut net, &[1]);
    let rule = net.cluster.settings().coding;
    let forged = Shredder::new(net.cluster.id(), key(1), rule, Slot(0), None).sets(b"forged");
    let forged = Vec::from_iter(forged);
    let forged_id = id_of(&forged);
    net.meddler = Box::new(move |_, _, body| match is_feed(&body) {
        true => Some(Body::Shred(Route::Feed, forged[0].shred(0).into())),
        false => Some(body),
    });
    let block = net.publish(0, None, b"true");
    net.run(2000);
    assert!(net.nodes[node].count(Counter::PacketNotLeader) > 0);
    assert_eq!(net.nodes[node].completed(forged_id), None);
    assert_eq!(net.nodes[node].completed(block), Some(true));
}

#[test]
fn by_default_a_node_answers_no_stranger_and_its_follower_says_that_no_upstream_answers() {
    let mut net = Net::of(VALIDATORS);
    net.run_to_slot(1);
    let node = follower(&mut net, &[0]);
    net.run(4000);
    let hello = hello(&net, 9);
    assert_eq!(greet(&mut net, STRANGER, hello), None);
    assert_eq!(net.nodes[node].protocol.readiness(net.now), Err(NotReady::Unconfirmed));
    assert_eq!(status(&net, node).upstreams_answering, 0);
}

#[test]
fn a_follower_whose_settings_differ_from_its_upstreams_says_so() {
    let mut net = open_net();
    let mut other = file(vec![1; VALIDATORS]);
    other.protocol.fanout += 1;
    net.cluster = Cluster::new(other).unwrap().into();
    let node = follower(&mut net, &[0, 1]);
    net.run(5000);
    assert_eq!(net.nodes[node].protocol.readiness(net.now), Err(NotReady::OtherSettings));
}

#[test]
fn a_greeting_admits_only_the_holder_of_the_key_at_the_address_that_got_the_cookie() {
    let mut net = open_net();
    let hello = hello(&net, 9);
    let (to, answer) = greet(&mut net, STRANGER, hello).unwrap();
    assert_eq!((to, answer.key, answer.challenge), (STRANGER, key(0).public(), 5));
    assert!(answer.to_bytes().len() <= hello.to_bytes().len());

    let good = join(&mut net, 9, address(9));
    greet(&mut net, STRANGER, good);
    greet(&mut net, address(9), Greeting { tag: good.tag ^ 1, ..good });
    greet(&mut net, address(9), Greeting { key: key(8).public(), ..good });
    net.run(4001);
    greet(&mut net, address(9), good);
    assert_eq!(status(&net, 0).followers, 0);

    let fresh = join(&mut net, 9, address(9));
    greet(&mut net, address(9), fresh);
    assert_eq!(status(&net, 0).followers, 1);
}

#[test]
fn a_greeting_does_not_move_a_member() {
    let mut net = open_net();
    let moving = join(&mut net, 1, STRANGER);
    greet(&mut net, STRANGER, moving);
    net.record();
    let block = net.publish(0, None, b"block");
    net.run(500);
    assert_eq!(net.nodes[1].completed(block), Some(false));
    assert!(net.recorded().iter().all(|sent| sent.to != NOBODY));
}

#[test]
fn strangers_are_limited_and_dropped_when_silent_and_never_keep_a_listed_key_out() {
    let mut net = Net::of(1);
    allow(&mut net, 0, &[200], 10);
    let admit = |net: &mut Net, nodes: std::ops::Range<usize>, pause_ms| {
        let joins = Vec::from_iter(nodes.map(|node| (node, join(net, node, address(node)))));
        for (node, join) in joins {
            greet(net, address(node), join);
            net.run(pause_ms);
        }
        status(net, 0).followers
    };
    assert_eq!(admit(&mut net, 1..50, 0), 21, "the budget for agreeing on keys");
    assert_eq!(admit(&mut net, 200..201, 0), 22);
    assert_eq!(admit(&mut net, 50..150, 5), 81, "eight strangers for each feed");
    net.run(5600);
    assert_eq!(status(&net, 0).followers, 0);
}

#[test]
fn a_listed_follower_displaces_a_stranger_which_goes_on_by_repair() {
    let mut net = Net::of(VALIDATORS);
    allow(&mut net, 0, &[VALIDATORS + 1], 1);
    let stranger = follower(&mut net, &[0]);
    net.run(1000);
    assert_eq!(feeder(&net, stranger), Some(0));
    let listed = follower(&mut net, &[0]);
    let block = net.publish(0, None, &bytes(10_000, 1));
    net.run(2500);
    assert_eq!(status(&net, 0).feeding, [key(listed).public()]);
    assert_eq!(net.nodes[listed].completed(block), Some(false));
    assert_eq!(net.nodes[stranger].completed(block), Some(true));
}

#[test]
fn a_pinned_upstream_must_have_that_key() {
    for (pinned, expected) in [(1, Some(1)), (2, None)] {
        let mut net = open_net();
        let node = follower(&mut net, &[]);
        net.with(node, |protocol, now| {
            let number = protocol.add_upstream(now, Some(key(pinned).public()));
            protocol.locate_upstream(now, number, vec![STRANGER, address(1)]);
        });
        net.run(1000);
        assert_eq!(feeder(&net, node), expected);
    }
}

#[test]
fn a_feed_stops_within_a_second_of_its_follower_leaving_the_address_whatever_it_sends() {
    let mut net = open_net();
    let node = follower(&mut net, &[0]);
    net.run_to_slot(0);
    net.run(30);
    net.nodes[node].paused = true;
    let left_at = net.now;
    net.record();
    let mut parent = None;
    for slot in 1..20 {
        parent = Some(net.publish(slot, parent, b"block"));
        let follow =
            Follow { wants_feed: true, width: <_>::default(), delivery_percent: 0, echo: slot };
        let follow = Message::Follow(Nonce::at(net.now), follow).encode();
        send_upstream(&mut net, node, 0, follow);
    }
    let sent = Vec::from_iter(net.recorded().into_iter().filter(|sent| sent.to == node));
    let last_fed = sent.iter().rfind(|sent| is_feed(&sent.body)).unwrap();
    assert!(last_fed.at <= left_at + ms(1050));
    assert!(sent.last().unwrap().at <= left_at + ms(5600));
}

#[test]
fn a_follower_is_fed_again_after_its_address_changes_or_its_upstream_restarts() {
    let mut net = open_net();
    let node = follower(&mut net, &[1]);
    net.run_to_slot(0);
    net.nodes[node].address = STRANGER;
    let first = net.publish(3, None, b"after a NAT forgot it");
    net.run(300);
    net.restart(1, net.nodes[1].disk.clone());
    allow(&mut net, 1, &[node], 0);
    let second = net.publish(7, Some(first), b"after the restart");
    net.run(300);
    assert_eq!([first, second].map(|it| net.nodes[node].completed(it)), [Some(false); 2]);
}

#[test]
fn a_follower_takes_the_least_depth_and_then_the_least_round_trip() {
    let mut net = open_net();
    net.distance = |a, b| [60, 10, 30, 2, 0][a.min(b)];
    let near = follower(&mut net, &[0]);
    net.run(1000);
    let node = follower(&mut net, &[near, 0, 1, 2]);
    net.run(1000);
    assert_eq!(feeder(&net, node), Some(1));
    assert!(status(&net, near).feeding.is_empty());
}

#[test]
fn a_follower_whose_only_upstream_has_gone_silent_names_no_feeder() {
    let mut net = open_net();
    let node = follower(&mut net, &[1]);
    net.run(2000);
    assert_eq!(feeder(&net, node), Some(1));
    net.nodes[1].linked = false;
    net.run(2000);
    assert_eq!((status(&net, node).depth, feeder(&net, node)), (None, None));
}

#[test]
fn a_subtree_recovers_as_soon_as_its_top_has_failed_over() {
    let mut net = open_net();
    net.distance = |a, b| if a.min(b) == 2 { 30 } else { 20 };
    let top = follower(&mut net, &[1, 2]);
    let below = follower(&mut net, &[top]);
    let first = net.publish(0, None, &bytes(300_000, 0));
    net.run(390);
    assert_eq!(feeder(&net, top), Some(1));
    net.nodes[1].linked = false;
    let second = net.publish(1, Some(first), &bytes(300_000, 1));
    net.run(2000);
    assert_eq!(feeder(&net, top), Some(2));
    // Repair would not begin until 1,300 ms if it waited as it does for the trees.
    assert!(wait_ms(&net, top, second) < 1100, "{}", wait_ms(&net, top, second));
    assert_eq!(net.nodes[below].completed(second), Some(false));
}

#[test]
fn a_follower_repairs_as_soon_as_its_feed_has_moved_whenever_its_polls_come() {
    for started_after in [0, 100, 200, 300, 400] {
        let mut net = open_net();
        net.distance = |a, b| if a.min(b) == 2 { 30 } else { 20 };
        net.run(started_after);
        let node = follower(&mut net, &[1, 2]);
        let first = net.publish(0, None, &bytes(1000, 0));
        net.run(390);
        net.nodes[1].linked = false;
        let second = net.publish(1, Some(first), &bytes(1000, 1));
        // It may ask even before it has moved, if a poll has named the block.
        net.record();
        let has_moved = (0..1000).any(|_| {
            net.run(1);
            feeder(&net, node) == Some(2)
        });
        assert!(has_moved);
        net.run(20);
        let asks_for_block = |sent: &Sent| {
            use Request::{Headers, Tail};
            let request = crate::traffic::message(&sent.body);
            sent.from == node
                && matches!(request, Some(Message::Request(_, Tail(_) | Headers { .. })))
        };
        assert!(net.recorded().iter().any(asks_for_block), "{started_after}");
        net.run(300);
        assert_eq!(net.nodes[node].completed(second), Some(true), "{started_after}");
    }
}

// Bug 104.
#[test]
fn a_follower_repairs_as_soon_as_its_feed_has_moved_if_no_poll_has_named_the_block() {
    for started_after in [0, 100, 200, 300, 400] {
        let mut net = open_net();
        net.distance = |a, b| if a.min(b) == 2 { 30 } else { 20 };
        net.run(started_after);
        let node = follower(&mut net, &[1, 2]);
        let first = net.publish(0, None, &bytes(1000, 0));
        net.run(390);
        net.nodes[1].linked = false;
        net.meddler = Box::new(move |_, to, body| {
            let is_tip = matches!(crate::traffic::message(&body), Some(Message::Tip(..)));
            (to != node || !is_tip).then_some(body)
        });
        net.publish(1, Some(first), &bytes(1000, 1));
        let has_moved = (0..1000).any(|_| {
            net.run(1);
            feeder(&net, node) == Some(2)
        });
        assert!(has_moved);
        net.record();
        net.run(20);
        let asks_for_block = |sent: &Sent| {
            let request = crate::traffic::message(&sent.body);
            sent.from == node && matches!(request, Some(Message::Request(_, Request::Tail(_))))
        };
        assert!(net.recorded().iter().any(asks_for_block), "{started_after}");
    }
}

#[test]
fn a_set_that_the_feed_has_passed_over_is_repaired_within_a_few_round_trips() {
    let mut net = open_net();
    let node = follower(&mut net, &[0]);
    net.meddler = Box::new(|_, _, body| match &body {
        Body::Shred(Route::Feed, shred) if shred.signed_header().number == 1 => None,
        _ => Some(body),
    });
    let block = net.publish(0, None, &bytes(400_000, 0));
    net.run(1000);
    assert!(wait_ms(&net, node, block) < 400, "{}", wait_ms(&net, node, block));
}

#[test]
fn a_follower_leaves_an_upstream_that_withholds_and_goes_back_only_when_its_feed_fails() {
    let mut net = open_net();
    let deeper = follower(&mut net, &[2]);
    let node = follower(&mut net, &[1, deeper]);
    net.meddler = Box::new(|from, to, body| {
        Some(body)
            .filter(|body| (from, to) != (1, VALIDATORS + 1) || matches!(body, Body::Message(_)))
    });
    net.run_to_slot(0);
    assert_eq!(feeder(&net, node), Some(1));
    let blocks = net.chain(0..14, 10_000);
    net.run(300);
    assert_eq!(net.nodes[node].completed(blocks[13]), Some(false));
    net.run(25_000);
    assert_eq!(feeder(&net, node), Some(deeper));
    net.run(6000);
    assert_eq!(feeder(&net, node), Some(deeper));
    net.nodes[deeper].linked = false;
    net.run(1000);
    assert_eq!(feeder(&net, node), Some(1));
}

#[test]
fn followers_that_name_each_other_in_a_ring_offer_nothing_once_they_are_cut_off() {
    let mut net = open_net();
    let ring = [VALIDATORS, VALIDATORS + 1, VALIDATORS + 2];
    follower(&mut net, &[1, ring[2], ring[1]]);
    follower(&mut net, &[ring[0]]);
    follower(&mut net, &[ring[1]]);
    net.run(2000);
    assert_eq!(ring.map(|node| status(&net, node).depth), [1, 2, 3].map(Some));
    net.nodes[1].linked = false;
    for _ in 0..50 {
        net.run(100);
        assert_ne!(feeder(&net, ring[0]), Some(ring[1]), "it feeds that node");
    }
    assert_eq!(ring.map(|node| status(&net, node).depth), [None; 3]);
    net.nodes[1].linked = true;
    net.run(3000);
    assert_eq!(ring.map(|node| status(&net, node).depth), [1, 2, 3].map(Some));
}

fn has_proof(net: &Net, node: usize) -> bool {
    net.nodes[node].when(|event| matches!(event, Event::Equivocation(_))).is_some()
}

#[test]
fn a_proof_is_pushed_down_the_feeds_and_a_latecomer_polls_for_it() {
    let mut net = open_net();
    let top = follower(&mut net, &[1]);
    let below = follower(&mut net, &[top]);
    net.publish(0, None, b"one version");
    net.run(200);
    // Polls are lost, so only pushes can bring the proof.
    net.meddler = Box::new(move |_, _, body| match &body {
        Body::Message(bytes) if matches!(Message::parse(bytes), Ok(Message::Request(..))) => None,
        _ => Some(body),
    });
    let other = net.shred(0, None, b"another")[0].shred(0);
    net.inject(0, 2, Body::Shred(Route::Evidence, other.into()));
    net.run(200);
    assert!(has_proof(&net, below));
    net.meddler = Box::new(|_, _, body| Some(body));
    let latecomer = follower(&mut net, &[below]);
    net.run(1500);
    assert!(has_proof(&net, latecomer));
}

#[test]
fn a_proof_that_a_follower_makes_goes_up_to_the_validators() {
    let mut net = open_net();
    let top = follower(&mut net, &[1]);
    let below = follower(&mut net, &[top]);
    let other = net.shred(0, None, b"another");
    net.meddler = Box::new(move |from, to, body| match body {
        Body::Shred(Route::Feed, shred) if to == below && shred.index() == 1 => {
            Some(Body::Shred(Route::Feed, other[0].shred(0).into()))
        }
        Body::Shred(Route::Evidence, _) if from == top && to == below => None,
        body => Some(body),
    });
    net.publish(0, None, b"one version");
    net.run(500);
    assert!((0..net.nodes.len()).all(|node| has_proof(&net, node)));
}

fn epoch(first_slot: u64, members: &[usize]) -> EpochSpec {
    let validators = Vec::from_iter(members.iter().map(|&node| validator(node, 1)));
    let leaders = vec![key(members[0]).public()];
    EpochSpec {
        first_slot: Slot(first_slot),
        last_slot: Slot(FAR),
        max_block_bytes: None,
        features: Default::default(),
        slot_ms: None,
        start_unix_ms: None,
        validators,
        leaders,
    }
}

fn add_epoch(net: &mut Net, spec: &EpochSpec) {
    for node in 0..net.nodes.len() {
        net.with(node, |protocol, now| protocol.add_epoch(now, spec.clone())).unwrap();
    }
}

#[test]
fn a_follower_becomes_a_member_and_a_member_a_follower_and_neither_misses_a_block() {
    let mut net = open_net_until(5);
    let joiner = follower(&mut net, &[1]);
    name_upstreams(&mut net, 2, &[1]);
    net.run_to_slot(0);
    add_epoch(&mut net, &epoch(6, &[0, 1, joiner]));
    let blocks = net.chain(0..12, 10_000);
    net.run(2000);
    for node in [joiner, 2] {
        assert!(blocks.iter().all(|&block| net.nodes[node].completed(block).is_some()));
        assert!(blocks[7..].iter().all(|&it| net.nodes[node].completed(it) == Some(false)));
    }
    assert_eq!((status(&net, joiner).depth, feeder(&net, joiner)), (Some(0), None));
    assert_eq!(status(&net, 1).feeding, [key(2).public()]);

    // A minute later its former peers no longer hear it as a member, which changes nothing.
    let block = net.publish(170, blocks.last().copied(), b"much later");
    net.run(500);
    assert_eq!(net.nodes[2].completed(block), Some(false));
}

#[test]
fn a_newcomer_with_only_the_genesis_file_finds_the_chain_after_all_its_validators_have_left() {
    let mut net = Net::until(2, 2);
    (0..2).for_each(|_| net.add_node());
    let successors = epoch(3, &[2, 3]);
    add_epoch(&mut net, &successors);
    let blocks = net.chain(0..8, 10_000);
    net.run(3000);
    (0..2).for_each(|node| net.nodes[node].linked = false);
    allow(&mut net, 3, &[], 1);

    let newcomer = follower(&mut net, &[3]);
    net.set_root(newcomer, blocks[7]);
    net.run(3000);
    assert_eq!(net.nodes[newcomer].protocol.root(), Some(blocks[7]));

    // The chain has told its client of the validators.
    net.with(newcomer, |protocol, now| protocol.add_epoch(now, successors)).unwrap();
    let live = net.publish(24, Some(blocks[7]), b"live");
    net.run(500);
    assert_eq!(net.nodes[newcomer].completed(live), Some(false));
    assert_eq!(net.nodes[newcomer].protocol.readiness(net.now), Ok(()));
}

const RETURNER: usize = 2;

/// Under consensus, one validator is cut off after the first block, and an epoch that it never gets
/// removes it. Returns a block that it has missed, of a slot in which it was still a member.
fn a_validator_comes_back_after_its_removal() -> (Net, BlockRef, EpochSpec) {
    let file =
        ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..file([1; 3]) };
    let mut net = consensus_slots::launch(ending(1, file));
    allow(&mut net, 1, &[RETURNER], 0);
    name_upstreams(&mut net, RETURNER, &[1]);
    net.nodes[RETURNER].linked = false;
    (0..RETURNER).for_each(|node| consensus_slots::open_at(&mut net, node, 1, 0));
    let missed = consensus_slots::publish(&mut net, 0, 1, None, 10_000);
    net.run(500);
    let removal = epoch(2, &[0, 1]);
    for node in 0..RETURNER {
        net.with(node, |protocol, now| protocol.add_epoch(now, removal.clone())).unwrap();
        consensus_slots::open_at(&mut net, node, 2, 0);
    }
    let later = consensus_slots::publish(&mut net, 0, 2, Some(missed), 10_000);
    net.run(500);
    (0..RETURNER).for_each(|node| net.set_root(node, later));
    net.run(90_000);
    net.nodes[RETURNER].linked = true;
    (net, missed, removal)
}

#[test]
fn a_removed_validator_replays_through_its_upstreams_once_it_has_opened_a_present_slot() {
    let (mut net, missed, removal) = a_validator_comes_back_after_its_removal();
    net.with(RETURNER, |protocol, now| protocol.add_epoch(now, removal)).unwrap();
    consensus_slots::open_at(&mut net, RETURNER, 2, 0);
    net.set_root(RETURNER, missed);
    net.run(5000);
    assert_eq!(net.nodes[RETURNER].protocol.root(), Some(missed));
}

#[test]
fn a_removed_validator_that_knows_only_its_old_epoch_replays_through_its_upstreams() {
    let (mut net, missed, _) = a_validator_comes_back_after_its_removal();
    net.set_root(RETURNER, missed);
    net.run(30_000);
    assert_eq!(net.nodes[RETURNER].protocol.root(), Some(missed));
}

#[test]
fn under_consensus_followers_that_are_only_told_decided_ids_use_and_pass_on_their_feeds() {
    let file =
        ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..file([1; 3]) };
    let mut net = consensus_slots::launch(file);
    allow(&mut net, 1, &[], 1);
    let top = follower(&mut net, &[1]);
    let below = follower(&mut net, &[top]);
    net.run(1000);
    (0..VALIDATORS).for_each(|node| consensus_slots::open_at(&mut net, node, 5000, 0));
    let block = consensus_slots::publish(&mut net, 0, 5000, None, 200_000);
    for node in [top, below] {
        net.run(300);
        net.set_root(node, block);
    }
    net.run(300);
    assert_eq!([top, below].map(|node| net.nodes[node].completed(block)), [Some(false); 2]);
}

/// The wait of the slowest validator for a block of node 0, whose link is 200 Mbit/s, while this many
/// followers take its feed and ask it for all the repair that they can.
fn slowest_validator_ms(followers: usize) -> u128 {
    let mut net = Net::new(with_links(VALIDATORS, 200));
    allow(&mut net, 0, &[], followers);
    let greedy = Vec::from_iter((0..followers).map(|_| follower(&mut net, &[0])));
    let earlier = bytes(1_000_000, 0);
    let first = net.publish(0, None, &earlier);
    let (set, held) = (net.shred(0, None, &earlier)[0].header().id(), ShredBitmap::default());
    net.run(390);
    for &node in &greedy {
        for number in 0..20 {
            let request = Request::Shreds { slot: Slot(0), set, held, count: 255 };
            let request = Message::Request(Nonce(net.now.0 + number), request);
            send_upstream(&mut net, node, 0, request.encode());
        }
    }
    let block = net.publish(1, Some(first), &bytes(1_000_000, 1));
    net.run(600);
    (1..VALIDATORS).map(|node| wait_ms(&net, node, block)).max().unwrap()
}

#[test]
fn followers_that_want_more_than_the_link_has_do_not_delay_the_validators() {
    let (alone, followed) = (slowest_validator_ms(0), slowest_validator_ms(8));
    assert!(followed <= alone + 5, "{followed} ms with followers, and {alone} ms without");
}

#[test]
fn a_node_knows_when_its_feeds_of_full_blocks_would_not_fit_its_link() {
    let mut net = Net::new(with_links(1, 1000));
    let node = follower(&mut net, &[0]);
    net.nodes[node].protocol.declare_link(1000);
    for (node, most) in [(0, 1), (node, 4)] {
        allow(&mut net, node, &[], most);
        assert_eq!(net.nodes[node].protocol.feeds_exceed_link(), None);
        allow(&mut net, node, &[], most + 1);
        assert!(matches!(net.nodes[node].protocol.feeds_exceed_link(), Some((1001.., 1000))));
    }
}

/// Lets `alter` change the offers that `upstream` sends `node`, and drops all else that it sends there.
fn only_offers(
    net: &mut Net,
    (upstream, node): (usize, usize),
    mut alter: impl FnMut(Nonce, Offer) -> Message + 'static,
) {
    net.meddler = Box::new(move |from, to, body| match &body {
        _ if (from, to) != (upstream, node) => Some(body),
        Body::Message(bytes) => match Message::parse(bytes) {
            Ok(Message::Offer(nonce, offer)) => Some(alter(nonce, offer).encode()),
            _ => None,
        },
        _ => None,
    });
}

#[test]
fn an_upstream_that_backdates_an_offer_does_not_keep_its_follower_waiting_for_ever() {
    let mut net = open_net();
    let deeper = follower(&mut net, &[2]);
    let node = follower(&mut net, &[1, deeper]);
    only_offers(&mut net, (1, node), |_, offer| Message::Offer(Nonce(1), offer));
    net.run(4000);
    assert_eq!(feeder(&net, node), Some(deeper));
}

#[test]
fn an_upstream_that_claims_a_key_like_anothers_does_not_shut_that_one_out() {
    let mut net = open_net();
    let node = follower(&mut net, &[]);
    net.with(node, |protocol, now| {
        let number = protocol.add_upstream(now, None);
        protocol.locate_upstream(now, number, vec![STRANGER]);
        protocol.tick(now);
        let (_, hello) = protocol.poll_greeting().unwrap();
        let mut alike = key(1).public();
        alike.0[31] ^= 1;
        let cookie = Greeting { step: GreetingStep::Cookie, key: alike, ..hello };
        protocol.receive_greeting(now, STRANGER, cookie);

        let number = protocol.add_upstream(now, Some(key(1).public()));
        protocol.locate_upstream(now, number, vec![address(1)]);
    });
    net.run(2000);
    assert_eq!(feeder(&net, node), Some(1));
}

#[test]
fn a_follower_whose_polls_draw_more_answers_than_the_link_carries_does_not_delay_the_validators() {
    let slowest_validator_ms = |polls_per_ms| {
        let mut net = Net::new(with_links(VALIDATORS, 10));
        allow(&mut net, 0, &[], 1);
        let node = follower(&mut net, &[0]);
        let first = net.publish(0, None, b"a tip makes the answers longer");
        for _ in 0..800 {
            for number in 0..polls_per_ms {
                let poll = Request::Status { from: Slot(0), proofs: Vec::new() };
                let poll = Message::Request(Nonce(net.now.0 + number), poll);
                send_upstream(&mut net, node, 0, poll.encode());
            }
            net.run(1);
        }
        let block = net.publish(2, Some(first), &bytes(10_000, 1));
        net.run(2000);
        (1..VALIDATORS).map(|node| wait_ms(&net, node, block)).max().unwrap()
    };
    // The polls themselves take 9 Mbit/s.
    let (alone, polled) = (slowest_validator_ms(0), slowest_validator_ms(18));
    assert!(polled <= alone + 10, "{polled} ms with the polls, and {alone} ms without");
}

#[test]
fn an_upstream_that_keeps_changing_its_key_cannot_fill_the_room_for_unopened_slots() {
    let mut net = consensus_slots::launch(ValidatorFile {
        schedule: ScheduleKind::Consensus,
        leaders: Vec::new(),
        max_block_bytes: 1_000_000,
        ..file([1; VALIDATORS])
    });
    allow(&mut net, 1, &[], 1);
    let hostile = follower(&mut net, &[]);
    let node = follower(&mut net, &[1, hostile]);
    let junk = net.shred(1 << 40, None, b"never opened")[0].shred(0);
    for number in 100..140 {
        net.transport_keys.insert(hostile, key(number));
        net.restart(hostile, Disk::default());
        allow(&mut net, hostile, &[node], 0);
        net.run(1500);
        for _ in 0..110 {
            send_upstream(&mut net, hostile, node, Body::Shred(Route::Feed, junk.clone().into()));
        }
    }
    (0..VALIDATORS).for_each(|node| consensus_slots::open_at(&mut net, node, 5, 0));
    let block = consensus_slots::publish(&mut net, 0, 5, None, 200_000);
    net.run(300);
    net.set_root(node, block);
    net.run(1000);
    assert_eq!(net.nodes[node].completed(block), Some(false));
}

#[test]
fn a_former_member_follows_under_any_transport_key() {
    let mut net = open_net_until(0);
    add_epoch(&mut net, &epoch(1, &[0, 1]));
    net.run_to_slot(2);
    net.transport_keys.insert(2, key(100));
    net.restart(2, net.nodes[2].disk.clone());
    net.say_nothing_is_final(2..3);
    name_upstreams(&mut net, 2, &[1]);
    net.run(5000);
    assert_eq!(feeder(&net, 2), Some(1));
    assert_eq!(net.nodes[2].protocol.readiness(net.now), Ok(()));
}

#[test]
fn a_validator_that_was_removed_while_it_was_down_catches_up_through_its_upstreams() {
    let mut net = open_net_until(2);
    net.nodes[2].linked = false;
    for node in 0..2 {
        net.with(node, |protocol, now| protocol.add_epoch(now, epoch(3, &[0, 1]))).unwrap();
    }
    let blocks = net.chain(0..6, 1000);
    net.run(61_000);

    // Its client learns of the new epoch only by executing these blocks.
    net.restart(2, net.nodes[2].disk.clone());
    name_upstreams(&mut net, 2, &[1]);
    net.set_root(2, blocks[5]);
    net.run(30_000);
    assert_eq!(net.nodes[2].protocol.root(), Some(blocks[5]));
}

#[test]
fn a_follower_leaves_an_upstream_that_withholds_and_keeps_beginning_its_feed_anew() {
    let mut net = open_net();
    let deeper = follower(&mut net, &[2]);
    let node = follower(&mut net, &[1, deeper]);
    let mut offers = 0;
    only_offers(&mut net, (1, node), move |nonce, offer| {
        offers += 1;
        let place = if offers % 12 == 0 { FeedPlace::Free } else { offer.place };
        Message::Offer(nonce, Offer { place, ..offer })
    });
    let blocks = net.chain(0..40, 10_000);
    net.run(300);
    assert_eq!(net.nodes[node].completed(blocks[39]), Some(false));
}

#[test]
fn a_stranger_whose_polls_draw_more_answers_than_the_link_carries_does_not_stop_a_listed_feed() {
    let mut net = Net::new(with_links(VALIDATORS, 10));
    allow(&mut net, 0, &[VALIDATORS], 1);
    let listed = follower(&mut net, &[0]);
    let stranger = follower(&mut net, &[0]);
    let first = net.publish(0, None, b"a tip makes the answers longer");
    let flood = |net: &mut Net| {
        for _ in 0..800 {
            for number in 0..18 {
                let poll = Request::Status { from: Slot(0), proofs: Vec::new() };
                let poll = Message::Request(Nonce(net.now.0 + number), poll);
                send_upstream(net, stranger, 0, poll.encode());
            }
            net.run(1);
        }
    };
    flood(&mut net);
    let block = net.publish(2, Some(first), &bytes(10_000, 1));
    flood(&mut net);
    assert_eq!(net.nodes[listed].completed(block), Some(false));
}

#[test]
fn a_validator_with_upstreams_is_not_current_after_an_outage_until_it_has_caught_up() {
    for is_paused in [false, true] {
        let mut net = open_net().naming_roots();
        name_upstreams(&mut net, 2, &[1]);
        net.run_to_slot(1);
        (net.nodes[2].linked, net.nodes[2].paused) = (false, is_paused);
        let blocks = net.chain(1..25, 1000);
        net.nodes[2].events.clear();
        (net.nodes[2].linked, net.nodes[2].paused) = (true, false);
        net.meddler = Box::new(|_, to, body| {
            (to != 2 || !matches!(body, Body::Shred(..) | Body::Bare(..))).then_some(body)
        });
        // A member's packet comes before the upstream can answer a greeting.
        net.with(2, |protocol, now| protocol.tick(now));
        net.inject(0, 2, Message::Nothing(Nonce::default()).encode());
        net.nodes[1].protocol.set_feed_policy(FeedPolicy::default());
        net.run(2000);
        assert!(!net.nodes[2].saw(&Event::Current), "it has none of the blocks");

        net.meddler = Box::new(|_, _, body| Some(body));
        net.grow_for(blocks[23], 3000);
        assert!(net.nodes[2].completed(blocks[23]).is_some());
        assert_eq!(net.nodes[2].protocol.currency(net.now), Ok(()));
    }
}

#[test]
fn a_validator_that_hears_only_its_upstreams_says_if_its_settings_differ_from_theirs() {
    let (mut net, ..) = a_validator_comes_back_after_its_removal();
    let file =
        ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..file([1; 3]) };
    net.cluster = Cluster::new(ValidatorFile { slot_ms: 500, ..file }).unwrap().into();
    net.restart(RETURNER, Disk::default());
    name_upstreams(&mut net, RETURNER, &[1]);
    net.run(20_000);
    assert_eq!(net.nodes[RETURNER].protocol.readiness(net.now), Err(NotReady::OtherSettings));
}

#[test]
fn a_validator_with_the_wrong_transport_key_says_so_although_an_upstream_feeds_it() {
    let mut net = open_net();
    net.transport_keys.insert(2, key(1002));
    net.restart(2, Disk::default());
    name_upstreams(&mut net, 2, &[1]);
    net.run(10_000);
    assert_eq!(feeder(&net, 2), Some(1));
    assert_eq!(net.nodes[2].protocol.readiness(net.now), Err(NotReady::WrongTransportKey));
}

#[test]
fn a_replay_goes_on_through_upstreams_while_only_a_later_epochs_validators_are_heard() {
    let file = ValidatorFile { schedule: ScheduleKind::Consensus, leaders: vec![], ..file([1; 2]) };
    let mut net = consensus_slots::launch(ending(2, file));
    let successor = follower(&mut net, &[0]);
    allow(&mut net, 0, &[], 2);
    net.nodes[1].linked = false;
    consensus_slots::open_at(&mut net, 0, 1, 0);
    let missed = consensus_slots::publish(&mut net, 0, 1, None, 1000);
    net.set_root(successor, missed);
    net.run(3000);
    assert_eq!(net.nodes[successor].protocol.root(), Some(missed));

    let next = EpochSpec::new(onward(3), vec![validator(1, 1), validator(successor, 1)]);
    net.nodes[0].linked = false;
    net.restart(1, Disk::default());
    name_upstreams(&mut net, 1, &[successor]);
    for node in [1, successor] {
        net.with(node, |protocol, now| protocol.add_epoch(now, next.clone())).unwrap();
    }
    consensus_slots::open_at(&mut net, successor, 3, successor);
    net.set_root(1, missed);
    net.run(10_000);
    assert_eq!(net.nodes[1].protocol.root(), Some(missed));
}

#[test]
fn a_followers_refused_requests_do_not_keep_an_upstream_on_a_slow_link_from_serving_it() {
    let mut net = Net::new(with_links(VALIDATORS, 20));
    allow(&mut net, 0, &[], 1);
    let blocks = net.chain(0..600, 1000);
    net.run(3000);
    net.distance = |_, _| 1;
    let node = follower(&mut net, &[0]);
    net.set_root(node, blocks[599]);
    // The budget for guests allows 19 reads a second, so these take 32 s at best.
    net.run(60_000);
    assert_eq!(net.nodes[node].protocol.root(), Some(blocks[599]));
}

#[test]
fn validators_that_all_began_to_follow_in_an_outage_find_each_other_again() {
    for zones in [true, false] {
        let mut file = file([1; VALIDATORS]);
        file.protocol.zones = zones;
        let mut net = Net::new(file);
        net.chain(0..3, 1000);
        for node in 0..VALIDATORS {
            net.restart(node, net.nodes[node].disk.clone());
            net.nodes[node].linked = false;
            allow(&mut net, node, &[], 2);
            name_upstreams(&mut net, node, &[(node + 1) % VALIDATORS]);
        }
        net.say_nothing_is_final(0..VALIDATORS);
        net.run(10_000);
        net.nodes.iter_mut().for_each(|node| node.linked = true);
        net.run(10_000);
        for node in &net.nodes {
            assert_eq!(node.protocol.readiness(net.now), Ok(()), "zones: {zones}");
        }
    }
}

#[test]
fn a_follower_does_not_stay_current_behind_an_upstream_that_is_isolated() {
    let mut net = open_net().naming_roots();
    let node = follower(&mut net, &[2]);
    net.chain(0..5, 1000);
    net.meddler = Box::new(|from, to, body| ((from < 2) == (to < 2)).then_some(body));
    net.run(60_000);
    assert_eq!(net.nodes[2].protocol.currency(net.now), Err(NotCurrent::OldRoot));
    assert_eq!(net.nodes[node].protocol.currency(net.now), Err(NotCurrent::OldRoot));
}

#[test]
fn a_validator_that_is_cut_off_is_not_kept_current_by_its_own_follower() {
    let mut net = open_net().naming_roots();
    let rpc = follower(&mut net, &[2]);
    name_upstreams(&mut net, 2, &[rpc]);
    net.chain(0..5, 1000);
    net.meddler = Box::new(|from, to, body| ((from < 2) == (to < 2)).then_some(body));
    net.run(60_000);
    assert_eq!(net.nodes[2].protocol.currency(net.now), Err(NotCurrent::OldRoot));
}

#[test]
fn followers_that_are_cut_off_do_not_keep_each_other_current() {
    let mut net = open_net().naming_roots();
    let node = follower(&mut net, &[2, 4]);
    follower(&mut net, &[2, 3]);
    net.chain(0..5, 1000);
    net.meddler = Box::new(|from, to, body| ((from < 3) == (to < 3)).then_some(body));
    net.run(60_000);
    assert_eq!(net.nodes[node].protocol.currency(net.now), Err(NotCurrent::OldRoot));
}

#[test]
fn the_only_staked_validator_leads_after_a_restart_while_its_unstaked_member_is_down() {
    for names_an_upstream in [false, true] {
        let mut net = Net::new(file([1, 0]));
        allow(&mut net, 0, &[], 2);
        let rpc = follower(&mut net, &[0]);
        let blocks = net.chain(0..3, 1000);
        net.run(1000);
        net.nodes[1].linked = false;
        net.restart(0, net.nodes[0].disk.clone());
        net.say_nothing_is_final(0..1);
        allow(&mut net, 0, &[], 2);
        if names_an_upstream {
            name_upstreams(&mut net, 0, &[rpc]);
        }
        net.publish(100, blocks.last().copied(), b"later");
        assert_eq!(net.nodes[0].protocol.readiness(net.now), Ok(()), "{names_an_upstream}");
    }
}

#[test]
fn the_only_staked_validator_leads_once_it_has_its_epoch_while_its_unstaked_member_is_down() {
    for names_an_upstream in [false, true] {
        let mut net = Net::new(ValidatorFile { last_slot: Some(Slot(4)), ..file([1, 0]) });
        let rpc = follower(&mut net, &[0]);
        net.run_to_slot(10);
        net.nodes[1].linked = false;
        net.restart(0, net.nodes[0].disk.clone());
        net.say_nothing_is_final(0..1);
        allow(&mut net, 0, &[], 2);
        if names_an_upstream {
            name_upstreams(&mut net, 0, &[rpc]);
        }
        net.run(5000);
        let validators = vec![validator(0, 1), validator(1, 0)];
        add_epoch(&mut net, &EpochSpec { validators, ..epoch(5, &[0]) });
        net.run_to_slot(300);
        let begun = net.with(0, |protocol, now| protocol.begin_block(now, Slot(300), None));
        assert_eq!(begun, Ok(()), "names an upstream: {names_an_upstream}");
    }
}

#[test]
fn random_networks_of_followers_recover_from_random_faults() {
    let mut failures = Vec::new();
    for seed in 0..600 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let validators = rng.usize(2..6);
        let stakes = Vec::from_iter((0..validators).map(|n| if n > 1 { rng.u64(0..4) } else { 2 }));
        let mut file = file(stakes);
        (file.protocol.zones, file.protocol.relay_maps) = (rng.bool(), rng.bool());
        let mut net = Net::new(file).naming_roots();
        let all = validators + rng.usize(1..6);
        (validators..all).for_each(|_| net.add_node());
        let named = Vec::from_iter((0..all).map(|node| {
            let mut named = Vec::from_iter((0..rng.usize(0..3)).map(|_| rng.usize(..all)));
            named.extend((node >= validators).then(|| rng.usize(..node)));
            named.retain(|&it| it != node);
            named.sort();
            named.dedup();
            named
        }));
        let set_up = |net: &mut Net, node: usize| {
            allow(net, node, &[], 10);
            name_upstreams(net, node, &named[node]);
        };
        (0..all).for_each(|node| set_up(&mut net, node));
        let mut tip = net.chain(0..3, 1000)[2];
        let mut slot = 3;
        for _ in 0..5 {
            let sides = rng.u32(..);
            net.meddler =
                Box::new(move |a, b, body| (sides >> a & 1 == sides >> b & 1).then_some(body));
            net.loss = rng.f64() * 0.2;
            for node in 1..all {
                match rng.u8(..8) {
                    0 => {
                        net.restart(node, net.nodes[node].disk.clone());
                        set_up(&mut net, node);
                    }
                    1 => {
                        net.restart(node, Disk::default());
                        set_up(&mut net, node);
                    }
                    2 => net.nodes[node].paused = true,
                    3 => net.nodes[node].linked = false,
                    _ => {}
                }
            }
            slot += rng.u64(1..40);
            tip = net.publish(slot, Some(tip), b"block");
            net.run(100);
            net.nodes.iter_mut().for_each(|it| (it.paused, it.linked) = (false, true));
        }
        (net.meddler, net.loss) = (Box::new(|_, _, body| Some(body)), 0.0);
        tip = net.publish(slot + 75, Some(tip), b"last");
        net.run(3000);
        for node in 0..all {
            let state = net.nodes[node].protocol.currency(net.now);
            let (had, depth) = (net.nodes[node].completed(tip), status(&net, node).depth);
            if state.is_err() || had != Some(false) || depth.is_none() {
                failures.push(format!(
                    "{seed} {node} {validators} {named:?} {state:?} {had:?} {depth:?}"
                ));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

// Bug 63.
#[test]
fn a_follower_that_was_dropped_and_has_come_back_is_not_answered_again() {
    let mut net = open_net();
    net.record();
    let follower = follower(&mut net, &[1]);
    net.run(2000);
    let mut tape = net.recorded();
    let asks = |it| matches!(it, Message::Request(..) | Message::Follow(..));
    tape.retain(|it| it.from == follower && crate::traffic::message(&it.body).is_some_and(asks));
    net.nodes[follower].paused = true;
    net.run(12_000);
    net.restart(follower, Disk::default());
    name_upstreams(&mut net, follower, &[1]);
    net.run(500);
    let refused = net.nodes[1].count(Counter::PacketReplayed);
    tape.iter().for_each(|it| send_upstream(&mut net, follower, 1, it.body.clone()));
    assert!(!tape.is_empty());
    assert_eq!(net.nodes[1].count(Counter::PacketReplayed) - refused, tape.len() as u64);
}

// Bug 58.
#[test]
fn strangers_that_ask_for_all_they_can_do_not_use_up_a_listed_followers_repair() {
    let ms_to_catch_up = |strangers: usize| {
        let mut net = Net::new(with_links(VALIDATORS, 20));
        allow(&mut net, 0, &[VALIDATORS + strangers], 8);
        let greedy = Vec::from_iter((0..strangers).map(|_| follower(&mut net, &[0])));
        let blocks = net.chain(0..40, 1000);
        net.run(3000);
        let listed = follower(&mut net, &[0]);
        net.set_root(listed, blocks[39]);
        let began = net.now;
        while net.nodes[listed].protocol.root() != Some(blocks[39]) && net.now < began + ms(30_000)
        {
            for &node in &greedy {
                let request = Message::Request(Nonce::at(net.now), Request::Tail(Slot(0)));
                send_upstream(&mut net, node, 0, request.encode());
            }
            net.run(10);
        }
        assert_eq!(
            net.nodes[listed].protocol.root(),
            Some(blocks[39]),
            "with {strangers} strangers"
        );
        (net.now - began).as_millis()
    };
    let (alone, crowded) = (ms_to_catch_up(0), ms_to_catch_up(8));
    assert!(crowded <= alone * 3 / 2, "{crowded} ms among the strangers, and {alone} ms alone");
}

#[test]
fn a_new_policy_ends_only_the_feeds_that_it_has_no_room_for() {
    let mut net = open_net();
    let [older, newer] = [(); 2].map(|()| {
        let node = follower(&mut net, &[0]);
        net.run(2000);
        node
    });
    let mut fed_under = |listed: &[usize], anyone_up_to| {
        allow(&mut net, 0, listed, anyone_up_to);
        let at_once = status(&net, 0).feeding;
        net.run(2000);
        assert_eq!(status(&net, 0).feeding, at_once);
        [older, newer].map(|node| at_once.contains(&key(node).public()))
    };
    assert_eq!(fed_under(&[], 3), [true, true]);
    assert_eq!(fed_under(&[], 1), [true, false]);
    assert_eq!(fed_under(&[older], 0), [true, false]);
    assert_eq!(fed_under(&[], 0), [false, false]);
    assert_eq!(net.nodes[older].count(Counter::FeedsTaken), 1);
}

#[test]
fn a_follower_whose_feeder_is_removed_moves_to_another_upstream() {
    let mut net = open_net();
    let node = follower(&mut net, &[0, 1]);
    net.run(2000);
    let first = feeder(&net, node).unwrap();
    net.with(node, |protocol, now| protocol.remove_upstream(now, first));
    net.run(1000);
    assert_eq!(feeder(&net, node), Some(1 - first));
    net.run(6000);
    assert_eq!((status(&net, first).followers, status(&net, node).upstreams_answering), (0, 1));
}
