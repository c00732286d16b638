//! One turn's datagrams, joined into GSO batches as they are queued.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::{Batching, Body, MAX_DATAGRAM_BYTES, Packet, Parcel};
use rustc_hash::FxHashMap;

use super::Destination;
use crate::net::message::{Ends, GsoBatch};

/// About how long it takes to send a GSO batch, and each datagram in it. See journal/io-threads.md.
const TIME_PER_BATCH: Duration = Duration::from_micros(4);
const TIME_PER_DATAGRAM: Duration = Duration::from_nanos(400);

const _: () = assert!(Parcel::MAX_PACKETS <= GsoBatch::MAX_DATAGRAMS);

/// Datagrams of one length for one peer: the protocol's, or one that a hook has passed on or made.
pub(crate) enum Datagrams {
    Parcel(Parcel),
    Packet(Packet),
    Raw(Bytes),
}

impl Datagrams {
    pub(super) fn bodies(&self) -> &[Body] {
        match self {
            Self::Parcel(parcel) => parcel.bodies(),
            Self::Packet(packet) => std::slice::from_ref(&packet.body),
            Self::Raw(_) => &[],
        }
    }

    /// How many there are, and the length of each.
    fn size(&self) -> (usize, usize) {
        match self {
            Self::Raw(bytes) => (1, bytes.len()),
            _ => (self.bodies().len(), self.bodies().first().map_or(0, Body::wire_len)),
        }
    }

    fn write_to(&self, out: &mut Vec<u8>) {
        match self {
            Self::Parcel(parcel) => parcel.write_to(out),
            Self::Packet(packet) => packet.write_to(out),
            Self::Raw(bytes) => out.extend_from_slice(bytes),
        }
    }
}

/// The datagrams that will make one GSO batch.
pub(super) struct Batch {
    to: Destination,
    pub(super) datagrams: usize,
    pub(super) datagram_len: usize,
    pub(super) batching: Batching,
    /// The ends of its list in [`Pile::entries`].
    first: usize,
    last: usize,
}

impl Batch {
    pub(super) fn bytes(&self) -> usize {
        self.datagrams * self.datagram_len
    }

    pub(super) fn time_to_send(&self) -> Duration {
        TIME_PER_BATCH + TIME_PER_DATAGRAM * self.datagrams as u32
    }
}

/// Batches, in the order in which they were begun.
#[derive(Default)]
pub(super) struct Pile {
    pub(super) batches: Vec<Batch>,
    /// The validators' addresses at the end of its turn.
    pub(super) addresses: Arc<[SocketAddr]>,
    /// Each has the place of the next one of its batch.
    entries: Vec<(Datagrams, Option<usize>)>,
    /// Keeps the next mark from being passed while the send threads have this pile.
    pub(super) _before_mark: Option<Arc<()>>,
}

impl Pile {
    pub(super) fn ends(&self, batch: &Batch) -> Ends {
        match batch.to {
            Destination::Member(member) => Ends { peer: self.addresses[member.get()], own: None },
            Destination::Address(ends) => ends,
        }
    }

    /// Appends the datagrams of one of its batches, end to end.
    pub(super) fn write_to(&self, batch: &Batch, out: &mut Vec<u8>) {
        self.entries_of(batch).for_each(|entry| entry.write_to(out));
    }

    pub(super) fn entries_of(&self, batch: &Batch) -> impl Iterator<Item = &Datagrams> {
        let places = std::iter::successors(Some(batch.first), |&place| self.entries[place].1);
        places.map(|place| &self.entries[place].0)
    }
}

/// A pile that is still growing.
#[derive(Default)]
pub(super) struct OpenPile {
    pub(super) pile: Pile,
    /// The latest batch for each peer, length and kind.
    latest: FxHashMap<(Destination, usize, Batching), usize>,
}

impl OpenPile {
    pub(super) fn push(&mut self, to: Destination, entry: Datagrams) {
        let Pile { batches, entries, .. } = &mut self.pile;
        let ((datagrams, datagram_len), place) = (entry.size(), entries.len());
        let batching = entry.bodies().first().map_or(Batching::IfSound, Body::batching);
        entries.push((entry, None));
        let latest = self.latest.entry((to, datagram_len, batching)).or_insert(batches.len());
        let has_room = |batch: &&mut Batch| {
            batch.datagrams + datagrams <= GsoBatch::MAX_DATAGRAMS
                && (1..=MAX_DATAGRAM_BYTES).contains(&datagram_len)
        };
        if let Some(batch) = batches.get_mut(*latest).filter(has_room) {
            entries[std::mem::replace(&mut batch.last, place)].1 = Some(place);
            batch.datagrams += datagrams;
        } else {
            *latest = batches.len();
            batches.push(Batch {
                to,
                datagrams,
                datagram_len,
                batching,
                first: place,
                last: place,
            });
        }
    }

    /// Empties it, and keeps its memory.
    pub(super) fn clear(&mut self) {
        self.latest.clear();
        self.pile.batches.clear();
        self.pile.entries.clear();
    }

    /// The same, and returns what it held.
    pub(super) fn take(&mut self) -> Pile {
        let mut taken = Pile { addresses: self.pile.addresses.clone(), ..Pile::default() };
        taken.batches.append(&mut self.pile.batches);
        taken.entries.append(&mut self.pile.entries);
        self.clear();
        taken
    }
}
