//! A hook between a node and its socket that applies the scenario's network and the node's misbehaviour.
//!
//! A packet from the node passes through its [`Adversary`], if it has one, and then its datagram through the [`Medium`].

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use kestrel_adversary::{Adversary, Sending, Traffic};
use kestrel_node::{Hook, ShardHook, Wire};
use kestrel_protocol::{
    Cluster, Greeting, Parcel, Time, Train, Transmit, Uncached, ValidatorIndex,
};
use kestrel_scenario::link::Network;
use kestrel_scenario::rng;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{self, Micros, NEVER};
use tokio::sync::mpsc::UnboundedSender;

use super::ChildMessage;
use super::medium::{Medium, Shared};
use super::throttle::Throttle;

pub(super) struct LinkHook {
    medium: Medium,
    adversary: Option<Adversary>,
    throttle: Option<Throttle>,
    /// How long the node has one shard, and then several, if the scenario swings it.
    swing: Option<Micros>,
    /// Guests and greetings go by address. One that is not here is outside the scenario's network.
    node_at: BTreeMap<SocketAddr, usize>,
    notes: UnboundedSender<ChildMessage>,
}

impl LinkHook {
    /// The hook for `node`, unless the scenario asks nothing of one.
    pub fn new(
        script: &Arc<Script>,
        cluster: &Cluster,
        node: usize,
        now: Micros,
        notes: UnboundedSender<ChildMessage>,
    ) -> Option<Self> {
        let network = Network::new(script.clone());
        let adversary = Adversary::new(script, &Arc::new(cluster.clone()), node, &Uncached, now);
        let throttle = Throttle::new(script, node);
        let mut rng = rng::stream(script.scenario.seed, "swing", node as u64);
        let swing = script
            .scenario
            .validators
            .shard_swing_ms
            .map(|it| time::from_ms(it * (0.5 + rng.f64())));
        let is_plain = adversary.is_none() && throttle.is_none() && swing.is_none();
        (!network.is_transparent() || !is_plain).then(|| Self {
            medium: Medium::new(Shared::new(script, network, cluster, node)),
            adversary,
            throttle,
            swing,
            node_at: cluster.indices().map(|it| (cluster.address(it, Time(0)), it.get())).collect(),
            notes,
        })
    }

    pub fn shared(&self) -> Arc<Shared> {
        self.medium.shared.clone()
    }

    fn now(&self, wire: &Wire) -> Micros {
        self.medium.shared.micros(wire.now())
    }

    /// The scenario's node that is `peer`, if it is one.
    fn node_of(&self, wire: &Wire, peer: ValidatorIndex) -> Option<usize> {
        let guest = || self.node_at.get(&wire.protocol().guest_address(peer)?).copied();
        if peer.is_guest() { guest() } else { Some(peer.get()) }
    }

    fn drain_adversary(&mut self, wire: &mut Wire) {
        while let Some((node, sending)) =
            self.adversary.as_mut().and_then(|it| it.poll_send(wire.protocol().cluster()))
        {
            let to = ValidatorIndex(node as u32);
            match sending {
                Sending::Body(body) => wire.send(Transmit { to, body, is_bulk: false }),
                Sending::Traffic(traffic) => self.medium.send(wire, node, &traffic),
            }
        }
        while let Some(slot) = self.adversary.as_mut().and_then(Adversary::poll_cheated) {
            // Sending fails only when the process is ending.
            let _ = self.notes.send(ChildMessage::Cheated(slot));
        }
    }
}

impl Hook for LinkHook {
    fn shares_key(&self) -> bool {
        self.adversary.is_some()
    }

    /// An adversary must see every packet, and a slow node must not escape to other threads.
    fn for_shard(&self) -> Option<Box<dyn ShardHook>> {
        let is_plain = self.adversary.is_none() && self.throttle.is_none();
        is_plain.then(|| Box::new(Medium::new(self.shared())) as _)
    }

    fn wants_shards(&mut self, now: Time) -> Option<bool> {
        Some(self.medium.shared.micros(now).div_euclid(self.swing?) % 2 == 0)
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

    fn outgoing_train(&mut self, wire: &mut Wire, train: Train) {
        let Some(to) = self.node_of(wire, train.to) else { return wire.send_train(train) };
        self.adversary.iter_mut().for_each(|it| it.note_sent(&train));
        self.medium.send_train(wire, to, train);
    }

    fn outgoing_greeting(&mut self, wire: &mut Wire, to: SocketAddr, greeting: Greeting) {
        match self.node_at.get(&to) {
            Some(&node) => self.medium.send(wire, node, &Traffic::Raw(greeting.to_bytes().into())),
            None => wire.greet(to, greeting),
        }
    }

    fn incoming(&mut self, wire: &mut Wire, datagrams: &[&[u8]]) {
        let now = self.now(wire);
        self.medium.incoming(wire, datagrams);
        self.throttle.iter_mut().for_each(|it| it.hold_back(now));
    }

    fn tick(&mut self, wire: &mut Wire) {
        let now = self.now(wire);
        self.medium.tick(wire);
        if let Some(adversary) = &mut self.adversary {
            adversary.tick(now);
            self.drain_adversary(wire);
        }
    }

    fn next_deadline(&self) -> Time {
        let of_adversary = self.adversary.as_ref().map_or(NEVER, Adversary::next_deadline);
        self.medium.next_deadline().min(self.medium.shared.time(of_adversary))
    }
}
