//! What a keeper holds of one leader's slots (B3).

use std::collections::BTreeMap;

use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::Time;
use kestrel_link::wire::booking::Reference;
use kestrel_link::wire::keeping::{Entries, Holdings};
use kestrel_shred::Slot;

use super::KEPT_SLOTS;
use crate::leader::led_slots::LedSlots;

/// The most entries that a keeper in doubt is told. All earlier slots count as booked.
const TOLD_SLOTS: usize = 32;

/// Holds a slot that keepers have booked for different references.
const NOBODY: Reference = Reference(0);

/// What is booked under one [`PageName`](super::file::PageName).
#[derive(Default)]
pub(super) struct Page {
    /// Under consensus, no slot before this one is booked again.
    pub(super) bar: Slot,
    /// On the clock, none of these is. A bar would also take the slots that a fast clock has skipped.
    dropped: LedSlots,
    /// At most [`KEPT_SLOTS`].
    pub(super) references: BTreeMap<Slot, Reference>,
    /// For slots that are [`NOBODY`]'s, the references on which keepers differ, if they are known and only two.
    pub(super) rivals: BTreeMap<Slot, [Reference; 2]>,
    /// The term of the latest request that was answered, and when its precedence ends.
    pub(super) term: (u64, Time),
    pub(super) spent: RateLimiter,
}

impl Page {
    /// Whether `slot` is booked or barred.
    pub(super) fn holds(&self, slot: Slot) -> bool {
        slot < self.bar || self.dropped.contains(slot) || self.references.contains_key(&slot)
    }

    /// Books a slot that is neither booked nor barred, and returns whether it was one. `horizon` is the first slot that is
    /// too far off, if slots follow the clock.
    pub(super) fn book(&mut self, slot: Slot, reference: Reference, horizon: Option<Slot>) -> bool {
        if self.holds(slot) {
            return false;
        }
        self.references.insert(slot, reference);
        self.rivals.retain(|it, _| *it != slot && self.references.contains_key(it));
        if self.references.len() > KEPT_SLOTS {
            // Only a clock that has been set back leaves slots beyond the horizon, and nobody waits for those.
            let far = horizon.and_then(|it| self.references.range(it..).next());
            let (&dropped, _) = far.or(self.references.first_key_value()).expect("there are many");
            self.references.remove(&dropped);
            match horizon {
                Some(_) => self.dropped.insert(dropped, None),
                None => self.bar = dropped.next(),
            }
        }
        true
    }

    /// Frees `slot` if it is booked for `reference`, or leaves it to that one's rival (B12). Returns whether it has.
    pub(super) fn release(&mut self, slot: Slot, reference: Reference) -> bool {
        if let Some(&[first, second]) = self.rivals.get(&slot).filter(|it| it.contains(&reference))
        {
            let other = if first == reference { second } else { first };
            self.references.entry(slot).and_modify(|it| *it = other);
            return self.rivals.remove(&slot).is_some();
        }
        self.references.get(&slot) == Some(&reference) && self.references.remove(&slot).is_some()
    }

    /// The slot after the last that was booked.
    pub(super) fn end(&self) -> Slot {
        let dropped = self.dropped.ranges().last().map(|it| it.end());
        self.references.keys().next_back().max(dropped).map_or(self.bar, |slot| slot.next())
    }

    /// What to tell a keeper in doubt: a bar of at least `lowest`, and the entries from there on.
    pub(super) fn tell(&self, lowest: Slot) -> (Slot, Entries) {
        let untold = self.references.keys().nth_back(TOLD_SLOTS);
        let bar = untold.map_or(self.bar, |slot| slot.next()).max(lowest);
        (bar, self.references.range(bar..).map(|(&slot, &it)| (slot, it)).collect())
    }

    /// Books and bars all that another node has.
    pub(super) fn learn(&mut self, told: &Holdings) {
        self.bar = self.bar.max(told.bar);
        // An entry below another's bar may be that of a process which has lost the slot.
        self.references = self.references.split_off(&self.bar);
        for &(slot, reference) in &told.entries {
            match self.references.get_mut(&slot) {
                Some(&mut NOBODY) => {
                    self.rivals.retain(|&it, rivals| it != slot || rivals.contains(&reference));
                }
                Some(held) if *held != reference => {
                    let rivals = [std::mem::replace(held, NOBODY), reference];
                    self.rivals.extend((reference != NOBODY).then_some((slot, rivals)));
                }
                _ => _ = self.book(slot, reference, None),
            }
        }
    }
}
