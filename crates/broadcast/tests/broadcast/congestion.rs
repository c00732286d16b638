//! Links that carry less than they declare: what nodes measure, and what leaders make of it (O2 to O4).

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use kestrel_link::wire::receipt::Receipt;
use kestrel_protocol::{Counter, Event, Message, PublishError, Time, ValidatorFile};
use kestrel_shred::{BlockRef, Slot};

use crate::net::{Net, bytes, key, ms, with_links};
use crate::traffic::{first_wave_shred, shred_in};

const NODES: usize = 10;
/// Links of this speed carry about 1.3 MB of blocks in a slot.
const TRUE_MBIT: u64 = 40;

/// Nodes that lead in turn, and declare ten times what their links carry.
fn overstated() -> Net {
    let leaders = (0..NODES).map(|node| key(node).public()).collect();
    let file = ValidatorFile { leaders, max_block_bytes: 4_000_000, ..with_links(NODES, 400) };
    let mut net = Net::new(file);
    net.nodes.iter_mut().for_each(|node| node.uplink_mbit = Some(TRUE_MBIT));
    net
}

fn publish(net: &mut Net, slots: Range<u64>, len: usize) -> Vec<BlockRef> {
    slots.map(|slot| net.publish(slot, None, &bytes(len, slot))).collect()
}

/// The bytes a slot that `node` tells its client, and whether it calls that measured.
fn capacity(net: &mut Net, node: usize) -> (u64, bool) {
    net.with(node, |it, now| {
        (it.capacity_bytes_per_second(now) * 2 / 5, it.is_capacity_measured(now))
    })
}

/// Whether every node had the block from its waves, within a second of its slot's start.
fn is_on_time(net: &Net, block: BlockRef) -> bool {
    let due = net.cluster.clock().start(block.slot) + ms(1000);
    let is_it = |event: &Event| matches!(event, Event::Complete { info, repaired: false, .. } if info.block == block);
    net.nodes.iter().all(|node| node.when(is_it).is_some_and(|at| at <= due))
}

fn failures(net: &Net) -> Vec<(Slot, PublishError)> {
    let events = net.nodes.iter().flat_map(|node| &node.events);
    let failure = |(_, event): &(Time, Event)| match event {
        Event::PublishFailed(slot, why) => Some((*slot, why.clone())),
        _ => None,
    };
    events.filter_map(failure).collect()
}

#[test]
fn the_capacity_is_called_measured_only_while_the_network_is_at_its_limit() {
    let mut net = overstated();
    publish(&mut net, 0..5, 50_000);
    let declared = capacity(&mut net, 5);
    assert!(declared.0 > 10_000_000 && !declared.1, "{declared:?}");
    publish(&mut net, 5..20, 2_000_000);
    for slot in 20..30 {
        let (told, is_measured) = capacity(&mut net, slot as usize % NODES);
        assert!(is_measured && (910_000..1_690_000).contains(&told), "{told} in slot {slot}");
        publish(&mut net, slot..slot + 1, 2_000_000);
    }
    net.run(60_000);
    let (told, is_measured) = capacity(&mut net, 5);
    assert!(told > 10_000_000 && !is_measured, "{told}");
}

/// Offers three times what the links carry. Returns the blocks that fail once the capacity is known, each with
/// whether any of it was sent.
fn failures_under_overload(mut net: Net) -> Vec<(Slot, PublishError, bool)> {
    publish(&mut net, 0..13, 4_000_000);
    net.record();
    publish(&mut net, 13..30, 4_000_000);
    net.run(3000);
    let sent = net.recorded();
    let was_begun =
        |slot| sent.iter().filter_map(|it| first_wave_shred(&it.body)).any(|it| it.slot == slot);
    let failures = failures(&net).into_iter().filter(|(slot, _)| slot.0 >= 13);
    failures.map(|(slot, why)| (slot, why, was_begun(slot))).collect()
}

#[test]
fn nothing_is_sent_of_a_block_that_is_refused_for_want_of_capacity() {
    let mut failures = failures_under_overload(overstated());
    assert!(failures.len() >= 9, "{failures:?}");
    failures.retain(|(_, why, _)| matches!(why, PublishError::OverCapacity(_)));
    assert!(!failures.is_empty());
    assert!(failures.iter().all(|(.., was_begun)| !was_begun), "{failures:?}");
}

#[test]
fn blocks_that_the_network_cannot_carry_are_refused_before_any_of_them_is_sent() {
    // A microsecond more of jitter makes another run.
    let check = |run| {
        let mut net = overstated();
        net.jitter_micros += run;
        let failures = failures_under_overload(net);
        let are_refused = (failures.iter())
            .all(|(_, why, was_begun)| matches!(why, PublishError::OverCapacity(_)) && !was_begun);
        assert!(
            are_refused && (9..=13).contains(&failures.len()),
            "leaders spoiled each other's blocks in run {run}: {failures:?}"
        );
    };
    std::thread::scope(|scope| {
        (0..6).for_each(|first| _ = scope.spawn(move || (first..60).step_by(6).for_each(check)));
    });
}

#[test]
fn blocks_are_on_time_two_seconds_after_the_load_has_fallen() {
    for len in [1_600_000, 4_000_000] {
        let mut net = overstated();
        publish(&mut net, 0..20, len);
        let blocks = publish(&mut net, 20..40, 800_000);
        net.run(1000);
        let late = blocks[5..].iter().filter(|&&block| !is_on_time(&net, block));
        assert_eq!(Vec::from_iter(late.map(|block| block.slot.0)), [0; 0], "after {len}");
    }
}

#[test]
fn a_stall_of_every_machine_makes_no_small_block_fail() {
    let mut net = overstated();
    net.nodes.iter_mut().for_each(|node| node.uplink_mbit = None);
    publish(&mut net, 0..5, 2_000_000);
    // Every packet waits for a processor, as if behind a queue.
    net.distance = |_, _| 170;
    publish(&mut net, 5..10, 2_000_000);
    let blocks = publish(&mut net, 10..20, 100_000);
    net.run(3000);
    assert!(failures(&net).iter().all(|(slot, _)| slot.0 < 10), "{:?}", failures(&net));
    assert!(blocks.iter().all(|&block| is_on_time(&net, block)));
}

/// Twenty nodes, of which the `liars` say that they carry next to nothing. Returns how long a block took to leave,
/// the leader's capacity, and how many shreds node 1 relayed.
fn with_false_reports(liars: Range<usize>) -> (u128, u64, u64) {
    let mut net = Net::new(with_links(20, 1000));
    // All send the same receipts but for the grant, so that the leader measures the same loss.
    for (number, node) in net.nodes.iter_mut().enumerate().skip(1) {
        let grant = if liars.contains(&number) { 2500 } else { Receipt::UNLIMITED };
        let receipt = Receipt { echo: 0, held: 0, numbers: 0, handled: 0, grant, cause: None };
        node.false_receipt = Some(Message::Receipt(receipt).encode());
    }
    // Node 1 is the nearest to the leader, and so is a head.
    net.distance = |from, to| if from + to == 1 { 5 } else { 20 };
    let (block, began) = (net.publish(0, None, &bytes(4_000_000, 0)), net.now);
    let told = capacity(&mut net, 0).0;
    net.run(2500);
    let sent = net.nodes[0].when(|event| *event == Event::Sent(block)).unwrap();
    assert!(net.nodes.iter().all(|node| node.first_wave_sufficed(block)));
    ((sent - began).as_millis(), told, net.nodes[1].count(Counter::RelayedShreds))
}

#[test]
fn a_minority_that_says_it_is_full_lowers_only_its_own_duty() {
    let [honest, few, third, most] = [0..0, 1..3, 1..8, 1..15].map(with_false_reports);
    assert!(
        third.0 <= honest.0 * 2 && 100 * third.1 >= 99 * honest.1,
        "{third:?}, against {honest:?}"
    );
    assert!(few.0 <= honest.0 * 5 / 4 && few.1 == honest.1, "{few:?}, against {honest:?}");
    assert!(5 * few.2 < honest.2, "{few:?}, against {honest:?}");
    assert!(most.0 > 10 * honest.0 && 10 * most.1 < honest.1, "{most:?}, against {honest:?}");
}

#[test]
fn peers_that_hold_their_answers_back_cannot_make_a_node_think_that_it_is_full() {
    let is_full = |distance| {
        let mut net = Net::new(with_links(20, 1000));
        net.run_to_slot(0);
        net.distance = distance;
        (0..4).for_each(|slot| _ = net.stream(slot, &bytes(4_000_000, slot), 61_000));
        capacity(&mut net, 0).1
    };
    assert!(!is_full(|from, _| if from >= 14 { 100 } else { 20 }));
    assert!(!is_full(|from, _| if from >= 1 { 100 } else { 20 }), "nor can all of them together");
}

// Bug 2001. The kernel counts some drops that are no overflow.
#[test]
fn drops_that_the_numbers_do_not_show_are_no_limit() {
    let mut net = Net::new(with_links(4, 1000));
    net.run_to_slot(0);
    net.with(0, |it, now| it.begin_block(now, Slot(0), None)).unwrap();
    for _ in 0..100 {
        net.with(0, |it, now| it.append_block(now, Slot(0), bytes(60_000, 0).into())).unwrap();
        net.with(1, |it, _| it.note_overflow());
        net.run(6);
    }
    let (told, is_measured) = capacity(&mut net, 1);
    assert!(!is_measured && told > 10_000_000, "{told}");
    assert!(!capacity(&mut net, 2).1);
}

#[test]
fn drops_that_the_numbers_show_are_a_limit_although_nothing_is_delayed() {
    let mut net = Net::new(with_links(4, 1000));
    let room = Rc::new(Cell::new(0));
    let left = room.clone();
    // Node 1 takes 55 shreds in 6 ms, which is about 3 MB of blocks in a slot.
    net.meddler = Box::new(move |_, to, body| {
        let is_policed = to == 1 && shred_in(&body).is_some();
        (!is_policed || left.replace(left.get() - 1) > 0).then_some(body)
    });
    for slot in (0..4).map(Slot) {
        net.run_to_slot(slot.0);
        net.with(0, |it, now| it.begin_block(now, slot, None)).unwrap();
        for _ in 0..65 {
            net.with(0, |it, now| it.append_block(now, slot, bytes(120_000, 0).into())).unwrap();
            room.set(room.get().clamp(0, 200) + 55);
            net.run(6);
        }
        net.with(0, |it, now| it.finish_block(now, slot)).unwrap();
    }
    let (told, is_measured) = capacity(&mut net, 1);
    assert!(is_measured && (2_000_000..4_000_000).contains(&told), "{told}");
    assert!(!capacity(&mut net, 2).1);
}
