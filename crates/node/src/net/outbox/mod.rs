//! Sending: collects one turn's datagrams, and joins those for the same peer into GSO batches.
//!
//! Each thread sends its own as long as that is quick. If there are too many, or the socket is full, they join the
//! [`backlog`], which idle shards work off. Every datagram is either sent or counted as lost. Votes and urgent messages go
//! first, and each peer's other datagrams of a class keep their order.

mod backlog;
mod pile;
mod sender;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use kestrel_protocol::{Greeting, ValidatorIndex};

use self::backlog::Backlog;
pub(crate) use self::backlog::TIME_PER_THREAD;
pub(crate) use self::pile::Datagrams;
use self::pile::{Batch, OpenPile};
use self::sender::{Sender, Unsent};
use crate::layers::Layers;
use crate::net::message::Ends;
use crate::net::socket::Socket;
use crate::stats::NetworkStats;
use crate::waker::Waker;

/// A thread that leaves more bytes than this waiting sends what the socket will take, before it does anything else.
/// Otherwise threads that are short of processor time would leave whole blocks waiting in memory. Only a full socket
/// lets much more wait: the link is then slower than it is declared to be.
const MAX_BACKLOG_BYTES: usize = 4 << 20;

/// How long a thread works at the backlog before it looks at its socket again.
const TIME_PER_TURN: Duration = Duration::from_millis(1);

/// How long a node goes on sending after it has been stopped. Only a link that is slower than declared needs more.
const TIME_TO_STOP: Duration = Duration::from_secs(2);

/// Where a datagram goes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Destination {
    Member(ValidatorIndex),
    /// A guest, or a node that is being greeted.
    Address(Ends),
}

/// The datagrams of one thread's current turn, and its way to the node's backlog.
///
/// Dropping the node's last one sends what waits, since callers may have been told that it has left.
pub(crate) struct Outbox {
    /// Each validator's address, by validator index. The driver updates these when the epoch changes.
    pub(crate) addresses: Arc<[SocketAddr]>,
    /// The ends of the greeting that is being handled. Its answer goes back between the same two.
    pub(crate) answering: Option<Ends>,
    express: OpenPile,
    ordinary: OpenPile,
    sender: Sender,
    backlog: Arc<Backlog>,
}

impl Outbox {
    pub(crate) fn new(socket: Arc<Socket>) -> Self {
        Self::with(Sender::new(socket), Arc::default())
    }

    /// Another for a shard's thread, which shares this one's backlog and counts along with it.
    pub(crate) fn sibling(&self) -> Self {
        Self::with(self.sender.clone(), self.backlog.clone())
    }

    fn with(sender: Sender, backlog: Arc<Backlog>) -> Self {
        let (addresses, answering, express, ordinary) = Default::default();
        Self { addresses, answering, express, ordinary, sender, backlog }
    }

    /// Says which threads [help](Self::help) when they are woken.
    pub(crate) fn set_helpers(&self, helpers: Vec<Arc<Waker>>) {
        self.backlog.set_helpers(helpers);
    }

    pub(crate) fn has_idle_helper(&self) -> bool {
        self.backlog.has_idle_helper()
    }

    /// Sends from another socket from now on.
    pub(crate) fn move_to(&mut self, socket: Arc<Socket>) {
        self.sender.socket = socket;
    }

    /// Queues datagrams until the next [`Self::flush`], unless `to` is a guest that has been dropped.
    pub(crate) fn push(&mut self, protocol: &Layers, to: ValidatorIndex, datagrams: Datagrams) {
        if !to.is_guest() {
            self.push_for_member(to, datagrams);
        } else if let Some(guest) = protocol.out.guests().get(to) {
            let ends = Ends { peer: guest.address, own: guest.asked_at };
            self.push_for(Destination::Address(ends), datagrams);
        }
    }

    pub(crate) fn push_for_member(&mut self, to: ValidatorIndex, datagrams: Datagrams) {
        self.push_for(Destination::Member(to), datagrams);
    }

    pub(crate) fn push_greeting(&mut self, to: SocketAddr, greeting: Greeting) {
        let ends =
            self.answering.filter(|it| it.peer == to).unwrap_or(Ends { peer: to, own: None });
        self.push_for(Destination::Address(ends), Datagrams::Raw(greeting.to_bytes().into()));
    }

    fn push_for(&mut self, to: Destination, datagrams: Datagrams) {
        let pile = if datagrams.is_express() { &mut self.express } else { &mut self.ordinary };
        pile.push(to, datagrams);
    }

    /// Sends the express datagrams. It sends the others too if that takes no longer than `own_time` and none wait that
    /// they could overtake. What is left joins the backlog.
    pub(crate) fn flush(&mut self, own_time: impl FnOnce(&Self) -> Duration) {
        let time: Duration = self.ordinary.pile.batches.iter().map(Batch::time_to_send).sum();
        let is_quick = time.is_zero() || (self.backlog.bytes() == 0 && time <= own_time(self));
        let mut has_queued = false;
        for (open, is_sent_here) in [(&mut self.express, true), (&mut self.ordinary, is_quick)] {
            let mut unsent = Unsent::all(&open.pile);
            if unsent.is_empty() {
                continue;
            }
            open.pile.addresses = self.addresses.clone();
            if is_sent_here {
                self.sender.send(&open.pile, &mut unsent);
            }
            if unsent.is_empty() {
                open.clear();
            } else {
                self.backlog.push(&self.sender, open.take(), unsent);
                has_queued = true;
            }
        }
        if has_queued {
            while self.backlog.bytes() > MAX_BACKLOG_BYTES
                && self.backlog.send_next(&mut self.sender)
            {}
            self.backlog.call_helper();
        }
    }

    /// Sends some of the backlog.
    pub(crate) fn help(&mut self) {
        if self.backlog.bytes() > 0 {
            let until = Instant::now() + TIME_PER_TURN;
            while self.backlog.send_next(&mut self.sender) && Instant::now() < until {}
        }
    }

    /// How soon [`Self::help`] has something to do.
    pub(crate) fn help_in(&self) -> Duration {
        self.backlog.due_in()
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
            ..NetworkStats::default()
        }
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        if Arc::strong_count(&self.backlog) == 1 {
            let until = Instant::now() + TIME_TO_STOP;
            while self.backlog.bytes() > 0 && Instant::now() < until {
                std::thread::sleep(self.help_in().min(TIME_PER_TURN));
                self.help();
            }
            self.backlog.give_up(&self.sender);
        }
    }
}
