//! Starting the three disk threads, and the loop that each one runs.

use std::io;
use std::sync::Arc;
use std::thread::{self};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use kestrel_protocol::{Answer, Compute, Query, Write};
use kestrel_shred::BlockRef;
use kestrel_store::{Reader, Scrubber, Store};

use crate::disk::reads::{Job, Reads};
use crate::joiner::Joiner;

/// The most writes that are applied as one batch. None is acknowledged until the whole batch is
/// done.
const WRITES_AT_ONCE: usize = 64;

/// In the middle of a block, the write thread lets sets collect for this long. Waking the thread
/// for each set would cost more than writing it, and the store buffers such sets anyway.
const WRITE_BATCH_DELAY: Duration = Duration::from_millis(25);

/// The least time between two blocks that the scrub checks, so that an idle node uses little CPU.
const SCRUB_PAUSE: Duration = Duration::from_secs(2);

/// What a disk thread reports to the packet thread.
pub(crate) enum DiskResult {
    /// A batch of writes has been applied. There is one result for each write, in order.
    Written { writes: Vec<Write>, results: Vec<Result<(), kestrel_store::Error>>, took: Duration },
    /// A peer's query has been answered.
    Answered(Answer),
    /// The scrub has checked this many more bytes.
    Scrubbed { bytes: u64 },
    /// A read has found a block damaged.
    Damaged(BlockRef),
    /// A thread has ended, perhaps by a panic. The node cannot go on without it.
    ThreadEnded,
}

/// One disk thread's way to the packet thread. Dropping it reports [`DiskResult::ThreadEnded`].
struct Reporter(Arc<dyn Fn(DiskResult) + Send + Sync>);

impl Reporter {
    fn report(&self, result: DiskResult) {
        (self.0)(result);
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        self.report(DiskResult::ThreadEnded);
    }
}

/// The packet thread's handle on the disk threads. Dropping it waits for the queued writes to
/// finish.
pub(crate) struct DiskThreads {
    writes: Sender<Write>,
    queries: Sender<Query>,
    reads: Reads,
    /// The write thread is at index 0. This field is declared last, so that the queues are closed
    /// before the threads are joined.
    threads: Joiner,
}

impl DiskThreads {
    pub(crate) fn start(
        store: Store,
        compute: Arc<dyn Compute>,
        scrub_bytes_per_second: u64,
        report: impl Fn(DiskResult) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let report = Arc::new(report);
        let reporter = || Reporter(report.clone());
        let (writes, write_queue) = crossbeam_channel::unbounded();
        let (queries, query_queue) = crossbeam_channel::unbounded();
        let (reads, read_queue) = Reads::new();
        let mut disk = Self { writes, queries, reads, threads: Joiner::default() };
        let (for_peers, for_clients) = (store.reader(), store.reader());
        disk.spawn("kestrel-write", reporter(), move |reporter| {
            write(store, write_queue, reporter)
        })?;
        disk.spawn("kestrel-serve", reporter(), move |reporter| {
            serve(for_peers, &*compute, query_queue, reporter);
        })?;
        disk.spawn("kestrel-read", reporter(), move |reporter| {
            read(for_clients, read_queue, scrub_bytes_per_second, reporter);
        })?;
        Ok(disk)
    }

    fn spawn(
        &mut self,
        name: &str,
        reporter: Reporter,
        work: impl FnOnce(&Reporter) + Send + 'static,
    ) -> io::Result<()> {
        let thread = thread::Builder::new().name(name.into()).spawn(move || work(&reporter))?;
        self.threads.0.push(thread);
        Ok(())
    }

    /// Queues a write. A set in the middle of a block may wait for `WRITE_BATCH_DELAY`, unless it
    /// is `awaited` by a byte stream.
    pub(crate) fn write(&self, write: Write, awaited: bool) {
        let hurry = awaited || !is_mid_block(&write);
        let _ = self.writes.send(write);
        if hurry {
            self.threads.0[0].thread().unpark();
        }
    }

    pub(crate) fn query(&self, query: Query) {
        let _ = self.queries.send(query);
    }

    pub(crate) fn reads(&self) -> Reads {
        self.reads.clone()
    }

    pub(crate) fn queued_writes(&self) -> usize {
        self.writes.len()
    }
}

impl Drop for DiskThreads {
    fn drop(&mut self) {
        self.reads.stop();
    }
}

fn write(mut store: Store, queue: Receiver<Write>, reporter: &Reporter) {
    while let Ok(first) = queue.recv() {
        let writes =
            Vec::from_iter([first].into_iter().chain(&mut queue.try_iter()).take(WRITES_AT_ONCE));
        let started = Instant::now();
        let results = store.apply(&writes);
        let took = started.elapsed();
        let more_will_come = writes.iter().all(is_mid_block) && queue.is_empty();
        reporter.report(DiskResult::Written { writes, results, took });
        if more_will_come {
            thread::park_timeout(WRITE_BATCH_DELAY);
        }
    }
}

fn is_mid_block(write: &Write) -> bool {
    matches!(write, Write::Set(set) if set.header().number > 0 && !set.header().last)
}

fn serve(mut reader: Reader, compute: &dyn Compute, queue: Receiver<Query>, reporter: &Reporter) {
    for query in queue {
        let answer = query.answer(&mut reader, compute);
        reporter.report(DiskResult::Answered(answer));
        report_damage(&reader, reporter);
    }
}

fn read(reader: Reader, queue: Receiver<Job>, scrub_bytes_per_second: u64, reporter: &Reporter) {
    let mut scrubber = Scrubber::new(reader.clone());
    let mut scrub_at = (scrub_bytes_per_second > 0).then(|| Instant::now() + SCRUB_PAUSE);
    loop {
        let job = match scrub_at {
            Some(deadline) => queue.recv_deadline(deadline),
            None => queue.recv().map_err(RecvTimeoutError::from),
        };
        match job {
            Ok(Job::Read(read)) => read(&reader),
            Ok(Job::Stop) | Err(RecvTimeoutError::Disconnected) => return,
            Err(RecvTimeoutError::Timeout) => {
                let bytes = scrubber.step();
                let pause = Duration::from_secs_f64(bytes as f64 / scrub_bytes_per_second as f64);
                scrub_at = Some(Instant::now() + pause.max(SCRUB_PAUSE));
                if bytes > 0 {
                    reporter.report(DiskResult::Scrubbed { bytes });
                }
            }
        }
        report_damage(&reader, reporter);
    }
}

fn report_damage(reader: &Reader, reporter: &Reporter) {
    for block in reader.take_damaged() {
        tracing::warn!(%block, "a stored block is damaged; fetching it again");
        reporter.report(DiskResult::Damaged(block));
    }
}
