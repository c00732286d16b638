//! Fuzz targets. Each takes any bytes, and panics only if it has found a bug.
//!
//! The targets are ordinary functions, so `cargo test` replays the inputs under `corpus/` on a
//! stable compiler. `fuzz/run` hands them to libFuzzer, and `journal/fuzzing.md` says what that has
//! found.

mod bookings;
mod cast;
mod files;
mod folder;
mod following;
mod migration;
mod node;
mod recovery;
mod stored;
mod trees;
mod wire;

use std::fmt::Debug;

use arbitrary::{Arbitrary, Unstructured};

pub use bookings::{bookings, bookings_counters};
pub use cast::Path;
pub use files::{config, scenario};
pub use following::{following, following_counters};
pub use migration::migration;
pub use node::{protocol, protocol_counters, stripes, stripes_counters};
pub use recovery::store;
pub use stored::stored;
pub use wire::{datagram, message, proof};

/// Decodes `input` as up to `most` steps. If `FUZZ_TRACE` is set, each step is printed as it is
/// taken.
fn script<'a, Step: Arbitrary<'a> + Debug>(
    input: &'a [u8],
    most: usize,
) -> impl Iterator<Item = Step> {
    let (mut rest, trace) = (Unstructured::new(input), std::env::var_os("FUZZ_TRACE").is_some());
    let next = move || if rest.is_empty() { None } else { rest.arbitrary().ok() };
    std::iter::from_fn(next).take(most).inspect(move |step| {
        if trace {
            eprintln!("{step:?}");
        }
    })
}

/// Picks an item by counting back from the newest, so that a small number keeps its meaning as the
/// list grows.
fn pick<T>(items: &[T], back: u8) -> Option<&T> {
    items.iter().rev().nth(usize::from(back).checked_rem(items.len())?)
}
