//! A pool of threads that takes every shard through one step, and then moves on to the next step.
//!
//! A step ends when all its shards are done, whichever threads did them. Each thread starts with
//! the shards that it had last time, whose nodes are in its cache, and then takes any that are
//! left. So a thread that the system has descheduled holds up only the shard that it is working on,
//! and idle threads soon sleep.

use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Condvar, Mutex};
use std::thread;

use kestrel_scenario::time::Micros;

/// How many times a waiting thread yields its core before it sleeps. Most waits are shorter than
/// the time that waking up would take.
const YIELDS: usize = 200;

/// The value of `now` that tells the threads that the run is over.
const OVER: Micros = Micros::MAX;

const UNPOISONED: &str = "nothing panics while it holds the lock";

struct WorkerPool {
    now: AtomicI64,
    /// For each shard, the latest step for which a thread has taken it.
    taken: Vec<AtomicI64>,
    unfinished: AtomicUsize,
    sleep_lock: Mutex<()>,
    step_begun: Condvar,
}

/// Calls `work(shard, now)` once for each shard at each step, starting at `first`. When all those
/// calls have returned, `next(now)` returns the following step, which must be later, or `None` to
/// end the run.
pub(crate) fn run(
    threads: usize,
    shards: usize,
    first: Micros,
    work: impl Fn(usize, Micros) + Sync,
    next: impl Fn(Micros) -> Option<Micros> + Sync,
) {
    let pool = WorkerPool {
        now: AtomicI64::new(first),
        taken: (0..shards).map(|_| AtomicI64::new(Micros::MIN)).collect(),
        unfinished: AtomicUsize::new(shards),
        sleep_lock: Mutex::new(()),
        step_begun: Condvar::new(),
    };
    let serve = |me: usize| {
        let _end_on_panic = EndRunOnDrop(&pool);
        let mut now = Micros::MIN;
        while let Some(step) = pool.step_after(now) {
            now = step;
            let (own, others) = ((me..shards).step_by(threads), (0..shards).rev());
            for shard in own.chain(others).filter(|&shard| pool.take(shard, now)) {
                work(shard, now);
                if pool.unfinished.fetch_sub(1, SeqCst) == 1 {
                    pool.unfinished.store(shards, SeqCst);
                    pool.begin(next(now).unwrap_or(OVER));
                }
            }
        }
    };
    thread::scope(|scope| {
        (1..threads).for_each(|me| _ = scope.spawn(move || serve(me)));
        serve(0);
    });
}

impl WorkerPool {
    fn take(&self, shard: usize, now: Micros) -> bool {
        self.taken[shard].load(SeqCst) < now && self.taken[shard].fetch_max(now, SeqCst) < now
    }

    fn begin(&self, step: Micros) {
        self.now.fetch_max(step, SeqCst);
        // A thread that read the old `now` holds this lock until it sleeps. Taking the lock ensures
        // that it gets the notification.
        drop(self.sleep_lock.lock());
        self.step_begun.notify_all();
    }

    fn step_after(&self, last: Micros) -> Option<Micros> {
        let unchanged = || self.now.load(SeqCst) == last;
        (0..YIELDS).take_while(|_| unchanged()).for_each(|_| thread::yield_now());
        if unchanged() {
            drop(
                self.step_begun
                    .wait_while(self.sleep_lock.lock().expect(UNPOISONED), |()| unchanged()),
            );
        }
        Some(self.now.load(SeqCst)).filter(|&now| now != OVER)
    }
}

/// Ends the run when a thread exits, so that a panic in one thread cannot leave the others waiting.
struct EndRunOnDrop<'a>(&'a WorkerPool);

impl Drop for EndRunOnDrop<'_> {
    fn drop(&mut self) {
        self.0.begin(OVER);
    }
}
