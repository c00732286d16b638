//! The messages by which a leader has the other validators book its slots (B1).

use bytes::{Buf, BufMut};
use kestrel_shred::Slot;

use crate::wire::fields::slot;

/// The most slots in one [`Book`].
pub const SLOTS_PER_BOOK: usize = 64;

/// Names one request of one process, at random (B2).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reference(pub u64);

/// Asks a keeper to book slots of the sender's for one reference.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Book {
    /// The sender's term. It decides which of two hosts is heard, and safety does not rest on it.
    pub term: u64,
    /// What the slots are to be booked for.
    pub reference: Reference,
    /// One to [`SLOTS_PER_BOOK`] true slots of one epoch, rising.
    pub slots: Vec<Slot>,
}

/// A keeper's answer. Bit `n` of each mask stands for the `n`th slot of the [`Book`]. A slot in neither is too far ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Booked {
    /// That of the request.
    pub reference: Reference,
    /// The slots that are booked for it.
    pub booked: u64,
    /// The slots that never will be.
    pub refused: u64,
}

impl Book {
    pub(super) fn write_to(&self, out: &mut Vec<u8>) {
        let slots = self.slots.iter().map(|slot| slot.0);
        [self.term, self.reference.0].into_iter().chain(slots).for_each(|it| out.put_u64_le(it));
    }

    pub(super) fn read(rest: &mut &[u8]) -> Option<Self> {
        let (term, reference) = (rest.try_get_u64_le().ok()?, rest.try_get_u64_le().ok()?);
        let slots = Vec::from_iter(std::iter::from_fn(|| slot(rest)).take(SLOTS_PER_BOOK));
        let is_valid = !slots.is_empty() && slots.is_sorted_by(|a, b| a < b);
        is_valid.then_some(Self { term, reference: Reference(reference), slots })
    }
}

impl Booked {
    pub(super) fn write_to(&self, out: &mut Vec<u8>) {
        [self.reference.0, self.booked, self.refused].into_iter().for_each(|it| out.put_u64_le(it));
    }

    pub(super) fn read(rest: &mut &[u8]) -> Option<Self> {
        let mut word = || rest.try_get_u64_le().ok();
        let (reference, booked, refused) = (Reference(word()?), word()?, word()?);
        (booked & refused == 0).then_some(Self { reference, booked, refused })
    }
}
