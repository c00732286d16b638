//! The probe of a chosen length, by which a node learns whether a path carries full-size datagrams.

use bytes::BufMut;

use crate::wire::packet::{ENVELOPE_BYTES, MAX_DATAGRAM_BYTES};

/// A path probe, or its echo. The two are equally long, so an echo amplifies nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathProbe {
    /// The sender's name for it, which the echo repeats.
    pub(crate) id: u64,
    /// The length of the whole datagram.
    pub(crate) datagram_len: usize,
}

impl PathProbe {
    /// The length of a datagram without padding: the envelope, the type, a nonce and the id.
    pub(crate) const LEAST_BYTES: usize = ENVELOPE_BYTES + 1 + 8 + 8;

    /// A probe whose datagram is as near to `datagram_len` as the format allows.
    pub fn new(id: u64, datagram_len: usize) -> Self {
        Self { id, datagram_len: datagram_len.clamp(Self::LEAST_BYTES, MAX_DATAGRAM_BYTES) }
    }

    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.id);
        out.put_bytes(0, self.datagram_len - Self::LEAST_BYTES);
    }

    pub(crate) fn read(bytes: &[u8]) -> Option<Self> {
        let (&id, padding) = bytes.split_first_chunk()?;
        let (id, datagram_len) = (u64::from_le_bytes(id), Self::LEAST_BYTES + padding.len());
        padding.iter().all(|&byte| byte == 0).then_some(Self { id, datagram_len })
    }
}
