//! The formats of what travels between validators, and nothing about what a node does with it.

pub(crate) mod feedback;
pub(crate) mod freshness;
pub(crate) mod greeting;
pub(crate) mod lease;
pub(crate) mod message;
pub(crate) mod nonce;
pub(crate) mod packet;
pub(crate) mod path_probe;
pub(crate) mod peer_clocks;
pub(crate) mod relay_map;
pub(crate) mod shown;
pub(crate) mod shred_bitmap;
pub(crate) mod status;
pub(crate) mod trust;
