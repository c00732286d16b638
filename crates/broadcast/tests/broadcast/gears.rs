//! The first wave's two gears: what shifts a leader to the safe one, and what brings it back.

use std::collections::BTreeSet;
use std::ops::Range;

use kestrel_protocol::{Counter, Message, Report};

use crate::net::{Net, bytes, file};
use crate::traffic::{first_wave_map, first_wave_shred, message, wave_shred};

const NODES: usize = 30;
/// A block that is too small to tell anybody how well the network delivers.
const TINY: usize = 10;

/// Two cities, without repair. The leader is in the one with the even numbers.
fn two_cities(stake: impl Fn(usize) -> u64) -> Net {
    let mut file = file((0..NODES).map(stake));
    (file.protocol.fanout, file.protocol.repair) = (8, false);
    let mut net = Net::new(file);
    net.distance = |a, b| if a % 2 == b % 2 { 3 } else { 40 };
    net
}

fn publish(net: &mut Net, slots: Range<u64>, len: usize) {
    slots.for_each(|slot| _ = net.publish(slot, None, &bytes(len, slot)));
}

fn heal(net: &mut Net) {
    net.meddler = Box::new(|_, _, body| Some(body));
}

/// Whether the first wave of the coming `slot` is in the safe gear, and how many shreds of a set it sends.
fn gear(net: &mut Net, slot: u64) -> (bool, u16) {
    net.run_to_slot(slot - 1);
    let before = net.nodes[0].count(Counter::SafeFirstWaves);
    let map = first_wave_map(net, slot);
    let is_safe = net.nodes[0].count(Counter::SafeFirstWaves) > before;
    let zones = BTreeSet::from_iter(map.members.iter().filter_map(|member| member.zone()));
    let every_relay_is_a_head = map.members.iter().all(|it| it.may_relay() == it.may_be_head());
    assert_eq!(
        [zones.len() == 1, every_relay_is_a_head, map.shape.shreds_per_set == 256],
        [is_safe; 3]
    );
    (is_safe, map.shape.shreds_per_set)
}

fn complain(net: &mut Net, complainers: Range<usize>) {
    net.meddler = Box::new(move |from, _, body| match message(&body) {
        Some(Message::Alive(nonce, challenge, Some(report), _)) if complainers.contains(&from) => {
            let report = Report { delivery_percent: Some(0), ..report };
            Some(Message::Alive(nonce, challenge, Some(report), Default::default()).encode())
        }
        _ => Some(body),
    });
}

#[test]
fn the_gear_is_safe_for_just_as_long_as_more_than_a_minority_is_poorly_served() {
    let mut net = two_cities(|_| 1);
    publish(&mut net, 0..3, 200_000);
    assert!(!gear(&mut net, 3).0);
    complain(&mut net, 20..NODES);
    publish(&mut net, 3..6, 200_000);
    assert!(gear(&mut net, 6).0);
    heal(&mut net);
    publish(&mut net, 6..9, 200_000);
    assert!(!gear(&mut net, 9).0);
}

#[test]
fn neither_a_tenth_of_the_stake_and_keys_nor_any_number_of_followers_can_shift_the_gear() {
    for (complainers, stake) in [(27..NODES, 1), (20..NODES, 0)] {
        let mut net = two_cities(|node| if complainers.contains(&node) { stake } else { 1 });
        complain(&mut net, complainers.clone());
        publish(&mut net, 0..6, 200_000);
        assert!(!gear(&mut net, 6).0, "{complainers:?} with {stake} each");
    }
}

#[test]
fn the_gear_is_safe_while_a_third_withholds_and_lean_again_within_a_minute_of_its_end() {
    let mut net = two_cities(|_| 1);
    publish(&mut net, 0..5, 300_000);
    let (_, calm) = gear(&mut net, 5);
    net.meddler =
        Box::new(|from, _, body| (from < 20 || wave_shred(&body).is_none()).then_some(body));
    publish(&mut net, 5..15, 300_000);
    for slot in 15..25 {
        assert!(gear(&mut net, slot).0, "slot {slot}");
        publish(&mut net, slot..slot + 1, 300_000);
    }
    heal(&mut net);
    publish(&mut net, 25..170, TINY);
    publish(&mut net, 170..175, 300_000);
    let (is_safe, shreds) = gear(&mut net, 175);
    assert!(!is_safe && 10 * shreds <= 11 * calm, "{shreds} shreds against {calm}");
}

#[test]
fn reports_of_poor_service_expire_although_no_later_block_is_large_enough_to_refute_them() {
    let mut net = two_cities(|_| 1);
    net.meddler = Box::new(|from, _, body| match first_wave_shred(&body) {
        Some(place) if from != 0 && place.index % 2 == 1 => None,
        _ => Some(body),
    });
    publish(&mut net, 0..6, 200_000);
    assert!(gear(&mut net, 6).0);
    heal(&mut net);
    publish(&mut net, 6..35, TINY);
    assert!(!gear(&mut net, 35).0);
}
