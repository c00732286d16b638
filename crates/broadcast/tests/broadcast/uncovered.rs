//! Members and blocks for which few others can cover: lopsided stakes, a pause, a takeover, and an epoch's end.

use kestrel_protocol::{Body, Counter, EpochSpec, NodeKeys, ValidatorFile};
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::net::{Net, bytes, ending, file, key, onward, validator};
use crate::traffic::{is_push, shred_in};

/// A cluster with no repair to hide behind.
fn without_repair(mut file: ValidatorFile) -> Net {
    file.protocol.repair = false;
    Net::new(file)
}

/// The richest member keeps lane 0.
fn two_lanes(file: ValidatorFile) -> ValidatorFile {
    let lanes = Lanes::new(2).unwrap();
    ValidatorFile { lanes, slots_per_leader: 0, leaders: Vec::new(), ..file }
}

/// From now on, `node` gets shreds only from its partners.
fn leave_to_partners(net: &mut Net, node: usize) {
    let is_wave = |body: &Body| shred_in(body).is_some() && !is_push(body);
    net.meddler = Box::new(move |_, to, body| (to != node || !is_wave(&body)).then_some(body));
}

#[track_caller]
fn assert_on_time(net: &mut Net, block: BlockRef) {
    net.run(1000);
    assert_eq!(net.linked().position(|node| node.completed(block) != Some(false)), None);
}

#[test]
fn a_leader_serves_everyone_if_the_only_other_member_with_stake_is_dead() {
    let file = file([1000, 1].into_iter().chain([0; 8]));
    for file in [file.clone(), two_lanes(file)] {
        let mut net = without_repair(file);
        net.publish(0, None, &bytes(1_000_000, 0));
        net.run(400);
        net.nodes[1].linked = false;
        for place in [6, 12, 18] {
            let block = net.publish(place, None, &bytes(1_000_000, place));
            assert_on_time(&mut net, block);
        }
    }
}

#[test]
fn laps_make_up_for_a_dead_head_that_had_most_of_the_duty() {
    let mut file = two_lanes(file([1000, 100].into_iter().chain([10; 8])));
    for (node, validator) in file.validators.iter_mut().enumerate() {
        validator.link_mbit = if node < 2 { 10_000 } else { 100 };
    }
    let mut net = without_repair(file);
    net.distance = |_, _| 1;
    (0..5).for_each(|slot| _ = net.publish(2 * slot, None, &bytes(1_000_000, slot)));
    net.run_to_slot(10);
    net.nodes[1].linked = false;
    let block = net.publish(10, None, &bytes(1_000_000, 5));
    assert_on_time(&mut net, block);
}

#[test]
fn heads_relay_all_of_a_leader_that_has_nearly_all_the_stake() {
    let mut file = two_lanes(file([1000, 1, 1, 1]));
    (file.max_block_bytes, file.protocol.direct) = (1_000_000, false);
    let mut net = without_repair(file);
    let block = net.publish(0, None, &bytes(500_000, 0));
    assert_on_time(&mut net, block);
    assert!(net.nodes.iter().all(|node| node.count(Counter::ErrandsRefused) == 0));
}

#[test]
fn a_spare_that_has_taken_over_has_partners() {
    let mut net = without_repair(file([1; 10]));
    let keys = |of| NodeKeys { key: key(of).public(), transport_key: key(of) };
    net.with(9, |it, now| it.change_keys(now, keys(100)));
    net.run(1000);
    net.with(9, |it, now| it.change_keys(now, keys(9)));
    leave_to_partners(&mut net, 9);
    let block = net.publish(5, None, &bytes(100_000, 0));
    assert_on_time(&mut net, block);
}

#[test]
fn a_validator_that_leaves_has_partners_for_its_last_block() {
    let mut net = without_repair(ending(7, file([1; 10])));
    let validators = Vec::from_iter((0..9).map(|node| validator(node, 1)));
    let spec = EpochSpec::new(onward(8), validators);
    for node in 0..10 {
        net.with(node, |it, now| it.add_epoch(now, spec.clone())).unwrap();
    }
    leave_to_partners(&mut net, 9);
    net.run_to_slot(8);
    net.run(150);
    let block = net.publish(7, None, &bytes(10_000, 0));
    assert_eq!(block.slot, Slot(7));
    assert_on_time(&mut net, block);
}

#[test]
fn a_member_without_stake_is_pushed_the_first_block_after_a_pause() {
    let mut net = without_repair(file([1, 1, 1, 1, 0, 0, 0, 0]));
    net.publish(0, None, &bytes(200, 0));
    net.run(1000);
    leave_to_partners(&mut net, 7);
    for slot in [90, 180, 270] {
        let block = net.publish(slot, None, &bytes(200, slot));
        assert_on_time(&mut net, block);
    }
}

#[test]
fn a_tiny_last_set_costs_a_silent_member_none_of_its_blind_pushes() {
    let pushed = |len| {
        let mut net = without_repair(file([1; 30]));
        net.publish(0, None, &bytes(200, 0));
        net.meddler = Box::new(|from, _, body| (from != 29).then_some(body));
        (30..40).for_each(|slot| _ = net.publish(slot, None, &bytes(len, slot)));
        net.run(1000);
        net.nodes.iter().map(|node| node.count(Counter::BlindShreds)).sum::<u64>()
    };
    let sets = 4 * Net::of(2).cluster.settings().coding.set_bytes();
    let (even, with_tail) = (pushed(sets - 2000), pushed(sets + 100));
    assert!(even > 0 && 100 * with_tail >= 97 * even, "{with_tail} against {even}");
}
