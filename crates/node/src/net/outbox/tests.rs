//! What reaches peers on loopback, and what waits or is dropped.

use std::thread;

use bytes::Bytes;
use kestrel_protocol::{
    Body, Cluster, Identity, Link, MAX_DATAGRAM_BYTES, Message, Nonce, Time, Topic, Train,
    Transmit, Uncached, Validator, ValidatorFile, VoteBody,
};
use kestrel_shred::{ClusterId, SecretKey};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::*;
use crate::net::message::GsoBatch;
use crate::net::socket::Inbox;

const OWN_TIME: Duration = Duration::from_micros(500);

/// Waits for `count` datagrams, and sorts them.
fn receive(socket: &Socket, count: usize) -> Vec<Vec<u8>> {
    let (mut inbox, mut received) = (Inbox::default(), Vec::new());
    while received.len() < count {
        // The limit is there only so that a lost datagram fails the test.
        let limit = Timespec { tv_sec: 60, tv_nsec: 0 };
        let waited = poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&limit));
        assert_ne!(waited, Ok(0), "a peer got {} of {count}", received.len());
        socket.receive(&mut inbox);
        received.extend(inbox.datagrams().map(<[u8]>::to_vec));
    }
    received.sort();
    received
}

impl Outbox {
    fn push_for(&mut self, to: Destination, datagrams: Datagrams, is_bulk: bool) {
        self.piles[if is_bulk { BULK } else { URGENT }].push(to, datagrams);
    }
}

/// The one train in which a link sends these bodies to a peer.
fn train_of(bodies: impl IntoIterator<Item = Body>) -> Train {
    let keys = [1, 2].map(|it| SecretKey::from_seed([it; 32]));
    let listed = (1..).zip(&keys);
    let listed =
        listed.map(|(port, it)| Validator::new(it.public(), 1, ([127, 0, 0, 1], port).into()));
    let cluster =
        Cluster::new(ValidatorFile::new(ClusterId([7; 32]), 0, listed.collect())).unwrap();
    let identity = Identity::with_one_key(keys[0].clone(), 0);
    let mut link = Link::new(cluster.into(), identity, Arc::new(Uncached), Time(1));
    for body in bodies {
        link.out.pack_one(Transmit { to: ValidatorIndex(1), body, is_bulk: false });
    }
    <[Train; 1]>::try_from(link.trains()).ok().unwrap().into_iter().next().unwrap()
}

fn bind() -> Socket {
    Socket::bind(([127, 0, 0, 1], 0).into(), 4 << 20, true).unwrap()
}

// Bug 48.
#[test]
fn few_bytes_wait_for_a_send_thread_that_never_runs_and_the_rest_are_sent() {
    let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind()), 1));
    outbox.addresses = [peer.address()].into();
    outbox.threads.running.0.push(thread::spawn(|| ()));
    let (to, datagram) = (Destination::Member(ValidatorIndex(0)), Bytes::from(vec![0; 1400]));
    for _ in 0..5 {
        (0..4000).for_each(|_| outbox.push_for(to, Datagrams::Raw(datagram.clone()), false));
        outbox.flush(OWN_TIME);
    }
    let waiting: usize = outbox.threads.backlog().chunks[URGENT].iter().map(|it| it.bytes).sum();
    assert!(waiting <= 7_000_000, "{waiting} bytes wait");
    assert_eq!(outbox.stats().bytes_sent as usize + waiting, 20_000 * 1400);
}

// Bug 48.
#[test]
fn what_a_full_socket_does_not_take_is_bounded_in_bytes_and_bulk_is_dropped_first() {
    let mut outbox = Outbox::new(Arc::new(bind()), 1);
    outbox.threads.running.0.push(thread::spawn(|| ()));
    let (peer, bytes) = (Destination::Member(ValidatorIndex(0)), Bytes::from(vec![0; 1000]));
    // A socket on loopback is never full, so this leaves out the attempt to send.
    for rank in [[BULK; 1000], [URGENT; 1000]].concat() {
        (0..100).for_each(|_| outbox.piles[rank].push(peer, Datagrams::Raw(bytes.clone())));
        let pile = Arc::new(outbox.piles[rank].take());
        let mut unsent = Unsent::all(&pile);
        outbox.threads.hand_over(&outbox.sender, rank, &pile, &mut unsent);
        outbox.sender.give_up(&pile, unsent);
    }
    let waiting = outbox.threads.backlog().chunks.each_ref().map(|chunks| chunks.len());
    assert_eq!(waiting, [0, 84, 168], "tenths of an MB wait");
    assert_eq!(outbox.sender.counters.dropped.load(Relaxed), (2000 - 252) * 100);
}

#[test]
fn a_vote_passes_the_shreds_that_wait_for_a_send_thread() {
    let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind()), 1));
    outbox.addresses = [peer.address()].into();
    outbox.threads.running.0.push(thread::spawn(|| ()));
    let (to, shred) = (Destination::Member(ValidatorIndex(0)), Bytes::from(vec![0; 1400]));
    (0..2000).for_each(|_| outbox.push_for(to, Datagrams::Raw(shred.clone()), false));
    let vote = Message::Vote(
        Nonce(0),
        Default::default(),
        VoteBody { topic: Topic(0), is_to_all: false, bytes: "yes".into() }.seal(
            &[1; 16].into(),
            &kestrel_shred::PublicKey([2; 32]),
            Default::default(),
        ),
    );
    let vote = train_of([vote.encode()]);
    outbox.piles[vote.rank as usize].push(to, Datagrams::Train(vote.clone()));
    outbox.flush(OWN_TIME);
    assert_eq!(outbox.stats().bytes_sent, vote.bytes() as u64);
}

#[test]
fn a_train_with_a_shorter_last_datagram_arrives_as_it_was_packed_with_or_without_gso() {
    let lengths = [1000, 1000, 1000, 500].into_iter().zip(1..);
    let train = train_of(lengths.map(|(len, byte)| Body::Message(vec![byte; len].into())));
    let mut expected = Vec::from_iter(train.clone().chain(train.clone()).map(|it| it.to_bytes()));
    expected.sort();
    for gso in [true, false] {
        let socket = Socket::bind(([127, 0, 0, 1], 0).into(), 4 << 20, gso).unwrap();
        let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(socket), 0));
        let to = Destination::Address(Ends { peer: peer.address(), own: None });
        (0..2).for_each(|_| outbox.push_for(to, Datagrams::Train(train.clone()), false));
        outbox.flush(OWN_TIME);
        assert_eq!(receive(&peer, 8), expected);
        assert_eq!(outbox.stats().packets_sent, 8);
    }
}

/// Sends `each` datagrams to every one of `count` peers in one turn, and checks what they get.
fn exchange(count: u8, each: u8, length: fn(u8) -> usize) -> NetworkStats {
    let peers = Vec::from_iter((0..count).map(|_| bind()));
    let mut outbox = Outbox::new(Arc::new(bind()), 2);
    outbox.addresses = peers.iter().map(Socket::address).collect();
    let datagram = |peer: u8, nth: u8| [peer, nth].repeat(length(nth) / 2);
    for (nth, peer) in (0..each).flat_map(|nth| (0..count).map(move |peer| (nth, peer))) {
        outbox.push_for(
            Destination::Member(ValidatorIndex(peer.into())),
            Datagrams::Raw(datagram(peer, nth).into()),
            peer % 2 == 1,
        );
    }
    outbox.flush(OWN_TIME);
    for (peer, socket) in (0..).zip(&peers) {
        let expected = Vec::from_iter((0..each).map(|nth| datagram(peer, nth)));
        assert_eq!(receive(socket, each.into()), expected);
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
    let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind()), 0));
    let wrong_family = "[::1]:9".parse().unwrap();
    outbox.addresses = Arc::new([wrong_family, peer.address()]);
    for index in [0, 0, 1] {
        outbox.push_for(
            Destination::Member(ValidatorIndex(index)),
            Datagrams::Raw("hello".into()),
            false,
        );
    }
    let gso = outbox.stats().gso;
    outbox.flush(OWN_TIME);
    let stats = outbox.stats();
    assert_eq!((stats.packets_sent, stats.send_errors, stats.gso), (1, 2, gso));
}

#[test]
fn without_gso_sending_goes_on_from_the_middle_of_a_batch() {
    let socket = Socket::bind(([127, 0, 0, 1], 0).into(), 4 << 20, false).unwrap();
    let (peer, mut open) = (bind(), OpenPile::default());
    let to = Destination::Address(Ends { peer: peer.address(), own: None });
    (0..100).for_each(|nth| open.push(to, Datagrams::Raw(vec![nth].into())));
    let mut unsent = Unsent { skipped: 7, ..Unsent::all(&open.pile) };
    assert!(Sender::new(socket.into()).send(&open.pile, &mut unsent) && unsent.is_empty());
    assert_eq!(receive(&peer, 93).concat(), Vec::from_iter(7..100));
}

#[test]
fn a_device_that_refuses_gso_ends_it_and_a_narrow_route_does_not() {
    for (errno, keeps_gso) in [(libc::EINVAL, true), (libc::EMSGSIZE, true), (libc::EIO, false)] {
        let (peer, sender) = (bind(), Sender::new(bind().into()));
        let had_gso = sender.socket.has_gso();
        let batch = GsoBatch { to: peer.address(), from: None, bytes: &[1, 2, 3], datagram_len: 1 };
        sender.send_singly(&Socket::send, &batch, &std::io::Error::from_raw_os_error(errno));
        assert_eq!(receive(&peer, 3).concat(), [1, 2, 3]);
        assert_eq!(sender.socket.has_gso(), had_gso && keeps_gso);
    }
}

// Bug 2023.
#[test]
fn the_rest_of_a_refused_batch_waits_for_room_and_every_datagram_arrives_once() {
    let (peer, mut open) = (bind(), OpenPile::default());
    let to = Destination::Address(Ends { peer: peer.address(), own: None });
    (0..100).for_each(|nth| open.push(to, Datagrams::Raw(vec![nth].into())));
    let room = std::cell::Cell::new(0);
    let kernel = |socket: &Socket, batches: &[GsoBatch]| {
        let lone = batches.iter().take_while(|it| it.datagrams() == 1).count();
        match (lone, room.get()) {
            (0, _) => Err(std::io::Error::from_raw_os_error(libc::EINVAL)),
            (_, 0) => Err(std::io::ErrorKind::WouldBlock.into()),
            (_, left) => socket.send(&batches[..lone.min(left)]).inspect(|it| room.set(left - it)),
        }
    };
    let (mut sender, mut unsent) = (Sender::new(bind().into()), Unsent::all(&open.pile));
    while !unsent.is_empty() {
        room.set(7);
        assert!(sender.send_by(&kernel, &open.pile, &mut unsent));
    }
    assert_eq!(sender.counters.errors.load(Relaxed), 0);
    assert_eq!(receive(&peer, 100).concat(), Vec::from_iter(0..100));
}

// Bug 1620.
#[test]
fn what_waits_for_a_send_thread_at_a_stop_is_sent() {
    for _ in 0..20 {
        let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind()), 1));
        outbox.addresses = [peer.address()].into();
        let (to, shred) = (Destination::Member(ValidatorIndex(0)), Bytes::from(vec![0; 1400]));
        (0..1000).for_each(|n| outbox.push_for(to, Datagrams::Raw(shred.clone()), n < 500));
        assert!(outbox.flush(Duration::ZERO));
        let counters = outbox.sender.counters.clone();
        drop(outbox);
        assert_eq!(counters.packets.load(Relaxed), 1000);
    }
}

// Bug 1624.
#[test]
fn a_mark_is_passed_once_the_datagrams_before_it_have_left() {
    let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind()), 1));
    outbox.addresses = [peer.address()].into();
    outbox.threads.running.0.push(thread::spawn(|| ()));
    let (to, shred) = (Destination::Member(ValidatorIndex(0)), Bytes::from(vec![0; 1400]));
    let marks = [(OWN_TIME, false), (Duration::ZERO, false), (Duration::ZERO, true)].map(
        |(own_time, is_bulk)| {
            outbox.push_for(to, Datagrams::Raw(shred.clone()), is_bulk);
            let mark = outbox.mark();
            assert!(!mark.is_passed());
            outbox.flush(own_time);
            mark
        },
    );
    assert_eq!(marks.each_ref().map(SendMark::is_passed), [true, false, false]);
    outbox.threads.backlog().chunks[URGENT].clear();
    assert_eq!(marks.each_ref().map(SendMark::is_passed), [true, true, false]);
}
