//! Bare shreds are kept without a check of their own. This is what a stranger can do with that.

use std::collections::BTreeSet;

use kestrel_protocol::{Counter, Event, RelayMapId, Route};

use crate::net::{bytes, id_of};
use crate::scene::{Scene, VICTIM};
use crate::traffic::{shred_in, wave_shred};

/// Ends the recording, and returns the routes of the shreds that the victim has sent.
fn routes_sent(scene: &mut Scene) -> Vec<Route> {
    let sent = scene.net.recorded().into_iter().filter(|sent| sent.from == VICTIM.get());
    sent.filter_map(|sent| Some(shred_in(&sent.body)?.0)).collect()
}

/// The indices of the first set that the victim has to send on, and those that it has not.
fn owed_and_unowed(scene: &Scene) -> (Vec<u8>, Vec<u8>) {
    (0..=255).partition(|&index| scene.tree(0, index).has_duty(VICTIM))
}

/// Each certain shred of the first set that the victim has to send on, with each child that it is for.
fn hops_owed(scene: &Scene) -> BTreeSet<(u8, usize)> {
    let hops = |index| {
        scene.tree(0, index).children(VICTIM).map(move |child| (index, child.validator.get()))
    };
    scene.trees.first_wave_indices(scene.sets[0].header()).flat_map(hops).collect()
}

#[test]
fn false_shreds_cost_one_rebuilding_and_displace_no_genuine_one() {
    for false_ones in [1..2, 1..100, 100..200, 200..255, 1..255] {
        let mut scene = Scene::new();
        let checks = scene.count(Counter::SignatureChecks);
        for number in 0..2 {
            scene.send_whole(number, 0);
            false_ones.clone().for_each(|index| scene.forge(number, index));
            scene.send_enough(number);
        }
        scene.send_enough(2);
        assert!(scene.holds_the_block(), "{false_ones:?}");
        assert!(scene.count(Counter::SetsRechecked) <= 1);
        assert_eq!(scene.count(Counter::SignatureChecks) - checks, 3);
        assert!(!scene.blames_the_leader());
    }
}

#[test]
fn a_set_that_holds_false_shreds_is_finished_by_repair() {
    let mut scene = Scene::new();
    // Or the later waves would finish it.
    scene.net.meddler =
        Box::new(|_, to, body| (to != VICTIM.get() || wave_shred(&body).is_none()).then_some(body));
    scene.net.publish(0, None, &scene.block);
    scene.net.run(300);
    scene.send_whole(0, 0);
    (1..100).for_each(|index| scene.forge(0, index));
    scene.net.nodes[VICTIM.get()].linked = true;
    scene.net.run(2500);
    assert!(scene.holds_the_block());
    assert_eq!(scene.victim().completed(id_of(&scene.sets)), Some(true));
    assert_eq!(scene.count(Counter::SetsRechecked), 1);
}

#[test]
fn a_set_that_holds_false_shreds_is_finished_by_a_later_wave() {
    let mut scene = Scene::new();
    scene.send_whole(0, 0);
    (1..100).for_each(|index| scene.forge(0, index));
    scene.use_map(RelayMapId::later_wave(1));
    for number in 0..3 {
        let needed = scene.sets[number].header().shape.data();
        (0..needed).for_each(|index| scene.send_whole(number, index as u8));
    }
    assert!(scene.holds_the_block() && !scene.blames_the_leader());
    assert_eq!(scene.count(Counter::SetsRechecked), 0, "whole shreds take the false ones' places");
}

#[test]
fn nothing_is_relayed_or_served_on_trust_and_no_set_begins_on_it() {
    let mut scene = Scene::new();
    let send_with_wrong_tag = |scene: &mut Scene, index, body| {
        let mut datagram = scene.datagram(scene.parent(0, index), body);
        datagram[10] ^= 1;
        scene.deliver(&datagram);
    };
    for index in 0..=255 {
        for body in [scene.whole(0, index), scene.bare(0, index)] {
            send_with_wrong_tag(&mut scene, index, body);
        }
    }
    assert_eq!(scene.count(Counter::PacketUnauthenticated), 512);

    let (owed, unowed) = owed_and_unowed(&scene);
    scene.net.record();
    scene.send_whole(0, unowed[0]);
    for &index in &owed {
        let body = scene.whole(0, index);
        send_with_wrong_tag(&mut scene, index, body);
        scene.send_bare(0, index);
    }
    assert_eq!(scene.count(Counter::PacketUnauthenticated), 512 + owed.len() as u64);
    assert_eq!((owed.is_empty(), scene.count(Counter::RelayedShreds)), (false, 0));
    scene.ask_for(0);
    assert_eq!(routes_sent(&mut scene), [Route::Repair], "only the one whole shred is served");
}

#[test]
fn another_version_of_a_rebuilt_set_is_not_taken_for_a_spare_shred() {
    let mut scene = Scene::new();
    scene.send_enough(0);
    scene.sets = scene.net.shred(0, None, &bytes(300_000, 2));
    scene.send_whole(0, owed_and_unowed(&scene).1[0]);
    assert!(scene.victim().when(|event| matches!(event, Event::Equivocation(_))).is_some());
}

#[test]
fn false_shreds_under_another_relay_map_do_not_divert_the_rebuilt_ones() {
    let mut scene = Scene::new();
    scene.use_map(RelayMapId::DEFAULT);
    scene.send_whole(0, 0);
    for false_ones in [1..100, 100..200, 200..255] {
        false_ones.for_each(|index| scene.forge(0, index));
        scene.ask_for(0);
    }
    scene.use_map(RelayMapId::FIRST_WAVE);
    scene.net.record();
    scene.send_enough(0);
    assert!(scene.count(Counter::RelayedRebuiltShreds) > 0);
    assert!(routes_sent(&mut scene).iter().all(|&route| route == Route::Tree(scene.map)));
}

#[test]
fn a_few_shreds_under_another_relay_map_do_not_divert_the_rebuilt_ones() {
    let first_wave = Route::Tree(RelayMapId::FIRST_WAVE);
    // Shreds that the first wave alone could not have rebuilt carry a later wave's label, but keep to their trees.
    let cases = [(RelayMapId::DEFAULT, first_wave), (RelayMapId::later_wave(1), Route::LATER_WAVE)];
    for (other, label) in cases {
        let mut scene = Scene::new();
        let early = owed_and_unowed(&scene).1[..100].to_vec();
        scene.send_whole(0, early[0]);
        early.iter().for_each(|&index| scene.send_bare(0, index));
        let owed = hops_owed(&scene);
        scene.use_map(other);
        scene.net.record();
        let late = owed_and_unowed(&scene).1;
        late.iter().rev().take(28).for_each(|&index| scene.send_whole(0, index));
        assert!(scene.count(Counter::RelayedRebuiltShreds) > 0, "{other:?}");
        // What is queued leaves at the end of the turn.
        scene.net.run(0);
        let sent = scene.net.recorded().into_iter().filter(|sent| sent.from == VICTIM.get());
        let hops = sent.filter_map(|sent| {
            let (route, place) = shred_in(&sent.body)?;
            assert_eq!(route, label);
            Some((place.index, sent.to))
        });
        assert_eq!(BTreeSet::from_iter(hops), owed, "{other:?}");
    }
}

#[test]
fn a_true_payload_under_a_false_mac_does_not_displace_the_genuine_shred() {
    let mut scene = Scene::new();
    scene.send_whole(0, 0);
    for index in 1..100 {
        let mut copy = scene.datagram(scene.parent(0, index), scene.bare(0, index));
        copy[10] ^= 1;
        scene.deliver(&copy);
    }
    scene.forge(0, 200);
    scene.send_enough(0);
    assert_eq!(scene.count(Counter::RebuiltSets), 1);
}

#[test]
fn no_mixture_of_altered_datagrams_loses_a_block_or_gets_anyone_blamed() {
    for seed in 0..40 {
        let (mut scene, mut rng) = (Scene::new(), fastrand::Rng::with_seed(seed));
        let (checks, mut datagrams) = (scene.count(Counter::SignatureChecks), Vec::new());
        for (number, set) in scene.sets.iter().enumerate() {
            let datagram = |index, is_whole| {
                let body =
                    if is_whole { scene.whole(number, index) } else { scene.bare(number, index) };
                scene.datagram(scene.parent(number, index), body)
            };
            let mut indices = Vec::from_iter(set.header().shape.indices());
            rng.shuffle(&mut indices);
            let enough = indices[..set.header().shape.data()].iter().enumerate();
            datagrams.extend(enough.map(|(nth, &index)| datagram(index, nth % 10 == 0)));
            for _ in 0..[1, 10, 200][seed as usize % 3] {
                let mut altered = datagram(*rng.choice(&indices).unwrap(), rng.u8(..4) == 0);
                // Half of the changes fall in the envelope and the header.
                let at = if rng.bool() { rng.usize(..140) } else { rng.usize(..altered.len()) };
                altered[at] ^= 1 << rng.u8(..8);
                datagrams.push(altered);
            }
        }
        rng.shuffle(&mut datagrams);
        for batch in datagrams.chunks(rng.usize(1..40)) {
            let batch = Vec::from_iter(batch.iter().map(Vec::as_slice));
            scene.net.with(VICTIM.get(), |node, now| node.receive_datagrams(now, &batch));
            if rng.u8(..20) == 0 {
                scene.ask_for(rng.usize(..3));
            }
        }
        assert!(scene.holds_the_block() && !scene.blames_the_leader(), "seed {seed}");
        assert_eq!(scene.count(Counter::SignatureChecks) - checks, 3, "seed {seed}");
        assert_eq!(scene.count(Counter::GarbledSets), 0, "seed {seed}");
    }
}
