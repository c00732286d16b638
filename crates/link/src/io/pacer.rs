//! How far this node has filled its link, and which traffic may go on (R6). Every thread that sends shares the one pacer.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::io::env::Env;
use crate::time::Time;
use crate::wire::packet::{IP_UDP_BYTES, MAX_DATAGRAM_BYTES};

/// The kinds of traffic that wait for this node's link, the most urgent first (R6).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// The client's small messages.
    Vote,
    OwnBlock,
    /// Relaying the first wave of the running slot.
    RunningSlot,
    /// Relaying the first wave of the slot before or after it.
    NeighbouringSlot,
    /// Relaying a first wave at another time, as when its leader has been slowed down.
    OtherSlot,
    /// Recovery, which gets only what the others leave of the measured link.
    Spare,
}

impl Priority {
    /// How far ahead of the link such traffic may run, which is what ranks it. Even the longest burst
    /// passes a policer, which drops what would have to wait for more than about 2 ms.
    fn burst(self) -> Duration {
        Duration::from_micros(match self {
            Self::Vote => 1900,
            Self::OwnBlock => 1700,
            Self::RunningSlot => 1500,
            Self::NeighbouringSlot => 1300,
            Self::OtherSlot | Self::Spare => 1100,
        })
    }
}

/// Traffic that has had to wait goes on when the link has drained by this much.
pub(crate) const DRAIN_STEP: Duration = Duration::from_micros(1000);

/// Traffic for followers runs no further ahead of the link than this, which is less than any
/// [`Priority`] may. It therefore never makes other traffic find the link busy (F7).
const FOLLOWERS_BURST: Duration = Duration::from_micros(1050);

/// A time that never falls.
#[derive(Default)]
struct SharedTime(AtomicU64);

impl SharedTime {
    fn get(&self) -> Time {
        Time(self.0.load(Relaxed))
    }

    fn raise(&self, to: Time) {
        self.0.fetch_max(to.0, Relaxed);
    }
}

/// Threads that look at it at the same moment may each send one run too many.
#[derive(Default)]
pub(crate) struct Pacer {
    /// When all that has been sent will have passed the link.
    idle_at: SharedTime,
    /// When the last of the traffic that has found the link busy goes on.
    wanted_until: SharedTime,
    /// The same for votes. Until then all other traffic finds the link busy.
    votes_wait_until: SharedTime,
}

impl Pacer {
    pub(crate) fn new(now: Time) -> Self {
        let pacer = Self::default();
        pacer.wanted_until.raise(now);
        pacer
    }

    /// Charges the link with so many `bytes`, headers included.
    pub(crate) fn charge(&self, env: &Env, bytes: usize) {
        let cost = env.link_rate.time_for(bytes);
        let later = |idle_at| Some((Time(idle_at).max(env.now) + cost).0);
        _ = self.idle_at.0.fetch_update(Relaxed, Relaxed, later);
    }

    /// Takes such a charge back.
    pub(crate) fn refund(&self, env: &Env, bytes: usize) {
        let cost = env.link_rate.time_for(bytes);
        _ = self.idle_at.0.fetch_update(Relaxed, Relaxed, |idle_at| Some((Time(idle_at) - cost).0));
    }

    /// When traffic of this priority may go on, unless it may now. A node that has been kept from running
    /// makes up for the time that its link stood idle.
    pub(crate) fn busy_until(&self, env: &Env, priority: Priority) -> Option<Time> {
        let (idle_at, votes_wait_until) = (self.idle_at.get(), self.votes_wait_until.get());
        if priority != Priority::Vote && env.now < votes_wait_until {
            return Some(votes_wait_until);
        }
        let is_busy = idle_at - env.now > priority.burst() + env.lateness;
        let go_on = is_busy.then(|| idle_at - (priority.burst() - DRAIN_STEP))?;
        self.wanted_until.raise(go_on);
        if priority == Priority::Vote {
            self.votes_wait_until.raise(go_on);
        }
        Some(go_on)
    }

    /// When a full packet may be sent to a follower: once all other traffic has gone on, and the link has
    /// drained far enough.
    pub(crate) fn spare_at(&self, env: &Env) -> Time {
        let packet = env.link_rate.time_for(MAX_DATAGRAM_BYTES + IP_UDP_BYTES);
        (self.idle_at.get() - FOLLOWERS_BURST.saturating_sub(packet)).max(self.wanted_until.get())
    }
}
