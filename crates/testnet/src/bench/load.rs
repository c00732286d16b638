//! The blocks that a trial plays: how many at once, how large and how often.

use std::ops::Range;
use std::time::Duration;

use kestrel_protocol::Settings;
use kestrel_scenario::rng;
use kestrel_shred::{Lanes, Slot};

/// A steady stream of equal blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    /// How many validators lead each slot at once.
    pub lanes: Lanes,
    /// The length of every block, which is also the cluster's limit.
    pub block_bytes: usize,
    /// The length of a slot, at least 1.
    pub slot_ms: u32,
    /// Whether a leader is handed its block when the slot starts, and not evenly over the slot.
    pub is_whole: bool,
}

impl Load {
    /// The blocks' megabytes a second, over all lanes.
    pub fn mb_per_second(&self) -> f64 {
        self.slot_bytes() as f64 / 1e3 / f64::from(self.slot_ms)
    }

    /// The same blocks in the longest slots that give at least `mb_per_second`; `None` if those would be under 1 ms.
    pub fn at_rate(self, mb_per_second: u32) -> Option<Self> {
        let slot_ms = self.slot_bytes().checked_div(1000 * u64::from(mb_per_second))?;
        (slot_ms > 0).then_some(Self { slot_ms: slot_ms as u32, ..self })
    }

    /// How many slots it takes to fill `time`.
    pub fn slots_in(&self, time: Duration) -> u64 {
        (time.as_millis() as u64).div_ceil(self.slot_ms.into())
    }

    pub(super) fn slot_bytes(&self) -> u64 {
        (self.block_bytes * self.lanes.count()) as u64
    }

    /// The pieces in which a client hands over a block, each with its time from the slot's start.
    pub(super) fn pieces(
        self,
        settings: &Settings,
    ) -> impl Iterator<Item = (Duration, Range<usize>)> + use<> {
        let (step, slot_ms) = match self.is_whole {
            true => (self.block_bytes, 0),
            false => (settings.coding.set_bytes(), self.slot_ms.into()),
        };
        (0..self.block_bytes).step_by(step).map(move |start| {
            let end = self.block_bytes.min(start + step);
            (
                Duration::from_millis(slot_ms).mul_f64(end as f64 / self.block_bytes as f64),
                start..end,
            )
        })
    }

    /// The random bytes of the block at `place`. Each trial has a `seed` of its own.
    pub(super) fn block(&self, seed: u64, place: Slot) -> Vec<u8> {
        let mut bytes = vec![0; self.block_bytes];
        rng::stream(seed, "bench block", place.0).fill(&mut bytes);
        bytes
    }
}

#[cfg(test)]
impl Load {
    pub(super) const BRIEF: Self =
        Self { lanes: Lanes::ONE, block_bytes: 8_000_000, slot_ms: 400, is_whole: false };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_is_rounded_up_to_whole_milliseconds_for_a_slot() {
        let slot_ms = |rate| Load::BRIEF.at_rate(rate).map(|it| it.slot_ms);
        assert_eq!(
            [20, 600, 1000, 9000, 0].map(slot_ms),
            [Some(400), Some(13), Some(8), None, None]
        );
    }
}
