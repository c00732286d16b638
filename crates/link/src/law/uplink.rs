//! What really leaves on the way out, and how long the queue is there.
//!
//! What a node hands to its socket says little of its link, since a leader's burst can be many times what that carries. But
//! a receipt tells when the peer had a certain datagram, and the node knows how much it had sent by then, to anyone. So two
//! receipts of one peer show how many bytes have left between them. Every figure is a median over the peers.

use std::collections::VecDeque;
use std::time::Duration;

use super::LONGEST_WINDOW;
use super::control::GRANT_LIFETIME;
use super::flows::{LONGEST_SILENCE, MEMORY};
use crate::rate_limiter::Rate;
use crate::time::{Time, ms};
use crate::wire::datagram::Head;

/// The log has an entry for each such time in which anything was sent, and keeps this many.
const LOG: (Duration, usize) = (ms(1), 2048);
/// The log and the peers' clocks time nothing that takes fewer seconds.
const SHORTEST_MEASURE: f64 = 0.005;
/// Jitter may have brought two datagrams closer by so many seconds.
const COMPRESSION: f64 = 0.01;
/// Each period keeps this part of a peak, which then outlasts a slot.
const PEAK_MEMORY: f64 = 0.9;
/// A longer queue than this is taken to drop the rest.
const LONGEST_BACKLOG: Duration = ms(1000);

/// A time, and how many bytes the node had sent by then.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mark {
    at: Time,
    total: u64,
}

/// Bytes, and the seconds that they took to leave.
#[derive(Clone, Copy, Default)]
struct Passage {
    bytes: f64,
    seconds: f64,
}

impl Passage {
    fn add(&mut self, bytes: f64, seconds: f64) {
        (self.bytes, self.seconds) = (self.bytes + bytes, self.seconds + seconds);
    }

    /// Ends a period, and returns the seconds that a byte has taken, or 0 if that is unknown.
    fn take_time_per_byte(&mut self) -> f64 {
        let Self { bytes, seconds } = *self;
        *self = Self { bytes: bytes * MEMORY, seconds: seconds * MEMORY };
        if seconds < SHORTEST_MEASURE { 0.0 } else { seconds / bytes.max(1.0) }
    }
}

/// What the receipts of one peer show.
#[derive(Default)]
pub(super) struct Witness {
    /// The latest datagram that it has had, and the seconds for which that was queued.
    latest: Option<(Mark, f64)>,
    /// What has lately arrived, and the part of that which found a queue.
    all: Passage,
    queued: Passage,
    /// The most bytes a second that have lately arrived between two receipts.
    peak: f64,
}

/// The same at the end of a period.
#[derive(Clone, Copy)]
pub(super) struct Testimony {
    /// The seconds that a byte has taken: at all times, while there was a queue, and at best. Each is 0 if it is unknown.
    times_per_byte: [f64; 3],
    latest: Option<(Mark, f64)>,
}

impl Witness {
    /// Notes that the datagram at `mark` has come, after it was `queued` for so many seconds, with this `share` of those since
    /// the last.
    pub(super) fn note(&mut self, mark: Mark, queued: f64, share: f64) {
        let Some((earlier, was_queued)) = self.latest.replace((mark, queued)) else { return };
        let between = (mark.at - earlier.at).as_secs_f64();
        let bytes = share * mark.total.saturating_sub(earlier.total) as f64;
        let seconds = between + queued - was_queued;
        self.all.add(bytes, seconds);
        self.peak = self.peak.max(bytes / (seconds.max(0.0) + COMPRESSION));
        // The link cannot have been idle if this one was sent before the last had left.
        if between < was_queued {
            self.queued.add(bytes, seconds);
        }
    }

    pub(super) fn end_period(&mut self) -> Testimony {
        let at_best = if self.peak < 1.0 { 0.0 } else { 1.0 / self.peak };
        self.peak *= PEAK_MEMORY;
        let [all, queued] = [&mut self.all, &mut self.queued].map(Passage::take_time_per_byte);
        Testimony { times_per_byte: [all, queued, at_best], latest: self.latest }
    }
}

/// This node's way out.
#[derive(Default)]
pub(super) struct Uplink {
    log: VecDeque<Mark>,
    /// The rate at which a queue there has drained, and until when that is remembered.
    measured: Option<(Rate, Time)>,
    /// What stands in for that meanwhile, and the most that has lately left.
    pub presumed: Option<Rate>,
    peak: Rate,
    /// The rate that is known to have arrived, as of each of the latest periods.
    arrived: VecDeque<Rate>,
    just_arrived: Option<Rate>,
    /// When all that has been sent will have left, and when receipts last corrected that.
    empty_at: Time,
    read_at: Time,
}

impl Uplink {
    /// What it carries, if a queue has shown that or it is presumed. It is never less than has lately left.
    pub(super) fn rate(&self, now: Time) -> Option<Rate> {
        let measured = self.measured.filter(|it| now < it.1).map(|it| it.0);
        measured.or(self.presumed.map(|it| it.max(self.peak)))
    }

    /// For how long a datagram that was sent now would be queued.
    pub(super) fn backlog(&self, now: Time) -> Duration {
        if now < self.read_at + LONGEST_SILENCE { self.empty_at - now } else { Duration::ZERO }
    }

    /// The most that has arrived in the latest periods, if receipts have shown any.
    pub(super) fn most_arrived(&self, now: Time) -> Option<Rate> {
        let most = self.arrived.iter().copied().max();
        most.filter(|it| it.0 > 0 && now < self.read_at + LONGEST_SILENCE)
    }

    /// What has arrived as of the latest period, without the peaks, which may be too high.
    pub(super) fn just_arrived(&self) -> Option<Rate> {
        self.just_arrived
    }

    /// Notes so many `bytes`, with which those sent come to this `total`.
    #[inline]
    pub(super) fn note_sent(&mut self, now: Time, bytes: usize, total: u64) {
        match self.log.back_mut() {
            Some(last) if now < last.at + LOG.0 => last.total = total,
            _ => {
                if self.log.len() == LOG.1 {
                    self.log.pop_front();
                }
                self.log.push_back(Mark { at: now, total });
            }
        }
        if let Some(rate) = self.rate(now) {
            let empty_at = self.empty_at.max(now) + rate.time_for(bytes);
            self.empty_at = empty_at.min(now + LONGEST_BACKLOG);
        }
    }

    /// Finds the datagram whose time a receipt has `echo`ed.
    pub(super) fn find(&self, now: Time, echo: u32) -> Option<Mark> {
        let at = now - Duration::from_micros(Head::time_of(now).wrapping_sub(echo).into());
        let entry = self.log.partition_point(|it| it.at <= at).checked_sub(1)?;
        Some(Mark { at, total: self.log[entry].total })
    }

    /// Ends a period in which receipts came. `median` gives that of any figure, and the paths themselves lose `path_loss`.
    pub(super) fn read(
        &mut self,
        now: Time,
        path_loss: f64,
        median: impl Fn(&dyn Fn(&Testimony) -> f64) -> f64,
    ) {
        let [all, queued, peak] = [0, 1, 2].map(|nth| {
            let time = median(&|it| it.times_per_byte[nth]);
            (time > 0.0).then(|| Rate((8.0 / time) as u64))
        });
        self.arrived.push_front(all.max(queued).max(peak).unwrap_or_default());
        self.just_arrived = all.max(queued);
        self.arrived.truncate(LONGEST_WINDOW);
        let left = |arrived: Rate| arrived.times(1.0 / (1.0 - path_loss));
        self.peak = peak.map(left).unwrap_or_default();
        let measured = queued.map(|it| (left(it), now + GRANT_LIFETIME)).or(self.measured);
        self.measured = measured.map(|(rate, until)| (rate.max(self.peak), until));

        let total = self.log.back().map_or(0, |it| it.total);
        let backlog = self.rate(now).map_or(0.0, |rate| {
            median(&|it| {
                let Some((mark, queued)) = it.latest else { return 0.0 };
                let since_it_left = ((now - mark.at).as_secs_f64() - queued).max(0.0);
                let behind_it = 8.0 * total.saturating_sub(mark.total) as f64;
                (behind_it / rate.0.max(1) as f64 - since_it_left).max(0.0)
            })
        });
        let backlog = Duration::from_secs_f64(backlog.min(LONGEST_BACKLOG.as_secs_f64()));
        (self.empty_at, self.read_at) = (now + backlog, now);
    }
}
