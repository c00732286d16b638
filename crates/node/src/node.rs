//! The handle through which a client starts a node and calls it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;

use bytes::Bytes;
use kestrel_protocol::{Cluster, EpochSpec, RootStatus, Uncached};
use kestrel_shred::{BlockId, BlockRef, EquivocationProof, PublicKey, Slot};
use tokio::sync::watch;

use crate::client::block::BlockReader;
use crate::client::by_id;
use crate::client::byte_stream::ByteStream;
use crate::client::command::Command;
use crate::client::mailbox::{self, Mail, Mailer, StopOnDrop};
use crate::client::publisher::Publisher;
use crate::client::searches::Goal;
use crate::client::subscription::Subscription;
use crate::clock::Clock;
use crate::config::Config;
use crate::disk::reads::Reads;
use crate::disk::threads::{DiskOptions, DiskThreads};
use crate::driver::Driver;
use crate::driver::machine::Machine;
use crate::error::{Error, StartError};
use crate::files;
use crate::net::flood_filter::FloodFilter;
use crate::net::listener::{Listener, SocketOptions, default_bind};
use crate::net::outbox::Outbox;
use crate::open::{Opened, open, warn_of_bad_entries};
use crate::reply::Reply;
use crate::stats::Stats;
use crate::status::{Forks, Status};

/// The result of [`Node::set_root`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RootOutcome {
    /// The block is durably on the rooted chain.
    Rooted,
    /// The node lacks the block or an ancestor, and is fetching it. [`Event::Rooted`] or
    /// [`Event::RootRefused`] follows. A restart forgets the request.
    ///
    /// [`Event::Rooted`]: crate::Event::Rooted
    /// [`Event::RootRefused`]: crate::Event::RootRefused
    Fetching,
}

/// A running validator. Clones refer to the same node, which stops when the last clone is dropped.
///
/// Once the node has stopped, every call fails with [`Error::Stopped`].
#[derive(Clone)]
pub struct Node {
    key: PublicKey,
    address: watch::Receiver<SocketAddr>,
    stop_on_drop: Arc<StopOnDrop>,
    reads: Reads,
    /// This channel closes when all the node's threads have ended.
    running: watch::Receiver<()>,
}

impl Node {
    /// Opens the data folder, binds the socket and starts the node's threads.
    ///
    /// This blocks for about 40 µs for each validator in the cluster, while the node derives the
    /// key that it shares with that validator.
    pub fn start(mut config: Config) -> Result<Self, StartError> {
        let key = config.key.public();
        let mut clock = Clock::new(config.clock_offset.take());
        let (seed, compute) = (u64::from_le_bytes(files::random()), Arc::new(Uncached));
        let Opened { store, protocol, listed } =
            open(&config, seed, compute.clone(), || (clock.now(), clock.wall_offset()))?;

        let bind = config.bind.or_else(|| default_bind(&listed, &key, clock.now()));
        let bind = bind.ok_or(StartError::Unlisted(key))?;
        let options = SocketOptions {
            buffer_bytes: config.socket_buffer_bytes,
            offloads: config.offloads,
            follows_epochs: config.bind.is_none(),
        };
        let listener =
            Listener::bind(bind, options).map_err(|error| StartError::Bind(bind, error))?;
        let (address, socket) = (listener.watch_address(), listener.socket.clone());

        let (mailer, mailbox) = mailbox::new().map_err(StartError::Threads)?;
        let disk_mailer = mailer.clone();
        let report = move |result| disk_mailer.post(Mail::Disk(result));
        let options = DiskOptions {
            folder: config.data_dir,
            scrub_bytes_per_second: config.scrub_bytes_per_second,
            history: config.history,
        };
        let disk =
            DiskThreads::start(store, compute, options, report).map_err(StartError::Threads)?;
        let reads = disk.reads();
        let outbox = Outbox::new(socket.clone(), config.max_send_threads, config.turn);
        let flood_filter = FloodFilter::new(socket, config.flood_filter_threads);
        let machine = Machine { listener, clock, hook: config.hook, flood_filter, outbox, disk };
        let driver = Driver::new(protocol, machine);
        let (alive, running) = watch::channel(());
        let packet_thread = thread::Builder::new().name("kestrel-packets".into());
        let run = move || {
            driver.run(mailbox, config.turn);
            drop(alive);
        };
        packet_thread.spawn(run).map_err(StartError::Threads)?;
        Ok(Self::new(key, address, mailer, reads, running))
    }

    pub(crate) fn new(
        key: PublicKey,
        address: watch::Receiver<SocketAddr>,
        mailer: Mailer,
        reads: Reads,
        running: watch::Receiver<()>,
    ) -> Self {
        Self { key, address, stop_on_drop: Arc::new(StopOnDrop(mailer)), reads, running }
    }

    /// Stops the node. When this returns its writes are done, and its folder and port are free.
    pub async fn shutdown(&self) {
        self.mailer().send_now(Command::Stop);
        self.stopped().await;
    }

    /// Waits until the node has stopped: it was shut down, or one of its threads panicked.
    pub async fn stopped(&self) {
        let _closed = self.running.clone().changed().await;
    }

    /// This validator's key.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// The address to which the node's UDP socket is bound.
    pub fn address(&self) -> SocketAddr {
        *self.address.borrow()
    }

    /// Waits until the node is ready: in touch with its peers, and caught up with them.
    ///
    /// A node does not lead until it has been ready once. It may stop being ready later, which
    /// [`Event::NotReady`](crate::Event::NotReady) and [`Self::status`] report.
    pub async fn ready(&self) -> Result<(), Error> {
        self.mailer().call(Command::AwaitReady).await
    }

    /// Starts `slot` at this node and names its leader, in a cluster whose slots follow consensus.
    ///
    /// Call it at every node as its engine enters each view. Slots may be skipped, and may be any
    /// time apart. The shreds that came before the call are handled now. If a later slot is already
    /// open, the call only names the leader. A restart forgets what was opened.
    pub async fn open_slot(&self, slot: Slot, leader: PublicKey) -> Result<(), Error> {
        self.mailer().call(|reply| Command::OpenSlot(slot, leader, reply)).await
    }

    /// Promises that this validator has never signed `lowest` or any later slot.
    ///
    /// If slots follow consensus, a node whose disk records no signed slot does not lead until it
    /// has been told this. Give 0 at the cluster's launch. After a disk has been lost or restored
    /// from a backup, give a slot above every view that the validator may have reached before.
    pub async fn allow_signing_from(&self, lowest: Slot) -> Result<(), Error> {
        self.mailer().call(|reply| Command::AllowSigningFrom(lowest, reply)).await
    }

    /// Publishes a whole block, as [`Self::begin_block`] and a [`Publisher`] would.
    pub async fn publish(
        &self,
        slot: Slot,
        parent: Option<BlockRef>,
        bytes: impl Into<Bytes>,
    ) -> Result<BlockRef, Error> {
        let bytes = bytes.into();
        let mut publisher = self.begin_block(slot, parent).await?;
        publisher.append(bytes).await?;
        publisher.finish().await
    }

    /// Begins the block of a slot that this node leads, on `parent`, or on genesis if `None`.
    ///
    /// It may be called up to 1.5 s early; nothing is signed before the slot starts.
    pub async fn begin_block(
        &self,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<Publisher, Error> {
        Publisher::begin(self.mailer(), slot, parent).await
    }

    /// Subscribes to the node's events. The events about single sets are left out;
    /// [`Self::follow_bytes`] is for those.
    ///
    /// If `from` is given, the subscription first replays the events of that slot and all later
    /// ones, with no gap before the live events. The latest 2,048 events are replayed exactly.
    /// Older events are reconstructed from the store, slot by slot: each held block as complete,
    /// connected and rooted, as far as it is; each proof; and each decided slot without a block as
    /// missing.
    ///
    /// The replay also has every proof for an earlier slot, and the missing slots of the 1.5 s
    /// before `from`, because those can be reported after a later root. A proof or a missing slot
    /// may be reported twice.
    ///
    /// A subscriber that falls 4,096 events behind is cut off with [`Error::Lagged`].
    pub async fn subscribe(&self, from: Option<Slot>) -> Result<Subscription, Error> {
        self.mailer().call(|reply| Command::Subscribe(from, reply)).await
    }

    /// Follows the bytes of every block that starts to arrive from now on, so that executing it
    /// can start before it is complete.
    ///
    /// Pieces of different slots and versions are interleaved. A version may never be finished, or
    /// may turn out to be invalid, so wait for [`Event::Complete`](crate::Event::Complete) before
    /// you commit any result.
    pub async fn follow_bytes(&self) -> Result<ByteStream, Error> {
        self.mailer().call(Command::FollowBytes).await
    }

    /// Opens a completed block for reading. Without an `id`, this opens the slot's rooted block, or
    /// else its only completed version.
    ///
    /// # Errors
    /// If the block is not held, [`Error::NotFound`] means that it is not on the rooted chain and
    /// never will be. [`Error::NotYetKnown`] means that the node is not ready, or that its root has
    /// not reached the slot. [`Error::ArchiveDown`] means that the block has moved to the archive,
    /// and may be readable later. [`Error::BeforeStart`] means that the node joined late, and has not
    /// filled in that slot.
    pub async fn block(&self, slot: Slot, id: Option<BlockId>) -> Result<BlockReader, Error> {
        // This is asked first: a block that was absent before the root moved may be rooted after.
        let can_deny = self.mailer().call(|reply| Command::CanDeny(slot, id, reply)).await?;
        BlockReader::open(&self.reads, slot, id, can_deny).await
    }

    /// Opens the completed block with this id for reading, or fails with [`Error::UnknownId`].
    ///
    /// If the id is not that of a recent block, this searches the whole rooted chain. Use
    /// [`Self::block`] to read old blocks quickly, and [`Self::await_block`] to wait for new ones.
    pub async fn block_by_id(&self, id: BlockId) -> Result<BlockReader, Error> {
        let block = by_id::find_locally(self.mailer(), &self.reads, id).await?;
        self.block(block.ok_or(Error::UnknownId(id))?.slot, Some(id)).await
    }

    /// Waits until the block with this id is complete, and opens it for reading. If the trees do
    /// not bring the block, the node fetches it from its peers.
    ///
    /// Nothing shows that an id was made up, so this waits until it is dropped. It fails with
    /// [`Error::NotFound`] or [`Error::NotYetKnown`] if the block has lost to the root. The block may
    /// be of any slot, so check [`BlockReader::info`] before voting for it.
    pub async fn await_block(&self, id: BlockId) -> Result<BlockReader, Error> {
        let block = by_id::search(self.mailer(), &self.reads, id, Goal::Complete).await?;
        self.block(block.slot, Some(id)).await
    }

    /// Like [`Self::set_root`], after waiting to learn the block's slot, from peers if need be.
    pub async fn set_root_by_id(&self, id: BlockId) -> Result<RootOutcome, Error> {
        self.set_root(by_id::search(self.mailer(), &self.reads, id, Goal::SlotKnown).await?).await
    }

    /// Makes `block` final. Once that is durable, the forks that lost are dropped.
    pub async fn set_root(&self, block: BlockRef) -> Result<RootOutcome, Error> {
        self.root(block, false).await
    }

    /// Joins late: makes `block` this node's first root, without fetching the blocks before it.
    /// [Add the epoch](Self::add_epoch) of the block's slot first. No earlier epoch is needed.
    ///
    /// The node trusts the caller that `block` is final. It is not ready until it has fetched that
    /// block and the later ones, so name a recent block. On a node that already has a root, this is
    /// the same as [`Self::set_root`].
    pub async fn start_from(&self, block: BlockRef) -> Result<RootOutcome, Error> {
        self.root(block, true).await
    }

    /// Makes a node that joined late fetch the rooted blocks from `slot` on that are before its
    /// start. Add the epochs of those slots first, since their leaders' signatures are checked.
    ///
    /// This returns at once. The blocks come newest first and cause no events; [`Status::start`]
    /// moves back with each. A restart forgets the request, and keeps what has been filled in.
    pub async fn fill_from(&self, slot: Slot) -> Result<(), Error> {
        self.mailer().call(|reply| Command::FillFrom(slot, reply)).await
    }

    async fn root(&self, block: BlockRef, is_start: bool) -> Result<RootOutcome, Error> {
        let (written, durable) = Reply::new();
        match self
            .mailer()
            .call(|status| Command::SetRoot { block, is_start, status, written })
            .await?
        {
            RootStatus::Rooted => Ok(RootOutcome::Rooted),
            RootStatus::Fetching => Ok(RootOutcome::Fetching),
            RootStatus::Writing => durable.await.map(|()| RootOutcome::Rooted),
        }
    }

    /// Makes the node fetch this version of a slot from its peers, without rooting it. This returns
    /// at once, and [`Event::Complete`](crate::Event::Complete) follows if the block is found.
    pub async fn fetch(&self, block: BlockRef) -> Result<(), Error> {
        self.mailer().call(|reply| Command::Fetch(block, reply)).await
    }

    /// The root, and the completed blocks above it.
    pub async fn forks(&self) -> Result<Forks, Error> {
        self.mailer().call(Command::GetForks).await
    }

    /// Up to `limit` proofs of equivocation, for the slot `from` and later ones, in order.
    pub async fn proofs(&self, from: Slot, limit: usize) -> Result<Vec<EquivocationProof>, Error> {
        let read = self.reads.start(move |reader| {
            let slots = reader.proof_slots()?.into_iter().filter(|&slot| slot >= from);
            Ok(slots.filter_map(|slot| reader.read_proof(slot)).take(limit).collect())
        });
        read.await
    }

    /// Adds a validator set, and returns once it is on disk. Adding one again changes nothing.
    ///
    /// Give each epoch to every node some seconds before its first slot. An epoch that comes late
    /// voids the blocks and proofs that its leaders did not sign, with an event for each. It is
    /// refused only if it changes who led a rooted block. After [`Error::DiskFault`], the node goes
    /// on trying to store the epoch.
    pub async fn add_epoch(&self, spec: EpochSpec) -> Result<(), Error> {
        warn_of_bad_entries(&spec);
        self.mailer().call(|reply| Command::AddEpoch(spec, reply)).await
    }

    /// The cluster, with the epochs added so far. It says who leads each slot, and when.
    pub async fn cluster(&self) -> Result<Arc<Cluster>, Error> {
        self.mailer().call(Command::GetCluster).await
    }

    /// A snapshot of the node's readiness, root, tip and coming leader slots.
    pub async fn status(&self) -> Result<Status, Error> {
        let (status, cluster) =
            self.mailer().call(|reply| Command::GetStatus(self.key, reply)).await?;
        Ok(status.with_leader_slots(&cluster))
    }

    /// A snapshot of the node's counters and histograms, for metrics.
    pub async fn stats(&self) -> Result<Stats, Error> {
        self.mailer().call(Command::GetStats).await
    }

    fn mailer(&self) -> &Mailer {
        &self.stop_on_drop.0
    }
}
