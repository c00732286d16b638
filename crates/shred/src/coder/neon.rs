//! NEON on 64-bit ARM, where a product is two look-ups in tables of 16 bytes.
//!
//! This is compiled only for a target that always has those instructions, so nothing is detected at run time.

#![allow(unsafe_code, reason = "vector instructions")]

use std::arch::aarch64::*;
use std::array::from_fn;
use std::mem::transmute;

use super::plan::Plan;
use super::subfield::ByteMap;
use super::vectors::{Column, Vectors};

#[derive(Clone, Copy)]
pub(super) struct Neon;

#[inline(always)]
fn map_quarter(quarter: uint8x16_t, map: &ByteMap) -> uint8x16_t {
    // SAFETY: the target has NEON, and any 16 bytes are a vector.
    unsafe {
        let [of_low, of_high] = transmute::<[[u8; 16]; 2], [uint8x16_t; 2]>(map.nibbles);
        let (low, high) = (vandq_u8(quarter, vdupq_n_u8(15)), vshrq_n_u8::<4>(quarter));
        veorq_u8(vqtbl1q_u8(of_low, low), vqtbl1q_u8(of_high, high))
    }
}

impl Vectors for Neon {
    /// Two quarters of low bytes, and then two of high bytes.
    type Vector = [uint8x16_t; 4];

    fn run(self, plan: &mut Plan) {
        super::fft::run(self, plan);
    }

    #[inline(always)]
    fn load(self, column: &Column) -> Self::Vector {
        // SAFETY: any 64 bytes are a value of either type.
        unsafe { transmute(*column) }
    }

    #[inline(always)]
    fn store(self, vector: Self::Vector) -> Column {
        // SAFETY: any 64 bytes are a value of either type.
        unsafe { transmute(vector) }
    }

    #[inline(always)]
    fn xor(self, a: Self::Vector, b: Self::Vector) -> Self::Vector {
        // SAFETY: the target has NEON.
        from_fn(|at| unsafe { veorq_u8(a[at], b[at]) })
    }

    #[inline(always)]
    fn map(self, vector: Self::Vector, map: &ByteMap) -> Self::Vector {
        from_fn(|at| map_quarter(vector[at], map))
    }

    #[inline(always)]
    fn mix(self, vector: Self::Vector, maps: &[ByteMap; 2]) -> Self::Vector {
        self.xor(vector, from_fn(|at| map_quarter(vector[2 + at % 2], &maps[at / 2])))
    }
}
