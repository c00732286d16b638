//! A shred of the last set of each block that a node without a disk has given its client (E1).
//!
//! Any two whole versions of a slot conflict in those. They go by count and not by age, and only a delivered block pushes one
//! out. So no flood of sets does, and no ration keeps the client from hearing of two versions that it has been given.

use std::collections::{BTreeMap, VecDeque};

use kestrel_shred::{PublicKey, Shred, SignedHeader, Slot};

/// They take 29 MB, and cover 109 minutes of one lane's slots of 400 ms.
const MAX_BLOCKS: usize = 16_384;

#[derive(Default)]
pub(super) struct Delivered {
    /// The first version that each key has had delivered in each slot.
    ends: BTreeMap<(Slot, PublicKey), Shred>,
    /// The oldest first.
    order: VecDeque<(Slot, PublicKey)>,
}

impl Delivered {
    /// A shred of a delivered block that conflicts with `header`.
    pub(super) fn rival_of(&self, header: &SignedHeader) -> Option<&Shred> {
        let end = self.ends.get(&(header.slot, header.signer));
        end.filter(|it| it.signed_header().conflict(header).is_some())
    }

    pub(super) fn keep(&mut self, mut end: Shred) {
        let key = (end.signed_header().slot, end.signed_header().signer);
        if self.ends.contains_key(&key) {
            return;
        }
        let is_full = self.order.len() == MAX_BLOCKS;
        self.order.pop_front_if(|_| is_full).map(|oldest| self.ends.remove(&oldest));
        end.detach();
        self.ends.insert(key, end);
        self.order.push_back(key);
    }
}
