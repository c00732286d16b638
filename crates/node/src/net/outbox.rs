//! Sending: collects one turn's datagrams, and joins those for the same peer into GSO batches.
//!
//! The packet thread sends them itself as long as that is quick. If there are too many, or the
//! socket buffer is full, it hands them in *chunks* to send threads, which start when first needed.
//! Every datagram is either sent or counted as lost. Datagrams may leave in any order, but votes
//! go first, and those that the protocol marks as bulk go last.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, select_biased};
use kestrel_protocol::{Greeting, MAX_DATAGRAM_BYTES, Packet, Transmit, ValidatorIndex};

use crate::layers::Layers;
use crate::net::message::{BATCH, GsoBatch};
use crate::net::socket::Socket;
use crate::stats::NetworkStats;

/// About how long the kernel takes to send one GSO batch. The packet thread sends for itself only
/// as many batches as fit in one turn.
const TIME_PER_GSO_BATCH: Duration = Duration::from_micros(10);

/// How many GSO batches a send thread is handed at a time.
const GSO_BATCHES_PER_CHUNK: usize = 32;

/// The most chunks of one lane that may wait for a send thread: about 100 ms of sending.
const MAX_QUEUED_CHUNKS: usize = 2048;

/// While more bytes than this wait for the send threads, the packet thread sends what the socket will take.
/// Otherwise threads that are short of processor time would leave whole blocks waiting in memory.
const MAX_BACKLOG_BYTES: usize = 4 << 20;

/// Only a full socket lets more than that wait: the link is slower than it is declared to be. Beyond this many
/// bytes a lane's datagrams are dropped, the bulk lane's first, as a router would drop them.
const MAX_QUEUED_BYTES: [usize; LANES] = [32 << 20, 24 << 20, 16 << 20];

/// The lanes, in the order in which they are sent.
const VOTES: usize = 0;
const URGENT: usize = 1;
const BULK: usize = 2;
const LANES: usize = 3;

/// Another send thread is started when this many chunks are waiting for each running one.
const CHUNKS_PER_THREAD: usize = 2;

/// How long a send thread waits for room in the socket buffer, before it drops its chunk.
const SEND_BUFFER_TIMEOUT: Duration = Duration::from_millis(100);

/// A datagram to send: one of the protocol's packets, or raw bytes from a hook.
pub(crate) enum Datagram {
    Packet(Packet),
    Raw(Bytes),
}

impl Datagram {
    fn len(&self) -> usize {
        match self {
            Self::Packet(packet) => packet.wire_len(),
            Self::Raw(bytes) => bytes.len(),
        }
    }

    fn append_to(&self, out: &mut Vec<u8>) {
        match self {
            Self::Packet(packet) => packet.write_to(out),
            Self::Raw(bytes) => out.extend_from_slice(bytes),
        }
    }
}

/// Where a datagram goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Destination {
    Member(ValidatorIndex),
    /// A guest, or a node that is being greeted.
    Address(SocketAddr),
}

impl Destination {
    /// Where `peer` is; `None` if it is a guest that has been dropped.
    pub(crate) fn of(protocol: &Layers, peer: ValidatorIndex) -> Option<Self> {
        match peer.is_guest() {
            true => protocol.guest_address(peer).map(Self::Address),
            false => Some(Self::Member(peer)),
        }
    }

    fn address(self, members: &Addresses) -> SocketAddr {
        match self {
            Self::Member(member) => members[member.get()],
            Self::Address(address) => address,
        }
    }
}

struct QueuedDatagram {
    peer: Destination,
    len: u32,
    datagram: Datagram,
}

/// Each validator's address, by validator index.
type Addresses = Arc<[SocketAddr]>;

/// Datagrams for a send thread, with the addresses that applied when they were queued.
type Chunk = (Vec<QueuedDatagram>, Addresses);

fn bytes_of(datagrams: &[QueuedDatagram]) -> usize {
    datagrams.iter().map(|queued| queued.len as usize).sum()
}

/// Splits `datagrams` into runs that have one peer and one length, so that each can be one GSO
/// batch.
fn runs(datagrams: &[QueuedDatagram], gso: bool) -> impl Iterator<Item = &[QueuedDatagram]> {
    let joins = move |a: &QueuedDatagram, b: &QueuedDatagram| {
        gso && (a.peer, a.len) == (b.peer, b.len)
            && (1..=MAX_DATAGRAM_BYTES).contains(&(a.len as usize))
    };
    datagrams.chunk_by(joins).flat_map(|run| run.chunks(GsoBatch::MAX_DATAGRAMS))
}

#[derive(Default)]
struct SendCounters {
    packets: AtomicU64,
    bytes: AtomicU64,
    with_gso: AtomicU64,
    gso_refusals: AtomicU64,
    dropped: AtomicU64,
    errors: AtomicU64,
    /// The bytes of the chunks that wait for a send thread.
    backlog: AtomicUsize,
}

fn add(counter: &AtomicU64, amount: usize) {
    counter.fetch_add(amount as u64, Relaxed);
}

/// Sends datagrams in batched system calls. Each thread that sends has its own.
#[derive(Clone)]
struct BatchSender {
    socket: Arc<Socket>,
    counters: Arc<SendCounters>,
    /// The bytes for one system call, copied end to end.
    staging: Vec<u8>,
}

impl BatchSender {
    /// Sends `datagrams` until the socket buffer is full. Returns how many were sent or refused.
    fn send(&mut self, datagrams: &[QueuedDatagram], addresses: &Addresses) -> usize {
        let mut done = 0;
        while done < datagrams.len() {
            match self.send_batch(&datagrams[done..], addresses) {
                Some(count) => done += count,
                None => break,
            }
        }
        done
    }

    fn send_batch(&mut self, datagrams: &[QueuedDatagram], addresses: &Addresses) -> Option<usize> {
        self.staging.clear();
        let mut staged = ArrayVec::<_, BATCH>::new();
        for run in runs(datagrams, self.socket.has_gso()).take(BATCH) {
            let start = self.staging.len();
            run.iter().for_each(|queued| queued.datagram.append_to(&mut self.staging));
            staged.push((&run[0], start..self.staging.len()));
            if self.staging.len() >= 2 * BATCH * MAX_DATAGRAM_BYTES {
                break;
            }
        }
        let gso_batches =
            ArrayVec::<_, BATCH>::from_iter(staged.into_iter().map(|(first, range)| GsoBatch {
                to: self.socket.route(first.peer.address(addresses)),
                bytes: &self.staging[range],
                datagram_len: first.len as usize,
            }));
        let (mut left, mut done) = (&gso_batches[..], 0);
        while let Some(first) = left.first() {
            let (batches, datagrams) = match self.socket.send(left) {
                Ok(sent) => (sent, self.count(&left[..sent])),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => (1, self.send_singly(first, &error)),
            };
            (left, done) = (&left[batches..], done + datagrams);
        }
        (done > 0).then_some(done)
    }

    /// Sends the datagrams of a refused GSO batch one by one. That works if the route is too narrow
    /// for them, since the kernel cuts a single datagram into fragments but not those of a batch.
    ///
    /// The refusal is not remembered. A route changes, and one forged ICMP message can narrow it,
    /// so the next batch is offered whole again, at the cost of one system call.
    fn send_singly(&self, refused: &GsoBatch, error: &io::Error) -> usize {
        let singles = refused.bytes.chunks(refused.datagram_len.max(1));
        let singles = Vec::from_iter(singles.map(|bytes| GsoBatch { bytes, ..*refused }));
        let sent = self.count(&singles[..self.socket.send(&singles).unwrap_or(0)]);
        if sent > 1 {
            let refusals = self.counters.gso_refusals.fetch_add(1, Relaxed) + 1;
            // Ever rarer lines keep a lasting fault from filling the log.
            if refusals.is_power_of_two() {
                let peer = refused.to;
                tracing::warn!(%peer, %error, refusals, "a route refuses GSO; is its MTU too small?");
            }
        }
        add(&self.counters.errors, refused.datagrams() - sent);
        refused.datagrams()
    }

    fn count(&self, sent: &[GsoBatch]) -> usize {
        let sizes = || sent.iter().map(GsoBatch::datagrams);
        add(&self.counters.packets, sizes().sum());
        add(&self.counters.with_gso, sizes().filter(|&size| size > 1).sum());
        add(&self.counters.bytes, sent.iter().map(|gso_batch| gso_batch.bytes.len()).sum());
        sizes().sum()
    }

    /// The main loop of a send thread. It takes a lane's chunk only when no earlier lane has one.
    fn serve(mut self, [votes, urgent, bulk]: [Receiver<Chunk>; LANES]) {
        let next = || {
            select_biased! {
                recv(votes) -> chunk => chunk,
                recv(urgent) -> chunk => chunk,
                recv(bulk) -> chunk => chunk,
            }
        };
        while let Ok((chunk, addresses)) = next() {
            self.counters.backlog.fetch_sub(bytes_of(&chunk), Relaxed);
            let mut done = self.send(&chunk, &addresses);
            let mut sent_at = Instant::now();
            while done < chunk.len() && sent_at.elapsed() < SEND_BUFFER_TIMEOUT {
                self.socket.wait_for_room();
                if let sent @ 1.. = self.send(&chunk[done..], &addresses) {
                    (done, sent_at) = (done + sent, Instant::now());
                }
            }
            add(&self.counters.dropped, chunk.len() - done);
        }
    }
}

/// The votes, the urgent datagrams or the bulk ones: those of this turn, and those that wait for a send
/// thread.
struct Lane {
    datagrams: Vec<QueuedDatagram>,
    queue: Sender<Chunk>,
    chunks: Receiver<Chunk>,
}

impl Lane {
    fn new(room: usize) -> Self {
        let (queue, chunks) = crossbeam_channel::bounded(room);
        Self { datagrams: Vec::new(), queue, chunks }
    }
}

/// The datagrams of the current turn, and the threads that help to send them.
pub(crate) struct Outbox {
    /// The driver updates these when the epoch changes.
    pub(crate) addresses: Addresses,
    lanes: [Lane; LANES],
    sender: BatchSender,
    /// The most GSO batches of a lane that the packet thread sends itself in one turn.
    inline_limit: usize,
    threads: Vec<JoinHandle<()>>,
    max_threads: usize,
}

impl Outbox {
    pub(crate) fn new(socket: Arc<Socket>, max_threads: usize, turn: Duration) -> Self {
        let inline_limit =
            GSO_BATCHES_PER_CHUNK.max(turn.div_duration_f64(TIME_PER_GSO_BATCH) as usize);
        Self {
            addresses: Arc::new([]),
            lanes: [MAX_QUEUED_CHUNKS; LANES].map(Lane::new),
            sender: BatchSender { socket, counters: Arc::default(), staging: Vec::new() },
            inline_limit: if max_threads == 0 { usize::MAX } else { inline_limit },
            threads: Vec::new(),
            max_threads,
        }
    }

    /// Sends from another socket from now on. Bulk datagrams that are waiting for a send thread may
    /// be lost.
    pub(crate) fn move_to(&mut self, socket: Arc<Socket>) {
        for lane in &mut self.lanes {
            *lane = Lane {
                datagrams: std::mem::take(&mut lane.datagrams),
                ..Lane::new(MAX_QUEUED_CHUNKS)
            };
        }
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
        self.sender.counters.backlog.store(0, Relaxed);
        self.sender.socket = socket;
    }

    /// Queues a datagram until the next [`Self::flush`].
    pub(crate) fn push(&mut self, peer: Destination, datagram: Datagram, is_bulk: bool) {
        let lane = match &datagram {
            Datagram::Packet(packet) if packet.body.is_vote() => VOTES,
            _ if is_bulk => BULK,
            _ => URGENT,
        };
        let queued = QueuedDatagram { peer, len: datagram.len() as u32, datagram };
        self.lanes[lane].datagrams.push(queued);
    }

    /// Queues one of the protocol's packets until the next [`Self::flush`].
    pub(crate) fn push_packet(&mut self, protocol: &Layers, transmit: Transmit) {
        if let Some(peer) = Destination::of(protocol, transmit.to) {
            self.push(peer, Datagram::Packet(transmit.packet), transmit.is_bulk);
        }
    }

    pub(crate) fn push_greeting(&mut self, to: SocketAddr, greeting: Greeting) {
        self.push(Destination::Address(to), Datagram::Raw(greeting.to_bytes().into()), false);
    }

    /// Sends every queued datagram, or hands it to the send threads. Returns whether any was handed
    /// over.
    pub(crate) fn flush(&mut self) -> bool {
        self.flush_lane(VOTES) | self.flush_lane(URGENT) | self.flush_lane(BULK)
    }

    fn flush_lane(&mut self, lane: usize) -> bool {
        let gso = self.sender.socket.has_gso();
        let mut datagrams = std::mem::take(&mut self.lanes[lane].datagrams);
        if gso {
            datagrams.sort_by_cached_key(|queued| (queued.peer, queued.len));
        }
        if runs(&datagrams, gso).nth(self.inline_limit).is_none() {
            let sent = self.sender.send(&datagrams, &self.addresses);
            datagrams.drain(..sent);
        }
        let (any_left, mut left) = (!datagrams.is_empty(), datagrams.drain(..));
        while let count @ 1.. =
            runs(left.as_slice(), gso).take(GSO_BATCHES_PER_CHUNK).map(<[_]>::len).sum()
        {
            self.hand_over(lane, left.by_ref().take(count).collect());
        }
        drop(left);
        self.lanes[lane].datagrams = datagrams;
        any_left
    }

    fn hand_over(&mut self, lane: usize, mut chunk: Vec<QueuedDatagram>) {
        if self.sender.counters.backlog.load(Relaxed) > MAX_BACKLOG_BYTES {
            let sent = self.sender.send(&chunk, &self.addresses);
            chunk.drain(..sent);
        }
        if !chunk.is_empty() {
            self.enqueue(lane, chunk);
        }
    }

    /// Leaves `chunk` to the send threads, if there is room.
    fn enqueue(&mut self, lane: usize, chunk: Vec<QueuedDatagram>) {
        let (queue, threads) = (&self.lanes[lane].queue, self.threads.len());
        if queue.len() >= CHUNKS_PER_THREAD * threads && threads < self.max_threads {
            let (sender, lanes) =
                (self.sender.clone(), self.lanes.each_ref().map(|lane| lane.chunks.clone()));
            let builder = thread::Builder::new().name("kestrel-send".into());
            self.threads.extend(builder.spawn(move || sender.serve(lanes)));
        }
        let (len, bytes) = (chunk.len(), bytes_of(&chunk));
        let is_full =
            self.sender.counters.backlog.fetch_add(bytes, Relaxed) > MAX_QUEUED_BYTES[lane];
        if is_full
            || self.threads.is_empty()
            || queue.try_send((chunk, self.addresses.clone())).is_err()
        {
            self.sender.counters.backlog.fetch_sub(bytes, Relaxed);
            add(&self.sender.counters.dropped, len);
        }
    }

    /// The statistics for sending. Those for receiving are left at zero.
    pub(crate) fn stats(&self) -> NetworkStats {
        let BatchSender { socket, counters, .. } = &self.sender;
        NetworkStats {
            packets_sent: counters.packets.load(Relaxed),
            bytes_sent: counters.bytes.load(Relaxed),
            packets_sent_with_gso: counters.with_gso.load(Relaxed),
            gso_refusals: counters.gso_refusals.load(Relaxed),
            send_drops: counters.dropped.load(Relaxed),
            send_errors: counters.errors.load(Relaxed),
            gso: socket.has_gso(),
            send_threads: self.threads.len(),
            ..NetworkStats::default()
        }
    }
}

impl Drop for Outbox {
    /// Waits for the send threads, so that the port is free afterwards.
    fn drop(&mut self) {
        self.lanes.iter().flat_map(|lane| lane.chunks.try_iter()).for_each(drop);
        self.lanes = [0; LANES].map(Lane::new);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::{KeyPrefix, Message, Nonce, Topic, VoteBody};
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    use super::*;
    use crate::net::socket::Inbox;

    fn bind() -> Socket {
        Socket::bind(([127, 0, 0, 1], 0).into(), 4 << 20, true).unwrap()
    }

    // Bug 48.
    #[test]
    fn few_bytes_wait_for_a_send_thread_that_never_runs_and_the_rest_are_sent() {
        let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind()), 1, Duration::ZERO));
        outbox.addresses = [peer.address()].into();
        outbox.threads.push(thread::spawn(|| ()));
        let (to, datagram) = (Destination::Member(ValidatorIndex(0)), Bytes::from(vec![0; 1400]));
        for _ in 0..5 {
            (0..4000).for_each(|_| outbox.push(to, Datagram::Raw(datagram.clone()), false));
            outbox.flush();
        }
        let waiting: usize = outbox.lanes[URGENT].chunks.try_iter().map(|it| bytes_of(&it.0)).sum();
        assert!(waiting <= 7_000_000, "{waiting} bytes wait");
        assert_eq!(outbox.stats().bytes_sent as usize + waiting, 20_000 * 1400);
    }

    // Bug 48.
    #[test]
    fn what_a_full_socket_does_not_take_is_bounded_in_bytes_and_bulk_is_dropped_first() {
        let mut outbox = Outbox::new(Arc::new(bind()), 1, Duration::ZERO);
        outbox.threads.push(thread::spawn(|| ()));
        let (peer, bytes) = (Destination::Member(ValidatorIndex(0)), Bytes::from(vec![0; 1000]));
        let queued = |_| QueuedDatagram { peer, len: 1000, datagram: Datagram::Raw(bytes.clone()) };
        // A socket on loopback is never full, so this leaves out the attempt to send.
        for lane in [BULK, URGENT] {
            (0..100).for_each(|_| outbox.enqueue(lane, (0..1000).map(queued).collect()));
        }
        assert_eq!(outbox.lanes.each_ref().map(|lane| lane.chunks.len()), [0, 9, 17], "MB wait");
        assert_eq!(outbox.sender.counters.dropped.load(Relaxed), (200 - 26) * 1000);
    }

    #[test]
    fn a_vote_passes_the_shreds_that_wait_for_a_send_thread() {
        let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind()), 1, Duration::ZERO));
        outbox.addresses = [peer.address()].into();
        outbox.threads.push(thread::spawn(|| ()));
        let (to, shred) = (Destination::Member(ValidatorIndex(0)), Bytes::from(vec![0; 1400]));
        (0..2000).for_each(|_| outbox.push(to, Datagram::Raw(shred.clone()), false));
        let vote = Message::Vote(
            Nonce(0),
            Default::default(),
            VoteBody { topic: Topic(0), bytes: "yes".into() },
        );
        let vote = Packet { sender: KeyPrefix(0), tag: 0, body: vote.encode() };
        outbox.push(to, Datagram::Packet(vote.clone()), false);
        outbox.flush();
        assert_eq!(outbox.stats().bytes_sent, vote.wire_len() as u64);
    }

    /// Sends `each` datagrams to every one of `count` peers in one turn, and checks what they get.
    fn exchange(count: u8, each: u8, length: fn(u8) -> usize) -> NetworkStats {
        let peers = Vec::from_iter((0..count).map(|_| bind()));
        let mut outbox = Outbox::new(Arc::new(bind()), 2, Duration::from_millis(1));
        outbox.addresses = peers.iter().map(Socket::address).collect();
        let datagram = |peer: u8, nth: u8| [peer, nth].repeat(length(nth) / 2);
        for (nth, peer) in (0..each).flat_map(|nth| (0..count).map(move |peer| (nth, peer))) {
            outbox.push(
                Destination::Member(ValidatorIndex(peer.into())),
                Datagram::Raw(datagram(peer, nth).into()),
                peer % 2 == 1,
            );
        }
        outbox.flush();
        let mut inbox = Inbox::default();
        for (peer, socket) in (0..).zip(&peers) {
            let mut received = Vec::new();
            while received.len() < each.into() {
                // The limit is there only so that a lost datagram fails the test.
                let limit = Timespec { tv_sec: 60, tv_nsec: 0 };
                let waited = poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&limit));
                assert_ne!(waited, Ok(0), "peer {peer} got {} of {each}", received.len());
                socket.receive(&mut inbox);
                received.extend(inbox.datagrams().map(<[u8]>::to_vec));
            }
            received.sort();
            assert_eq!(received, Vec::from_iter((0..each).map(|nth| datagram(peer, nth))));
        }
        outbox.stats()
    }

    #[test]
    fn datagrams_of_one_length_for_one_peer_share_a_gso_batch_and_need_no_thread() {
        let stats = exchange(3, 60, |nth| if nth == 7 { 100 } else { MAX_DATAGRAM_BYTES });
        assert_eq!(stats.packets_sent_with_gso, if stats.gso { 3 * 59 } else { 0 });
        assert_eq!((stats.packets_sent, stats.send_threads), (180, 0));
    }

    #[test]
    fn a_large_turn_is_shared_with_send_threads_and_every_datagram_arrives_once() {
        let stats = exchange(40, 50, |nth| 2 + 2 * usize::from(nth));
        assert!((1..=2).contains(&stats.send_threads));
    }

    #[test]
    fn a_peer_that_cannot_be_reached_costs_the_others_nothing() {
        let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind()), 0, Duration::ZERO));
        let wrong_family = "[::1]:9".parse().unwrap();
        outbox.addresses = Arc::new([wrong_family, peer.address()]);
        for index in [0, 0, 1] {
            outbox.push(
                Destination::Member(ValidatorIndex(index)),
                Datagram::Raw("hello".into()),
                false,
            );
        }
        let gso = outbox.stats().gso;
        outbox.flush();
        let stats = outbox.stats();
        assert_eq!((stats.packets_sent, stats.send_errors, stats.gso), (1, 2, gso));
    }
}
