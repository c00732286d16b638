//! Sending: gathers one turn's datagrams, joins those for one peer, and shares out the work.
//!
//! The packet thread sends for itself as long as that is quick. Whatever would hold it up, be it a
//! large batch or a full socket buffer, goes to send threads, which start when first needed. A
//! datagram is sent or counted as dropped; datagrams may leave in any order.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{MAX_DATAGRAM_BYTES, Packet, ValidatorIndex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{BATCH, Parcel, Socket};
use crate::NetworkStats;

/// The most parcels that the packet thread sends alone in a turn: under a millisecond's worth.
const ALONE: usize = 256;

/// Beyond that they are cut into shares of one system call each, and this many may wait for a
/// send thread: a tenth of a second of sending, or so.
const QUEUED_SHARES: usize = 1024;

/// Another send thread is started when this many shares are waiting for each that there is.
const SHARES_PER_THREAD: usize = 3;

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
    to: SocketAddr,
    len: usize,
    datagram: Datagram,
}

/// Cuts `letters` into runs that can each go as one parcel.
fn runs(letters: &[Letter], gso: bool) -> impl Iterator<Item = &[Letter]> {
    let joins = move |a: &Letter, b: &Letter| {
        gso && (a.peer, a.len) == (b.peer, b.len) && (1..=MAX_DATAGRAM_BYTES).contains(&a.len)
    };
    letters.chunk_by(joins).flat_map(|run| run.chunks(Parcel::MAX_DATAGRAMS))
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
    fn send(&mut self, letters: &[Letter]) -> usize {
        let mut done = 0;
        while done < letters.len() {
            match self.send_batch(&letters[done..]) {
                Some(count) => done += count,
                None => break,
            }
        }
        done
    }

    fn send_batch(&mut self, letters: &[Letter]) -> Option<usize> {
        self.staging.clear();
        let mut staged = Vec::with_capacity(BATCH);
        for run in runs(letters, self.socket.has_gso()).take(BATCH) {
            let start = self.staging.len();
            run.iter().for_each(|letter| letter.datagram.append_to(&mut self.staging));
            staged.push((&run[0], start..self.staging.len()));
            if self.staging.len() >= 2 * BATCH * MAX_DATAGRAM_BYTES {
                break;
            }
        }
        let parcels = Vec::from_iter(staged.into_iter().map(|(first, range)| Parcel {
            to: first.to,
            bytes: &self.staging[range],
            datagram_len: first.len,
        }));
        match self.socket.send(&parcels) {
            Ok(sent) => Some(self.count(&parcels[..sent])),
            Err(error) if error.kind() == ErrorKind::WouldBlock => None,
            Err(_) => Some(self.send_singly(&parcels[0])),
        }
    }

    /// Tries a refused parcel's datagrams one by one. If they go, it was GSO that was refused.
    fn send_singly(&self, refused: &Parcel) -> usize {
        let singles = refused.bytes.chunks(refused.datagram_len.max(1));
        let singles = Vec::from_iter(singles.map(|bytes| Parcel { bytes, ..*refused }));
        let sent = self.count(&singles[..self.socket.send(&singles).unwrap_or(0)]);
        if sent > 1 {
            tracing::warn!(peer = %refused.to, "the network refuses GSO; sending without it");
            self.socket.give_up_gso();
        }
        add(&self.tally.errors, refused.datagrams() - sent);
        refused.datagrams()
    }

    fn count(&self, sent: &[Parcel]) -> usize {
        let sizes = || sent.iter().map(Parcel::datagrams);
        add(&self.tally.packets, sizes().sum());
        add(&self.tally.with_gso, sizes().filter(|&size| size > 1).sum());
        add(&self.tally.bytes, sent.iter().map(|parcel| parcel.bytes.len()).sum());
        sizes().sum()
    }

    /// The life of a send thread.
    fn serve(mut self, shares: Receiver<Vec<Letter>>) {
        for share in shares {
            let mut done = self.send(&share);
            while done < share.len() && self.wait_for_room() {
                done += self.send(&share[done..]);
            }
            add(&self.tally.dropped, share.len() - done);
        }
    }

    fn wait_for_room(&self) -> bool {
        poll(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(&PATIENCE)) != Ok(0)
    }
}

/// The datagrams of the current turn, and the threads that help to send them.
pub(crate) struct Outbox {
    letters: Vec<Letter>,
    courier: Courier,
    shares: (Sender<Vec<Letter>>, Receiver<Vec<Letter>>),
    threads: Vec<JoinHandle<()>>,
    max_threads: usize,
}

impl Outbox {
    pub(crate) fn new(socket: Arc<Socket>, max_threads: usize) -> Self {
        Self {
            letters: Vec::new(),
            courier: Courier { socket, tally: Arc::default(), staging: Vec::new() },
            shares: crossbeam_channel::bounded(QUEUED_SHARES),
            threads: Vec::new(),
            max_threads,
        }
    }

    /// Queues a datagram until the next [`Self::flush`].
    pub(crate) fn push(&mut self, peer: ValidatorIndex, address: SocketAddr, datagram: Datagram) {
        let to = self.courier.socket.route(address);
        self.letters.push(Letter { peer, to, len: datagram.len(), datagram });
    }

    /// Sends all that is queued, or hands it to the send threads.
    pub(crate) fn flush(&mut self) {
        let gso = self.courier.socket.has_gso();
        if gso {
            self.letters.sort_by_key(|letter| (letter.peer, letter.len));
        }
        if self.max_threads > 0 && runs(&self.letters, gso).nth(ALONE).is_some() {
            let starts = runs(&self.letters, gso).scan(0, |end, run| {
                *end += run.len();
                Some(*end - run.len())
            });
            let cuts = Vec::from_iter(starts.step_by(BATCH).skip(1));
            cuts.into_iter().rev().for_each(|cut| self.hand_over(cut));
        }
        let sent = self.courier.send(&self.letters);
        if sent < self.letters.len() {
            self.hand_over(sent);
        }
        self.letters.clear();
    }

    /// Gives the letters from `first` on to the send threads.
    fn hand_over(&mut self, first: usize) {
        let share = self.letters.split_off(first);
        let (queue, shares) = &self.shares;
        let threads = self.threads.len();
        if queue.len() >= SHARES_PER_THREAD * threads && threads < self.max_threads {
            let (courier, shares) = (self.courier.clone(), shares.clone());
            let builder = thread::Builder::new().name("kestrel-send".into());
            self.threads.extend(builder.spawn(move || courier.serve(shares)));
        }
        let len = share.len();
        if self.threads.is_empty() || queue.try_send(share).is_err() {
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
        self.shares.1.try_iter().for_each(drop);
        self.shares = crossbeam_channel::bounded(0);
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
        let mut outbox = Outbox::new(Arc::new(bind()), 2);
        let datagram = |peer: u8, nth: u8| [peer, nth].repeat(length(nth) / 2);
        for (nth, peer) in (0..each).flat_map(|nth| (0..count).map(move |peer| (nth, peer))) {
            let (index, address) =
                (ValidatorIndex(peer.into()), peers[usize::from(peer)].address());
            outbox.push(index, address, Datagram::Raw(datagram(peer, nth).into()));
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
        let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind()), 0));
        let wrong_family = "[::1]:9".parse().unwrap();
        for (index, address) in [(0, wrong_family), (0, wrong_family), (1, peer.address())] {
            outbox.push(ValidatorIndex(index), address, Datagram::Raw("hello".into()));
        }
        let gso = outbox.stats().gso;
        outbox.flush();
        let stats = outbox.stats();
        assert_eq!((stats.packets_sent, stats.send_errors, stats.gso), (1, 2, gso));
    }
}
