//! The datagrams that a misbehaving node has ready to send.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kestrel_protocol::{
    Authenticator, Body, Datagram, Message, Nonce, RelayMapPart, Time, ValidatorIndex,
};
use kestrel_scenario::rng::Rng;
use kestrel_scenario::time::Micros;
use kestrel_shred::Slot;

/// A datagram for the wire, which need not be a valid one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// A well-formed datagram.
    Datagram(Datagram),
    /// Any bytes at all.
    Raw(Bytes),
}

impl Traffic {
    /// The length of the UDP payload.
    pub fn wire_len(&self) -> usize {
        match self {
            Self::Datagram(datagram) => datagram.wire_len(),
            Self::Raw(bytes) => bytes.len(),
        }
    }

    /// Whether it has only [control traffic](Body::is_control), or is no datagram at all.
    pub fn is_control(&self) -> bool {
        self.body().is_none_or(Body::is_control)
    }

    /// What its first frame carries, if it is well formed. Shreds come before messages.
    pub fn body(&self) -> Option<&Body> {
        match self {
            Self::Datagram(datagram) => datagram.bodies().next(),
            Self::Raw(_) => None,
        }
    }

    /// The UDP payload.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Datagram(datagram) => datagram.to_bytes(),
            Self::Raw(bytes) => bytes.to_vec(),
        }
    }
}

/// What a misbehaving node wants sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sending {
    /// A packet for a member, which the honest node is to pack and number with its own.
    Body(Body),
    /// A datagram that is to leave as it is.
    Traffic(Traffic),
}

/// The output that is ready for the runner, which drains it after every call.
pub(crate) struct Outbox {
    pub authenticator: Authenticator,
    pub sends: VecDeque<(usize, Sending)>,
    pub cheated: VecDeque<Slot>,
    /// What the process clock of each peer showed at genesis, if the honest node asks it by that (T4).
    pub clocks: BTreeMap<usize, u64>,
}

impl Outbox {
    /// Learns the clock of `to` from what the honest node sends it.
    pub fn note_clock(&mut self, now: Micros, to: usize, body: &Body) {
        if let Body::Message(bytes) = body
            && let Ok(
                Message::Probe(nonce, _) | Message::Request(nonce, _) | Message::Follow(nonce, _),
            ) = Message::parse(bytes)
        {
            match nonce.is_wall_time() {
                true => self.clocks.remove(&to),
                false => self.clocks.insert(to, nonce.0.wrapping_add_signed(-now * 1000)),
            };
        }
    }

    /// The nonce that `to` takes for the time so many `nanos` after `genesis`.
    pub fn nonce(&self, to: usize, genesis: Time, nanos: i64) -> Nonce {
        Nonce(self.clocks.get(&to).unwrap_or(&genesis.0).wrapping_add_signed(nanos))
    }

    /// Sends `body` as the honest node would.
    pub fn seal(&mut self, to: usize, body: Body) {
        self.sends.push_back((to, Sending::Body(body)));
    }

    /// Sends it in a datagram of its own, which has no number.
    pub fn seal_alone(&mut self, to: usize, body: Body) {
        self.send(to, self.authenticator.seal(ValidatorIndex(to as u32), body));
    }

    /// Sends the parts of a relay map, often enough that loss will hardly keep them from `to`.
    pub fn announce(&mut self, to: usize, parts: &[RelayMapPart]) {
        const COPIES: usize = 3;
        for part in parts.iter().cycle().take(COPIES * parts.len()) {
            self.seal(to, Message::RelayMap(part.clone()).encode());
        }
    }

    pub fn send(&mut self, to: usize, datagram: Datagram) {
        self.sends.push_back((to, Sending::Traffic(Traffic::Datagram(datagram))));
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
