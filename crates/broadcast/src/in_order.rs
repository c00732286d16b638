//! Puts the sets that the layer above has taken into the order of their blocks, for a client that reads a block while it comes.
//!
//! Whoever holds the blocks owns an [`InOrder`], and decides what *taken* means. For a ledger it is that the store has confirmed the write.

use std::collections::BTreeMap;

use kestrel_shred::{SetId, SignedHeader, Slot};

use crate::ingest::assembly::{Assembly, SetState, Stage};

struct Taken {
    /// The number in the set's [`Stage::Whole`]. If that has changed, the set has been dropped since, and this entry says nothing.
    serial: u64,
    /// Whether all the sets before it have been taken too, and it has been given out.
    is_available: bool,
}

/// It has at most one entry for each set that has been whole, of the slots that have been in memory since the latest [sweep](Self::sweep).
#[derive(Default)]
pub struct InOrder {
    slots: BTreeMap<Slot, BTreeMap<SetId, Taken>>,
}

impl InOrder {
    /// Notes that a set has been taken, and returns the numbers and ids of the sets by which its version now reaches further.
    pub fn take(&mut self, assembly: &Assembly, header: &SignedHeader) -> Vec<(u16, SetId)> {
        let (slot, taken) = (header.slot, self.slots.entry(header.slot).or_default());
        let known = assembly.find(slot, Some(header.number), header.id());
        if let Some(Stage::Whole(serial)) = known.map(|set| set.stage) {
            taken.insert(header.id(), Taken { serial, is_available: false });
        }
        let mut available = Vec::new();
        for number in header.number..=u16::MAX {
            let is_available = |set: &SetState| {
                let is_current =
                    |it: &&Taken| matches!(set.stage, Stage::Whole(n) if n == it.serial);
                taken.get(&set.header.id()).filter(is_current).map(|it| it.is_available)
            };
            let follows_on = |set: &&SetState| {
                is_available(set) == Some(false)
                    && (number == 0 || assembly.before(set).and_then(is_available) == Some(true))
            };
            let next = assembly.place(slot, number).iter().filter(follows_on);
            let ids = Vec::from_iter(next.map(|set| set.header.id()));
            if ids.is_empty() {
                break;
            }
            for id in ids {
                taken.entry(id).and_modify(|it| it.is_available = true);
                available.push((number, id));
            }
        }
        available
    }

    /// Forgets the slots that have left memory.
    pub fn sweep(&mut self, assembly: &Assembly) {
        self.slots.retain(|&slot, _| assembly.sets(slot).next().is_some());
    }
}
