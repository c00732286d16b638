//! Handling a step of the wall clock. A step moves the slots in monotonic time, and leaves every
//! timer as it was.
//!
//! Only the parts that remember which slot they have reached, or that sleep until a slot, need to
//! be told.

use std::time::Duration;

use kestrel_link::schedule::Schedule;
use kestrel_link::time::{CLOCK_TOLERANCE, Time, WallOffset, ms};
use kestrel_shred::Slot;

use crate::protocol::Protocol;

/// After the clock is set back by up to this much, a node waits out the slots that come round again
/// from before its start. A longer wait would idle a node that had merely booted on a fast clock.
const LONGEST_WAIT: Duration = ms(4000);

impl Protocol {
    /// Tells the protocol how far the wall clock is ahead of monotonic time. Repeating the last
    /// value is cheap. It is ignored if slots follow consensus.
    pub fn set_wall_offset(&mut self, now: Time, wall: WallOffset) {
        let before = self.env.cluster.clock().wall;
        if wall == before || self.env.schedule().is_opened_by_client() {
            return;
        }
        let last_ran = std::mem::replace(&mut self.env.now, now);
        self.env.set_wall_offset(wall);
        self.follow_running_epoch();
        self.leader.follow_clock(&self.env, &mut self.out);
        self.pass_on_notices();
        self.feedback.probing.reschedule(&self.env);
        self.deadlines.follow_clock(&self.env, &mut self.out, &self.forks, last_ran);
        self.fetcher.follow_clock(now);
        if wall.distance(before) > CLOCK_TOLERANCE {
            // Under a wrong clock the node may have heard no blocks, and missed many.
            self.env.expect_blocks();
            self.out.clocks.forget_clocks();
        }
        self.update_readiness();
    }

    /// Whether `slot` lies ahead only because the clock has been set back since this process
    /// started. An earlier process may then have signed it, on a disk that is lost.
    ///
    /// The clock may instead have been fast at the start. So after a large step the slot is barred
    /// only if the chain shows that the cluster has really reached it.
    pub(super) fn may_precede_start(&self, slot: Slot) -> bool {
        let (started, clock) = (self.env.started, self.env.cluster.clock());
        let true_slot = self.env.lanes().slot_of(slot);
        let has_come_round =
            (self.clock_at_start.start(true_slot)..clock.start(true_slot)).contains(&started);
        let is_step_small = clock.wall.distance(self.clock_at_start.wall) <= LONGEST_WAIT;
        has_come_round
            && (is_step_small
                || self.tip().is_some_and(|tip| self.env.lanes().slot_of(tip.slot) >= true_slot))
    }

    /// The schedule by which slots are reported missing. After a step it differs from the
    /// cluster's for a while, until the node has reason to believe the new wall clock.
    pub fn reporting_schedule(&self) -> Schedule {
        self.deadlines.schedule(&self.env)
    }
}
