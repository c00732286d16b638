//! Which epochs a node without a ledger keeps, and whom it hears, if its lanes do not move together or its clock is wrong (D9).

use std::ops::Range;

use kestrel_link::cluster::epoch::EpochSpec;
use kestrel_link::cluster::opening::OpenError;
use kestrel_link::cluster::{Cluster, KEPT_EPOCHS, ValidatorFile};
use kestrel_link::schedule::ScheduleKind;
use kestrel_link::time::WallOffset;
use kestrel_shred::{Lanes, Slot};

use crate::net::transports::*;

fn three_nodes(lanes: u64) -> Net {
    let (schedule, lanes) = (ScheduleKind::Consensus, Lanes::new(lanes).unwrap());
    let (leaders, last_slot) = (Vec::new(), Some(Slot(0)));
    Net::new(ValidatorFile { schedule, lanes, leaders, last_slot, ..file([1; 3]) }, AMPLE)
}

fn cluster(net: &Net) -> &Cluster {
    net.nodes[0].core.link().cluster()
}

/// Gives node 0 an epoch without node 2.
fn add(net: &mut Net, first: u64, last: u64) {
    let spec = EpochSpec::new(Slot(first)..=Slot(last), vec![validator(0, 1), validator(1, 1)]);
    net.nodes[0].core.add_epoch(net.now, spec).unwrap();
}

fn open(net: &mut Net, slot: u64, lane: u64) -> Result<(), OpenError> {
    let place = Slot(slot * u64::from(net.cluster.lanes()) + lane);
    net.nodes[0].core.open_slot(net.now, place, key(lane as usize).public())
}

/// Opens these `lanes` of `slots`, each of which is an epoch.
fn advance(net: &mut Net, slots: Range<u64>, lanes: &[u64]) {
    for slot in slots {
        add(net, slot, slot);
        lanes.iter().for_each(|&lane| open(net, slot, lane).unwrap());
        net.run(10);
    }
    net.run(6000);
}

// Bug 861.
#[test]
fn a_lane_that_lags_keeps_its_epochs_until_it_has_caught_up() {
    for (slow, fast) in [(0, 1), (1, 0)] {
        let mut net = three_nodes(2);
        advance(&mut net, 1..4, &[slow, fast]);
        advance(&mut net, 4..1000, &[fast]);
        open(&mut net, 4, slow).unwrap();
        assert_eq!(cluster(&net).signer(Slot(8 + slow)), Some(&key(slow as usize).public()));
        advance(&mut net, 1000..1001, &[slow, fast]);
        assert_eq!(cluster(&net).epochs().len(), KEPT_EPOCHS + 1);
    }
}

// Bugs 835 and 861.
#[test]
fn a_dead_lane_keeps_only_so_many_epochs_and_cannot_be_opened_before_them() {
    let mut net = three_nodes(2);
    advance(&mut net, 1..4, &[0, 1]);
    advance(&mut net, 4..5000, &[0]);
    assert_eq!(cluster(&net).epochs().len(), 4096 + KEPT_EPOCHS + 1);
    let kept_from = cluster(&net).kept_from();
    assert_eq!(open(&mut net, 4, 1), Err(OpenError::Forgotten { kept_from }));
    assert_eq!((open(&mut net, 4, 0), open(&mut net, kept_from.0, 1)), (Ok(()), Ok(())));
}

// Bug 835.
#[test]
fn a_lane_that_has_no_leaders_keeps_no_epoch() {
    let mut net = three_nodes(3);
    open(&mut net, 0, 2).unwrap();
    advance(&mut net, 1..1000, &[0, 1]);
    assert_eq!(cluster(&net).epochs().len(), KEPT_EPOCHS + 1);
}

fn hears_the_leaver(net: &Net) -> bool {
    cluster(net).hears_key(&key(2).public(), net.now)
}

// Bug 821.
#[test]
fn a_leaver_is_heard_for_a_minute_however_fast_the_slots_are_and_whichever_lane_moves() {
    for (slot_ms, lane) in [(40, 0), (500, 1)] {
        let mut net = three_nodes(16);
        add(&mut net, 1, 1 << 40);
        for slot in 1..=70_000 / slot_ms {
            open(&mut net, slot, lane).unwrap();
            net.run(slot_ms);
            assert_eq!(hears_the_leaver(&net), slot * slot_ms < 60_000, "slot {slot}");
        }
    }
}

#[test]
fn a_leaver_is_heard_while_a_lane_that_lags_is_in_its_epoch() {
    let mut net = three_nodes(2);
    let longer = EpochSpec { last_slot: Slot(999), ..cluster(&net).epochs()[0].spec().clone() };
    net.nodes[0].core.add_epoch(net.now, longer).unwrap();
    add(&mut net, 1000, 2000);
    open(&mut net, 1000, 0).unwrap();
    for slot in 0..100 {
        open(&mut net, slot, 1).unwrap();
        net.run(1000);
        assert!(hears_the_leaver(&net));
    }
    net.run(60_000);
    assert!(!hears_the_leaver(&net));
}

// The limit that was bug 1283.
#[test]
fn a_leaver_is_heard_while_a_lane_is_stuck_in_its_epoch_and_for_only_a_minute_after_that() {
    let mut net = three_nodes(2);
    let longer = EpochSpec { last_slot: Slot(999), ..cluster(&net).epochs()[0].spec().clone() };
    net.nodes[0].core.add_epoch(net.now, longer).unwrap();
    add(&mut net, 1000, 2000);
    for round in 0..600 {
        open(&mut net, 1000 + round, 0).unwrap();
        open(&mut net, round, 1).unwrap();
        net.run(1000);
    }
    assert!(hears_the_leaver(&net));
    open(&mut net, 1600, 1).unwrap();
    net.run(60_000);
    assert!(!hears_the_leaver(&net));
}

// Bug 1052.
#[test]
fn a_node_that_starts_long_after_a_validator_has_left_does_not_hear_it() {
    for (first_opened, is_heard) in [(1000, true), (1016, true), (1017, false), (1 << 30, false)] {
        let mut net = three_nodes(2);
        add(&mut net, 1000, 1 << 40);
        open(&mut net, first_opened, 0).unwrap();
        open(&mut net, 1 << 30, 1).unwrap();
        net.run(1000);
        assert_eq!(hears_the_leaver(&net), is_heard, "from slot {first_opened}");
    }
}

/// Slot `slot` as an epoch that node 1 leads.
fn lone_slot(slot: u64) -> EpochSpec {
    let spec = EpochSpec::new(Slot(slot)..=Slot(slot), vec![validator(0, 1), validator(1, 1)]);
    EpochSpec { leaders: vec![key(1).public()], ..spec }
}

/// Two nodes on the clock, which hold an epoch for each slot before `end`.
fn on_the_clock(end: u64) -> Net {
    let mut net = Net::new(ValidatorFile { last_slot: Some(Slot(0)), ..file([1; 2]) }, AMPLE);
    for node in &mut net.nodes {
        (1..end).for_each(|slot| node.core.add_epoch(net.now, lone_slot(slot)).unwrap());
    }
    net
}

fn be_an_hour_fast_for_a_moment(net: &mut Net) {
    for ahead_ms in [3_600_000, 0] {
        net.nodes[0].core.set_wall_offset(net.now, WallOffset::from_ms(ahead_ms));
        net.run(2000);
    }
}

// Bug 3358.
#[test]
fn epochs_are_forgotten_as_blocks_come_and_not_by_a_fast_clock() {
    let mut net = on_the_clock(200);
    be_an_hour_fast_for_a_moment(&mut net);
    assert_eq!(cluster(&net).epochs().len(), 200);
    net.run_to_slot(100);
    net.publish(1, 100, b"block");
    net.run(2000);
    assert_eq!(cluster(&net).kept_from(), Slot(100 - KEPT_EPOCHS as u64));
}

// Bug 3358.
#[test]
fn without_blocks_only_so_many_epochs_are_kept_and_the_coming_ones_can_be_given_again() {
    let mut net = on_the_clock(4300);
    be_an_hour_fast_for_a_moment(&mut net);
    assert_eq!(cluster(&net).epochs().len(), 4096 + KEPT_EPOCHS + 1);
    (1..300).for_each(|slot| net.nodes[0].core.add_epoch(net.now, lone_slot(slot)).unwrap());
    net.run_to_slot(20);
    let block = net.publish(1, 20, b"block");
    net.run(1000);
    assert!(net.nodes[0].has_delivered(block, b"block", 1));
}
