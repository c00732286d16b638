//! How values become bytes. Integers are little-endian, and a struct is its fields in order.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{BlockInfo, Dropped, EpochSpec, Instructions, LedSlots};
use kestrel_shred::{BlockId, BlockRef, ClusterId, Header, PublicKey, SetId, SignedHeader, Slot};

pub trait Codec: Sized {
    fn put(&self, out: &mut Vec<u8>);

    /// Takes a value from the front of `bytes`.
    fn take(bytes: &mut &[u8]) -> Option<Self>;

    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.put(&mut out);
        out
    }

    /// The value of which `bytes` are the whole encoding.
    fn decode(mut bytes: &[u8]) -> Option<Self> {
        Self::take(&mut bytes).filter(|_| bytes.is_empty())
    }

    /// The values that follow each other in `bytes`.
    fn decode_all(mut bytes: &[u8]) -> Option<Vec<Self>> {
        std::iter::from_fn(|| (!bytes.is_empty()).then(|| Self::take(&mut bytes))).collect()
    }
}

/// Encodes a struct as these fields.
macro_rules! fields {
    ($type:ty: $($field:tt),+) => {
        impl $crate::format::codec::Codec for $type {
            fn put(&self, out: &mut Vec<u8>) {
                $($crate::format::codec::Codec::put(&self.$field, out);)+
            }

            #[allow(clippy::init_numbered_fields, reason = "one macro serves both kinds of struct")]
            fn take(bytes: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: $crate::format::codec::Codec::take(bytes)?),+ })
            }
        }
    };
}
pub(crate) use fields;

/// Encodes a type as another, given the conversion each way.
macro_rules! via {
    ($type:ty, $other:ty, $to:expr, $from:expr) => {
        impl $crate::format::codec::Codec for $type {
            fn put(&self, out: &mut Vec<u8>) {
                let to: fn(&Self) -> $other = $to;
                $crate::format::codec::Codec::put(&to(self), out);
            }

            fn take(bytes: &mut &[u8]) -> Option<Self> {
                <$other as $crate::format::codec::Codec>::take(bytes).and_then($from)
            }
        }
    };
}
pub(crate) use via;

impl<const N: usize> Codec for [u8; N] {
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        bytes.split_off(..N)?.try_into().ok()
    }
}

impl Codec for Bytes {
    fn put(&self, out: &mut Vec<u8>) {
        (self.len() as u32).put(out);
        out.extend_from_slice(self);
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let len = u32::take(bytes)? as usize;
        bytes.split_off(..len).map(Self::copy_from_slice)
    }
}

impl<T: Codec> Codec for Vec<T> {
    fn put(&self, out: &mut Vec<u8>) {
        (self.len() as u32).put(out);
        self.iter().for_each(|item| item.put(out));
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        (0..u32::take(bytes)?).map(|_| T::take(bytes)).collect()
    }
}

impl<T: Codec> Codec for Option<T> {
    fn put(&self, out: &mut Vec<u8>) {
        self.is_some().put(out);
        self.iter().for_each(|value| value.put(out));
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        if bool::take(bytes)? { T::take(bytes).map(Some) } else { Some(None) }
    }
}

impl<T: Codec> Codec for Arc<T> {
    fn put(&self, out: &mut Vec<u8>) {
        T::put(self, out);
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        T::take(bytes).map(Self::new)
    }
}

impl<A: Codec, B: Codec> Codec for (A, B) {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
        self.1.put(out);
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some((A::take(bytes)?, B::take(bytes)?))
    }
}

via!(u8, [u8; 1], |it| [*it], |[byte]| Some(byte));
via!(u32, [u8; 4], |it| it.to_le_bytes(), |it| Some(Self::from_le_bytes(it)));
via!(u64, [u8; 8], |it| it.to_le_bytes(), |it| Some(Self::from_le_bytes(it)));
via!(bool, u8, |it| u8::from(*it), |byte| (byte < 2).then_some(byte == 1));
fields!(Slot: 0);
fields!(PublicKey: 0);
fields!(ClusterId: 0);
fields!(BlockId: 0);
fields!(SetId: 0);
fields!(BlockRef: slot, id);
fields!(BlockInfo: block, parent, len, signer);
via!(Instructions, Bytes, json, |it| serde_json::from_slice(&it).ok());
via!(EpochSpec, Bytes, json, |it| serde_json::from_slice(&it).ok());
via!(
    SignedHeader,
    ([u8; Header::BYTES], [u8; 64]),
    |it| (Header::to_bytes(it), *it.signature()),
    |(header, signature)| Some(Self::new(Header::from_bytes(&header).ok()?, signature))
);
via!(
    LedSlots,
    Vec<(Slot, Slot)>,
    |it| it.ranges().iter().map(|range| range.clone().into_inner()).collect(),
    |ranges| Self::from_ranges(ranges.into_iter().map(|(first, last)| first..=last).collect())
);
via!(
    Dropped,
    (bool, BlockRef),
    |it| (matches!(it, Self::Voided(_)), it.block().expect("only blocks are dropped")),
    |(is_voided, block)| Some(if is_voided { Self::Voided(block) } else { Self::Pruned(block) })
);

fn json(value: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(value).expect("the value is plain data").into()
}
