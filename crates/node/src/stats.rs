//! A running node's statistics, from which an operator can tell why a block was late.

use std::ops::Range;
use std::time::Duration;

use kestrel_protocol::{Counters, Event, FirstWaveSummary, Time};
use kestrel_shred::Slot;
use kestrel_store::{ArchiveCounts, WrongArchive};

/// A snapshot of a node's statistics. Every count starts at zero when the node starts.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Stats {
    /// The protocol's counters, which record what happened to each packet, set and block.
    pub protocol: Counters,
    /// What has become of blocks and slots.
    pub outcomes: OutcomeStats,
    /// The rate and zones of the latest first wave that the node sent or received.
    pub first_wave: Option<FirstWaveSummary>,
    /// Statistics about the socket.
    pub network: NetworkStats,
    /// Statistics about the store.
    pub disk: DiskStats,
    /// How much room the history takes, and what has moved to the archive.
    pub history: HistoryStats,
    /// How many shards handle the node's shreds.
    pub shards: usize,
    /// How often the wall clock has jumped.
    pub clock_steps: u64,
    /// The subscriptions and byte streams that are open.
    pub subscribers: usize,
    /// The subscriptions and byte streams that were cut off for falling behind.
    pub subscribers_cut_off: u64,
    /// The votes that were dropped because their reader was slow, or their topic had none.
    pub votes_unread: u64,
    /// The votes of each topic.
    pub votes: crate::VoteStats,
    /// The time from the start or opening of a block's slot until the block was complete.
    pub completion_delay: Histogram,
    /// How long each turn of the packet thread took. Arriving packets wait during a turn.
    pub turn_time: Histogram,
}

impl Stats {
    pub(crate) fn time_completion(&mut self, now: Time, slot: Range<Time>) {
        self.completion_delay.record(now - slot.start);
        self.outcomes.late += u64::from(now - slot.end > Duration::from_secs(1));
    }
}

/// How many blocks and slots had each outcome, counted from the node's events.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct OutcomeStats {
    /// Blocks completed.
    pub complete: u64,
    /// Completed blocks that needed repair.
    pub repaired: u64,
    /// Completed blocks that needed a later wave.
    pub later_wave: u64,
    /// Blocks completed over 1 s after the end of their slot.
    pub late: u64,
    /// Slots reported missing, skipped ones too.
    pub missing: u64,
    /// Slots with a badly coded version.
    pub invalid: u64,
    /// Slots whose leader signed two versions.
    pub equivocations: u64,
    /// Slots whose signed headers the disk did not take.
    pub unsaved_evidence: u64,
    /// Own blocks that were never finished.
    pub failed_publishes: u64,
}

impl OutcomeStats {
    pub(crate) fn count(&mut self, event: &Event) {
        match event {
            Event::Complete { repaired, later_wave, .. } => {
                self.complete += 1;
                self.repaired += u64::from(*repaired);
                self.later_wave += u64::from(*later_wave);
            }
            Event::Missing(_) => self.missing += 1,
            Event::Invalid(_) => self.invalid += 1,
            Event::EvidenceUnsaved(_) => self.unsaved_evidence += 1,
            Event::Equivocation(_) => self.equivocations += 1,
            Event::PublishFailed(..) => self.failed_publishes += 1,
            _ => {}
        }
    }
}

/// Statistics about the socket.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct NetworkStats {
    /// The datagrams received, including junk.
    pub packets_received: u64,
    /// The UDP payload bytes received.
    pub bytes_received: u64,
    /// Datagrams sent.
    pub packets_sent: u64,
    /// The UDP payload bytes sent.
    pub bytes_sent: u64,
    /// The datagrams that were sent in a GSO batch with others for the same peer.
    pub packets_sent_with_gso: u64,
    /// The GSO batches that the kernel refused and then took one datagram at a time, as it does when
    /// a route's MTU is too small.
    pub gso_refusals: u64,
    /// The datagrams that the kernel dropped because the receive buffer was full. With GRO this is
    /// an estimate, since the kernel counts only batches. Only Linux reports this.
    pub socket_drops: u64,
    /// Datagrams that the kernel dropped although the receive buffer had room, as it does for a wrong checksum.
    pub socket_discards: u64,
    /// Datagrams not sent, since the send queue or the send buffer stayed full.
    pub send_drops: u64,
    /// Datagrams that the kernel refused, as when there is no route or a firewall forbids it.
    pub send_errors: u64,
    /// The size of the receive buffer that the system granted.
    pub receive_buffer_bytes: usize,
    /// Whether segmentation offload (GSO) is in use.
    pub gso: bool,
    /// Whether receive offload (GRO) is in use.
    pub gro: bool,
    /// Whether over 50,000 junk datagrams a second arrive.
    pub flooded: bool,
    /// Whether, within the last minute, the link has seemed to carry under half of what the node
    /// declares, or of what peers assume if it declares nothing.
    pub slow_link: bool,
}

/// Statistics about the store.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct DiskStats {
    /// How long each batch of writes took that needed no sync.
    pub write_time: Histogram,
    /// How long each batch of writes took that ended in a sync.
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

/// How much room the history takes, and what has moved to the archive.
#[derive(Clone, Copy, Debug, Default)]
#[non_exhaustive]
pub struct HistoryStats {
    /// The space that is left on the data folder's disk.
    pub disk_free_bytes: u64,
    /// Whether less than a tenth of that disk is free, or it will be full within three days at the
    /// rate of the last hour. That goes for its inodes as for its bytes.
    pub disk_filling: bool,
    /// The limit on the local blocks; `None` if the node has no archive.
    pub limit_bytes: Option<u64>,
    /// The size of the local block files. It is measured only if there is a limit.
    pub local_bytes: u64,
    /// Every rooted block before this slot has moved to the archive.
    pub archived_before: Slot,
    /// Whether the last attempt to reach the archive, or to move blocks to it, failed.
    pub archive_fault: bool,
    /// Why the node refuses its archive, if it is not the one that holds this node's chain.
    pub wrong_archive: Option<WrongArchive>,
    /// What has been done with the archive.
    pub archive: ArchiveCounts,
}

impl HistoryStats {
    /// Whether the local blocks take more room than their limit allows.
    pub fn is_over_limit(&self) -> bool {
        self.limit_bytes.is_some_and(|limit| self.local_bytes > limit)
    }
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

    /// The number of durations recorded.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The sum of the durations recorded.
    pub fn sum(&self) -> Duration {
        self.sum
    }

    /// Each bucket's upper bound and its count, which is not cumulative. The last bound is
    /// [`Duration::MAX`].
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        let bounds = (0..self.counts.len() - 1).map(|i| Self::FIRST_BOUND * (1 << i));
        bounds.chain([Duration::MAX]).zip(self.counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_timed_from_its_slots_start_and_is_late_a_second_after_its_end() {
        let (mut stats, ms) = (Stats::default(), |ms: u64| Time(ms * 1_000_000));
        stats.time_completion(ms(1030), ms(1000)..ms(1400));
        assert_eq!(stats.completion_delay.sum(), Duration::from_millis(30));
        stats.time_completion(ms(2400), ms(1000)..ms(1400));
        assert_eq!(stats.outcomes.late, 0);
        stats.time_completion(ms(2401), ms(1000)..ms(1400));
        assert_eq!(stats.outcomes.late, 1);
    }
}
