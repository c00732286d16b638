//! Handling a step of the wall clock. A step moves the slots in monotonic time, and leaves every
//! timer as it was.
//!
//! Only the parts that remember which slot they have reached, or that sleep until a slot, need to
//! be told.

use kestrel_link::schedule::Schedule;
use kestrel_link::time::{Time, WallOffset};

use crate::protocol::Protocol;

impl Protocol {
    /// Tells the protocol how far the wall clock is ahead of monotonic time. Repeating the last
    /// value is cheap. It is ignored if slots follow consensus.
    pub fn set_wall_offset(&mut self, now: Time, wall: WallOffset) {
        let last_ran = self.link.env.now;
        if self.broadcast.set_wall_offset(&mut self.link, now, wall) {
            self.take_outputs();
            self.deadlines.follow_clock(&self.link.env, &mut self.out, &self.forks, last_ran);
            self.update_readiness();
        }
    }

    /// The schedule by which slots are reported missing. After a step it differs from the
    /// cluster's for a while, until the node has reason to believe the new wall clock.
    pub fn reporting_schedule(&self) -> Schedule {
        self.deadlines.schedule(&self.link.env)
    }
}
