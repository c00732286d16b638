//! Handling a step of the wall clock. A step moves the slots in monotonic time, and leaves every
//! timer as it was.
//!
//! Only the parts that remember which slot they have reached, or that sleep until a slot, need to
//! be told.

use crate::protocol::Protocol;
use crate::time::{CLOCK_TOLERANCE, SlotClock, Time, WallOffset};

impl Protocol {
    /// Tells the protocol how far the wall clock is ahead of monotonic time. Repeating the last
    /// value is cheap.
    pub fn set_wall_offset(&mut self, now: Time, wall: WallOffset) {
        let before = self.env.clock().wall;
        if wall == before {
            return;
        }
        self.env.now = now;
        self.env.set_wall_offset(wall);
        self.leader.follow_clock(&self.env, &mut self.out);
        self.deadlines.follow_clock(&self.env);
        self.repair.schedule_round(now);
        if wall.distance(before) > CLOCK_TOLERANCE {
            // Under a wrong clock the node may have heard no blocks, and missed many.
            self.env.expect_blocks();
            self.readiness.note_clock_step(&mut self.out);
        }
    }

    /// The slot clock by which slots are reported missing. After a step it differs from the
    /// cluster's for a while, until the node has reason to believe the new wall clock.
    pub fn reporting_clock(&self) -> SlotClock {
        self.deadlines.clock()
    }
}
