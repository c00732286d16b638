//! Threads that read the socket in the packet thread's place while datagrams come fast.
//!
//! At such rates a socket's buffer holds only a few milliseconds, and reading it would take much of the packet thread's
//! time. So one thread reads under heavy load, and all of them during a [flood], when they also drop the junk. At other
//! times they sleep, or have never been started, and the packet thread reads for itself.

mod flood;
mod queue;
mod repeats;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::Duration;

use kestrel_protocol::{Counters, Link, Time};

use self::flood::{Filter, FloodWatch, Verdict};
pub(crate) use self::queue::DATAGRAMS_PER_BUFFER;
use self::queue::{Buffer, Queue};
use self::repeats::Repeats;
use crate::joiner::Joiner;
use crate::net::message::BATCH;
use crate::net::socket::{Inbox, Socket};
use crate::quic::Dock;

/// The most datagrams that may wait for the packet thread. Further ones wait in the socket.
const QUEUED_DATAGRAMS: usize = 16_384;

/// The load is heavy once datagrams have run [`HEAVY_LEAD`] ahead of one in this time, and until they have fallen back.
/// That is a little more than a link of 1 Gbit/s can bring.
const HEAVY_SPACING: Duration = Duration::from_micros(8);
const HEAVY_LEAD: Duration = Duration::from_millis(10);

/// A heavy load counts as one through a pause of up to this long.
const LONGEST_LEAD: Duration = Duration::from_millis(50);

/// How long a thread lets datagrams collect once it has emptied the socket, or has found the queue full.
const NAP: Duration = Duration::from_micros(200);

/// How long a thread waits for a datagram before it looks whether it is still needed.
const LONGEST_WAIT: Duration = Duration::from_millis(5);

/// The junk that the threads have dropped.
#[derive(Clone, Default)]
pub(crate) struct Dropped {
    /// The datagrams by the reason for dropping them, as the protocol would have counted them.
    pub(crate) outcomes: Counters,
    pub(crate) packets: u64,
    pub(crate) bytes: u64,
}

#[derive(Default)]
struct State {
    /// How many threads are to read; and how many do, or have yet to queue what they have read.
    wanted: usize,
    reading: usize,
    filter: Option<Arc<Filter>>,
    is_closed: bool,
    queue: Queue,
    dropped: Dropped,
    /// About how many repeats have been queued while there was no filter.
    unfiltered_repeats: u64,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    is_wanted: Condvar,
    repeats: LazyLock<Repeats>,
    quic: OnceLock<Arc<Dock>>,
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

/// Watches the load, and has as many threads read as it calls for.
pub(crate) struct Readers {
    socket: Arc<Socket>,
    max_threads: usize,
    shared: Arc<Shared>,
    threads: Joiner,
    flood_watch: FloodWatch,
    /// When the latest datagrams would have come at [`HEAVY_SPACING`].
    spaced_until: Time,
    is_heavy: bool,
}

impl Readers {
    pub(crate) fn new(socket: Arc<Socket>, max_threads: usize) -> Self {
        let (shared, threads, flood_watch, spaced_until, is_heavy) = Default::default();
        Self { socket, max_threads, shared, threads, flood_watch, spaced_until, is_heavy }
    }

    /// Has the threads offer QUIC's datagrams to `dock`.
    pub(crate) fn share_port_with(&self, dock: Arc<Dock>) {
        self.shared.quic.get_or_init(|| dock);
    }

    /// Reads another socket from now on.
    pub(crate) fn move_to(&mut self, socket: Arc<Socket>) {
        self.end_threads();
        self.socket = socket;
    }

    /// Whether datagrams are to be taken from [`Self::take`], and not from the socket. Nothing wakes the
    /// packet thread for those.
    pub(crate) fn is_on(&self) -> bool {
        let state = self.shared.state();
        state.wanted + state.reading + state.queue.len() > 0
    }

    /// Whether so many datagrams reach the packet thread that it should do nothing which others can.
    pub(crate) fn is_heavy(&self) -> bool {
        self.is_heavy && self.max_threads > 0
    }

    pub(crate) fn is_filtering(&self) -> bool {
        let state = self.shared.state();
        state.wanted > 0 && state.filter.is_some()
    }

    /// Takes the next datagrams that have been read.
    pub(crate) fn take(&self) -> Option<Buffer> {
        self.shared.state().queue.take()
    }

    pub(crate) fn give_back(&self, used: Buffer) {
        self.shared.state().queue.give_back(used);
    }

    pub(crate) fn dropped(&self) -> Dropped {
        self.shared.state().dropped.clone()
    }

    /// Follows the load. Call this in every turn, with the number of datagrams that it handled, and whether it
    /// `is_behind`: it left some waiting, so that they come faster than their number shows.
    pub(crate) fn adjust(&mut self, now: Time, protocol: &Link, datagrams: usize, is_behind: bool) {
        let lead = self.spaced_until - now + HEAVY_SPACING * datagrams as u32;
        let lead = lead.clamp(HEAVY_LEAD * u32::from(is_behind), LONGEST_LEAD);
        let mut state = self.shared.state();
        let has_let_up = now >= self.spaced_until && state.queue.len() == 0;
        self.is_heavy = lead >= HEAVY_LEAD || (self.is_heavy && !has_let_up);
        self.spaced_until = now + lead;
        if self.flood_watch.is_due(now) {
            let junk = state.dropped.packets + state.unfiltered_repeats;
            let is_flood = self.flood_watch.judge(now, protocol, junk);
            state.filter = is_flood.then(|| Filter::new(now, protocol).into());
        }
        let wanted = if state.filter.is_some() { self.max_threads } else { self.is_heavy().into() };
        if wanted == 0 {
            state.queue.shrink();
        }
        // If the system refuses a thread, the next turn tries again.
        let number = self.threads.0.len();
        if number < wanted {
            let reader =
                Reader { socket: self.socket.clone(), shared: self.shared.clone(), number };
            let builder = thread::Builder::new().name("kestrel-receive".into());
            self.threads.0.extend(builder.spawn(move || reader.run()));
        }
        let wanted = wanted.min(self.threads.0.len());
        if std::mem::replace(&mut state.wanted, wanted) < wanted {
            self.shared.is_wanted.notify_all();
        }
    }

    fn end_threads(&mut self) {
        self.shared.state().is_closed = true;
        self.shared.is_wanted.notify_all();
        self.threads = Joiner::default();
        let mut state = self.shared.state();
        (state.is_closed, state.wanted) = (false, 0);
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        self.end_threads();
    }
}

/// One of the threads. It reads while more than `number` are wanted.
struct Reader {
    socket: Arc<Socket>,
    shared: Arc<Shared>,
    number: usize,
}

impl Reader {
    fn run(self) {
        let mut inbox = Inbox::default();
        loop {
            let rests = |it: &mut State| self.number >= it.wanted && !it.is_closed;
            let state = self.shared.is_wanted.wait_while(self.shared.state(), rests);
            let mut state = state.expect("no holder panics");
            if state.is_closed {
                return;
            }
            let (filter, has_room) = (state.filter.clone(), state.queue.len() < QUEUED_DATAGRAMS);
            state.reading += 1;
            drop(state);
            if has_room {
                self.socket.receive(&mut inbox);
                self.pass_on(&inbox, filter.as_deref());
            }
            self.shared.state().reading -= 1;
            if has_room && inbox.datagrams().next().is_none() {
                self.socket.wait_for_datagram(LONGEST_WAIT);
            } else if !has_room || !inbox.is_full() {
                thread::sleep(NAP);
            }
        }
    }

    fn pass_on(&self, inbox: &Inbox, filter: Option<&Filter>) {
        let repeats = &*self.shared.repeats;
        if filter.is_none()
            && let seen @ 1.. = repeats.estimate(inbox.datagrams())
        {
            self.shared.state().unfiltered_repeats += seen;
        }
        let verdicts = filter.map(|it| it.judge(inbox, repeats)).into_iter().flatten();
        let verdicts = verdicts.chain(std::iter::repeat(Verdict::PASS));
        let is_quic =
            |(ends, bytes)| self.shared.quic.get().is_some_and(|it| it.takes(ends, bytes));
        let arrived = inbox.with_ends().zip(verdicts).filter(|&(it, _)| !is_quic(it));
        let mut arrived = Vec::from_iter(arrived).into_iter().peekable();
        while arrived.peek().is_some() {
            // The lock is given up every few microseconds, so that the packet thread does not wait for long.
            let State { queue, dropped, .. } = &mut *self.shared.state();
            for ((&ends, datagram), verdict) in arrived.by_ref().take(BATCH) {
                if queue.len() < verdict.queue_limit {
                    queue.push(ends, datagram);
                } else {
                    dropped.outcomes.add(verdict.dropped_as, 1);
                    dropped.packets += 1;
                    dropped.bytes += datagram.len() as u64;
                }
            }
        }
    }
}
