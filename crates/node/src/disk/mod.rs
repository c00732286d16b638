//! The threads that wait for the disk, so that the packet thread never does.
//!
//! The write thread applies the protocol's writes, in [batches](queue). The serve thread answers peers'
//! queries. The read thread reads for clients, and scrubs the store in between. The protocol bounds
//! its queued writes and queries, and each client call or stream has one read queued at a time.
//!
//! None of those three waits for an archive. A node that has one starts further threads, which read
//! archived blocks for peers and for clients, and move old blocks there.

pub(crate) mod closing;
pub(crate) mod history;
pub(crate) mod queue;
pub(crate) mod reads;
pub(crate) mod reporter;
pub(crate) mod steps;
pub(crate) mod threads;
mod waiting;
