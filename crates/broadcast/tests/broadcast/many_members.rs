//! What a leader of many members does besides sending its block, and how little its own machine's load changes that.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::{Message, Nonce, RelayMapId, ValidatorIndex};
use kestrel_shred::Slot;

use crate::net::{Net, Sent, bytes, file, key, ms};
use crate::traffic::{announced_map, assignment, first_wave_map, message};

const NODES: usize = 90;

fn city(node: usize) -> usize {
    node % 3
}

fn distance(from: usize, to: usize) -> u64 {
    [[3, 40, 110], [40, 3, 70], [110, 70, 3]][city(from)][city(to)]
}

/// Node 0 leads every slot from the first city.
fn three_cities(stakes: impl IntoIterator<Item = u64>) -> Net {
    let mut file = file(stakes);
    file.protocol.fanout = 10;
    let mut net = Net::new(file);
    net.distance = distance;
    net
}

fn is_probe(sent: &Sent) -> bool {
    matches!(message(&sent.body), Some(Message::Probe(..)))
}

#[test]
fn a_leader_of_many_sends_each_member_few_probes_for_a_slot() {
    let mut net = three_cities([1; NODES]);
    net.chain(0..5, 100_000);
    net.record();
    net.chain(5..10, 100_000);
    let probes = net.recorded().iter().filter(|it| it.from == 0 && is_probe(it)).count();
    assert!(probes < 5 * 6 * NODES, "{probes} probes for five slots");
}

#[test]
fn a_member_that_dies_just_before_the_map_is_made_gets_no_duty_and_one_that_is_back_does() {
    let mut net = three_cities([1; NODES]);
    let [near, far] = [3, 5];
    net.run_to_slot(5);
    // The map of slot 7 is made 50 ms before it. Three probes take 100 ms more than a round trip, and ticks and jitter 60.
    net.run(750 - 220 - 160 - 40);
    net.nodes[far].linked = false;
    net.run(214);
    net.nodes[near].linked = false;
    let map = first_wave_map(&mut net, 7);
    let has_duty = |net: &Net, map, node| assignment(net, map, node).may_relay();
    let idle = Vec::from_iter((1..NODES).filter(|&node| !has_duty(&net, &map, node)));
    assert_eq!(idle, [near, far]);

    [near, far].into_iter().for_each(|node| net.nodes[node].linked = true);
    let map = first_wave_map(&mut net, 9);
    assert!((1..NODES).all(|node| has_duty(&net, &map, node)));
}

#[test]
fn members_whose_probes_are_repeated_late_are_not_taken_for_down_at_heavy_loss() {
    // All but the first few are probed as seldom as any member is.
    let mut net = three_cities((0..NODES).map(|node| if node < 9 { 10_000 } else { 1 }));
    net.loss = 0.15;
    let mut without_duty = 0;
    for slot in 4..14 {
        let map = first_wave_map(&mut net, slot);
        without_duty += (1..NODES).filter(|&it| !assignment(&net, &map, it).may_relay()).count();
    }
    assert!(without_duty < 10 * NODES / 25, "{without_duty} in ten maps");
}

#[test]
fn members_that_start_together_do_not_flood_the_landmarks() {
    let mut net = three_cities([1; NODES]);
    net.record();
    net.run(400);
    let mut probes = BTreeMap::<_, usize>::new();
    net.recorded()
        .into_iter()
        .filter(is_probe)
        .for_each(|it| *probes.entry(it.to).or_default() += 1);
    let most = probes.into_values().max().unwrap();
    assert!(most < 4 * NODES, "{most} probes in 400 ms");
}

// Bug 3052.
#[test]
fn members_whose_machines_are_busy_for_over_a_minute_stay_in_their_cities_zones() {
    let mut net = three_cities([1; NODES]);
    net.chain(0..3, 1000);
    net.distance = |from, to| {
        distance(from, to) + if (30..45).contains(&to) { 5 * (to as u64 - 25) } else { 0 }
    };
    for slot in (5..200).step_by(5) {
        net.run_to_slot(slot);
        net.publish(slot, None, &bytes(1000, slot));
    }
    let map = first_wave_map(&mut net, 200);
    let zone = |node| assignment(&net, &map, node).zone();
    assert!((4..NODES).all(|node| zone(node) == zone(3 + city(node))));
}

// Bug 3052.
#[test]
fn a_leader_whose_own_link_queues_keeps_its_zones() {
    let mut net = three_cities([1; NODES]);
    net.nodes[0].uplink_mbit = Some(30);
    for slot in 2..12 {
        let map = first_wave_map(&mut net, slot);
        let zones = (1..NODES).map(|node| assignment(&net, &map, node).zone());
        assert_eq!(BTreeSet::from_iter(zones).len(), 3, "in slot {slot}");
        net.publish(slot, None, &bytes(250_000, slot));
    }
}

#[test]
fn members_at_the_leaders_ip_address_get_no_duty_unless_they_are_many() {
    for (machines, without_duty) in [(30, vec![30, 60]), (3, vec![])] {
        let mut file = file([1; NODES]);
        for (node, validator) in file.validators.iter_mut().enumerate() {
            validator.address.set_ip([10, 0, 0, 1 + (node % machines) as u8].into());
        }
        file.protocol.fanout = 10;
        let mut net = Net::new(file);
        let map = first_wave_map(&mut net, 2);
        let idle = (1..NODES).filter(|&node| !assignment(&net, &map, node).may_relay());
        assert_eq!(Vec::from_iter(idle), without_duty);
    }
}

#[test]
fn a_leader_of_hundreds_repeats_its_map_only_to_the_heads_unless_blocks_come_whole_and_are_lossy() {
    const HUNDREDS: usize = 270;
    for (loss, chunk_len, copies) in [(0.0, 200_000, 1), (0.15, 2900, 1), (0.15, 200_000, 2)] {
        let mut net = three_cities([1; HUNDREDS]);
        net.loss = loss;
        net.stream(2, &bytes(200_000, 1), chunk_len);
        net.record();
        net.run_to_slot(4);
        let sent = net.recorded();
        let map = announced_map(&net, &sent, 4, RelayMapId::FIRST_WAVE);
        let is_map = |it: &&Sent| {
            let is_it = |it| matches!(it, Message::RelayMap(part) if part.slot == Slot(4));
            it.from == 0 && message(&it.body).is_some_and(is_it)
        };
        let told = Vec::from_iter(sent.iter().filter(is_map).map(|it| it.to));
        for node in 1..HUNDREDS {
            let wanted = if assignment(&net, &map, node).may_be_head() { 2 } else { copies };
            assert_eq!(told.iter().filter(|&&it| it == node).count(), wanted, "{loss} {chunk_len}");
        }
    }
}

#[test]
fn the_lost_calls_that_end_just_before_a_map_do_not_raise_the_loss_that_it_is_made_for() {
    let (mut net, peer) = (Net::of(2), ValidatorIndex(1));
    let loss = net.with(0, |node, mut now| {
        let peers = &mut node.link_mut().out.peers;
        // Among 2,000 members at a loss of 15%, 560 calls need a second probe, and those end last.
        let early = (0..1000).map(|nth| (false, nth % 25 < 7));
        for (is_call, is_lost) in early.chain([(true, true); 560]) {
            for probe in 0..=u8::from(is_lost) {
                now = now + ms(1);
                peers.note_probe(peer, Nonce::at(now), None);
                if is_call && probe == 0 {
                    peers.note_burst(peer);
                }
            }
            let answer = (Nonce::at(now), peers.challenge(peer, Nonce::at(now)));
            assert!(peers.answered(now, peer, true, answer, None));
        }
        peers.loss().unwrap()
    });
    assert!((0.14..0.16).contains(&loss), "{loss}");
}

#[test]
fn a_leader_of_many_has_no_duty_from_two_slots_before_its_own_to_one_after() {
    let mut file = file([1; NODES]);
    file.leaders = (0..10).map(|node| key(node).public()).collect();
    file.protocol.fanout = 10;
    let mut net = Net::new(file);
    let map = first_wave_map(&mut net, 4);
    let idle = (0..NODES).filter(|&node| !assignment(&net, &map, node).may_relay());
    assert_eq!(Vec::from_iter(idle), [3, 4, 5, 6]);
}

#[test]
fn a_leader_that_stands_out_by_its_lag_sends_far_fewer_probes() {
    thread_local!(static QUEUE_MS: Cell<u64> = const { Cell::new(0) });
    let probes = |most_ms: u64| {
        let mut net = three_cities([1; NODES]);
        net.distance = |from, to| distance(from, to) + if to == 0 { QUEUE_MS.get() } else { 0 };
        QUEUE_MS.set(0);
        for slot in 0..12 {
            if slot == 8 {
                net.record();
            }
            net.publish(slot, None, &bytes(100_000, slot));
            for _ in 0..if slot < 3 { 0 } else { 3 } {
                QUEUE_MS.set((QUEUE_MS.get() + 20).min(most_ms));
                net.run(100);
            }
        }
        net.recorded().iter().filter(|it| it.from == 0 && is_probe(it)).count()
    };
    let (calm, slow) = (probes(0), probes(200));
    assert!(slow < calm * 3 / 4, "{slow} against {calm}");
}
