//! What reaches peers on loopback, and what waits or is dropped.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use kestrel_protocol::{
    Body, Cluster, Identity, Link, MAX_DATAGRAM_BYTES, Message, Nonce, SendRank, Time, Topic,
    Train, Transmit, Uncached, Validator, ValidatorFile, VoteBody, WIRE_VERSION,
};
use kestrel_shred::{ClusterId, SecretKey};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::*;
use crate::net::message::GsoBatch;
use crate::net::socket::Inbox;
use crate::waker::WakeFor;

/// Waits for `count` datagrams, and sorts them.
fn receive(socket: &Socket, count: usize) -> Vec<Vec<u8>> {
    let mut received = receive_in_order(socket, count);
    received.sort();
    received
}

fn receive_in_order(socket: &Socket, count: usize) -> Vec<Vec<u8>> {
    let (mut inbox, mut received) = (Inbox::default(), Vec::new());
    while received.len() < count {
        // The limit is there only so that a lost datagram fails the test.
        let limit = Timespec { tv_sec: 60, tv_nsec: 0 };
        let waited = poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&limit));
        assert_ne!(waited, Ok(0), "a peer got {} of {count}", received.len());
        socket.receive(&mut inbox);
        received.extend(inbox.datagrams().map(<[u8]>::to_vec));
    }
    received
}

fn own_time(_: &Outbox) -> Duration {
    TIME_PER_THREAD
}

/// A datagram of the first class, as far as the outbox can tell.
fn shred(len: usize) -> Datagrams {
    Datagrams::Raw([vec![WIRE_VERSION], vec![0; len - 1]].concat().into())
}

fn outbox_for(peer: &Socket) -> (Outbox, ValidatorIndex) {
    let mut outbox = Outbox::new(Arc::new(bind()));
    outbox.addresses = [peer.address()].into();
    (outbox, ValidatorIndex(0))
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
fn few_bytes_wait_for_shards_that_never_help_and_the_rest_are_sent() {
    let peer = bind();
    let (mut outbox, to) = outbox_for(&peer);
    for _ in 0..5 {
        (0..4000).for_each(|_| outbox.push_for_member(to, shred(1400)));
        outbox.flush(own_time);
    }
    let waiting = outbox.backlog.bytes();
    assert!((1..=MAX_BACKLOG_BYTES).contains(&waiting), "{waiting} bytes wait");
    assert_eq!(outbox.stats().bytes_sent as usize + waiting, 20_000 * 1400);
}

// Bug 48.
#[test]
fn what_a_full_socket_does_not_take_is_bounded_in_bytes_and_bulk_is_dropped_first() {
    let peer = bind();
    let (mut outbox, to) = outbox_for(&peer);
    let mut train = train_of([Body::Message(vec![1; 950].into())]);
    // A socket on loopback is never full, so this leaves out the attempt to send.
    outbox.backlog.find_socket_full();
    let waiting = [SendRank::Bulk, SendRank::Urgent].map(|rank| {
        train.rank = rank;
        for _ in 0..1000 {
            (0..100).for_each(|_| {
                outbox.ordinary.push(Destination::Member(to), Datagrams::Train(train.clone()))
            });
            let pile = outbox.ordinary.take();
            let unsent = Unsent::all(&pile);
            outbox.backlog.push(&outbox.sender, pile, unsent);
        }
        outbox.backlog.bytes()
    });
    assert_eq!(waiting.map(|it| it >> 20), [16, 24]);
    assert_eq!(outbox.stats().send_drops as usize, 200_000 - waiting[1] / train.bytes());
    outbox.backlog.give_up(&outbox.sender);
    assert_eq!(outbox.stats().send_drops, 200_000);
}

#[test]
fn a_vote_passes_the_shreds_that_wait() {
    let peer = bind();
    let (mut outbox, to) = outbox_for(&peer);
    (0..2000).for_each(|_| outbox.push_for_member(to, shred(1400)));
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
    outbox.push_for_member(to, Datagrams::Train(vote.clone()));
    outbox.flush(own_time);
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
        let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(socket)));
        let to = Destination::Address(Ends { peer: peer.address(), own: None });
        (0..2).for_each(|_| outbox.push_for(to, Datagrams::Train(train.clone())));
        outbox.flush(own_time);
        assert_eq!(receive(&peer, 8), expected);
        assert_eq!(outbox.stats().packets_sent, 8);
    }
}

#[test]
fn datagrams_of_one_length_for_one_peer_share_a_gso_batch() {
    let peers = [(); 3].map(|()| bind());
    let mut outbox = Outbox::new(Arc::new(bind()));
    outbox.addresses = peers.iter().map(Socket::address).collect();
    let datagram =
        |peer: u8, nth: u8| [peer, nth].repeat(if nth == 7 { 50 } else { MAX_DATAGRAM_BYTES / 2 });
    for (nth, peer) in (0..60).flat_map(|nth| (0..3).map(move |peer| (nth, peer))) {
        outbox.push_for_member(
            ValidatorIndex(peer.into()),
            Datagrams::Raw(datagram(peer, nth).into()),
        );
    }
    outbox.flush(own_time);
    for (peer, socket) in (0..).zip(&peers) {
        assert_eq!(receive(socket, 60), Vec::from_iter((0..60).map(|nth| datagram(peer, nth))));
    }
    let stats = outbox.stats();
    assert_eq!(
        (stats.packets_sent, stats.packets_sent_with_gso),
        (180, if stats.gso { 3 * 59 } else { 0 })
    );
}

// Bug 2380.
#[test]
fn threads_that_help_are_woken_and_each_peer_gets_every_datagram_once_and_in_order() {
    const EACH: u8 = 100;
    let peers = Vec::from_iter((0..40).map(|_| bind()));
    let mut outbox = Outbox::new(Arc::new(bind()));
    outbox.addresses = peers.iter().map(Socket::address).collect();
    let wakers = [(); 3].map(|()| Arc::new(Waker::new().unwrap()));
    outbox.set_helpers(wakers.to_vec());
    let (datagram, is_over) = (
        |nth: u8| [WIRE_VERSION, 0].into_iter().chain(vec![nth; 1 + usize::from(nth % 3)]),
        AtomicBool::new(false),
    );
    thread::scope(|scope| {
        for waker in &wakers {
            let (mut outbox, is_over) = (outbox.sibling(), &is_over);
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    let has_work = || is_over.load(SeqCst) || outbox.help_in().is_zero();
                    waker.wait(WakeFor::UrgentMail, Duration::from_secs(3600), has_work);
                    outbox.help();
                }
            });
        }
        // The short turns must not overtake the long ones.
        for turn in [0..45, 45..46, 46..99, 99..EACH] {
            for (nth, peer) in turn.flat_map(|nth| (0..40).map(move |peer| (nth, peer))) {
                outbox
                    .push_for_member(ValidatorIndex(peer), Datagrams::Raw(datagram(nth).collect()));
            }
            outbox.flush(own_time);
        }
        let received = Vec::from_iter(
            peers.iter().map(|it| std::panic::catch_unwind(|| receive_in_order(it, EACH.into()))),
        );
        is_over.store(true, SeqCst);
        wakers.iter().for_each(|it| it.wake());
        let expected = Vec::from_iter((0..EACH).map(|nth| Vec::from_iter(datagram(nth))));
        assert!(received.into_iter().all(|it| it.unwrap() == expected));
    });
}

#[test]
fn a_peer_that_cannot_be_reached_costs_the_others_nothing() {
    let (peer, mut outbox) = (bind(), Outbox::new(Arc::new(bind())));
    let wrong_family = "[::1]:9".parse().unwrap();
    outbox.addresses = Arc::new([wrong_family, peer.address()]);
    for index in [0, 0, 1] {
        outbox.push_for(Destination::Member(ValidatorIndex(index)), Datagrams::Raw("hello".into()));
    }
    let gso = outbox.stats().gso;
    outbox.flush(own_time);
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
fn what_waits_at_a_stop_is_sent() {
    let peer = bind();
    let (mut outbox, to) = outbox_for(&peer);
    (0..1000).for_each(|_| outbox.push_for_member(to, shred(1400)));
    outbox.flush(|_| Duration::ZERO);
    let (counters, last) = (outbox.sender.counters.clone(), outbox.sibling());
    drop(outbox);
    assert_eq!(counters.packets.load(Relaxed), 0);
    drop(last);
    assert_eq!(counters.packets.load(Relaxed), 1000);
}
