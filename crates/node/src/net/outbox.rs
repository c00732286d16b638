//! Sending: gathers one turn's datagrams, joins those for one peer, and shares out the work.
//!
//! The packet thread sends for itself as long as that is quick. Whatever would hold it up, be it a
//! large batch or a full socket buffer, goes to send threads, which start when first needed. A
//! datagram is sent or counted as dropped; datagrams may leave in any order, and bulk ones go last.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use arrayvec::ArrayVec;
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, select_biased};
use kestrel_protocol::{MAX_DATAGRAM_BYTES, Packet, ValidatorIndex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{BATCH, GsoBatch, Socket};
use crate::NetworkStats;

/// The packet thread sends alone if each parcel has this much of a turn, which is about what it takes.
const TIME_PER_PARCEL: Duration = Duration::from_micros(10);

/// Otherwise they all go to the send threads, in shares of this many.
const SHARE: usize = 32;

/// The shares of each lane that may wait for a send thread: a tenth of a second of sending, or so.
const QUEUED_SHARES: usize = 2048;

/// Another send thread is started when this many shares are waiting for each that there is.
const SHARES_PER_THREAD: usize = 2;

/// How long a send thread waits for room in the socket buffer, before it drops its share.
const PATIENCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// Something to send.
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
            Self::Packet(packet) => {
                out.extend_from_slice(&packet.envelope());
                out.extend_from_slice(packet.body.as_bytes());
            }
            Self::Raw(bytes) => out.extend_from_slice(bytes),
        }
    }
}

struct Letter {
    peer: ValidatorIndex,
    len: u32,
    datagram: Datagram,
}

/// Where each validator is, by index.
type Addresses = Arc<[SocketAddr]>;

/// Letters for a send thread.
type Share = (Vec<Letter>, Addresses);

/// Cuts `letters` into runs that can each go as one parcel.
fn runs(letters: &[Letter], gso: bool) -> impl Iterator<Item = &[Letter]> {
    let joins = move |a: &Letter, b: &Letter| {
        gso && (a.peer, a.len) == (b.peer, b.len)
            && (1..=MAX_DATAGRAM_BYTES).contains(&(a.len as usize))
    };
    letters.chunk_by(joins).flat_map(|run| run.chunks(GsoBatch::MAX_DATAGRAMS))
}

#[derive(Default)]
struct Tally {
    packets: AtomicU64,
    bytes: AtomicU64,
    with_gso: AtomicU64,
    dropped: AtomicU64,
    errors: AtomicU64,
}

fn add(counter: &AtomicU64, amount: usize) {
    counter.fetch_add(amount as u64, Relaxed);
}

/// One thread's means of sending.
#[derive(Clone)]
struct Courier {
    socket: Arc<Socket>,
    tally: Arc<Tally>,
    /// The bytes of one batch.
    staging: Vec<u8>,
}

impl Courier {
    /// Sends `letters` until the socket buffer is full, and says how many it got through.
    fn send(&mut self, letters: &[Letter], addresses: &Addresses) -> usize {
        let mut done = 0;
        while done < letters.len() {
            match self.send_batch(&letters[done..], addresses) {
                Some(count) => done += count,
                None => break,
            }
        }
        done
    }

    fn send_batch(&mut self, letters: &[Letter], addresses: &Addresses) -> Option<usize> {
        self.staging.clear();
        let mut staged = ArrayVec::<_, BATCH>::new();
        for run in runs(letters, self.socket.has_gso()).take(BATCH) {
            let start = self.staging.len();
            run.iter().for_each(|letter| letter.datagram.append_to(&mut self.staging));
            staged.push((&run[0], start..self.staging.len()));
            if self.staging.len() >= 2 * BATCH * MAX_DATAGRAM_BYTES {
                break;
            }
        }
        let parcels =
            ArrayVec::<_, BATCH>::from_iter(staged.into_iter().map(|(first, range)| GsoBatch {
                to: self.socket.route(addresses[first.peer.get()]),
                bytes: &self.staging[range],
                datagram_len: first.len as usize,
            }));
        match self.socket.send(&parcels) {
            Ok(sent) => Some(self.count(&parcels[..sent])),
            Err(error) if error.kind() == ErrorKind::WouldBlock => None,
            Err(_) => Some(self.send_singly(&parcels[0])),
        }
    }

    /// Tries a refused parcel's datagrams one by one. If they go, it was GSO that was refused.
    fn send_singly(&self, refused: &GsoBatch) -> usize {
        let singles = refused.bytes.chunks(refused.datagram_len.max(1));
        let singles = Vec::from_iter(singles.map(|bytes| GsoBatch { bytes, ..*refused }));
        let sent = self.count(&singles[..self.socket.send(&singles).unwrap_or(0)]);
        if sent > 1 {
            tracing::warn!(peer = %refused.to, "the network refuses GSO; sending without it");
            self.socket.give_up_gso();
        }
        add(&self.tally.errors, refused.datagrams() - sent);
        refused.datagrams()
    }

    fn count(&self, sent: &[GsoBatch]) -> usize {
        let sizes = || sent.iter().map(GsoBatch::datagrams);
        add(&self.tally.packets, sizes().sum());
        add(&self.tally.with_gso, sizes().filter(|&size| size > 1).sum());
        add(&self.tally.bytes, sent.iter().map(|parcel| parcel.bytes.len()).sum());
        sizes().sum()
    }

    /// The life of a send thread.
    fn serve(mut self, [urgent, bulk]: [Receiver<Share>; 2]) {
        let next =
            || select_biased! { recv(urgent) -> share => share, recv(bulk) -> share => share };
        while let Ok((share, addresses)) = next() {
            let mut done = self.send(&share, &addresses);
            while done < share.len() && self.wait_for_room() {
                done += self.send(&share[done..], &addresses);
            }
            add(&self.tally.dropped, share.len() - done);
        }
    }

    fn wait_for_room(&self) -> bool {
        poll(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(&PATIENCE)) != Ok(0)
    }
}

/// Datagrams of one urgency: this turn's, and those that wait for a send thread.
struct Lane {
    letters: Vec<Letter>,
    queue: Sender<Share>,
    shares: Receiver<Share>,
}

impl Lane {
    fn new(room: usize) -> Self {
        let (queue, shares) = crossbeam_channel::bounded(room);
        Self { letters: Vec::new(), queue, shares }
    }
}

/// The datagrams of the current turn, and the threads that help to send them.
pub(crate) struct Outbox {
    /// The driver keeps these up to date.
    pub(crate) addresses: Addresses,
    /// The urgent one, then the bulk.
    lanes: [Lane; 2],
    courier: Courier,
    /// The most parcels of a lane that the packet thread sends itself.
    alone: usize,
    threads: Vec<JoinHandle<()>>,
    max_threads: usize,
}

impl Outbox {
    pub(crate) fn new(socket: Arc<Socket>, max_threads: usize, turn: Duration) -> Self {
        let alone = SHARE.max(turn.div_duration_f64(TIME_PER_PARCEL) as usize);
        Self {
            addresses: Arc::new([]),
            lanes: [QUEUED_SHARES; 2].map(Lane::new),
            courier: Courier { socket, tally: Arc::default(), staging: Vec::new() },
            alone: if max_threads == 0 { usize::MAX } else { alone },
            threads: Vec::new(),
            max_threads,
        }
    }

    /// Sends from another socket from now on. Bulk that waits for a send thread may be lost.
    pub(crate) fn move_to(&mut self, socket: Arc<Socket>) {
        for lane in &mut self.lanes {
            *lane = Lane { letters: std::mem::take(&mut lane.letters), ..Lane::new(QUEUED_SHARES) };
        }
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
        self.courier.socket = socket;
    }

    /// Queues a datagram until the next [`Self::flush`].
    pub(crate) fn push(&mut self, peer: ValidatorIndex, datagram: Datagram, is_bulk: bool) {
        let letter = Letter { peer, len: datagram.len() as u32, datagram };
        self.lanes[usize::from(is_bulk)].letters.push(letter);
    }

    /// Sends all that is queued, or hands it to the send threads. Returns whether they got any.
    pub(crate) fn flush(&mut self) -> bool {
        self.flush_lane(0) | self.flush_lane(1)
    }

    fn flush_lane(&mut self, lane: usize) -> bool {
        let gso = self.courier.socket.has_gso();
        let mut letters = std::mem::take(&mut self.lanes[lane].letters);
        if gso {
            letters.sort_by_cached_key(|letter| (letter.peer, letter.len));
        }
        if runs(&letters, gso).nth(self.alone).is_none() {
            let sent = self.courier.send(&letters, &self.addresses);
            letters.drain(..sent);
        }
        let (any_left, mut left) = (!letters.is_empty(), letters.drain(..));
        while let count @ 1.. = runs(left.as_slice(), gso).take(SHARE).map(<[_]>::len).sum() {
            self.hand_over(lane, left.by_ref().take(count).collect());
        }
        drop(left);
        self.lanes[lane].letters = letters;
        any_left
    }

    fn hand_over(&mut self, lane: usize, share: Vec<Letter>) {
        let (queue, threads) = (&self.lanes[lane].queue, self.threads.len());
        if queue.len() >= SHARES_PER_THREAD * threads && threads < self.max_threads {
            let (courier, lanes) =
                (self.courier.clone(), self.lanes.each_ref().map(|lane| lane.shares.clone()));
            let builder = thread::Builder::new().name("kestrel-send".into());
            self.threads.extend(builder.spawn(move || courier.serve(lanes)));
        }
        let len = share.len();
        if self.threads.is_empty() || queue.try_send((share, self.addresses.clone())).is_err() {
            add(&self.courier.tally.dropped, len);
        }
    }

    /// The figures for sending; those for receiving are left at zero.
    pub(crate) fn stats(&self) -> NetworkStats {
        let Courier { socket, tally, .. } = &self.courier;
        NetworkStats {
            packets_sent: tally.packets.load(Relaxed),
            bytes_sent: tally.bytes.load(Relaxed),
            packets_sent_with_gso: tally.with_gso.load(Relaxed),
            send_drops: tally.dropped.load(Relaxed),
            send_errors: tally.errors.load(Relaxed),
            gso: socket.has_gso(),
            send_threads: self.threads.len(),
            ..NetworkStats::default()
        }
    }
}

impl Drop for Outbox {
    /// Waits for the send threads, so that the port is free afterwards.
    fn drop(&mut self) {
        self.lanes.iter().flat_map(|lane| lane.shares.try_iter()).for_each(drop);
        self.lanes = [0; 2].map(Lane::new);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::Inbox;

    fn bind() -> Socket {
        Socket::bind(([127, 0, 0, 1], 0).into(), 4 << 20, true).unwrap()
    }

    /// Sends `each` datagrams to every one of `count` peers in one turn, and checks what they get.
    fn exchange(count: u8, each: u8, length: fn(u8) -> usize) -> NetworkStats {
        let peers = Vec::from_iter((0..count).map(|_| bind()));
        let mut outbox = Outbox::new(Arc::new(bind()), 2, Duration::from_millis(1));
        outbox.addresses = peers.iter().map(Socket::address).collect();
        let datagram = |peer: u8, nth: u8| [peer, nth].repeat(length(nth) / 2);
        for (nth, peer) in (0..each).flat_map(|nth| (0..count).map(move |peer| (nth, peer))) {
            outbox.push(
                ValidatorIndex(peer.into()),
                Datagram::Raw(datagram(peer, nth).into()),
                peer % 2 == 1,
            );
        }
        outbox.flush();
        let mut inbox = Inbox::default();
        for (peer, socket) in (0..).zip(&peers) {
            let mut received = Vec::new();
            while received.len() < each.into() {
                socket.receive(&mut inbox);
                received.extend(inbox.datagrams().map(<[u8]>::to_vec));
            }
            received.sort();
            assert_eq!(received, Vec::from_iter((0..each).map(|nth| datagram(peer, nth))));
        }
        outbox.stats()
    }

    #[test]
    fn datagrams_of_one_length_for_one_peer_share_a_parcel_and_need_no_thread() {
        let stats = exchange(3, 60, |nth| if nth == 7 { 100 } else { 1452 });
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
            outbox.push(ValidatorIndex(index), Datagram::Raw("hello".into()), false);
        }
        let gso = outbox.stats().gso;
        outbox.flush();
        let stats = outbox.stats();
        assert_eq!((stats.packets_sent, stats.send_errors, stats.gso), (1, 2, gso));
    }
}
