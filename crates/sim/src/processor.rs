//! The packet thread and the send threads of a simulated node, as clocks that work moves on.

use kestrel_adversary::Datagram;
use rustc_hash::FxHashSet;

use crate::rates::{self, Nanos};

pub(crate) struct Processor {
    /// When the packet thread is free.
    pub thread: Nanos,
    /// The share of its usual speed at which the packet thread runs.
    pub share: f64,
    /// When the send threads are free.
    senders: Nanos,
    /// How many of them can run beside the packet thread.
    send_threads: Nanos,
}

/// The datagrams that a node sends together. Those of one length for one peer are a batch.
#[derive(Default)]
pub(crate) struct Pile {
    /// Each with its receiver, and the cost of sending it.
    datagrams: Vec<(usize, Datagram, Nanos)>,
    batches: FxHashSet<(usize, usize)>,
}

impl Pile {
    pub fn push(&mut self, to: usize, datagram: Datagram) {
        let begins_batch = self.batches.insert((to, datagram.wire_len()));
        let cost = rates::SEND + if begins_batch { rates::SEND_BATCH } else { 0 };
        self.datagrams.push((to, datagram, cost));
    }
}

impl Processor {
    pub fn new(free_at: Nanos, cores: usize, share: f64) -> Self {
        let send_threads = (cores as Nanos - 1).min(rates::MOST_SEND_THREADS);
        Self { thread: free_at, share, senders: free_at, send_threads }
    }

    /// Keeps the packet thread busy with work that takes `cost` at its usual speed.
    pub fn work(&mut self, cost: Nanos) {
        self.thread += (cost as f64 / self.share) as Nanos;
    }

    /// Empties the pile, and calls `leave` with the time, the receiver and each datagram that is not dropped.
    pub fn send(&mut self, pile: &mut Pile, mut leave: impl FnMut(Nanos, usize, Datagram)) {
        let whole_cost: Nanos = pile.datagrams.iter().map(|(.., cost)| cost).sum();
        pile.batches.clear();
        for (to, datagram, cost) in pile.datagrams.drain(..) {
            self.work(rates::QUEUE);
            if whole_cost <= rates::OWN_SENDING || self.send_threads == 0 {
                self.work(cost);
                leave(self.thread, to, datagram);
            } else if self.senders < self.thread + rates::SEND_BACKLOG {
                self.senders = self.senders.max(self.thread) + cost / self.send_threads;
                leave(self.senders, to, datagram);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the packet thread is free after 1,600 datagrams for so many peers, and when the last leaves.
    fn sent(cores: usize, peers: usize) -> (Nanos, Nanos) {
        let (mut processor, mut pile, mut last) =
            (Processor::new(0, cores, 1.0), Pile::default(), 0);
        (0..1_600).for_each(|nth| pile.push(nth % peers, Datagram::Raw(vec![0; 100].into())));
        processor.send(&mut pile, |at, _, _| last = at);
        (processor.thread, last)
    }

    #[test]
    fn more_cores_only_send_faster() {
        assert!(sent(4, 1_600).1 < sent(2, 1_600).1 / 2);
        assert_eq!(sent(2, 1_600).0, sent(64, 1_600).0);
        assert_eq!(sent(9, 1_600), sent(64, 1_600));
    }

    #[test]
    fn datagrams_for_one_peer_are_cheaper() {
        assert!(sent(1, 100).1 < sent(1, 1_600).1 / 2);
    }
}
