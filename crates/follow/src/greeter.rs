//! The greeting end of a greeting, for upstreams and stand-ins alike (F1).
//!
//! A `Cookie` proves nothing: whoever has seen the `Hello` can make one up, in any name. So a cookie uses up
//! nothing that the true one needs. Each is returned, and each key that they name becomes a guest on the path of
//! that `Hello`. Only the holder of the key can then be heard there.
//!
//! A true cookie may be for the address of a stranger that has passed the `Hello` on, and so looks like a NAT. Each
//! `Join` is therefore *bound* to the addresses that this node knows to be its own, and the upstream prefers those.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_link::cluster::auth::PathKeys;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::guests::{Guest, Precedence, Serials};
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::policy::LONGEST_ROUND_TRIP;
use kestrel_link::time::Time;
use kestrel_link::wire::greeting::Greeting;
use kestrel_shred::PublicKey;

use crate::leases::GUEST_LEASE;
use crate::secrets::{Secrets, hint, pair_key};
use kestrel_link::io::outputs::Outputs;

/// How long a `Hello` waits for cookies.
const PATIENCE: Duration = LONGEST_ROUND_TRIP;

/// A `Hello` takes this many cookies in other names than the expected one, since each costs a key agreement.
const UNEXPECTED_COOKIES: usize = 4;

/// Where a `Hello` goes.
#[derive(Clone, Copy)]
pub(crate) struct Destination {
    pub(crate) address: SocketAddr,
    pub(crate) path: u64,
    /// The key that should answer, and whether no other may.
    pub(crate) expected: Option<PublicKey>,
    pub(crate) is_pinned: bool,
}

impl Destination {
    pub(crate) fn of(&Guest { address, path, key, .. }: &Guest) -> Self {
        Self { address, path, expected: Some(key), is_pinned: true }
    }
}

struct Hello {
    at: Time,
    to: Destination,
    serial: u64,
    /// Whether its `Join`s are good from any address, and not only from this node's own.
    allows_nat: bool,
    unexpected_cookies: usize,
    /// The guests that its cookies have made.
    joined: Vec<ValidatorIndex>,
}

/// The callers' rates of `Hello`s bound both maps.
#[derive(Default)]
pub(crate) struct Greeter {
    /// Where peers see this node, as far as it knows.
    pub(crate) own_addresses: Vec<SocketAddr>,
    /// By their challenges.
    hellos: BTreeMap<u64, Hello>,
    /// When each guest was last sent a `Join`. It keeps this node as a guest for [`GUEST_LEASE`].
    joined: BTreeMap<ValidatorIndex, Time>,
}

impl Greeter {
    pub(crate) fn has(&self, peer: ValidatorIndex) -> bool {
        self.joined.contains_key(&peer)
    }

    /// The guests that have lately been greeted.
    pub(crate) fn all(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.joined.keys().copied()
    }

    /// Whether a `Hello` or a `Join` has lately gone along `path`.
    pub(crate) fn has_tried(&self, out: &Outputs, path: u64) -> bool {
        self.hellos.values().any(|hello| hello.to.path == path)
            || self.all().any(|peer| out.guests().get(peer).is_some_and(|it| it.path == path))
    }

    pub(crate) fn greet(&mut self, env: &Env, out: &mut Outputs, own: &Secrets, to: Destination) {
        self.send_hello(env, out, own, to, true);
    }

    /// Greets an upstream that answers, in case that is through a stranger. This can move the path only to an address
    /// of this node's own.
    pub(crate) fn reclaim(&mut self, env: &Env, out: &mut Outputs, own: &Secrets, to: Destination) {
        if !self.own_addresses.is_empty() {
            self.send_hello(env, out, own, to, false);
        }
    }

    fn send_hello(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        own: &Secrets,
        to: Destination,
        allows_nat: bool,
    ) {
        // By the wall clock, serials go on rising after a restart.
        let serial = env.cluster.clock().wall.to_wall(out.nonce(env).time()).0;
        let challenge = own.mac(("hello", env.now, serial));
        let hello = Greeting::hello(env.cluster.id(), &own.key, to.path, serial, challenge);
        let tagged =
            to.expected.map(|key| out.authenticator().tag_hello(&env.cluster, env.now, key, hello));
        let hinted = Greeting { tag: to.expected.map_or(0, hint), ..hello };
        out.greet(env, to.address, tagged.filter(|it| it.tag != 0).unwrap_or(hinted));
        let hello = Hello {
            at: env.now,
            to,
            serial,
            allows_nat,
            unexpected_cookies: 0,
            joined: Vec::new(),
        };
        self.hellos.insert(challenge, hello);
        out.guests().await_cookies(self.hellos.keys().copied());
    }

    /// Sends a cookie back with the proof that this node holds its key. Returns the guest, unless an earlier
    /// cookie for the same `Hello` has.
    pub(crate) fn join(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        own: &Secrets,
        cookie: Greeting,
    ) -> Result<Option<ValidatorIndex>, DropReason> {
        let hello = self.hellos.get_mut(&cookie.challenge).ok_or(DropReason::Unsolicited)?;
        let (Destination { address, path, .. }, serial, key) = (hello.to, hello.serial, cookie.key);
        if hello.to.expected != Some(key) {
            if hello.to.is_pinned || hello.unexpected_cookies == UNEXPECTED_COOKIES {
                return Err(DropReason::Unauthenticated);
            }
            hello.unexpected_cookies += 1;
        }
        let known = out.guests().with_key(key).pop();
        let pair_key = known.map_or_else(|| pair_key(env, &own.key, key), |it| it.pair_key.clone());
        let path_keys = PathKeys::new(&pair_key, &own.key.public(), &key, path);
        let join = path_keys.join(own.key.public(), &Greeting { path, serial, ..cookie });
        let join = if hello.allows_nat { join } else { Greeting { tag: 0, ..join } };
        out.greet(env, address, path_keys.bind(join, &self.own_addresses));
        let (serials, precedence) = (Serials::default(), Precedence::Greeted);
        let guest =
            Guest { key, pair_key, path, path_keys, address, asked_at: None, serials, precedence };
        let peer = out.guests().admit(guest);
        self.joined.insert(peer, env.now);
        let news = Some(peer).filter(|peer| !hello.joined.contains(peer));
        hello.joined.extend(news);
        Ok(news)
    }

    pub(crate) fn sweep(&mut self, now: Time, out: &Outputs) {
        self.hellos.retain(|_, hello| now < hello.at + PATIENCE);
        self.joined.retain(|_, &mut at| now < at + GUEST_LEASE);
        out.guests().await_cookies(self.hellos.keys().copied());
    }
}
