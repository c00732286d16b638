//! The datagrams that have been read and wait for the packet thread, laid end to end in reused buffers.
//!
//! A wave comes in bursts that can take the packet thread tens of milliseconds. The few shreds that it may have to relay
//! have a line of their own, so that its children do not wait that long too. The two lines take turns, so neither can
//! starve the other. Probes stay in the long line, since their delay is how a node learns that it is overloaded.

use std::collections::VecDeque;
use std::ops::Range;

use kestrel_protocol::{
    Enveloped, GREATEST_SIZE, MAX_DATAGRAM_BYTES, RawDatagram, Route, UnhashedPacket,
};

use crate::net::message::Ends;

pub(crate) const DATAGRAMS_PER_BUFFER: usize = 128;

/// So many emptied buffers are kept from one burst to the next.
const KEPT_BUFFERS: usize = 16;

/// A datagram is cut to this length, which still shows that it is too long.
const KEPT_BYTES: usize = GREATEST_SIZE + 1;

/// A buffer has fewer datagrams if they are longer than usual.
const BUFFER_BYTES: usize = DATAGRAMS_PER_BUFFER * MAX_DATAGRAM_BYTES;

pub(crate) struct Buffer {
    bytes: Vec<u8>,
    datagrams: Vec<(Ends, Range<usize>)>,
}

impl Buffer {
    fn new() -> Self {
        Self {
            bytes: Vec::with_capacity(BUFFER_BYTES),
            datagrams: Vec::with_capacity(DATAGRAMS_PER_BUFFER),
        }
    }

    pub(crate) fn with_ends(&self) -> impl Iterator<Item = (&Ends, &[u8])> {
        self.datagrams.iter().map(|(ends, place)| (ends, &self.bytes[place.clone()]))
    }
}

#[derive(Default)]
pub(super) struct Queue {
    /// The second has the shreds that may be owed to others.
    lines: [VecDeque<Buffer>; 2],
    /// The line that was served last.
    served: usize,
    spare: Vec<Buffer>,
    len: usize,
}

impl Queue {
    /// How many datagrams wait. A jumbo one counts as several.
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn push(&mut self, ends: Ends, datagram: &[u8]) {
        let line = &mut self.lines[usize::from(may_be_owed(datagram))];
        let datagram = &datagram[..datagram.len().min(KEPT_BYTES)];
        let is_full = |it: &Buffer| {
            it.datagrams.len() == DATAGRAMS_PER_BUFFER
                || it.bytes.len() + datagram.len() > BUFFER_BYTES
        };
        if line.back().is_none_or(is_full) {
            line.push_back(self.spare.pop().unwrap_or_else(Buffer::new));
        }
        let Buffer { bytes, datagrams } = line.back_mut().expect("one has room");
        let start = bytes.len();
        bytes.extend_from_slice(datagram);
        datagrams.push((ends, start..bytes.len()));
        self.len += places(datagram);
    }

    /// Takes the oldest buffer of the line whose turn it is.
    pub(super) fn take(&mut self) -> Option<Buffer> {
        if !self.lines[1 - self.served].is_empty() {
            self.served = 1 - self.served;
        }
        self.lines[self.served]
            .pop_front()
            .inspect(|it| self.len -= it.with_ends().map(|it| places(it.1)).sum::<usize>())
    }

    pub(super) fn give_back(&mut self, mut used: Buffer) {
        used.bytes.clear();
        used.datagrams.clear();
        self.spare.push(used);
    }

    pub(super) fn shrink(&mut self) {
        self.spare.truncate(KEPT_BUFFERS);
    }
}

fn places(datagram: &[u8]) -> usize {
    datagram.len().div_ceil(MAX_DATAGRAM_BYTES).max(1)
}

/// Whole shreds come first in their datagram.
fn may_be_owed(datagram: &[u8]) -> bool {
    let raw = RawDatagram::parse(datagram).ok();
    let first =
        raw.and_then(|it| UnhashedPacket::parse(it.head().sender, it.frames().next()?).ok());
    let Some(UnhashedPacket::Shred { route, .. }) = first else { return false };
    matches!(route, Route::Tree(_) | Route::Head(_)) && route != Route::DIRECT
}
