//! Honest clusters whose leaders use all the time that the protocol gives them.

use std::time::Duration;

use kestrel_protocol::{
    Body, Counter, EpochSpec, Event, Message, RelayMapId, Request, Route, ValidatorFile, WallOffset,
};
use kestrel_shred::{Slot, VerifiedShred};

use crate::net::*;
use crate::traffic::{first_wave_shred, message, wave_shred};

const NODES: usize = 100;

/// Has node 0 publish a full block in slot 2, from `delay_ms` after its start and evenly over `millis`, at
/// 15% loss. Returns how many nodes did not have it within 1 s of its last shred, or needed repair for it.
fn not_on_time(delay_ms: u64, millis: u64) -> usize {
    not_on_time_in_parts(delay_ms, millis, 40)
}

/// The same, for a block that is handed over in so many `parts`.
fn not_on_time_in_parts(delay_ms: u64, millis: u64, parts: u64) -> usize {
    // An eighth of the usual largest block, on an eighth of 1 Gbit/s.
    let mut net = Net::new(ValidatorFile { max_block_bytes: 1_000_000, ..with_links(NODES, 125) });
    net.loss = 0.15;
    net.distance = |a, b| if a / 25 == b / 25 { 5 } else { 75 };
    let (slot, bytes) = (Slot(2), bytes(1_000_000, 2));
    net.run_until(net.cluster.clock().start(slot) + ms(delay_ms));
    net.with(0, |it, now| it.begin_block(now, slot, None)).unwrap();
    for chunk in bytes.chunks(bytes.len() / parts as usize) {
        net.run(millis / parts);
        net.with(0, |it, now| it.append_block(now, slot, chunk.to_vec().into())).unwrap();
    }
    net.with(0, |it, now| it.finish_block(now, slot)).unwrap();
    net.run(3000);

    let block = id_of(&net.shred(slot.0, None, &bytes));
    let sent = net.nodes[0].when(|event| *event == Event::Sent(block)).unwrap();
    let is_it = |event: &Event| match event {
        Event::Complete { info, repaired, .. } => info.block == block && !repaired,
        _ => false,
    };
    let others = net.nodes[1..].iter();
    others.filter(|node| node.when(is_it).is_none_or(|at| at > sent + ms(1000))).count()
}

#[test]
fn a_block_that_is_begun_after_its_slot_needs_no_repair() {
    assert_eq!([not_on_time(0, 400), not_on_time(1000, 400), not_on_time(1350, 400)], [0, 0, 0]);
}

#[test]
fn a_block_that_is_streamed_for_two_seconds_needs_no_repair() {
    assert_eq!([not_on_time(0, 1200), not_on_time(0, 2000)], [0, 0]);
}

#[test]
fn a_block_whose_leader_pauses_until_the_nodes_ask_for_it_needs_no_repair() {
    // The last part comes just as the nodes first ask, or when they have long been asking.
    let late = [not_on_time_in_parts(0, 1280, 1), not_on_time_in_parts(0, 2500, 2)];
    assert_eq!(late, [0, 0]);
}

#[test]
fn a_node_leaves_the_block_of_a_leader_whose_clock_is_slow_to_the_last_resort() {
    let mut net = Net::new(ValidatorFile { max_block_bytes: 2_000_000, ..with_links(10, 200) });
    net.distance = |_, _| 100;
    net.with(0, |it, now| it.set_wall_offset(now, WallOffset::from_ms(-390)));
    // The leader does not hear node 9, which gets only a few shreds of each set of the first wave.
    net.meddler = Box::new(|from, to, body| {
        let is_lost = to == 9 && first_wave_shred(&body).is_some_and(|it| it.index % 11 != 0);
        (!is_lost && (from, to) != (9, 0)).then_some(body)
    });
    let (slot, bytes) = (Slot(5), bytes(2_000_000, 1));
    net.run_until(net.cluster.clock().start(slot) + ms(390));
    net.with(0, |it, now| it.begin_block(now, slot, None)).unwrap();
    for chunk in bytes.chunks(bytes.len() / 10) {
        net.run(40);
        net.with(0, |it, now| it.append_block(now, slot, chunk.to_vec().into())).unwrap();
    }
    net.with(0, |it, now| it.finish_block(now, slot)).unwrap();
    net.run(1000);
    assert_eq!(net.nodes[9].completed(id_of(&net.shred(slot.0, None, &bytes))), Some(false));
}

#[test]
fn a_node_that_misses_the_block_of_a_long_slot_has_it_or_reports_it_within_3_s_of_its_last_shred() {
    let mut net = Net::new(ValidatorFile { slot_ms: 3000, ..file([1; 10]) });
    net.run_to_slot(1);
    net.nodes[9].linked = false;
    let block = net.publish(1, None, &bytes(100_000, 1));
    net.run(1000);
    net.nodes[9].linked = true;
    net.run(5000);
    let sent = net.nodes[0].when(|event| *event == Event::Sent(block)).unwrap();
    let answered = net.nodes[9].when(|event| match event {
        Event::Complete { info, .. } => info.block == block,
        event => *event == Event::Missing(block.slot),
    });
    let wait = answered.unwrap() - sent;
    assert!(wait <= ms(3000), "the node said nothing of the slot for {wait:?}");
}

#[test]
fn a_block_that_leaves_late_in_a_long_slot_is_repaired_within_3_s_and_only_where_it_was_missed() {
    let mut net = Net::new(ValidatorFile { slot_ms: 12_000, ..file([1; 10]) });
    net.loss = 0.15;
    net.run_until(net.cluster.clock().start(Slot(1)) + ms(5000));
    net.nodes[9].linked = false;
    let block = net.publish(1, None, &bytes(300_000, 1));
    net.run(1000);
    net.nodes[9].linked = true;
    net.run(2000);
    let repaired = Vec::from_iter(net.nodes[1..].iter().map(|node| node.completed(block)));
    assert_eq!(repaired, [vec![Some(false); 8], vec![Some(true)]].concat());
}

/// Node 9 misses the waves of a block that leaves at the start of a slot under `file`. Another member then
/// sends it a shred of the set with this `number` twice a second. Returns how long node 9 waits for the block.
fn wait_with_a_trickle(file: ValidatorFile, number: usize) -> Duration {
    let mut net = Net::new(file);
    net.meddler = Box::new(|_, to, body| (to != 9 || wave_shred(&body).is_none()).then_some(body));
    let bytes = bytes(300_000, 1);
    let (block, left) = (net.publish(1, None, &bytes), net.now);
    let sets = net.shred(1, None, &bytes);
    for shred in sets[number].shreds().take(12) {
        net.inject(8, 9, Body::Shred(Route::Tree(RelayMapId::later_wave(0)), shred.into()));
        net.run(500);
    }
    let is_complete =
        |it: &Event| matches!(it, Event::Complete { info, .. } if info.block == block);
    net.nodes[9].when(is_complete).unwrap_or(net.now) - left
}

#[test]
fn a_trickle_of_shreds_does_not_put_off_the_repair_of_a_block() {
    // The block has three sets, and the trickle either hides the last or shows it.
    for (slot_ms, number) in [(12_000, 0), (12_000, 2), (400, 0), (400, 2)] {
        let wait = wait_with_a_trickle(ValidatorFile { slot_ms, ..file([1; 10]) }, number);
        assert!(wait < ms(2000), "{wait:?} with slots of {slot_ms} ms and shreds of set {number}");
    }
}

#[test]
fn a_trickle_of_shreds_does_not_put_off_repair_on_slow_links() {
    let file = ValidatorFile { slot_ms: 12_000, max_block_bytes: 1_000_000, ..with_links(10, 8) };
    // The block takes under a second to leave.
    let wait = wait_with_a_trickle(file, 2);
    assert!(wait < ms(4000), "a trickle put off repair for {wait:?}");
}

#[test]
fn a_trickle_does_not_put_off_repair_by_taking_the_use_out_of_the_peers_answers() {
    let file = ValidatorFile { slot_ms: 12_000, max_block_bytes: 1_000_000, ..with_links(10, 8) };
    let mut net = Net::new(file);
    net.meddler = Box::new(|_, to, body| (to != 9 || wave_shred(&body).is_none()).then_some(body));
    let bytes = bytes(300_000, 1);
    let block = net.publish(1, None, &bytes);
    let sets = net.shred(1, None, &bytes);
    let send = |net: &mut Net, shred: VerifiedShred| {
        net.inject(8, 9, Body::Shred(Route::Tree(RelayMapId::later_wave(0)), shred.into()));
    };
    net.record();
    // The node has the whole last set, and the leader is gone once the others have the block.
    sets[2].shreds().for_each(|shred| send(&mut net, shred));
    for (nth, shred) in sets[0].shreds().take(8).enumerate() {
        send(&mut net, shred);
        net.nodes[0].linked = nth < 2;
        net.run(500);
    }
    assert_eq!(net.nodes[9].completed(block), Some(true));

    // Once the peers have given the tail, the node waits only for `repair_delay_ms`.
    let sent = net.recorded();
    let asks = |it: &&Sent| {
        it.from == 9
            && matches!(message(&it.body), Some(Message::Request(_, Request::Headers { .. })))
    };
    let asked_at = sent.iter().find(asks).unwrap().at;
    let is_tail = |it: &&Sent| it.to == 9 && matches!(it.body, Body::Shred(Route::Repair, _));
    let wait = asked_at - sent.iter().filter(is_tail).rfind(|it| it.at < asked_at).unwrap().at;
    assert!(wait < ms(1000), "the trickle put off repair until {wait:?} after the tail");
}

// Bug 138.
#[test]
#[should_panic(expected = "a trickle put off repair")]
fn a_trickle_does_not_put_off_repair_on_slow_links_where_few_peers_can_give_the_tail() {
    let file = ValidatorFile { slot_ms: 12_000, max_block_bytes: 1_000_000, ..with_links(4, 8) };
    let mut net = Net::new(file);
    net.meddler = Box::new(|_, to, body| (to != 3 || wave_shred(&body).is_none()).then_some(body));
    let bytes = bytes(300_000, 1);
    let block = net.publish(1, None, &bytes);
    let sets = net.shred(1, None, &bytes);
    // The block takes under a second to leave, and its leader is then gone.
    for (nth, shred) in sets[2].shreds().take(8).enumerate() {
        net.inject(2, 3, Body::Shred(Route::Tree(RelayMapId::later_wave(0)), shred.into()));
        net.nodes[0].linked = nth < 2;
        net.run(500);
    }
    assert_eq!(net.nodes[1].completed(block), Some(false));
    assert!(net.nodes[3].completed(block).is_some(), "a trickle put off repair");
}

#[test]
fn a_member_that_gives_the_tail_too_soon_does_not_have_a_slow_first_wave_repaired() {
    let file = ValidatorFile { slot_ms: 12_000, max_block_bytes: 1_000_000, ..with_links(10, 8) };
    let mut net = Net::new(file);
    net.loss = 0.15;
    let bytes = bytes(900_000, 1);
    let block = net.publish(1, None, &bytes);
    let tail = net.shred(1, None, &bytes).last().unwrap().shreds().last().unwrap();
    net.run(200);
    for _ in 0..400 {
        net.inject(8, 9, Body::Shred(Route::Repair, tail.clone().into()));
        net.run(10);
    }
    assert_eq!(net.nodes[9].completed(block), Some(false));
}

#[test]
fn a_node_that_is_short_of_a_late_block_leaves_it_to_the_last_resort() {
    // Its first wave ends 700 ms after the slot, and none of it but the last set reaches a node that is not heard.
    let mut net = Net::of(10);
    net.meddler = Box::new(|from, to, body| {
        let is_lost = to == 9 && first_wave_shred(&body).is_some_and(|place| place.number < 2);
        (!is_lost && (from, to) != (9, 0)).then_some(body)
    });
    net.run_until(net.cluster.clock().end(Slot(1)) + ms(700));
    let block = net.publish(1, None, &bytes(300_000, 1));
    net.run(1000);
    assert_eq!(net.nodes[9].completed(block), Some(false));
}

// Bug 69.
#[test]
#[should_panic(expected = "the node said nothing of the slot")]
fn a_node_that_stays_cut_off_in_a_long_slot_reports_it_within_3_s_of_its_last_shred() {
    let mut net = Net::new(ValidatorFile { slot_ms: 3000, ..file([1; 10]) });
    net.run_to_slot(1);
    net.nodes[9].linked = false;
    let block = net.publish(1, None, &bytes(100_000, 1));
    net.run(3000);
    let reported = net.nodes[9].when(|event| *event == Event::Missing(block.slot));
    assert!(reported.is_some(), "the node said nothing of the slot");
}

#[test]
fn an_epoch_that_comes_just_before_its_first_slot_does_not_have_that_slots_map_signed_twice() {
    const SLOT: Slot = Slot(5);
    let mut net = Net::until(SLOT.0 - 1, 10);
    let validators = (0..10).map(|node| validator(node, 1 + node as u64)).collect();
    let epoch =
        EpochSpec { leaders: vec![key(0).public()], ..EpochSpec::new(onward(SLOT.0), validators) };
    net.record();
    net.run_until(net.cluster.clock().start(SLOT) - ms(30));
    for node in 0..10 {
        net.with(node, |it, now| it.add_epoch(now, epoch.clone())).unwrap();
    }
    net.publish(SLOT.0, None, &bytes(100_000, 1));
    net.run(100);
    let mut maps = Vec::from_iter(net.recorded().iter().filter_map(|sent| {
        let Message::RelayMap(part) = message(&sent.body)? else { return None };
        let is_it = sent.from == 0 && (part.slot, part.id) == (SLOT, RelayMapId::FIRST_WAVE);
        is_it.then(|| format!("{part:?}"))
    }));
    maps.sort();
    maps.dedup();
    let contested = net.nodes.iter().map(|it| it.count(Counter::ConflictingRelayMaps));
    let contested: u64 = contested.sum();
    assert_eq!((maps.len(), contested), (1, 0), "maps signed, and nodes that found them contested");
}

// Bug 482.
#[test]
#[should_panic(expected = "repair stood still")]
fn a_request_that_nobody_answers_does_not_hold_up_repair_on_a_slow_link() {
    let asks =
        |body: &Body| matches!(message(body), Some(Message::Request(_, Request::Shreds { .. })));
    let file = ValidatorFile { slot_ms: 2000, max_block_bytes: 1_000_000, ..with_links(10, 8) };
    for lost in 1..=3 {
        let (mut net, mut seen) = (Net::new(file.clone()), 0);
        net.meddler = Box::new(move |_, to, body| {
            seen += usize::from(asks(&body));
            let is_lost = asks(&body) && seen <= lost;
            (!is_lost && (to != 9 || wave_shred(&body).is_none())).then_some(body)
        });
        net.record();
        net.publish(1, None, &bytes(600_000, 1));
        net.run(9000);
        // A set takes 400 ms of the pace.
        let times =
            Vec::from_iter(net.recorded().iter().filter(|it| asks(&it.body)).map(|it| it.at));
        assert!(times.windows(2).all(|it| it[1] - it[0] < ms(600)), "repair stood still");
    }
}
