//! Nodes without a ledger in one thread, on links that delay and lose.

use std::sync::Arc;

use kestrel_broadcast::Standalone;
use kestrel_broadcast::booking::file::KeptLine;
use kestrel_broadcast::leader::errors::PublishError;
use kestrel_broadcast::serve::BlockSource;
use kestrel_broadcast::standalone::Event;
use kestrel_link::Identity;
use kestrel_link::cluster::{Cluster, ValidatorFile};
use kestrel_link::io::compute::Uncached;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::shown::Shown;
use kestrel_shred::{
    BlockId, BlockRef, ClusterId, CodedSet, Set, SetId, Shredder, SignedHeader, Slot,
};

use crate::net::flights::{Flight, Flights};
use crate::net::{GENESIS_MS, seed};
pub use crate::net::{bytes, key, validator};

pub const AMPLE: usize = 1 << 30;

/// A file in which node 0 leads every slot.
pub fn file(stakes: impl IntoIterator<Item = u64>) -> ValidatorFile {
    let validators = stakes.into_iter().enumerate().map(|(node, stake)| validator(node, stake));
    let file = ValidatorFile::new(ClusterId([7; 32]), GENESIS_MS, validators.collect());
    ValidatorFile { leaders: vec![key(0).public()], ..file }
}

/// A client's own store, which has only what a test puts in it.
#[derive(Default)]
pub struct Store(pub Vec<Set>);

impl BlockSource for Store {
    fn set(&mut self, _: Slot, id: SetId) -> Option<Set> {
        self.0.iter().find(|set| set.header().id() == id).cloned()
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        self.set(slot, id).map(|set| *set.header())
    }

    fn blocks(&mut self, _: Slot) -> Vec<BlockId> {
        Vec::new()
    }
}

pub struct Node {
    pub core: Standalone,
    pub events: Vec<Event>,
    pub store: Store,
    /// Whether its packets reach anyone, and anyone's reach it.
    pub linked: bool,
    /// How many messages with headers it has sent.
    pub showings: usize,
    /// The tip in each of its answers to a poll.
    pub tips: Vec<Option<BlockRef>>,
    /// Only nodes on the same side reach each other. A packet reaches each of those that has its receiver's key.
    pub side: u8,
    /// Each `Book` and `Booked` that it has sent.
    pub bookings: Vec<Message>,
    /// Its file as a keeper, and whether it is worked on.
    pub kept: Vec<KeptLine>,
    pub has_disk: bool,
}

impl Node {
    /// The sets of each delivery of `block`, and whether it needed repair.
    pub fn deliveries(&self, block: BlockRef) -> Vec<(&[Set], bool)> {
        let deliveries = self.events.iter().filter_map(|event| match event {
            Event::Complete { info, sets, repaired, .. } if info.block == block => {
                Some((&sets[..], *repaired))
            }
            _ => None,
        });
        deliveries.collect()
    }

    /// Whether it has delivered `block` so many `times`, always with these bytes.
    pub fn has_delivered(&self, block: BlockRef, bytes: &[u8], times: usize) -> bool {
        let is_right =
            |(sets, _): &(&[Set], bool)| sets.iter().flat_map(|set| set.data()).eq(bytes);
        self.deliveries(block).len() == times && self.deliveries(block).iter().all(is_right)
    }
}

pub struct Net {
    pub cluster: Arc<Cluster>,
    pub now: Time,
    pub nodes: Vec<Node>,
    pub loss: f64,
    memory_bytes: usize,
    flights: Flights,
    rng: fastrand::Rng,
}

impl Net {
    /// The file's validators, two seconds before genesis. `NET_SEED` gives them other random streams.
    pub fn new(file: ValidatorFile, memory_bytes: usize) -> Self {
        let count = file.validators.len();
        let mut net = Self {
            cluster: Arc::new(Cluster::new(file).unwrap()),
            now: Time::from_unix_ms(GENESIS_MS - 2000),
            nodes: Vec::new(),
            loss: 0.0,
            memory_bytes,
            flights: Flights::default(),
            rng: fastrand::Rng::with_seed(seed()),
        };
        for number in 0..count {
            let mut node = net.boot(number);
            node.core.allow_signing_from(Slot(0));
            net.nodes.push(node);
        }
        net
    }

    /// A new process, which has not been given a floor.
    pub fn boot(&mut self, node: usize) -> Node {
        let identity = Identity::with_one_key(key(node), self.rng.u64(..));
        let mut core = Standalone::new(
            self.cluster.clone(),
            identity,
            Arc::new(Uncached),
            self.now,
            self.memory_bytes,
        );
        super::usual_shards().into_iter().for_each(|how| core.split_in_place(how));
        Node {
            core,
            events: Vec::new(),
            store: Store::default(),
            linked: true,
            showings: 0,
            tips: Vec::new(),
            side: 0,
            bookings: Vec::new(),
            kept: Vec::new(),
            has_disk: true,
        }
    }

    pub fn run(&mut self, millis: u64) {
        self.run_until(self.now + ms(millis));
    }

    pub fn run_to_slot(&mut self, slot: u64) {
        self.run_until(self.cluster.schedule().start(Slot(slot)));
    }

    fn run_until(&mut self, end: Time) {
        loop {
            (0..self.nodes.len()).for_each(|node| self.drain(node));
            let (due, node) =
                self.nodes.iter().map(|it| it.core.next_deadline()).zip(0..).min().unwrap();
            let landing = self.flights.next_arrival();
            self.now = self.now.max(due.min(landing).min(end));
            if landing <= self.now {
                let Flight { to, datagram, .. } = self.flights.land();
                self.nodes[to].core.receive_datagrams(self.now, &[&datagram]);
            } else if due <= self.now {
                self.nodes[node].core.tick(self.now);
            } else {
                return;
            }
        }
    }

    fn drain(&mut self, number: usize) {
        let Node { core, events, store, kept, has_disk, .. } = &mut self.nodes[number];
        if *has_disk && let Some(task) = core.poll_keeper_task() {
            core.end_keeper_task(self.now, task.run_on(kept));
        }
        while let Some(event) = core.poll() {
            match event {
                Event::Sign(request) => {
                    let signed = request.sign(&core.link().keys().transport_key);
                    core.handle_signature(self.now, &request, Ok(signed))
                }
                Event::Asked(asked, Some(mut excerpt)) => {
                    core.send_reply(self.now, asked.answer(&mut excerpt, &Uncached))
                }
                Event::Asked(asked, None) => {
                    core.send_reply(self.now, asked.answer(store, &Uncached))
                }
                other => events.push(other),
            }
        }
        while let Some(sent) = self.nodes[number].core.link_mut().poll_transmit() {
            let from = &mut self.nodes[number];
            if let Body::Message(bytes) = &sent.body {
                match Message::parse(bytes) {
                    Ok(Message::Shown(Shown::Headers(_) | Shown::Fingerprints(_))) => {
                        from.showings += 1
                    }
                    Ok(Message::Tip(_, tip, _)) => from.tips.push(tip),
                    Ok(it @ (Message::Book(..) | Message::Booked(..))) => from.bookings.push(it),
                    _ => {}
                }
            }
            let to = sent.to;
            from.core.link_mut().out.pack_one(sent);
            for datagram in self.nodes[number].core.link_mut().packed().into_iter().flatten() {
                self.fly(number, to, &datagram.to_bytes());
            }
        }
    }

    fn fly(&mut self, number: usize, to: kestrel_protocol::ValidatorIndex, datagram: &[u8]) {
        let from = &self.nodes[number];
        let receiver = from.core.link().cluster().key(to);
        for (to, node) in self.nodes.iter().enumerate() {
            let is_reached = from.linked && node.linked && from.side == node.side;
            if node.core.link().keys().key == *receiver && is_reached && self.rng.f64() >= self.loss
            {
                let at = self.now + ms(self.rng.u64(20..25));
                let flight = Flight { from: number, to, datagram: datagram.to_vec() };
                self.flights.add(at, &mut self.rng, flight);
            }
        }
    }

    pub fn give(&mut self, node: usize, slot: u64, bytes: &[u8]) -> Result<(), PublishError> {
        let core = &mut self.nodes[node].core;
        core.begin_block(self.now, Slot(slot), None)?;
        core.append_block(self.now, Slot(slot), bytes.to_vec().into())?;
        core.finish_block(self.now, Slot(slot))
    }

    /// The id of the block that `node` sends in `slot`, once it has.
    pub fn sent(&mut self, node: usize, slot: u64) -> BlockRef {
        let found = (0..300).find_map(|_| {
            self.run(10);
            self.nodes[node].events.iter().find_map(|event| match event {
                Event::Sent(block) if block.slot == Slot(slot) => Some(*block),
                _ => None,
            })
        });
        found.expect("the block was not sent")
    }

    pub fn publish(&mut self, node: usize, slot: u64, bytes: &[u8]) -> BlockRef {
        self.give(node, slot, bytes).unwrap();
        self.sent(node, slot)
    }

    /// Signs a version with node 0's key, and hands it to these nodes alone.
    pub fn slip(&mut self, slot: u64, bytes: &[u8], nodes: &[usize]) -> BlockRef {
        let (id, rule) = (self.cluster.id(), self.cluster.settings().coding);
        let sets = Vec::from_iter(Shredder::new(id, key(0), rule, Slot(slot), None).sets(bytes));
        for &node in nodes {
            sets.iter().for_each(|set| self.send(node, Route::Push, set));
        }
        sets.last().unwrap().header().block().unwrap()
    }

    /// Hands `node` every shred of a set, from node 0.
    pub fn send(&mut self, node: usize, route: Route, set: &CodedSet) {
        let to = self.nodes[node].core.link().me().unwrap();
        for shred in set.shreds() {
            let body = Body::Shred(route, shred.into());
            let datagram = self.nodes[0].core.link().authenticator().seal(to, body).to_bytes();
            self.nodes[node].core.receive_datagrams(self.now, &[&datagram]);
        }
    }
}
