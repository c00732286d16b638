//! Finding out which places have no block, when there are many places (T2).

use kestrel_protocol::{Body, Counter, Message, Route, ScheduleKind, ValidatorFile};
use kestrel_shred::{Lanes, Slot};

use crate::followers::{allow, follower};
use crate::net::*;
use crate::traffic::shred_in;

const ASKER: usize = 7;

/// Node `i` leads lane `i`, and there are 32 places in 400 ms.
fn four_quick_lanes() -> Net {
    let (lanes, leaders) = (Lanes::new(4).unwrap(), Vec::new());
    Net::new(ValidatorFile { lanes, slot_ms: 50, slots_per_leader: 0, leaders, ..file([1; 8]) })
}

#[test]
fn empty_places_cost_less_than_one_request_each() {
    let (mut net, mut tip) = (four_quick_lanes(), None);
    for slot in 0..200 {
        tip = Some(net.publish(4 * slot, tip, b"only one lane of four has blocks"));
    }
    let requests = net.nodes[ASKER].count(Counter::RepairRequests);
    assert!(requests < 3 * 200, "{requests} requests");
}

/// The asker then gets a block only if it asks about the block's place.
fn hide_blocks(net: &mut Net) {
    net.meddler = Box::new(|_, to, body| match &body {
        Body::Shred(Route::Repair, _) => Some(body),
        Body::Message(bytes) => match Message::parse(bytes) {
            Ok(Message::Tip(..) | Message::Shown(_)) => None,
            _ => Some(body),
        },
        _ => (to != ASKER || shred_in(&body).is_none()).then_some(body),
    });
}

#[test]
fn blocks_that_nothing_names_are_found_among_the_empty_places_within_three_seconds() {
    let mut net = four_quick_lanes();
    hide_blocks(&mut net);
    let blocks = [64, 77, 95].map(|place| (net.publish(place, None, &bytes(9000, place)), net.now));
    for (block, sent_at) in blocks {
        net.run_until(sent_at + ms(3000));
        assert_eq!(net.nodes[ASKER].completed(block), Some(true), "{block}");
    }
}

fn eight_lanes(schedule: ScheduleKind) -> Net {
    let (lanes, slots_per_leader) = (Lanes::new(8).unwrap(), u64::from(!schedule.is_clock()));
    let file = ValidatorFile { lanes, schedule, slots_per_leader, leaders: vec![], ..file([1; 8]) };
    let mut net = Net::new(file);
    (0..8).for_each(|node| net.with(node, |it, _| it.allow_signing_from(Slot(0))));
    net
}

fn open(net: &mut Net, places: std::ops::Range<u64>) {
    for (place, node) in places.flat_map(|place| (0..8).map(move |node| (place, node))) {
        let leader = key(place as usize % 8).public();
        net.with(node, |it, now| it.open_slot(now, Slot(place), leader)).unwrap();
    }
}

/// It takes six refusals to show that a place is empty, so seven empty lanes would take 42 requests singly.
#[test]
fn the_empty_lanes_of_a_slot_share_their_requests_at_a_follower_and_under_consensus() {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        let (mut net, mut tip) = (eight_lanes(schedule), None);
        allow(&mut net, 1, &[], 1);
        let asker = if schedule.is_clock() { follower(&mut net, &[1]) } else { ASKER };
        for slot in 0..50 {
            if !schedule.is_clock() {
                net.run(400);
                open(&mut net, 8 * slot..8 * slot + 8);
            }
            tip = Some(net.publish(8 * slot, tip, b"only one lane of eight has blocks"));
        }
        let requests = net.nodes[asker].count(Counter::RepairRequests);
        assert!(requests < 14 * 50, "{requests} requests, {schedule:?}");
    }
}

#[test]
fn a_lane_that_is_opened_after_the_others_were_found_empty_is_still_asked_about() {
    let mut net = eight_lanes(ScheduleKind::Consensus);
    open(&mut net, 0..3);
    open(&mut net, 4..8);
    net.publish(0, None, b"the cluster is not idle");
    net.run(1500);
    hide_blocks(&mut net);
    open(&mut net, 3..4);
    let block = net.publish(3, None, &bytes(9000, 3));
    net.run(1700);
    assert_eq!(net.nodes[ASKER].completed(block), Some(true));
}

// Bug 2024.
#[test]
fn repair_looks_at_no_lane_without_a_leader_and_at_nothing_below_a_root() {
    let (lanes, leaders) = (Lanes::new(256).unwrap(), Vec::new());
    let file = ValidatorFile { lanes, slot_ms: 10, slots_per_leader: 0, leaders, ..file([1; 3]) };
    let cluster = kestrel_protocol::Cluster::new(file).unwrap();
    let (now, looks) = (cluster.clock().start(Slot(1000)), std::cell::Cell::new(0));
    // Lane 2 has no root, and so is open for as long as its slots are live.
    let is_final = |place: Slot| {
        looks.set(looks.get() + 1);
        lanes.lane_of(place).0 != 2 && lanes.slot_of(place) <= Slot(995)
    };
    let open = cluster.open_places(now, is_final);
    assert_eq!(looks.get(), open.len() + 3);
    let mut live = cluster.schedule().live_slots(now);
    assert!(live.len() > 100_000);
    live.retain(|&it| cluster.signer(it).is_some() && !is_final(it));
    assert_eq!(open, live);
}
