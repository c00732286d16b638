//! The blocks that a trial plays: how many at once, how large and how often.

use std::ops::Range;
use std::time::Duration;

use kestrel_protocol::{MAX_BLOCK_BYTES, MIN_SLOT_MS, Settings};
use kestrel_scenario::rng;
use kestrel_shred::{Lanes, Slot};

/// A steady stream of equal blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    /// How many validators lead each slot at once.
    pub lanes: Lanes,
    /// The length of every block, which is also the cluster's limit.
    pub block_bytes: usize,
    /// The length of a slot.
    pub slot_ms: u32,
    /// Whether a leader is handed its block when the slot starts, and not evenly over the slot.
    pub is_whole: bool,
}

impl Load {
    /// The blocks' megabytes a second, over all lanes.
    pub fn mb_per_second(&self) -> f64 {
        self.slot_bytes() as f64 / 1e3 / f64::from(self.slot_ms)
    }

    /// The same blocks in the longest slots that give at least `mb_per_second`, or larger ones in the shortest slots
    /// that a cluster can have. It is `None` if even the largest blocks are too small for that.
    pub fn at_rate(self, mb_per_second: u32) -> Option<Self> {
        let bytes_per_ms = 1000 * u64::from(mb_per_second);
        let slot_ms = self.slot_bytes().checked_div(bytes_per_ms)?.max(MIN_SLOT_MS.into());
        let needed = ((bytes_per_ms * slot_ms) as usize).div_ceil(self.lanes.count());
        let block_bytes = self.block_bytes.max(needed);
        (block_bytes <= MAX_BLOCK_BYTES).then_some(Self {
            slot_ms: slot_ms as u32,
            block_bytes,
            ..self
        })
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

    /// Puts the random bytes of the block at `place` in `buffer`. Each trial has a `seed` of its own.
    pub(super) fn block(&self, seed: u64, place: Slot, mut buffer: Vec<u8>) -> Vec<u8> {
        buffer.resize(self.block_bytes, 0);
        rng::stream(seed, "bench block", place.0).fill(&mut buffer);
        buffer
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
    fn a_rate_is_reached_by_shorter_slots_and_then_by_larger_blocks() {
        let at =
            |rate| Load::BRIEF.at_rate(rate).map(|it| (it.slot_ms, it.block_bytes / 1_000_000));
        assert_eq!([20, 600, 1000].map(at), [(400, 8), (13, 8), (10, 10)].map(Some));
        assert_eq!([0, 9000].map(at), [None, None]);
    }
}
