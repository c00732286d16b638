//! Greeting other nodes, only so that repair can ask them for what the usual peers do not send (T5).
//!
//! A node that has been away may have only an old epoch, and can learn of later ones only from the blocks
//! that it lacks. Its peers may since have been replaced or have taken other transport keys, or may answer it
//! at an address that it does not know of. A greeting needs neither keys nor listed addresses. So the node
//! greets its upstreams, and in the end any address that it has: those of the kept epochs, and those from
//! which datagrams come, since validators that list the node go on polling it.
//!
//! Whoever answers is a *stand-in*. It is a guest from which only the answers to requests for headers and
//! shreds are taken, and those are checked against ids. So anyone may be one.
//!
//! A cookie proves nothing of its sender's key, and a key is one guest's at one address. So where two addresses
//! claim a key, it goes to the one with the higher [`Standing`].

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_shred::PublicKey;

use crate::cluster::auth;
use crate::cluster::epoch::ValidatorIndex;
use crate::follow::Secrets;
use crate::follow::leases::{GUEST_LEASE, Leases};
use crate::follow::upstreams::Upstreams;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::policy::LONGEST_ROUND_TRIP;
use crate::repair::search::Sought;
use crate::time::Time;
use crate::wire::greeting::{Greeting, GreetingStep};

/// How long a `Hello` waits for its cookie.
const PATIENCE: Duration = LONGEST_ROUND_TRIP;

/// Why an address is greeted, from the reason that anyone can bring about up to the operator's word.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Caller,
    Listed,
    Upstream,
    PinnedUpstream,
}

/// A stand-in's claim to its key.
#[derive(Clone, Copy)]
struct Claim {
    standing: Standing,
    /// When its address was first joined, and when last. It keeps this node as a guest for [`GUEST_LEASE`].
    since: Time,
    renewed: Time,
}

impl Claim {
    /// Whether another address may take the key. Upstreams are greeted all the time, so they take turns.
    fn yields_to(self, other: Standing, now: Time) -> bool {
        let is_turn_over = other >= Standing::Upstream && now >= self.since + GUEST_LEASE;
        other > self.standing || (other == self.standing && is_turn_over)
    }
}

/// A `Hello` that has not been answered.
struct Hello {
    at: Time,
    address: SocketAddr,
    standing: Standing,
    /// The only key that may answer, if there is one.
    key: Option<PublicKey>,
}

/// Each call of [`Self::greet`] greets the upstreams and three more addresses, and each `Hello` makes at most
/// one stand-in. That bounds both maps.
#[derive(Default)]
pub(crate) struct StandIns {
    /// By their challenges.
    hellos: BTreeMap<u64, Hello>,
    joined: BTreeMap<ValidatorIndex, Claim>,
    seeks_anyone: bool,
    /// The latest address from which a datagram came, if that is still to be greeted.
    caller: Option<SocketAddr>,
}

impl StandIns {
    pub(crate) fn has(&self, peer: ValidatorIndex) -> bool {
        self.joined.contains_key(&peer)
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.joined.keys().copied()
    }

    pub(crate) fn awaits(&self, cookie: &Greeting) -> bool {
        self.hellos.contains_key(&cookie.challenge)
    }

    /// Notes the source address of a datagram. One that has just been greeted leaves the turn to another.
    pub(crate) fn note_caller(&mut self, out: &Outputs, address: SocketAddr) {
        if self.seeks_anyone && !self.knows(out, address) {
            self.caller = Some(address);
        }
    }

    fn knows(&self, out: &Outputs, address: SocketAddr) -> bool {
        self.hellos.values().any(|hello| hello.address == address)
            || self.all().any(|peer| out.guests().get(peer).is_some_and(|it| it.address == address))
    }

    /// Greets those that are `sought`, and forgets the others in time. It is called twice a second.
    pub(super) fn greet(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        secrets: &Secrets,
        upstreams: &Upstreams,
        sought: Sought,
    ) {
        let at = env.now;
        self.hellos.retain(|_, hello| at < hello.at + PATIENCE);
        self.joined.retain(|_, claim| at < claim.renewed + GUEST_LEASE);
        self.seeks_anyone = sought.anyone;
        // A node that follows has greeted its upstreams already.
        let named = upstreams.addresses().filter(|_| sought.upstreams && !out.is_following());
        let mut hellos = Vec::from_iter(named.map(|(address, key)| {
            (address, key.map_or(Standing::Upstream, |_| Standing::PinnedUpstream), key)
        }));
        let source = sought.source.and_then(|peer| out.guests().get(peer));
        hellos.extend(source.map(|guest| (guest.address, Standing::Caller, Some(guest.key))));
        if let (caller, true) = (self.caller.take(), sought.anyone) {
            let others = Vec::from_iter(env.cluster.known().filter(|&peer| Some(peer) != env.me));
            let listed = out.rng.choice(others).map(|peer| env.cluster.address(peer, at));
            let listed = listed.filter(|&address| !self.knows(out, address));
            hellos.extend(listed.map(|address| (address, Standing::Listed, None)));
            hellos.extend(caller.map(|address| (address, Standing::Caller, None)));
        }
        for (address, standing, key) in hellos {
            let challenge = secrets.mac(("stand-in", at, address));
            self.hellos.entry(challenge).or_insert_with(|| {
                let (step, own) = (GreetingStep::Hello, secrets.key.public());
                out.greet(env, address, Greeting { step, key: own, challenge, cookie: 0, tag: 0 });
                Hello { at, address, standing, key }
            });
        }
    }

    /// Takes a cookie, and sends it back with the proof that this node holds its key.
    pub(super) fn join(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        secrets: &Secrets,
        (leases, upstreams): (&Leases, &Upstreams),
        Greeting { key, challenge, cookie, .. }: Greeting,
    ) -> Result<(), DropReason> {
        let hello = self.hellos.remove(&challenge).ok_or(DropReason::Unsolicited)?;
        let known = out.guests().with_key(&key);
        // A feed must not be disturbed. And only an upstream may claim the key of a follower or of another
        // upstream that is elsewhere, or a stranger could come between the two.
        let yields = |peer| match self.joined.get(&peer).filter(|_| !leases.has(peer)) {
            Some(claim) => claim.yields_to(hello.standing, env.now),
            None => hello.standing >= Standing::Upstream,
        };
        let is_taken = known.as_ref().is_some_and(|guest| {
            (out.is_following() && upstreams.has(guest.index))
                || (guest.address != hello.address && !yields(guest.index))
        });
        if is_taken || hello.key.is_some_and(|expected| expected != key) {
            return Err(DropReason::Unauthenticated);
        }
        let pair_key = known.clone().map_or_else(|| secrets.pair_key(env, key), |it| it.pair_key);
        let has_stayed = known.as_ref().is_some_and(|guest| guest.address == hello.address);
        let proven = known.filter(|guest| leases.has(guest.index)).map(|guest| guest.address);
        let peer = out.guests().admit(key, pair_key.clone(), proven.unwrap_or(hello.address));
        let earlier = self.joined.get(&peer).filter(|_| has_stayed);
        let standing = earlier.map_or(hello.standing, |it| it.standing.max(hello.standing));
        let since = earlier.map_or(env.now, |it| it.since);
        self.joined.insert(peer, Claim { standing, since, renewed: env.now });
        let (key, step) = (secrets.key.public(), GreetingStep::Join);
        let tag = auth::join_tag(&pair_key, &key, cookie);
        out.greet(env, hello.address, Greeting { step, key, challenge: 0, cookie, tag });
        Ok(())
    }
}
