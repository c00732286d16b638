//! One node that hears only what a test gives it, datagram by datagram.

use kestrel_protocol::{
    Body, Counter, Event, Message, Nonce, RelayMapId, Request, Route, ShredBitmap, Tree,
    ValidatorIndex, WaveTrees, default_map, fixed_map,
};
use kestrel_shred::{BareShred, CodedSet, Slot};

use crate::net::traffic::announcement;
use crate::net::{Net, Node, bytes, id_of};

pub const VICTIM: ValidatorIndex = ValidatorIndex(1);

/// The victim among ten nodes, and two full sets and a short one to give it.
pub struct Scene {
    pub net: Net,
    pub slot: u64,
    pub block: Vec<u8>,
    pub sets: Vec<CodedSet>,
    /// The relay map under which shreds are sent, and its trees.
    pub map: RelayMapId,
    pub trees: WaveTrees,
}

impl Scene {
    /// The start of slot 0, for which the victim has been told the first wave's map.
    pub fn new() -> Self {
        Self::among(Net::of(10))
    }

    /// The same, in a network of the test's own.
    pub fn among(mut net: Net) -> Self {
        let block = bytes(300_000, 1);
        net.nodes[VICTIM.get()].linked = false;
        let (map, layout) = (RelayMapId::DEFAULT, default_map(&net.cluster, Slot(0)));
        let trees = WaveTrees::new(&net.cluster, Slot(0), map, &layout);
        let mut scene = Self { net, slot: 0, block, sets: Vec::new(), map, trees };
        scene.begin_slot(0);
        scene
    }

    /// Goes on to the first wave of another slot.
    pub fn begin_slot(&mut self, slot: u64) {
        self.net.run_to_slot(slot);
        (self.slot, self.sets) = (slot, self.net.shred(slot, None, &self.block));
        self.use_map(RelayMapId::FIRST_WAVE);
    }

    /// Sends under the map with this id from now on, and has the leader announce it.
    pub fn use_map(&mut self, id: RelayMapId) {
        let (cluster, slot) = (&self.net.cluster, Slot(self.slot));
        let map = fixed_map(cluster, slot, id).unwrap_or_else(|| default_map(cluster, slot));
        (self.map, self.trees) = (id, WaveTrees::new(cluster, slot, id, &map));
        if id == RelayMapId::FIRST_WAVE {
            self.net.inject(0, VICTIM.get(), announcement(&self.net, 0, self.slot, id, &map));
        }
    }

    pub fn tree(&self, number: usize, index: u8) -> Tree<'_> {
        self.trees.tree(number as u16, index)
    }

    /// The node that owes the victim this shred.
    pub fn parent(&self, number: usize, index: u8) -> usize {
        self.tree(number, index).parent(VICTIM).unwrap().get()
    }

    pub fn whole(&self, number: usize, index: u8) -> Body {
        Body::Shred(Route::Tree(self.map), self.sets[number].shred(index).into())
    }

    pub fn bare(&self, number: usize, index: u8) -> Body {
        Body::Bare(self.map, BareShred::from(&self.sets[number].shred(index)))
    }

    /// The datagram in which `from` would send `body`.
    pub fn datagram(&self, from: usize, body: Body) -> Vec<u8> {
        self.net.authenticator(from).seal(VICTIM, body).to_bytes()
    }

    pub fn deliver(&mut self, datagram: &[u8]) {
        self.net.with(VICTIM.get(), |node, now| node.receive_datagrams(now, &[datagram]));
    }

    pub fn send_whole(&mut self, number: usize, index: u8) {
        self.net.inject(self.parent(number, index), VICTIM.get(), self.whole(number, index));
    }

    pub fn send_bare(&mut self, number: usize, index: u8) {
        self.net.inject(self.parent(number, index), VICTIM.get(), self.bare(number, index));
    }

    /// Has an outsider send a bare shred with a wrong payload, in the name of its parent.
    pub fn forge(&mut self, number: usize, index: u8) {
        let mut datagram = self.datagram(self.parent(number, index), self.bare(number, index));
        *datagram.last_mut().unwrap() ^= 1;
        self.deliver(&datagram);
    }

    /// Sends no more of a set than is needed: its first shred whole, and the others bare.
    pub fn send_enough(&mut self, number: usize) {
        self.send_whole(number, 0);
        for index in 1..self.sets[number].header().shape.data() {
            self.send_bare(number, index as u8);
        }
    }

    /// Has a peer ask the victim for shreds of a set.
    pub fn ask_for(&mut self, number: usize) {
        let (set, held) = (self.sets[number].header().id(), ShredBitmap::default());
        let ask = Request::Shreds { slot: Slot(self.slot), set, held, count: 100 };
        self.net.inject(2, VICTIM.get(), Message::Request(Nonce::at(self.net.now), ask).encode());
    }

    pub fn victim(&self) -> &Node {
        &self.net.nodes[VICTIM.get()]
    }

    pub fn count(&self, counter: Counter) -> u64 {
        self.victim().count(counter)
    }

    pub fn holds_the_block(&self) -> bool {
        self.victim().disk.read(id_of(&self.sets)).as_ref() == Some(&self.block)
    }

    pub fn blames_the_leader(&self) -> bool {
        let blames = |event: &Event| matches!(event, Event::Invalid(_) | Event::Equivocation(_));
        self.victim().when(blames).is_some()
    }
}
