//! Votes: who gets them, how soon, how many, and that none comes twice.

use kestrel_protocol::{
    Body, Counter, MAX_VOTE_BYTES, Message, ReceivedVote, ScheduleKind, Time, Topic, ValidatorFile,
    ValidatorIndex, VoteError,
};

use crate::net::{Disk, Net, Sent, bytes, file, key, ms, with_links};
use crate::traffic::message;

const TOPIC: Topic = Topic(7);

fn send(net: &mut Net, from: usize, to: Option<usize>, vote: &[u8]) -> Result<(), VoteError> {
    let (to, vote) = (to.map(|node| key(node).public()), vote.to_vec().into());
    net.with(from, |protocol, now| protocol.send_vote(now, to, TOPIC, vote))
}

fn received(net: &mut Net, node: usize) -> Vec<ReceivedVote> {
    std::iter::from_fn(|| net.nodes[node].protocol.poll_vote()).collect()
}

fn vote_of(node: usize, vote: &[u8]) -> ReceivedVote {
    ReceivedVote {
        from: key(node).public(),
        topic: TOPIC,
        is_to_all: false,
        bytes: vote.to_vec().into(),
    }
}

fn to_all(vote: ReceivedVote) -> ReceivedVote {
    ReceivedVote { is_to_all: true, ..vote }
}

fn is_vote(sent: &Sent) -> bool {
    matches!(message(&sent.body), Some(Message::Vote(..)))
}

/// Sends a vote from node 1 to node 0, which must get it. Returns each datagram that carried it.
fn recorded_vote(net: &mut Net, vote: &[u8]) -> Vec<Body> {
    net.record();
    send(net, 1, Some(0), vote).unwrap();
    net.run(100);
    assert_eq!(received(net, 0), [vote_of(1, vote)]);
    net.recorded().into_iter().filter(is_vote).map(|sent| sent.body).collect()
}

fn running(file: ValidatorFile) -> Net {
    let mut net = Net::new(file);
    net.run(3000);
    net
}

#[test]
fn a_vote_reaches_one_member_or_all_the_others_on_either_schedule() {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        let mut net = running(ValidatorFile { schedule, ..file([1, 1, 1, 0]) });
        let longest = bytes(MAX_VOTE_BYTES, 1);
        send(&mut net, 0, None, &longest).unwrap();
        net.run(100);
        send(&mut net, 3, Some(2), b"").unwrap();
        send(&mut net, 0, Some(0), b"own").unwrap();
        net.run(100);
        let (to_all, empty) = (to_all(vote_of(0, &longest)), vote_of(3, b""));
        let own = vec![vote_of(0, b"own")];
        let expected = [own, vec![to_all.clone()], vec![to_all.clone(), empty], vec![to_all]];
        assert_eq!([0, 1, 2, 3].map(|node| received(&mut net, node)), expected);
    }
}

// Bug 2021.
#[test]
fn after_a_vote_to_one_member_the_first_to_another_is_sent_only_once() {
    let mut net = running(file([1, 1, 1]));
    recorded_vote(&mut net, b"first");
    assert_eq!(received(&mut net, 2), []);
    net.record();
    send(&mut net, 1, Some(2), b"second").unwrap();
    net.run(100);
    assert_eq!(received(&mut net, 2), [vote_of(1, b"second")]);
    assert_eq!(net.recorded().into_iter().filter(is_vote).count(), 1);
}

#[test]
fn a_vote_is_refused_if_it_is_too_long_or_either_end_is_no_member() {
    let mut net = running(file([1, 1]));
    net.add_node();
    let stranger = Err(VoteError::NotMember(key(2).public()));
    assert_eq!(send(&mut net, 0, Some(2), b"yes"), stranger);
    assert_eq!(send(&mut net, 2, None, b"yes"), stranger);
    let too_long = bytes(MAX_VOTE_BYTES + 1, 1);
    assert_eq!(send(&mut net, 0, None, &too_long), Err(VoteError::TooLong(too_long.len())));
    net.run(100);
    assert!((0..3).all(|node| received(&mut net, node).is_empty()));
}

#[test]
fn a_vote_that_is_altered_or_passed_to_another_member_is_not_delivered() {
    let mut net = running(file([1, 1, 1]));
    recorded_vote(&mut net, b"first");
    net.nodes[1].linked = false;
    net.record();
    send(&mut net, 1, Some(0), b"yes").unwrap();
    let body = net.recorded().into_iter().find(is_vote).unwrap().body;
    let datagram = net.authenticator(1).seal(ValidatorIndex(0), body).to_bytes();
    let mut deliver = |node, datagram: &[u8]| {
        net.with(node, |protocol, now| protocol.receive_datagrams(now, &[datagram]));
        received(&mut net, node)
    };
    for at in 0..datagram.len() {
        let mut altered = datagram.clone();
        altered[at] ^= 1;
        assert_eq!(deliver(0, &altered), []);
    }
    assert_eq!([deliver(1, &datagram), deliver(2, &datagram)], [[], []]);
    assert_eq!(deliver(0, &datagram), [vote_of(1, b"yes")]);
}

#[test]
fn a_replayed_vote_is_not_delivered_again_however_much_later() {
    let mut net = running(file([1, 1]));
    let tape = [recorded_vote(&mut net, b"one"), recorded_vote(&mut net, b"two")].concat();
    for _ in 0..150 {
        tape.iter().for_each(|body| net.inject(1, 0, body.clone()));
        net.run(500);
    }
    assert_eq!(received(&mut net, 0), []);
    recorded_vote(&mut net, b"one");
}

#[test]
fn a_restarted_node_gets_new_votes_after_one_round_trip_and_none_that_its_last_process_had() {
    let mut net = running(file([1, 1]));
    let tape = [recorded_vote(&mut net, b"one"), recorded_vote(&mut net, b"two")].concat();
    net.restart(0, Disk::default());
    // Each copy draws a `Clock`, from which the sender learns the new process's time.
    tape.iter().for_each(|body| net.inject(1, 0, body.clone()));
    net.run(100);
    assert_eq!(received(&mut net, 0), []);
    recorded_vote(&mut net, b"three");

    net.restart(0, Disk::default());
    net.run(30);
    // The sender cannot tell the `Clock` that this draws from one that a replay has drawn.
    send(&mut net, 1, Some(0), b"for the last process").unwrap();
    net.run(100);
    recorded_vote(&mut net, b"four");
    net.restart(1, Disk::default());
    recorded_vote(&mut net, b"five");
}

#[test]
fn a_sender_that_has_spent_its_share_for_one_member_can_still_reach_the_others() {
    let mut net = running(file([1, 1, 1]));
    let sent = (0..10_000).take_while(|_| send(&mut net, 0, Some(1), b"answer").is_ok()).count();
    assert_eq!(sent, 1001, "a quarter of a second at 4,000 a second, and one more");
    let Err(VoteError::OverShare(wait)) = send(&mut net, 0, Some(1), b"answer") else { panic!() };
    send(&mut net, 0, Some(2), b"answer").unwrap();
    send(&mut net, 0, None, b"yes").unwrap();
    net.run_until(net.now + wait);
    send(&mut net, 0, Some(1), b"answer").unwrap();
    net.run(100);
    assert_eq!(received(&mut net, 2).len(), 2);
}

#[test]
fn a_receiver_takes_every_vote_of_a_sender_that_uses_both_its_shares_in_full() {
    let mut net = running(with_links(4, 20));
    recorded_vote(&mut net, b"first");
    let mut sent = 0;
    for _ in 0..50 {
        for to in [None, Some(0)] {
            sent += (0..).take_while(|_| send(&mut net, 1, to, &[0; 1000]).is_ok()).count();
        }
        net.run(100);
    }
    net.run(500);
    assert!(sent > 1500, "{sent}");
    assert_eq!(received(&mut net, 0).len(), sent);
}

#[test]
fn a_member_that_floods_is_held_to_its_shares_and_costs_no_other_a_vote() {
    let mut net = running(file([1, 1, 1]));
    let last = recorded_vote(&mut net, b"first").pop().unwrap();
    let Some(Message::Vote(mut nonce, process, vote)) = message(&last) else { panic!() };
    for _ in 0..20_000 {
        nonce.0 += 1;
        net.inject(1, 0, Message::Vote(nonce, process, vote.clone()).encode());
    }
    assert_eq!(received(&mut net, 0).len(), 8001, "a second of two shares, and one more");
    assert_eq!(net.nodes[0].count(Counter::PacketOverBudget), 20_000 - 8001);
    send(&mut net, 2, Some(0), b"yes").unwrap();
    net.run(100);
    assert_eq!(received(&mut net, 0), [vote_of(2, b"yes")]);
}

#[test]
fn votes_pass_the_shreds_that_wait_for_a_full_link_and_are_paced_to_it() {
    let mut net = running(with_links(30, 100));
    send(&mut net, 0, None, b"first").unwrap();
    let block = net.publish(5, None, &bytes(2_000_000, 1));
    net.run(50);
    net.record();
    let asked_at = net.now;
    (0..4).for_each(|_| send(&mut net, 0, None, &[0; 1171]).unwrap());
    net.run(100);
    let own = net.recorded().into_iter().filter(|sent| sent.from == 0);
    let (votes, others): (Vec<_>, Vec<_>) = own.partition(is_vote);
    // Each of the 116 datagrams takes 100 µs of the link.
    let took = votes.last().unwrap().at - asked_at;
    assert!(votes.len() == 116 && (ms(9)..ms(13)).contains(&took), "{} in {took:?}", votes.len());
    let shreds = Vec::from_iter(others.iter().filter(|sent| message(&sent.body).is_none()));
    assert!(shreds.len() > 100 && shreds[0].at >= asked_at + took);
    net.run(3000);
    assert!(net.nodes.iter().all(|node| node.completed(block).is_some()));
}

#[test]
fn a_sender_of_more_votes_than_it_remembers_still_learns_a_restarted_members_clock() {
    let mut net = running(file([1; 13]));
    net.distance = |_, _| 150;
    // Only votes and their answers pass, so that no probe teaches the clock.
    net.meddler = Box::new(|from, to, body| {
        let is_needed = matches!(message(&body), Some(Message::Vote(..) | Message::Clock(..)));
        (is_needed || from.max(to) > 1).then_some(body)
    });
    net.run(400);
    net.restart(1, Disk::default());
    for _ in 0..60 {
        (0..40).for_each(|_| send(&mut net, 0, None, b"yes").unwrap());
        net.run(10);
    }
    assert!(received(&mut net, 1).len() > 400);
}

fn encoded(body: &Body) -> &[u8] {
    let Body::Message(bytes) = body else { panic!("it is no message") };
    bytes
}

#[test]
fn no_two_votes_are_sealed_alike_even_if_their_sender_restarts_with_its_clock_set_back() {
    const SECRET: [u8; 32] = [0; 32];
    let mut streams = std::collections::BTreeSet::new();
    let mut numbers = std::collections::BTreeSet::new();
    for seed in 0..3 {
        // Each net has the same keys and the same times, and its nodes have been started at another.
        let mut net = Net::new(file([1, 1, 1]));
        net.run(1 + seed);
        (0..3).for_each(|node| net.restart(node, Disk::default()));
        net.run(3000 - seed);
        net.record();
        for from in [0, 0, 1, 2] {
            send(&mut net, from, None, &SECRET).unwrap();
        }
        for sent in net.recorded().into_iter().filter(is_vote) {
            let (head, sealed) = encoded(&sent.body).split_at(1 + 4 * 8);
            numbers.insert(head[1 + 3 * 8..].to_vec());
            assert!(streams.insert(sealed[5..][..SECRET.len()].to_vec()));
        }
    }
    assert!(streams.len() == 3 * 8 && !streams.contains(&SECRET[..]));
    assert!(numbers.len() <= 8, "the cipher's nonces did repeat, under other keys");
}

#[test]
fn a_vote_that_its_sender_has_not_sealed_for_this_receiver_is_dropped() {
    let mut net = running(file([1, 1, 1]));
    let Some(Message::Vote(mut nonce, process, _)) =
        message(&recorded_vote(&mut net, b"first").pop().unwrap())
    else {
        panic!()
    };
    for (from, to) in [(0, 1), (1, 2)] {
        net.record();
        send(&mut net, from, Some(to), b"yes").unwrap();
        let Some(Message::Vote(.., vote)) = message(&net.recorded()[0].body) else { panic!() };
        nonce.0 += 1;
        net.inject(1, 0, Message::Vote(nonce, process, vote).encode());
    }
    assert_eq!((received(&mut net, 0), net.nodes[0].count(Counter::PacketMalformed)), (vec![], 2));
}

#[test]
fn the_longest_votes_bear_loss_at_any_mtu_and_come_once() {
    for mtu in [1280, 1500, 9000] {
        let mut net = running(file([1, 1]));
        (0..2).for_each(|node| net.set_mtu(node, mtu));
        recorded_vote(&mut net, b"first");
        net.loss = 0.15;
        let votes = Vec::from_iter((0..500).map(|seed| bytes(MAX_VOTE_BYTES, seed)));
        for vote in &votes {
            send(&mut net, 1, Some(0), vote).unwrap();
            net.run(20);
        }
        net.run(100);
        let got = received(&mut net, 0);
        let mut sent = votes.iter();
        assert!(
            got.iter().all(|vote| sent.any(|it| *it == vote.bytes)),
            "each comes once, unaltered"
        );
        assert!(got.len() >= 485, "{} at an MTU of {mtu}", got.len());
    }
}

#[test]
fn a_receiver_takes_a_longest_vote_of_each_share_at_once_however_slow_the_link() {
    let mut net = running(with_links(30, 2));
    recorded_vote(&mut net, b"first");
    for to in [Some(0), None] {
        send(&mut net, 1, to, &[0; MAX_VOTE_BYTES]).unwrap();
    }
    net.run(8000);
    assert_eq!(received(&mut net, 0).len(), 2);
}

#[test]
fn long_votes_leave_half_of_the_link_to_blocks_and_short_votes_pass_them() {
    let mut net = running(with_links(100, 100));
    send(&mut net, 0, None, b"first").unwrap();
    net.publish(5, None, &bytes(2_000_000, 1));
    net.run(50);
    net.record();
    let asked_at = net.now;
    send(&mut net, 0, None, &[0; MAX_VOTE_BYTES]).unwrap();
    net.run(20);
    send(&mut net, 0, Some(1), b"yes").unwrap();
    net.run(180);
    let own = Vec::from_iter(net.recorded().into_iter().filter(|sent| sent.from == 0));
    let short = own.iter().find(|sent| is_vote(sent)).unwrap();
    assert!(short.at - asked_at < ms(25));
    let bytes = |of_votes| {
        let picked = own.iter().filter(|sent| sent.body.is_vote() == of_votes);
        picked.map(|sent| sent.body.wire_len()).sum::<usize>()
    };
    // The link carries 2.5 MB in that time.
    assert!(
        bytes(true) > 1_000_000 && bytes(false) > 800_000,
        "{} and {}",
        bytes(true),
        bytes(false)
    );
}

/// Gives `node` the votes and clocks that were recorded for it, while its monotonic clock shows `time`. Returns them.
fn hear_at(net: &mut Net, node: usize, time: Time) -> Vec<Body> {
    let is_for_node = |sent: &Sent| {
        sent.to == node
            && (is_vote(sent) || matches!(message(&sent.body), Some(Message::Clock(..))))
    };
    let tape = Vec::from_iter(net.recorded().into_iter().filter(is_for_node).map(|it| it.body));
    net.record();
    for body in &tape {
        let packet = net.authenticator(1 - node).seal(ValidatorIndex(node as u32), body.clone());
        net.with(node, |protocol, _| protocol.receive_datagrams(time, &[&packet.to_bytes()]));
    }
    net.run(100);
    tape
}

/// Stops `node` and its monotonic clock for so many seconds, and returns what that clock shows.
fn suspend(net: &mut Net, node: usize, seconds: u64) -> Time {
    let stopped_at = net.now;
    net.nodes[node].paused = true;
    net.run(seconds * 1000);
    net.record();
    stopped_at
}

// Bug 426.
#[test]
fn a_vote_to_a_machine_that_was_suspended_is_not_delivered_twice() {
    for seconds in [5, 20, 30, 40, 300] {
        let mut net = running(file([1, 1]));
        recorded_vote(&mut net, b"before");
        let woke_at = suspend(&mut net, 0, seconds);
        let mut tape = Vec::new();
        for (vote, after) in [(b"one", 0), (b"two", 200)] {
            send(&mut net, 1, Some(0), vote).unwrap();
            tape.extend(hear_at(&mut net, 0, woke_at + ms(after)));
            tape.extend(hear_at(&mut net, 0, woke_at + ms(after + 100)));
        }
        // The receiver's clock now reaches the time that the first try bore.
        tape.into_iter().for_each(|body| net.inject(1, 0, body));
        let (mut got, both) = (received(&mut net, 0), [vote_of(1, b"one"), vote_of(1, b"two")]);
        got.sort_by_key(|vote| vote.bytes.clone());
        assert!(got == both || got == both[1..], "after {seconds} s: {got:?}");
    }
}

// Bug 447.
#[test]
fn a_vote_from_a_machine_that_is_then_suspended_is_not_delivered_twice() {
    for seconds in [5, 20, 30, 40, 300] {
        let mut net = running(file([1, 1]));
        recorded_vote(&mut net, b"before");
        let tape = recorded_vote(&mut net, b"one");
        let woke_at = suspend(&mut net, 1, seconds);
        tape.into_iter().for_each(|body| net.inject(1, 0, body));
        hear_at(&mut net, 1, woke_at);
        assert_eq!(received(&mut net, 0), [], "after {seconds} s");
    }
}

#[test]
fn a_vote_is_not_delivered_twice_if_its_receiver_restarts_while_its_sender_is_suspended() {
    let mut net = running(file([1, 1]));
    recorded_vote(&mut net, b"before");
    let tape = recorded_vote(&mut net, b"one");
    let woke_at = suspend(&mut net, 1, 1);
    net.restart(0, Disk::default());
    suspend(&mut net, 1, 1);
    tape.into_iter().for_each(|body| net.inject(1, 0, body));
    hear_at(&mut net, 1, woke_at);
    assert_eq!(received(&mut net, 0), []);
}

#[test]
fn a_vote_is_not_delivered_twice_if_its_sender_is_suspended_for_months() {
    let mut net = running(ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1, 1]) });
    recorded_vote(&mut net, b"before");
    let tape = recorded_vote(&mut net, b"one");
    let woke_at = suspend(&mut net, 1, 1);
    net.now = net.now + ms(60 * 24 * 3600 * 1000);
    tape.into_iter().for_each(|body| net.inject(1, 0, body));
    hear_at(&mut net, 1, woke_at);
    assert_eq!(received(&mut net, 0), []);
}

#[test]
fn a_vote_is_not_delivered_twice_when_a_later_process_clock_comes_to_show_its_time() {
    let mut net = running(file([1, 1]));
    let old = recorded_vote(&mut net, b"one").pop().unwrap();
    net.restart(0, Disk::default());
    send(&mut net, 1, Some(0), b"for the last process").unwrap();
    net.run(100);
    let new = recorded_vote(&mut net, b"two").pop().unwrap();
    // The old vote gets the nonce that it would have had, if the two clocks had started close together.
    let Some(Message::Vote(_, process, vote)) = message(&old) else { panic!() };
    let Some(Message::Vote(mut nonce, ..)) = message(&new) else { panic!() };
    nonce.0 += 1;
    net.inject(1, 0, Message::Vote(nonce, process, vote).encode());
    assert_eq!(received(&mut net, 0), []);
}
