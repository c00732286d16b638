//! Recognizing the datagrams that keep coming again, as those of a recording do.
//!
//! A datagram is known by its MAC, which nobody but its sender can foresee or steer.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use kestrel_protocol::{Enveloped, RawDatagram};

/// About so many of the latest datagrams are remembered, in 1 MiB.
const PLACES: usize = 1 << 18;

/// Only datagrams without numbers can be equal, and a network may copy any.
const HONEST_COPIES: u32 = 2;
const COPIES_MASK: u32 = 0b11;

/// One datagram in so many is remembered that many times longer, so that a long recording is noticed too.
const SAMPLED_ONE_IN: u64 = 64;

/// Each place has some bits of a scrambled MAC, and in its lowest ones how often that has come.
struct Table(Box<[AtomicU32]>);

impl Default for Table {
    fn default() -> Self {
        Self(std::iter::repeat_with(AtomicU32::default).take(PLACES).collect())
    }
}

impl Table {
    /// The place of `tag`, what stands for it there, and how often it has come.
    fn find(&self, tag: u64) -> (&AtomicU32, u32, u32) {
        let place = &self.0[(tag >> 40) as usize % PLACES];
        let (name, held) = (tag as u32 & !COPIES_MASK, place.load(Relaxed));
        (place, name, if held & !COPIES_MASK == name { held & COPIES_MASK } else { 0 })
    }

    /// Notes a copy, and returns whether it is a repeat. Threads that race may count two as one.
    fn note(&self, tag: u64) -> bool {
        let (place, name, copies) = self.find(tag);
        place.store(name | HONEST_COPIES.min(copies + 1), Relaxed);
        copies == HONEST_COPIES
    }
}

pub(super) struct Repeats {
    latest: Table,
    sample: Table,
    /// It scrambles each MAC, or an attacker could choose datagrams that share a place, or are not in the sample.
    secret: u64,
}

impl Default for Repeats {
    fn default() -> Self {
        let (latest, sample) = Default::default();
        Self { latest, sample, secret: RandomState::new().hash_one(()) | 1 }
    }
}

impl Repeats {
    /// Notes a datagram, and returns whether it has lately come more often than an honest peer sends one.
    pub(super) fn note(&self, tag: u64) -> bool {
        self.latest.note(tag.wrapping_mul(self.secret))
    }

    /// The same, without noting it.
    pub(super) fn is_repeat(&self, tag: u64) -> bool {
        self.latest.find(tag.wrapping_mul(self.secret)).2 == HONEST_COPIES
    }

    /// Notes `datagrams`, authentic or not, and estimates how many are repeats. It may count a short recording twice.
    pub(super) fn estimate<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) -> u64 {
        let weight = |tag: u64| {
            let is_sampled = tag < u64::MAX / SAMPLED_ONE_IN;
            let of_sample = SAMPLED_ONE_IN * u64::from(is_sampled && self.sample.note(tag));
            of_sample.max(self.latest.note(tag).into())
        };
        datagrams
            .flat_map(RawDatagram::parse)
            .map(|it| weight(it.head().tag.wrapping_mul(self.secret)))
            .sum()
    }
}
