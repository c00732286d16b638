//! What a process says of itself when it answers a challenge (W3).

use bytes::{Buf, BufMut};

use crate::wire::class::Width;
use crate::wire::nonce::ProcessId;

/// The part of an [`Alive`](crate::wire::message::Message::Alive) that describes its sender. The default one
/// names no process, and is ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Introduction {
    /// The process that answers.
    pub process: ProcessId,
    /// A bit for each later addition to the format that it has (W13).
    pub features: u64,
    /// How many shards it has.
    pub width: Width,
}

impl Introduction {
    /// A probe has as much padding, so that its answer is no longer than it is.
    pub(crate) const BYTES: usize = 8 + 8 + 1;

    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.process.0);
        out.put_u64_le(self.features);
        out.put_u8(self.width.get() as u8);
    }

    pub(crate) fn read(rest: &mut &[u8]) -> Option<Self> {
        Some(Self {
            process: ProcessId(rest.try_get_u64_le().ok()?),
            features: rest.try_get_u64_le().ok()?,
            width: Width::new(rest.try_get_u8().ok()?.into())?,
        })
    }
}
