//! What the shards let through to each other, and to a busy packet thread.

use std::net::UdpSocket;

use kestrel_protocol::{
    Authenticator, Body, Class, Cluster, Counter, Greeting, GreetingStep, Identity, Link, Message,
    Nonce, PathKeys, Probe, Protocol, Recovered, Request, Route, Status, Uncached, Validator,
    ValidatorFile, WIRE_VERSION, guest_pair_key,
};
use kestrel_shred::{ClusterId, SecretKey, Shredder, Slot};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::strays::Strays;
use super::trays::QUEUED_DATAGRAMS;
use super::*;

/// The trays of two shards, the first of which reads a socket between two turns of the others.
struct Reader {
    trays: Trays,
    flood: FloodWatch,
    socket: Socket,
    inbox: Inbox,
    cluster: Cluster,
    strays: Strays,
    sender: UdpSocket,
    /// How full the socket seems to be.
    share_found: f64,
}

impl Reader {
    fn new() -> Self {
        let socket = Socket::bind(([127, 0, 0, 1], 0).into(), 4 << 20, true).unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        sender.connect(socket.address()).unwrap();
        let (trays, (flood, inbox, strays, share_found)) =
            (Trays::new(Width::new(2).unwrap()), Default::default());
        let only = Validator::new(SecretKey::from_seed([1; 32]).public(), 1, socket.address());
        let cluster = Cluster::new(ValidatorFile::new(ClusterId([7; 32]), 0, vec![only])).unwrap();
        Self { trays, flood, socket, inbox, cluster, strays, sender, share_found }
    }

    /// Does what the packet thread does ten times a second.
    fn judge(&mut self, now: Time, link: &Link) {
        self.flood.judge(now, link, self.trays.junk());
        self.trays.set_filter(self.flood.is_on.then(|| Filter::new(now, link)));
    }

    /// Has `datagrams` read, and returns those that the reader keeps for itself.
    fn read(&mut self, datagrams: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let mut own = Vec::new();
        for some in datagrams.chunks(16) {
            some.iter().for_each(|datagram| _ = self.sender.send(datagram).unwrap());
            let mut left = some.len();
            while left > 0 {
                // The limit is there only so that a lost datagram fails the test.
                let limit = Timespec { tv_sec: 60, tv_nsec: 0 };
                assert_ne!(
                    poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&limit)),
                    Ok(0)
                );
                self.socket.receive(&mut self.inbox);
                (self.inbox.share_found, left) = (self.share_found, left - self.inbox.len());
                own.extend(
                    self.trays
                        .sort(&self.inbox, Some((0, &self.cluster, &mut self.strays)), |_, _| false)
                        .own
                        .iter()
                        .map(|it| it.to_vec()),
                );
            }
        }
        own
    }

    fn take(&self, owner: usize) -> Vec<Vec<u8>> {
        let mut taken = Vec::new();
        self.trays
            .take(owner, usize::MAX, |it| taken.extend(it.with_ends().map(|it| it.1.to_vec())));
        taken
    }

    /// The same, and returns all that any thread is given.
    fn let_through(&mut self, datagrams: &[Vec<u8>]) -> Vec<Vec<u8>> {
        [self.read(datagrams), self.take(0), self.take(1), self.take(CORE)].concat()
    }
}

/// A node with such a reader, and a time of its own.
struct Loaded {
    reader: Reader,
    link: Link,
    now: Time,
}

impl Loaded {
    fn new() -> Self {
        let (key, now, reader) =
            (SecretKey::from_seed([1; 32]), Time::from_unix_ms(1000), Reader::new());
        let peer = SecretKey::from_seed([2; 32]).public();
        let listed = vec![
            Validator::new(key.public(), 1, reader.socket.address()),
            Validator::new(peer, 1, reader.sender.local_addr().unwrap()),
        ];
        let cluster = Cluster::new(ValidatorFile::new(ClusterId([7; 32]), 0, listed)).unwrap();
        let link =
            Link::new(cluster.into(), Identity::with_one_key(key, 0), Arc::new(Uncached), now);
        Self { reader, link, now }
    }

    /// A tenth of a second passes.
    fn run(&mut self) {
        self.now = self.now + Duration::from_millis(100);
        self.reader.judge(self.now, &self.link);
    }
}

#[test]
fn a_reader_keeps_its_own_classes_and_passes_the_others_on_in_their_order() {
    let mut reader = Reader::new();
    let of = |class: u8| Vec::from_iter((0..200).map(|nth| vec![WIRE_VERSION, class, nth]));
    let mixed = (0..200).flat_map(|nth| [2, 3, 0x20].map(|class| vec![WIRE_VERSION, class, nth]));
    assert_eq!(reader.read(&Vec::from_iter(mixed)), of(2));
    assert_eq!([reader.take(1), reader.take(CORE)], [of(3), of(0x20)]);
}

#[test]
fn all_but_the_first_of_the_shreds_that_a_sender_has_put_in_the_wrong_class_go_straight_to_their_shard()
 {
    let mut node = Loaded::new();
    let [own, other] = [2, 3].map(|slot| first_wave(&node, Slot(slot)));
    assert!(other.iter().all(|it| Class::of_shreds_in(it) == Some(Class::FIRST)));
    for ms in [1000, 1250] {
        node.reader.strays.begin(Time::from_unix_ms(ms));
        let kept = node.reader.read(&[&other[..100], &own, &other[100..]].concat());
        assert!(kept == [&other[..1], &own].concat() && node.reader.take(1) == other[1..]);
    }
}

#[test]
fn what_a_full_tray_cannot_take_is_counted_and_is_no_sign_of_a_flood() {
    let mut node = Loaded::new();
    let sent = Vec::from_iter((0..QUEUED_DATAGRAMS + 6000).map(|it| it.to_be_bytes().to_vec()));
    assert!(node.reader.let_through(&sent) == sent[..QUEUED_DATAGRAMS]);
    assert_eq!(node.reader.trays.dropped().outcomes[Counter::PacketQueueFull], 6000);
    node.run();
    assert!(!node.reader.flood.is_on);
}

// Bug 57.
#[test]
fn a_strangers_greetings_do_not_crowd_out_a_followers_feed() {
    const FED_SHREDS: u8 = 100;
    let [upstream, own, stranger] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
    let (id, now) = (ClusterId([7; 32]), Time::from_unix_ms(1000));
    let mut reader = Reader::new();
    let address = reader.sender.local_addr().unwrap();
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

    follower.link_mut().out.count_many(Counter::PacketMalformed, 1_000_000);
    reader.judge(now, follower.link());
    let mut sent = Vec::new();
    let mut send = |datagram| sent.push(datagram);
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

    let passed = reader.let_through(&sent);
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

// Bug 736.
#[test]
fn a_flood_of_recorded_datagrams_is_noticed_and_leaves_room_for_new_ones() {
    let mut node = Loaded::new();
    let old = Vec::from_iter((2..10).flat_map(|slot| first_wave(&node, Slot(slot))));
    node.now = node.link.cluster().schedule().start(Slot(100));
    let [recorded, new] = [99, 100].map(|slot| first_wave(&node, Slot(slot)));
    node.reader.share_found = 0.5;
    node.run();
    node.reader.let_through(&vec![recorded[0].clone(); 6000]);
    node.run();
    assert!(node.reader.flood.is_on, "the flood is not noticed");
    assert!(node.reader.let_through(&[b"junk".to_vec()]).is_empty());

    let new = [new.clone(), new].concat();
    let passed = node.reader.let_through(&[vec![recorded; 10].concat(), old, new.clone()].concat());
    assert_eq!(passed.iter().filter(|it| new.contains(it)).count(), new.len());
    // A few may share a place in the table, and so push each other out of it.
    assert!(passed.len() - new.len() < 1024, "{} passed", passed.len());
}

#[test]
fn altered_copies_that_come_first_are_junk_and_do_not_make_the_true_datagram_a_repeat() {
    let mut node = flooded();
    let (old, new) = (first_wave(&node, Slot(2)), first_wave(&node, Slot(200)));
    let mut altered = new.clone();
    altered.iter_mut().for_each(|it| *it.last_mut().unwrap() ^= 1);
    let passed = node
        .reader
        .let_through(&[vec![old; 4].concat(), vec![altered; 3].concat(), new.clone()].concat());
    assert!(passed[512..] == new);
}

/// A node in slot 200 that filters a flood.
fn flooded() -> Loaded {
    let mut node = Loaded::new();
    node.now = node.link.cluster().schedule().start(Slot(200));
    node.link.env.now = node.now;
    node.link.out.count_many(Counter::PacketMalformed, 1_000_000);
    node.run();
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

    let passed = node.reader.let_through(&[recorded, wanted.clone()].concat());
    assert!(wanted.iter().all(|it| passed.contains(it)));
    assert_eq!(passed.len() - wanted.len(), QUEUED_DATAGRAMS / 4);
}

// Bug 980.
#[test]
fn recorded_messages_that_all_differ_leave_room_for_new_ones() {
    let mut node = flooded();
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
    let passed = node.reader.let_through(&[recorded, new.clone()].concat());
    assert!(new.iter().all(|it| passed.contains(it)));
    assert_eq!(passed.len() - new.len(), 512);
}
