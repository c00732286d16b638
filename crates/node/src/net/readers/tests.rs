//! When the threads read, and what they let through while the packet thread is busy.

use std::net::UdpSocket;

use kestrel_protocol::{
    Authenticator, Body, Cluster, Counter, Greeting, GreetingStep, Identity, Message, Nonce,
    PathKeys, Probe, Protocol, Recovered, Request, Route, Status, Uncached, Validator,
    ValidatorFile, guest_pair_key,
};
use kestrel_shred::{ClusterId, SecretKey, Shredder, Slot};

use super::*;

fn queued(readers: &Readers) -> usize {
    readers.shared.state().queue.len()
}

fn take_all(readers: &Readers) -> Vec<Vec<u8>> {
    let mut taken = Vec::new();
    while let Some(buffer) = readers.take() {
        taken.extend(buffer.with_ends().map(|(_, datagram)| datagram.to_vec()));
        readers.give_back(buffer);
    }
    taken
}

/// A node's readers, which are told of turns in a time of their own.
struct Loaded {
    readers: Readers,
    link: Link,
    now: Time,
    sender: UdpSocket,
}

impl Loaded {
    fn new() -> Self {
        let (key, now) = (SecretKey::from_seed([1; 32]), Time::from_unix_ms(1000));
        let socket = Socket::bind(([127, 0, 0, 1], 0).into(), 4 << 20, true).unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        let peer = SecretKey::from_seed([2; 32]).public();
        let listed = vec![
            Validator::new(key.public(), 1, socket.address()),
            Validator::new(peer, 1, sender.local_addr().unwrap()),
        ];
        let cluster = Cluster::new(ValidatorFile::new(ClusterId([7; 32]), 0, listed)).unwrap();
        let link =
            Link::new(cluster.into(), Identity::with_one_key(key, 0), Arc::new(Uncached), now);
        sender.connect(socket.address()).unwrap();
        Self { readers: Readers::new(socket.into(), 2), link, now, sender }
    }

    /// A tenth of a second passes, with so many datagrams in each millisecond.
    fn run(&mut self, datagrams: usize) {
        for _ in 0..100 {
            self.now = self.now + Duration::from_millis(1);
            self.readers.adjust(self.now, &self.link, datagrams, false);
        }
    }
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let began = std::time::Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(60));
        thread::sleep(NAP);
    }
}

#[test]
fn one_thread_reads_only_while_the_load_is_heavy_and_nothing_is_lost_when_it_stops() {
    let mut node = Loaded::new();
    node.run(110);
    assert!(!node.readers.is_on() && node.readers.threads.0.is_empty());
    for round in 0..3 {
        node.run(300);
        node.sender.send(&[round]).unwrap();
        wait_until(|| queued(&node.readers) == 1);
        node.run(10);
        assert!(node.readers.is_on() && !node.readers.is_filtering());
        assert_eq!(take_all(&node.readers), [[round]]);
        node.run(10);
        wait_until(|| !node.readers.is_on());
    }
    assert_eq!(node.readers.threads.0.len(), 1);
}

#[test]
fn a_packet_thread_that_falls_behind_is_helped_at_once_however_few_datagrams_it_handles() {
    let mut node = Loaded::new();
    node.readers.adjust(node.now, &node.link, 384, true);
    node.sender.send(b"next").unwrap();
    assert!(node.readers.is_heavy());
    wait_until(|| take_all(&node.readers) == [b"next"]);
    node.run(10);
    wait_until(|| !node.readers.is_on());
}

#[test]
fn what_a_full_queue_cannot_take_waits_in_the_socket() {
    let mut node = Loaded::new();
    node.run(300);
    let sent = Vec::from_iter((0..QUEUED_DATAGRAMS + BATCH).map(|it| it.to_be_bytes().to_vec()));
    for (nth, some) in (1..).zip(sent.chunks(BATCH)) {
        some.iter().for_each(|datagram| _ = node.sender.send(datagram).unwrap());
        wait_until(|| queued(&node.readers) >= (nth * BATCH).min(QUEUED_DATAGRAMS));
    }
    // This gives a thread that has no limit the time to show it.
    thread::sleep(4 * LONGEST_WAIT);
    assert_eq!(queued(&node.readers), QUEUED_DATAGRAMS);
    let mut taken = Vec::new();
    wait_until(|| {
        taken.extend(take_all(&node.readers));
        taken.len() >= sent.len()
    });
    taken.sort();
    assert!(taken == sent);
}

#[test]
fn shreds_to_relay_overtake_a_backlog_and_cannot_starve_it() {
    let mut node = Loaded::new();
    node.run(300);
    let (cluster, key) = (node.link.cluster(), SecretKey::from_seed([1; 32]));
    let set =
        Shredder::new(cluster.id(), key, cluster.settings().coding, Slot(2), None).next_set(b"a");
    let body = Body::Shred(Route::FIRST_WAVE, set.shred(0).into());
    let shred = node.link.authenticator().seal(node.link.me().unwrap(), body).to_bytes();
    let other = b"other".to_vec();
    let buffers =
        |order: [&Vec<u8>; 4]| order.map(|it| vec![it.clone(); DATAGRAMS_PER_BUFFER]).concat();
    for (nth, some) in (1..).zip(buffers([&other, &other, &shred, &shred]).chunks(16)) {
        some.iter().for_each(|datagram| _ = node.sender.send(datagram).unwrap());
        wait_until(|| queued(&node.readers) == nth * some.len());
    }
    assert!(take_all(&node.readers) == buffers([&shred, &other, &shred, &other]));
}

// Bug 57.
#[test]
fn a_strangers_greetings_do_not_crowd_out_a_followers_feed() {
    const FED_SHREDS: u8 = 100;
    let [upstream, own, stranger] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
    let (id, now) = (ClusterId([7; 32]), Time::from_unix_ms(1000));
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = sender.local_addr().unwrap();
    let file = ValidatorFile::new(id, 0, vec![Validator::new(upstream.public(), 1, address)]);
    let cluster = Arc::new(Cluster::new(file).unwrap());
    let (identity, rule) = (Identity::with_one_key(own.clone(), 0), cluster.settings().coding);
    let mut follower =
        Protocol::new(cluster, identity, Recovered::default(), Arc::new(Uncached), now).unwrap();
    let number = follower.add_upstream(now, Some(upstream.public()));
    follower.locate_upstream(now, number, vec![address]);
    follower.tick(now);
    let (_, hello) = follower.poll_greeting().unwrap();
    let cookie = Greeting { step: GreetingStep::Cookie, key: upstream.public(), ..hello };
    follower.receive_greeting(now, address, cookie);

    let socket = Arc::new(Socket::bind(([127, 0, 0, 1], 0).into(), 4 << 20, false).unwrap());
    let mut filter = Readers::new(socket.clone(), 1);
    follower.link_mut().out.count_many(Counter::PacketMalformed, 1_000_000);
    filter.adjust(now, follower.link(), 0, false);
    let mut sent = 0;
    let mut send = |datagram: Vec<u8>| {
        sender.send_to(&datagram, socket.address()).unwrap();
        sent += 1;
        while queued(&filter) + (filter.dropped().packets as usize) < sent {
            thread::sleep(NAP);
        }
    };
    let pair_key = guest_pair_key(id, &upstream, &own.public());
    let feeder = PathKeys::new(&pair_key, &own.public(), &upstream.public(), hello.path).reversed();
    let set = Shredder::new(id, upstream, rule, Slot(2), None).next_set(&vec![0; rule.set_bytes()]);
    let fed = |index| Body::Shred(Route::Feed, set.shred(index).into());
    let fed = |index| feeder.seal(fed(index)).to_bytes();
    send(fed(0));
    // A flood of a million greetings a second brings these between two turns.
    (0..1500).for_each(|_| send(Greeting { key: stranger.public(), ..hello }.to_bytes()));
    (1..FED_SHREDS).for_each(|index| send(fed(index)));
    // These must pass too: the answer to its own `Hello`, and a validator's `Hello` from its listed address.
    let wanted = [cookie, Greeting { key: cookie.key, ..hello }].map(|it| it.to_bytes());
    wanted.iter().cloned().for_each(&mut send);

    let passed = take_all(&filter);
    let shreds = passed.iter().filter(|datagram| datagram.len() > Greeting::BYTES).count();
    assert_eq!(shreds, usize::from(FED_SHREDS));
    assert!(wanted.iter().all(|it| passed.contains(it)));
}

fn first_wave(node: &Loaded, slot: Slot) -> Vec<Vec<u8>> {
    shreds(node, slot, Route::FIRST_WAVE)
}

/// The authentic datagrams in which the peer sends a set of `slot` by `route`.
fn shreds(node: &Loaded, slot: Slot, route: Route) -> Vec<Vec<u8>> {
    let (cluster, peer) = (node.link.cluster(), SecretKey::from_seed([2; 32]));
    let rule = cluster.settings().coding;
    let set =
        Shredder::new(cluster.id(), peer, rule, slot, None).next_set(&vec![0; rule.set_bytes()]);
    sealed(node, set.shreds().map(|it| Body::Shred(route, it.into())))
}

fn sealed(node: &Loaded, bodies: impl Iterator<Item = Body>) -> Vec<Vec<u8>> {
    let peer = Authenticator::new(node.link.cluster(), SecretKey::from_seed([2; 32]));
    bodies.map(|body| peer.seal(node.link.me().unwrap(), body).to_bytes()).collect()
}

/// Sends `datagrams` between two turns of the packet thread, and returns those that it is given.
fn let_through(node: &Loaded, datagrams: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let read = || queued(&node.readers) + node.readers.dropped().packets as usize;
    for some in datagrams.chunks(16) {
        let before = read();
        some.iter().for_each(|datagram| _ = node.sender.send(datagram).unwrap());
        wait_until(|| read() == before + some.len());
    }
    take_all(&node.readers)
}

// Bug 736.
#[test]
fn a_flood_of_recorded_datagrams_is_noticed_and_leaves_room_for_new_ones() {
    let mut node = Loaded::new();
    let old = Vec::from_iter((2..10).flat_map(|slot| first_wave(&node, Slot(slot))));
    node.now = node.link.cluster().schedule().start(Slot(100));
    let [recorded, new] = [99, 100].map(|slot| first_wave(&node, Slot(slot)));
    node.run(300);
    let_through(&node, &vec![recorded[0].clone(); 6000]);
    node.run(300);
    assert!(node.readers.is_filtering(), "the flood is not noticed");
    // The thread may have begun its next read without the filter.
    wait_until(|| let_through(&node, &[b"junk".to_vec()]).is_empty());

    let new = [new.clone(), new].concat();
    let passed = let_through(&node, &[vec![recorded; 10].concat(), old, new.clone()].concat());
    assert_eq!(passed.iter().filter(|it| new.contains(it)).count(), new.len());
    // A few may share a place in the table, and so push each other out of it.
    assert!(passed.len() - new.len() < 1024, "{} passed", passed.len());
}

/// A node in slot 200 that filters a flood.
fn flooded() -> Loaded {
    let mut node = Loaded::new();
    node.now = node.link.cluster().schedule().start(Slot(200));
    node.link.env.now = node.now;
    node.link.out.count_many(Counter::PacketMalformed, 1_000_000);
    node.run(0);
    node
}

// Bug 980.
#[test]
fn recorded_answers_that_all_differ_leave_room_for_those_that_were_asked_for() {
    let mut node = flooded();
    let recorded =
        Vec::from_iter((2..22).flat_map(|slot| shreds(&node, Slot(slot), Route::Repair)));
    let wanted = shreds(&node, Slot(1), Route::Repair);
    let peer = node.link.cluster().index_of(&SecretKey::from_seed([2; 32]).public()).unwrap();
    let request = Message::Request(Nonce::at(node.now), Request::Tail(Slot(1)));
    node.link.out.send_message(&node.link.env, peer, &request);

    let passed = let_through(&node, &[recorded, wanted.clone()].concat());
    assert!(wanted.iter().all(|it| passed.contains(it)));
    assert_eq!(passed.len() - wanted.len(), QUEUED_DATAGRAMS / 4);
}

// Bug 980.
#[test]
fn recorded_messages_that_all_differ_leave_room_for_new_ones() {
    let node = flooded();
    let messages = |slot| {
        let cluster = node.link.cluster();
        let time = cluster.clock().wall.to_wall(cluster.schedule().start(slot));
        let all = (time.0..time.0 + 600).flat_map(|it| {
            let status = Status { until: slot, stamp: Some(it), ..Status::default() };
            [
                Message::Probe(Nonce(it), Probe::default()),
                Message::Nothing(Nonce(it)),
                Message::Status(status),
            ]
        });
        sealed(&node, all.map(|it| it.encode()))
    };
    let (recorded, new) = (messages(Slot(2)), messages(Slot(200)));
    let passed = let_through(&node, &[recorded, new.clone()].concat());
    assert!(new.iter().all(|it| passed.contains(it)));
    assert_eq!(passed.len() - new.len(), 512);
}
