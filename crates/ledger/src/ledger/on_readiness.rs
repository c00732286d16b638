//! The calls that say whether the node is ready, and whether it is current (D4).

use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::time::Time;
use kestrel_link::wire::trust::UpstreamRoot;
use kestrel_shred::Lane;

use crate::io::errors::{NotCurrent, NotReady};
use crate::ledger::Ledger;

impl Ledger {
    /// Whether the node is ready, or else why not.
    pub fn readiness(&self, link: &Link, now: Time) -> Result<(), NotReady> {
        // The last epoch may have ended since the last tick.
        self.readiness.ready().and(if link.env.lacks_epoch_at(now) {
            Err(NotReady::NoEpoch)
        } else {
            Ok(())
        })
    }

    /// Tells the client if the last epoch has ended since the last tick.
    pub fn follow_end_of_epochs(&mut self, link: &Link) {
        if self.readiness.ready() != self.readiness(link, link.env.now) {
            self.update_readiness(link);
        }
    }

    /// Whether the node is current, or else why not.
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

    /// Replaces the default for that age.
    pub fn set_max_root_age(&mut self, age: Duration) {
        (self.readiness.max_root_age, self.readiness.chosen_max_root_age) = (age, Some(age));
    }

    pub(super) fn update_readiness(&mut self, link: &Link) {
        let lacking = self.finality.lacking_roots(&self.forks);
        self.readiness.update(link, &mut self.out, &self.forks, lacking);
    }

    /// What a follower that trusts this node is told of its root (F8).
    pub fn root_for_followers(&self, now: Time) -> UpstreamRoot {
        match self.root() {
            _ if !self.readiness.stands_by_root(now) => UpstreamRoot::Unknown,
            _ if !self.forks.lanes().is_one() => {
                UpstreamRoot::Tips(Lane(0), self.cut(), self.root_age(now))
            }
            None => UpstreamRoot::Genesis,
            Some(root) => UpstreamRoot::Block(root, self.root_age(now)),
        }
    }

    /// Notes that the root is expected from a trusted upstream.
    pub fn await_upstream(&mut self) {
        self.readiness.await_upstream();
    }
}
