//! The datagrams that wait for the messenger's thread, in one line for each [`Class`] of their sources.
//!
//! A source can be forged, and a peer can flood. So no address may fill a line, and the datagrams that belong to no
//! connection yet, which anyone can make and which cost the most, have few places and take none of the others'.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::limits::{Class, GUESTS_PART, QUEUED_DATAGRAMS, QUEUED_OPENINGS};

/// Addresses are counted in this many groups, by a hash that nobody else knows.
const GROUPS: usize = 1024;

/// A group may hold this many times the places that are still free. So one takes two thirds, and many leave some.
const HELD_PER_FREE: u32 = 2;

pub struct Datagram {
    pub from: SocketAddr,
    pub at: Option<IpAddr>,
    pub bytes: Box<[u8]>,
}

/// The places for one kind of datagram. Taking one needs no lock, since the node's threads must not wait.
struct Places {
    free: AtomicU32,
    held: Box<[AtomicU32; GROUPS]>,
}

impl Places {
    fn new(all: usize) -> Self {
        Self {
            free: AtomicU32::new(all as u32),
            held: [const { AtomicU32::new(0) }; GROUPS].into(),
        }
    }

    fn take(&self, group: usize) -> bool {
        let held = self.held[group].load(Relaxed);
        let one_less = |free| (held < HELD_PER_FREE * free).then(|| free - 1);
        let is_taken = self.free.fetch_update(Relaxed, Relaxed, one_less).is_ok();
        self.held[group].fetch_add(is_taken.into(), Relaxed);
        is_taken
    }

    fn give_back(&self, group: usize) {
        self.held[group].fetch_sub(1, Relaxed);
        self.free.fetch_add(1, Relaxed);
    }
}

/// A datagram, whether it has the id of a connection, and its group.
type Queued = (Datagram, bool, usize);

struct Line {
    /// For those without an id, and with one. They bound the channel.
    places: [Places; 2],
    entrance: mpsc::UnboundedSender<Queued>,
}

struct Exits {
    by_class: [mpsc::UnboundedReceiver<Queued>; 3],
    reads: u32,
}

pub struct Lines {
    hasher: RandomState,
    by_class: [Line; 3],
    exits: Mutex<Exits>,
}

impl Lines {
    pub fn new() -> Self {
        let channels = [(); 3].map(|()| mpsc::unbounded_channel());
        let by_class = std::array::from_fn(|class| Line {
            places: [QUEUED_OPENINGS[class], QUEUED_DATAGRAMS[class]].map(Places::new),
            entrance: channels[class].0.clone(),
        });
        let exits = Exits { by_class: channels.map(|(_, exit)| exit), reads: 0 }.into();
        Self { hasher: RandomState::new(), by_class, exits }
    }

    /// Queues a copy of `bytes`, unless there is no place. `has_id` says whether they have an id that this node has issued.
    pub fn push(
        &self,
        (class, has_id): (Class, bool),
        from: SocketAddr,
        at: Option<IpAddr>,
        bytes: &[u8],
    ) -> bool {
        let Line { places, entrance } = &self.by_class[class as usize];
        let group = self.hasher.hash_one(from) as usize % GROUPS;
        places[usize::from(has_id)].take(group)
            && entrance.send((Datagram { from, at, bytes: bytes.into() }, has_id, group)).is_ok()
    }

    /// The next datagram. Members' come first, but guests get their part. If there is none, the next wakes the `context`.
    pub fn pop(&self, mut context: Option<&mut Context>) -> Option<Datagram> {
        let mut exits = self.exits.lock();
        exits.reads = (exits.reads + 1) % GUESTS_PART;
        let order = if exits.reads == 0 { [1, 0, 2] } else { [0, 1, 2] };
        order.into_iter().find_map(|class| {
            let exit = &mut exits.by_class[class];
            let (datagram, has_id, group) = exit.try_recv().ok().or_else(|| {
                let Poll::Ready(queued) = exit.poll_recv(context.as_mut()?) else { return None };
                queued
            })?;
            self.by_class[class].places[usize::from(has_id)].give_back(group);
            Some(datagram)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers a datagram from a member's port.
    fn push(lines: &Lines, port: u16, has_id: bool) -> bool {
        lines.push((Class::Member, has_id), ([127, 0, 0, 1], port).into(), None, &[])
    }

    fn flooded(ports: std::ops::Range<u16>, has_id: bool) -> Lines {
        let lines = Lines::new();
        ports.cycle().take(100_000).for_each(|port| _ = push(&lines, port, has_id));
        lines
    }

    // Bug 3040.
    #[test]
    fn a_flood_from_a_few_members_addresses_leaves_places_for_the_others() {
        for has_id in [false, true] {
            let lines = flooded(0..8, has_id);
            // Now and then an address is in the group of one of those.
            assert!((100..110).filter(|&port| push(&lines, port, has_id)).count() >= 5);
        }
    }

    // Bug 3040.
    #[test]
    fn forged_handshakes_from_all_addresses_take_no_place_of_a_connection() {
        let lines = flooded(0..2000, false);
        assert!((0..4000).all(|_| push(&lines, 7, true)));
    }

    #[test]
    #[should_panic = "bug 3040"]
    fn a_forger_that_has_been_told_an_id_leaves_a_place_for_the_member_whose_address_it_uses() {
        assert!(push(&flooded(7..8, true), 7, true), "bug 3040");
    }

    #[test]
    fn guests_are_read_beside_a_flood_and_places_come_back() {
        let (lines, guest) = (flooded(0..1, true), ([127, 0, 0, 2], 1).into());
        assert!(lines.push((Class::Guest, true), guest, None, &[]));
        let sources = Vec::from_iter(std::iter::from_fn(|| lines.pop(None)).map(|it| it.from));
        assert!(sources[..GUESTS_PART as usize].contains(&guest));
        assert!((1..sources.len()).all(|_| push(&lines, 0, true)));
    }
}
