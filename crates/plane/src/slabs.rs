//! The bound on the slabs in which sets are gathered.
//!
//! One shred takes a whole slab, so a hostile leader could tie up far more memory than it sends. The slabs in use
//! are therefore limited by the bytes that have lately been rebuilt. A set that gets none keeps each payload in an
//! allocation of its own, which is only slower.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use kestrel_shred::{PAYLOAD_BYTES, Shape, Slab};

/// There is always room for all the sets of a block of 8 MB.
const LEAST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Slabs {
    /// It is shared with the leases, since those end with their sets, in many places and on any thread.
    bytes_in_use: Arc<AtomicUsize>,
    /// The block bytes that have been rebuilt since the latest sweep, and between the two latest.
    rebuilt: [usize; 2],
}

/// Counts a slab as in use, until it is dropped.
pub(crate) struct Lease {
    bytes: usize,
    bytes_in_use: Arc<AtomicUsize>,
}

impl Slabs {
    pub(crate) fn take(&self, shape: Shape) -> Option<(Slab, Lease)> {
        let bytes = shape.total() * PAYLOAD_BYTES;
        let room = self.rebuilt.into_iter().fold(LEAST_BYTES, usize::max);
        (self.bytes_in_use.load(Relaxed) + bytes <= room).then(|| {
            self.bytes_in_use.fetch_add(bytes, Relaxed);
            (Slab::new(shape), Lease { bytes, bytes_in_use: self.bytes_in_use.clone() })
        })
    }

    pub(crate) fn note_rebuilt(&mut self, bytes: usize) {
        self.rebuilt[0] += bytes;
    }

    pub(crate) fn sweep(&mut self) {
        self.rebuilt = [0, self.rebuilt[0]];
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.bytes_in_use.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::CodingRule;

    use super::*;

    #[test]
    fn the_room_for_slabs_follows_what_is_rebuilt_and_not_what_is_begun() {
        let (mut slabs, shape) = (Slabs::default(), CodingRule::default().full());
        let room = |slabs: &Slabs| Vec::from_iter(std::iter::from_fn(|| slabs.take(shape))).len();
        assert_eq!(room(&slabs), 64);
        slabs.note_rebuilt(25 << 20);
        for expected in [100, 100, 64] {
            assert_eq!(room(&slabs), expected);
            slabs.sweep();
        }
    }
}
