//! Nodes with several shards, whose orders and reports take time.

use kestrel_protocol::{Body, Counter, Event, Route, Stepping, ValidatorFile, ValidatorIndex};
use kestrel_shred::{CodedSet, Lanes, Slot};

use crate::net::{Net, bytes, file, four_shards, id_of, ms};
use crate::scene::{Scene, VICTIM};

/// Each set has a tree of its own, so neighbouring sets are in different shards.
fn file_of(count: usize) -> ValidatorFile {
    let mut file = file(vec![1; count]);
    file.protocol.sets_per_tree = 1;
    file
}

fn net_of(count: usize, shards: Stepping) -> Net {
    Net::with_shards(file_of(count), Some(shards))
}

fn scene(delay_ms: u64) -> Scene {
    let mut scene = Scene::among(net_of(10, Stepping { delay: ms(delay_ms), ..four_shards() }));
    scene.net.run(2 * delay_ms);
    scene
}

fn send_in_a_lap(scene: &mut Scene, set: &CodedSet, count: usize) {
    for index in set.header().shape.indices().take(count) {
        scene.net.inject(2, VICTIM.get(), Body::Shred(Route::LATER_WAVE, set.shred(index).into()));
    }
}

#[test]
fn blocks_arrive_without_repair_however_many_shreds_are_steered_wrongly() {
    for astray in [0.0, 0.1, 1.0] {
        let mut net = net_of(12, Stepping { astray, ..four_shards() });
        net.loss = 0.05;
        let chain = net.chain(0..3, 700_000);
        net.run(1000);
        for node in &net.nodes[1..] {
            assert!(chain.iter().all(|&it| node.completed(it) == Some(false)), "{astray}");
            assert_eq!(node.count(Counter::RebuiltSets), 18);
            assert!(node.count(Counter::StrayShreds) > 0 || astray == 0.0);
        }
    }
}

#[test]
fn a_node_that_takes_several_shards_amid_a_wave_loses_nothing_and_relays_nothing_twice() {
    let relayed = |splits_after: Option<u64>| {
        let mut scene = Scene::among(Net::with_shards(file_of(10), None));
        // The second set's shreds are parked, since it has no header yet.
        (1..60).for_each(|index| scene.send_bare(1, index));
        for index in 0..=255 {
            if splits_after == Some(index.into()) {
                scene.net.with(VICTIM.get(), |node, _| node.split_in_place(four_shards()));
                (0..index).for_each(|again| scene.send_whole(0, again));
            }
            scene.send_whole(0, index);
        }
        (60..128).chain([0]).for_each(|index| scene.send_whole(1, index));
        scene.send_enough(2);
        scene.net.run(50);
        assert!(scene.holds_the_block(), "{splits_after:?}");
        scene.count(Counter::RelayedShreds) + scene.count(Counter::RelayedRebuiltShreds)
    };
    assert_eq!([Some(100), Some(200)].map(relayed), [relayed(None); 2]);
}

#[test]
fn a_node_that_gives_its_shards_up_amid_a_wave_loses_nothing_and_relays_nothing_twice() {
    let relayed = |merges_after: Option<u8>| {
        let mut scene = scene(1);
        (1..60).for_each(|index| scene.send_bare(1, index));
        for index in 0..=255 {
            if merges_after == Some(index) {
                scene.net.with(VICTIM.get(), |node, _| node.merge_in_place());
                (0..index).for_each(|again| scene.send_whole(0, again));
            }
            scene.send_whole(0, index);
        }
        (60..128).chain([0]).for_each(|index| scene.send_whole(1, index));
        scene.send_enough(2);
        scene.net.run(50);
        assert!(scene.holds_the_block(), "{merges_after:?}");
        let shreds =
            scene.count(Counter::RelayedShreds) + scene.count(Counter::RelayedRebuiltShreds);
        (shreds, scene.count(Counter::RelayedPackets))
    };
    assert_eq!([Some(100), Some(200)].map(relayed), [relayed(None); 2]);
}

#[test]
fn nodes_that_keep_changing_their_number_of_shards_send_what_steady_ones_do() {
    for lanes in [1, 2] {
        let relayed = |swing: Option<u64>| {
            let mut file = file_of(12);
            file.lanes = Lanes::new(lanes).unwrap();
            let mut net =
                Net::with_shards(file, Some(Stepping { swing: swing.map(ms), ..four_shards() }));
            let blocks =
                [0, 1, 2].map(|slot| net.publish(slot * lanes, None, &bytes(700_000, slot)));
            net.run(1000);
            for node in &net.nodes {
                assert!(blocks.iter().all(|&it| node.completed(it) == Some(false)), "{swing:?}");
            }
            net.nodes.iter().map(|it| it.count(Counter::RelayedPackets)).sum::<u64>()
        };
        let steady = relayed(None);
        for swinging in [Some(2), Some(20)].map(relayed) {
            assert!(swinging.abs_diff(steady) <= steady / 50, "{swinging} against {steady}");
        }
    }
}

#[test]
fn peers_soon_learn_that_a_node_has_taken_several_shards() {
    let mut net = Net::with_shards(file_of(12), None);
    let mut chain = net.chain(0..2, 700_000);
    net.with(1, |node, _| node.split_in_place(four_shards()));
    let mut strays = Vec::new();
    for slot in 2..6 {
        chain.push(net.publish(slot, chain.last().copied(), &bytes(700_000, slot)));
        net.run(390);
        strays.push(net.nodes[1].count(Counter::StrayShreds));
    }
    assert!(strays[0] > 0 && strays[1] == strays[3], "{strays:?}");
    assert!(chain.iter().all(|&it| net.nodes[1].completed(it) == Some(false)));
}

#[test]
fn peers_that_have_no_reason_to_probe_learn_that_a_node_has_given_its_shards_up() {
    let mut net = Net::with_shards(file_of(12), None);
    net.with(1, |node, _| node.split_in_place(four_shards()));
    net.chain(0..3, 700_000);
    let widths = |net: &Net| {
        let told =
            |it: usize| net.nodes[it].protocol.link().out.lines.introduction(ValidatorIndex(1));
        Vec::from_iter((2..12).map(|it| told(it).unwrap().width.get()))
    };
    net.run(1000);
    assert_eq!(widths(&net), [4; 10]);
    net.with(1, |node, _| {
        node.link_mut().watch_paths();
        node.merge_in_place();
    });
    net.run(1500);
    assert_eq!(widths(&net), [1; 10]);
}

#[test]
fn two_versions_that_enter_different_shards_at_once_make_a_proof() {
    let mut scene = scene(5);
    let other = scene.net.shred(0, None, &bytes(300_000, 2));
    let first = scene.net.shred(0, None, &scene.block).remove(0);
    send_in_a_lap(&mut scene, &first, 1);
    send_in_a_lap(&mut scene, &other[1], 1);
    assert!(!scene.blames_the_leader());
    scene.net.run(20);
    assert!(scene.victim().when(|it| matches!(it, Event::Equivocation(_))).is_some());
}

#[test]
fn two_versions_that_are_mixed_across_shards_make_no_block() {
    let mut scene = scene(5);
    let versions = [1, 2].map(|seed| scene.net.shred(0, None, &bytes(300_000, seed)));
    for (version, number) in [(0, 0), (1, 1), (0, 2), (1, 0), (0, 1), (1, 2)] {
        send_in_a_lap(&mut scene, &versions[version][number], 128);
    }
    scene.net.run(50);
    assert_eq!(scene.count(Counter::RebuiltSets), 3);
    assert!(versions.iter().all(|it| scene.victim().completed(id_of(it)).is_none()));
    assert!(scene.blames_the_leader());
}

#[test]
fn a_set_that_a_shard_lets_in_by_an_old_view_is_refused() {
    let mut scene = scene(5);
    scene.net.run_to_slot(1);
    let [settled, rooted] = [0, 1].map(|slot| scene.net.shred(slot, None, &bytes(2000, slot)));
    send_in_a_lap(&mut scene, &rooted[0], 2);
    scene.net.run(20);
    scene.net.set_root(VICTIM.get(), id_of(&rooted));
    send_in_a_lap(&mut scene, &settled[0], 2);
    assert_eq!(scene.victim().protocol.root(), Some(id_of(&rooted)));
    scene.net.run(20);
    assert_eq!(scene.count(Counter::RebuiltSets), 2);
    assert_eq!(scene.victim().protocol.broadcast().witnesses(Slot(0)).count(), 0);
}

#[test]
fn a_full_queue_drops_and_counts_packets_and_leaves_room_for_evidence() {
    let mut scene = scene(5);
    let versions = [1, 2].map(|seed| scene.net.shred(0, None, &bytes(2000, seed)).remove(0));
    let unasked = scene.datagram(2, Body::Shred(Route::Repair, versions[0].shred(0).into()));
    (0..5000).for_each(|_| scene.deliver(&unasked));
    for version in &versions {
        scene.net.inject(3, VICTIM.get(), Body::Shred(Route::Evidence, version.shred(0).into()));
    }
    scene.net.run(20);
    assert_eq!(scene.count(Counter::PacketQueueFull), 5000 - 2048);
    assert!(scene.blames_the_leader());
}

// Bug 2644.
#[test]
fn a_burst_of_old_slots_sets_reaches_the_core_although_their_other_shreds_are_dropped() {
    const SLOTS: u64 = 1000;
    let (file, shards) = (ValidatorFile { slot_ms: 50, ..file_of(3) }, four_shards());
    let mut net = Net::with_shards(file, Some(Stepping { delay: ms(5), ..shards }));
    net.nodes.iter_mut().for_each(|it| it.linked = false);
    net.run_to_slot(2 * SLOTS);
    for slot in 0..SLOTS {
        let set = net.shred(slot, None, &bytes(5000, slot)).remove(0);
        (0..5)
            .for_each(|it| net.inject(2, 1, Body::Shred(Route::LATER_WAVE, set.shred(it).into())));
    }
    net.run(1000);
    assert!(net.nodes[1].count(Counter::PacketQueueFull) > 0);
    assert_eq!(net.nodes[1].disk.recovered().witnessed.len() as u64, SLOTS);
}
