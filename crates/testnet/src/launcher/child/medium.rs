//! The scenario's network, as one thread of a node meets it.
//!
//! A datagram waits out its delay here at the sender, and then really crosses the kernel. So a node that is killed or paused
//! takes its packets in flight with it, which is harsher than a real network. A node's threads share its [`Link`], and
//! each holds back its own datagrams.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use arrayvec::ArrayVec;
use bytes::Bytes;
use kestrel_adversary::Traffic;
use kestrel_node::{ShardHook, ShardWire};
use kestrel_protocol::{Body, Cluster, SendRank, Time, Train, ValidatorIndex};
use kestrel_scenario::link::{Arrival, Link, Network};
use kestrel_scenario::scenario::Latency;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{self, MILLI, Micros, NEVER, Span};

use super::Tally;

/// A node's end of the network, and what it has counted.
struct End {
    link: Link,
    /// See [`Tally::addressed`].
    addressed: Vec<u64>,
    /// By node: when it is a crashed process of this host. Its packets are counted but not sent,
    /// because this same kernel would have to answer each one with an error.
    crashed: Vec<Box<[Span]>>,
}

impl End {
    /// Counts a datagram of `len` bytes, and returns the copies of it that arrive.
    fn travel(
        &mut self,
        now: Micros,
        to: usize,
        body: Option<&Body>,
        len: usize,
    ) -> ArrayVec<Arrival, 2> {
        if body.is_none_or(Body::is_control) {
            self.link.count_control_packet(now, body);
        }
        self.addressed[to] += len as u64;
        let is_up = |it: &Arrival| !self.crashed[to].iter().any(|span| span.contains(it.at));
        self.link.send(now, to, len).filter(is_up).collect()
    }
}

/// What all threads of a node have in common.
pub(super) struct Shared {
    end: Mutex<End>,
    may_queue: bool,
    /// Release times are rounded up to a multiple of this, so that one wake-up serves many packets.
    /// The rounding takes the place of up to half of the scenario's jitter, and is small beside a fixed latency.
    grain: Micros,
    /// The node's monotonic time at genesis, in microseconds. No fault moves it.
    genesis: Micros,
}

impl Shared {
    pub fn new(script: &Script, links: Arc<Network>, cluster: &Cluster, node: usize) -> Arc<Self> {
        let (network, nodes) = (&script.scenario.network, script.world.nodes.len());
        let least = match network.latency {
            Latency::Fixed(one_way) if one_way > 0 => (one_way / 10).clamp(1, MILLI),
            _ => MILLI,
        };
        let grain = time::from_ms((network.jitter_ms / 2.0).min(2.5)).max(least);
        Arc::new(Self {
            may_queue: links.may_queue(node),
            end: Mutex::new(End {
                link: Link::new(links, node).beside_jitter(grain),
                addressed: vec![0; nodes],
                crashed: (0..nodes).map(|to| crashes(script, node, to)).collect(),
            }),
            grain,
            genesis: (cluster.clock().genesis.0 / 1_000) as Micros,
        })
    }

    pub fn tally(&self) -> Tally {
        let end = self.end();
        Tally { counters: end.link.counters(), addressed: end.addressed.clone() }
    }

    fn end(&self) -> MutexGuard<'_, End> {
        self.end.lock().expect("no holder panics")
    }

    /// The scenario's time at this time of the node.
    pub fn micros(&self, time: Time) -> Micros {
        (time.0 / 1_000) as Micros - self.genesis
    }

    pub fn time(&self, at: Micros) -> Time {
        if at >= NEVER { Time::NEVER } else { Time((at + self.genesis) as u64 * 1_000) }
    }

    /// When what is due `at` that time is released.
    fn release_time(&self, now: Micros, at: Micros) -> Micros {
        if at <= now { now } else { at + (-at).rem_euclid(self.grain) }
    }
}

/// The times at which the launcher of `node` has `peer` crashed.
fn crashes(script: &Script, node: usize, peer: usize) -> Box<[Span]> {
    let is_neighbour = script.world.host_of(peer) == script.world.host_of(node);
    let faults = script.faults_of(peer).map(|(_, fault)| fault);
    let injected = faults.filter(|fault| is_neighbour && fault.external_margin.is_none());
    injected.filter(|fault| fault.kind.is_crash()).map(|fault| fault.span).collect()
}

const MOST_EMPTIED: usize = 256;

/// Packets that are all delayed until the same time.
#[derive(Default)]
struct Held {
    trains: Vec<Train>,
    leaving: Vec<(ValidatorIndex, Bytes)>,
    arriving: Vec<Vec<u8>>,
}

pub(super) struct Medium {
    pub shared: Arc<Shared>,
    /// The delayed packets, by the time of their release. This is bounded by what the node sends
    /// during the longest delay.
    held: BTreeMap<Micros, Held>,
    /// Emptied values of `held`, kept so that their memory can be reused.
    emptied: Vec<Held>,
    /// The stretches of one train that arrive alike, each with the time of its release.
    stretches: Vec<(Range<usize>, Arrival)>,
}

impl Medium {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, held: BTreeMap::new(), emptied: Vec::new(), stretches: Vec::new() }
    }

    /// Sends the node `to` one datagram.
    pub fn send(&mut self, wire: &mut dyn ShardWire, to: usize, datagram: &Traffic) {
        let now = self.shared.micros(wire.now());
        let arrivals = self.shared.end().travel(now, to, datagram.body(), datagram.wire_len());
        arrivals.into_iter().for_each(|it| self.send_bytes(wire, to, datagram.to_bytes(), it));
    }

    fn send_bytes(
        &mut self,
        wire: &mut dyn ShardWire,
        to: usize,
        mut bytes: Vec<u8>,
        arrival: Arrival,
    ) {
        let (now, peer) = (self.shared.micros(wire.now()), ValidatorIndex(to as u32));
        arrival.damage.into_iter().for_each(|damage| damage.apply(&mut bytes));
        match self.shared.release_time(now, arrival.at) {
            at if at == now => wire.send_raw(peer, bytes.into()),
            at => self.held_until(at).leaving.push((peer, bytes.into())),
        }
    }

    /// Sends the node `to` a train, which is cut only where the network treats its datagrams differently. A shred that
    /// waits for many peers is held once.
    pub fn send_train(&mut self, wire: &mut dyn ShardWire, to: usize, mut train: Train) {
        let (now, mut stretches) =
            (self.shared.micros(wire.now()), std::mem::take(&mut self.stretches));
        // The scenario's link puts the datagrams in their order.
        train.rank = train.rank.min(SendRank::Urgent);
        let mut end = self.shared.end();
        for (nth, (body, len)) in train.outlines().enumerate() {
            for arrival in end.travel(now, to, Some(body), len) {
                let arrival = Arrival { at: self.shared.release_time(now, arrival.at), ..arrival };
                match stretches.last_mut() {
                    Some((stretch, last)) if stretch.end == nth && *last == arrival => {
                        stretch.end += 1
                    }
                    _ => stretches.push((nth..nth + 1, arrival)),
                }
            }
        }
        drop(end);
        for (stretch, arrival) in stretches.drain(..) {
            let part = train.part(stretch);
            if arrival.damage.is_some() {
                part.for_each(|it| self.send_bytes(wire, to, it.to_bytes(), arrival));
            } else if arrival.at == now {
                wire.send_train(part);
            } else {
                self.held_until(arrival.at).trains.push(part);
            }
        }
        self.stretches = stretches;
    }

    fn held_until(&mut self, at: Micros) -> &mut Held {
        self.held.entry(at).or_insert_with(|| self.emptied.pop().unwrap_or_default())
    }
}

impl ShardHook for Medium {
    fn outgoing_train(&mut self, wire: &mut dyn ShardWire, train: Train) {
        self.send_train(wire, train.to.get(), train);
    }

    fn incoming(&mut self, wire: &mut dyn ShardWire, datagrams: &[&[u8]]) {
        if !self.shared.may_queue {
            return wire.deliver(datagrams);
        }
        let (now, mut due) = (self.shared.micros(wire.now()), Vec::with_capacity(datagrams.len()));
        let mut end = self.shared.end();
        for &datagram in datagrams {
            match end.link.receive(now, datagram.len()).map(|at| self.shared.release_time(now, at))
            {
                Some(at) if at == now => due.push(datagram),
                Some(at) => self.held.entry(at).or_default().arriving.push(datagram.to_vec()),
                None => {}
            }
        }
        drop(end);
        wire.deliver(&due);
    }

    fn tick(&mut self, wire: &mut dyn ShardWire) {
        let now = self.shared.micros(wire.now());
        while let Some(due) = self.held.first_entry().filter(|first| *first.key() <= now) {
            let mut held = due.remove();
            held.trains.drain(..).for_each(|train| wire.send_train(train));
            held.leaving.drain(..).for_each(|(to, datagram)| wire.send_raw(to, datagram));
            if !held.arriving.is_empty() {
                wire.deliver(&Vec::from_iter(held.arriving.iter().map(Vec::as_slice)));
                held.arriving = Vec::new();
            }
            if self.emptied.len() < MOST_EMPTIED {
                self.emptied.push(held);
            }
        }
    }

    fn next_deadline(&self) -> Time {
        self.shared.time(self.held.keys().next().copied().unwrap_or(NEVER))
    }
}
