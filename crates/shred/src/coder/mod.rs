//! The two Reed-Solomon libraries, behind one pair of functions. They compute the same bytes.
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
#[cfg(any(test, not(feature = "fast-coder")))]
mod simd;

#[cfg(feature = "fast-coder")]
pub(crate) use commonware::{parity, rebuild};
#[cfg(not(feature = "fast-coder"))]
pub(crate) use simd::{parity, rebuild};

use crate::coding::PAYLOAD_BYTES;

const SUPPORTED: &str = "every `Shape` is within the code's range";
const DISTINCT: &str = "the caller gives enough payloads, each once";
const REBUILT: &str = "every payload that was not given has been rebuilt";

/// Lays `count` payloads end to end.
pub(crate) fn join<'a>(count: usize, payloads: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut joined = Vec::with_capacity(count * PAYLOAD_BYTES);
    payloads.for_each(|payload| joined.extend_from_slice(payload));
    joined
}

#[cfg(all(test, feature = "fast-coder"))]
mod tests {
    use super::*;
    use crate::coding::{Payload, Shape};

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
