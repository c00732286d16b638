//! The probe of a chosen length, by which a node learns how long a datagram a path carries.

use bytes::{Buf, BufMut};

use crate::paths::sizes::GREATEST_SIZE;
use crate::wire::packet::ENVELOPE_BYTES;

/// How a probe leaves, and how it is echoed. No echo is longer than its probe, so none amplifies anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum ProbeWay {
    /// It leaves alone, and its echo is as long. So it tests both directions.
    Mirrored,
    /// It leaves alone, and its echo has no padding.
    Alone,
    /// It leaves in one batch with the others of its step, and its echo has no padding.
    Batched,
}

/// A path probe, or its echo.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathProbe {
    /// The prober's name for it, which the echo repeats.
    pub(crate) id: u64,
    pub(crate) way: ProbeWay,
    /// The most bytes that the sender takes in a datagram from the receiver (W7).
    pub(crate) largest: u16,
    /// The jumbo size that has passed on a random sample of the sender's paths, or 0 (W8).
    pub(crate) surveyed: u16,
    /// The length of the whole datagram.
    pub(crate) datagram_len: usize,
}

impl PathProbe {
    /// Where its way is in an encoded message: after the type, the nonce and the id.
    pub(crate) const WAY_AT: usize = 1 + 8 + 8;
    /// The length of a datagram without padding.
    pub const LEAST_BYTES: usize = ENVELOPE_BYTES + Self::WAY_AT + 1 + 2 + 2;

    /// A probe whose datagram is as near to `datagram_len` as the format allows.
    pub fn new(id: u64, way: ProbeWay, largest: u16, datagram_len: usize) -> Self {
        Self {
            id,
            way,
            largest,
            surveyed: 0,
            datagram_len: datagram_len.clamp(Self::LEAST_BYTES, GREATEST_SIZE),
        }
    }

    /// Its echo, from a node that takes this `largest` size.
    pub(crate) fn echo(self, largest: u16) -> Self {
        let len = if self.way == ProbeWay::Mirrored { self.datagram_len } else { 0 };
        Self::new(self.id, self.way, largest, len)
    }

    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.id);
        out.put_u8(self.way as u8);
        out.put_u16_le(self.largest);
        out.put_u16_le(self.surveyed);
        out.put_bytes(0, self.datagram_len - Self::LEAST_BYTES);
    }

    pub(crate) fn read(mut rest: &[u8]) -> Option<Self> {
        let (id, way) =
            (rest.try_get_u64_le().ok()?, ProbeWay::from_repr(rest.try_get_u8().ok()?)?);
        let (largest, surveyed) = (rest.try_get_u16_le().ok()?, rest.try_get_u16_le().ok()?);
        let datagram_len = Self::LEAST_BYTES + rest.len();
        rest.iter().all(|&byte| byte == 0).then_some(Self {
            id,
            way,
            largest,
            surveyed,
            datagram_len,
        })
    }
}
