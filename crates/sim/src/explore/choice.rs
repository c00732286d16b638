//! Picks among a few options, for the modules that draw scenarios.

use kestrel_scenario::rng::Rng;

/// One of `options`, each with the same chance.
pub(super) fn one_of<T: Clone>(rng: &mut Rng, options: &[T]) -> T {
    options[rng.usize(..options.len())].clone()
}
