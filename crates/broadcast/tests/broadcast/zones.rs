//! Zones and near heads, which a leader works out from measured round trips alone.

use std::collections::BTreeSet;
use std::ops::Range;

use kestrel_protocol::{Event, Message, Position, RelayMap, Report};
use kestrel_shred::Slot;

use crate::net::{Net, Sent, bytes, file, ms, with_links};
use crate::traffic::{assignment, first_wave_map, message, wave_shred};

/// Three cities of 30 nodes each. The leader, node 0, is in the first.
fn three_cities(zones: bool) -> Net {
    let mut file = file([1; 90]);
    (file.protocol.fanout, file.protocol.zones) = (10, zones);
    let mut net = Net::new(file);
    net.distance = |a, b| [[3, 40, 90], [40, 3, 70], [90, 70, 3]][city(a)][city(b)];
    net
}

fn city(node: usize) -> usize {
    node % 3
}

/// Publishes a block in slot 5, and returns how long each node waits for it, in ms.
fn waits(net: &mut Net) -> Vec<u128> {
    let block = net.publish(5, None, &bytes(100_000, 1));
    let sent = net.now;
    net.run(600);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
    let is_complete = |event: &Event| matches!(event, Event::Complete { .. });
    net.nodes.iter().map(|node| (node.when(is_complete).unwrap() - sent).as_millis()).collect()
}

fn heads(net: &Net, map: &RelayMap) -> Vec<usize> {
    (0..net.nodes.len()).filter(|&node| assignment(net, map, node).may_be_head()).collect()
}

#[test]
fn each_city_becomes_one_zone_even_at_heavy_loss() {
    for loss in [0.0, 0.15] {
        let mut net = three_cities(true);
        net.loss = loss;
        let map = first_wave_map(&mut net, 5);
        let placed = (1..90).map(|node| (city(node), assignment(&net, &map, node).zone().unwrap()));
        let placed = BTreeSet::from_iter(placed);
        let zones = BTreeSet::from_iter(placed.iter().map(|&(_, zone)| zone));
        assert_eq!((placed.len(), zones.len()), (3, 3), "{placed:?} at a loss of {loss}");
    }
}

#[test]
fn landmarks_that_answer_each_node_with_another_delay_do_not_split_the_cities() {
    const HOSTILE: Range<usize> = 81..90;
    let mut net = three_cities(true);
    let landmarks = net.cluster.epoch(Slot(0)).landmarks();
    assert!(landmarks.iter().any(|landmark| HOSTILE.contains(&landmark.get())));
    net.distance = |from, to| {
        let delay = if HOSTILE.contains(&from) { from * to % 7 * 50 } else { 0 };
        [[3, 40, 90], [40, 3, 70], [90, 70, 3]][city(from)][city(to)] + delay as u64
    };
    let map = first_wave_map(&mut net, 5);
    let placed = (1..HOSTILE.start).map(|node| (city(node), assignment(&net, &map, node).zone()));
    let placed = BTreeSet::from_iter(placed);
    let zones = BTreeSet::from_iter(placed.iter().map(|&(_, zone)| zone));
    assert_eq!((placed.len(), zones.len()), (3, 3), "{placed:?}");
}

#[test]
fn a_position_that_has_only_hostile_landmarks_does_not_draw_all_cities_into_one_zone() {
    const HOSTILE: [usize; 4] = [71, 60, 36, 6];
    let mut net = three_cities(true);
    let landmarks = net.cluster.epoch(Slot(0)).landmarks();
    assert!(HOSTILE.iter().all(|&node| landmarks.iter().any(|landmark| landmark.get() == node)));
    // They seem equally far from everyone, and so a position that has only them is near to every other.
    net.distance = |a, b| match HOSTILE.contains(&a) || HOSTILE.contains(&b) {
        true => 100,
        false => [[3, 40, 90], [40, 3, 70], [90, 70, 3]][city(a)][city(b)],
    };
    let position =
        Position::new(landmarks.iter().map(|it| HOSTILE.contains(&it.get()).then_some(ms(203))));
    net.meddler = Box::new(move |from, _, body| match message(&body) {
        Some(Message::Alive(nonce, challenge, Some(report), own)) if HOSTILE.contains(&from) => {
            Some(
                Message::Alive(nonce, challenge, Some(Report { position, ..report }), own).encode(),
            )
        }
        _ => Some(body),
    });
    let map = first_wave_map(&mut net, 5);
    let honest = (1..90).filter(|node| !HOSTILE.contains(node));
    let placed =
        BTreeSet::from_iter(honest.map(|node| (city(node), assignment(&net, &map, node).zone())));
    let zones = BTreeSet::from_iter(placed.iter().map(|&(_, zone)| zone));
    assert_eq!((placed.len(), zones.len()), (3, 3), "{placed:?}");
}

#[test]
fn every_node_can_say_the_rate_and_zones_of_the_latest_first_wave_and_its_own_part() {
    let mut net = three_cities(true);
    let map = first_wave_map(&mut net, 5);
    assert_eq!(net.with(1, |node, _| node.latest_first_wave().cloned()), None);
    waits(&mut net);
    let mut summary = |node| net.with(node, |node, _| node.latest_first_wave().cloned().unwrap());
    let summaries = Vec::from_iter((0..90).map(&mut summary));

    let leaders = &summaries[0];
    assert!(net.nodes[0].saw(&Event::FirstWave(leaders.clone())));
    assert_eq!((leaders.slot.0, leaders.shreds_per_set), (5, map.shape.shreds_per_set.into()));
    assert_eq!((leaders.zone_sizes.len(), leaders.own_zone, leaders.has_duty), (3, None, false));
    for (node, summary) in summaries.iter().enumerate().skip(1) {
        assert_eq!((summary.rate(), &summary.zone_sizes), (leaders.rate(), &leaders.zone_sizes));
        assert_eq!(summary.own_zone, summaries[3 + city(node)].own_zone);
        let size = summary.zone_sizes[summary.own_zone.unwrap()];
        assert_eq!((size, summary.has_duty), (if city(node) == 0 { 29 } else { 30 }, true));
    }
}

#[test]
fn a_first_wave_under_the_default_map_shows_as_one_zone_that_gets_every_shred() {
    let mut file = file([1, 1, 1, 0]);
    file.protocol.relay_maps = false;
    let mut net = Net::new(file);
    for slot in [5, 6] {
        net.publish(slot, None, &bytes(100_000, 1));
        net.run(100);
        for (node, has_duty) in [(0, false), (1, true), (3, false)] {
            let wave = net.with(node, |node, _| node.latest_first_wave().cloned().unwrap());
            assert_eq!((wave.slot.0, wave.rate(), wave.has_duty), (slot, 2.0, has_duty));
            assert_eq!(wave.zone_sizes, [3]);
        }
    }
}

#[test]
fn the_heads_are_the_leaders_neighbours_wherever_those_are_now() {
    let mut net = three_cities(true);
    let map = first_wave_map(&mut net, 2);
    assert_eq!(BTreeSet::from_iter(heads(&net, &map).into_iter().map(city)), [0].into());

    net.distance = |a, b| {
        let city = |node| if node == 0 { 1 } else { city(node) };
        [[3, 40, 90], [40, 3, 70], [90, 70, 3]][city(a)][city(b)]
    };
    let map = first_wave_map(&mut net, 10);
    assert_eq!(BTreeSet::from_iter(heads(&net, &map).into_iter().map(city)), [1].into());
}

#[test]
fn a_shred_leaves_the_leaders_city_once_for_each_relay_and_crosses_no_other_border() {
    let mut net = three_cities(true);
    net.record();
    waits(&mut net);
    let shreds = net.recorded().into_iter().filter(|sent| wave_shred(&sent.body).is_some());
    let (abroad, at_home): (Vec<_>, Vec<_>) =
        shreds.partition(|Sent { from, to, .. }| city(*from) != city(*to));
    assert!(abroad.iter().all(|sent| city(sent.from) == 0));
    assert!(abroad.len() * 10 < at_home.len(), "{} and {}", abroad.len(), at_home.len());
}

#[test]
fn with_zones_every_node_waits_little_longer_than_for_one_direct_packet() {
    let excess = |zones| {
        let mut net = three_cities(zones);
        let waits = waits(&mut net);
        let excess = |node: usize| waits[node] - u128::from((net.distance)(0, node));
        Vec::from_iter((1..90).map(excess))
    };
    assert!(excess(true).iter().all(|&ms| ms < 25));
    assert!(excess(false).iter().any(|&ms| ms > 80));
}

/// How long node 1 waits for a block, if it and the leader are in a region of `REGION` nodes that is
/// 120 ms from the rest of the 100.
fn wait_in_a_remote_region<const REGION: usize>(zones: bool) -> u128 {
    let mut file = file([1; 100]);
    (file.protocol.fanout, file.protocol.zones) = (10, zones);
    let mut net = Net::new(file);
    net.distance = |a, b| if (a < REGION) == (b < REGION) { 5 } else { 120 };
    waits(&mut net)[1]
}

#[test]
fn a_remote_leaders_neighbours_are_spared_the_trip_to_the_others_and_back() {
    assert!(wait_in_a_remote_region::<25>(false) > 240);
    assert!(wait_in_a_remote_region::<25>(true) < 50);
}

#[test]
fn even_a_few_neighbours_of_a_remote_leader_are_spared_that_trip() {
    assert!(wait_in_a_remote_region::<10>(false) > 240);
    assert!(wait_in_a_remote_region::<10>(true) < 50);
}

#[test]
fn validators_that_are_a_detour_relay_only_to_each_other() {
    let mut file = file([1; 100]);
    (file.protocol.fanout, file.protocol.repair) = (8, false);
    let mut net = Net::new(file);
    net.distance = |a, b| if (a < 90) == (b < 90) { 5 } else { 120 };
    net.record();
    waits(&mut net);
    let is_detour =
        |sent: &Sent| sent.from >= 90 && sent.to < 90 && wave_shred(&sent.body).is_some();
    assert!(!net.recorded().iter().any(is_detour));
}

#[test]
fn blocks_that_come_whole_get_more_heads_than_blocks_that_are_streamed() {
    const NEAR: usize = 13;
    let heads_after = |chunk_len| {
        let mut net = Net::new(with_links(30, 1000));
        net.distance = |a, b| if a.min(b) == 0 && a.max(b) >= NEAR { 17 } else { 2 };
        // The leader weighs the detour to the far heads to the millisecond, so jitter would decide.
        net.jitter_micros = 1;
        net.stream(0, &bytes(4_000_000, 1), chunk_len);
        let map = first_wave_map(&mut net, 3);
        heads(&net, &map)
    };
    let (whole, streamed) = (heads_after(4_000_000), heads_after(60_000));
    assert!(streamed.iter().all(|&head| head < NEAR), "{streamed:?}");
    assert!(whole.len() > streamed.len(), "{whole:?} against {streamed:?}");
}
