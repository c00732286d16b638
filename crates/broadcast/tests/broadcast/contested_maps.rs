//! A leader must not be able to give each relay a map of its own (R4).

use kestrel_protocol::{
    Assignment, Body, Counter, Message, RelayMap, RelayMapId, Route, default_map,
};
use kestrel_shred::Slot;

use crate::net::{Net, Sent, bytes, with_links};
use crate::traffic::{announcement, message, rank, wave_shred};

const VICTIM: usize = 1;

fn mbit(sent: &[Sent], millis: usize, counts: impl Fn(&Sent) -> bool) -> usize {
    let shreds = sent.iter().filter(|sent| counts(sent) && wave_shred(&sent.body).is_some());
    shreds.map(|sent| 8 * sent.body.wire_len()).sum::<usize>() / (1000 * millis)
}

// Bug 72.
#[test]
fn in_a_large_cluster_every_head_that_was_signed_a_map_of_its_own_finds_out() {
    const NODES: usize = 400;
    let mut net = Net::new(with_links(NODES, 1000));
    // The test sends in the leader's name, and its honest self must not announce a map first.
    net.nodes[0].linked = false;
    net.loss = 0.15;
    net.run_to_slot(0);
    let (id, heads) = (RelayMapId::FIRST_WAVE, VICTIM + 1..NODES);
    for head in heads.clone() {
        net.inject(0, head, announcement(&net, 0, 0, id, &map_for(&net, head)));
    }
    // That is time for eight round trips.
    net.run(390);
    let unaware = heads.filter(|&head| net.nodes[head].count(Counter::ConflictingRelayMaps) == 0);
    let unaware = Vec::from_iter(unaware);

    // The leader now sends its block to those heads alone, for the first 200 ms of the next slot.
    net.record();
    for set in &net.shred(0, None, &bytes(8_000_000, 1))[..40] {
        for (&head, shred) in unaware.iter().flat_map(|it| set.shreds().map(move |s| (it, s))) {
            net.inject(0, head, Body::Shred(Route::Tree(id), shred.into()));
        }
        net.run(5);
    }
    let rate = mbit(&net.recorded(), 200, |sent| sent.to == VICTIM);
    assert!(rate <= 1000, "heads {unaware:?} never found out, and sent {rate} Mbit/s to one link");
}

/// The map in which `head` has all the duty, and serves the victim.
fn map_for(net: &Net, head: usize) -> RelayMap {
    let mut map = default_map(&net.cluster, Slot(0));
    map.members.fill(Assignment::new(None, false, false));
    map.members[rank(net, VICTIM)] = Assignment::new(Some(0), false, false);
    map.members[rank(net, head)] = Assignment::new(Some(0), true, true);
    map
}

// Bug 72.
#[test]
fn a_head_that_was_cut_off_while_the_maps_were_compared_finds_out_once_it_relays() {
    const HEAD: usize = 2;
    let mut net = Net::new(with_links(20, 1000));
    (net.nodes[0].linked, net.nodes[HEAD].linked) = (false, false);
    net.run_to_slot(0);
    let id = RelayMapId::FIRST_WAVE;
    // The victim has a map too, or it would ask the head for one, and so compare them.
    for head in VICTIM..20 {
        net.inject(0, head, announcement(&net, 0, 0, id, &map_for(&net, head)));
    }
    net.run(200);
    net.nodes[HEAD].linked = true;
    assert_eq!(net.nodes[HEAD].count(Counter::ConflictingRelayMaps), 0);

    for set in &net.shred(0, None, &bytes(2_000_000, 1))[..12] {
        set.shreds().for_each(|it| net.inject(0, HEAD, Body::Shred(Route::Tree(id), it.into())));
        net.run(20);
    }
    assert_eq!(net.nodes[HEAD].count(Counter::ConflictingRelayMaps), 1);

    // The comparing then ends.
    net.record();
    net.run(500);
    let is_map = |sent: &&Sent| matches!(message(&sent.body), Some(Message::RelayMap(_)));
    assert_eq!(net.recorded().iter().filter(is_map).count(), 0);
}

#[test]
fn later_waves_with_a_map_for_each_head_reach_a_leaf_no_faster_than_it_has_room() {
    const NODES: usize = 24;
    // An eighth of the usual block, on an eighth of 1 Gbit/s.
    const ROOM_MBIT: usize = (1000 - 320) / 8;
    let mut file = with_links(NODES, 125);
    file.max_block_bytes = 1_000_000;
    // With uneven stakes, some heads can claim a large share of the stake, and the others one of the keys.
    file.validators[20..].iter_mut().for_each(|validator| validator.stake = 100);
    let mut net = Net::new(file);
    net.nodes[0].linked = false;
    net.run_to_slot(1);
    let (id, heads) = (RelayMapId::later_wave(0), VICTIM + 1..NODES);
    for head in heads.clone() {
        net.inject(0, head, announcement(&net, 0, 0, id, &map_for(&net, head)));
    }
    let sets = net.shred(0, None, &bytes(1_000_000, 1));
    // The maps are refused, so the leader also sends all that it can down the fixed ones.
    let laps = Vec::from_iter((0..RelayMapId::LATER_WAVES).map(RelayMapId::later_wave));
    let shreds = Vec::from_iter(sets.iter().flat_map(|set| set.shreds()));
    for (tick, shreds) in shreds.chunks(3).take(600).enumerate() {
        // The burst is not counted.
        if tick == 300 {
            net.record();
        }
        for (shred, &id) in shreds.iter().flat_map(|it| laps.iter().map(move |id| (it, id))) {
            for head in heads.clone() {
                net.inject(0, head, Body::Shred(Route::Tree(id), shred.clone().into()));
            }
        }
        net.run(1);
    }
    let rate = mbit(&net.recorded(), 300, |sent| sent.to == VICTIM);
    assert!(
        (ROOM_MBIT / 2..=ROOM_MBIT).contains(&rate),
        "{rate} Mbit/s, with room for {ROOM_MBIT}"
    );
}

// Bug 72.
#[test]
fn a_head_that_relays_only_what_it_has_rebuilt_finds_out_too() {
    const HEAD: usize = 2;
    let mut net = Net::new(with_links(20, 1000));
    (net.nodes[0].linked, net.nodes[HEAD].linked) = (false, false);
    net.run_to_slot(0);
    for head in VICTIM..20 {
        net.inject(0, head, announcement(&net, 0, 0, RelayMapId::FIRST_WAVE, &map_for(&net, head)));
    }
    net.run(200);
    net.nodes[HEAD].linked = true;

    // The head gets the sets as a leaf of another wave, and then sends on all that it owes in the first (R3).
    net.record();
    let route = Route::Tree(RelayMapId::DEFAULT);
    for set in &net.shred(0, None, &bytes(2_000_000, 1))[..12] {
        set.shreds().for_each(|it| net.inject(3, HEAD, Body::Shred(route, it.into())));
        net.run(20);
    }
    let rate = mbit(&net.recorded(), 240, |sent| sent.to == VICTIM);
    assert_eq!(net.nodes[HEAD].count(Counter::RelayedShreds), 0);
    assert!(net.nodes[HEAD].count(Counter::RelayedRebuiltShreds) > 0);
    assert_eq!(net.nodes[HEAD].count(Counter::ConflictingRelayMaps), 1, "it sent {rate} Mbit/s");
}
