//! Plain Rust for any processor. A column is held as eight *planes*: words that each have one bit of all its 64 bytes.
//! A linear map of the bytes is then a few xors of whole words.

use std::array;

use super::plan::Plan;
use super::subfield::ByteMap;
use super::vectors::{Column, Vectors};

type Planes = [u64; 8];

/// The bits of a plane that come from the second half of the column. Those of the first half are four places lower.
const HIGH_BYTES: u64 = 0xf0f0_f0f0_f0f0_f0f0;

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Vectors for Portable {
    type Vector = Planes;

    fn run(self, plan: &mut Plan) {
        super::fft::run(self, plan);
    }

    fn load(self, column: &Column) -> Planes {
        transposed(array::from_fn(|word| u64::from_le_bytes(column.as_chunks().0[word])))
    }

    fn store(self, planes: Planes) -> Column {
        let words = transposed(planes).map(u64::to_le_bytes);
        words.as_flattened().try_into().expect("eight words make a column")
    }

    fn xor(self, a: Planes, b: Planes) -> Planes {
        array::from_fn(|bit| a[bit] ^ b[bit])
    }

    fn map(self, planes: Planes, map: &ByteMap) -> Planes {
        let fours = planes.as_chunks().0;
        let (low, high) = (sums(fours[0]), sums(fours[1]));
        map.matrix
            .to_be_bytes()
            .map(|inputs| low[usize::from(inputs & 15)] ^ high[usize::from(inputs >> 4)])
    }

    fn mix(self, planes: Planes, [low, high]: &[ByteMap; 2]) -> Planes {
        let high_bytes = planes.map(|plane| plane & HIGH_BYTES);
        let (low, high) = (self.map(high_bytes, low), self.map(high_bytes, high));
        array::from_fn(|bit| planes[bit] ^ low[bit] >> 4 ^ high[bit])
    }
}

/// The xor of each subset of four planes.
#[inline(always)]
fn sums([a, b, c, d]: [u64; 4]) -> [u64; 16] {
    let (first, second) = ([0, a, b, a ^ b], [0, c, d, c ^ d]);
    array::from_fn(|subset| first[subset % 4] ^ second[subset / 4])
}

/// Exchanges bit `b` of each byte of word `w` with bit `w` of the same byte of word `b`.
#[inline(always)]
fn transposed(mut words: [u64; 8]) -> [u64; 8] {
    let mut exchange = |distance: usize, mask: u8| {
        for word in (0..8).filter(|word| word & distance == 0) {
            let differing =
                (words[word] >> distance ^ words[word | distance]) & u64::from_le_bytes([mask; 8]);
            words[word] ^= differing << distance;
            words[word | distance] ^= differing;
        }
    };
    exchange(1, 0x55);
    exchange(2, 0x33);
    exchange(4, 0x0f);
    words
}
