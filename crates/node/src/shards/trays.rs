//! How a datagram that one thread has read gets to the thread whose business it is.
//!
//! The kernel steers most datagrams to the right one. The others are laid in that thread's *tray*. They are those that GRO has joined
//! to another class's, [strays](super::strays), and all while the shards share one socket. In a [flood](super::flood) the junk is dropped on the way.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

use kestrel_protocol::{
    Class, Cluster, Counter, Counters, GREATEST_SIZE, MAX_DATAGRAM_BYTES, Width,
};

use super::flood::{Filter, Verdict};
use super::repeats::Repeats;
use super::strays::Strays;
use crate::net::{BATCH, Ends, Inbox};

/// The most datagrams that may wait for the packet thread. Twice as many may wait for all the shards together.
pub(super) const QUEUED_DATAGRAMS: usize = 16_384;

pub(crate) const DATAGRAMS_PER_BUFFER: usize = 128;

/// A datagram is cut to this length, which still shows that it is too long.
const KEPT_BYTES: usize = GREATEST_SIZE + 1;

/// A buffer has fewer datagrams if they are longer than usual.
const BUFFER_BYTES: usize = DATAGRAMS_PER_BUFFER * MAX_DATAGRAM_BYTES;

/// So many emptied buffers are kept in each tray.
const KEPT_BUFFERS: usize = 4;

/// Looking for a recording costs a cache miss for each datagram, so it is done only from this share of a socket's room on.
const FULLEST_UNSUSPECTED: f64 = 0.3;

/// Datagrams, end to end.
#[derive(Default)]
pub(crate) struct Buffer {
    bytes: Vec<u8>,
    datagrams: Vec<(Ends, Range<usize>)>,
    /// A jumbo datagram counts as several.
    places: usize,
}

impl Buffer {
    pub(crate) fn with_ends(&self) -> impl Iterator<Item = (&Ends, &[u8])> {
        self.datagrams.iter().map(|(ends, place)| (ends, &self.bytes[place.clone()]))
    }
}

#[derive(Default)]
struct Tray {
    buffers: VecDeque<Buffer>,
    spare: Vec<Buffer>,
    places: usize,
}

impl Tray {
    fn push(&mut self, ends: Ends, datagram: &[u8]) {
        let datagram = &datagram[..datagram.len().min(KEPT_BYTES)];
        let is_full = |it: &Buffer| {
            it.datagrams.len() == DATAGRAMS_PER_BUFFER
                || it.bytes.len() + datagram.len() > BUFFER_BYTES
        };
        if self.buffers.back().is_none_or(is_full) {
            let new = || Buffer { bytes: Vec::with_capacity(BUFFER_BYTES), ..Buffer::default() };
            self.buffers.push_back(self.spare.pop().unwrap_or_else(new));
        }
        let buffer = self.buffers.back_mut().expect("one has room");
        let (start, places) =
            (buffer.bytes.len(), datagram.len().div_ceil(MAX_DATAGRAM_BYTES).max(1));
        buffer.bytes.extend_from_slice(datagram);
        buffer.datagrams.push((ends, start..buffer.bytes.len()));
        buffer.places += places;
        self.places += places;
    }
}

/// Whose a tray is: that of a shard by its number, or the packet thread's.
pub(crate) type Owner = usize;
pub(crate) const CORE: Owner = Width::MAX.get();

/// The datagrams that got into no tray.
#[derive(Clone, Default)]
pub(crate) struct Dropped {
    /// By the reason for dropping them, as the protocol would have counted them.
    pub(crate) outcomes: Counters,
    pub(crate) packets: u64,
    pub(crate) bytes: u64,
}

/// What has come of one read.
pub(super) struct Sorted<'a> {
    /// What the reader is to handle itself.
    pub(super) own: Vec<&'a [u8]>,
    /// A bit for each [`Owner`] who has been given some.
    pub(super) given: u32,
}

pub(crate) struct Trays {
    width: Width,
    trays: [Mutex<Tray>; CORE + 1],
    /// Whether all shards read the node's first socket, in the packet thread's place.
    pub(super) share_a_socket: AtomicBool,
    filter: Mutex<Option<Arc<Filter>>>,
    repeats: LazyLock<Repeats>,
    /// About how many repeats have been seen while there was no filter.
    unfiltered_repeats: AtomicU64,
    dropped: Mutex<Dropped>,
    /// The datagrams that have reached the wrong shard.
    pub(super) strays: AtomicU64,
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Trays {
    pub(super) fn new(width: Width) -> Self {
        let (trays, share_a_socket, filter, repeats, unfiltered_repeats, dropped, strays) =
            Default::default();
        Self { width, trays, share_a_socket, filter, repeats, unfiltered_repeats, dropped, strays }
    }

    pub(super) fn set_filter(&self, filter: Option<Filter>) {
        *locked(&self.filter) = filter.map(Arc::new);
    }

    pub(super) fn dropped(&self) -> Dropped {
        locked(&self.dropped).clone()
    }

    /// The junk that the protocol has not counted as such.
    pub(super) fn junk(&self) -> u64 {
        let dropped = locked(&self.dropped);
        dropped.packets - dropped.outcomes[Counter::PacketQueueFull]
            + self.unfiltered_repeats.load(Relaxed)
    }

    /// Looks for a recording among what has been read, if its socket is filling.
    pub(super) fn note_repeats(&self, inbox: &Inbox) {
        if inbox.share_found >= FULLEST_UNSUSPECTED {
            self.unfiltered_repeats.fetch_add(self.repeats.estimate(inbox.datagrams()), Relaxed);
        }
    }

    /// Sorts what a shard has read, but for what `is_taken` by another. A thread that has no shard at present gives
    /// the packet thread everything.
    pub(super) fn sort<'a>(
        &self,
        inbox: &'a Inbox,
        mut reader: Option<(Owner, &Cluster, &mut Strays)>,
        is_taken: impl Fn(&Ends, &[u8]) -> bool,
    ) -> Sorted<'a> {
        let verdicts = locked(&self.filter).clone().map(|it| it.judge(inbox, &self.repeats));
        if verdicts.is_none() {
            self.note_repeats(inbox);
        }
        let (mut own, mut others) = (Vec::with_capacity(inbox.len()), Vec::new());
        for (nth, (ends, datagram)) in inbox.with_ends().enumerate() {
            let verdict = verdicts.as_ref().map_or(Verdict::PASS, |it| it[nth]);
            // In a flood no shred is looked at, or a recording of one class would take room in every tray.
            let owner = match Class::of_shreds_in(datagram).zip(reader.as_mut()) {
                None => CORE,
                Some((class, (own, ..)))
                    if verdicts.is_some() || class.shard(self.width) != *own =>
                {
                    class.shard(self.width)
                }
                Some((_, (own, cluster, strays))) => {
                    strays.shard_for(cluster, (*own, self.width), ends.peer, datagram)
                }
            };
            match &verdicts {
                None if reader.as_ref().is_some_and(|it| it.0 == owner) => own.push(datagram),
                _ if owner == CORE && is_taken(ends, datagram) => {}
                _ => others.push((owner, verdict, ends, datagram)),
            }
        }
        if !self.share_a_socket.load(Relaxed)
            && let strays @ 1.. = others.iter().filter(|it| it.0 != CORE).count()
        {
            self.strays.fetch_add(strays as u64, Relaxed);
        }
        Sorted { own, given: self.give(others) }
    }

    /// Gives the packet thread what was meant for a shard that has gone.
    pub(super) fn give_to_core(&self, buffer: &Buffer) {
        self.give(buffer.with_ends().map(|(ends, it)| (CORE, Verdict::PASS, ends, it)).collect());
    }

    fn give(&self, mut datagrams: Vec<(Owner, Verdict, &Ends, &[u8])>) -> u32 {
        let (mut given, mut refused) = (0, Vec::new());
        datagrams.sort_by_key(|it| it.0);
        // A lock is given up every few microseconds, so that the tray's owner does not wait for long.
        for some in
            datagrams.chunk_by(|one, other| one.0 == other.0).flat_map(|it| it.chunks(BATCH))
        {
            let owner = some[0].0;
            let parts = if owner == CORE { 1 } else { (self.width.get() / 2).max(1) };
            let mut tray = locked(&self.trays[owner]);
            for &(_, verdict, &ends, datagram) in some {
                if tray.places < verdict.queue_limit / parts {
                    tray.push(ends, datagram);
                    given |= 1 << owner;
                } else {
                    refused.push((verdict.dropped_as, datagram.len()));
                }
            }
        }
        if !refused.is_empty() {
            let mut dropped = locked(&self.dropped);
            for (outcome, len) in refused {
                dropped.outcomes.add(outcome, 1);
                dropped.packets += 1;
                dropped.bytes += len as u64;
            }
        }
        given
    }

    /// Has `handle` take the oldest datagrams of a tray, until it has had about `most`. Returns how many it had.
    pub(crate) fn take(&self, owner: Owner, most: usize, mut handle: impl FnMut(&Buffer)) -> usize {
        let (tray, mut count) = (&self.trays[owner], 0);
        while count < most {
            let Some(mut buffer) = locked(tray).buffers.pop_front() else { break };
            handle(&buffer);
            count += buffer.datagrams.len();
            let mut tray = locked(tray);
            tray.places -= std::mem::take(&mut buffer.places);
            if tray.spare.len() < KEPT_BUFFERS {
                buffer.bytes.clear();
                buffer.datagrams.clear();
                tray.spare.push(buffer);
            }
        }
        count
    }
}
