use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::{
    Body, Counter, Event, Fingerprint, Message, RelayMapId, Route, Shown, ValidatorFile,
    ValidatorIndex, WaveTrees, default_map,
};
use kestrel_shred::{Place, Slot};

use crate::net::{Disk, Net, Sent, bytes, file, id_of, ms};
use crate::scene::{Scene, VICTIM};
use crate::traffic::{announcement, message, shred_in, wave_shred};

/// Three layers, and no repair to hide behind.
fn unaided(stakes: impl IntoIterator<Item = u64>) -> Net {
    let mut file = file(stakes);
    (file.protocol.fanout, file.protocol.repair) = (8, false);
    Net::new(file)
}

/// The same, with no later waves either, and a first wave that sends every shred.
fn one_full_wave(nodes: usize) -> ValidatorFile {
    let mut file = file(vec![1; nodes]);
    (file.protocol.fanout, file.protocol.repair) = (8, false);
    (file.protocol.later_waves, file.protocol.shreds_per_set) = (false, 256);
    file
}

fn lose_relay_maps(_: usize, _: usize, body: Body) -> Option<Body> {
    (!matches!(message(&body), Some(Message::RelayMap(_)))).then_some(body)
}

#[test]
fn blocks_of_any_size_reach_everyone_despite_loss_and_dead_nodes() {
    let mut net = unaided([1; 40]);
    net.loss = 0.15;
    (36..40).for_each(|node| net.nodes[node].linked = false);
    for (slot, len) in [0, 1, 131_072, 300_000].into_iter().enumerate() {
        let data = bytes(len, 1);
        let block = net.publish(slot as u64, None, &data);
        net.run(390);
        assert!(net.linked().all(|node| node.completed(block) == Some(false)));
        assert!(net.linked().all(|node| node.disk.read(block).unwrap() == data));
    }
}

#[test]
fn relaying_rebuilt_shreds_is_what_stops_loss_from_compounding() {
    let completed = |relay_rebuilt| {
        let mut file = one_full_wave(40);
        file.protocol.relay_rebuilt = relay_rebuilt;
        let mut net = Net::new(file);
        net.loss = 0.26;
        let block = net.publish(0, None, &bytes(1_600_000, 1));
        net.run(1000);
        net.nodes.iter().filter(|node| node.completed(block).is_some()).count()
    };
    assert_eq!(completed(true), 40);
    assert!(completed(false) < 36);
}

#[test]
fn no_relay_sends_a_shred_to_a_node_twice_in_one_wave() {
    let mut net = unaided([1; 30]);
    net.loss = 0.1;
    net.record();
    let block = net.publish(0, None, &bytes(200_000, 1));
    net.run(1000);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));

    let (mut relayed, mut shown) = (BTreeSet::new(), vec![BTreeSet::new(); 30]);
    let (mut askers, mut may_show) = (BTreeSet::new(), [None; 30]);
    for Sent { from, to, body, .. } in net.recorded() {
        // The leader's fingerprint can outrun its wave. Whoever it is shown to then asks for a shred, and shows that on (E4).
        if let Body::Message(bytes) = &body
            && let Ok(Message::Shown(Shown::AskShreds(_))) = Message::parse(bytes)
        {
            assert!(to == 0 && shown[0].contains(&from) && askers.insert(from));
        }
        // Each node shows four peers the fingerprint of what it has completed.
        if let Body::Message(bytes) = &body
            && let Ok(Message::Shown(Shown::Fingerprints(prints))) = Message::parse(bytes)
        {
            let auth = net.nodes[from].protocol.authenticator();
            let print = Fingerprint::for_peer(auth, ValidatorIndex(to as u32))(block.id.into());
            assert!(bytes.len() == 14 && prints == [(block.slot, print)] && shown[from].insert(to));
        }
        let Some((route, place)) = shred_in(&body) else { continue };
        match route {
            Route::Tree(map) => {
                assert!(from == 0 || relayed.insert((to, map, place.set, place.index)))
            }
            Route::Evidence => {
                match &mut may_show[from] {
                    _ if from == 0 => assert!(askers.remove(&to)),
                    Some(left @ 1..) => *left -= 1,
                    _ => panic!("node {from} has no shred to show on"),
                }
                may_show[to].get_or_insert(4u8);
            }
            Route::Repair => panic!("nobody lacks a block"),
            Route::Feed => panic!("there are no followers"),
            Route::Push | Route::Head(_) => {}
        }
    }
    assert!(shown.iter().all(|peers| peers.len() == 4), "{shown:?}");
}

// Bug 281.
#[test]
#[should_panic(expected = "were relayed again")]
fn a_relay_that_has_restarted_does_not_relay_recorded_shreds_again() {
    let mut net = unaided([1; 30]);
    net.record();
    net.publish(0, None, &bytes(200_000, 1));
    net.run(300);
    let tape = net.recorded();
    let relayed = |sent: &[Sent], relay: usize| {
        sent.iter().filter(|it| it.from == relay && wave_shred(&it.body).is_some()).count()
    };
    let relay = (1..30).max_by_key(|&node| relayed(&tape, node)).unwrap();
    let replay = |net: &mut Net| {
        net.record();
        for sent in tape.iter().filter(|it| it.to == relay) {
            net.inject(sent.from, relay, sent.body.clone());
        }
        net.run(100);
        relayed(&net.recorded(), relay)
    };
    assert_eq!(replay(&mut net), 0, "one process relays a shred once");
    net.restart(relay, Disk::default());
    assert_eq!(replay(&mut net), 0, "recorded shreds were relayed again");
}

/// A fix of bug 281 must keep this.
#[test]
fn relays_that_restart_as_a_slot_begins_still_pass_on_its_block() {
    let mut net = unaided([1; 30]);
    net.loss = 0.15;
    net.run_to_slot(1);
    (1..30).for_each(|node| net.restart(node, net.nodes[node].disk.clone()));
    let block = net.publish(1, None, &bytes(200_000, 1));
    net.run(1000);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
}

#[test]
fn a_block_is_complete_only_once_the_store_has_synced_it() {
    let mut net = Net::of(4);
    net.nodes[1].stalled = Some(Vec::new());
    let block = net.publish(0, None, &bytes(200_000, 1));
    net.run(500);
    assert_eq!(net.nodes[1].completed(block), None);
    net.unstall(1);
    assert_eq!(net.nodes[1].completed(block), Some(false));
}

#[test]
fn late_and_duplicate_shreds_change_nothing() {
    let mut net = Net::of(4);
    let data = bytes(200_000, 1);
    let block = net.publish(0, None, &data);
    for wait in [500, 10_000] {
        net.run(wait);
        let told = net.nodes[1].events.len();
        for shred in net.shred(0, None, &data).iter().flat_map(|set| set.shreds()) {
            net.inject(2, 1, Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred.into()));
        }
        assert_eq!(net.nodes[1].events.len(), told);
        assert_eq!(net.nodes[1].disk.read(block).unwrap(), data);
    }
}

#[test]
fn the_client_is_told_of_sets_in_order() {
    let mut net = Net::of(6);
    net.loss = 0.15;
    net.publish(0, None, &bytes(1_000_000, 1));
    net.run(1000);
    let numbers = net.nodes[1].events.iter().filter_map(|(_, event)| match event {
        Event::SetAvailable { number, .. } => Some(*number),
        _ => None,
    });
    assert!(numbers.eq(0..8));
}

#[test]
fn a_node_that_hears_nothing_reports_every_slot_missing_within_three_seconds() {
    let mut net = Net::of(4);
    net.nodes[3].linked = false;
    net.publish(0, None, b"heard by the others");
    net.run(4000);
    for slot in [Slot(0), Slot(1)] {
        let reported = net.nodes[3].when(|event| *event == Event::Missing(slot)).unwrap();
        assert!(reported < net.cluster.clock().start(slot) + ms(3000));
    }
    assert!(!net.nodes[1].saw(&Event::Missing(Slot(0))));
    assert!(net.nodes[1].saw(&Event::Missing(Slot(1))));
}

#[test]
fn a_block_whose_relays_die_under_it_is_sent_again_under_a_new_relay_map() {
    let mut file = file((0..100).map(|n| if (1..11).contains(&n) { 1000 } else { 1 }));
    (file.protocol.fanout, file.protocol.repair) = (10, false);
    file.protocol.duty_cap_percent = 10.0;
    let mut net = Net::new(file);
    net.run_to_slot(0);
    (1..11).for_each(|node| net.nodes[node].linked = false);
    let block = net.publish(0, None, &bytes(150_000, 1));
    net.run(1000);
    assert!(net.nodes[0].count(Counter::LapShreds) > 0);
    assert!(net.linked().all(|node| node.completed(block) == Some(false)));
}

#[test]
fn a_leader_that_was_cut_off_until_its_slot_still_gets_its_block_relayed() {
    let mut file = file([1; 40]);
    (file.protocol.fanout, file.protocol.repair) = (10, false);
    let mut net = Net::new(file);
    net.run_to_slot(0);
    net.nodes[0].linked = false;
    net.run_until(net.cluster.clock().start(Slot(5)) - ms(1));
    net.nodes[0].linked = true;
    net.run_to_slot(5);
    let block = net.publish(5, None, &bytes(150_000, 1));
    net.run(1000);
    assert!(net.linked().all(|node| node.completed(block) == Some(false)));
}

#[test]
fn members_without_stake_get_every_block_and_relay_nothing() {
    for stakes in [vec![1, 0, 0], vec![1, 1, 1, 1, 0, 0]] {
        let mut net = unaided(stakes);
        let block = net.publish(0, None, &bytes(200_000, 1));
        net.run(500);
        let unstaked = net.nodes.last().unwrap();
        assert_eq!(unstaked.completed(block), Some(false));
        assert_eq!(unstaked.count(Counter::RelayedShreds), 0);
        assert_eq!(unstaked.count(Counter::RelayedRebuiltShreds), 0);
    }
}

#[test]
fn nodes_that_missed_a_relay_map_ask_for_it_and_relay_all_the_same() {
    let mut net = unaided([1; 20]);
    net.meddler = Box::new(lose_relay_maps);
    net.run_to_slot(0);
    net.meddler = Box::new(|_, _, body| Some(body));
    let block = net.publish(0, None, &bytes(200_000, 1));
    net.run(390);
    assert!(net.nodes[1..].iter().all(|node| node.count(Counter::UnknownMapShreds) > 0));
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
}

// Bug 2580.
#[test]
fn sets_that_are_rebuilt_before_their_relay_map_comes_are_relayed_like_any_others() {
    let relayed = |is_map_late: bool| {
        let mut scene = Scene::new();
        scene.net.run_to_slot(1);
        (scene.slot, scene.sets) = (1, scene.net.shred(1, None, &scene.block));
        if !is_map_late {
            scene.use_map(RelayMapId::FIRST_WAVE);
        }
        (0..3).for_each(|number| scene.send_enough(number));
        assert!(scene.holds_the_block());
        assert_eq!(scene.count(Counter::UnknownMapShreds) > 0, is_map_late);
        scene.use_map(RelayMapId::FIRST_WAVE);
        let rebuilt = scene.count(Counter::RelayedRebuiltShreds);
        assert!(rebuilt > 0, "nothing that was rebuilt has been relayed");
        rebuilt + scene.count(Counter::RelayedShreds)
    };
    assert_eq!(relayed(true), relayed(false));
}

// Bug 2861.
#[test]
fn a_head_passes_on_all_the_shreds_of_one_tree_without_waiting() {
    // Slow links make a shred count for as much as it does at a rare head among thousands.
    let mut file = file([1; 10]);
    file.validators.iter_mut().for_each(|it| it.link_mbit = 5);
    file.validators[VICTIM.get()].link_mbit = 10_000;
    let mut scene = Scene::among(Net::new(file));
    let (slot, id) = (Slot(1), RelayMapId::FIRST_WAVE);
    scene.net.run_to_slot(slot.0);
    let mut map = default_map(&scene.net.cluster, slot);
    map.shape.has_bands = true;
    scene.net.inject(0, VICTIM.get(), announcement(&scene.net, 0, slot.0, id, &map));
    scene.trees = WaveTrees::new(&scene.net.cluster, slot, id, &map);
    scene.sets = scene.net.shred(slot.0, None, &bytes(2_200_000, 1));
    let first = (16..=254).step_by(2).find(|&it| scene.tree(0, it).head() == VICTIM).unwrap();
    for (index, number) in (first..=first + 1).flat_map(|it| (0..16).map(move |nth| (it, nth))) {
        scene.send_whole(number, index);
        scene.net.run(2);
    }
    assert_eq!(scene.count(Counter::RelayedShreds), 32);
    let sent = scene.count(Counter::RelayedPackets);
    scene.net.run(300);
    assert!(sent > 0);
    assert_eq!(scene.count(Counter::RelayedPackets) - sent, 0, "packets were held back");
}

#[test]
fn sets_that_share_their_trees_leave_the_leader_index_by_index() {
    // Sets that are at hand are mixed too, but never so as to part those that share their trees. A stream's first set
    // leaves at once, since nothing shows yet how fast the others will come.
    for (sets_per_tree, len, streamed, groups) in [
        (2, 300_000, false, &[&[0, 1, 2][..]][..]),
        (2, 600_000, true, &[&[0], &[1], &[2, 3], &[4]]),
        (3, 1_400_000, false, &[&[0, 1, 2, 3, 4, 5, 6, 7, 8], &[9, 10]]),
    ] {
        let mut file = one_full_wave(10);
        (file.protocol.sets_per_tree, file.protocol.second_copy) = (sets_per_tree, false);
        let (mut net, data) = (Net::new(file), bytes(len, 1));
        net.record();
        if streamed {
            net.stream(0, &data, 50_000);
        } else {
            net.publish(0, None, &data);
        }
        net.run(390);
        let sets = net.shred(0, None, &data);
        assert!(net.nodes.iter().all(|node| node.completed(id_of(&sets)) == Some(false)));

        let (mut order, mut heads) = (Vec::new(), BTreeMap::new());
        for Sent { from, to, body, .. } in net.recorded() {
            if let (0, Some(Place { number, index, .. })) = (from, wave_shred(&body)) {
                assert_eq!(*heads.entry((number / sets_per_tree, index)).or_insert(to), to);
                order.push((usize::from(number), usize::from(index)));
            }
        }
        let expected = groups.iter().flat_map(|group| {
            (0..256).flat_map(|index| group.iter().map(move |&number| (number, index)))
        });
        let exists =
            |&(number, index): &(usize, usize)| index < sets[number].header().shape.total();
        assert_eq!(order, Vec::from_iter(expected.filter(exists)));
    }
}

#[test]
fn a_large_block_that_comes_before_its_relay_map_is_still_relayed_whole() {
    let mut net = Net::new(one_full_wave(3));
    net.meddler = Box::new(lose_relay_maps);
    let block = net.publish(0, None, &bytes(6_000_000, 1));
    net.run(300);
    net.meddler = Box::new(|_, _, body| Some(body));
    net.run(300);
    assert!(net.nodes.iter().all(|node| node.completed(block) == Some(false)));
    let relayed: u64 = net.nodes.iter().map(|node| node.count(Counter::RelayedShreds)).sum();
    assert!(relayed > 11_000, "{relayed}");
    assert!(net.nodes.iter().all(|node| node.count(Counter::UnrelayedShreds) == 0));
}

#[test]
fn a_run_of_losses_at_the_leader_costs_nobody_the_block() {
    for streamed in [false, true] {
        let mut net = unaided([1; 6]);
        let mut sent = 0;
        net.meddler = Box::new(move |from, _, body| {
            sent += usize::from(from == 0 && matches!(body, Body::Shred(..)));
            (from != 0 || !(2500..3100).contains(&sent)).then_some(body)
        });
        let data = bytes(3_000_000, 1);
        net.stream(0, &data, if streamed { 50_000 } else { data.len() });
        net.run(500);
        assert!(net.nodes[0].count(Counter::FirstWaveShreds) > 3100);
        assert!(net.nodes.iter().all(|node| node.protocol.tip().is_some()));
    }
}
