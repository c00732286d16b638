//! Followers: nodes that no running epoch lists, and that get their blocks from *upstreams* (F1 to F9).
//!
//! ```text
//!   follower                                upstream
//!      │ ── Hello {key, path, challenge} ─────► │  keeps nothing
//!      │ ◄─ Cookie {key, challenge, cookie} ─── │
//!      │ ── Join {key, cookie, MAC} ──────────► │  admits it as a guest, on that path, at that address
//!      │ ── Follow {wants a feed?, echo} ─────► │  ten times a second
//!      │ ◄─ Offer {depth, place, challenge} ─── │
//!      │ ◄═ shreds of each verified set ═══════ │  until 1 s after the last fresh echo
//! ```
//!
//! Any node can be an upstream, a follower included, so the feeds form trees that hang from the members.
//!
//! | module | end | what it decides |
//! | --- | --- | --- |
//! | `admission` | upstream | which greetings make a guest |
//! | `leases` | upstream | who stays a guest, and who is fed |
//! | `feed` | upstream | how many shreds of each set a follower is sent, and when |
//! | `greeter` | follower | which cookies make a guest |
//! | `upstreams` | follower | whom to greet, and whose feed to take |
//! | `rings` | follower | whose feed comes through this node |
//! | `reception` | follower | how much of the feed arrives, and what it has missed |
//! | `trust` | follower | which roots and epochs of a trusted upstream count |
//! | `stand_ins` | any node | whom else to greet, when repair has stalled |

#![allow(missing_docs, reason = "most items are public only for the layers above")]

mod admission;
mod feed;
mod greeter;
mod leases;
mod on_packet;
mod on_trust;
mod policy;
mod reception;
mod rings;
mod secrets;
mod stand_ins;
mod timers;
mod trust;
mod upstreams;

use kestrel_link::cluster::epoch::EpochSpec;
use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::peer_table::PeerTable;
use kestrel_link::time::Time;
use kestrel_link::wire::greeting::{Greeting, GreetingStep};
use kestrel_link::wire::lease::{self, MAX_DEPTH};
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::{Identity, Link};
use kestrel_shred::PublicKey;

use self::admission::Admission;
use self::greeter::Greeter;
use self::leases::Leases;
pub use self::policy::FeedPolicy;
use self::secrets::Secrets;
use self::stand_ins::StandIns;
pub use self::trust::Tips;
use self::trust::Trust;
pub use self::upstreams::UPSTREAM_PATHS;
use self::upstreams::Upstreams;
use kestrel_link::io::outputs::Outputs;

/// A node's place among the followers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedStatus {
    /// How many feeds lie between the members and this node. It is 0 for a member, and `None` for a
    /// follower that has no live feed.
    pub depth: Option<u8>,
    /// The key and address of the upstream that feeds this node.
    pub fed_by: Option<(PublicKey, SocketAddr)>,
    /// How many of its upstreams answer.
    pub upstreams_answering: usize,
    /// The followers that it feeds.
    pub feeding: Vec<PublicKey>,
    /// How many followers it serves, whether it feeds them or they only poll and repair.
    pub followers: usize,
    /// Why it refuses a root or an epoch of an upstream that it trusts.
    pub refusal: Option<String>,
}

/// One path to a follower or an upstream of this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Neighbour {
    /// Its transport key.
    pub key: PublicKey,
    pub address: SocketAddr,
    /// The address of this machine from which packets must leave to pass its firewall, if that matters.
    pub asked_at: Option<IpAddr>,
    /// Whether it is an upstream, and not a follower.
    pub is_upstream: bool,
    /// Whether it is the upstream that feeds this node.
    pub is_feeder: bool,
    /// Whether it holds a lease or answers now. An upstream's key stays known long after that.
    pub is_attached: bool,
}

/// What a trusted upstream has decided. The node is to take it as if its own client had given it.
pub enum Told {
    Epoch(EpochSpec),
    /// The tips of its root that are news, and from when their age counts if the upstream can tell.
    Root(Tips, Option<Time>),
}

/// Both ends: this node as an upstream, and as a follower.
pub struct Follow {
    secrets: Secrets,
    admission: Admission,
    leases: Leases,
    upstreams: Upstreams,
    greeter: Greeter,
    trust: Trust,
    stand_ins: StandIns,
    told: VecDeque<Told>,
}

impl Follow {
    pub fn new(identity: &Identity) -> Self {
        let secrets = Secrets {
            key: identity.keys.transport_key.clone(),
            second_key: None,
            mac_key: identity.secret("kestrel turbine v4 greetings"),
        };
        let (admission, leases, upstreams, greeter, trust, stand_ins) = Default::default();
        Self {
            secrets,
            admission,
            leases,
            upstreams,
            greeter,
            trust,
            stand_ins,
            told: VecDeque::new(),
        }
    }

    /// Answers under `key` the followers that expect another than the first.
    pub fn answer_also_as(&mut self, key: kestrel_shred::SecretKey) {
        self.secrets.second_key = Some(key);
    }

    pub fn set_policy(&mut self, env: &Env, policy: FeedPolicy) {
        self.admission.expect(env, &self.secrets, &policy.keys);
        self.leases.set_policy(policy);
    }

    pub fn refuses(&self, follower: &PublicKey) -> bool {
        !self.leases.may_follow(follower)
    }

    pub fn key(&self) -> PublicKey {
        self.secrets.key.public()
    }

    fn handle_greeting(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        ends @ (from, _): (SocketAddr, Option<IpAddr>),
        greeting: Greeting,
    ) -> Result<(), DropReason> {
        let Self { secrets, admission, leases, upstreams, greeter, stand_ins, .. } = self;
        match greeting.step {
            _ if greeting.key == secrets.key.public() => Err(DropReason::Unsolicited),
            GreetingStep::Hello => admission.hello(env, out, secrets, leases, from, greeting),
            GreetingStep::Cookie => {
                if let Some(peer) = greeter.join(env, out, secrets, greeting)? {
                    upstreams.note_joined(env, out, peer);
                    out.guests().get(peer).inspect(|guest| stand_ins.note_answer(guest.address));
                }
                Ok(())
            }
            GreetingStep::Join => admission.join(env, out, secrets, leases, ends, greeting),
            GreetingStep::Move => Err(DropReason::GuestRefused),
        }
    }

    pub fn note_caller(&mut self, env: &Env, out: &Outputs, address: SocketAddr) {
        self.stand_ins.note_caller(env.now, out, (&self.secrets, &self.greeter), address);
    }

    fn handle_follow(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        (nonce, follow): (Nonce, lease::Follow),
    ) -> Result<(), DropReason> {
        // A member that follows is as far from the validators as any follower.
        let fed = if out.is_following() { self.upstreams.depth(env.now) } else { self.depth(env) };
        let by_repair = self.upstreams.depth_by_repair(env.now);
        // On the clock, a node without the running epoch takes no new block, and so has none to pass on.
        let is_source = env.schedule().is_opened_by_client() || !env.lacks_epoch_at(env.now);
        let depth = fed.or(by_repair).filter(|&depth| is_source && depth < MAX_DEPTH);
        let may_feed = by_repair.is_none();
        let offer = self.leases.renew(env, &self.secrets, from, follow, (depth, may_feed));
        out.offer(env, from, nonce, offer.ok_or(DropReason::Unsolicited)?);
        out.lines.set_guest_width(from, follow.width);
        out.fed = self.leases.fed().map(|(peer, _)| peer).collect();
        Ok(())
    }

    fn depth(&self, env: &Env) -> Option<u8> {
        self.upstreams.depth(env.now).or(env.is_member().then_some(0))
    }

    pub fn status(&self, env: &Env, out: &Outputs) -> FeedStatus {
        let feeder = self.upstreams.feeder().and_then(|peer| out.guests().get(peer));
        let depth = self.depth(env);
        FeedStatus {
            depth,
            // A follower with nowhere to move goes on asking its last feeder, which does not feed it.
            fed_by: depth.and(feeder).map(|guest| (guest.key, guest.address)),
            upstreams_answering: self.upstreams.answering(env.now).count(),
            feeding: self.leases.fed().map(|(_, &key)| key).collect(),
            followers: self.leases.len(),
            refusal: self.trust.refusal(env.now),
        }
    }

    /// The upstreams whose keys are known, and the followers. Of one key's paths, the likeliest to work comes first.
    pub fn neighbours(&self, link: &Link) -> Vec<Neighbour> {
        let (now, guests) = (link.env.now, link.out.guests());
        let mut upstreams = self.upstreams.rows(now, guests);
        upstreams.sort_by_key(|it| it.contact.is_up != Some(true));
        let upstreams = upstreams.into_iter().filter_map(|it| {
            let (key, address) = it.key.zip(it.address)?;
            Some(Neighbour {
                key,
                address,
                asked_at: None,
                is_upstream: true,
                is_feeder: it.has_feed,
                is_attached: it.contact.is_up == Some(true),
            })
        });
        let followers = self.leases.echoing_first(now).filter_map(|peer| guests.get(peer));
        let followers = followers.map(|it| Neighbour {
            key: it.key,
            address: it.address,
            asked_at: it.asked_at,
            is_upstream: false,
            is_feeder: false,
            is_attached: true,
        });
        upstreams.chain(followers).collect()
    }

    /// Adds the upstreams and the followers to the table of the `members`.
    pub fn add_guests(&self, link: &Link, now: Time, members: PeerTable) -> PeerTable {
        let (env, guests, upstreams) = (&link.env, link.out.guests(), &self.upstreams);
        PeerTable {
            upstreams: upstreams.rows(now, guests),
            followers: self.leases.rows(now, guests),
            delivery_percent: match env.me.and_then(|me| env.cluster.epoch_at(now).member(me)) {
                Some(_) => members.delivery_percent,
                None => upstreams.measured_delivery_percent(now),
            },
            ..members
        }
    }
}
