//! What a node sends besides the first wave, and how often it wakes for that.

use std::collections::BTreeSet;

use kestrel_protocol::{Body, Counter, Event, Fingerprint, Message, Route, Shown, ValidatorIndex};
use kestrel_shred::{CodedSet, Slot};

use crate::net::{Net, Sent, bytes, file, id_of, ms};
use crate::traffic::{is_push, message};

/// Sixteen nodes that have settled on a small block in each slot, up to slot 20.
fn settled() -> Net {
    let mut net = Net::of(16);
    net.packs = true;
    net.chain(0..20, 2000);
    net
}

fn blind_shreds(net: &Net) -> u64 {
    net.nodes.iter().map(|node| node.count(Counter::BlindShreds)).sum()
}

#[test]
fn a_member_that_has_just_died_is_pushed_few_shreds_of_a_small_block() {
    let mut net = settled();
    let dead = (0..16).find(|&it| (20..36).all(|slot| net.cluster.leader(Slot(slot)).get() != it));
    let dead = dead.expect("some node leads none of these slots");
    net.nodes[dead].linked = false;
    net.chain(20..26, 2000);
    net.record();
    net.chain(26..36, 2000);
    let pushed = net.recorded().iter().filter(|it| it.to == dead && is_push(&it.body)).count();
    assert!((30..=100).contains(&pushed), "{pushed} shreds of ten blocks");
}

#[test]
fn a_member_whose_datagrams_still_come_is_pushed_nothing_blindly() {
    let mut net = settled();
    let is_answer = |body: &Body| matches!(message(body), Some(Message::Alive(..)));
    net.meddler = Box::new(move |from, _, body| (from != 5 || !is_answer(&body)).then_some(body));
    // Every member hears it ten times a second.
    for slot in 20..60 {
        net.run_to_slot(slot);
        net.publish(slot, None, &bytes(2000, slot));
        for _ in 0..3 {
            net.with(5, |node, now| node.send_vote(now, None, Default::default(), "x".into()))
                .unwrap();
            net.run(100);
        }
    }
    assert_eq!(blind_shreds(&net), 0);
}

#[test]
fn partners_whose_receipts_come_are_seldom_probed() {
    let mut net = settled();
    net.record();
    net.chain(20..45, 2000);
    let is_the_circles = |it| matches!(it, Message::Probe(_, probe) if probe.report_for.is_none());
    let sent = net.recorded();
    let probes = sent.iter().filter(|it| message(&it.body).is_some_and(is_the_circles)).count();
    assert!(probes < 16 * 10 * 6, "{probes} probes from 16 nodes in 10 s");
}

#[test]
fn the_timers_of_a_nearly_idle_node_wake_it_little_more_than_once_in_a_pulse() {
    let (mut net, mut wake_ups) = (settled(), BTreeSet::new());
    for slot in 20..45 {
        net.run_to_slot(slot);
        net.publish(slot, None, &bytes(2000, slot));
        for _ in 0..399 {
            let due = net.nodes[3].protocol.next_deadline();
            wake_ups.extend((due <= net.now + ms(1)).then_some(due));
            net.run(1);
        }
    }
    assert!(wake_ups.len() < 190, "{} wake-ups in 10 s", wake_ups.len());
}

#[test]
fn a_node_that_has_settled_on_its_feeders_sends_under_twenty_wishes_a_second() {
    let mut file = file([1; 24]);
    (file.protocol.fanout, file.protocol.stripes) = (8, Some(true));
    let mut net = Net::new(file);
    net.chain(0..15, 2000);
    net.record();
    net.chain(15..20, 2000);
    let is_wish = |it: &&Sent| matches!(message(&it.body), Some(Message::Wish(..)));
    let wishes = net.recorded().iter().filter(is_wish).count();
    assert!((10..20).contains(&(wishes / 24 / 2)), "{wishes} from 24 nodes in 2 s");
}

/// Four nodes that hear only what is injected, and two versions of slot 0, each of two sets.
fn apart() -> (Net, [Vec<CodedSet>; 2]) {
    let mut net = Net::new(file([1; 4]));
    net.run_to_slot(0);
    net.meddler = Box::new(|_, _, _| None);
    let versions = [1, 2].map(|seed| net.shred(0, None, &bytes(200_000, seed)));
    (net, versions)
}

fn give(net: &mut Net, node: usize, sets: &[CodedSet]) {
    for shred in sets.iter().flat_map(CodedSet::shreds) {
        net.inject(3, node, Body::Shred(Route::Push, shred.into()));
    }
}

/// Has node 1 show node 2 its block, lets only their evidence pass, and returns whether each has a proof.
fn show(net: &mut Net, sets: &[CodedSet]) -> [bool; 2] {
    net.run(200);
    let is_evidence = |body: &Body| {
        matches!(body, Body::Shred(Route::Evidence, _))
            || matches!(message(body), Some(Message::Shown(_)))
    };
    net.meddler = Box::new(move |from, to, body| {
        (from + to == 3 && from * to > 0 && is_evidence(&body)).then_some(body)
    });
    let print =
        Fingerprint::for_peer(net.authenticator(1), ValidatorIndex(2))(id_of(sets).id.into());
    net.record();
    net.inject(1, 2, Message::Shown(Shown::Fingerprints(vec![(Slot(0), print)])).encode());
    net.run(100);
    [1, 2].map(|node| net.nodes[node].when(|it| matches!(it, Event::Equivocation(_))).is_some())
}

#[test]
fn a_fingerprint_convicts_a_leader_whose_other_version_the_peer_has_whole_or_in_part() {
    for held in [0..2, 0..1, 1..2] {
        let (mut net, [one, other]) = apart();
        give(&mut net, 1, &one);
        give(&mut net, 2, &other[held.clone()]);
        assert_eq!(show(&mut net, &one), [true; 2], "with the sets {held:?}");
    }
}

#[test]
fn a_fingerprint_of_a_block_that_the_peer_has_draws_nothing() {
    let (mut net, [one, _]) = apart();
    [1, 2].into_iter().for_each(|node| give(&mut net, node, &one));
    assert_eq!(show(&mut net, &one), [false; 2]);
    let is_ask = |it| matches!(it, Message::Shown(Shown::AskHeaders(_) | Shown::AskShreds(_)));
    assert!(!net.recorded().iter().any(|it| message(&it.body).is_some_and(is_ask)));
}

#[test]
fn a_peer_that_keeps_asking_for_headers_is_answered_within_its_budget() {
    let (mut net, [one, _]) = apart();
    give(&mut net, 1, &one);
    net.run(200);
    net.meddler = Box::new(|_, _, body| Some(body));
    net.record();
    for _ in 0..1000 {
        net.inject(2, 1, Message::Shown(Shown::AskHeaders(vec![Slot(0), Slot(9)])).encode());
    }
    let answer = Some(Message::Shown(Shown::Headers(vec![*one[1].header()])));
    let answers = net.recorded().iter().filter(|it| message(&it.body) == answer).count();
    assert!((90..=101).contains(&answers), "{answers}");
}
