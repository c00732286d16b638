//! The threads of a simulated node, as clocks that work moves on.
//!
//! Like a real node, it has one packet thread however many cores it has. Only sending is shared out.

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

impl Processor {
    pub fn new(free_at: Nanos, cores: usize, share: f64) -> Self {
        let send_threads = (cores as Nanos - 1).min(rates::MOST_SEND_THREADS);
        Self { thread: free_at, share, senders: free_at, send_threads }
    }

    /// Keeps the packet thread busy with work that takes `cost` at its usual speed.
    pub fn work(&mut self, cost: Nanos) {
        self.thread += (cost as f64 / self.share) as Nanos;
    }

    /// Charges for one packet among those of so many `batches`, which are sent together. Returns when it
    /// leaves, or `None` if it is dropped.
    pub fn send(&mut self, begins_batch: bool, batches: usize) -> Option<Nanos> {
        self.work(rates::SEAL);
        let cost = rates::SEND + if begins_batch { rates::SEND_BATCH } else { 0 };
        if batches <= rates::INLINE_BATCHES || self.send_threads == 0 {
            self.work(cost);
            return Some(self.thread);
        }
        (self.senders < self.thread + rates::SEND_BACKLOG).then(|| {
            self.senders = self.senders.max(self.thread) + cost / self.send_threads;
            self.senders
        })
    }
}

// A packet then never arrives in the step that sent it, however near its receiver is.
const _: () = assert!(rates::SEAL + rates::SEND_BATCH / rates::MOST_SEND_THREADS >= rates::MICRO);

#[cfg(test)]
mod tests {
    use super::*;

    /// When the packet thread is free after 1,600 packets in so many batches, and when the last leaves.
    fn sent(cores: usize, batches: usize) -> (Nanos, Nanos) {
        let mut processor = Processor::new(0, cores, 1.0);
        let left = (0..1_600).filter_map(|packet| processor.send(packet < batches, batches)).max();
        (processor.thread, left.unwrap())
    }

    #[test]
    fn more_cores_only_send_faster_and_packets_for_one_peer_are_cheaper() {
        assert!(sent(4, 1_600).1 < sent(2, 1_600).1 / 2);
        assert_eq!(sent(2, 1_600).0, sent(64, 1_600).0);
        assert_eq!(sent(9, 1_600), sent(64, 1_600));
        assert!(sent(1, 100).1 < sent(1, 1_600).1 / 2);
    }
}
