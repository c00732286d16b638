//! The seam through which a test rig stands between a node and the network.
//!
//! A [`Hook`] sees each packet by itself, before it is parsed on the way in and before it is batched
//! on the way out. It may pass it on, alter it, keep it for later, drop it, or send others.

use bytes::Bytes;
use kestrel_protocol::{Event, Protocol, Time, Transmit, ValidatorIndex};

use crate::net::outbox::{Datagram, Outbox};

/// Stands between a node and its socket. By default, it passes everything on.
///
/// It runs on the packet thread, so it must not block.
pub trait Hook: Send {
    /// The node wants to send a packet.
    fn outgoing(&mut self, wire: &mut Wire, transmit: Transmit) {
        wire.send(transmit);
    }

    /// Datagrams have arrived.
    fn incoming(&mut self, wire: &mut Wire, datagrams: &[&[u8]]) {
        wire.deliver(datagrams);
    }

    /// The node is telling its client of an event.
    fn event(&mut self, _wire: &mut Wire, _event: &Event) {}

    /// [`Self::next_deadline`] has come. A busy node gets to it within one [turn](crate::Config::turn).
    fn tick(&mut self, _wire: &mut Wire) {}

    /// When to call [`Self::tick`], in the node's monotonic time.
    fn next_deadline(&self) -> Time {
        Time::NEVER
    }
}

/// What a [`Hook`] can do: reach the socket on one side, and the protocol on the other.
pub struct Wire<'a> {
    pub(crate) now: Time,
    pub(crate) protocol: &'a mut Protocol,
    pub(crate) outbox: &'a mut Outbox,
}

impl Wire<'_> {
    /// The node's monotonic time, which counts on from the system's Unix time at its start.
    pub fn now(&self) -> Time {
        self.now
    }

    /// The node's protocol state, which has its cluster and can seal packets in its name.
    pub fn protocol(&self) -> &Protocol {
        self.protocol
    }

    /// Puts a packet on the network.
    pub fn send(&mut self, transmit: Transmit) {
        self.outbox.push_packet(transmit);
    }

    /// Puts any bytes on the network, as one datagram.
    pub fn send_raw(&mut self, to: ValidatorIndex, datagram: Bytes) {
        self.outbox.push(to, Datagram::Raw(datagram), false);
    }

    /// Hands datagrams to the protocol.
    pub fn deliver(&mut self, datagrams: &[&[u8]]) {
        self.protocol.receive_datagrams(self.now, datagrams);
    }
}
