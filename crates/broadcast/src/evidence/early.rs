//! Shreds that have come before the node can judge them, as before the epoch or the opening of their slot (E1).
//!
//! Nothing says yet that their signer leads, so they are unchecked and stay in memory. When there is no room, the sender
//! with the most loses its oldest, so a flood pushes out only itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_shred::{Shred, SignedHeader, Slot};

/// One is kept of each set. They take 8 MB, and cover 25 s of blocks at 20 MB/s.
const MAX_SHREDS: usize = 4096;

/// A search for a rival looks at this many sets of a slot in each table, which are all those of the largest block.
const SETS_SEARCHED: usize = 256;

/// A slot, and a signed header. A copy with a forged signature must not stand in for the true one.
type Key = (Slot, [u8; SignedHeader::BYTES]);

/// One shred of each such set.
#[derive(Default)]
pub struct Early {
    latest: Table,
    /// The older ones that end a block. Any two whole versions of a slot conflict in those.
    ends: Table,
}

impl Early {
    /// Keeps `shred`, unless its set has one.
    pub fn keep(&mut self, from: ValidatorIndex, shred: &Shred) {
        if let Some((from, oldest)) = self.latest.keep(from, shred)
            && oldest.signed_header().last
        {
            self.ends.keep(from, &oldest);
        }
    }

    /// A shred that conflicts with `header`, with its sender.
    pub fn rival_of(&self, header: &SignedHeader) -> Option<(ValidatorIndex, &Shred)> {
        let slot = keys_of(header.slot..=header.slot);
        let of_slot = [&self.ends, &self.latest].map(|it| it.shreds.range(slot.clone()));
        let mut kept = of_slot.into_iter().flat_map(|it| it.take(SETS_SEARCHED));
        kept.find_map(|(_, (from, _, shred))| {
            shred.signed_header().conflict_with(header).map(|_| (*from, shred))
        })
    }

    /// Takes out the shreds of `slots`, each with its sender.
    pub fn release(&mut self, slots: RangeInclusive<Slot>) -> Vec<(ValidatorIndex, Shred)> {
        [self.ends.release(slots.clone()), self.latest.release(slots)].concat()
    }

    /// Takes out the oldest shred that `peer` has sent.
    pub fn take_oldest(&mut self, peer: ValidatorIndex) -> Option<Shred> {
        self.ends.take_oldest(peer).or_else(|| self.latest.take_oldest(peer))
    }

    /// Drops what `peer` has sent.
    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.latest.forget_peer(peer);
        self.ends.forget_peer(peer);
    }
}

#[derive(Default)]
struct Table {
    /// Each with its sender, and how many had come before it.
    shreds: BTreeMap<Key, (ValidatorIndex, u64, Shred)>,
    arrivals: u64,
    by_sender: BTreeMap<ValidatorIndex, BTreeMap<u64, Key>>,
    /// The length of each of those queues, with its sender.
    sizes: BTreeSet<(usize, ValidatorIndex)>,
}

impl Table {
    /// Returns the shred that has made room, with its sender.
    fn keep(&mut self, from: ValidatorIndex, shred: &Shred) -> Option<(ValidatorIndex, Shred)> {
        let (header, arrival) = (shred.signed_header(), self.arrivals);
        let key = (header.slot, header.to_signed_bytes());
        if self.shreds.contains_key(&key) {
            return None;
        }
        self.shreds.insert(key, (from, arrival, shred.clone()));
        self.arrivals += 1;
        self.change_keys(from, |keys| keys.insert(arrival, key));
        let &(_, heaviest) = self.sizes.last().filter(|_| self.shreds.len() > MAX_SHREDS)?;
        Some((heaviest, self.take_oldest(heaviest)?))
    }

    fn take_oldest(&mut self, sender: ValidatorIndex) -> Option<Shred> {
        let (_, oldest) = self.change_keys(sender, BTreeMap::pop_first)?;
        self.shreds.remove(&oldest).map(|(.., shred)| shred)
    }

    fn release(&mut self, slots: RangeInclusive<Slot>) -> Vec<(ValidatorIndex, Shred)> {
        let released = Vec::from_iter(self.shreds.extract_if(keys_of(slots), |_, _| true));
        for (_, (from, arrival, _)) in &released {
            self.change_keys(*from, |keys| keys.remove(arrival));
        }
        released.into_iter().map(|(_, (from, _, shred))| (from, shred)).collect()
    }

    fn forget_peer(&mut self, peer: ValidatorIndex) {
        for key in self.change_keys(peer, std::mem::take).into_values() {
            self.shreds.remove(&key);
        }
    }

    fn change_keys<T>(
        &mut self,
        sender: ValidatorIndex,
        edit: impl FnOnce(&mut BTreeMap<u64, Key>) -> T,
    ) -> T {
        let mut keys = self.by_sender.remove(&sender).unwrap_or_default();
        self.sizes.remove(&(keys.len(), sender));
        let result = edit(&mut keys);
        if !keys.is_empty() {
            self.sizes.insert((keys.len(), sender));
            self.by_sender.insert(sender, keys);
        }
        result
    }
}

fn keys_of(slots: RangeInclusive<Slot>) -> RangeInclusive<Key> {
    (*slots.start(), [0; SignedHeader::BYTES])..=(*slots.end(), [u8::MAX; SignedHeader::BYTES])
}
