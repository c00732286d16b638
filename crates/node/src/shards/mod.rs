//! The threads of a node that has several shards, and the packet thread's end of them.
//!
//! Each has a socket on the node's port, to which the kernel steers its classes. It reads, checks, relays, sends and rebuilds,
//! and tells the packet thread of sets. A node has one shard, on the packet thread, while its [`demand`] is low.

mod demand;
mod flood;
mod repeats;
mod strays;
#[cfg(test)]
mod tests;
mod thread;
mod trays;

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use crossbeam_channel::{Receiver, Select, Sender};
use kestrel_protocol::{Backlog, Counter, Counters, Delivery, Remote, Reports, Time, Width};

pub use self::demand::usual_width;
use self::demand::{Demand, Meter};
use self::flood::{Filter, FloodWatch};
pub(crate) use self::thread::Setting;
use self::thread::{Links, ShardThread};
pub(crate) use self::trays::{CORE, DATAGRAMS_PER_BUFFER};
use self::trays::{Dropped, Trays};
use crate::client::command::Command;
use crate::hook::ShardHook;
use crate::joiner::Joiner;
use crate::layers::Layers;
use crate::net::outbox::Outbox;
use crate::net::socket::{Inbox, Socket};
use crate::waker::Waker;

/// How often the packet thread looks whether a shard has taken its full backlog.
const WAIT_FOR_A_SHARD: Duration = Duration::from_millis(1);

/// What a thread is told, beside its shard's backlog. Each comes once for a change of the width or of the port.
enum Post {
    Shard(Box<Remote>),
    GiveBack,
    /// The node has moved to another port.
    Socket(Arc<Socket>),
    Stop,
}

/// What a thread says. Its shard bounds the reports.
enum Said {
    Reports(Reports),
    Shard(Box<Remote>),
}

/// What a thread shows the others.
struct Board {
    waker: Arc<Waker>,
    backlog: Mutex<Backlog>,
    /// The datagrams that its shard has been given, and their length.
    packets: AtomicU64,
    bytes: AtomicU64,
    /// Since when datagrams have waited for it; [`Time::NEVER`] if it keeps up.
    unread_since: AtomicU64,
    /// The processor time that it has used since the packet thread last looked.
    work_ns: AtomicU64,
    /// The packet thread's beat, which is short while votes come.
    beat_ns: AtomicU64,
}

impl Board {
    fn new(width: Width) -> io::Result<Self> {
        let (backlog, (packets, bytes, work_ns, beat_ns)) =
            (Backlog::new(width).into(), Default::default());
        let (waker, unread_since) = (Waker::new()?.into(), Time::NEVER.0.into());
        Ok(Self { waker, backlog, packets, bytes, unread_since, work_ns, beat_ns })
    }

    fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().expect("no holder panics")
    }
}

/// How a node runs several shards.
pub(crate) struct Plan {
    pub(crate) width: Width,
    /// Whether it has them all the time.
    pub(crate) is_fixed: bool,
    /// What the threads send like; `None` if they read and send through the packet thread, for the sake of its hook.
    pub(crate) outbox: Option<Outbox>,
    /// One for each thread, or none.
    pub(crate) hooks: Vec<Box<dyn ShardHook>>,
    pub(crate) setting: Setting,
}

enum State {
    One,
    Several,
    /// The threads are giving their shards back. The packet thread runs those that it has back.
    Narrowing(Vec<Option<Box<Remote>>>),
}

/// Dropping this waits for the threads, so that the port is free afterwards.
pub(crate) struct Shards {
    plan: Plan,
    state: State,
    meter: Meter,
    demand: Demand,
    flood: FloodWatch,
    /// Whether the kernel steers datagrams to the shards' own sockets at present.
    is_steered: bool,
    trays: Arc<Trays>,
    /// These are by shard, and empty until the node first needs several.
    boards: Arc<[Board]>,
    ends: Vec<(Sender<Post>, Receiver<Said>)>,
    threads: Joiner,
}

impl Shards {
    pub(crate) fn new(plan: Plan, protocol: &mut Layers) -> io::Result<Self> {
        let (meter, demand, flood, is_steered, boards, ends, threads) = Default::default();
        let (state, trays) = (State::One, Trays::new(plan.width).into());
        let mut shards =
            Self { plan, state, meter, demand, flood, is_steered, trays, boards, ends, threads };
        if shards.plan.is_fixed && shards.plan.width > Width::ONE {
            shards.widen(protocol)?;
        }
        Ok(shards)
    }

    /// Follows the load, and passes on all that `protocol` has for the shards. Call this at the end of each turn, with what a
    /// hook [wants](crate::Hook::wants_shards).
    pub(crate) fn end_turn(&mut self, now: Time, protocol: &mut Layers, wanted: Option<bool>) {
        if self.flood.is_due(now) {
            self.flood.judge(now, protocol, self.trays.junk());
            self.follow_flood(protocol);
        }
        if self.plan.width > Width::ONE {
            let needs_several =
                wanted.unwrap_or_else(|| self.plan.is_fixed || self.is_demand_high());
            self.change_width(protocol, needs_several);
        }
        self.deliver(protocol);
    }

    fn is_demand_high(&mut self) -> bool {
        let now = self.plan.setting.clock.now();
        if let Some(own) = self.meter.take(now) {
            let of_shards = self.boards.iter().map(|it| it.work_ns.swap(0, Relaxed)).sum();
            self.demand.note(now, own + Duration::from_nanos(of_shards));
        }
        self.demand.is_high(now)
    }

    fn change_width(&mut self, protocol: &mut Layers, needs_several: bool) {
        match (&self.state, needs_several) {
            (State::One, true) => match self.widen(protocol) {
                Ok(()) => tracing::info!(shards = self.count(), "the load needs several shards"),
                Err(error) => {
                    tracing::warn!(%error, "cannot start threads, so the node keeps to one shard");
                    self.plan.width = Width::ONE;
                }
            },
            (State::Several, false) => {
                self.state = State::Narrowing(self.ends.iter().map(|_| None).collect());
                self.direct_datagrams();
                self.plan.outbox.iter().for_each(|it| it.set_helpers(Vec::new()));
                self.post_to_all(|| Post::GiveBack);
            }
            _ => {}
        }
    }

    /// The sets are given away only once every thread is there.
    fn widen(&mut self, protocol: &mut Layers) -> io::Result<()> {
        if self.ends.is_empty() {
            self.start_threads()?;
        }
        let Plan { width, outbox, .. } = &self.plan;
        for (nth, shard) in protocol.split(*width, outbox.is_some()).into_iter().enumerate() {
            self.post(nth, Post::Shard(shard.into()), true);
        }
        outbox
            .iter()
            .for_each(|it| it.set_helpers(self.boards.iter().map(|it| it.waker.clone()).collect()));
        self.state = State::Several;
        self.follow_flood(protocol);
        Ok(())
    }

    fn start_threads(&mut self) -> io::Result<()> {
        let Plan { width, outbox, hooks, setting, .. } = &mut self.plan;
        if outbox.is_some() {
            setting.socket.warn_if_slow();
        }
        self.boards = (0..width.get()).map(|_| Board::new(*width)).collect::<io::Result<_>>()?;
        for nth in 0..width.get() {
            let ((post, posts), (said, heard)) =
                (crossbeam_channel::unbounded(), crossbeam_channel::unbounded());
            let (boards, trays) = (self.boards.clone(), self.trays.clone());
            let (outbox, hook) = (outbox.as_ref().map(Outbox::sibling), hooks.pop());
            let links = Links { posts, said, boards, trays, outbox, hook };
            let (thread, mailer) =
                (ShardThread::new(nth, links, setting.clone()), setting.mailer.clone());
            let guarded = move || {
                if catch_unwind(AssertUnwindSafe(|| thread.run())).is_err() {
                    mailer.send_now(Command::Stop);
                }
            };
            self.threads
                .0
                .push(std::thread::Builder::new().name("kestrel-shard".into()).spawn(guarded)?);
            self.ends.push((post, heard));
        }
        Ok(())
    }

    fn post(&self, nth: usize, post: Post, is_urgent: bool) {
        // A thread that has panicked has stopped the node.
        _ = self.ends[nth].0.send(post);
        if is_urgent {
            self.boards[nth].waker.wake();
        }
    }

    fn post_to_all(&self, post: impl Fn() -> Post) {
        (0..self.ends.len()).for_each(|nth| self.post(nth, post(), true));
    }

    /// Whether threads read and send beside the packet thread.
    pub(crate) fn are_helping(&self) -> bool {
        matches!(self.state, State::Several) && self.plan.outbox.is_some()
    }

    fn follow_flood(&mut self, protocol: &Layers) {
        let filters = self.flood.is_on && self.are_helping();
        self.trays.set_filter(filters.then(|| Filter::new(protocol.env.now, protocol)));
        self.direct_datagrams();
    }

    /// A flood could be aimed at one thread by its class. So in one the kernel does not steer, and all shards read the first socket.
    fn direct_datagrams(&mut self) {
        let steers = self.are_helping() && !self.flood.is_on;
        if steers != self.is_steered {
            self.is_steered = self.plan.setting.socket.steer(steers);
        }
        let share = self.are_helping() && !self.is_steered;
        if self.trays.share_a_socket.swap(share, Relaxed) != share {
            self.boards.iter().for_each(|it| it.waker.wake());
        }
    }

    /// Whether the shards read the node's first socket, so that the packet thread must not.
    pub(crate) fn read_for_the_core(&self) -> bool {
        self.trays.share_a_socket.load(Relaxed)
    }

    /// Where the datagrams are that shards have read for the packet thread, once there can be any.
    pub(crate) fn trays(&self) -> Option<Arc<Trays>> {
        (!self.ends.is_empty()).then(|| self.trays.clone())
    }

    /// Looks for a flood of recorded datagrams among those that the packet thread has read itself.
    pub(crate) fn note_read(&self, inbox: &Inbox) {
        self.trays.note_repeats(inbox);
    }

    pub(crate) fn is_flooded(&self) -> bool {
        self.flood.is_on
    }

    pub(crate) fn dropped(&self) -> Dropped {
        self.trays.dropped()
    }

    /// Adds what the threads have counted on the way to the protocol.
    pub(crate) fn add_outcomes(&self, counters: &mut Counters) {
        self.dropped().outcomes.iter().for_each(|(outcome, n)| counters.add(outcome, n as usize));
        counters.add(Counter::StrayShreds, self.trays.strays.load(Relaxed) as usize);
    }

    /// How many shards the node has.
    pub(crate) fn count(&self) -> usize {
        if matches!(self.state, State::One) { 1 } else { self.plan.width.get() }
    }

    /// Gives `protocol` what the shards have reported. Like datagrams, reports wait for a busy node's next beat.
    pub(crate) fn hear(&mut self, now: Time, protocol: &mut Layers) {
        for (nth, (_, heard)) in self.ends.iter().enumerate() {
            for said in heard.try_iter().take(heard.len()) {
                match (said, &mut self.state) {
                    (Said::Reports(reports), _) => protocol.hear(now, reports),
                    (Said::Shard(shard), State::Narrowing(back)) => back[nth] = Some(shard),
                    (Said::Shard(_), _) => {
                        unreachable!("a thread gives its shard back only when it is asked")
                    }
                }
            }
        }
        let State::Narrowing(back) = &mut self.state else { return };
        for (shard, board) in back.iter_mut().zip(&*self.boards) {
            let Some(shard) = shard else { continue };
            let deliveries = board.backlog().take();
            deliveries.into_iter().for_each(|it| shard.take(now, it));
            shard.tick(now).into_iter().for_each(|it| protocol.hear(now, it));
        }
        if back.iter().all(Option::is_some) {
            protocol.merge(now, back.drain(..).flatten().map(|it| *it).collect());
            self.state = State::One;
            tracing::info!("one shard is enough again");
        }
    }

    /// Passes on all that `protocol` has for the shards.
    pub(crate) fn deliver(&self, protocol: &mut Layers) {
        if matches!(self.state, State::One) {
            return;
        }
        let mut dropped = 0;
        protocol.take_deliveries(|nth, deliveries| {
            self.wait_for_room(nth);
            let is_urgent = deliveries.iter().any(Delivery::is_urgent);
            let mut backlog = self.boards[nth].backlog();
            deliveries.into_iter().for_each(|it| backlog.push(it));
            dropped += backlog.take_dropped();
            drop(backlog);
            if is_urgent {
                self.wake(nth);
            }
        });
        protocol.out.count_many(Counter::PacketQueueFull, dropped);
    }

    /// Wakes the thread that has this shard.
    fn wake(&self, nth: usize) {
        match self.is_back(nth) {
            true => self.plan.setting.mailer.wake(),
            false => self.boards[nth].waker.wake(),
        }
    }

    fn is_back(&self, nth: usize) -> bool {
        matches!(&self.state, State::Narrowing(back) if back[nth].is_some())
    }

    /// Orders cannot be dropped, so a thread that has taken none for very long holds up the node. Whatever it says shows that it
    /// runs, and may be that it has given its shard back.
    fn wait_for_room(&self, nth: usize) {
        let is_silent = || {
            let mut select = Select::new();
            select.recv(&self.ends[nth].1);
            select.ready_timeout(WAIT_FOR_A_SHARD).is_err()
        };
        while self.boards[nth].backlog().is_full() && !self.is_back(nth) && is_silent() {
            self.wake(nth);
        }
    }

    /// Has the threads read and send by another socket. They read the former for as long as it is open.
    pub(crate) fn move_to(&mut self, socket: &Arc<Socket>) {
        self.plan.outbox.iter_mut().for_each(|it| it.move_to(socket.clone()));
        (self.plan.setting.socket, self.is_steered) = (socket.clone(), false);
        self.post_to_all(|| Post::Socket(socket.clone()));
        self.direct_datagrams();
    }

    /// Since when datagrams have waited for any shard.
    pub(crate) fn unread_since(&self) -> Time {
        self.boards
            .iter()
            .map(|it| Time(it.unread_since.load(Relaxed)))
            .fold(Time::NEVER, Time::min)
    }

    pub(crate) fn set_beat(&self, beat: Duration) {
        self.boards.iter().for_each(|it| it.beat_ns.store(beat.as_nanos() as u64, Relaxed));
    }

    /// The datagrams that the shards' threads have given them, and their length.
    pub(crate) fn received(&self) -> (u64, u64) {
        self.boards.iter().fold((0, 0), |(packets, bytes), board| {
            (packets + board.packets.load(Relaxed), bytes + board.bytes.load(Relaxed))
        })
    }
}

impl Drop for Shards {
    fn drop(&mut self) {
        self.post_to_all(|| Post::Stop);
    }
}
