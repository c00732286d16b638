//! Watching the validators around this node's own slots.
//!
//! Watching begins eight seconds ahead, which is long enough to tell a silent address from an unlucky
//! one. It is close from shortly before the slot until the last later wave has been planned.

pub(super) mod probes;

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_shred::Slot;

use self::probes::{Probes, Watch};
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};

/// How often probes are sent while any slot is being watched.
const PERIOD: Duration = ms(20);

/// How long before its slot a leader begins to probe the validators.
pub const WATCH_BEFORE_SLOT: Duration = ms(8000);
const CLOSE_WATCH_BEFORE_SLOT: Duration = ms(1000);
const WATCH_AFTER_SLOT: Duration = ms(600);

pub(super) struct LivenessMonitor {
    wake_at: Time,
    /// The first slot whose leader has not been looked up.
    next: Slot,
    /// This node's slots that are being watched.
    watched: BTreeSet<Slot>,
    pub(super) probes: Probes,
}

impl LivenessMonitor {
    pub(super) fn new(env: &Env, challenge_key: [u8; 16]) -> Self {
        let probes = Probes::new(challenge_key);
        Self { wake_at: env.now, next: Slot(0), watched: BTreeSet::new(), probes }
    }

    pub(super) fn wake_at(&self) -> Time {
        self.wake_at
    }

    /// This node's slots that are near enough to be watched, in order.
    pub(super) fn watched(&self) -> impl Iterator<Item = Slot> {
        self.watched.iter().copied()
    }

    /// Starts watching one of this node's slots, if it is not watched yet.
    pub(super) fn watch(&mut self, env: &Env, slot: Slot) {
        if env.cluster.settings().relay_maps && self.watched.insert(slot) {
            self.wake_at = self.wake_at.min(env.now);
        }
    }

    /// Looks at the slots from `first` on again, since a new epoch governs them.
    pub(super) fn reschedule(&mut self, now: Time, first: Slot) {
        (self.next, self.wake_at) = (self.next.min(first), now);
        self.watched.retain(|&slot| slot < first);
    }

    /// Goes on from the slot that is running, since the wall clock has stepped.
    pub(super) fn follow_clock(&mut self, env: &Env) {
        self.reschedule(env.now, env.cluster.clock().next_after(env.now));
    }

    /// Looks further ahead, since the client has opened `slot`.
    pub(super) fn follow_opening(&mut self, env: &Env, slot: Slot) {
        self.wake_at = self.wake_at.min(env.now);
        if env.signer(slot) == Ok(env.public_key) {
            self.watch(env, slot);
        }
    }

    pub(super) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        let (now, schedule) = (env.now, env.schedule());
        self.watched.retain(|&slot| now < schedule.end(slot) + WATCH_AFTER_SLOT);
        if env.is_idle() {
            self.watched.retain(|&slot| now + CLOSE_WATCH_BEFORE_SLOT >= schedule.start(slot));
        }
        let upcoming = schedule.upcoming(now, WATCH_BEFORE_SLOT);
        self.next = self.next.max(upcoming.start);
        while self.next < upcoming.end {
            if !env.is_idle() && env.signer(self.next) == Ok(env.public_key) {
                self.watch(env, self.next);
            }
            self.next = self.next.next();
        }
        self.wake_at = match self.watched.is_empty() {
            true => (schedule.start(self.next) - WATCH_BEFORE_SLOT).max(now + PERIOD),
            false => now + PERIOD,
        };
        let watched = Vec::from_iter(self.watched());
        let same_epoch =
            |a: &Slot, b: &Slot| std::ptr::eq(env.cluster.epoch(*a), env.cluster.epoch(*b));
        for slots in watched.chunk_by(same_epoch) {
            let is_close = |&slot: &Slot| schedule.is_near(slot, now, CLOSE_WATCH_BEFORE_SLOT);
            // Under consensus this node may lead again at any moment, without notice.
            let wants_reports = !schedule.follows_wall_clock()
                || slots.iter().any(|&slot| now < schedule.start(slot));
            let watch = Watch { slot: slots[0], is_close: is_close(&slots[0]), wants_reports };
            self.probes.send_due(env, out, watch);
        }
    }
}
