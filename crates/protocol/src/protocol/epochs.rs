//! The way of a new validator set: check it against what has been judged, store it, and enter it.
//!
//! An epoch that comes late may be one that the node missed, or a mistake, so the clock alone
//! cannot tell. What can is whether it changes who led a slot that the node has already judged.

use kestrel_shred::Slot;

use super::Protocol;
use crate::{BadCluster, EpochSpec, Event, Time};

/// Two schedules are compared over this many slots at most, since packets wait meanwhile.
const COMPARED_SLOTS: usize = 1 << 16;

impl Protocol {
    /// Adds a validator set, unless it changes who led a slot that this node has judged. It is in
    /// force once [`Event::EpochAdded`] says that it is on disk.
    pub fn add_epoch(&mut self, now: Time, spec: EpochSpec) -> Result<(), BadCluster> {
        self.cx.now = now;
        let (first, clock) = (spec.first_slot, self.cx.clock());
        let before = self.disk.coming_cluster(&self.cx)?;
        let after = before.with_epoch(spec.clone())?;
        // A node that was away may have been sent anything by those who no longer lead. If that
        // counted, they could keep it from ever catching up. Only consensus can move its root.
        let was_away = clock.start(first) < self.cx.started;
        let judged = |slot| self.forks.is_final(slot) || (!was_away && self.holds_any_of(slot));
        let begun = (first.0..=u64::MAX).map(Slot).take_while(|&s| clock.live(s).start <= now);
        let changed = |&slot: &Slot| judged(slot) && before.leader(slot) != after.leader(slot);
        if let Some(slot) = begun.take(COMPARED_SLOTS).find(changed) {
            return Err(BadCluster::EpochTooLate(slot));
        }
        self.disk.offer_epoch(&mut self.cx, spec);
        Ok(())
    }

    /// Whether anything has been taken as signed by the leader of `slot`, which is above the root.
    fn holds_any_of(&self, slot: Slot) -> bool {
        self.forks.versions(slot) > 0
            || self.assembly.sets(slot).next().is_some()
            || self.evidence.has(slot)
    }

    /// The store has kept `spec`.
    pub(super) fn enter_epoch(&mut self, spec: EpochSpec) {
        let (first, known) = (spec.first_slot, self.cx.cluster.epochs().len());
        let cluster = self.cx.cluster.with_epoch(spec).expect("it was checked when it was given");
        if cluster.epochs().len() > known {
            self.cx.set_cluster(cluster);
            // Whatever was taken for these slots was judged by the wrong schedule.
            self.relay.forget(&mut self.cx, |slot| slot >= first);
            self.assembly.forget(&mut self.cx, |slot| slot >= first);
            self.leader.reschedule(first);
        }
        self.cx.emit(Event::EpochAdded(first));
    }
}
