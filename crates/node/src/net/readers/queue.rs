//! The datagrams that have been read and wait for the packet thread, laid end to end in reused buffers.

use std::collections::VecDeque;
use std::ops::Range;

use kestrel_protocol::MAX_DATAGRAM_BYTES;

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
    filled: VecDeque<Buffer>,
    spare: Vec<Buffer>,
    len: usize,
}

impl Queue {
    /// How many datagrams wait.
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn push(&mut self, ends: Ends, datagram: &[u8]) {
        if self.filled.back().is_none_or(|it| it.datagrams.len() == DATAGRAMS_PER_BUFFER) {
            self.filled.push_back(self.spare.pop().unwrap_or_else(Buffer::new));
        }
        let Buffer { bytes, datagrams } = self.filled.back_mut().expect("one has room");
        let start = bytes.len();
        bytes.extend_from_slice(&datagram[..datagram.len().min(KEPT_BYTES)]);
        datagrams.push((ends, start..bytes.len()));
        self.len += 1;
    }

    /// Takes the oldest buffer.
    pub(super) fn take(&mut self) -> Option<Buffer> {
        self.filled.pop_front().inspect(|it| self.len -= it.datagrams.len())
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
