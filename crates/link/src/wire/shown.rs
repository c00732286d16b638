//! The message that carries signed headers, so that versions meet and proofs travel (E4).

use bytes::BufMut;
use kestrel_shred::{SetId, SignedHeader};

/// The most headers that fit one [`Shown::Headers`].
pub const SHOWN_PER_MESSAGE: usize = 7;

/// What one node shows another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shown {
    /// I have these sets. If you have one that conflicts, send me your half of the proof.
    Headers(Vec<SignedHeader>),
    /// This header and my next shred of this set are half of a proof.
    Half(Box<SignedHeader>, SetId),
    /// You have shown me this set, which ends a block that I lack. Send me a shred of it.
    Lacking(SetId),
}

const HEADERS: u64 = 0;
const HALF: u64 = 1;
const LACKING: u64 = 2;

impl Shown {
    /// The word that follows the message's type.
    pub(crate) fn word(&self) -> u64 {
        match self {
            Self::Headers(_) => HEADERS,
            Self::Half(..) => HALF,
            Self::Lacking(_) => LACKING,
        }
    }

    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        match self {
            Self::Headers(headers) => {
                out.extend(headers.iter().flat_map(SignedHeader::to_signed_bytes))
            }
            Self::Half(header, set) => out.extend(header.to_signed_bytes().iter().chain(&set.0)),
            Self::Lacking(set) => out.put_slice(&set.0),
        }
    }

    pub(crate) fn read(word: u64, bytes: &[u8]) -> Option<Self> {
        let header = |bytes| SignedHeader::from_signed_bytes(bytes).ok();
        match (word, bytes.as_chunks()) {
            (HEADERS, (headers, [])) if (1..=SHOWN_PER_MESSAGE).contains(&headers.len()) => {
                headers.iter().map(header).collect::<Option<_>>().map(Self::Headers)
            }
            (HALF, ([one], set)) => {
                Some(Self::Half(Box::new(header(one)?), SetId(set.try_into().ok()?)))
            }
            (LACKING, ([], set)) => Some(Self::Lacking(SetId(set.try_into().ok()?))),
            _ => None,
        }
    }
}
