//! The threads that wait for the disk, so that the packet thread never does.
//!
//! One applies the protocol's writes, in order. One answers peers' queries. One reads for clients,
//! and scrubs when it is due. Whatever damage a read finds is reported to the protocol. The
//! protocol bounds its writes and queries; each client's call or stream has one read at a time.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use kestrel_protocol::{Compute, Query, Write};
use kestrel_store::{Reader, Scrubber, Store};

use crate::Error;
use crate::mailbox::{Mailer, Reply};

/// The most writes that are applied together. None is acknowledged before all are done.
const WRITES_AT_ONCE: usize = 64;

/// In the middle of a block, the write thread lets sets gather for this long. Waking it for each
/// would cost more than writing them, and the store holds them back anyway.
const GATHER: Duration = Duration::from_millis(25);

/// The least time between two blocks of the scrub, so that an idle node stays idle.
const SCRUB_PAUSE: Duration = Duration::from_secs(2);

enum Job {
    Read(Box<dyn FnOnce(&Reader) + Send>),
    Stop,
}

/// Reads the store for clients.
#[derive(Clone)]
pub(crate) struct Reads(Sender<Job>);

impl Reads {
    /// Starts a read.
    pub(crate) fn start<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Reader) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        let (replier, reply) = Reply::new();
        let _ = self.0.send(Job::Read(Box::new(move |reader| {
            if !replier.is_closed() {
                let _ = replier.send(read(reader));
            }
        })));
        reply
    }
}

/// Waits for threads when it is dropped.
#[derive(Default)]
pub(crate) struct Joiner(pub(crate) Vec<JoinHandle<()>>);

impl Drop for Joiner {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Stops the node when it is dropped, so that the node does not outlive something that it needs.
pub(crate) struct Lifeline(pub(crate) Mailer);

impl Drop for Lifeline {
    fn drop(&mut self) {
        self.0.post(|driver| driver.stop());
    }
}

/// The packet thread's hold on the disk threads. Dropping it finishes the queued writes.
pub(crate) struct DiskThreads {
    writes: Sender<Write>,
    queries: Sender<Query>,
    reads: Reads,
    /// The write thread is the first. This comes last, so that the queues are closed first.
    threads: Joiner,
}

impl DiskThreads {
    pub(crate) fn start(
        store: Store,
        compute: Arc<dyn Compute>,
        scrub_bytes_per_second: u64,
        mailer: &Mailer,
    ) -> io::Result<Self> {
        let (writes, write_queue) = crossbeam_channel::unbounded();
        let (queries, query_queue) = crossbeam_channel::unbounded();
        let (reads, read_queue) = crossbeam_channel::unbounded();
        let mut disk = Self { writes, queries, reads: Reads(reads), threads: Joiner::default() };
        let (for_peers, for_clients) = (store.reader(), store.reader());
        disk.spawn("kestrel-write", mailer, move |mailer| write(store, write_queue, mailer))?;
        disk.spawn("kestrel-serve", mailer, move |mailer| {
            serve(for_peers, &*compute, query_queue, mailer);
        })?;
        disk.spawn("kestrel-read", mailer, move |mailer| {
            read(for_clients, read_queue, scrub_bytes_per_second, mailer);
        })?;
        Ok(disk)
    }

    fn spawn(
        &mut self,
        name: &str,
        mailer: &Mailer,
        work: impl FnOnce(&Mailer) + Send + 'static,
    ) -> io::Result<()> {
        let lifeline = Lifeline(mailer.clone());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let lifeline = lifeline;
            work(&lifeline.0);
        })?;
        self.threads.0.push(thread);
        Ok(())
    }

    /// Queues a write. If it is `awaited`, even a set in the middle of a block goes at once.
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
        // Clients hold this queue too, so it does not close by itself.
        let _ = self.reads.0.send(Job::Stop);
    }
}

fn write(mut store: Store, queue: Receiver<Write>, mailer: &Mailer) {
    while let Ok(first) = queue.recv() {
        let writes =
            Vec::from_iter([first].into_iter().chain(&mut queue.try_iter()).take(WRITES_AT_ONCE));
        let started = Instant::now();
        let results = store.apply(&writes);
        let took = started.elapsed();
        let more_will_come = writes.iter().all(is_mid_block) && queue.is_empty();
        mailer.post(move |driver| driver.written(writes, results, took));
        if more_will_come {
            thread::park_timeout(GATHER);
        }
    }
}

fn is_mid_block(write: &Write) -> bool {
    matches!(write, Write::Set(set) if set.header().number > 0 && !set.header().last)
}

fn serve(mut reader: Reader, compute: &dyn Compute, queue: Receiver<Query>, mailer: &Mailer) {
    for query in queue {
        let answer = query.answer(&mut reader, compute);
        mailer.post(move |driver| driver.protocol.answered(driver.now, answer));
        report_damage(&reader, mailer);
    }
}

fn read(reader: Reader, queue: Receiver<Job>, scrub_bytes_per_second: u64, mailer: &Mailer) {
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
                    mailer.post(move |driver| driver.stats.disk.scrubbed_bytes += bytes);
                }
            }
        }
        report_damage(&reader, mailer);
    }
}

fn report_damage(reader: &Reader, mailer: &Mailer) {
    for block in reader.take_damaged() {
        tracing::warn!(%block, "a stored block is damaged; fetching it again");
        mailer.post(move |driver| {
            driver.stats.disk.damaged_blocks += 1;
            driver.protocol.damaged(driver.now, block);
        });
    }
}
