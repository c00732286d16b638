//! The link and the broadcast make a usable node by themselves.

use kestrel_broadcast::evidence::spread::SHOWN_TO;
use kestrel_broadcast::leader::errors::PublishError;
use kestrel_broadcast::standalone::{Event, FetchError};
use kestrel_link::cluster::ValidatorFile;
use kestrel_link::cluster::epoch::EpochSpec;
use kestrel_link::cluster::opening::OpenError;
use kestrel_link::schedule::ScheduleKind;
use kestrel_link::time::WallOffset;
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::net::transports::{AMPLE, Net, bytes, file, key, validator};

fn started(count: usize, memory_bytes: usize) -> Net {
    let mut net = Net::new(file(vec![1; count]), memory_bytes);
    net.run_to_slot(1);
    net
}

#[test]
fn every_live_node_delivers_each_block_once_under_loss() {
    let mut net = started(10, AMPLE);
    (net.loss, net.nodes[9].linked) = (0.15, false);
    let blocks = [(2, 0), (3, 1), (4, 600_000)].map(|(slot, len)| {
        net.run_to_slot(slot);
        (net.publish(0, slot, &bytes(len, slot)), bytes(len, slot))
    });
    net.run(8000);
    for node in &net.nodes[..9] {
        for (block, bytes) in &blocks {
            assert!(node.has_delivered(*block, bytes, 1));
            assert_eq!(node.core.block(*block).unwrap().1, node.deliveries(*block)[0].0);
            let streamed = node.events.iter().filter_map(|event| match event {
                Event::SetAvailable(set) if set.header().slot == block.slot => Some(set.data()),
                _ => None,
            });
            assert!(streamed.flatten().eq(bytes));
        }
    }
}

#[test]
fn nothing_is_signed_without_a_floor_or_below_it_or_twice() {
    let mut net = started(3, AMPLE);
    net.nodes[0] = net.boot(0);
    net.run_to_slot(5);
    assert_eq!(net.give(0, 5, b"a"), Err(PublishError::NoSigningFloor));
    net.nodes[0].core.allow_signing_from(Slot(6));
    net.nodes[0].core.allow_signing_from(Slot(0));
    let below = PublishError::BelowSigningFloor { slot: Slot(5), lowest: Slot(6) };
    assert_eq!(net.give(0, 5, b"a"), Err(below));
    net.publish(0, 6, b"a");
    assert_eq!(net.give(0, 6, b"b"), Err(PublishError::AlreadySigned(Slot(6))));
}

#[test]
fn memory_keeps_the_latest_blocks_that_fit() {
    let mut net = started(3, 700_000);
    let blocks = [1, 2, 3, 4, 5].map(|slot| {
        net.run_to_slot(slot);
        assert!(net.nodes.iter().all(|node| node.core.memory_bytes() <= 700_000));
        net.publish(0, slot, &bytes(300_000, slot))
    });
    net.run(30_000);
    for node in &net.nodes {
        assert_eq!(
            blocks.map(|it| node.core.block(it).is_some()),
            [false, false, false, true, true]
        );
        assert!(blocks.iter().all(|&it| node.has_delivered(it, &bytes(300_000, it.slot.0), 1)));
    }
}

#[test]
fn a_block_that_has_left_every_memory_is_fetched_from_a_clients_store() {
    // After the first pause the broadcast still remembers the slot, and after the second it does not.
    for pause in [500, 60_000] {
        let (mut net, data) = (started(4, 0), bytes(300_000, 1));
        let block = net.publish(0, 1, &data);
        net.run(pause);
        net.nodes[2].store.0 = net.nodes[2].deliveries(block)[0].0.to_vec();
        net.nodes[1].core.fetch(net.now, block).unwrap();
        net.run(10_000);
        assert!(net.nodes[1].has_delivered(block, &data, 2), "after {pause} ms");
        assert!(net.nodes[3].has_delivered(block, &data, 1));
    }
}

#[test]
fn a_node_serves_a_block_from_its_clients_store_after_it_has_fetched_that_block_in_vain() {
    let file =
        ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..file([1; 4]) };
    let (mut net, data) = (Net::new(file, 0), bytes(300_000, 1));
    net.run(2000);
    for node in &mut net.nodes {
        node.core.open_slot(net.now, Slot(1), key(0).public()).unwrap();
    }
    let block = net.publish(0, 1, &data);
    net.run(500);
    net.nodes[2].store.0 = net.nodes[2].deliveries(block)[0].0.to_vec();
    net.nodes[2].core.fetch(net.now, block).unwrap();
    net.nodes[2].core.cancel(block);
    net.nodes[1].core.fetch(net.now, block).unwrap();
    net.run(10_000);
    assert!(net.nodes[1].has_delivered(block, &data, 2));
}

#[test]
fn a_node_that_was_cut_off_repairs_a_live_slot_unasked_and_an_old_one_by_its_id() {
    let (mut net, data) = (started(5, AMPLE), bytes(300_000, 1));
    (2..5).for_each(|node| net.nodes[node].linked = false);
    let block = net.publish(0, 1, &data);
    net.run(2500);
    net.nodes[2].linked = true;
    net.run(60_000);
    assert!(net.nodes[2].has_delivered(block, &data, 1));

    for node in &mut net.nodes[3..] {
        node.linked = true;
        node.core.fetch(net.now, block).unwrap();
    }
    net.nodes[4].core.cancel(block);
    net.run(10_000);
    assert!(net.nodes[3].has_delivered(block, &data, 1) && net.nodes[3].deliveries(block)[0].1);
    assert!(net.nodes[4].deliveries(block).is_empty());
}

#[test]
fn a_fetch_is_refused_if_its_id_is_of_another_slot_or_too_many_are_open() {
    let mut net = started(2, AMPLE);
    let (block, now) = (net.slip(1, b"a", &[]), net.now);
    let (core, moved) = (&mut net.nodes[1].core, BlockRef { slot: Slot(2), ..block });
    assert_eq!(core.fetch(now, moved), Err(FetchError::WrongSlot(moved)));
    let made_up = |number: u16| {
        let mut other = block;
        other.id.0[16..18].copy_from_slice(&number.to_le_bytes());
        other
    };
    (0..1024).for_each(|number| core.fetch(now, made_up(number)).unwrap());
    assert_eq!(core.fetch(now, made_up(1024)), Err(FetchError::TooMany(1024)));
    core.cancel(made_up(0));
    assert_eq!(core.fetch(now, made_up(1024)), Ok(()));
}

#[test]
fn two_versions_that_one_node_each_was_given_are_proven_to_all_once() {
    let mut net = started(8, AMPLE);
    net.slip(1, &bytes(1000, 1), &[1]);
    let second = net.slip(1, &bytes(1000, 2), &[2]);
    net.run(3000);
    for node in &net.nodes {
        let proofs = Vec::from_iter(node.events.iter().filter_map(|event| match event {
            Event::Equivocation(proof) => Some((proof.slot(), proof.signer())),
            _ => None,
        }));
        assert_eq!(proofs, [(Slot(1), key(0).public())]);
    }
    net.nodes[1].core.fetch(net.now, second).unwrap();
    net.run(5000);
    assert!(net.nodes[1].has_delivered(second, &bytes(1000, 2), 1));
}

#[test]
fn a_version_is_fetched_whole_after_one_with_the_same_first_set_has_left_memory() {
    let mut net = started(3, 0);
    let versions = [1, 2].map(|seed| [bytes(200_000, 0), bytes(10, seed)].concat());
    let first = net.slip(1, &versions[0], &[1]);
    let second = net.slip(1, &versions[1], &[2]);
    net.run(100);
    net.nodes[2].store.0 = net.nodes[2].deliveries(second)[0].0.to_vec();
    net.nodes[1].core.fetch(net.now, second).unwrap();
    net.run(10_000);
    assert!(net.nodes[1].has_delivered(first, &versions[0], 1));
    assert!(net.nodes[1].has_delivered(second, &versions[1], 1));
}

#[test]
fn a_newcomer_leads_once_an_epoch_lists_it() {
    let mut net = Net::new(ValidatorFile { last_slot: Some(Slot(9)), ..file([1; 3]) }, AMPLE);
    let mut newcomer = net.boot(3);
    newcomer.core.allow_signing_from(Slot(0));
    net.nodes.push(newcomer);
    net.run_to_slot(8);
    assert_eq!(net.give(3, 10, b"a"), Err(PublishError::NoEpoch(Slot(10))));
    let spec = EpochSpec::new(Slot(10)..=Slot(99), (1..4).map(|node| validator(node, 1)).collect());
    let spec = EpochSpec { leaders: vec![key(3).public()], ..spec };
    net.nodes.iter_mut().for_each(|node| node.core.add_epoch(net.now, spec.clone()).unwrap());
    net.run_to_slot(12);
    let block = net.publish(3, 12, b"a");
    net.run(500);
    assert!(net.nodes[1..].iter().all(|node| node.has_delivered(block, b"a", 1)));
}

#[test]
fn a_block_waits_for_its_slot_to_be_opened_if_slots_follow_consensus() {
    let file =
        ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..file([1; 4]) };
    let (mut net, slot, leader) = (Net::new(file, AMPLE), Slot(1_000_000), key(2).public());
    net.run(2000);
    assert_eq!(net.give(2, slot.0, b"a"), Err(PublishError::Unopened(slot)));
    net.nodes[..3].iter_mut().for_each(|it| it.core.open_slot(net.now, slot, leader).unwrap());
    let other = net.nodes[0].core.open_slot(net.now, slot, key(1).public());
    assert_eq!(other, Err(OpenError::OtherLeader { slot, leader }));
    let block = net.publish(2, slot.0, b"a");
    net.run(3000);
    assert!(net.nodes[..3].iter().all(|node| node.has_delivered(block, b"a", 1)));
    assert!(net.nodes[3].deliveries(block).is_empty());
    net.nodes[3].linked = false;
    net.nodes[3].core.open_slot(net.now, slot, leader).unwrap();
    net.run(0);
    assert!(net.nodes[3].has_delivered(block, b"a", 1));
}

#[test]
fn the_leaders_of_all_lanes_send_at_once() {
    let leaders = (0..4).map(|node| key(node).public()).collect();
    let mut net =
        Net::new(ValidatorFile { lanes: Lanes::new(4).unwrap(), leaders, ..file([1; 6]) }, AMPLE);
    net.run_to_slot(8);
    let places = [(0, 8), (1, 9), (2, 10), (3, 11)];
    places.iter().for_each(|&(node, place)| net.give(node, place, &bytes(50_000, place)).unwrap());
    let blocks = places.map(|(node, place)| net.sent(node, place));
    net.run(1000);
    for node in &net.nodes {
        assert!(blocks.iter().all(|&it| node.has_delivered(it, &bytes(50_000, it.slot.0), 1)));
    }
}

#[test]
fn versions_meet_although_their_headers_share_a_few_messages() {
    let mut net = Net::new(ValidatorFile { slot_ms: 50, ..file([1; 5]) }, AMPLE);
    net.run_to_slot(10);
    // The first block goes alone, and the others wait for the timer.
    for slot in 0..20 {
        net.slip(slot, b"one", &[1]);
        net.slip(slot, b"other", &[2]);
    }
    net.run(1000);
    assert_eq!(net.nodes[1].showings, 2 * SHOWN_TO);
    for node in &net.nodes {
        let proofs = node.events.iter().filter(|it| matches!(it, Event::Equivocation(_)));
        assert_eq!(proofs.count(), 20);
    }
}

#[test]
fn a_node_that_has_opened_no_slot_walks_back_a_chain_without_waiting_for_the_trees_each_time() {
    let file =
        ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..file([1; 3]) };
    let (mut net, mut chain) = (Net::new(file, AMPLE), Vec::new());
    net.nodes[2].linked = false;
    for slot in (1..=5).map(Slot) {
        for node in &mut net.nodes[..2] {
            node.core.open_slot(net.now, slot, key(0).public()).unwrap();
        }
        net.nodes[0].core.begin_block(net.now, slot, chain.last().copied()).unwrap();
        net.nodes[0].core.finish_block(net.now, slot).unwrap();
        chain.push(net.sent(0, slot.0));
    }
    net.run(10_000);
    net.nodes[2] = net.boot(2);
    for (depth, &block) in chain.iter().rev().enumerate() {
        net.nodes[2].core.fetch(net.now, block).unwrap();
        net.run(if depth == 0 { 2000 } else { 300 });
        assert!(net.nodes[2].has_delivered(block, b"", 1), "at depth {depth}");
    }
}

#[test]
fn a_fetched_block_of_another_key_does_not_keep_the_leaders_out() {
    let file =
        ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..file([1; 4]) };
    let (mut net, slot) = (Net::new(file, AMPLE), Slot(1_000_000));
    net.run(2000);
    net.nodes[0].core.open_slot(net.now, slot, key(0).public()).unwrap();
    let usurped = net.publish(0, slot.0, b"a");
    net.nodes[1].core.fetch(net.now, usurped).unwrap();
    net.run(30_000);
    assert!(net.nodes[1].has_delivered(usurped, b"a", 1));

    net.nodes[1..]
        .iter_mut()
        .for_each(|it| it.core.open_slot(net.now, slot, key(2).public()).unwrap());
    let block = net.publish(2, slot.0, b"b");
    net.run(500);
    assert!(net.nodes[1].has_delivered(block, b"b", 1));
}

// Bug 1050.
#[test]
fn nodes_that_have_fetched_another_keys_block_recover_the_leaders_after_an_outage() {
    for outage_ms in [200, 2500] {
        let (schedule, slot) = (ScheduleKind::Consensus, Slot(1));
        let file = ValidatorFile { schedule, leaders: Vec::new(), ..file([1; 4]) };
        let mut net = Net::new(file, AMPLE);
        net.nodes[0].core.open_slot(net.now, slot, key(0).public()).unwrap();
        let usurped = net.publish(0, slot.0, b"a");
        net.nodes[1..].iter_mut().for_each(|it| it.core.fetch(net.now, usurped).unwrap());
        net.run(2000);
        for node in &mut net.nodes[1..] {
            assert!(node.has_delivered(usurped, b"a", 1));
            node.core.open_slot(net.now, slot, key(2).public()).unwrap();
        }
        (net.nodes[0].linked, net.nodes[1].linked) = (false, false);
        let block = net.publish(2, slot.0, b"b");
        net.run(outage_ms);
        net.nodes[1].linked = true;
        net.run(3000);
        assert!(net.nodes[1].has_delivered(block, b"b", 1), "after {outage_ms} ms");
    }
}

// Bug 425.
#[test]
fn a_restarted_node_fetches_an_old_block_at_once_if_slots_follow_consensus() {
    let file =
        ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..file([1; 3]) };
    let mut net = Net::new(file, AMPLE);
    for node in &mut net.nodes {
        node.core.open_slot(net.now, Slot(1), key(0).public()).unwrap();
    }
    let block = net.publish(0, 1, b"a");
    net.run(10_000);
    net.nodes[2] = net.boot(2);
    net.run(5000);
    net.nodes[2].core.fetch(net.now, block).unwrap();
    net.run(500);
    assert!(net.nodes[2].has_delivered(block, b"a", 1), "it waits for the trees");
}

// Bug 425.
#[test]
fn a_restarted_node_fetches_an_old_block_at_once_whichever_slot_it_has_just_opened() {
    for opened in [1, 2, 1000].map(Slot) {
        let schedule = ScheduleKind::Consensus;
        let file = ValidatorFile { schedule, leaders: Vec::new(), ..file([1; 3]) };
        let mut net = Net::new(file, AMPLE);
        for node in &mut net.nodes {
            node.core.open_slot(net.now, Slot(1), key(0).public()).unwrap();
        }
        let block = net.publish(0, 1, &bytes(50_000, 1));
        net.run(10_000);
        net.nodes[2] = net.boot(2);
        net.run(1000);
        net.nodes[2].core.open_slot(net.now, opened, key(0).public()).unwrap();
        net.nodes[2].core.fetch(net.now, block).unwrap();
        net.run(500);
        assert!(net.nodes[2].has_delivered(block, &bytes(50_000, 1), 1), "{opened:?}");
    }
}

// Bug 448.
#[test]
fn a_node_that_is_cut_off_counts_its_unanswered_probes_as_polls() {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        for count in [3, 12] {
            let mut net = Net::new(ValidatorFile { schedule, ..file(vec![1; count]) }, AMPLE);
            for (is_linked, expected) in [(false, 8), (true, 0), (false, 8)] {
                net.nodes[1].linked = is_linked;
                net.run(40_000);
                let [other, own] = [0, 1].map(|node| {
                    let core = &net.nodes[node].core;
                    core.broadcast().peer_table(core.link(), net.now).unanswered_polls
                });
                assert_eq!(own, expected, "{count} nodes, {schedule:?}");
                assert!(other <= 4);
            }
        }
    }
}

// Bug 3504.
#[test]
fn a_poll_is_not_answered_with_a_block_of_a_slot_that_has_yet_to_come() {
    let mut net = started(2, AMPLE);
    let block = net.publish(0, 1, b"on time");
    let set_clocks = |net: &mut Net, ahead_ms: i64| {
        let (now, wall) = (net.now, WallOffset(ahead_ms * 1_000_000));
        net.nodes.iter_mut().for_each(|it| it.core.set_wall_offset(now, wall));
        net.run(1000);
    };
    set_clocks(&mut net, 3_600_000);
    let slot = net.nodes[1].core.link().env.schedule().latest_possible(net.now).unwrap();
    let early = net.slip(slot.0, b"early", &[1]);
    set_clocks(&mut net, 0);
    assert!(net.nodes[1].core.block(early).is_some());
    net.nodes[1].tips.clear();
    net.run(10_000);
    assert_eq!(net.nodes[1].tips.last(), Some(&Some(block)));
}
