//! Overload and the capacity that clients are told, when links are full and when they only seem to be.

use std::ops::Range;

use kestrel_protocol::{
    Body, Counter, Event, PublishError, RelayMapId, Route, ValidatorFile, ValidatorIndex, Write,
};
use kestrel_shred::{BareShred, Slot};

use crate::net::{Net, bytes, file, key, with_links};
use crate::scene::{Scene, VICTIM};
use crate::traffic::{is_status, shred_in};

/// Has the leader of `slot` send everyone one shred of set `number`, which it will never finish.
fn begin_a_set(net: &mut Net, slot: u64, number: usize) {
    let leader = net.cluster.leader(Slot(slot)).get();
    let shred = net.shred(slot, None, &bytes((number + 1) << 17, slot))[number].shred(0);
    for node in (0..net.nodes.len()).filter(|&node| node != leader) {
        let body = Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred.clone().into());
        net.inject(leader, node, body);
    }
}

fn is_overloaded(net: &mut Net, node: usize) -> bool {
    net.with(node, |protocol, now| protocol.is_overloaded(now))
}

fn capacity(net: &mut Net, node: usize) -> u64 {
    net.with(node, |protocol, now| protocol.capacity_bytes_per_second(now))
}

#[test]
fn the_capacity_leaves_room_for_the_shreds_that_make_up_for_loss() {
    const LINK_BYTES_PER_SECOND: u64 = 100_000_000 / 8;
    let mut net = Net::new(with_links(21, 100));
    net.loss = 0.15;
    net.run_to_slot(100);
    let told = capacity(&mut net, 0);
    // At this loss a first wave takes about two bytes on a link for each byte of block.
    assert!((LINK_BYTES_PER_SECOND / 4..LINK_BYTES_PER_SECOND / 2).contains(&told), "{told}");
}

#[test]
fn leaders_with_under_a_tenth_of_the_stake_cannot_lower_the_capacity_that_clients_are_told() {
    const HOSTILE: Range<usize> = 19..21;
    const SLOTS: u64 = 600;
    let mut net = Net::new(ValidatorFile { leaders: Vec::new(), ..with_links(21, 1000) });
    let (calm, mut told) = (capacity(&mut net, 0), Vec::new());
    let is_hostile = |net: &Net, slot| HOSTILE.contains(&net.cluster.leader(Slot(slot)).get());
    for slot in 0..SLOTS {
        net.run_to_slot(slot);
        // A slot is live for almost 6 s, and its leader begins another set every 1.6 s of those.
        for (number, age) in [-3, 1, 5, 9].into_iter().enumerate() {
            let Some(live) = slot.checked_add_signed(-age) else { continue };
            if is_hostile(&net, live) {
                begin_a_set(&mut net, live, number);
            }
        }
        if !is_hostile(&net, slot) {
            let leader = net.cluster.leader(Slot(slot)).get();
            told.push(capacity(&mut net, leader));
            net.publish(slot, None, &bytes(100_000, slot));
        }
    }
    told.sort_unstable();
    let median = told[told.len() / 2];
    assert!(2 * median > calm, "honest leaders were told {median} bytes a second, not {calm}");
}

/// Node 1 leads slots 20 and 21, and finishes neither block. Returns the honest blocks of the next
/// slots that `victim` does not get from the waves. `meanwhile` is called just before slot 20.
fn missed_after_two_unfinished_blocks(
    mut file: ValidatorFile,
    distance: fn(usize, usize) -> u64,
    victim: usize,
    meanwhile: impl FnOnce(&mut Net),
) -> Vec<u64> {
    let leader = |slot| key(usize::from((20..22).contains(&slot))).public();
    file.leaders = (0..100).map(leader).collect();
    let mut net = Net::new(file);
    net.distance = distance;
    net.publish(0, None, b"the first block");
    (5..20).for_each(|slot| _ = net.publish(slot, None, &bytes(20_000, slot)));

    net.run_to_slot(20);
    meanwhile(&mut net);
    for slot in 20..22 {
        net.run_to_slot(slot);
        begin_a_set(&mut net, slot, 0);
    }
    let blocks = (22..34).map(|slot| {
        assert!(!is_overloaded(&mut net, victim), "before slot {slot}");
        net.stream(slot, &bytes(1_000_000, slot), 16_000)
    });
    let blocks = Vec::from_iter(blocks);
    net.run(3000);
    let node = &net.nodes[victim];
    let missed = blocks.iter().filter(|&&block| node.completed(block) != Some(false));
    missed.map(|block| block.slot.0).collect()
}

#[test]
fn its_eight_nearest_peers_cannot_make_a_healthy_node_miss_the_waves() {
    const VICTIM: usize = 9;
    const NEIGHBOURS: Range<usize> = 1..9;
    let distance =
        |a, b| if (1..=VICTIM).contains(&a) && (1..=VICTIM).contains(&b) { 1 } else { 20 };
    let missed = missed_after_two_unfinished_blocks(file([1; 90]), distance, VICTIM, |net| {
        // They hold back whatever they send it, which looks like a queue on its link.
        net.distance = |from, to| match (NEIGHBOURS.contains(&from), to) {
            (true, VICTIM) => 81,
            _ if (1..=VICTIM).contains(&from) && (1..=VICTIM).contains(&to) => 1,
            _ => 20,
        };
    });
    assert_eq!(missed, [0; 0]);
}

#[test]
fn a_longer_route_does_not_make_a_healthy_node_miss_the_waves() {
    const VICTIM: usize = 9;
    let missed = missed_after_two_unfinished_blocks(
        file([1; 10]),
        |_, _| 20,
        VICTIM,
        |net| {
            net.distance = |a, b| if a == VICTIM || b == VICTIM { 60 } else { 20 };
        },
    );
    assert_eq!(missed, [0; 0]);
}

#[test]
fn a_node_gets_every_block_from_the_waves_once_a_flood_of_its_link_has_ended() {
    const VICTIM: usize = 5;
    const FLOODED: Range<u64> = 15..22;
    /// So many bare shreds fill a gigabit link for 6 ms.
    const FLOOD_PACKETS: usize = 600;
    let mut net = Net::new(with_links(6, 1000));
    let last_calm = FLOODED.start - 1;
    (0..=last_calm).for_each(|slot| _ = net.publish(slot, None, &bytes(20_000, slot)));
    // The flood is made of copies of one packet that anyone could have recorded.
    let shred = net.shred(last_calm, None, &bytes(20_000, last_calm))[0].shred(1);
    let body = Body::Bare(RelayMapId::FIRST_WAVE, BareShred::from(&shred));
    let copy = net.authenticator(1).seal(ValidatorIndex(VICTIM as u32), body).to_bytes();

    // A full link holds every packet up for 100 ms, and drops most of the shreds.
    net.run_to_slot(FLOODED.start);
    let mut rng = fastrand::Rng::with_seed(1);
    net.distance = |_, to| if to == VICTIM { 120 } else { 20 };
    net.meddler = Box::new(move |_, to, body| {
        (to != VICTIM || shred_in(&body).is_none() || rng.f64() < 0.2).then_some(body)
    });
    for slot in FLOODED {
        net.publish(slot, None, &bytes(8_000_000, slot));
        for _ in 0..66 {
            net.with(VICTIM, |node, now| node.receive_datagrams(now, &[&copy[..]; FLOOD_PACKETS]));
            net.run(6);
        }
    }
    assert!(is_overloaded(&mut net, VICTIM), "the flood was too mild to show anything");
    (net.distance, net.meddler) = (|_, _| 20, Box::new(|_, _, body| Some(body)));

    let slots = FLOODED.end..FLOODED.end + 10;
    let blocks = Vec::from_iter(slots.map(|slot| net.publish(slot, None, &bytes(8_000_000, slot))));
    net.run(1000);
    let missed = blocks.iter().filter(|&&it| net.nodes[VICTIM].completed(it) != Some(false));
    assert_eq!(Vec::from_iter(missed.map(|block| block.slot.0)), [0; 0]);
}

const CHOKED: usize = 5;

/// Six nodes, one of which has been losing nine in ten of its shreds for so many slots.
fn choked_for(slots: u64) -> Net {
    let (mut net, mut rng) = (Net::new(with_links(6, 1000)), fastrand::Rng::with_seed(1));
    net.meddler = Box::new(move |_, to, body| {
        (to != CHOKED || shred_in(&body).is_none() || rng.f64() < 0.1).then_some(body)
    });
    net.chain(0..slots, 500_000);
    net.run(1000);
    net.meddler = Box::new(|_, _, body| Some(body));
    net
}

#[test]
fn a_node_is_overloaded_once_the_waves_have_failed_it_in_most_of_its_recent_slots() {
    for (slots, expected) in [(3, false), (10, true)] {
        let mut net = choked_for(slots);
        assert_eq!(is_overloaded(&mut net, CHOKED), expected, "after {slots} slots");
        assert!((0..CHOKED).all(|node| !is_overloaded(&mut net, node)));
        let mut sound = Net::new(with_links(6, 1000));
        sound.chain(0..slots, 500_000);
        sound.run(1000);
        for node in 0..CHOKED {
            let (told, usual) = (capacity(&mut net, node), capacity(&mut sound, node));
            assert!(told.abs_diff(usual) <= usual / 50, "{told}, and not {usual}");
        }
    }
}

#[test]
fn a_node_whose_blocks_are_slow_but_in_time_is_not_overloaded() {
    let mut scene = Scene::new();
    let mut last_needed = Vec::new();
    scene.block = bytes(260_000, 1);
    // Each block's second set begins 800 ms into its slot, and is finished 100 ms later.
    for slot in 0..10 {
        scene.begin_slot(slot);
        (0..128).for_each(|index| scene.send_whole(0, index));
        last_needed
            .push(Vec::from_iter((0..128).map(|it| (scene.parent(1, it), scene.whole(1, it)))));
        if slot >= 2 {
            for (nth, (parent, shred)) in last_needed.remove(0).into_iter().enumerate() {
                scene.net.inject(parent, VICTIM.get(), shred);
                scene.net.run(if nth == 0 { 100 } else { 0 });
            }
        }
    }
    assert_eq!(scene.count(Counter::RebuiltSets), 18);
    assert!(!is_overloaded(&mut scene.net, VICTIM.get()));
}

#[test]
fn an_overload_ends_within_seconds_and_the_capacity_is_back_within_a_minute() {
    for blocks_go_on in [true, false] {
        let mut net = choked_for(10);
        if blocks_go_on {
            let blocks = Vec::from_iter((12..20).map(|it| net.publish(it, None, &bytes(9000, it))));
            net.run(1000);
            assert!(blocks.iter().all(|&block| net.nodes[CHOKED].completed(block) == Some(false)));
        } else {
            net.run(10_000);
        }
        assert!(!is_overloaded(&mut net, CHOKED));
        net.run_to_slot(12 + 150);
        assert!(10 * capacity(&mut net, CHOKED) >= 9 * capacity(&mut net, 1));
    }
}

#[test]
fn the_capacity_is_all_back_with_seconds_of_its_minute_to_spare() {
    let mut net = choked_for(10);
    net.run(57_000);
    assert_eq!(capacity(&mut net, CHOKED), capacity(&mut net, 1));
}

#[test]
fn leaders_cannot_lower_the_capacity_by_holding_their_slots_back_and_failing_them_together() {
    const HOSTILE_SLOTS: [u64; 5] = [10, 12, 15, 18, 21];
    let mut file = with_links(4, 1000);
    let leader = |slot| key(usize::from(HOSTILE_SLOTS.contains(&slot))).public();
    file.leaders = (0..30).map(leader).collect();
    let mut net = Net::new(file);
    let calm = capacity(&mut net, 2);
    for slot in 0..26 {
        net.run_to_slot(slot);
        match slot {
            20 => HOSTILE_SLOTS.into_iter().for_each(|slot| begin_a_set(&mut net, slot, 0)),
            _ if HOSTILE_SLOTS.contains(&slot) => continue,
            _ => {}
        }
        net.publish(slot, None, &bytes(20_000, slot));
    }
    assert_eq!(capacity(&mut net, 2), calm);
}

#[test]
fn a_node_is_overloaded_however_long_the_slots_are() {
    let mut net = Net::new(ValidatorFile { slot_ms: 2000, ..with_links(6, 1000) });
    let mut rng = fastrand::Rng::with_seed(1);
    net.meddler = Box::new(move |_, to, body| {
        (to != CHOKED || shred_in(&body).is_none() || rng.f64() < 0.02).then_some(body)
    });
    net.chain(0..10, 1_000_000);
    assert!(is_overloaded(&mut net, CHOKED));
}

#[test]
fn a_node_that_gets_a_part_of_every_set_keeps_only_the_latest_blocks_parts() {
    const SLOTS: u64 = 7;
    let mut scene = Scene::new();
    scene.block = bytes(8_000_000, 1);
    let mut last_needed = Vec::new();
    for slot in 0..SLOTS {
        scene.begin_slot(slot);
        for number in 0..scene.sets.len() - 1 {
            scene.send_whole(number, 0);
            (1..127).for_each(|index| scene.send_bare(number, index));
        }
        last_needed.push((scene.parent(0, 127), scene.whole(0, 127)));
    }
    // Every slot is still live, and the waves of the last two may still be running.
    scene.net.run(900);
    let completes_its_set = |(parent, shred)| {
        let before = scene.count(Counter::RebuiltSets);
        scene.net.inject(parent, VICTIM.get(), shred);
        scene.count(Counter::RebuiltSets) > before
    };
    let were_kept = Vec::from_iter(last_needed.into_iter().map(completes_its_set));
    assert_eq!(were_kept, [false, false, false, true, true, true, true]);
}

#[test]
fn a_leader_whose_later_waves_run_out_of_time_lets_go_of_the_blocks_sets() {
    assert!(holds_its_sets_after(800));
    assert!(!holds_its_sets_after(900));
}

/// Whether a leader that hears no status still holds any set, so long after its block was sent.
fn holds_its_sets_after(millis: u64) -> bool {
    let mut file = with_links(5, 1000);
    file.validators[0].link_mbit = 100;
    let mut net = Net::new(file);
    net.meddler = Box::new(|_, _, body| (!is_status(&body)).then_some(body));
    net.run_to_slot(0);
    net.with(0, |protocol, now| protocol.begin_block(now, Slot(0), None)).unwrap();
    net.nodes[0].stalled = Some(Vec::new());
    net.with(0, |protocol, now| {
        protocol.append_block(now, Slot(0), bytes(4_000_000, 1).into())?;
        protocol.finish_block(now, Slot(0))
    })
    .unwrap();
    while net.nodes[0].when(|event| matches!(event, Event::Sent(_))).is_none() {
        net.run(10);
    }
    net.run(millis);
    // A set's write shares its bytes with the leader's copy. So dropping it frees nothing while that is held.
    let writes = net.nodes[0].stalled.take().into_iter().flatten();
    let mut sets =
        writes.filter_map(|write| if let Write::Set(set) = write { Some(set) } else { None });
    sets.any(|set| allocation_counter::measure(|| drop(set)).bytes_current == 0)
}

#[test]
fn a_node_whose_disk_stalls_queues_32_mib_and_keeps_nothing_of_the_sets_that_it_drops() {
    let mut net = Net::of(3);
    net.nodes[2].stalled = Some(Vec::new());
    let mut tip = None;
    for slot in [0, 3, 6, 9, 12, 15] {
        tip = Some(net.publish(slot, tip, &bytes(8_000_000, slot)));
    }
    net.run_to_slot(18);
    let queued = net.nodes[2].stalled.iter().flatten().map(|write| match write {
        Write::Set(set) => set.data().len(),
        _ => 0,
    });
    assert_eq!(queued.sum::<usize>() >> 20, 32);

    let (before, last) = (net.nodes[2].count(Counter::PacketShredNew), bytes(100_000, 18));
    net.publish(18, tip, &last);
    net.run(1000);
    let needed = net.shred(18, tip, &last)[0].header().shape.data();
    assert!(net.nodes[2].count(Counter::PacketShredNew) - before <= needed as u64);
}

/// Has `node` hand over a block of 8 MB for `slot` now.
fn hand_over(net: &mut Net, node: usize, slot: u64) -> Result<(), PublishError> {
    net.with(node, |protocol, now| {
        protocol.begin_block(now, Slot(slot), None)?;
        protocol.append_block(now, Slot(slot), bytes(8_000_000, slot).into())?;
        protocol.finish_block(now, Slot(slot))
    })
}

/// Two validators that lead in turn, of which the second has a disk that stalls from slot 0 on.
fn with_a_stalled_leader() -> Net {
    let leaders = vec![key(0).public(), key(1).public()];
    let mut net = Net::new(ValidatorFile { leaders, ..with_links(2, 1000) });
    net.run_to_slot(0);
    net.nodes[1].stalled = Some(Vec::new());
    net
}

#[test]
fn the_blocks_of_a_leader_whose_disk_stalls_share_the_32_mib_of_its_write_queue() {
    let mut net = with_a_stalled_leader();
    let mut begun = Vec::new();
    for slot in 0..14 {
        net.run_to_slot(slot);
        let leader = net.cluster.leader(Slot(slot)).get();
        match hand_over(&mut net, leader, slot) {
            Ok(()) => begun.extend((leader == 1).then_some(Slot(slot))),
            Err(refusal) => assert_eq!((leader, refusal), (1, PublishError::Backlog)),
        }
        let node = &net.nodes[1];
        let has_failed = |slot| node.saw(&Event::PublishFailed(slot, PublishError::TooLate(slot)));
        let own = 8_000_000 * begun.iter().filter(|&&slot| !has_failed(slot)).count();
        let queued = node.stalled.iter().flatten().map(|write| match write {
            Write::Set(set) => set.data().len(),
            _ => 0,
        });
        let held = own + queued.sum::<usize>();
        assert!(held >> 20 <= 32, "{held} bytes wait for the disk in slot {slot}");
    }

    net.unstall(1);
    net.run_to_slot(15);
    assert_eq!(hand_over(&mut net, 1, 15), Ok(()));
}

#[test]
fn a_leader_whose_disk_stalls_keeps_room_for_the_blocks_that_are_still_open() {
    let mut net = Net::new(with_links(2, 1000));
    net.run_to_slot(0);
    net.nodes[0].stalled = Some(Vec::new());
    assert_eq!(hand_over(&mut net, 0, 0), Ok(()));
    net.run_to_slot(6);
    // The client begins every block that it may, before it sends a byte of any.
    let begin = |slot: &u64| net.with(0, |it, now| it.begin_block(now, Slot(*slot), None)).is_ok();
    let begun = (4..10).filter(begin).count();
    assert!((1..=4).contains(&begun), "{begun} blocks of 8 MB may wait for the disk");
}

#[test]
fn a_leader_whose_disk_is_merely_busy_may_hand_over_every_block_early() {
    let mut net = Net::new(with_links(2, 1000));
    net.run_to_slot(0);
    for slot in 3..15 {
        net.run_to_slot(slot - 3);
        // The disk takes 1.2 s over each batch of writes.
        if slot % 3 == 0 {
            net.nodes[0].stalled.get_or_insert_default();
            net.unstall(0);
            net.nodes[0].stalled = Some(Vec::new());
        }
        assert_eq!(hand_over(&mut net, 0, slot), Ok(()), "slot {slot}");
    }
    assert_eq!(net.nodes[0].count(Counter::UnstoredSets), 0);
}

#[test]
fn a_disk_that_stalls_for_two_blocks_of_the_greatest_size_loses_neither() {
    let mut net = Net::new(ValidatorFile { max_block_bytes: 32 << 20, ..with_links(2, 10_000) });
    net.nodes[1].stalled = Some(Vec::new());
    let first = net.publish(0, None, &bytes(32 << 20, 0));
    net.publish(4, Some(first), &bytes(32 << 20, 1));
    net.run_to_slot(9);
    let stalled = net.nodes[1].stalled.iter().flatten();
    assert_eq!(stalled.filter(|write| matches!(write, Write::Block(..))).count(), 2);
}

#[test]
fn a_clock_that_is_ahead_within_the_tolerance_does_not_make_a_node_overloaded() {
    let mut net = Net::new(with_links(6, 1000));
    net.distance = |a, b| if a == CHOKED || b == CHOKED { 100 } else { 5 };
    let ahead = kestrel_protocol::WallOffset::from_ms(380);
    net.with(CHOKED, |protocol, now| protocol.set_wall_offset(now, ahead));
    (0..12).for_each(|slot| _ = net.stream(slot, &bytes(8_000_000, slot), 122_000));
    assert!(!is_overloaded(&mut net, CHOKED));
}

#[test]
fn a_shred_that_waits_for_its_map_makes_no_timer_seem_overdue() {
    let mut net = Net::of(10);
    net.run_to_slot(1);
    let shred = net.shred(1, None, &bytes(100_000, 1))[0].shred(0);
    let body = Body::Shred(Route::FIRST_WAVE, shred.into());
    net.meddler = Box::new(|_, _, _| None);
    net.restart(5, Default::default());
    net.run(100);
    let datagram = net.authenticator(0).seal(ValidatorIndex(5), body).to_bytes();
    let (now, protocol) = (net.now, &mut net.nodes[5].protocol);
    protocol.receive_datagrams(now, &[&datagram]);
    assert!(protocol.next_deadline() >= now);
}
