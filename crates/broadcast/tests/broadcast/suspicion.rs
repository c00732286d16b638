//! Whom the leaves blame for a first wave that fails, and what leaders then make of the zones.

use std::collections::BTreeSet;
use std::ops::Range;

use kestrel_protocol::{Body, Counter, Message, RelayMap, RelayMapId, Route, default_map};
use kestrel_shred::Slot;

use crate::net::{Net, bytes, file, key};
use crate::traffic::{announcement, assignment, first_wave_map, message, wave_shred};

fn publish(net: &mut Net, slots: Range<u64>, len: usize) {
    slots.for_each(|slot| _ = net.publish(slot, None, &bytes(len, slot)));
}

fn zones(map: &RelayMap) -> usize {
    BTreeSet::from_iter(map.members.iter().filter_map(|member| member.zone())).len()
}

/// Those of `nodes` that may not relay under `map`.
fn without_duty(net: &Net, map: &RelayMap, nodes: Range<usize>) -> Vec<usize> {
    nodes.filter(|&node| !assignment(net, map, node).may_relay()).collect()
}

/// Has the leader of `slot` announce a map with one zone, and show every node one shred of each of
/// eight sets. It sends nothing down the trees, so every relay seems to have failed every leaf.
fn announce_trees_and_leave_them_empty(net: &mut Net, slot: u64) {
    net.run_to_slot(slot);
    let leader = net.cluster.leader(Slot(slot)).get();
    let map = default_map(&net.cluster, Slot(slot));
    let map = announcement(net, leader, slot, RelayMapId::FIRST_WAVE, &map);
    let sets = net.shred(slot, None, &bytes(8 << 17, slot));
    for node in (0..net.nodes.len()).filter(|&node| node != leader) {
        net.inject(leader, node, map.clone());
        for set in &sets[..8] {
            net.inject(leader, node, Body::Shred(Route::LATER_WAVE, set.shred(0).into()));
        }
    }
}

#[test]
fn a_leader_with_two_slots_that_lie_far_apart_gets_no_honest_relay_demoted() {
    const FRAMER: usize = 1;
    let mut file = file([1; 90]);
    file.protocol.fanout = 10;
    let leader = |slot| key(if slot == 8 || slot == 30 { FRAMER } else { 0 }).public();
    file.leaders = (0..100).map(leader).collect();
    let mut net = Net::new(file);
    net.distance = |a, b| [[3, 40, 90], [40, 3, 70], [90, 70, 3]][a % 3][b % 3];
    // The test announces the framer's maps, and its honest self must not do so first.
    net.meddler = Box::new(|from, _, body| {
        (from != FRAMER || !matches!(message(&body), Some(Message::RelayMap(_)))).then_some(body)
    });

    publish(&mut net, 0..8, 300_000);
    announce_trees_and_leave_them_empty(&mut net, 8);
    publish(&mut net, 9..28, 300_000);
    let before = first_wave_map(&mut net, 28);
    assert_eq!((zones(&before), without_duty(&net, &before, 2..90)), (3, vec![]));
    publish(&mut net, 28..30, 300_000);
    announce_trees_and_leave_them_empty(&mut net, 30);

    // Ten seconds of honest blocks follow.
    publish(&mut net, 31..56, 300_000);
    let after = first_wave_map(&mut net, 56);
    assert_eq!(
        (zones(&after), without_duty(&net, &after, 2..90).len(), after.shape.shreds_per_set),
        (3, 0, before.shape.shreds_per_set),
        "zones, honest relays without duty, and shreds per set"
    );
}

#[test]
fn the_zones_come_back_after_a_short_spell_of_loss_in_a_cluster_that_spans_the_world() {
    // A quarter of the nodes are as far from the others as Tokyo is from Frankfurt.
    let mut file = file([1; 20]);
    file.protocol.fanout = 5;
    let mut net = Net::new(file);
    net.distance = |a, b| if (a < 15) == (b < 15) { 3 } else { 120 };
    publish(&mut net, 0..10, 100_000);
    let before = first_wave_map(&mut net, 10);
    assert_eq!(zones(&before), 2);

    net.loss = 0.5;
    publish(&mut net, 10..15, 100_000);
    net.loss = 0.0;

    // All must be as it was a minute later. A lean layout may give a zone no relays, so duty alone shows too little.
    publish(&mut net, 15..165, 100_000);
    let demoted_before = net.nodes[0].count(Counter::RelaysDemoted);
    let map = first_wave_map(&mut net, 165);
    assert_eq!(net.nodes[0].count(Counter::RelaysDemoted), demoted_before);
    assert_eq!(
        (zones(&map), without_duty(&net, &map, 1..20)),
        (2, without_duty(&net, &before, 1..20))
    );
    let (calm, after) = (before.shape, map.shape);
    assert!(10 * after.shreds_per_set <= 11 * calm.shreds_per_set, "{after:?} against {calm:?}");
    assert_eq!(after.twice_to_relays, calm.twice_to_relays);
}

#[test]
fn withholders_that_supply_every_head_lose_their_duty_and_no_honest_relay_does() {
    // Thirteen keys of 140 stand next to the leader, and pass shreds only to each other.
    const WITHHOLDERS: Range<usize> = 1..14;
    let mut net = Net::new(file([1; 140]));
    net.distance = |a, b| if (a < WITHHOLDERS.end) == (b < WITHHOLDERS.end) { 1 } else { 15 };
    publish(&mut net, 0..5, 1_000_000);
    let calm = first_wave_map(&mut net, 5);
    let is_head = |node| assignment(&net, &calm, node).may_be_head();
    assert!(!(WITHHOLDERS.end..140).any(is_head), "the withholders do not supply every head");
    net.meddler = Box::new(|from, to, body| {
        let is_withheld = WITHHOLDERS.contains(&from) && !WITHHOLDERS.contains(&to);
        (!is_withheld || wave_shred(&body).is_none()).then_some(body)
    });
    publish(&mut net, 5..20, 1_000_000);

    let demoted_before = net.nodes[0].count(Counter::RelaysDemoted);
    let map = first_wave_map(&mut net, 20);
    let heads = WITHHOLDERS.filter(|&node| assignment(&net, &map, node).may_be_head());
    assert_eq!(
        (heads.count(), without_duty(&net, &map, WITHHOLDERS.end..140).len()),
        (0, 0),
        "withholders that are still heads, and honest relays without duty; {} are demoted",
        net.nodes[0].count(Counter::RelaysDemoted) - demoted_before
    );
}
