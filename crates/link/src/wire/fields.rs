//! Reading the fields that several messages have.

use kestrel_shred::Slot;

pub(super) fn array<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}

pub(super) fn slot(rest: &mut &[u8]) -> Option<Slot> {
    array(rest).map(u64::from_le_bytes).map(Slot)
}
