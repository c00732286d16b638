//! Shreds that are kept without a check of their own, and what a stranger can do with that.

use kestrel_protocol::{
    Body, Counter, Event, Forest, Route, Tree, ValidatorIndex, View, ViewNumber,
};
use kestrel_shred::{CodedSet, Slot};

use crate::net::{Net, bytes, id_of};

const VICTIM: ValidatorIndex = ValidatorIndex(1);

/// A node that hears only what the test gives it, and two full sets and a short one to give.
struct Scene {
    net: Net,
    forest: Forest,
    block: Vec<u8>,
    sets: Vec<CodedSet>,
}

impl Scene {
    fn new() -> Self {
        let (mut net, block) = (Net::of(10), bytes(300_000, 1));
        net.run_to_slot(0);
        net.nodes[VICTIM.get()].linked = false;
        let forest = Forest::new(&net.cluster, Slot(0), &View::default());
        Self { sets: net.shred(0, None, &block), net, forest, block }
    }

    fn tree(&self, number: usize, index: u8) -> Tree<'_> {
        self.forest.tree(number as u16, index)
    }

    /// Sends a shred as its parent would, after `spoil` has had the datagram.
    fn send(&mut self, number: usize, index: u8, spoil: fn(&mut [u8])) {
        let parent = self.tree(number, index).parent(VICTIM).unwrap().get();
        let body =
            Body::Shred(Route::Tree(ViewNumber::default()), self.sets[number].shred(index).into());
        let mut datagram = self.net.authenticator(parent).seal(VICTIM, body).to_bytes();
        spoil(&mut datagram);
        self.net.with(VICTIM.get(), |node, now| node.receive_datagrams(now, &[&datagram]));
    }

    /// Sends no more of a set than is needed, from its first shred on.
    fn send_enough(&mut self, number: usize) {
        for index in 0..self.sets[number].header().shape.data() {
            self.send(number, index as u8, intact);
        }
    }

    fn count(&self, counter: Counter) -> u64 {
        self.net.nodes[VICTIM.get()].count(counter)
    }

    fn holds_the_block(&self) -> bool {
        self.net.nodes[VICTIM.get()].disk.read(id_of(&self.sets)).as_ref() == Some(&self.block)
    }
}

fn intact(_: &mut [u8]) {}

fn wrong_payload(datagram: &mut [u8]) {
    *datagram.last_mut().unwrap() ^= 1;
}

fn wrong_tag(datagram: &mut [u8]) {
    datagram[10] ^= 1;
}

#[test]
fn false_shreds_cost_one_rebuilding_and_displace_no_genuine_one() {
    for false_ones in [1..2, 1..100, 100..200, 200..255, 1..255] {
        let mut scene = Scene::new();
        let checks = scene.count(Counter::SignatureChecks);
        for number in 0..2 {
            scene.send(number, 0, intact);
            false_ones.clone().for_each(|index| scene.send(number, index, wrong_payload));
            scene.send_enough(number);
        }
        scene.send_enough(2);
        assert!(scene.holds_the_block(), "{false_ones:?}");
        assert!(scene.count(Counter::DoubtedSets) <= 1);
        assert_eq!(scene.count(Counter::SignatureChecks) - checks, 3);
        let events = &scene.net.nodes[VICTIM.get()].events;
        assert!(
            !events.iter().any(|(_, e)| matches!(e, Event::Invalid(_) | Event::Equivocation(_)))
        );
    }
}

#[test]
fn a_set_that_holds_false_shreds_is_finished_by_repair() {
    let mut scene = Scene::new();
    scene.net.publish(0, None, &scene.block);
    scene.net.run(300);
    scene.send(0, 0, intact);
    (1..100).for_each(|index| scene.send(0, index, wrong_payload));
    scene.net.nodes[VICTIM.get()].linked = true;
    scene.net.run(2500);
    assert!(scene.holds_the_block());
    assert_eq!(scene.count(Counter::DoubtedSets), 1);
}

#[test]
fn nothing_is_relayed_on_trust_and_no_set_begins_on_it() {
    let mut scene = Scene::new();
    (0..=255).for_each(|index| scene.send(0, index, wrong_tag));
    assert_eq!(scene.count(Counter::PacketUnauthenticated), 256);

    let (owed, others): (Vec<u8>, _) = (0..=255).partition(|&i| scene.tree(0, i).has_duty(VICTIM));
    scene.send(0, others[0], intact);
    owed.iter().for_each(|&index| scene.send(0, index, wrong_tag));
    assert_eq!(scene.count(Counter::PacketUnauthenticated), 256 + owed.len() as u64);
    assert_eq!((owed.is_empty(), scene.count(Counter::RelayedShreds)), (false, 0));
}

#[test]
fn another_version_of_a_rebuilt_set_is_not_taken_for_a_spare_shred() {
    let mut scene = Scene::new();
    scene.send_enough(0);
    scene.sets = scene.net.shred(0, None, &bytes(300_000, 2));
    let index = (0..=255).find(|&index| !scene.tree(0, index).has_duty(VICTIM)).unwrap();
    scene.send(0, index, intact);
    let reported = |event: &Event| matches!(event, Event::Equivocation(_));
    assert!(scene.net.nodes[VICTIM.get()].when(reported).is_some());
}
