//! The formats of what travels between validators, and nothing about what a node does with it.

pub mod age;
pub mod booking;
pub mod class;
pub mod datagram;
pub mod feedback;
mod fields;
pub mod freshness;
pub mod greeting;
pub mod introduction;
pub mod keeping;
pub mod lease;
pub mod message;
pub mod moves;
pub mod nonce;
pub mod packet;
pub mod part;
pub mod path_probe;
pub mod peer_clocks;
pub mod receipt;
pub mod relay_map;
pub mod shown;
pub mod shred_bitmap;
pub mod status;
pub mod stripes;
pub mod trust;
pub mod vote;
