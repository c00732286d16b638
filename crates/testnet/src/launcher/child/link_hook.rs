//! A hook between a node and its socket that applies the scenario's network and the node's
//! misbehaviour.
//!
//! A packet from the node passes through its [`Adversary`], if it has one, and then its datagram through its [`Link`].
//! The datagram waits out its delay here at the sender, and then really crosses the kernel. So a node
//! that is killed or paused takes its packets in flight with it, which is harsher than a real
//! network.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use arrayvec::ArrayVec;
use kestrel_adversary::{Adversary, Sending, Traffic};
use kestrel_node::{Hook, Wire};
use kestrel_protocol::{
    Body, Cluster, Greeting, Parcel, SendRank, Time, Train, Transmit, Uncached, ValidatorIndex,
};
use kestrel_scenario::link::{Arrival, Link, Network};
use kestrel_scenario::scenario::Latency;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{self, MILLI, Micros, NEVER, Span};
use tokio::sync::mpsc::UnboundedSender;

use super::throttle::Throttle;
use super::{ChildMessage, Tally};

/// Packets that are all delayed until the same time.
#[derive(Default)]
struct Held {
    trains: Vec<Train>,
    leaving: Vec<(ValidatorIndex, Traffic)>,
    arriving: Vec<Vec<u8>>,
}

pub(super) struct LinkHook {
    link: Link,
    adversary: Option<Adversary>,
    throttle: Throttle,
    /// Guests and greetings go by address. One that is not here is outside the scenario's network.
    node_at: BTreeMap<SocketAddr, usize>,
    /// By node: when it is a crashed process of this host. Its packets are counted but not sent,
    /// because this same kernel would have to answer each one with an error.
    crashed: Vec<Box<[Span]>>,
    /// The delayed packets, by the time of their release. This is bounded by what the node sends
    /// during the longest delay.
    held: BTreeMap<Micros, Held>,
    /// Emptied values of `held`, kept so that their memory can be reused.
    emptied: Vec<Held>,
    /// Release times are rounded up to a multiple of this, so that one wake-up serves many packets.
    /// The rounding takes the place of up to half of the scenario's jitter, and is small beside a fixed latency.
    grain: Micros,
    /// The node's monotonic time at genesis, in microseconds. No fault moves it.
    genesis: Micros,
    tally: Arc<Mutex<Tally>>,
    /// The receiver and length of each packet that was sent since the last tick.
    untallied: Vec<(usize, usize)>,
    notes: UnboundedSender<ChildMessage>,
}

impl LinkHook {
    /// The hook for `node`.
    pub fn new(
        script: &Arc<Script>,
        cluster: &Cluster,
        node: usize,
        now: Micros,
        tally: Arc<Mutex<Tally>>,
        notes: UnboundedSender<ChildMessage>,
    ) -> Self {
        tally.lock().expect("no holder panics").addressed = vec![0; script.world.nodes.len()];
        let network = &script.scenario.network;
        let least = match network.latency {
            Latency::Fixed(one_way) if one_way > 0 => (one_way / 10).clamp(1, MILLI),
            _ => MILLI,
        };
        let grain = time::from_ms((network.jitter_ms / 2.0).min(2.5)).max(least);
        Self {
            link: Link::new(Network::new(script.clone()), node).beside_jitter(grain),
            grain,
            adversary: Adversary::new(script, &Arc::new(cluster.clone()), node, &Uncached, now),
            throttle: Throttle::new(script.clone(), node),
            node_at: cluster.indices().map(|it| (cluster.address(it, Time(0)), it.get())).collect(),
            crashed: (0..script.world.nodes.len()).map(|to| crashes(script, node, to)).collect(),
            held: BTreeMap::new(),
            emptied: Vec::new(),
            genesis: (cluster.clock().genesis.0 / 1_000) as Micros,
            tally,
            untallied: Vec::new(),
            notes,
        }
    }

    fn now(&self, wire: &Wire) -> Micros {
        (wire.now().0 / 1_000) as Micros - self.genesis
    }

    /// The scenario's node that is `peer`, if it is one.
    fn node_of(&self, wire: &Wire, peer: ValidatorIndex) -> Option<usize> {
        let guest = || self.node_at.get(&wire.protocol().guest_address(peer)?).copied();
        if peer.is_guest() { guest() } else { Some(peer.get()) }
    }

    /// Counts a datagram of `len` bytes, and returns the copies of it that arrive.
    fn travel(
        &mut self,
        now: Micros,
        to: usize,
        (body, len): (Option<&Body>, usize),
    ) -> ArrayVec<Arrival, 2> {
        if body.is_none_or(Body::is_control) {
            self.link.count_control_packet(now, body);
        }
        self.untallied.push((to, len));
        let is_up = |it: &Arrival| !self.crashed[to].iter().any(|span| span.contains(it.at));
        self.link.send(now, to, len).filter(is_up).collect()
    }

    fn send(&mut self, wire: &mut Wire, to: usize, datagram: Traffic) {
        let arrivals = self.travel(self.now(wire), to, (datagram.body(), datagram.wire_len()));
        for (copy, arrival) in std::iter::repeat_n(datagram, arrivals.len()).zip(arrivals) {
            self.send_copy(wire, to, copy, arrival);
        }
    }

    fn send_copy(&mut self, wire: &mut Wire, to: usize, mut copy: Traffic, arrival: Arrival) {
        let peer = ValidatorIndex(to as u32);
        if let Some(damage) = arrival.damage {
            let mut bytes = copy.to_bytes();
            damage.apply(&mut bytes);
            copy = Traffic::Raw(bytes.into());
        }
        if arrival.at <= self.now(wire) {
            release(wire, peer, copy);
        } else {
            self.held_until(arrival.at).leaving.push((peer, copy));
        }
    }

    /// Updates the shared tally once a tick. Taking the lock for each packet would add a tenth to
    /// the cost of sending it.
    fn update_tally(&mut self) {
        let mut tally = self.tally.lock().expect("no holder panics");
        self.link.update(&mut tally.counters);
        self.untallied.drain(..).for_each(|(to, len)| tally.addressed[to] += len as u64);
    }

    fn held_until(&mut self, at: Micros) -> &mut Held {
        self.held
            .entry(at + (-at).rem_euclid(self.grain))
            .or_insert_with(|| self.emptied.pop().unwrap_or_default())
    }

    fn drain_adversary(&mut self, wire: &mut Wire) {
        while let Some((node, sending)) =
            self.adversary.as_mut().and_then(|it| it.poll_send(wire.protocol().cluster()))
        {
            let to = ValidatorIndex(node as u32);
            match sending {
                Sending::Body(body) => wire.send(Transmit { to, body, is_bulk: false }),
                Sending::Traffic(traffic) => self.send(wire, node, traffic),
            }
        }
        while let Some(slot) = self.adversary.as_mut().and_then(Adversary::poll_cheated) {
            // Sending fails only when the process is ending.
            let _ = self.notes.send(ChildMessage::Cheated(slot));
        }
    }
}

/// The times at which the launcher of `node` has `peer` crashed.
fn crashes(script: &Script, node: usize, peer: usize) -> Box<[Span]> {
    let is_neighbour = script.world.host_of(peer) == script.world.host_of(node);
    let faults = script.faults_of(peer).map(|(_, fault)| fault);
    let injected = faults.filter(|fault| is_neighbour && fault.external_margin.is_none());
    injected.filter(|fault| fault.kind.is_crash()).map(|fault| fault.span).collect()
}

fn release(wire: &mut Wire, to: ValidatorIndex, datagram: Traffic) {
    match datagram {
        Traffic::Datagram(datagram) => wire.send_raw(to, datagram.to_bytes().into()),
        Traffic::Raw(bytes) => wire.send_raw(to, bytes),
    }
}

impl Hook for LinkHook {
    fn shares_key(&self) -> bool {
        self.adversary.is_some()
    }

    fn outgoing(&mut self, wire: &mut Wire, sent: Transmit) {
        let (now, to) = (self.now(wire), self.node_of(wire, sent.to));
        let Some((to, adversary)) = to.zip(self.adversary.as_mut()) else { return wire.send(sent) };
        if !sent.to.is_guest() {
            adversary.pass(now, to, sent.body);
        } else if let Some(body) = adversary.pass_to_guest(now, to, sent.body) {
            wire.send(Transmit { body, ..sent });
        }
        self.drain_adversary(wire);
    }

    fn outgoing_parcel(&mut self, wire: &mut Wire, parcel: Parcel) {
        match self.adversary {
            Some(_) => parcel.for_each(|transmit| self.outgoing(wire, transmit)),
            None => wire.send_parcel(parcel),
        }
    }

    /// A shred that waits for many peers is held once. A copy for each would take much of the packet thread's time.
    fn outgoing_train(&mut self, wire: &mut Wire, mut train: Train) {
        let Some(to) = self.node_of(wire, train.to) else { return wire.send_train(train) };
        let now = self.now(wire);
        self.adversary.iter_mut().for_each(|it| it.note_sent(&train));
        // The scenario's link puts the datagrams in their order.
        train.rank = train.rank.min(SendRank::Urgent);
        while let Some(datagram) = train.split_first() {
            let arrivals = self.travel(now, to, (datagram.bodies().next(), datagram.bytes()));
            for (copy, arrival) in std::iter::repeat_n(datagram, arrivals.len()).zip(arrivals) {
                if arrival.damage.is_some() {
                    copy.for_each(|it| self.send_copy(wire, to, Traffic::Datagram(it), arrival));
                } else if arrival.at <= now {
                    wire.send_train(copy);
                } else {
                    self.held_until(arrival.at).trains.push(copy);
                }
            }
        }
    }

    fn outgoing_greeting(&mut self, wire: &mut Wire, to: SocketAddr, greeting: Greeting) {
        match self.node_at.get(&to) {
            Some(&node) => self.send(wire, node, Traffic::Raw(greeting.to_bytes().into())),
            None => wire.greet(to, greeting),
        }
    }

    fn incoming(&mut self, wire: &mut Wire, datagrams: &[&[u8]]) {
        let (now, mut due) = (self.now(wire), Vec::with_capacity(datagrams.len()));
        for &datagram in datagrams {
            match self.link.receive(now, datagram.len()) {
                Some(at) if at <= now => due.push(datagram),
                Some(at) => self.held_until(at).arriving.push(datagram.to_vec()),
                None => {}
            }
        }
        wire.deliver(&due);
        self.throttle.hold_back(now);
    }

    fn tick(&mut self, wire: &mut Wire) {
        let now = self.now(wire);
        while let Some(due) = self.held.first_entry().filter(|first| *first.key() <= now) {
            let mut held = due.remove();
            held.trains.drain(..).for_each(|train| wire.send_train(train));
            held.leaving.drain(..).for_each(|(to, datagram)| release(wire, to, datagram));
            wire.deliver(&Vec::from_iter(held.arriving.iter().map(Vec::as_slice)));
            held.arriving.clear();
            self.emptied.push(held);
        }
        if let Some(adversary) = &mut self.adversary {
            adversary.tick(now);
            self.drain_adversary(wire);
        }
        self.update_tally();
    }

    fn next_deadline(&self) -> Time {
        if self.held.is_empty() && !self.untallied.is_empty() {
            return Time(0);
        }
        let held = self.held.keys().next().copied().unwrap_or(NEVER);
        match held.min(self.adversary.as_ref().map_or(NEVER, Adversary::next_deadline)) {
            NEVER.. => Time::NEVER,
            at => Time((at + self.genesis) as u64 * 1_000),
        }
    }
}
