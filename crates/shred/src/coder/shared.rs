//! What the two coders have in common.

use crate::coding::PAYLOAD_BYTES;

pub(super) const SUPPORTED: &str = "every `Shape` is within the code's range";
pub(super) const DISTINCT: &str = "the caller gives enough payloads, each once";
pub(super) const REBUILT: &str = "every payload that was not given has been rebuilt";

/// Lays `count` payloads end to end.
pub(super) fn join<'a>(count: usize, payloads: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut joined = Vec::with_capacity(count * PAYLOAD_BYTES);
    payloads.for_each(|payload| joined.extend_from_slice(payload));
    joined
}
