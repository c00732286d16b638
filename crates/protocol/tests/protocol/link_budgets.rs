//! A leader that signs whatever relay maps it likes, to fill a relay's link or a leaf's.

use std::collections::BTreeSet;

use kestrel_protocol::{
    Assignment, Body, Counter, Event, RelayMap, RelayMapId, Route, ValidatorFile, ValidatorIndex,
    WaveTrees, default_map,
};
use kestrel_shred::Slot;

use crate::net::{Net, Sent, bytes, key, ms, with_links};
use crate::traffic::{announcement, rank, shred_in, wave_shred};

const VICTIM: usize = 1;

/// Twelve nodes on gigabit links, at the start of `slot`. Node 0 leads slot 0, and the victim slot 1.
fn at_slot(slot: u64) -> Net {
    let leaders = vec![key(0).public(), key(VICTIM).public()];
    let mut net = Net::new(ValidatorFile { leaders, ..with_links(12, 1000) });
    // The test sends in node 0's name, and its honest self must not announce a map first.
    net.nodes[0].linked = false;
    net.run_to_slot(slot);
    net
}

/// Has node 0 send a full block of slot 0 all at once to those of its heads that `is_target` picks,
/// under the default map and again under `map` with the id of every other wave.
fn flood(net: &mut Net, map: &RelayMap, is_target: impl Fn(usize) -> bool) {
    let sets = net.shred(0, None, &bytes(8_000_000, 1));
    let default = default_map(&net.cluster, Slot(0));
    let ids =
        [RelayMapId::DEFAULT, RelayMapId::FIRST_WAVE].into_iter().chain(RelayMapId::LATER_WAVES);
    for id in ids {
        let map = if id == RelayMapId::DEFAULT { &default } else { map };
        let trees = WaveTrees::new(&net.cluster, Slot(0), id, map);
        for node in (1..12).filter(|&node| is_target(node) && id != RelayMapId::DEFAULT) {
            net.inject(0, node, announcement(net, 0, 0, id, map));
        }
        for shred in sets.iter().flat_map(|set| set.shreds()) {
            let ValidatorIndex(head) =
                trees.tree(shred.signed_header().number, shred.index()).head();
            if is_target(head as usize) {
                net.inject(0, head as usize, Body::Shred(Route::Tree(id), shred.into()));
            }
        }
    }
}

/// The map that gives all the duty to the victim.
fn aimed_map(net: &Net) -> RelayMap {
    let mut map = default_map(&net.cluster, Slot(0));
    map.members.fill(Assignment::new(Some(0), false, false));
    map.members[rank(net, VICTIM)] = Assignment::new(Some(0), true, true);
    map
}

/// The rate, in Mbit/s, of the shreds that `counts` picks among those sent in the next `millis`.
fn mbit(sent: &[Sent], millis: usize, counts: impl Fn(&Sent) -> bool) -> usize {
    let shreds = sent.iter().filter(|sent| counts(sent) && wave_shred(&sent.body).is_some());
    shreds.map(|sent| 8 * sent.body.wire_len()).sum::<usize>() / (1000 * millis)
}

#[test]
fn a_leader_cannot_hold_up_the_next_leaders_block() {
    let sent_after = |map: Option<fn(&Net) -> RelayMap>| {
        let mut net = at_slot(1);
        if let Some(map) = map.map(|map| map(&net)) {
            flood(&mut net, &map, |node| node == VICTIM);
        }
        let (start, block) = (net.now, net.publish(1, None, b"honest"));
        net.run(3000);
        net.nodes[VICTIM].when(|event| *event == Event::Sent(block)).map(|at| at - start)
    };
    let calm = sent_after(None);
    for map in [|net: &Net| default_map(&net.cluster, Slot(0)), aimed_map] {
        let attacked = sent_after(Some(map));
        assert!(
            attacked.is_some_and(|wait| wait < ms(400)),
            "a 6-byte block left after {attacked:?}, against {calm:?}"
        );
    }
}

#[test]
fn no_relay_map_makes_a_node_send_more_than_its_link_carries() {
    let mut net = at_slot(0);
    net.record();
    let map = aimed_map(&net);
    flood(&mut net, &map, |node| node == VICTIM);
    net.run(500);
    let rate = mbit(&net.recorded(), 500, |sent| sent.from == VICTIM);
    // Up to 25 ms of packets may be queued on the link at the end.
    assert!((500..=1050).contains(&rate), "{rate} Mbit/s");
}

#[test]
fn all_the_waves_of_a_slot_that_has_ended_leave_a_leafs_link_room_for_the_running_one() {
    let mut net = at_slot(1);
    net.record();
    let map = default_map(&net.cluster, Slot(0));
    flood(&mut net, &map, |node| node != VICTIM);
    // The first 100 ms are sent at once, as a burst.
    net.recorded();
    net.record();
    net.run(500);
    let rate = mbit(&net.recorded(), 500, |sent| sent.to == VICTIM);
    assert!((200..=1000 - 320).contains(&rate), "{rate} Mbit/s");
}

#[test]
fn the_shreds_that_wait_at_a_relay_are_bounded_over_all_the_waves_together() {
    let mut net = at_slot(2);
    net.record();
    let map = aimed_map(&net);
    flood(&mut net, &map, |node| node == VICTIM);
    let places = net.recorded().into_iter().filter_map(|sent| shred_in(&sent.body));
    let sent = BTreeSet::from_iter(places.map(|it| format!("{it:?}"))).len() as u64;
    let [owed, given_up] =
        [Counter::RelayedShreds, Counter::UnrelayedShreds].map(|it| net.nodes[VICTIM].count(it));
    assert!(owed - given_up - sent <= 16_384, "{} shreds wait", owed - given_up - sent);

    // The queues are full, and it is not the running slot's shreds that make room.
    let (slot, id, map) = (2, RelayMapId::FIRST_WAVE, aimed_map(&net));
    net.inject(0, VICTIM, announcement(&net, 0, slot, id, &map));
    net.record();
    let sets = net.shred(slot, None, &bytes(1_400_000, 2));
    for shred in sets[..10].iter().flat_map(|set| set.shreds().take(100)) {
        net.inject(0, VICTIM, Body::Shred(Route::Tree(id), shred.into()));
    }
    net.run(300);
    let relayed = net.recorded().into_iter().filter(|sent| (sent.from, sent.to) == (VICTIM, 2));
    let places = relayed.filter_map(|sent| wave_shred(&sent.body));
    assert_eq!(places.filter(|place| place.slot == Slot(slot)).count(), 1000);
}
