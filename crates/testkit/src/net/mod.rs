//! A small cluster in one thread: links that delay and lose, and disks in memory.

// The tests reach into every field, and most names say all there is.
#![allow(missing_docs)]

mod bookers;
mod clocks;
pub mod consensus;
pub mod fitness;
mod flights;
pub mod misdeeds;
pub mod rebuilt;
pub mod traffic;
pub mod transports;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

pub use crate::ModelLimit;
pub use crate::ModelStore as Disk;
use kestrel_protocol::{
    Action, Authenticator, Body, Cluster, Counter, Datagram, EpochSpec, Event, Greeting, Identity,
    NodeKeys, Protocol, Query, Recovered, Stepping, Time, Transmit, TreeCompute, Uncached,
    Validator, ValidatorFile, ValidatorIndex, Width, Write, size_at_mtu,
};
use kestrel_shred::{
    BlockRef, ClusterId, CodedSet, PublicKey, SecretKey, Shredder, SignRequest, Slot,
};

use self::flights::{Flight, Flights};
use self::rebuilt::SharedRebuilds;

pub const GENESIS_MS: u64 = 1_700_000_000_000;

/// The receiver of a packet for an address at which there is no node.
pub const NOBODY: usize = usize::MAX;

/// `NET_SEED` gives every test other random streams, to show whether it passes only by luck.
pub fn seed() -> u64 {
    std::env::var("NET_SEED").map_or(0, |seed| seed.parse().expect("NET_SEED is a number"))
}

/// Four shards, whose orders and reports take a millisecond.
pub fn four_shards() -> Stepping {
    Stepping { width: Width::new(4).unwrap(), delay: ms(1), astray: 0.0, swing: None }
}

/// `NET_SHARDS` shows what every test makes of those, with that delay in ms. Many tests leave no time for any.
/// With `NET_SWING` too, each node goes to one shard and back after about so many ms.
pub fn usual_shards() -> Option<Stepping> {
    let delay = ms(std::env::var("NET_SHARDS").ok()?.parse().expect("NET_SHARDS is a number"));
    let swing =
        std::env::var("NET_SWING").ok().map(|it| ms(it.parse().expect("NET_SWING is a number")));
    Some(Stepping { delay, swing, ..four_shards() })
}

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn key(node: usize) -> SecretKey {
    SecretKey::from_seed(blake3::hash(&(node as u64).to_le_bytes()).into())
}

pub fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1000 + node as u16).into()
}

pub fn validator(node: usize, stake: u64) -> Validator {
    // Hardly any block goes directly over a link that is not declared, so the usual leader declares one.
    let link_mbit = if node == 0 && std::env::var_os("NET_DIRECT").is_some() { 1000 } else { 0 };
    Validator { link_mbit, ..Validator::new(key(node).public(), stake, address(node)) }
}

/// A file in which node 0 leads every slot. Its blocks are relayed however small the cluster is, since a few nodes
/// stand for many here. `NET_DIRECT` shows what the tests that are not about relaying make of direct blocks.
pub fn file(stakes: impl IntoIterator<Item = u64>) -> ValidatorFile {
    let validators = stakes.into_iter().enumerate().map(|(n, stake)| validator(n, stake));
    let mut file = ValidatorFile::new(ClusterId([7; 32]), GENESIS_MS, validators.collect());
    file.protocol.direct = std::env::var_os("NET_DIRECT").is_some();
    ValidatorFile { leaders: vec![key(0).public()], ..file }
}

/// The same file, with a first epoch that ends with slot `last`.
pub fn ending(last: u64, file: ValidatorFile) -> ValidatorFile {
    ValidatorFile { last_slot: Some(Slot(last)), ..file }
}

/// The end of an epoch that outlasts every test.
pub const FAR: u64 = 1 << 50;

/// The slots of such an epoch.
pub fn onward(first: u64) -> RangeInclusive<Slot> {
    Slot(first)..=Slot(FAR)
}

/// The same epoch, ending with slot `last`.
pub fn through(last: u64, spec: EpochSpec) -> EpochSpec {
    EpochSpec { last_slot: Slot(last), ..spec }
}

/// A file of `count` equal validators, each of which declares a link of `mbit`.
pub fn with_links(count: usize, mbit: u32) -> ValidatorFile {
    let mut file = file(vec![1; count]);
    file.validators.iter_mut().for_each(|validator| validator.link_mbit = mbit);
    file
}

pub fn bytes(len: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

pub fn id_of(sets: &[CodedSet]) -> BlockRef {
    sets.last().unwrap().header().block().unwrap()
}

pub const BLOCK_OVERHEAD_BYTES: u64 = ModelLimit::BLOCK_OVERHEAD_BYTES;

pub struct Node {
    pub protocol: Protocol,
    pub disk: Disk,
    pub limit: Option<ModelLimit>,
    /// Where its greetings come from, and where it receives as a guest.
    pub address: SocketAddr,
    pub events: Vec<(Time, Event)>,
    /// While this is set, writes wait in it.
    pub stalled: Option<Vec<Write>>,
    /// While this is set, queries wait in it.
    pub unanswered: Option<VecDeque<Query>>,
    /// While this is set, requests for signatures wait in it, each with when it was made.
    pub unsigned: Option<VecDeque<(Time, SignRequest)>>,
    /// Whether its packets reach anyone, and anyone's reach it.
    pub linked: bool,
    /// While this is set it gets no ticks, and packets for it are lost.
    pub paused: bool,
    /// How much too late its timers run.
    pub lateness: Duration,
    /// If this is set, its packets pass a link of so many Mbit/s, whose queue holds 100 ms. No node is told.
    pub uplink_mbit: Option<u64>,
    /// A receipt that it puts before each of its messages, where it counts in place of the true one.
    pub false_receipt: Option<Body>,
    uplink_free_at: Time,
}

impl Node {
    pub fn when(&self, wanted: impl Fn(&Event) -> bool) -> Option<Time> {
        self.events.iter().find(|(_, event)| wanted(event)).map(|(at, _)| *at)
    }

    pub fn saw(&self, event: &Event) -> bool {
        self.when(|seen| seen == event).is_some()
    }

    /// Whether it has completed `block`, and if so, whether by repair.
    pub fn completed(&self, block: BlockRef) -> Option<bool> {
        self.events.iter().find_map(|(_, event)| match event {
            Event::Complete { info, repaired, .. } if info.block == block => Some(*repaired),
            _ => None,
        })
    }

    /// Whether it has completed `block` from the first wave alone.
    pub fn first_wave_sufficed(&self, block: BlockRef) -> bool {
        self.events.iter().any(|(_, event)| {
            matches!(event, Event::Complete { info, repaired: false, later_wave: false } if info.block == block)
        })
    }

    pub fn count(&self, counter: Counter) -> u64 {
        self.protocol.counters()[counter]
    }

    fn deadline(&self) -> Time {
        if self.paused { Time::NEVER } else { self.protocol.next_deadline() + self.lateness }
    }
}

/// Decides the fate of a packet from one node to another: it may alter it, or drop it.
type Meddler = Box<dyn FnMut(usize, usize, Body) -> Option<Body>>;

/// A packet that a node has sent, as it was before the meddler had it.
pub struct Sent {
    pub at: Time,
    pub from: usize,
    pub to: usize,
    pub body: Body,
}

pub struct Net {
    pub cluster: Arc<Cluster>,
    pub now: Time,
    pub nodes: Vec<Node>,
    pub loss: f64,
    pub meddler: Meddler,
    /// The one-way time between two nodes, in ms, before jitter.
    pub distance: fn(usize, usize) -> u64,
    /// The most that is added to each packet's time at random, in µs.
    pub jitter_micros: u64,
    /// What a node that boots from now on computes with.
    pub compute: Arc<dyn TreeCompute>,
    /// The shards that it has, if those are several.
    pub shards: Option<Stepping>,
    /// The transport key that a node boots with from now on, if that is not its signing key.
    pub transport_keys: BTreeMap<usize, SecretKey>,
    /// Whether a node on the clock is given a floor of 0 as it boots. After a restart that floor may be false, which
    /// leaves the node only its disk and its clock to go by.
    pub gives_floors: bool,
    /// A host with no keys, and the two nodes between which it passes on every short datagram.
    pub proxy: Option<(usize, [usize; 2])>,
    /// The length from which a datagram is not short.
    pub proxy_limit: usize,
    /// A node that is not where the members think it is, so that it gets only what is sent to it as a guest.
    pub misplaced: Option<usize>,
    /// Whether a packet for a member goes to the address that its sender has for it. Otherwise it finds the member's key.
    pub goes_by_addresses: bool,
    /// While this is set, it collects all greetings, each with where it is sent.
    pub greetings: Option<Vec<(SocketAddr, Greeting)>>,
    /// A node whose greetings are lost on the way.
    pub loses_greetings_of: Option<usize>,
    /// While this is set, it collects the greetings for addresses at which there is no node.
    pub stray_greetings: Option<Vec<(SocketAddr, Greeting)>>,
    /// While this is set, each client names every block of a slot that has begun as the root, as soon as its own node
    /// has connected it. So it tells a node that is behind nothing of what that lacks.
    pub names_roots: bool,
    /// Whether the packets of one step share datagrams. Otherwise each is lost and delayed by itself. `NET_PACKS` sets it.
    pub packs: bool,
    /// While this is set, it collects all datagrams but greetings, each with its sender and its receiver.
    pub datagrams: Option<Vec<(usize, usize, Datagram)>>,
    recording: Option<Vec<Sent>>,
    /// The MTU of the narrowest hop from one node to another, which drops longer packets in silence. No node is told.
    pub hop_mtu: fn(usize, usize) -> usize,
    /// The MTU of each node's interface, if that is not 1,500.
    mtus: BTreeMap<usize, usize>,
    /// The node that has each key. A node may have another index for it.
    numbers: BTreeMap<PublicKey, usize>,
    flights: Flights,
    rng: fastrand::Rng,
}

impl Net {
    /// Nodes of equal stake, two seconds before genesis.
    pub fn of(count: usize) -> Self {
        Self::new(file(vec![1; count]))
    }

    /// The same, with a first epoch that ends with slot `last`.
    pub fn until(last: u64, count: usize) -> Self {
        Self::new(ending(last, file(vec![1; count])))
    }

    pub fn new(file: ValidatorFile) -> Self {
        Self::with_shards(file, usual_shards())
    }

    pub fn with_shards(file: ValidatorFile, shards: Option<Stepping>) -> Self {
        let count = file.validators.len();
        let mut net = Self {
            cluster: Arc::new(Cluster::new(file).unwrap()),
            now: Time::from_unix_ms(GENESIS_MS - 2000),
            nodes: Vec::new(),
            loss: 0.0,
            meddler: Box::new(|_, _, body| Some(body)),
            distance: |_, _| 20,
            jitter_micros: 5000,
            compute: Arc::new(SharedRebuilds::default()),
            shards,
            transport_keys: BTreeMap::new(),
            gives_floors: true,
            proxy: None,
            proxy_limit: 300,
            misplaced: None,
            goes_by_addresses: false,
            greetings: None,
            loses_greetings_of: None,
            stray_greetings: None,
            names_roots: false,
            packs: std::env::var_os("NET_PACKS").is_some(),
            datagrams: None,
            recording: None,
            hop_mtu: |_, _| usize::MAX,
            mtus: BTreeMap::new(),
            numbers: BTreeMap::new(),
            flights: Flights::default(),
            rng: fastrand::Rng::with_seed(1 + seed()),
        };
        (0..count).for_each(|_| net.add_node());
        net
    }

    /// Before genesis, the new node's client says that no block is final.
    pub fn add_node(&mut self) {
        self.numbers.insert(key(self.nodes.len()).public(), self.nodes.len());
        self.nodes.push(self.boot(self.nodes.len(), Disk::with_lanes(self.cluster.lanes())));
        if self.now < Time::from_unix_ms(GENESIS_MS) {
            let node = self.nodes.last_mut().unwrap();
            node.protocol.set_last_root(self.now, None).unwrap();
        }
    }

    fn boot(&self, node: usize, disk: Disk) -> Node {
        self.boot_from(node, disk.recovered(), disk)
    }

    pub fn boot_from(&self, node: usize, recovered: Recovered, mut disk: Disk) -> Node {
        let transport_key = self.transport_keys.get(&node).cloned().unwrap_or_else(|| key(node));
        let keys = NodeKeys { key: key(node).public(), transport_key };
        let identity = Identity { keys, seed: node as u64 ^ self.now.0 ^ (seed() << 32) };
        let cluster = self.cluster.clone();
        let mut protocol =
            Protocol::new(cluster, identity, recovered, self.compute.clone(), self.now).unwrap();
        disk.lose_unsaved();
        protocol.link_mut().limit_datagrams(size_at_mtu(self.mtu(node), true));
        if std::mem::replace(&mut disk.was_opened, true) {
            protocol.note_earlier_process();
        }
        self.shards.into_iter().for_each(|how| protocol.split_in_place(how));
        if self.gives_floors && self.cluster.schedule().kind().is_clock() {
            protocol.allow_signing_from(Slot(0));
        }
        Node {
            protocol,
            disk,
            address: address(node),
            events: Vec::new(),
            limit: None,
            stalled: None,
            unanswered: None,
            unsigned: None,
            linked: true,
            paused: false,
            lateness: Duration::ZERO,
            uplink_mbit: None,
            false_receipt: None,
            uplink_free_at: Time(0),
        }
    }

    /// Gives a node's interface this MTU, of which that node is told.
    pub fn set_mtu(&mut self, node: usize, mtu: usize) {
        self.mtus.insert(node, mtu);
        self.nodes[node].protocol.link_mut().limit_datagrams(size_at_mtu(mtu, true));
    }

    fn mtu(&self, node: usize) -> usize {
        self.mtus.get(&node).copied().unwrap_or(1500)
    }

    pub fn restart(&mut self, node: usize, disk: Disk) {
        self.nodes[node] = self.boot(node, disk);
    }

    /// Calls into one node, and carries out what it asks for.
    pub fn with<T>(&mut self, node: usize, call: impl FnOnce(&mut Protocol, Time) -> T) -> T {
        let result = call(&mut self.nodes[node].protocol, self.now);
        let (now, Node { protocol, disk, limit, events, stalled, unanswered, unsigned, .. }) =
            (self.now, &mut self.nodes[node]);
        while let Some(action) = protocol.poll_action() {
            match (action, stalled.as_mut()) {
                (Action::Event(event), _) => {
                    if let (Event::Connected(block), true) = (&event, self.names_roots)
                        && self.cluster.clock().start(block.slot) <= now
                    {
                        _ = protocol.set_root(now, *block);
                    }
                    events.push((now, event))
                }
                (Action::Query(query), _) => match unanswered {
                    Some(unanswered) => unanswered.push_back(query),
                    None => protocol.handle_answer(now, query.answer(disk, &Uncached)),
                },
                (Action::Sign(request), _) => match unsigned {
                    Some(unsigned) => unsigned.push_back((now, request)),
                    None => protocol.handle_signature(now, &request, Ok(request.sign(&key(node)))),
                },
                (Action::Write(write), Some(stalled)) => stalled.push(write),
                (Action::Write(write), None) => {
                    match (
                        limit.as_mut().is_none_or(|it| it.takes(now, protocol.root(), &write)),
                        write,
                    ) {
                        (false, Write::BulkSet(set)) => protocol.handle_no_room(
                            now,
                            set,
                            limit.iter().any(ModelLimit::is_archive_failing),
                        ),
                        (_, write) => {
                            protocol.handle_write_result(now, write.clone(), disk.apply(write))
                        }
                    }
                }
            }
        }
        while let Some((to, greeting)) = self.nodes[node].protocol.poll_greeting() {
            let receiver = self.node_at(to);
            self.greetings.iter_mut().for_each(|all| all.push((to, greeting)));
            if let (NOBODY, Some(strays)) = (receiver, &mut self.stray_greetings) {
                strays.push((to, greeting));
            }
            if self.loses_greetings_of != Some(node) {
                self.fly(node, receiver, greeting.to_bytes());
            }
        }
        while let Some(transmit) = self.nodes[node].protocol.poll_transmit() {
            self.launch(node, transmit);
            if !self.packs {
                self.send_packed(node);
            }
        }
        self.send_packed(node);
        result
    }

    pub fn limit(&mut self, node: usize) -> &mut ModelLimit {
        self.nodes[node].limit.as_mut().expect("the node has a limit")
    }

    pub fn unstall(&mut self, node: usize) {
        for write in self.nodes[node].stalled.take().unwrap() {
            let result = self.nodes[node].disk.apply(write.clone());
            self.with(node, |protocol, now| protocol.handle_write_result(now, write, result));
        }
    }

    /// Applies the oldest of the writes that wait at a stalled node, if there is one.
    pub fn apply_one_write(&mut self, node: usize) {
        let Node { stalled, disk, .. } = &mut self.nodes[node];
        if let Some(stalled) = stalled.as_mut().filter(|stalled| !stalled.is_empty()) {
            let write = stalled.remove(0);
            let result = disk.apply(write.clone());
            self.with(node, |protocol, now| protocol.handle_write_result(now, write, result));
        }
    }

    /// The node that receives at `address`, or [`NOBODY`].
    fn node_at(&self, address: SocketAddr) -> usize {
        self.nodes.iter().position(|node| node.address == address).unwrap_or(NOBODY)
    }

    /// The node that gets what `from` sends to `peer`, unless that goes nowhere.
    fn receiver(&self, from: usize, peer: ValidatorIndex) -> Option<usize> {
        let to = match self.nodes[from].protocol.guest_address(peer) {
            Some(address) => self.node_at(address),
            None if peer.is_guest() => return None,
            None if self.goes_by_addresses => {
                self.node_at(self.nodes[from].protocol.cluster().address(peer, self.now))
            }
            None => {
                let key = self.nodes[from].protocol.cluster().key(peer);
                self.numbers.get(key).copied().unwrap_or(peer.get())
            }
        };
        (self.misplaced != Some(to) || peer.is_guest()).then_some(to)
    }

    fn launch(&mut self, from: usize, sent: Transmit) {
        let Some(to) = self.receiver(from, sent.to) else { return };
        if let Some(recording) = &mut self.recording {
            recording.push(Sent { at: self.now, from, to, body: sent.body.clone() });
        }
        let body = (self.meddler)(from, to, sent.body.clone());
        let Node { protocol, false_receipt, .. } = &mut self.nodes[from];
        let link = protocol.link_mut();
        if let Some(receipt) = false_receipt.clone().filter(|_| !sent.is_bulk) {
            link.out.pack_one(Transmit { body: receipt, ..sent });
        }
        let is_lost = body.is_none();
        if is_lost && self.packs {
            return;
        }
        link.out.pack_one(Transmit { body: body.unwrap_or(sent.body), ..sent });
        if is_lost {
            // It has used up its number, as one that the network loses would have.
            link.packed();
        }
    }

    fn send_packed(&mut self, from: usize) {
        for train in self.nodes[from].protocol.link_mut().packed() {
            let Some(to) = self.receiver(from, train.to) else { continue };
            for datagram in train {
                assert!(datagram.wire_len() <= size_at_mtu(self.mtu(from), true));
                self.fly(from, to, datagram.to_bytes());
                self.datagrams.iter_mut().for_each(|all| all.push((from, to, datagram.clone())));
            }
        }
    }

    fn fly(&mut self, from: usize, to: usize, datagram: Vec<u8>) {
        let mtu = self.mtu(from).min(self.mtu(to)).min((self.hop_mtu)(from, to));
        if datagram.len() > size_at_mtu(mtu, true) {
            return;
        }
        let Node { uplink_mbit, uplink_free_at, .. } = &mut self.nodes[from];
        let left = self.now.max(*uplink_free_at);
        if left > self.now + ms(100) {
            return;
        } else if let Some(mbit) = *uplink_mbit {
            *uplink_free_at =
                left + Duration::from_nanos(8000 * (datagram.len() as u64 + 28) / mbit);
        }
        if self.nodes[from].linked && self.rng.f64() >= self.loss {
            let at = left
                + ms((self.distance)(from, to))
                + Duration::from_micros(self.rng.u64(..self.jitter_micros));
            self.flights.add(at, &mut self.rng, Flight { from, to, datagram });
        }
    }

    /// Records the packets that nodes send from now on.
    pub fn record(&mut self) {
        self.recording = Some(Vec::new());
    }

    /// Ends the recording, and returns it.
    pub fn recorded(&mut self) -> Vec<Sent> {
        self.recording.take().expect("a recording was started")
    }

    pub fn authenticator(&self, node: usize) -> &Authenticator {
        self.nodes[node].protocol.authenticator()
    }

    /// Delivers at once a packet that `from` has authenticated.
    pub fn inject(&mut self, from: usize, to: usize, body: Body) {
        let packet = self.authenticator(from).seal(ValidatorIndex(to as u32), body);
        self.with(to, |protocol, now| protocol.receive_datagrams(now, &[&packet.to_bytes()]));
    }

    pub fn run_until(&mut self, end: Time) {
        // A step changes the deadline of one node only. Asking all of them each time would cost more than the step.
        let mut deadlines = Vec::from_iter(self.nodes.iter().map(Node::deadline));
        loop {
            let tick_at = *deadlines.iter().min().unwrap();
            let at = tick_at.min(self.flights.next_arrival());
            self.now = self.now.max(at.min(end));
            match at < tick_at {
                _ if at > end => return,
                false => {
                    let node = deadlines.iter().position(|&it| it == tick_at).unwrap();
                    self.with(node, |protocol, now| protocol.tick(now));
                    deadlines[node] = self.nodes[node].deadline();
                }
                true => {
                    let Flight { from, to, datagram } = self.flights.land();
                    if let Some((proxy, [one, other])) = self.proxy.filter(|it| it.0 == to) {
                        if datagram.len() < self.proxy_limit {
                            self.fly(proxy, if from == one { other } else { one }, datagram);
                        }
                        continue;
                    }
                    let source = self.nodes[from].address;
                    if self.nodes.get(to).is_some_and(|node| node.linked && !node.paused) {
                        self.with(to, |protocol, now| match Greeting::parse(&datagram) {
                            Some(greeting) => protocol.receive_greeting(now, source, greeting),
                            None => {
                                protocol.note_source_address(source);
                                protocol.receive_datagrams(now, &[&datagram])
                            }
                        });
                        deadlines[to] = self.nodes[to].deadline();
                    }
                }
            }
        }
    }

    pub fn run(&mut self, millis: u64) {
        self.run_until(self.now + ms(millis));
    }

    pub fn run_to_slot(&mut self, slot: u64) {
        let clock = self.nodes[0].protocol.cluster().clock().with_wall_offset(Default::default());
        self.run_until(clock.start(self.cluster.lanes().slot_of(Slot(slot))));
    }

    /// The sets that the leader of `slot` would make of `block`.
    pub fn shred(&self, slot: u64, parent: Option<BlockRef>, block: &[u8]) -> Vec<CodedSet> {
        let cluster = self.nodes[0].protocol.cluster();
        let (leader, rule) = (key(cluster.leader(Slot(slot)).get()), cluster.settings().coding);
        Shredder::new(cluster.id(), leader, rule, Slot(slot), parent).sets(block).collect()
    }

    /// Waits for `slot`, and has its leader publish `block`.
    pub fn publish(&mut self, slot: u64, parent: Option<BlockRef>, block: &[u8]) -> BlockRef {
        self.run_to_slot(slot);
        let leader = self.nodes[0].protocol.cluster().leader(Slot(slot)).get();
        self.with(leader, |protocol, now| {
            protocol.begin_block(now, Slot(slot), parent).unwrap();
            protocol.append_block(now, Slot(slot), block.to_vec().into()).unwrap();
            protocol.finish_block(now, Slot(slot)).unwrap();
        });
        id_of(&self.shred(slot, parent, block))
    }

    /// Has node 0 publish `block` in `slot`, a chunk every 6 ms.
    pub fn stream(&mut self, slot: u64, block: &[u8], chunk_len: usize) -> BlockRef {
        self.run_to_slot(slot);
        self.with(0, |protocol, now| protocol.begin_block(now, Slot(slot), None)).unwrap();
        for chunk in block.chunks(chunk_len) {
            let chunk = chunk.to_vec().into();
            self.with(0, |protocol, now| protocol.append_block(now, Slot(slot), chunk)).unwrap();
            self.run(6);
        }
        self.with(0, |protocol, now| protocol.finish_block(now, Slot(slot))).unwrap();
        id_of(&self.shred(slot, None, block))
    }

    /// Publishes a chain of blocks of `len` bytes, one in each of `slots`.
    pub fn chain(&mut self, slots: std::ops::Range<u64>, len: usize) -> Vec<BlockRef> {
        let mut chain = Vec::new();
        for slot in slots {
            chain.push(self.publish(slot, chain.last().copied(), &bytes(len, slot)));
        }
        chain
    }

    pub fn extend_chain(&mut self, chain: &mut Vec<BlockRef>, slots: std::ops::Range<u64>) {
        for slot in slots {
            chain.push(self.publish(slot, chain.last().copied(), &bytes(2000, slot)));
        }
    }

    pub fn set_root(&mut self, node: usize, block: BlockRef) {
        self.with(node, |protocol, now| protocol.set_root(now, block)).unwrap();
    }

    pub fn set_last_root(&mut self, node: usize, block: Option<BlockRef>) {
        self.with(node, |protocol, now| protocol.set_last_root(now, block)).unwrap();
    }

    /// Has the clients of these nodes say that no block is final (D4).
    pub fn say_nothing_is_final(&mut self, nodes: std::ops::Range<usize>) {
        nodes.for_each(|node| self.set_last_root(node, None));
    }

    pub fn linked(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.linked)
    }
}
