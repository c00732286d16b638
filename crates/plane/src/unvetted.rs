//! Bare shreds that wait for their set just as they came, without having been hashed or authenticated (I7).

use bytes::Bytes;
use kestrel_link::wire::packet::{KeyPrefix, UnhashedBarePacket};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{MAX_SHREDS, Payload, Place, UnhashedBare};

/// Memory is taken for this many shreds at a time. About twenty come before a set's header.
const PLACES_AT_ONCE: usize = 32;

struct Envelope {
    sender: KeyPrefix,
    tag: u64,
    map: RelayMapId,
    place: Place,
    /// If there is none, the payload is the next of the copies.
    shared_payload: Option<Bytes>,
}

/// The waiting shreds of one set, in the order in which they came.
#[derive(Default)]
pub(crate) struct Unvetted {
    envelopes: Vec<Envelope>,
    copies: Vec<Payload>,
}

impl Unvetted {
    /// For how many shreds it has taken memory.
    pub(crate) fn places(&self) -> usize {
        self.envelopes.len().next_multiple_of(PLACES_AT_ONCE)
    }

    /// Keeps `packet`, unless a whole set's worth are waiting. Returns whether it did.
    pub(crate) fn push(&mut self, packet: &UnhashedBarePacket) -> bool {
        if self.envelopes.len() == MAX_SHREDS {
            return false;
        }
        let UnhashedBarePacket { sender, tag, map, shred, shared_payload } = *packet;
        if self.envelopes.len() == self.envelopes.capacity() {
            self.envelopes.reserve_exact(PLACES_AT_ONCE);
        }
        if shared_payload.is_none() {
            if self.copies.len() == self.copies.capacity() {
                self.copies.reserve_exact(PLACES_AT_ONCE);
            }
            self.copies.extend_from_slice(std::slice::from_ref(shred.payload));
        }
        let shared_payload = shared_payload.cloned();
        self.envelopes.push(Envelope { sender, tag, map, place: shred.place, shared_payload });
        true
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = UnhashedBarePacket<'_>> {
        let mut copies = self.copies.iter();
        self.envelopes.iter().map(move |envelope| {
            let Envelope { sender, tag, map, place, ref shared_payload } = *envelope;
            let shared_payload = shared_payload.as_ref();
            let payload = shared_payload.map_or_else(|| copies.next(), |it| it.first_chunk());
            let shred = UnhashedBare { place, payload: payload.expect("each has its payload") };
            UnhashedBarePacket { sender, tag, map, shred, shared_payload }
        })
    }
}
