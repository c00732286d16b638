//! Reed-Solomon coding of a set's payloads, in place. To encode is to rebuild from the data payloads.
//!
//! Each payload holds the values of some polynomials at one *point* of the field. If all of a shape's points lie in
//! the subfield GF(2⁸), [`fft`] computes there, with the widest vectors that the processor has. That is so for every
//! shape with at most 128 shreds of each kind. The others, such as 96:160, are left to [`library`].

#[cfg(target_arch = "x86_64")]
mod avx2;
mod fft;
#[cfg(target_arch = "x86_64")]
mod gfni;
mod library;
#[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
mod neon;
mod plan;
#[cfg(any(test, not(all(target_arch = "aarch64", target_feature = "neon"))))]
mod portable;
mod subfield;
#[cfg(test)]
mod tests;
mod vectors;

use std::sync::LazyLock;

use crate::coding::MAX_SHREDS;
use crate::slab::Slab;
use plan::Plan;
use vectors::Vectors;

/// For each index of a set, whether its row holds its payload.
pub(crate) type Held = [bool; MAX_SHREDS];

/// Builds the Reed-Solomon lookup tables now. Otherwise the first set would wait a millisecond or two for them.
pub fn warm_up() {
    LazyLock::force(&subfield::SUBFIELD);
}

/// Computes every row that is not `held` from those that are, which must be as many as the shape has data shreds.
pub(crate) fn complete(slab: &mut Slab, held: &Held) {
    let Some(plan) = &mut Plan::new(slab, held) else { return library::complete(slab, held) };
    #[cfg(target_arch = "x86_64")]
    if let Some(gfni) = gfni::Gfni::detect() {
        return gfni.run(plan);
    } else if let Some(avx2) = avx2::Avx2::detect() {
        return avx2.run(plan);
    }
    #[cfg(all(target_arch = "aarch64", target_feature = "neon"))]
    neon::Neon.run(plan);
    #[cfg(not(all(target_arch = "aarch64", target_feature = "neon")))]
    portable::Portable.run(plan);
}
