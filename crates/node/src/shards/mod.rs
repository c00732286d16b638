//! The threads of a node that has several shards, and the packet thread's end of them.
//!
//! Each has a socket on the node's port, to which the kernel steers its classes. It reads, checks, relays, sends and rebuilds,
//! and tells the packet thread of sets. A node with one shard has none of this, until it [outgrows](demand) that.

mod demand;
mod thread;

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{Counter, Delivery, Reports, Time, Width};

use self::demand::Demand;
pub use self::demand::usual_width;
pub(crate) use self::thread::Setting;
use self::thread::ShardThread;
use crate::client::command::Command;
use crate::hook::ShardHook;
use crate::joiner::Joiner;
use crate::layers::Layers;
use crate::net::outbox::Outbox;
use crate::net::socket::Socket;
use crate::waker::Waker;

/// The most datagrams that have reached the packet thread and wait for one shard. Further ones are dropped and counted.
const MOST_HANDED_DATAGRAMS: usize = 8192;

enum Post {
    Deliveries(Vec<Delivery>),
    /// The node has moved to another port.
    Socket(Arc<Socket>),
    Stop,
}

/// What a thread shows the packet thread.
struct Board {
    waker: Waker,
    handed_datagrams: AtomicUsize,
    /// The datagrams that it has read from its own socket, and their length.
    packets: AtomicU64,
    bytes: AtomicU64,
    /// Since when datagrams have waited in that socket; [`Time::NEVER`] if it keeps up.
    unread_since: AtomicU64,
}

struct End {
    posts: Sender<Post>,
    /// The shard itself bounds these.
    reports: Receiver<Reports>,
    board: Arc<Board>,
}

impl End {
    fn post(&self, post: Post, is_urgent: bool) {
        // A thread that has panicked has stopped the node.
        _ = self.posts.send(post);
        if is_urgent {
            self.board.waker.wake();
        }
    }
}

/// What a node that still has one shard needs in order to take more.
pub(crate) struct Plan {
    pub(crate) width: Width,
    /// What the threads send like; `None` if they send through the packet thread.
    pub(crate) outbox: Option<Outbox>,
    /// One for each thread, or none.
    pub(crate) hooks: Vec<Box<dyn ShardHook>>,
    pub(crate) setting: Setting,
}

/// Dropping this waits for the threads, so that the port is free afterwards.
#[derive(Default)]
pub(crate) struct Shards {
    plan: Option<Plan>,
    demand: Demand,
    ends: Vec<End>,
    threads: Joiner,
}

impl Shards {
    pub(crate) fn new(plan: Plan) -> Self {
        let mut shards = Self::default();
        shards.plan = Some(plan).filter(|it| it.width > Width::ONE);
        shards
    }

    /// Takes several shards once the load calls for them. If the system refuses a thread, the node goes on with one.
    pub(crate) fn follow_demand(&mut self, now: Time, protocol: &mut Layers) {
        if self.plan.is_some() && self.demand.is_too_high(now, protocol.counters()) {
            match self.start(protocol) {
                Ok(()) => tracing::info!(shards = self.count(), "blocks have outgrown one shard"),
                Err(error) => tracing::warn!(%error, "cannot start threads for several shards"),
            }
        }
    }

    /// Carries the plan out. The sets are given away only once every thread is there.
    pub(crate) fn start(&mut self, protocol: &mut Layers) -> io::Result<()> {
        let Some(Plan { width, outbox, mut hooks, setting }) = self.plan.take() else {
            return Ok(());
        };
        let (mut threads, mut waiting) = (Joiner::default(), Vec::new());
        for _ in 0..width.get() {
            let ((give, given), mailer) = (crossbeam_channel::bounded(1), setting.mailer.clone());
            let guarded = move || {
                if catch_unwind(AssertUnwindSafe(|| given.recv().map(ShardThread::run))).is_err() {
                    mailer.send_now(Command::Stop);
                }
            };
            let builder = std::thread::Builder::new().name("kestrel-shard".into());
            waiting.push((give, Waker::new()?));
            threads.0.push(builder.spawn(guarded)?);
        }
        let shards = protocol.split(width, outbox.is_some()).into_iter().enumerate();
        for (shard, (give, waker)) in shards.zip(waiting) {
            let (posts, taken) = crossbeam_channel::unbounded();
            let (report, reports) = crossbeam_channel::unbounded();
            let (handed_datagrams, packets, bytes) = Default::default();
            let unread_since = Time::NEVER.0.into();
            let board = Arc::new(Board { waker, handed_datagrams, packets, bytes, unread_since });
            let outbox = outbox.as_ref().map(Outbox::sibling);
            _ = give.send(ShardThread::new(
                shard,
                (taken, report, board.clone()),
                (outbox, hooks.pop()),
                &setting,
            ));
            self.ends.push(End { posts, reports, board });
        }
        self.threads = threads;
        setting.socket.begin_steering();
        Ok(())
    }

    /// How many shards the node has.
    pub(crate) fn count(&self) -> usize {
        self.ends.len().max(1)
    }

    /// Gives `protocol` what the shards have reported. Like datagrams, reports wait for a busy node's next beat.
    pub(crate) fn hear(&self, now: Time, protocol: &mut Layers) {
        for End { reports, .. } in &self.ends {
            reports.try_iter().take(reports.len()).for_each(|it| protocol.hear(now, it));
        }
    }

    /// Passes on all that `protocol` has for the shards. Call this at the end of each turn.
    pub(crate) fn deliver(&self, protocol: &mut Layers) {
        if self.ends.is_empty() {
            return;
        }
        let mut dropped = 0;
        protocol.take_deliveries(|nth, mut deliveries| {
            let (end, before) = (&self.ends[nth], deliveries.len());
            let handed = &end.board.handed_datagrams;
            deliveries.retain(|it| {
                let has_room = |waiting| (waiting < MOST_HANDED_DATAGRAMS).then_some(waiting + 1);
                !matches!(it, Delivery::Datagram(_))
                    || handed.fetch_update(Relaxed, Relaxed, has_room).is_ok()
            });
            dropped += before - deliveries.len();
            let is_urgent = deliveries.iter().any(Delivery::is_urgent);
            end.post(Post::Deliveries(deliveries), is_urgent);
        });
        protocol.out.count_many(Counter::PacketQueueFull, dropped);
    }

    /// Has the threads read and send by another socket. They read the former for as long as it is open.
    pub(crate) fn move_to(&mut self, socket: &Arc<Socket>) {
        if let Some(Plan { outbox, setting, .. }) = &mut self.plan {
            outbox.iter_mut().for_each(|it| it.move_to(socket.clone()));
            setting.socket = socket.clone();
        } else if !self.ends.is_empty() {
            socket.begin_steering();
        }
        self.ends.iter().for_each(|end| end.post(Post::Socket(socket.clone()), true));
    }

    /// Since when datagrams have waited for any shard.
    pub(crate) fn unread_since(&self) -> Time {
        let times = self.ends.iter().map(|it| Time(it.board.unread_since.load(Relaxed)));
        times.fold(Time::NEVER, Time::min)
    }

    /// The datagrams that the threads have read, and their length.
    pub(crate) fn received(&self) -> (u64, u64) {
        self.ends.iter().fold((0, 0), |(packets, bytes), End { board, .. }| {
            (packets + board.packets.load(Relaxed), bytes + board.bytes.load(Relaxed))
        })
    }
}

impl Drop for Shards {
    fn drop(&mut self) {
        self.ends.iter().for_each(|end| end.post(Post::Stop, true));
    }
}
