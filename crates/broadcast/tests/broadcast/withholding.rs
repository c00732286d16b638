//! Relays that answer every probe and send nothing on, and validators that lie about their relays.

use std::ops::Range;

use kestrel_protocol::{Bitmap, Body, Counter, Message, Report};
use kestrel_shred::BlockRef;

use crate::net::misdeeds::{unaided, withhold};
use crate::net::{Net, bytes};
use crate::traffic::{assignment, first_wave_map, message, rank, wave_shred};

const NODES: usize = 40;

/// Has the `liars` report that the `accused` have failed them, on top of the present meddling.
fn accuse(net: &mut Net, liars: Range<usize>, accused: Range<usize>) {
    let suspects = Bitmap::from_iter(accused.map(|node| rank(net, node)));
    let mut meddler = std::mem::replace(&mut net.meddler, Box::new(|_, _, _| None));
    net.meddler = Box::new(move |from, to, body: Body| match message(&body) {
        Some(Message::Alive(nonce, challenge, Some(report), _)) if liars.contains(&from) => {
            let report = Report { suspects: suspects.clone(), ..report };
            Some(Message::Alive(nonce, challenge, Some(report), Default::default()).encode())
        }
        _ => meddler(from, to, body),
    });
}

fn publish(net: &mut Net, slots: Range<u64>, len: usize) -> Vec<BlockRef> {
    slots.map(|slot| net.publish(slot, None, &bytes(len, slot))).collect()
}

/// The nodes, other than the leader, that may not relay in the first wave of the coming `slot`.
fn without_duty(net: &mut Net, slot: u64) -> Vec<usize> {
    let map = first_wave_map(net, slot);
    let has_duty = |node| assignment(net, &map, node).may_relay();
    assert!((1..NODES).all(|node| has_duty(node) || !assignment(net, &map, node).may_be_head()));
    (1..NODES).filter(|&node| !has_duty(node)).collect()
}

#[test]
fn withholders_are_voted_out_within_three_seconds_and_nobody_misses_a_block_meanwhile() {
    for withholders in [1..2, 1..5, 1..13] {
        let mut net = unaided([1; NODES]);
        publish(&mut net, 0..5, 500_000);
        withhold(&mut net, withholders.clone());
        let blocks = publish(&mut net, 5..12, 500_000);
        assert_eq!(without_duty(&mut net, 12), Vec::from_iter(withholders));
        net.run(600);
        assert!(blocks.iter().all(|&it| net.nodes.iter().all(|node| node.completed(it).is_some())));
    }
}

#[test]
fn a_relay_that_was_voted_out_gets_every_block_and_is_let_back_within_a_minute() {
    let mut net = unaided([1; NODES]);
    withhold(&mut net, 1..5);
    publish(&mut net, 0..7, 500_000);
    assert_eq!(without_duty(&mut net, 7), [1, 2, 3, 4]);
    withhold(&mut net, 0..0);

    let mut blocks = publish(&mut net, 7..30, 20_000);
    assert_eq!(without_duty(&mut net, 30), [1, 2, 3, 4], "they are let back too soon");
    blocks.extend(publish(&mut net, 30..150, 20_000));
    assert_eq!(without_duty(&mut net, 150), [0; 0]);
    for node in &net.nodes[1..5] {
        assert!(blocks.iter().all(|&block| node.first_wave_sufficed(block)));
    }
}

#[test]
fn random_loss_gets_no_relay_voted_out() {
    let mut net = unaided([1; NODES]);
    net.loss = 0.15;
    publish(&mut net, 0..15, 500_000);
    assert_eq!(net.nodes[0].count(Counter::RelaysDemoted), 0);
}

#[test]
fn it_takes_two_fifths_of_the_stake_to_vote_a_relay_out_however_many_keys_hold_it() {
    // The liars, the stake of each when an honest node has 1,000, and whether they prevail.
    for (liars, stake, prevail) in [
        (25..40, 1000, false),   // Just under two fifths of the keys and of the stake.
        (10..40, 1, false),      // Three quarters of the keys, and no real stake.
        (10..40, 190, false),    // Three quarters of the keys, and just too little stake.
        (38..40, 12_000, false), // Two keys with just too little stake.
        (23..40, 1000, true),
        (10..40, 240, true),
        (38..40, 13_500, true),
    ] {
        let mut net = unaided((0..NODES).map(|n| if liars.contains(&n) { stake } else { 1000 }));
        accuse(&mut net, liars.clone(), 1..4);
        let demoted = if prevail { vec![1, 2, 3] } else { vec![] };
        assert_eq!(without_duty(&mut net, 3), demoted, "{liars:?} with {stake} each");
    }
}

/// Nodes 28 to 39 are a city of their own, in which eight liars accuse the four honest relays.
/// Publishes twelve blocks while some of the liars withhold.
fn captured_city(withholders: Range<usize>) -> (Net, Vec<BlockRef>) {
    let mut net = unaided([1; NODES]);
    net.distance = |a, b| if (a < 28) == (b < 28) { 3 } else { 50 };
    withhold(&mut net, withholders);
    accuse(&mut net, 32..40, 28..32);
    let blocks = publish(&mut net, 0..12, 500_000);
    net.run(600);
    (net, blocks)
}

fn all_honest_nodes_complete(net: &Net, blocks: &[BlockRef]) -> bool {
    net.nodes[..32].iter().all(|node| blocks.iter().all(|&it| node.completed(it) == Some(false)))
}

#[test]
fn liars_who_accuse_every_honest_relay_of_their_city_and_withhold_starve_nobody() {
    let (net, blocks) = captured_city(32..36);
    assert!(all_honest_nodes_complete(&net, &blocks));
}

#[test]
fn a_city_whose_relays_mostly_withhold_is_soon_served_by_the_first_wave_again() {
    let (net, blocks) = captured_city(32..40);
    assert!(all_honest_nodes_complete(&net, &blocks));
    for node in &net.nodes[..32] {
        assert!(blocks[8..].iter().all(|&block| node.first_wave_sufficed(block)));
    }
}

#[test]
fn a_relay_is_suspected_for_three_bad_slots_only_if_they_are_close_together() {
    for (bad, is_suspected) in [(&[3, 4, 5][..], true), (&[3, 4], false), (&[3, 4, 40], false)] {
        let mut net = unaided([1; NODES]);
        withhold(&mut net, 1..2);
        // The other blocks are too small to show anything of any relay.
        for slot in 0..bad[bad.len() - 1] + 4 {
            let len = if bad.contains(&slot) { 1_000_000 } else { 10 };
            publish(&mut net, slot..slot + 1, len);
        }
        let suspicions = net.nodes.iter().map(|node| node.count(Counter::RelaysSuspected));
        assert_eq!(suspicions.sum::<u64>() > 0, is_suspected, "slots {bad:?}");
    }
}

// Bug 737.
#[test]
#[should_panic(expected = "they keep their duty")]
fn relays_that_send_only_when_their_shreds_are_of_no_more_use_are_voted_out() {
    const LATE: Range<usize> = 1..5;
    let mut net = unaided([1; NODES]);
    publish(&mut net, 0..5, 500_000);
    withhold(&mut net, LATE);
    for slot in 5..12 {
        net.run_to_slot(slot);
        net.record();
        let block = net.publish(slot, None, &bytes(500_000, slot));
        net.run(300);
        assert!(net.nodes.iter().all(|node| node.completed(block).is_some()));
        for sent in net.recorded() {
            if LATE.contains(&sent.from) && wave_shred(&sent.body).is_some() {
                net.inject(sent.from, sent.to, sent.body);
            }
        }
    }
    assert_eq!(without_duty(&mut net, 14), Vec::from_iter(LATE), "they keep their duty");
}
