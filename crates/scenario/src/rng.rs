//! Randomness that follows from a scenario's seed.
//!
//! Each use of randomness names its purpose and gets a stream of its own, so that adding a draw in
//! one place changes nothing in another. None of these values is secret.

pub use fastrand::Rng;

/// 32 bytes that depend on the seed, the purpose and the index, and on nothing else.
pub fn derive(seed: u64, purpose: &str, index: u64) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("kestrel lab, for tests only");
    hasher.update(&seed.to_le_bytes()).update(&index.to_le_bytes()).update(purpose.as_bytes());
    hasher.finalize().into()
}

/// A fast generator for the `index`th use of one purpose. Renaming a purpose changes its stream.
pub fn stream(seed: u64, purpose: &str, index: u64) -> Rng {
    let bytes = derive(seed, purpose, index);
    Rng::with_seed(u64::from_le_bytes(std::array::from_fn(|i| bytes[i])))
}
