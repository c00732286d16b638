//! Several leaders in each slot, each with a chain of its own. The numbers here are places.

use kestrel_protocol::{
    BadCluster, Body, Cluster, Event, OpenError, PublishError, Route, ScheduleKind, ValidatorFile,
};
use kestrel_shred::{BlockRef, Lane, Lanes, Slot};

use crate::net::{Net, bytes, file, id_of, key};

/// A file of `count` validators and three lanes, in which node `i` keeps lane `i`.
fn three_lanes(count: usize) -> ValidatorFile {
    let lanes = Lanes::new(3).unwrap();
    ValidatorFile { lanes, slots_per_leader: 0, leaders: Vec::new(), ..file(vec![1; count]) }
}

fn by_consensus() -> Net {
    let mut net = Net::new(ValidatorFile {
        schedule: ScheduleKind::Consensus,
        slots_per_leader: 1,
        ..three_lanes(4)
    });
    (0..4).for_each(|node| net.with(node, |protocol, _| protocol.allow_signing_from(Slot(0))));
    net
}

fn open(net: &mut Net, place: u64, leader: usize) {
    for node in 0..net.nodes.len() {
        net.with(node, |it, now| it.open_slot(now, Slot(place), key(leader).public())).unwrap();
    }
}

/// Publishes a block in each of these places, on the one before it in its lane. Returns the tips.
fn grow(
    net: &mut Net,
    mut tips: [Option<BlockRef>; 3],
    places: impl Iterator<Item = u64>,
) -> [Option<BlockRef>; 3] {
    for place in places {
        let tip = &mut tips[place as usize % 3];
        *tip = Some(net.publish(place, *tip, &bytes(3000, place)));
    }
    tips
}

#[test]
fn the_blocks_of_one_slot_all_complete_at_once_and_are_no_equivocation() {
    let mut net = Net::new(ValidatorFile { slots_per_leader: 2, ..three_lanes(6) });
    let tips = grow(&mut net, [None; 3], 0..18);
    assert_eq!(net.now, net.cluster.clock().start(Slot(5)));
    net.run(800);
    for node in &net.nodes {
        assert!(
            tips.iter()
                .flatten()
                .all(|&it| node.completed(it) == Some(false) && node.saw(&Event::Connected(it)))
        );
        assert!(node.disk.proofs.is_empty());
    }
}

#[test]
fn a_parent_in_another_lane_is_refused_by_the_leader_and_by_every_recipient() {
    let mut net = Net::new(three_lanes(4));
    let [parent, own_parent, _] = grow(&mut net, [None; 3], 0..3);
    net.run_to_slot(4);
    assert_eq!(
        net.with(1, |it, now| it.begin_block(now, Slot(4), parent)),
        Err(PublishError::BadParent)
    );
    let completed = [(4, parent), (7, own_parent)].map(|(place, parent)| {
        let sets = net.shred(place, parent, b"one shred");
        net.inject(1, 3, Body::Shred(Route::LATER_WAVE, sets[0].shred(0).into()));
        net.run(500);
        net.nodes[3].completed(id_of(&sets)).is_some()
    });
    assert_eq!(completed, [false, true]);
}

#[test]
fn the_lanes_beyond_the_validators_have_no_leader() {
    for slots_per_leader in [0, 1] {
        let cluster = Cluster::new(ValidatorFile { slots_per_leader, ..three_lanes(2) }).unwrap();
        let leaders = [3, 4, 5].map(|place| cluster.signer(Slot(place)));
        assert!(matches!(leaders, [Some(one), Some(other), None] if one != other));
        assert!(!cluster.may_lead(Slot(5), &key(0).public()));
    }
}

#[test]
fn no_key_is_given_two_lanes_of_a_slot() {
    let leader = key(0).public();
    let file = ValidatorFile { leaders: vec![leader, key(1).public(), leader], ..three_lanes(4) };
    assert_eq!(Cluster::new(file).err(), Some(BadCluster::TwoLanes(leader)));
    let mut net = by_consensus();
    open(&mut net, 4, 0);
    let refusal = net.with(1, |it, now| it.open_slot(now, Slot(5), leader));
    assert_eq!(refusal, Err(OpenError::TwoLanes { leader, lane: Lane(1) }));
    open(&mut net, 5, 1);
}

#[test]
fn opening_later_slots_in_one_lane_ends_none_in_another() {
    let mut net = by_consensus();
    open(&mut net, 0, 0);
    for slot in 0..40 {
        open(&mut net, 3 * slot + 1, 1);
        net.run(250);
    }
    let block = net.publish(0, None, &bytes(50_000, 0));
    net.run(800);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
}

#[test]
fn the_floor_counts_slots_and_not_places() {
    let mut net = Net::new(three_lanes(4));
    net.with(2, |protocol, _| protocol.allow_signing_from(Slot(2)));
    net.run_to_slot(5);
    let refusal = net.with(2, |it, now| it.begin_block(now, Slot(5), None));
    assert_eq!(refusal, Err(PublishError::BelowSigningFloor { slot: Slot(5), lowest: Slot(6) }));
    net.publish(8, None, b"the first that it may sign");
}
