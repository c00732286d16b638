//! Full nodes that take another key while they run.

use kestrel_broadcast::booking::BookingFault::Refused;
use kestrel_broadcast::leader::errors::PublishError::NotBooked;
use kestrel_protocol::{Counter, Event, Term};
use kestrel_shred::Slot;

use super::on_clock;
use crate::net::{Net, key};

/// Which of the slots from 11 to 19 are refused to node 0, if `node` gives its key up and takes it again in slot 10.
fn refused_after_a_change_of_keys(node: usize) -> Vec<u64> {
    let mut net = Net::new(on_clock([1; 2]));
    net.run_to_slot(10);
    for number in [100, node] {
        net.with(node, |it, now| it.change_keys(now, key(number).into()));
    }
    let refused = Vec::from_iter((11..20).filter(|&slot| {
        net.run_to_slot(slot);
        let slot = Slot(slot);
        let given = net.with(0, |it, now| {
            it.begin_block(now, slot, None).and_then(|()| it.finish_block(now, slot))
        });
        net.run(300);
        given == Err(NotBooked(slot, Refused))
            || net.nodes[0].saw(&Event::PublishFailed(slot, NotBooked(slot, Refused)))
    }));
    assert_eq!(net.nodes[0].count(Counter::SignedSets), 9 - refused.len() as u64);
    refused
}

#[test]
fn a_keeper_that_takes_its_key_over_refuses_what_another_host_may_have_booked() {
    assert_eq!(refused_after_a_change_of_keys(1).last(), Some(&17));
}

#[test]
fn a_leader_that_changes_its_key_gives_up_its_bookings() {
    assert!(refused_after_a_change_of_keys(0).starts_with(&[11, 12]));
}

// Bug 2706. Until a request has told the keepers of the term, a host of an earlier one can win the next slots.
#[test]
fn a_host_whose_slots_were_refused_asks_at_once_when_its_term_begins() {
    let mut net = Net::new(on_clock([1; 2]));
    net.run_to_slot(10);
    for number in [100, 0] {
        net.with(0, |it, now| it.change_keys(now, key(number).into()));
    }
    net.run(100);
    let asked_in_term = |number| {
        let (before, holder) = (net.nodes[0].count(Counter::BookingsAsked), key(0).public());
        net.with(0, |it, _| {
            it.record_term(Term { number, holder, floor: Slot(0) }, holder);
            it.allow_signing_from(Slot(0));
        });
        net.run(30);
        net.nodes[0].count(Counter::BookingsAsked) - before
    };
    assert_eq!([0, 7, 7].map(asked_in_term), [0, 1, 0]);
}
