//! A vote as it travels: a topic, and the client's bytes.

use bytes::{Buf, BufMut, Bytes};

use crate::wire::packet::{ENVELOPE_BYTES, MAX_DATAGRAM_BYTES};

/// The most bytes in a vote. It then still fits one datagram.
pub const MAX_VOTE_BYTES: usize = 1392;

/// What a vote's datagram holds besides the client's bytes: the envelope, the type, the nonce, the process and the topic.
pub(crate) const VOTE_OVERHEAD_BYTES: usize = ENVELOPE_BYTES + 1 + 8 + 8 + 4;

const _: () = assert!(VOTE_OVERHEAD_BYTES + MAX_VOTE_BYTES <= MAX_DATAGRAM_BYTES);

/// A number of the client's choice, which sorts votes into streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Topic(pub u32);

/// The rest of a [`Message::Vote`](crate::wire::message::Message::Vote).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoteBody {
    /// Its topic.
    pub topic: Topic,
    /// The client's bytes.
    pub bytes: Bytes,
}

impl VoteBody {
    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u32_le(self.topic.0);
        out.put_slice(&self.bytes);
    }

    pub(crate) fn read(mut rest: &[u8]) -> Option<Self> {
        let topic = Topic(rest.try_get_u32_le().ok()?);
        (rest.len() <= MAX_VOTE_BYTES).then(|| Self { topic, bytes: Bytes::copy_from_slice(rest) })
    }
}
