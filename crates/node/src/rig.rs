//! For test rigs: a node with no socket, no threads and no clock.
//!
//! The [`Node`] handle is the real one. The rig does each thread's work by hand, one step at a time
//! and in any order, so the same inputs always give the same run. This is not a stable interface.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{
    Datagram, Event, Greeting, KeeperTask, KeptLine, Protocol, Query, Stepping, Time, Train,
    TreeCompute, ValidatorIndex, WallOffset, Write,
};
use kestrel_store::{Download, Reader, Store};
use tokio::sync::watch;

use crate::client::mailbox::{self, Mail, Mailbox, Mailer};
use crate::config::Config;
use crate::disk::history::{LargestBlock, Mover};
use crate::disk::queue::Writes;
use crate::disk::reads::{Job, Reads};
use crate::disk::reporter::Reporter;
use crate::disk::steps::{self, Scrub};
use crate::driver::core::{Core, Host};
use crate::error::StartError;
use crate::layers::Layers;
use crate::net::resolver::Resolver;
use crate::node::Node;
use crate::open::{Opened, open};
use crate::serving::Serving;
use crate::signer::{SignerQueue, Signing};
use crate::stats::Stats;
use crate::transport::Transport;

const NO_ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// A thread that works through a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worker {
    /// Applies the protocol's writes.
    Write,
    /// Answers peers from the local disk.
    Serve,
    /// Answers peers from the archive.
    ServeArchived,
    /// Downloads what peers are expected to ask for.
    Download,
    /// Reads the local disk for clients.
    Read,
    /// Reads the archive for clients.
    ReadArchived,
    /// Hands requests to a signer that does not sign at once.
    Sign,
}

/// What a turn of the packet thread has produced.
#[derive(Default)]
pub struct Turn {
    /// The datagrams to send, each with its receiver.
    pub datagrams: Vec<(ValidatorIndex, Datagram)>,
    /// Every event, whether or not a client has subscribed.
    pub events: Vec<Event>,
    /// Whether the archiver's rest is to end.
    pub wakes_archiver: bool,
}

/// The [`Host`] of a [`SteppedNode`].
struct Queues {
    shares_key: bool,
    turn: Turn,
    writes: Writes,
    queries: Sender<Query>,
    keeper_task: Option<KeeperTask>,
    reads: Reads,
    largest_block: LargestBlock,
    /// It is never polled, so no name is looked up.
    resolver: Resolver,
}

impl Host for Queues {
    fn shares_key(&self) -> bool {
        self.shares_key
    }

    fn send(&mut self, _: Time, _: &mut Layers, train: Train) {
        self.turn.datagrams.extend(std::iter::repeat(train.to).zip(train));
    }

    /// With no socket there are no source addresses, so a stepped node neither follows nor is followed.
    fn greet(&mut self, _: Time, _: &mut Layers, _: SocketAddr, _: Greeting) {}

    fn observe(&mut self, _: Time, _: &mut Layers, event: &Event) {
        self.turn.events.push(event.clone());
    }

    fn write(&mut self, write: Write, awaited: bool) {
        self.writes.push(write, awaited);
    }

    fn query(&mut self, query: Query) {
        let _ = self.queries.send(query);
    }

    fn run_keeper_task(&mut self, task: KeeperTask) {
        self.keeper_task = Some(task);
    }

    fn reads(&self) -> Reads {
        self.reads.clone()
    }

    fn wake_archiver(&mut self) {
        self.turn.wakes_archiver = true;
    }

    fn largest_block(&self) -> &LargestBlock {
        &self.largest_block
    }

    fn resolver(&mut self) -> &mut Resolver {
        &mut self.resolver
    }

    fn serving(&self) -> &Serving {
        unreachable!("a stepped node has a ledger")
    }

    fn address(&self) -> SocketAddr {
        NO_ADDRESS
    }

    fn add_stats(&self, stats: &mut Stats) {
        stats.disk.queued_writes = self.writes.len();
    }
}

/// Everything behind a [`Node`] handle. Dropping it is a crash: queued writes are lost.
pub struct SteppedNode {
    core: Core<Queues>,
    mailbox: Mailbox,
    mailer: Mailer,
    store: Store,
    reader: Arc<Reader>,
    compute: Arc<dyn TreeCompute>,
    reporter: Reporter,
    queries: Receiver<Query>,
    archive_queues: steps::ArchiveQueues,
    archive_queries: Receiver<Query>,
    downloads: Receiver<Download>,
    reads: Receiver<Job>,
    archive_reads: Receiver<Job>,
    signer_queue: SignerQueue,
    scrub: Scrub,
    mover: Option<Mover>,
    _alive: watch::Sender<()>,
}

impl SteppedNode {
    /// Like [`Node::start`]. The settings for sockets, threads and upstreams are ignored, and a hook sees nothing.
    pub fn start(
        config: Config,
        seed: u64,
        compute: Arc<dyn TreeCompute>,
        now: Time,
        wall: WallOffset,
    ) -> Result<(Node, Self), StartError> {
        let key = config.validator_key();
        let Opened { mut store, protocol, tenure } =
            open(&config, key, seed, compute.clone(), || (now, wall))?;
        let (mailer, mailbox) = mailbox::new().map_err(StartError::Threads)?;
        let (query_sender, queries) = crossbeam_channel::unbounded();
        let (archive_sender, archive_queries) =
            crossbeam_channel::bounded(steps::MAX_ARCHIVE_QUERIES);
        let (download_sender, downloads) = crossbeam_channel::unbounded();
        let reader = Arc::new(store.reader());
        let (client_reads, reads, archive_reads) = Reads::new(&reader);
        let (alive, running) = watch::channel(());
        let address = watch::channel(NO_ADDRESS).1;
        let (signing, signer_queue) = Signing::new(&config, tenure, mailer.clone());
        let transport = Transport::new(
            &config,
            signing.tenure.host.clone(),
            address,
            mailer.clone(),
            Some(client_reads.clone()),
            running,
        );
        let node = Node { transport, reads: client_reads.clone() };
        let largest_block = LargestBlock::of(protocol.cluster());
        let mover =
            config.history.map(|history| Mover::new(&mut store, history, largest_block.clone()));
        let queues = Queues {
            shares_key: config.hook.is_some_and(|hook| hook.shares_key()),
            turn: Turn::default(),
            writes: Writes::default(),
            queries: query_sender,
            keeper_task: None,
            reads: client_reads,
            largest_block,
            resolver: Resolver::default(),
        };
        let stepped = Self {
            core: Core::new(
                Layers::Full(protocol.into()),
                signing,
                queues,
                now,
                config.memory_bytes,
            ),
            mailbox,
            mailer: mailer.clone(),
            scrub: Scrub::new(store.reader(), config.scrub_bytes_per_second.max(1)),
            store,
            reader,
            compute,
            reporter: Reporter(Arc::new(move |result| mailer.post(Mail::Disk(result)))),
            queries,
            archive_queues: steps::ArchiveQueues::new(archive_sender, download_sender),
            archive_queries,
            downloads,
            reads,
            archive_reads,
            signer_queue,
            mover,
            _alive: alive,
        };
        Ok((node, stepped))
    }

    /// Has the store seal a segment at this size, so that a short run has many.
    pub fn set_segment_bytes(&mut self, bytes: u64) {
        self.store.set_segment_bytes(bytes);
    }

    /// Gives the node several shards, which take their turns within the packet thread's.
    pub fn split_in_place(&mut self, how: Stepping) {
        self.core.protocol.split_in_place(how);
    }

    /// Runs one turn of the packet thread, in which `datagrams` arrive.
    pub fn turn(&mut self, now: Time, wall: WallOffset, datagrams: &[&[u8]]) -> Turn {
        self.core.begin_turn(now, wall, self.mailbox.take().collect());
        self.core.protocol.receive_datagrams(now, datagrams);
        self.core.end_turn();
        std::mem::take(&mut self.core.host.turn)
    }

    /// Whether a client's call or a worker's result is waiting for the next turn.
    pub fn has_mail(&self) -> bool {
        !self.mailbox.is_empty()
    }

    /// Whether anything is in the worker's queue.
    pub fn has_work(&self, worker: Worker) -> bool {
        !match worker {
            Worker::Write => self.core.host.writes.len() == 0,
            Worker::Serve => self.queries.is_empty(),
            Worker::ServeArchived => self.archive_queries.is_empty(),
            Worker::Download => self.downloads.is_empty(),
            Worker::Read => self.reads.is_empty(),
            Worker::ReadArchived => self.archive_reads.is_empty(),
            Worker::Sign => self.signer_queue.is_empty(),
        }
    }

    /// How many downloads are being made: the first in their queue, one for each of a real node's threads.
    pub fn running_downloads(&self) -> usize {
        self.downloads.len().min(steps::DOWNLOADS_AT_ONCE)
    }

    /// Does the first job in the worker's queue, if there is one.
    pub fn work(&mut self, worker: Worker) {
        let (mut reader, compute, reporter) = (self.reader(), &*self.compute, &self.reporter);
        let read = |queue: &Receiver<Job>| {
            if let Ok(Job::Read(read)) = queue.try_recv() {
                steps::read(&reader, read, reporter);
            }
        };
        match worker {
            Worker::Write => {
                // A stepped node has no beat. It takes turns, so that both ways to record a slot are tried.
                let writes = &mut self.core.host.writes;
                if writes.len() > 0 {
                    steps::write(
                        &mut self.store,
                        writes.take(writes.len().is_multiple_of(2)),
                        reporter,
                    );
                    self.store.write_ahead();
                }
            }
            Worker::Serve => {
                if let Ok(query) = self.queries.try_recv() {
                    steps::serve(&mut reader, compute, query, &mut self.archive_queues, reporter);
                }
            }
            Worker::ServeArchived => {
                if let Ok(query) = self.archive_queries.try_recv() {
                    steps::serve_archived(&reader, compute, query, reporter);
                }
            }
            Worker::Download => {
                if let Ok(download) = self.downloads.try_recv() {
                    steps::download(&reader, download, reporter);
                }
            }
            Worker::Read => read(&self.reads),
            Worker::ReadArchived => read(&self.archive_reads),
            Worker::Sign => self.signer_queue.step(),
        }
    }

    /// Does what is due on the keeper's `file`, which the rig keeps across restarts. Under consensus a node books no slots
    /// of others without this.
    pub fn keep_bookings(&mut self, file: &mut Vec<KeptLine>) {
        if let Some(task) = self.core.host.keeper_task.take() {
            self.mailer.post(Mail::Kept(task.run_on(file)));
        }
    }

    /// Checks a few blocks for damage, and returns how long the scrub then rests.
    pub fn scrub(&mut self) -> Duration {
        // A step takes no virtual time. By the real clock, a busy machine would change the run.
        let now = std::time::Instant::now();
        self.scrub.step(&self.reporter, || now)
    }

    /// Runs one step of the archive thread, if there is one, and returns how long it then rests.
    pub fn archive(&mut self) -> Option<Duration> {
        Some(self.mover.as_mut()?.step(&self.reporter))
    }

    /// The node's protocol.
    pub fn protocol(&self) -> &Protocol {
        self.core.protocol.full().expect("a stepped node has a ledger")
    }

    /// A reader of the node's store.
    pub fn reader(&self) -> Reader {
        Reader::clone(&self.reader)
    }
}
