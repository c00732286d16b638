//! Datagrams in and out, in batches.
//!
//! System calls are most of a node's CPU time, so everything here works on many datagrams at once,
//! and uses the kernel's offloads where it finds them. Nothing here knows what a datagram means.

#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "portable.rs")]
mod os;
mod outbox;
mod socket;

pub(crate) use outbox::{Datagram, Outbox};
pub use socket::{BATCH, GsoBatch, Inbox, Socket};
