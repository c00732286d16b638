//! One copy of each bare shred for all nodes.
//!
//! Every relay makes a bare shred of its own. Where that equals the first one that was sent for the same
//! place, the first travels in its stead. A payload that lies at that one's address then has to be compared
//! with the rebuilt set only once, and not by every node. A shred that differs travels as it is, and is
//! compared byte by byte, so no fault is hidden.

use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use kestrel_scenario::time::{Micros, SECOND};
use kestrel_shred::{BareShred, CodedSet, MAX_SHREDS, Payload, SetId};

use crate::table::Table;

/// The shreds of the sets that were first sent in this second of the run, or in the one before.
#[derive(Default)]
pub(crate) struct CommonShreds {
    sets: Table<SetId, Arc<CommonSet>>,
    second: AtomicI64,
}

struct CommonSet {
    second: i64,
    shreds: [OnceLock<BareShred>; MAX_SHREDS],
    /// The address of the payload of each of `shreds`, once that is known to be the set's own.
    right_at: [AtomicUsize; MAX_SHREDS],
}

impl CommonShreds {
    /// A shred that equals `shred` in every byte.
    pub fn equal_to(&self, shred: &BareShred) -> BareShred {
        let set = self.sets.get(shred.place().set, || {
            Arc::new(CommonSet {
                second: self.second.load(Relaxed),
                shreds: [const { OnceLock::new() }; _],
                right_at: [const { AtomicUsize::new(0) }; _],
            })
        });
        let first = set.shreds[usize::from(shred.place().index)].get_or_init(|| shred.clone());
        if first == shred { first } else { shred }.clone()
    }

    /// How many of `payloads` differ from those that `coded` has at their indices.
    pub fn count_wrong(&self, coded: &CodedSet, payloads: &[(u8, &Payload)]) -> usize {
        let set = self.sets.known(&coded.header().id());
        let is_right = |index, payload| match &set {
            Some(set) => set.is_right(coded, index, payload),
            None => coded.payload(index) == payload,
        };
        payloads.iter().filter(|&&(index, payload)| !is_right(index, payload)).count()
    }

    /// Forgets the sets that are no longer under way at `now`.
    pub fn advance_to(&self, now: Micros) {
        let second = now.div_euclid(SECOND);
        if self.second.swap(second, Relaxed) != second {
            self.sets.retain(|set| set.second + 1 >= second);
        }
    }
}

impl CommonSet {
    fn is_right(&self, coded: &CodedSet, index: u8, payload: &Payload) -> bool {
        let (right_at, address) = (&self.right_at[usize::from(index)], payload.as_ptr().addr());
        if right_at.load(Relaxed) == address {
            return true;
        }
        let is_right = coded.payload(index) == payload;
        // Only the address of bytes that are kept alive can stand for them.
        let kept = self.shreds[usize::from(index)].get();
        if is_right && kept.is_some_and(|kept| kept.payload().as_ptr().addr() == address) {
            right_at.store(address, Relaxed);
        }
        is_right
    }
}

#[cfg(test)]
mod tests {
    use kestrel_scenario::scenario::Scenario;
    use kestrel_scenario::script::Script;

    use super::*;

    #[test]
    fn a_garbled_shred_stays_garbled_and_spoils_no_other_whichever_comes_first() {
        let script = Script::new(Scenario::parse("slots = 1").unwrap(), 1).unwrap();
        let coded = script.shredder(&script.slots[0]).next_set(&[7; 5_000]);
        let right = || BareShred::from(&coded.shred(1));
        let garbled = || BareShred::new(right().place(), vec![8; size_of::<Payload>()].into());
        for first in [right(), garbled()] {
            let common = CommonShreds::default();
            common.equal_to(&first);
            for (shred, wrong) in [(right(), 0), (garbled(), 1), (right(), 0), (garbled(), 1)] {
                let sent = common.equal_to(&shred);
                assert_eq!(sent, shred);
                assert_eq!(sent.payload().as_ptr() == first.payload().as_ptr(), shred == first);
                assert_eq!(common.count_wrong(&coded, &[(1, sent.unhashed().payload)]), wrong);
            }
        }
    }
}
