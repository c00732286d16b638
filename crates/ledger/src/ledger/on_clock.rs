//! Handling a step of the wall clock. A step moves the slots in monotonic time, and leaves every
//! timer as it was.
//!
//! Only the parts that remember which slot they have reached, or that sleep until a slot, need to
//! be told.

use kestrel_link::Link;
use kestrel_link::schedule::Schedule;
use kestrel_link::time::Time;

use crate::ledger::Ledger;

impl Ledger {
    /// The schedule by which slots are reported missing.
    pub fn reporting_schedule(&self, link: &Link) -> Schedule {
        self.deadlines.schedule(&link.env)
    }

    /// Follows a step that has come after the node `last_ran`.
    pub fn follow_clock(&mut self, link: &Link, last_ran: Time) {
        self.deadlines.follow_clock(&link.env, &mut self.out, &self.forks, last_ran);
        self.update_readiness(link);
    }
}
