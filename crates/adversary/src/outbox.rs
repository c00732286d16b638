//! The datagrams that a misbehaving node has ready to send.

use std::collections::VecDeque;

use bytes::Bytes;
use kestrel_protocol::{Authenticator, Body, Message, Packet, RelayMapPart, ValidatorIndex};
use kestrel_scenario::rng::Rng;
use kestrel_shred::Slot;

/// A datagram for the wire, which need not be a valid packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Datagram {
    /// A well-formed packet.
    Packet(Packet),
    /// Any bytes at all.
    Raw(Bytes),
}

impl Datagram {
    /// The length of the UDP payload.
    pub fn wire_len(&self) -> usize {
        match self {
            Self::Packet(packet) => packet.wire_len(),
            Self::Raw(bytes) => bytes.len(),
        }
    }

    /// The UDP payload.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Packet(packet) => packet.to_bytes(),
            Self::Raw(bytes) => bytes.to_vec(),
        }
    }
}

/// The output that is ready for the runner, which drains it after every call.
pub(crate) struct Outbox {
    pub authenticator: Authenticator,
    pub sends: VecDeque<(usize, Datagram)>,
    pub cheated: VecDeque<Slot>,
}

impl Outbox {
    pub fn seal(&mut self, to: usize, body: Body) {
        self.send(to, self.authenticator.seal(ValidatorIndex(to as u32), body));
    }

    /// Sends the parts of a relay map, often enough that loss will hardly keep them from `to`.
    pub fn announce(&mut self, to: usize, parts: &[RelayMapPart]) {
        const COPIES: usize = 3;
        for part in parts.iter().cycle().take(COPIES * parts.len()) {
            self.seal(to, Message::RelayMap(part.clone()).encode());
        }
    }

    pub fn send(&mut self, to: usize, packet: Packet) {
        self.sends.push_back((to, Datagram::Packet(packet)));
    }
}

/// Whether `body` is a part of one of the relay maps of `slot`.
pub(crate) fn is_map_of(body: &Body, slot: Slot) -> bool {
    let Body::Message(bytes) = body else { return false };
    matches!(Message::parse(bytes), Ok(Message::RelayMap(part)) if part.slot == slot)
}

pub(crate) fn flipped(bytes: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut flipped = bytes.to_vec();
    flipped[rng.usize(..bytes.len())] ^= 1 << rng.u8(..8);
    flipped
}
