//! Tracing a final chain by many requests at once (T3).
//!
//! An id leads only to the header before it, so asking by ids takes a round trip for each answer. A peer can also be asked for
//! the headers of whatever chain it has in a *stretch* of slots. Those go into the catalogue, and count only once a known id leads to
//! them. So each stretch is asked for once, and whatever it leaves out is then asked for by its id.

use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_shred::{Header, Slot};

use crate::fetch::ROUND_DELAY;
use crate::fetch::catalogue::steps_per_round;
use crate::serve::{HEADERS_PER_ANSWER, SLOTS_PER_ANSWER};

/// A chain with fewer sets than this for each slot is traced about as fast by ids, since those answers skip empty slots.
const LEAST_DENSITY: f64 = 0.125;

/// How many sets the chain has for each slot, by about the latest answer's worth of headers. A liar can only waste requests.
#[derive(Default)]
pub(super) struct Density {
    sets: f64,
    slots: f64,
}

impl Density {
    pub(super) fn note(&mut self, env: &Env, header: &Header) {
        let kept = 1.0 - 1.0 / HEADERS_PER_ANSWER as f64;
        let parent = header.parent_slot.filter(|_| header.number == 0);
        let gap =
            parent.map_or(0, |it| header.slot.0.saturating_sub(it.0)) / u64::from(env.lanes());
        (self.sets, self.slots) = (kept * self.sets + 1.0, kept * self.slots + gap as f64);
    }

    /// The last and the first place of the stretch that has `place`, and of some before it, as far back as `oldest`.
    /// Their headers take half of the catalogue, and they are no more than the rounds of one `round_trip`. So there are none if the
    /// peers are near, or the way is short.
    pub(super) fn stretches(
        &self,
        env: &Env,
        (place, oldest): (Slot, Slot),
        round_trip: Duration,
    ) -> Vec<(Slot, Slot)> {
        let (lanes, density) = (env.lanes(), self.sets / self.slots);
        if !(density.is_finite() && density >= LEAST_DENSITY) {
            return Vec::new();
        }
        // Lengths are powers of two, so that the stretches stay the same while the density wavers.
        let fitting = (HEADERS_PER_ANSWER as f64 / density) as usize;
        let len = 1 << fitting.clamp(1, SLOTS_PER_ANSWER).ilog2();
        let room = (steps_per_round(env) / 2 / lanes.count()) as f64 / (density * len as f64);
        let (last, first) = (lanes.slot_of(place).0 / len, lanes.slot_of(oldest).0 / len);
        let at = |slot| lanes.checked_place(Slot(slot), lanes.lane_of(place));
        let ends = |nth: u64| Some((at(nth * len + (len - 1))?, at(nth * len)?.max(oldest)));
        let numbers =
            (first..=last).rev().take(room.min(round_trip.div_duration_f64(ROUND_DELAY)) as usize);
        let stretches = Vec::from_iter(numbers.filter_map(ends));
        if stretches.len() > 2 { stretches } else { Vec::new() }
    }
}
