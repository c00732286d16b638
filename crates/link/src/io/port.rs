//! All that a shard uses of the link. On the core's thread that is [`Outputs`] itself.

use crate::cluster::auth::Authenticator;
use crate::cluster::epoch::ValidatorIndex;
use crate::envelope::Unpacker;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outcome::{Accepted, DropReason};
use crate::io::outputs::{Outputs, Priority};
use crate::io::run::Run;
use crate::rate_limiter::Rate;
use crate::time::Time;

/// Where a shard opens packets, sends runs and counts. The methods are those of [`Outputs`].
pub trait Port {
    fn authenticator(&self) -> &Authenticator;
    /// What opens datagrams, and the keys that it does that with.
    fn unpacker(&mut self) -> (&mut Unpacker, &Authenticator);
    /// Has the core act on all that the unpacker has found.
    fn take_notices(&mut self, env: &Env);
    fn rng(&mut self) -> &mut fastrand::Rng;
    /// The peers that this node asks in place of the members, while it follows.
    fn upstreams(&self) -> Option<&[ValidatorIndex]>;

    fn link_rate(&self, env: &Env) -> Rate;
    /// How many bare shreds share a datagram between two ordinary members.
    fn shreds_in_a_datagram(&self) -> usize;
    fn link_busy_until(&mut self, env: &Env, priority: Priority) -> Option<Time>;
    fn send_run(&mut self, env: &Env, to: ValidatorIndex, run: &Run, is_bulk: bool);

    /// Notes a datagram for the law.
    fn note_received(&mut self, datagram_len: usize, is_repair: bool);
    /// Notes that `from` has just been in touch.
    fn note_heard(&mut self, env: &Env, from: ValidatorIndex);
    fn count_many(&mut self, counter: Counter, amount: usize);

    fn is_following(&self) -> bool {
        self.upstreams().is_some()
    }

    fn is_upstream(&self, peer: ValidatorIndex) -> bool {
        self.upstreams().is_some_and(|it| it.contains(&peer))
    }

    fn count(&mut self, counter: Counter) {
        self.count_many(counter, 1);
    }

    /// Counts what has become of a packet.
    fn count_outcome(&mut self, outcome: Result<Accepted, DropReason>) {
        if let Some(counter) = outcome.map_or_else(|why| Some(why.into()), Accepted::counter) {
            self.count(counter);
        }
    }
}

impl Port for Outputs {
    fn authenticator(&self) -> &Authenticator {
        self.authenticator()
    }

    fn unpacker(&mut self) -> (&mut Unpacker, &Authenticator) {
        (&mut self.unpacker, &self.auth)
    }

    fn take_notices(&mut self, env: &Env) {
        self.unpacker.notices().into_iter().for_each(|notice| self.take_notice(env, notice));
    }

    fn rng(&mut self) -> &mut fastrand::Rng {
        &mut self.rng
    }

    fn upstreams(&self) -> Option<&[ValidatorIndex]> {
        self.upstreams.as_deref()
    }

    fn link_rate(&self, env: &Env) -> Rate {
        self.link_rate(env)
    }

    fn shreds_in_a_datagram(&self) -> usize {
        self.sizes.shreds_in_a_datagram()
    }

    fn link_busy_until(&mut self, env: &Env, priority: Priority) -> Option<Time> {
        self.link_busy_until(env, priority)
    }

    fn send_run(&mut self, env: &Env, to: ValidatorIndex, run: &Run, is_bulk: bool) {
        self.send_run(env, to, run, is_bulk);
    }

    fn note_received(&mut self, datagram_len: usize, is_repair: bool) {
        self.law.note_received(datagram_len, is_repair);
    }

    fn note_heard(&mut self, env: &Env, from: ValidatorIndex) {
        self.note_heard(env, from, env.now);
    }

    fn count_many(&mut self, counter: Counter, amount: usize) {
        self.count_many(counter, amount);
    }
}
