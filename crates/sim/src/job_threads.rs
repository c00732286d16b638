//! A simulated node's worker threads. Each has a clock of its own, so a short job overtakes a long one.

use std::collections::VecDeque;

use kestrel_protocol::{Done, Workers};

use crate::rates::{self, Nanos};

pub(crate) struct JobThreads {
    /// When each thread is free.
    free_at: Vec<Nanos>,
    /// The results with their times, the earliest first.
    results: VecDeque<(Nanos, Done)>,
}

impl JobThreads {
    pub fn new(workers: Workers) -> Self {
        Self { free_at: vec![Nanos::MIN; workers.count], results: VecDeque::new() }
    }

    /// Has the first free thread spend `cost` on a job that is handed out `now`.
    pub fn push(&mut self, now: Nanos, cost: Nanos, done: Done) {
        let thread = self.free_at.iter_mut().min().expect("without a thread there are no jobs");
        *thread = (*thread).max(now + rates::WAKE_WORKER) + cost;
        let place = self.results.partition_point(|(at, _)| at <= thread);
        self.results.insert(place, (*thread, done));
    }

    pub fn next_deadline(&self) -> Option<Nanos> {
        self.results.front().map(|(at, _)| *at)
    }

    pub fn poll(&mut self, now: Nanos) -> Option<Done> {
        self.results.pop_front_if(|(at, _)| *at <= now).map(|(_, done)| done)
    }
}
