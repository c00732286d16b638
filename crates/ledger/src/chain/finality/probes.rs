//! Looking for a right root among those that wrong ones were named after.
//!
//! The trail follows the root that was named last. If no peer sends even a header of that one, the other waiting roots
//! are *probed* in turn: the peers are asked for their headers alone.

use std::ops::Bound;
use std::time::Duration;

use kestrel_link::time::{Time, ms};
use kestrel_shred::BlockRef;

use crate::chain::trail::NamedRoot;

/// So many roots are probed in each turn of this length.
const AT_ONCE: usize = 16;
const TURN: Duration = ms(1000);

#[derive(Default)]
pub struct Probes {
    roots: Vec<NamedRoot>,
    ends_at: Time,
}

impl Probes {
    /// Which roots to probe now. The turns go from the latest root down, and then begin again. `before` gives the open
    /// roots before a bound, in two lists that each begin with their latest.
    pub fn choose<I: Iterator<Item = NamedRoot>>(
        &mut self,
        now: Time,
        before: impl Fn(Bound<BlockRef>) -> [I; 2],
    ) -> Vec<NamedRoot> {
        if now >= self.ends_at {
            let last = self.roots.last().map(|it| it.block);
            let is_ahead = |block: BlockRef| last.is_some_and(|last| block < last);
            let ends = last.map(Bound::Excluded).into_iter().chain([Bound::Unbounded]);
            let mut open = Vec::from_iter(ends.flat_map(before).flat_map(|it| it.take(AT_ONCE)));
            open.sort_by_key(|it| (is_ahead(it.block), it.block));
            open.dedup_by_key(|it| it.block);
            self.roots = open.into_iter().rev().take(AT_ONCE).collect();
            self.ends_at = now + TURN;
        }
        self.roots.clone()
    }
}
