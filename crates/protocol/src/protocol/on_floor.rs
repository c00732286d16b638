//! The floor, which is the lowest slot that this process may sign (S3).
//!
//! A process cannot tell a restored disk from the latest one, nor a clock that is behind from a right one.
//! So it signs nothing until its client has said which slots are unused. What the disk records and what
//! the clock shows can then only rule out more.

use kestrel_broadcast::leader::errors::PublishError;
use kestrel_link::schedule::ScheduleKind;
use kestrel_shred::Slot;

use super::Protocol;

impl Protocol {
    /// Takes the client's word that this validator has never signed `lowest` or any later slot, and
    /// may have signed any earlier one. Each process needs this before it signs. The floor never falls
    /// below one that was given before. A block of an earlier slot that is not fully signed yet ends in
    /// [`Event::PublishFailed`](crate::Event::PublishFailed).
    pub fn allow_signing_from(&mut self, lowest: Slot) {
        self.has_floor = true;
        let stored = &mut self.records.instructions.signing_floor;
        if lowest > stored.unwrap_or_default() {
            *stored = Some(lowest);
        }
        self.leader.raise_floor(self.env.lanes().first_place(lowest));
        self.pass_on_notices();
        self.records.write_next(&mut self.out);
    }

    /// The highest floor that the node has been given; `None` until this process has been given one.
    pub fn signing_floor(&self) -> Option<Slot> {
        self.has_floor.then(|| self.records.instructions.signing_floor.unwrap_or_default())
    }

    pub(super) fn check_signing_floor(&self, slot: Slot) -> Result<(), PublishError> {
        let floor = self.signing_floor().ok_or(PublishError::NoSigningFloor)?;
        // A key has at most one lane in a slot, so the floor counts true slots.
        let lanes = self.env.lanes();

        let lowest = match (self.env.schedule().kind(), self.led.ranges().last()) {
            // Views only rise, whereas a clock that was ahead may be corrected.
            (ScheduleKind::Consensus, Some(led)) => floor.max(lanes.slot_of(*led.end()).next()),
            _ => floor,
        };
        let lowest = lanes.first_place(lowest);
        if slot < lowest { Err(PublishError::BelowSigningFloor { slot, lowest }) } else { Ok(()) }
    }
}
