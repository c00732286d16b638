//! A shred of each set that is of a recent slot or has come lately, for a node that has no disk (E1, E4).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use kestrel_link::time::{Time, ms};
use kestrel_shred::{PublicKey, Shred, SignedHeader, Slot};

/// The most shreds that outlast a sweep. They take 25 MB, and cover 25 s of blocks at 80 MB/s.
const MAX_SHREDS: usize = 16_384;

/// How often a slot is shown again.
const SHOWING_PERIOD: Duration = ms(3000);

/// Sets that one key has signed in one slot, of which no two conflict.
struct Version {
    sets: BTreeMap<u16, Shred>,
    came: Time,
    show_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Witnesses(BTreeMap<(Slot, PublicKey), Version>);

impl Witnesses {
    /// A shred that conflicts with `header`. If any does, then one of the header's neighbours does.
    pub(super) fn rival_of(&self, header: &SignedHeader) -> Option<&Shred> {
        let sets = &self.0.get(&(header.slot, header.signer))?.sets;
        let before = sets.range(..=header.number).next_back();
        let after = sets.range((Excluded(header.number), Unbounded)).next();
        let mut neighbours = before.into_iter().chain(after).map(|(_, shred)| shred);
        neighbours.find(|it| it.signed_header().conflict(header).is_some())
    }

    pub(super) fn has(&self, header: &SignedHeader) -> bool {
        let version = self.0.get(&(header.slot, header.signer));
        let shred = version.and_then(|it| it.sets.get(&header.number));
        shred.is_some_and(|it| it.signed_header().id() == header.id())
    }

    /// Keeps a verified shred that has no rival.
    pub(super) fn keep(&mut self, now: Time, shred: &Shred, is_shown: bool) {
        let header = shred.signed_header();
        let new = || Version { sets: BTreeMap::new(), came: now, show_at: None };
        let version = self.0.entry((header.slot, header.signer)).or_insert_with(new);
        version.show_at = version.show_at.or(is_shown.then_some(now + SHOWING_PERIOD));
        version.sets.entry(header.number).or_insert_with(|| shred.clone());
    }

    /// The highest header of each run of consecutive sets, in the slots whose turn it is to be shown.
    pub(super) fn take_due(&mut self, now: Time) -> Vec<SignedHeader> {
        let mut due = Vec::new();
        for Version { sets, show_at, .. } in
            self.0.values_mut().filter(|it| it.show_at.is_some_and(|at| now >= at))
        {
            *show_at = Some(now + SHOWING_PERIOD);
            let is_followed =
                |number: u16| number.checked_add(1).is_some_and(|it| sets.contains_key(&it));
            due.extend(
                sets.values().map(Shred::signed_header).filter(|it| !is_followed(it.number)),
            );
        }
        due
    }

    /// Drops the versions that are `doomed`, by their slots and when they came. If too much is left, the signer with the
    /// most loses its earliest slots.
    pub(super) fn sweep(&mut self, doomed: impl Fn(Slot, Time) -> bool) {
        self.0.retain(|&(slot, _), it| !doomed(slot, it.came));
        let mut total: usize = self.0.values().map(|it| it.sets.len()).sum();
        if total <= MAX_SHREDS {
            return;
        }
        let mut signers = BTreeMap::<PublicKey, (usize, VecDeque<Slot>)>::new();
        for (&(slot, signer), version) in &self.0 {
            let (shreds, slots) = signers.entry(signer).or_default();
            *shreds += version.sets.len();
            slots.push_back(slot);
        }
        while total > MAX_SHREDS
            && let Some((&signer, (shreds, slots))) = signers.iter_mut().max_by_key(|(_, it)| it.0)
            && let Some(version) = slots.pop_front().and_then(|it| self.0.remove(&(it, signer)))
        {
            *shreds -= version.sets.len();
            total -= version.sets.len();
        }
    }
}
