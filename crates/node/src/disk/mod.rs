//! The threads that wait for the disk, so that the packet thread never does.
//!
//! The write thread applies the protocol's writes, in order. The serve thread answers peers'
//! queries. The read thread reads for clients, and scrubs the store in between. The protocol bounds
//! its queued writes and queries, and each client call or stream has one read queued at a time.

pub(crate) mod reads;
pub(crate) mod threads;
