//! A leader that signs whatever relay maps it likes, to fill a relay's link or a leaf's.

use std::collections::BTreeSet;
use std::ops::Range;

use kestrel_protocol::{
    Assignment, Body, Counter, Event, RelayMap, RelayMapId, Route, ScheduleKind, ValidatorFile,
    ValidatorIndex, WaveTrees, default_map, fixed_map,
};
use kestrel_shred::Slot;

use crate::net::consensus::{launch, open_at};
use crate::net::{Net, Sent, bytes, key, ms, with_links};
use crate::traffic::{announcement, first_wave_shred, rank, shred_in, wave_shred};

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
/// under the default map, under `map` as the first wave's, and in four maps of laps.
fn flood(net: &mut Net, map: &RelayMap, is_target: impl Fn(usize) -> bool) {
    let sets = net.shred(0, None, &bytes(8_000_000, 1));
    let ids = [RelayMapId::DEFAULT, RelayMapId::FIRST_WAVE]
        .into_iter()
        .chain((0..4).map(RelayMapId::later_wave));
    for id in ids {
        let fixed = fixed_map(&net.cluster, Slot(0), id);
        let trees = WaveTrees::new(&net.cluster, Slot(0), id, fixed.as_ref().unwrap_or(map));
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

#[test]
fn heads_that_are_also_the_only_relay_of_their_maps_keep_to_their_share_of_the_spare_rate() {
    const NODES: usize = 24;
    const LEAVES: Range<usize> = 1..5;
    const SPARE_MBIT: usize = 900 - 320;
    let mut net = Net::new(with_links(NODES, 1000));
    net.nodes[0].linked = false;
    // Slot 0 ended two seconds ago, and is live for two more.
    net.run_to_slot(6);
    let id = RelayMapId::later_wave(0);
    for head in LEAVES.end..NODES {
        let mut map = default_map(&net.cluster, Slot(0));
        map.shape.relays = 1;
        map.members.fill(Assignment::new(None, false, false));
        map.members[rank(&net, head)] = Assignment::new(Some(0), true, true);
        for leaf in LEAVES {
            map.members[rank(&net, leaf)] = Assignment::new(Some(0), false, false);
        }
        net.inject(0, head, announcement(&net, 0, 0, id, &map));
    }

    let sets = net.shred(0, None, &bytes(4_000_000, 1));
    for (tick, set) in sets[..30].iter().enumerate() {
        // The first 100 ms may be sent as a burst, and are not counted.
        if tick == 10 {
            net.record();
        }
        for shred in set.shreds().take(200) {
            for head in LEAVES.end..NODES {
                net.inject(0, head, Body::Shred(Route::Tree(id), shred.clone().into()));
            }
        }
        net.run(10);
    }
    let rate = mbit(&net.recorded(), 200, |sent| sent.to == VICTIM);
    assert!(rate <= 2 * SPARE_MBIT, "{rate} Mbit/s were sent to a link of 1,000");
}

/// Under consensus, has node 0 send the victim more of each of these waves than its heads may relay, while
/// slot 2 is running and slots 0 and 1 have ended. Returns how many shreds of each wave they relay.
fn relayed_under_consensus<const N: usize>(waves: [(u64, RelayMapId); N]) -> [usize; N] {
    let mut net = launch(ValidatorFile { schedule: ScheduleKind::Consensus, ..with_links(6, 10) });
    net.nodes[0].linked = false;
    for node in 1..6 {
        (0..3).for_each(|slot| open_at(&mut net, node, slot, 0));
    }
    let mut map = default_map(&net.cluster, Slot(0));
    map.members.fill(Assignment::new(None, false, true));
    map.members[rank(&net, VICTIM)] = Assignment::new(Some(0), false, false);

    net.record();
    for (slot, id) in waves {
        for node in 1..6 {
            net.inject(0, node, announcement(&net, 0, slot, id, &map));
        }
        let fixed = fixed_map(&net.cluster, Slot(slot), id);
        let trees = WaveTrees::new(&net.cluster, Slot(slot), id, fixed.as_ref().unwrap_or(&map));
        let sets = net.shred(slot, None, &bytes(400_000, slot));
        for shred in sets.iter().flat_map(|set| set.shreds()) {
            let head = trees.tree(shred.signed_header().number, shred.index()).head();
            net.inject(0, head.get(), Body::Shred(Route::Tree(id), shred.into()));
        }
    }
    net.run(250);
    let sent = net.recorded();
    let places = || sent.iter().filter_map(|sent| wave_shred(&sent.body));
    waves.map(|(slot, _)| places().filter(|place| place.slot == Slot(slot)).count())
}

#[test]
fn a_leaders_ended_slots_share_one_budget_under_consensus_and_its_running_slot_has_another() {
    let [older, ended] = [0, 1].map(|slot| (slot, RelayMapId::later_wave(0)));
    let [alone] = relayed_under_consensus([ended]);
    assert!(alone > 50, "{alone} shreds were relayed");

    let [_, beside_running] = relayed_under_consensus([(2, RelayMapId::FIRST_WAVE), ended]);
    // The two still share the heads' own links.
    assert!(
        beside_running > alone * 2 / 3,
        "{beside_running} beside the running slot, {alone} alone"
    );

    let together: usize = relayed_under_consensus([older, ended]).into_iter().sum();
    assert!(together < alone * 4 / 3, "{together} of two ended slots, {alone} of one");
}

#[test]
fn a_first_wave_that_runs_on_into_its_leaders_next_slot_leaves_the_ended_slots_their_budget() {
    let later = (0, RelayMapId::later_wave(0));
    let [alone] = relayed_under_consensus([later]);
    let [_, beside] = relayed_under_consensus([(1, RelayMapId::FIRST_WAVE), later]);
    assert!(beside > alone * 2 / 3, "{beside} beside the first wave, {alone} alone");
}

#[test]
fn a_leaders_later_waves_do_not_wait_behind_its_duty_in_the_next_slot() {
    const STARVED: usize = 5;
    let mut file = with_links(12, 1000);
    (file.leaders, file.protocol.repair) = (vec![key(0).public(), key(VICTIM).public()], false);
    let mut net = Net::new(file);
    net.nodes[0].linked = false;
    net.meddler = Box::new(|_, to, body| match first_wave_shred(&body) {
        Some(place) if to == STARVED && place.slot == Slot(1) => None,
        _ => Some(body),
    });
    net.run_until(net.cluster.clock().start(Slot(2)) - ms(30));
    let block = net.publish(1, None, &bytes(1_000_000, 1));

    // The next leader gives the victim more to relay than its link can carry.
    net.run_to_slot(2);
    let id = RelayMapId::FIRST_WAVE;
    net.inject(0, VICTIM, announcement(&net, 0, 2, id, &aimed_map(&net)));
    for set in &net.shred(2, None, &bytes(8_000_000, 2))[..60] {
        for shred in set.shreds() {
            net.inject(0, VICTIM, Body::Shred(Route::Tree(id), shred.into()));
        }
        net.run(10);
    }
    assert!(net.nodes[VICTIM].count(Counter::UnrelayedShreds) > 0, "its link was not full");
    assert_eq!(net.nodes[STARVED].completed(block), Some(false));
}

/// Gives each of the `heads` a map of slot 0 with `id` in which it has all the duty, lets them compare
/// their maps, and gives each a set. Returns how many shreds they relay.
fn relayed_under_maps_of_their_own(net: &mut Net, id: RelayMapId, heads: Range<usize>) -> u64 {
    let relayed =
        |net: &Net| net.nodes.iter().map(|node| node.count(Counter::RelayedShreds)).sum::<u64>();
    for head in heads.clone() {
        let mut map = default_map(&net.cluster, Slot(0));
        map.members.fill(Assignment::new(Some(0), false, false));
        map.members[rank(net, head)] = Assignment::new(Some(0), true, true);
        net.inject(0, head, announcement(net, 0, 0, id, &map));
    }
    net.run(100);
    let (before, set) = (relayed(net), net.shred(0, None, &bytes(200_000, 1)).remove(0));
    for head in heads {
        set.shreds().for_each(|it| net.inject(0, head, Body::Shred(Route::Tree(id), it.into())));
    }
    relayed(net) - before
}

#[test]
fn nodes_that_were_signed_different_maps_of_a_first_wave_find_out_and_relay_none_of_it() {
    let mut net = at_slot(0);
    assert_eq!(relayed_under_maps_of_their_own(&mut net, RelayMapId::FIRST_WAVE, 1..12), 0);
    assert!(net.linked().all(|node| node.count(Counter::ConflictingRelayMaps) == 1));
}

#[test]
fn a_contested_first_wave_stops_neither_the_later_waves_nor_the_next_slot() {
    let mut net = at_slot(0);
    relayed_under_maps_of_their_own(&mut net, RelayMapId::FIRST_WAVE, 1..12);
    assert_eq!(relayed_under_maps_of_their_own(&mut net, RelayMapId::later_wave(0), 1..12), 256);
    let block = net.publish(1, None, &bytes(200_000, 2));
    net.run(390);
    assert!(net.linked().all(|node| node.first_wave_sufficed(block)));
}

#[test]
fn nobody_but_its_leader_can_contest_a_first_wave() {
    let mut net = at_slot(0);
    let (id, map) = (RelayMapId::FIRST_WAVE, default_map(&net.cluster, Slot(0)));
    net.inject(0, VICTIM, announcement(&net, 0, 0, id, &aimed_map(&net)));
    // A forgery, and the leader's true maps of another slot and of another wave.
    for (signer, slot, id) in [(2, 0, id), (0, 2, id), (0, 0, RelayMapId::later_wave(0))] {
        net.inject(2, VICTIM, announcement(&net, signer, slot, id, &map));
    }
    assert!(relayed_under_maps_of_their_own(&mut net, id, VICTIM..VICTIM + 1) >= 128);
    assert!(net.linked().all(|node| node.count(Counter::ConflictingRelayMaps) == 0));
}
