//! Lets a test rig intercept a node's packets. A node in production has no hook.
//!
//! A [`Hook`] sees incoming datagrams before they are parsed, and outgoing packets both before and after they are
//! packed into datagrams. It may forward, alter, delay or drop each one, and may send packets of its own. It does not
//! see incoming greetings. If the node has several shards, each of their threads has a [`ShardHook`].

use std::net::SocketAddr;

use bytes::Bytes;
use kestrel_protocol::{Event, Greeting, Parcel, Remote, Time, Train, Transmit, ValidatorIndex};

use crate::layers::Layers;
use crate::net::outbox::{Datagrams, Outbox};

/// Intercepts the packets between a node and its socket. The default methods forward everything.
///
/// A hook runs on the packet thread, so it must not block.
pub trait Hook: Send {
    /// Called for each packet that the node wants to send. Its recipient may be a
    /// [guest](ValidatorIndex::is_guest) even without followers, since a stalled member asks the
    /// others to feed it.
    fn outgoing(&mut self, wire: &mut Wire, transmit: Transmit) {
        wire.send(transmit);
    }

    /// Called for the packets that leave together for one peer. By default it gives a copy of each to
    /// [`Self::outgoing`]. A hook that only delays or drops packets can save those copies.
    fn outgoing_parcel(&mut self, wire: &mut Wire, parcel: Parcel) {
        parcel.for_each(|transmit| self.outgoing(wire, transmit));
    }

    /// Called at the end of a turn for the datagrams into which the packets have been packed. What is lost or delayed
    /// here has its number already, as on a real network.
    fn outgoing_train(&mut self, wire: &mut Wire, train: Train) {
        wire.send_train(train);
    }

    /// Called for each greeting that the node wants to send.
    fn outgoing_greeting(&mut self, wire: &mut Wire, to: SocketAddr, greeting: Greeting) {
        wire.greet(to, greeting);
    }

    /// Called with each batch of datagrams that arrives.
    fn incoming(&mut self, wire: &mut Wire, datagrams: &[&[u8]]) {
        wire.deliver(datagrams);
    }

    /// Whether the rig signs with the node's key too, as an equivocator does. The node then goes on signing when it
    /// learns that its key is in use twice.
    fn shares_key(&self) -> bool {
        false
    }

    /// Makes the hook for one shard's thread. This hook then sees only what the packet thread itself sends and reads.
    ///
    /// With `None` it sees everything. The node then keeps to one shard, unless [`shards`](crate::Config::shards) says
    /// otherwise, and its packet thread reads and sends for them all.
    fn for_shard(&self) -> Option<Box<dyn ShardHook>> {
        None
    }

    /// Whether the node is to have several shards at this time; `None` leaves that to its load, or to its config.
    fn wants_shards(&mut self, _now: Time) -> Option<bool> {
        None
    }

    /// Called for each event, before the node's clients get it.
    fn event(&mut self, _wire: &mut Wire, _event: &Event) {}

    /// Called when [`Self::next_deadline`] has come. A busy node may be up to one
    /// [turn](crate::Config::turn) late.
    fn tick(&mut self, _wire: &mut Wire) {}

    /// When to call [`Self::tick`], in the node's monotonic time.
    fn next_deadline(&self) -> Time {
        Time::NEVER
    }
}

/// Intercepts the datagrams of one shard, on its thread. Each method is like that of a [`Hook`].
pub trait ShardHook: Send {
    /// Called for the datagrams that the shard wants to send.
    fn outgoing_train(&mut self, wire: &mut dyn ShardWire, train: Train) {
        wire.send_train(train);
    }

    /// Called with each batch of datagrams that arrives for the shard.
    fn incoming(&mut self, wire: &mut dyn ShardWire, datagrams: &[&[u8]]) {
        wire.deliver(datagrams);
    }

    /// Called when [`Self::next_deadline`] has come.
    fn tick(&mut self, _wire: &mut dyn ShardWire) {}

    /// When to call [`Self::tick`].
    fn next_deadline(&self) -> Time {
        Time::NEVER
    }
}

/// What a [`ShardHook`] may do. A [`Wire`] does it too, so the same code can serve every thread.
pub trait ShardWire {
    /// See [`Wire::now`].
    fn now(&self) -> Time;
    /// Puts datagrams on the network.
    fn send_train(&mut self, train: Train);
    /// Puts any bytes on the network, as one datagram.
    fn send_raw(&mut self, to: ValidatorIndex, datagram: Bytes);
    /// Hands datagrams to the protocol.
    fn deliver(&mut self, datagrams: &[&[u8]]);
}

impl ShardWire for Wire<'_> {
    fn now(&self) -> Time {
        self.now
    }

    fn send_train(&mut self, train: Train) {
        Wire::send_train(self, train);
    }

    fn send_raw(&mut self, to: ValidatorIndex, datagram: Bytes) {
        Wire::send_raw(self, to, datagram);
    }

    fn deliver(&mut self, datagrams: &[&[u8]]) {
        Wire::deliver(self, datagrams);
    }
}

/// The ends of one shard's thread.
pub(crate) struct ThreadWire<'a> {
    pub(crate) now: Time,
    /// `None` once the node has one shard again. What the hook has held back for the thread's is then lost.
    pub(crate) shard: Option<&'a mut Remote>,
    pub(crate) outbox: &'a mut Outbox,
}

impl ShardWire for ThreadWire<'_> {
    fn now(&self) -> Time {
        self.now
    }

    fn send_train(&mut self, train: Train) {
        self.outbox.push_for_member(train.to, Datagrams::Train(train));
    }

    fn send_raw(&mut self, to: ValidatorIndex, datagram: Bytes) {
        self.outbox.push_for_member(to, Datagrams::Raw(datagram));
    }

    fn deliver(&mut self, datagrams: &[&[u8]]) {
        self.shard.iter_mut().for_each(|it| it.receive_datagrams(self.now, datagrams));
    }
}

/// A [`Hook`]'s access to the socket and to the protocol.
pub struct Wire<'a> {
    pub(crate) now: Time,
    pub(crate) protocol: &'a mut Layers,
    pub(crate) outbox: &'a mut Outbox,
}

impl Wire<'_> {
    /// The node's monotonic time, which started at the system's Unix time when the node did.
    pub fn now(&self) -> Time {
        self.now
    }

    /// The node's protocol. It has the cluster, and the keys with which to authenticate a packet as
    /// this node's.
    pub fn protocol(&self) -> &Layers {
        self.protocol
    }

    /// Has a packet packed with the others of this turn.
    pub fn send(&mut self, transmit: Transmit) {
        self.protocol.out.pack_one(transmit);
    }

    /// The same for a parcel's packets.
    pub fn send_parcel(&mut self, parcel: Parcel) {
        self.protocol.out.pack(parcel);
    }

    /// Puts datagrams on the network.
    pub fn send_train(&mut self, train: Train) {
        self.outbox.push(self.protocol, train.to, Datagrams::Train(train));
    }

    /// Puts a greeting on the network.
    pub fn greet(&mut self, to: SocketAddr, greeting: Greeting) {
        self.outbox.push_greeting(to, greeting);
    }

    /// Puts any bytes on the network, as one datagram.
    pub fn send_raw(&mut self, to: ValidatorIndex, datagram: Bytes) {
        self.outbox.push(self.protocol, to, Datagrams::Raw(datagram));
    }

    /// Hands datagrams to the protocol.
    pub fn deliver(&mut self, datagrams: &[&[u8]]) {
        self.protocol.receive_datagrams(self.now, datagrams);
    }
}
