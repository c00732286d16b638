//! Reports each slot missing that is not settled in time. It runs by the slot clock alone, so it
//! works for skipped slots, and on a node that hears nothing.

use std::collections::BTreeSet;

use kestrel_shred::Slot;

use crate::context::Context;
use crate::{Event, Recovered, SlotClock, Time};

/// After a long pause or a clock step, the overdue slots are reported this many at a time.
const REPORTS_PER_TICK: usize = 1024;

pub(crate) struct Deadlines {
    /// The first slot whose deadline has not passed.
    next: Slot,
    /// The live slots that are complete or invalid.
    settled: BTreeSet<Slot>,
}

impl Deadlines {
    /// Answers for the slots whose deadlines are still to come.
    pub(crate) fn new(cx: &Context, recovered: &Recovered) -> Self {
        let forks = recovered.blocks.iter().map(|info| info.block.slot);
        let settled = forks.chain(recovered.recently_rooted.iter().copied()).collect();
        Self { next: cx.clock().first_undue(cx.now), settled }
    }

    /// Returns whether the slot was unsettled until now.
    pub(crate) fn settle(&mut self, slot: Slot) -> bool {
        self.settled.insert(slot)
    }

    /// Takes back the verdicts on the slots that `voided` picks.
    pub(crate) fn unsettle(&mut self, voided: impl Fn(Slot) -> bool) {
        self.settled.retain(|&slot| !voided(slot));
    }

    /// Reports the unsettled slots up to a new `root` at once, since none of them can complete any
    /// more. So a client that has been told of a root has a verdict on every slot up to it.
    pub(crate) fn pass_root(&mut self, cx: &mut Context, root: Slot) {
        // Only a wrong clock leaves the reports further behind a root than this.
        let first = self.next.0.max(root.0.saturating_sub(REPORTS_PER_TICK as u64));
        let passed = (first..=root.0).map(Slot);
        passed
            .filter(|&slot| !self.is_settled(slot))
            .for_each(|slot| cx.emit(Event::Missing(slot)));
        self.next = self.next.max(root.next());
    }

    /// Whether `slot` may yet be reported missing.
    pub(crate) fn is_pending(&self, slot: Slot) -> bool {
        slot >= self.next && !self.is_settled(slot)
    }

    pub(crate) fn is_settled(&self, slot: Slot) -> bool {
        self.settled.contains(&slot)
    }

    pub(crate) fn wake_at(&self, clock: &SlotClock) -> Time {
        clock.missing_at(self.next)
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        let (now, clock) = (cx.now, cx.clock());
        for _ in 0..REPORTS_PER_TICK {
            if now < self.wake_at(&clock) {
                break;
            }
            if !self.is_settled(self.next) {
                cx.emit(Event::Missing(self.next));
            }
            self.next = self.next.next();
        }
        self.settled.retain(|&slot| slot >= self.next || now < clock.live(slot).end);
    }
}
