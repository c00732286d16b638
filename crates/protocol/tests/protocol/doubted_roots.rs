//! Roots and starts that no peer has shown: a mistyped one is given up, and a true one never is (T3, D7).

use kestrel_protocol::{
    Body, EpochSpec, Event, Message, NotReady, Request, RootError, RootStatus, Route, ScheduleKind,
    ValidatorFile,
};
use kestrel_shred::{BlockRef, Shredder, Slot};

use crate::consensus_slots::{launch, open_at, publish};
use crate::followers::{follower, open_net};
use crate::net::*;
use crate::traffic::message;

/// Seven validators, which all hold the first block. Those `behind` are cut off, and lack the second.
fn two_blocks(behind: &[usize]) -> (Net, [BlockRef; 2]) {
    let mut net = launch(ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 7]) });
    (0..7).for_each(|node| open_at(&mut net, node, 1, 0));
    let first = publish(&mut net, 0, 1, None, 1000);
    net.run(500);
    behind.iter().for_each(|&node| net.nodes[node].linked = false);
    (0..7).filter(|it| !behind.contains(it)).for_each(|node| open_at(&mut net, node, 100, 0));
    let second = publish(&mut net, 0, 100, Some(first), 1000);
    net.run(5000);
    behind.iter().for_each(|&node| net.nodes[node].linked = true);
    (net, [first, second])
}

/// Names `far` and then `earlier`, and lifts the network's fault 30 s later.
fn assert_outlasts_the_fault(net: &mut Net, node: usize, [earlier, far]: [BlockRef; 2]) {
    [far, earlier].into_iter().for_each(|root| net.set_root(node, root));
    net.run(30_000);
    assert_eq!(net.nodes[node].protocol.root(), Some(earlier));
    assert!(!net.nodes[node].saw(&Event::RootRefused(far)));
    assert!(net.nodes[node].protocol.readiness(net.now).is_err());
    net.meddler = Box::new(|_, _, body| Some(body));
    (0..node).for_each(|other| net.set_root(other, far));
    net.run(30_000);
    assert_eq!(net.nodes[node].protocol.root(), Some(far));
}

#[test]
fn a_true_root_is_not_given_up_during_an_outage_although_an_earlier_one_is_rooted() {
    let (mut net, blocks) = two_blocks(&[6]);
    net.meddler = Box::new(|from, to, body| (from != 6 && to != 6).then_some(body));
    assert_outlasts_the_fault(&mut net, 6, blocks);
}

#[test]
fn a_true_root_is_not_given_up_on_the_word_of_the_peers_that_are_cut_off_with_the_node() {
    let (mut net, blocks) = two_blocks(&[3, 4, 5, 6]);
    net.meddler = Box::new(|from, to, body| ((from < 3) == (to < 3)).then_some(body));
    assert_outlasts_the_fault(&mut net, 6, blocks);
}

#[test]
fn a_true_root_is_not_given_up_because_every_peer_is_too_busy_to_show_it() {
    let (mut net, blocks) = two_blocks(&[6]);
    net.meddler = Box::new(|_, to, body| match message(&body) {
        Some(Message::Headers(nonce, _)) if to == 6 => Some(Message::Nothing(nonce).encode()),
        Some(Message::Request(_, Request::Tail(_))) => None,
        _ => Some(body),
    });
    assert_outlasts_the_fault(&mut net, 6, blocks);
}

#[test]
fn a_true_root_is_not_given_up_on_the_word_of_peers_that_have_lost_their_disks() {
    let (mut net, blocks) = two_blocks(&[6]);
    (1..6).for_each(|node| net.restart(node, Disk::default()));
    net.meddler = Box::new(|from, to, body| {
        let is_headers = matches!(message(&body), Some(Message::Headers(..)));
        (from != 0 && to != 0 && !is_headers).then_some(body)
    });
    assert_outlasts_the_fault(&mut net, 6, blocks);
}

#[test]
fn a_follower_does_not_give_up_a_true_root_on_the_word_of_an_upstream_that_is_cut_off() {
    let (mut net, blocks @ [first, _]) = two_blocks(&[6]);
    net.meddler = Box::new(|from, to, body| ((from < 6) == (to < 6)).then_some(body));
    net.nodes[6].protocol.set_feed_policy(kestrel_protocol::FeedPolicy {
        keys: [key(7).public()].into_iter().collect(),
        anyone_up_to: 0,
    });
    let node = follower(&mut net, &[6]);
    net.run(2000);
    net.with(node, |it, now| it.fetch(now, first));
    net.run(3000);
    assert_outlasts_the_fault(&mut net, node, blocks);
}

#[test]
fn a_true_root_in_an_equivocated_slot_is_not_given_up_because_every_peer_is_busy() {
    let (mut net, blocks @ [first, second]) = two_blocks(&[6]);
    net.meddler = Box::new(|_, to, body| match message(&body) {
        Some(Message::Headers(nonce, _)) if to == 6 => Some(Message::Nothing(nonce).encode()),
        Some(Message::Request(_, Request::Tail(_))) | None if to == 6 => None,
        _ => Some(body),
    });
    let (cluster, rule) = (net.cluster.id(), net.cluster.settings().coding);
    for data in [b"a", b"b"] {
        let set = Shredder::new(cluster, key(0), rule, second.slot, Some(first)).next_set(data);
        let half = set.shred(0);
        (1..6).for_each(|to| net.inject(0, to, Body::Shred(Route::Evidence, half.clone().into())));
    }
    net.run(3000);
    assert!((0..6).all(|node| !net.nodes[node].disk.recovered().proofs.is_empty()));
    assert_outlasts_the_fault(&mut net, 6, blocks);
}

/// An epoch removes nodes 1 to 5, and only the first `told` nodes are given it. Node 6 cannot reach node 0,
/// which goes on with the chain.
fn assert_outlasts_a_missed_epoch(told: usize) {
    let mut net =
        launch(ending(49, ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 7]) }));
    (0..7).for_each(|node| open_at(&mut net, node, 1, 0));
    let first = publish(&mut net, 0, 1, None, 1000);
    net.run(500);
    net.meddler = Box::new(|from, to, body| (from != 0 && to != 0).then_some(body));
    let epoch = EpochSpec::new(onward(50), vec![validator(0, 100), validator(6, 1)]);
    (0..told).for_each(|node| net.with(node, |it, now| it.add_epoch(now, epoch.clone())).unwrap());
    open_at(&mut net, 0, 100, 0);
    let second = publish(&mut net, 0, 100, Some(first), 1000);
    net.run(5000);
    assert_outlasts_the_fault(&mut net, 6, [first, second]);
}

#[test]
fn a_true_root_is_not_given_up_on_the_word_of_validators_that_have_left() {
    assert_outlasts_a_missed_epoch(6);
}

#[test]
fn a_true_root_is_not_given_up_on_the_word_of_validators_that_do_not_know_that_they_have_left() {
    assert_outlasts_a_missed_epoch(1);
}

#[test]
fn a_true_root_is_not_given_up_on_the_word_of_peers_that_were_restored_from_backups() {
    let mut net = launch(ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 7]) });
    (0..7).for_each(|node| open_at(&mut net, node, 1, 0));
    let first = publish(&mut net, 0, 1, None, 1000);
    net.run(500);
    let backups = Vec::from_iter(net.nodes.iter().map(|node| node.disk.clone()));
    (0..7).for_each(|node| open_at(&mut net, node, 100, 0));
    let second = publish(&mut net, 0, 100, Some(first), 1000);
    net.run(5000);
    net.meddler = Box::new(|from, to, body| (from != 0 && to != 0).then_some(body));
    backups.into_iter().enumerate().skip(1).for_each(|(node, disk)| net.restart(node, disk));
    assert_outlasts_the_fault(&mut net, 6, [first, second]);
}

#[test]
fn a_true_root_is_not_given_up_because_it_descends_from_a_block_that_the_node_had_signed_before() {
    let schedule = ScheduleKind::Consensus;
    let mut net = launch(ValidatorFile { schedule, leaders: Vec::new(), ..file([1; 7]) });
    (0..7).for_each(|node| open_at(&mut net, node, 1, 6));
    // The node notes its block, since a later root is waiting.
    let mistyped = BlockRef::made_up(Slot(50), 1);
    net.set_root(6, mistyped);
    net.run(10);
    let first = publish(&mut net, 6, 1, None, 1000);
    net.run(500);
    net.meddler = Box::new(|from, to, body| (from != 6 && to != 6).then_some(body));
    (0..6).for_each(|node| open_at(&mut net, node, 100, 0));
    let second = publish(&mut net, 0, 100, Some(first), 1000);
    net.run(5000);
    assert_outlasts_the_fault(&mut net, 6, [first, second]);
    assert!(net.nodes[6].saw(&Event::RootRefused(mistyped)));
}

#[test]
fn a_last_root_that_the_node_has_passed_takes_nothing_back() {
    let (mut net, [first, second]) = two_blocks(&[]);
    let later = BlockRef::made_up(Slot(200), 1);
    [second, later].into_iter().for_each(|root| net.set_root(0, root));
    [Some(first), None].into_iter().for_each(|last| net.set_last_root(0, last));
    assert!(!net.nodes[0].saw(&Event::RootRefused(later)));
}

#[test]
fn a_mistyped_root_is_given_up_although_two_of_seven_validators_are_down() {
    let (mut net, [_, second]) = two_blocks(&[]);
    (4..6).for_each(|node| net.nodes[node].linked = false);
    net.loss = 0.15;
    let mistyped = BlockRef::made_up(Slot(200), 1);
    for node in [0, 1, 2, 3, 6] {
        net.set_root(node, mistyped);
        net.set_last_root(node, Some(second));
    }
    assert!(net.linked().all(|node| node.saw(&Event::RootRefused(mistyped))));
}

#[test]
fn a_follower_gives_up_a_mistyped_root_once_the_chain_has_gone_on_without_it() {
    let mut net = open_net();
    let node = follower(&mut net, &[1, 2]);
    net.run_to_slot(5);
    let first = net.publish(5, None, b"first");
    let mistyped = BlockRef::made_up(Slot(8), 1);
    net.set_root(node, mistyped);
    let second = net.publish(6, Some(first), b"second");
    net.set_root(node, second);
    let third = net.publish(9, Some(second), b"third");
    net.set_root(node, third);
    net.run(4800);
    assert!(net.nodes[node].saw(&Event::RootRefused(mistyped)));
    assert_eq!(net.nodes[node].protocol.readiness(net.now), Ok(()));
}

const JOINER: usize = 3;

/// A chain of 20 blocks, and a joiner that has just started on an empty disk.
fn ledger() -> (Net, Vec<BlockRef>) {
    let mut net = Net::of(4);
    let chain = net.chain(0..20, 1000);
    net.run(300);
    net.restart(JOINER, Disk::default());
    (net, chain)
}

fn start_from(net: &mut Net, start: BlockRef) {
    assert_eq!(net.with(JOINER, |it, now| it.start_from(now, start)), Ok(RootStatus::Fetching));
}

#[test]
fn a_right_root_takes_the_place_of_a_mistyped_start() {
    for (has_chain, restarts) in [(false, false), (true, false), (false, true)] {
        let (mut net, chain) = ledger();
        net.run(if has_chain { 3000 } else { 0 });
        let mistyped = BlockRef::made_up(Slot(10), 1);
        start_from(&mut net, mistyped);
        net.run(2000);
        if restarts {
            net.restart(JOINER, net.nodes[JOINER].disk.clone());
        }
        let refusal = RootError::BeforeAwaitedStart { start: mistyped, asked: chain[10] };
        assert_eq!(net.with(JOINER, |it, now| it.set_root(now, chain[10])), Err(refusal));
        net.set_root(JOINER, chain[18]);
        net.run(5000);
        let joiner = &net.nodes[JOINER];
        assert!(joiner.saw(&Event::RootRefused(mistyped)));
        assert_eq!(joiner.protocol.root(), Some(chain[18]));
        assert_eq!(joiner.protocol.readiness(net.now), Ok(()));
    }
}

#[test]
fn a_true_start_that_is_slow_to_come_gives_way_to_no_later_root() {
    let (mut net, chain) = ledger();
    net.meddler =
        Box::new(|_, to, body| (to != JOINER || message(&body).is_some()).then_some(body));
    start_from(&mut net, chain[10]);
    net.set_root(JOINER, BlockRef::made_up(Slot(15), 1));
    net.set_root(JOINER, chain[18]);
    net.run(20_000);
    assert_eq!(net.nodes[JOINER].protocol.readiness(net.now), Err(NotReady::Behind));
    net.meddler = Box::new(|_, _, body| Some(body));
    net.run(10_000);
    assert_eq!(net.nodes[JOINER].disk.chain(), chain[10..=18]);
}

#[test]
fn every_wrong_root_is_refused_although_hundreds_were_waiting() {
    for is_taken_back in [false, true] {
        let (mut net, [first, second]) = two_blocks(&[6]);
        net.nodes[6].linked = false;
        let wrong =
            (2..100).flat_map(|slot| (0..3).map(move |it| BlockRef::made_up(Slot(slot), it)));
        let wrong = Vec::from_iter(wrong);
        [first].iter().chain(&wrong).for_each(|&root| net.set_root(6, root));
        match is_taken_back {
            true => net.set_last_root(6, Some(first)),
            false => net.with(6, |protocol, now| protocol.fetch(now, second)),
        }
        net.nodes[6].linked = true;
        net.run(10_000);
        if !is_taken_back {
            net.set_root(6, second);
            net.run(1000);
        }
        assert!(wrong.iter().all(|&it| net.nodes[6].saw(&Event::RootRefused(it))));
        assert!(!net.nodes[6].saw(&Event::RootRefused(first)));
    }
}

#[test]
fn a_true_root_is_not_refused_for_having_waited_behind_hundreds() {
    let (mut net, [_, second]) = two_blocks(&[6]);
    net.nodes[6].linked = false;
    net.set_root(6, second);
    (101..401).for_each(|slot| net.set_root(6, BlockRef::made_up(Slot(slot), 0)));
    net.nodes[6].linked = true;
    net.run(30_000);
    assert!(net.nodes[6].saw(&Event::Rooted(second)));
    assert!(!net.nodes[6].saw(&Event::RootRefused(second)));
}

/// A wrong root that 17,000 were named after, and the root that has passed it.
fn passed_behind_seventeen_thousand() -> (Net, BlockRef, BlockRef) {
    let (mut net, [_, second]) = two_blocks(&[]);
    net.nodes[6].linked = false;
    let wrong = BlockRef::made_up(Slot(50), 0);
    net.set_root(6, wrong);
    net.with(6, |protocol, now| {
        for slot in 101..17_101 {
            protocol.set_root(now, BlockRef::made_up(Slot(slot), 0)).unwrap();
        }
    });
    net.set_last_root(6, Some(second));
    assert!(net.nodes[6].saw(&Event::Rooted(second)));
    (net, wrong, second)
}

// Bug 216.
#[test]
fn a_wrong_root_is_refused_although_seventeen_thousand_were_named_after_it() {
    let (net, wrong, _) = passed_behind_seventeen_thousand();
    assert!(net.nodes[6].saw(&Event::RootRefused(wrong)), "the root has no outcome");
}

#[test]
fn a_wrong_root_that_seventeen_thousand_were_named_after_gets_its_outcome_on_asking_again() {
    let (mut net, wrong, second) = passed_behind_seventeen_thousand();
    let outcome = net.with(6, |it, now| it.set_root(now, wrong));
    assert_eq!(outcome, Err(RootError::Backwards { root: second, asked: wrong }));
}

// Bug 1470.
#[test]
#[should_panic(expected = "the waiting roots have no bound")]
fn the_roots_that_wait_take_bounded_memory() {
    let (mut net, _) = two_blocks(&[]);
    net.nodes[6].linked = false;
    let [_, growth] = [100..150_000, 150_000..200_000].map(|slots| {
        let name = |it: &mut kestrel_protocol::Protocol, now| {
            slots.for_each(|slot| _ = it.set_root(now, BlockRef::made_up(Slot(slot), 0)))
        };
        allocation_counter::measure(|| net.with(6, name)).bytes_current
    });
    assert!(growth < 1_000_000, "the waiting roots have no bound: {growth} bytes more");
}
