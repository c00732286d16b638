//! GF(2⁸), the subfield that the symbols below 256 form.
//!
//! Any symbol can be *split* into `a ⊕ b ⊗ 256`, with `a` and `b` in the subfield. A weight that is in the subfield
//! then multiplies the bytes `a` and `b` each by itself, which is half the work of multiplying the whole symbol.

use std::array;
use std::sync::LazyLock;

use crate::field::{self, Field};

/// The number of elements.
pub(super) const POINTS: usize = 256;

/// Logarithms are taken modulo this.
const ORDER: u32 = 255;

pub(super) static SUBFIELD: LazyLock<Subfield> = LazyLock::new(Subfield::new);

/// A function of a byte that is linear over its bits, such as a product, in the form that each kind of processor takes.
#[repr(C, align(64))]
pub(super) struct ByteMap {
    /// The image of each value of the low four bits, and of the high four.
    pub nibbles: [[u8; 16]; 2],
    /// Byte `7 - n` has the input bits whose sum is output bit `n`.
    pub matrix: i64,
}

impl ByteMap {
    fn new(map: impl Fn(u8) -> u8) -> Self {
        let images: [u8; 8] = array::from_fn(|bit| map(1 << bit));
        let inputs_of = |output| (0..8).map(|input| (images[input] >> output & 1) << input).sum();
        Self {
            nibbles: [0, 4].map(|shift| array::from_fn(|nibble| map((nibble as u8) << shift))),
            matrix: i64::from_be_bytes(array::from_fn(inputs_of)),
        }
    }
}

pub(super) struct Subfield {
    /// The product with each element.
    pub times: [ByteMap; POINTS],
    /// What [`Vectors::mix`](super::vectors::Vectors::mix) takes to split symbols, and to join them again.
    pub split: [ByteMap; 2],
    pub join: [ByteMap; 2],
    /// The powers of a generator, from the 0th to the 255th.
    powers: [u8; POINTS],
    /// The Walsh-Hadamard transform of the elements' logarithms.
    transformed_logs: [i32; POINTS],
}

impl Subfield {
    fn new() -> Self {
        // The whole field's tables are large, so they are not kept.
        let field = Field::new();
        let step = field::ORDER / ORDER;
        let times = |weight| ByteMap::new(|byte| field.multiply(byte.into(), weight as u16) as u8);
        let raised = |b: u8| field.multiply(b.into(), 256).to_le_bytes();
        let b_of =
            |high| (0..=255).find(|&b| raised(b)[1] == high).expect("256 is not in the subfield");
        let logs = array::from_fn(|element| (field.log(element as u16) / step) as i32);
        Self {
            times: array::from_fn(times),
            split: [
                ByteMap::new(|high| raised(b_of(high))[0]),
                ByteMap::new(|high| b_of(high) ^ high),
            ],
            join: [ByteMap::new(|b| raised(b)[0]), ByteMap::new(|b| raised(b)[1] ^ b)],
            powers: array::from_fn(|log| field.scale(1, log as u32 * step) as u8),
            transformed_logs: walsh_hadamard(logs).map(|it| it.rem_euclid(ORDER as i32)),
        }
    }

    /// The *locator* is the polynomial whose roots are the `erased` points. This gives its value at every other
    /// point, and the inverse of its derivative at each root.
    #[inline(always)]
    pub fn locator_weights(&self, erased: &[bool; POINTS]) -> [u8; POINTS] {
        // Both are products of the distances to the other roots, so their logarithms are a convolution under xor.
        // The inverse transform would divide by 256, which is 1 modulo the order.
        let roots = walsh_hadamard(erased.map(i32::from));
        let logs =
            walsh_hadamard(array::from_fn(|at| roots[at].wrapping_mul(self.transformed_logs[at])));
        array::from_fn(|point| {
            let log = logs[point].rem_euclid(ORDER as i32) as u8;
            self.powers[usize::from(if erased[point] { !log } else { log })]
        })
    }
}

/// Nothing here exceeds 2²⁴. The arithmetic wraps only so that a build with overflow checks can use vectors too.
#[inline(always)]
fn walsh_hadamard(mut values: [i32; POINTS]) -> [i32; POINTS] {
    for _ in 0..POINTS.ilog2() {
        let before = values;
        for (at, &[a, b]) in before.as_chunks().0.iter().enumerate() {
            (values[at], values[POINTS / 2 + at]) = (a.wrapping_add(b), a.wrapping_sub(b));
        }
    }
    values
}
