//! Datagrams in and out, in batches.
//!
//! System calls take most of a node's CPU time, so everything here works on many datagrams at once.
//! Where the kernel offers them, the socket also uses UDP segmentation offload (GSO) and receive
//! offload (GRO), which pass several datagrams for one peer through the kernel as one buffer.

pub(crate) mod host_name;
pub(crate) mod interface;
pub(crate) mod ip_versions;
pub(crate) mod link_watch;
#[cfg(target_os = "linux")]
mod linux_controls;
pub(crate) mod listed_names;
pub(crate) mod listener;
mod load;
mod lookups;
mod message;
pub(crate) mod moves_record;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "portable.rs")]
mod os;
pub(crate) mod outbox;
mod overflows;
pub(crate) mod resolver;
mod sending;
pub(crate) mod socket;

pub use crate::shards::usual_width;
pub use interface::{interface_size, route_mtu};
pub(crate) use message::Ends;
pub use message::{BATCH, GsoBatch};
pub use socket::{Inbox, Socket};
