//! Asking the processor for memory before it is needed.
//!
//! A fast stream leaves nothing in the caches for long, so a packet's cost is mostly its waits for memory. Those
//! overlap if a whole batch asks first, and is handled afterwards.

#![allow(unsafe_code, reason = "the standard library has no stable prefetch")]

pub(crate) const CACHE_LINE: usize = 64;

/// Begins to bring `value` into the cache, and does not wait for it. On processors other than x86-64 it does nothing.
#[inline]
pub fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE).chain([size_of::<T>().saturating_sub(1)])
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let address = std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset);
        // SAFETY: every x86-64 processor has this instruction, and it changes no memory.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
