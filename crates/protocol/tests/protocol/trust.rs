//! Shreds that are kept without a check of their own, and what a stranger can do with that.

use std::cell::RefCell;
use std::rc::Rc;

use kestrel_protocol::{
    Body, Counter, Event, Message, Nonce, RelayMap, RelayMapId, Request, Route, ShredBitmap,
    SignedRelayMap, SlotTrees, Tree, ValidatorIndex,
};
use kestrel_shred::{CodedSet, Slot};

use crate::net::{Net, bytes, id_of, key};

const VICTIM: ValidatorIndex = ValidatorIndex(1);

/// A node that hears only what the test gives it, and two full sets and a short one to give.
struct Scene {
    net: Net,
    /// The relay map under which shreds are sent, and its trees.
    map: RelayMapId,
    slot_trees: SlotTrees,
    block: Vec<u8>,
    sets: Vec<CodedSet>,
}

impl Scene {
    fn new() -> Self {
        let (mut net, block) = (Net::of(10), bytes(300_000, 1));
        net.run_to_slot(0);
        net.nodes[VICTIM.get()].linked = false;
        let slot_trees = SlotTrees::new(&net.cluster, Slot(0), &RelayMap::default());
        Self {
            sets: net.shred(0, None, &block),
            net,
            map: RelayMapId::default(),
            slot_trees,
            block,
        }
    }

    fn tree(&self, number: usize, index: u8) -> Tree<'_> {
        self.slot_trees.tree(number as u16, index)
    }

    /// Has the leader announce a relay map, and sends under it from now on.
    fn announce(&mut self, number: u8, map: RelayMap) {
        self.map = RelayMapId::new(number).unwrap();
        self.slot_trees = SlotTrees::new(&self.net.cluster, Slot(0), &map);
        let signed = SignedRelayMap::new(self.net.cluster.id(), &key(0), Slot(0), self.map, map);
        self.net.inject(0, VICTIM.get(), Message::RelayMap(signed).encode());
    }

    /// A shred as its parent would send it.
    fn datagram(&self, number: usize, index: u8) -> Vec<u8> {
        let parent = self.tree(number, index).parent(VICTIM).unwrap().get();
        let body = Body::Shred(Route::Tree(self.map), self.sets[number].shred(index).into());
        self.net.authenticator(parent).seal(VICTIM, body).to_bytes()
    }

    /// Sends it, after `spoil` has had it.
    fn send(&mut self, number: usize, index: u8, spoil: fn(&mut [u8])) {
        let mut datagram = self.datagram(number, index);
        spoil(&mut datagram);
        self.net.with(VICTIM.get(), |node, now| node.receive_datagrams(now, &[&datagram]));
    }

    /// Asks for a shred, which makes the node check what it holds of that set.
    fn ask_for(&mut self, number: usize) {
        let (set, held) = (self.sets[number].header().id(), ShredBitmap::default());
        let ask = Request::Shreds { slot: Slot(0), set, held, count: 1 };
        self.net.inject(2, VICTIM.get(), Message::Request(Nonce::at(self.net.now), ask).encode());
    }

    /// The routes of the shreds that the node sends from now on.
    fn watch_routes(&mut self) -> Rc<RefCell<Vec<Route>>> {
        let routes = Rc::new(RefCell::new(Vec::new()));
        let log = routes.clone();
        self.net.nodes[VICTIM.get()].linked = true;
        self.net.meddler = Box::new(move |_, _, body| {
            if let Body::Shred(route, _) = body {
                log.borrow_mut().push(route);
            }
            None
        });
        routes
    }

    fn blames_the_leader(&self) -> bool {
        let blames = |event: &Event| matches!(event, Event::Invalid(_) | Event::Equivocation(_));
        self.net.nodes[VICTIM.get()].when(blames).is_some()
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
        assert!(scene.count(Counter::SetsRechecked) <= 1);
        assert_eq!(scene.count(Counter::SignatureChecks) - checks, 3);
        assert!(!scene.blames_the_leader());
    }
}

#[test]
fn a_set_that_holds_false_shreds_is_finished_by_repair() {
    let mut scene = Scene::new();
    // Or the leader's resend would finish it.
    scene.net.meddler = Box::new(|_, to, body| {
        (to != VICTIM.get() || !matches!(body, Body::Shred(Route::Tree(_), _))).then_some(body)
    });
    scene.net.publish(0, None, &scene.block);
    scene.net.run(300);
    scene.send(0, 0, intact);
    (1..100).for_each(|index| scene.send(0, index, wrong_payload));
    scene.net.nodes[VICTIM.get()].linked = true;
    scene.net.run(2500);
    assert!(scene.holds_the_block());
    assert_eq!(scene.net.nodes[VICTIM.get()].completed(id_of(&scene.sets)), Some(true));
    assert_eq!(scene.count(Counter::SetsRechecked), 1);
}

#[test]
fn a_set_that_holds_false_shreds_is_finished_by_a_resend_under_a_new_relay_map() {
    let mut scene = Scene::new();
    scene.send(0, 0, intact);
    (1..100).for_each(|index| scene.send(0, index, wrong_payload));
    scene.announce(3, RelayMap::new([9], []));
    (0..3).for_each(|number| scene.send_enough(number));
    assert!(scene.holds_the_block() && !scene.blames_the_leader());
    assert_eq!(scene.count(Counter::SetsRechecked), 0, "they are checked before any rebuilding");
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

#[test]
fn false_shreds_under_another_relay_map_do_not_divert_the_rebuilt_ones() {
    let mut scene = Scene::new();
    scene.send(0, 0, intact);
    for false_ones in [1..100, 100..200, 200..255] {
        false_ones.for_each(|index| scene.send(0, index, wrong_payload));
        scene.ask_for(0);
    }
    scene.announce(3, RelayMap::new([9], []));
    let routes = scene.watch_routes();
    scene.send_enough(0);
    assert!(scene.count(Counter::RelayedRebuiltShreds) > 0);
    assert!(routes.borrow().iter().all(|&route| route == Route::Tree(scene.map)));
}

#[test]
fn a_few_shreds_under_another_relay_map_do_not_outvote_those_taken_on_trust() {
    let mut scene = Scene::new();
    let unowed =
        |scene: &Scene| Vec::from_iter((0..=255).filter(|&i| !scene.tree(0, i).has_duty(VICTIM)));
    let early = unowed(&scene)[..100].to_vec();
    early.iter().for_each(|&index| scene.send(0, index, intact));
    scene.announce(3, RelayMap::new([9], []));
    let (late, routes) = (unowed(&scene), scene.watch_routes());
    late.iter().rev().take(28).for_each(|&index| scene.send(0, index, intact));
    assert!(scene.count(Counter::RelayedRebuiltShreds) > 0);
    assert!(routes.borrow().iter().all(|&route| route == Route::Tree(RelayMapId::default())));
}

#[test]
fn no_mixture_of_altered_datagrams_loses_a_block_or_gets_anyone_blamed() {
    for seed in 0..40 {
        let (mut scene, mut rng) = (Scene::new(), fastrand::Rng::with_seed(seed));
        let (checks, mut datagrams) = (scene.count(Counter::SignatureChecks), Vec::new());
        for (number, set) in scene.sets.iter().enumerate() {
            let mut indices = Vec::from_iter(set.header().shape.indices());
            rng.shuffle(&mut indices);
            let enough = &indices[..set.header().shape.data()];
            datagrams.extend(enough.iter().map(|&index| scene.datagram(number, index)));
            for _ in 0..[1, 10, 200][seed as usize % 3] {
                let mut altered = scene.datagram(number, *rng.choice(&indices).unwrap());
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
    }
}
