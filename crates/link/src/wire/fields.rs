//! Reading the fields that several messages have.

use bytes::BufMut;
use kestrel_shred::Slot;

pub(super) fn array<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}

pub(super) fn slot(rest: &mut &[u8]) -> Option<Slot> {
    array(rest).map(u64::from_le_bytes).map(Slot)
}

/// Appends a number in LEB128.
pub(super) fn put_number(out: &mut Vec<u8>, mut number: u128) {
    while number >= 0x80 {
        out.put_u8(number as u8 | 0x80);
        number >>= 7;
    }
    out.put_u8(number as u8);
}

/// Reads a number in LEB128, which must have its shortest form.
pub(super) fn number<T: TryFrom<u128>>(rest: &mut &[u8]) -> Option<T> {
    let last = rest.iter().position(|&byte| byte < 0x80).filter(|&at| at == 0 || rest[at] != 0)?;
    let mut digits = rest.split_off(..=last)?.iter().map(|byte| u128::from(byte & 0x7f));
    digits.try_rfold(0u128, |sum, digit| Some(sum.checked_mul(0x80)? | digit))?.try_into().ok()
}
