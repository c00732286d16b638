//! AVX2, where a product is two look-ups in tables of 16 bytes.

#![allow(unsafe_code, reason = "vector instructions that are chosen at run time")]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::plan::Plan;
use super::subfield::ByteMap;
use super::vectors::{Column, Vectors};

/// Only [`Self::detect`] makes one.
#[derive(Clone, Copy)]
pub(super) struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    #[inline(always)]
    fn map_half(self, half: __m256i, map: &ByteMap) -> __m256i {
        // SAFETY: `self` shows that the processor has AVX2, and any 16 bytes are a vector.
        unsafe {
            let [of_low, of_high] = transmute::<[[u8; 16]; 2], [__m128i; 2]>(map.nibbles);
            let low = _mm256_and_si256(half, _mm256_set1_epi8(15));
            let high = _mm256_and_si256(_mm256_srli_epi64::<4>(half), _mm256_set1_epi8(15));
            _mm256_xor_si256(
                _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(of_low), low),
                _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(of_high), high),
            )
        }
    }
}

impl Vectors for Avx2 {
    type Vector = [__m256i; 2];

    fn run(self, plan: &mut Plan) {
        #[target_feature(enable = "avx2")]
        fn compiled(cpu: Avx2, plan: &mut Plan) {
            super::fft::run(cpu, plan);
        }
        // SAFETY: `self` shows that the processor has AVX2.
        unsafe { compiled(self, plan) }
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
        // SAFETY: `self` shows that the processor has AVX2.
        unsafe { [_mm256_xor_si256(a[0], b[0]), _mm256_xor_si256(a[1], b[1])] }
    }

    #[inline(always)]
    fn map(self, [low, high]: Self::Vector, map: &ByteMap) -> Self::Vector {
        [self.map_half(low, map), self.map_half(high, map)]
    }

    #[inline(always)]
    fn mix(self, vector: Self::Vector, [low, high]: &[ByteMap; 2]) -> Self::Vector {
        self.xor(vector, [self.map_half(vector[1], low), self.map_half(vector[1], high)])
    }

    #[inline(always)]
    fn prefetch(self, column: &Column) {
        // SAFETY: every x86-64 processor has this instruction, and it changes no memory.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(column.as_ptr().cast()) }
    }
}
