//! Sending: collects one turn's datagrams, and joins those for the same peer into GSO batches.
//!
//! The packet thread sends them itself as long as that is quick. If there are too many, or the
//! socket buffer is full, it hands them to the send threads.
//! Every datagram is either sent or counted as lost. Datagrams may leave in any order, but votes
//! go first, and those that the protocol marks as bulk go last.

mod pile;
mod sender;
#[cfg(test)]
mod tests;
mod threads;

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use kestrel_protocol::{Greeting, SendRank, ValidatorIndex};
use kestrel_shred::Slot;

pub(crate) use self::pile::Datagrams;
use self::pile::{Batch, OpenPile};
use self::sender::{Sender, Unsent};
use self::threads::SendThreads;
use crate::layers::Layers;
use crate::net::message::Ends;
use crate::net::socket::Socket;
use crate::stats::NetworkStats;

/// While more bytes than this wait for the send threads, the packet thread sends what the socket will take.
/// Otherwise threads that are short of processor time would leave whole blocks waiting in memory. Only a full socket
/// lets much more wait: the link is then slower than it is declared to be.
const MAX_BACKLOG_BYTES: usize = 4 << 20;

/// The ranks of datagrams, in the order in which they are sent.
const URGENT: usize = SendRank::Urgent as usize;
const BULK: usize = SendRank::Bulk as usize;
const RANKS: usize = BULK + 1;

/// Where a datagram goes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Destination {
    Member(ValidatorIndex),
    /// A guest, or a node that is being greeted.
    Address(Ends),
}

/// A place among the queued datagrams. The default one has been passed.
#[derive(Default)]
pub(crate) struct SendMark(Weak<()>);

impl SendMark {
    /// Whether each datagram between the previous mark and this one has been sent, or counted as lost.
    pub(crate) fn is_passed(&self) -> bool {
        self.0.strong_count() == 0
    }
}

/// The datagrams of the current turn, and the threads that help to send them.
pub(crate) struct Outbox {
    /// Each validator's address, by validator index. The driver updates these when the epoch changes.
    pub(crate) addresses: Arc<[SocketAddr]>,
    /// The ends of the greeting that is being handled. Its answer goes back between the same two.
    pub(crate) answering: Option<Ends>,
    /// By rank.
    piles: [OpenPile; RANKS],
    sender: Sender,
    threads: SendThreads,
    next_mark: Arc<()>,
}

impl Outbox {
    pub(crate) fn new(socket: Arc<Socket>, max_threads: usize) -> Self {
        Self {
            addresses: Arc::default(),
            answering: None,
            piles: Default::default(),
            sender: Sender::new(socket),
            threads: SendThreads::new(max_threads),
            next_mark: Arc::default(),
        }
    }

    /// Another for a shard's thread, which counts along with this one. Its one send thread starts only if the socket is full.
    pub(crate) fn sibling(&self) -> Self {
        Self { sender: self.sender.clone(), ..Self::new(self.sender.socket.clone(), 1) }
    }

    /// Sends from another socket from now on. Bulk datagrams that are waiting for a send thread are lost.
    pub(crate) fn move_to(&mut self, socket: Arc<Socket>) {
        self.threads.finish(&self.sender);
        self.sender.socket = socket;
    }

    /// Queues datagrams until the next [`Self::flush`], unless `to` is a guest that has been dropped.
    pub(crate) fn push(&mut self, protocol: &Layers, to: ValidatorIndex, datagrams: Datagrams) {
        if !to.is_guest() {
            self.push_for_member(to, datagrams);
        } else if let Some(guest) = protocol.out.guests().get(to) {
            let ends = Ends { peer: guest.address, own: guest.asked_at };
            self.piles[datagrams.rank()].push(Destination::Address(ends), datagrams);
        }
    }

    pub(crate) fn push_for_member(&mut self, to: ValidatorIndex, datagrams: Datagrams) {
        self.piles[datagrams.rank()].push(Destination::Member(to), datagrams);
    }

    pub(crate) fn push_greeting(&mut self, to: SocketAddr, greeting: Greeting) {
        let ends =
            self.answering.filter(|it| it.peer == to).unwrap_or(Ends { peer: to, own: None });
        let greeting = Datagrams::Raw(greeting.to_bytes().into());
        self.piles[URGENT].push(Destination::Address(ends), greeting);
    }

    /// Sets a mark after this turn's datagrams.
    pub(crate) fn mark(&self) -> SendMark {
        SendMark(Arc::downgrade(&self.next_mark))
    }

    /// Whether a shred of the first wave of `slot` has lately been dropped for want of room.
    pub(crate) fn has_dropped_wave(&self, slot: Slot) -> bool {
        self.sender.counters.dropped_waves().contains(&slot)
    }

    /// Sends the queued datagrams of each rank that takes no longer than `own_time`, and hands the others to
    /// the send threads. Returns whether any were handed over.
    pub(crate) fn flush(&mut self, own_time: Duration) -> bool {
        let mut has_handed_over = false;
        for (rank, open) in self.piles.iter_mut().enumerate() {
            let mut unsent = Unsent::all(&open.pile);
            if unsent.is_empty() {
                continue;
            }
            open.pile.addresses = self.addresses.clone();
            if open.pile.batches.iter().map(Batch::time_to_send).sum::<Duration>() <= own_time
                || self.threads.max_threads == 0
                || self.threads.backlog().bytes > MAX_BACKLOG_BYTES
            {
                self.sender.send(&open.pile, &mut unsent);
            }
            if unsent.is_empty() {
                open.clear();
            } else {
                let mut pile = open.take();
                pile._before_mark = Some(self.next_mark.clone());
                let pile = Arc::new(pile);
                self.threads.hand_over(&self.sender, rank, &pile, &mut unsent);
                // Nothing is dropped that the socket will take.
                self.sender.send(&pile, &mut unsent);
                self.sender.give_up(&pile, unsent);
                has_handed_over = true;
            }
        }
        if Arc::weak_count(&self.next_mark) > 0 {
            self.next_mark = Arc::default();
        }
        has_handed_over
    }

    /// The statistics for sending. Those for receiving are left at zero.
    pub(crate) fn stats(&self) -> NetworkStats {
        let Sender { socket, counters, .. } = &self.sender;
        NetworkStats {
            packets_sent: counters.packets.load(Relaxed),
            bytes_sent: counters.bytes.load(Relaxed),
            packets_sent_with_gso: counters.with_gso.load(Relaxed),
            gso_refusals: counters.gso_refusals.load(Relaxed),
            send_drops: counters.dropped.load(Relaxed),
            send_errors: counters.errors.load(Relaxed),
            gso: socket.has_gso(),
            send_threads: self.threads.running.0.len(),
            ..NetworkStats::default()
        }
    }
}
