//! The send threads, and what waits for them.
//!
//! A pile is cut into *chunks*. As many threads are started or woken as will send all that waits in
//! [`TIME_PER_THREAD`], so a light load costs one wake-up and a heavy one gets every thread. The packet thread wakes
//! only the first, and each wakes the next if enough is still waiting.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use super::RANKS;
use super::pile::Pile;
use super::sender::{Sender, Unsent};
use crate::joiner::Joiner;

/// How long a thread sends before it looks for something more urgent.
const TIME_PER_CHUNK: Duration = Duration::from_micros(150);

/// How much sending is worth another thread.
const TIME_PER_THREAD: Duration = Duration::from_micros(500);

/// Beyond this many waiting bytes a rank's datagrams are dropped, the bulk ones first, as a router would drop them.
const MAX_QUEUED_BYTES: [usize; RANKS] = [32 << 20, 24 << 20, 16 << 20];

/// How long a thread waits for room in the socket buffer, before it drops its chunk.
const SEND_BUFFER_TIMEOUT: Duration = Duration::from_millis(100);

/// How long a thread goes on sending after it has seen a stop. Only a link that is slower than declared needs more.
const TIME_TO_STOP: Duration = Duration::from_secs(2);

/// A short datagram counts for this much while it waits, which is about the memory that it takes.
const LEAST_QUEUED_BYTES: usize = 256;

pub(super) struct Chunk {
    pile: Arc<Pile>,
    unsent: Unsent,
    pub(super) bytes: usize,
    time_to_send: Duration,
}

impl Chunk {
    /// Cuts a chunk off the front of `unsent`.
    fn cut(pile: &Arc<Pile>, unsent: &mut Unsent) -> Option<Self> {
        let (mut end, mut bytes, mut time_to_send) = (unsent.start, 0, Duration::ZERO);
        while end < unsent.end && time_to_send < TIME_PER_CHUNK {
            let batch = &pile.batches[end];
            bytes += batch.bytes.max(batch.datagrams * LEAST_QUEUED_BYTES);
            (end, time_to_send) = (end + 1, time_to_send + batch.time_to_send());
        }
        let front = Unsent { end, ..*unsent };
        (unsent.start, unsent.skipped) = (end, 0);
        (!front.is_empty()).then(|| Self { pile: pile.clone(), unsent: front, bytes, time_to_send })
    }

    fn send(mut self, sender: &mut Sender) {
        sender.send(&self.pile, &mut self.unsent);
        let mut sent_at = Instant::now();
        while !self.unsent.is_empty() {
            if sent_at.elapsed() >= SEND_BUFFER_TIMEOUT {
                return sender.give_up(&self.pile, self.unsent);
            }
            sender.socket.wait_for_room();
            if sender.send(&self.pile, &mut self.unsent) {
                sent_at = Instant::now();
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    /// By rank.
    pub(super) chunks: [VecDeque<Chunk>; RANKS],
    pub(super) bytes: usize,
    time_to_send: Duration,
    /// The threads that are sending a chunk.
    busy_threads: usize,
    is_closed: bool,
}

impl Backlog {
    fn wanted_threads(&self) -> usize {
        self.time_to_send.div_duration_f32(TIME_PER_THREAD).ceil() as usize
    }
}

#[derive(Default)]
struct Shared {
    backlog: Mutex<Backlog>,
    has_work: Condvar,
}

impl Shared {
    fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().expect("no holder panics")
    }

    fn wake_one_if_wanted(&self, backlog: MutexGuard<'_, Backlog>) {
        let is_wanted = backlog.busy_threads < backlog.wanted_threads();
        drop(backlog);
        if is_wanted {
            self.has_work.notify_one();
        }
    }

    /// Waits for the most urgent chunk, and says whether the backlog is closed. `None` once there will be no more.
    fn next(&self) -> Option<(Chunk, bool)> {
        let mut backlog = self.backlog();
        backlog.busy_threads -= 1;
        let is_idle = |it: &mut Backlog| it.bytes == 0 && !it.is_closed;
        backlog = self.has_work.wait_while(backlog, is_idle).expect("no holder panics");
        backlog.busy_threads += 1;
        let chunk = backlog.chunks.iter_mut().find_map(VecDeque::pop_front)?;
        backlog.bytes -= chunk.bytes;
        backlog.time_to_send -= chunk.time_to_send;
        let is_closed = backlog.is_closed;
        self.wake_one_if_wanted(backlog);
        Some((chunk, is_closed))
    }

    /// The life of a send thread.
    fn serve(&self, sender: &mut Sender) {
        self.backlog().busy_threads += 1;
        let mut closed_at = None;
        while let Some((chunk, is_closed)) = self.next() {
            if is_closed && closed_at.get_or_insert_with(Instant::now).elapsed() > TIME_TO_STOP {
                sender.give_up(&chunk.pile, chunk.unsent);
            } else {
                chunk.send(sender);
            }
        }
    }
}

/// Dropping this lets the threads send what waits, since its callers may have been told that it has left.
/// The port is free afterwards.
pub(super) struct SendThreads {
    shared: Arc<Shared>,
    pub(super) running: Joiner,
    pub(super) max_threads: usize,
}

impl SendThreads {
    pub(super) fn new(max_threads: usize) -> Self {
        Self { shared: Arc::default(), running: Joiner::default(), max_threads }
    }

    pub(super) fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.shared.backlog()
    }

    /// Leaves to the threads as much of what is `unsent` as there is room for. A new thread gets a clone of `sender`.
    pub(super) fn hand_over(
        &mut self,
        sender: &Sender,
        rank: usize,
        pile: &Arc<Pile>,
        unsent: &mut Unsent,
    ) {
        let mut backlog = self.shared.backlog();
        while self.max_threads > 0
            && backlog.bytes <= MAX_QUEUED_BYTES[rank]
            && let Some(chunk) = Chunk::cut(pile, unsent)
        {
            backlog.bytes += chunk.bytes;
            backlog.time_to_send += chunk.time_to_send;
            backlog.chunks[rank].push_back(chunk);
        }
        let wanted = backlog.wanted_threads();
        self.shared.wake_one_if_wanted(backlog);
        if self.running.0.len() < wanted.min(self.max_threads) {
            self.start(sender.clone());
        }
    }

    /// If the system refuses a thread, the next hand-over tries again.
    fn start(&mut self, mut sender: Sender) {
        let shared = self.shared.clone();
        let serve = move || shared.serve(&mut sender);
        self.running.0.extend(thread::Builder::new().name("kestrel-send".into()).spawn(serve));
    }

    /// Sends what waits, but for the bulk datagrams, and ends the threads. Others start when they are needed.
    pub(super) fn finish(&mut self, sender: &Sender) {
        self.backlog().chunks[super::BULK]
            .drain(..)
            .for_each(|it| sender.give_up(&it.pile, it.unsent));
        self.close();
        self.shared = Arc::default();
    }

    fn close(&mut self) {
        self.backlog().is_closed = true;
        self.shared.has_work.notify_all();
        self.running = Joiner::default();
    }
}

impl Drop for SendThreads {
    fn drop(&mut self) {
        self.close();
    }
}
