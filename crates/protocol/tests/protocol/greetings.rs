//! Hosts that meddle with greetings, or forge them (F1, T5).

use std::net::SocketAddr;

use kestrel_protocol::{
    Body, Counter, FeedPolicy, Greeting, GreetingStep, Route, Time, WallOffset,
};
use kestrel_shred::{BlockRef, Slot};

use crate::followers::{follower, open_net};
use crate::net::*;
use crate::replaying::{among_rekeyed_peers, claim, handed_over, stray_hellos};
use crate::traffic::shred_in;

const STRANGER: usize = 99;

fn name(net: &mut Net, node: usize, pinned: Option<usize>, addresses: &[usize]) {
    net.with(node, |protocol, now| {
        let number = protocol.add_upstream(now, pinned.map(|it| key(it).public()));
        protocol.locate_upstream(now, number, addresses.iter().map(|&it| address(it)).collect());
    });
}

/// Hands `node` a greeting, and returns its answer, which is not sent.
fn answer(net: &mut Net, node: usize, from: SocketAddr, greeting: Greeting) -> Option<Greeting> {
    let protocol = &mut net.nodes[node].protocol;
    protocol.receive_greeting(net.now, from, greeting);
    protocol.poll_greeting().map(|(_, answer)| answer)
}

/// Runs for `millis`, and shows `watch` each `Hello` of `node` before it is delivered, which takes no time.
fn watch_hellos(
    net: &mut Net,
    node: usize,
    millis: u64,
    mut watch: impl FnMut(&mut Net, SocketAddr, Greeting),
) {
    let end = net.now + ms(millis);
    while net.now < end {
        let greetings = net.with(node, |protocol, now| {
            protocol.tick(now);
            Vec::from_iter(std::iter::from_fn(|| protocol.poll_greeting()))
        });
        for (to, hello) in greetings {
            watch(net, to, hello);
            if let Some(peer) = net.nodes.iter().position(|it| it.address == to && it.linked) {
                let from = net.nodes[node].address;
                net.with(peer, |protocol, now| protocol.receive_greeting(now, from, hello));
            }
        }
        // The node's next tick must be the one above.
        let next = net.nodes[node].protocol.next_deadline().clamp(net.now, net.now + ms(1));
        net.run_until(Time(next.0 - 1));
        net.now = next;
    }
}

/// A `Hello` of `node`, for a host that is down.
fn hello_of(net: &mut Net, node: usize) -> Greeting {
    stray_hellos(net);
    name(net, node, None, &[STRANGER]);
    net.set_root(node, BlockRef::made_up(Slot(3), 1));
    net.run(5000);
    stray_hellos(net)[0].1
}

// Bug 98.
#[test]
fn a_node_that_feeds_nobody_does_not_answer_a_stranger_that_names_a_validators_key() {
    let mut net = Net::of(3);
    net.run_to_slot(5);
    net.add_node();
    let forged = Greeting { key: key(1).public(), ..hello_of(&mut net, 3) };
    assert_eq!(answer(&mut net, 0, address(STRANGER), forged), None);
}

// Bug 98.
#[test]
fn a_node_that_feeds_nobody_does_not_answer_a_validators_hello_again() {
    let (mut net, ..) = handed_over(2, &[0, 1]);
    net.nodes[0].linked = false;
    let hello = hello_of(&mut net, 1);
    assert!(answer(&mut net, 0, address(50), hello).is_some(), "the validator may have moved");
    assert_eq!(answer(&mut net, 0, address(STRANGER), hello), None);
}

#[test]
fn a_validator_replays_from_an_address_that_is_no_longer_listed_among_peers_with_new_keys() {
    let (mut net, old) = among_rekeyed_peers();
    (net.nodes[0].address, net.misplaced) = (address(50), Some(0));
    net.set_root(0, old);
    net.run(60_000);
    assert_eq!(net.nodes[0].protocol.root(), Some(old));
}

// Bug 98.
#[test]
fn a_validator_that_has_moved_replays_whatever_its_clock_showed_at_earlier_greetings() {
    for hours_ahead in [&[24 * 365][..], &[1], &[-96, -72, -48, -24, 1], &[1, 24, 48, 72, 96]] {
        let (mut net, old) = among_rekeyed_peers();
        for &hours in hours_ahead {
            // An earlier process of node 0 has greeted both peers.
            let serial = WallOffset::from_ms(hours * 3_600_000).to_wall(net.now).0;
            let hello = Greeting::hello(net.cluster.id(), &key(0), 0, serial, 0);
            (1..3).for_each(|peer| assert!(answer(&mut net, peer, address(50), hello).is_some()));
        }
        (net.nodes[0].address, net.misplaced) = (address(50), Some(0));
        net.set_root(0, old);
        net.run(20_000);
        assert_eq!(net.nodes[0].protocol.root(), Some(old), "{hours_ahead:?}");
    }
}

// Bug 98.
#[test]
fn no_hello_of_a_validator_is_answered_twice_in_whatever_order_they_come() {
    let mut net = Net::of(3);
    let mut rng = fastrand::Rng::with_seed(1);
    let mut answered = Vec::new();
    for _ in 0..100 {
        net.run(1000);
        let hello = Greeting::hello(net.cluster.id(), &key(1), 0, rng.u64(..), 0);
        answered.extend(answer(&mut net, 0, address(50), hello).map(|_| hello));
        assert!(answered.iter().all(|&it| answer(&mut net, 0, address(STRANGER), it).is_none()));
    }
    assert!(answered.len() > 8, "{}", answered.len());
}

#[test]
fn a_validator_replays_from_peers_that_it_has_pinned_as_upstreams_under_their_old_keys() {
    let (mut net, old) = among_rekeyed_peers();
    (1..3).for_each(|peer| name(&mut net, 0, Some(peer), &[peer]));
    net.set_root(0, old);
    net.run(20_000);
    assert_eq!(net.nodes[0].protocol.root(), Some(old));
}

// Bug 99.
#[test]
fn a_forged_source_address_draws_one_allowance_of_hellos_but_is_never_shut_out() {
    let (mut net, ..) = handed_over(1, &[0]);
    net.set_root(0, BlockRef::made_up(Slot(3), 1));
    stray_hellos(&mut net);
    let mut hellos_in = |minutes: u64| {
        for _ in 0..minutes * 120 {
            net.nodes[0].protocol.note_source_address(address(STRANGER));
            net.run(500);
        }
        stray_hellos(&mut net).len()
    };
    let [first, later] = [10, 20].map(&mut hellos_in);
    assert!((1..=80).contains(&first) && (1..=2).contains(&later), "{first} and then {later}");
}

// Bug 56.
#[test]
fn a_stranger_who_sees_the_greetings_does_not_keep_a_stalled_member_from_its_pinned_upstream() {
    let (mut net, old, _) = handed_over(1, &[1, 2]);
    net.restart(0, Disk::default());
    net.nodes[1].protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 4 });
    name(&mut net, 0, Some(1), &[1]);
    net.set_root(0, old);
    watch_hellos(&mut net, 0, 20_000, |net, to, hello| {
        claim(net, (to, hello), key(STRANGER).public());
        claim(net, (to, hello), key(1).public());
    });
    assert_eq!(net.nodes[0].protocol.root(), Some(old));
}

// Bug 55.
#[test]
fn an_upstream_with_several_addresses_does_not_keep_a_stalled_member_from_another() {
    let (mut net, old, _) = handed_over(1, &[1, 2]);
    net.restart(0, Disk::default());
    net.nodes[1].protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 4 });
    name(&mut net, 0, None, &[96, 97, 98, 99]);
    name(&mut net, 0, None, &[1]);
    net.set_root(0, old);
    watch_hellos(&mut net, 0, 30_000, |net, to, hello| {
        if to != address(1) {
            claim(net, (to, hello), key(1).public());
        }
    });
    assert_eq!(net.nodes[0].protocol.root(), Some(old));
}

// Bug 57.
#[test]
fn a_flood_of_greetings_at_its_peers_does_not_delay_a_stalled_validator() {
    let (mut net, old) = among_rekeyed_peers();
    for node in 1..3 {
        net.nodes[node].protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 1 });
    }
    net.set_root(0, old);
    watch_hellos(&mut net, 0, 10_000, |net, _, hello| {
        // Whatever budget the stranger can use is spent when the validator's `Hello` comes.
        (1..3).for_each(|node| while answer(net, node, address(STRANGER), hello).is_some() {});
    });
    assert_eq!(net.nodes[0].protocol.root(), Some(old));
}

/// Whether node 0 replays within 10 s from `own`, while a stranger floods its peers from `source` with `Hello`s that
/// name the validator `named`.
fn replays_during_a_flood(own: SocketAddr, source: SocketAddr, named: usize) -> bool {
    replays_in(among_rekeyed_peers(), own, source, named)
}

fn replays_in(
    (mut net, old): (Net, BlockRef),
    own: SocketAddr,
    source: SocketAddr,
    named: usize,
) -> bool {
    (net.nodes[0].address, net.misplaced) = (own, (own != address(0)).then_some(0));
    let forged = Greeting::hello(net.cluster.id(), &key(STRANGER), 0, u64::MAX, 0);
    let forged = Greeting { key: key(named).public(), ..forged };
    net.set_root(0, old);
    watch_hellos(&mut net, 0, 10_000, |net, _, _| {
        for node in 1..3 {
            while answer(net, node, source, forged).is_some() {}
            (0..30).for_each(|_| _ = answer(net, node, source, forged));
        }
    });
    net.nodes[0].protocol.root() == Some(old)
}

// Bug 109.
#[test]
#[should_panic(expected = "the flood has kept it out")]
fn a_flood_that_forges_a_validators_address_does_not_delay_a_stalled_validator() {
    assert!(replays_during_a_flood(address(0), address(STRANGER), 0), "from its own address");
    assert!(replays_during_a_flood(address(0), address(0), 0), "the flood has kept it out");
}

// Bug 109.
#[test]
#[should_panic(expected = "the flood has kept it out")]
fn a_flood_in_a_validators_name_does_not_delay_a_stalled_validator_that_has_moved() {
    assert!(replays_during_a_flood(address(50), address(STRANGER), STRANGER), "in its own name");
    assert!(replays_during_a_flood(address(50), address(STRANGER), 0), "the flood has kept it out");
}

// Bug 109.
#[test]
fn forged_hellos_do_not_delay_a_stalled_validator_that_knows_its_peers_keys() {
    for (source, anyone_up_to) in [(STRANGER, 0), (STRANGER, 1), (50, 0), (0, 0)] {
        let (mut net, old, _) = handed_over(3, &[0, 1, 2]);
        net.restart(0, Disk::default());
        for node in &mut net.nodes[1..] {
            node.protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to });
        }
        assert!(
            replays_in((net, old), address(50), address(source), 0),
            "{source}, {anyone_up_to}"
        );
    }
}

// Bug 109.
#[test]
fn a_flood_from_another_network_does_not_delay_a_stalled_validator_that_has_moved() {
    for source in ["192.0.2.1:9", "[2001:db8::1]:9"] {
        assert!(replays_during_a_flood(address(50), source.parse().unwrap(), 0), "{source}");
    }
}

#[test]
fn a_tagged_hello_is_answered_once_and_only_by_the_validator_that_it_is_for() {
    let mut net = Net::of(3);
    let unsigned =
        Greeting { signature: [0; 64], ..Greeting::hello(net.cluster.id(), &key(1), 0, 1, 2) };
    let hello = net.authenticator(1).tag_hello(&net.cluster, net.now, key(0).public(), unsigned);
    let mut is_answered = |node, hello| answer(&mut net, node, address(50), hello).is_some();
    assert!(!is_answered(2, hello) && !is_answered(0, Greeting { serial: 2, ..hello }));
    assert!(!is_answered(1, Greeting { key: key(0).public(), ..hello }), "reflected");
    assert_eq!([is_answered(0, hello), is_answered(0, hello)], [true, false]);
}

/// A stranger gets a cookie for its own address with each `Hello` that it sees, and has the follower make a
/// `Join` of it. It sends that on `delay_ms` later. Returns whether the follower, which takes `own` for its addresses,
/// has its feed from a second later on.
fn is_fed_beside_a_stranger_that_borrows_its_joins(delay_ms: u64, own: &[SocketAddr]) -> bool {
    let mut net = open_net();
    net.run_to_slot(1);
    let node = follower(&mut net, &[]);
    net.nodes[node].protocol.locate_self(own.to_vec());
    name(&mut net, node, Some(1), &[1]);
    let mut joins = Vec::new();
    for step in 0..5000 {
        watch_hellos(&mut net, node, 1, |net, _, hello| {
            let cookie = answer(net, 1, address(STRANGER), hello).unwrap();
            let join = answer(net, node, address(1), cookie);
            joins.extend(join.map(|join| (net.now + ms(delay_ms), join)));
        });
        let now = net.now;
        for (_, join) in joins.extract_if(.., |(due, _)| *due <= now) {
            assert_eq!(join.step, GreetingStep::Join);
            answer(&mut net, 1, address(STRANGER), join);
        }
        if step > 1000 && net.nodes[node].protocol.feed_status().fed_by.is_none() {
            return false;
        }
    }
    true
}

// Bug 56.
#[test]
fn a_stranger_that_borrows_a_followers_join_does_not_take_its_feed() {
    for delay_ms in [60, 300, 1500] {
        // The follower knows no address of its own, its true one, or the one behind a NAT.
        for own in [&[][..], &[address(3)], &[address(50)]] {
            let is_fed = is_fed_beside_a_stranger_that_borrows_its_joins(delay_ms, own);
            assert!(is_fed, "{delay_ms} ms later, with {own:?}");
        }
    }
}

// Bug 102.
#[test]
fn a_stranger_that_borrows_a_followers_join_and_outruns_it_does_not_take_its_feed() {
    let is_fed = is_fed_beside_a_stranger_that_borrows_its_joins(0, &[address(50), address(3)]);
    assert!(is_fed, "the stranger has the feed");
}

// Bug 102.
#[test]
#[should_panic(expected = "the stranger has the feed")]
fn a_faster_stranger_does_not_take_the_feed_of_a_follower_that_does_not_know_its_address() {
    assert!(is_fed_beside_a_stranger_that_borrows_its_joins(0, &[]), "the stranger has the feed");
}

/// A follower whose own greetings are lost for a second, while a stranger passes them on. The stranger goes on
/// passing on all short datagrams, and copying the greetings. Returns where the upstream has the follower 10 s later.
fn address_beside_a_stranger_that_passes_offers_on(
    own: SocketAddr,
    behind: SocketAddr,
) -> SocketAddr {
    const PROXY: usize = 3;
    let mut net = open_net();
    net.add_node();
    net.nodes[PROXY].paused = true;
    net.nodes[PROXY].address = "192.0.2.1:9".parse().unwrap();
    net.distance = |from, to| if from == PROXY || to == PROXY { 2 } else { 20 };
    net.run_to_slot(1);
    let node = follower(&mut net, &[]);
    net.nodes[node].protocol.locate_self(vec![own]);
    net.proxy = Some((PROXY, [node, 1]));
    name(&mut net, node, Some(1), &[1]);
    let stranger = net.nodes[PROXY].address;
    let seen_at = |net: &Net| net.nodes[1].protocol.peer_table(net.now).followers[0].address;
    net.nodes[node].address = behind;
    net.loses_greetings_of = Some(node);
    borrow_greetings(&mut net, node, stranger, 1000);
    assert_eq!(seen_at(&net), Some(stranger));
    assert!(net.nodes[node].protocol.feed_status().fed_by.is_some(), "the offers are passed on");
    net.loses_greetings_of = None;
    borrow_greetings(&mut net, node, stranger, 10_000);
    seen_at(&net).unwrap()
}

// Bug 102.
#[test]
fn a_follower_takes_its_path_back_from_a_stranger_that_passes_the_offers_on() {
    let nat: SocketAddr = "203.0.113.7:4567".parse().unwrap();
    for (own, seen) in [(address(4), address(4)), (SocketAddr::new(nat.ip(), 0), nat)] {
        assert_eq!(address_beside_a_stranger_that_passes_offers_on(own, seen), seen);
    }
}

/// A follower knows its address, and its upstream has a second one that is dead. A faster stranger passes on the datagrams
/// of that path that are shorter than `limit`, except the feed. The follower must have its feed from slot 20 on.
fn assert_is_fed_beside_a_dead_address(pinned: Option<usize>, limit: usize) {
    assert_is_fed_beside_a_stranger_that_drops(1, pinned, limit);
}

/// The same, if the stranger drops the feed of only `one_in` so many blocks, with so many times 20 slots.
fn assert_is_fed_beside_a_stranger_that_drops(one_in: u64, pinned: Option<usize>, limit: usize) {
    const PROXY: usize = 3;
    let mut net = open_net();
    net.add_node();
    net.nodes[PROXY].paused = true;
    net.distance = |from, to| if from == PROXY || to == PROXY { 2 } else { 30 };
    let node = follower(&mut net, &[]);
    net.nodes[node].protocol.locate_self(vec![address(node)]);
    (net.proxy, net.proxy_limit) = (Some((PROXY, [node, 1])), limit);
    net.meddler = Box::new(move |_, to, body| {
        let is_feed = to == PROXY && matches!(body, Body::Shred(Route::Feed, _));
        let is_picked = shred_in(&body).is_none_or(|(_, it)| it.slot.0 % one_in == 0);
        (!(is_feed && is_picked)).then_some(body)
    });
    name(&mut net, node, pinned, &[1, PROXY]);
    let fed_at = |net: &Net| {
        let followers = net.nodes[1].protocol.peer_table(net.now).followers;
        followers.iter().find(|it| it.has_feed).and_then(|it| it.address)
    };
    net.run_to_slot(0);
    assert_eq!(fed_at(&net), Some(address(PROXY)));
    let mut tip = *net.chain(0..20 * one_in, 1000).last().unwrap();
    for slot in 20 * one_in..20 * one_in + 100 {
        tip = net.publish(slot, Some(tip), b"block");
        assert_eq!(fed_at(&net), Some(address(node)), "the stranger has the feed");
    }
    net.run(300);
    assert_eq!(net.nodes[node].completed(tip), Some(false));
}

// Bug 162.
#[test]
fn a_stranger_at_an_upstreams_dead_address_does_not_keep_the_feed_of_a_follower() {
    [Some(1), None].into_iter().for_each(|pinned| assert_is_fed_beside_a_dead_address(pinned, 300));
}

// Bug 162.
#[test]
fn a_stranger_at_an_upstreams_dead_address_does_not_keep_the_feed_by_passing_repairs_on() {
    assert_is_fed_beside_a_dead_address(Some(1), usize::MAX);
}

// Bug 1284.
#[test]
fn a_stranger_at_an_upstreams_dead_address_does_not_keep_the_feed_by_passing_most_of_it_on() {
    for one_in in [6, 30] {
        assert_is_fed_beside_a_stranger_that_drops(one_in, Some(1), usize::MAX);
    }
}

#[test]
fn a_follower_changes_between_two_live_paths_only_if_they_withhold_and_ever_more_rarely() {
    let mut net = open_net();
    // The other upstream has no room for a feed, and only serves repair.
    net.nodes[2].protocol.set_feed_policy(FeedPolicy { keys: Vec::new(), anyone_up_to: 1 });
    follower(&mut net, &[2]);
    net.run(1000);
    let node = follower(&mut net, &[2]);
    net.nodes[node].protocol.locate_self(vec![address(node)]);
    name(&mut net, node, Some(1), &[1, 1]);
    let mut tip = net.chain(0..50, 1000)[49];
    assert_eq!(net.nodes[node].count(Counter::FeedsTaken), 1);
    net.meddler = Box::new(move |from, to, body| {
        Some(body).filter(|body| (from, to) != (1, node) || matches!(body, Body::Message(_)))
    });
    for slot in 50..350 {
        tip = net.publish(slot, Some(tip), b"block");
    }
    net.run(3000);
    assert!(net.nodes[node].completed(tip).is_some());
    let feeds = net.nodes[node].count(Counter::FeedsTaken);
    assert!((2..=15).contains(&feeds), "{feeds}");
}

/// Has a faster stranger borrow each greeting of `node` for `millis`.
fn borrow_greetings(net: &mut Net, node: usize, stranger: SocketAddr, millis: u64) {
    watch_hellos(net, node, millis, |net, _, hello| {
        let cookie = answer(net, 1, stranger, hello).unwrap();
        let join = answer(net, node, address(1), cookie).unwrap();
        answer(net, 1, stranger, join);
    });
}

// Bug 102.
#[test]
fn a_faster_stranger_does_not_keep_a_follower_from_an_upstream_that_has_long_been_down() {
    let mut net = open_net();
    let node = follower(&mut net, &[1]);
    net.nodes[node].protocol.locate_self(vec![address(node)]);
    net.nodes[1].linked = false;
    net.run(30_000);
    (net.nodes[1].linked, net.loss) = (true, 0.15);
    borrow_greetings(&mut net, node, address(STRANGER), 60_000);
    net.loss = 0.0;
    borrow_greetings(&mut net, node, address(STRANGER), 6000);
    assert!(net.nodes[node].protocol.feed_status().fed_by.is_some());
}

#[test]
fn a_follower_that_is_no_longer_at_the_address_that_it_knows_is_fed_again() {
    let mut net = open_net();
    let node = follower(&mut net, &[1]);
    net.nodes[node].protocol.locate_self(vec![address(node)]);
    net.run_to_slot(0);
    net.nodes[node].address = address(50);
    let block = net.publish(10, None, b"behind a NAT");
    net.run(300);
    assert_eq!(net.nodes[node].completed(block), Some(false));
}
