//! Which slots this process may sign (L1, S3).
//!
//! A process cannot tell a restored disk from the latest one, nor a clock that is behind from a right one.
//! So it signs nothing until its client has given it a *floor*, below which slots may have been used. What a disk
//! records and what the clock shows can then only rule out more.

use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::schedule::ScheduleKind;
use kestrel_link::time::{WallOffset, ms};
use kestrel_shred::Slot;

use crate::leader::errors::PublishError;
use crate::leader::led_slots::LedSlots;

/// After the clock is set back by up to this much, a node waits out the slots that come round again
/// from before its start. A longer wait would idle a node that had merely booted on a fast clock.
const LONGEST_WAIT: Duration = ms(4000);

pub(crate) struct SigningGuard {
    /// The highest floor that this process has been given. It counts true slots, since a key has at most one lane in each.
    pub(crate) floor: Option<Slot>,
    /// The slots that this process has signed, and those that an earlier one may have.
    pub(crate) led: LedSlots,
    /// The wall clock's offset when this process started.
    wall_at_start: WallOffset,
}

impl SigningGuard {
    pub(crate) fn new(env: &Env) -> Self {
        Self { floor: None, led: LedSlots::default(), wall_at_start: env.cluster.clock().wall }
    }

    /// Fails if this process or an earlier one may have signed `place`, which the cluster may be known to `have_reached`.
    pub(crate) fn check(
        &self,
        env: &Env,
        place: Slot,
        have_reached: bool,
    ) -> Result<(), PublishError> {
        let slot = env.lanes().slot_of(place);
        if self.led.contains(place) {
            return Err(PublishError::AlreadySigned(place));
        } else if self.may_precede_start(env, slot, have_reached) {
            return Err(PublishError::BeforeStart(place));
        }
        let floor = self.floor.ok_or(PublishError::NoSigningFloor)?;
        let lowest = match (env.schedule().kind(), self.led.ranges().last()) {
            // Views only rise, whereas a clock that was ahead may be corrected.
            (ScheduleKind::Consensus, Some(led)) => {
                floor.max(env.lanes().slot_of(*led.end()).next())
            }
            _ => floor,
        };
        let lowest = env.lanes().first_place(lowest);
        (place >= lowest)
            .then_some(())
            .ok_or(PublishError::BelowSigningFloor { slot: place, lowest })
    }

    /// Whether `slot` lies ahead only because the clock has been set back since this process
    /// started. An earlier process may then have signed it, on a disk that is lost.
    ///
    /// The clock may instead have been fast at the start. So after a large step the slot is barred
    /// only if the cluster has really reached it.
    fn may_precede_start(&self, env: &Env, slot: Slot, is_reached: bool) -> bool {
        let (then, now) =
            (env.cluster.clock().with_wall_offset(self.wall_at_start), env.cluster.clock());
        let has_come_round = (then.start(slot)..now.start(slot)).contains(&env.started);
        has_come_round && (is_reached || now.wall.distance(then.wall) <= LONGEST_WAIT)
    }
}
