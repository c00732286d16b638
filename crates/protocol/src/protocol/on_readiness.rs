//! The calls that say whether the node is ready, and whether it is current (D4).

use std::time::Duration;

use kestrel_ledger::io::errors::{NotCurrent, NotReady};
use kestrel_link::time::Time;

use crate::protocol::Protocol;

impl Protocol {
    /// Whether the node is ready, or else why not. It is ready once its client has named the root since it started,
    /// while it holds every named root. A halt of the chain does not end that.
    ///
    /// On the clock, a node does not lead until it has been ready once, or has lacked only a root.
    /// After that it leads whether it is ready or not, since refusing would turn a network's bad moment
    /// into a halt.
    pub fn readiness(&self, now: Time) -> Result<(), NotReady> {
        // The last epoch may have ended since the last tick.
        self.readiness.ready().and(if self.link.env.lacks_epoch_at(now) {
            Err(NotReady::NoEpoch)
        } else {
            Ok(())
        })
    }

    /// Whether the node is current, or else why not. It is current while it is ready and its root is younger than
    /// [`max_root_age`](Self::max_root_age), and for 1 s after a root is named that it lacks.
    ///
    /// It takes the time so that the answer is right even straight after a pause, before the next
    /// [`tick`](Self::tick).
    pub fn currency(&self, now: Time) -> Result<(), NotCurrent> {
        self.readiness.current(now)
    }

    /// The time since the root was first named or, on the clock, since its slot began if that is longer.
    pub fn root_age(&self, now: Time) -> Option<Duration> {
        self.readiness.root_age(now)
    }

    /// The age of its root at which the node stops being current.
    pub fn max_root_age(&self) -> Duration {
        self.readiness.max_root_age
    }

    /// Replaces the [default](crate::default_max_root_age) for that age.
    pub fn set_max_root_age(&mut self, age: Duration) {
        self.readiness.max_root_age = age;
    }

    pub(super) fn update_readiness(&mut self) {
        // Upstreams know a follower by the key that it greets them with, whatever any epoch has listed.
        // A member with the wrong key follows too, because it hears no other, but it cannot lead.
        let me =
            self.link.env.me.filter(|_| self.link.env.is_member() || !self.link.out.is_following());
        let listed = me.map(|me| *self.link.env.cluster.transport_key(me));
        let has_wrong_key =
            listed.is_some_and(|key| key != self.link.keys().transport_key.public());
        let lacking = self.finality.lacking_roots(&self.forks);
        let upstreams = self.link.out.upstreams.as_ref().map(Vec::len);
        self.readiness.update(
            &self.link.env,
            &mut self.out,
            &self.forks,
            lacking,
            upstreams,
            has_wrong_key,
        );
    }
}
