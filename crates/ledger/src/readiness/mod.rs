//! Whether this node is *ready*, and whether it is *current* (D4, D5).
//!
//! A node cannot tell by itself whether it has come back on an old disk, or whether the chain has halted or has
//! left it behind. So it does not guess, and states two facts:
//!
//! - It is **ready** once its client has named the root since this process started, while it holds every root that
//!   was named. It also needs the running epoch, its listed transport key, and its peers' settings ([`Agreement`]).
//!   Readiness does not expire, so it lasts through a halt.
//! - It is **current** while it is ready and its root is recent ([`named_roots`]). Any final block that it lacks is
//!   later than its root, and so is more recent still.
//!
//! Consensus may name a root a moment before the block arrives. The node is not ready for that moment, but it stays
//! current for as long as a block may take, so that a health check does not flap.

pub mod named_roots;

use std::time::Duration;

use kestrel_broadcast::policy::PROMISED_WITHIN;
use kestrel_link::Link;
use kestrel_link::agreement::{Agreement, Difference};
use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{PerLane, Slot};

use crate::chain::forks::Forks;
use crate::io::action::Event;
use crate::io::actions::Actions;
use crate::io::errors::{NotCurrent, NotReady};
use crate::readiness::named_roots::NamedRoots;

/// The greatest age of a current node's root, unless its operator sets another: 5 s, or twelve slots if that is longer.
pub fn default_max_root_age(slot_len: Duration) -> Duration {
    ms(5000).max(12 * slot_len)
}

pub struct Readiness {
    pub max_root_age: Duration,
    /// The operator's value for that. The default follows the slot time.
    pub chosen_max_root_age: Option<Duration>,
    pub roots: PerLane<NamedRoots>,
    pub agreement: Agreement,
    /// The two states, as of the last update.
    ready: Result<(), NotReady>,
    current: Result<(), NotCurrent>,
    /// When the earliest of the named roots that the node lacks was named.
    behind_since: Option<Time>,
    /// The time from which the root's age counts, or why it has none.
    root_dated: Result<Time, NotCurrent>,
    may_lead: bool,
    /// Why the node is not ready until it is given the root.
    untold: NotReady,
}

impl Readiness {
    pub fn new(env: &Env) -> Self {
        Self {
            max_root_age: default_max_root_age(env.cluster.clock().slot_len),
            chosen_max_root_age: None,
            roots: PerLane::new(env.lanes(), |_| NamedRoots::new(env.now)),
            agreement: Agreement::default(),
            ready: Err(NotReady::Unconfirmed),
            current: Err(NotCurrent::NotReady),
            behind_since: None,
            root_dated: Err(NotCurrent::NoNewRoot),
            // A client that opens each slot has spoken by the time that its node leads.
            may_lead: env.schedule().is_opened_by_client(),
            untold: NotReady::Unconfirmed,
        }
    }

    /// Notes that the root is expected from a trusted upstream.
    pub fn await_upstream(&mut self) {
        self.untold = NotReady::NoUpstreamRoot;
    }

    /// Whether a follower may take the root on this node's disk for the latest that has been named.
    pub fn stands_by_root(&self, now: Time) -> bool {
        now < self.keeps_up_until() && self.roots.values().all(NamedRoots::has_rooted_one)
    }

    pub fn ready(&self) -> Result<(), NotReady> {
        self.ready
    }

    /// Whether the node is current at `now`, which after a pause may be long after the last [`Self::update`].
    pub fn current(&self, now: Time) -> Result<(), NotCurrent> {
        if now >= self.keeps_up_until() {
            Err(NotCurrent::NotReady)
        } else if now >= self.root_dated? + self.max_root_age {
            Err(NotCurrent::OldRoot)
        } else {
            Ok(())
        }
    }

    /// Until when the node is ready but for roots whose blocks may still be on their way.
    fn keeps_up_until(&self) -> Time {
        match (self.ready, self.behind_since) {
            (Ok(()), _) => Time::NEVER,
            (Err(NotReady::Behind), Some(since))
                if self.roots.values().all(NamedRoots::has_held_one) =>
            {
                since + PROMISED_WITHIN
            }
            (Err(_), _) => Time(0),
        }
    }

    pub fn root_age(&self, now: Time) -> Option<Duration> {
        self.root_dated.ok().map(|dated| now - dated)
    }

    /// Whether the node has at any time since it started been ready, or has lacked only a named root. A node whose
    /// roots come before their blocks always lacks one, however well it keeps up.
    pub fn may_lead(&self) -> bool {
        self.may_lead
    }

    /// When the node stops being current, unless something happens first.
    pub fn wake_at(&self) -> Time {
        match self.current.and(self.root_dated) {
            Ok(dated) => self.keeps_up_until().min(dated + self.max_root_age),
            Err(_) => Time::NEVER,
        }
    }

    /// Works out both states, and tells the client of any change. `lacking` has the slots of the named roots that
    /// are not connected.
    pub fn update(
        &mut self,
        link: &Link,
        out: &mut Actions,
        forks: &Forks,
        lacking: impl Iterator<Item = Slot>,
    ) {
        let env = &link.env;
        self.agreement.sweep(env.now);
        let usual = default_max_root_age(env.cluster.clock().slot_len);
        self.max_root_age = self.chosen_max_root_age.unwrap_or(usual);
        env.lanes().iter().for_each(|lane| self.roots[lane].update(env.now, &forks[lane]));
        let lacking = Vec::from_iter(lacking);
        self.behind_since =
            lacking.iter().map(|&slot| self.roots[slot].named_at(slot).unwrap_or(Time(0))).min();
        self.root_dated = match self.agreement.is_clock_slow(link) {
            true => Err(NotCurrent::SlowClock),
            false => self.date_of_cut(env, forks, &lacking),
        };
        let set_up = check_set_up(link, &self.agreement, env.now);
        self.may_lead |= set_up.is_ok() && self.roots.values().all(NamedRoots::has_any);
        let ready = set_up.and(match self.behind_since {
            Some(_) => Err(NotReady::Behind),
            None if self.roots.values().all(NamedRoots::has_held_one) => Ok(()),
            None => Err(self.untold),
        });
        if std::mem::replace(&mut self.ready, ready) != ready {
            out.emit(ready.map_or_else(Event::NotReady, |()| Event::Ready));
        }
        let current = self.current(env.now);
        if std::mem::replace(&mut self.current, current).is_ok() != current.is_ok() {
            out.emit(current.map_or_else(Event::NotCurrent, |()| Event::Current));
        }
    }

    /// A cut is as young as its youngest tip, since a lane may have stopped. But a lane that is `lacking` a named root has
    /// not, so the cut is no younger than that lane's tip.
    fn date_of_cut(&self, env: &Env, forks: &Forks, lacking: &[Slot]) -> Result<Time, NotCurrent> {
        let mut youngest = None;
        for (roots, forks) in self.roots.values().zip(forks.values()) {
            match roots.date(env.schedule(), env.now, forks.root()) {
                Err(NotCurrent::NoNewRoot) => {}
                date => youngest = youngest.max(Some(date?)),
            }
        }
        lacking.iter().try_fold(youngest.ok_or(NotCurrent::NoNewRoot)?, |date, &slot| {
            Ok(date.min(self.roots[slot].date(env.schedule(), env.now, forks[slot].root())?))
        })
    }
}

/// The part of readiness that needs no ledger.
pub fn check_set_up(link: &Link, agreement: &Agreement, now: Time) -> Result<(), NotReady> {
    // Upstreams know a follower by the key that it greets them with, whatever any epoch has listed.
    // A member with the wrong key follows too, because it hears no other, but it cannot lead.
    let me = link.env.me.filter(|_| link.env.is_member() || !link.out.is_following());
    let listed = me.map(|me| *link.env.cluster.transport_key(me));
    // A difference comes first, because it may be the cause of any other reason.
    match agreement.difference(link) {
        Some(Difference::Settings) => Err(NotReady::OtherSettings),
        Some(Difference::Epoch) => Err(NotReady::OtherEpoch),
        None if link.env.lacks_epoch_at(now) => Err(NotReady::NoEpoch),
        None if listed.is_some_and(|key| key != link.keys().transport_key.public()) => {
            Err(NotReady::WrongTransportKey)
        }
        None if link.env.is_outdated_spare() => Err(NotReady::WrongTransportKey),
        None => Ok(()),
    }
}
