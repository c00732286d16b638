//! Costly work that the broadcast hands to other threads, and hears of later.
//!
//! A [`Job`] owns all that it needs, and its result depends on nothing else. So a driver may run jobs on any
//! thread, and return their results in any order. Every job must be returned. [`Jobs`] hands work out only while
//! there is much of it, since waking another thread costs time too.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::io::compute::Compute;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{EncodedSet, SetBytes};

use crate::leader::pieces::Ticket;

/// Work is handed out while it comes more often than this. A set makes two pieces, so that is a stream of
/// 130 MB/s, at which they take about an eighth of one thread.
const BUSY_SPACING: Duration = Duration::from_micros(500);

/// A burst must be this far ahead of that pace to count, which two blocks of 8 MB are not.
const BUSY_AFTER: Duration = ms(128);

/// A stream of 1 GB/s keeps about one and a half workers busy.
const MOST_WORKERS: usize = 4;

/// The most jobs that are out for each worker. Further work is done at once, which slows its source.
const JOBS_PER_WORKER: usize = 32;

/// A piece of work for any thread.
pub struct Job(Work);

/// The result of a [`Job`].
pub struct Done(pub(crate) Product);

pub(crate) enum Work {
    OfShard(kestrel_plane::Job),
    Code(Ticket, SetBytes),
}

pub(crate) enum Product {
    ForShard(kestrel_plane::Done),
    Coded(Ticket, Box<EncodedSet>),
}

impl Job {
    /// Does the work.
    pub fn run(self, compute: &dyn Compute) -> Done {
        Done(match self.0 {
            Work::OfShard(job) => Product::ForShard(job.run(compute)),
            Work::Code(ticket, bytes) => Product::Coded(ticket, bytes.encode().into()),
        })
    }
}

/// The threads that a driver has for jobs. By default it has none, and is given no job.
#[derive(Clone, Copy, Debug, Default)]
pub struct Workers {
    /// How many there are.
    pub count: usize,
    /// Whether they get work at any load. That wastes wake-ups, so it is for a driver that has fallen behind, and for
    /// tests of the orders in which results can come. See journal/jobs.md.
    pub at_any_load: bool,
}

impl Workers {
    /// The workers for a machine of so many cores. The rest are for the protocol, the network and the disk.
    pub fn for_cores(cores: usize) -> Self {
        Self { count: (cores / 2).min(MOST_WORKERS), at_any_load: false }
    }
}

/// Decides which work is handed out, and queues it for the driver.
#[derive(Default)]
pub(crate) struct Jobs {
    pub(crate) workers: Workers,
    load: RateLimiter,
    queued: VecDeque<Job>,
    /// How many have been queued, and have not come back.
    out: usize,
}

impl Jobs {
    /// Counts one piece of work, and says whether to [`push`](Self::push) it. Otherwise the caller does it at once.
    pub(crate) fn hands_out(&mut self, now: Time) -> bool {
        self.load.admit(now, BUSY_SPACING, 2 * BUSY_AFTER);
        let is_busy = self.workers.at_any_load || self.load.backlog(now) > BUSY_AFTER;
        is_busy && self.out < self.workers.count.saturating_mul(JOBS_PER_WORKER)
    }

    pub(crate) fn push(&mut self, work: Work) {
        self.out += 1;
        self.queued.push_back(Job(work));
    }

    pub(crate) fn poll(&mut self) -> Option<Job> {
        self.queued.pop_front()
    }

    pub(crate) fn are_all_back(&self) -> bool {
        self.out == 0
    }

    pub(crate) fn note_done(&mut self) {
        self.out -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many pieces of work are handed out of `blocks` blocks of 8 MB, which each arrive in one instant.
    fn handed_out(jobs: &mut Jobs, now: &mut Time, blocks: usize, apart: Duration) -> usize {
        let block = |_| {
            *now = *now + apart;
            (0..2 * 62).filter(|_| jobs.hands_out(*now)).count()
        };
        (0..blocks).map(block).sum()
    }

    #[test]
    fn work_is_handed_out_only_while_the_stream_is_fast() {
        let (mut jobs, mut now) = (Jobs::default(), Time(0));
        jobs.workers.count = 4;
        assert_eq!(handed_out(&mut jobs, &mut now, 100, ms(400)), 0);
        assert_eq!(handed_out(&mut jobs, &mut now, 100, ms(80)), 0);
        handed_out(&mut jobs, &mut now, 100, ms(8));
        assert_eq!(handed_out(&mut jobs, &mut now, 100, ms(8)), 100 * 2 * 62);
        assert_eq!(handed_out(&mut jobs, &mut now, 100, ms(400)), 0);
        jobs.workers.count = 0;
        assert_eq!(handed_out(&mut jobs, &mut now, 100, ms(8)), 0);
    }
}
