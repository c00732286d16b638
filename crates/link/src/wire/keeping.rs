//! The messages by which keepers stay in step (B10, B12, B13). An answer repeats the random challenge of its question.

use bytes::{Buf, BufMut};
use kestrel_shred::{PublicKey, Slot};

use crate::time::Time;
use crate::wire::booking::{Reference, SLOTS_PER_BOOK};
use crate::wire::fields::{array, slot};

/// Up to [`SLOTS_PER_BOOK`] true slots, each with the reference for which it is booked.
pub type Entries = Vec<(Slot, Reference)>;

/// A message about what a keeper holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Keeping {
    /// A question, an answer, or both, about the sender's file and the receiver's.
    Roll(Roll),
    /// What do you hold of these slots?
    Recall(Share),
    /// The answer, from a node that is sure of it or not.
    Recalled(Share, Holdings),
    /// No signature was asked for under these bookings, and none will be.
    Release(Entries),
    /// The answer.
    Released,
}

/// What a member says of itself, and of the member that it speaks to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Roll {
    /// The challenge that this answers, or 0.
    pub echo: u64,
    /// The id of the sender's file, or 0 if it has none to give.
    pub file: u64,
    /// The lowest and the highest id that the sender has heard for the receiver's file, or 0.
    pub known: [u64; 2],
    /// The sender's wall time.
    pub time: Time,
    /// The last slot of the sender's epochs.
    pub last_slot: Slot,
}

/// The slots of one leader in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share {
    /// The validator that books.
    pub leader: PublicKey,
    /// The epoch's first slot.
    pub epoch: Slot,
}

/// What a node holds of a [`Share`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// Whether it can have forgotten nothing.
    pub is_sound: bool,
    /// Any slot before this one may be booked.
    pub bar: Slot,
    /// The later ones that are.
    pub entries: Entries,
}

impl Keeping {
    pub(super) fn write_to(&self, out: &mut Vec<u8>) {
        match self {
            &Self::Roll(Roll { echo, file, known: [lowest, highest], time, last_slot }) => {
                out.put_u8(0);
                let words = [echo, file, lowest, highest, time.0, last_slot.0];
                words.into_iter().for_each(|it| out.put_u64_le(it));
            }
            Self::Recall(share) => share.write_to(1, out),
            Self::Recalled(share, holdings) => {
                share.write_to(if holdings.is_sound { 2 } else { 3 }, out);
                out.put_u64_le(holdings.bar.0);
                write_entries(&holdings.entries, out);
            }
            Self::Release(entries) => {
                out.put_u8(4);
                write_entries(entries, out);
            }
            Self::Released => out.put_u8(5),
        }
    }

    pub(super) fn read(rest: &mut &[u8]) -> Option<Self> {
        Some(match rest.try_get_u8().ok()? {
            0 => {
                let mut word = || rest.try_get_u64_le().ok();
                let (echo, file, known) = (word()?, word()?, [word()?, word()?]);
                Self::Roll(Roll {
                    echo,
                    file,
                    known,
                    time: Time(word()?),
                    last_slot: Slot(word()?),
                })
            }
            1 => Self::Recall(Share::read(rest)?),
            kind @ (2 | 3) => Self::Recalled(
                Share::read(rest)?,
                Holdings { is_sound: kind == 2, bar: slot(rest)?, entries: read_entries(rest)? },
            ),
            4 => Self::Release(read_entries(rest)?),
            5 => Self::Released,
            _ => return None,
        })
    }
}

impl Share {
    fn write_to(self, kind: u8, out: &mut Vec<u8>) {
        out.put_u8(kind);
        out.put_slice(&self.leader.0);
        out.put_u64_le(self.epoch.0);
    }

    fn read(rest: &mut &[u8]) -> Option<Self> {
        Some(Self { leader: PublicKey(array(rest)?), epoch: slot(rest)? })
    }
}

fn write_entries(entries: &Entries, out: &mut Vec<u8>) {
    entries.iter().flat_map(|(slot, it)| [slot.0, it.0]).for_each(|it| out.put_u64_le(it));
}

fn read_entries(rest: &mut &[u8]) -> Option<Entries> {
    let count = (rest.len() / 16).min(SLOTS_PER_BOOK);
    (0..count).map(|_| Some((slot(rest)?, Reference(rest.try_get_u64_le().ok()?)))).collect()
}
