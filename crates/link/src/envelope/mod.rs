//! From bodies to datagrams and back: packing, numbers, and what the numbers show (W1 to W6, W10 to W12).
//!
//! A [`Packer`] takes one turn's parcels, and gives [`Train`]s. An [`Unpacker`] takes a datagram, and gives its frames.
//! Each thread that sends or receives has its own. They share the [`Lines`], which hold what is known of each peer.

mod budget;
pub(crate) mod halves;
mod layout;
mod line;
mod lines;
mod packer;
#[cfg(test)]
mod tests;
mod train;
mod unpacker;
mod window;

pub use line::Counts;
pub use lines::Lines;
pub use packer::{Packer, RIDER_BYTES};
pub use train::{Rank, Train};
pub use unpacker::{Arrival, Notice, Taken, Unpacker};
