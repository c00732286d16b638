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

/// A `Hello` that has not been answered.
struct Hello {
    at: Time,
    address: SocketAddr,
    is_to_upstream: bool,
    /// The only key that may answer, if there is one.
    key: Option<PublicKey>,
}

/// Each call of [`Self::greet`] greets the upstreams and three more addresses, and each `Hello` makes at most
/// one stand-in. That bounds both maps.
#[derive(Default)]
pub(crate) struct StandIns {
    /// By their challenges.
    hellos: BTreeMap<u64, Hello>,
    /// The stand-ins, and when each was last joined. It keeps this node as a guest for [`GUEST_LEASE`].
    joined: BTreeMap<ValidatorIndex, Time>,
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
        self.joined.retain(|_, joined| at < *joined + GUEST_LEASE);
        self.seeks_anyone = sought.anyone;
        // A node that follows has greeted its upstreams already.
        let named = upstreams.addresses().filter(|_| sought.upstreams && !out.is_following());
        let mut hellos = Vec::from_iter(named.map(|(address, key)| (address, true, key)));
        let source = sought.source.and_then(|peer| out.guests().get(peer));
        hellos.extend(source.map(|guest| (guest.address, false, Some(guest.key))));
        if let (caller, true) = (self.caller.take(), sought.anyone) {
            let others = Vec::from_iter(env.cluster.known().filter(|&peer| Some(peer) != env.me));
            let listed = out.rng.choice(others).map(|peer| env.cluster.address(peer, at));
            let listed = listed.filter(|&address| !self.knows(out, address));
            hellos.extend(listed.into_iter().chain(caller).map(|address| (address, false, None)));
        }
        for (address, is_to_upstream, key) in hellos {
            let challenge = secrets.mac(("stand-in", at, address));
            self.hellos.entry(challenge).or_insert_with(|| {
                let (step, own) = (GreetingStep::Hello, secrets.key.public());
                out.greet(env, address, Greeting { step, key: own, challenge, cookie: 0, tag: 0 });
                Hello { at, address, is_to_upstream, key }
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
        // A cookie proves nothing of its sender's key, so it must not disturb a feed. And only an upstream
        // may claim the key of a guest that is elsewhere, or a stranger could come between the two.
        let is_taken = known.as_ref().is_some_and(|guest| {
            (out.is_following() && upstreams.has(guest.index))
                || (guest.address != hello.address && !hello.is_to_upstream)
        });
        if is_taken || hello.key.is_some_and(|expected| expected != key) {
            return Err(DropReason::Unauthenticated);
        }
        let pair_key = known.clone().map_or_else(|| secrets.pair_key(env, key), |it| it.pair_key);
        let proven = known.filter(|guest| leases.has(guest.index)).map(|guest| guest.address);
        let peer = out.guests().admit(key, pair_key.clone(), proven.unwrap_or(hello.address));
        self.joined.insert(peer, env.now);
        let (key, step) = (secrets.key.public(), GreetingStep::Join);
        let tag = auth::join_tag(&pair_key, &key, cookie);
        out.greet(env, hello.address, Greeting { step, key, challenge: 0, cookie, tag });
        Ok(())
    }
}
