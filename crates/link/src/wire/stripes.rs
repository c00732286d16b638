//! What members tell each other about stripes: a leaf's [`Wish`], a carrier's [`Grant`], and a leader's [`Errand`].

use std::ops::{BitAnd, BitOr};
use std::time::Duration;

use arrayvec::ArrayVec;
use bytes::{Buf, BufMut};

use crate::time::ms;
use crate::wire::feedback::Report;

/// How many stripes the shreds are divided into.
pub const STRIPES: usize = 64;

/// Some of the stripes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StripeSet(pub u64);

impl StripeSet {
    /// No stripe.
    pub const NONE: Self = Self(0);
    /// Every stripe.
    pub const ALL: Self = Self(u64::MAX);

    /// Whether `stripe` is one of them.
    pub fn contains(self, stripe: usize) -> bool {
        self.0 >> stripe & 1 == 1
    }

    /// Adds `stripe`, or takes it out.
    pub fn set(&mut self, stripe: usize, is_in: bool) {
        self.0 = self.0 & !(1 << stripe) | u64::from(is_in) << stripe;
    }

    /// Those that are not among `others`.
    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    /// How many they are.
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// The stripes, rising.
    pub fn iter(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let lowest = self.0.trailing_zeros() as usize;
            self.0 &= self.0.checked_sub(1)?;
            Some(lowest)
        })
    }
}

impl BitOr for StripeSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for StripeSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl FromIterator<usize> for StripeSet {
    fn from_iter<I: IntoIterator<Item = usize>>(stripes: I) -> Self {
        Self(stripes.into_iter().fold(0, |bits, stripe| bits | 1 << stripe))
    }
}

/// What a leader asks of the head to which it hands a shred.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// Send it to the carriers of its stripe.
    Spread {
        /// Whether each of them is to be sent two copies.
        twice: bool,
        /// Whether the head is to send the leader its statuses while the block arrives.
        echo: bool,
    },
    /// Send it to every member.
    Lap,
}

impl Errand {
    pub(crate) fn code(self) -> u8 {
        match self {
            Self::Spread { twice, echo } => u8::from(twice) | u8::from(echo) << 1,
            Self::Lap => 4,
        }
    }

    pub(crate) fn from_code(code: u8) -> Option<Self> {
        match code {
            ..4 => Some(Self::Spread { twice: code & 1 != 0, echo: code & 2 != 0 }),
            4 => Some(Self::Lap),
            _ => None,
        }
    }
}

/// Stripes of the running epoch, and perhaps of the next. Each epoch is named by its short digest.
pub type StripesByEpoch = ArrayVec<(u64, StripeSet), 2>;

fn write_stripes(stripes: &StripesByEpoch, out: &mut Vec<u8>) {
    out.put_u8(stripes.len() as u8);
    stripes.iter().flat_map(|&(epoch, set)| [epoch, set.0]).for_each(|it| out.put_u64_le(it));
}

fn read_stripes(rest: &mut &[u8]) -> Option<StripesByEpoch> {
    let mut stripes = StripesByEpoch::new();
    for _ in 0..rest.try_get_u8().ok()? {
        let entry = (rest.try_get_u64_le().ok()?, StripeSet(rest.try_get_u64_le().ok()?));
        stripes.try_push(entry).ok()?;
    }
    Some(stripes)
}

/// A probe that also says which stripes its sender wants from the receiver, and that it wants no others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wish {
    /// A number for the answer to repeat, which shows that the wish was received.
    pub challenge: u64,
    /// The stripes that are wanted.
    pub stripes: StripesByEpoch,
    /// Whether the sender wants no bare shreds, because it has lately been sent garbled ones.
    pub only_whole: bool,
}

impl Wish {
    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.challenge);
        write_stripes(&self.stripes, out);
        out.put_u8(self.only_whole.into());
    }

    pub(crate) fn read(rest: &mut &[u8]) -> Option<Self> {
        Some(Self {
            challenge: rest.try_get_u64_le().ok()?,
            stripes: read_stripes(rest)?,
            only_whole: rest.try_get_u8().ok().filter(|&it| it <= 1)? == 1,
        })
    }
}

/// A feeder of the answering member, which may be near the asker too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hint {
    /// Its rank in the first epoch of the [`Grant`].
    pub rank: u16,
    /// The round trip to it. The wire has whole milliseconds, up to 255.
    pub round_trip: Duration,
}

/// The answer to a [`Wish`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grant {
    /// The wish's challenge.
    pub challenge: u64,
    /// The stripes that the asker is sent from now on.
    pub stripes: StripesByEpoch,
    /// The percentage of its share as a head that the answering member has room for, beside its leaves.
    pub head_percent: u8,
    /// At most one for each stripe.
    pub hints: Vec<Hint>,
    /// What the answering member has observed.
    pub report: Report,
}

impl Grant {
    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.challenge);
        write_stripes(&self.stripes, out);
        out.put_slice(&[self.head_percent, self.hints.len() as u8]);
        for hint in &self.hints {
            out.put_u16_le(hint.rank);
            out.put_u8(hint.round_trip.as_millis().try_into().unwrap_or(u8::MAX));
        }
        self.report.write_to(out);
    }

    pub(crate) fn read(mut rest: &[u8]) -> Option<Self> {
        let (challenge, stripes) = (rest.try_get_u64_le().ok()?, read_stripes(&mut rest)?);
        let head_percent = rest.try_get_u8().ok().filter(|&it| it <= 100)?;
        let count = rest.try_get_u8().ok().filter(|&it| usize::from(it) <= STRIPES)?;
        let hints = (0..count).map(|_| {
            let rank = rest.try_get_u16_le().ok()?;
            Some(Hint { rank, round_trip: ms(rest.try_get_u8().ok()?.into()) })
        });
        let hints = hints.collect::<Option<_>>()?;
        Some(Self { challenge, stripes, head_percent, hints, report: Report::read(rest)? })
    }
}
