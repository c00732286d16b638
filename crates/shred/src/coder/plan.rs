//! A slab's rows, arranged by their points: which are given, and which are wanted.

use super::Held;
use super::subfield::POINTS;
use super::vectors::Column;
use crate::slab::Slab;

/// How many consecutive points make a group, which is transformed in registers.
pub(super) const GROUP: usize = 16;

pub(super) struct Plan<'a> {
    /// The transform covers this many groups, which is a power of two.
    pub groups: usize,
    /// The row at each point. It is empty if the point has no shred.
    pub rows: [&'a mut [Column]; POINTS],
    /// Whether the value at each point is unknown.
    pub erased: [bool; POINTS],
    /// The rows of each group that are read, and those that are written.
    pub given: [Members; POINTS / GROUP],
    pub wanted: [Members; POINTS / GROUP],
}

impl<'a> Plan<'a> {
    /// `None` if some of the shape's points are outside the subfield.
    pub fn new(slab: &'a mut Slab, held: &Held) -> Option<Self> {
        let shape = slab.shape();
        let (data, recovery, chunk) = (shape.data(), shape.recovery(), shape.chunk());
        let points = (chunk + data.max(recovery)).next_power_of_two().max(GROUP);
        if points > POINTS {
            return None;
        }
        // The code pads the data with zeros, and leaves out the recovery payloads after the last.
        let is_of_recovery = |point| point < points && (point < chunk) == (data > recovery);
        let mut plan = Self {
            groups: points / GROUP,
            rows: std::array::from_fn(|_| Default::default()),
            erased: std::array::from_fn(is_of_recovery),
            given: Default::default(),
            wanted: Default::default(),
        };
        for (index, row) in shape.indices().zip(slab.rows_mut()) {
            let (point, is_held) = (shape.point(index), held[usize::from(index)]);
            plan.given[point / GROUP].0 |= u16::from(is_held) << (point % GROUP);
            plan.wanted[point / GROUP].0 |= u16::from(!is_held) << (point % GROUP);
            plan.erased[point] = !is_held;
            plan.rows[point] = row.as_chunks_mut().0;
        }
        Some(plan)
    }
}

/// Some of a group's points, as a bit for each. It yields their places in the group.
#[derive(Clone, Copy, Default)]
pub(super) struct Members(u16);

impl Members {
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl Iterator for Members {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let lowest = std::num::NonZero::new(self.0)?.trailing_zeros();
        self.0 &= self.0 - 1;
        Some(lowest as usize)
    }
}
