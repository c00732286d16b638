//! Plain Rust for any processor. It looks nothing up by a byte's value, so the compiler can make vector code of it.

use super::plan::Plan;
use super::subfield::ByteMap;
use super::vectors::{Column, Vectors};

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Vectors for Portable {
    type Vector = Column;

    fn run(self, plan: &mut Plan) {
        super::fft::run(self, plan);
    }

    fn load(self, column: &Column) -> Column {
        *column
    }

    fn store(self, vector: Column) -> Column {
        vector
    }

    // Inlined hundreds of times, this and `map` would be taken apart into single bytes.
    #[inline(never)]
    fn xor(self, a: Column, b: Column) -> Column {
        std::array::from_fn(|at| a[at] ^ b[at])
    }

    #[inline(never)]
    fn map(self, mut vector: Column, map: &ByteMap) -> Column {
        for byte in &mut vector {
            let term = |bit: usize| {
                let is_set = *byte & 1 << bit != 0;
                map.nibbles[bit / 4][1 << (bit % 4)] & u8::from(is_set).wrapping_neg()
            };
            *byte = (0..8).fold(0, |sum, bit| sum ^ term(bit));
        }
        vector
    }

    fn mix(self, vector: Column, [low, high]: &[ByteMap; 2]) -> Column {
        const HALF: usize = size_of::<Column>() / 2;
        let mut added = self.map(vector, high);
        added[..HALF].copy_from_slice(&self.map(vector, low)[HALF..]);
        self.xor(vector, added)
    }
}
