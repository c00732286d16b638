//! A leader that gives its block to the next leader alone.

use std::collections::BTreeSet;
use std::ops::Range;

use kestrel_protocol::{Body, Counter, Event, Route};
use kestrel_shred::{BlockRef, CodedSet, Slot};

use crate::net::{Net, Sent, bytes, file, id_of, key};
use crate::scene::{Scene, VICTIM};
use crate::traffic::wave_shred;

const NODES: usize = 30;

/// Node 0 leads slot 0 and sends nothing of its own accord. Node 1 leads the slots after it.
fn after_a_hoarder(repair: bool) -> Net {
    let mut file = file([1; NODES]);
    file.leaders = (0..80).map(|slot| key(usize::from(slot > 0)).public()).collect();
    (file.protocol.fanout, file.protocol.repair) = (8, repair);
    let mut net = Net::new(file);
    net.nodes[0].linked = false;
    net.run_to_slot(0);
    net
}

/// Has node 0 give a block of slot 0 to `nodes` alone.
fn give(net: &mut Net, sets: &[CodedSet], nodes: Range<usize>) -> BlockRef {
    for node in nodes {
        for shred in sets.iter().flat_map(CodedSet::shreds) {
            net.inject(0, node, Body::Shred(Route::Push, shred.into()));
        }
    }
    id_of(sets)
}

/// Publishes a child of `parent`, and returns it and the parent's shreds that are sent meanwhile.
fn build_on(net: &mut Net, slot: u64, parent: BlockRef) -> (BlockRef, Vec<Sent>) {
    net.record();
    let block = net.publish(slot, Some(parent), &bytes(50_000, slot));
    net.run(1500);
    let is_ancestor = |sent: &Sent| wave_shred(&sent.body).is_some_and(|it| it.slot == parent.slot);
    (block, net.recorded().into_iter().filter(is_ancestor).collect())
}

fn all_have_connected(net: &Net, block: BlockRef) -> bool {
    net.nodes[1..].iter().all(|node| node.saw(&Event::Connected(block)))
}

#[test]
fn a_block_that_only_the_next_leader_was_given_reaches_everyone_without_repair() {
    // By slot 20 the parent's slot is no longer live.
    for (slot, loss) in [(1, 0.0), (1, 0.15), (20, 0.15), (63, 0.0)] {
        let mut net = after_a_hoarder(false);
        let hoarded = net.shred(0, None, &bytes(2_000_000, 1));
        let parent = give(&mut net, &hoarded, 1..2);
        net.run_to_slot(slot);
        net.loss = loss;
        let (block, _) = build_on(&mut net, slot, parent);
        assert!(all_have_connected(&net, block), "slot {slot}, at a loss of {loss}");
        assert!(net.nodes[2..].iter().all(|node| node.completed(parent) == Some(false)));
    }
}

#[test]
fn nodes_that_hold_another_version_of_the_parent_get_the_one_that_was_built_on() {
    assert_the_parent_replaces_a_decoy(true);
}

// Bug 465.
#[test]
#[should_panic(expected = "the child is not connected")]
fn nodes_that_hold_another_version_of_the_parent_need_no_repair() {
    assert_the_parent_replaces_a_decoy(false);
}

fn assert_the_parent_replaces_a_decoy(repair: bool) {
    let mut net = after_a_hoarder(repair);
    let [hoarded, decoy] = [1, 2].map(|seed| net.shred(0, None, &bytes(2_000_000, seed)));
    let parent = give(&mut net, &hoarded, 1..2);
    give(&mut net, &decoy, 2..NODES);
    let (block, _) = build_on(&mut net, 1, parent);
    assert!(all_have_connected(&net, block), "the child is not connected");
    let has_proof = |event: &Event| matches!(event, Event::Equivocation(_));
    for node in &net.nodes[1..] {
        assert_eq!(node.disk.read(parent), Some(bytes(2_000_000, 1)));
        assert!(node.when(has_proof).is_some());
    }
}

#[test]
fn nodes_that_hold_the_parent_push_it_and_only_to_those_that_lack_it() {
    for slot in [1, 20] {
        let mut net = after_a_hoarder(false);
        let hoarded = net.shred(0, None, &bytes(300_000, 1));
        let parent = give(&mut net, &hoarded, 1..25);
        let (block, wave) = build_on(&mut net, slot, parent);
        assert!(all_have_connected(&net, block), "slot {slot}");
        let relayed = wave.iter().filter(|sent| sent.from != 1 && sent.to != 0);
        assert!(BTreeSet::from_iter(relayed.map(|sent| sent.to)).into_iter().eq(25..NODES));
    }
}

#[test]
fn pushes_cannot_make_a_node_keep_an_old_block_that_it_does_not_want() {
    let mut net = after_a_hoarder(false);
    let old = net.shred(0, None, &bytes(3000, 1));
    net.run_to_slot(20);
    for shred in old[0].shreds() {
        net.inject(1, 2, Body::Shred(Route::Push, shred.into()));
    }
    assert!(net.nodes[2].disk.sets.is_empty());
}

#[test]
fn a_member_that_labels_a_shred_as_a_push_does_not_stop_rebuilt_shreds_being_relayed() {
    let mut scene = Scene::new();
    for number in 0..3 {
        let shred = scene.sets[number].shred(0).into();
        scene.net.inject(5, VICTIM.get(), Body::Shred(Route::Push, shred));
        scene.send_whole(number, 1);
        scene.send_enough(number);
    }
    assert!(scene.count(Counter::RelayedRebuiltShreds) > 0);
    assert_eq!(scene.victim().completed(id_of(&scene.sets)), Some(false), "it needed no repair");
}

#[test]
fn a_made_up_parent_does_not_let_a_member_label_an_honest_blocks_shreds_as_repair() {
    let mut scene = Scene::new();
    // Slot 1 is live already, and its leader names a block of slot 0 that does not exist.
    let made_up = BlockRef::made_up(Slot(0), 9);
    for shred in scene.net.shred(1, Some(made_up), b"early")[0].shreds() {
        scene.net.inject(0, VICTIM.get(), Body::Shred(Route::LATER_WAVE, shred.into()));
    }
    for number in 0..3 {
        let shred = scene.sets[number].shred(0).into();
        scene.net.inject(5, VICTIM.get(), Body::Shred(Route::Push, shred));
        scene.send_whole(number, 1);
        scene.send_enough(number);
    }
    let relays_rebuilt_shreds = scene.count(Counter::RelayedRebuiltShreds) > 0;
    let was_repaired = scene.victim().completed(id_of(&scene.sets));
    assert_eq!((relays_rebuilt_shreds, was_repaired), (true, Some(false)));
}

// Bug 747.
#[test]
#[should_panic(expected = "the child is not connected")]
fn the_child_of_a_full_block_that_only_its_leader_was_given_is_connected_within_a_second() {
    assert_a_full_block_spreads_within(1000);
}

// Bug 1113.
#[test]
fn the_sets_that_only_the_next_leader_has_are_asked_of_that_leader() {
    assert_a_full_block_spreads_within(5000);
}

fn assert_a_full_block_spreads_within(ms: u64) {
    let mut net = after_a_hoarder(true);
    net.distance = |_, _| 80;
    net.run_to_slot(1);
    let hoarded = net.shred(0, None, &bytes(8_000_000, 1));
    let parent = give(&mut net, &hoarded, 1..2);
    let block = net.publish(1, Some(parent), &bytes(50_000, 1));
    net.run(ms);
    assert!(net.nodes[1..].iter().all(|node| node.completed(block).is_some()));
    assert!(all_have_connected(&net, block), "the child is not connected");
}
