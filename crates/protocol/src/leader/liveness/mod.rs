//! Scouting this node's own slots: from a second before each until a resend would come too late,
//! the validators are probed, and the slot's [`SlotRoutes`] is kept up to date.

mod probes;
mod shortcut;
mod slot_routes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kestrel_shred::{SecretKey, Slot};

use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::leader::liveness::probes::{Probes, SUSPECT_AFTER};
use crate::leader::liveness::slot_routes::SlotRoutes;
use crate::relay::maps::RelayMaps;
use crate::time::{SlotClock, Time, ms};

const PERIOD: Duration = ms(20);

fn watch(clock: &SlotClock, slot: Slot) -> Range<Time> {
    clock.start(slot) - ms(1000)..clock.end(slot) + ms(700)
}

pub(crate) struct LivenessMonitor {
    pub(crate) wake_at: Time,
    /// The first slot whose leader has not been looked up.
    next: Slot,
    /// This node's slots that are being watched.
    slot_routes: BTreeMap<Slot, SlotRoutes>,
    pub(crate) probes: Probes,
}

impl LivenessMonitor {
    pub(crate) fn new(env: &Env) -> Self {
        Self {
            wake_at: if env.cluster.settings().relay_maps { env.now } else { Time::NEVER },
            next: Slot(0),
            slot_routes: BTreeMap::new(),
            probes: Probes::default(),
        }
    }

    /// What is known about `slot`, if it is being watched.
    pub(crate) fn routes(&self, slot: Slot) -> Option<&SlotRoutes> {
        self.slot_routes.get(&slot)
    }

    /// Starts watching one of this node's slots, if it is not watched yet.
    pub(crate) fn start(&mut self, env: &Env, out: &mut Outputs, slot: Slot) {
        if env.cluster.settings().relay_maps && !self.slot_routes.contains_key(&slot) {
            let routes = SlotRoutes::new(env, slot);
            routes.watch(env, out, &mut self.probes);
            self.slot_routes.insert(slot, routes);
            self.wake_at = self.wake_at.min(env.now);
        }
    }

    /// Looks at the slots from `first` on again, since a new epoch governs them.
    pub(crate) fn reschedule(&mut self, first: Slot) {
        self.next = self.next.min(first);
        self.slot_routes.retain(|&slot, _| slot < first);
    }

    /// Goes on from the slot that is running, since the wall clock has stepped.
    pub(crate) fn follow_clock(&mut self, env: &Env) {
        let (now, clock) = (env.now, env.clock());
        self.next = self.next.min(clock.next_after(now));
        self.slot_routes.retain(|&slot, _| now >= clock.live(slot).start);
        if self.slot_routes.is_empty() {
            self.probes.stop();
        }
        if env.cluster.settings().relay_maps {
            self.wake_at = self.wake_at.min(now);
        }
    }

    /// Returns the slots whose recent sets must be sent again.
    pub(crate) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        key: &SecretKey,
        maps: &mut RelayMaps,
    ) -> Vec<Slot> {
        let (now, clock) = (env.now, env.clock());
        let watching = !self.slot_routes.is_empty();
        self.slot_routes.retain(|&slot, _| now < watch(&clock, slot).end);
        // After a pause, what was learnt before it says nothing.
        if watching && (self.slot_routes.is_empty() || now > self.wake_at + SUSPECT_AFTER) {
            self.probes.stop();
            for routes in self.slot_routes.values() {
                routes.watch(env, out, &mut self.probes);
            }
        }
        self.next = self.next.max(clock.slot_at(now).unwrap_or_default());
        while now >= watch(&clock, self.next).start {
            if !env.is_idle() && env.signer(self.next) == Ok(env.public_key) {
                self.start(env, out, self.next);
            }
            self.next = self.next.next();
        }
        if self.slot_routes.is_empty() {
            self.wake_at = watch(&clock, self.next).start;
            return Vec::new();
        }
        self.wake_at = now + PERIOD;
        self.probes.send_due(env, out);
        let alarmed = self.slot_routes.iter_mut().filter_map(|(&slot, routes)| {
            routes.review(env, out, key, maps, &mut self.probes);
            routes.announce(env, out).then_some(slot)
        });
        alarmed.collect()
    }
}
