//! What is sure of the time of a slot that no known epoch governs.
//!
//! Any epoch may change the slot time, so the [clock](Schedule::clock) only *guesses* when such a slot is. A guess
//! may choose what to prepare for, such as whom to send to. Nothing that lasts, refuses or reports may go by it. Those
//! take a [`Reading`], or one of the two bounds: [`Schedule::soonest`] and [`Schedule::latest`].

use std::sync::Arc;

use kestrel_shred::Slot;

use crate::cluster::Cluster;
use crate::schedule::Schedule;
use crate::time::{SlotClock, SlotTime, Time};

/// The running slot, as far as a node can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    /// A known epoch governs it.
    Known(Slot),
    /// The cluster's first slot is still to come, by the clock.
    BeforeGenesis,
    /// The node lacks its epoch, or has yet to be told where consensus is. So there is no slot to act on.
    Guessed,
}

/// The slot times if the slots of unknown epochs start as soon as they can, and as late.
#[derive(Clone, Debug)]
pub(crate) struct Bounds {
    pub(crate) soonest: Arc<[SlotTime]>,
    pub(crate) latest: Arc<[SlotTime]>,
}

impl Schedule {
    /// A clock by which no slot starts later than it truly does. It is exact for the slots of known epochs.
    pub fn soonest(&self) -> SlotClock {
        SlotClock { times: self.bounds.soonest.clone(), ..self.clock }
    }

    /// A clock by which no slot starts sooner than it truly does. By it, the slot after the last known epoch never ends.
    pub fn latest(&self) -> SlotClock {
        SlotClock { times: self.bounds.latest.clone(), ..self.clock }
    }
}

impl Cluster {
    /// The true slot that is running at `now`, unless that could only be guessed.
    pub fn reading(&self, now: Time) -> Reading {
        match self.schedule().running_slot(now) {
            Some(slot) if self.governs_slot(slot) => Reading::Known(slot),
            None if !self.schedule().is_opened_by_client() => Reading::BeforeGenesis,
            _ => Reading::Guessed,
        }
    }
}
