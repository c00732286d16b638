//! A leader's sets, on their way to a shard that codes them.
//!
//! Coding depends on nothing but a set's bytes. So any shard can do it, and the results may come back in any order.

use bytes::Bytes;
use kestrel_shred::{CodingRule, EncodedSet, SetBytes};

/// Names a set that a shard is coding. A slot and a number would not, since an aborted block may be begun again.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Ticket(pub u64);

/// The block bytes of one set.
pub enum Uncoded {
    /// They have come in parts, and were copied to where they will be coded.
    Gathered(SetBytes),
    /// They are a full set's, and still in the client's buffer. Whoever codes them copies them, and so finds them in its cache.
    Shared(CodingRule, Bytes),
}

impl Uncoded {
    pub fn is_full(&self) -> bool {
        !matches!(self, Self::Gathered(bytes) if !bytes.is_full())
    }

    pub fn encode(self) -> EncodedSet {
        match self {
            Self::Gathered(bytes) => bytes.encode(),
            Self::Shared(rule, bytes) => EncodedSet::new(rule, &bytes),
        }
    }
}
