//! AVX-512 with GFNI, where one instruction multiplies a whole column.

#![allow(unsafe_code, reason = "vector instructions that are chosen at run time")]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::plan::Plan;
use super::subfield::ByteMap;
use super::vectors::{Column, Vectors};

/// Only [`Self::detect`] makes one.
#[derive(Clone, Copy)]
pub(super) struct Gfni(());

impl Gfni {
    pub fn detect() -> Option<Self> {
        let has_avx512 =
            is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
        (has_avx512 && is_x86_feature_detected!("gfni")).then_some(Self(()))
    }
}

impl Vectors for Gfni {
    type Vector = __m512i;

    fn run(self, plan: &mut Plan) {
        #[target_feature(enable = "avx512f,avx512bw,gfni")]
        fn compiled(cpu: Gfni, plan: &mut Plan) {
            super::fft::run(cpu, plan);
        }
        // SAFETY: `self` shows that the processor has these instructions.
        unsafe { compiled(self, plan) }
    }

    #[inline(always)]
    fn load(self, column: &Column) -> __m512i {
        // SAFETY: any 64 bytes are a value of either type.
        unsafe { transmute(*column) }
    }

    #[inline(always)]
    fn store(self, vector: __m512i) -> Column {
        // SAFETY: any 64 bytes are a value of either type.
        unsafe { transmute(vector) }
    }

    #[inline(always)]
    fn xor(self, a: __m512i, b: __m512i) -> __m512i {
        // SAFETY: `self` shows that the processor has AVX-512.
        unsafe { _mm512_xor_si512(a, b) }
    }

    #[inline(always)]
    fn map(self, vector: __m512i, map: &ByteMap) -> __m512i {
        // SAFETY: `self` shows that the processor has AVX-512 and GFNI.
        unsafe { _mm512_gf2p8affine_epi64_epi8::<0>(vector, _mm512_set1_epi64(map.matrix)) }
    }

    #[inline(always)]
    fn mix(self, vector: __m512i, [low, high]: &[ByteMap; 2]) -> __m512i {
        // SAFETY: `self` shows that the processor has AVX-512 and GFNI.
        unsafe {
            let matrices = _mm512_mask_set1_epi64(_mm512_set1_epi64(low.matrix), 0xf0, high.matrix);
            let high_half_twice = _mm512_shuffle_i64x2::<0b11_10_11_10>(vector, vector);
            self.xor(vector, _mm512_gf2p8affine_epi64_epi8::<0>(high_half_twice, matrices))
        }
    }

    #[inline(always)]
    fn prefetch(self, column: &Column) {
        // SAFETY: every x86-64 processor has this instruction, and it changes no memory.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(column.as_ptr().cast()) }
    }
}
