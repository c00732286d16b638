//! What validators tell a leader before its slot. A [`Report`] is a claim, so a leader weighs them against each other.

use std::time::Duration;

use bytes::{Buf, BufMut};

use crate::rate_limiter::Rate;

/// How many validators serve as landmarks, from which all others measure their distance.
pub const LANDMARKS: usize = 32;

/// Where a node is: its round trip to each of the epoch's landmarks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position(pub [u8; LANDMARKS]);

impl Position {
    /// The position of a node that has measured nothing.
    pub const UNKNOWN: Self = Self([Self::NOT_MEASURED; LANDMARKS]);

    const NOT_MEASURED: u8 = u8::MAX;
    const UNIT_MS: u32 = 2;

    /// Round trips to this many common landmarks are enough to compare two positions.
    const ENOUGH_IN_COMMON: u32 = 4;
    /// With this limit, a tenth of the landmarks cannot put two neighbours as far apart as a zone is wide.
    const LARGEST_DIFFERENCE: u8 = (40 / Self::UNIT_MS) as u8;

    /// The position with these round trips, in the order of the landmarks.
    pub fn new(round_trips: impl IntoIterator<Item = Option<Duration>>) -> Self {
        let units = |trip: Duration| (trip.as_millis() / u128::from(Self::UNIT_MS)).min(254) as u8;
        let mut position = Self::UNKNOWN;
        for (entry, round_trip) in position.0.iter_mut().zip(round_trips) {
            *entry = round_trip.map_or(Self::NOT_MEASURED, units);
        }
        position
    }

    /// The root mean square of the differences between two nodes' round trips, in ms. Nodes in one
    /// city are a few ms apart by this measure. It is `None` if too little has been measured.
    ///
    /// A hostile landmark can answer each node as late as it likes. So no difference counts for more than 40 ms.
    /// And the two must share most of the landmarks that either has, or one that left out all but the hostile
    /// landmarks could be near to everyone.
    pub fn distance_ms(&self, other: &Self) -> Option<u32> {
        let (mut squares, mut common, mut in_either) = (0, 0, 0);
        for (&own, &others) in self.0.iter().zip(&other.0) {
            let is_common = u32::from(own.max(others) != Self::NOT_MEASURED);
            squares +=
                is_common * u32::from(own.abs_diff(others).min(Self::LARGEST_DIFFERENCE)).pow(2);
            common += is_common;
            in_either += u32::from(own.min(others) != Self::NOT_MEASURED);
        }
        (common >= Self::ENOUGH_IN_COMMON && 2 * common > in_either)
            .then(|| (squares * Self::UNIT_MS.pow(2) / common).isqrt())
    }
}

/// A set of small numbers, as a bitmap of bounded length.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bitmap(Vec<u8>);

impl Bitmap {
    /// Numbers from this one up are left out, so that any bitmap fits a datagram.
    pub const LIMIT: usize = 8 * 1280;

    /// Whether `number` is in the set.
    pub fn contains(&self, number: usize) -> bool {
        self.0.get(number / 8).is_some_and(|byte| byte & (1 << (number % 8)) != 0)
    }

    /// The numbers in the set, rising.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        let bytes = self.0.iter().enumerate().filter(|(_, byte)| **byte != 0);
        bytes.flat_map(|(at, _)| 8 * at..8 * at + 8).filter(|&number| self.contains(number))
    }

    fn read(bytes: &[u8]) -> Option<Self> {
        (bytes.len() <= Self::LIMIT / 8).then(|| Self(bytes.into()))
    }
}

impl FromIterator<usize> for Bitmap {
    fn from_iter<I: IntoIterator<Item = usize>>(numbers: I) -> Self {
        let mut bytes = Vec::new();
        for number in numbers.into_iter().filter(|&number| number < Self::LIMIT) {
            bytes.resize(bytes.len().max(number / 8 + 1), 0);
            bytes[number / 8] |= 1 << (number % 8);
        }
        Self(bytes)
    }
}

/// A rate in one byte, to within an eighth: `(8 + code % 8) × 2^(code / 8)` times 125 kbit/s. Code 0 is no rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RateCode(pub u8);

impl RateCode {
    /// Nothing has been measured.
    pub const NONE: Self = Self(0);

    /// The code that is nearest to `mbit` Mbit/s.
    pub fn of_mbit(mbit: u32) -> Self {
        Self::of(Rate::mbit(mbit.into()))
    }

    pub fn of(rate: Rate) -> Self {
        let octave = (rate.0 / Rate::mbit(1).0).max(1).ilog2().min(30) as u8;
        let codes = ((8 * octave).max(1)..=8 * octave + 8).map(Self);
        codes.min_by_key(|code| code.rate().map(|it| it.0.abs_diff(rate.0))).unwrap_or_default()
    }

    pub fn rate(self) -> Option<Rate> {
        (self != Self::NONE).then(|| Rate((125_000 * u64::from(8 + self.0 % 8)) << (self.0 / 8)))
    }

    /// The rate in whole Mbit/s, rounded down.
    pub fn mbit(self) -> Option<u32> {
        self.rate().map(|rate| (rate.0 / Rate::mbit(1).0) as u32)
    }

    /// The lower of this rate and a `declared` one in Mbit/s, where `None` is no limit.
    pub fn limit(self, declared: Option<u32>) -> Option<u32> {
        self.mbit().into_iter().chain(declared).min()
    }
}

/// What a node has observed, for a coming leader to plan its first wave by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Where the node is.
    pub position: Position,
    /// The share of recent first waves' shreds that reached it, in percent, if it has seen enough.
    pub delivery_percent: Option<u8>,
    /// The ranks of the relays that have lately failed to deliver what they owed it.
    pub suspects: Bitmap,
}

impl Default for Report {
    /// The report of a node that has observed nothing.
    fn default() -> Self {
        Self { position: Position::UNKNOWN, delivery_percent: None, suspects: Bitmap::default() }
    }
}

impl Report {
    const NO_DELIVERY: u8 = u8::MAX;

    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.position.0);
        out.put_u8(self.delivery_percent.unwrap_or(Self::NO_DELIVERY));
        out.put_slice(&self.suspects.0);
    }

    pub(crate) fn read(bytes: &[u8]) -> Option<Self> {
        let (&position, mut rest) = bytes.split_first_chunk()?;
        let delivery_percent = match rest.try_get_u8().ok()? {
            Self::NO_DELIVERY => None,
            percent @ ..=100 => Some(percent),
            _ => return None,
        };
        Some(Self { position: Position(position), delivery_percent, suspects: Bitmap::read(rest)? })
    }
}
