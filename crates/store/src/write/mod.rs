//! The single writer: applying writes durably, and cleaning up after a crash.

pub(crate) mod recovery;
pub(crate) mod slot_writer;
pub(crate) mod store;
