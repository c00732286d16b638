//! What a minority can do with the budgets by which honest nodes pace their waves (R6, L3).

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use kestrel_protocol::{
    Assignment, BlockStatus, Body, Counter, Event, RelayMapId, Route, ValidatorFile, WaveTrees,
    default_map,
};
use kestrel_shred::{BlockRef, Slot, VerifiedShred};

use crate::net::{Net, Sent, bytes, id_of, key, ms, with_links};
use crate::traffic::{
    announcement, first_wave_map, first_wave_shred, fixed_trees, is_later_wave, is_status, rank,
    send_to_head, status_of, wave_shred,
};

const VICTIM: usize = 1;

/// The rate, in Mbit/s, of the shreds that `counts` picks among those sent in `millis`.
fn mbit(sent: &[Sent], millis: usize, counts: impl Fn(&Sent) -> bool) -> usize {
    let shreds = sent.iter().filter(|sent| counts(sent) && wave_shred(&sent.body).is_some());
    shreds.map(|sent| 8 * sent.body.wire_len()).sum::<usize>() / (1000 * millis)
}

/// The maps of the laps of `slot`, which are all that its leader has beside the first wave's.
fn laps_of(net: &Net, slot: u64) -> Vec<(RelayMapId, WaveTrees)> {
    let ids = (0..RelayMapId::LATER_WAVES).map(RelayMapId::later_wave);
    ids.map(|id| (id, fixed_trees(net, slot, id))).collect()
}

fn send_in_every_lap(net: &mut Net, laps: &[(RelayMapId, WaveTrees)], shred: &VerifiedShred) {
    laps.iter().for_each(|(id, trees)| send_to_head(net, trees, *id, shred.clone()));
}

/// How long after the end of its first wave the last of `nodes` had `block`, in ms.
fn longest_wait(net: &Net, block: BlockRef, nodes: Range<usize>) -> Option<u128> {
    let sent = net.nodes[0].when(|event| *event == Event::Sent(block)).unwrap();
    let is_it =
        |event: &Event| matches!(event, Event::Complete { info, .. } if info.block == block);
    let waits = nodes.map(|node| Some((net.nodes[node].when(is_it)? - sent).as_millis()));
    waits.collect::<Option<Vec<_>>>()?.into_iter().max()
}

// Bug 71.
#[test]
fn a_map_whose_other_members_stand_behind_one_relay_cannot_have_a_leafs_link_filled() {
    const NODES: usize = 40;
    const VICTIMS: Range<usize> = 1..4;
    const ONLY_RELAY: usize = 4;
    // An eighth of the usual block, on an eighth of 1 Gbit/s.
    const LINK_MBIT: usize = 125;
    const SPARE_MBIT: usize = (900 - 320) / 8;
    let file = ValidatorFile { max_block_bytes: 1_000_000, ..with_links(NODES, LINK_MBIT as u32) };
    let mut net = Net::new(file);
    net.nodes[0].linked = false;
    // Slot 0 ended two seconds ago, and is live for two more.
    net.run_to_slot(6);

    // The heads serve the victims themselves. Everyone else counts as a recipient too, and so makes the
    // victims seem a small part of the wave.
    let mut map = default_map(&net.cluster, Slot(0));
    map.shape.relays = 1;
    map.members.fill(Assignment::new(Some(1), false, true));
    map.members[rank(&net, ONLY_RELAY)] = Assignment::new(Some(1), true, false);
    for victim in VICTIMS {
        map.members[rank(&net, victim)] = Assignment::new(Some(0), false, false);
    }
    let sets = net.shred(0, None, &bytes(1_000_000, 1));
    for (nth, id) in (0..RelayMapId::LATER_WAVES).map(RelayMapId::later_wave).enumerate() {
        // The first 100 ms may be sent as a burst, and are not counted.
        if nth == 3 {
            net.record();
        }
        (1..NODES).for_each(|node| net.inject(0, node, announcement(&net, 0, 0, id, &map)));
        let trees = fixed_trees(&net, 0, id);
        for set in &sets[..7] {
            for shred in set.shreds() {
                let head = trees.tree(shred.signed_header().number, shred.index()).head();
                net.inject(0, head.get(), Body::Shred(Route::Tree(id), shred.into()));
            }
            net.run(6);
        }
    }
    let rate = mbit(&net.recorded(), 3 * 7 * 6, |sent| sent.to == VICTIM);
    assert!(
        rate <= LINK_MBIT,
        "one slot had {rate} Mbit/s sent to a link of {LINK_MBIT}, of which {SPARE_MBIT} are spare"
    );
}

// Bug 70.
#[test]
fn members_that_send_an_honest_block_again_under_the_default_map_do_not_stop_its_later_waves() {
    // The default map has relays only among more members than the `fanout`.
    const CITY: Range<usize> = 231..234;
    const HOSTILE: Range<usize> = 234..260;
    const SLOT: u64 = 2;
    let late = |sends_again: bool| {
        // An eighth of the usual block, on an eighth of 1 Gbit/s.
        let mut file = with_links(HOSTILE.end, 125);
        (file.max_block_bytes, file.protocol.repair) = (1_000_000, false);
        let mut net = Net::new(file);
        net.loss = 0.15;
        // The attackers capture the zone of a distant city, which then depends on the later waves.
        net.distance = |a, b| if (a < CITY.start) == (b < CITY.start) { 3 } else { 100 };
        net.meddler = Box::new(|from, _, body| {
            (!HOSTILE.contains(&from) || wave_shred(&body).is_none()).then_some(body)
        });
        let bytes = bytes(1_000_000, 1);
        let block = net.stream(SLOT, &bytes, 15_384);
        net.run_until(net.cluster.clock().end(Slot(SLOT)) + ms(300));

        // Each attacker passes on just the shreds that it would owe, had the leader used the default map.
        let (id, map) = (RelayMapId::DEFAULT, default_map(&net.cluster, Slot(SLOT)));
        let trees = WaveTrees::new(&net.cluster, Slot(SLOT), id, &map);
        let sets = net.shred(SLOT, None, &bytes);
        for set in &sets {
            for shred in set.shreds().filter(|_| sends_again) {
                let tree = trees.tree(shred.signed_header().number, shred.index());
                let head = tree.head().get();
                let relays = tree.children(tree.head()).filter(|it| it.has_duty);
                for relay in relays.filter(|_| HOSTILE.contains(&head)) {
                    let body = Body::Shred(Route::Tree(id), shred.clone().into());
                    net.inject(head, relay.validator.get(), body);
                }
            }
            net.run(40);
        }
        net.run(1000);
        let is_late =
            |&node: &usize| longest_wait(&net, block, node..node + 1).is_none_or(|it| it > 1000);
        (1..HOSTILE.start).filter(is_late).count()
    };
    assert_eq!([late(false), late(true)], [0, 0], "honest nodes that were late, of 233");
}

// Bug 70.
#[test]
fn heads_that_send_a_first_waves_unsent_shreds_late_do_not_stop_its_last_resort() {
    const STARVED: usize = 233;
    const HOSTILE: Range<usize> = 234..260;
    const SLOT: u64 = 2;
    let wait = |sends_more: bool| {
        // An eighth of the usual block, on an eighth of 1 Gbit/s.
        let mut file = with_links(HOSTILE.end, 125);
        (file.max_block_bytes, file.protocol.repair) = (1_000_000, false);
        let mut net = Net::new(file);
        // The attackers are the leader's nearest neighbours, and so are heads of its first wave.
        net.distance = |a, b| if a.min(b) == 0 && HOSTILE.contains(&a.max(b)) { 1 } else { 10 };
        // One node misses the first wave and cannot reach the leader, and so depends on the last resort.
        net.meddler = Box::new(|from, to, body| {
            let is_lost =
                (to == STARVED && first_wave_shred(&body).is_some()) || (from, to) == (STARVED, 0);
            (!is_lost).then_some(body)
        });
        let map = first_wave_map(&mut net, SLOT);
        let bytes = bytes(1_000_000, 1);
        let block = net.stream(SLOT, &bytes, 15_384);
        net.run_until(net.cluster.clock().end(Slot(SLOT)) + ms(350));

        // Each attacker passes on the shreds of which it is the head, but which the leader did not send.
        let id = RelayMapId::FIRST_WAVE;
        let trees = WaveTrees::new(&net.cluster, Slot(SLOT), id, &map);
        for set in net.shred(SLOT, None, &bytes) {
            for shred in set.shreds().skip(map.shape.shreds_per_set.into()).filter(|_| sends_more) {
                let tree = trees.tree(shred.signed_header().number, shred.index());
                let head = tree.head().get();
                let relays = tree.children(tree.head()).filter(|it| it.has_duty);
                let relays = relays.map(|it| it.validator.get()).filter(|&it| it != STARVED);
                for relay in relays.filter(|_| HOSTILE.contains(&head)) {
                    net.inject(head, relay, Body::Shred(Route::Tree(id), shred.clone().into()));
                }
            }
            net.run(30);
        }
        net.run(1000);
        longest_wait(&net, block, 1..HOSTILE.start)
    };
    let waits = [wait(false), wait(true)];
    assert!(waits.iter().all(|wait| wait.is_some_and(|wait| wait < 1000)), "{waits:?}");
}

// Bug 71.
#[test]
fn hostile_leaders_that_save_up_scattered_slots_cannot_have_a_leafs_link_filled() {
    const HOSTILE: [(u64, usize); 3] = [(0, 27), (4, 28), (8, 29)];
    // An eighth of the usual block, on an eighth of 1 Gbit/s.
    const LINK_MBIT: usize = 125;
    let mut file = ValidatorFile { max_block_bytes: 1_000_000, ..with_links(30, LINK_MBIT as u32) };
    file.leaders = vec![key(0).public(); 30];
    for (slot, leader) in HOSTILE {
        file.leaders[slot as usize] = key(leader).public();
    }
    let mut net = Net::new(file);
    net.run_to_slot(10);
    let (id, mut map) = (RelayMapId::later_wave(0), default_map(&net.cluster, Slot(0)));
    map.members.fill(Assignment::new(None, false, true));
    map.members[rank(&net, VICTIM)] = Assignment::new(Some(0), false, false);
    for (slot, leader) in HOSTILE {
        for node in (0..30).filter(|&node| node != leader) {
            net.inject(leader, node, announcement(&net, leader, slot, id, &map));
        }
        let trees = fixed_trees(&net, slot, id);
        let sets = net.shred(slot, None, &bytes(1_000_000, slot));
        for shred in sets.iter().flat_map(|set| set.shreds()) {
            let head = trees.tree(shred.signed_header().number, shred.index()).head();
            net.inject(leader, head.get(), Body::Shred(Route::Tree(id), shred.into()));
        }
    }
    // The first 100 ms are sent as a burst, and are not counted.
    net.run(30);
    net.record();
    net.run(150);
    let rate = mbit(&net.recorded(), 150, |sent| sent.to == VICTIM);
    assert!(rate <= LINK_MBIT, "honest heads sent {rate} Mbit/s to a link of {LINK_MBIT}");
}

// Bug 71.
#[test]
fn no_first_wave_has_its_heads_fill_a_leafs_link_during_the_next_slot() {
    const NODES: usize = 40;
    const ONLY_RELAY: usize = 4;
    const LINK_MBIT: usize = 125;
    let file = ValidatorFile { max_block_bytes: 1_000_000, ..with_links(NODES, LINK_MBIT as u32) };
    let mut net = Net::new(file);
    net.nodes[0].linked = false;
    net.run_to_slot(1);

    // The heads serve the victim themselves, and nearly everyone else stands behind one relay.
    let (id, mut map) = (RelayMapId::FIRST_WAVE, default_map(&net.cluster, Slot(0)));
    map.shape.relays = 1;
    for node in 0..NODES {
        let zone = usize::from(node >= ONLY_RELAY);
        map.members[rank(&net, node)] =
            Assignment::new(Some(zone), node == ONLY_RELAY, node > ONLY_RELAY);
    }
    (1..NODES).for_each(|node| net.inject(0, node, announcement(&net, 0, 0, id, &map)));
    let trees = WaveTrees::new(&net.cluster, Slot(0), id, &map);
    for (nth, set) in net.shred(0, None, &bytes(1_000_000, 1))[..7].iter().enumerate() {
        // The first 100 ms may be sent as a burst, and are not counted.
        if nth == 4 {
            net.record();
        }
        for shred in set.shreds() {
            let head = trees.tree(shred.signed_header().number, shred.index()).head();
            net.inject(0, head.get(), Body::Shred(Route::Tree(id), shred.into()));
        }
        net.run(8);
    }
    let rate = mbit(&net.recorded(), 3 * 8, |sent| sent.to == VICTIM);
    assert!(rate <= LINK_MBIT, "honest heads sent {rate} Mbit/s to a link of {LINK_MBIT}");
}

// Bug 71.
#[test]
fn hostile_leaders_cannot_use_up_the_budget_that_an_honest_leaders_later_waves_need() {
    const NODES: usize = 30;
    const HOSTILE: [(u64, usize); 3] = [(2, 27), (4, 28), (6, 29)];
    const SLOT: u64 = 7;
    let mut file = ValidatorFile { max_block_bytes: 1_000_000, ..with_links(NODES, 125) };
    (file.leaders, file.protocol.repair) = (vec![key(0).public(); 30], false);
    for (slot, leader) in HOSTILE {
        file.leaders[slot as usize] = key(leader).public();
    }
    let mut net = Net::new(file);
    net.loss = 0.15;
    // The victim depends on the later waves.
    net.meddler =
        Box::new(|_, to, body| (to != VICTIM || first_wave_shred(&body).is_none()).then_some(body));
    net.run_until(net.cluster.clock().start(Slot(SLOT)) - ms(100));

    // Each hostile leader has every head send the victim more than all three together may.
    let (id, heads) = (RelayMapId::later_wave(0), VICTIM + 1..27);
    let mut floods = HOSTILE.map(|(slot, leader)| {
        for head in heads.clone() {
            let mut map = default_map(&net.cluster, Slot(slot));
            map.members.fill(Assignment::new(None, false, false));
            map.members[rank(&net, head)] = Assignment::new(None, false, true);
            map.members[rank(&net, VICTIM)] = Assignment::new(Some(0), false, false);
            net.inject(leader, head, announcement(&net, leader, slot, id, &map));
        }
        let sets = net.shred(slot, None, &bytes(1_000_000, slot));
        (laps_of(&net, slot), Vec::from_iter(sets.iter().flat_map(|set| set.shreds())).into_iter())
    });
    let mut block = None;
    for tick in 0..600 {
        if tick == 50 {
            block = Some(net.publish(SLOT, None, &bytes(1_000_000, 1)));
        }
        for (laps, shreds) in &mut floods {
            shreds.take(3).for_each(|shred| send_in_every_lap(&mut net, laps, &shred));
        }
        net.run(2);
    }
    let wait = longest_wait(&net, block.unwrap(), VICTIM..VICTIM + 1);
    assert!(wait.is_some_and(|wait| wait < 1000), "{wait:?}");
}

// Bug 70.
#[test]
fn heads_that_send_a_later_waves_unsent_shreds_give_no_honest_node_anything_to_relay() {
    const NODES: usize = 30;
    const HOSTILE: Range<usize> = 27..30;
    const SLOT: u64 = 2;
    let mut file = ValidatorFile { max_block_bytes: 1_000_000, ..with_links(NODES, 125) };
    (file.protocol.repair, file.protocol.acknowledge) = (false, false);
    let mut net = Net::new(file);
    let bytes = bytes(300_000, 1);
    net.publish(SLOT, None, &bytes);
    net.run(600);
    assert!(net.nodes[0].count(Counter::LapShreds) > 0);

    let relayed =
        |net: &Net| Vec::from_iter(net.nodes.iter().map(|it| it.count(Counter::RelayedShreds)));
    let (before, sets) = (relayed(&net), net.shred(SLOT, None, &bytes));
    net.record();
    for (id, trees) in laps_of(&net, SLOT) {
        for shred in sets.iter().flat_map(|set| set.shreds()) {
            let head = trees.tree(shred.signed_header().number, shred.index()).head().get();
            for node in (1..HOSTILE.start).filter(|_| HOSTILE.contains(&head)) {
                net.inject(head, node, Body::Shred(Route::Tree(id), shred.clone().into()));
            }
        }
    }
    assert_eq!(relayed(&net), before);
    assert!(!net.recorded().iter().any(|sent| is_later_wave(&sent.body)));
}

#[test]
fn attackers_that_ask_for_a_block_in_turn_do_not_make_the_leaders_next_blocks_late() {
    const HOSTILE: Range<usize> = 81..90;
    const SLOTS: [u64; 4] = [6, 7, 8, 9];
    const STEP_MS: usize = 5;
    const STEPS_IN_SLOT: usize = 20;
    // An eighth of the usual bytes a second, on an eighth of 1 Gbit/s.
    const CHUNK_LEN: usize = 12_500;
    let waits = |asks_in_turn: bool| {
        let mut file = with_links(90, 125);
        file.slot_ms = (STEP_MS * STEPS_IN_SLOT) as _;
        (file.max_block_bytes, file.protocol.repair) = (CHUNK_LEN * STEPS_IN_SLOT, false);
        let mut net = Net::new(file);
        net.loss = 0.01;
        // The attackers are the leader's only neighbours, and so are the heads of its first waves.
        net.distance = |a, b| {
            let city = |node| if node == 0 || HOSTILE.contains(&node) { 0 } else { 1 + node / 56 };
            [[2, 125, 125], [125, 2, 100], [125, 100, 2]][city(a)][city(b)]
        };
        net.meddler = Box::new(|from, _, body| {
            let is_withheld = wave_shred(&body).is_some() || is_status(&body);
            (!HOSTILE.contains(&from) || !is_withheld).then_some(body)
        });
        let blocks = SLOTS.map(|slot| bytes(CHUNK_LEN * STEPS_IN_SLOT, slot));
        net.run_to_slot(SLOTS[0]);
        for step in 0..SLOTS.len() * STEPS_IN_SLOT + 300 {
            for (nth, (slot, block)) in SLOTS.map(Slot).into_iter().zip(&blocks).enumerate() {
                let Some(age) = step.checked_sub(nth * STEPS_IN_SLOT) else { break };
                if age == 0 {
                    net.with(0, |it, now| it.begin_block(now, slot, None)).unwrap();
                }
                if let Some(chunk) = block.chunks(CHUNK_LEN).nth(age) {
                    net.with(0, |it, now| it.append_block(now, slot, chunk.to_vec().into()))
                        .unwrap();
                }
                if age == STEPS_IN_SLOT - 1 {
                    net.with(0, |it, now| it.finish_block(now, slot)).unwrap();
                }
                // Each attacker claims every set at first, and takes that back when its turn comes.
                for (turn, attacker) in HOSTILE.enumerate() {
                    let status = match age {
                        1 => status_of([BlockStatus::Done(slot..slot.next())]),
                        _ if asks_in_turn && age == 20 + 25 * turn => status_of([]),
                        _ => continue,
                    };
                    net.inject(attacker, 0, status);
                }
            }
            net.run(STEP_MS as u64);
        }
        let ids = SLOTS.iter().zip(&blocks).map(|(&slot, it)| id_of(&net.shred(slot, None, it)));
        Vec::from_iter(ids.map(|block| longest_wait(&net, block, 1..HOSTILE.start)))
    };
    let (withheld, asked) = (waits(false), waits(true));
    let is_on_time = |wait: &Option<u128>| wait.is_some_and(|wait| wait < 1000);
    assert!(asked.iter().all(is_on_time), "{asked:?}, against {withheld:?} if they only withhold");
}

/// A hostile leader's slot, the wave that it abuses, and when it begins, in ms from the start of slot 7.
type Flood = (u64, RelayMapId, u64);

/// Whether the victim has the honest block of slot 7 on time, while up to three hostile leaders sign each head a map
/// in which it serves the victim alone. The victim's link drops at random whatever exceeds its rate.
fn is_on_time_amid(floods: &[Flood], misses_first_wave: bool) -> bool {
    const HONEST_SLOT: u64 = 7;
    const NODES: usize = 30;
    const HOSTILE: Range<usize> = 27..NODES;
    // An eighth of the usual block, on an eighth of 1 Gbit/s.
    const LINK_MBIT: usize = 125;
    const STEP_MS: u64 = 10;
    let mut file =
        ValidatorFile { max_block_bytes: 1_000_000, ..with_links(NODES, LINK_MBIT as u32) };
    (file.leaders, file.protocol.repair) = (vec![key(0).public(); 30], false);
    let leader_of = |slot| HOSTILE.start + floods.iter().position(|it| it.0 == slot).unwrap();
    for &(slot, ..) in floods {
        file.leaders[slot as usize] = key(leader_of(slot)).public();
    }
    let mut net = Net::new(file);
    (net.loss, net.distance) = (0.15, |_, _| 100);
    HOSTILE.for_each(|node| net.nodes[node].linked = false);
    let (offered, room) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(1.0)));
    let (its_offered, its_room) = (offered.clone(), room.clone());
    let mut rng = fastrand::Rng::with_seed(1);
    net.meddler = Box::new(move |_, to, body| {
        let is_own = first_wave_shred(&body).is_some_and(|it| it.slot == Slot(HONEST_SLOT));
        if to != VICTIM {
            return Some(body);
        } else if misses_first_wave && is_own {
            return None;
        }
        its_offered.set(its_offered.get() + body.wire_len());
        (rng.f64() < its_room.get()).then_some(body)
    });
    let mut shreds = Vec::from_iter(floods.iter().map(|&(slot, ..)| {
        let sets = net.shred(slot, None, &bytes(1_000_000, slot));
        (laps_of(&net, slot), Vec::from_iter(sets.iter().flat_map(|set| set.shreds())).into_iter())
    }));
    let (slot, block, heads) = (Slot(HONEST_SLOT), bytes(1_000_000, 1), VICTIM + 1..HOSTILE.start);
    let mut chunks = block.chunks(25_000);
    net.run_to_slot(HONEST_SLOT);
    net.with(0, |it, now| it.begin_block(now, slot, None)).unwrap();
    for millis in (0..1500).step_by(STEP_MS as usize) {
        if let Some(chunk) = chunks.next() {
            net.with(0, |it, now| it.append_block(now, slot, chunk.to_vec().into())).unwrap();
            if chunks.len() == 0 {
                net.with(0, |it, now| it.finish_block(now, slot)).unwrap();
            }
        }
        for (&(slot, id, from), (laps, shreds)) in floods.iter().zip(&mut shreds) {
            let leader = leader_of(slot);
            for head in heads.clone().filter(|_| millis == from) {
                let mut map = default_map(&net.cluster, Slot(slot));
                map.members.fill(Assignment::new(None, false, false));
                map.members[rank(&net, head)] = Assignment::new(None, false, true);
                map.members[rank(&net, VICTIM)] = Assignment::new(Some(0), false, false);
                net.inject(leader, head, announcement(&net, leader, slot, id, &map));
            }
            let count = if id.is_later_wave() { 3 } else { 50 };
            for shred in shreds.take(if millis < from { 0 } else { count }) {
                if id.is_later_wave() {
                    send_in_every_lap(&mut net, laps, &shred);
                }
                let body = Body::Shred(Route::Tree(id), shred.into());
                heads.clone().for_each(|head| net.inject(leader, head, body.clone()));
            }
        }
        net.run(STEP_MS);
        room.set((LINK_MBIT * 125 * STEP_MS as usize) as f64 / offered.take() as f64);
    }
    let block = id_of(&net.shred(HONEST_SLOT, None, &block));
    longest_wait(&net, block, VICTIM..VICTIM + 1).is_some_and(|wait| wait < 1000)
}

#[test]
fn the_later_waves_of_hostile_neighbours_leave_enough_for_those_of_an_honest_slot() {
    let floods = [8, 9, 6].map(|slot| (slot, RelayMapId::later_wave(0), 0));
    assert!(is_on_time_amid(&floods[..1], true), "one hostile neighbour was enough");
    assert!(is_on_time_amid(&floods, true), "late: its later waves were starved");
}

// Bug 111.
#[test]
#[should_panic(expected = "late: its link was full")]
fn first_waves_with_a_map_for_each_head_make_no_neighbouring_block_late() {
    let floods =
        [(8, 700), (9, 900), (10, 1100)].map(|(slot, at)| (slot, RelayMapId::FIRST_WAVE, at));
    assert!(is_on_time_amid(&[], true), "no attack was needed");
    for shift in [0, 20, 40, 60] {
        let floods = floods.map(|(slot, id, at)| (slot, id, at - shift));
        assert!(is_on_time_amid(&floods, true), "late: its link was full");
    }
}

#[test]
fn honest_leaders_in_turn_serve_a_node_that_depends_on_all_their_later_waves() {
    const SLOTS: Range<u64> = 2..8;
    let mut file = ValidatorFile { max_block_bytes: 1_000_000, ..with_links(30, 125) };
    let leader_of = |slot| 10 + slot as usize;
    file.leaders = Vec::from_iter((0..20).map(|slot| key(leader_of(slot)).public()));
    file.protocol.repair = false;
    let mut net = Net::new(file);
    (net.loss, net.distance) = (0.15, |_, _| 100);
    net.meddler =
        Box::new(|_, to, body| (to != VICTIM || first_wave_shred(&body).is_none()).then_some(body));
    for slot in SLOTS {
        let leader = leader_of(slot);
        net.run_to_slot(slot);
        net.with(leader, |it, now| it.begin_block(now, Slot(slot), None)).unwrap();
        for chunk in bytes(1_000_000, slot).chunks(25_000) {
            net.with(leader, |it, now| it.append_block(now, Slot(slot), chunk.to_vec().into()))
                .unwrap();
            net.run(9);
        }
        net.with(leader, |it, now| it.finish_block(now, Slot(slot))).unwrap();
    }
    net.run(1200);
    let waits = Vec::from_iter(SLOTS.map(|slot| {
        let block = id_of(&net.shred(slot, None, &bytes(1_000_000, slot)));
        let sent = net.nodes[leader_of(slot)].when(|event| *event == Event::Sent(block))?;
        let is_it =
            |event: &Event| matches!(event, Event::Complete { info, .. } if info.block == block);
        Some((net.nodes[VICTIM].when(is_it)? - sent).as_millis())
    }));
    assert!(waits.iter().all(|wait| wait.is_some_and(|wait| wait < 1000)), "{waits:?}");
}

// Bug 191.
#[test]
#[should_panic(expected = "two maps drew the slot's budget twice")]
fn the_waves_of_a_slot_under_two_maps_share_one_budget() {
    const NODES: usize = 40;
    const ONLY_HEAD: usize = 4;
    const SPARE_MBIT: usize = (900 - 320) / 8;
    let rate = |uses_default_map: bool| {
        let file = ValidatorFile { max_block_bytes: 1_000_000, ..with_links(NODES, 125) };
        let mut net = Net::new(file);
        net.nodes[0].linked = false;
        net.run_to_slot(1);
        let default = default_map(&net.cluster, Slot(0));
        let mut own = default.clone();
        own.members.fill(Assignment::new(None, false, false));
        own.members[rank(&net, ONLY_HEAD)] = Assignment::new(None, false, true);
        own.members[rank(&net, VICTIM)] = Assignment::new(Some(0), false, false);
        let id = RelayMapId::FIRST_WAVE;
        (1..NODES).for_each(|node| net.inject(0, node, announcement(&net, 0, 0, id, &own)));
        net.record();
        let waves = [(id, &own), (RelayMapId::DEFAULT, &default)];
        let sets = net.shred(0, None, &bytes(1_000_000, 1));
        for (id, map) in waves.into_iter().take(1 + usize::from(uses_default_map)) {
            let trees = WaveTrees::new(&net.cluster, Slot(0), id, map);
            for shred in sets.iter().flat_map(|set| set.shreds()) {
                let head = trees.tree(shred.signed_header().number, shred.index()).head();
                if (head.get() == ONLY_HEAD) == (id == RelayMapId::FIRST_WAVE) {
                    net.inject(0, head.get(), Body::Shred(Route::Tree(id), shred.into()));
                }
            }
        }
        net.run(100);
        mbit(&net.recorded(), 100, |sent| sent.to == VICTIM)
    };
    // Another 100 ms of the spare rate may be sent as a burst.
    let (one, two) = (rate(false), rate(true));
    assert!((1..=2 * SPARE_MBIT).contains(&one), "{one} Mbit/s under one map");
    assert!(two <= 2 * SPARE_MBIT, "two maps drew the slot's budget twice: {two}, and not {one}");
}
