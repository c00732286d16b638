//! The datagrams that wait to be sent, which all of a node's threads share.
//!
//! They wait in *lanes*, each for some peers and classes. Any thread may send a lane's oldest *chunk*, but only one at a time,
//! so datagrams leave in the order of their numbers (W4). As many shards are woken as will send all that waits in
//! [`TIME_PER_THREAD`]: each wakes the next if enough is still waiting.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use super::pile::{Batch, Pile};
use super::sender::{Sender, Unsent};
use crate::waker::Waker;

/// One further lane, which goes before the others, has the [express](Batch::is_express) datagrams.
const LANES: usize = 16;

/// How long a thread sends before it looks for something more urgent.
const TIME_PER_CHUNK: Duration = Duration::from_micros(150);

/// How much sending is worth another thread.
pub(crate) const TIME_PER_THREAD: Duration = Duration::from_micros(500);

/// While the socket is full, each rank's datagrams are dropped beyond this many waiting bytes, as a router would drop them.
const MAX_QUEUED_BYTES: [usize; 3] = [32 << 20, 24 << 20, 16 << 20];

/// Otherwise so much can wait only behind a thread that is kept from running.
const MAX_BYTES_WITH_ROOM: usize = 64 << 20;

/// A full socket is tried again after the first time. Whenever it has taken nothing for the second, a chunk is dropped.
const RETRY_PERIOD: Duration = Duration::from_micros(500);
const SEND_BUFFER_TIMEOUT: Duration = Duration::from_millis(100);

/// A short datagram counts for this much while it waits, which is about the memory that it takes.
const LEAST_QUEUED_BYTES: usize = 256;

fn lane_of(batch: &Batch) -> usize {
    if batch.is_express { LANES } else { batch.stream() % LANES }
}

struct Chunk {
    pile: Arc<Pile>,
    unsent: Unsent,
    /// How many piles were queued before its own.
    age: usize,
    bytes: usize,
    time_to_send: Duration,
}

impl Chunk {
    /// Cuts a chunk of one lane and rank off the front of `unsent`.
    fn cut(pile: &Arc<Pile>, unsent: &mut Unsent, age: usize) -> Option<Self> {
        let first = unsent.batches(pile).next()?;
        let is_alike = |it: &&Batch| (lane_of(it), it.rank) == (lane_of(first), first.rank);
        let (mut end, mut bytes, mut time_to_send) = (unsent.start, 0, Duration::ZERO);
        for batch in unsent.batches(pile).take_while(is_alike) {
            bytes += batch.bytes.max(batch.datagrams * LEAST_QUEUED_BYTES);
            (end, time_to_send) = (end + 1, time_to_send + batch.time_to_send());
            if time_to_send >= TIME_PER_CHUNK {
                break;
            }
        }
        let front = Unsent { end, ..*unsent };
        (unsent.start, unsent.skipped) = (end, 0);
        Some(Self { pile: pile.clone(), unsent: front, age, bytes, time_to_send })
    }
}

/// A socket that has refused datagrams, and has not taken a whole chunk since.
#[derive(Clone, Copy)]
struct Full {
    took_some_at: Instant,
    retry_at: Instant,
}

#[derive(Default)]
struct State {
    lanes: [VecDeque<Chunk>; LANES + 1],
    /// A bit for each lane of which a thread is sending a chunk.
    taken: u32,
    piles: usize,
    time_to_send: Duration,
    full: Option<Full>,
    /// The threads that may be woken to send.
    helpers: Vec<Arc<Waker>>,
}

impl State {
    /// The lane whose chunk should be sent next.
    fn next_lane(&self) -> Option<usize> {
        let fronts = self.lanes.iter().enumerate().filter(|it| self.taken & 1 << it.0 == 0);
        let fronts = fronts.filter_map(|(lane, it)| Some((lane != LANES, it.front()?.age, lane)));
        fronts.min().map(|(.., lane)| lane)
    }

    fn wanted_helper(&self) -> Option<Arc<Waker>> {
        let is_wanted = TIME_PER_THREAD * self.taken.count_ones() < self.time_to_send;
        let idle = self.helpers.iter().find(|it| it.is_waiting());
        idle.filter(|_| is_wanted && self.next_lane().is_some()).cloned()
    }

    fn retry_in(&self) -> Duration {
        self.full.map_or(Duration::ZERO, |it| it.retry_at.saturating_duration_since(Instant::now()))
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    state: Mutex<State>,
    /// Those that wait or are being sent. It changes only under the lock.
    bytes: AtomicUsize,
}

impl Backlog {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub(super) fn set_helpers(&self, helpers: Vec<Arc<Waker>>) {
        self.state().helpers = helpers;
    }

    pub(super) fn has_idle_helper(&self) -> bool {
        self.state().helpers.iter().any(|it| it.is_waiting())
    }

    /// Wakes one more thread, if enough is waiting.
    pub(super) fn call_helper(&self) {
        let helper = self.state().wanted_helper();
        helper.inspect(|it| it.wake());
    }

    /// How soon [`Self::send_next`] may have something to do, unless more is queued.
    pub(super) fn due_in(&self) -> Duration {
        if self.bytes() == 0 {
            return Duration::MAX;
        }
        let state = self.state();
        state.next_lane().map_or(Duration::MAX, |_| state.retry_in())
    }

    /// Queues as much of what is `unsent` as there is room for, and has `sender` count the rest as lost.
    pub(super) fn push(&self, sender: &Sender, mut pile: Pile, mut unsent: Unsent) {
        let age = {
            let piles = &mut self.state().piles;
            std::mem::replace(piles, *piles + 1)
        };
        // A batch that has been begun stays in front. The lanes take turns at coming last, where room may run out.
        let unbegun = unsent.start + usize::from(unsent.skipped > 0);
        pile.batches[unbegun..].sort_by_key(|it| (lane_of(it) + age) % (LANES + 1));
        let (pile, mut refused) = (Arc::new(pile), Vec::new());
        let mut state = self.state();
        while let Some(chunk) = Chunk::cut(&pile, &mut unsent, age) {
            let first = &pile.batches[chunk.unsent.start];
            let room =
                state.full.map_or(MAX_BYTES_WITH_ROOM, |_| MAX_QUEUED_BYTES[first.rank as usize]);
            if self.bytes() > room {
                refused.push(chunk.unsent);
            } else {
                self.bytes.fetch_add(chunk.bytes, Relaxed);
                state.time_to_send += chunk.time_to_send;
                state.lanes[lane_of(first)].push_back(chunk);
            }
        }
        drop(state);
        refused.into_iter().for_each(|it| sender.give_up(&pile, it));
    }

    /// Sends the next chunk. Returns false if there is none for this thread, or the socket is full.
    pub(super) fn send_next(&self, sender: &mut Sender) -> bool {
        let mut state = self.state();
        let Some(lane) = state.next_lane().filter(|_| state.retry_in().is_zero()) else {
            return false;
        };
        let mut chunk = state.lanes[lane].pop_front().expect("the lane has one");
        state.taken |= 1 << lane;
        let (helper, full) = (state.wanted_helper(), state.full);
        drop(state);
        helper.filter(|_| full.is_none()).inspect(|it| it.wake());

        let has_moved = sender.send(&chunk.pile, &mut chunk.unsent);
        let mut full = (!chunk.unsent.is_empty()).then(|| {
            let now = Instant::now();
            let took_some_at = full.filter(|_| !has_moved).map_or(now, |it| it.took_some_at);
            Full { took_some_at, retry_at: now + RETRY_PERIOD }
        });
        if let Some(full) =
            full.as_mut().filter(|it| it.took_some_at.elapsed() >= SEND_BUFFER_TIMEOUT)
        {
            sender.give_up(&chunk.pile, chunk.unsent);
            (chunk.unsent.start, full.took_some_at) = (chunk.unsent.end, Instant::now());
        }
        let mut state = self.state();
        (state.taken, state.full) = (state.taken & !(1 << lane), full);
        if chunk.unsent.is_empty() {
            self.bytes.fetch_sub(chunk.bytes, Relaxed);
            state.time_to_send -= chunk.time_to_send;
        } else {
            state.lanes[lane].push_front(chunk);
        }
        full.is_none()
    }

    #[cfg(test)]
    pub(super) fn find_socket_full(&self) {
        self.state().full = Some(Full { took_some_at: Instant::now(), retry_at: Instant::now() });
    }

    /// Has `sender` count all that waits as lost.
    pub(super) fn give_up(&self, sender: &Sender) {
        let State { lanes, time_to_send, .. } = &mut *self.state();
        for chunk in lanes.iter_mut().flat_map(|it| it.drain(..)) {
            sender.give_up(&chunk.pile, chunk.unsent);
            self.bytes.fetch_sub(chunk.bytes, Relaxed);
            *time_to_send -= chunk.time_to_send;
        }
    }
}
