//! Reed-Solomon coding of a set's payloads. Either of two libraries does the work, behind the same
//! pair of functions, and both compute the same bytes.
//!
//! - `parity(shape, data)` returns the recovery payloads of `shape.data()` whole data payloads.
//! - `rebuild(shape, held)` returns the data payloads and the recovery payloads. `held` lists the
//!   set's payloads by index; exactly `shape.data()` are present, and some data payload is absent.
//!
//! Payloads are passed end to end. `reed-solomon-simd` is the default, and the `fast-coder` feature
//! selects `commonware-cryptography`. Each thread keeps its own encoder and decoder, so that their
//! working memory is reused from one set to the next.

#[cfg(feature = "fast-coder")]
mod commonware;
mod shared;
#[cfg(any(test, not(feature = "fast-coder")))]
mod simd;

use bytes::Bytes;
#[cfg(feature = "fast-coder")]
use commonware::{parity, rebuild};
#[cfg(not(feature = "fast-coder"))]
use simd::{parity, rebuild};

use crate::coder::shared::join;
use crate::coding::{CodingRule, PAYLOAD_BYTES, Payload, Shape};

/// Builds the Reed-Solomon lookup tables now. Otherwise the first set would wait over 10 ms for
/// them.
pub fn warm_up() {
    let (shape, payload) = (CodingRule::default().full(), [0; PAYLOAD_BYTES]);
    let every_other = Vec::from_iter(shape.indices().map(|i| (i % 2 == 0).then_some(&payload)));
    decode(shape, &every_other);
}

/// Every payload of a set. The data has its own buffer, because it is kept for far longer than the
/// parity.
pub(crate) struct Payloads {
    /// Padded with zeros to a whole payload.
    pub data: Bytes,
    pub parity: Vec<u8>,
}

impl Payloads {
    pub fn get(&self, index: u8) -> &Payload {
        self.iter().nth(index.into()).expect("the index is one of the shape's")
    }

    pub fn iter(&self) -> impl Iterator<Item = &Payload> {
        self.data.as_chunks().0.iter().chain(self.parity.as_chunks().0)
    }
}

/// Computes the parity of `data`.
pub(crate) fn encode(shape: Shape, data: &[u8]) -> Payloads {
    let mut padded = Vec::with_capacity(shape.data() * PAYLOAD_BYTES);
    padded.extend_from_slice(data);
    padded.resize(shape.data() * PAYLOAD_BYTES, 0);
    with_parity(shape, padded)
}

fn with_parity(shape: Shape, data: Vec<u8>) -> Payloads {
    let parity = parity(shape, &data);
    Payloads { data: data.into(), parity }
}

/// Rebuilds every payload of a set. `held` lists the payloads by index, and exactly `shape.data()`
/// of them must be present.
pub(crate) fn decode(shape: Shape, held: &[Option<&Payload>]) -> Payloads {
    let data = shape.data();
    if held[..data].iter().all(Option::is_some) {
        return with_parity(shape, join(data, held.iter().flatten().map(|held| &held[..])));
    }
    let (data, parity) = rebuild(shape, held);
    Payloads { data: data.into(), parity }
}

#[cfg(all(test, feature = "fast-coder"))]
mod tests {
    use super::*;

    /// The libraries choose their algorithm by the powers of two next to a shape's counts.
    const COUNTS: [usize; 22] =
        [1, 2, 3, 4, 5, 8, 9, 16, 17, 20, 32, 33, 63, 64, 65, 96, 127, 128, 129, 160, 192, 255];

    #[test]
    fn both_coders_compute_the_same_parity_and_rebuild_the_same_payloads() {
        let mut rng = fastrand::Rng::with_seed(1);
        let pairs = COUNTS.into_iter().flat_map(|data| COUNTS.map(|recovery| (data, recovery)));
        for shape in pairs.filter_map(|(data, recovery)| Shape::new(data, recovery)) {
            let mut data = vec![0; shape.data() * PAYLOAD_BYTES];
            rng.fill(&mut data);
            let parity = simd::parity(shape, &data);
            assert!(commonware::parity(shape, &data) == parity, "parity of {shape:?}");

            let payloads = data.as_chunks().0.iter().chain(parity.as_chunks().0);
            let mut held: Vec<Option<&Payload>> = payloads.map(Some).collect();
            // The first data payload is always lost, so that there is something to rebuild.
            let mut lost = Vec::from_iter(0..shape.total());
            rng.shuffle(&mut lost[1..]);
            lost[..shape.recovery()].iter().for_each(|&index| held[index] = None);
            for rebuilt in [simd::rebuild(shape, &held), commonware::rebuild(shape, &held)] {
                assert!(rebuilt.0 == data && rebuilt.1 == parity, "rebuilding {shape:?}");
            }
        }
    }
}
