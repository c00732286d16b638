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

use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};

use crate::greeter::{Destination, Greeter};
use crate::secrets::Secrets;
use crate::upstreams::Upstreams;
use kestrel_broadcast::fetch::Sought;
use kestrel_link::io::outputs::Outputs;

/// A source address may be forged. So it is sent this many `Hello`s until it answers. After that the pause
/// before each is twice the last, which adds at most 32 more, and never shuts out a peer that was only down (T4).
const HELLOS_ALLOWED: u32 = 64;
const FIRST_PAUSE: Duration = ms(4000);

/// The most source addresses whose `Hello`s are counted apart.
const MAX_CALLERS: usize = 4096;

/// The `Hello`s that have gone to a source address since it last answered.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Unanswered {
    count: u32,
    next_at: Time,
}

/// Each call of [`Self::greet`] greets the upstreams and at most three more addresses.
#[derive(Default)]
pub(crate) struct StandIns {
    seeks_anyone: bool,
    /// The latest address from which a datagram came, if that is still to be greeted.
    caller: Option<SocketAddr>,
    unanswered: BTreeMap<SocketAddr, Unanswered>,
    /// The most that has been dropped from that map. It holds for every address that is not there.
    forgotten: Unanswered,
}

impl StandIns {
    /// Notes the source address of a datagram. One that cannot be greeted now leaves the turn to another.
    pub(crate) fn note_caller(
        &mut self,
        now: Time,
        out: &Outputs,
        (secrets, greeter): (&Secrets, &Greeter),
        address: SocketAddr,
    ) {
        if self.seeks_anyone
            && now >= self.sent_to(address).next_at
            && !greeter.has_tried(out, path_to(secrets, address))
        {
            self.caller = Some(address);
        }
    }

    pub(crate) fn note_answer(&mut self, address: SocketAddr) {
        self.unanswered.entry(address).and_modify(|it| *it = Unanswered::default());
    }

    fn sent_to(&self, address: SocketAddr) -> Unanswered {
        self.unanswered.get(&address).copied().unwrap_or(self.forgotten)
    }

    fn count_hello(&mut self, now: Time, address: SocketAddr) {
        let count = self.sent_to(address).count + 1;
        let doublings = count.checked_sub(HELLOS_ALLOWED);
        let pause = doublings.map_or(Duration::ZERO, |it| FIRST_PAUSE * (1 << it.min(30)));
        self.unanswered.insert(address, Unanswered { count, next_at: now + pause });
        if self.unanswered.len() > MAX_CALLERS
            && let Some((&least, &sent)) = self.unanswered.iter().min_by_key(|(_, sent)| **sent)
        {
            self.unanswered.remove(&least);
            self.forgotten = self.forgotten.max(sent);
        }
    }

    /// Greets those that are `sought`. It is called twice a second.
    pub(crate) fn greet(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        secrets: &Secrets,
        (greeter, upstreams): (&mut Greeter, &Upstreams),
        sought: Sought,
    ) {
        self.seeks_anyone = sought.anyone;
        // A node that follows has greeted its upstreams already.
        let named = upstreams.destinations().filter(|_| sought.upstreams && !out.is_following());
        let mut all = Vec::from_iter(named);
        let source = sought.source.and_then(|peer| out.guests().get(peer));
        let source = source.map(|guest| Destination::of(&guest));
        all.extend(source.filter(|it| all.iter().all(|to| to.path != it.path)));
        if let (caller, true) = (self.caller.take(), sought.anyone) {
            let other = |address, expected| Destination {
                address,
                path: path_to(secrets, address),
                expected,
                is_pinned: false,
            };
            let peers = Vec::from_iter(env.cluster.known().filter(|&peer| Some(peer) != env.me));
            let listed = out.rng.choice(peers).map(|peer| {
                other(env.cluster.address(peer, env.now), Some(*env.cluster.transport_key(peer)))
            });
            all.extend(listed.filter(|to| !greeter.has_tried(out, to.path)));
            let caller = caller.map(|address| other(address, None));
            if let Some(caller) = caller.filter(|it| all.iter().all(|to| to.path != it.path)) {
                self.count_hello(env.now, caller.address);
                all.push(caller);
            }
        }
        all.into_iter().for_each(|to| greeter.greet(env, out, secrets, to));
    }
}

/// The path to a listed address or a source address. It is none of the upstreams', whose pins may be out of date.
fn path_to(secrets: &Secrets, address: SocketAddr) -> u64 {
    secrets.mac(("path", address)) | 1 << 63
}
