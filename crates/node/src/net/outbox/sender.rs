//! Writing a pile's datagrams out, with their MACs, and giving them to the kernel in batched system calls.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrayvec::ArrayVec;
use kestrel_protocol::MAX_DATAGRAM_BYTES;

use super::pile::{Batch, Pile};
use crate::net::message::{BATCH, GsoBatch};
use crate::net::socket::Socket;

/// A system call is made once this much has been written out, so that the kernel finds it in the core's cache.
const STAGED_BYTES: usize = 2 * BATCH * MAX_DATAGRAM_BYTES;

#[derive(Default)]
pub(super) struct SendCounters {
    pub(super) packets: AtomicU64,
    pub(super) bytes: AtomicU64,
    pub(super) with_gso: AtomicU64,
    pub(super) gso_refusals: AtomicU64,
    pub(super) dropped: AtomicU64,
    pub(super) errors: AtomicU64,
}

fn add(counter: &AtomicU64, amount: usize) {
    counter.fetch_add(amount as u64, Relaxed);
}

/// The system call. Tests bring their own, since a socket on loopback is never full.
pub(super) trait Call: Fn(&Socket, &[GsoBatch]) -> io::Result<usize> {}

impl<F: Fn(&Socket, &[GsoBatch]) -> io::Result<usize>> Call for F {}

/// The part of a pile that is still to be sent.
#[derive(Clone, Copy)]
pub(super) struct Unsent {
    pub(super) start: usize,
    pub(super) end: usize,
    /// How many datagrams of the first batch have been sent, if they left one by one.
    pub(super) skipped: usize,
}

impl Unsent {
    pub(super) fn all(pile: &Pile) -> Self {
        Self { start: 0, end: pile.batches.len(), skipped: 0 }
    }

    pub(super) fn is_empty(self) -> bool {
        self.start == self.end
    }

    pub(super) fn batches(self, pile: &Pile) -> impl Iterator<Item = &Batch> {
        pile.batches[self.start..self.end].iter()
    }

    fn advance(&mut self, pile: &Pile, datagrams: usize) {
        self.skipped += datagrams;
        while let Some(sent) = self.batches(pile).next().filter(|it| it.datagrams <= self.skipped) {
            (self.start, self.skipped) = (self.start + 1, self.skipped - sent.datagrams);
        }
    }
}

/// Each thread that sends has one of these.
#[derive(Clone)]
pub(super) struct Sender {
    pub(super) socket: Arc<Socket>,
    pub(super) counters: Arc<SendCounters>,
    /// The bytes for one system call, end to end.
    staging: Vec<u8>,
}

impl Sender {
    pub(super) fn new(socket: Arc<Socket>) -> Self {
        Self { socket, counters: Arc::default(), staging: Vec::new() }
    }

    /// Sends until nothing is `unsent`, or the socket buffer is full. Returns whether anything was sent or refused.
    pub(super) fn send(&mut self, pile: &Pile, unsent: &mut Unsent) -> bool {
        self.send_by(&Socket::send, pile, unsent)
    }

    pub(super) fn send_by(&mut self, call: &impl Call, pile: &Pile, unsent: &mut Unsent) -> bool {
        let mut has_moved = false;
        while let datagrams @ 1.. = self.send_some(call, pile, *unsent) {
            unsent.advance(pile, datagrams);
            has_moved = true;
        }
        has_moved
    }

    pub(super) fn give_up(&self, pile: &Pile, unsent: Unsent) {
        let datagrams: usize = unsent.batches(pile).map(|batch| batch.datagrams).sum();
        add(&self.counters.dropped, datagrams - unsent.skipped);
    }

    fn send_some(&mut self, call: &impl Call, pile: &Pile, unsent: Unsent) -> usize {
        let (mut staged, mut skipped) = (ArrayVec::<_, BATCH>::new(), unsent.skipped);
        self.staging.clear();
        for batch in unsent.batches(pile) {
            let skipped = std::mem::take(&mut skipped);
            let is_joined = self.socket.joins(batch.batching);
            let messages = if is_joined { 1 } else { batch.datagrams - skipped };
            if self.staging.len() >= STAGED_BYTES || messages > staged.remaining_capacity() {
                break;
            }
            let start = self.staging.len() + skipped * batch.datagram_len;
            pile.write_to(batch, &mut self.staging);
            let end = self.staging.len();
            let len = if is_joined { end - start } else { batch.datagram_len };
            let starts = (0..messages).map(|nth| start + nth * len);
            staged.extend(starts.map(|start| (batch, start, len.min(end - start))));
        }
        let messages = staged.iter().map(|&(batch, start, len)| GsoBatch {
            to: self.socket.route(pile.ends(batch).peer),
            from: pile.ends(batch).own,
            bytes: &self.staging[start..][..len],
            datagram_len: batch.datagram_len,
        });
        let messages = ArrayVec::<_, BATCH>::from_iter(messages);
        let (mut left, mut done) = (&messages[..], 0);
        while let Some(first) = left.first() {
            let (batches, datagrams) = match call(&self.socket, left) {
                Ok(sent) => (sent, self.count(&left[..sent])),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => match self.send_singly(call, first, &error) {
                    some if some < first.datagrams() => return done + some,
                    all => (1, all),
                },
            };
            (left, done) = (&left[batches..], done + datagrams);
        }
        done
    }

    /// Sends the datagrams of a refused GSO batch one by one. That works if only the batching is refused.
    ///
    /// That refusal is not remembered. A route changes,
    /// so the next batch is offered whole again, at the cost of one system call. Only `EIO` is
    /// remembered: with it Linux says that the device cannot offload checksums, or uses IPsec.
    ///
    /// Returns how many were sent or refused. The others have met a full buffer, and must be offered again.
    pub(super) fn send_singly(
        &self,
        call: &impl Call,
        refused: &GsoBatch,
        error: &io::Error,
    ) -> usize {
        let singles = refused.bytes.chunks(refused.datagram_len.max(1));
        let singles = Vec::from_iter(singles.map(|bytes| GsoBatch { bytes, ..*refused }));
        let (mut sent, mut is_full) = (0, false);
        while sent < singles.len() {
            match call(&self.socket, &singles[sent..]) {
                Ok(more) => sent += self.count(&singles[sent..][..more]),
                Err(error) => {
                    is_full = error.kind() == ErrorKind::WouldBlock;
                    break;
                }
            }
        }
        if sent > 1 && error.raw_os_error() == Some(libc::EIO) {
            if self.socket.end_gso() {
                tracing::warn!(
                    "the network device refuses GSO, so it is off until a restart; see whether \
                     `ethtool -k` shows tx-checksumming"
                );
            }
        } else if sent > 1 {
            let refusals = self.counters.gso_refusals.fetch_add(1, Relaxed) + 1;
            // Ever rarer lines keep a lasting fault from filling the log.
            if refusals.is_power_of_two() {
                let peer = refused.to;
                tracing::warn!(%peer, %error, refusals, "a route refuses GSO; is its MTU too small?");
            }
        }
        let errors = if is_full { 0 } else { refused.datagrams() - sent };
        add(&self.counters.errors, errors);
        sent + errors
    }

    fn count(&self, sent: &[GsoBatch]) -> usize {
        let sizes = || sent.iter().map(GsoBatch::datagrams);
        add(&self.counters.packets, sizes().sum());
        add(&self.counters.with_gso, sizes().filter(|&size| size > 1).sum());
        add(&self.counters.bytes, sent.iter().map(|gso_batch| gso_batch.bytes.len()).sum());
        sizes().sum()
    }
}
