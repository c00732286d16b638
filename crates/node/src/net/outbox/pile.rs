//! One turn's datagrams, joined into GSO batches as they are queued.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::{Batching, Body, Class, Message, SendRank, Train};
use rustc_hash::FxHashMap;

use super::Destination;
use crate::net::message::{Ends, GsoBatch};

/// About how long it takes to send a GSO batch, and each datagram in it. See journal/io-threads.md.
const TIME_PER_BATCH: Duration = Duration::from_micros(4);
const TIME_PER_DATAGRAM: Duration = Duration::from_nanos(400);

const _: () = assert!(Train::MAX_DATAGRAMS <= GsoBatch::MAX_DATAGRAMS);

/// Datagrams for one peer: the protocol's, or one that is a greeting or that a hook has made.
pub(crate) enum Datagrams {
    Train(Train),
    Raw(Bytes),
}

impl Datagrams {
    fn rank(&self) -> SendRank {
        if let Self::Train(train) = self { train.rank } else { SendRank::Urgent }
    }

    /// Whether they may overtake others. Shreds may not, or the receiver would take the overtaken ones for repeats (W4).
    /// Nor may relay maps, since sending all members theirs would keep a leader's packet thread for tens of milliseconds.
    pub(super) fn is_express(&self) -> bool {
        match self {
            Self::Train(train) => {
                let is_map = |it: &Body| matches!(it, Body::Message(it) if Message::relay_map_slot(it).is_some());
                train.rank != SendRank::Bulk
                    && train.class() == Class::MESSAGES
                    && !train.bodies().all(is_map)
            }
            Self::Raw(bytes) => Class::of_shreds_in(bytes).is_none(),
        }
    }

    /// How many there are, the length of the first, and that of all.
    fn size(&self) -> (usize, usize, usize) {
        match self {
            Self::Train(train) => (train.len(), train.datagram_len(), train.bytes()),
            Self::Raw(bytes) => (1, bytes.len(), bytes.len()),
        }
    }

    fn write_to(&self, out: &mut Vec<u8>) {
        match self {
            Self::Train(train) => train.write_to(out),
            Self::Raw(bytes) => out.extend_from_slice(bytes),
        }
    }
}

/// The datagrams that will make one GSO batch.
pub(super) struct Batch {
    to: Destination,
    pub(super) datagrams: usize,
    /// The length of each but the last, which may be shorter, and that of all.
    pub(super) datagram_len: usize,
    pub(super) bytes: usize,
    pub(super) batching: Batching,
    class: Class,
    pub(super) rank: SendRank,
    /// See [`Datagrams::is_express`].
    pub(super) is_express: bool,
    /// The ends of its list in [`Pile::entries`].
    first: usize,
    last: usize,
}

impl Batch {
    /// A number that is the same for all batches whose datagrams are numbered in one sequence.
    pub(super) fn stream(&self) -> usize {
        let peer = match self.to {
            Destination::Member(member) => member.get(),
            Destination::Address(ends) => ends.peer.port().into(),
        };
        peer + usize::from(self.class.get())
    }

    pub(super) fn time_to_send(&self) -> Duration {
        TIME_PER_BATCH + TIME_PER_DATAGRAM * self.datagrams.max(self.bytes / 1500) as u32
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
    /// The latest batch for each peer and class. Only what a hook has held back comes in pieces.
    latest: FxHashMap<(Destination, Class), usize>,
}

impl OpenPile {
    pub(super) fn push(&mut self, to: Destination, entry: Datagrams) {
        let Pile { batches, entries, .. } = &mut self.pile;
        let ((datagrams, datagram_len, bytes), place) = (entry.size(), entries.len());
        let (batching, class) = match &entry {
            Datagrams::Train(train) => (train.batching, train.class()),
            Datagrams::Raw(_) => (Batching::IfSound, Class::MESSAGES),
        };
        let (rank, is_express) = (entry.rank(), entry.is_express());
        entries.push((entry, None));
        let latest = self.latest.entry((to, class)).or_insert(batches.len());
        let has_room = |batch: &&mut Batch| {
            batch.datagrams + datagrams <= GsoBatch::MAX_DATAGRAMS
                && batch.bytes + bytes <= Train::MAX_BYTES
                && batch.bytes == batch.datagrams * datagram_len
                && (batch.datagram_len, batch.batching, batch.rank)
                    == (datagram_len, batching, rank)
                && datagram_len > 0
        };
        if let Some(batch) = batches.get_mut(*latest).filter(has_room) {
            entries[std::mem::replace(&mut batch.last, place)].1 = Some(place);
            batch.datagrams += datagrams;
            batch.bytes += bytes;
        } else {
            *latest = batches.len();
            batches.push(Batch {
                to,
                datagrams,
                datagram_len,
                bytes,
                batching,
                class,
                rank,
                is_express,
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
