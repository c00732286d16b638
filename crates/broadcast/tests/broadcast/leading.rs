use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use kestrel_protocol::{Counter, Event, Message, PublishError, ValidatorFile};
use kestrel_shred::Slot;

use crate::net::{Disk, Net, bytes, id_of, ms, with_links};
use crate::traffic::message;

fn begin(net: &mut Net, node: usize, slot: u64) -> Result<(), PublishError> {
    net.with(node, |protocol, now| protocol.begin_block(now, Slot(slot), None))
}

fn append(net: &mut Net, slot: u64, bytes: &[u8]) -> Result<(), PublishError> {
    net.with(0, |protocol, now| protocol.append_block(now, Slot(slot), bytes.to_vec().into()))
}

fn signed(net: &Net) -> u64 {
    net.nodes[0].count(Counter::SignedSets)
}

#[test]
fn publishing_out_of_turn_is_refused_with_the_cause() {
    let mut net = Net::of(3);
    net.run_to_slot(10);
    assert!(matches!(begin(&mut net, 1, 10), Err(PublishError::NotLeader { .. })));
    assert_eq!(begin(&mut net, 0, 20), Err(PublishError::TooEarly(Slot(20))));
    assert_eq!(begin(&mut net, 0, 2), Err(PublishError::TooLate(Slot(2))));
    assert_eq!(append(&mut net, 10, b"x"), Err(PublishError::NotOpen(Slot(10))));
}

#[test]
fn an_oversized_block_is_refused_and_the_slot_is_not_lost() {
    let mut net = Net::of(3);
    net.run_to_slot(0);
    begin(&mut net, 0, 0).unwrap();
    assert_eq!(append(&mut net, 0, &vec![0; 8_000_001]), Err(PublishError::TooLarge(8_000_000)));
    let block = net.publish(0, None, b"a smaller one");
    net.run(300);
    assert!(net.nodes[1].completed(block).is_some());
}

#[test]
fn sets_leave_as_their_bytes_arrive_and_the_chunking_does_not_matter() {
    let mut net = Net::of(3);
    let data = bytes(300_000, 1);
    net.run_to_slot(0);
    begin(&mut net, 0, 0).unwrap();
    for chunk in data.chunks(70_001) {
        append(&mut net, 0, chunk).unwrap();
        net.run(50);
    }
    assert_eq!(net.nodes[1].count(Counter::RebuiltSets), 2);
    net.with(0, |protocol, now| protocol.finish_block(now, Slot(0))).unwrap();
    net.run(100);
    let block = id_of(&net.shred(0, None, &data));
    assert!(net.nodes[0].saw(&Event::Sent(block)) && net.nodes[1].completed(block).is_some());
}

#[test]
fn a_whole_block_at_once_is_paced() {
    let mut net = Net::of(2);
    let block = net.publish(0, None, &bytes(8_000_000, 1));
    net.run(150);
    assert!(!net.nodes[0].saw(&Event::Sent(block)));
    net.run(100);
    assert!(net.nodes[0].saw(&Event::Sent(block)));
}

#[test]
fn one_member_that_declares_a_slow_link_does_not_stretch_a_first_wave() {
    for mbit in [1, 3, 8] {
        let mut file = ValidatorFile { slot_ms: 4000, ..with_links(10, 100) };
        file.validators[9].link_mbit = mbit;
        let mut net = Net::new(file);
        net.run_to_slot(1);
        begin(&mut net, 0, 1).unwrap();
        append(&mut net, 1, &bytes(1_000_000, 1)).unwrap();
        net.with(0, |protocol, now| protocol.finish_block(now, Slot(1))).unwrap();
        net.run(4200);
        let sent = net.nodes[0].when(|event| matches!(event, Event::Sent(_))).unwrap();
        let sent = (sent - net.cluster.clock().start(Slot(1))).as_millis();
        assert!(sent < 400, "sent after {sent} ms with a link of {mbit} Mbit/s");
    }
}

#[test]
fn nothing_is_signed_before_the_slot_is_on_disk_and_has_started() {
    for (stall_ms, unsigned_ms) in [(100, 300), (600, 0)] {
        let mut net = Net::of(3);
        net.run_to_slot(0);
        net.nodes[0].stalled = Some(Vec::new());
        begin(&mut net, 0, 1).unwrap();
        append(&mut net, 1, &bytes(140_000, 1)).unwrap();
        net.run(stall_ms);
        assert_eq!(signed(&net), 0);
        net.unstall(0);
        if unsigned_ms > 0 {
            net.run(unsigned_ms - 1);
            assert_eq!(signed(&net), 0);
        }
        net.run(2);
        assert_eq!(signed(&net), 1);
    }
}

#[test]
fn a_leader_that_cannot_record_its_slot_signs_nothing() {
    let mut net = Net::of(3);
    net.nodes[0].disk.full = true;
    net.publish(0, None, b"block");
    net.run(500);
    assert!(net.nodes[0].saw(&Event::PublishFailed(Slot(0), PublishError::DiskFault)));
    assert_eq!(signed(&net), 0);
}

#[test]
fn a_client_cannot_have_a_slot_signed_twice() {
    let mut net = Net::of(3);
    net.run_to_slot(0);
    begin(&mut net, 0, 0).unwrap();
    append(&mut net, 0, &bytes(140_000, 1)).unwrap();
    net.with(0, |protocol, _| protocol.abort_block(Slot(0)));
    for _ in 0..40 {
        assert!(begin(&mut net, 0, 0).is_err());
        net.run(200);
    }
}

#[test]
fn a_restart_cannot_have_a_slot_signed_twice_even_on_an_empty_disk() {
    for keep_disk in [true, false] {
        let mut net = Net::of(3);
        net.run_to_slot(3);
        net.nodes[0].linked = false;
        net.publish(3, None, b"heard by nobody");
        net.run(10);
        let disk = if keep_disk { net.nodes[0].disk.clone() } else { Disk::default() };
        net.restart(0, disk);
        net.say_nothing_is_final(0..1);
        net.run(300);
        let refused =
            [PublishError::BeforeStart, PublishError::AlreadySigned][usize::from(keep_disk)];
        assert_eq!(begin(&mut net, 0, 3), Err(refused(Slot(3))));
        assert_eq!(begin(&mut net, 0, 4), Ok(()));
    }
}

#[test]
fn while_nobody_publishes_nodes_only_keep_in_touch() {
    let mut net = Net::of(10);
    // The leader has stopped expecting blocks after 5 s.
    net.run_to_slot(20);
    let sent =
        |net: &Net| net.nodes.iter().map(|node| node.count(Counter::SentPackets)).sum::<u64>();
    let before = sent(&net);
    net.run(10_000);
    // Polling for tips takes a node 42 packets in this time, and one probe of each landmark 18 more.
    assert!(sent(&net) - before <= 10 * 65, "{} packets", sent(&net) - before);

    (8..10).for_each(|node| net.nodes[node].linked = false);
    let block = net.publish(56, None, &bytes(200_000, 1));
    net.run(1000);
    assert!(net.linked().all(|node| node.completed(block) == Some(false)));
}

#[test]
fn a_leader_that_restarts_after_announcing_a_relay_map_does_not_reuse_its_id() {
    let mut net = Net::of(12);
    net.nodes[5].linked = false;
    net.run_to_slot(4);
    net.run(100);
    net.restart(0, net.nodes[0].disk.clone());
    net.say_nothing_is_final(0..1);
    net.nodes[5].linked = true;
    net.nodes[2].linked = false;
    net.run_to_slot(6);
    let block = net.publish(5, None, &bytes(100_000, 1));
    net.run(300);
    assert!(net.linked().all(|node| node.completed(block) == Some(false)));
}

#[test]
fn however_a_leader_restarts_before_its_slot_no_two_relay_maps_share_an_id() {
    // When it restarts, and whether its client had begun the block as early as it may.
    for (restart_ms, begun) in [(1990, false), (1300, true)] {
        let mut net = Net::of(12);
        net.distance = |_, _| 1;
        let maps = Rc::new(RefCell::new(BTreeMap::new()));
        net.meddler = Box::new(move |_, _, body| {
            if let Some(Message::RelayMap(map)) = message(&body) {
                let mut maps = maps.borrow_mut();
                let first = maps.entry((map.slot, map.id)).or_insert(map.clone());
                assert!(map.slot != Slot(5) || *first == map, "{:?} twice", map.id);
            }
            Some(body)
        });
        let genesis = net.cluster.clock().genesis;
        net.run_until(genesis + ms(500));
        if begun {
            net.with(0, |protocol, now| protocol.begin_block(now, Slot(5), None)).unwrap();
        }
        net.run_until(genesis + ms(restart_ms.min(1560)));
        (1..5).for_each(|node| net.nodes[node].linked = false);
        net.run_until(genesis + ms(restart_ms));
        net.restart(0, net.nodes[0].disk.clone());
        (1..9).for_each(|node| net.nodes[node].linked = node < 5);
        net.run(2000);
    }
}

#[test]
fn a_lowest_slot_that_the_client_gave_holds_on_the_clock_too() {
    let mut net = Net::of(2);
    net.with(0, |protocol, _| protocol.allow_signing_from(Slot(100)));
    net.run_to_slot(5);
    assert!(begin(&mut net, 0, 5).is_err());
}

#[test]
fn a_floor_holds_for_a_block_that_was_begun_and_is_not_signed_yet() {
    for (lowest, is_given_up) in [(5, false), (6, true)].map(|(it, is)| (Slot(it), is)) {
        let (mut net, slot) = (Net::of(3), Slot(5));
        net.run_to_slot(3);
        net.with(0, |it, now| {
            it.begin_block(now, slot, None).unwrap();
            it.finish_block(now, slot).unwrap();
            it.allow_signing_from(lowest);
        });
        assert!(net.nodes[0].protocol.has_saved_instructions());
        net.run(3000);
        let failure = Event::PublishFailed(slot, PublishError::BelowSigningFloor { slot, lowest });
        assert_eq!(net.nodes[0].saw(&failure), is_given_up);
        assert_eq!(net.nodes[0].count(Counter::SignedSets) == 0, is_given_up);
        assert_eq!(net.nodes[1].protocol.tip().is_none(), is_given_up);
    }
}
