//! Datagrams in and out, in batches.
//!
//! System calls are most of a node's CPU time, so everything here works on many datagrams at once,
//! and uses the kernel's offloads where it finds them. Nothing here knows what a datagram means.

pub(crate) mod flood_filter;
pub(crate) mod listener;
mod message;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "portable.rs")]
mod os;
pub(crate) mod outbox;
pub(crate) mod socket;

pub use message::{BATCH, GsoBatch};
pub use socket::{Inbox, Socket};
