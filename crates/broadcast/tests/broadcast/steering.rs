//! What a tenth of the stake and of the keys can do to the control loop.

use std::ops::Range;

use kestrel_protocol::{
    Assignment, Body, Counter, Event, Message, RelayMapId, Report, Route, WaveTrees, default_map,
};
use kestrel_shred::{BlockRef, Slot};

use crate::net::{Net, bytes, file, key, with_links};
use crate::traffic::{announcement, first_wave_shred, message, status_of, wave_shred};

#[test]
fn attackers_that_capture_a_small_citys_zone_make_no_full_block_late_there() {
    const CITY: Range<usize> = 231..234;
    const HOSTILE: Range<usize> = 234..260;
    let late = |is_attacked: bool| {
        // An eighth of the usual block, on an eighth of 700 Mbit/s.
        let mut file = with_links(260, 88);
        (file.max_block_bytes, file.protocol.repair) = (1_000_000, false);
        let mut net = Net::new(file);
        net.loss = 0.15;
        net.distance = |a, b| if (a < CITY.start) == (b < CITY.start) { 3 } else { 40 };
        net.meddler = Box::new(move |from, _, body| {
            (!is_attacked || !HOSTILE.contains(&from) || wave_shred(&body).is_none())
                .then_some(body)
        });
        let block = net.stream(2, &bytes(1_000_000, 1), 15_250);
        net.run(1000);
        Vec::from_iter((0..HOSTILE.start).filter(|&it| net.nodes[it].completed(block).is_none()))
    };
    assert_eq!([late(false), late(true)], [[0; 0]; 2]);
}

/// Has the leader of `slot` make everyone a head, and send nothing to the heads from node 40 on.
fn frame_heads(net: &mut Net, slot: u64) {
    net.run_to_slot(slot);
    let leader = net.cluster.leader(Slot(slot)).get();
    let mut map = default_map(&net.cluster, Slot(slot));
    map.members.fill(Assignment::new(Some(0), false, true));
    let trees = WaveTrees::new(&net.cluster, Slot(slot), RelayMapId::FIRST_WAVE, &map);
    let map = announcement(net, leader, slot, RelayMapId::FIRST_WAVE, &map);
    (0..net.nodes.len())
        .filter(|&it| it != leader)
        .for_each(|it| net.inject(leader, it, map.clone()));
    for (number, set) in (0..).zip(net.shred(slot, None, &bytes(4 << 17, slot))) {
        for index in set.header().shape.indices() {
            let head = trees.tree(number, index).head().get();
            if head < 40 {
                let route = Route::Tree(RelayMapId::FIRST_WAVE);
                net.inject(leader, head, Body::Shred(route, set.shred(index).into()));
            }
        }
    }
}

#[test]
fn a_leader_with_two_slots_in_six_seconds_gets_no_honest_head_demoted() {
    const FRAMER: usize = 1;
    let mut file = file([1; 90]);
    file.protocol.fanout = 10;
    let leader = |slot| key(if slot == 8 || slot == 18 { FRAMER } else { 0 }).public();
    file.leaders = (0..200).map(leader).collect();
    let mut net = Net::new(file);
    net.distance = |a, b| if (a < 30) == (b < 30) { 3 } else { 40 };
    net.meddler = Box::new(|from, _, body| {
        (from != FRAMER || !matches!(message(&body), Some(Message::RelayMap(_)))).then_some(body)
    });
    for slot in 0..24 {
        match slot {
            8 | 18 => frame_heads(&mut net, slot),
            _ => _ = net.publish(slot, None, &bytes(140_000, slot)),
        }
    }
    net.run_to_slot(85);
    let counts = |net: &Net| {
        [Counter::RelaysDemoted, Counter::SafeFirstWaves].map(|it| net.nodes[0].count(it))
    };
    let before = counts(&net);
    net.run_to_slot(86);
    let after = counts(&net);
    assert_eq!(
        [after[0] - before[0], after[1] - before[1]],
        [0, 0],
        "demoted, and safe, 27 s later"
    );
}

#[test]
fn a_leader_that_holds_back_scattered_slots_cannot_have_them_judged_in_a_row() {
    const FRAMER: usize = 1;
    const HOSTILE: [u64; 3] = [8, 12, 16];
    let mut file = file([1; 90]);
    file.protocol.fanout = 10;
    let leader = |slot| key(if HOSTILE.contains(&slot) { FRAMER } else { 0 }).public();
    file.leaders = (0..200).map(leader).collect();
    let mut net = Net::new(file);
    net.distance = |a, b| if (a < 30) == (b < 30) { 3 } else { 40 };
    net.meddler = Box::new(|from, _, body| {
        (from != FRAMER || !matches!(message(&body), Some(Message::RelayMap(_)))).then_some(body)
    });
    for slot in 0..22 {
        match slot {
            16 => {
                net.run_to_slot(slot);
                HOSTILE.into_iter().for_each(|slot| frame_heads(&mut net, slot));
            }
            8 | 12 => {}
            _ => _ = net.publish(slot, None, &bytes(140_000, slot)),
        }
    }
    net.run_to_slot(24);
    let counts = [Counter::RelaysDemoted, Counter::SafeFirstWaves].map(|it| net.nodes[0].count(it));
    assert_eq!(counts, [0, 0], "demoted, and safe");
}

/// How long after the end of its first wave the last of `nodes` had `block`, in ms.
fn longest_wait(net: &Net, block: BlockRef, nodes: Range<usize>) -> Option<u128> {
    let sent = net.nodes[0].when(|event| *event == Event::Sent(block)).unwrap();
    let is_it =
        |event: &Event| matches!(event, Event::Complete { info, .. } if info.block == block);
    let waits = nodes.map(|node| Some((net.nodes[node].when(is_it)? - sent).as_millis()));
    waits.collect::<Option<Vec<_>>>()?.into_iter().max()
}

#[test]
fn heads_that_answer_probes_late_do_not_hold_up_everyones_later_waves() {
    const STARVED: usize = 89;
    const HOSTILE: Range<usize> = 90..100;
    let wait = |distance: fn(usize, usize) -> u64| {
        // A tenth of the keys has a tenth of the stake. Most of the rest is with ten validators.
        let stake = |node| {
            if HOSTILE.contains(&node) {
                100
            } else if node < 10 {
                740
            } else {
                20
            }
        };
        let mut file = file((0..100).map(stake));
        file.protocol.repair = false;
        let mut net = Net::new(file);
        net.distance = distance;
        net.meddler = Box::new(|from, to, body| match message(&body) {
            // The threat model grants the attackers the safe gear.
            Some(Message::Alive(nonce, challenge, Some(report), _)) if from >= 70 => {
                let report = Report { delivery_percent: Some(0), ..report };
                Some(Message::Alive(nonce, challenge, Some(report), Default::default()).encode())
            }
            _ => (to != STARVED || first_wave_shred(&body).is_none()).then_some(body),
        });
        let block = net.publish(8, None, &bytes(300_000, 1));
        net.run(1500);
        longest_wait(&net, block, 1..HOSTILE.start).unwrap()
    };
    let calm = wait(|_, _| 10);
    let attacked = wait(|from, to| if HOSTILE.contains(&from) && to == 0 { 1000 } else { 10 });
    assert!(attacked < calm + 100, "{attacked} ms against {calm}");
}

#[test]
fn a_running_slots_later_waves_do_not_starve_those_of_the_leaders_earlier_slots() {
    const STARVED: usize = 17;
    const HOSTILE: Range<usize> = 18..20;
    // An eighth of the usual block, on an eighth of 700 Mbit/s. One slot's later waves can then fill the spare rate.
    let mut file = with_links(20, 88);
    (file.max_block_bytes, file.protocol.repair) = (1_000_000, false);
    let mut net = Net::new(file);
    net.distance = |_, _| 3;
    net.meddler = Box::new(|from, to, body| match message(&body) {
        Some(Message::Status(_)) if HOSTILE.contains(&from) => Some(status_of([])),
        _ => (to != STARVED || first_wave_shred(&body).is_none()).then_some(body),
    });
    let blocks = [2, 3, 4, 5].map(|slot| net.stream(slot, &bytes(1_000_000, slot), 15_400));
    net.run(1000);
    let waits = blocks.map(|block| longest_wait(&net, block, 1..HOSTILE.start));
    assert!(waits.iter().all(|wait| wait.is_some_and(|wait| wait < 1000)), "{waits:?}");
}

#[test]
fn attackers_that_capture_a_zone_make_no_block_of_a_leader_with_four_slots_in_a_row_late() {
    const CITY: Range<usize> = 231..234;
    const HOSTILE: Range<usize> = 234..260;
    // An eighth of the usual block, on an eighth of 1 Gbit/s.
    let mut file = with_links(260, 125);
    (file.max_block_bytes, file.protocol.repair) = (1_000_000, false);
    let mut net = Net::new(file);
    net.loss = 0.15;
    net.distance = |a, b| if (a < CITY.start) == (b < CITY.start) { 3 } else { 40 };
    net.meddler = Box::new(|from, _, body| {
        (!HOSTILE.contains(&from) || wave_shred(&body).is_none()).then_some(body)
    });
    let blocks = [2, 3, 4, 5].map(|slot| net.stream(slot, &bytes(1_000_000, slot), 15_384));
    net.run(1000);
    let waits = blocks.map(|block| longest_wait(&net, block, 1..HOSTILE.start));
    assert!(waits.iter().all(|wait| wait.is_some_and(|wait| wait < 1000)), "{waits:?}");
}
