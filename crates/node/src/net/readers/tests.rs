//! When the threads read, and what they let through while the packet thread is busy.

use std::net::UdpSocket;

use kestrel_protocol::{
    Body, Cluster, Greeting, GreetingStep, Identity, KeyPrefix, Packet, PathKeys, Protocol,
    Recovered, Route, Uncached, Validator, ValidatorFile, guest_pair_key,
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
        let listed = vec![Validator::new(key.public(), 1, socket.address())];
        let cluster = Cluster::new(ValidatorFile::new(ClusterId([7; 32]), 0, listed)).unwrap();
        let link =
            Link::new(cluster.into(), Identity::with_one_key(key, 0), Arc::new(Uncached), now);
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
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
    let shred = Packet { sender: KeyPrefix(0), tag: 0, body }.to_bytes();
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
