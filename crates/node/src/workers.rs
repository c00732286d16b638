//! The threads that run the protocol's [jobs](Job). They start one by one as jobs queue up, and end when none has
//! come for a while. The protocol bounds the jobs that are out, and so both their queue and their results' mail.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{Job, Time, Uncached, Workers};
use kestrel_shred::{Shape, Slab};

use crate::client::command::Command;
use crate::client::mailbox::{Mail, Mailer};

const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Another thread starts when this many jobs wait for each that runs, which is about half a millisecond's work.
const LONG_QUEUE: usize = 8;

pub(crate) struct WorkerPool {
    most_threads: usize,
    /// The shape of a full set.
    shape: Shape,
    mailer: Mailer,
    /// The threads end when this is replaced or dropped, once they have run the jobs that are in it.
    queue: (Sender<Job>, Receiver<Job>),
    threads: usize,
    used_at: Time,
}

impl WorkerPool {
    pub(crate) fn new(most_threads: usize, shape: Shape, mailer: Mailer) -> Self {
        let queue = crossbeam_channel::unbounded();
        Self { most_threads, shape, mailer, queue, threads: 0, used_at: Time(0) }
    }

    /// What to tell the protocol of these threads.
    pub(crate) fn offer(&self, at_any_load: bool) -> Workers {
        Workers { count: self.most_threads, at_any_load }
    }

    /// Has `job` run, and its result posted. If no thread can be started, this one runs it.
    pub(crate) fn run(&mut self, now: Time, job: Job) {
        self.used_at = now;
        if self.threads < self.most_threads && self.queue.0.len() >= self.threads * LONG_QUEUE {
            self.start_thread();
        }
        match self.threads {
            0 => run(job, &self.mailer),
            _ => self.queue.0.send(job).expect("the pool holds a receiver"),
        }
    }

    pub(crate) fn end_if_idle(&mut self, now: Time) {
        if self.threads > 0 && now > self.used_at + IDLE_TIMEOUT {
            (self.queue, self.threads) = (crossbeam_channel::unbounded(), 0);
        }
    }

    pub(crate) fn threads(&self) -> usize {
        self.threads
    }

    fn start_thread(&mut self) {
        let (jobs, shape, mailer) = (self.queue.1.clone(), self.shape, self.mailer.clone());
        let work = move || {
            let run_all = AssertUnwindSafe(|| {
                for job in &jobs {
                    run(job, &mailer);
                    Slab::stock(shape);
                }
            });
            if catch_unwind(run_all).is_err() {
                mailer.send_now(Command::Stop);
            }
        };
        let started = thread::Builder::new().name("kestrel-worker".into()).spawn(work);
        self.threads += usize::from(started.is_ok());
    }
}

fn run(job: Job, mailer: &Mailer) {
    mailer.post(Mail::Job(job.run(&Uncached)));
}
