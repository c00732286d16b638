//! Figures about a running node, from which to tell why a block was late.

use std::time::Duration;

use kestrel_protocol::Counters;

/// A snapshot of a node's figures. Counts run from its start.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Stats {
    /// What became of each packet, set and block.
    pub protocol: Counters,
    /// The socket.
    pub network: NetworkStats,
    /// The store.
    pub disk: DiskStats,
    /// How often the wall clock has jumped.
    pub clock_steps: u64,
    /// The subscriptions and byte streams that are open.
    pub subscribers: usize,
    /// Those that were cut off for being slow.
    pub subscribers_cut_off: u64,
    /// From the end of a block's slot until it was complete; zero if it was complete before.
    pub completion_delay: Histogram,
    /// How long each turn of the packet thread took. Packets wait for as long.
    pub turn_time: Histogram,
}

/// Figures about the socket.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct NetworkStats {
    /// Datagrams received, whatever they held.
    pub packets_received: u64,
    /// Their UDP payload bytes.
    pub bytes_received: u64,
    /// Datagrams sent.
    pub packets_sent: u64,
    /// Their UDP payload bytes.
    pub bytes_sent: u64,
    /// Those that shared a trip through the kernel with others for the same peer.
    pub packets_sent_with_gso: u64,
    /// Arrivals that the kernel dropped, since the receive buffer was full. Linux only.
    pub socket_drops: u64,
    /// Datagrams not sent, since the send queue or the send buffer stayed full.
    pub send_drops: u64,
    /// Datagrams that the kernel refused, as when there is no route or a firewall forbids it.
    pub send_errors: u64,
    /// The size of the receive buffer that the system granted.
    pub receive_buffer_bytes: usize,
    /// Whether the kernel's send offload is in use.
    pub gso: bool,
    /// Whether its receive offload is.
    pub gro: bool,
    /// The threads that have been started to help with sending.
    pub send_threads: usize,
    /// Whether a flood of junk is being sifted out.
    pub flooded: bool,
}

/// Figures about the store.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct DiskStats {
    /// How long the writes took that need no sync.
    pub write_time: Histogram,
    /// How long the durable writes took.
    pub sync_time: Histogram,
    /// The writes that failed.
    pub failed_writes: u64,
    /// The writes that are waiting for the disk now.
    pub queued_writes: usize,
    /// How often a held block was found damaged.
    pub damaged_blocks: u64,
    /// The block bytes that the scrub has checked.
    pub scrubbed_bytes: u64,
}

/// Durations, counted in buckets that double from 125 µs to about 8 s.
#[derive(Clone, Debug, Default)]
pub struct Histogram {
    counts: [u64; 18],
    sum: Duration,
}

impl Histogram {
    const FIRST_BOUND: Duration = Duration::from_micros(125);

    pub(crate) fn record(&mut self, duration: Duration) {
        let bucket = self.buckets().take_while(|&(bound, _)| bound < duration).count();
        self.counts[bucket] += 1;
        self.sum = self.sum.saturating_add(duration);
    }

    /// How many durations there were.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Their total.
    pub fn sum(&self) -> Duration {
        self.sum
    }

    /// Each bucket's upper bound, and its own count. The last bound is [`Duration::MAX`].
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        let bounds = (0..self.counts.len() - 1).map(|i| Self::FIRST_BOUND * (1 << i));
        bounds.chain([Duration::MAX]).zip(self.counts)
    }
}
