//! The named roots of one lane that this process has refused.
//!
//! A replay needs them, since the store knows nothing of them, and one call can take back more roots than a subscriber
//! may be behind. Everything here counts places.

use std::collections::VecDeque;

use kestrel_shred::{BlockRef, Slot};

use crate::client::replay::Resume;

struct Refusal {
    block: BlockRef,
    /// The first root that was told after it. A subscriber that has seen that root has seen the refusal.
    next_root: Option<Slot>,
}

pub(super) struct Refusals {
    /// The oldest first. Those since the latest root are kept beyond `capacity`, since there is no later one to resume from.
    kept: VecDeque<Refusal>,
    capacity: usize,
    /// The root that followed the latest refusal which has been dropped.
    forgotten_until: Option<Slot>,
}

impl Refusals {
    pub(super) fn new(capacity: usize) -> Self {
        Self { kept: VecDeque::new(), capacity, forgotten_until: None }
    }

    pub(super) fn add(&mut self, block: BlockRef) {
        self.kept.push_back(Refusal { block, next_root: None });
        // A root drops none, so that a subscriber which a burst has cut off can still resume.
        if self.kept.len() > self.capacity && self.kept[0].next_root.is_some() {
            self.forgotten_until = self.kept.pop_front().and_then(|it| it.next_root);
        }
    }

    pub(super) fn note_root(&mut self, root: Slot) {
        let latest = self.kept.iter_mut().rev().take_while(|it| it.next_root.is_none());
        latest.for_each(|it| it.next_root = Some(root));
    }

    /// Those that the subscriber may have missed, the oldest first.
    pub(super) fn since(&self, resume: Resume) -> impl Iterator<Item = BlockRef> {
        let is_seen = |it: &Refusal| it.next_root.is_some_and(|root| resume.has_passed(root));
        self.kept.range(self.kept.partition_point(is_seen)..).map(|it| it.block)
    }

    /// The root before which this replay lacks some, if it does.
    pub(super) fn forgotten_until(&self, resume: Resume) -> Option<Slot> {
        self.forgotten_until.filter(|&root| !resume.has_passed(root))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from(slot: u64) -> Resume {
        Resume {
            from: Slot(slot),
            has_seen_root: slot > 0,
            has_followed: slot > 0,
            is_by_slot: true,
        }
    }

    fn refuse(refusals: &mut Refusals, slots: std::ops::Range<u64>) {
        slots.for_each(|slot| refusals.add(BlockRef::made_up(Slot(slot), 0)));
    }

    fn replayed(refusals: &Refusals, slot: u64) -> (Option<Slot>, Vec<u64>) {
        (
            refusals.forgotten_until(from(slot)),
            refusals.since(from(slot)).map(|it| it.slot.0).collect(),
        )
    }

    // Bug 232.
    #[test]
    fn a_replay_has_every_refusal_since_the_subscribers_root_or_learns_that_it_has_not() {
        let mut refusals = Refusals::new(2);
        refuse(&mut refusals, 10..14);
        refusals.note_root(Slot(5));
        refusals.note_root(Slot(6));
        assert_eq!(replayed(&refusals, 0), (None, vec![10, 11, 12, 13]));
        assert_eq!(replayed(&refusals, 5), (None, vec![]));
        refuse(&mut refusals, 14..15);
        assert_eq!(replayed(&refusals, 4), (Some(Slot(5)), vec![11, 12, 13, 14]));
        assert_eq!(replayed(&refusals, 5), (None, vec![14]));
    }
}
