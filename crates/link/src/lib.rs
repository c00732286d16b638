//! Kestrel Turbine's lowest layer: members, keys, addresses, time, formats and pacing. It has no sockets or clock.

#![allow(missing_docs, reason = "most items are public only for the layers above")]

pub mod cluster;
pub mod gauge;
pub mod io;
mod link;
pub mod paths;
pub mod peer_table;
pub mod peers;
pub mod policy;
pub mod rate_limiter;
pub mod schedule;
pub mod signature_budget;
pub mod time;
pub mod votes;
pub mod wire;

pub use link::{Change, Identity, Link, SWEEP_PERIOD};
