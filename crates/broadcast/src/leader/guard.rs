//! Which slots this process may sign (L1, S3).
//!
//! A process cannot tell a restored disk from the latest one, nor a clock that is behind from a right one.
//! So it signs nothing until its client has given it a *floor*, below which slots may have been used. What a disk
//! records and what the clock shows can then only rule out more.
//!
//! A floor that was read off a guessed slot may be too low. So it also rules out the slots that had begun when it was
//! given. Only that moment is kept, and each check turns it into a slot by the epochs and the clock as they are then.

use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::schedule::ScheduleKind;
use kestrel_link::schedule::guess::Reading;
use kestrel_link::time::{Time, WallOffset, ms};
use kestrel_shred::Slot;

use crate::held::Held;
use crate::leader::errors::PublishError;
use crate::leader::led_slots::LedSlots;

/// After the clock is set back by up to this much, a node waits out the slots that come round again
/// from before its start. A longer wait would idle a node that had merely booted on a fast clock.
const LONGEST_WAIT: Duration = ms(4000);

/// An instant, and where the wall clock stood then.
#[derive(Clone, Copy)]
struct Moment {
    at: Time,
    wall: WallOffset,
}

impl Moment {
    fn new(env: &Env, at: Time) -> Self {
        Self { at, wall: env.cluster.clock().wall }
    }

    /// Whether `slot` starts after this moment only because the clock has been set back since. An earlier process
    /// may then have signed it, on a disk that is lost.
    ///
    /// The clock may instead have been fast at the time. So after a large step the slot counts only if the cluster has
    /// really reached it.
    fn has_come_round(self, env: &Env, slot: Slot, is_reached: bool) -> bool {
        let (then, now) = (env.cluster.clock().with_wall_offset(self.wall), env.cluster.clock());
        (then.start(slot)..now.start(slot)).contains(&self.at)
            && (is_reached || now.wall.distance(then.wall) <= LONGEST_WAIT)
    }
}

pub(crate) struct SigningGuard {
    /// The highest floor that this process has been given. It counts true slots, since a key has at most one lane in each.
    pub(crate) floor: Option<Slot>,
    /// The slots that this process has signed, and those that an earlier one may have.
    pub(crate) led: LedSlots,
    started: Moment,
    /// The latest moment at which a floor may have been read off a guess.
    floor_guessed: Option<Moment>,
    /// When an epoch last showed a guess to be wrong, unless a floor has been given since.
    corrected: Option<Moment>,
    /// The first slot that the cluster was not known to have reached when the wall clock last stepped.
    unreached_at_step: Slot,
}

impl SigningGuard {
    pub(crate) fn new(env: &Env) -> Self {
        let (led, started) = (LedSlots::default(), Moment::new(env, env.started));
        Self {
            floor: None,
            led,
            started,
            floor_guessed: None,
            corrected: None,
            unreached_at_step: Slot(0),
        }
    }

    pub(crate) fn raise_floor(&mut self, env: &Env, lowest: Slot) {
        self.floor = self.floor.max(Some(lowest));
        let is_guessed = !env.schedule().is_opened_by_client()
            && env.cluster.reading(env.now) == Reading::Guessed;
        let guessed = is_guessed.then(|| Moment::new(env, env.now));
        self.floor_guessed = guessed.or(self.corrected.take()).or(self.floor_guessed);
    }

    /// Notes that an epoch has moved the running slot. The client may have read the old one, and be about to give it.
    pub(crate) fn note_wrong_guess(&mut self, env: &Env) {
        self.corrected = Some(Moment::new(env, env.now));
    }

    /// Notes that the wall clock has stepped.
    pub(crate) fn note_step(&mut self, held: &Held) {
        self.unreached_at_step = held.first_unreached();
    }

    /// Whether the cluster has reached `place`, and more than a right clock would explain. Other lanes reach each slot while
    /// it runs. So their blocks count only if they came before the step, or are ahead of the clock.
    fn is_passed(&self, env: &Env, place: Slot, held: &Held) -> bool {
        let unlive = env.cluster.clock().latest_live(env.now).map_or(Slot(0), Slot::next);
        env.lanes().slot_of(place) < self.unreached_at_step
            || held.has_lane_reached(place)
            || held.first_unreached() > unlive
    }

    /// The floor, or the first slot after a guess that it may have been read off.
    pub(crate) fn lowest(&self, env: &Env) -> Option<Slot> {
        let after_guess = self.floor_guessed.map(|it| env.cluster.clock().next_after(it.at));
        Some(self.floor?.max(after_guess.unwrap_or_default()))
    }

    /// Fails if this process or an earlier one may have signed `place`.
    pub(crate) fn check(&self, env: &Env, place: Slot, held: &Held) -> Result<(), PublishError> {
        let slot = env.lanes().slot_of(place);
        if self.led.contains(place) {
            return Err(PublishError::AlreadySigned(place));
        } else if self.started.has_come_round(env, slot, self.is_passed(env, place, held)) {
            return Err(PublishError::BeforeStart(place));
        }
        let mut floor = self.lowest(env).ok_or(PublishError::NoSigningFloor)?;
        if self
            .floor_guessed
            .is_some_and(|it| it.has_come_round(env, slot, self.is_passed(env, place, held)))
        {
            floor = floor.max(slot.next());
        }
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
}
