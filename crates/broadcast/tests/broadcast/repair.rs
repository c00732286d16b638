use std::cell::RefCell;
use std::rc::Rc;

use kestrel_protocol::{
    Body, Counter, Event, Message, PublishError, RelayMapId, Route, ValidatorFile,
};
use kestrel_shred::{BlockRef, Place, Shred, Slot};

use crate::net::{Disk, Net, bytes, file, id_of, key, ms, with_links};
use crate::traffic::{message, shred_in, wave_shred};

/// Keeps from node 1 the shreds that `lost` picks, in every wave.
fn starve(net: &mut Net, lost: impl Fn(Place) -> bool + 'static) {
    net.meddler = Box::new(move |_, to, body| match wave_shred(&body) {
        Some(place) if to == 1 && lost(place) => None,
        _ => Some(body),
    });
}

#[test]
fn gaps_tails_and_whole_blocks_are_repaired_within_three_seconds_at_heavy_loss() {
    let losses: [fn(Place) -> bool; 4] =
        [|shred| shred.number == 2, |shred| shred.number >= 3, |shred| shred.index > 100, |_| true];
    for lost in losses {
        let mut net = Net::of(20);
        net.loss = 0.3;
        (18..20).for_each(|node| net.nodes[node].linked = false);
        starve(&mut net, lost);
        let data = bytes(700_000, 1);
        let block = net.publish(0, None, &data);
        net.run(3000);
        assert_eq!(net.nodes[1].completed(block), Some(true));
        assert_eq!(net.nodes[1].disk.read(block).unwrap(), data);
    }
}

#[test]
fn repair_waits_for_the_trees_and_asks_for_just_enough() {
    let mut net = Net::of(10);
    starve(&mut net, |shred| shred.index >= 108);
    let block = net.publish(0, None, &bytes(131_072, 1));
    net.run(1200);
    assert_eq!(net.nodes[1].count(Counter::RepairRequests), 0);
    let spare = net.nodes[1].count(Counter::PacketShredSpare);
    net.run(300);
    assert_eq!(net.nodes[1].completed(block), Some(true));
    assert_eq!(net.nodes[1].count(Counter::PacketShredRepaired), 20);
    assert!(net.nodes[1].count(Counter::PacketShredSpare) - spare <= 4);
}

#[test]
fn repair_waits_for_the_trees_of_a_slot_that_a_fast_clock_says_began_before_a_restart() {
    let mut net = Net::of(10);
    starve(&mut net, |shred| shred.index >= 108);
    net.run_to_slot(0);
    net.run(100);
    net.restart(1, Disk::default());
    net.publish(0, None, &bytes(131_072, 1));
    net.run(1000);
    assert_eq!(net.nodes[1].count(Counter::RepairRequests), 0);
}

#[test]
fn silent_and_lying_peers_only_cost_time() {
    let mut net = Net::of(12);
    net.meddler = Box::new(|from, to, body| match body {
        _ if to == 1 && wave_shred(&body).is_some() => None,
        Body::Shred(Route::Repair, _) if from % 3 == 0 => None,
        Body::Shred(Route::Repair, shred) if from % 3 == 1 => {
            let mut bytes = shred.as_bytes().to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            Some(Body::Shred(Route::Repair, Shred::parse(&bytes).unwrap()))
        }
        body => Some(body),
    });
    let data = bytes(500_000, 1);
    let block = net.publish(0, None, &data);
    net.run(4300);
    assert_eq!(net.nodes[1].disk.read(block).unwrap(), data);
}

#[test]
fn a_node_on_an_empty_disk_catches_up_before_it_is_ready_or_leads() {
    let mut net = Net::of(6);
    let chain = net.chain(0..30, 300_000);
    net.run(300);
    (0..6).for_each(|node| net.set_root(node, chain[25]));
    net.restart(0, Disk::default());
    let refusal = net.with(0, |protocol, now| protocol.begin_block(now, Slot(31), None));
    assert_eq!(refusal, Err(PublishError::NotReady));

    let started = net.now;
    net.set_root(0, chain[29]);
    net.run(3000);
    let node = &net.nodes[0];
    let ready = node.when(|event| *event == Event::Ready).unwrap();
    assert_eq!(Some(ready), node.when(|event| *event == Event::Connected(chain[29])));
    assert!(ready - started < ms(600), "it took {:?}", ready - started);
    assert!(chain.iter().all(|&block| node.disk.read(block) == net.nodes[1].disk.read(block)));
}

#[test]
fn a_block_that_the_chain_needs_is_fetched_long_after_it_was_reported_missing() {
    let mut net = Net::of(4);
    net.nodes[1].linked = false;
    let block = net.publish(0, None, &bytes(200_000, 1));
    net.set_root(1, block);
    net.run(60_000);
    assert!(net.nodes[1].saw(&Event::Missing(Slot(0))));
    net.nodes[1].linked = true;
    net.run(4000);
    assert!(net.nodes[1].saw(&Event::Rooted(block)));
}

#[test]
fn a_disk_fault_ends_even_if_the_last_write_comes_straight_after_the_last_failure() {
    let mut net = Net::of(4);
    net.nodes[1].disk.full = true;
    let block = net.publish(0, None, b"small");
    while !net.nodes[1].saw(&Event::DiskFault) {
        net.run(1);
    }
    net.nodes[1].disk.full = false;
    net.run(100);
    assert_eq!(net.nodes[1].completed(block), Some(false));
    net.run(2000);
    assert!(net.nodes[1].saw(&Event::DiskRecovered));
}

#[test]
fn on_a_full_disk_a_node_relays_claims_nothing_and_recovers() {
    let mut net = Net::of(4);
    net.nodes[1].disk.full = true;
    let chain = net.chain(0..3, 200_000);
    net.run(5000);
    let node = &net.nodes[1];
    assert!(node.saw(&Event::DiskFault) && node.count(Counter::RelayedShreds) > 0);
    assert!(chain.iter().all(|&block| node.completed(block).is_none()));

    net.nodes[1].disk.full = false;
    net.run(3000);
    assert!(net.nodes[1].saw(&Event::DiskRecovered));
    assert_eq!(net.nodes[1].protocol.tip(), Some(chain[2]));
}

#[test]
fn a_disk_fault_ends_with_its_cause_even_if_there_is_nothing_left_to_write() {
    let mut net = Net::new(ValidatorFile { leaders: vec![key(0).public()], ..file(vec![1; 4]) });
    net.run_to_slot(4);
    net.nodes[0].disk.full = true;
    // The slot cannot be recorded, so the block is given up and its write is not tried again.
    net.with(0, |protocol, now| protocol.begin_block(now, Slot(4), None)).unwrap();
    net.run(10_000);
    assert!(net.nodes[0].protocol.has_disk_fault() && !net.nodes[0].saw(&Event::DiskRecovered));
    net.nodes[0].disk.full = false;
    net.run(3000);
    assert!(!net.nodes[0].protocol.has_disk_fault());
}

#[test]
fn a_disk_fault_lasts_while_only_writes_that_need_no_space_succeed() {
    let mut net = Net::new(ValidatorFile { leaders: vec![key(0).public()], ..file(vec![1; 4]) });
    let chain = net.chain(0..2, 1000);
    net.run_to_slot(2);
    net.nodes[1].disk.saves_only_state = true;
    net.publish(2, Some(chain[1]), b"not given again");
    net.run(100);
    net.meddler = Box::new(|_, _, body| shred_in(&body).is_none().then_some(body));
    net.run(10_000);
    net.set_root(1, chain[1]);
    net.run(10_000);
    assert!(net.nodes[1].saw(&Event::Rooted(chain[1])));
    assert!(net.nodes[1].protocol.has_disk_fault() && !net.nodes[1].saw(&Event::DiskRecovered));
    net.nodes[1].disk.saves_only_state = false;
    net.run(3000);
    assert!(!net.nodes[1].protocol.has_disk_fault());
}

#[test]
fn a_disk_fault_lasts_although_the_sets_that_repair_brings_again_are_buffered() {
    let mut net = Net::new(ValidatorFile { leaders: vec![key(0).public()], ..file(vec![1; 4]) });
    net.run_to_slot(0);
    (net.nodes[1].disk.saves_only_state, net.nodes[1].disk.buffers_sets) = (true, true);
    let block = net.publish(0, None, b"fetched again and again");
    net.run(10_000);
    assert!(net.nodes[1].protocol.has_disk_fault() && !net.nodes[1].saw(&Event::DiskRecovered));
    net.nodes[1].disk.saves_only_state = false;
    net.run(3000);
    assert!(net.nodes[1].completed(block).is_some() && !net.nodes[1].protocol.has_disk_fault());
}

#[test]
fn a_damaged_block_is_fetched_again_without_a_word_to_the_client() {
    let mut net = Net::of(4);
    let chain = net.chain(0..2, 200_000);
    net.run(300);
    net.set_root(1, chain[1]);
    let told = net.nodes[1].events.len();
    net.nodes[1].disk.sets.clear();
    for &block in &chain {
        net.with(1, |protocol, now| protocol.handle_damage(now, block));
    }
    net.run(1000);
    assert!(chain.iter().all(|&b| net.nodes[1].disk.read(b) == net.nodes[2].disk.read(b)));
    assert_eq!(net.nodes[1].events[told..], []);
}

#[test]
fn a_starting_node_does_not_wait_for_a_tip_whose_only_copy_is_damaged() {
    let mut net = Net::of(2);
    let chain = net.chain(0..3, 1000);
    net.run(300);
    net.nodes[1].disk.sets.retain(|_, set| set.header().slot != Slot(1));
    net.restart(0, Disk::default());
    net.with(1, |protocol, now| protocol.handle_damage(now, chain[1]));
    net.say_nothing_is_final(0..1);
    net.run(2000);
    assert!(net.nodes[0].saw(&Event::Ready));
    assert_eq!(net.nodes[0].protocol.tip(), Some(chain[0]));
}

#[test]
fn headers_that_come_after_their_request_timed_out_are_still_used() {
    let mut net = Net::of(3);
    net.nodes[2].linked = false;
    let block = net.publish(0, None, &bytes(200_000, 1));
    net.run(5000);
    let delayed = Rc::new(RefCell::new(Vec::new()));
    let held_back = delayed.clone();
    net.meddler = Box::new(move |from, _, body| match message(&body) {
        Some(Message::Headers(..)) => {
            held_back.borrow_mut().push((from, body));
            None
        }
        _ => Some(body),
    });
    net.nodes[2].linked = true;
    net.set_root(2, block);
    net.run(1000);
    assert_eq!(net.nodes[2].completed(block), None);
    let (from, first_answer) = delayed.borrow_mut().remove(0);
    net.inject(from, 2, first_answer);
    net.run(1000);
    assert_eq!(net.nodes[2].completed(block), Some(true));
}

#[test]
fn the_one_peer_that_has_a_block_is_kept_to_once_it_is_found() {
    let mut net = Net::of(60);
    // Only node 1 gets the block, and nobody hears of it from a tip.
    net.meddler = Box::new(|_, _, body| match message(&body) {
        Some(Message::Request(..) | Message::Nothing(_) | Message::Headers(..)) => Some(body),
        Some(Message::Probe(..) | Message::Alive(..) | Message::Clock(..)) => Some(body),
        _ => matches!(body, Body::Shred(Route::Repair, _)).then_some(body),
    });
    net.nodes[0].linked = false;
    let data = bytes(2_000_000, 1);
    let block = net.publish(0, None, &data);
    net.run(6000);
    let disk = net.nodes[0].disk.clone();
    net.restart(1, disk);
    net.set_root(2, block);
    net.run(20_000);
    assert_eq!(net.nodes[2].completed(block), Some(true));
}

#[test]
fn a_rooted_block_that_is_mended_on_a_stalled_disk_is_not_pruned() {
    let mut net = Net::of(3);
    let block = net.publish(0, None, b"block");
    net.run(6000);
    net.set_root(1, block);
    net.nodes[1].stalled = Some(Vec::new());
    net.with(1, |protocol, now| protocol.handle_damage(now, block));
    net.run(5000);
    net.unstall(1);
    net.run(2000);
    assert_eq!(net.nodes[1].disk.read(block).unwrap(), b"block");
}

#[test]
fn nodes_that_are_all_a_little_short_finish_a_set_between_them() {
    let mut net = Net::of(6);
    net.nodes[0].linked = false;
    net.run_to_slot(0);
    let sets = net.shred(0, None, &bytes(131_000, 1));
    net.meddler = Box::new(|_, _, _| None);
    for node in 1..6 {
        for index in (0..140).filter(|index| usize::from(*index) % 5 != node - 1) {
            let shred = sets[0].shred(index).into();
            net.inject(0, node, Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred));
        }
    }
    net.meddler = Box::new(|_, _, body| Some(body));
    net.run(3000);
    assert!(net.linked().all(|node| node.completed(id_of(&sets)).is_some()));
}

#[test]
fn old_blocks_that_every_node_has_lost_do_not_stop_the_repair_of_new_ones() {
    let mut net = Net::new(with_links(4, 100));
    let chain = net.chain(0..501, 10);
    net.run(300);
    let (lost, root) = (&chain[..500], chain[500]);
    for node in 0..4 {
        net.set_root(node, root);
        // So it is when the archive that the nodes share has been emptied.
        net.nodes[node].disk.sets.retain(|_, set| set.header().slot == root.slot);
    }
    lost.iter().for_each(|&block| net.with(1, |it, now| it.handle_damage(now, block)));

    starve(&mut net, |_| true);
    let block = net.publish(800, Some(root), &bytes(100_000, 1));
    net.run(30_000);
    assert_eq!(net.nodes[1].completed(block), Some(true));
}

#[test]
fn the_search_for_lost_blocks_goes_beyond_the_members_although_they_are_many() {
    let mut net = Net::of(4);
    let chain = net.chain(0..201, 10);
    net.run(300);
    let (lost, root) = (&chain[..200], chain[200]);
    for node in 0..4 {
        net.set_root(node, root);
        net.nodes[node].disk.sets.retain(|_, set| set.header().slot == root.slot);
    }
    lost.iter().for_each(|&block| net.with(1, |it, now| it.handle_damage(now, block)));
    net.run(15_000);
    assert!(net.nodes[1].protocol.unserved_slot(net.now).is_some());
}

/// Gives node 1 a disk with room for this many bytes.
fn limit_disk(net: &mut Net, limit_bytes: u64) {
    net.nodes[1].limit = Some(kestrel_testkit::ModelLimit::new(limit_bytes));
}

#[test]
fn a_leaders_orphans_on_a_small_disk_do_not_stop_the_repair_of_blocks_that_connect() {
    let mut net = Net::of(4);
    limit_disk(&mut net, 2_000_000);
    net.publish(1, Some(BlockRef::made_up(Slot(0), 1)), &bytes(1_000_000, 0));
    net.run(390);
    starve(&mut net, |place| place.slot == Slot(3) || place.number == 1);
    let partly_lost = net.publish(2, None, &bytes(300_000, 2));
    let wholly_lost = net.publish(3, Some(partly_lost), &bytes(300_000, 3));
    net.run(3000);
    assert!(net.nodes[1].saw(&Event::Connected(wholly_lost)));
}

#[test]
fn a_block_that_takes_more_than_half_of_the_disks_limit_is_repaired() {
    let mut net = Net::of(4);
    limit_disk(&mut net, 1_500_000);
    starve(&mut net, |place| place.number == 1);
    let block = net.publish(0, None, &bytes(1_000_000, 0));
    net.run(3000);
    assert_eq!(net.nodes[1].completed(block), Some(true));
}

#[test]
fn a_block_of_many_small_sets_can_be_fetched() {
    let mut file = file([1; 3]);
    file.protocol.coding = kestrel_shred::CodingRule::new(2, 2).unwrap();
    let mut net = Net::new(file);
    net.nodes[2].linked = false;
    let block = net.publish(0, None, &bytes(1_100_000, 1));
    net.run(6000);
    net.nodes[2].linked = true;
    net.set_root(2, block);
    net.run(60_000);
    assert_eq!(net.nodes[2].protocol.root(), Some(block));
}
