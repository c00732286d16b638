//! When a leader signs, and when it asks (B1, B2).

use std::collections::BTreeSet;

use kestrel_broadcast::booking::BookingFault::{Refused, Unanswered};
use kestrel_broadcast::booking::SLOTS_IN_HAND;
use kestrel_broadcast::leader::errors::PublishError::{self, NotBooked};
use kestrel_link::cluster::epoch::EpochSpec;
use kestrel_link::cluster::{BadCluster, Cluster, ValidatorFile};
use kestrel_link::io::counters::Counter;
use kestrel_link::time::ms;
use kestrel_link::wire::booking::{Booked, Reference};
use kestrel_link::wire::message::Message;
use kestrel_shred::{Lanes, Slot};

use super::{by_consensus, epoch, on_clock, started};
use crate::net::transports::{AMPLE, Net, bytes, key};

/// What comes of node 0's block while these nodes are cut off.
fn outcome_without(stakes: &[u64], cut_off: &[usize]) -> Result<(), PublishError> {
    let outcomes = [on_clock(stakes.to_vec()), by_consensus(stakes.to_vec())].map(|file| {
        let is_on_clock = file.schedule.is_clock();
        let mut net = started(file);
        cut_off.iter().for_each(|&node| net.nodes[node].linked = false);
        net.run(4000);
        if !is_on_clock {
            net.open(20);
        }
        let outcome = net.attempt(0, 20);
        assert_eq!(net.count(0, Counter::SignatureRequests), u64::from(outcome.is_ok()));
        outcome
    });
    assert_eq!(outcomes[0], outcomes[1]);
    outcomes[0].clone()
}

#[test]
fn a_block_is_signed_only_once_two_thirds_of_the_others_stake_have_booked_it() {
    let unbooked = |percent| Err(NotBooked(Slot(20), Unanswered(percent)));
    assert_eq!(outcome_without(&[1; 4], &[1]), Ok(()));
    assert_eq!(outcome_without(&[1; 4], &[1, 2]), unbooked(33));
    assert_eq!(outcome_without(&[1; 6], &[1, 2]), unbooked(60), "a majority is too few");
    assert_eq!(outcome_without(&[100, 1, 1], &[1]), unbooked(50), "its own stake does not count");
    assert_eq!(outcome_without(&[1, 7, 1, 1, 1], &[2, 3, 4]), Ok(()));
    assert_eq!(outcome_without(&[1, 4, 1, 1, 1, 1, 1, 1], &[1]), unbooked(60));
    assert_eq!(
        outcome_without(&[1, 1, 0, 0, 0], &[1]),
        unbooked(0),
        "nor do members without stake"
    );
}

#[test]
fn the_members_without_stake_keep_the_slots_of_the_only_one_with_stake() {
    assert_eq!(outcome_without(&[5, 0, 0, 0], &[3]), Ok(()));
    assert_eq!(outcome_without(&[5, 0, 0, 0], &[1, 3]), Err(NotBooked(Slot(20), Unanswered(33))));
    assert_eq!(Cluster::new(on_clock([5])).err(), Some(BadCluster::BooksAlone(key(0).public())));
}

#[test]
fn a_validator_that_does_not_book_signs_alone_and_asks_nobody() {
    let mut file = on_clock([1; 4]);
    (file.validators[0].books_slots, file.validators[1].books_slots) = (false, true);
    let mut net = Net::new(file, AMPLE);
    net.nodes[0].linked = false;
    net.run_to_slot(10);
    assert_eq!(net.attempt(0, 10), Ok(()));
    assert!(net.requests(0).is_empty());
}

#[test]
fn no_set_of_a_streamed_block_is_signed_before_the_booking() {
    let mut net = started(by_consensus([1; 4]));
    net.nodes[0].linked = false;
    net.open(1);
    net.nodes[0].core.begin_block(net.now, Slot(1), None).unwrap();
    net.nodes[0].core.append_block(net.now, Slot(1), bytes(1_000_000, 1).into()).unwrap();
    net.run(300);
    assert_eq!(net.count(0, Counter::SignatureRequests), 0);
    net.nodes[0].linked = true;
    net.run(300);
    assert!(net.count(0, Counter::SignatureRequests) > 0);
    net.nodes[0].core.finish_block(net.now, Slot(1)).unwrap();
    net.sent(0, 1);
}

#[test]
fn a_block_that_was_not_booked_shows_in_the_status_and_can_be_given_again() {
    let mut net = started(by_consensus([1; 4]));
    let status = |net: &Net| net.nodes[0].core.broadcast().booking_status(net.nodes[0].core.link());
    net.nodes[0].linked = false;
    net.open(1);
    assert!(net.attempt(0, 1).unwrap_err().to_string().contains("only 0% of the other validators"));
    assert_eq!(
        (status(&net).fault, net.count(0, Counter::BlocksNotBooked)),
        (Some(Unanswered(0)), 1)
    );
    net.nodes[0].linked = true;
    assert_eq!(net.attempt(0, 1), Ok(()));
    assert_eq!(status(&net).fault, None);
}

#[test]
fn answers_count_once_and_only_for_their_reference_and_from_the_slots_keepers() {
    let mut net = started(ValidatorFile { last_slot: Some(Slot(9)), ..by_consensus([1; 6]) });
    // Only node 0 has the epoch, so no keeper answers by itself.
    net.nodes[0].core.add_epoch(net.now, epoch(10, 19, &[1, 2, 3])).unwrap();
    net.nodes[0].core.expect_slot(net.now, Slot(10)).unwrap();
    net.run(200);
    let asked = net.requests(0)[0].reference;
    let mut answer = |from, reference| {
        let answer = Booked { reference, booked: 1, refused: 0 };
        net.say(from, 0, |nonce| Message::Booked(nonce, answer));
        net.run(200);
        net.count(0, Counter::SlotsBooked)
    };
    assert_eq!([1, 1, 4, 5].map(|from| answer(from, asked)), [0; 4]);
    assert_eq!(answer(2, Reference(!asked.0)), 0);
    assert_eq!(answer(2, asked), 1);
}

#[test]
fn each_request_has_a_new_reference() {
    let mut net = started(on_clock([1; 2]));
    net.run_to_slot(40);
    let requests = net.requests(0);
    let references = BTreeSet::from_iter(requests.iter().map(|it| it.reference.0));
    assert_eq!(references.len(), BTreeSet::from_iter(requests.iter().map(|it| &it.slots)).len());
    assert!((10..20).contains(&references.len()), "about one a second");
}

#[test]
fn on_the_clock_no_block_waits_whatever_the_slots_the_lanes_and_the_loss() {
    for (slot_ms, lanes, slots) in [(400, 1, 40), (10, 1, 400), (50, 4, 100), (5000, 1, 4)] {
        let mut file =
            ValidatorFile { slot_ms, lanes: Lanes::new(lanes).unwrap(), ..on_clock([1; 7]) };
        file.validators.iter_mut().for_each(|it| it.books_slots = true);
        if lanes > 1 {
            file.leaders.clear();
        }
        let mut net = Net::new(file, AMPLE);
        (net.loss, net.nodes[6].linked) = (0.15, false);
        let first = 1200_u64.div_ceil(slot_ms.into());
        let mut given = 0;
        for slot in first..first + slots {
            net.run_to_slot(slot * lanes);
            for place in slot * lanes..(slot + 1) * lanes {
                given += (0..6).filter(|&node| net.give(node, place, b"x").is_ok()).count() as u64;
            }
        }
        net.run(500);
        let sum = |counter| (0..6).map(|node| net.count(node, counter)).sum::<u64>();
        assert!(given >= slots);
        assert_eq!(
            [sum(Counter::SignedSets), sum(Counter::BlocksDelayedByBooking)],
            [given, 0],
            "{slot_ms}"
        );
    }
}

#[test]
fn no_block_waits_when_bookings_begin_or_all_keepers_change() {
    let mut file = ValidatorFile { last_slot: Some(Slot(14)), ..on_clock([1; 5]) };
    file.validators[0].books_slots = false;
    let mut net = started(file);
    for spec in [epoch(15, 19, &[1, 2]), epoch(20, 99, &[3, 4])] {
        let spec = EpochSpec { leaders: vec![key(0).public()], ..spec };
        net.nodes.iter_mut().for_each(|it| it.core.add_epoch(net.now, spec.clone()).unwrap());
    }
    for slot in 10..25 {
        net.run_to_slot(slot);
        assert_eq!(net.attempt(0, slot), Ok(()));
    }
    assert_eq!(net.count(0, Counter::BlocksDelayedByBooking), 0);
    assert_eq!([1, 2].map(|node| net.count(node, Counter::BookingsKept)), [5; 2]);
    assert!(net.count(3, Counter::BookingsKept) >= 5);
}

#[test]
fn under_consensus_a_block_waits_only_if_its_slot_was_neither_listed_nor_expected() {
    for (is_listed, is_expected, waits) in [(false, false, 20), (false, true, 0), (true, false, 0)]
    {
        let leaders = Vec::from_iter(is_listed.then(|| key(0).public()));
        let mut net = started(ValidatorFile { leaders, ..by_consensus([1; 4]) });
        for slot in 0..20 {
            if is_expected {
                net.nodes[0].core.expect_slot(net.now, Slot(slot)).unwrap();
            }
            net.run(150);
            net.open(slot);
            assert_eq!(net.attempt(0, slot), Ok(()));
        }
        assert_eq!(net.count(0, Counter::BlocksDelayedByBooking), waits);
        assert!(net.count(0, Counter::SlotsBooked) <= 24);
    }
}

#[test]
fn a_slot_is_expected_only_with_an_epoch_a_floor_and_room() {
    let mut net = started(ValidatorFile { last_slot: Some(Slot(999)), ..by_consensus([1; 2]) });
    let mut expect = |slot| net.nodes[0].core.expect_slot(net.now, Slot(slot));
    assert_eq!(expect(1000), Err(PublishError::NoEpoch(Slot(1000))));
    (0..SLOTS_IN_HAND as u64).for_each(|slot| expect(slot).unwrap());
    assert_eq!([expect(5), expect(500)], [Ok(()), Err(PublishError::TooManyExpected)]);
    assert_eq!(net.boot(0).core.expect_slot(net.now, Slot(1)), Err(PublishError::NoSigningFloor));
}

#[test]
fn a_restarted_leader_is_refused_its_predecessors_slots_at_once_and_signs_within_three_seconds() {
    let mut net = started(on_clock([1; 4]));
    net.restart(0, 0);
    let restarted = net.now;
    for slot in 11.. {
        net.run_to_slot(slot);
        let Err(why) = net.attempt(0, slot) else { break };
        assert_eq!(why, NotBooked(Slot(slot), Refused));
        assert!(net.now < net.cluster.clock().start(Slot(slot)) + ms(10));
    }
    assert!(net.count(0, Counter::BlocksNotBooked) > 0 && net.now - restarted < ms(3000));
}

#[test]
fn a_process_without_a_floor_takes_no_slot_from_another() {
    let mut net = started(on_clock([1; 4]));
    let idle = net.boot(0);
    net.nodes.push(idle);
    net.run_to_slot(30);
    assert!(net.requests(4).is_empty());
    assert_eq!(net.attempt(0, 30), Ok(()));
}

#[test]
fn the_smallest_keepers_are_asked_only_if_the_others_fall_short() {
    let mut net = started(by_consensus([1, 30, 30, 30, 5, 5]));
    // The first exchange teaches the keepers' clocks.
    net.open(1);
    assert_eq!(net.attempt(0, 1), Ok(()));
    net.run(500);
    net.nodes[0].bookings.clear();
    net.open(2);
    assert_eq!((net.attempt(0, 2), net.requests(0).len()), (Ok(()), 3));
    net.nodes[1].linked = false;
    net.open(3);
    assert_eq!(net.attempt(0, 3), Ok(()));
}

#[test]
fn a_request_that_no_block_waits_for_is_repeated_ever_more_rarely() {
    let mut net = started(by_consensus([1; 2]));
    net.nodes[1].has_disk = false;
    net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
    net.run(60_000);
    assert!(net.count(0, Counter::BookingsAsked) < 70);
    net.restart(1, 1);
    net.open(5);
    assert_eq!(net.attempt(0, 5), Ok(()));
}

#[test]
fn a_leader_signs_within_a_second_and_a_half_of_the_end_of_a_long_partition() {
    for cut_off_s in [10, 100, 1000] {
        let mut net = started(on_clock([1; 4]));
        net.nodes[0].linked = false;
        net.run(1000 * cut_off_s);
        net.nodes[0].linked = true;
        let slot = net.cluster.clock().next_after(net.now + ms(1100)).0;
        net.run_to_slot(slot);
        assert_eq!(net.attempt(0, slot), Ok(()), "{cut_off_s}");
    }
}
