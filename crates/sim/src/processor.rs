//! The packet thread of a simulated node and those that read and send for it, as clocks that work moves on.
//!
//! A real node has shards in place of those helpers (bug 759). See `journal/simulated-costs.md`.

use kestrel_adversary::Traffic;
use kestrel_protocol::Train;
use kestrel_shred::PAYLOAD_BYTES;
use rustc_hash::FxHashSet;

use crate::rates::{self, Nanos};

pub(crate) struct Processor {
    /// When the packet thread is free.
    pub thread: Nanos,
    /// The share of its usual speed at which the packet thread runs.
    pub share: f64,
    /// When the send threads are free.
    senders: Nanos,
    /// The cores beside the packet thread's.
    other_cores: Nanos,
    /// When the latest datagrams would have come at [`rates::HEAVY_SPACING`].
    spaced_until: Nanos,
    /// Whether the load is so heavy that the packet thread leaves reading and sending to others.
    pub is_helped: bool,
}

/// The datagrams that a node sends together.
#[derive(Default)]
pub(crate) struct Pile {
    /// Each with its receiver, and the cost of sending it.
    datagrams: Vec<(usize, Traffic, Nanos)>,
    batches: FxHashSet<(usize, usize)>,
}

impl Pile {
    /// Those of one length for one peer are a batch.
    pub fn push(&mut self, to: usize, datagram: Traffic) {
        let begins_batch = self.batches.insert((to, datagram.wire_len()));
        self.push_in_batch(to, datagram, begins_batch);
    }

    /// A train is a batch.
    pub fn push_train(&mut self, to: usize, train: Train) {
        for (nth, datagram) in train.enumerate() {
            self.push_in_batch(to, Traffic::Datagram(datagram), nth == 0);
        }
    }

    fn push_in_batch(&mut self, to: usize, datagram: Traffic, begins_batch: bool) {
        // A jumbo datagram is taken to cost what its shreds would singly.
        let shreds = (datagram.wire_len() / PAYLOAD_BYTES).max(1) as Nanos;
        let cost = rates::SEND * shreds + if begins_batch { rates::SEND_BATCH } else { 0 };
        self.datagrams.push((to, datagram, cost));
    }
}

impl Processor {
    pub fn new(free_at: Nanos, cores: usize, share: f64) -> Self {
        let other_cores = cores as Nanos - 1;
        Self {
            thread: free_at,
            share,
            senders: free_at,
            other_cores,
            spaced_until: free_at,
            is_helped: false,
        }
    }

    /// Keeps the packet thread busy with work that takes `cost` at its usual speed.
    pub fn work(&mut self, cost: Nanos) {
        self.thread += (cost as f64 / self.share) as Nanos;
    }

    /// Charges for one datagram from the socket.
    pub fn receive(&mut self) {
        let lead = (self.spaced_until - self.thread).clamp(0, rates::LONGEST_LEAD);
        let is_heavy = lead >= rates::HEAVY_LEAD || (self.is_helped && lead > 0);
        self.is_helped = is_heavy && self.other_cores > 0;
        self.spaced_until = self.thread + lead + rates::HEAVY_SPACING;
        self.work(rates::HANDLE + if self.is_helped { 0 } else { rates::READ });
    }

    /// Empties the pile, and calls `leave` with the time, the receiver and each datagram that is not dropped.
    pub fn send(&mut self, pile: &mut Pile, mut leave: impl FnMut(Nanos, usize, Traffic)) {
        let whole_cost: Nanos = pile.datagrams.iter().map(|(.., cost)| cost).sum();
        let send_threads = self.other_cores.min(rates::MOST_SEND_THREADS);
        let own_time = if self.is_helped { rates::HAND_OVER } else { rates::OWN_SENDING };
        pile.batches.clear();
        for (to, datagram, cost) in pile.datagrams.drain(..) {
            self.work(rates::QUEUE);
            if whole_cost <= own_time || send_threads == 0 {
                self.work(cost);
                leave(self.thread, to, datagram);
            } else if self.senders < self.thread + rates::SEND_BACKLOG {
                self.senders = self.senders.max(self.thread) + cost / send_threads;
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
        (0..1_600).for_each(|nth| pile.push(nth % peers, Traffic::Raw(vec![0; 100].into())));
        processor.send(&mut pile, |at, _, _| last = at);
        (processor.thread, last)
    }

    #[test]
    fn more_cores_send_faster_up_to_a_limit() {
        assert!(sent(4, 1_600).1 < sent(2, 1_600).1 / 2);
        assert_eq!(sent(2, 1_600).0, sent(64, 1_600).0);
        assert_eq!(sent(9, 1_600), sent(64, 1_600));
    }

    #[test]
    fn only_a_heavy_load_is_read_on_another_core() {
        let busy_for = |cores, datagrams| {
            let mut processor = Processor::new(0, cores, 1.0);
            (0..datagrams).for_each(|_| processor.receive());
            processor.thread
        };
        assert_eq!(busy_for(4, 1_000), busy_for(1, 1_000));
        assert!(busy_for(4, 20_000) < busy_for(1, 20_000) * 2 / 3);
    }

    #[test]
    fn datagrams_for_one_peer_are_cheaper() {
        assert!(sent(1, 100).1 < sent(1, 1_600).1 / 2);
    }
}
