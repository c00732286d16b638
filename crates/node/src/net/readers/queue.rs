//! The datagrams that have been read and wait for the packet thread, laid end to end in reused buffers.
//!
//! A wave comes in bursts that can take the packet thread tens of milliseconds. The few shreds that it may have to relay
//! have a line of their own, so that its children do not wait that long too. The two lines take turns, so neither can
//! starve the other. Probes stay in the long line, since their delay is how a node learns that it is overloaded.

use std::collections::VecDeque;
use std::ops::Range;

use kestrel_protocol::{MAX_DATAGRAM_BYTES, Route, UnhashedPacket};

use crate::net::message::Ends;

pub(crate) const DATAGRAMS_PER_BUFFER: usize = 128;

/// So many emptied buffers are kept from one burst to the next.
const KEPT_BUFFERS: usize = 16;

/// A datagram is cut to this length, which still shows that it is too long.
const KEPT_BYTES: usize = MAX_DATAGRAM_BYTES + 1;

pub(crate) struct Buffer {
    bytes: Vec<u8>,
    datagrams: Vec<(Ends, Range<usize>)>,
}

impl Buffer {
    fn new() -> Self {
        Self {
            bytes: Vec::with_capacity(DATAGRAMS_PER_BUFFER * KEPT_BYTES),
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
    /// How many datagrams wait.
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn push(&mut self, ends: Ends, datagram: &[u8]) {
        let line = &mut self.lines[usize::from(may_be_owed(datagram))];
        if line.back().is_none_or(|it| it.datagrams.len() == DATAGRAMS_PER_BUFFER) {
            line.push_back(self.spare.pop().unwrap_or_else(Buffer::new));
        }
        let Buffer { bytes, datagrams } = line.back_mut().expect("one has room");
        let start = bytes.len();
        bytes.extend_from_slice(&datagram[..datagram.len().min(KEPT_BYTES)]);
        datagrams.push((ends, start..bytes.len()));
        self.len += 1;
    }

    /// Takes the oldest buffer of the line whose turn it is.
    pub(super) fn take(&mut self) -> Option<Buffer> {
        if !self.lines[1 - self.served].is_empty() {
            self.served = 1 - self.served;
        }
        self.lines[self.served].pop_front().inspect(|it| self.len -= it.datagrams.len())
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

fn may_be_owed(datagram: &[u8]) -> bool {
    let Ok(UnhashedPacket::Shred { route, .. }) = UnhashedPacket::parse(datagram) else {
        return false;
    };
    matches!(route, Route::Tree(_) | Route::Head(_)) && route != Route::DIRECT
}
