//! How fast a node catches up and fills in, in virtual time, and what holds it back (T2, D7, D8).

use std::time::Duration;

use kestrel_protocol::{ANY_SET, Body, Counter, Event, Message, Request, Route, ValidatorFile};
use kestrel_shred::{BlockRef, Shred, Slot};

use crate::net::traffic::message;
use crate::net::*;

const LAGGARD: usize = 3;

/// A chain that the laggard has missed, 1 ms from its peers.
fn missed(file: ValidatorFile, blocks: u64, len: usize) -> (Net, Vec<BlockRef>) {
    let mut net = Net::new(file);
    (net.distance, net.jitter_micros, net.nodes[LAGGARD].linked) = (|_, _| 1, 100, false);
    let mut chain = Vec::new();
    for slot in 0..blocks {
        chain.push(net.publish(slot, chain.last().copied(), &bytes(len, slot)));
        if let Some(&root) = chain.iter().rev().nth(10) {
            (0..LAGGARD).for_each(|node| net.set_root(node, root));
        }
    }
    net.run(1000);
    (0..LAGGARD).for_each(|node| net.set_root(node, chain[chain.len() - 1]));
    net.run(20_000);
    net.restart(LAGGARD, Disk::default());
    // A new process takes 2 s to reach its pace.
    net.nodes[LAGGARD].linked = false;
    net.run(2000);
    net.nodes[LAGGARD].linked = true;
    (net, chain)
}

fn small_blocks(count: u64) -> (Net, Vec<BlockRef>) {
    missed(ValidatorFile { slot_ms: 10, ..file([1; 4]) }, count, 200)
}

fn begin(net: &mut Net, root: BlockRef, fills: bool) {
    if fills {
        net.with(LAGGARD, |it, now| it.start_from(now, root)).unwrap();
        net.with(LAGGARD, |it, now| it.fill_from(now, Slot(0)));
    } else {
        net.set_root(LAGGARD, root);
    }
}

fn time_until_rooted(net: &mut Net, chain: &[BlockRef]) -> Duration {
    let began = net.now;
    while !chain.iter().all(|&block| net.nodes[LAGGARD].disk.is_rooted(block)) {
        assert!(net.now - began < ms(60_000), "the chain never comes");
        net.run(5);
    }
    net.now - began
}

#[test]
fn a_fast_link_brings_500_megabytes_a_second() {
    for fills in [false, true] {
        let (mut net, chain) = missed(file([1; 4]), 24, 8_000_000);
        begin(&mut net, chain[23], fills);
        time_until_rooted(&mut net, if fills { &chain[20..] } else { &chain[..4] });
        let took = time_until_rooted(&mut net, &chain);
        assert!(took <= ms(20 * 16), "{took:?}, filling in: {fills}");
    }
}

#[test]
fn a_fast_link_brings_5000_small_blocks_a_second() {
    for fills in [false, true] {
        let (mut net, chain) = small_blocks(5000);
        begin(&mut net, chain[4999], fills);
        let took = time_until_rooted(&mut net, &chain);
        assert!(took <= ms(1000), "{took:?}, filling in: {fills}");
    }
}

#[test]
fn a_long_chain_comes_from_distant_peers_by_many_answers_in_each_round_trip() {
    let (mut net, chain) = small_blocks(3000);
    net.distance = |_, _| 50;
    begin(&mut net, chain[2999], true);
    // One answer with headers in each round trip would take 4.7 s.
    let took = time_until_rooted(&mut net, &chain);
    assert!(took <= ms(1600), "{took:?}");
}

#[test]
fn false_headers_of_stretches_cost_only_time() {
    let (mut net, chain) = small_blocks(600);
    net.distance = |_, _| 20;
    let (mut guesses, lies) = (Vec::new(), std::rc::Rc::new(std::cell::Cell::new(0)));
    let counted = lies.clone();
    net.meddler = Box::new(move |_, _, body| match message(&body) {
        Some(Message::Request(nonce, Request::Headers { set: ANY_SET, .. })) => {
            guesses.push(nonce);
            Some(body)
        }
        Some(Message::Headers(nonce, mut headers)) if guesses.contains(&nonce) => {
            headers.iter_mut().for_each(|it| it.merkle_root = [7; _]);
            counted.set(counted.get() + 1);
            Some(Message::Headers(nonce, headers).encode())
        }
        _ => Some(body),
    });
    begin(&mut net, chain[599], false);
    assert!(time_until_rooted(&mut net, &chain) <= ms(1500) && lies.get() > 0);
}

#[test]
fn a_peer_that_garbles_its_answers_costs_few_sets_and_no_wrong_byte() {
    let (mut net, chain) = missed(file([1; 4]), 12, 2_000_000);
    // The garbler is the first peer to answer, since any given one may never be asked.
    let mut garbler = None;
    net.meddler = Box::new(move |from, _, body| match &body {
        Body::Shred(Route::Repair, shred)
            if shred.index() == 100 && *garbler.get_or_insert(from) == from =>
        {
            let mut bytes = shred.as_bytes().to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            Some(Body::Shred(Route::Repair, Shred::parse(&bytes).unwrap()))
        }
        _ => Some(body),
    });
    begin(&mut net, chain[11], false);
    assert!(time_until_rooted(&mut net, &chain) <= ms(1000));
    let node = &net.nodes[LAGGARD];
    assert!((1..30).contains(&node.count(Counter::SetsRechecked)));
    assert_eq!(node.count(Counter::RebuiltSets), 12 * 16);
    assert!(!node.events.iter().any(|it| matches!(it.1, Event::Invalid { .. })));
}

#[test]
fn a_path_that_loses_much_is_asked_for_no_more_than_the_steady_pace() {
    let (mut net, chain) = missed(file([1; 4]), 8, 8_000_000);
    net.loss = 0.15;
    net.record();
    begin(&mut net, chain[7], false);
    let took = time_until_rooted(&mut net, &chain);
    let answers =
        net.recorded().into_iter().filter(|it| matches!(it.body, Body::Shred(Route::Repair, _)));
    let bits = answers.map(|it| 8 * it.body.wire_len()).sum::<usize>();
    assert!(bits as f64 / took.as_secs_f64() < 1.2e9, "{bits} bits in {took:?}");
}

#[test]
fn blocks_that_are_filled_in_before_their_child_join_the_chain_after_it_even_across_a_restart() {
    for restarts in [false, true] {
        let (mut net, chain) = small_blocks(40);
        let withheld = chain[30].slot;
        net.meddler = Box::new(move |_, _, body| match &body {
            Body::Shred(_, shred) if shred.signed_header().slot == withheld => None,
            _ => Some(body),
        });
        begin(&mut net, chain[39], true);
        net.run(1000);
        let disk = net.nodes[LAGGARD].disk.clone();
        assert!(chain[..30].iter().all(|&block| disk.holds(block) && !disk.is_rooted(block)));
        if restarts {
            net.restart(LAGGARD, disk);
        }
        net.meddler = Box::new(move |_, _, body| match &body {
            Body::Shred(Route::Repair, shred) if shred.signed_header().slot != withheld => None,
            _ => Some(body),
        });
        time_until_rooted(&mut net, &chain);
        let is_early =
            |it: &Event| matches!(it, Event::Complete { info, .. } if info.block < chain[39]);
        assert_eq!(net.nodes[LAGGARD].when(is_early), None);
    }
}

#[test]
fn filling_in_fetches_only_a_window_ahead_of_a_stalled_disk() {
    let (mut net, chain) = small_blocks(1500);
    begin(&mut net, chain[1499], true);
    time_until_rooted(&mut net, &chain[1499..]);
    net.nodes[LAGGARD].stalled = Some(Vec::new());
    net.run(3000);
    let sets = net.nodes[LAGGARD].count(Counter::RebuiltSets);
    assert!((64..500).contains(&sets), "{sets} sets");
    net.unstall(LAGGARD);
    time_until_rooted(&mut net, &chain);
}

// Bug 2640.
#[test]
fn a_node_with_no_room_for_orphans_takes_new_blocks_only_once_it_has_caught_up() {
    for (room, is_taken) in [(1, true), (0, false)] {
        let (mut net, mut chain) = missed(file([1; 4]), 3, 1000);
        net.meddler = Box::new(|from, _, body| {
            let is_request = matches!(message(&body), Some(Message::Request(..)));
            (from != LAGGARD || !is_request).then_some(body)
        });
        let mut grow = |net: &mut Net| {
            let slot = net.cluster.clock().next_after(net.now).0;
            let slot = (slot..).find(|&it| net.cluster.leader(Slot(it)).get() != LAGGARD).unwrap();
            chain.push(net.publish(slot, chain.last().copied(), b"new"));
            net.run(1000);
            (chain[2], chain[chain.len() - 1])
        };
        let (root, orphan) = grow(&mut net);
        assert!(net.nodes[LAGGARD].completed(orphan).is_some());
        net.set_root(LAGGARD, root);
        net.with(LAGGARD, |it, now| it.limit_orphans(now, Some(room)));
        let (_, child) = grow(&mut net);
        assert_eq!(net.nodes[LAGGARD].completed(child).is_some(), is_taken);

        net.meddler = Box::new(|_, _, body| Some(body));
        net.run(5000);
        assert_eq!(net.nodes[LAGGARD].protocol.tip(), Some(child));
    }
}
