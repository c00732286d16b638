//! Fuzzes a node that both follows and feeds, among upstreams and followers that are all hostile.
//!
//! The peers hold good keys, so their greetings and packets pass every MAC. Whatever they do, the node
//! must keep to its policy, and must send a follower nothing at an address that it has not proved.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::Arbitrary;
use kestrel_protocol::{
    Body, Counters, FeedPlace, FeedPolicy, Follow, Greeting, GreetingStep, Identity, MAX_DEPTH,
    Message, Nonce, Offer, PairKey, PathKeys, Protocol, Recovered, Route, Time, UPSTREAM_PATHS,
    Uncached, guest_pair_key,
};
use kestrel_shred::SecretKey;

use crate::cast::{self, CLUSTER};
use crate::script;

/// The first `UPSTREAMS` of the peers are named as upstreams, and the last is listed by the policy.
const PEERS: usize = 6;
const UPSTREAMS: usize = 3;
const OPEN_FEEDS: usize = 2;

static OWN: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed([100; 32]));
static KEYS: LazyLock<[(SecretKey, PairKey); PEERS]> = LazyLock::new(|| {
    std::array::from_fn(|peer| {
        let key = SecretKey::from_seed([101 + peer as u8; 32]);
        let shared = guest_pair_key(cast::ID, &key, &OWN.public());
        (key, shared)
    })
});

/// What one peer does. An address is that of the peer with that number.
#[derive(Arbitrary, Debug)]
enum Step {
    Hello {
        from: u8,
    },
    /// Returns the peer's latest cookie, perhaps from another address than the one that got it.
    Join {
        from: u8,
    },
    /// Answers the latest `Hello` that went to an address.
    Cookie {
        at: u8,
    },
    Follow {
        wants_feed: bool,
        delivery_percent: u8,
        echoes: bool,
    },
    Offer {
        depth: u8,
        place: u8,
    },
    /// Feeds the node a block of the running slot.
    Feed {
        len: u16,
    },
    Bytes(Vec<u8>),
    Wait {
        hundredths: u8,
    },
}

/// What the node has last sent to one address.
#[derive(Clone, Copy, Default)]
struct Heard {
    hello: Option<Greeting>,
    cookie: Option<Greeting>,
    challenge: u64,
    follow: Nonce,
}

struct Rig {
    now: Time,
    node: Protocol,
    heard: [Heard; PEERS],
    /// Each peer's latest cookie.
    cookies: [Option<Greeting>; PEERS],
    /// The path on which each peer last answered a `Hello`, or is named.
    paths: [u64; PEERS],
    /// The upstreams' addresses, and those that have been sent a cookie.
    proven: BTreeSet<SocketAddr>,
}

fn address(peer: usize) -> SocketAddr {
    ([127, 0, 0, 2], (peer % PEERS) as u16).into()
}

fn as_follower(peer: usize) -> PathKeys {
    PathKeys::new(&KEYS[peer].1, &KEYS[peer].0.public(), &OWN.public(), 0)
}

/// Plays the steps that `input` encodes.
pub fn following(input: &[u8]) {
    following_counters(input);
}

/// Plays `input` as [`following`] does. The node's counters show what it reached.
pub fn following_counters(input: &[u8]) -> Counters {
    let mut rig = Rig::new();
    for (peer, step) in script::<(u8, Step)>(input, 200) {
        rig.play(usize::from(peer) % PEERS, step);
        rig.run_until(rig.now + Duration::from_micros(1));
        let status = rig.node.feed_status();
        assert!(status.feeding.len() <= OPEN_FEEDS, "F2: too many feeds");
        assert!(status.depth.is_none_or(|depth| (1..=MAX_DEPTH).contains(&depth)));
    }
    rig.node.counters().clone()
}

impl Rig {
    fn new() -> Self {
        let (now, identity) = (CLUSTER.clock().genesis, Identity::with_one_key(OWN.clone(), 0));
        let node =
            Protocol::new(CLUSTER.clone(), identity, Recovered::default(), Arc::new(Uncached), now);
        let mut node = node.unwrap();
        let keys = vec![KEYS[PEERS - 1].0.public()];
        node.set_feed_policy(FeedPolicy { keys, anyone_up_to: OPEN_FEEDS });
        for peer in 0..UPSTREAMS {
            let number = node.add_upstream(now, (peer == 0).then(|| KEYS[0].0.public()));
            node.locate_upstream(now, number, vec![address(peer)]);
        }
        let (heard, cookies) = Default::default();
        let paths = std::array::from_fn(|peer| (peer * UPSTREAM_PATHS) as u64);
        let mut rig = Self {
            now,
            node,
            heard,
            cookies,
            paths,
            proven: (0..UPSTREAMS).map(address).collect(),
        };
        rig.run_until(now);
        rig
    }

    fn play(&mut self, peer: usize, step: Step) {
        let (key, heard) = (KEYS[peer].0.public(), self.heard[peer]);
        match step {
            Step::Hello { from } => {
                self.greet(from, Greeting::hello(cast::ID, &KEYS[peer].0, 0, self.now.0, 0));
                self.cookies[peer] = self.heard[usize::from(from) % PEERS].cookie;
            }
            Step::Join { from } => {
                if let Some(cookie) = self.cookies[peer] {
                    self.greet(from, as_follower(peer).join(key, &cookie));
                }
            }
            Step::Cookie { at } => {
                if let Some(hello) = self.heard[usize::from(at) % PEERS].hello {
                    self.paths[peer] = hello.path;
                    self.greet(at, hello.answer(key, 0));
                }
            }
            Step::Follow { wants_feed, delivery_percent, echoes } => {
                let echo = if echoes { heard.challenge } else { 0 };
                let follow = Follow { wants_feed, width: <_>::default(), delivery_percent, echo };
                self.send(peer, Message::Follow(Nonce::at(self.now), follow).encode());
            }
            Step::Offer { depth, place } => {
                let place =
                    [FeedPlace::Full, FeedPlace::Free, FeedPlace::Held][usize::from(place % 3)];
                let offer = Offer { depth: Some(depth % (MAX_DEPTH + 1)), place, challenge: 0 };
                self.send(peer, Message::Offer(heard.follow, offer).encode());
            }
            Step::Feed { len } => {
                let (slot, block) =
                    (CLUSTER.clock().slot_at(self.now).unwrap(), vec![1; usize::from(len % 7000)]);
                for set in cast::shred(cast::leader(slot), slot, None, &block) {
                    set.shreds()
                        .for_each(|shred| self.send(peer, Body::Shred(Route::Feed, shred.into())));
                }
            }
            Step::Bytes(bytes) => self.send(peer, Body::Message(bytes.into())),
            Step::Wait { hundredths } => {
                self.run_until(self.now + Duration::from_millis(10 * u64::from(hundredths)))
            }
        }
    }

    fn greet(&mut self, from: u8, greeting: Greeting) {
        self.node.receive_greeting(self.now, address(from.into()), greeting);
        self.drain();
    }

    /// Sends `body` both as the node's follower and as its upstream.
    fn send(&mut self, peer: usize, body: Body) {
        let (key, shared) = &KEYS[peer];
        let as_upstream = PathKeys::new(shared, &OWN.public(), &key.public(), self.paths[peer]);
        for keys in [as_follower(peer), as_upstream.reversed()] {
            self.node.receive(self.now, keys.seal(body.clone()));
            self.drain();
        }
    }

    fn run_until(&mut self, end: Time) {
        while let due = self.node.next_deadline()
            && due <= end
        {
            self.now = self.now.max(due);
            self.node.tick(self.now);
            // One tick can leave work for the same instant.
            if self.node.next_deadline() <= due {
                self.node.tick(self.now);
            }
            assert!(self.node.next_deadline() > due, "the driver would spin");
            self.drain();
        }
        self.now = end;
    }

    /// Notes what the node sends. Its writes and queries are never carried out, as by a disk that hangs.
    fn drain(&mut self) {
        while self.node.poll_action().is_some() {}
        while let Some((to, greeting)) = self.node.poll_greeting() {
            let heard = &mut self.heard[usize::from(to.port())];
            match greeting.step {
                GreetingStep::Hello => heard.hello = Some(greeting),
                GreetingStep::Cookie => heard.cookie = Some(greeting),
                GreetingStep::Join | GreetingStep::Move => {}
            }
            self.proven.insert(to);
        }
        while let Some(transmit) = self.node.poll_transmit() {
            assert!(transmit.to.is_guest(), "F6: a follower has sent a member something");
            let Some(to) = self.node.guest_address(transmit.to) else { continue };
            assert!(self.proven.contains(&to), "F1: a packet for an address that got no greeting");
            let (heard, Body::Message(bytes)) =
                (&mut self.heard[usize::from(to.port())], transmit.body)
            else {
                continue;
            };
            match Message::parse(&bytes).expect("a node's own messages parse") {
                Message::Follow(nonce, _) => heard.follow = nonce,
                Message::Offer(_, offer) => heard.challenge = offer.challenge,
                _ => {}
            }
        }
    }
}
