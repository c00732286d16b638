//! The threads that run the protocol's [jobs](Job). They start one by one as jobs queue up, and end when none has
//! come for a while. The protocol bounds the jobs that are out, and so both their queue and their results' mail.
//!
//! A wake-up costs about a third of a job. So a thread is woken only for a queue that is too long for those that are
//! awake, and the packet thread only when the queue is empty.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use kestrel_protocol::{Job, Time, Uncached, Workers};

use crate::client::command::Command;
use crate::client::mailbox::{Mail, Mailer};

const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Another thread is needed when more jobs than this wait for each that is awake, which is about half a millisecond's work.
const LONG_QUEUE: usize = 8;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// The threads that work or have been called, and the calls that no thread has answered yet.
    awake: usize,
    calls: usize,
    is_closed: bool,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    is_called: Condvar,
}

impl Shared {
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder panics")
    }

    /// Sleeps until a thread is called. Returns false if none ever will be.
    fn answer_call(&self) -> bool {
        let queue = self.is_called.wait_while(self.queue(), |it| it.calls == 0 && !it.is_closed);
        let mut queue = queue.expect("no holder panics");
        let is_called = queue.calls > 0;
        queue.calls -= usize::from(is_called);
        is_called
    }

    /// If there is none, the thread no longer counts as awake.
    fn next_job(&self) -> Option<Job> {
        let mut queue = self.queue();
        queue.awake -= usize::from(queue.jobs.is_empty());
        queue.jobs.pop_front()
    }
}

pub(crate) struct WorkerPool {
    most_threads: usize,
    mailer: Mailer,
    shared: Arc<Shared>,
    threads: usize,
    used_at: Time,
}

impl WorkerPool {
    pub(crate) fn new(most_threads: usize, mailer: Mailer) -> Self {
        Self { most_threads, mailer, shared: Arc::default(), threads: 0, used_at: Time(0) }
    }

    /// What to tell the protocol of these threads.
    pub(crate) fn offer(&self, at_any_load: bool) -> Workers {
        Workers { count: self.most_threads, at_any_load }
    }

    /// Has `job` run, and its result posted. If no thread can be started, this one runs it.
    pub(crate) fn run(&mut self, now: Time, job: Job) {
        self.used_at = now;
        let mut queue = self.shared.queue();
        let is_long = queue.jobs.len() >= queue.awake * LONG_QUEUE;
        if is_long && queue.awake == self.threads && self.threads < self.most_threads {
            self.threads += usize::from(self.start_thread());
        }
        if self.threads == 0 {
            drop(queue);
            return self.mailer.post(Mail::Job(job.run(&Uncached)));
        }
        queue.jobs.push_back(job);
        if is_long && queue.awake < self.threads {
            (queue.awake, queue.calls) = (queue.awake + 1, queue.calls + 1);
            drop(queue);
            self.shared.is_called.notify_one();
        }
    }

    pub(crate) fn end_if_idle(&mut self, now: Time) {
        if self.threads > 0 && now > self.used_at + IDLE_TIMEOUT {
            self.end_threads();
        }
    }

    pub(crate) fn threads(&self) -> usize {
        self.threads
    }

    /// They first run the jobs that wait.
    fn end_threads(&mut self) {
        self.shared.queue().is_closed = true;
        self.shared.is_called.notify_all();
        (self.shared, self.threads) = (Arc::default(), 0);
    }

    fn start_thread(&self) -> bool {
        let (shared, mailer) = (self.shared.clone(), self.mailer.clone());
        let guarded = move || {
            if catch_unwind(AssertUnwindSafe(|| work(&shared, &mailer))).is_err() {
                mailer.send_now(Command::Stop);
            }
        };
        thread::Builder::new().name("kestrel-worker".into()).spawn(guarded).is_ok()
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.end_threads();
    }
}

fn work(shared: &Shared, mailer: &Mailer) {
    while shared.answer_call() {
        while let Some(job) = shared.next_job() {
            mailer.post_quietly(Mail::Job(job.run(&Uncached)));
        }
        mailer.wake();
    }
}
